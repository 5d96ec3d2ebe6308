//! A keeper that is forced while its old voters go on deciding, over rows in memory. Each side has one site's seam.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;

use super::tests::{DECISIONS_KEY, decided_by_others, note_decision};
use super::*;

mod additions;
mod backfill;
mod debts;
mod lost_seats;
mod releases;
mod withdrawn_seats;

const ITEM: &str = "cap";
const FORCED_AT: u64 = 1 << 36;

fn scopes() -> [Scope; 3] {
    ["tour", "north", "south"].map(|name| name.parse().unwrap())
}

fn root() -> Scope {
    scopes()[0]
}

fn book(scope: Scope, sequence: u64) -> Book {
    Book::new(scope, sequence).sharing_every(Duration::from_millis(100))
}

/// With the stock scope, if there is one.
struct Cut<'a>(MemoryCut<'a>, Incarnation, Option<Scope>);

impl Rows for Cut<'_> {
    fn row(&self, key: &str) -> Row {
        self.0.row(key)
    }

    fn scan(&self, prefix: &str) -> Vec<(String, Row)> {
        self.0.scan(prefix)
    }

    fn scan_after(&self, prefix: &str, after: Option<&str>, rows_max: usize) -> Vec<(String, Row)> {
        self.0.scan_after(prefix, after, rows_max)
    }

    fn row_in(&self, scope: Scope, key: &str) -> Row {
        self.0.row_in(scope, key)
    }

    fn decided_by_others(&self, writer: WriterId) -> Option<u128> {
        Some(decided_by_others(Some(&self.row(DECISIONS_KEY)), writer))
    }

    fn sites(&self) -> Vec<Scope> {
        self.0.sites()
    }

    fn incarnation(&self) -> Incarnation {
        self.1
    }

    fn keepers(&self) -> Vec<Scope> {
        self.2.filter(|_| self.0.scope == root()).into_iter().collect()
    }

    fn catalog(&self) -> Option<Scope> {
        (self.2 == Some(self.0.scope)).then(root)
    }
}

/// A cluster, or one side of its partition.
struct Side {
    rows: BTreeMap<Scope, BTreeMap<String, Row>>,
    books: BTreeMap<Scope, Book>,
    /// What the other side lacks.
    log: Vec<Group>,
    /// Of its till.
    home: Scope,
    /// Numbers its claims, requests and groups.
    counter: u64,
    now: Moment,
    incarnation: Incarnation,
    stock_scope: Option<Scope>,
    /// What its returns have cost of a leader's budget for heavy ones.
    read_bytes: usize,
}

impl Side {
    fn with(supply: Supply) -> Self {
        let mut side = Self::empty(None);
        assert!(side.change(StockChange::Create(supply)));
        side
    }

    fn empty(stock_scope: Option<Scope>) -> Self {
        Self {
            rows: scopes().map(|scope| (scope, BTreeMap::new())).into(),
            books: scopes().map(|scope| (scope, book(scope, 0))).into(),
            log: Vec::new(),
            home: scopes()[1],
            counter: 0,
            now: Moment::default(),
            incarnation: Incarnation::FIRST,
            stock_scope,
            read_bytes: 0,
        }
    }

    /// Keeps the old voters and the north. Returns the side with the forced root and the south.
    fn divide(&mut self) -> Self {
        let [_, _, south] = scopes();
        let (leap, counter) = (self.books[&root()].sequence() + FORCED_AT, self.counter + (1 << 20));
        let forced = book(root(), leap).kept_by(WriterId::of_forced_seam(root(), leap));
        let books = [(root(), forced), (south, self.books.remove(&south).unwrap())].into();
        self.log.clear();
        Self { rows: self.rows.clone(), books, log: Vec::new(), home: south, counter, ..*self }
    }

    fn heal(&mut self, mut old: Self) {
        old.log.drain(..).for_each(|group| self.merge(group));
        self.books.extend(old.books.remove_entry(&old.home));
        self.now = self.now.max(old.now);
        self.settle();
    }

    /// Freezes the stock, as a restore from a backup of this moment would. No open loan has sold anything.
    fn restore(&mut self) {
        self.restore_as(Incarnation(1));
    }

    fn restore_as(&mut self, incarnation: Incarnation) {
        self.incarnation = incarnation;
        for scope in scopes().into_iter().rev() {
            self.books.insert(scope, book(scope, self.books[&scope].sequence()).taking_over());
            self.decide(scope, |draft| draft.freeze(&name_at(scope), |_| Ok::<_, ()>(Units::default())))
                .unwrap();
            self.books.insert(scope, book(scope, self.books[&scope].sequence()));
        }
    }

    /// Leaves the rows as format 34 would have, which wrote none with this prefix.
    fn forget(&mut self, prefix: &str) {
        for (&scope, rows) in &mut self.rows {
            rows.retain(|key, _| !key.starts_with(prefix));
            self.books.insert(scope, book(scope, self.books[&scope].sequence()));
        }
    }

    fn merge(&mut self, group: Group) {
        let is_in_books =
            |edit: &Edit| [ITEM_PREFIX, OPEN_PREFIX, CLOSED_PREFIX].iter().any(|it| edit.key.starts_with(it));
        if group.edits.iter().any(is_in_books) {
            note_decision(self.rows.get_mut(&group.home).unwrap(), group.dot);
        }
        for Edit { scope, key, op } in &group.edits {
            self.rows.get_mut(scope).unwrap().entry(key.clone()).or_default().merge(group.dot, op);
        }
        self.log.push(group);
    }

