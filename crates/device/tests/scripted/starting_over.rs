//! What a device says of its past, and what it offers again after a restore.

use seamline_core::protocol::ToDevice;
use seamline_core::{Dot, Incarnation};

use crate::bench::*;
use crate::lost_cuts::{cover_too_much, covered, deliver, hear_of_backup, receive_all};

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
    let dots = cover_too_much(&mut bench);
    hear_of_backup(&mut bench);
    bench.restart();
    bench.accept();
    assert_eq!((bench.past.last_kept.unwrap().sequence, bench.past.last_dropped), (100, None));
    hear_of_restore(&mut bench, 1);
    let offered = deliver(&mut bench);
    assert!(offered.len() < dots.len() && bench.past.last_kept.is_none());
    assert_eq!(bench.past.last_dropped.unwrap().sequence, offered[0].sequence - 1);
}

#[test]
fn during_a_recovery_it_delivers_all_that_it_has_and_counts_as_offline_until_its_first_cut() {
    let mut bench = Bench::online();
    let sale = covered(&mut bench, "sale", Vec::new());
    hear_of_restore(&mut bench, 1);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.receive(ToDevice::Recovering);
    let later = commit(&mut bench, "later");
    assert_eq!(receive_all(&mut bench), [sale, later]);
    bench.idle_ms(60_000);
    assert!(bench.is_connected() && bench.replica.is_offline(bench.now));
    assert_eq!(bench.replica.status(bench.now).waiting_for, Some(seamline_device::WaitingFor::Recovery));
    bench.cut(&[sale, later], Vec::new());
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
