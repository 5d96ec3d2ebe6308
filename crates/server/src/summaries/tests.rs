//! Answers from kept parts, against fresh readings of the same cuts.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, Row, ServerId, WriterId};
use seamline_store::storage::Database;
use seamline_store::{Frontier, Readiness, State, Step};

use super::*;

/// Its answer is the rows themselves. The detail says how many parts to take.
const ROWS: Summary = Summary {
    name: "rows",
    condense: |entries| entries.iter().flat_map(|entry| codec::encode(&(&entry.key, &entry.row))).collect(),
    answer: |detail, parts| parts.take(detail[0].into()).flatten().collect(),
};
const KEYS: u32 = 30_000;

struct Host {
    state: State,
    note_taker: NoteTaker,
    summarizer: Summarizer,
    summary: Summary,
    at: Position,
    _directory: tempfile::TempDir,
}

fn shape() -> Shape {
    Shape::new("north".parse().unwrap(), "row/")
}

impl Host {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut state = State::open(Box::new(Database::open(directory.path()).unwrap()), 1 << 20).unwrap();
        state.start_scope(shape().scope, Readiness::Replaying(Frontier::default())).unwrap();
        state.replay(shape().scope, Vec::new(), Frontier::default()).unwrap();
        let (mut note_taker, summarizer): (NoteTaker, _) = Default::default();
        note_taker.is_on = true;
        let at = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 0 };
        let mut host = Self { state, note_taker, summarizer, summary: ROWS, at, _directory: directory };
        host.change((0..KEYS).step_by(2).map(|key| (key, true)).collect());
        host
    }

    /// Writes or removes some keys.
    fn change(&mut self, keys: BTreeMap<u32, bool>) {
        self.at.number += 1;
        let edit = |(key, is_written): (u32, bool)| {
            let (replaces, value) = (Vec::new(), codec::encode(&self.at.number).into());
            let op = if is_written { Op::Write { replaces, value } } else { Op::Remove { replaces } };
            Edit { scope: shape().scope, key: format!("row/{key:05}"), op }
        };
        let dot = Dot { writer: WriterId([1; 10]), sequence: self.at.number };
        let groups = vec![Group { dot, home: shape().scope, edits: keys.into_iter().map(edit).collect() }];
        self.note_taker.review(&self.state);
        let step = Step { position: self.at, causes: Vec::new(), groups };
        let fingerprints = self.state.fingerprinter().of_all(&step.groups);
        self.state
            .apply_showing(step, fingerprints, |stamp, applied| self.note_taker.note_step(stamp, applied))
            .unwrap();
        self.note_taker.after_step(&self.state);
    }

    fn cut(&self) -> (ScopeSnapshot, Stamp) {
        (self.state.snapshot(shape().scope).unwrap(), self.state.stamp())
    }

    fn source<'a>(&mut self, (cut, stamp): &'a (ScopeSnapshot, Stamp)) -> Source<'a> {
        self.note_taker.review(&self.state);
        self.note_taker.follow(shape().scope);
        self.note_taker.take().inspect(|notes| self.summarizer.take_notes(notes));
        Source { cut, stamp: *stamp, noted_through: self.state.stamp() }
    }

    fn summarize(&mut self, cut: &(ScopeSnapshot, Stamp), mut after: Option<String>, parts: u8) -> Vec<u8> {
        let (source, mut all) = (self.source(cut), Vec::new());
        loop {
            let page = self.summarizer.summarize((&self.summary, shape()), after, &[parts], source).unwrap();
            all.extend(page.answer().unwrap());
            after = page.stopped_at;
            if after.is_none() {
                return all;
            }
        }
    }
}

fn rows_of(cut: &ScopeSnapshot, after: Option<&str>) -> Vec<((String, Row), Stamp)> {
    let mut rows = Vec::new();
    let visit = |stored: StoredRow| {
        rows.push(((stored.key.to_owned(), stored.decode()?), stored.stamp));
        Ok(ControlFlow::Continue(()))
    };
    cut.scan(&shape().prefix, after, visit).unwrap();
    rows
}

