//! Commits, cuts, catch-ups and live queries.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::limits::{UPLOAD_GROUPS_UNASKED, UPLOAD_WINDOW_GROUPS, VALUE_BYTES_MAX};
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_device::*;

use crate::bench::*;

fn next_delivery(bench: &mut Bench, query: QueryId) -> Option<(bool, Vec<String>)> {
    loop {
        match bench.replica.step_query(query).unwrap() {
            QueryStep::Idle => return None,
            QueryStep::Gathering => {}
            QueryStep::Ready(Changes { reset, entries }) => {
                return Some((reset, entries.into_iter().map(|entry| entry.key).collect()));
            }
        }
    }
}

#[test]
fn what_is_not_held_is_an_error_and_can_still_be_written() {
    let mut bench = Bench::new();
    bench.replica.watch(Shape::new(home(), "a/"), Duration::ZERO).unwrap();
    bench.commit(|tx| tx.put(home(), "a/1", "x").and(tx.put("york".parse().unwrap(), "b", "y"))).unwrap();
    assert!(matches!(bench.replica.view().get(home(), "a/1"), Err(Error::NotHeld { .. })));

    bench.connect();
    let view = bench.replica.view();
    assert_eq!(view.get(home(), "a/1").unwrap().unwrap(), "x");
    assert_eq!(view.get(home(), "a/2"), Ok(None));
    assert!(matches!(view.scan(home(), "a"), Err(Error::NotHeld { .. })));
}

#[test]
fn what_no_server_would_take_is_rejected_before_it_is_saved() {
    let mut bench = Bench::online();
    bench
        .commit(|tx| {
            tx.put(home(), "r", "x").and(tx.add(home(), "c", 1)).and(tx.insert_member(home(), "s", "m"))
        })
        .unwrap();
    bench.uploads();

    assert!(matches!(
        bench.commit(|tx| tx.add(home(), "r", 1)),
        Err(Error::WrongType { is: Kind::Register, .. })
    ));
    assert!(matches!(
        bench.commit(|tx| tx.put(home(), "s", "x")),
        Err(Error::WrongType { is: Kind::Set, .. })
    ));
    assert!(matches!(bench.commit(|tx| tx.insert_member(home(), "c", "m")), Err(Error::WrongType { .. })));
    assert!(matches!(bench.commit(|tx| tx.remove(home(), "c")), Err(Error::CounterRemoved(_))));
    assert!(matches!(bench.commit(|tx| tx.put(home(), "$item/x", "x")), Err(Error::InvalidGroup(_))));
    assert!(matches!(
        bench.commit(|tx| tx.put(home(), "k", vec![0; VALUE_BYTES_MAX + 1])),
        Err(Error::InvalidGroup(_))
    ));
    assert!(matches!(
        bench.commit(|tx| tx.put("mars".parse().unwrap(), "k", "x")),
        Err(Error::InvalidGroup(_))
    ));
    assert!(bench.replica.watch(Shape::new(home(), "$open/"), Duration::ZERO).is_err());
    assert!(bench.replica.watch(Shape::new("york".parse().unwrap(), ""), Duration::ZERO).is_err());
    assert_eq!(bench.uploads(), []);
}

#[test]
fn commits_share_a_sync_and_none_is_uploaded_before_it() {
    let mut bench = Bench::online();
    bench.holds_syncs = true;
    for _ in 0..3 {
        bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
    }
    assert_eq!((bench.replica.saved_through(), bench.uploads().len()), (GroupNumber(0), 0));

    for (saved, uploaded) in [(1, 1), (3, 2)] {
        let witness = bench.held_sync.take().unwrap();
        assert_eq!(witness.map(|it| it.groups), Some(saved));
        bench.sync(witness);
        bench.poll();
        assert_eq!((bench.replica.saved_through(), bench.uploads().len()), (GroupNumber(saved), uploaded));
    }
}

#[test]
fn a_group_outlives_its_receipt_and_older_runs_go_first() {
    let mut bench = Bench::online();
    let first = bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
    bench.receipt();
    assert_eq!(bench.events.last(), Some(&Event::Received(first)));
    bench.idle_ms(3000);

    bench.restart();
    let second = bench.commit(|tx| tx.add(home(), "n", 1)).unwrap();
    assert_ne!(first.writer, second.writer);
    let status = bench.replica.status(bench.now);
    assert_eq!((status.outbox_groups, status.outbox_age.unwrap().as_secs()), (2, 3));
    assert_eq!(status.waiting_for, Some(WaitingFor::Connection));

    assert_eq!(bench.connect().runs.len(), 2);
    assert_eq!(bench.uploads().into_iter().map(|(dot, _)| dot).collect::<Vec<_>>(), [first, second]);
    bench.cut(&[first, second], Vec::new());
    assert!(bench.replica.status(bench.now).is_synced());
}

