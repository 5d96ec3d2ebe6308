//! Six desks and a leader, in simulated time. Raft and the lanes are only a delay here; `testing/sim` runs them too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_cluster::Charter;
use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;
use seamline_escrow::Claimant;

use super::desk::{Desk, Hosted};
use super::leader::Leader;
use super::message::{Answer, Answers, Docket, Request};

const DESKS: usize = 6;
const ITEM: &str = "arena";
const SEATS: u64 = 3000;
const ONE_WAY_MS: u64 = 40;
/// From a decision to every cut: a Raft round, a batch's way to a second disk, and its way to the others.
const SETTLE_MS: u64 = 3 * ONE_WAY_MS + 10;

type Batch = Vec<(Docket, Request)>;

/// Each queue holds what is on its way, with the millisecond at which it arrives.
struct Fleet {
    ms: u64,
    leader: Leader,
    desks: Vec<Desk<usize>>,
    /// How many of the desks host the scope.
    hosts: usize,
    rows: BTreeMap<String, Row>,
    mark: u64,
    requests: VecDeque<(u64, usize, Batch)>,
    answers: VecDeque<(u64, ServerId, Answers)>,
    decisions: VecDeque<(u64, Group)>,
    forwarded: usize,
    /// The leader decides only once in so many milliseconds, as when its window is full.
    turn_ms: u64,
    customers: Vec<Customer>,
}

struct Customer {
    asked_ms: u64,
    /// How long it waited, and for what.
    answer: Option<(u64, Option<Answer>)>,
}

fn scope() -> Scope {
    "tour".parse().unwrap()
}

fn seat(number: u64) -> Want {
    Want::Seats(vec![format!("seat {number}")])
}

fn claim_of(customer: u64, want: Want, for_later: bool) -> (Claimant, Claim) {
    let device = DeviceId(customer % 3000);
    let claimant = Claimant { device, holder: HolderId::of_life(device, LifeId(0)), home: scope() };
    (claimant, Claim { id: ClaimId(customer), scope: scope(), item: ITEM.into(), want, extra: 0, for_later })
}

impl Fleet {
    fn with_seats(seats: u64, hosts: usize) -> Self {
        let map = SeatMap(vec![(0..seats).map(|number| format!("seat {number}")).collect()]);
        Self::with(Supply::Seats(map), hosts)
    }

