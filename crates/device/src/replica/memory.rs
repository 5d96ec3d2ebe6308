//! What the rest of a replica tells its [`Memory`](crate::view::Memory), and what its neighbours must forget.

use std::collections::VecDeque;
use std::ops::Range;

use seamline_core::{Format, Op};

use super::Replica;
use crate::outbox::Queued;
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Entry, Error};

/// The keys that undone groups wrote in the home, until the hints of those are retracted.
const UNDONE_MEMO: &str = "$undone-keys";
/// Hints last for a day, so only the latest keys matter.
const UNDONE_BYTES_MAX: usize = 4 << 20;

impl<S: Storage> Replica<S> {
    /// See [`crate::Device::remember`].
    pub(crate) fn remember(&mut self, entries: &[&Entry]) -> Result<bool, Error> {
        let (memory, mut batch) = (self.view.stacks().memory(), WriteBatch::default());
        entries.iter().try_for_each(|entry| memory.note_fetched(self.io.storage(), entry, &mut batch))?;
        if batch.changes.is_empty() { Ok(false) } else { self.io.save(&batch).map(|()| true) }
    }

    /// Has the batch that gives some groups up note their keys. Below format 35 the backup may have those groups.
    pub(super) fn note_undone_keys(&self, given_up: Range<u64>, batch: &mut WriteBatch) -> Result<(), Error> {
        if given_up.is_empty() || self.uplink.format() < Some(Format::V35) {
            return Ok(());
        }
        let mut keys = VecDeque::from(self.undone_keys()?);
        let mut bytes: usize = keys.iter().map(String::len).sum();
        storage::for_each(self.io.storage(), Table::Outbox, given_up, |_, group: Queued| {
            for edit in group.edits {
                if edit.scope == self.identity.home && matches!(edit.op, Op::Write { .. }) {
                    bytes += edit.key.len();
                    keys.push_back(edit.key);
                }
            }
            while bytes > UNDONE_BYTES_MAX && let Some(oldest) = keys.pop_front() {
                bytes -= oldest.len();
            }
        })?;
        batch.put(Table::Memos.key_at(0, UNDONE_MEMO), &keys);
        Ok(())
    }

    /// The keys whose hints have yet to be retracted.
    pub(crate) fn undone_keys(&self) -> Result<Vec<String>, Error> {
        Ok(storage::load(self.io.storage(), &Table::Memos.key_at(0, UNDONE_MEMO))?.unwrap_or_default())
    }

    pub(crate) fn forget_undone_keys(&mut self) -> Result<(), Error> {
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
