//! The rows that one of the device's groups [rests on](crate::Transaction::rest_on). They are kept for as long as the group.

use seamline_core::{Dot, Scope, codec};
use serde::{Deserialize, Serialize};

use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Stored under the group's dot, which a salvage does not change.
#[derive(Serialize, Deserialize)]
pub(crate) struct Causes {
    pub dot: Dot,
    pub rows: Vec<(Scope, String)>,
}

impl Causes {
    pub fn store(&self, batch: &mut WriteBatch) {
        batch.put(key(self.dot), self);
    }

    /// Has a batch delete those of a group, if it has any.
    pub fn delete(storage: &dyn Storage, dot: Dot, batch: &mut WriteBatch) -> Result<(), StorageError> {
        if storage.get(&key(dot))?.is_some() {
            batch.delete(key(dot));
        }
        Ok(())
    }

    pub fn for_each(storage: &dyn Storage, mut visit: impl FnMut(Self)) -> Result<(), StorageError> {
        storage::for_each_record(storage, Table::Causes.key()..vec![Table::Causes as u8 + 1], |(_, value)| {
            visit(codec::decode(&value)?);
            Ok(())
        })
    }
}

fn key(dot: Dot) -> Vec<u8> {
    [Table::Causes.key(), codec::encode(&dot)].concat()
}
