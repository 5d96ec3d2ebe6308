//! Undoing what servers changed in the rows that they sent to this device while it was of format 33.
//!
//! Such a row has its true version's name, so no server will send it again. All are mended in one write, with the memo that
//! says so.

use seamline_core::{Row, Scope, codec};

use super::Replica;
use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};

const MEMO: &str = "$mended-format-33";

/// From a row's scope, key and value: the value that was written, if that is another.
pub type Mender = fn(Scope, &str, &[u8]) -> Option<Vec<u8>>;

impl<S: Storage> Replica<S> {
    pub(crate) fn mend_rows_of_format_33(&mut self, as_written: Mender) -> Result<(), Error> {
        let (memo, mut batch) = (Table::Memos.key_at(0, MEMO), WriteBatch::default());
        if self.io.is_read_only() || self.io.storage().get(&memo)?.is_some() {
            return Ok(());
        }
        self.view.stacks().for_each_record(self.io.storage(), |scope, (record, value)| {
            let mut row: Row = codec::decode(&value)?;
            if let Some(version) = row.versions.first_mut()
                && let Some(written) = as_written(scope, Table::split(&record)?.1, &version.value)
            {
                version.value = written.into();
                batch.put(record, &row);
            }
            Ok(())
        })?;
        let has_mended = !batch.changes.is_empty();
        batch.put(memo, &());
        if has_mended { self.io.save(&batch) } else { self.io.write(&batch) }
    }
}