#[test]
fn uploads_keep_within_their_credit() {
    let mut bench = Bench::new();
    (0..600).for_each(|_| drop(bench.commit(|tx| tx.add(home(), "n", 1))));
    bench.connect();
    assert_eq!(bench.receipt().len(), UPLOAD_GROUPS_UNASKED);
    bench.receive(ToDevice::Credit(64));
    assert_eq!(bench.receipt().len(), 64);
    bench.receive(ToDevice::Credit(usize::MAX));
    let rest = 600 - UPLOAD_GROUPS_UNASKED - 64 - 2 * UPLOAD_WINDOW_GROUPS;
    assert_eq!([(); 3].map(|()| bench.receipt().len()), [UPLOAD_WINDOW_GROUPS, UPLOAD_WINDOW_GROUPS, rest]);
}

#[test]
fn a_full_disk_is_an_error_until_there_is_room() {
    let mut bench = Bench::online();
    bench.disk.0.borrow_mut().is_full = true;
    assert_eq!(bench.commit(|tx| tx.put(home(), "a", "lost")), Err(StorageError::Full.into()));
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("b", "1")])]);
    assert!(bench.shown().is_empty());
    assert!(!bench.is_connected(), "later cuts would build on the one that was not stored");

    bench.disk.0.borrow_mut().is_full = false;
    bench.connect();
    assert_eq!(bench.commit(|tx| tx.put(home(), "a", "kept")).unwrap().sequence, 1);
    assert_eq!(bench.shown(), ["a=kept"]);
}

#[test]
fn a_failed_sync_is_never_retried() {
    let mut bench = Bench::online();
    bench.holds_syncs = true;
    bench.commit(|tx| tx.put(home(), "a", "1")).unwrap();
    bench.held_sync = None;
    bench.replica.synced(bench.now, Err(SyncFailure::Database("EIO".into())));
    bench.wait_ms(10_000);
    assert_eq!((bench.held_sync, bench.replica.saved_through()), (None, GroupNumber(0)));
    assert!(matches!(bench.commit(|tx| tx.put(home(), "a", "2")), Err(Error::Stopped(_))));
}

#[test]
fn a_catch_up_is_out_of_sight_and_resumes_after_a_kill() {
    let mut bench = Bench::online();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("a", "old"), register("z", "old")])]);
    bench.stage(true, vec![register("a", "new")]);
    assert_eq!(bench.sent.last(), Some(&ToServer::Applied(3)));
    assert_eq!(bench.shown(), ["a=old", "z=old"]);

    bench.restart();
    assert_eq!(bench.accept().shapes[1].staged.as_ref().unwrap().through, "a");
    bench.receive(ToDevice::Welcome);
    bench.stage(false, vec![register("b", "new")]);
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("c", "new")])]);
    assert_eq!(bench.shown(), ["a=new", "b=new", "c=new"]);
}

#[test]
fn dropping_a_shape_drops_its_rows_and_ignores_late_ones() {
    let mut bench = Bench::online();
    let records = bench.backup().len();
    bench.cut(&[], vec![(FIRST_SHAPE, (0..1000).map(|key| register(&key.to_string(), "x")).collect())]);
    bench.stage(false, vec![register("staged", "x")]);
    bench.replica.unwatch(&Shape::new(home(), "")).unwrap();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("late", "x")])]);
    bench.idle_ms(200);
    assert!(bench.sent.contains(&ToServer::Unwatch(FIRST_SHAPE)));
    // All that stays is the note that it has had the gate lists.
    assert!(bench.replica.view().has_dropped_list(home(), "gate/fri/").unwrap());
    assert_eq!(bench.backup().len(), records + 1);
}

#[test]
fn a_write_replaces_the_devices_own_from_an_earlier_run_even_where_it_holds_nothing() {
    let (mut bench, york) = (Bench::online(), "york".parse().unwrap());
    let mut row = seamline_core::Row::default();
    for (hour, state) in [(9, Some("working")), (8, Some("off duty")), (7, None)] {
        bench.replica.set_wall_clock(bench.now, Duration::from_secs(hour * 3600));
        let edit = |tx: &mut seamline_device::Transaction<'_>| match state {
            Some(state) => tx.put(york, "van", state),
            None => tx.remove(york, "van"),
        };
        let dot = bench.commit(edit).unwrap();
        let edits = bench.receipt();
        row.merge(bench.version_of(dot), &edits[0].op);
        assert_eq!(row.dots(), Vec::from_iter(state.map(|_| bench.version_of(dot))));
        bench.cut(&[dot], Vec::new());
        bench.restart();
        bench.connect();
    }
}

