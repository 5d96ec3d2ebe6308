//! What the root says of the cluster's backups and restores. Devices keep and offer their old groups by it.

use seamline_core::limits::GROUP_DOTS_MAX;
use seamline_core::{Bytes, Edit, Incarnation, Op, Position, codec};
use seamline_store::Frontier;
use seamline_store::disk::{Result, Volume};
use serde::de::DeserializeOwned;

use crate::Current;

/// The [`Frontier`] of the latest backup. Of two that finish at once, either will do.
const BACKED_UP_KEY: &str = "$backed-up";
/// The latest [`Incarnation`] that began by going back in time. A backup carries the row into later incarnations, so a
/// device that was away for several restores still hears of it.
pub const WENT_BACK_KEY: &str = "$went-back";

impl Current<'_> {
    /// Whether the latest backup has a cut.
    pub fn is_backed_up(&self, cut: Position) -> Result<bool> {
        Ok(self.root_value::<Frontier>(BACKED_UP_KEY)?.is_some_and(|backup| backup.includes(cut)))
    }

    /// The edit that records a finished backup.
    pub fn record_of_backup(&self, backup: &Frontier) -> Result<Edit> {
        let scope = self.topology.root;
        let replaces = self.state.dots(scope, BACKED_UP_KEY, GROUP_DOTS_MAX)?;
        let value = Bytes::from(codec::encode(backup));
        Ok(Edit { scope, key: BACKED_UP_KEY.into(), op: Op::Write { replaces, value } })
    }

    /// The latest restore at which the operator gave up all that came after the backup.
    pub fn went_back(&self) -> Result<Option<Incarnation>> {
        if self.topology.incarnation.is_restored() { self.root_value(WENT_BACK_KEY) } else { Ok(None) }
    }

    fn root_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let row = self.state.row(self.topology.root, key)?;
        let value = row.versions.first().map(|version| codec::decode(&version.value));
        value.transpose().map_err(Volume::State.damaged())
    }
}
