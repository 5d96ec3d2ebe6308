//! Decisions, made over rows in memory.

use std::collections::BTreeMap;

use proptest::prelude::*;
use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;

use super::*;

const ITEM: &str = "thing";
const OPERATOR: DeviceId = DeviceId(0);

/// A leader whose cut lags behind its decisions until it is told to catch up.
struct Seam {
    book: Book,
    cut: BTreeMap<String, Row>,
    in_flight: Vec<Group>,
    counter: u64,
}

fn scope() -> Scope {
    "site".parse().unwrap()
}

fn claimant(till: u64) -> Claimant {
    Claimant { device: DeviceId(till), holder: HolderId::of_life(DeviceId(till), LifeId(0)), home: scope() }
}

fn seats(labels: &[&str]) -> Vec<String> {
    labels.iter().map(ToString::to_string).collect()
}

fn hall() -> Supply {
    Supply::Seats(SeatMap(vec![seats(&["1A", "1B", "1C"]), seats(&["2A", "2B", "2C"])]))
}

fn claim(id: u64, want: Want) -> Claim {
    Claim::new(ClaimId(id), scope(), ITEM, want)
}

impl Seam {
    fn with(supply: Supply) -> Self {
        let mut seam =
            Self { book: Book::new(scope(), 0), cut: BTreeMap::new(), in_flight: vec![], counter: 0 };
        seam.stock(vec![StockChange::Create(supply)]).unwrap();
        seam
    }

