//! Cuts the power at every sync, with every subset of the unsynced sectors on the disk, and damages every sector.
//!
//! The database is copied as it is, since SQLite syncs it. `tests` tears that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use itertools::{Itertools, iproduct};
use seamline_core::RunId;
use tempfile::TempDir;

use super::sector::SECTOR_BYTES;
use super::tests::noise;
use super::*;

/// Every subset is tried of up to so many sectors. Of more, as when a file grows, each of the first so many varies, with all
/// the rest or none.
const VARIED_SECTORS_MAX: usize = 5;
const WITNESS: &str = "witness";
const SECTOR_FILES: [&str; 3] = [journal::FILE_NAMES[0], journal::FILE_NAMES[1], WITNESS];
const SALE: u8 = b's';
const EDIT: u8 = b'e';
/// An edit, and then what a purge does to the files of sectors.
const PURGE: u8 = b'p';

type Files = BTreeMap<String, Vec<u8>>;

/// A write and its sync: its kind, and about how many sectors it takes. With none it is small, and has no sync of its own.
type Step = (u8, usize);

/// How many writes a device has made, and how many of them were sales.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Count {
    writes: u8,
    sales: u8,
}

/// The files just before one sync.
#[derive(Clone)]
struct Moment {
    durable: Files,
    cached: Files,
    confirmed: Count,
}

struct Watch {
    directory: PathBuf,
    durable: Files,
    confirmed: Count,
    moments: Vec<Moment>,
}

thread_local! {
    static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) };
}

/// Called before every sync of a file of sectors.
pub(super) fn before_sync(file: &File) {
    WATCH.with_borrow_mut(|watch| {
        let Some(Watch { directory, durable, confirmed, moments }) = watch else { return };
        let cached = read(directory);
        for name in SECTOR_FILES.into_iter().filter(|name| cached.contains_key(*name)) {
            // A ring is synced before it gets its name.
            let first = if name == WITNESS { Vec::new() } else { cached[name].clone() };
            durable.entry(name.into()).or_insert(first);
        }
        moments.push(Moment { durable: durable.clone(), cached: cached.clone(), confirmed: *confirmed });
        let inode = file.metadata().unwrap().ino();
        let is_synced = |name: &String| directory.join(name).metadata().unwrap().ino() == inode;
        durable
            .iter_mut()
            .filter(|(name, _)| is_synced(name))
            .for_each(|(name, it)| *it = cached[name].clone());
    });
}

fn read(directory: &Path) -> Files {
    let files = fs::read_dir(directory).unwrap().map(Result::unwrap);
    files.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())).collect()
}

fn lay_out(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    pass_for_original(&directory.path().join(WITNESS)).unwrap();
    directory
}

fn without_witness(files: &Files) -> Files {
    files.clone().into_iter().filter(|(name, _)| !name.starts_with(WITNESS)).collect()
}

impl Moment {
    /// All that a power cut can leave.
    fn remains(&self) -> Vec<Files> {
        let mut unsynced = Vec::new();
        for (name, old) in &self.durable {
            let sectors = (0..).step_by(SECTOR_BYTES).zip(self.cached[name].chunks(SECTOR_BYTES));
            let changed = sectors.filter(|(at, new)| old.get(*at..at + new.len()) != Some(new));
            unsynced.extend(changed.map(|(at, new)| (name, at, new)));
        }
        let (varied, rest) = unsynced.split_at(unsynced.len().min(VARIED_SECTORS_MAX));
        let remains = iproduct!(varied.iter().powerset(), [&[][..], rest].into_iter().dedup());
        let land = |(landed, rest): (Vec<_>, &[_])| {
            let mut files = self.cached.clone();
            files.extend(self.durable.clone());
            for (name, at, new) in landed.into_iter().copied().chain(rest.iter().copied()) {
                let (name, at, new): (&String, usize, &[u8]) = (name, at, new);
                let bytes = files.get_mut(name).unwrap();
                bytes.resize(bytes.len().max(at + new.len()), 0);
                bytes[at..at + new.len()].copy_from_slice(new);
            }
            files
        };
        remains.map(land).collect()
    }
}

struct Till {
    store: Store,
    disk: Disk,
    count: Count,
    testified: Option<Witness>,
}