    fn decide<T>(&mut self, scope: Scope, requests: impl FnOnce(&mut Draft<'_>) -> T) -> T {
        let cut = MemoryCut { scopes: &self.rows, scope, root_and_sites: &scopes(), may_be_forged: false };
        let cut = Cut(cut, self.incarnation, self.stock_scope);
        let book = self.books.get_mut(&scope).unwrap();
        let mut draft = book.draft(&cut);
        for (key, _) in [NOTICE_PREFIX, RETURN_PREFIX].into_iter().flat_map(|prefix| cut.scan(prefix)) {
            self.read_bytes += draft.take_returns(&key);
        }
        let answer = requests(&mut draft);
        draft.share(self.now);
        let decision = draft.finish();
        book.settle(book.sequence());
        decision.into_iter().for_each(|group| self.merge(group));
        answer
    }

    fn item(&mut self, scope: Scope) -> Item {
        self.decide(scope, |draft| draft.item(&name_at(scope)).unwrap().clone())
    }

    fn settle(&mut self) {
        for _ in 0..6 {
            self.now = self.now + Duration::from_millis(100);
            for scope in Vec::from_iter(self.books.keys().copied()) {
                self.decide(scope, |draft| _ = draft.item(&name_at(scope)));
            }
        }
    }

    fn change(&mut self, change: StockChange) -> bool {
        self.counter += 1;
        let (id, changes) = (RequestId(self.counter), vec![(ITEM.into(), change)]);
        let request = StockRequest { id, scope: root(), changes, dry_run: false, key: None };
        self.decide(root(), |draft| draft.change_stock(DeviceId(0), &request)).is_ok()
    }

    fn claimant(&mut self) -> (Claimant, ClaimId) {
        self.counter += 1;
        let device = DeviceId(u64::from(self.home == scopes()[2]));
        (
            Claimant { device, holder: HolderId::of_life(device, LifeId(0)), home: self.home },
            ClaimId(self.counter),
        )
    }

    fn rights(&self) -> Vec<(Right, Units)> {
        let rows = self.rows.values().flat_map(|rows| rows.scan(RIGHT_PREFIX));
        rows.filter_map(|(_, row)| Right::from_row(&row)).collect()
    }

    fn claim(&mut self, lender: Scope, want: Want) -> Result<Right, Outcome> {
        let (claimant, id) = self.claimant();
        let outcome = self
            .decide(lender, |draft| draft.claim(claimant, &Claim::new(id, lender, name_at(lender), want)));
        self.rights().into_iter().map(|(right, _)| right).find(|right| right.grant.claim == id).ok_or(outcome)
    }

    fn top_up(&mut self, lender: Scope, want: u64) {
        let ((claimant, id), now) = (self.claimant(), self.now);
        let demand = Demand { units_per_hour: want, want };
        let top_up = TopUp { id, scope: lender, item: name_at(lender), demand, stock: 0 };
        self.decide(lender, |draft| _ = draft.top_up(now, claimant, &top_up));
        self.settle();
    }

    fn upload(&mut self, edits: Vec<Edit>) {
        self.counter += 1;
        let dot = Dot { writer: WriterId::of_run(DeviceId(0), RunId(self.counter)), sequence: 1 };
        self.merge(Group { dot, home: self.home, edits });
        self.settle();
    }

    /// Uses all that is left of a right.
    fn use_up(&mut self, grant: &Grant, left: Units, is_sale: bool) {
        let home =
            if grant.holder == HolderId::of_life(DeviceId(0), LifeId(0)) { scopes()[1] } else { scopes()[2] };
        let (units, op) = if is_sale {
            (Units::default(), Op::Spend(left, Vec::new()))
        } else {
            (left.clone(), Op::HandBack(left))
        };
        self.upload(vec![
            Return::new(grant.clone(), units, true).edit(),
            Edit { scope: home, key: grant.right_key(), op },
        ]);
    }

    fn sell(&mut self, lender: Scope, want: Want) -> Result<Right, Outcome> {
        let right = self.claim(lender, want)?;
        self.use_up(&right.grant, right.units.clone(), true);
        Ok(right)
    }

    fn refund(&mut self, grant: &Grant, units: Units) {
        self.upload(vec![Return::new(grant.clone(), units, false).refund_edit()]);
    }
}

fn name_at(scope: Scope) -> String {
    if scope == root() { ITEM.into() } else { Slice::name(root(), ITEM) }
}

fn seats(labels: &str) -> Vec<String> {
    labels.split(' ').map(String::from).collect()
}

fn row(labels: &str) -> Supply {
    Supply::Seats(SeatMap(vec![seats(labels)]))
}

fn sells(side: &mut Side, seat: &str) -> bool {
    side.sell(root(), Want::Seats(seats(seat))).inspect(|right| assert_eq!(right.seats[0].0, seat)).is_ok()
}

#[test]
fn units_that_each_epoch_dealt_to_another_site_can_be_sold_only_once_after_the_healing() {
    let ([_, north, south], mut old) = (scopes(), Side::with(Supply::Count(400)));
    let mut forced = old.divide();
    old.top_up(north, 250);
    forced.top_up(south, 250);
    forced.heal(old);
    // The tills give up what has been recalled, and keep the rest.
    for (right, left) in forced.rights().into_iter().filter(|(right, _)| right.recalled) {
        forced.use_up(&right.grant, left, false);
    }
    let mut sellable: u64 = forced.rights().iter().map(|(_, left)| left.len()).sum();
    sellable += scopes().into_iter().map(|scope| forced.item(scope).free.len()).sum::<u64>();
    assert_eq!(sellable, 400);
}

#[test]
fn seats_that_went_back_to_the_old_voters_are_free_although_others_were_withdrawn() {
    let mut old = Side::with(row("A B C D E"));
    let held = old.claim(root(), Want::Seats(seats("A B"))).unwrap();
    let mut forced = old.divide();
    old.use_up(&held.grant, held.units, false);
    assert!(old.change(StockChange::Withdraw(Want::Seats(seats("C")))));
    assert!(forced.change(StockChange::Withdraw(Want::Seats(seats("D")))));
    forced.heal(old);
    assert_eq!(
        ["A", "B", "C", "D", "E"].map(|seat| sells(&mut forced, seat)),
        [true, true, false, false, true]
    );
    assert_eq!(forced.item(root()).stock, 3);
}

#[test]
fn a_refund_that_empties_a_loan_in_one_epoch_stands_although_the_other_has_written_the_loan() {
    for is_emptied_by_old in [true, false] {
        let mut old = Side::with(row("A B C"));
        let sale = old.sell(root(), Want::Count(3)).unwrap();
        let mut forced = old.divide();
        let (emptier, other) =
            if is_emptied_by_old { (&mut old, &mut forced) } else { (&mut forced, &mut old) };
        emptier.refund(&sale.grant, sale.units.clone());
        other.refund(&sale.grant, sale.units.lowest(1));
        forced.heal(old);
        assert_eq!(forced.item(root()).free, sale.units);
    }
}

#[test]
fn so_does_one_whose_units_were_lent_again_and_are_handed_back_just_as_the_epochs_meet() {
    let mut old = Side::with(row("A B C"));
    let sale = old.sell(root(), Want::Count(3)).unwrap();
    let mut forced = old.divide();
    old.refund(&sale.grant, sale.units.lowest(1));
    forced.refund(&sale.grant, sale.units.clone());
    forced.home = root();
    let Right { grant, units, .. } = forced.claim(root(), Want::Count(3)).unwrap();
    let hand_back = Edit { scope: root(), key: grant.right_key(), op: Op::HandBack(units.clone()) };
    let dot = Dot { writer: WriterId::of_run(DeviceId(0), RunId(u64::MAX)), sequence: 1 };
    forced.merge(Group { dot, home: root(), edits: vec![Return::new(grant, units, true).edit(), hand_back] });
    forced.heal(old);
    assert_eq!(forced.item(root()).free, sale.units);
}

#[test]
fn so_does_one_of_a_loan_that_the_old_voters_made_after_the_forcing() {
    let mut old = Side::with(row("A B C"));
    let mut forced = old.divide();
    let sale = old.sell(root(), Want::Count(3)).unwrap();
    old.log.drain(..).for_each(|group| forced.merge(group));
    forced.refund(&sale.grant, sale.units.lowest(1));
    old.refund(&sale.grant, sale.units.clone());
    forced.heal(old);
    assert_eq!(forced.item(root()).free, sale.units);
}

#[test]
fn a_withdrawal_takes_other_units_if_the_old_voters_have_sold_those() {
    let mut old = Side::with(Supply::Count(8));
    let mut forced = old.divide();
    old.sell(root(), Want::Count(3)).unwrap();
    assert!(forced.change(StockChange::Withdraw(Want::Count(2))));
    forced.heal(old);
    let item = forced.item(root());
    assert_eq!((item.stock, item.free.len()), (6, 3));
}

#[test]
fn restoring_a_keeper_that_was_forced_finds_no_unit_out_twice() {
    let mut old = Side::with(Supply::Count(100));
    old.sell(old.home, Want::Count(3)).unwrap();
    let mut forced = old.divide();
    forced.heal(old);
    forced.restore();
    assert_eq!(forced.rows[&root()].scan(TWICE_PREFIX), []);
    assert_eq!(forced.item(root()).frozen.len(), 97);
}

#[test]
fn a_unit_that_a_forced_site_sold_twice_stays_sold_after_a_restore_until_both_sales_are_refunded() {
    let ([_, north, _], mut side) = (scopes(), Side::with(Supply::Count(100)));
    side.sell(north, Want::Count(1)).unwrap();
    let books = [(north, book(north, FORCED_AT).kept_by(WriterId::of_forced_seam(north, FORCED_AT)))].into();
    let mut forced = Side { rows: side.rows.clone(), books, log: Vec::new(), counter: 1 << 20, ..side };
    let sales = [&mut side, &mut forced].map(|side| side.sell(north, Want::Count(1)).unwrap());
    assert_eq!(sales[0].units, sales[1].units);
    forced.log.into_iter().for_each(|group| side.merge(group));
    side.books.extend(forced.books);
    side.settle();

    side.restore();
    for (sale, is_last) in sales.iter().zip([false, true]) {
        side.refund(&sale.grant, sale.units.clone());
        assert_eq!(sale.units.is_subset(&side.item(root()).frozen), is_last);
    }
}

#[test]
fn a_restore_freezes_no_seat_that_one_epoch_sold_and_the_other_only_lent() {
    let mut old = Side::with(row("A B"));
    let mut forced = old.divide();
    assert!(sells(&mut old, "A"));
    forced.claim(root(), Want::Seats(seats("A"))).unwrap();
    forced.heal(old);
    forced.restore();
    assert_eq!(forced.item(root()).frozen, (1..2).into());
}

#[test]
fn a_restore_counts_as_stock_what_a_forced_site_sold_and_the_root_withdrew() {
    let ([_, north, south], mut old) = (scopes(), Side::with(Supply::Count(400)));
    let books = [(north, book(north, FORCED_AT).kept_by(WriterId::of_forced_seam(north, FORCED_AT)))].into();
    let mut forced = Side { rows: old.rows.clone(), books, log: Vec::new(), counter: 1 << 20, ..old };
    let sold = forced.sell(north, Want::Count(2)).unwrap();
    old.log.clear();
    assert_eq!(old.claim(root(), Want::Count(400)).err(), Some(Outcome::Waiting));
    old.settle();
    assert!(old.change(StockChange::Withdraw(Want::Count(400))));
    forced.books.extend([root(), south].map(|scope| old.books.remove_entry(&scope).unwrap()));
    old.books.clear();
    forced.heal(old);

    forced.restore();
    forced.refund(&sold.grant, sold.units.clone());
    let item = forced.item(root());
    assert_eq!((item.stock, &item.frozen & &item.withdrawn, item.frozen), (2, Units::default(), sold.units));
}

#[test]
fn a_late_sale_of_what_the_root_withdrew_leaves_no_more_units_than_stock_after_any_restore() {
    let ([_, north, south], mut old) = (scopes(), Side::with(Supply::Count(400)));
    let books = [(north, book(north, FORCED_AT).kept_by(WriterId::of_forced_seam(north, FORCED_AT)))].into();
    let mut forced = Side { rows: old.rows.clone(), books, log: Vec::new(), counter: 1 << 20, ..old };
    let (sold, held) =
        (forced.sell(north, Want::Count(2)).unwrap(), forced.claim(north, Want::Count(3)).unwrap());
    old.log.clear();
    assert_eq!(old.claim(root(), Want::Count(400)).err(), Some(Outcome::Waiting));
    old.settle();
    assert!(old.change(StockChange::Withdraw(Want::Count(400))));
    forced.books.extend([root(), south].map(|scope| old.books.remove_entry(&scope).unwrap()));
    old.books.clear();
    forced.heal(old);

    forced.restore();
    sell_late(&mut forced, &held.grant, held.units.clone());
    forced.refund(&held.grant, held.units);
    forced.restore();
    forced.refund(&sold.grant, sold.units.clone());
    let item = forced.item(root());
    assert_eq!((item.stock, item.free, item.frozen), (2, Units::default(), sold.units));
}

#[test]
fn late_sales_and_their_refunds_stand_whichever_epoch_of_a_restored_keeper_took_them() {
    let mut old = Side::with(row("A B C D E"));
    let grants = ["A B C", "D E"].map(|it| old.claim(root(), Want::Seats(seats(it))).unwrap().grant);
    old.restore();
    old.upload(old.late_sale(&grants[1], (3..5).into()));
    let mut forced = old.divide();
    old.upload(old.late_sale(&grants[0], (0..1).into()));
    forced.upload(forced.late_sale(&grants[0], (1..2).into()));
    old.refund(&grants[1], (3..5).into());
    forced.refund(&grants[1], (3..4).into());
    forced.heal(old);
    let item = forced.item(root());
    assert_eq!((item.free, item.frozen), (Units::default(), (2..5).into()));
}

impl Side {
    /// Word of a late sale of some units. If the item has seats, it names those with these numbers.
    fn late_sale(&self, grant: &Grant, units: Units) -> Vec<Edit> {
        let map = self.rows[&root()].row(&SeatMap::key(ITEM));
        let SeatMap(rows) = map.value().map(|value| codec::decode(value).unwrap()).unwrap_or_default();
        let labels =
            (0..).zip(rows.concat()).filter(|(unit, _)| units.contains(*unit)).map(|(_, label)| label);
        made_up_word(grant, units.clone(), &Vec::from_iter(labels).join(" "))
    }
}

/// Word of the sale of all of a right.
fn word_of(right: &Right) -> Vec<Edit> {
    let Right { grant, units, .. } = right.clone();
    vec![Return::late_sale(grant, units).of_seats(&right.prints(&right.units)).edit()]
}

/// The spend too, as a server would take it.
fn sell_late(side: &mut Side, grant: &Grant, units: Units) {
    let spend = Edit { scope: side.home, key: grant.right_key(), op: Op::Spend(units.clone(), Vec::new()) };
    side.upload([vec![spend], side.late_sale(grant, units)].concat());
}

#[test]
fn so_do_those_of_a_sites_grant() {
    let mut old = Side::with(Supply::Count(100));
    let Right { grant, units, .. } = old.claim(old.home, Want::Count(4)).unwrap();
    let unit = |place| &units.lowest(place + 1) - &units.lowest(place);
    let (first, last) = (units.lowest(2), &unit(2) | &unit(3));
    old.restore();
    sell_late(&mut old, &grant, first);
    let mut forced = old.divide();
    sell_late(&mut old, &grant, unit(2));
    old.refund(&grant, unit(0));
    // The site is on the other side, and had passed this on.
    let word = Return::late_sale(grant, unit(3)).edit();
    forced.upload(vec![Edit { scope: root(), ..word }]);
    forced.heal(old);
    let (item, sold) = (forced.item(root()), &unit(1) | &last);
    assert_eq!((item.free, item.frozen), (Units::default(), &Units::from(0..100) - &sold));
}

#[test]
fn a_refund_that_comes_before_its_late_sale_waits_for_it() {
    for (lender, is_lost) in [root(), scopes()[1]].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut side = Side::with(Supply::Count(100));
        let Right { mut grant, units, .. } = side.claim(lender, Want::Count(3)).unwrap();
        grant.number += u64::from(is_lost);
        side.restore();
        sell_late(&mut side, &grant, units.lowest(1));
        side.refund(&grant, units.lowest(2));
        sell_late(&mut side, &grant, &units - &units.lowest(1));
        assert_eq!(side.item(root()).frozen, &Units::from(0..100) - &(&units - &units.lowest(2)));
        assert!(side.rows.values().all(|rows| rows.scan(RETURN_PREFIX).is_empty()));
    }
}

