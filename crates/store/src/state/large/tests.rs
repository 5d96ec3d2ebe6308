use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use proptest::prelude::*;
use seamline_core::limits::{ROW_BYTES_SHOWN_MAX, ROW_VERSIONS_SHOWN_MAX, VALUE_BYTES_MAX};
use seamline_core::{Edit, Group, LaneId, Position, Row, ServerId};
use tempfile::TempDir;

use super::*;
use crate::disk::{Changes, Snapshot, Store, Visit};
use crate::state::{Readiness, Recount, Step};
use crate::storage::{Database, Syncer};

/// The real store, and a count of the bytes that go in and out of it.
struct Metered(Database, Rc<Cell<usize>>);

impl Metered {
    fn count(&self, key: &[u8], value: Option<&[u8]>) {
        self.1.update(|bytes| bytes + key.len() + value.map_or(0, <[u8]>::len));
    }
}

impl Snapshot for Metered {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.get(key).inspect(|value| self.count(key, value.as_deref()))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<()> {
        self.0.scan(from, to, &mut |key, value| {
            self.count(key, Some(value));
            visit(key, value)
        })
    }
}

impl Store for Metered {
    fn write(&mut self, changes: Changes) -> Result<()> {
        changes.iter().for_each(|(key, value)| self.count(key, value));
        self.0.write(changes)
    }

    fn clear(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.0.clear(from, to)
    }

    fn snapshot(&self) -> Box<dyn Snapshot + Send + Sync> {
        self.0.snapshot()
    }
}

struct Host {
    state: State,
    moved_bytes: Rc<Cell<usize>>,
    sync: Syncer,
    directory: TempDir,
}

impl Host {
    fn new() -> Result<Self> {
        let mut host = Self::open(tempfile::tempdir().unwrap())?;
        host.state.start_scope(scope(), Readiness::Hosted)?;
        Ok(host)
    }

    fn open(directory: TempDir) -> Result<Self> {
        let (database, moved_bytes) = (Database::open(directory.path())?, Rc::default());
        let sync = database.syncer();
        let store = Metered(database, Rc::clone(&moved_bytes));
        Ok(Self { state: State::open(Box::new(store), 2)?, moved_bytes, sync, directory })
    }

    fn restart(self) -> Result<Self> {
        let Self { state, sync, directory, .. } = self;
        sync()?;
        drop((state, sync));
        Self::open(directory)
    }

    /// Returns what the step changed, and how many bytes it read and wrote.
    fn step(&mut self, groups: Vec<Group>) -> Result<(Applied, usize)> {
        let lane = LaneId { server: ServerId(1), nonce: 1 };
        let position = Position { lane, number: self.state.stamp().0 + 1 };
        self.moved_bytes.set(0);
        let applied = self.state.apply(Step { position, causes: Vec::new(), groups })?;
        Ok((applied, self.moved_bytes.get()))
    }

    /// Takes steps until it has deleted all that is doomed.
    fn settle(&mut self) -> Result<()> {
        while self.state.has_doomed_versions() {
            self.step(Vec::new())?;
        }
        Ok(())
    }
}

fn scope() -> Scope {
    "north".parse().unwrap()
}

fn dot(writer: usize, sequence: u64) -> Dot {
    let bytes = (writer as u128).to_le_bytes();
    Dot { writer: WriterId(std::array::from_fn(|index| bytes[index])), sequence }
}

fn group(dot: Dot, edits: impl IntoIterator<Item = (String, Op)>) -> Group {
    let edits = edits.into_iter().map(|(key, op)| Edit { scope: scope(), key, op }).collect();
    Group { dot, home: scope(), edits }
}

/// A write by a run that has seen nothing.
fn blind_write(writer: usize, key: &str, value: Vec<u8>) -> Group {
    group(dot(writer, 1), [(key.to_owned(), Op::Write { replaces: Vec::new(), value: value.into() })])
}

