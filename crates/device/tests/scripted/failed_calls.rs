//! A call that fails for the disk leaves the till as it was.

use std::time::Duration;

use seamline_core::protocol::ToServer;
use seamline_core::rights::{Claim, Right, Want};
use seamline_core::{Op, codec};
use seamline_device::*;

use crate::bench::*;

type Call = fn(&mut Bench) -> Result<Committed<()>, Error>;

const HAND_BACKS: [Call; 2] =
    [|bench| bench.replica.hand_back(bench.now, home(), "cap"), |bench| bench.replica.end_shift(bench.now)];

fn held(bench: &Bench) -> u64 {
    bench.replica.holdings().iter().map(|holding| holding.units.len()).sum()
}

/// A till that keeps twelve caps by a forecast.
fn stocked() -> Bench {
    let mut bench = Bench::online();
    let forecast = Forecast { scope: home(), item: "cap".into(), expect: Expect::Units(12) };
    bench.replica.prepare(&[forecast]).unwrap();
    let top_up = bench.top_up();
    bench.fill(&top_up, 0..12);
    bench
}

/// Makes a call while writes succeed and syncs do not.
fn while_syncs_fail<T>(bench: &mut Bench, call: impl FnOnce(&mut Bench) -> T) -> T {
    bench.holds_syncs = true;
    bench.commit(|transaction| transaction.put(home(), "note", "x")).unwrap();
    bench.held_sync.take().unwrap();
    bench.replica.synced(bench.now, Err(SyncFailure::Witness("no room".into())));
    let outcome = call(bench);
    bench.holds_syncs = false;
    bench.idle_ms(1100);
    outcome
}

/// A sale that is refused offline takes all the units for a moment, and lets them go.
fn assert_still_stocked(bench: &mut Bench) {
    bench.go_offline();
    for _ in 0..2 {
        assert_eq!((held(bench), bench.sell("cap", 13)), (12, Err(Refusal::Offline)));
        bench.wait_ms(1100);
        assert_eq!(held(bench), 12, "the units have gone back");
        assert!(!bench.replica.is_ending_shift());
        bench.restart();
        bench.wait_ms(5000);
    }
    assert_eq!(bench.sell("cap", 12).map(|units| units.len()), Ok(12));
    bench.connect();
    assert!(!bench.top_ups().is_empty(), "the forecast is gone");
}

#[test]
fn a_hand_back_that_has_no_room_for_its_group_changes_nothing() {
    for hand_back in HAND_BACKS {
        let mut bench = stocked();
        bench.disk.0.borrow_mut().free_bytes = Some(100);
        assert_eq!(hand_back(&mut bench), Err(StorageError::Full.into()));
        bench.disk.0.borrow_mut().free_bytes = None;
        assert_still_stocked(&mut bench);
    }
}

#[test]
fn a_hand_back_while_syncs_fail_changes_nothing() {
    for hand_back in HAND_BACKS {
        let mut bench = stocked();
        assert!(matches!(while_syncs_fail(&mut bench, hand_back), Err(Error::Storage(_))));
        assert_still_stocked(&mut bench);
    }
}

#[test]
fn a_hand_back_of_several_groups_writes_all_or_none() {
    let units: Units = (0..100_000).step_by(2).map(|unit| unit << 20).collect();
    for hand_back in HAND_BACKS {
        let mut bench = Bench::online();
        bench.replica.hold(bench.now, Need::count(home(), "cap", 1), WAIT).unwrap();
        let claim = bench.claim();
        let right = Right { units: units.clone(), ..bench.right(&claim, 0..1) };
        bench.deliver(&right);
        let (before, bytes) = (bench.replica.committed_through(), codec::encoded_len(&units));
        bench.disk.0.borrow_mut().free_bytes = Some(bytes * 3 / 2);
        assert_eq!(hand_back(&mut bench), Err(StorageError::Full.into()));
        assert_eq!(bench.replica.committed_through(), before);

        bench.disk.0.borrow_mut().free_bytes = None;
        bench.restart();
        assert_eq!(held(&bench), units.len());
        assert!(hand_back(&mut bench).unwrap().number.0 > before.0 + 1);
        bench.poll();
        bench.cut_power();
        assert_eq!(held(&bench), 0);
    }
}

