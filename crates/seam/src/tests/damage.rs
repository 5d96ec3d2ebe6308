//! What a start makes of a seam log, after any number of power cuts and bad bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use atomic_refcell::AtomicRefCell;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_cluster::Epoch;
use seamline_core::{Bytes, LaneId, Position, ServerId, codec};
use seamline_log::Batch;
use seamline_store::Frontier;
use seamline_store::disk::{Files, Result};

use crate::raft::{Change, Entry, Memory};
use crate::storage::{GroupId, SeamLog};

const STARTS: u64 = 10;

/// Its bytes, and how many of them are durable.
type File = (Vec<u8>, usize);

#[derive(Clone, Default)]
struct Disk(Arc<AtomicRefCell<BTreeMap<u64, File>>>);

impl Disk {
    fn sync(&self) {
        self.0.borrow_mut().values_mut().for_each(|(bytes, synced)| *synced = bytes.len());
    }

    fn lose_power(&self, dice: &mut ChaCha8Rng) {
        for (bytes, synced) in self.0.borrow_mut().values_mut().filter(|file| file.1 < file.0.len()) {
            let at = dice.random_range(*synced..bytes.len());
            match dice.random_range(0..4) {
                0 => bytes.truncate(at),
                1 => bytes[at..].fill(0),
                2 => bytes[at] ^= 0xff,
                _ => {}
            }
        }
        self.sync();
    }

    /// Spoils a byte before this spot.
    fn rot(&self, before: (u64, usize), dice: &mut ChaCha8Rng) {
        let mut files = self.0.borrow_mut();
        let spots = files.iter().flat_map(|(&file, (bytes, _))| (0..bytes.len()).map(move |at| (file, at)));
        let spots: Vec<_> = spots.filter(|&spot| spot < before).collect();
        if !spots.is_empty() {
            let (file, at) = spots[dice.random_range(0..spots.len())];
            files.get_mut(&file).unwrap().0[at] ^= 0x55;
        }
    }

    fn end(&self) -> (u64, usize) {
        self.0.borrow().last_key_value().map(|(&file, (bytes, _))| (file, bytes.len())).unwrap()
    }
}

impl Files for Disk {
    fn list(&self) -> Result<Vec<u64>> {
        Ok(self.0.borrow().keys().copied().collect())
    }

    fn create(&mut self, file: u64) -> Result<()> {
        self.0.borrow_mut().insert(file, Default::default());
        Ok(())
    }

    fn append(&mut self, file: u64, bytes: &[u8]) -> Result<()> {
        self.0.borrow_mut().get_mut(&file).unwrap().0.extend(bytes);
        Ok(())
    }

    fn read(&self, file: u64, offset: u64, length: usize) -> Result<Vec<u8>> {
        Ok(self.0.borrow()[&file].0.iter().skip(offset as usize).take(length).copied().collect())
    }

    fn truncate(&mut self, file: u64, length: u64) -> Result<()> {
        let mut files = self.0.borrow_mut();
        let (bytes, synced) = files.get_mut(&file).unwrap();
        bytes.truncate(length as usize);
        *synced = bytes.len().min(*synced);
        Ok(())
    }

    fn remove(&mut self, file: u64) -> Result<()> {
        self.0.borrow_mut().remove(&file);
        Ok(())
    }
}

/// What was durable at some moment.
#[derive(Clone, Default)]
struct Durable {
    until: (u64, usize),
    entries: BTreeMap<GroupId, u64>,
    start: Option<u64>,
}