#[derive(Debug, Clone)]
enum Action {
    Write(u8, usize),
    Remove,
    Add,
    /// Learn all that another writer knows.
    Sync(usize),
}

const WRITERS: usize = 5;
const KEYS: [&str; 2] = ["a", "a\0"];

fn actions() -> impl Strategy<Value = Vec<(usize, usize, Action)>> {
    let size = prop::sample::select(vec![0, 1, 40, 600, 1000, 3000]);
    let action = prop_oneof![
        5 => (0..3u8, size).prop_map(|(byte, size)| Action::Write(byte, size)),
        2 => Just(Action::Remove),
        1 => Just(Action::Add),
        2 => (0..WRITERS).prop_map(Action::Sync),
    ];
    prop::collection::vec((0..WRITERS, 0..KEYS.len(), action), 1..40)
}

fn merged<'a>(groups: impl IntoIterator<Item = &'a Group>, key: &str) -> Row {
    let mut row = Row::default();
    for group in groups.into_iter().filter(|group| group.edits[0].key == key) {
        row.merge(group.dot, &group.edits[0].op);
    }
    row
}

/// Each group, and whether its writer knew of each earlier one.
fn history(actions: Vec<(usize, usize, Action)>) -> Vec<(Group, u64)> {
    let (mut groups, mut known) = (Vec::<(Group, u64)>::new(), [0u64; WRITERS]);
    for (writer, key, action) in actions {
        let seen = groups.iter().enumerate().filter(|(index, _)| known[writer] >> index & 1 == 1);
        let mut replaces = merged(seen.map(|(_, (group, _))| group), KEYS[key]).dots();
        replaces.retain(|seen| seen.writer != dot(writer, 0).writer);
        let op = match action {
            Action::Write(byte, size) => Op::Write { replaces, value: vec![byte; size].into() },
            Action::Remove => Op::Remove { replaces },
            Action::Add => Op::Add(1),
            Action::Sync(other) => {
                known[writer] |= known[other];
                continue;
            }
        };
        let dot = dot(writer, groups.len() as u64 + 1);
        groups.push((group(dot, [(KEYS[key].to_owned(), op)]), known[writer]));
        known[writer] |= 1 << (groups.len() - 1);
    }
    groups
}

