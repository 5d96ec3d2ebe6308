//! What the root says of the cluster's backups and restores.

use std::ops::Range;

use seamline_core::limits::GROUP_DOTS_MAX;
use seamline_core::{Bytes, Edit, Incarnation, Op, Scope, codec};
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, State};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Current;

/// The [`Frontier`] of the latest whole backup. Of two that finish at once, either will do.
const BACKED_UP_KEY: &str = "$backed-up";
/// The same of the latest that was begun, which may never end.
const BEGUN_KEY: &str = "$backing-up";
/// When the latest whole backup that was stored began, in seconds since 1970 by its command's clock. Since format 36.
const DATE_KEY: &str = "$backed-up-at";
/// The latest [`Incarnation`] that began with an earlier release's `restore --go-back`. Nothing writes it now. A backup
/// carries the row into later incarnations, so a device that was away for several restores still hears of it.
const WENT_BACK_KEY: &str = "$went-back";
/// For each such restore, the incarnations from its backup's up to its own.
const GIVEN_UP_KEY: &str = "$given-up";
/// The identity of each device that has seen history which is lost, by device and incarnation. Since format 35.
pub const BEREFT_PREFIX: &str = "$bereft/";

/// How far a whole backup has come.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum BackupStage {
    /// It has its cut, from which servers then keep their logs.
    Begun,
    /// Its file is whole, so servers need keep no log from before that cut.
    Written,
}

/// The cuts of the latest whole backups that were begun, and written.
pub fn cuts_of_backups(state: &State, root: Scope) -> Result<Vec<Frontier>> {
    [BEGUN_KEY, BACKED_UP_KEY].into_iter().filter_map(|key| value(state, root, key).transpose()).collect()
}

/// Format 34 recorded only that it went back, and so gave up every incarnation before.
fn given_up(state: &State, root: Scope) -> Result<Vec<Range<Incarnation>>> {
    let mut all: Vec<Range<Incarnation>> = value(state, root, GIVEN_UP_KEY)?.unwrap_or_default();
    let unlisted = value(state, root, WENT_BACK_KEY)?.filter(|&end| all.iter().all(|it| it.end != end));
    all.extend(unlisted.map(|end| Incarnation::FIRST..end));
    Ok(all)
}

fn value<T: DeserializeOwned>(state: &State, root: Scope, key: &str) -> Result<Option<T>> {
    let row = state.row(root, key)?;
    let value = row.versions.first().map(|version| codec::decode(&version.value));
    value.transpose().map_err(Volume::State.damaged())
}

impl Current<'_> {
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
        self.record(key, backup)
    }

    /// When the latest whole backup that was stored began.
    pub fn date_of_backup(&self) -> Result<Option<u64>> {
        self.root_value(DATE_KEY)
    }

    /// The edit that records that.
    pub fn record_of_date(&self, unix_s: u64) -> Result<Edit> {
        self.record(DATE_KEY, &unix_s)
    }

    fn record(&self, key: &str, value: &impl Serialize) -> Result<Edit> {
        let scope = self.topology.root;
        let replaces = self.state.dots(scope, key, GROUP_DOTS_MAX)?;
        let value = Bytes::from(codec::encode(value));
        Ok(Edit { scope, key: key.into(), op: Op::Write { replaces, value } })
    }

    /// The latest restore at which the operator gave up all that came after the backup.
    pub fn went_back(&self) -> Result<Option<Incarnation>> {
        if self.topology.incarnation.is_restored() { self.root_value(WENT_BACK_KEY) } else { Ok(None) }
    }

    /// Whether an operator has given up the groups that this incarnation's cuts covered, as far as the servers lack them.
    pub fn has_given_up(&self, incarnation: Incarnation) -> Result<bool> {
        Ok(given_up(self.state, self.topology.root)?.iter().any(|it| it.contains(&incarnation)))
    }

    fn root_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        value(self.state, self.topology.root, key)
    }
}
