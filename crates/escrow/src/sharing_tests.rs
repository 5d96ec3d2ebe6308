//! One item, shared among the tills of its own site, over rows in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;

use super::*;

const ITEM: &str = "cap";
const INTERVAL: Duration = Duration::from_millis(250);

struct Site {
    book: Book,
    rows: BTreeMap<String, Row>,
    now: Moment,
    ids: u64,
    /// Those that have been sent and not yet looked at: the till, and how many units it may keep.
    trims: Vec<(u64, u64)>,
}

fn scope() -> Scope {
    "site".parse().unwrap()
}

fn claimant(till: u64) -> Claimant {
    Claimant { device: DeviceId(till), holder: HolderId::of_life(DeviceId(till), LifeId(0)), home: scope() }
}

impl Site {
    fn with(stock: u64) -> Self {
        let book = Book::new(scope(), 0).sharing_every(INTERVAL);
        let mut site =
            Self { book, rows: BTreeMap::new(), now: Moment::default(), ids: 0, trims: Vec::new() };
        let changes = vec![(ITEM.into(), StockChange::Create(Supply::Count(stock)))];
        let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false, key: None };
        site.decide(|draft| draft.change_stock(DeviceId(0), &request)).unwrap();
        site
    }

    fn decide<T>(&mut self, requests: impl FnOnce(&mut Draft<'_>) -> T) -> T {
        let mut draft = self.book.draft(&self.rows);
        self.rows.scan(RETURN_PREFIX).iter().for_each(|(key, _)| _ = draft.take_returns(key));
        let answer = requests(&mut draft);
        self.trims.extend(draft.share(self.now).trims.iter().map(|(till, trim)| (till.device.0, trim.keep)));
        if let Some(Group { dot, edits, .. }) = draft.finish() {
            edits.into_iter().for_each(|edit| self.merge(dot, edit));
            self.book.settle(dot.sequence);
        }
        answer
    }

    fn merge(&mut self, dot: Dot, Edit { key, op, .. }: Edit) {
        let row = self.rows.entry(key).or_default();
        row.merge(dot, &op);
        self.book.note_right(row);
    }

    fn run(&mut self, intervals: u32) {
        for _ in 0..intervals {
            self.now = self.now + INTERVAL;
            self.decide(|_| ());
        }
    }

    fn next_id(&mut self) -> ClaimId {
        self.ids += 1;
        ClaimId(self.ids)
    }

    fn ask(&mut self, till: u64, units_per_hour: u64, want: u64) {
        let (demand, stock, now) = (Demand { units_per_hour, want }, self.stock(till), self.now);
        let top_up = TopUp { id: self.next_id(), scope: scope(), item: ITEM.into(), demand, stock };
        self.decide(|draft| draft.top_up(now, claimant(till), &top_up)).unwrap();
    }

    fn claim(&mut self, till: u64, count: u64, for_later: bool) -> Outcome {
        let claim = Claim { for_later, ..Claim::new(self.next_id(), scope(), ITEM, Want::Count(count)) };
        self.decide(|draft| draft.claim(claimant(till), &claim))
    }

    fn rights(&self, till: u64) -> Vec<(Right, Units)> {
        let rows = self.rows.scan(&Right::prefix(claimant(till).holder));
        rows.iter().filter_map(|(_, row)| Right::from_row(row)).collect()
    }

    fn stock(&self, till: u64) -> u64 {
        self.rights(till).iter().map(|(_, left)| left.len()).sum()
    }

    /// A till sells or hands back all but so many units.
    fn keep_only(&mut self, till: u64, mut keep: u64, is_sale: bool) {
        for (Right { grant, .. }, left) in self.rights(till) {
            let units = &left - &left.lowest(keep);
            keep = keep.saturating_sub(left.len());
            let dot = Dot { writer: WriterId::of_run(DeviceId(till), RunId(1)), sequence: self.next_id().0 };
            if !is_sale {
                self.merge(dot, Return::new(grant.clone(), units.clone(), false).edit());
            }
            let op = if is_sale { Op::Spend(units, Vec::new()) } else { Op::HandBack(units) };
            self.merge(dot, Edit { scope: scope(), key: grant.right_key(), op });
        }
    }

    /// All but the `silent` tills carry out their trims.
    fn obey(&mut self, silent: &[u64]) {
        for (till, keep) in std::mem::take(&mut self.trims).into_iter().filter(|it| !silent.contains(&it.0)) {
            self.keep_only(till, keep, false);
        }
    }

    fn run_obeying(&mut self, intervals: u32, silent: &[u64]) {
        for _ in 0..intervals {
            self.obey(silent);
            self.run(1);
        }
    }
}

