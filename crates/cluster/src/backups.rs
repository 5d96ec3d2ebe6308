//! What the root says of the cluster's backups and restores. Devices keep and offer their old groups by it.

use seamline_core::limits::GROUP_DOTS_MAX;
use seamline_core::{Bytes, Edit, Incarnation, Op, Position, Scope, codec};
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, State};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Current;

/// The [`Frontier`] of the latest whole backup. Of two that finish at once, either will do.
const BACKED_UP_KEY: &str = "$backed-up";
/// The same of the latest that was begun, which may never end.
const BEGUN_KEY: &str = "$backing-up";
/// The latest [`Incarnation`] that began by going back in time. A backup carries the row into later incarnations, so a
/// device that was away for several restores still hears of it.
pub const WENT_BACK_KEY: &str = "$went-back";

/// How far a whole backup has come.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum BackupStage {
    /// It has its cut, from which servers then keep their logs.
    Begun,
    /// Its file is whole, so devices may drop the groups in that cut.
    Written,
}

/// The cuts of the latest whole backups that were begun, and written.
pub fn cuts_of_backups(state: &State, root: Scope) -> Result<Vec<Frontier>> {
    [BEGUN_KEY, BACKED_UP_KEY].into_iter().filter_map(|key| value(state, root, key).transpose()).collect()
}

fn value<T: DeserializeOwned>(state: &State, root: Scope, key: &str) -> Result<Option<T>> {
    let row = state.row(root, key)?;
    let value = row.versions.first().map(|version| codec::decode(&version.value));
    value.transpose().map_err(Volume::State.damaged())
}

impl Current<'_> {
    /// Whether the latest backup has a cut.
    pub fn is_backed_up(&self, cut: Position) -> Result<bool> {
        Ok(self.latest_backup()?.is_some_and(|backup| backup.includes(cut)))
    }

    /// The cut of the latest whole backup that was written.
    pub fn latest_backup(&self) -> Result<Option<Frontier>> {
        self.root_value(BACKED_UP_KEY)
    }

    /// The edit that records a stage of a whole backup.
    pub fn record_of_backup(&self, stage: BackupStage, backup: &Frontier) -> Result<Edit> {
        let key = match stage {
            BackupStage::Begun => BEGUN_KEY,
            BackupStage::Written => BACKED_UP_KEY,
        };
        let scope = self.topology.root;
        let replaces = self.state.dots(scope, key, GROUP_DOTS_MAX)?;
        let value = Bytes::from(codec::encode(backup));
        Ok(Edit { scope, key: key.into(), op: Op::Write { replaces, value } })
    }

    /// The latest restore at which the operator gave up all that came after the backup.
    pub fn went_back(&self) -> Result<Option<Incarnation>> {
        if self.topology.incarnation.is_restored() { self.root_value(WENT_BACK_KEY) } else { Ok(None) }
    }

    fn root_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        value(self.state, self.topology.root, key)
    }
}
