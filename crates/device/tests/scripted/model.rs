//! The view against its definition: the last cut, with the device's later groups replayed on top.
//!
//! The replica folds those groups instead of replaying them, and keeps the cut in layers. A live query's
//! consumer must arrive at the same rows by its deliveries alone, and an index must find just what a scan would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use proptest::prelude::*;
use seamline_core::limits::UPLOAD_WINDOW_GROUPS;
use seamline_core::protocol::{KeyedRow, ToDevice};
use seamline_core::{Edit, Op};
use seamline_device::*;

use crate::bench::*;

type Rows = BTreeMap<String, Row>;

#[derive(Debug, Clone)]
enum Step {
    Commit(Vec<(u8, Change)>),
    Remote(u8, Change),
    /// The server applies the device's oldest group.
    Apply,
    Stage {
        from_scratch: bool,
    },
    Cut,
    Tidy,
    Consume,
    LookUp,
    Restart,
}

#[derive(Debug, Clone)]
enum Change {
    Put(u8),
    Remove,
    Add(i8),
}

#[derive(Default)]
struct Model {
    server: Rows,
    unsent_keys: BTreeSet<String>,
    marks: BTreeMap<WriterId, u64>,
    cut: Rows,
    outbox: VecDeque<(Dot, Vec<Edit>)>,
    /// The name of each group's versions.
    versions: BTreeMap<Dot, Dot>,
    applied: usize,
    remote_groups: u64,
    consumer: Rows,
}

fn key_for(key: u8, change: &Change) -> String {
    if matches!(change, Change::Add(_)) { format!("counter/{key}") } else { format!("register/{key}") }
}

fn merge(rows: &mut Rows, dot: Dot, key: &str, op: &Op) {
    rows.entry(key.to_owned()).or_default().merge(dot, op);
    rows.retain(|_, row| !row.is_empty());
}

impl Model {
    fn view(&self) -> Rows {
        let mut rows = self.cut.clone();
        for (dot, edits) in &self.outbox {
            edits.iter().for_each(|edit| merge(&mut rows, self.versions[dot], &edit.key, &edit.op));
        }
        rows
    }

    fn take_unsent(&mut self) -> Vec<KeyedRow> {
        let row = |key: String| (key.clone(), self.server.get(&key).cloned().unwrap_or_default()).into();
        mem::take(&mut self.unsent_keys).into_iter().map(row).collect()
    }

    fn remote(&mut self, key: String, change: &Change) {
        self.remote_groups += 1;
        let replaces = self.server.get(&key).map(Row::dots).unwrap_or_default();
        let op = match *change {
            Change::Put(value) => Op::Write { replaces, value: vec![value].into() },
            Change::Remove => Op::Remove { replaces },
            Change::Add(amount) => Op::Add(amount.into()),
        };
        merge(&mut self.server, Dot { writer: WriterId([1; 10]), sequence: self.remote_groups }, &key, &op);
        self.unsent_keys.insert(key);
    }

    fn apply(&mut self) {
        let Some((dot, edits)) = self.outbox.get(self.applied) else { return };
        edits.iter().for_each(|edit| merge(&mut self.server, self.versions[dot], &edit.key, &edit.op));
        self.unsent_keys.extend(edits.iter().map(|edit| edit.key.clone()));
        self.marks.insert(dot.writer, dot.sequence);
        self.applied += 1;
    }

    fn consume(&mut self, bench: &mut Bench, query: QueryId) {
        if let QueryStep::Ready(Changes { reset, entries }) = bench.replica.step_query(query).unwrap() {
            self.consumer.retain(|_, _| !reset);
            self.consumer.extend(entries.into_iter().map(|entry| (entry.key, entry.row)));
            self.consumer.retain(|_, row| !row.is_empty());
        }
        assert_eq!(self.consumer, self.view());
    }
}

fn commit(bench: &mut Bench, changes: &[(u8, Change)]) {
    let edit = |tx: &mut Transaction<'_>, (key, change): &(u8, Change)| match *change {
        Change::Put(value) => tx.put(home(), &key_for(*key, change), vec![value]),
        Change::Remove => tx.remove(home(), &key_for(*key, change)),
        Change::Add(amount) => tx.add(home(), &key_for(*key, change), amount.into()),
    };
    bench.commit(|tx| changes.iter().try_for_each(|change| edit(tx, change))).unwrap();
}

