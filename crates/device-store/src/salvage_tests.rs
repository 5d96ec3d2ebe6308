//! A salvage gives up only what is damaged, and destroys no file.

use std::os::unix::fs::MetadataExt;

use super::store::DATABASE_NAME;
use super::tests::{keep_all, salvage_as_it_is, save_each, try_to_read};
use super::*;

/// Has every read of a file fail for a while, by putting a directory in its place.
fn while_unreadable<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    let aside = path.with_file_name("aside");
    fs::rename(path, &aside).unwrap();
    fs::create_dir_all(path.join("so that it has a size")).unwrap();
    let outcome = work();
    fs::remove_dir_all(path).ok();
    fs::rename(aside, path).unwrap();
    outcome
}

#[test]
fn a_file_that_cannot_be_read_is_an_error_and_nothing_is_given_up() {
    for name in [journal::FILE_NAMES[0], journal::FILE_NAMES[1], journal::NOTE_NAME, DATABASE_NAME, "witness"]
    {
        let killed = save_each(0..3).copy();
        let directory = killed.path();
        let outcome = while_unreadable(&directory.join(name), || {
            salvage(directory, &directory.join("witness"), Unreadable::Fail, keep_all)
        });
        assert!(matches!(outcome, Err(Error::Storage(StorageError::Failed(_)))), "{name}: {outcome:?}");
        assert!(!directory.join("damaged-1").exists(), "{name}");
        assert_eq!(try_to_read(directory).unwrap().len(), 3, "{name}");
    }
}

#[test]
fn the_files_that_are_kept_are_the_originals() {
    let killed = save_each(0..3).copy();
    fs::write(killed.path().join(DATABASE_NAME), []).unwrap();
    let names = [DATABASE_NAME, "device.db-wal", journal::FILE_NAMES[0], journal::NOTE_NAME];
    let inodes = |folder: &Path| names.map(|name| folder.join(name).metadata().unwrap().ino());
    let before = inodes(killed.path());
    assert_eq!(inodes(&salvage_as_it_is(killed.path()).unwrap()), before);
}

#[test]
fn what_is_given_up_as_unreadable_is_kept_too() {
    let killed = save_each(0..3).copy();
    let (directory, ring) = (killed.path(), journal::FILE_NAMES[1]);
    fs::remove_file(directory.join(ring)).unwrap();
    fs::create_dir_all(directory.join(ring).join("inside")).unwrap();
    let (kept, ()) =
        salvage(directory, &directory.join("witness"), Unreadable::GiveUp, keep_all).unwrap().unwrap();
    assert!(kept.join(ring).join("inside").exists());
    assert_eq!(try_to_read(directory).unwrap().len(), 3);
}

#[test]
fn a_salvage_that_is_killed_among_its_renames_is_run_again_and_nothing_opens_meanwhile() {
    let names =
        [DATABASE_NAME, "device.db-wal", journal::NOTE_NAME, journal::FILE_NAMES[0], journal::FILE_NAMES[1]];
    for moved in 0..=names.len() {
        let killed = save_each(0..3).copy();
        let (directory, keeping) = (killed.path(), killed.path().join("damaged.partial"));
        fs::write(directory.join(DATABASE_NAME), []).unwrap();
        fs::create_dir(&keeping).unwrap();
        fs::write(keeping.join("salvaged.db"), []).unwrap();
        names[..moved].iter().for_each(|name| fs::rename(directory.join(name), keeping.join(name)).unwrap());
        assert!(matches!(try_to_read(directory), Err(Error::Storage(StorageError::Damaged(_)))));
        assert_eq!(salvage_as_it_is(directory), Some(directory.join("damaged-1")));
        assert_eq!(try_to_read(directory).unwrap().len(), 3);
    }
}