    fn with(supply: Supply, hosts: usize) -> Self {
        let rows = BTreeMap::new();
        let mut fleet = Self {
            ms: 0,
            leader: Leader::new(scope(), &Charter::first(scope(), Vec::new(), 1), 1, 0, &rows),
            desks: (0..DESKS).map(|_| Desk::new(0)).collect(),
            hosts,
            rows,
            mark: 0,
            requests: VecDeque::new(),
            answers: VecDeque::new(),
            decisions: VecDeque::new(),
            forwarded: 0,
            turn_ms: 1,
            customers: Vec::new(),
        };
        let changes = vec![(ITEM.into(), StockChange::Create(supply))];
        let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false };
        fleet.leader.take_request(
            fleet.now(),
            (ServerId(0), Docket(u64::MAX)),
            Request::Stock(DeviceId(0), request),
        );
        fleet.announce_leader();
        fleet.run(500);
        fleet
    }

    fn now(&self) -> Moment {
        Moment(Duration::from_millis(self.ms))
    }

    fn announce_leader(&mut self) {
        for desk in 0..DESKS as u16 {
            let answers = Answers { reign: self.leader.reign(), ..Answers::default() };
            self.answers.push_back((self.ms + ONE_WAY_MS, ServerId(desk), answers));
        }
    }

    fn claim(&mut self, want: Want, for_later: bool) {
        let (customer, now) = (self.customers.len(), self.now());
        self.customers.push(Customer { asked_ms: self.ms, answer: None });
        let ((claimant, claim), desk) = (claim_of(customer as u64, want, for_later), customer % DESKS);
        let hosted = (desk < self.hosts).then_some(Hosted { rows: &self.rows, mark: self.mark });
        self.desks[desk].claim(now, customer, claimant, claim, hosted);
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.run_desks();
            self.ms += 1;
            self.run_leader();
        }
    }

    fn run_desks(&mut self) {
        let (ms, now) = (self.ms, self.now());
        while let Some((_, desk, answers)) = due(&mut self.answers, |first| first.0 <= ms) {
            self.desks[usize::from(desk.0)].receive(now, ServerId(0), answers);
        }
        for (index, desk) in self.desks.iter_mut().enumerate() {
            desk.advance(now, (index < self.hosts).then_some(Hosted { rows: &self.rows, mark: self.mark }));
            for batch in desk.take_requests().1 {
                self.forwarded += batch.len();
                self.requests.push_back((ms + ONE_WAY_MS, index, batch));
            }
            for (customer, answer) in desk.take_replies() {
                let customer = &mut self.customers[customer];
                assert!(customer.answer.replace((ms - customer.asked_ms, answer)).is_none());
            }
        }
    }

    fn run_leader(&mut self) {
        let (ms, now) = (self.ms, self.now());
        while let Some((_, group)) = due(&mut self.decisions, |first| first.0 <= ms) {
            for edit in &group.edits {
                self.rows.entry(edit.key.clone()).or_default().merge(group.dot, &edit.op);
            }
            self.mark = group.dot.sequence;
        }
        while let Some((_, desk, batch)) = due(&mut self.requests, |first| first.0 <= ms) {
            for (docket, request) in batch {
                self.leader.take_request(now, (ServerId(desk as u16), docket), request);
            }
        }
        self.leader.settle(now, self.mark);
        if ms.is_multiple_of(self.turn_ms) && self.leader.due_at().is_some_and(|at| at <= now) {
            self.decisions.extend(self.leader.decide(now, &self.rows).map(|group| (ms + SETTLE_MS, group)));
        }
        self.answers
            .extend(self.leader.take_answers().map(|(desk, answers)| (ms + ONE_WAY_MS, desk, answers)));
    }

    fn answers(&self) -> Vec<(u64, Answer)> {
        let answers = self.customers.iter().map(|customer| customer.answer.clone().unwrap());
        answers.map(|(waited_ms, answer)| (waited_ms, answer.unwrap())).collect()
    }

    fn granted(&self) -> u64 {
        self.answers().iter().filter(|(_, answer)| *answer == Answer::Granted).count() as u64
    }

    fn rights(&self) -> u64 {
        self.rows.keys().filter(|key| key.starts_with(RIGHT_PREFIX)).count() as u64
    }

    /// How a customer has been answered so far.
    fn told(&self, customer: usize) -> Option<Answer> {
        self.customers[customer].answer.clone()?.1
    }

    /// Has a customer's till close its loan, and return the unit or not.
    fn close(&mut self, customer: u64, returns_unit: bool) {
        self.post_return(customer, |units| if returns_unit { units } else { Units::default() }, true);
    }

    /// Has a customer's till return those of its units that `choose` picks.
    fn post_return(&mut self, customer: u64, choose: impl FnOnce(Units) -> Units, closes: bool) {
        let mut rights = self.rows.iter().filter(|(key, _)| key.starts_with(RIGHT_PREFIX));
        let theirs = |row| Right::from_row(row).filter(|(right, _)| right.grant.claim == ClaimId(customer));
        let (right, units) = rights.find_map(|(_, row)| theirs(row)).unwrap();
        let returned = Return::new(right.grant, choose(units), closes);
        let (edit, now) = (returned.edit(), self.now());
        self.desks[..self.hosts].iter_mut().for_each(|desk| desk.see_return(now, ITEM));
        let dot = Dot { writer: WriterId::of_run(right.device, RunId(0)), sequence: 1 };
        self.leader.note_return(&edit.key);
        self.rows.entry(edit.key).or_default().merge(dot, &edit.op);
    }
}

fn due<T>(queue: &mut VecDeque<T>, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
    queue.front().is_some_and(is_due).then(|| queue.pop_front())?
}