impl Till {
    /// Checks that its writes are the first so many, whole.
    fn open(directory: &Path) -> Result<Self, Error> {
        let (store, disk, testified) =
            Disk::open_promising(directory, &directory.join(WITNESS), |_, said| Ok(said))?;
        let records = store.scan(&[0]..&[u8::MAX], usize::MAX)?;
        assert!(records.iter().map(|(key, _)| key[1]).sorted().eq(0..records.len() as u8), "it has a gap");
        assert!(records.iter().all(|(key, value)| *value == noise(key[1], value.len())));
        let sales = records.iter().filter(|(key, _)| key[0] == SALE).count() as u8;
        Ok(Self { store, disk, count: Count { writes: records.len() as u8, sales }, testified })
    }

    fn take(&mut self, (kind, sectors): Step) {
        let value = noise(self.count.writes, (sectors * SECTOR_BYTES).saturating_sub(480));
        self.store
            .write(&WriteBatch { changes: vec![(vec![kind, self.count.writes], Some(value))] })
            .unwrap();
        // So that no copy is taken in the middle of a flush.
        self.store.finish_flush().unwrap();
        self.count.writes += 1;
        self.count.sales += u8::from(kind == SALE);
        if sectors > 0 {
            let witness = Witness { run: RunId(1), groups: self.count.sales.into() };
            self.disk.sync((kind == SALE).then_some(witness)).unwrap();
            WATCH.with_borrow_mut(|watch| watch.iter_mut().for_each(|it| it.confirmed = self.count));
        }
        if kind == PURGE {
            self.store.finish_flush().unwrap();
            self.store.journal.blank_ring(self.store.journal.idle_ring()).unwrap();
            lock(&self.disk.witness).blank_frame().unwrap();
        }
    }

    fn testified_sales(&self) -> u8 {
        self.testified.map_or(0, |it| it.groups as u8)
    }
}

/// Opens the files of a moment, as after a kill, and takes some steps. Returns the moment before each sync, and the last.
fn run(from: &Moment, steps: &[Step]) -> Vec<Moment> {
    let scratch = lay_out(&from.cached);
    let (directory, mut durable) = (scratch.path().to_owned(), from.durable.clone());
    // The witness has been given a new marker, which is no write of the device's.
    if let Some(witness) = durable.get_mut(WITNESS).filter(|it| **it == from.cached[WITNESS]) {
        *witness = fs::read(directory.join(WITNESS)).unwrap();
    }
    WATCH.set(Some(Watch { directory, durable, confirmed: from.confirmed, moments: Vec::new() }));
    let mut till = Till::open(scratch.path()).unwrap();
    // An open device shows all that it has.
    WATCH.with_borrow_mut(|watch| watch.as_mut().unwrap().confirmed = till.count);
    steps.iter().for_each(|step| till.take(*step));
    let Watch { directory, durable, confirmed, mut moments } = WATCH.take().unwrap();
    moments.push(Moment { durable, cached: read(&directory), confirmed });
    moments
}

fn at_rest(files: Files, confirmed: Count) -> Moment {
    let durable = files.clone().into_iter().filter(|(name, _)| SECTOR_FILES.contains(&&name[..])).collect();
    Moment { durable, cached: files, confirmed }
}

fn run_new(steps: &[Step]) -> Vec<Moment> {
    run(&at_rest(Files::new(), Count::default()), steps)
}

fn count_in(files: &Files) -> Count {
    Till::open(lay_out(files).path()).unwrap().count
}

fn check_power_cuts(moment: &Moment) {
    let copied = count_in(&without_witness(&moment.cached));
    for files in moment.remains() {
        let directory = lay_out(&files);
        let till = Till::open(directory.path()).expect("a tear is no damage");
        assert!(till.count >= moment.confirmed, "a confirmed write is lost");
        assert!(till.testified_sales() <= till.count.sales, "a power cut passes for a restore");
        assert!(
            till.testified_sales() >= till.count.sales,
            "a backup could sell a shown sale again: {:?} for {:?}",
            till.testified,
            till.count
        );
        assert!(copied.sales <= till.count.sales, "a copy has a sale that the power cut undid");
        assert!(count_in(&without_witness(&files)) >= moment.confirmed, "only the witness had a sale");
    }
}