#[test]
fn counted_units_that_are_added_after_a_restore_pay_for_a_late_sale_of_lost_ones() {
    let mut side = Side::with(Supply::Count(4));
    let grant = side.claim(root(), Want::Count(1)).unwrap().grant;
    side.restore();
    assert!(side.change(StockChange::Add(Supply::Count(4))));
    let new = side.item(root()).free;
    side.upload(side.late_sale(&grant, new.lowest(3)));
    assert_eq!((side.item(root()).free.len(), out_twice(&side)), (1, vec![]));
}

#[test]
fn a_late_sale_of_a_counted_item_that_is_created_again_with_seats_puts_no_seat_out_twice() {
    let (mut lost, mut side) = (Side::with(Supply::Count(2)), Side::empty(None));
    let sold = lost.claim(root(), Want::Count(1)).unwrap();
    side.restore();
    side.counter = lost.counter;
    assert!(side.change(StockChange::Create(row("A B"))) && sells(&mut side, "A"));
    side.upload(word_of(&sold));
    assert_eq!(out_twice(&side), [], "A has only one buyer");
}

#[test]
fn a_late_sale_of_a_seat_takes_a_free_unit_of_an_item_that_is_created_again_as_counted_stock() {
    for is_restored in [false, true] {
        let (mut lost, mut side) = (Side::with(row("A B")), Side::empty(None));
        let sold = lost.claim(root(), Want::Seats(seats("A"))).unwrap();
        if is_restored {
            side.restore();
        }
        side.counter = lost.counter;
        assert!(side.change(StockChange::Create(Supply::Count(2))));
        side.claim(root(), Want::Count(1)).unwrap();
        side.upload(word_of(&sold));
        assert_eq!((side.item(root()).free.len(), out_twice(&side)), (0, vec![]), "{is_restored}");
    }
}

/// A cluster that is restored from before the seats B and C were added, and the word of the sale of B.
fn lose_added_seats() -> (Side, Vec<Edit>) {
    let (mut lost, mut side) = (Side::with(row("A")), Side::with(row("A")));
    assert!(lost.change(StockChange::Add(row("B C"))));
    let sold = lost.claim(root(), Want::Seats(seats("B"))).unwrap();
    side.restore();
    side.counter = lost.counter;
    (side, word_of(&sold))
}

#[test]
fn a_sold_seat_that_a_restore_lost_is_not_on_sale_when_it_is_added_again() {
    for (again, is_sale_first) in ["B C", "C B", "C"].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut side, word) = lose_added_seats();
        side.upload(if is_sale_first { word.clone() } else { Vec::new() });
        assert!(side.change(StockChange::Add(row(again))));
        side.upload(if is_sale_first { Vec::new() } else { word });
        assert!(!sells(&mut side, "B"), "B is sold twice");
        assert!(sells(&mut side, "C"));
    }
}

#[test]
fn nor_when_all_that_is_frozen_is_released() {
    let (mut side, word) = lose_added_seats();
    side.upload(word);
    assert!(side.change(StockChange::Add(row("B C"))) && side.change(StockChange::ReleaseAll));
    assert_eq!(["A", "B", "C"].map(|seat| sells(&mut side, seat)), [true, false, true], "B is sold twice");
}

#[test]
fn nor_if_it_was_lost_with_a_cut() {
    let (mut side, (_, word)) = (Side::with(row("A")), lose_added_seats());
    side.upload(word);
    assert!(side.change(StockChange::Add(row("C B"))));
    assert_eq!(["A", "B"].map(|seat| sells(&mut side, seat)), [true, false], "B is sold twice");
}

/// The word goes from its lender to the root, since no seam has the item. That is created again at any moment.
#[test]
fn nor_if_its_whole_item_was_lost_with_a_cut_and_a_stock_scope_keeps_the_new_one() {
    let depot = scopes()[2];
    for (lender, moment) in [depot, root()].into_iter().flat_map(|it| (0..3).map(move |at| (it, at))) {
        let mut lost = Side::empty(Some(lender).filter(|&it| it == depot));
        assert!(lost.change(StockChange::Create(row("A B"))));
        let sold = lost.claim(lender, Want::Seats(seats("B"))).unwrap();

        let mut side = Side { counter: lost.counter, ..Side::empty(Some(depot)) };
        let dot = |run| Dot { writer: WriterId::of_run(DeviceId(0), RunId(run)), sequence: 1 };
        side.merge(Group { dot: dot(1), home: side.home, edits: word_of(&sold) });
        for (step, scope) in [depot, root(), depot, root(), depot].into_iter().enumerate() {
            if step == moment {
                let (id, changes) = (RequestId(1), vec![(ITEM.into(), StockChange::Create(row("A B")))]);
                let request = StockRequest { id, scope: root(), changes, dry_run: false, key: None };
                // The root has yet to see any return.
                let rows = side.rows[&root()].clone();
                side.rows.get_mut(&root()).unwrap().retain(|key, _| !key.starts_with(RETURN_PREFIX));
                side.decide(root(), |draft| draft.change_stock(DeviceId(0), &request)).unwrap();
                side.rows.get_mut(&root()).unwrap().extend(rows.scan(RETURN_PREFIX));
            }
            side.decide(scope, |_| ());
        }
        assert!(!side.item(depot).free.contains(1), "B is on sale again: {lender}, {moment}");

        let edits = vec![Return::new(sold.grant, sold.units, false).refund_edit()];
        side.merge(Group { dot: dot(2), home: side.home, edits });
        [root(), depot].into_iter().for_each(|scope| side.decide(scope, |_| ()));
        let Item { free, frozen, .. } = side.item(depot);
        assert_eq!((&free | &frozen).len(), 2, "the refund is lost: {lender}, {moment}");
    }
}

#[test]
fn a_seat_that_a_cut_lost_is_not_sold_again_although_it_was_first_added_in_another_place() {
    let orders = [("C B", None), ("B C", None), ("C", Some("B")), ("D C B", None), ("B", Some("C"))];
    for (first, (before, after)) in ["B C", "C B"].into_iter().flat_map(|it| orders.map(|order| (it, order)))
    {
        let (mut lost, mut side) = (Side::with(row("A")), Side::with(row("A")));
        assert!(lost.change(StockChange::Add(row(first))));
        let sold = lost.claim(root(), Want::Seats(seats("B"))).unwrap();
        side.counter = lost.counter;

        assert!(side.change(StockChange::Add(row(before))));
        side.upload(word_of(&sold));
        assert!(after.is_none_or(|after| side.change(StockChange::Add(row(after)))));
        assert!(!sells(&mut side, "B"), "B is on sale after its sale has arrived: {first}, {before}");
        assert!(sells(&mut side, "A"));
        assert!(sells(&mut side, "C"));
    }
}

#[test]
fn a_lost_sale_of_a_seat_that_its_item_was_created_with_freezes_no_other() {
    let [mut lost, mut side] = [(); 2].map(|()| Side::with(row("A B")));
    let sold = lost.claim(root(), Want::Seats(seats("B"))).unwrap();
    side.counter = lost.counter;
    assert!(side.change(StockChange::Add(row("C"))));
    side.upload(word_of(&sold));
    assert!(side.change(StockChange::Add(row("D"))));
    assert_eq!(["A", "B", "C", "D"].map(|seat| sells(&mut side, seat)), [true, false, true, true]);
}

#[test]
fn a_lost_seat_is_not_sold_again_although_the_seat_in_its_old_place_was_withdrawn() {
    let (restored, word) = lose_added_seats();
    for (mut side, loss) in [(Side::with(row("A")), "a lost cut"), (restored, "a restore")] {
        assert!(side.change(StockChange::Add(row("C B"))));
        assert!(side.change(StockChange::Withdraw(Want::Seats(seats("C")))));
        side.upload(word.clone());
        assert!(!sells(&mut side, "B"), "B is on sale after its sale has arrived, and {loss}");
    }
}

