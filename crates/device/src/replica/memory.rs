//! What the rest of a replica tells its [`Memory`](crate::view::Memory), and what its neighbours must forget.

use std::collections::VecDeque;
use std::ops::Range;

use seamline_core::{Format, Op, register};
use seamline_nearby::Hint;

use super::Replica;
use crate::outbox::Queued;
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Entry, Error};

/// The hashes of the rows that undone groups wrote in the home, until the hints of those are retracted.
const UNDONE_MEMO: &str = "$undone-rows";
/// Hints last for a day, so only the latest rows matter.
const UNDONE_ROWS_MAX: usize = 1 << 17;

impl<S: Storage> Replica<S> {
    /// See [`crate::Device::remember`].
    pub(crate) fn remember(&mut self, entries: &[&Entry]) -> Result<bool, Error> {
        let (memory, mut batch) = (self.view.stacks().memory(), WriteBatch::default());
        entries.iter().try_for_each(|entry| memory.note_fetched(self.io.storage(), entry, &mut batch))?;
        if batch.changes.is_empty() { Ok(false) } else { self.io.save(&batch).map(|()| true) }
    }

    /// Has the batch that gives some groups up note their rows. Below format 35 the backup may have those groups.
    pub(super) fn note_hints_to_retract(
        &self,
        given_up: Range<u64>,
        batch: &mut WriteBatch,
    ) -> Result<(), Error> {
        if given_up.is_empty() || self.uplink.format() < Some(Format::V35) {
            return Ok(());
        }
        let mut rows = VecDeque::from(self.undone_rows()?);
        storage::for_each(self.io.storage(), Table::Outbox, given_up, |_, group: Queued| {
            for edit in group.edits.iter().filter(|edit| edit.scope == self.identity.home) {
                if let Op::Write { value, .. } = &edit.op {
                    rows.push_back(Hint::hash_of_row(&edit.key, register::value_of(value)));
                }
            }
            rows.drain(..rows.len().saturating_sub(UNDONE_ROWS_MAX));
        })?;
        batch.put(Table::Memos.key_at(0, UNDONE_MEMO), &rows);
        Ok(())
    }

    /// The hashes of the rows whose hints have yet to be retracted.
    pub(crate) fn undone_rows(&self) -> Result<Vec<u64>, Error> {
        Ok(storage::load(self.io.storage(), &Table::Memos.key_at(0, UNDONE_MEMO))?.unwrap_or_default())
    }

    pub(crate) fn note_hints_retracted(&mut self) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.delete(Table::Memos.key_at(0, UNDONE_MEMO));
        self.io.save(&batch)
    }

    /// Takes a server's word that the operator of a restore has chosen to undo what came after its backup.
    pub(super) fn forget_undone_rows(&mut self) -> Result<(), Error> {
        let ended_in = self.view.stacks().memory().ended_in();
        if self.uplink.is_welcome() || ended_in.is_none_or(|ended| ended >= self.topology.incarnation) {
            return Ok(());
        }
        self.io.hold_writes(true);
        let written = self.view.undo_era(&mut self.io);
        self.io.hold_writes(false);
        written
    }
}
