//! Nothing shows a group of the device's own until it is saved, and transactions see it at once.

use std::time::Duration;

use seamline_core::protocol::{Page, Read};
use seamline_device::*;

use crate::bench::*;

/// It holds two caps, and its syncs wait for the test.
fn slow_till() -> Bench {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..2);
    bench.holds_syncs = true;
    bench
}

fn sell(bench: &mut Bench, order: &str) {
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    let write = |tx: &mut Transaction<'_>, _| {
        tx.memo(order);
        tx.memo_with("last", &order);
        tx.put(home(), order, "Ada")
    };
    bench.replica.confirm(bench.now, basket, write).unwrap();
    bench.poll();
}

fn delivery(bench: &mut Bench, query: QueryId) -> Vec<String> {
    match bench.replica.step_query(query).unwrap() {
        QueryStep::Ready(changes) => changes.entries.into_iter().map(|entry| entry.key).collect(),
        _ => Vec::new(),
    }
}

fn held(bench: &Bench) -> u64 {
    bench.replica.holdings().iter().map(|held| held.units.len()).sum()
}

#[test]
fn each_sync_shows_just_the_sales_that_it_saved() {
    let mut bench = slow_till();
    let query = bench.replica.add_query(vec![Shape::new(home(), "order/")]);
    let mut index = Indexer::new(&mut bench.replica, Shape::new(home(), "order/"), |_| vec!["all".into()]);
    let mut look = |bench: &mut Bench| {
        let found = index.step(&mut bench.replica).unwrap().unwrap().find("all").unwrap().len();
        let view = bench.replica.view();
        let (memo, last) = (view.first_memo("order/").unwrap(), view.memos("last", 1).unwrap());
        let last = last.first().map(|(_, value)| seamline_core::codec::decode::<String>(value).unwrap());
        assert_eq!(view.memos("order/", 9).unwrap().len(), found);
        assert_eq!(bench.shown().len(), found);
        (found, memo, last, held(bench), delivery(bench, query))
    };
    let (first, second) = (String::from("order/2"), String::from("order/1"));

    sell(&mut bench, &first);
    sell(&mut bench, &second);
    assert_eq!(look(&mut bench), (0, None, None, 2, vec![]));
    assert!(bench.uploads().is_empty());
    let seen = bench
        .replica
        .commit(bench.now, |tx| Ok::<_, Error>((tx.scan(home(), "order/")?.len(), tx.has_memo(&second)?)));
    assert_eq!(seen.unwrap().value, (2, true));

    bench.end_sync();
    assert_eq!(look(&mut bench), (1, Some(first.clone()), Some(first.clone()), 1, vec![first]));
    bench.end_sync();
    assert_eq!(look(&mut bench), (2, Some(second.clone()), Some(second.clone()), 0, vec![second]));
}

#[test]
fn a_sale_stays_out_of_sight_while_the_disk_cannot_save_it_and_reads_go_on() {
    let mut bench = slow_till();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("news", "sun")])]);
    bench.end_sync();
    sell(&mut bench, "order/1");
    bench.held_sync = None;
    bench.replica.synced(bench.now, Err(SyncFailure::Witness("no space left".into())));
    assert!(bench.replica.check_saving().is_err());
    assert!(matches!(bench.commit(|tx| tx.put(home(), "late", "x")), Err(Error::Storage(_))));
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("news", "rain")])]);
    // That cut cannot be saved either, so reads go on from the one before.
    bench.idle_ms(1100);
    bench.held_sync.take().expect("a sync is under way");
    bench.replica.synced(bench.now, Err(SyncFailure::Witness("no space left".into())));
    // This makes the overlays afresh.
    bench.replica.watch(Shape::new(root(), "other/"), Duration::ZERO).unwrap();
    assert_eq!((bench.shown(), held(&bench)), (vec!["news=sun".into()], 2));

    bench.idle_ms(1100);
    bench.end_sync();
    assert_eq!(bench.replica.check_saving(), Ok(()));
    assert_eq!((bench.shown(), held(&bench)), (vec!["news=rain".into(), "order/1=Ada".into()], 1));
}

#[test]
fn a_cut_does_not_bring_an_unsaved_sale_into_sight() {
    let mut bench = slow_till();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("news", "rain")])]);
    sell(&mut bench, "order/1");
    bench.end_sync();
    assert_eq!((bench.shown(), held(&bench)), (vec!["news=rain".into()], 2));
    bench.end_sync();
    assert_eq!((bench.shown(), held(&bench)), (vec!["news=rain".into(), "order/1=Ada".into()], 1));
}

#[test]
fn a_device_that_has_stopped_never_shows_the_sale_that_it_failed_to_save() {
    let mut bench = slow_till();
    sell(&mut bench, "order/1");
    bench.replica.synced(bench.now, Err(SyncFailure::Database("input/output error".into())));
    assert!(bench.shown().is_empty());
}

#[test]
fn a_detached_read_shows_an_unsaved_edit_only_to_a_transaction() {
    let mut bench = slow_till();
    bench.commit(|tx| tx.add(root(), "far/a", 1)).unwrap();
    let read = Read { scope: root(), keys: Vec::new(), prefixes: vec!["far/".into()], after: None };
    let mut rows = bench.replica.open_detached(&read).unwrap();
    bench.commit(|tx| tx.add(root(), "far/a", 10)).unwrap();
    rows.add_page(Page {
        rows: Vec::new(),
        stopped_at: None,
        marks: Vec::new(),
        late: Default::default(),
        standing: None,
    });
    let sum = |entries: Vec<Entry>| entries.iter().map(Entry::count).sum::<i64>();

    let seen = bench.replica.commit(bench.now, |tx| Ok::<_, Error>(sum(rows.entries_in(tx))));
    assert_eq!((seen.unwrap().value, sum(rows.entries())), (11, 0));
    bench.end_sync();
    assert_eq!(sum(rows.entries()), 1);
    bench.end_sync();
    assert_eq!(sum(rows.entries()), 11);
}

#[test]
fn a_sale_is_listed_as_pending_from_the_saving_of_one_group_to_that_of_the_next() {
    let mut bench = slow_till();
    let pending =
        Pending { key: "order/1".into(), needs: vec![Need::count(home(), "cap", 1)], intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    assert!(bench.replica.pendings().unwrap().is_empty());
    bench.replica.settle(bench.now, |_, _, _| Ok::<_, Error>(())).unwrap();
    let counts =
        |bench: &Bench| (bench.replica.pendings().unwrap().len(), bench.replica.status(bench.now).pending);

    bench.end_sync();
    assert_eq!(counts(&bench), (1, 1));
    bench.end_sync();
    assert_eq!(counts(&bench), (0, 0));
}

#[test]
fn a_sale_is_uploaded_and_shown_only_once_it_is_saved() {
    let mut bench = slow_till();
    sell(&mut bench, "order/1");
    sell(&mut bench, "order/2");
    assert_eq!((bench.uploads().len(), bench.shown().len(), held(&bench)), (0, 0, 2));
    bench.end_sync();
    assert_eq!((bench.uploads().len(), bench.shown(), held(&bench)), (1, vec!["order/1=Ada".into()], 1));
}