#[test]
fn no_power_cut_loses_a_confirmed_write_or_passes_for_damage_or_a_restore() {
    let small = [(EDIT, 1), (SALE, 1), (SALE, 3), (EDIT, 0), (SALE, 2), (EDIT, 4), (SALE, 4), (SALE, 1)];
    // These outgrow the witness's file and the rings.
    let large = [(SALE, 70), (EDIT, 200), (SALE, 1), (EDIT, 200), (SALE, 2)];
    run_new(&[&small[..], &large, &small].concat()).iter().for_each(check_power_cuts);
}

#[test]
fn nor_does_one_during_the_recovery_from_another_or_from_a_kill() {
    let first = run_new(&[(SALE, 2), (SALE, 2), (EDIT, 2)]);
    for moment in first.iter().filter(|moment| moment.confirmed.sales > 0) {
        let cuts = moment.remains().into_iter().map(|files| at_rest(files, moment.confirmed));
        for start in cuts.chain([moment.clone()]) {
            run(&start, &[(SALE, 2)]).iter().for_each(check_power_cuts);
        }
    }
}

#[test]
fn an_edit_takes_one_sync_and_a_sale_two_and_a_write_that_nobody_awaits_none() {
    let syncs = |steps: &[Step]| run_new(&[&[(SALE, 1)], steps].concat()).len();
    let added = [(EDIT, 0), (EDIT, 1), (SALE, 1)].map(|step| syncs(&[step; 100]) - syncs(&[]));
    assert_eq!(added, [0, 100, 200]);
}

/// Each way to harm each sector of a file, and to lose all of it.
fn harmed<'a>(files: &'a Files, name: &'a str) -> impl Iterator<Item = Files> {
    let harms: [fn(&mut Vec<u8>, usize); 5] = [
        |bytes, at| bytes[at + at / SECTOR_BYTES * 37 % SECTOR_BYTES] ^= 1,
        |bytes, at| bytes[at..][..SECTOR_BYTES].fill(0),
        |bytes, at| bytes[at..].fill(0),
        |bytes, at| bytes.truncate(at),
        // A write that went to the wrong place.
        |bytes, at| {
            let last = bytes.len() - SECTOR_BYTES;
            bytes.copy_within(last.., at);
        },
    ];
    let deleted = files.clone().into_iter().filter(|(other, _)| other != name).collect();
    let harm = move |(at, harm): (usize, fn(&mut Vec<u8>, usize))| {
        let mut files = files.clone();
        harm(files.get_mut(name).unwrap(), at);
        files
    };
    iproduct!((0..files[name].len()).step_by(SECTOR_BYTES), harms).map(harm).chain([deleted])
}

#[test]
fn damage_to_any_sector_of_a_ring_is_harmless_or_an_error_that_changes_nothing() {
    // In the second, both rings are in use.
    for steps in [&[(SALE, 1), (EDIT, 1)][..], &[(EDIT, 3), (SALE, 1), (EDIT, 2)]] {
        let Moment { cached, confirmed, .. } = run_new(steps).pop().unwrap();
        let mut errors = 0;
        for (name, has_note) in iproduct!(journal::FILE_NAMES, [true, false]) {
            for mut files in harmed(&cached, name) {
                // With neither a ring nor the note, the files are a backup of the database alone.
                if !has_note && files.get(name).is_some_and(|bytes| !bytes.is_empty()) {
                    files.remove(journal::NOTE_NAME);
                }
                let directory = lay_out(&files);
                match Till::open(directory.path()) {
                    Ok(till) => assert_eq!(till.count, confirmed, "a saved write is gone in silence"),
                    Err(error) => {
                        assert!(matches!(error, Error::Storage(StorageError::Damaged(_))), "{error}");
                        assert!(read(directory.path()).get(name) == files.get(name));
                        errors += 1;
                    }
                }
            }
        }
        assert!((1..200).contains(&errors), "only the sectors in use matter, yet there were {errors} errors");
    }
}

/// It would vouch for a backup that still has the rights which were sold since.
#[test]
fn no_damage_makes_a_witness_read_short_even_together_with_a_tear() {
    for moment in run_new(&[(SALE, 1), (SALE, 2), (SALE, 2)]).iter().filter(|it| it.confirmed.sales > 1) {
        for mut files in moment.remains() {
            files.retain(|name, _| name == WITNESS);
            for files in harmed(&files, WITNESS) {
                let said = take_witness(&lay_out(&files).path().join(WITNESS)).unwrap().2.witness;
                assert!(said.is_none_or(|it| it.groups >= moment.confirmed.sales.into()));
            }
        }
    }
}

