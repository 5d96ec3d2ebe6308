//! A cut is shown only once a power cut cannot take it back.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::protocol::{Page, ToDevice};
use seamline_device::*;

use crate::bench::*;

fn news(bench: &mut Bench, key: &str, value: &'static str) {
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register(key, value)])]);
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

/// Its record is then not noted as saved. So damage to it passes for a tear, and an open with no witness leaves it out.
#[test]
fn a_cut_is_not_shown_while_the_witness_fails() {
    for is_mended in [false, true] {
        let mut bench = slow_gate();
        news(&mut bench, "ticket", "void");
        for _ in 0..2 {
            bench.held_sync.take().expect("a sync is under way");
            bench.replica.synced(bench.now, Err(SyncFailure::Witness("worn out".into())));
            bench.idle_ms(1100);
        }
        assert_eq!(bench.replica.status(bench.now).waiting_for, Some(WaitingFor::Disk));
        if is_mended {
            bench.end_sync();
            assert_eq!(bench.shown(), ["ticket=void"]);
        }
        let shown = bench.shown();
        bench.holds_syncs = false;
        bench.cut_power();
        assert_eq!(bench.shown(), shown, "the view goes back");
    }
}

#[test]
fn a_cut_and_the_answer_behind_it_wait_for_a_sync_that_began_after_it_came() {
    let mut bench = slow_gate();
    let read = Read { scope: root(), keys: vec!["far".into()], prefixes: Vec::new(), after: None };
    let request = bench.replica.request_read(bench.now, read).unwrap();
    bench.commit(|tx| tx.put(root(), "scan", "in")).unwrap();
    news(&mut bench, "ticket", "void");
    let page = Page {
        rows: Vec::new(),
        stopped_at: None,
        marks: Vec::new(),
        late: Default::default(),
        standing: None,
    };
    bench.receive(ToDevice::Read(request, Ok(page)));
    for _ in 0..2 {
        assert_eq!(bench.shown(), ["ticket=valid"]);
        assert_eq!(bench.replica.take_reply(request), None);
        bench.end_sync();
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
    bench.end_sync();
    news(&mut bench, "c", "4");
    bench.end_sync();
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
    bench.end_sync();
    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.stage(true, vec![register("half", "of it")]);
    assert_eq!(bench.shown(), ["ticket=void"]);
    bench.restart();
    assert_eq!(bench.shown(), ["ticket=void"]);
}

#[test]
fn a_cut_that_a_full_disk_cannot_apply_ends_the_session_and_is_not_shown() {
    let mut bench = slow_gate();
    bench.disk.0.borrow_mut().is_full = true;
    news(&mut bench, "ticket", "void");
    assert_eq!((bench.shown(), bench.is_connected()), (vec!["ticket=valid".into()], false));
    bench.disk.0.borrow_mut().is_full = false;
    bench.holds_syncs = false;
    bench.connect();
    news(&mut bench, "ticket", "resold");
    bench.restart();
    assert_eq!(bench.shown(), ["ticket=resold"]);
}

/// Each state has one number in both rows. Some come as a stage and a cut, and anything may happen in between.
#[test]
fn no_order_of_cuts_syncs_and_faults_takes_a_view_back_or_shows_half_of_one() {
    for seed in 0..200 {
        let (mut bench, mut random) = (Bench::online(), ChaCha8Rng::seed_from_u64(seed));
        let row = |key, state: u32| register(key, format!("{state:03}"));
        bench.cut(&[], vec![(FIRST_SHAPE, vec![row("a", 0), row("b", 0)])]);
        bench.holds_syncs = true;
        let (mut shown, mut staged) = (bench.shown(), None);
        for state in 1..60 {
            match random.random_range(0..12) {
                0..=3 => {
                    let both = || vec![row("a", state), row("b", state)];
                    let rows = staged.take().map_or_else(both, |state| vec![row("b", state)]);
                    bench.cut(&[], vec![(FIRST_SHAPE, rows)]);
                }
                4 if staged.is_none() => {
                    bench.stage(random.random(), vec![row("a", state)]);
                    staged = Some(state);
                }
                5..=8 if bench.held_sync.is_some() => bench.end_sync(),
                9 => drop(bench.commit(|tx| tx.add(root(), "scans", 1))),
                10 | 11 => {
                    match random.random_range(0..3) {
                        0 => bench.go_offline(),
                        1 => bench.restart(),
                        _ => bench.cut_power(),
                    }
                    if bench.held_sync.is_some() {
                        bench.end_sync();
                    }
                    bench.accept();
                    bench.receive(ToDevice::Welcome);
                    staged = None;
                }
                _ => {}
            }
            let now = bench.shown();
            assert!(now.len() == 2 && now[0][1..] == now[1][1..], "seed {seed} shows {now:?}");
            assert!(now >= shown, "seed {seed} goes from {shown:?} to {now:?}");
            shown = now;
        }
    }
}