    fn decide<T>(&mut self, requests: impl FnOnce(&mut Draft<'_>) -> T) -> T {
        let mut draft = self.book.draft(&self.cut);
        let answer = requests(&mut draft);
        self.in_flight.extend(draft.finish());
        answer
    }

    fn catch_up(&mut self, decisions: usize) {
        for group in self.in_flight.drain(..decisions.min(self.in_flight.len())) {
            for edit in &group.edits {
                self.cut.entry(edit.key.clone()).or_default().merge(group.dot, &edit.op);
            }
            self.book.settle(group.dot.sequence);
        }
    }

    fn values<T: serde::de::DeserializeOwned>(&mut self, prefix: &str) -> Vec<T> {
        self.catch_up(usize::MAX);
        let rows = self.cut.scan(prefix);
        rows.iter().filter_map(|(_, row)| codec::decode(row.value()?).ok()).collect()
    }

    fn item(&mut self) -> Item {
        self.catch_up(usize::MAX);
        let pages = self.cut.scan(&Page::prefix(ITEM));
        Item::from_rows(&self.cut.row(&Item::key(ITEM)), pages.iter().map(|(_, row)| row)).unwrap()
    }

    fn request(&mut self, changes: Vec<StockChange>) -> StockRequest {
        self.counter += 1;
        let changes = changes.into_iter().map(|change| (ITEM.into(), change)).collect();
        StockRequest { id: RequestId(self.counter), scope: scope(), changes, dry_run: false, key: None }
    }

    fn stock(&mut self, changes: Vec<StockChange>) -> Result<(), StockError> {
        let request = self.request(changes);
        self.decide(|draft| draft.change_stock(OPERATOR, &request))
    }

    fn claim(&mut self, till: u64, claim: &Claim) -> Outcome {
        self.decide(|draft| draft.claim(claimant(till), claim))
    }

    /// A till that has nothing asks for so many units, and sells them in an hour.
    fn top_up(&mut self, till: u64, id: u64, want: u64) -> Shared {
        let demand = Demand { units_per_hour: want, want };
        let top_up = TopUp { id: ClaimId(id), scope: scope(), item: ITEM.into(), demand, stock: 0 };
        self.decide(|draft| {
            draft.top_up(Moment::default(), claimant(till), &top_up).unwrap();
            draft.share(Moment::default())
        })
    }

    fn right(&mut self, till: u64) -> Right {
        self.values(&Right::prefix(claimant(till).holder)).pop().unwrap()
    }

    /// Writes a return as some device would, and returns its key.
    fn post(&mut self, grant: &Grant, units: Units, closes: bool) -> String {
        self.counter += 1;
        let edit = Return::new(grant.clone(), units, closes).edit();
        let dot = Dot { writer: WriterId::of_run(OPERATOR, RunId(self.counter)), sequence: 1 };
        self.cut.entry(edit.key.clone()).or_default().merge(dot, &edit.op);
        edit.key
    }

    fn give_back(&mut self, grant: &Grant, units: Units, closes: bool) {
        let key = self.post(grant, units, closes);
        self.decide(|draft| draft.take_returns(&key));
    }

    /// Every unit is free or on exactly one loan, and the item's totals are those of its open loans.
    fn audit(&mut self) {
        let (item, open, closed) =
            (self.item(), self.values::<Loan>(OPEN_PREFIX), self.values(CLOSED_PREFIX));
        let mut all = item.free.clone();
        for loan in open.iter().chain(&closed) {
            assert!(!loan.out.is_empty() && (&all & &loan.out).is_empty(), "{loan:?} overlaps {all:?}");
            all = &all | &loan.out;
        }
        assert_eq!((all.len(), open.len() as u64), (item.stock, item.open_loans));
        let total = |terms: Option<Terms>| {
            let loans = open.iter().filter(|loan| terms.is_none_or(|terms| loan.terms == terms));
            let units = loans.fold(Units::default(), |units, loan| &units | &loan.out);
            Lent { count: units.len(), seats: if item.seated { units } else { Units::default() } }
        };
        assert_eq!(
            [total(None), total(Some(Terms::ForLater)), total(Some(Terms::Recalled))],
            [item.open, item.idle, item.recalled]
        );
    }
}

#[test]
fn a_seat_is_held_then_taken_then_refunded_and_sold_again() {
    let mut seam = Seam::with(hall());
    let want = claim(1, Want::Seats(seats(&["2B"])));
    assert_eq!(seam.claim(1, &want), Outcome::Granted);
    assert_eq!(seam.claim(2, &want), Outcome::Refused(Refusal::NoneNow));
    let first = seam.right(1);
    assert_eq!(first.seats, [("2B".into(), 1)]);

    seam.give_back(&first.grant, Units::default(), true);
    assert_eq!(seam.claim(2, &want), Outcome::Refused(Refusal::SeatTaken));
    seam.give_back(&first.grant, first.units.clone(), false);
    assert_eq!(seam.claim(2, &want), Outcome::Granted);

    // A second refund of the first sale must not take the seat from its new holder.
    seam.give_back(&first.grant, first.units, false);
    assert_eq!(seam.claim(3, &want), Outcome::Refused(Refusal::NoneNow));
    assert!(seam.values::<Return>(RETURN_PREFIX).is_empty());
    seam.audit();
}

#[test]
fn repeats_and_refusals_make_no_decision() {
    let mut seam = Seam::with(Supply::Count(2));
    assert_eq!(seam.claim(1, &claim(1, Want::Count(1))), Outcome::Granted);
    let decisions = seam.book.sequence();
    assert_eq!(seam.claim(1, &claim(1, Want::Count(1))), Outcome::Granted);
    assert_eq!(seam.claim(2, &claim(1, Want::Count(2))), Outcome::Refused(Refusal::NoneNow));
    assert_eq!(seam.claim(2, &claim(2, Want::Count(u64::MAX))), Outcome::Refused(Refusal::NoneNow));
    assert_eq!(seam.claim(2, &claim(3, Want::Together(1))), Outcome::Refused(Refusal::UnknownSeat));
    let unknown = Claim { item: "other".into(), ..claim(4, Want::Count(1)) };
    assert_eq!(seam.claim(2, &unknown), Outcome::Refused(Refusal::UnknownItem));
    assert_eq!((seam.book.sequence(), seam.item().free.len()), (decisions, 1));
}

#[test]
fn seats_together_do_not_wrap_around_a_row() {
    let mut seam = Seam::with(hall());
    seam.claim(1, &claim(1, Want::Count(2)));
    assert_eq!(seam.claim(2, &claim(1, Want::Together(2))), Outcome::Granted);
    assert_eq!(seam.right(2).seats, [("2A".into(), 1), ("2B".into(), 1)]);
    assert_eq!(seam.claim(3, &claim(1, Want::Together(2))), Outcome::Refused(Refusal::NoneNow));
    assert_eq!(seam.claim(3, &claim(2, Want::Together(4))), Outcome::Refused(Refusal::NoneNow));
}

#[test]
fn a_named_seat_recalls_only_its_holder_and_only_once_and_frees_nothing() {
    let mut seam = Seam::with(hall());
    for till in [1, 2] {
        seam.top_up(till, 1, 1);
    }
    let want = claim(1, Want::Seats(seats(&["1A"])));
    assert_eq!(seam.claim(3, &want), Outcome::Waiting);
    let decisions = seam.book.sequence();
    assert_eq!(seam.claim(4, &want), Outcome::Waiting);
    assert_eq!(seam.book.sequence(), decisions);
    assert_eq!((seam.right(1).recalled, seam.right(2).recalled), (true, false));

    seam.decide(|draft| draft.end_recall(ITEM));
    assert_eq!(seam.claim(3, &want), Outcome::Refused(Refusal::NoneNow));
    let right = seam.right(1);
    seam.give_back(&right.grant, right.units, true);
    assert_eq!(seam.claim(3, &want), Outcome::Granted);
    seam.audit();
}

#[test]
fn a_return_that_comes_in_behind_its_twin_is_not_removed_unseen() {
    let mut seam = Seam::with(Supply::Count(1));
    seam.claim(1, &claim(1, Want::Count(1)));
    let right = seam.right(1);
    seam.give_back(&right.grant, right.units.clone(), false);
    seam.post(&right.grant, right.units, false);
    assert_eq!(seam.values::<Return>(RETURN_PREFIX).len(), 1);
}

#[test]
fn stock_changes_are_made_once_and_all_or_nothing() {
    let mut seam = Seam::with(Supply::Count(10));
    let add = || StockChange::Add(Supply::Count(5));
    let mut request = seam.request(vec![add()]);
    for dry_run in [true, true, false, false] {
        request.dry_run = dry_run;
        assert_eq!(seam.decide(|draft| draft.change_stock(OPERATOR, &request)), Ok(()));
        assert_eq!(seam.item().stock, if dry_run { 10 } else { 15 });
    }
    let bad_changes = [
        StockChange::Withdraw(Want::Count(21)),
        StockChange::Withdraw(Want::Together(1)),
        StockChange::Create(Supply::Count(11)),
        StockChange::Add(Supply::Count(u64::MAX)),
        StockChange::Add(hall()),
    ];
    for bad in bad_changes {
        assert!(matches!(seam.stock(vec![add(), bad]), Err(StockError::Change { index: 1, .. })));
    }
    assert_eq!(seam.stock(vec![StockChange::Create(Supply::Count(10))]), Ok(()));
    assert_eq!(
        seam.stock(vec![StockChange::Create(Supply::Count(15)), StockChange::Withdraw(Want::Count(4))]),
        Ok(())
    );
    assert_eq!(seam.item().stock, 11);
    seam.audit();
}

#[test]
fn a_late_copy_of_a_stock_request_that_failed_fails_too() {
    let mut seam = Seam::with(Supply::Count(1));
    let request = seam.request(vec![StockChange::Withdraw(Want::Count(2))]);
    let outcome = seam.decide(|draft| draft.change_stock(OPERATOR, &request));
    assert!(outcome.is_err());
    seam.stock(vec![StockChange::Add(Supply::Count(5))]).unwrap();
    assert_eq!(seam.decide(|draft| draft.change_stock(OPERATOR, &request)), outcome);
    assert_eq!(seam.item().stock, 6);
}

#[test]
fn a_key_has_one_outcome_whoever_asks_and_is_good_for_no_other_changes() {
    let mut seam = Seam::with(Supply::Count(1));
    let mut ask = |operator, key: &str, change| {
        let request = StockRequest { key: Some(key.into()), ..seam.request(vec![change]) };
        (seam.decide(|draft| draft.change_stock(DeviceId(operator), &request)), seam.item().stock)
    };
    let add = |count| StockChange::Add(Supply::Count(count));
    let refused = ask(1, "breakage", StockChange::Withdraw(Want::Count(2))).0;
    assert!(refused.is_err());
    assert_eq!(ask(1, "delivery", add(100)), (Ok(()), 101));
    assert_eq!(ask(2, "delivery", add(100)), (Ok(()), 101));
    assert_eq!(ask(1, "delivery", add(10)), (Err(StockError::KeyReused), 101));
    assert_eq!(ask(2, "breakage", StockChange::Withdraw(Want::Count(2))), (refused, 101));
    assert_eq!(ask(1, "next delivery", add(100)), (Ok(()), 201));
}

#[test]
fn added_seats_can_be_claimed_and_must_have_new_labels() {
    let mut seam = Seam::with(hall());
    let want = claim(1, Want::Seats(seats(&["3A"])));
    assert_eq!(seam.claim(1, &want), Outcome::Refused(Refusal::UnknownSeat));
    let add = |label| vec![StockChange::Add(Supply::Seats(SeatMap(vec![seats(&[label])])))];
    assert!(seam.stock(add("2A")).is_err());
    assert_eq!(seam.stock(add("3A")), Ok(()));
    assert_eq!(seam.claim(1, &want), Outcome::Granted);
    assert_eq!(seam.right(1).seats, [("3A".into(), 2)]);
}

#[test]
fn a_token_belongs_to_the_first_key_and_a_decree_needs_its_guard() {
    let mut seam = Seam::with(Supply::Count(0));
    let identity = Identity { device: DeviceId(1), name: "till".into(), home: scope(), role: Role::Member };
    let mut enrol = |key| {
        seam.decide(|draft| {
            draft.enrol(&Enrolment {
                identity: identity.clone(),
                key_hash: [key; 32],
                issuers: [].into(),
                terms: [].into(),
                certified_unix_s: 0,
            })
        })
    };
    assert_eq!([enrol(1), enrol(2), enrol(1)], [true, false, true]);

    let byte = |value: u8| Bytes::from(vec![value]);
    for (expected, value) in [(None, 1), (None, 2), (Some(1), 3), (Some(1), 4)] {
        let writes = vec![("$floor".into(), Some(byte(value)))];
        seam.decide(|draft| {
            draft.decree(Decree {
                guards: vec![("$floor".into(), expected.map(byte))],
                writes,
                taken_in: None,
            })
        });
    }
    assert_eq!(seam.values::<u8>("$floor"), [3]);
}

#[derive(Debug, Clone)]
enum Step {
    Claim(u64, Claim),
    /// Any units of any right so far, perhaps under another grant's number.
    Return {
        right: usize,
        first: u64,
        count: u64,
        closes: bool,
        is_forged: bool,
    },
    TopUp {
        till: u64,
        id: u64,
        want: u64,
    },
    Stock(StockChange),
    EndRecall,
    CatchUp(usize),
    NewLeader,
}

fn any_step() -> impl Strategy<Value = Step> {
    let label = prop::sample::select(seats(&["1A", "1B", "2C", "9Z"]));
    let count = prop_oneof![8 => 0..4u64, 1 => Just(u64::MAX)];
    let want = prop_oneof![
        3 => count.clone().prop_map(Want::Count),
        1 => count.clone().prop_map(Want::Together),
        1 => prop::collection::vec(label, 0..3).prop_map(Want::Seats),
    ];
    prop_oneof![
        8 => (0..3u64, 0..8u64, want.clone(), any::<bool>()).prop_map(
            |(till, id, want, for_later)| Step::Claim(till, Claim { for_later, ..claim(id, want) })
        ),
        4 => (0..3u64, 0..8u64, count.clone()).prop_map(|(till, id, want)| Step::TopUp { till, id, want }),
        6 => (0..16usize, 0..8u64, count, any::<bool>(), prop::bool::weighted(0.1)).prop_map(
            |(right, first, count, closes, is_forged)| Step::Return { right, first, count, closes, is_forged }
        ),
        1 => want.prop_map(|want| Step::Stock(StockChange::Withdraw(want))),
        1 => (0..40u64).prop_map(|count| Step::Stock(StockChange::Add(Supply::Count(count)))),
        1 => Just(Step::EndRecall),
        4 => (1..4usize).prop_map(Step::CatchUp),
        1 => Just(Step::NewLeader),
    ]
}

proptest! {
    #[test]
    fn no_unit_is_lost_or_lent_twice(is_seated: bool, steps in prop::collection::vec(any_step(), 0..120)) {
        let mut seam = Seam::with(if is_seated { hall() } else { Supply::Count(8) });
        seam.catch_up(1);
        for step in steps {
            match step {
                Step::Claim(till, claim) => drop(seam.claim(till, &claim)),
                Step::Return { right, first, count, closes, is_forged } => {
                    let rights = seam.cut.scan(RIGHT_PREFIX);
                    let Some((_, row)) = rights.get(right % rights.len().max(1)) else { continue };
                    // These returns come with no use, so a retired right leaves an alarm.
                    let Some((Right { mut grant, .. }, _)) = Right::from_row(row) else { continue };
                    grant.number += u64::from(is_forged);
                    seam.give_back(&grant, (first..first.saturating_add(count)).into(), closes);
                }
                Step::TopUp { till, id, want } => drop(seam.top_up(till, id, want)),
                Step::Stock(change) => drop(seam.stock(vec![change])),
                Step::EndRecall => seam.decide(|draft| draft.end_recall(ITEM)),
                Step::CatchUp(decisions) => seam.catch_up(decisions),
                Step::NewLeader => {
                    seam.book = Book::new(scope(), seam.book.sequence() - seam.in_flight.len() as u64);
                    seam.in_flight.clear();
                }
            }
        }
        seam.audit();
    }
}

impl Seam {
    /// Merges an edit as some device's, and has the seam act on it if it is a return.
    fn upload(&mut self, Edit { key, op, .. }: Edit) {
        self.counter += 1;
        let dot = Dot { writer: WriterId::of_run(OPERATOR, RunId(self.counter)), sequence: 1 };
        self.cut.entry(key.clone()).or_default().merge(dot, &op);
        if key.starts_with(RETURN_PREFIX) {
            self.decide(|draft| draft.take_returns(&key));
        }
    }
}

#[test]
fn a_refund_frees_only_what_was_sold() {
    let mut seam = Seam::with(Supply::Count(3));
    seam.claim(1, &claim(1, Want::Count(3)));
    let Right { grant, units, .. } = seam.right(1);
    seam.upload(Edit { scope: scope(), key: grant.right_key(), op: Op::Spend(units.lowest(1), Vec::new()) });
    seam.upload(Return::new(grant, units.clone(), false).refund_edit());
    assert_eq!(seam.item().free, units.lowest(1));
    seam.audit();
}

const RUNS: u64 = crate::scatter::FREE_RUNS_MAX as u64;
/// A *part* is twice that many units. A loan has room for every other unit of so many to be refunded.
const LOAN_PARTS: u64 = crate::scatter::LOAN_GROWTH_BYTES_MAX as u64 / (2 * RUNS);

fn refund_of_every_other(grant: &Grant, part: u64) -> Edit {
    let units = (2 * part * RUNS..).step_by(2).take(RUNS as usize).collect();
    Return::new(grant.clone(), units, false).refund_edit()
}

/// Sells so many parts on one grant. Then, in some of them, refunds every other unit and lends it again.
fn with_every_other_unit_resold(parts: u64, resold_parts: u64) -> (Seam, Grant) {
    let mut seam = Seam::with(Supply::Count(2 * RUNS * parts));
    seam.claim(1, &claim(1, Want::Count(2 * RUNS * parts)));
    let Right { grant, units, .. } = seam.right(1);
    seam.upload(Edit { scope: scope(), key: grant.right_key(), op: Op::Spend(units, Vec::new()) });
    for part in 0..resold_parts {
        seam.upload(refund_of_every_other(&grant, part));
        assert_eq!(seam.item().free.len(), RUNS, "refunded units are off sale, in part {part}");
        seam.claim(100 + part, &claim(1, Want::Count(RUNS)));
    }
    (seam, grant)
}

#[test]
fn refunds_of_every_other_unit_wait_until_grants_have_made_room_for_them() {
    let (mut seam, grant) = with_every_other_unit_resold(2 * LOAN_PARTS, LOAN_PARTS - 2);
    (LOAN_PARTS - 2..=LOAN_PARTS).for_each(|part| seam.upload(refund_of_every_other(&grant, part)));
    assert_eq!(seam.item().free.len(), RUNS);

    // The first fits once there is room. The second would leave the loan itself in too many runs.
    for (till, free) in [(2, RUNS), (3, 0)] {
        let resumed = seam.decide(|draft| {
            draft.claim(claimant(till), &claim(1, Want::Count(RUNS)));
            draft.resume_returns()
        });
        assert!(!resumed.is_empty());
        resumed.iter().for_each(|key| _ = seam.decide(|draft| draft.take_returns(key)));
        assert_eq!(seam.item().free.len(), free);
    }
    // It is kept, and fits once another refund has closed some of the loan's gaps.
    let [waiting] = &seam.values::<Return>(RETURN_PREFIX)[..] else { panic!("the refund was dropped") };
    let Edit { key, op, .. } = Return::new(grant.clone(), (0..2 * RUNS).into(), false).refund_edit();
    seam.cut.entry(key.clone()).or_default().merge(Dot { writer: WriterId([1; 10]), sequence: 1 }, &op);
    let resumed = seam.decide(|draft| {
        draft.take_returns(&key);
        draft.claim(claimant(4), &claim(1, Want::Count(RUNS)));
        draft.resume_returns()
    });
    resumed.iter().for_each(|key| _ = seam.decide(|draft| draft.take_returns(key)));
    assert_eq!(seam.item().free, waiting.units);
    assert_eq!(seam.values::<Return>(RETURN_PREFIX), []);
    seam.audit();
}

#[test]
fn every_other_unit_of_a_grant_of_a_million_can_be_refunded_and_sold_again() {
    with_every_other_unit_resold(16, 16);
}

#[test]
fn a_refund_that_joins_scattered_free_units_does_not_wait_for_them_to_be_sold() {
    let (mut seam, grant) = with_every_other_unit_resold(2, 0);
    seam.upload(refund_of_every_other(&grant, 0));
    seam.upload(Return::new(grant, (0..2 * RUNS).into(), false).refund_edit());
    assert_eq!(seam.item().free, (0..2 * RUNS).into());
}

/// Also left of limits-6.
#[test]
#[should_panic(expected = "a refund waits for the free units to be sold")]
fn a_refund_is_taken_however_scattered_the_free_units_are() {
    let (mut seam, grant) = with_every_other_unit_resold(2, 0);
    (0..2).for_each(|part| seam.upload(refund_of_every_other(&grant, part)));
    assert_eq!(seam.item().free.len(), 2 * RUNS, "a refund waits for the free units to be sold");
}

/// What is left of limits-6. The last refund would make the loan larger than its row may be.
#[test]
#[should_panic(expected = "refunded units are off sale, in part 16")]
fn every_other_unit_of_a_still_larger_grant_can_be_refunded_and_sold_again() {
    with_every_other_unit_resold(18, 17);
}

#[test]
fn every_other_unit_of_a_huge_grant_can_be_refunded_and_sold_again() {
    let mut seam = Seam::with(Supply::Count(8 * RUNS));
    seam.claim(1, &claim(1, Want::Count(8 * RUNS)));
    let Right { grant, units, .. } = seam.right(1);
    seam.upload(Edit { scope: scope(), key: grant.right_key(), op: Op::Spend(units, Vec::new()) });
    let mut on_sale = Vec::new();
    for part in 0..3 {
        let units = (2 * part * RUNS..).step_by(2).take(RUNS as usize).collect();
        seam.upload(Return::new(grant.clone(), units, false).refund_edit());
        on_sale.push(seam.item().free.len());
        seam.claim(2 + part, &claim(1, Want::Count(RUNS)));
    }
    assert_eq!(on_sale[..2], [RUNS; 2]);
    assert_eq!(on_sale[2], RUNS, "refunded units are off sale");
}

#[test]
fn a_refund_of_another_homes_sale_is_checked_there_unless_its_loan_is_closed() {
    let mut seam = Seam::with(Supply::Count(2));
    let stranger = Claimant { home: "elsewhere".parse().unwrap(), ..claimant(1) };
    seam.decide(|draft| draft.claim(stranger, &claim(1, Want::Count(2))));
    let Right { grant, units, .. } = seam.right(1);
    seam.cut.remove(&grant.right_key());
    let refund = Return::new(grant.clone(), units.lowest(1), false).refund_edit();
    seam.upload(refund.clone());
    assert!(seam.item().free.is_empty());

    seam.give_back(&grant, Units::default(), true);
    seam.upload(refund);
    assert_eq!(seam.item().free, units.lowest(1));
    seam.audit();
}

#[test]
fn a_hand_back_that_only_the_lender_merged_raises_the_alarm() {
    for (is_forged, count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut seam = Seam::with(Supply::Count(count));
        seam.claim(1, &claim(1, Want::Count(count)));
        let Right { grant, units, .. } = seam.right(1);
        let unit = units.lowest(1);
        let op = if is_forged { Op::Spend(unit.clone(), Vec::new()) } else { Op::HandBack(unit.clone()) };
        seam.upload(Edit { scope: scope(), key: grant.right_key(), op });
        seam.upload(Return::new(grant.clone(), unit.clone(), false).edit());
        assert_eq!(seam.item().free, unit);
        let twice = seam.cut.row(&grant.right_key()).usage.unwrap_or_default().twice;
        assert_eq!(twice, if is_forged { unit } else { Units::default() });
    }
}

#[test]
fn a_devices_loans_have_a_cap_and_their_recall_is_spread_over_decisions() {
    let mut seam = Seam::with(Supply::Count(1 << 20));
    let top_up = |seam: &mut Seam, till, id| seam.top_up(till, id, 1).answers[0].1;
    for till in 1..=2 {
        (0..limits::OPEN_LOANS_MAX).for_each(|id| assert_eq!(top_up(&mut seam, till, id), Ok(())));
        assert_eq!(top_up(&mut seam, till, u64::MAX), Err(Refusal::HoldsTooMany));
        let hold = Claim { for_later: true, ..claim(u64::MAX, Want::Count(1)) };
        assert_eq!(seam.claim(till, &hold), Outcome::Refused(Refusal::HoldsTooMany));
    }
    let Right { grant, units, .. } = seam.right(1);
    seam.give_back(&grant, units, true);
    assert_eq!(top_up(&mut seam, 1, u64::MAX), Ok(()));

    seam.catch_up(usize::MAX);
    assert_eq!(seam.claim(3, &claim(1, Want::Count(1 << 20))), Outcome::Waiting);
    while seam.book.has_work() {
        seam.decide(|_| ());
    }
    assert!(
        seam.in_flight.iter().all(|decision| codec::encoded_len(decision) < 2 * book::DECISION_BYTES_MAX)
    );
    assert_eq!(seam.item().recalled.count, 2 * limits::OPEN_LOANS_MAX);
}

#[test]
fn an_early_refund_is_dropped_if_its_unit_is_handed_back_unsold() {
    let mut seam = Seam::with(Supply::Count(2));
    seam.claim(1, &claim(1, Want::Count(2)));
    let Right { grant, units, .. } = seam.right(1);
    seam.upload(Return::new(grant.clone(), units.lowest(1), false).refund_edit());
    assert!(seam.item().free.is_empty() && seam.values::<Return>(RETURN_PREFIX).len() == 1);

    seam.upload(Edit { scope: scope(), key: grant.right_key(), op: Op::HandBack(units.lowest(1)) });
    seam.decide(|draft| draft.take_returns(&Return::early_refund_key(&grant.right_key())));
    assert!(seam.item().free.is_empty() && seam.values::<Return>(RETURN_PREFIX).is_empty());
}

/// A seam at which till 1 has been granted 20,000 separate runs of units, and that grant.
fn scattered_right() -> (Seam, Right) {
    let mut seam = Seam::with(Supply::Count(40_000));
    seam.claim(2, &claim(1, Want::Count(40_000)));
    let Right { grant, units, .. } = seam.right(2);
    seam.give_back(&grant, units.iter().step_by(2).collect(), true);
    seam.claim(1, &claim(0, Want::Count(20_000)));
    let right = seam.right(1);
    (seam, right)
}

#[test]
fn a_device_cannot_have_the_same_scattered_units_written_down_in_many_loans() {
    let (mut seam, mut right) = scattered_right();
    for id in 1.. {
        seam.give_back(&right.grant, &right.units - &right.units.lowest(1), false);
        let want = Want::Count(right.units.len() - 1);
        match seam.claim(1, &claim(id, want.clone())) {
            Outcome::Granted => assert!(id < 20, "it has {id} loans of thousands of runs each"),
            outcome => {
                assert_eq!(outcome, Outcome::Refused(Refusal::HoldsTooMany));
                seam.give_back(&right.grant, Units::default(), true);
                assert_eq!(seam.claim(1, &claim(id, want)), Outcome::Granted);
                return;
            }
        }
        let rights = seam.values::<Right>(&Right::prefix(claimant(1).holder));
        right = rights.into_iter().find(|right| right.grant.claim == ClaimId(id)).unwrap();
    }
}

#[test]
fn small_returns_that_name_a_scattered_right_fill_a_decision() {
    for edit in [Return::edit, Return::refund_edit] {
        let (mut seam, Right { grant, .. }) = scattered_right();
        let mut keys = Vec::new();
        for sequence in 1..=100 {
            let Edit { key, op, .. } =
                edit(&Return::new(grant.clone(), [50_000 + sequence].into_iter().collect(), false));
            let dot = Dot { writer: WriterId::of_run(OPERATOR, RunId(0)), sequence };
            seam.cut.entry(key.clone()).or_default().merge(dot, &op);
            keys.push(key);
        }
        seam.decide(|draft| {
            keys.iter().for_each(|key| _ = draft.take_returns(key));
            assert!(draft.is_full());
        });
    }
}

/// Rows that count what is scanned of them, as a server's do.
struct Metered<'a>(&'a BTreeMap<String, Row>, std::cell::Cell<usize>);