#[test]
fn a_backup_from_any_moment_has_every_witnessed_sale_or_is_known_to_be_behind() {
    let moments = run_new(&[(SALE, 1), (EDIT, 1), (SALE, 1), (EDIT, 0), (SALE, 1), (EDIT, 1)]);
    for (backup, later) in moments.iter().tuple_combinations() {
        let mut files = without_witness(&backup.cached);
        files.insert(WITNESS.into(), later.cached[WITNESS].clone());
        let directory = lay_out(&files);
        let till = Till::open(directory.path()).unwrap();
        assert!(till.count >= backup.confirmed);
        assert!(till.testified_sales() >= later.confirmed.sales.max(till.count.sales));
    }
}

/// A backup tool copies one file after another, and the rings change turns at most once meanwhile.
#[test]
fn a_copy_whose_files_are_of_different_moments_opens_with_all_that_was_saved_before_it_began() {
    let moments = run_new(&[(SALE, 1), (EDIT, 1), (SALE, 3), (EDIT, 1), (SALE, 1), (EDIT, 1)]);
    let moments = Vec::from_iter(moments.iter().filter(|it| it.confirmed.writes > 0));
    for (database, first, second) in iproduct!(0..moments.len(), 0..moments.len(), 0..moments.len()) {
        let mut files = without_witness(&moments[database].cached);
        for (name, moment) in journal::FILE_NAMES.into_iter().zip([first, second]) {
            files.insert(name.into(), moments[moment].cached[name].clone());
        }
        assert!(count_in(&files) >= moments[database.min(first).min(second)].confirmed);
    }
}

#[test]
fn an_open_on_a_full_disk_shows_no_sale_that_only_the_witness_has() {
    for moment in run_new(&[(SALE, 1), (SALE, 2)]).iter().filter(|it| it.confirmed.sales > 0) {
        for files in moment.remains() {
            let directory = lay_out(&files);
            let path = directory.path().join(WITNESS);
            let (store, _disk, said) =
                Disk::open_read_only(directory.path(), &path, |_, said| Ok(said)).unwrap();
            let shown = store.scan(&[SALE]..&[SALE + 1], usize::MAX).unwrap().len() as u8;
            assert_eq!(said.unwrap().groups, u64::from(shown));
            assert_eq!(count_in(&without_witness(&read(directory.path()))).sales, shown);
        }
    }
}

#[test]
fn a_ring_that_is_lost_together_with_the_note_is_damage_once_the_other_has_had_a_turn() {
    let cached = run_new(&[(EDIT, 3), (EDIT, 1)]).pop().unwrap().cached;
    for (name, is_emptied) in iproduct!(journal::FILE_NAMES.into_iter().rev(), [true, false]) {
        let mut files = cached.clone();
        files.retain(|other, _| other != name && other != journal::NOTE_NAME);
        files.extend(is_emptied.then(|| (name.into(), Vec::new())));
        let opened = Till::open(lay_out(&files).path()).map(|till| till.count);
        assert!(matches!(opened, Err(Error::Storage(StorageError::Damaged(_)))), "{name}: {opened:?}");
    }
}

/// The first open makes a ring for the witness's frame, and goes no further.
#[test]
fn a_backup_of_the_database_alone_still_opens_after_the_witness_has_completed_it() {
    let moments = run_new(&[(SALE, 1)]);
    let mut files = moments[moments.len() - 2].cached.clone();
    files.retain(|name, _| !journal::FILE_NAMES.contains(&&name[..]) && name != journal::NOTE_NAME);
    let directory = lay_out(&files);
    drop(
        Disk::open_read_only(directory.path(), &directory.path().join(WITNESS), |_, said| Ok(said)).unwrap(),
    );
    assert_eq!(count_in(&without_witness(&read(directory.path()))).sales, 1);
}

#[test]
fn a_power_cut_during_a_purge_loses_nothing_and_is_no_restore() {
    run_new(&[(SALE, 3), (SALE, 2), (PURGE, 3), (SALE, 1), (PURGE, 1), (SALE, 1)])
        .iter()
        .for_each(check_power_cuts);
}
