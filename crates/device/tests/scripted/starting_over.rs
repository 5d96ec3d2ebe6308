//! What a device says of its past, and what it offers again after a restore.

use seamline_core::protocol::{Page, ToDevice, ToServer};
use seamline_core::{Dot, Incarnation};

use crate::bench::*;
use crate::lost_cuts::{cover_too_much, covered, cramp, deliver, receive_all};

fn hear_of_restore(bench: &mut Bench, incarnation: u32) {
    let mut restored = setup(7, 0, None, bench.now).topology;
    restored.incarnation = Incarnation(incarnation);
    bench.receive(ToDevice::Topology(restored));
}

fn commit(bench: &mut Bench, key: &str) -> Dot {
    bench.commit(|tx| tx.put(home(), key, "")).unwrap()
}

#[test]
fn covered_groups_are_offered_again_after_each_restore() {
    let mut bench = Bench::online();
    let dots = [covered(&mut bench, "old", Vec::new()), commit(&mut bench, "new")];
    for incarnation in [1, 2] {
        hear_of_restore(&mut bench, incarnation);
        assert_eq!(deliver(&mut bench), dots);
        bench.cut(&dots[1..], Vec::new());
    }
}

#[test]
fn going_back_gives_up_just_what_cuts_had_covered_before_the_first_restore() {
    let mut bench = Bench::online();
    covered(&mut bench, "old", Vec::new());
    let unsent = commit(&mut bench, "unsent");
    hear_of_restore(&mut bench, 1);
    bench.accept();
    hear_of_restore(&mut bench, 2);
    bench.restart();
    bench.accept();
    assert_eq!(bench.past.requeued_from, Some(Incarnation::FIRST));
    bench.receive(ToDevice::GoBack);
    assert_eq!(deliver(&mut bench), [unsent]);
    assert_eq!(bench.past, Default::default());
}

#[test]
fn going_back_keeps_what_the_backup_has_and_never_offers_the_rest() {
    let mut bench = Bench::online();
    let backed_up = covered(&mut bench, "backed up", Vec::new());
    bench.restart();
    bench.accept();
    let last = bench.past.last_kept.unwrap();
    bench.receive(ToDevice::Welcome);
    let given_up = ["one", "two", "three"].map(|key| covered(&mut bench, key, Vec::new()));
    let unsent = commit(&mut bench, "unsent");
    hear_of_restore(&mut bench, 1);
    bench.accept();
    bench.receive(ToDevice::GoBackTo(last));
    assert_eq!(deliver(&mut bench), [unsent]);
    bench.cut(&[unsent], Vec::new());

    hear_of_restore(&mut bench, 2);
    bench.restart();
    assert_eq!(deliver(&mut bench), [backed_up, unsent], "{given_up:?} were given up");
}

#[test]
fn no_server_can_have_a_device_go_back_that_has_only_lost_a_cut() {
    let mut bench = Bench::online();
    let dot = covered(&mut bench, "old", Vec::new());
    crate::lost_cuts::lose_cut(&mut bench);
    bench.accept();
    bench.receive(ToDevice::GoBack);
    bench.receive(ToDevice::Welcome);
    assert_eq!(receive_all(&mut bench), [dot]);
}

#[test]
fn a_greeting_names_the_last_group_before_the_outbox_whether_it_is_kept_or_dropped() {
    let mut bench = Bench::online();
    cramp(&mut bench);
    let dots = cover_too_much(&mut bench);
    bench.restart();
    bench.accept();
    assert_eq!((bench.past.last_kept.unwrap().sequence, bench.past.last_dropped), (100, None));
    hear_of_restore(&mut bench, 1);
    let offered = deliver(&mut bench);
    assert!(offered.len() < dots.len() && bench.past.last_kept.is_none());
    assert_eq!(bench.past.last_dropped.unwrap().sequence, offered[0].sequence - 1);
}

fn hear_of_lost_cut(bench: &mut Bench) {
    bench.go_offline();
    bench.accept();
    bench.receive(ToDevice::StartOver(bench.replica.topology().clone()));
}

/// Its outbox has a group, one that rests on the row `sale`, and another. The first has been offered again.
fn with_a_refund_held() -> (Bench, [Dot; 3]) {
    let mut bench = Bench::online();
    let first = commit(&mut bench, "first");
    let refund = bench.commit(|tx| tx.rest_on(home(), "sale").and(tx.put(home(), "refund", ""))).unwrap();
    let dots = [first, refund, commit(&mut bench, "last")];
    assert_eq!(receive_all(&mut bench), dots);
    bench.cut(&dots[2..], Vec::new());
    hear_of_lost_cut(&mut bench);
    bench.restart();
    assert_eq!(deliver(&mut bench), [first]);
    (bench, dots)
}