#[test]
fn in_a_rush_the_seams_work_grows_with_the_seats_and_latecomers_are_refused_at_the_desk() {
    for hosts in [DESKS, DESKS / 2] {
        let (mut fleet, mut dice) = (Fleet::with_seats(SEATS, hosts), ChaCha8Rng::seed_from_u64(1));
        for _ in 0..4000 {
            for _ in 0..50 {
                fleet.claim(
                    if dice.random_bool(0.3) { seat(dice.random_range(0..SEATS)) } else { Want::Count(1) },
                    false,
                );
            }
            fleet.run(1);
        }
        fleet.run(1000);
        let waits: Vec<u64> = fleet.answers().iter().map(|(waited_ms, _)| *waited_ms).collect();
        let (early, late) = waits.split_at(50 * 400);
        let (slowest, late_waits) = (early.iter().max().unwrap(), late.iter().filter(|&&ms| ms > 0).count());
        println!(
            "{} forwarded, {} decisions, slowest {slowest} ms, {late_waits} late waits",
            fleet.forwarded, fleet.mark
        );
        assert_eq!(fleet.granted(), SEATS);
        assert!(fleet.forwarded as u64 <= 3 * SEATS && fleet.mark < 50);
        assert!(*slowest < 400 && late_waits < late.len() / 1000);
    }
}

#[test]
fn when_demand_barely_exceeds_supply_only_the_last_are_refused() {
    let mut fleet = Fleet::with_seats(SEATS, DESKS / 2);
    for _ in 0..SEATS + 100 {
        fleet.claim(Want::Count(1), false);
        fleet.run(3);
    }
    fleet.run(1000);
    let first_refusal = fleet.answers().iter().position(|(_, answer)| *answer != Answer::Granted);
    assert_eq!((fleet.granted(), first_refusal), (SEATS, Some(SEATS as usize)));
}

#[test]
fn a_customer_waits_for_a_recalled_seat_and_gets_it_when_it_comes_back() {
    let mut fleet = Fleet::with_seats(2, DESKS);
    fleet.claim(seat(1), true);
    fleet.run(500);
    fleet.claim(seat(1), false);
    fleet.run(1000);
    fleet.close(0, true);
    fleet.run(500);
    assert_eq!(fleet.granted(), 2);
}

#[test]
fn a_returned_seat_can_be_claimed_before_any_cut_shows_it_free() {
    let mut fleet = Fleet::with_seats(1, DESKS);
    fleet.claim(seat(0), false);
    fleet.run(500);
    fleet.close(0, true);
    fleet.claim(seat(0), false);
    fleet.run(500);
    assert_eq!(fleet.granted(), 2);
}

#[test]
fn a_silent_holder_keeps_its_seat_and_makes_only_the_first_customers_wait() {
    let mut fleet = Fleet::with_seats(2, DESKS);
    for (for_later, then_ms) in [(true, 500), (false, 60_000), (false, 1)] {
        fleet.claim(seat(1), for_later);
        fleet.run(then_ms);
    }
    let held = || Answer::Refused(Refusal::HeldByOthers);
    assert_eq!(fleet.answers()[1..], [(1500 + 2 * ONE_WAY_MS, held()), (0, held())]);
}

/// Two units. Customer 0 has bought one, 1 has been granted the other, and twelve more are waiting.
fn selling_its_last_unit() -> Fleet {
    let mut fleet = Fleet::with(Supply::Count(2), DESKS);
    (0..2).for_each(|_| fleet.claim(Want::Count(1), false));
    fleet.run(300);
    fleet.close(0, false);
    fleet.run(200);
    (2..14).for_each(|_| fleet.claim(Want::Count(1), false));
    fleet.run(100);
    assert!((2..14).all(|customer| fleet.told(customer).is_none()));
    fleet
}

#[test]
fn customers_hear_sold_out_once_the_last_sale_goes_through_although_a_refund_is_being_resold() {
    let mut fleet = selling_its_last_unit();
    fleet.close(0, true);
    fleet.run(10);
    fleet.close(1, false);
    fleet.run(500);
    let sold_out = Some(Answer::Refused(Refusal::SoldOut));
    assert_eq!((fleet.granted(), (2..14).filter(|&each| fleet.told(each) == sold_out).count()), (3, 11));

    // This one asks after the refund, which has no sale yet.
    fleet.claim(Want::Count(1), false);
    fleet.run(2000);
    assert_eq!(fleet.told(14), Some(Answer::Refused(Refusal::HeldByOthers)));
}