#[test]
fn a_sale_on_a_lost_grant_freezes_no_seat_of_an_item_that_is_newer_than_a_restore() {
    let [mut lost, mut side] = [(); 2].map(|()| {
        let mut side = Side::empty(None);
        side.restore();
        assert!(side.change(StockChange::Create(row("A B"))) && side.change(StockChange::Add(row("C D"))));
        side
    });
    let sold = lost.claim(root(), Want::Seats(seats("C"))).unwrap();
    side.counter = lost.counter;
    side.upload(word_of(&sold));
    assert_eq!(["A", "B", "C", "D"].map(|seat| sells(&mut side, seat)), [true, true, false, true]);
}

#[test]
fn a_lost_seat_is_not_sold_again_although_it_was_lent_when_its_sale_arrived() {
    let (mut side, (_, word)) = (Side::with(row("A")), lose_added_seats());
    side.counter += 100;
    assert!(side.change(StockChange::Add(row("C B"))));
    let Right { grant, units, .. } = side.claim(root(), Want::Seats(seats("B"))).unwrap();
    side.upload(word);
    side.use_up(&grant, units, false);
    assert!(!sells(&mut side, "B"), "B is on sale after its sale has arrived");
}

#[test]
fn a_lost_seat_stays_off_sale_whichever_side_of_a_force_its_sale_reached() {
    for is_forced in [true, false] {
        let (mut old, (_, word)) = (Side::with(row("A")), lose_added_seats());
        assert!(old.change(StockChange::Add(row("C B"))));
        let mut forced = old.divide();
        if is_forced { &mut forced } else { &mut old }.upload(word);
        forced.heal(old);
        assert_eq!(["A", "B"].map(|seat| sells(&mut forced, seat)), [true, false], "{is_forced}");
    }
}

#[test]
fn a_seat_that_a_cut_lost_is_not_sold_again_although_its_item_was_first_created_in_another_order() {
    let (mut lost, mut side) = (Side::with(row("B A")), Side::with(row("A B")));
    let sold = lost.claim(root(), Want::Seats(seats("B"))).unwrap();
    side.counter = lost.counter;
    side.upload(word_of(&sold));
    assert!(!sells(&mut side, "B"), "B is on sale after its sale has arrived");
}

#[test]
fn a_lost_seat_that_is_added_in_another_place_and_sold_before_its_first_sale_arrives_is_listed() {
    let (mut side, word) = lose_added_seats();
    assert!(side.change(StockChange::Add(row("C B"))) && sells(&mut side, "B"));
    side.upload(word);
    assert_eq!(out_twice(&side), [(2..3).into()], "two sales of B raise no alarm");
}

#[test]
fn a_lost_seat_that_is_added_in_another_place_cannot_be_released_until_its_sale_is_refunded() {
    let (mut side, word) = lose_added_seats();
    let Op::Write { value, .. } = &word[0].op else { unreachable!() };
    let Return { grant, sold, .. } = codec::decode(value).unwrap();
    side.upload(word);
    assert!(side.change(StockChange::Add(row("C B"))) && side.change(StockChange::ReleaseAll));
    let release = || StockChange::Release(Want::Seats(seats("B")));
    assert!(!side.change(release()) && !sells(&mut side, "B"), "B is sold twice");
    side.refund(&grant, sold);
    assert!(side.change(release()) && sells(&mut side, "B") && sells(&mut side, "C"));
    assert_eq!((out_twice(&side), side.rows[&root()].scan(LOST_SEATS_PREFIX)), (vec![], vec![]));
}

/// It was out when the first sale arrived.
#[test]
fn a_new_seat_that_comes_back_after_the_lost_sale_stays_sold_and_is_no_longer_listed() {
    for is_refund in [false, true] {
        let (mut side, word) = lose_added_seats();
        assert!(side.change(StockChange::ReleaseAll) && side.change(StockChange::Add(row("C B"))));
        let Right { grant, units, .. } = side.claim(root(), Want::Seats(seats("A B"))).unwrap();
        side.upload(word);
        side.use_up(&grant, units.clone(), is_refund);
        if is_refund {
            side.refund(&grant, units);
        }
        assert!(side.change(StockChange::ReleaseAll));
        assert_eq!(["A", "B"].map(|seat| sells(&mut side, seat)), [true, false], "B is sold twice");
        assert_eq!(out_twice(&side), []);
    }
}

#[test]
fn so_does_an_added_seat_that_comes_back_after_the_sale_of_one_that_a_cut_lost() {
    for again in ["C B", "B"] {
        let (mut lost, mut side) = (Side::with(row("A")), Side::with(row("A")));
        assert!(lost.change(StockChange::Add(row(if again == "B" { "C B" } else { "B C" }))));
        let sold = lost.claim(root(), Want::Seats(seats("B"))).unwrap();
        side.counter = lost.counter;
        assert!(side.change(StockChange::Add(row(again))));
        let Right { grant, units, .. } = side.claim(root(), Want::Seats(seats("A B"))).unwrap();
        side.upload(word_of(&sold));
        side.use_up(&grant, units, false);
        assert_eq!(["A", "B"].map(|seat| sells(&mut side, seat)), [true, false], "B is sold twice");
    }
}

fn out_twice(side: &Side) -> Vec<Units> {
    let rows = side.rows[&root()].scan(TWICE_PREFIX);
    rows.iter().map(|(_, row)| codec::decode(row.value().unwrap()).unwrap()).collect()
}

#[test]
fn neither_an_old_seat_nor_another_that_is_sold_after_the_lost_sale_is_listed() {
    let (mut side, word) = lose_added_seats();
    assert!(side.change(StockChange::ReleaseAll) && sells(&mut side, "A"));
    assert!(side.change(StockChange::Add(row("B C"))));
    side.upload(word.clone());
    assert!(sells(&mut side, "C"));
    side.upload(word);
    assert_eq!(out_twice(&side), []);
}

#[test]
fn a_lost_seat_is_not_on_sale_although_one_side_of_a_force_had_its_sale_and_the_other_added_it() {
    for is_forced in [true, false] {
        let (mut old, (_, word)) = (Side::with(row("A")), lose_added_seats());
        let mut forced = old.divide();
        let (told, other) = if is_forced { (&mut forced, &mut old) } else { (&mut old, &mut forced) };
        told.upload(word);
        assert!(other.change(StockChange::Add(row("C B"))));
        forced.heal(old);
        assert_eq!(["B", "C"].map(|seat| sells(&mut forced, seat)), [false, true], "{is_forced}");
    }
}

#[test]
fn a_sale_is_booked_once_although_its_seat_is_added_in_the_decision_that_takes_its_word() {
    let (mut side, word) = lose_added_seats();
    let Op::Write { value, .. } = &word[0].op else { unreachable!() };
    let Return { grant, sold, .. } = codec::decode(value).unwrap();
    side.refund(&grant, sold);
    side.merge(Group { dot: Dot { writer: WriterId([1; 10]), sequence: 1 }, home: side.home, edits: word });
    assert!(side.change(StockChange::Add(row("C B"))));
    assert_eq!(side.rows[&root()].scan("$return/+")[0].1.versions.len(), 1);
    side.settle();
    assert!(side.change(StockChange::ReleaseAll) && sells(&mut side, "B"), "a refunded seat stays sold");
}

/// Word of a sale that names any seats under any numbers.
fn made_up_word(grant: &Grant, units: Units, labels: &str) -> Vec<Edit> {
    let prints = Vec::from_iter(labels.split_whitespace().map(SeatPrint::of));
    vec![Return::late_sale(grant.clone(), units).of_seats(&prints).edit()]
}