impl Rows for Metered<'_> {
    fn row(&self, key: &str) -> Row {
        self.0.row(key)
    }

    fn scan(&self, prefix: &str) -> Vec<(String, Row)> {
        let rows = self.0.scan(prefix);
        self.1.update(|bytes| bytes + codec::encoded_len(&rows));
        rows
    }

    fn read_bytes(&self) -> usize {
        self.1.get()
    }
}

#[test]
fn a_device_with_many_loans_cannot_have_them_read_for_every_request() {
    const LOANS: u64 = 2000;
    let mut seam = Seam::with(Supply::Count(LOANS));
    seam.decide(|draft| (0..LOANS).for_each(|id| _ = draft.claim(claimant(1), &claim(id, Want::Count(1)))));
    seam.catch_up(usize::MAX);
    let cut = Metered(&seam.cut, Default::default());
    let mut draft = seam.book.draft(&cut);
    let pending = Claim { is_pending: true, basket: ClaimId(0), ..claim(LOANS, Want::Count(1)) };
    let none_now = Outcome::Refused(Refusal::NoneNow);
    assert_eq!(draft.claim(claimant(1), &pending), none_now);
    let one_scan = cut.read_bytes();
    assert_eq!(draft.claim(claimant(2), &pending), none_now, "another device owes nothing");

    let outcomes = Vec::from_iter((0..100).map(|_| draft.claim(claimant(1), &pending)));
    assert!(outcomes.contains(&none_now), "a sale that keeps trying is still settled");
    for life in 0..100 {
        let holder = HolderId::of_life(DeviceId(1), LifeId(life % 2));
        let (id, demand) = (ClaimId(LOANS + life), Demand::default());
        let top_up = TopUp { id, scope: scope(), item: ITEM.into(), demand, stock: 0 };
        draft.top_up(Moment::default(), Claimant { holder, ..claimant(1) }, &top_up).unwrap();
    }
    assert!(cut.read_bytes() < 15 * one_scan, "{} scans", cut.read_bytes() / one_scan);
}

