//! A cut is shown only once a power cut cannot take it back.

use seamline_core::protocol::{Page, ToDevice};
use seamline_device::*;

use crate::bench::*;

fn news(bench: &mut Bench, key: &str, value: &'static str) {
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register(key, value)])]);
}

fn end_sync(bench: &mut Bench) {
    let witness = bench.held_sync.take().expect("a sync is under way");
    bench.sync(witness);
    bench.poll();
}

fn slow_gate() -> Bench {
    let mut bench = Bench::online();
    news(&mut bench, "ticket", "valid");
    bench.holds_syncs = true;
    bench
}

#[test]
fn a_refund_that_a_gate_has_shown_outlasts_a_power_cut() {
    let mut bench = Bench::online();
    news(&mut bench, "ticket", "valid");
    let scan = bench.commit(|tx| tx.put(home(), "scan", "in")).unwrap();
    bench.cut(&[scan], vec![(FIRST_SHAPE, vec![register("scan", "in"), register("ticket", "void")])]);
    assert_eq!(bench.shown(), ["scan=in", "ticket=void"]);
    for _ in 0..2 {
        bench.cut_power();
        assert_eq!(bench.shown(), ["scan=in", "ticket=void"]);
        assert_eq!(bench.replica.status(bench.now).outbox_groups, 0);
    }
}

#[test]
fn a_cut_and_the_answer_behind_it_wait_for_a_sync_that_began_after_it_came() {
    let mut bench = slow_gate();
    let read = Read { scope: root(), keys: vec!["far".into()], prefixes: Vec::new(), after: None };
    let request = bench.replica.request_read(bench.now, read).unwrap();
    bench.commit(|tx| tx.put(root(), "scan", "in")).unwrap();
    news(&mut bench, "ticket", "void");
    let page = Page { rows: Vec::new(), stopped_at: None, marks: Vec::new(), standing: None };
    bench.receive(ToDevice::Read(request, Ok(page)));
    for _ in 0..2 {
        assert_eq!(bench.shown(), ["ticket=valid"]);
        assert_eq!(bench.replica.take_reply(request), None);
        end_sync(&mut bench);
    }
    assert_eq!(bench.shown(), ["ticket=void"]);
    assert!(bench.replica.take_reply(request).is_some());
}

#[test]
fn cuts_share_a_sync_and_a_stage_between_them_stays_out_of_sight() {
    let mut bench = slow_gate();
    bench.commit(|tx| tx.put(root(), "scan", "in")).unwrap();
    news(&mut bench, "a", "1");
    news(&mut bench, "a", "2");
    bench.stage(true, vec![register("b", "3")]);
    news(&mut bench, "c", "4");
    end_sync(&mut bench);
    end_sync(&mut bench);
    assert_eq!(bench.shown(), ["a=2", "ticket=valid"]);
    bench.cut_power();
    assert_eq!(bench.shown(), ["a=2", "ticket=valid"]);
}

#[test]
fn a_cut_of_a_lost_session_never_shows_half_of_the_next_ones_catch_up() {
    let mut bench = slow_gate();
    news(&mut bench, "ticket", "void");
    bench.go_offline();
    bench.holds_syncs = false;
    end_sync(&mut bench);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.stage(true, vec![register("half", "of it")]);
    bench.restart();
    assert_eq!(bench.shown(), ["ticket=valid"]);
}

#[test]
fn a_cut_that_a_full_disk_cannot_apply_ends_the_session_and_is_not_shown() {
    let mut bench = slow_gate();
    news(&mut bench, "ticket", "void");
    bench.disk.0.borrow_mut().is_full = true;
    end_sync(&mut bench);
    assert_eq!((bench.shown(), bench.is_connected()), (vec!["ticket=valid".into()], false));
    bench.disk.0.borrow_mut().is_full = false;
    bench.holds_syncs = false;
    bench.connect();
    news(&mut bench, "ticket", "resold");
    bench.restart();
    assert_eq!(bench.shown(), ["ticket=resold"]);
}