/// Starts a log again and again. Rot spares the last records, whose damage cannot be told from a garbled tail.
fn play(seed: u64, has_rot: bool) -> Result<()> {
    let (disk, mut dice) = (Disk::default(), ChaCha8Rng::seed_from_u64(seed));
    let groups = ["root", "north", "south"].map(|scope| (scope.parse().unwrap(), Epoch::default()));
    // As of the last sync, and of the one before, which a durable record tells of.
    let (mut synced, mut attested) = (Durable::default(), Durable::default());
    let mut first_start = None;
    for start in 0..STARTS {
        let segment_bytes = [1, 300, 1 << 20][dice.random_range(0..3)];
        let (mut log, mut memories) =
            SeamLog::open(Box::new(disk.clone()), segment_bytes, start, &Frontier::default())?;
        first_start = first_start.or(synced.start);
        let is_unemptied = log.has_seen_any(first_start.as_slice());
        if !has_rot {
            assert!(memories.values().all(|it| !it.has_lost), "seed {seed}: power cuts count as a lost disk");
            assert!(is_unemptied || first_start.is_none(), "seed {seed}: power cuts erase the starts");
        }
        for (group, &entries) in &synced.entries {
            let is_honest = memories
                .get(group)
                .map_or(!is_unemptied, |memory| memory.has_lost || memory.log.last_index() >= entries);
            assert!(is_honest, "seed {seed}: a loss goes unnoticed at start {start}");
        }
        // Old files then stay, as they do until a checkpoint.
        if dice.random_bool(0.5) {
            let cut = Position { lane: LaneId { server: ServerId(1), nonce: start }, number: 1 };
            log.past.add((cut, codec::encode(&Vec::<Arc<Batch>>::new()).into()));
        }
        let mut has_synced = false;
        for turn in 0..dice.random_range(1..12) {
            let group = groups[dice.random_range(0..groups.len())];
            let change = match memories.get(&group) {
                None => Change::Reset(Memory::default()),
                Some(memory) => {
                    let entries = vec![Entry { term: start + 1, data: Bytes::new() }];
                    Change::Append { compacted: 0, first: memory.log.last_index() + 1, entries, shared: 0 }
                }
            };
            let is_forgotten = !memories.contains_key(&group) && synced.entries.contains_key(&group);
            if turn > 0 && dice.random_bool(0.5) && !is_forgotten {
                log.write(group, &change)?;
                assert!(memories.entry(group).or_default().apply(change));
            }
            log.tick();
            if log.poll(memories.iter().map(|(&group, memory)| (group, memory)))?.is_none() {
                continue;
            }
            if dice.random_bool(0.3) {
                break;
            }
            disk.sync();
            log.on_synced()?;
            let entries = memories.iter().map(|(&group, memory)| (group, memory.log.last_index())).collect();
            let before =
                std::mem::replace(&mut synced, Durable { until: disk.end(), entries, start: Some(start) });
            if std::mem::replace(&mut has_synced, true) {
                attested = before;
            }
        }
        disk.lose_power(&mut dice);
        if has_rot && dice.random_bool(0.5) {
            disk.rot(attested.until, &mut dice);
        }
    }
    Ok(())
}

#[test]
fn no_number_of_power_cuts_counts_as_a_loss() -> Result<()> {
    (0..5000).try_for_each(|seed| play(seed, false))
}

#[test]
fn a_memory_that_lacks_a_synced_entry_says_so() -> Result<()> {
    (0..5000).try_for_each(|seed| play(seed, true))
}

/// Syncs 100 entries, and then writes as many more and begins a new file. The power fails, and `harm` is given the first file with its
/// synced length. Returns how many entries the voter then has, unless its memory counts as damaged.
fn entries_after(harm: impl Fn(&mut Vec<u8>, usize)) -> Result<Option<u64>> {
    let (disk, group) = (Disk::default(), ("root".parse().unwrap(), Epoch::default()));
    let open = |start| SeamLog::open(Box::new(disk.clone()), 1 << 20, start, &Frontier::default());
    let (mut log, mut memory) = (open(0)?.0, Memory::default());
    for first in 1..=200 {
        if first <= 101 {
            log.tick();
            log.poll([(group, &memory)].into_iter())?;
            disk.sync();
            log.on_synced()?;
        }
        let entries = vec![Entry { term: 1, data: Bytes::from_static(b"a decision") }];
        let change = Change::Append { compacted: 0, first, entries, shared: 0 };
        log.write(group, &change)?;
        assert!(memory.apply(change));
    }
    let (file, _) = disk.end();
    log.rewrite_soon();
    log.poll([(group, &memory)].into_iter())?;
    disk.0.borrow_mut().entry(file).and_modify(|(bytes, synced)| harm(bytes, *synced));
    let (log, memories) = open(1)?;
    assert_eq!(log.damage().is_some(), memories[&group].is_damaged);
    Ok(log.damage().is_none().then(|| memories[&group].log.last_index()))
}