#[test]
fn a_unit_that_is_handed_back_just_before_its_loan_is_closed_is_not_taken_for_sold() {
    // Both returns come into one cut. Their keys have a hash of their units, so any one unit may pass by luck.
    for unit in 0..16 {
        let mut fleet = Fleet::with(Supply::Count(16), DESKS);
        fleet.claim(Want::Count(16), false);
        fleet.run(300);
        (1..14).for_each(|_| fleet.claim(Want::Count(1), false));
        fleet.run(100);
        fleet.post_return(0, |_| (unit..unit + 1).into(), false);
        fleet.close(0, false);
        fleet.run(2000);
        let held = Some(Answer::Refused(Refusal::HeldByOthers));
        assert_eq!((fleet.granted(), (1..14).filter(|&each| fleet.told(each) == held).count()), (2, 12));
    }
}

#[test]
fn nobody_hears_sold_out_while_a_unit_that_came_back_unsold_has_no_sale() {
    let mut fleet = selling_its_last_unit();
    fleet.close(1, true);
    fleet.run(2000);
    let held = Some(Answer::Refused(Refusal::HeldByOthers));
    assert_eq!((fleet.granted(), (2..14).filter(|&each| fleet.told(each) == held).count()), (3, 11));
}

#[test]
fn a_new_leader_is_sent_all_that_the_old_one_left_unanswered_and_grants_it_once() {
    let mut fleet = Fleet::with_seats(SEATS, DESKS);
    for _ in 0..200 {
        fleet.claim(Want::Count(1), false);
        fleet.run(1);
    }
    assert!(fleet.mark > 1 && !fleet.decisions.is_empty());
    (fleet.decisions, fleet.answers, fleet.requests) = Default::default();
    fleet.leader = Leader::new(scope(), &Charter::first(scope(), Vec::new(), 1), 2, fleet.mark, &fleet.rows);
    fleet.announce_leader();
    fleet.run(3 * ONE_WAY_MS + SETTLE_MS + 10);
    assert_eq!((fleet.granted(), fleet.rights()), (200, 200));
}

#[test]
fn no_claims_of_one_device_keep_another_waiting_at_its_desk() {
    let waits_for_a_recall = Want::Count(100);
    let every_seat = Want::Seats((0..100).map(|number| format!("seat {number}")).collect());
    let hopeless = Want::Seats(vec!["no such seat".into(); 10]);
    for want in [waits_for_a_recall, every_seat, hopeless] {
        let mut fleet = Fleet::with_seats(100, DESKS);
        fleet.claim(seat(0), true);
        fleet.run(500);
        // All are one device's, and come to the desk of the next customer.
        for number in 0..50 {
            let ((claimant, claim), now) = (claim_of(7 + 3000 * number, want.clone(), false), fleet.now());
            let hosted = Some(Hosted { rows: &fleet.rows, mark: fleet.mark });
            fleet.desks[1].claim(now, fleet.customers.len(), claimant, claim, hosted);
            fleet.customers.push(Customer { asked_ms: fleet.ms, answer: None });
        }
        while fleet.customers.len() % DESKS != 1 {
            fleet.customers.push(Customer { asked_ms: fleet.ms, answer: None });
        }
        fleet.claim(seat(50), false);
        fleet.run(2 * ONE_WAY_MS + SETTLE_MS + 10);
        assert_eq!(fleet.told(fleet.customers.len() - 1), Some(Answer::Granted), "{want:?}");
    }
}

#[test]
fn a_device_gets_no_more_room_at_a_desk_by_claiming_to_be_many_lives() {
    let mut desk = Desk::new(0);
    for life in 0..=limits::CLAIMS_MAX {
        let (claimant, claim) = claim_of(0, Want::Count(1), false);
        let holder = HolderId::of_life(claimant.device, LifeId(life as u64));
        desk.claim(Moment::default(), life, Claimant { holder, ..claimant }, claim, None);
    }
    assert_eq!(desk.take_replies(), [(limits::CLAIMS_MAX, None)]);
}

#[test]
fn a_rush_for_one_seat_is_not_all_kept_waiting() {
    let mut fleet = Fleet::with_seats(1, DESKS);
    (0..100 * DESKS).for_each(|_| fleet.claim(Want::Count(1), false));
    fleet.run(500);
    let waiters = fleet.answers().iter().filter(|(waited_ms, _)| *waited_ms > 0).count();
    assert_eq!((fleet.granted(), waiters), (1, 3 * DESKS));
}