/// Rows that count single lookups too.
struct Counted<'a>(&'a BTreeMap<String, Row>, std::cell::Cell<usize>);

impl Counted<'_> {
    const ROW_BYTES: usize = 256;
}

impl Rows for Counted<'_> {
    fn row(&self, key: &str) -> Row {
        self.1.update(|bytes| bytes + Self::ROW_BYTES);
        self.0.row(key)
    }

    fn scan(&self, prefix: &str) -> Vec<(String, Row)> {
        let rows = self.0.scan(prefix);
        self.1.update(|bytes| bytes + rows.len() * Self::ROW_BYTES);
        rows
    }

    fn scan_after(&self, prefix: &str, after: Option<&str>, rows_max: usize) -> Vec<(String, Row)> {
        let rows = self.0.scan_after(prefix, after, rows_max);
        self.1.update(|bytes| bytes + rows.len() * Self::ROW_BYTES);
        rows
    }

    fn read_bytes(&self) -> usize {
        self.1.get()
    }

    fn decided_by_others(&self, writer: WriterId) -> Option<u128> {
        Some(decided_by_others(self.0.get(DECISIONS_KEY), writer))
    }
}

/// Rows in memory have no marks. So this one has a version for each writer's last decision that a test has noted.
pub(super) const DECISIONS_KEY: &str = "decisions";

