//! The latest format that the device's cluster has shown.
//!
//! The device may save edits of that format, offline too, and a server of an earlier one could not take them. So the
//! format is stored before any such edit, it only rises, and the device stays on no link of an earlier one.
//!
//! The device takes [`Format::SPOKEN_MIN`] for shown, whatever is stored, since it can reach no cluster below that.

use seamline_core::protocol::Cut;
use seamline_core::{Format, Moment};

use super::Replica;
use crate::Error;
use crate::storage::{self, Storage, Table, WriteBatch};

/// Why a server is left.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is at format {link}, and its cluster has shown {shown}: if that lasts, an operator must run `seamline cluster finalize`"
)]
pub(super) struct Behind {
    link: Format,
    shown: Format,
}

impl<S: Storage> Replica<S> {
    /// A device of format 33 wrote its cuts as one record, and showed them before their rows were synced. Applying one twice
    /// is harmless, since a cut has whole rows.
    pub(super) fn apply_cuts_of_format_33(&mut self, now: Moment) -> Result<(), Error> {
        let cuts: Option<Vec<Cut>> = storage::load(self.io.storage(), &Table::Arrived.key())?;
        let Some(cuts) = cuts else { return Ok(()) };
        cuts.iter().try_for_each(|cut| self.take_cut(now, cut))?;
        self.io.take(WriteBatch { changes: vec![(Table::Arrived.key(), None)] })
    }

    /// The latest format that the cluster has shown. The device makes no edit of a later one.
    pub fn format(&self) -> Format {
        self.format.max(Format::SPOKEN_MIN)
    }

    /// Takes note of a new link's format. If the disk is full, the device keeps to its earlier one until the next link.
    pub(super) fn follow_format(&mut self) -> Result<(), Behind> {
        let Some(link) = self.uplink.format() else { return Ok(()) };
        if link < self.format {
            return Err(Behind { link, shown: self.format });
        }
        if link > self.format {
            let mut batch = WriteBatch::default();
            batch.put(Table::Format.key(), &link);
            if self.io.write(&batch).is_ok() {
                self.format = link;
            }
        }
        Ok(())
    }
}
