//! Units that are set aside for one customer.

use std::time::Duration;

use seamline_core::Op;
use seamline_core::rights::Right;
use seamline_device::*;

use crate::bench::*;

const LASTS_MS: u64 = 60_000;

fn set_aside(bench: &mut Bench, basket: BasketId, name: &str) -> Result<Reservation, Error> {
    let reserve = Reserve { name: name.into(), intent: Bytes::new(), lasts: Duration::from_millis(LASTS_MS) };
    let outcome = bench.replica.set_aside(bench.now, basket, reserve, |_, _| Ok(()));
    bench.replica.release(basket);
    bench.poll();
    outcome
}

fn reserve_cap(bench: &mut Bench, name: &str) -> Result<Reservation, Error> {
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    set_aside(bench, basket, name)
}

fn spend(bench: &mut Bench, name: &str) -> Result<Vec<u64>, Error> {
    let outcome =
        bench.replica.spend_reserved(bench.now, name, |_, it| Ok(it.spends[0][0].units.iter().collect()));
    bench.poll();
    outcome.map(|committed| committed.value)
}

fn handed_back(bench: &mut Bench) -> Vec<u64> {
    let units = |op| if let Op::HandBack(units) = op { units.iter().collect() } else { Vec::new() };
    bench.receipt().into_iter().flat_map(|edit| units(edit.op)).collect()
}

#[test]
fn a_reservation_takes_one_sync_with_a_witness_and_outlives_a_power_cut() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 10..12);
    bench.go_offline();
    bench.holds_syncs = true;
    reserve_cap(&mut bench, "a").unwrap();
    let sync = bench.replica.reservations_sync();
    assert_eq!(bench.replica.check_reservations_saved(sync), None);
    assert!(matches!(bench.held_sync, Some(Some(_))));
    bench.end_sync();
    assert_eq!((bench.replica.check_reservations_saved(sync), bench.held_sync), (Some(Ok(())), None));

    bench.holds_syncs = false;
    bench.cut_power();
    bench.go_offline();
    assert_eq!(bench.replica.holdings()[0].units, Units::from(11..12));
    assert_eq!((bench.sell("cap", 1), bench.sell("cap", 1)), (Ok(vec![11]), Err(Refusal::Offline)));
    assert_eq!(spend(&mut bench, "a"), Ok(vec![10]));
    bench.cut_power();
    assert_eq!(spend(&mut bench, "a"), Err(Error::NoReservation("a".into())));
}

#[test]
fn neither_a_recall_nor_a_restart_nor_the_end_of_a_shift_takes_a_reserved_unit() {
    let mut bench = Bench::online();
    let right = bench.stock_up("cap", 10..13);
    reserve_cap(&mut bench, "a").unwrap();
    bench.deliver(&Right { recalled: true, ..right });
    bench.restart();
    bench.connect();
    bench.replica.end_shift(bench.now).unwrap();
    bench.poll();
    assert!(!handed_back(&mut bench).contains(&10));
    assert_eq!(bench.replica.holdings(), []);
    assert_eq!(spend(&mut bench, "a"), Ok(vec![10]));
}

#[test]
fn what_was_claimed_for_a_reservation_goes_back_as_it_expires_by_either_clock() {
    for is_asleep in [false, true] {
        let mut bench = Bench::online();
        let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
        let claim = bench.claim();
        bench.grant(&claim, 5..6);
        let expires = Duration::from_millis(set_aside(&mut bench, basket, "a").unwrap().expires_ms);
        bench.idle_ms(LASTS_MS / 2);
        assert_eq!(handed_back(&mut bench), [0; 0]);
        if is_asleep {
            bench.replica.set_wall_clock(bench.now, expires);
        } else {
            bench.replica.set_wall_clock(bench.now, Duration::ZERO);
            bench.idle_ms(LASTS_MS / 2);
        }
        assert_eq!(spend(&mut bench, "a"), Err(Error::NoReservation("a".into())));
        assert_eq!(handed_back(&mut bench), [5]);
    }
}

#[test]
fn a_restored_copy_does_not_confirm_a_reservation_again() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 10..11);
    reserve_cap(&mut bench, "a").unwrap();
    let backup = bench.backup();
    assert_eq!(spend(&mut bench, "a"), Ok(vec![10]));
    bench.restore(backup);
    assert_eq!(spend(&mut bench, "a"), Err(Error::ReservationLost("a".into())));
    assert_eq!(bench.replica.reservations(bench.now), []);
}

#[test]
fn on_a_full_disk_a_reservation_is_neither_made_nor_ended() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 10..12);
    reserve_cap(&mut bench, "a").unwrap();
    bench.disk.0.borrow_mut().is_full = true;
    assert!(matches!(reserve_cap(&mut bench, "b"), Err(Error::Storage(_))));
    assert!(matches!(spend(&mut bench, "a"), Err(Error::Storage(_))));
    assert!(matches!(bench.replica.cancel_reservation(bench.now, "a"), Err(Error::Storage(_))));
    bench.disk.0.borrow_mut().is_full = false;
    assert_eq!((bench.sell("cap", 1), spend(&mut bench, "a")), (Ok(vec![11]), Ok(vec![10])));
}

#[test]
fn a_backup_that_lacks_a_reservation_or_its_cancellation_is_a_copy() {
    for lacks_only_the_cancellation in [false, true] {
        let mut bench = Bench::online();
        bench.stock_up("cap", 10..12);
        bench.go_offline();
        let mut backup = bench.backup();
        reserve_cap(&mut bench, "a").unwrap();
        if lacks_only_the_cancellation {
            backup = bench.backup();
            bench.replica.cancel_reservation(bench.now, "a").unwrap();
            bench.poll();
        }
        bench.restore(backup);
        assert!(bench.replica.status(bench.now).restored);
    }
}
