//! What a sync does to a device's files, away from the replica.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use seamline_device_store::{CopiedGroup, Disk, SecondCopy, Store, Written};

use crate::outbox::{NUMBERS_END, Queued, Recent};
use crate::storage::{self, Table};
use crate::{GroupNumber, Storage, StorageError, SyncFailure, Witness};

pub(super) struct Files {
    second_copy: Mutex<SecondCopy>,
    pub disk: Disk,
    pub directory: PathBuf,
}

impl Files {
    pub fn open(directory: &Path, store: &Store, disk: Disk) -> Result<Self, StorageError> {
        let first_uncovered = Recent::load(store)?.numbers.end;
        let (mut second_copy, copied) = SecondCopy::open(directory, |number, (key, value)| {
            Ok(number < first_uncovered || store.get(key)?.as_ref() == Some(value))
        })?;
        second_copy.expect(uncopied(store, first_uncovered, &copied)?);
        Ok(Self { second_copy: Mutex::new(second_copy), disk, directory: directory.into() })
    }

    /// Saves all that had been `written`, and then copies the `groups` among that.
    pub fn sync(
        &self,
        written: Written,
        witness: Option<Witness>,
        groups: Vec<CopiedGroup>,
        received: GroupNumber,
    ) -> Result<(), SyncFailure> {
        let mut second_copy = self.second_copy.lock().unwrap_or_else(PoisonError::into_inner);
        second_copy.expect(groups);
        self.disk.sync_through(written, witness)?;
        second_copy.follow_sync(received.0);
        Ok(())
    }
}

/// The groups that no cut has ever covered and the copy lacks, since an earlier release, a salvage or a power cut left them so.
/// The first has the pending transactions with it.
fn uncopied(
    store: &Store,
    first_uncovered: u64,
    copied: &BTreeSet<u64>,
) -> Result<Vec<CopiedGroup>, StorageError> {
    let repeated: u64 = storage::load(store, &Table::Repeated.key())?.unwrap_or(0);
    let [from, end] =
        [first_uncovered.max(repeated.saturating_add(1)), NUMBERS_END].map(|it| Queued::key(GroupNumber(it)));
    let mut groups = Vec::<CopiedGroup>::new();
    storage::for_each_record(store, from..end, |(key, value)| {
        let (number, _) = Table::split(&key)?;
        groups.extend((!copied.contains(&number)).then(|| (number, vec![(key, Some(value))])));
        Ok(())
    })?;
    if let Some((_, records)) = groups.first_mut() {
        storage::for_each_record(
            store,
            Table::Pending.key()..vec![Table::Pending as u8 + 1],
            |(key, value)| {
                records.insert(records.len() - 1, (key, Some(value)));
                Ok(())
            },
        )?;
    }
    Ok(groups)
}
