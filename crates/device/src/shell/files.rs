//! What a sync does to a device's files, away from the replica.

use std::path::Path;
use std::sync::{Mutex, PoisonError};

use seamline_device_store::{CopiedGroup, Disk, SecondCopy, Store, Written};

use crate::outbox::Recent;
use crate::{GroupNumber, Storage, StorageError, SyncFailure, Witness};

pub(super) struct Files {
    second_copy: Mutex<SecondCopy>,
    pub disk: Disk,
}

impl Files {
    pub fn open(directory: &Path, store: &Store, disk: Disk) -> Result<Self, StorageError> {
        let first_uncovered = Recent::load(store)?.numbers.end;
        let second_copy = SecondCopy::open(directory, |number, (key, value)| {
            Ok(number < first_uncovered || store.get(key)?.as_ref() == Some(value))
        })?;
        Ok(Self { second_copy: Mutex::new(second_copy), disk })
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