proptest! {
    /// Whatever is made up, its refunds free no seat that has another buyer, and leave none off sale.
    #[test]
    fn made_up_sales_of_seats_free_none_twice_and_lose_none(
        is_restored: bool,
        steps in prop::collection::vec((0..4u8, 0..5u64, 0..5usize, 0..5usize), 1..16),
    ) {
        let (labels, mut side, mut sold) = (seats("A B C D E"), Side::with(row("A B C")), Vec::new());
        let grant = sell_on_lost_grant(&mut side, root(), Units::default());
        if is_restored {
            side.restore();
        }
        for (step, unit, one, other) in steps {
            let first = if unit == 4 { u64::MAX - 2 } else { unit };
            let named = [format!("{} {}", labels[one], labels[other]), String::new()];
            match step {
                0 | 1 => side.upload(made_up_word(&grant, (first..first + 2).into(), &named[usize::from(step)])),
                2 => side.refund(&grant, (unit..unit + 1).into()),
                _ => {
                    side.change(StockChange::Add(row(&labels[one])));
                    side.change(StockChange::ReleaseAll);
                    sold.extend(sells(&mut side, &labels[one]).then_some(&labels[one]));
                }
            }
        }
        labels.iter().for_each(|label| _ = side.change(StockChange::Add(row(label))));
        side.settle();
        side.refund(&grant, (0..10).into());
        side.change(StockChange::ReleaseAll);
        sold.extend(labels.iter().filter(|label| sells(&mut side, label)));
        sold.sort();
        prop_assert_eq!(sold, Vec::from_iter(&labels));
    }

    /// An item is lost, whole or in part. Its seats are added again in any order, while the lost sales and some of their
    /// refunds arrive, and new sales are made.
    #[test]
    fn a_lost_seat_is_on_sale_just_if_it_has_no_buyer_and_has_an_alarm_just_if_it_has_two(
        (is_restored, is_lost_whole, is_kept) in any::<(bool, bool, bool)>(),
        first_order in Just(seats("B C D E")).prop_shuffle(),
        steps in Just(Vec::from_iter(0..16usize)).prop_shuffle(),
        (lost_sales, refunds, new_sales) in any::<([bool; 4], [bool; 4], [bool; 4])>(),
    ) {
        let depot = Some(scopes()[2]).filter(|_| is_kept);
        let (keeper, labels) = (depot.unwrap_or(root()), seats("B C D E"));
        let stock = |side: &mut Side, supply: Supply| {
            side.counter += 1;
            let is_new = side.rows[&root()].scan(ITEM_PREFIX).is_empty();
            let (scope, change) =
                if is_new { (root(), StockChange::Create(supply)) } else { (keeper, StockChange::Add(supply)) };
            let (id, changes) = (RequestId(side.counter), vec![(ITEM.into(), change)]);
            let request = StockRequest { id, scope, changes, dry_run: false, key: None };
            side.decide(scope, |draft| draft.change_stock(DeviceId(0), &request)).unwrap();
        };
        let settle = |side: &mut Side| (0..4).for_each(|_| [root(), keeper].into_iter().for_each(|it| side.decide(it, |_| ())));
        let send = |side: &mut Side, edits| {
            side.counter += 1;
            let dot = Dot { writer: WriterId::of_run(DeviceId(0), RunId(side.counter)), sequence: 1 };
            side.merge(Group { dot, home: side.home, edits });
            settle(side);
        };
        let [mut lost, mut side] = [(); 2].map(|()| Side::empty(depot));
        if !is_lost_whole {
            [&mut lost, &mut side].into_iter().for_each(|side| stock(side, row("A")));
        }
        stock(&mut lost, row(&first_order.join(" ")));
        let seat = |at: usize| Want::Seats(vec![labels[at].clone()]);
        let rights = [0, 1, 2, 3].map(|at| lost.claim(keeper, seat(at)).unwrap());
        side.counter = lost.counter;
        if is_restored {
            side.restore();
        }

        let mut buyers = [0, 1, 2, 3].map(|at| usize::from(lost_sales[at] && !refunds[at]));
        for (step, at) in steps.into_iter().map(|it| (it / 4, it % 4)) {
            let Right { grant, units, .. } = rights[at].clone();
            match step {
                0 => stock(&mut side, row(&labels[at])),
                1 if lost_sales[at] => send(&mut side, word_of(&rights[at])),
                2 if lost_sales[at] && refunds[at] => send(&mut side, vec![Return::new(grant, units, false).refund_edit()]),
                3 if new_sales[at] => buyers[at] += usize::from(side.claim(keeper, seat(at)).is_ok()),
                _ => {}
            }
        }
        settle(&mut side);
        let item = side.item(keeper);
        let twice = side.rows[&keeper].row(&Item::twice_key(&name_at(keeper)));
        let twice: Units = twice.value().map(|it| codec::decode(it).unwrap()).unwrap_or_default();
        let seating = side.decide(keeper, |draft| draft.seating(&name_at(keeper))).unwrap();
        for (label, buyers) in labels.iter().zip(buyers) {
            let place = seating.units(std::slice::from_ref(label)).unwrap();
            prop_assert_eq!(place.is_subset(&(&item.free | &item.frozen)), buyers == 0, "{}", label);
            prop_assert_eq!(place.is_subset(&twice), buyers == 2, "{}", label);
        }
        prop_assert!(is_restored || item.frozen.is_empty());
        prop_assert!(side.rows.values().all(|rows| rows.scan(LOST_SEATS_PREFIX).is_empty()));
    }
}

#[test]
fn a_till_that_makes_up_sales_of_lost_seats_fills_only_its_own_row() {
    let (mut side, word) = lose_added_seats();
    let (holder, item) = (HolderId([6; 10]), ITEM.into());
    let (claim, incarnation) = (ClaimId(1), Incarnation::FIRST);
    let grant = Grant { scope: root(), item, lender: root(), number: 1, holder, claim, incarnation };
    let labels = Vec::from_iter((0..10_000).map(|it| it.to_string())).join(" ");
    for number in 1..30 {
        side.upload(made_up_word(&Grant { number, ..grant.clone() }, (0..10_000).into(), &labels));
    }
    let rows = side.rows[&root()].scan(LOST_SEATS_PREFIX);
    // Two sales, and their count.
    assert!(rows.len() == 3 && codec::encoded_len(&rows) < 5 << 18);
    side.upload(word);
    assert!(side.change(StockChange::Add(row("C B"))));
    assert_eq!(["B", "C"].map(|seat| sells(&mut side, seat)), [false, true]);
}

#[test]
fn a_made_up_grant_does_not_keep_out_the_late_sale_of_another_with_its_number() {
    let mut side = Side::with(row("A B C"));
    let grant = side.claim(root(), Want::Seats(seats("A"))).unwrap().grant;
    side.restore();
    side.upload(side.late_sale(&Grant { holder: HolderId([6; 10]), ..grant.clone() }, (2..3).into()));
    side.upload(side.late_sale(&grant, (0..1).into()));
    assert_eq!(side.item(root()).frozen, (1..2).into());
}

/// Each epoch adds a row. The old voters sell a seat of theirs, and the forced seam perhaps one of its own.
fn add_seats_on_both_sides(ours: &str, theirs: &str, sold: Option<&str>) -> Side {
    let mut old = Side::with(row("A"));
    let mut forced = old.divide();
    assert!(old.change(StockChange::Add(row(theirs))) && sells(&mut old, "X"));
    assert!(sells(&mut forced, "A") && (ours.is_empty() || forced.change(StockChange::Add(row(ours)))));
    assert!(sold.is_none_or(|seat| sells(&mut forced, seat)));
    forced.heal(old);
    forced
}

#[test]
fn seats_that_either_epoch_added_are_all_in_the_map() {
    for (ours, unsold) in
        [("", "Y Z"), ("X Y Z", "Y Z"), ("X", "Y Z"), ("B", "B Y Z"), ("B Y C D", "B C D Y Z")]
    {
        let mut side = add_seats_on_both_sides(ours, "X Y Z", None);
        assert!(!sells(&mut side, "X"));
        assert!(seats(unsold).iter().all(|seat| sells(&mut side, seat)), "the forced seam added {ours}");
        assert_eq!(side.item(root()).stock, 2 + seats(unsold).len() as u64);
    }
}

/// A till of format 33 does not refuse such a basket itself.
#[test]
fn parties_with_too_many_ways_to_sit_are_seated_if_the_first_way_fits_and_never_hear_of_an_unknown_seat() {
    let sizes = Vec::from_iter(1..=13);
    let want = || Want::Parties(Box::new(Parties { sizes: sizes.clone(), own: Vec::new() }));
    let mut side = Side::with(Supply::Seats(SeatMap(vec![(0..100).map(|it| it.to_string()).collect()])));
    assert_eq!(check_claim(&Claim::new(ClaimId(1), root(), name_at(root()), want())), Ok(()));
    assert_eq!(side.sell(root(), want()).unwrap().units.len(), 91);
}

#[test]
fn a_merge_lets_one_till_have_more_seats_than_a_claim_can_name() {
    let half = Parties::OWN_MAX as u64 / 2 + 1;
    let labels = |side: &str| Vec::from_iter((0..half).map(|seat| format!("{side}{seat}"))).join(" ");
    let mut side = add_seats_on_both_sides(&labels("B"), &format!("X {}", labels("Y")), None);
    assert!(side.change(StockChange::ReleaseAll));
    for _ in 0..2 {
        assert_eq!(side.claim(root(), Want::Count(half)).unwrap().seats.len() as u64, half);
    }
}

#[test]
fn seats_that_the_old_voters_added_are_frozen_if_their_numbers_are_taken() {
    let mut side = add_seats_on_both_sides("B C", "X Y Z", Some("C"));
    assert!(["C", "X", "Y", "Z"].iter().all(|seat| !sells(&mut side, seat)));
    assert!(side.change(StockChange::Release(Want::Seats(seats("Y Z")))));
    assert!(sells(&mut side, "Y") && sells(&mut side, "Z"));
}

/// The loan of X has the number that B has in the merged map.
#[test]
fn a_seat_is_on_sale_although_the_old_voters_sold_another_under_its_number() {
    assert!(sells(&mut add_seats_on_both_sides("B C", "X Y Z", Some("C")), "B"), "B is off sale");
}

/// Both epochs add a row, and lend its first two seats. Returns the healed side, and the old and the forced right.
fn lend_different_seats_under_one_number() -> (Side, [Right; 2]) {
    let mut old = Side::with(row("A"));
    let mut forced = old.divide();
    assert!(old.change(StockChange::Add(row("X Y Z"))) && forced.change(StockChange::Add(row("B C D"))));
    let ours = forced.sell(root(), Want::Seats(seats("B C"))).unwrap();
    // The old voters' map turns up before their loan does.
    old.log.drain(..).for_each(|group| forced.merge(group));
    forced.settle();
    let theirs = old.claim(root(), Want::Seats(seats("X Y"))).unwrap();
    assert!(old.change(StockChange::Withdraw(Want::Seats(seats("Z")))));
    forced.heal(old);
    assert_eq!((&theirs.units, forced.rows[&root()].scan(TWICE_PREFIX)), (&ours.units, Vec::new()));
    (forced, [theirs, ours])
}

fn on_sale(side: &mut Side) -> String {
    assert!(side.change(StockChange::ReleaseAll));
    seats("A B C D X Y Z").into_iter().filter(|seat| sells(side, seat)).collect()
}

#[test]
fn two_seats_that_were_lent_under_one_number_each_come_back_by_their_own_return() {
    let (mut side, [theirs, ours]) = lend_different_seats_under_one_number();
    side.refund(&ours.grant, (1..2).into());
    side.upload(vec![Edit {
        scope: scopes()[1],
        key: theirs.grant.right_key(),
        op: Op::Spend((1..2).into(), Vec::new()),
    }]);
    side.use_up(&theirs.grant, (2..3).into(), false);
    assert_eq!(on_sale(&mut side), "ABDY");
    side.refund(&theirs.grant, (1..2).into());
    assert_eq!(on_sale(&mut side), "X");
}