/// K65.
#[test]
#[should_panic(expected = "left: None")]
fn writes_that_never_landed_are_no_damage_although_later_ones_did() {
    tear_in_three_ways().unwrap();
}

fn tear_in_three_ways() -> Result<()> {
    assert_eq!(entries_after(|bytes, synced| bytes.truncate(synced))?, Some(100));
    assert_eq!(
        entries_after(|bytes, synced| bytes[synced..(synced + 16).next_multiple_of(512)].fill(0))?,
        Some(100)
    );
    assert!(
        entries_after(|bytes, synced| bytes[synced.next_multiple_of(512)..][..512].fill(0))? >= Some(100)
    );
    Ok(())
}

#[test]
fn the_same_harm_to_what_was_synced_is_damage() -> Result<()> {
    assert_eq!(entries_after(|bytes, synced| bytes.truncate(synced - 1))?, None);
    assert_eq!(entries_after(|bytes, synced| bytes[(synced - 16) / 512 * 512..][..512].fill(0))?, None);
    Ok(())
}

/// K65. The same bytes are left by a sync that ended, and then rotted.
#[test]
#[should_panic(expected = "a garbled tail passes for damage")]
fn a_garbled_byte_that_was_never_synced_is_no_damage() {
    entries_after(|bytes, synced| bytes[synced + 20] ^= 0xff)
        .unwrap()
        .expect("a garbled tail passes for damage");
}

/// Three steps wait for ever, and each start's own steps keep its files for a while. Returns the most that a start would carry.
fn play_with_waiting_steps(seed: u64) -> Result<usize> {
    let (disk, mut dice) = (Disk::default(), ChaCha8Rng::seed_from_u64(seed));
    let step = |nonce, number| {
        let cut = Position { lane: LaneId { server: ServerId(1), nonce }, number };
        (cut, codec::encode(&Vec::<Arc<Batch>>::new()).into())
    };
    let group = ("root".parse().unwrap(), Epoch::default());
    let mut most = 0;
    for start in 0..STARTS {
        let (mut log, memories) = SeamLog::open(Box::new(disk.clone()), 1, start, &Frontier::default())?;
        assert!(memories.values().all(|it| !it.has_lost), "seed {seed}: power cuts count as a lost disk");
        let waiting = Vec::from_iter(log.past.unheld().filter(|(cut, _)| cut.lane.nonce == STARTS));
        let numbers = BTreeSet::from_iter(waiting.iter().map(|(cut, _)| cut.number));
        assert!(start == 0 || numbers.len() == 3, "seed {seed}: only {numbers:?} are left at start {start}");
        most = most.max(waiting.len());
        for turn in 1..dice.random_range(4..40) {
            let is_founding = start == 0 && turn <= 3;
            log.past.add(step(if is_founding { STARTS } else { start }, turn));
            log.write(group, &Change::Reset(Memory::default()))?;
            log.tick();
            if log.poll([(group, &Memory::default())].into_iter())?.is_some() {
                if !is_founding && dice.random_bool(0.05) {
                    break;
                }
                disk.sync();
                log.on_synced()?;
            }
            if dice.random_bool(0.3) {
                log.past.forget(&Frontier::default(), |cut| cut.lane.nonce != STARTS);
            }
            log.remove_redundant_file()?;
        }
        disk.lose_power(&mut dice);
    }
    Ok(most)
}

#[test]
fn steps_that_wait_outlast_any_power_cuts_and_do_not_multiply() -> Result<()> {
    let most = (0..1000).map(play_with_waiting_steps).collect::<Result<Vec<_>>>()?.into_iter().max();
    assert_eq!(most, Some(3), "a rewrite carries each step many times");
    Ok(())
}