/// Some order in which every group follows its past.
fn causal_order(history: &[(Group, u64)], choices: &[usize]) -> Vec<Group> {
    let mut done = 0u64;
    let next = |choice: &usize| {
        let is_ready = |&index: &usize| done >> index & 1 == 0 && history[index].1 & !done == 0;
        let ready: Vec<_> = (0..history.len()).filter(is_ready).collect();
        let index = ready[choice % ready.len()];
        done |= 1 << index;
        history[index].0.clone()
    };
    choices.iter().take(history.len()).map(next).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn hosts_store_the_same_in_any_order_and_show_what_a_plain_merge_would(
        actions in actions(),
        orders in prop::collection::vec((prop::collection::vec(any::<usize>(), 40), 1..6usize), 2),
    ) {
        let (history, mut digests) = (history(actions), Vec::new());
        for (choices, together) in orders {
            let (mut host, order) = (Host::new()?, causal_order(&history, &choices));
            let mut shown = BTreeMap::new();
            host.step(Vec::new())?;
            for (index, groups) in order.chunks(together).enumerate() {
                let rows = host.step(groups.to_vec())?.0.encoded;
shown.extend((0..rows.count()).map(|index| rows.decode(index)));
                for key in KEYS {
                    let expected = merged(order.iter().take((index + 1) * together), key);
                    prop_assert_eq!(&host.state.row(scope(), key)?, &expected);
                    prop_assert_eq!(shown.get(key).cloned().unwrap_or_default(), expected);
                }
            }
            prop_assert!(Recount::of(host.state.snapshot(scope()).unwrap()).step(usize::MAX)?);
            digests.push(host.state.digest(scope()));
        }
        prop_assert_eq!(digests[0], digests[1]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    /// One host deletes two versions a step at most, and is copied while it has more to do.
    #[test]
    fn doomed_versions_are_never_shown_and_leave_no_trace(actions in actions(), together in 1..8usize) {
        let groups = Vec::from_iter(history(actions).into_iter().map(|(group, _)| group));
        let [mut slow, mut quick, mut copy] = [Host::new()?, Host::new()?, Host::new()?];
        slow.state.step_dots = 1;
        slow.step(Vec::new())?;
        let mut shown = BTreeMap::new();
        for groups in groups.chunks(together) {
            let rows = slow.step(groups.to_vec())?.0.encoded;
shown.extend((0..rows.count()).map(|index| rows.decode(index)));
            quick.step(groups.to_vec())?;
            for key in KEYS {
                let expected = quick.state.row(scope(), key)?;
                for writer in (0..WRITERS).map(|writer| dot(writer, 0).writer) {
                    let [one, other] = [&slow, &quick].map(|host| host.state.dot_of(scope(), key, writer));
                    prop_assert_eq!(one, other);
                }
                prop_assert_eq!(slow.state.dots(scope(), key, usize::MAX)?.len(), expected.versions.len());
                prop_assert_eq!(&slow.state.row(scope(), key)?, &expected);
                prop_assert_eq!(shown.get(key).cloned().unwrap_or_default(), expected);
            }
            let [one, other] = [&slow, &quick].map(|host| host.state.digest(scope()).unwrap());
            prop_assert!(one == other || one.marks != other.marks, "they seem to differ");
            prop_assert!(Recount::of(slow.state.snapshot(scope()).unwrap()).step(usize::MAX)?);
        }
        let (entries, _) = slow.state.snapshot(scope()).unwrap().page(&[], usize::MAX)?;
        copy.state.copy_in(scope(), entries, Readiness::Hosted)?;
        for host in [&mut slow, &mut copy] {
            host.settle()?;
            prop_assert_eq!(host.state.whole_digest(scope()), quick.state.whole_digest(scope()));
        }
    }
}

#[test]
fn a_small_group_costs_little_however_large_the_rows_that_it_touches() -> Result<()> {
    let (mut host, keys) = (Host::new()?, (0..200).map(|row| row.to_string()));
    for (writer, key) in keys.clone().chain(keys.clone()).enumerate() {
        let (applied, _) = host.step(vec![blind_write(writer, &key, vec![1; VALUE_BYTES_MAX])])?;
        assert!(applied.unread.is_empty());
    }
    let (applied, moved_bytes) = host.step(vec![group(dot(1000, 1), keys.map(|key| (key, Op::Add(1))))])?;
    assert!(moved_bytes < STEP_READ_BYTES_MAX + (64 << 10), "{moved_bytes}");
    assert_eq!(applied.rows.len() + applied.unread.len(), 200);
    let row = host.state.row(scope(), &applied.unread[0].key)?;
    assert_eq!((row.count, row.versions.len()), (1, 2));

    let remove = |row| (format!("{row}"), Op::Remove { replaces: vec![dot(row, 1), dot(row + 200, 1)] });
    assert!(host.step(vec![group(dot(1000, 2), (0..200).map(remove))])?.1 < 200 << 10);
    Ok(())
}

#[test]
fn a_crowded_row_shows_its_greatest_versions_and_then_the_next() -> Result<()> {
    let (mut host, count) = (Host::new()?, 3 * ROW_VERSIONS_SHOWN_MAX);
    let value = |writer: usize| writer.to_be_bytes().to_vec();
    host.step((0..count).map(|writer| blind_write(writer, "x", value(writer))).collect())?;
    for (left, sequence) in (1..=count).rev().step_by(ROW_VERSIONS_SHOWN_MAX).zip(1..) {
        let row = host.state.row(scope(), "x")?;
        assert_eq!(
            (row.versions.len(), row.value()),
            (ROW_VERSIONS_SHOWN_MAX, Some(&value(left - 1).into()))
        );
        assert_eq!(row.hidden_count() as usize, left - ROW_VERSIONS_SHOWN_MAX);
        assert_eq!(host.state.dots(scope(), "x", usize::MAX)?.len(), left);
        host.step(vec![group(dot(count, sequence), [("x".into(), Op::Remove { replaces: row.dots() })])])?;
    }
    host.settle()?;
    assert_eq!(host.state.digest(scope()).unwrap().rows, Default::default());
    Ok(())
}

#[test]
fn a_scope_adds_up_to_its_digest_after_a_restart_at_any_step_of_a_deletion() -> Result<()> {
    const CROWD: usize = 10_000;
    let mut host = Host::new()?;
    host.step((0..CROWD).map(|writer| blind_write(writer, "x", vec![1])).collect())?;
    let replaces = host.state.row(scope(), "x")?.dots();
    host.step(vec![group(dot(CROWD, 1), [("x".into(), Op::Remove { replaces })])])?;
    while host.state.has_doomed_versions() {
        host.step(Vec::new())?;
        let digest = host.state.whole_digest(scope());
        host = host.restart()?;
        assert_eq!(host.state.whole_digest(scope()), digest);
    }
    host.step(Vec::new())?;
    assert!(Recount::of(host.state.snapshot(scope()).unwrap()).step(usize::MAX)?);
    Ok(())
}

/// Each step may cost twice what the removal of 4,096 versions does, which took under 50 ms.
#[test]
fn the_removal_of_a_whole_crowd_is_spread_over_steps() {
    let moved_bytes = |count| -> Result<usize> {
        let mut host = Host::new()?;
        host.step((0..count).map(|writer| blind_write(writer, "x", vec![1])).collect())?;
        let replaces = host.state.row(scope(), "x")?.dots();
        let (_, mut bytes) =
            host.step(vec![group(dot(count, 1), [("x".into(), Op::Remove { replaces })])])?;
        assert_eq!(host.state.row(scope(), "x")?, Row::default());
        while host.state.has_doomed_versions() {
            bytes = bytes.max(host.step(Vec::new())?.1);
        }
        assert_eq!(host.state.digest(scope()).unwrap().rows, Default::default());
        Ok(bytes)
    };
    let [some, all] = [4096, ROW_VERSIONS_SHOWN_MAX].map(|count| moved_bytes(count).unwrap());
    assert!(all < 2 * some, "one step removes them all");
}

#[test]
fn a_row_of_any_size_is_shown_and_copied_in_bounded_pieces() -> Result<()> {
    let (mut source, mut copy) = (Host::new()?, Host::new()?);
    source.step(
        (0..40).map(|writer| blind_write(writer, "x", vec![writer as u8; VALUE_BYTES_MAX])).collect(),
    )?;
    let row = source.state.row(scope(), "x")?;
    assert!(codec::encoded_len(&row) < ROW_BYTES_SHOWN_MAX + VALUE_BYTES_MAX);
    assert_eq!(row.value().unwrap()[0], 39);
    assert_eq!((row.dots().len(), row.versions.len() + row.hidden_count() as usize), (40, 40));
    assert!(!row.may_hide_winner() && codec::decode(&codec::encode(&row)).as_ref() == Ok(&row));

    let (snapshot, mut next) = (source.state.snapshot(scope()).unwrap(), Some(Bytes::new()));
    while let Some(after) = next {
        let entries;
        (entries, next) = snapshot.page(&after, 1 << 10)?;
        assert!(codec::encoded_len(&entries) < VALUE_BYTES_MAX + (2 << 10));
        copy.state.copy_in(scope(), entries, Readiness::Hosted)?;
    }
    assert_eq!(
        (copy.state.row(scope(), "x")?, copy.state.whole_digest(scope())),
        (row, Some(snapshot.digest))
    );
    Ok(())
}
