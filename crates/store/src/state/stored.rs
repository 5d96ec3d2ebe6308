//! A row as it lies in the store: its stamp, the row, and a tally if its versions have [spilled](super::spill).

use seamline_core::{Row, Scope, codec};

use super::Stamp;
use super::spill::{Shelf, Tally};
use crate::disk::{DiskError, Result, Snapshot, Volume};

/// A row met by a scan, not yet decoded.
pub struct StoredRow<'a> {
    pub key: &'a str,
    /// The cut that last changed it.
    pub stamp: Stamp,
    /// All but the stamp, which is what hosts have in common.
    pub(super) encoded: &'a [u8],
    pub(super) shelf: Shelf<'a>,
}

impl<'a> StoredRow<'a> {
    pub(super) fn parse(
        store: &'a dyn Snapshot,
        scope: Scope,
        key: &'a [u8],
        value: &'a [u8],
    ) -> Result<Self> {
        let key =
            str::from_utf8(key).map_err(|error| DiskError::Damaged(Volume::State, error.to_string()))?;
        let (stamp, encoded) = codec::decode_front(value).map_err(Volume::State.damaged())?;
        Ok(Self { key, stamp, encoded, shelf: Shelf { store, scope, key } })
    }

    /// The row as it is shown.
    pub fn decode(&self) -> Result<Row> {
        let (mut row, tally) = self.head()?;
        if let Some(tally) = tally {
            self.shelf.show(tally, &mut row)?;
        }
        Ok(row)
    }

    /// The row without any versions that have spilled, and their tally.
    pub(super) fn head(&self) -> Result<(Row, Option<Tally>)> {
        let (row, rest) = codec::decode_front(self.encoded).map_err(Volume::State.damaged())?;
        let tally = (!rest.is_empty()).then(|| codec::decode(rest)).transpose();
        Ok((row, tally.map_err(Volume::State.damaged())?))
    }

    pub(super) fn is_tombstone(&self) -> Result<bool> {
        Ok(!self.has_own_versions() && self.head().map(|(row, tally)| row.is_empty() && tally.is_none())?)
    }

    /// Whether it has any versions that have not spilled, as a right's never do. An encoded row begins with their number.
    pub fn has_own_versions(&self) -> bool {
        self.encoded.first() != Some(&0)
    }

    /// About what [`Self::decode`] reads.
    pub fn bytes(&self) -> usize {
        let tally = (!self.has_own_versions()).then(|| self.head().ok()?.1).flatten();
        self.key.len() + self.encoded.len() + tally.map_or(0, |tally| tally.shown_bytes(self.key))
    }
}