#[test]
fn a_late_sale_under_an_old_number_is_of_the_seat_that_was_lent() {
    let (mut side, [theirs, ours]) = lend_different_seats_under_one_number();
    side.refund(&ours.grant, (1..2).into());
    side.restore();
    side.upload(made_up_word(&theirs.grant, (1..2).into(), "X"));
    assert_eq!(on_sale(&mut side), "ABDY");
}

/// B is out twice, and each epoch of the second force takes it back from another loan.
#[test]
fn a_unit_that_was_out_twice_is_on_sale_once_each_epoch_has_emptied_one_of_its_loans() {
    let mut old = Side::with(row("A B"));
    let mut middle = old.divide();
    let held = old.claim(root(), Want::Count(2)).unwrap();
    let sold = middle.sell(root(), Want::Count(2)).unwrap();
    middle.heal(old);
    middle.home = scopes()[1];
    let mut side = middle.divide();
    middle.use_up(&held.grant, held.units, false);
    middle.refund(&sold.grant, sold.units.lowest(1));
    side.refund(&sold.grant, sold.units.clone());
    side.heal(middle);
    assert!(sells(&mut side, "A"));
    let is_on_sale = sells(&mut side, "B");
    // Asking again does bring it back.
    side.refund(&sold.grant, sold.units);
    assert!(is_on_sale || sells(&mut side, "B"));
    assert!(is_on_sale, "B is off sale");
}

#[derive(Debug, Clone)]
enum Step {
    Claim { at_root: bool, count: u64 },
    TopUp { at_root: bool, want: u64 },
    UseUp { right: usize, is_sale: bool },
    Refund { sale: usize, count: u64 },
    Add(u64),
    Withdraw(u64),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        3 => (any::<bool>(), 1..6u64).prop_map(|(at_root, count)| Step::Claim { at_root, count }),
        1 => (any::<bool>(), 0..40u64).prop_map(|(at_root, want)| Step::TopUp { at_root, want }),
        4 => (0..8usize, any::<bool>()).prop_map(|(right, is_sale)| Step::UseUp { right, is_sale }),
        3 => (0..8usize, 1..6u64).prop_map(|(sale, count)| Step::Refund { sale, count }),
        1 => (1..9u64).prop_map(Step::Add),
        1 => (1..5u64).prop_map(Step::Withdraw),
    ];
    prop::collection::vec(step, 0..16)
}

impl Side {
    /// Notes each refund.
    fn play(&mut self, steps: Vec<Step>, refunds: &mut Vec<(Grant, Units)>) {
        for step in steps {
            let (home, holder) = (self.home, self.claimant().0.holder);
            let lender = |at_root| if at_root { root() } else { home };
            let rights = self.rights().into_iter();
            match step {
                Step::Claim { at_root, count } => drop(self.claim(lender(at_root), Want::Count(count))),
                Step::TopUp { at_root, want } => self.top_up(lender(at_root), want),
                Step::UseUp { right, is_sale } => {
                    let held = rights.filter(|(it, left)| it.grant.holder == holder && !left.is_empty());
                    if let Some((right, left)) = held.cycle().nth(right) {
                        self.use_up(&right.grant, left, is_sale);
                    }
                }
                Step::Refund { sale, count } => {
                    if let Some((right, _)) = rights.filter(|(_, left)| left.is_empty()).cycle().nth(sale) {
                        refunds.push((right.grant.clone(), right.units.lowest(count)));
                        self.refund(&right.grant, right.units.lowest(count));
                    }
                }
                Step::Add(count) => drop(self.change(StockChange::Add(Supply::Count(count)))),
                Step::Withdraw(count) => drop(self.change(StockChange::Withdraw(Want::Count(count)))),
            }
        }
    }

    /// The units that are free, or with a till or a customer. None that is free may be anywhere else.
    fn find_units(&mut self, refunds: &[(Grant, Units)]) -> Units {
        self.settle();

        let mut found = Units::default();
        for (Right { grant, units, .. }, _) in self.rights() {
            let rows = self.rows.values().map(|rows| rows.row(&grant.right_key()));
            let handed_back = rows.filter_map(|row| row.usage).map(|usage| usage.handed_back);
            let refunded = refunds.iter().filter(|(it, _)| *it == grant).map(|(_, units)| units.clone());
            found = &found | &handed_back.chain(refunded).fold(units, |left, back| &left - &back);
        }
        for scope in scopes() {
            let free = self.item(scope).free;
            assert_eq!(&found & &free, Units::default(), "free at {scope}");
            found = &found | &free;
        }
        found
    }
}

proptest! {
    #[test]
    fn after_the_healing_each_unit_in_stock_is_free_once_or_else_with_a_till_or_a_customer(
        stock in 5..120u64, before in steps(), of_old in steps(), of_forced in steps(), after in steps(),
    ) {
        let (mut old, mut refunds) = (Side::with(Supply::Count(stock)), Vec::new());
        old.play(before, &mut refunds);
        let mut side = old.divide();
        old.play(of_old, &mut refunds);
        side.play(of_forced, &mut refunds);
        side.heal(old);
        side.play(after, &mut refunds);
        let (found, item) = (side.find_units(&refunds), side.item(root()));
        prop_assert_eq!(&found, &(&Units::from(0..item.next_unit) - &item.withdrawn));
        prop_assert_eq!(found.len(), item.stock);
    }

    #[test]
    fn after_two_forces_no_unit_leaks_and_no_free_one_is_anywhere_else_whichever_old_voters_turn_up_first(
        stock in 5..120u64, mut play in prop::array::uniform6(steps()), order in 0..3,
    ) {
        let (mut old, mut refunds) = (Side::with(Supply::Count(stock)), Vec::new());
        let mut play = play.iter_mut().map(std::mem::take);
        old.play(play.next().unwrap(), &mut refunds);
        let mut middle = old.divide();
        old.play(play.next().unwrap(), &mut refunds);
        middle.play(play.next().unwrap(), &mut refunds);
        let (mut of_middle, mut old) = (play.next().unwrap(), Some(old));
        if order == 0 {
            middle.heal(old.take().unwrap());
            middle.home = scopes()[1];
        } else {
            // It is left with no site, and no till that holds a right.
            of_middle.retain(|step| {
                !matches!(step, Step::UseUp { .. } | Step::Claim { at_root: false, .. } | Step::TopUp { at_root: false, .. })
            });
        }
        let mut side = middle.divide();
        middle.play(of_middle, &mut refunds);
        side.play(play.next().unwrap(), &mut refunds);
        let overruled = if order == 1 { [old, Some(middle)] } else { [Some(middle), old] };
        overruled.into_iter().flatten().for_each(|it| side.heal(it));
        side.play(play.next().unwrap(), &mut refunds);
        let (found, item) = (side.find_units(&refunds), side.item(root()));
        prop_assert_eq!(&found, &(&Units::from(0..item.next_unit) - &item.withdrawn));
        prop_assert_eq!(found.len(), item.stock);
    }
}

/// A grant that no seam here knows of, and word that some of its units were sold.
fn sell_on_lost_grant(side: &mut Side, lender: Scope, units: Units) -> Grant {
    let (Claimant { holder, .. }, claim) = side.claimant();
    let (item, incarnation) = (ITEM.into(), side.incarnation);
    let grant = Grant { scope: root(), item, lender, number: 1 << 17, holder, claim, incarnation };
    side.upload(side.late_sale(&grant, units));
    grant
}

#[test]
fn a_unit_of_a_lost_grant_that_was_lent_again_is_recalled_and_stays_off_sale_until_it_is_refunded() {
    let mut side = Side::with(Supply::Count(4));
    side.top_up(root(), 1);
    let (right, left) = side.rights().remove(0);
    // A free unit would take its place.
    let rest = side.sell(root(), Want::Count(4 - left.len())).unwrap();
    let lost = sell_on_lost_grant(&mut side, root(), left.clone());
    assert!(side.rights()[0].0.recalled && side.rows[&root()].scan(TWICE_PREFIX).len() == 1);
    side.use_up(&right.grant, left.clone(), false);
    side.refund(&rest.grant, rest.units);
    assert_eq!(side.item(root()).free, &Units::from(0..4) - &left);
    side.refund(&lost, left);
    assert_eq!(side.item(root()).free, (0..4).into());
}

/// Makes up a sale of seat A on the grant that its next claim, of seat C, would get. Then sells C and refunds both.
fn sell_on_a_grant_that_is_yet_to_be_made(side: &mut Side) {
    let (claimant @ Claimant { holder, .. }, claim) = side.claimant();
    let number = (side.books[&root()].sequence() + 2) << Grant::PLACE_BITS | 1;
    let (item, incarnation) = (ITEM.into(), side.incarnation);
    let grant = Grant { scope: root(), item, lender: root(), number, holder, claim, incarnation };
    side.upload(side.late_sale(&grant, (0..1).into()));
    let claim = Claim::new(claim, root(), ITEM, Want::Seats(seats("C")));
    if side.decide(root(), |draft| draft.claim(claimant, &claim)) == Outcome::Granted {
        assert_eq!(side.rights()[0].0.grant, grant);
        side.use_up(&grant, (2..3).into(), true);
    }
    side.refund(&grant, (0..3).into());
}

#[test]
fn no_seat_vanishes_through_a_lost_grant_that_is_then_made() {
    let mut side = Side::with(row("A B C"));
    sell_on_a_grant_that_is_yet_to_be_made(&mut side);
    assert_eq!(side.item(root()).free, (0..3).into(), "a seat is neither free nor on any loan");
}

#[test]
fn nor_is_a_frozen_one_put_on_sale() {
    let mut side = Side::with(row("A B"));
    side.restore();
    assert!(side.change(StockChange::Add(row("C"))));
    sell_on_a_grant_that_is_yet_to_be_made(&mut side);
    // A unit that is out twice brings an audit about.
    (0..2).for_each(|_| _ = sell_on_lost_grant(&mut side, root(), (1..2).into()));
    assert!(!sells(&mut side, "A"), "a seat that nobody released is on sale");
}