pub(super) fn note_decision(rows: &mut BTreeMap<String, Row>, dot: Dot) {
    let op = Op::Write { replaces: Vec::new(), value: Bytes::new() };
    rows.entry(DECISIONS_KEY.into()).or_default().merge(dot, &op);
}

pub(super) fn decided_by_others(decisions: Option<&Row>, writer: WriterId) -> u128 {
    let dots = decisions.map(Row::dots).unwrap_or_default();
    dots.iter().filter(|dot| dot.writer != writer).map(|dot| u128::from(dot.sequence)).sum()
}

const MADE_UP: u64 = 1000;

impl Seam {
    fn post_all(&mut self, returns: impl Iterator<Item = Return>) -> Vec<String> {
        self.catch_up(usize::MAX);
        let post = |Edit { key, op, .. }| {
            let dot = Dot { writer: WriterId::of_run(OPERATOR, RunId(0)), sequence: 1 };
            self.cut.entry(key.clone()).or_default().merge(dot, &op);
            key
        };
        returns.map(|it| it.edit()).map(post).collect()
    }

    /// Acts on some returns in one decision. Returns how many rows that read, and the postponed keys that are due again.
    fn take_together(&mut self, returns: impl Iterator<Item = Return>, now: Moment) -> (u64, Vec<String>) {
        let keys = self.post_all(returns);
        self.take_keys(&keys, now)
    }