#[test]
fn a_till_that_opens_late_gets_the_same_share_as_the_first() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 900);
    assert!(site.stock(1) > 790);
    site.ask(2, 100, 900);
    site.run_obeying(3, &[]);
    assert!([1, 2].iter().all(|&till| (390..=400).contains(&site.stock(till))));
}

#[test]
fn the_reserve_is_refilled_from_the_till_that_sells_least_before_any_customer_waits() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 400);
    site.ask(2, 100, 400);
    site.run(1);
    site.keep_only(2, 300, true);
    for _ in 0..10 {
        assert_eq!(site.claim(3, 15, false), Outcome::Granted);
        site.run_obeying(1, &[]);
    }
    assert!((250..400).contains(&site.stock(1)), "it gives up only its excess");
    assert_eq!(site.stock(2), 300);
    assert!(site.rights(1).iter().all(|(right, _)| !right.recalled));
}

#[test]
fn a_till_that_does_not_answer_is_left_out_and_keeps_its_units() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 450);
    site.ask(2, 100, 350);
    site.run(1);
    assert_eq!(site.claim(3, 200, false), Outcome::Granted);
    site.run_obeying(6, &[1]);
    assert_eq!(site.stock(1), 450);
    let free = site.decide(|draft| draft.item(ITEM).unwrap().free.len());
    assert!(free >= 60 && free + site.stock(2) == 350, "the other till has made up the reserve: {free}");
}

#[test]
fn no_till_is_lent_anything_long_after_it_asked() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 800);
    assert_eq!(site.claim(3, 200, false), Outcome::Granted);
    site.ask(2, 100, 800);
    site.run(8);
    site.keep_only(1, 0, false);
    site.run(8);
    assert_eq!((site.stock(2), site.book.share_at()), (0, None));
}

#[test]
fn with_no_sale_and_no_new_forecast_units_come_to_rest_until_there_is_one() {
    let mut site = Site::with(60);
    let ask_all = |site: &mut Site, round: u64| {
        for till in 1..=12 {
            // Some rates fade, and some are forecasts.
            let units_per_hour = if till % 2 == 0 { 2000 * till } else { 200_000 * till / (10 + round) };
            site.ask(till, units_per_hour, 5000);
            site.run_obeying(3, &[]);
        }
    };
    (0..3).for_each(|round| ask_all(&mut site, round));
    let at_rest = site.book.sequence();
    (3..60).for_each(|round| ask_all(&mut site, round));
    assert_eq!(site.book.sequence(), at_rest);

    site.ask(13, 50_000, 5000);
    site.run_obeying(3, &[]);
    assert!(site.stock(13) > 0);
}

#[test]
fn a_new_leader_counts_what_tills_have_from_their_rights() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 900);
    site.keep_only(1, 700, true);
    site.book = Book::new(scope(), site.book.sequence()).sharing_every(INTERVAL);
    site.ask(2, 100, 900);
    site.run_obeying(3, &[]);
    let stocks = [site.stock(1), site.stock(2)];
    assert!(stocks.iter().all(|stock| (355..=365).contains(stock)), "{stocks:?}");
}

#[test]
fn a_hold_is_never_trimmed_or_recalled_and_takes_nothing_that_forecasts_need() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 200);
    assert_eq!(site.claim(2, 701, true), Outcome::Refused(Refusal::NoneNow));
    assert_eq!(site.claim(2, 700, true), Outcome::Granted);
    assert_eq!(site.claim(3, 301, false), Outcome::Refused(Refusal::NoneNow));
    assert_eq!(site.claim(3, 300, false), Outcome::Waiting);
    site.run(4);
    assert!(site.rights(1)[0].0.recalled);
    assert!(!site.rights(2)[0].0.recalled && site.trims.iter().all(|&(till, _)| till != 2));
}