fn answer_read(bench: &mut Bench, keys: &[&str]) {
    let is_read = |message: &mut ToServer| matches!(message, ToServer::Read(..));
    let Some(ToServer::Read(id, read)) = bench.sent.extract_if(.., is_read).last() else { return };
    assert_eq!(read.keys, ["sale"]);
    let rows = keys.iter().map(|key| register(key, "")).collect();
    let page = Page { rows, stopped_at: None, marks: Vec::new(), late: Default::default(), standing: None };
    bench.receive(ToDevice::Read(id, Ok(page)));
}

#[test]
fn a_group_is_offered_again_only_once_its_server_has_the_row_that_it_rests_on() {
    let (mut bench, dots) = with_a_refund_held();
    answer_read(&mut bench, &[]);
    bench.idle_ms(1000);
    assert_eq!(bench.uploads(), []);
    answer_read(&mut bench, &["sale"]);
    assert_eq!(receive_all(&mut bench), dots[1..]);
}

#[test]
fn or_once_that_row_has_stayed_away_for_twenty_seconds() {
    let (mut bench, dots) = with_a_refund_held();
    for _ in 0..19 {
        answer_read(&mut bench, &[]);
        bench.idle_ms(1000);
    }
    assert_eq!(bench.uploads(), []);
    bench.idle_ms(1200);
    assert_eq!(receive_all(&mut bench), dots[1..]);
}

#[test]
fn it_does_not_wait_for_a_row_of_its_own() {
    let mut bench = Bench::online();
    let sale = covered(&mut bench, "sale", Vec::new());
    let refund = bench.commit(|tx| tx.rest_on(home(), "sale").and(tx.put(home(), "refund", ""))).unwrap();
    hear_of_lost_cut(&mut bench);
    assert_eq!(deliver(&mut bench), [sale, refund]);
}

#[test]
fn it_waits_also_if_too_much_is_offered_again_for_a_cut_to_be_shown() {
    let mut bench = Bench::online();
    let refund = bench.commit(|tx| tx.rest_on(home(), "sale").and(tx.put(home(), "refund", ""))).unwrap();
    bench.receipt();
    let later = [cover_too_much(&mut bench), cover_too_much(&mut bench)].concat();
    hear_of_lost_cut(&mut bench);
    assert_eq!(deliver(&mut bench), []);
    answer_read(&mut bench, &["sale"]);
    assert_eq!(receive_all(&mut bench), [vec![refund], later].concat());
}

#[test]
fn the_time_that_earlier_groups_take_to_upload_does_not_count_as_waiting() {
    let mut bench = Bench::online();
    let earlier = Vec::from_iter((0..30).map(|number| commit(&mut bench, &number.to_string())));
    let refund = bench.commit(|tx| tx.rest_on(home(), "sale").and(tx.put(home(), "refund", ""))).unwrap();
    hear_of_lost_cut(&mut bench);
    bench.connect();
    for dot in earlier {
        answer_read(&mut bench, &[]);
        bench.idle_ms(900);
        bench.receive(ToDevice::Receipt(dot));
    }
    assert!(bench.uploads().iter().all(|(dot, _)| *dot != refund));
    answer_read(&mut bench, &["sale"]);
    assert_eq!(receive_all(&mut bench), [refund]);
}

#[test]
fn during_a_recovery_it_delivers_all_that_it_has_and_counts_as_offline_until_its_first_cut() {
    let mut bench = Bench::online();
    let refund = bench.commit(|tx| tx.rest_on(home(), "sale").and(tx.put(home(), "refund", ""))).unwrap();
    hear_of_restore(&mut bench, 1);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.receive(ToDevice::Recovering);
    let later = commit(&mut bench, "later");
    assert_eq!(receive_all(&mut bench), [refund, later]);
    bench.idle_ms(60_000);
    assert!(bench.is_connected() && bench.replica.is_offline(bench.now));
    assert_eq!(bench.replica.status(bench.now).waiting_for, Some(seamline_device::WaitingFor::Recovery));
    bench.cut(&[refund, later], Vec::new());
    assert!(!bench.replica.is_offline(bench.now));
}

#[test]
fn an_offline_device_gives_up_kept_groups_when_its_disk_fills() {
    let mut bench = Bench::online();
    cover_too_much(&mut bench);
    bench.go_offline();
    bench.disk.0.borrow_mut().room_bytes = Some(1 << 20);
    bench.wait_ms(5000);
    assert!(bench.disk.0.borrow().written.values().map(Vec::len).sum::<usize>() < 5 << 20);
}
