//! Refusing a crowd by a lease.

use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Item, Lease, LeaseAsk, LeasedStock, Lent, SeatMap, Shortage};
use seamline_core::{Units, codec};
use seamline_device::*;
use seamline_escrow::Availability;

use crate::bench::*;

const SOLD_FOR: Duration = Duration::from_millis(40);

fn any(count: u64) -> Need {
    Need::count(root(), "final", count)
}

fn seat(label: &str) -> Need {
    Need::seats(root(), "final", [label])
}

/// Of the seats A, B and C. Those that are neither `free` nor `held` are sold.
fn stock(free: &[u64], held: &[u64]) -> Option<LeasedStock> {
    let [free, held] = [free, held].map(|units| Units::from_iter(units.iter().copied()));
    let open = Lent { count: held.len(), seats: held };
    let item = Item { stock: 3, next_unit: 3, seated: true, free, open, ..Item::default() };
    let seat_map = Some(SeatMap(vec![["A", "B", "C"].map(String::from).to_vec()]));
    Some(LeasedStock { availability: codec::encode(&Availability::of(&item)).into(), seat_map })
}

impl Bench {
    fn asks(&mut self) -> Vec<LeaseAsk> {
        self.poll();
        let asks = self.sent.extract_if(.., |message| matches!(message, ToServer::AskLease(_)));
        asks.filter_map(|message| if let ToServer::AskLease(ask) = message { Some(ask) } else { None })
            .collect()
    }

    fn refuse_at_server(&mut self, customers: usize) {
        for _ in 0..customers {
            let basket = self.reserve(&[any(1)]);
            let claim = self.claim();
            self.receive(ToDevice::Refused(vec![(claim.id, Refusal::SoldOut)]));
            self.replica.release(basket);
        }
    }

    /// A web shop that has just asked for a lease.
    fn with_crowd() -> (Self, LeaseAsk) {
        let mut bench = Self::online();
        bench.replica.expect_crowds();
        bench.idle_ms(100);
        bench.refuse_at_server(8);
        let [ask] = bench.asks().try_into().unwrap();
        (bench, ask)
    }

    fn with_lease(stock: Option<LeasedStock>) -> Self {
        let (mut bench, ask) = Self::with_crowd();
        bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock }));
        bench
    }

    /// A customer's refusal, or none if that customer's claim was sent.
    fn answer_to(&mut self, need: Need) -> Option<Refusal> {
        let basket = self.reserve(&[need]);
        let refusal = self.replica.decision(basket).map(|decision| decision.unwrap_err().reason);
        assert_eq!(self.claims().len(), usize::from(refusal.is_none()));
        self.replica.release(basket);
        refusal
    }
}

#[test]
fn only_a_device_that_expects_crowds_asks_for_a_lease_and_only_once_it_has_one() {
    for (expects_crowds, customers) in [(false, 100), (true, 7)] {
        let mut bench = Bench::online();
        if expects_crowds {
            bench.replica.expect_crowds();
        }
        bench.idle_ms(100);
        bench.refuse_at_server(customers);
        assert_eq!(bench.asks(), []);
    }
}

#[test]
fn a_lease_refuses_as_the_seam_would_with_no_claim_and_no_write() {
    let mut bench = Bench::with_lease(stock(&[0], &[1]));
    let writes = bench.disk.0.borrow().writes;
    assert_eq!(bench.answer_to(seat("B")), Some(Refusal::NoneNow));
    assert_eq!(bench.answer_to(seat("C")), Some(Refusal::SeatTaken));
    assert_eq!(bench.answer_to(any(2)), Some(Refusal::NoneNow));
    assert_eq!(bench.disk.0.borrow().writes, writes);
    assert_eq!(bench.answer_to(seat("Z")), None, "only the seam knows that there is no such seat");
    assert_eq!(Bench::with_lease(stock(&[], &[])).answer_to(any(1)), Some(Refusal::SoldOut));
    assert_eq!(Bench::with_lease(None).answer_to(any(1)), None);
}

#[test]
fn one_free_seat_lets_one_claim_through() {
    let mut bench = Bench::with_lease(stock(&[0], &[]));
    assert_eq!([any(1), any(1)].map(|need| bench.answer_to(need)), [None, Some(Refusal::NoneNow)]);
}

#[test]
fn a_claim_that_was_not_allowed_stands_in_nobodys_way() {
    let mut bench = Bench::with_lease(stock(&[0, 1], &[]));
    bench.reserve(&[any(2)]);
    let claim = bench.claim();
    bench.receive(ToDevice::Refused(vec![(claim.id, Refusal::HoldsTooMany)]));
    assert_eq!(bench.answer_to(any(1)), None);
}