#[test]
fn a_hold_that_is_under_way_ends_only_with_a_hand_back_that_succeeds_which_takes_its_units_too() {
    for hand_back in HAND_BACKS {
        let mut bench = Bench::online();
        let first = bench.replica.hold(bench.now, Need::count(home(), "cap", 2), WAIT).unwrap();
        let claim = bench.claim();
        bench.grant(&claim, 0..2);
        bench.replica.release(first);
        let hold = bench.replica.hold(bench.now, Need::count(home(), "cap", 5), WAIT).unwrap();
        assert!(matches!(bench.claim(), Claim { want: Want::Count(3), .. }));

        bench.disk.0.borrow_mut().free_bytes = Some(100);
        assert_eq!(hand_back(&mut bench), Err(StorageError::Full.into()));
        bench.disk.0.borrow_mut().free_bytes = None;
        bench.idle_ms(100);
        assert_eq!(bench.replica.decision(hold), None);
        assert!(!bench.sent.iter().any(|message| matches!(message, ToServer::Cancel(..))));

        hand_back(&mut bench).unwrap();
        assert_eq!(bench.replica.latest_holdings(), []);
        bench.poll();
        assert!(matches!(bench.replica.decision(hold), Some(Err(_))));
        assert_eq!(bench.receipt().iter().filter(|edit| matches!(edit.op, Op::HandBack(_))).count(), 1);
    }
}

fn reserve_cap(bench: &mut Bench, name: &str, intent: Bytes) -> Result<Reservation, Error> {
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    let reserve = Reserve { name: name.into(), intent, lasts: Duration::from_secs(60) };
    let outcome = bench.replica.set_aside(bench.now, basket, reserve, |_, _| Ok(()));
    bench.replica.release(basket);
    bench.poll();
    outcome
}

#[test]
fn while_syncs_fail_a_reservation_is_neither_made_nor_ended() {
    let mut bench = stocked();
    let first = reserve_cap(&mut bench, "a", Bytes::new()).unwrap();
    while_syncs_fail(&mut bench, |bench| {
        assert!(matches!(reserve_cap(bench, "b", Bytes::new()), Err(Error::Storage(_))));
        assert!(matches!(bench.replica.cancel_reservation(bench.now, "a"), Err(Error::Storage(_))));
    });
    assert_eq!(bench.replica.reservations(bench.now), [first]);
}

#[test]
fn a_reservation_that_has_no_room_leaves_the_lost_one_of_its_name() {
    let mut bench = stocked();
    reserve_cap(&mut bench, "a", Bytes::new()).unwrap();
    let backup = bench.backup();
    bench.replica.spend_reserved(bench.now, "a", |_, _| Ok::<_, Error>(())).unwrap();
    bench.poll();
    bench.restore(backup);
    let shapes = bench.connect().shapes;
    let rights =
        shapes.iter().find(|it| it.shape.prefix == Right::prefix(bench.replica.holder())).unwrap().id;
    let hold = bench.replica.hold(bench.now, Need::count(home(), "cap", 1), WAIT).unwrap();
    let claim = bench.claim();
    let right = bench.right(&claim, 20..21);
    bench.cut(&[], vec![(rights, vec![register(&right.grant.right_key(), codec::encode(&right))])]);
    bench.replica.release(hold);

    bench.disk.0.borrow_mut().free_bytes = Some(1000);
    assert_eq!(reserve_cap(&mut bench, "a", vec![0; 2000].into()), Err(StorageError::Full.into()));
    assert_eq!(bench.replica.reservation(bench.now, "a"), Err(Error::ReservationLost("a".into())));
}
