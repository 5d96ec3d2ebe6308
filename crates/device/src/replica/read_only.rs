//! A run that was opened on a full disk. It shows and uploads what earlier runs have saved.
//!
//! Such a run has not begun: neither the disk nor the witness knows of it, so the next run may have its claim ids. It
//! therefore asks only for sessions that upload, which carry no claim and no cut. It can commit nothing. The first write
//! that succeeds takes the open's own writes to the disk, and the sync that follows begins the run as usual.
//!
//! A restored copy takes its new holder in memory too, and so does a run that must [start over](super::restore). That holder
//! has claimed nothing, so it may be forgotten. But the old one must not come back, so a run that starts over strikes that
//! out in the witness, which takes no room. A disk that cannot even overwrite has the witness emptied.
//!
//! A sale may be shown or uploaded only once the witness has it, or a backup from before it could sell its units again.
//! So the open first brings the witness up to the last run's database, and fails if it cannot.

use seamline_core::Moment;
use seamline_device_store::Store;

use super::{Replica, Setup};
use crate::outbox::HolderEpoch;
use crate::storage::StorageError;
use crate::{Error, Witness};

impl Replica<Store> {
    /// What the witness must say to cover all that a store has. It is left as it is for a restored copy.
    pub(crate) fn witness_due(
        store: &Store,
        witness: Option<Witness>,
    ) -> Result<Option<Witness>, StorageError> {
        let epoch =
            HolderEpoch::load(store)?.filter(|epoch| witness.is_some_and(|it| epoch.is_abreast_of(it)));
        Ok(epoch.map(|epoch| epoch.witness).or(witness))
    }

    /// Like [`Self::open`], on a store that cannot be written for this `reason`. It needs no first sync.
    pub(crate) fn open_read_only(
        now: Moment,
        mut store: Store,
        setup: Setup,
        reason: &StorageError,
    ) -> Result<Self, Error> {
        store.hold_writes(true);
        let mut replica = Self::open(now, store, setup)?;
        replica.io.begin_read_only(Store::hold_writes, Store::overwrite_witness);
        replica.io.note_error(reason);
        replica.outbox.note_inherited_saved();
        Ok(replica)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "it uses real files")]
mod tests {
    use std::collections::BTreeMap;
    use std::fs;
    use std::path::Path;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use seamline_core::{LifeId, RunId};
    use seamline_device_store::Disk;

    use super::*;
    use crate::storage::{self, Storage, Table, WriteBatch};

    const FIRST_HOLDER: LifeId = LifeId(1);

    type Files = BTreeMap<std::ffi::OsString, Vec<u8>>;

    fn back_up(directory: &Path) -> Files {
        let files = fs::read_dir(directory).unwrap().map(Result::unwrap);
        files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
    }

    /// One run on some files. Its first holder sells units in order, and any run may be killed or closed at any step.
    /// Returns each state of the files that a backup or a power cut could leave.
    fn run(
        files: &Files,
        witness_path: &Path,
        shown: &mut BTreeMap<u64, u64>,
        random: &mut ChaCha8Rng,
    ) -> Vec<Files> {
        let scratch = tempfile::tempdir().unwrap();
        let (directory, promised) = (scratch.path(), Table::Outbox.key());
        files.iter().for_each(|(name, bytes)| fs::write(directory.join(name), bytes).unwrap());
        let (is_new, mut copies) = (files.is_empty(), Vec::new());
        let is_full = !is_new && random.random_ratio(1, 4);
        let open = if is_full { Disk::open_read_only } else { Disk::open_promising };
        let (mut store, disk, witness) = open(directory, witness_path, Replica::witness_due).unwrap();
        let mut show = |store: &Store| {
            let sold = |unit, sale: u64| {
                assert_eq!(*shown.entry(unit).or_insert(sale), sale, "unit {unit} is in two sales")
            };
            storage::for_each(store, Table::Outbox, 0..u64::MAX, sold).unwrap();
        };
        if is_full {
            show(&store);
            return vec![back_up(directory)];
        }
        let fresh = if is_new { FIRST_HOLDER } else { LifeId(random.random()) };
        let stored = HolderEpoch::load(&store).unwrap();
        let mut epoch = HolderEpoch::resume(stored, witness, RunId(random.random()), fresh);
        let mut batch = WriteBatch::default();
        for step in 0..random.random_range(1..3) {
            if step > 0 && epoch.id == FIRST_HOLDER {
                let unit =
                    store.scan(&promised..&Table::Outbox.key_at(u64::MAX, ""), usize::MAX).unwrap().len();
                batch.put(Table::Outbox.key_at(unit as u64, ""), &random.random::<u64>());
                epoch = epoch.advanced();
            }
            epoch.store(&mut batch);
            store.write(&batch).unwrap();
            let unsynced = back_up(directory);
            if !is_new && random.random_ratio(1, 3) {
                copies.push(unsynced);
                break;
            }
            disk.sync(Some(epoch.witness)).unwrap();
            show(&store);
            copies.extend([unsynced, back_up(directory)]);
        }
        drop(store);
        copies.push(back_up(directory));
        copies
    }

    /// The witness is never put back. Everything else is, in any order.
    #[test]
    fn no_two_copies_of_a_device_show_two_sales_of_one_unit() {
        for seed in 0..60 {
            let (mut random, place) = (ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
            let (witness, mut shown) = (place.path().join("witness"), BTreeMap::new());
            let mut copies = run(&Files::new(), &witness, &mut shown, &mut random);
            for _ in 0..12 {
                let age = random.random_range(1..=copies.len().min(4));
                let files = copies[copies.len() - age].clone();
                copies.extend(run(&files, &witness, &mut shown, &mut random));
            }
        }
    }
}
