//! However a backup is put back, its witness says nothing. Whatever else happens to the files, the witness stands.

use std::cell::RefCell;
use std::process::Command;
use std::time::SystemTime;

use seamline_core::{RunId, codec};
use tempfile::TempDir;

use super::*;

/// Shell commands that put `backup` back as `till`. The last four do what rsync does by default, with `--inplace` and
/// with `--inplace --delete`, and what `rclone sync --track-renames` does.
const RESTORES: [&str; 10] = [
    "cp -a backup/. till",
    "cp -r backup/. till",
    "cp -p backup/device.* backup/witness till",
    "rm -r till && cp -a backup till",
    "tar -C backup -cf - . | tar -C till -xf -",
    "tar -C backup -cf - . | tar -C till -xUf - --exclude='*.at-*' --strip-components=1",
    "for f in $(ls backup); do cp -p backup/$f till/new && mv till/new till/$f; done",
    "for f in $(ls backup); do cmp -s backup/$f till/$f || cp -p backup/$f till/$f; done",
    "for f in $(ls till); do [ -e backup/$f ] || rm till/$f; done; cp -p backup/* till",
    "for f in $(ls till); do [ -e backup/$f ] && continue; for g in $(ls backup); do \
     if [ ! -e till/$g ] && cmp -s till/$f backup/$g; then mv till/$f till/$g; fi; done; rm -f till/$f; done; cp -p backup/* till",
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
fn so_is_a_backup_of_a_closed_device_whichever_file_has_taken_the_later_witness() {
    for (restore, is_borne) in itertools::iproduct!(RESTORES, [true, false]) {
        let folder = Folder::new();
        drop(folder.open(1));
        folder.run("cp -a till backup");
        if is_borne {
            drop(folder.open(2));
        } else {
            let (mut file, ..) = take_witness(&folder.0.path().join("till/witness")).unwrap();
            file.amend(witness(1, 1).unwrap()).unwrap();
        }
        folder.run(restore);
        assert_eq!(folder.open(3).1, None, "{restore}");
    }
}

#[test]
fn a_later_backup_is_noticed_after_an_earlier_one_has_been_put_back_and_has_traded() {
    for (first, second) in itertools::iproduct!(RESTORES, RESTORES) {
        let folder = Folder::new();
        drop(folder.open(1));
        folder.run("cp -a till backup");
        folder.open(2).0.sync(witness(2, 1)).unwrap();
        folder.run("cp -a till later");
        folder.run(first);
        folder.open(3).0.sync(witness(3, 1)).unwrap();
        folder.run("rm -r backup && mv later backup");
        folder.run(second);
        assert_eq!(folder.open(4).1, None, "{first}, and then {second}");
    }
}

/// A birthmark that is there counts, also where files have creation times.
#[test]
fn a_birthmark_is_a_restore_if_it_is_ahead_of_the_witness_and_none_if_it_is_behind() {
    let folder = Folder::new();
    folder.run("mkdir -p till/witness.born-0 && touch till/witness.born-0/mark");
    drop(folder.open(1));
    folder.run("mv till/witness.born-* till/witness.born-1");
    assert_eq!(folder.open(2).1, witness(1, 0));
    folder.run("mv till/witness.born-* till/witness.born-1000");
    assert_eq!(folder.open(3).1, None);
    assert_eq!(folder.open(4).1, witness(3, 0));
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

thread_local! {
    /// The marker's path when its directory was last synced.
    static DURABLE_MARKER: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Called before the marker's directory is synced.
pub(super) fn before_sync_of_names(directory: &Path) {
    let mut paths = fs::read_dir(directory).into_iter().flatten().map(|file| file.unwrap().path());
    DURABLE_MARKER.set(paths.find(|path| path.to_string_lossy().contains("witness.at-")));
}

/// Leaves the files as a power cut does that takes back every rename which was not synced.
fn cut_power(folder: &Folder, disk: Disk) {
    let durable = DURABLE_MARKER.take().unwrap();
    drop(disk);
    folder.run(&format!("[ -e {0} ] || mv till/witness.at-* {0}", durable.display()));
}

/// No time passes, and the machine does not start again.
#[test]
fn a_backup_is_noticed_after_a_power_cut() {
    for restore in RESTORES {
        let folder = Folder::new();
        let (disk, _) = folder.open(1);
        folder.run("cp -a till backup");
        disk.sync(witness(1, 1)).unwrap();
        cut_power(&folder, disk);
        folder.run(restore);
        assert_eq!(folder.open(2).1, None, "{restore}");
    }
}

/// Makes the witness one that format 34 wrote so long before its `ctime`, and never closed.
fn leave_as_format_34(folder: &Folder, age_ms: i64) {
    let path = folder.0.path().join("till/witness");
    let mut bytes = fs::read(&path).unwrap();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    witness::date_from_format_34(&mut bytes, now_ms - age_ms);
    fs::write(path, bytes).unwrap();
}

/// The cut has taken back the renames since the backup, so the marker matches that.
#[test]
fn so_is_a_backup_of_format_34_after_a_power_cut_in_that_format() {
    for restore in RESTORES {
        let folder = Folder::new();
        drop(folder.open(1));
        leave_as_format_34(&folder, 60_000);
        folder.run("cp -a till backup && echo a sale >> till/witness");
        folder.run(restore);
        assert_eq!(folder.open(2).1, None, "{restore}");
    }
}

#[test]
fn a_power_cut_in_format_34_is_no_restore_also_between_a_frame_and_its_head() {
    for is_in_a_sale in [false, true] {
        let folder = Folder::new();
        let till = folder.0.path().join("till");
        let (mut store, disk, _) = Disk::open(&till, &till.join("witness")).unwrap();
        disk.sync(witness(1, 0)).unwrap();
        if is_in_a_sale {
            folder.run("head -c 512 till/witness > head");
            store.write(&WriteBatch { changes: vec![(b"sale".to_vec(), Some(vec![1]))] }).unwrap();
            disk.sync(witness(1, 1)).unwrap();
            folder.run("cat head 1<> till/witness && mv till/witness.at-* till/witness.at-1");
        }
        drop((store, disk));
        leave_as_format_34(&folder, if is_in_a_sale { 60_000 } else { -60_000 });
        assert_eq!(folder.open(2).1, witness(1, 0));
        folder.run("chmod -R u+r till");
        assert_eq!(folder.open(3).1, witness(2, 0));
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
            assert!(disk.sync(witness(2, 0)).is_err(), "{restore}");
        }
        drop((store, disk));

        let (store, ..) = open().unwrap();
        let [seat, run] = ["a seat", "the run"].map(|key| store.get(key.as_bytes()).unwrap());
        assert!(seat == Some(b"sold".into()) || run.is_none(), "{restore}, then {later_writes} writes");
    }
}

#[test]
fn nothing_is_called_saved_once_a_backup_is_put_back_under_an_open_device() {
    let save = |store: &mut Store, disk: &Disk, key: &str| {
        store.write(&WriteBatch { changes: [(key.into(), Some(Vec::new()))].into() }).unwrap();
        disk.sync(None)
    };
    for (restore, is_same_run) in itertools::iproduct!(RESTORES, [true, false]) {
        let folder = Folder::new();
        let open = || Disk::open(&folder.0.path().join("till"), &folder.0.path().join("till/witness"));
        let (mut store, mut disk, _) = open().unwrap();
        folder.run("cp -a till backup");
        save(&mut store, &disk, "before").unwrap();
        if !is_same_run {
            drop((store, disk));
            (store, disk, _) = open().unwrap();
        }
        folder.run(restore);
        let outcome = save(&mut store, &disk, "after");
        assert!(matches!(outcome, Err(SyncFailure::Database(_))), "{restore}, {is_same_run}: {outcome:?}");
    }
}

/// A directory is in the way of the new witness file, as a lack of room would be.
#[test]
fn a_backup_from_before_an_upgrade_on_a_full_disk_is_noticed() {
    let folder = Folder::of_format_33();
    folder.run("cp -a till backup && mkdir till/witness.new");
    let till = folder.0.path().join("till");
    let (_, disk, said) = Disk::open(&till, &till.join("witness")).unwrap();
    assert_eq!(said, witness(1, 0));
    disk.sync(witness(2, 0)).ok();
    folder.run("rmdir till/witness.new");
    disk.sync(witness(2, 1)).unwrap();
    drop(disk);
    folder.run(RESTORES[8]);
    assert_eq!(folder.open(3).1, None);
}

#[test]
fn with_no_room_for_a_new_witness_a_device_sells_on_and_notices_every_restore() {
    for (restore, is_from_before) in itertools::iproduct!(RESTORES, [true, false]) {
        let folder = Folder::of_format_33();
        folder.run("cp -a till backup && mkdir till/witness.new");
        folder.open(2).0.sync(witness(2, 1)).unwrap();
        if !is_from_before {
            folder.run("rm -r backup && cp -a till backup && rmdir backup/witness.new");
        }
        let (disk, said) = folder.open(3);
        assert_eq!(said, witness(2, 1));
        disk.sync(witness(3, 1)).unwrap();
        drop(disk);
        folder.run("rmdir till/witness.new");
        folder.run(restore);
        // A witness that the restore has left alone is ahead of the database.
        assert!([None, witness(3, 1)].contains(&folder.open(4).1), "{restore}");
        assert_eq!(folder.open(5).1, witness(4, 0), "{restore}");
    }
}

#[test]
fn a_power_cut_is_no_restore_whatever_has_moved_the_files_times() {
    for command in ["chmod -R u+r till", "touch till/witness", "mkdir links && ln till/* links"] {
        let folder = Folder::new();
        cut_power(&folder, folder.open(1).0);
        let path = folder.0.path().join("till/witness");
        let mut bytes = fs::read(&path).unwrap();
        witness::date_from_another_boot(&mut bytes);
        fs::write(path, bytes).unwrap();
        folder.run(command);
        assert_eq!(folder.open(2).1, witness(1, 0), "{command}");
    }
}
