//! Cuts the power at every sync of a marker that bears the witness, with every name and every sector that the disk may have.
//!
//! The files are laid out again in place, so that no fingerprint is forged. `power_tests` tears the rings.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use itertools::{Itertools, iproduct};
use seamline_core::RunId;
use tempfile::TempDir;

use super::sector::SECTOR_BYTES;
use super::tests::noise;
use super::*;

/// With this variable set, no file system counts as checked.
pub(super) const AS_IF_UNCHECKED: &str = "SEAMLINE_TEST_UNCHECKED_FILE_SYSTEM";
const WITNESS: &str = "witness";
/// Stands for the marker, whatever its name.
const MARKER: &str = "marker";
const VARIED_SECTORS_MAX: usize = 3;

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Clone)]
struct Image {
    files: Files,
    marker_name: String,
}

/// The disk just before one sync.
#[derive(Clone)]
struct Moment {
    cached: Image,
    durable: Files,
    /// The marker's durable name, and all that it has had since.
    names: BTreeSet<String>,
    confirmed: u64,
}

thread_local! {
    /// A directory, and its moments. The last is the present.
    static WATCH: RefCell<Option<(PathBuf, Vec<Moment>)>> = const { RefCell::new(None) };
}

fn with_present(change: impl FnOnce(&Path, &mut Moment)) {
    WATCH.with_borrow_mut(|watch| {
        let Some((directory, moments)) = watch else { return };
        let present = moments.last_mut().unwrap();
        present.cached = Image::of(directory);
        present.names.insert(present.cached.marker_name.clone());
        change(directory, present);
    });
}

/// Called before every sync of a file of sectors, or of the marker's directory.
pub(super) fn before_sync(file: &File) {
    with_present(|_, _| ());
    WATCH.with_borrow_mut(|watch| watch.iter_mut().for_each(|(_, it)| it.extend(it.last().cloned())));
    let synced = file.metadata().unwrap();
    if synced.is_dir() {
        return after_sync_of_name();
    }
    with_present(|directory, Moment { cached, durable, .. }| {
        let is_synced = |name: &str| cached.path(directory, name).metadata().unwrap().ino() == synced.ino();
        durable.extend(cached.files.clone().into_iter().filter(|(name, _)| is_synced(name)));
    });
}

pub(super) fn after_sync_of_name() {
    with_present(|_, present| present.names = [present.cached.marker_name.clone()].into());
}

impl Image {
    fn of(directory: &Path) -> Self {
        let mut image = Self { files: Files::new(), marker_name: String::new() };
        for file in fs::read_dir(directory).unwrap().map(Result::unwrap) {
            let mut name = file.file_name().into_string().unwrap();
            if name.starts_with("witness.at-") {
                image.marker_name = std::mem::replace(&mut name, MARKER.into());
            }
            image.files.insert(name, fs::read(file.path()).unwrap());
        }
        image
    }

    fn path(&self, directory: &Path, name: &str) -> PathBuf {
        directory.join(if name == MARKER { &self.marker_name } else { name })
    }

    /// Writes its files into those that have their names, as a restore in place does.
    fn write_over(&self, directory: &Path) {
        self.files.iter().for_each(|(name, bytes)| fs::write(self.path(directory, name), bytes).unwrap());
    }

    fn without(&self, names: &[&str]) -> Self {
        let mut image = self.clone();
        image.files.retain(|name, _| !names.contains(&&name[..]));
        image
    }
}

impl Moment {
    /// All that a power cut can leave.
    fn remains(&self) -> Vec<Image> {
        let torn = |name: &str, varied_max: usize| {
            let (old, new) = (&self.durable[name], &self.cached.files[name]);
            let sector = |bytes: &[u8], at: usize| bytes.get(at..at + SECTOR_BYTES).map(<[u8]>::to_vec);
            let changed =
                (0..new.len()).step_by(SECTOR_BYTES).filter(|at| sector(old, *at) != sector(new, *at));
            let land = |landed: Vec<usize>| {
                let mut bytes = old.clone();
                for at in landed {
                    bytes.resize(bytes.len().max(at + SECTOR_BYTES), 0);
                    bytes[at..][..SECTOR_BYTES].copy_from_slice(&new[at..][..SECTOR_BYTES]);
                }
                bytes
            };
            let versions = changed.take(varied_max).powerset().map(land).chain([new.clone()]);
            Vec::from_iter(versions.unique().map(|bytes| (name.to_owned(), bytes)))
        };
        let files = [(MARKER, VARIED_SECTORS_MAX), (WITNESS, 1), (journal::FILE_NAMES[0], 0)];
        let versions = files.map(|(name, varied_max)| torn(name, varied_max));
        let image = |(name, files): (&String, Vec<(String, Vec<u8>)>)| {
            let files = self.cached.files.clone().into_iter().chain(files).collect();
            Image { files, marker_name: name.clone() }
        };
        iproduct!(&self.names, versions.into_iter().multi_cartesian_product()).map(image).collect()
    }
}