    /// Acts on returns, and lets time pass until none waits for an audit. Returns how many rows each decision read.
    fn take_patiently(&mut self, returns: impl Iterator<Item = Return>, mut now: Moment) -> Vec<u64> {
        let (mut keys, mut all_rows) = (self.post_all(returns), Vec::new());
        while !keys.is_empty() || self.book.audit_at().is_some() {
            now = self.book.audit_at().map_or(now, |at| at.max(now));
            let (rows, resumed) = self.take_keys(&keys, now);
            all_rows.push(rows);
            keys = resumed;
        }
        all_rows
    }

    fn take_keys(&mut self, keys: &[String], now: Moment) -> (u64, Vec<String>) {
        let cut = Counted(&self.cut, Default::default());
        let mut draft = self.book.draft(&cut);
        draft.note_time(now);
        keys.iter().for_each(|key| _ = draft.take_returns(key));
        draft.settle_returns();
        let resumed = draft.resume_returns();
        self.in_flight.extend(draft.finish());
        ((cut.read_bytes() / Counted::ROW_BYTES) as u64, resumed)
    }

    /// A till has sold the first of ten units again on each of many grants that it has made up.
    fn with_made_up_loans() -> (Self, Vec<Grant>, u64) {
        let mut seam = Seam::with(numbered_seats(10));
        seam.claim(1, &claim(1, Want::Count(1)));
        let real = seam.right(1).grant;
        let made_up = |number| Grant { number, holder: claimant(2).holder, ..real.clone() };
        let (grants, mut rows) = (Vec::from_iter((1..=MADE_UP).map(made_up)), 0);
        for grants in grants.chunks(100) {
            let words = grants.iter().map(|grant| sale_of_seats(grant.clone(), (0..1).into()));
            rows += seam.take_together(words, Moment::default()).0;
        }
        (seam, grants, rows)
    }
}

fn numbered_seats(count: u64) -> Supply {
    Supply::Seats(SeatMap(vec![(0..count).map(|seat| seat.to_string()).collect()]))
}

fn sale_of_seats(grant: Grant, units: Units) -> Return {
    let prints = Vec::from_iter(units.iter().map(|seat| SeatPrint::of(&seat.to_string())));
    Return::late_sale(grant, units).of_seats(&prints)
}

fn return_of_first(grant: &Grant) -> Return {
    Return::new(grant.clone(), (0..1).into(), false)
}

#[test]
fn made_up_sales_of_a_unit_that_is_out_read_no_other_loans() {
    let (mut seam, _, rows) = Seam::with_made_up_loans();
    assert!(rows < 20 * MADE_UP, "{rows} rows were read");
    assert_eq!(seam.values::<Loan>(CLOSED_PREFIX).len() as u64, MADE_UP);
    assert_eq!(seam.values::<Units>(TWICE_PREFIX), [(0..1).into()]);
}

#[test]
fn returns_of_a_unit_that_is_out_twice_share_audits_and_hold_up_no_other() {
    let ((mut seam, grants, _), start) = (Seam::with_made_up_loans(), Moment::default());
    let rows: u64 = seam.take_patiently(grants[..500].iter().map(return_of_first), start).iter().sum();
    assert!(rows < 20 * MADE_UP, "{rows} rows were read");

    seam.claim(3, &claim(1, Want::Count(9)));
    let Right { grant, units, .. } = seam.right(3);
    let rest = || grants[500..].iter().map(return_of_first);
    let (_, resumed) = seam.take_together(rest().chain([Return::new(grant, units, true)]), start);
    assert_eq!((seam.item().free, resumed.len()), ((1..10).into(), 0));
    let out = seam.values::<Loan>(CLOSED_PREFIX).iter().map(|loan| loan.out.len()).sum::<u64>();
    assert_eq!(out, 500, "they wait until the last audit is paid for");

    let paid_at = seam.book.audit_at().unwrap();
    seam.take_patiently([].into_iter(), paid_at);
    assert_eq!((seam.item().free, seam.book.audit_at()), ((1..10).into(), None));
    assert!(seam.values::<Units>(TWICE_PREFIX).is_empty());
}

#[test]
fn a_long_list_of_units_that_are_out_twice_does_not_fill_a_decision_for_each_return() {
    let mut seam = Seam::with(Supply::Count(10));
    seam.claim(1, &claim(1, Want::Count(10)));
    let grant = seam.right(1).grant;
    let keys = Vec::from_iter((0..10).map(|unit| seam.post(&grant, (unit..unit + 1).into(), false)));
    let twice: Units = (100..).step_by(2).take(20_000).collect();
    seam.decide(|draft| draft.note_twice(ITEM, &twice));
    seam.decide(|draft| {
        keys.iter().for_each(|key| _ = draft.take_returns(key));
        assert!(!draft.is_half_full(), "it is read for each");
    });
    assert_eq!(seam.item().free, (0..10).into());
}

