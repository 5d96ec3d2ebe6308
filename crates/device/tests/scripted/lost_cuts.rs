//! What a device uploads again once a cut that covered it is lost.

use std::time::Duration;

use seamline_core::protocol::ToDevice;
use seamline_core::{Dot, Incarnation, Row, Shape};

use crate::bench::*;

/// Commits a group, and has a cut cover it.
fn covered(bench: &mut Bench, key: &str, value: Vec<u8>) -> Dot {
    bench.commit(|tx| tx.put(home(), key, value)).unwrap();
    let (dot, _) = bench.uploads().remove(0);
    bench.receive(ToDevice::Receipt(dot));
    bench.cut(&[dot], Vec::new());
    dot
}

fn lose_cut(bench: &mut Bench) {
    bench.restart();
    bench.accept();
    bench.receive(ToDevice::StartOver(setup(7, 0, None, bench.now).topology));
}

/// Connects, and returns all that is uploaded.
fn deliver(bench: &mut Bench) -> Vec<Dot> {
    bench.connect();
    let mut dots = Vec::new();
    while let uploads @ [.., (last, _)] = &bench.uploads()[..] {
        dots.extend(uploads.iter().map(|(dot, _)| *dot));
        bench.receive(ToDevice::Receipt(*last));
    }
    dots
}

#[test]
fn covered_groups_of_every_run_go_in_front_of_the_outbox_and_outlast_a_restart() {
    let (mut bench, mut dots) = (Bench::online(), Vec::new());
    for _ in 0..3 {
        dots.extend(["one", "other"].map(|key| covered(&mut bench, key, Vec::new())));
        bench.restart();
        bench.connect();
    }
    dots.push(covered(&mut bench, "one", Vec::new()));
    bench.commit(|tx| tx.put(home(), "last", "")).unwrap();
    dots.push(bench.uploads()[0].0);
    for restarts in [false, true] {
        lose_cut(&mut bench);
        if restarts {
            bench.restart();
        }
        assert_eq!(deliver(&mut bench), dots);
        bench.cut(&dots[2..3], Vec::new());
        assert_eq!(bench.replica.status(bench.now).outbox_groups, 5);
    }
}

#[test]
fn an_addition_that_is_uploaded_again_shows_once_all_along() {
    let mut bench = Bench::new();
    let shape = Shape::new(home(), "count");
    bench.replica.watch(shape.clone(), Duration::ZERO).unwrap();
    let id = bench.connect().shapes.iter().find(|watched| watched.shape == shape).unwrap().id;
    let rows =
        |count| vec![(id, vec![std::sync::Arc::new(("count".to_owned(), Row { count, ..Row::default() }))])];
    let count = |bench: &Bench| bench.replica.view().count(home(), "count").unwrap();
    bench.cut(&[], rows(0));
    for amount in [1, 10, 100] {
        bench.commit(|tx| tx.add(home(), "count", amount)).unwrap();
    }
    let dots = Vec::from_iter(bench.uploads().into_iter().map(|(dot, _)| dot));
    bench.cut(&dots[1..2], rows(11));

    lose_cut(&mut bench);
    assert_eq!((count(&bench), bench.replica.status(bench.now).outbox_groups), (111, 3));
    bench.replica.watch(Shape::new(home(), "other"), Duration::ZERO).unwrap();
    assert_eq!(count(&bench), 111);
    bench.restart();
    assert_eq!(count(&bench), 111);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    for (dot, merged) in dots.into_iter().zip([1, 11, 111]) {
        bench.cut(&[dot], rows(merged));
        assert_eq!(count(&bench), 111);
    }
}

/// Has a device forget its oldest groups. Returns the dots of all.
fn cover_too_much(bench: &mut Bench) -> Vec<Dot> {
    (0..100).map(|_| covered(bench, "large", vec![7; 100_000])).collect()
}

#[test]
fn only_the_last_few_megabytes_are_kept() {
    let mut bench = Bench::online();
    let dots = cover_too_much(&mut bench);
    assert!(bench.backup().values().map(Vec::len).sum::<usize>() < 5 << 20);
    lose_cut(&mut bench);
    assert_eq!(deliver(&mut bench), dots[100 - 41..]);
}

/// What is left of lostcut-4 in the README.
#[test]
#[should_panic(expected = "the oldest group is lost")]
fn a_group_is_uploaded_again_however_much_has_followed_it() {
    let mut bench = Bench::online();
    let dots = cover_too_much(&mut bench);
    lose_cut(&mut bench);
    assert!(deliver(&mut bench).contains(&dots[0]), "the oldest group is lost");
}

#[test]
fn nothing_from_before_a_restore_is_uploaded_again() {
    let mut bench = Bench::online();
    covered(&mut bench, "old", Vec::new());
    let mut restored = setup(7, 0, None, bench.now).topology;
    restored.incarnation = Incarnation(1);
    bench.receive(ToDevice::Topology(restored.clone()));
    bench.accept();
    bench.receive(ToDevice::StartOver(restored));
    assert_eq!(deliver(&mut bench), []);
}