/// A device's directory, whose witness and marker stay the same two files.
struct Folder {
    directory: TempDir,
    marker_inode: u64,
}

/// The sales that an open finds, and how many the witness says there are.
type Verdict = (u64, Option<u64>);

fn scratch() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn open(directory: &Path) -> (Store, Disk, Verdict) {
    let (store, disk, said) = Disk::open(directory, &directory.join(WITNESS)).unwrap();
    let sales = store.scan(&[0]..&[u8::MAX], usize::MAX).unwrap().len() as u64;
    (store, disk, (sales, said.map(|it| it.groups)))
}

fn sell(store: &mut Store, disk: &Disk, number: u64, sectors: usize) {
    let value = noise(number as u8, sectors * SECTOR_BYTES - 480);
    store.write(&WriteBatch { changes: vec![(vec![number as u8], Some(value))] }).unwrap();
    // So that no image is taken in the middle of a flush.
    store.finish_flush().unwrap();
    disk.sync(Some(Witness { run: RunId(1), groups: number })).unwrap();
}

impl Folder {
    /// Also returns its files, which are closed and have one sale.
    fn new() -> (Self, Image) {
        let directory = scratch();
        let (mut store, disk, _) = open(directory.path());
        sell(&mut store, &disk, 1, 1);
        drop((store, disk));
        let image = Image::of(directory.path());
        let marker_inode = image.path(directory.path(), MARKER).metadata().unwrap().ino();
        (Self { directory, marker_inode }, image)
    }

    fn lay_out(&self, image: &Image) -> &Path {
        let directory = self.directory.path();
        let files = Vec::from_iter(fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()));
        let (marker, others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|path| path.metadata().unwrap().ino() == self.marker_inode);
        others.iter().filter(|path| !path.ends_with(WITNESS)).for_each(|path| fs::remove_file(path).unwrap());
        fs::rename(&marker[0], image.path(directory, MARKER)).unwrap();
        image.write_over(directory);
        directory
    }

    /// Opens an image, makes sales of so many sectors, and closes it. Returns the moment before each sync, and the last.
    fn run(&self, image: &Image, sales: &[usize]) -> Vec<Moment> {
        let directory = self.lay_out(image);
        let (mut store, disk, (found, _)) = open(directory);
        // No ring changes turns, so that only the first need be torn.
        store.prolong_turn();
        let cached = Image::of(directory);
        let names = [cached.marker_name.clone()].into();
        let present = Moment { durable: cached.files.clone(), cached, names, confirmed: found };
        WATCH.set(Some((directory.to_owned(), vec![present])));
        for (number, sectors) in (found + 1..).zip(sales) {
            sell(&mut store, &disk, number, *sectors);
            with_present(|_, present| present.confirmed = number);
        }
        drop(disk);
        with_present(|_, _| ());
        WATCH.take().unwrap().1
    }

    fn check_power_cuts(&self, moment: &Moment) {
        let sales_in_a_copy = |image: &Image| {
            let elsewhere = scratch();
            image.without(&[WITNESS, MARKER]).write_over(elsewhere.path());
            open(elsewhere.path()).2.0
        };
        let copied = sales_in_a_copy(&moment.cached);
        for image in moment.remains() {
            let (sales, said) = open(self.lay_out(&image)).2;
            assert!(sales >= moment.confirmed, "a confirmed sale is lost");
            assert_eq!(said, Some(sales), "a power cut passes for a restore, or the witness is short");
            assert!(copied <= sales, "a copy has a sale that the power cut undid");
            assert!(sales_in_a_copy(&image) >= moment.confirmed, "only the witness had a sale");
        }
    }
}

#[test]
fn no_power_cut_loses_a_sale_or_passes_for_a_restore_whichever_name_it_leaves() {
    let (folder, closed) = Folder::new();
    folder.run(&closed, &[1, 2, 2, 1]).iter().for_each(|moment| folder.check_power_cuts(moment));
}

#[test]
fn nor_does_one_in_the_run_after_another() {
    let (folder, closed) = Folder::new();
    for moment in folder.run(&closed, &[1, 1]).iter().filter(|moment| moment.confirmed == 2) {
        for image in moment.remains() {
            folder.run(&image, &[1, 1]).iter().for_each(|moment| folder.check_power_cuts(moment));
        }
    }
}

