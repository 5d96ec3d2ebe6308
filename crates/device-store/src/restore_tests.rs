//! However a backup is put back, its witness says nothing. Whatever else happens to the files, the witness stands.

use std::process::Command;

use seamline_core::{RunId, codec};
use tempfile::TempDir;

use super::*;

/// Shell commands that put `backup` back as `till`. The last three do what rsync does: by default, with `--inplace`, and
/// with `--inplace --delete`.
const RESTORES: [&str; 9] = [
    "cp -a backup/. till",
    "cp -r backup/. till",
    "cp -p backup/device.* backup/witness till",
    "rm -r till && cp -a backup till",
    "tar -C backup -cf - . | tar -C till -xf -",
    "tar -C backup -cf - . | tar -C till -xUf - --exclude='*.at-*' --strip-components=1",
    "for f in $(ls backup); do cp -p backup/$f till/new && mv till/new till/$f; done",
    "for f in $(ls backup); do cmp -s backup/$f till/$f || cp -p backup/$f till/$f; done",
    "for f in $(ls till); do [ -e backup/$f ] || rm till/$f; done; cp -p backup/* till",
];

/// A folder with a device's files in `till`. Dropping a `Disk` writes no witness, so a close stands for a kill too.
struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Opens the files, and begins a run as a device does. Returns what the witness said.
    fn open(&self, run: u8) -> (Disk, Option<Witness>) {
        let till = self.0.path().join("till");
        let (_, disk, said) = Disk::open(&till, &till.join("witness")).unwrap();
        disk.sync(witness(run, 0)).unwrap();
        (disk, said)
    }

    fn run(&self, command: &str) {
        let status = Command::new("sh").args(["-ec", command]).current_dir(self.0.path()).status();
        assert!(status.unwrap().success(), "{command}");
    }

    /// Leaves the witness as format 33 writes it, with no marker.
    fn of_format_33() -> Self {
        let folder = Self::new();
        drop(folder.open(1));
        folder.run("rm till/witness.at-*");
        let path = folder.0.path().join("till/witness");
        let fingerprint = marker::fingerprint(&path.metadata().unwrap());
        let mut bytes = codec::encode(&(3u8, witness(1, 0).unwrap(), fingerprint));
        bytes.resize(28, 0);
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        bytes.resize(512, 0);
        fs::write(path, bytes).unwrap();
        folder
    }
}

fn witness(run: u8, groups: u64) -> Option<Witness> {
    Some(Witness { run: RunId(run.into()), groups })
}

#[test]
fn a_backup_that_lacks_a_sale_is_noticed_however_and_whenever_it_is_put_back() {
    for (restore, is_same_run) in itertools::iproduct!(RESTORES, [true, false]) {
        let folder = Folder::new();
        let (mut disk, _) = folder.open(1);
        folder.run("cp -a till backup");
        if !is_same_run {
            drop(disk);
            disk = folder.open(2).0;
        }
        disk.sync(witness(if is_same_run { 1 } else { 2 }, 1)).unwrap();
        drop(disk);
        for run in [3, 5] {
            folder.run(restore);
            assert_eq!(folder.open(run).1, None, "{restore}");
            assert_eq!(folder.open(run + 1).1, witness(run, 0), "only once: {restore}");
        }
    }
}

#[test]
fn a_backup_that_is_put_back_under_an_open_device_is_noticed_although_the_device_sells_on() {
    for restore in [RESTORES[0], RESTORES[8]] {
        let folder = Folder::new();
        let (disk, _) = folder.open(1);
        folder.run("cp -a till backup");
        disk.sync(witness(1, 1)).unwrap();
        folder.run(restore);
        disk.sync(witness(1, 2)).unwrap();
        drop(disk);
        assert_eq!(folder.open(2).1, None, "{restore}");
    }
}

#[test]
fn an_upgrade_is_no_restore_and_a_backup_from_before_it_is() {
    for restore in RESTORES {
        let folder = Folder::of_format_33();
        folder.run("cp -a till backup");
        // The first open dies before it has written a witness.
        let till = folder.0.path().join("till");
        drop(Disk::open(&till, &till.join("witness")).unwrap());
        assert_eq!(folder.open(2).1, witness(1, 0));
        folder.run(restore);
        assert_eq!(folder.open(3).1, None, "{restore}");
    }
}

#[test]
fn reading_the_files_or_changing_their_attributes_is_no_restore() {
    let folder = Folder::new();
    drop(folder.open(0));
    let harmless = [
        "chmod -R go+rX till",
        "chmod 600 till/witness",
        "touch till/*",
        "tar -cf backup.tar till",
        "mkdir links && ln till/* links",
        "mv till elsewhere && mv elsewhere till",
    ];
    for (run, command) in (0..).zip(harmless) {
        folder.run(command);
        assert_eq!(folder.open(run + 1).1, witness(run, 0), "{command}");
    }
}

#[test]
fn a_power_cut_that_undoes_the_markers_renames_is_no_restore() {
    let folder = Folder::new();
    let (disk, _) = folder.open(1);
    folder.run("cp -a till backup");
    (1..=3).for_each(|groups| disk.sync(witness(1, groups)).unwrap());
    drop(disk);
    folder.run("mv till/witness.at-* till/$(basename backup/witness.at-*)");

    // This open shows the sales and writes no witness, as one on a full disk does.
    let till = folder.0.path().join("till");
    assert_eq!(Disk::open(&till, &till.join("witness")).unwrap().2, witness(1, 3));
    folder.run(RESTORES[0]);
    assert_eq!(folder.open(2).1, None);
}