#[test]
fn a_live_query_fires_once_for_each_change() {
    let mut bench = Bench::online();
    let query = bench.replica.add_query(vec![Shape::new(home(), "a/")]);
    assert_eq!(next_delivery(&mut bench, query), Some((true, Vec::new())));

    let dot = bench.commit(|tx| tx.put(home(), "a/1", "x").and(tx.put(home(), "b", "x"))).unwrap();
    assert_eq!(next_delivery(&mut bench, query), Some((false, vec!["a/1".into()])));
    let echo = ("a/1".to_owned(), bench.replica.view().entry(home(), "a/1").unwrap().unwrap().row);
    bench.cut(&[dot], vec![(FIRST_SHAPE, vec![echo.into()])]);
    assert_eq!(next_delivery(&mut bench, query), None, "its own edit coming back changes nothing");

    bench.stage(false, vec![register("a/2", "x")]);
    assert_eq!(next_delivery(&mut bench, query), None);
    bench.cut(&[], vec![(FIRST_SHAPE, vec![gone("a/1")])]);
    assert_eq!(next_delivery(&mut bench, query), Some((false, vec!["a/1".into(), "a/2".into()])));
}

#[test]
fn a_live_query_does_not_fire_for_a_row_that_a_catch_up_repeats() {
    let mut bench = Bench::online();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register("a", "x"), register("b", "x")])]);
    bench.restart();
    let query = bench.replica.add_query(vec![Shape::new(home(), "")]);
    assert_eq!(next_delivery(&mut bench, query), Some((true, vec!["a".into(), "b".into()])));

    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.stage(false, vec![register("a", "x"), register("b", "y"), register("c", "x")]);
    bench.cut(&[], vec![(FIRST_SHAPE, Vec::new())]);
    assert_eq!(next_delivery(&mut bench, query), Some((false, vec!["b".into(), "c".into()])));
}

#[test]
fn a_delivery_that_takes_many_steps_has_whole_groups() {
    let mut bench = Bench::online();
    bench.cut(&[], vec![(FIRST_SHAPE, (1000..3000).map(|key| register(&key.to_string(), "old")).collect())]);
    let query = bench.replica.add_query(vec![Shape::new(home(), "")]);
    assert_eq!(bench.replica.step_query(query), Ok(QueryStep::Gathering));
    bench.commit(|tx| tx.remove(home(), "1000").and(tx.remove(home(), "2999"))).unwrap();

    let (reset, keys) = next_delivery(&mut bench, query).unwrap();
    assert!(reset);
    assert_eq!(keys, (1001..2999).map(|key| key.to_string()).collect::<Vec<_>>());
}

#[test]
fn a_large_query_does_not_start_over_for_what_changes_while_its_reset_is_taken_in() {
    fn change(bench: &mut Bench, rows: usize, value: &'static str) {
        for first in (0..rows).step_by(1000) {
            let rows = (first..first + 1000).map(|key| register(&format!("{key:06}"), value));
            bench.cut(&[], vec![(FIRST_SHAPE, rows.collect())]);
        }
    }
    let mut bench = Bench::online();
    change(&mut bench, 60_000, "first");
    let query = bench.replica.add_query(vec![Shape::new(home(), "")]);
    // In parts, as a gateway takes them.
    let mut delivery_after = |rows, value| {
        change(&mut bench, rows, value);
        let mut parts = Vec::new();
        loop {
            match bench.replica.step_query(query).unwrap() {
                QueryStep::Idle => return None,
                QueryStep::Gathering => parts.extend(bench.replica.take_query_part(query)),
                QueryStep::Ready(last) => break parts.push(last),
            }
        }
        let keys = BTreeSet::from_iter(parts.iter().flat_map(|part| &part.entries).map(|entry| &entry.key));
        Some((parts[0].reset, keys.len()))
    };
    assert_eq!(delivery_after(0, ""), Some((true, 60_000)));
    assert_eq!(delivery_after(58_000, "second"), Some((false, 58_000)));
    assert_eq!(delivery_after(55_000, "third"), Some((false, 55_000)));
    assert_eq!(delivery_after(1000, "fourth"), Some((false, 1000)));
    assert_eq!(
        delivery_after(55_000, "fifth"),
        Some((true, 60_000)),
        "it had caught up, so the bound is back"
    );
}
