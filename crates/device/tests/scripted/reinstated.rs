//! A till that is reinstated, and whose rights an operator may have released meanwhile.

use std::time::Duration;

use seamline_core::protocol::{Bar, ReadError, ToDevice, ToServer};
use seamline_core::receipts::Shortfall;
use seamline_core::{Dot, ServerId, WriterId};
use seamline_device::*;

use crate::bench::*;

/// A till with two caps, one of them reserved, that has heard of its reinstatement and has had no cut since.
fn reinstated() -> Bench {
    let mut bench = Bench::online();
    bench.stock_up("cap", 10..12);
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    let reserve = Reserve { name: "a".into(), intent: Bytes::new(), lasts: Duration::from_secs(3600) };
    bench.replica.set_aside(bench.now, basket, reserve, |_, _| Ok::<_, Error>(())).unwrap();
    let mut topology = bench.replica.topology().clone();
    for answer in [ToDevice::Barred(Bar::Revoked), ToDevice::Welcome] {
        bench.go_offline();
        bench.accept();
        topology.version += 1;
        topology.revoked = &topology.revoked ^ &[bench.replica.identity().device].into();
        bench.receive(ToDevice::Topology(topology.clone()));
        bench.receive(answer);
    }
    assert_eq!(bench.replica.bar(), None);
    bench
}

/// Answers its request for a cut with every release.
fn answer_census(bench: &mut Bench, is_whole: bool) {
    let asked = |sent: &ToServer| if let ToServer::HearAll(id, _) = sent { Some(*id) } else { None };
    let id = bench.sent.iter().rev().find_map(asked).expect("it asks");
    let page = crate::detached::page(&[], None, Dot { writer: WriterId([0; 10]), sequence: 0 });
    let doubt = ReadError::Unheard(Shortfall::Silent(vec![ServerId(2), ServerId(3)]));
    bench.receive(ToDevice::Read(id, if is_whole { Ok(page) } else { Err(doubt) }));
}

fn spend_reserved(bench: &mut Bench) -> Result<(), Error> {
    bench.replica.spend_reserved(bench.now, "a", |_, _| Ok(())).map(drop)
}

#[test]
fn it_sells_nothing_that_it_held_until_it_has_had_a_cut_also_after_a_power_cut() {
    for loses_power in [false, true] {
        let mut bench = reinstated();
        if loses_power {
            bench.cut_power();
        }
        bench.go_offline();
        assert_eq!(bench.sell("cap", 1), Err(Refusal::Offline));
        assert_eq!(spend_reserved(&mut bench), Err(Error::Barred(Bar::Revoked)));

        bench.connect();
        answer_census(&mut bench, true);
        bench.cut_power();
        bench.go_offline();
        assert_eq!((bench.sell("cap", 1), spend_reserved(&mut bench)), (Ok(vec![11]), Ok(())));
    }
}

#[test]
fn a_cut_that_may_lack_a_release_does_not_end_its_doubt() {
    let mut bench = reinstated();
    bench.cut(&[], Vec::new());
    assert_eq!(spend_reserved(&mut bench), Err(Error::Barred(Bar::Revoked)));
    answer_census(&mut bench, false);
    assert_eq!(spend_reserved(&mut bench), Err(Error::Barred(Bar::Revoked)));
    bench.idle_ms(1100);
    answer_census(&mut bench, true);
    assert_eq!(spend_reserved(&mut bench), Ok(()));
}

#[test]
fn a_customer_who_waits_for_that_cut_gets_what_it_still_holds() {
    let mut bench = reinstated();
    let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
    assert_eq!(bench.replica.decision(basket), None);
    bench.cut(&[], Vec::new());
    answer_census(&mut bench, true);
    assert_eq!(bench.confirm(basket), Ok(vec![11]));
}

#[test]
fn a_pending_sale_that_had_its_units_waits_for_that_cut() {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..1);
    let pending =
        Pending { key: "p".into(), needs: vec![Need::count(home(), "cap", 1)], intent: Bytes::new() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    assert!(bench.replica.can_settle());
    for answer in [ToDevice::Barred(Bar::Revoked), ToDevice::Welcome] {
        bench.go_offline();
        bench.accept();
        bench.receive(answer);
    }
    assert!(!bench.replica.can_settle(), "it would fail, and at the third try be declined as unwritable");
    bench.cut(&[], Vec::new());
    answer_census(&mut bench, true);
    let settled = bench.replica.settle(bench.now, |_, _, answer| Ok::<_, Error>(answer)).unwrap();
    assert!(settled.value.is_ok());
}
