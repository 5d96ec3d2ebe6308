//! A row that has more versions than a device is shown says so, and never passes for absent or for settled.

use std::sync::Arc;

use seamline_core::limits::{ROW_VERSIONS_SHOWN_MAX, VALUE_BYTES_MAX};
use seamline_core::{Hidden, Version, key, rank_of};
use seamline_device::*;

use crate::bench::*;

fn dot(writer: usize) -> Dot {
    let bytes = (writer as u128).to_le_bytes();
    Dot { writer: WriterId(std::array::from_fn(|index| bytes[index])), sequence: u64::MAX }
}

/// One version is shown, and as many as can be are named. The greatest that is hidden begins with `next`.
fn show(key: &str, value: &[u8], next: &[u8], unnamed: u64) -> Bench {
    let hidden =
        Hidden { dots: (1..ROW_VERSIONS_SHOWN_MAX).map(dot).collect(), unnamed, rank: rank_of(next) };
    let versions = vec![Version { dot: dot(0), value: value.to_vec().into() }];
    let row = Row { versions, hidden: Some(hidden.into()), ..Row::default() };
    let mut bench = Bench::online();
    bench.cut(&[], vec![(FIRST_SHAPE, vec![Arc::new((key.to_owned(), row))])]);
    bench
}

fn hidden(bench: &Bench, key: &str) -> Option<u64> {
    bench.replica.view().entry(home(), key).unwrap().map(|entry| entry.hidden())
}

#[test]
fn the_largest_value_replaces_every_version_that_is_named() {
    let mut bench = show("x", b"b", b"a", 0);
    bench.restart();
    assert_eq!(bench.replica.view().get(home(), "x").unwrap().unwrap(), "b");
    assert_eq!(hidden(&bench, "x"), Some(ROW_VERSIONS_SHOWN_MAX as u64 - 1));
    bench.commit(|tx| tx.put(home(), "x", vec![0; VALUE_BYTES_MAX])).unwrap();
    assert_eq!(hidden(&bench, "x"), Some(0));
}

#[test]
fn a_row_is_not_shown_as_removed_while_it_has_versions_that_no_removal_has_named() {
    let mut bench = show("x", b"b", b"a", 7);
    bench.commit(|tx| tx.remove(home(), "x")).unwrap();
    assert_eq!(bench.uploads()[0].1[0].replaces().len(), ROW_VERSIONS_SHOWN_MAX);
    assert_eq!(hidden(&bench, "x"), Some(7));
    assert_eq!(bench.replica.view().get(home(), "x"), Err(Error::Crowded("x".into())));
    bench.commit(|tx| tx.put(home(), "x", "mine")).unwrap();
    assert_eq!(bench.replica.view().get(home(), "x").unwrap().unwrap(), "mine");

    let mut bench = show(&key::of_member("set", "member"), b"", b"", 7);
    bench.commit(|tx| tx.remove_member(home(), "set", "member")).unwrap();
    assert_eq!(bench.replica.view().contains(home(), "set", "member"), Ok(true));
    assert_eq!(bench.replica.view().members(home(), "set").unwrap(), ["member"]);
}

#[test]
fn a_value_that_a_hidden_one_may_beat_is_not_given_as_the_winner() {
    let bench = show("x", &[b'1'; 40], &[b'1'; 40], 0);
    assert_eq!(bench.replica.view().get(home(), "x"), Err(Error::Crowded("x".into())));
    assert_eq!(bench.replica.view().get_json::<f64>(home(), "x"), Err(Error::Crowded("x".into())));
    assert_eq!(show("x", b"done", b"done", 0).replica.view().get(home(), "x").unwrap().unwrap(), "done");
}
