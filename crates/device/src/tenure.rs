//! How long a device's rights last.
//!
//! Rights outlive a restart only because the [witness](crate::outbox) shows that the files are no copy. A browser's profile is
//! copied with its witness, so there each run is a holder of its own. That holder's id is drawn by one process and used by no
//! other, and a wallet sees only its own holder's rights. So each right has one spender, whatever is copied and whenever.
//!
//! What a run holds at its end is therefore stranded, unless that run itself hands it back. So it hands back everything as it
//! closes, takes no stock unasked, and inherits no forecast.
//!
//! Such a run cannot rule out that another copy has made groups since these files were written. So it
//! [says that it may have forgotten some](crate::Device::may_have_forgotten_groups), and a till asks the servers for its past.
//! Nor can it vouch for a copy to a cluster that was restored, so that recovery needs an operator's word.

use std::str::FromStr;

use seamline_core::Permissions;
use serde::{Deserialize, Serialize};

use crate::storage::{Storage, StorageError, Table, WriteBatch};

/// Under a role's `sell`, this lets [`Tenure::OneRun`] devices keep their rights. No shorter prefix stands for it.
const KEEPING_FLAG: &str = "$risk-selling-twice/";

/// How long a device's rights last.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tenure {
    /// Across restarts, unless the files turn out to be a copy.
    #[default]
    Lasting,
    /// Until the device is closed or killed. It is for files that may be copied unnoticed, as a browser's are. A role with
    /// `*:$risk-selling-twice/` under `sell` makes this `Lasting`, and a copy can then sell a unit again.
    OneRun,
    /// For one sale or reservation. It is for files that may vanish: the device holds nothing for later, so a hold is not
    /// allowed, and a forecast gets nothing.
    PerSale,
}

/// Text that names no [`Tenure`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("write lasting, one-run or per-sale")]
pub struct UnknownTenure;

impl Tenure {
    /// What it comes to for a device of some role.
    pub(crate) fn under(self, permissions: &Permissions) -> Self {
        let may_keep = || permissions.sell.iter().any(|area| area.prefix() == KEEPING_FLAG);
        if self == Self::OneRun && may_keep() { Self::Lasting } else { self }
    }

    /// Whether a run may go on as the last one's holder, if the witness agrees. Both must be lasting.
    pub(crate) fn inherits(self, storage: &dyn Storage) -> Result<bool, StorageError> {
        Ok(self == Self::Lasting && storage.get(&brief_key())?.is_none())
    }

    /// Adds to the batch that stores a run's holder.
    pub(crate) fn store(self, batch: &mut WriteBatch) {
        if self == Self::Lasting { batch.delete(brief_key()) } else { batch.put(brief_key(), &()) }
    }
}

/// Of the record that the stored holder ended with its run.
fn brief_key() -> Vec<u8> {
    Table::HolderEpoch.key_at(0, "brief")
}

impl FromStr for Tenure {
    type Err = UnknownTenure;

    fn from_str(text: &str) -> Result<Self, UnknownTenure> {
        match text {
            "lasting" => Ok(Self::Lasting),
            "one-run" => Ok(Self::OneRun),
            "per-sale" => Ok(Self::PerSale),
            _ => Err(UnknownTenure),
        }
    }
}