/// The backup is of a working device. All of it is put back in place, or only a part.
#[test]
fn after_any_power_cut_a_backup_that_lacks_a_sale_is_noticed() {
    let (folder, closed) = Folder::new();
    let moments = folder.run(&closed, &[1, 1, 1]);
    let parts: [&[&str]; 4] = [&[], &[MARKER], &[WITNESS], &[MARKER, WITNESS]];
    for (earlier, later) in moments.iter().tuple_combinations() {
        for (image, left_out) in iproduct!(later.remains(), parts) {
            let directory = folder.lay_out(&image);
            earlier.cached.without(left_out).write_over(directory);
            let (sales, said) = open(directory).2;
            assert!(sales >= later.confirmed || said.is_none_or(|said| said > sales), "{left_out:?}");
        }
    }
}

/// It would vouch for a backup that still has the rights which were sold since.
#[test]
fn no_damage_to_the_marker_makes_the_witness_read_short() {
    let (folder, closed) = Folder::new();
    for moment in folder.run(&closed, &[1, 2, 2]) {
        for (mut image, sector) in iproduct!(moment.remains(), 0..3) {
            image
                .files
                .get_mut(MARKER)
                .unwrap()
                .get_mut(sector * SECTOR_BYTES + 9)
                .into_iter()
                .for_each(|it| *it ^= 1);
            let said = take_witness(&folder.lay_out(&image).join(WITNESS)).unwrap().2.witness;
            assert!(said.is_none_or(|it| it.groups >= moment.confirmed));
        }
    }
}

/// A later witness has gone to the witness's own file, as when the marker has no room. That file is then put back alone.
#[test]
fn a_marker_that_bears_an_earlier_witness_says_nothing() {
    let (folder, closed) = Folder::new();
    let directory = folder.lay_out(&closed);
    let (mut store, disk, _) = open(directory);
    (2..=3).for_each(|number| sell(&mut store, &disk, number, 1));
    let backup = Image::of(directory);
    lock(&disk.witness).amend(Witness { run: RunId(1), groups: 4 }).unwrap();
    drop((store, disk));
    backup.without(&[MARKER]).write_over(directory);
    assert_eq!(open(directory).2, (3, None));
}

#[test]
fn a_purge_leaves_no_sale_in_the_marker_or_in_the_copy() {
    let (folder, closed) = Folder::new();
    let directory = folder.lay_out(&closed);
    let (mut store, disk, _) = open(directory);
    sell(&mut store, &disk, 2, 3);
    let secret = &noise(2, 3 * SECTOR_BYTES - 480)[100..120];
    let has_secret = |name: &str| Image::of(directory).files[name].windows(20).any(|bytes| bytes == secret);
    assert!(has_secret(WITNESS));
    lock(&disk.witness).blank_frame().unwrap();
    assert!(!has_secret(WITNESS) && !has_secret(MARKER));
}

#[test]
fn a_close_leaves_no_sale_in_the_marker() {
    let (folder, closed) = Folder::new();
    let marker = &folder.run(&closed, &[3, 1]).pop().unwrap().durable[MARKER];
    assert!(sector::bodies(marker.get(SECTOR_BYTES..).unwrap_or_default()).iter().all(|&byte| byte == 0));
}

#[test]
fn a_sale_takes_two_syncs_where_the_marker_may_bear_the_witness_and_three_elsewhere() {
    let (folder, closed) = Folder::new();
    let is_dated = folder.directory.path().metadata().unwrap().created().is_ok();
    let may_bear = is_dated && bearer::saves_names(&File::open(folder.directory.path()).unwrap());
    let syncs = |sales: usize| folder.run(&closed, &vec![1; sales]).len();
    assert_eq!(syncs(12) - syncs(2), if may_bear { 20 } else { 30 });
}

/// The store's other tests have met just the file system that they happen to run on.
#[test]
fn power_cuts_and_restores_are_survived_on_a_file_system_that_is_not_checked() {
    let (in_memory, on_disk) = (scratch(), TempDir::new().unwrap());
    let groups =
        [("power_tests::", &in_memory), ("a_sale_takes_two", &in_memory), ("restore_tests::", &on_disk)];
    for (filter, directory) in groups {
        let mut tests = Command::new(std::env::current_exe().unwrap());
        let output =
            tests.arg(filter).env(AS_IF_UNCHECKED, "1").env("TMPDIR", directory.path()).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && !report.contains(" 0 passed"), "{report}");
    }
}
