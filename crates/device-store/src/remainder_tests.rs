//! A database that is killed or copied between the steps of a flush has all of that flush.

use std::path::Path;

use seamline_core::Bytes;

use super::database::{Changes, Database, END_KEY};
use super::store::DATABASE_NAME;
use super::{Disk, Storage, remainder};

/// Leaves a database, with no journal, just after the first step of a flush that deletes all its keys and writes `[200]`.
fn stop_after_first_step(directory: &Path) -> Database {
    let mut database = Database::open(&directory.join(DATABASE_NAME)).unwrap();
    let noise = || Some(Bytes::from_iter((0..500).map(|_| rand::random::<u8>())));
    database.flush(&(0..50).map(|key| (vec![key].into(), noise())).collect(), 1).unwrap();
    let mut changes: Changes = (0..50).map(|key| (vec![key].into(), None)).collect();
    changes.insert(vec![200].into(), noise());
    database.take_first_step(&changes, (2, 2), 2000).unwrap();
    assert!(database.remainder().unwrap().len() > 40);
    database
}

#[test]
fn a_database_alone_has_all_of_a_flush_that_was_cut_short() {
    let directory = tempfile::tempdir().unwrap();
    drop(stop_after_first_step(directory.path()));
    for is_read_only in [true, false] {
        let open = if is_read_only { Disk::open_read_only } else { Disk::open_promising };
        let (store, ..) =
            open(directory.path(), &directory.path().join("witness"), |_: &_, it| Ok(it)).unwrap();
        let records = store.scan(&[][..]..END_KEY, usize::MAX).unwrap();
        assert_eq!(Vec::from_iter(records.into_iter().map(|(key, _)| key)), [[200]]);
        assert_eq!(store.database.remainder().unwrap().is_empty(), !is_read_only);
    }
}

#[test]
fn a_list_that_an_earlier_release_has_left_behind_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let list = stop_after_first_step(directory.path()).get(END_KEY).unwrap().unwrap();
    assert!(remainder::decode(&list.into(), 3).unwrap().is_empty());
}