#[test]
fn sold_counts_from_the_request_and_not_from_its_answer() {
    let (mut bench, ask) = Bench::with_crowd();
    bench.wait_ms(39);
    bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock: stock(&[], &[1]) }));
    assert_eq!(bench.answer_to(seat("A")), Some(Refusal::SeatTaken));
    bench.wait_ms(1);
    assert_eq!([seat("A"), seat("B")].map(|need| bench.answer_to(need)), [None, Some(Refusal::NoneNow)]);
    bench.wait_ms(210);
    assert_eq!(bench.answer_to(seat("B")), None);
}

#[test]
fn a_lease_that_comes_late_stems_a_flood_with_none_now_until_it_is_two_seconds_old() {
    let (mut bench, ask) = Bench::with_crowd();
    bench.wait_ms(300);
    bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock: stock(&[], &[]) }));
    let claims = (0..1000).take_while(|_| bench.answer_to(any(1)).is_none()).count();
    assert_eq!(claims, 64);
    assert_eq!(bench.asks().len(), 1, "it is renewed meanwhile");
    for _ in 0..17 {
        assert_eq!(bench.replica.refuse_by_lease(bench.now, &[any(1)]).unwrap().reason, Refusal::NoneNow);
        bench.idle_ms(100);
    }
    assert_eq!(bench.replica.refuse_by_lease(bench.now, &[any(1)]), None);
}

#[test]
fn a_trickle_of_customers_at_a_prompt_server_goes_on_claiming_although_each_finds_the_lease_lapsed() {
    let mut bench = Bench::with_lease(stock(&[], &[]));
    for _ in 0..100 {
        bench.idle_ms(200);
        bench.refuse_at_server(1);
        let [ask] = bench.asks().try_into().unwrap();
        bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock: stock(&[], &[]) }));
    }
}

#[test]
fn a_lease_ends_with_its_routers_with_its_connection_and_after_a_sleep() {
    let endings: [fn(&mut Bench); 3] = [
        |bench| {
            bench.receive(ToDevice::EndLeases(7));
            assert_eq!(bench.sent.pop(), Some(ToServer::LeasesEnded(7)));
        },
        |bench| {
            bench.replica.disconnected(bench.now, bench.connection, "reset");
            assert_eq!(bench.replica.refuse_by_lease(bench.now, &[any(1)]), None);
            bench.closed.insert(bench.connection);
            bench.connect();
        },
        |bench| bench.replica.set_wall_clock(bench.now, bench.now.0 + Duration::from_secs(1)),
    ];
    for end in endings {
        let mut bench = Bench::with_lease(stock(&[], &[]));
        assert_eq!(bench.answer_to(any(1)), Some(Refusal::SoldOut));
        end(&mut bench);
        assert_eq!(bench.answer_to(any(1)), None);
    }
}

#[test]
fn a_lease_that_was_asked_for_before_an_end_is_worth_nothing() {
    let (mut bench, ask) = Bench::with_crowd();
    bench.receive(ToDevice::EndLeases(1));
    bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock: stock(&[], &[]) }));
    assert_eq!(bench.answer_to(any(1)), None);
}

#[test]
fn no_lease_refuses_a_hold_or_declines_a_pending_sale() {
    let mut bench = Bench::with_lease(stock(&[], &[]));
    bench.replica.hold(bench.now, any(1), WAIT).unwrap();
    assert!(bench.claim().for_later);
    let pending = Pending { key: "sale/1".into(), needs: vec![any(1)], intent: Default::default() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    assert!(bench.claim().is_pending && !bench.replica.can_settle());
    assert_eq!(bench.answer_to(any(1)), Some(Refusal::SoldOut));
}

#[test]
fn the_devices_own_units_count_and_so_do_those_that_it_has_just_handed_back() {
    let (mut bench, ask) = Bench::with_crowd();
    let first = bench.reserve(&[any(1)]);
    let claim = bench.claim();
    bench.grant(&claim, 0..1);
    bench.receive(ToDevice::Lease(Lease { id: ask.id, sold_for: SOLD_FOR, stock: stock(&[], &[0]) }));
    assert_eq!(bench.answer_to(any(1)), Some(Refusal::NoneNow));
    bench.replica.release(first);
    assert_eq!(bench.replica.refuse_by_lease(bench.now, &[any(1)]), None);
    bench.poll();
    assert_ne!(bench.receipt(), [], "the seat has gone back");
    assert_eq!([any(1), any(1)].map(|need| bench.answer_to(need)), [None, Some(Refusal::NoneNow)]);
}

#[test]
fn the_server_hears_once_of_each_seat_that_was_refused_so_that_it_can_offer_it_again() {
    let mut bench = Bench::with_lease(stock(&[], &[]));
    for _ in 0..3 {
        bench.answer_to(seat("A"));
    }
    let shortage = Shortage { scope: root(), item: "final".into(), seat: Some("A".into()) };
    assert!(bench.replica.is_short(&shortage));
    bench.idle_ms(3000);
    let [ask] = bench.asks().try_into().unwrap();
    assert_eq!((ask.refused, ask.shortages, ask.seats_known), (3, vec![shortage.seat], 3));
}
