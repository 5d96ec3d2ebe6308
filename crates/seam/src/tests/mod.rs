//! Six routers and a leader, in simulated time. Raft and the lanes are only a delay here; `testing/sim` runs them too.

mod availability;
mod damage;
mod final_answers;
mod leading;
mod lost_items;
mod resales;
mod rushes;
mod waiting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::{Charter, SessionId, Tuning};
use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;
use seamline_escrow::{Claimant, Verdict};

use super::leader::Leader;
use super::message::{Answer, Answers, Request, RequestNumber};
use super::router::Router;

const ROUTERS: usize = 6;
const ITEM: &str = "arena";
const SEATS: u64 = 3000;
const ONE_WAY_MS: u64 = 40;
/// From a decision to every cut: a Raft round, a batch's way to a second disk, and its way to the others.
const SETTLE_MS: u64 = 3 * ONE_WAY_MS + 10;

/// What "sold out" takes: to the leader, to another voter, and back again.
const CHECKED_MS: u64 = 4 * ONE_WAY_MS;

type Batch = Vec<(RequestNumber, Request)>;

/// Each queue holds what is on its way, with the millisecond at which it arrives.
struct Fleet {
    ms: u64,
    leader: Leader,
    routers: Vec<Router<usize>>,
    rows: BTreeMap<String, Row>,
    mark: u64,
    requests: VecDeque<(u64, usize, Batch)>,
    answers: VecDeque<(u64, ServerId, Answers)>,
    decisions: VecDeque<(u64, Group)>,
    /// The leader's checks that it still leads, and how many the routers have sent it of their caches.
    checks: VecDeque<(u64, u64)>,
    router_checks: usize,
    forwarded: usize,
    /// The size of all the updates that the leader has sent.
    update_bytes: usize,
    /// The leader decides only once in so many milliseconds, as when its window is full.
    turn_ms: u64,
    customers: Vec<Customer>,
    /// The customers whose tills were told to offer the item again.
    woken: Vec<usize>,
    /// Whether the leader's messages are being lost.
    is_leader_cut_off: bool,
    /// Whether the other voters have moved on to a later term.
    is_leader_replaced: bool,
    lost_answers: Vec<Answer>,
    /// Whether routers report their crowds. No lease can be ended here, so the item must not sell out.
    has_leases: bool,
}

struct Customer {
    session: SessionId,
    asked_ms: u64,
    claim: Claim,
    /// How long it waited, and for what.
    answer: Option<(u64, Option<Answer>)>,
}

fn scope() -> Scope {
    "tour".parse().unwrap()
}

fn seat(number: u64) -> Want {
    Want::Seats(vec![format!("seat {number}")])
}

fn claimant(customer: usize) -> Claimant {
    let device = DeviceId(customer as u64 % 3000);
    Claimant { device, holder: HolderId::of_life(device, LifeId(0)), home: scope() }
}

fn claim_of(customer: usize, want: Want) -> Claim {
    Claim::new(ClaimId(customer as u64), scope(), ITEM, want)
}

fn refused(refusal: Refusal) -> Option<Answer> {
    Some(Answer::Refused(refusal))
}

/// No router is in its region.
fn leader(term: u64, mark: u64, rows: &BTreeMap<String, Row>) -> Leader {
    let leader = Leader::new(scope(), &Charter::first(scope(), Vec::new(), 1), term, mark, rows);
    leader.tuned(&Tuning::default(), BTreeSet::new(), 0)
}

impl Fleet {
    fn with_seats(seats: u64) -> Self {
        let map = SeatMap(vec![(0..seats).map(|number| format!("seat {number}")).collect()]);
        Self::with(Supply::Seats(map))
    }

    fn with(supply: Supply) -> Self {
        let rows = BTreeMap::new();
        let mut fleet = Self {
            ms: 0,
            leader: leader(1, 0, &rows),
            routers: (0..ROUTERS).map(|_| Router::new(0, &Tuning::default())).collect(),
            rows,
            mark: 0,
            requests: VecDeque::new(),
            answers: VecDeque::new(),
            decisions: VecDeque::new(),
            checks: VecDeque::new(),
            router_checks: 0,
            forwarded: 0,
            update_bytes: 0,
            turn_ms: 1,
            customers: Vec::new(),
            woken: Vec::new(),
            is_leader_cut_off: false,
            is_leader_replaced: false,
            lost_answers: Vec::new(),
            has_leases: false,
        };
        let changes = vec![(ITEM.into(), StockChange::Create(supply))];
        let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false, key: None };
        fleet.leader.take_request(
            fleet.now(),
            (ServerId(0), RequestNumber(u64::MAX)),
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
        for router in 0..ROUTERS as u16 {
            let answers = Answers { reign: self.leader.reign(), ..Answers::default() };
            self.answers.push_back((self.ms + ONE_WAY_MS, ServerId(router), answers));
        }
    }

    /// A customer asks. Each has a till of its own, and they take the routers in turn.
    fn claim(&mut self, want: Want) {
        self.submit(claim_of(self.customers.len(), want));
    }

    /// A till stocks up on one unit, which is the first if at least three are free.
    fn top_up(&mut self) {
        let (number, now) = (self.customers.len(), self.now());
        let claim = claim_of(number, Want::Count(1));
        let demand = Demand { units_per_hour: 1, want: 1 };
        let top_up = TopUp { id: claim.id, scope: scope(), item: ITEM.into(), demand, stock: 0 };
        self.routers[number % ROUTERS].top_up(now, number, claimant(number), top_up);
        self.customers.push(Customer {
            session: SessionId(number as u64),
            asked_ms: self.ms,
            claim,
            answer: None,
        });
    }

