//! Memos that belong to no group, and how far a device can trust what it remembers.

use serde::Serialize;

use super::Replica;
use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};
use crate::view::MemoSweep;
use crate::wallet::list_pendings;

impl<S: Storage> Replica<S> {
    /// Like [`Self::leave_memo`], but the next [`Self::save_point`] covers the memo.
    pub fn save_memo(&mut self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Memos.key_at(0, name), value);
        self.io.save(&batch)
    }

    /// Takes one step of a sweep, and says whether it may have more. What it drops shows until the [`Self::save_point`].
    pub(crate) fn forget_memos(&mut self, sweep: &mut MemoSweep) -> Result<bool, Error> {
        self.view.forget_memos(&mut self.io, sweep)
    }

    /// The keys of the pending transactions, saved or not.
    pub fn pending_keys(&self) -> Result<Vec<String>, Error> {
        Ok(list_pendings(self.io.storage())?.into_iter().map(|pending| pending.key).collect())
    }
}
