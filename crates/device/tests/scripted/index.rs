//! Indexes, in the cases that `model` is too small for.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;
use std::time::Duration;

use seamline_core::protocol::ShapeId;
use seamline_device::*;

use crate::bench::*;

fn owners(entry: &Entry) -> Vec<String> {
    entry.values().flat_map(|value| str::from_utf8(value).unwrap().split(' ').map(String::from)).collect()
}

fn by_owner(bench: &mut Bench) -> Indexer {
    Indexer::new(&mut bench.replica, Shape::new(home(), "locker/"), owners)
}

fn lockers(bench: &mut Bench, indexer: &mut Indexer, prefix: &str) -> Result<Vec<String>, Error> {
    loop {
        if let Some(lookup) = indexer.step(&mut bench.replica)? {
            return Ok(lookup.find_prefix(prefix)?.into_iter().map(|entry| entry.key).collect());
        }
    }
}

#[test]
fn a_prefix_finds_each_row_once_in_order_of_index_key() {
    let mut bench = Bench::online();
    let mut indexer = by_owner(&mut bench);
    let rows = [("locker/1", "adam"), ("locker/2", "ada adele"), ("locker/3", "bob"), ("peg/1", "ada")];
    bench.commit(|tx| rows.iter().try_for_each(|&(key, owner)| tx.put(home(), key, owner))).unwrap();
    assert_eq!(lockers(&mut bench, &mut indexer, "ad").unwrap(), ["locker/2", "locker/1"]);
}

#[test]
fn a_commit_between_any_two_steps_of_a_build_is_found() {
    for steps_before in 0..8 {
        let mut bench = Bench::online();
        bench.cut(
            &[],
            vec![(FIRST_SHAPE, (0..1200).map(|n| register(&format!("locker/{n}"), "bob")).collect())],
        );
        let mut indexer = by_owner(&mut bench);
        (0..steps_before).for_each(|_| drop(indexer.step(&mut bench.replica).unwrap()));
        bench
            .commit(|tx| tx.put(home(), "locker/0", "ada").and(tx.put(home(), "locker/999", "ada")))
            .unwrap();
        assert_eq!(lockers(&mut bench, &mut indexer, "ada").unwrap(), ["locker/0", "locker/999"]);
        assert_eq!(lockers(&mut bench, &mut indexer, "bob").unwrap().len(), 1198);
    }
}

#[test]
fn nothing_outlives_a_dropped_shape() {
    for is_asked_meanwhile in [false, true] {
        let mut bench = Bench::online();
        let mut indexer = by_owner(&mut bench);
        bench.cut(&[], vec![(FIRST_SHAPE, vec![register("locker/1", "ada")])]);
        assert_eq!(lockers(&mut bench, &mut indexer, "ada").unwrap(), ["locker/1"]);

        bench.replica.unwatch(&Shape::new(home(), "")).unwrap();
        if is_asked_meanwhile {
            assert!(matches!(lockers(&mut bench, &mut indexer, "ada"), Err(Error::NotHeld { .. })));
        }
        bench.replica.watch(Shape::new(home(), "locker/"), Duration::ZERO).unwrap();
        bench.poll();
        let rows = vec![register("locker/1", "bob"), register("locker/2", "ada")];
        bench.cut(&[], vec![(ShapeId(FIRST_SHAPE.0 + 1), rows)]);
        assert_eq!(lockers(&mut bench, &mut indexer, "ada").unwrap(), ["locker/2"]);
    }
}

#[test]
fn a_function_that_panics_loses_no_row() {
    let (mut bench, first_call) = (Bench::online(), Once::new());
    let mut indexer = Indexer::new(&mut bench.replica, Shape::new(home(), "locker/"), move |entry| {
        let is_first = !first_call.is_completed();
        first_call.call_once(|| ());
        assert!(!is_first);
        owners(entry)
    });
    bench.commit(|tx| tx.put(home(), "locker/1", "ada")).unwrap();
    assert!(catch_unwind(AssertUnwindSafe(|| lockers(&mut bench, &mut indexer, "ada"))).is_err());
    assert_eq!(lockers(&mut bench, &mut indexer, "ada").unwrap(), ["locker/1"]);
}