    fn settle_pending(&mut self, want: Want) {
        self.submit(Claim { is_pending: true, ..claim_of(self.customers.len(), want) });
    }

    fn submit(&mut self, claim: Claim) {
        self.submit_from(claimant(self.customers.len()), claim);
    }

    fn submit_from(&mut self, claimant: Claimant, claim: Claim) {
        let session = SessionId(self.customers.len() as u64);
        let (number, now) = (self.customers.len(), self.now());
        let router = &mut self.routers[session.0 as usize % ROUTERS];
        let mut customer = Customer { session, asked_ms: self.ms, claim: claim.clone(), answer: None };
        match router.judge(now, claimant.device, &claim) {
            Some(Verdict::Refuse(refusal)) if refusal.is_sold() => {
                router.refuse_once_checked(now, number, (claimant, claim), refusal);
            }
            Some(Verdict::Refuse(refusal)) => {
                router.note_shortage(now, &claim, session);
                customer.answer = Some((0, refused(refusal)));
            }
            _ => router.forward(now, number, claimant, claim),
        }
        self.customers.push(customer);
    }

    /// A customer a millisecond asks for any unit.
    fn rush(&mut self, ms: u64) {
        for _ in 0..ms {
            self.claim(Want::Count(1));
            self.run(1);
        }
    }

    /// How long one more customer waits, and what it hears.
    fn ask(&mut self, want: Want) -> (u64, Option<Answer>) {
        self.claim(want);
        self.run(1000);
        self.customers.last().unwrap().answer.clone().unwrap()
    }

    /// The same for a customer whose claim must get no further than its router.
    fn ask_router(&mut self, want: Want) -> (u64, Option<Answer>) {
        let work = |fleet: &Self| (fleet.forwarded, fleet.mark + fleet.decisions.len() as u64);
        let earlier = work(self);
        let answer = self.ask(want);
        assert_eq!(work(self), earlier, "it has cost the seam a claim or a decision");
        answer
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.run_routers();
            self.ms += 1;
            self.run_leader();
        }
    }

    fn run_routers(&mut self) {
        let (ms, now) = (self.ms, self.now());
        while let Some((_, router, answers)) = due(&mut self.answers, |first| first.0 <= ms) {
            self.update_bytes += seamline_core::codec::encoded_len(&answers.updates);
            self.routers[usize::from(router.0)].receive(now, ServerId(0), answers);
        }
        for (index, router) in self.routers.iter_mut().enumerate() {
            router.advance(now, None, |_| true);
            self.woken.extend(router.take_offers().into_iter().map(|(session, ..)| session.0 as usize));
            if self.has_leases {
                router.renew_leases(now);
            }
            for batch in router.take_requests(now).1 {
                self.forwarded +=
                    batch.iter().filter(|(_, request)| matches!(request, Request::Claim(..))).count();
                self.router_checks += batch.iter().filter(|(_, request)| *request == Request::Check).count();
                self.requests.push_back((ms + ONE_WAY_MS, index, batch));
            }
            for (number, answer) in router.take_replies() {
                let customer = &mut self.customers[number];
                if let Some(Answer::Refused(_)) = answer {
                    router.note_shortage(now, &customer.claim, customer.session);
                }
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
        while let Some((_, router, batch)) = due(&mut self.requests, |first| first.0 <= ms) {
            for (number, request) in batch {
                self.leader.take_request(now, (ServerId(router as u16), number), request);
            }
        }
        self.leader.settle(now, self.mark);
        if ms.is_multiple_of(self.turn_ms) && self.leader.due_at().is_some_and(|at| at <= now) {
            self.decisions.extend(self.leader.decide(now, &self.rows).map(|group| (ms + SETTLE_MS, group)));
        }
        self.checks.extend(self.leader.begin_check(now).map(|check| (ms + 2 * ONE_WAY_MS, check)));
        while let Some((_, check)) = due(&mut self.checks, |first| first.0 <= ms) {
            let voters = if self.is_leader_replaced { 0..1 } else { 0..2 };
            voters.for_each(|voter| self.leader.agree(ServerId(voter), check, 3));
        }
        for (router, answers) in self.leader.take_answers(now) {
            if self.is_leader_cut_off {
                self.lost_answers.extend(answers.answers.into_iter().map(|(_, answer)| answer));
            } else {
                self.answers.push_back((ms + ONE_WAY_MS, router, answers));
            }
        }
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
        let edit = returned.edit();
        let dot = Dot { writer: WriterId::of_run(right.device, RunId(0)), sequence: 1 };
        self.leader.note_row(&edit.key, &Row::default(), Some(&crate::Inflow::Units(ITEM.into())));
        self.rows.entry(edit.key).or_default().merge(dot, &edit.op);
    }
}

fn due<T>(queue: &mut VecDeque<T>, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
    queue.front().is_some_and(is_due).then(|| queue.pop_front())?
}

/// One unit, which customer 0 has bought. Every router has since refused some of `refused` more.
fn sold_out(supply: Supply, refused: u64) -> Fleet {
    let mut fleet = Fleet::with(supply);
    assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
    fleet.close(0, false);
    fleet.run(100);
    fleet.rush(refused);
    fleet.run(500);
    fleet
}