#[test]
fn a_vast_demand_that_holds_nothing_takes_nobodys_share() {
    let mut site = Site::with(1000);
    site.ask(1, u64::MAX, 5000);
    site.keep_only(1, 0, false);
    site.ask(2, 100, 500);
    site.run(1);
    assert_eq!(site.stock(2), 500);
}

#[test]
fn vast_claims_that_fail_trim_nobody() {
    let mut site = Site::with(1000);
    site.ask(1, 100, 500);
    for _ in 0..2 {
        let (claim, now) = (Claim::new(site.next_id(), scope(), ITEM, Want::Count(5000)), site.now);
        site.decide(|draft| draft.note_customer(now, claimant(2), &claim));
    }
    site.run(2);
    assert_eq!(site.trims, []);
}

#[test]
fn an_item_that_is_only_claimed_by_customers_is_never_shared() {
    let mut site = Site::with(1000);
    let (claim, now) = (Claim::new(ClaimId(1), scope(), ITEM, Want::Count(1)), site.now);
    let mut draft = site.book.draft(&site.rows);
    draft.note_customer(now, claimant(1), &claim);
    assert_eq!(draft.claim(claimant(1), &claim), Outcome::Granted);
    draft.finish();
    assert_eq!(site.book.share_at(), None);
}

/// Rows that count how many of them are read.
struct Metered<'a>(&'a BTreeMap<String, Row>, std::cell::Cell<usize>);

impl Rows for Metered<'_> {
    fn row(&self, key: &str) -> Row {
        self.1.update(|rows| rows + 1);
        self.0.row(key)
    }

    fn scan(&self, prefix: &str) -> Vec<(String, Row)> {
        self.scan_after(prefix, None, usize::MAX)
    }

    fn scan_after(&self, prefix: &str, after: Option<&str>, rows_max: usize) -> Vec<(String, Row)> {
        let found = self.0.scan_after(prefix, after, rows_max);
        self.1.update(|rows| rows + found.len());
        found
    }
}

/// A new leader, whose predecessor has lent ten units to each of 2,000 tills.
fn site_after_a_failover() -> Site {
    let mut site = Site::with(100_000);
    (1..=2000).for_each(|till| site.ask(till, 100, 10));
    site.run(2);
    assert_eq!(site.stock(2000), 10);
    site.book = Book::new(scope(), site.book.sequence()).sharing_every(INTERVAL);
    site
}

#[test]
fn a_new_leader_serves_a_customer_and_a_top_up_before_it_has_counted_the_loans() {
    let mut site = site_after_a_failover();
    let (claim, now) = (Claim::new(site.next_id(), scope(), ITEM, Want::Count(1)), site.now);
    let demand = Demand { units_per_hour: 100, want: 10 };
    let top_up = TopUp { id: site.next_id(), scope: scope(), item: ITEM.into(), demand, stock: 0 };
    let rows = Metered(&site.rows, 0.into());
    let mut draft = site.book.draft(&rows);
    draft.note_customer(now, claimant(1), &claim);
    assert_eq!(draft.claim(claimant(1), &claim), Outcome::Granted);
    draft.top_up(now, claimant(2001), &top_up).unwrap();
    assert_eq!(draft.share(now).answers, [((claimant(2001).holder, top_up.id), Ok(()))]);
    assert!(rows.1.get() < 1000, "one turn has read {} rows", rows.1.get());
}

#[test]
fn a_new_leader_ends_by_counting_just_what_is_left_although_tills_sell_and_hand_back_meanwhile() {
    let mut site = site_after_a_failover();
    site.ask(2001, 100, 10);
    for till in 1..=20 {
        site.keep_only(till, 3, till % 2 == 0);
        site.run(1);
    }
    let counted = site.decide(|draft| draft.tally(ITEM).tills.values().map(|till| till.stock()).sum::<u64>());
    assert_eq!(counted, 2001 * 10 - 20 * 7);
}