#[test]
fn a_list_of_units_out_twice_that_is_larger_than_a_decision_leaves_room_for_many_sales_and_their_returns() {
    let mut seam = Seam::with(Supply::Count(100));
    seam.claim(1, &claim(1, Want::Count(100)));
    let real = seam.right(1).grant;
    let long: Units = (1000..).step_by(2).take(300_000).collect();
    seam.decide(|draft| draft.note_twice(ITEM, &long));
    let made_up = |unit| Grant { number: 1 + unit, holder: claimant(2).holder, ..real.clone() };
    let sales = (0..100).map(|unit| Return::late_sale(made_up(unit), (unit..unit + 1).into()));
    let keys = seam.post_all(sales.chain([Return::new(real.clone(), (0..60).into(), false)]));
    seam.decide(|draft| {
        for key in &keys {
            assert!(!draft.is_half_full(), "the list has used up the room for returns");
            draft.take_returns(key);
        }
    });
    assert_eq!(seam.values::<Units>(TWICE_PREFIX), [(60..100).into()]);
    assert!(seam.item().free.is_empty());
}

#[test]
fn the_audit_that_a_return_brings_about_is_spread_over_decisions() {
    let (mut seam, grants, _) = Seam::with_made_up_loans();
    let rows = seam.take_patiently(grants[..1].iter().map(return_of_first), Moment::default());
    assert!(rows.iter().all(|&rows| rows < MADE_UP / 2), "one decision reads every loan");
    assert_eq!(
        seam.values::<Loan>(CLOSED_PREFIX).iter().map(|loan| loan.out.len()).sum::<u64>(),
        MADE_UP - 1
    );
}

#[test]
fn a_census_that_no_audit_has_used_does_not_grow_with_trade() {
    let (mut seam, _, _) = Seam::with_made_up_loans();
    while !seam.decide(|draft| draft.advance_census(ITEM)) {}
    for id in 1..=100 {
        seam.claim(3, &claim(id, Want::Count(1)));
        let Right { grant, units, .. } = seam.right(3);
        seam.give_back(&grant, units, true);
    }
    let loans = seam.decide(|draft| draft.take_census(ITEM)).unwrap().len() as u64;
    assert!(loans < MADE_UP + 10, "it keeps {loans} loans");
}

impl Seam {
    /// Has another leader of the forced seam take over.
    fn lead_forced(&mut self) {
        self.catch_up(usize::MAX);
        self.book = Book::new(scope(), self.book.sequence()).kept_by(WriterId([1; 10]));
    }

    /// Forces the seam, and returns how many rows the audit of that has read.
    fn force(&mut self) -> u64 {
        self.lead_forced();
        let cut = Counted(&self.cut, Default::default());
        let mut draft = self.book.draft(&cut);
        draft.item(ITEM);
        self.in_flight.extend(draft.finish());
        (cut.read_bytes() / Counted::ROW_BYTES) as u64
    }
}

#[test]
fn the_audit_that_a_return_brings_about_at_a_forced_seam_is_spread_over_decisions() {
    let (mut seam, grants, _) = Seam::with_made_up_loans();
    seam.force();
    for grant in &grants[..2] {
        let rows = seam.take_patiently([return_of_first(grant)].into_iter(), Moment::default());
        assert!(rows.iter().all(|&rows| rows < MADE_UP), "one decision reads every loan");
        seam.lead_forced();
    }
}

/// The old voters' sale of a unit that is out changes no row but its loan, which the census has passed already.
#[test]
fn no_census_misses_a_sale_that_overruled_voters_have_booked_meanwhile() {
    let (mut seam, grants, _) = Seam::with_made_up_loans();
    let mut late = seam.values::<Loan>(CLOSED_PREFIX).remove(0);
    seam.force();
    let real = seam.right(1).grant;
    seam.take_patiently(grants.iter().map(return_of_first), Moment::default());
    assert!(!seam.item().free.contains(0));
    seam.decide(|draft| draft.note_twice(ITEM, &(0..1).into()));
    seam.catch_up(usize::MAX);
    let cut = Counted(&seam.cut, Default::default());
    let mut draft = seam.book.draft(&cut);
    while !draft.advance_census(ITEM) {
        draft.has_read_enough_loans = false;
    }
    assert!(draft.has_census(ITEM));
    seam.in_flight.extend(draft.finish());

    late.grant.number += 1 << 30;
    let dot = Dot { writer: WriterId::of_seam(scope()), sequence: 1 << 20 };
    let op = Op::Write { replaces: Vec::new(), value: codec::encode(&late).into() };
    seam.cut.entry(Loan::closed_key(&late.grant)).or_default().merge(dot, &op);
    note_decision(&mut seam.cut, dot);
    seam.take_patiently([return_of_first(&real)].into_iter(), Moment::default());
    assert!(!seam.item().free.contains(0), "a sold unit is on sale");
}

/// A known bug, what is left of cuts-9.
#[test]
#[should_panic(expected = "one decision reads every loan")]
fn the_audit_of_a_force_itself_is_spread_over_decisions() {
    let (mut seam, ..) = Seam::with_made_up_loans();
    assert!(seam.force() < MADE_UP, "one decision reads every loan");
}

#[test]
fn the_audit_that_a_sites_notice_brings_about_is_spread_over_decisions() {
    let (mut seam, ..) = Seam::with_made_up_loans();
    // The second is on no loan, as when two sites have each given it back.
    seam.decide(|draft| draft.note_twice(ITEM, &(0..2).into()));
    seam.catch_up(usize::MAX);
    let slice = Slice { dealt: (0..2).into(), given_back: (0..2).into(), ..Slice::default() };
    let cut = Counted(&seam.cut, Default::default());
    let mut draft = seam.book.draft(&cut);
    draft.take_notice(Notice { from: "south".parse().unwrap(), name: ITEM.into(), slice });
    seam.in_flight.extend(draft.finish());
    assert!(((cut.read_bytes() / Counted::ROW_BYTES) as u64) < MADE_UP, "one decision reads every loan");
    seam.catch_up(usize::MAX);
    assert_eq!(seam.item().free, (2..10).into());

    seam.book = Book::new(scope(), seam.book.sequence());
    let keys = Vec::from_iter(seam.cut.scan(DUE_AUDIT_PREFIX).into_iter().map(|(key, _)| key));
    assert!(seam.take_keys(&keys, Moment::default()).0 < MADE_UP / 2);
    let rows = seam.take_patiently([].into_iter(), Moment::default());
    assert!(rows.iter().all(|&rows| rows < MADE_UP / 2), "one decision reads every loan");
    seam.catch_up(usize::MAX);
    assert_eq!(seam.item().free, (1..10).into(), "the next leader has not made the audit");
    assert_eq!(seam.values::<Units>(TWICE_PREFIX), [(0..1).into()]);
    assert!(seam.cut.scan(DUE_AUDIT_PREFIX).is_empty());
}