#[test]
fn a_frozen_unit_is_frozen_again_once_it_is_back_from_a_lost_grant() {
    let mut side = Side::with(row("A B C"));
    side.restore();
    let lost = sell_on_lost_grant(&mut side, root(), (0..2).into());
    assert_eq!(side.item(root()).frozen, (2..3).into());
    side.upload(vec![Return::new(lost.clone(), (0..1).into(), false).edit()]);
    side.refund(&lost, (1..2).into());
    assert!(!sells(&mut side, "A") && !sells(&mut side, "B"), "a seat that nobody released is on sale");
    assert_eq!(side.item(root()).frozen, (0..3).into());
}

#[test]
fn a_refund_that_comes_before_its_sale_on_a_lost_grant_waits_for_it() {
    let (mut before_loss, mut side) = (Side::with(row("A B")), Side::with(row("A B")));
    let lost = before_loss.claim(root(), Want::Seats(seats("A"))).unwrap().grant;
    side.refund(&lost, (0..1).into());
    side.upload(side.late_sale(&lost, (0..1).into()));
    assert_eq!(side.item(root()).free, (0..2).into(), "a refunded seat stays off sale");
}

/// A claim that was on its way as the cut was lost is granted afterwards, and an operator takes that back.
#[test]
fn it_does_so_although_a_later_grant_to_that_holder_has_been_retired() {
    let (mut before_loss, mut side) = (Side::with(row("A B")), Side::with(row("A B")));
    let lost = before_loss.claim(root(), Want::Seats(seats("A"))).unwrap().grant;
    side.claim(root(), Want::Seats(seats("no such seat"))).unwrap_err();
    let later = side.claim(root(), Want::Seats(seats("B"))).unwrap();
    assert!(later.grant.holder == lost.holder && later.grant.claim > lost.claim);
    side.use_up(&later.grant, later.units, false);
    side.refund(&lost, (0..1).into());
    side.upload(side.late_sale(&lost, (0..1).into()));
    assert_eq!(side.item(root()).free, (0..2).into(), "a refunded seat stays off sale");
}

/// A known bug, bounds-4.
#[test]
#[should_panic(expected = "rows are left behind")]
fn refunds_that_are_repeated_leave_nothing_behind() {
    let mut side = Side::with(row("A B"));
    let mut rows_after_a_sale = || {
        let Right { grant, units, .. } = side.sell(root(), Want::Seats(seats("A"))).unwrap();
        (0..2).for_each(|_| side.refund(&grant, units.clone()));
        side.rows.values().flat_map(BTreeMap::values).filter(|row| !row.is_empty()).count()
    };
    let counts = [(); 5].map(|()| rows_after_a_sale());
    assert_eq!(counts[1], counts[4], "rows are left behind");
}

#[test]
fn a_sites_lost_grant_is_booked_wherever_its_units_are() {
    let ([_, north, south], mut side) = (scopes(), Side::with(Supply::Count(400)));
    side.top_up(north, 20);
    side.home = south;
    side.top_up(south, 20);
    for (right, left) in side.rights() {
        side.use_up(&right.grant, left, false);
    }
    let first_free = |scope| side.item(scope).free.ranges().next().map(|it| it.start..it.start + 1).unwrap();
    let sold: Units = scopes().map(first_free).into_iter().collect();
    let lost = sell_on_lost_grant(&mut side, north, sold.clone());
    let free =
        |side: &mut Side| scopes().iter().fold(Units::default(), |all, &it| &all | &side.item(it).free);
    side.settle();
    assert_eq!(free(&mut side).len(), 400 - sold.len());
    side.refund(&lost, sold);
    assert_eq!(free(&mut side), (0..400).into());
}

#[test]
fn an_early_refund_on_a_sites_lost_grant_waits_wherever_the_sale_is_booked() {
    let ([_, north, _], mut side) = (scopes(), Side::with(Supply::Count(400)));
    let free =
        |side: &mut Side| scopes().iter().fold(Units::default(), |all, &it| &all | &side.item(it).free);
    let first_free = |scope| side.item(scope).free.ranges().next().map(|it| it.start..it.start + 2).unwrap();
    let sold: Units = [root(), north].map(first_free).into_iter().collect();
    let (refunded, unsold): (Units, Units) = (sold.iter().step_by(2).collect(), (399..400).into());
    let lost = sell_on_lost_grant(&mut side, north, Units::default());
    side.refund(&lost, &refunded | &unsold);
    side.upload(side.late_sale(&lost, sold.clone()));
    assert_eq!(free(&mut side), &Units::from(0..400) - &(&sold - &refunded));
    assert!(side.rows.values().all(|rows| rows.scan(RETURN_PREFIX).is_empty()));
}

fn every_other(first_run: u64, runs: u64) -> Units {
    (first_run..first_run + runs).map(|it| 2 * it..2 * it + 1).collect()
}

/// Returns a restored cluster, and a grant that it may have lost, but for its number.
fn restored_with_much() -> (Side, Grant) {
    let mut side = Side::with(Supply::Count(1 << 20));
    let grant = side.claim(root(), Want::Count(1)).unwrap().grant;
    side.restore();
    (side, grant)
}

#[test]
fn made_up_late_sales_cannot_scatter_frozen_units_without_end_and_none_that_waits_is_released() {
    let ((mut side, grant), runs) = (restored_with_much(), crate::scatter::FROZEN_RUNS_MAX as u64);
    for part in 0..4 {
        let made_up = Grant { number: 100 + part, ..grant.clone() };
        side.upload(side.late_sale(&made_up, every_other(part * runs / 2, runs / 2)));
    }
    assert_eq!(side.item(root()).frozen.ranges().len() as u64, runs);

    let honest = Units::from(900_000..900_001);
    side.upload(side.late_sale(&grant, honest.clone()));
    let (id, changes) = (RequestId(0), vec![(ITEM.into(), StockChange::ReleaseAll)]);
    let release = StockRequest { id, scope: root(), changes, dry_run: false, key: None };
    let resumed = side.decide(root(), |draft| {
        draft.change_stock(DeviceId(0), &release).unwrap();
        draft.resume_returns()
    });
    assert_eq!(resumed.len(), 3);
    side.settle();
    let item = side.item(root());
    assert_eq!(&item.free & &(&honest | &every_other(0, 2 * runs)), Units::default(), "sold, and released");
    assert!(item.free.contains(900_001) && !item.frozen.contains(900_000));
}

#[test]
fn a_release_gets_further_however_many_sales_wait() {
    let (named, mut frozen) =
        (&every_other(0, 10_000) | &(999_999..1_000_000).into(), Units::from(0..1_000_000));
    frozen = crate::scatter::held_back(&frozen, &named);
    assert!(named.is_subset(&frozen) && frozen.ranges().len() < 5000);
    assert!(!frozen.contains(1), "no unit among the waiting sales can be released");
    assert!(!frozen.contains(500_000), "a sale in many runs keeps all between them frozen");
    (0..2).for_each(|_| frozen = crate::scatter::held_back(&frozen, &named));
    assert_eq!(frozen, named);
}

#[test]
fn nor_can_their_refunds() {
    let ((mut side, grant), runs) = (restored_with_much(), crate::scatter::FROZEN_RUNS_MAX as u64);
    for part in 0..4 {
        let made_up = Grant { number: 100 + part, ..grant.clone() };
        side.upload(side.late_sale(&made_up, (part * runs..(part + 1) * runs).into()));
        side.refund(&made_up, every_other(part * runs / 2, runs / 2));
    }
    assert!(side.item(root()).frozen.ranges().len() as u64 <= runs);
}

#[test]
fn a_made_up_sale_that_waits_keeps_no_other_units_frozen() {
    let ((mut side, grant), runs) = (restored_with_much(), crate::scatter::FROZEN_RUNS_MAX as u64);
    for part in 0..2 {
        let made_up = Grant { number: 100 + part, ..grant.clone() };
        side.upload(side.late_sale(&made_up, every_other(part * runs / 2, runs / 2)));
    }
    let both_ends = [1..2, 900_000..900_001, 900_002..900_003, 900_004..900_005, (1 << 20) - 1..1 << 20];
    side.upload(side.late_sale(&grant, both_ends.into_iter().collect()));
    let (id, changes) = (RequestId(0), vec![(ITEM.into(), StockChange::ReleaseAll)]);
    let release = StockRequest { id, scope: root(), changes, dry_run: false, key: None };
    side.decide(root(), |draft| draft.change_stock(DeviceId(0), &release)).unwrap();
    side.settle();
    assert!(side.item(root()).free.contains(800_000), "nothing is released");
}

#[test]
fn a_grant_that_was_taken_for_lost_and_comes_after_all_is_one_loan() {
    let mut old = Side::with(row("A B C"));
    let mut forced = old.divide();
    let grant = old.claim(root(), Want::Seats(seats("A B"))).unwrap().grant;
    let word = || made_up_word(&grant, (0..1).into(), "A");
    forced.upload(word());
    assert!(!sells(&mut forced, "A"));
    forced.heal(old);
    forced.upload(word());
    assert_eq!((forced.item(root()).free, forced.rows[&root()].scan(TWICE_PREFIX)), ((2..3).into(), vec![]));
    forced.use_up(&grant, (1..2).into(), false);
    forced.refund(&grant, (0..1).into());
    assert_eq!((forced.item(root()).free, forced.rights().len()), ((0..3).into(), 0));
}

#[test]
fn made_up_lost_grants_cannot_scatter_an_item_without_end() {
    let (mut side, runs) = (Side::with(Supply::Count(1 << 20)), crate::scatter::FREE_RUNS_MAX as u64);
    let undealt = side.item(root()).free.iter().next().unwrap() / 2;
    for first in [undealt, undealt + runs] {
        sell_on_lost_grant(&mut side, root(), (first..first + runs).map(|it| 2 * it..2 * it + 1).collect());
    }
    assert_eq!(side.item(root()).free.ranges().len() as u64, runs);
    assert_eq!(side.rows[&root()].scan(RETURN_PREFIX).len(), 1, "the second is kept for later");
}

