//! A detached read shows each of the device's own edits once, whichever of them the server's page has.

use seamline_core::protocol::{Page, Standing};
use seamline_device::*;

use crate::bench::*;

fn open(bench: &mut Bench) -> DetachedRows {
    let read = Read { scope: root(), keys: Vec::new(), prefixes: vec!["far/".into()], after: None };
    bench.replica.open_detached(&read).unwrap()
}

fn add(bench: &mut Bench, key: &str, amount: i64) -> Dot {
    let committed = bench.replica.commit(bench.now, |transaction| transaction.add(root(), key, amount));
    bench.poll();
    committed.unwrap().dot.unwrap()
}

pub fn page(counts: &[(&str, i64)], stopped_at: Option<&str>, mark: Dot) -> Page {
    let row = |&(key, count): &(&str, i64)| (key.to_owned(), Row { count, ..Row::default() }).into();
    let rows = counts.iter().map(row).collect();
    Page {
        rows,
        stopped_at: stopped_at.map(Into::into),
        marks: vec![mark],
        late: Default::default(),
        standing: None,
    }
}

fn counts(rows: &DetachedRows) -> Vec<i64> {
    rows.entries().iter().map(Entry::count).collect()
}

#[test]
fn own_edits_show_once_even_if_a_cut_empties_the_outbox_first() {
    let mut bench = Bench::online();
    let in_the_page = add(&mut bench, "far/a", 1);
    add(&mut bench, "far/a", 10);
    bench.restart();
    bench.connect();
    let mut rows = open(&mut bench);
    add(&mut bench, "elsewhere", 7);
    let during_the_read = add(&mut bench, "far/a", 100);
    bench.cut(&[during_the_read], Vec::new());
    rows.add_page(page(&[("far/a", 1)], None, in_the_page));
    assert_eq!(counts(&rows), [111]);

    add(&mut bench, "far/a", 1000);
    assert_eq!(counts(&rows), [1111]);
}

#[test]
fn each_page_has_its_own_marks() {
    let mut bench = Bench::online();
    let first = add(&mut bench, "far/a", 1);
    add(&mut bench, "far/a", 10);
    let last = add(&mut bench, "far/b", 100);
    let mut rows = open(&mut bench);
    rows.add_page(page(&[("far/a", 1)], Some("far/a"), first));
    assert_eq!(counts(&rows), [11]);
    rows.add_page(page(&[("far/b", 100)], None, last));
    assert_eq!(counts(&rows), [11, 100]);
}

/// The next greeting does not name a run that has left the outbox, so the page has no mark for it.
#[test]
fn an_earlier_runs_edit_shows_once_if_the_device_reconnects_during_the_read() {
    let mut bench = Bench::online();
    let earlier = add(&mut bench, "far/a", 100);
    bench.restart();
    bench.connect();
    let current = add(&mut bench, "elsewhere", 1);
    let mut rows = open(&mut bench);
    bench.cut(&[earlier], Vec::new());
    bench.go_offline();
    bench.connect();
    rows.add_page(page(&[("far/a", 100)], None, current));
    assert_eq!(counts(&rows), [100]);
}

/// The second page is of the first one's cut, although a later cut has meanwhile covered the group.
#[test]
fn the_pages_of_a_held_cut_have_just_the_groups_from_before_the_read() {
    let mut bench = Bench::online();
    let in_the_cut = add(&mut bench, "elsewhere", 1);
    let both = |amount| {
        move |tx: &mut Transaction<'_>| {
            ["far/a", "far/b"].iter().try_for_each(|key| tx.add(root(), key, amount))
        }
    };
    let before = bench.commit(both(1)).unwrap();
    let mut rows = open(&mut bench);
    let standing = Some(Standing { since: 1, at: bookmark().position });
    rows.add_page(Page { standing, ..page(&[], Some("far/a"), in_the_cut) });
    let mut entries = rows.take_last_page();

    bench.commit(both(10)).unwrap();
    bench.cut(&[before], Vec::new());
    bench.go_offline();
    bench.connect();
    rows.add_page(Page {
        rows: Vec::new(),
        stopped_at: None,
        marks: Vec::new(),
        late: Default::default(),
        standing,
    });
    entries.extend(rows.take_last_page());
    assert!(rows.is_one_state());
    assert_eq!(Vec::from_iter(entries.iter().map(Entry::count)), [1, 1]);
}

/// Another copy of the device has brought the second group late, and had lost the first.
#[test]
fn a_late_group_shows_once_on_every_page_and_so_does_one_that_it_skipped() {
    let mut bench = Bench::online();
    let [_, late] = [1, 10].map(|amount| {
        bench.commit(|tx| ["far/a", "far/b"].iter().try_for_each(|key| tx.add(root(), key, amount))).unwrap()
    });
    let mut rows = open(&mut bench);
    let (standing, mark) =
        (Some(Standing { since: 1, at: bookmark().position }), Dot { sequence: 0, ..late });
    rows.add_page(Page { standing, late: [late].into(), ..page(&[("far/a", 10)], Some("far/a"), mark) });
    rows.add_page(Page { standing, marks: Vec::new(), ..page(&[("far/b", 10)], None, mark) });
    assert_eq!(counts(&rows), [11, 11]);
}