#[test]
fn a_far_crowd_waits_for_a_refunded_seat_only_if_nobody_nearer_takes_it() {
    for (has_near_customer, have_desks_restarted) in [(true, false), (true, true), (false, false)] {
        let mut fleet = Fleet::with_seats(1, DESKS);
        if have_desks_restarted {
            // They send everything again on first hearing from the leader, which must not make it seem near.
            fleet.desks.fill_with(|| Desk::new(0));
        }
        let rush = |fleet: &mut Fleet, ms| {
            for _ in 0..ms {
                fleet.claim(Want::Count(1), false);
                fleet.run(1);
            }
        };
        rush(&mut fleet, 1000);
        let earlier = fleet.forwarded;
        let winner = (0..).find(|&customer| fleet.told(customer) == Some(Answer::Granted)).unwrap();
        fleet.close(winner as u64, true);
        rush(&mut fleet, 30);
        if has_near_customer {
            let (claimant, claim) = claim_of(1 << 20, Want::Count(1), false);
            fleet.leader.take_request(
                fleet.now(),
                (ServerId(0), Docket(u64::MAX)),
                Request::Claim(claimant, claim),
            );
        }
        rush(&mut fleet, 1000);
        assert_eq!(fleet.granted(), if has_near_customer { 1 } else { 2 });
        assert_eq!(fleet.forwarded == earlier, has_near_customer);
    }
}

#[test]
fn a_claim_that_its_desk_has_given_up_is_not_granted() {
    let mut fleet = Fleet::with_seats(1, DESKS);
    fleet.turn_ms = 6000;
    fleet.claim(seat(0), false);
    fleet.run(7000);
    assert_eq!((fleet.told(0), fleet.rights()), (None, 0));
}

#[test]
fn a_leader_with_twice_the_claims_that_it_can_decide_still_grants_only_to_customers_who_are_waiting() {
    let mut fleet = Fleet::with(Supply::Count(1 << 30), DESKS);
    fleet.turn_ms = 1000;
    for _ in 0..14_000 {
        (0..8).for_each(|_| fleet.claim(Want::Count(1), false));
        fleet.run(1);
    }
    let is_served = |customer: &&Customer| matches!(customer.answer, Some((..4000, Some(Answer::Granted))));
    let served = fleet.customers.iter().filter(is_served).count() as u64;
    assert!(served > 50_000 && served == fleet.rights(), "{served} of {}", fleet.rights());
}

#[test]
fn a_leader_that_can_commit_nothing_does_not_deny_an_item_and_says_that_it_is_stalled() {
    let mut fleet = Fleet::with_seats(1, DESKS);
    let (claimant, claim) = claim_of(0, Want::Count(1), false);
    let request = Request::Claim(claimant, Claim { item: "created by a successor".into(), ..claim });
    fleet.leader.take_request(fleet.now(), (ServerId(0), Docket(0)), request);
    let decision = fleet.leader.decide(fleet.now(), &fleet.rows);
    fleet.run(2000);
    assert!(decision.is_some() && fleet.leader.take_answers().next().is_none());
    assert_eq!(fleet.leader.stalled_for(fleet.now()), Duration::from_secs(2));

    fleet.leader.settle(fleet.now(), fleet.mark + 1);
    let (_, answers) = fleet.leader.take_answers().next().unwrap();
    assert_eq!(answers.answers, [(Docket(0), Answer::Refused(Refusal::UnknownItem))]);
    assert_eq!(fleet.leader.stalled_for(fleet.now()), Duration::ZERO);
}

#[test]
fn returns_that_fill_a_decision_leave_room_for_claims() {
    let mut fleet = Fleet::with(Supply::Count(1 << 21), DESKS);
    fleet.claim(Want::Count(1 << 20), false);
    fleet.run(300);
    fleet.post_return(0, |units| units.iter().step_by(2).collect(), false);
    let (claimant, claim) = claim_of(1, Want::Count(1), false);
    fleet.leader.take_request(fleet.now(), (ServerId(0), Docket(0)), Request::Claim(claimant, claim));
    fleet.leader.decide(fleet.now(), &fleet.rows).unwrap();
    assert_eq!(fleet.leader.due_at(), None);
}