/// A row is filed under each of its values, and a counter under its sign.
fn index_keys(row: &Row) -> Vec<String> {
    let values = row
        .versions
        .iter()
        .map(|version| format!("value {}", seamline_core::register::value_of(&version.value)[0]));
    values.chain((row.count > 0).then(|| "positive".to_owned())).collect()
}

fn declare_index(bench: &mut Bench) -> Indexer {
    Indexer::new(&mut bench.replica, Shape::new(home(), ""), |entry| index_keys(&entry.row))
}

fn look_up(bench: &mut Bench, indexer: &mut Indexer, view: &Rows) {
    let lookup = indexer.step(&mut bench.replica).unwrap().unwrap();
    for wanted in ["value 0", "value 1", "value 2", "value 3", "positive"] {
        let found = lookup.find(wanted).unwrap().into_iter().map(|entry| (entry.key, entry.row));
        let scanned = view.clone().into_iter().filter(|(_, row)| index_keys(row).contains(&wanted.into()));
        assert_eq!(found.collect::<Vec<_>>(), scanned.collect::<Vec<_>>());
    }
}

fn run(steps: Vec<Step>) {
    let (mut bench, mut model) = (Bench::online(), Model::default());
    // This server gives no receipts.
    bench.receive(ToDevice::Credit(UPLOAD_WINDOW_GROUPS));
    let mut query = bench.replica.add_query(vec![Shape::new(home(), "")]);
    let mut indexer = declare_index(&mut bench);
    for step in steps {
        match step {
            Step::Commit(changes) => {
                commit(&mut bench, &changes);
                model.outbox.extend(bench.uploads());
                model.versions.extend(model.outbox.iter().map(|&(dot, _)| (dot, bench.version_of(dot))));
            }
            Step::Remote(key, change) => model.remote(key_for(key, &change), &change),
            Step::Apply => model.apply(),
            Step::Stage { from_scratch } => {
                if from_scratch {
                    model.unsent_keys = model.server.keys().cloned().collect();
                }
                bench.stage(from_scratch, model.take_unsent());
            }
            Step::Cut => {
                let marks: Vec<_> =
                    model.marks.iter().map(|(&writer, &sequence)| Dot { writer, sequence }).collect();
                bench.cut(&marks, vec![(FIRST_SHAPE, model.take_unsent())]);
                model.outbox.drain(..mem::take(&mut model.applied));
                model.cut = model.server.clone();
            }
            Step::Tidy => bench.wait_ms(4),
            Step::Consume => model.consume(&mut bench, query),
            Step::LookUp => look_up(&mut bench, &mut indexer, &model.view()),
            Step::Restart => {
                bench.restart();
                bench.accept();
                bench.receive(ToDevice::Welcome);
                bench.receive(ToDevice::Credit(UPLOAD_WINDOW_GROUPS));
                assert!(bench.uploads().iter().eq(&model.outbox));
                query = bench.replica.add_query(vec![Shape::new(home(), "")]);
                indexer = declare_index(&mut bench);
            }
        }
        let view = bench.replica.view();
        let shown: Rows =
            view.scan(home(), "").unwrap().into_iter().map(|entry| (entry.key, entry.row)).collect();
        assert_eq!(shown, model.view());
        for key in (0..4).map(|key| key_for(key, &Change::Remove)) {
            assert_eq!(view.entry(home(), &key).unwrap().map(|entry| entry.row).as_ref(), shown.get(&key));
        }
    }
}

fn any_step() -> impl Strategy<Value = Step> {
    let change =
        || prop_oneof![(0..4u8).prop_map(Change::Put), Just(Change::Remove), (-2..3i8).prop_map(Change::Add)];
    prop_oneof![
        4 => prop::collection::vec((0..4u8, change()), 1..4).prop_map(Step::Commit),
        4 => (0..4u8, change()).prop_map(|(key, change)| Step::Remote(key, change)),
        4 => Just(Step::Apply),
        2 => prop::bool::weighted(0.3).prop_map(|from_scratch| Step::Stage { from_scratch }),
        3 => Just(Step::Cut),
        1 => Just(Step::Tidy),
        2 => Just(Step::Consume),
        2 => Just(Step::LookUp),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn the_view_is_the_cut_with_own_groups_on_top(steps in prop::collection::vec(any_step(), 0..80)) {
        run(steps);
    }
}
