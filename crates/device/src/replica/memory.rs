//! What the rest of a replica tells its [`Memory`](crate::view::Memory).

use seamline_core::Scope;

use super::Replica;
use crate::storage::{Storage, WriteBatch};
use crate::{Entry, Error};

impl<S: Storage> Replica<S> {
    /// See [`crate::Device::remember`].
    pub(crate) fn remember(&mut self, entries: &[&Entry]) -> Result<bool, Error> {
        let (memory, mut batch) = (self.view.stacks().memory(), WriteBatch::default());
        entries.iter().try_for_each(|entry| memory.note_fetched(self.io.storage(), entry, &mut batch))?;
        if batch.changes.is_empty() { Ok(false) } else { self.io.save(&batch).map(|()| true) }
    }

    /// See [`crate::Device::remember_with_cuts`].
    pub fn remember_with_cuts(&mut self, is_memorable: fn(Scope, &str) -> bool) {
        self.view.is_memorable = is_memorable;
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
