//! However a backup is put back, its witness says nothing. Whatever else happens to the files, the witness stands.

use std::process::Command;
use std::time::Duration;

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

/// A folder with a device's files in `till`.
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

/// Leaves the files as a power cut does that takes back every rename since the backup. Without a backup it takes none.
fn cut_power(folder: &Folder, disk: Disk) {
    let path = folder.0.path().join("till/witness");
    let mut bytes = fs::read(&path).unwrap();
    drop(disk);
    witness::date_from_another_boot(&mut bytes);
    fs::write(path, bytes).unwrap();
    folder.run("[ ! -e backup ] || mv till/witness.at-* till/$(basename backup/witness.at-*)");
}

/// A reboot takes longer than this.
fn wait_for_the_reboot() {
    std::thread::sleep(Duration::from_millis(2100));
}

#[test]
fn a_backup_is_noticed_although_a_power_cut_has_undone_the_renames_of_the_sales_that_it_lacks() {
    let folders = RESTORES.map(|restore| {
        let folder = Folder::new();
        let (disk, _) = folder.open(1);
        folder.run("cp -a till backup");
        disk.sync(witness(1, 1)).unwrap();
        cut_power(&folder, disk);
        let mut backed_up = fs::read(folder.0.path().join("backup/witness")).unwrap();
        witness::date_from_another_boot(&mut backed_up);
        fs::write(folder.0.path().join("backup/witness"), backed_up).unwrap();
        (folder, restore)
    });
    wait_for_the_reboot();
    for (folder, restore) in folders {
        folder.run(restore);
        assert_eq!(folder.open(2).1, None, "{restore}");
    }
}

#[test]
fn a_power_cut_alone_is_no_restore_and_nor_is_a_chmod_after_a_kill_or_a_close() {
    let [cut, killed, closed] = [(); 3].map(|()| Folder::new());
    cut_power(&cut, cut.open(1).0);
    let (disk, _) = killed.open(1);
    killed.run("cp till/witness at-the-kill");
    drop(disk);
    killed.run("cp at-the-kill till/witness");
    drop(closed.open(1));
    let path = closed.0.path().join("till/witness");
    let mut bytes = fs::read(&path).unwrap();
    witness::date_from_another_boot(&mut bytes);
    fs::write(path, bytes).unwrap();
    wait_for_the_reboot();

    // The first open after the cut dies before it has written a witness.
    let till = cut.0.path().join("till");
    let (_, disk, said) = Disk::open(&till, &till.join("witness")).unwrap();
    assert_eq!(said, witness(1, 0));
    cut.run("cp till/witness at-the-kill");
    drop(disk);
    cut.run("cp at-the-kill till/witness");
    for folder in [cut, killed, closed] {
        folder.run("chmod -R u+r till");
        assert_eq!(folder.open(2).1, witness(1, 0));
    }
}

#[test]
fn a_witness_is_the_same_by_any_link_that_leads_to_it() {
    let folder = Folder::new();
    drop(folder.open(1));
    folder.run("mkdir run && ln -s ../till/witness run/link");
    let [till, link] = ["till", "run/link"].map(|name| folder.0.path().join(name));
    let (_, disk, said) = Disk::open(&till, &link).unwrap();
    assert_eq!(said, witness(1, 0));
    disk.sync(witness(2, 0)).unwrap();
    drop(disk);
    folder.run("rm -r run");
    assert_eq!(folder.open(3).1, witness(2, 0));
}

/// The witness is out of the backup's reach, and vouches for any database that has the last run's records.
#[test]
fn a_database_that_is_put_back_under_an_open_device_takes_none_of_its_later_records() {
    let put = |store: &mut Store, key: &str, value: Vec<u8>| {
        store.write(&WriteBatch { changes: [(key.into(), Some(value))].into() }).unwrap();
    };
    let restores = ["cp -a backup/. till", "cp backup/device.db till", "rm -r till && cp -a backup till"];
    for (restore, later_writes) in itertools::iproduct!(restores, [1, 100]) {
        let folder = Folder::new();
        let open = || Disk::open(&folder.0.path().join("till"), &folder.0.path().join("witness"));
        for seat in ["held", "sold"] {
            let (mut store, disk, _) = open().unwrap();
            for row in (0..200).filter(|_| seat == "held") {
                put(&mut store, &format!("row {row}"), rand::random::<[u8; 500]>().into());
            }
            put(&mut store, "a seat", seat.into());
            disk.sync(witness(1, 0)).unwrap();
            drop((store, disk));
            folder.run("[ -e backup ] || cp -a till backup");
        }
        let (mut store, disk, _) = open().unwrap();
        put(&mut store, "the run", b"before".into());
        folder.run(restore);
        for _ in 0..later_writes {
            let changes = [(b"the run".into(), Some(b"after".repeat(10)))].into();
            store.write(&WriteBatch { changes }).ok();
            disk.sync(witness(2, 0)).unwrap();
        }
        drop((store, disk));

        let (store, ..) = open().unwrap();
        let [seat, run] = ["a seat", "the run"].map(|key| store.get(key.as_bytes()).unwrap());
        assert!(seat == Some(b"sold".into()) || run.is_none(), "{restore}, then {later_writes} writes");
    }
}

#[test]
fn a_sale_that_may_be_uploaded_outlasts_a_kill_and_the_loss_of_the_witness() {
    let folder = tempfile::tempdir().unwrap();
    let [own, copy] = ["own", "copy"].map(|name| folder.path().join(name));
    let (mut store, disk, _) = Disk::open(&own, &folder.path().join("witness")).unwrap();
    store.write(&WriteBatch { changes: vec![(b"sale".to_vec(), Some(vec![1]))] }).unwrap();
    let copy_files = || {
        fs::create_dir(&copy).unwrap();
        for file in fs::read_dir(&own).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
    };
    let witness = Witness { run: seamline_core::RunId(1), groups: 1 };
    disk.sync_telling(disk.written(), Some(witness), copy_files).unwrap();

    let (store, ..) = Disk::open(&copy, &folder.path().join("new-witness")).unwrap();
    assert_eq!(store.get(b"sale"), Ok(Some(vec![1])));
}