#[test]
fn answers_are_those_of_a_fresh_reading_whichever_cut_is_asked_about_and_wherever_pages_start() {
    let (mut host, mut random) = (Host::new(), ChaCha8Rng::seed_from_u64(1));
    let mut cuts = vec![host.cut()];
    for _ in 0..150 {
        let (first, span) = (random.random_range(0..KEYS), [1, 700, KEYS][random.random_range(0..3)]);
        let count = if span == KEYS { 5 } else { span };
        host.change(
            (0..count).map(|_| (first + random.random_range(0..span), random.random_bool(0.8))).collect(),
        );
        cuts.push(host.cut());
        let cut = &cuts[cuts.len().saturating_sub(random.random_range(1..4))];
        let after = random.random_bool(0.3).then(|| format!("row/{:05}", random.random_range(0..KEYS)));
        let fresh = rows_of(&cut.0, after.as_deref()).into_iter().filter(|((_, row), _)| !row.is_empty());
        let fresh = Vec::from_iter(fresh.flat_map(|(keyed, _)| codec::encode(&keyed)));
        assert!(host.summarize(cut, after, random.random_range(1..100)) == fresh);

        let (latest, since) = (host.cut(), Stamp(random.random_range(0..=cut.1.0)));
        let (source, mut listed) = (host.source(&latest), Vec::new());
        let mut walk = Changes { shape: shape(), after: None, since: None, until: host.at };
        loop {
            let page = host.summarizer.changes(walk.clone(), (Some(since), cut.1), source).unwrap();
            listed.extend(page.rows);
            walk.after = page.stopped_at;
            if walk.after.is_none() {
                break;
            }
        }
        let changed = rows_of(&latest.0, None).into_iter().filter(|(_, stamp)| *stamp > since);
        assert!(listed.into_iter().eq(changed.map(|(keyed, stamp)| (keyed.into(), stamp > cut.1))));
    }
}

#[test]
fn a_question_costs_what_has_changed_since_the_last() {
    static ROWS_CONDENSED: AtomicUsize = AtomicUsize::new(0);
    let mut host = Host::new();
    host.summary.condense = |entries| {
        ROWS_CONDENSED.fetch_add(entries.len(), Ordering::Relaxed);
        Vec::new()
    };
    host.summarize(&host.cut(), None, u8::MAX);
    assert_eq!(ROWS_CONDENSED.swap(0, Ordering::Relaxed), KEYS as usize / 2);
    host.change([(1001, true)].into());
    host.summarize(&host.cut(), None, u8::MAX);
    assert!((1..=513).contains(&ROWS_CONDENSED.swap(0, Ordering::Relaxed)));
}

#[test]
fn nothing_is_remembered_of_a_scope_that_was_replaced_between_two_steps() {
    let mut host = Host::new();
    assert!(!host.summarize(&host.cut(), None, u8::MAX).is_empty());
    let frontier = host.state.frontier().clone();
    host.state.start_scope(shape().scope, Readiness::Replaying(frontier.clone())).unwrap();
    host.state.replay(shape().scope, Vec::new(), frontier).unwrap();
    assert_eq!(host.summarize(&host.cut(), None, u8::MAX).len(), 0);
}

#[test]
fn a_summary_that_panics_gives_no_answer_and_spoils_no_later_one() {
    let mut host = Host::new();
    let (cut, stamp) = host.cut();
    let source = Source { cut: &cut, stamp, noted_through: stamp };
    let mut has_answer = |summary: Summary| {
        host.summarizer.summarize((&summary, shape()), None, &[], source).unwrap().answer().is_some()
    };
    let sound =
        Summary { name: "any", condense: |_| Vec::new(), answer: |_, parts| parts.flatten().collect() };
    assert!(!has_answer(Summary { condense: |_| panic!("a bad row"), ..sound }));
    assert!(!has_answer(Summary { answer: |_, _| panic!("a bad part"), ..sound }));
    assert!(has_answer(sound));
}