proptest! {
    /// The overruled decisions turn up a few at a time, those of two epochs in any order.
    #[test]
    fn no_seat_that_any_of_three_epochs_sold_is_on_sale_once_all_have_turned_up(
        play in prop::array::uniform3(prop::collection::vec((0..5usize, any::<bool>()), 0..6)),
        turns in prop::collection::vec(0..2usize, 0..24),
    ) {
        let (labels, mut sold) = (seats("A B C D E"), Vec::new());
        let mut added = std::collections::BTreeSet::new();
        let mut old = Side::with(row("A"));
        let mut middle = old.divide();
        let mut side = middle.divide();
        for (epoch, steps) in [&mut old, &mut middle, &mut side].into_iter().zip(play) {
            for (seat, is_sold) in steps {
                epoch.change(StockChange::Add(row(&labels[seat])));
                added.insert(&labels[seat]);
                if is_sold && sells(epoch, &labels[seat]) {
                    sold.push(&labels[seat]);
                }
            }
        }
        for turn in turns {
            let log = if turn == 0 { &mut old.log } else { &mut middle.log };
            log.drain(..log.len().min(1)).for_each(|group| side.merge(group));
            side.settle();
        }
        side.heal(old);
        side.heal(middle);
        for seat in &sold {
            prop_assert!(!sells(&mut side, seat), "{} is sold again", seat);
        }
        prop_assert!(side.change(StockChange::ReleaseAll));
        for seat in added {
            prop_assert_eq!(sells(&mut side, seat), !sold.contains(&seat), "{} after the release", seat);
        }
    }
}

/// Adds a seat, sells it, or refunds a sale of it that this side knows of.
type SeatStep = (usize, u8);

#[derive(Default)]
struct BoxOffice {
    added: std::collections::BTreeSet<String>,
    unrefunded: Vec<Right>,
}

impl BoxOffice {
    fn play(&mut self, side: &mut Side, steps: Vec<SeatStep>) {
        for (seat, step) in steps {
            let label = &seats("A B C D E")[seat];
            let known = side.rights();
            let is_known =
                |sale: &Right| known.iter().any(|(it, left)| it.grant == sale.grant && left.is_empty());
            if step == 0 {
                if let Some(at) =
                    self.unrefunded.iter().position(|it| it.seats[0].0 == *label && is_known(it))
                {
                    let sale = self.unrefunded.remove(at);
                    side.refund(&sale.grant, sale.units);
                }
                continue;
            }
            side.change(StockChange::Add(row(label)));
            self.added.insert(label.clone());
            if step > 1 {
                self.unrefunded.extend(side.sell(root(), Want::Seats(seats(label))));
            }
        }
    }
}

proptest! {
    /// The second force may come after some of the first overruled decisions have turned up.
    #[test]
    fn after_two_forces_just_the_seats_with_no_ticket_can_be_released_and_sold(
        play in prop::array::uniform7(prop::collection::vec((0..5usize, 0..4u8), 0..4)),
        early in 0..12usize,
        turns in prop::collection::vec(0..2usize, 0..24),
    ) {
        let (mut office, mut play) = (BoxOffice::default(), play.into_iter());
        let mut play = |side: &mut Side| office.play(side, play.next().unwrap());
        let mut old = Side::with(row("A"));
        play(&mut old);
        let mut middle = old.divide();
        play(&mut old);
        play(&mut middle);
        old.log.drain(..old.log.len().min(early)).for_each(|group| middle.merge(group));
        play(&mut middle);
        let mut side = middle.divide();
        play(&mut middle);
        play(&mut side);
        for turn in turns {
            let log = if turn == 0 { &mut old.log } else { &mut middle.log };
            log.drain(..log.len().min(1)).for_each(|group| side.merge(group));
            side.settle();
        }
        side.heal(old);
        side.heal(middle);
        play(&mut side);
        prop_assert!(side.change(StockChange::ReleaseAll));
        for seat in &office.added {
            let has_ticket = office.unrefunded.iter().any(|sale| sale.seats[0].0 == *seat);
            prop_assert_eq!(sells(&mut side, seat), !has_ticket, "{}", seat);
        }
    }
}

impl Side {
    /// Another forcing of the root, which knows of no earlier one. It has no site's seam.
    fn force_apart(&self, rank: u64) -> Self {
        let (leap, counter) = (rank * FORCED_AT, self.counter + (rank << 24));
        let books = [(root(), book(root(), leap).kept_by(WriterId::of_forced_seam(root(), leap)))].into();
        Self { rows: self.rows.clone(), books, log: self.log.clone(), counter, ..*self }
    }

    /// Merges so many of the groups that another side has and this one lacks, after their causes.
    fn hear(&mut self, other: &Self, count: usize) {
        let is_news = |group: &&Group| self.log.iter().all(|known| known.dot != group.dot);
        let news = Vec::from_iter(other.log.iter().filter(is_news).take(count).cloned());
        news.into_iter().for_each(|group| self.merge(group));
        self.settle();
    }
}

#[test]
fn a_seat_stays_sold_that_one_overruled_epoch_added_and_another_lent() {
    let mut old = Side::with(row("A"));
    let mut side = old.force_apart(2);
    assert!(old.change(StockChange::Add(row("X Y Z"))));
    let mut middle = old.force_apart(1);
    assert!(sells(&mut middle, "X") && sells(&mut old, "Y"));
    assert!(side.change(StockChange::Add(row("B C D"))) && sells(&mut side, "D"));
    side.hear(&middle, usize::MAX);
    side.hear(&old, usize::MAX);
    assert_eq!(on_sale(&mut side), "ABCZ");
}

proptest! {
    /// Neither forcing knows of the other. Each epoch may hear of any part of what those that it overrules have done.
    #[test]
    fn after_parallel_forces_just_the_seats_with_no_ticket_can_be_released_and_sold(
        play in prop::array::uniform3(prop::collection::vec((0..5usize, 0..4u8), 0..4)),
        is_last_first: bool,
        turns in prop::collection::vec((0..6usize, 0..5usize, 0..4u8), 0..20),
    ) {
        let (mut office, [before, between, after]) = (BoxOffice::default(), play);
        let mut old = Side::with(row("A"));
        office.play(&mut old, before);
        let first = old.force_apart(1 + u64::from(is_last_first));
        office.play(&mut old, between);
        let second = old.force_apart(2 - u64::from(is_last_first));
        let (mut middle, mut side) = if is_last_first { (second, first) } else { (first, second) };
        for (turn, number, step) in turns {
            match turn {
                0 => office.play(&mut old, vec![(number, step)]),
                1 => office.play(&mut middle, vec![(number, step)]),
                2 => office.play(&mut side, vec![(number, step)]),
                3 => middle.hear(&old, number + 1),
                4 => side.hear(&old, number + 1),
                _ => side.hear(&middle, number + 1),
            }
        }
        side.hear(&middle, usize::MAX);
        side.hear(&old, usize::MAX);
        side.books.extend(old.books.into_iter().filter(|(scope, _)| *scope != root()));
        side.settle();
        office.play(&mut side, after);
        prop_assert!(side.change(StockChange::ReleaseAll));
        for seat in &office.added {
            let has_ticket = office.unrefunded.iter().any(|sale| sale.seats[0].0 == *seat);
            prop_assert_eq!(sells(&mut side, seat), !has_ticket, "{}", seat);
        }
    }
}

/// The seat was added after the backup, so the restored map lacks it when its sale arrives.
#[test]
fn a_sold_seat_that_a_restore_lost_is_not_sold_again_once_it_is_added_again() {
    let (mut side, mut future) = (Side::with(row("A")), Side::with(row("A")));
    assert!(future.change(StockChange::Add(row("B"))));
    let sold = future.claim(root(), Want::Seats(seats("B"))).unwrap();
    side.counter = future.counter;
    side.restore();
    side.upload(word_of(&sold));
    assert!(side.change(StockChange::Add(row("B"))));
    assert!(!sells(&mut side, "B"), "the seat is sold twice");
}

proptest! {
    /// A till makes up sales on grants that its next claims may get, at any seam, and sells and refunds as it likes.
    #[test]
    fn made_up_lost_grants_lose_no_unit_and_thaw_none(
        is_restored: bool,
        steps in prop::collection::vec((0..4u8, 0..3usize, 0..4u64, 0..400u64), 1..16),
    ) {
        let (mut side, mut grants) = (Side::with(Supply::Count(400)), Vec::new());
        if is_restored {
            side.restore();
            prop_assert!(side.change(StockChange::Add(Supply::Count(400))));
        }
        let free = |side: &mut Side| scopes().iter().fold(Units::default(), |all, &it| &all | &side.item(it).free);
        side.settle();
        let (before, everything) = (free(&mut side), Units::from(0..u64::MAX));
        for (step, seam, ahead, unit) in steps {
            let lender = scopes()[seam];
            if step < 3 {
                let (claimant @ Claimant { holder, .. }, claim) = side.claimant();
                let number = (side.books[&lender].sequence() + 1 + ahead) << Grant::PLACE_BITS | 1;
                let (item, incarnation) = (ITEM.into(), side.incarnation);
                let grant = Grant { scope: root(), item, lender, number, holder, claim, incarnation };
                side.upload(side.late_sale(&grant, (unit..unit + 3).into()));
                let claim = Claim::new(claim, lender, name_at(lender), Want::Count(1));
                side.decide(lender, |draft| draft.claim(claimant, &claim));
                grants.push(grant);
                side.top_up(lender, u64::from(step) * 10);
                for (right, left) in side.rights().into_iter().filter(|(_, left)| !left.is_empty()) {
                    side.use_up(&right.grant, left, true);
                    grants.push(right.grant);
                }
            } else if let Some(grant) = grants.get(unit as usize % grants.len().max(1)) {
                side.refund(grant, everything.clone());
            }
        }
        grants.iter().for_each(|grant| side.refund(grant, everything.clone()));
        let (after, frozen) = (free(&mut side), side.item(root()).frozen);
        prop_assert!(after.is_subset(&before), "{:?} have thawed", &after - &before);
        prop_assert_eq!((&after | &frozen).len(), if is_restored { 800 } else { 400 });
    }
}