/// A known bug, what is left of cuts-9.
#[test]
#[should_panic(expected = "it writes the whole list")]
fn one_more_unit_that_is_out_twice_is_noted_in_a_small_decision() {
    let mut seam = Seam::with(numbered_seats(10));
    seam.claim(1, &claim(1, Want::Count(1)));
    let made_up = Grant { number: 1, holder: claimant(2).holder, ..seam.right(1).grant };
    seam.decide(|draft| draft.note_twice(ITEM, &(100..).step_by(2).take(200_000).collect()));
    seam.take_together([sale_of_seats(made_up, (0..1).into())].into_iter(), Moment::default());
    assert!(codec::encoded_len(&seam.in_flight) < 100_000, "it writes the whole list");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    /// Each of 300 units is sold on three made-up grants, and most are returned. The cut lags.
    #[test]
    fn a_unit_is_free_just_when_no_loan_has_it_however_loans_change_while_they_are_read(
        order in Just(Vec::from_iter(0..900_u64)).prop_shuffle(),
        lags in prop::collection::vec(0..3_usize, 1..9),
    ) {
        let mut seam = Seam::with(numbered_seats(301));
        seam.claim(1, &claim(1, Want::Count(301)));
        let real = seam.right(1).grant;
        seam.give_back(&real, (0..300).into(), false);
        let grant = |number: u64| Grant { number: 1 + number, holder: claimant(2).holder, ..real.clone() };
        let unit = |number| Units::from(number % 300..number % 300 + 1);
        let sales = seam.post_all(order.iter().map(|&it| sale_of_seats(grant(it), unit(it))));
        let returns = seam.post_all(order[..800].iter().map(|&it| Return::new(grant(it), unit(it), false)));
        seam.take_keys(&sales[..400], Moment::default());
        let (mut sales, mut returns) = (sales[400..].chunks(10), returns.chunks(10));
        let (mut keys, mut now) = (Vec::new(), Moment::default());
        for &lag in lags.iter().cycle() {
            keys.extend(sales.next().into_iter().chain(returns.next()).flatten().cloned());
            if keys.is_empty() && seam.book.audit_at().is_none() {
                break;
            }
            now = now + std::time::Duration::from_secs(1);
            keys = seam.take_keys(&keys, now).1;
            seam.catch_up(lag);

            let draft = &mut seam.book.draft(&seam.cut);
            let loans = [OPEN_PREFIX, CLOSED_PREFIX].into_iter().flat_map(|it| draft.read_all::<Loan>(it));
            let (out, twice) = audit::once_and_twice(loans.map(|loan| loan.out));
            prop_assert_eq!(draft.read::<Units>(&Item::twice_key(ITEM)).unwrap_or_default(), twice);
            prop_assert_eq!(&draft.item(ITEM).unwrap().free, &(&Units::from(0..301) - &out));
        }
        prop_assert_eq!(seam.values::<Loan>(CLOSED_PREFIX).iter().map(|loan| loan.out.len()).sum::<u64>(), 100);
    }

    /// The same beside a till that takes free units and closes its loans, while leaders come and go or the seam is forced.
    #[test]
    fn no_unit_is_freed_while_it_is_out_whoever_leads_while_its_loans_are_read(
        order in Just(Vec::from_iter(0..900_u64)).prop_shuffle(),
        steps in prop::collection::vec((0..3_usize, 0..16_u8), 60),
        forced_at in 0..120_u64,
    ) {
        let mut seam = Seam::with(numbered_seats(300));
        seam.claim(1, &claim(1, Want::Count(1)));
        let real = seam.right(1).grant;
        seam.give_back(&real, (0..1).into(), true);
        let grant = |number: u64| Grant { number: 1 + number, holder: claimant(2).holder, ..real.clone() };
        let unit = |number| Units::from(number % 300..number % 300 + 1);
        let sales = seam.post_all(order.iter().map(|&it| sale_of_seats(grant(it), unit(it))));
        seam.take_keys(&sales, Moment::default());
        let mut returns = order.chunks(15).map(|part| part.iter().map(|&it| Return::new(grant(it), unit(it), false)));
        let (mut keys, mut now, mut writer) = (Vec::new(), Moment::default(), WriterId::of_seam(scope()));
        for (step, &(lag, event)) in (1..).zip(&steps) {
            keys.extend(seam.post_all(returns.next().into_iter().flatten()));
            if event == 0 || step == forced_at {
                writer = if step == forced_at { WriterId([1; 10]) } else { writer };
                seam.book = Book::new(scope(), seam.book.sequence()).kept_by(writer);
                keys = seam.cut.scan(RETURN_PREFIX).into_iter().map(|(key, _)| key).collect();
            }
            if event > 8 && seam.claim(3, &claim(step, Want::Count(1))) == Outcome::Granted && event > 12 {
                let grant = seam.right(3).grant;
                keys.push(seam.post(&grant, Units::default(), true));
            }
            now = now + std::time::Duration::from_secs(1);
            keys = seam.take_keys(&keys, now).1;
            seam.catch_up(lag);

            let draft = &mut seam.book.draft(&seam.cut);
            let loans = [OPEN_PREFIX, CLOSED_PREFIX].into_iter().flat_map(|it| draft.read_all::<Loan>(it));
            let (out, _) = audit::once_and_twice(loans.map(|loan| loan.out));
            prop_assert_eq!(&draft.item(ITEM).unwrap().free, &(&Units::from(0..300) - &out));
        }
        while !keys.is_empty() {
            keys = seam.take_keys(&keys, now).1;
        }
        seam.take_patiently([].into_iter(), now);
        prop_assert!(seam.values::<Return>(RETURN_PREFIX).is_empty());
        let closed = seam.values::<Loan>(CLOSED_PREFIX);
        prop_assert!(closed.iter().all(|loan| loan.terms != Terms::Lost || loan.out.is_empty()));
        prop_assert_eq!(seam.item().open_loans, seam.values::<Loan>(OPEN_PREFIX).len() as u64);
    }
}

#[test]
fn an_item_that_was_created_again_is_judged_by_what_it_has_had_since() {
    let count = Supply::Count;
    let mut seam = Seam::with(count(100));
    seam.stock(vec![StockChange::Delete, StockChange::Create(count(50)), StockChange::Add(count(20))])
        .unwrap();
    let is_same =
        [50, 70, 100, 150, 170].map(|units| seam.stock(vec![StockChange::Create(count(units))]).is_ok());
    assert_eq!(is_same, [true, true, false, false, false]);

    let rows = |labels: &[&str]| Supply::Seats(SeatMap(labels.iter().map(|label| seats(&[label])).collect()));
    let mut seam = Seam::with(hall());
    seam.stock(vec![StockChange::Delete, StockChange::Create(rows(&["A"])), StockChange::Add(rows(&["B"]))])
        .unwrap();
    assert_eq!(seam.stock(vec![StockChange::Create(rows(&["A", "B"]))]), Ok(()));
}
