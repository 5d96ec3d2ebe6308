//! The root's and two sites' decisions about one dealt item, over rows in memory.

mod at_rest;

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::*;

use super::*;

const ITEM: &str = "cap";
const SCOPES: [&str; 3] = ["tour", "north", "south"];

type Scopes = BTreeMap<Scope, BTreeMap<String, Row>>;

struct Seams {
    rows: Scopes,
    books: BTreeMap<Scope, Book>,
    claims: u64,
    now: Moment,
    /// The size of the largest decision so far.
    largest_bytes: usize,
}

fn scopes() -> [Scope; 3] {
    SCOPES.map(|name| name.parse().unwrap())
}

impl Seams {
    fn with(stock: u64) -> Self {
        let rows = scopes().map(|scope| (scope, BTreeMap::new())).into();
        let mut seams = Self {
            rows,
            books: scopes()
                .map(|scope| (scope, Book::new(scope, 0).sharing_every(Duration::from_millis(100))))
                .into(),
            claims: 0,
            now: Moment::default(),
            largest_bytes: 0,
        };
        let changes = vec![(ITEM.into(), StockChange::Create(Supply::Count(stock)))];
        let request =
            StockRequest { id: RequestId(1), scope: scopes()[0], changes, dry_run: false, key: None };
        seams.decide(scopes()[0], |draft| draft.change_stock(DeviceId(0), &request)).unwrap();
        seams
    }

    /// Makes a decision that no cut has yet.
    fn draft<T>(&mut self, scope: Scope, requests: impl FnOnce(&mut Draft<'_>) -> T) -> (T, Option<Group>) {
        let cut = MemoryCut { scopes: &self.rows, scope, root_and_sites: &scopes(), may_be_forged: false };
        let mut draft = self.books.get_mut(&scope).unwrap().draft(&cut);
        cut.scan(NOTICE_PREFIX).iter().for_each(|(key, _)| _ = draft.take_returns(key));
        let answer = requests(&mut draft);
        draft.share(self.now);
        (answer, draft.finish())
    }

    fn merge(&mut self, group: Option<Group>) {
        self.largest_bytes = self.largest_bytes.max(codec::encoded_len(&group));
        let Some(Group { dot, home, edits }) = group else { return };
        for Edit { scope, key, op } in edits {
            let rows = self.rows.get_mut(&scope).unwrap();
            rows.entry(key.clone()).or_default().merge(dot, &op);
            if rows[&key].is_empty() {
                rows.remove(&key);
            }
        }
        self.books.get_mut(&home).unwrap().settle(dot.sequence);
    }

    fn decide<T>(&mut self, scope: Scope, requests: impl FnOnce(&mut Draft<'_>) -> T) -> T {
        let (answer, group) = self.draft(scope, requests);
        self.merge(group);
        answer
    }

    /// A customer's claim from a till of `home`, at the root or at that site.
    fn claim(&mut self, scope: Scope, home: Scope, count: u64) -> Outcome {
        self.claims += 1;
        let claimant =
            Claimant { device: DeviceId(1), holder: HolderId::of_life(DeviceId(1), LifeId(0)), home };
        let (id, item, want) = (ClaimId(self.claims), name_at(scope), Want::Count(count));
        let (claim, now) = (Claim::new(id, scope, item, want), self.now);
        self.decide(scope, |draft| {
            draft.note_customer(now, claimant, &claim);
            draft.claim(claimant, &claim)
        })
    }

    /// A site's one till asks for so many units, which it sells in an hour. Then the seams have time to settle.
    fn top_up(&mut self, site: Scope, want: u64) {
        self.claims += 1;
        let claimant =
            Claimant { device: DeviceId(1), holder: HolderId::of_life(DeviceId(1), LifeId(0)), home: site };
        let (demand, now) = (Demand { units_per_hour: want, want }, self.now);
        let top_up = TopUp { id: ClaimId(self.claims), scope: site, item: name_at(site), demand, stock: 0 };
        self.decide(site, |draft| draft.top_up(now, claimant, &top_up)).unwrap();
        for _ in 0..10 {
            self.now = self.now + Duration::from_millis(100);
            scopes().into_iter().for_each(|scope| self.decide(scope, |_| ()));
        }
    }

    /// Sells some units at a site, in one grant for each, and returns what would refund them.
    fn sell(&mut self, site: Scope, count: u64) -> Vec<Return> {
        (0..count).for_each(|_| assert_eq!(self.claim(site, site, 1), Outcome::Granted));
        let loans = self.rows[&site].scan(OPEN_PREFIX).into_iter();
        let mut loans: Vec<Loan> =
            loans.map(|(_, row)| codec::decode(row.value().unwrap()).unwrap()).collect();
        loans.sort_by_key(|loan| loan.grant.number);
        for loan in &loans {
            self.decide(site, |draft| {
                draft.take_return(&Return::new(loan.grant.clone(), Units::default(), true))
            });
        }
        loans.into_iter().map(|loan| Return::new(loan.grant, loan.out, false)).collect()
    }

    /// Starts a seam's next leader, which knows only the rows.
    fn change_leader(&mut self, scope: Scope, writer: WriterId) {
        self.books.insert(scope, Book::new(scope, self.books[&scope].sequence()).kept_by(writer));
    }

    /// A site's slice, as the root knows it.
    fn slice(&mut self, site: Scope) -> Slice {
        self.decide(scopes()[0], |draft| draft.item(ITEM).unwrap().deal.slice(site).into_owned())
    }

    fn free(&mut self, scope: Scope) -> Units {
        self.decide(scope, |draft| draft.item(&name_at(scope)).unwrap().free.clone())
    }

    /// Has a seam make a decision, be forced on without it, and then come across it.
    fn overrule(&mut self, scope: Scope) {
        let ((), overruled) = self.draft(scope, |_| ());
        let (sequence, name) = (1 << 36, name_at(scope));
        self.books
            .insert(scope, Book::new(scope, sequence).kept_by(WriterId::of_forced_seam(scope, sequence)));
        let cut = MemoryCut { scopes: &self.rows, scope, root_and_sites: &scopes(), may_be_forged: false };
        let mut draft = self.books.get_mut(&scope).unwrap().draft(&cut);
        draft.item_mut(&name);
        let forced = draft.finish();
        self.merge(overruled);
        self.merge(forced);
    }
}

fn name_at(scope: Scope) -> String {
    if scope == scopes()[0] { ITEM.into() } else { Slice::name(scopes()[0], ITEM) }
}

#[test]
fn a_site_with_all_the_demand_is_topped_up_ahead_of_it_until_the_item_is_nearly_gone() {
    let ([root, north, south], mut seams) = (scopes(), Seams::with(10_000));
    assert!(seams.rows[&north].is_empty(), "the first deal writes nothing at the sites");
    let mut sold_at_the_root = 0;
    for _ in 0..2000 {
        seams.now = seams.now + Duration::from_millis(250);
        if seams.claim(north, north, 5) != Outcome::Granted {
            assert_eq!(seams.claim(root, north, 5), Outcome::Granted);
            sold_at_the_root += 5;
        }
        [root, south, root].into_iter().for_each(|scope| seams.decide(scope, |_| ()));
    }
    assert!(sold_at_the_root < 200, "{sold_at_the_root}");
    assert!(scopes().iter().all(|&scope| seams.free(scope).is_empty()));
}

#[test]
fn a_site_with_no_demand_gives_its_slice_to_one_that_has_some_and_neither_is_gathered() {
    let ([_, north, south], mut seams) = (scopes(), Seams::with(1000));
    seams.top_up(north, 900);
    assert_eq!(seams.free(south), Units::default());
    assert!(seams.slice(north).units().len() > 900 * 3 / 4, "it is no longer low");
    assert!(!seams.slice(north).is_gathered() && !seams.slice(south).is_gathered());
}

#[test]
fn a_site_that_has_enough_writes_nothing_at_the_root() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(1000));
    let before = seams.rows[&root].clone();
    seams.top_up(north, 20);
    assert_eq!(seams.claim(north, north, 1), Outcome::Granted);
    assert_eq!(seams.rows[&root], before);
}

#[test]
fn the_root_hears_when_a_sites_demand_has_passed() {
    let ([_, north, _], mut seams) = (scopes(), Seams::with(1000));
    seams.top_up(north, 900);
    assert_eq!(seams.slice(north).reply.report.demand.want, 900);
    seams.top_up(north, 0);
    assert_eq!(seams.slice(north).reply.report.demand, Demand::default());
}

#[test]
fn what_an_overruled_root_dealt_is_not_free_at_the_root() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(1000));
    for _ in 0..2 {
        seams.now = seams.now + Duration::from_secs(1);
        seams.claim(north, north, 100);
    }
    seams.overrule(root);
    assert!(seams.free(north).len() > 100);
    assert_eq!(&seams.free(root) & &seams.free(north), Units::default());
}

#[test]
fn what_an_overruled_site_gave_back_is_not_free_at_the_site() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(1000));
    assert_eq!(seams.claim(root, north, 600), Outcome::Waiting);
    seams.overrule(north);
    assert!(seams.free(root).len() > 600);
    assert_eq!(seams.free(north), Units::default());
}

#[test]
fn what_a_forced_site_lent_and_its_old_voters_gave_back_is_not_free_at_the_root() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(1000));
    let (lent, before) = (seams.free(north).lowest(5), seams.rows[&north].clone());
    assert_eq!(seams.claim(root, north, 600), Outcome::Waiting);
    seams.decide(north, |_| ());
    assert!(lent.is_subset(&seams.free(root)));
    let overruled = seams.rows.insert(north, before).unwrap();

    let sequence = 1 << 36;
    seams.books.insert(north, Book::new(north, sequence).kept_by(WriterId::of_forced_seam(north, sequence)));
    // The forced seam has yet to hear of the gathering, and takes its slice to be as it was first dealt.
    let at_root = seams.rows.insert(root, Seams::with(1000).rows.remove(&root).unwrap()).unwrap();
    assert_eq!(seams.claim(north, north, 5), Outcome::Granted);
    seams.rows.insert(root, at_root);
    for (key, row) in overruled {
        seams.rows.get_mut(&north).unwrap().entry(key).or_default().versions.extend(row.versions);
    }
    assert_eq!(seams.free(north), Units::default());
    assert_eq!(&seams.free(root) & &lent, Units::default());
}

#[test]
fn a_claim_that_both_epochs_answered_keeps_the_units_of_both_out() {
    let ([_, north, _], mut seams) = (scopes(), Seams::with(1000));
    let (all, before) = (seams.free(north), seams.rows.clone());
    seams.claim(north, north, 5);
    let overruled = std::mem::replace(&mut seams.rows, before).remove(&north).unwrap();

    let sequence = 1 << 36;
    seams.books.insert(north, Book::new(north, sequence).kept_by(WriterId::of_forced_seam(north, sequence)));
    seams.claims -= 1;
    seams.claim(north, north, 2);
    for (key, row) in overruled {
        seams.rows.get_mut(&north).unwrap().entry(key).or_default().versions.extend(row.versions);
    }
    assert_eq!(seams.free(north), &all - &all.lowest(5));
}

#[test]
fn a_loan_that_a_forced_site_is_removing_is_not_brought_back_by_its_old_voters() {
    let ([_, north, _], mut seams) = (scopes(), Seams::with(1000));
    let all = seams.free(north);
    seams.claim(north, north, 5);
    let (Right { grant, units, .. }, _) =
        Right::from_row(&seams.rows[&north].scan(RIGHT_PREFIX)[0].1).unwrap();
    let part = Return::new(grant.clone(), units.lowest(2), false);
    let (_, overruled) = seams.draft(north, |draft| draft.take_return(&part));

    let sequence = 1 << 36;
    seams.books.insert(north, Book::new(north, sequence).kept_by(WriterId::of_forced_seam(north, sequence)));
    let (_, removal) = seams.draft(north, |draft| draft.take_return(&Return::new(grant, units, true)));
    seams.merge(overruled);
    let (_, audit) = seams.draft(north, |draft| draft.item(&name_at(north)).is_some());
    [removal, audit].into_iter().for_each(|decision| seams.merge(decision));
    assert_eq!(seams.rows[&north].scan(OPEN_PREFIX), []);
    assert_eq!(seams.free(north), all);
}

#[test]
fn a_loan_that_a_forced_site_is_recalling_ends_when_its_old_voters_retire_the_right() {
    let ([_, north, _], mut seams) = (scopes(), Seams::with(1000));
    let all = seams.free(north);
    seams.top_up(north, 20);
    let (Right { grant, units, .. }, _) =
        Right::from_row(&seams.rows[&north].scan(RIGHT_PREFIX)[0].1).unwrap();
    let (_, overruled) = seams.draft(north, |draft| draft.take_return(&Return::new(grant, units, true)));

    let sequence = 1 << 36;
    seams.books.insert(north, Book::new(north, sequence).kept_by(WriterId::of_forced_seam(north, sequence)));
    let recall = recalls::Recall { units: u64::MAX, ..Default::default() };
    let (_, recall) = seams.draft(north, |draft| draft.recall(&name_at(north), recall));
    seams.merge(overruled);
    let (_, audit) = seams.draft(north, |draft| draft.item(&name_at(north)).is_some());
    [recall, audit].into_iter().for_each(|decision| seams.merge(decision));
    assert_eq!(seams.free(north), all);
}

#[test]
fn a_slow_slice_grants_nothing_for_a_shift_that_has_ended_on_the_roots_grant() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(1000));
    let free = seams.free(north);
    assert_eq!(seams.claim(root, north, 4), Outcome::Granted);
    let claimant =
        Claimant { device: DeviceId(1), holder: HolderId::of_life(DeviceId(1), LifeId(0)), home: north };
    // The second is a late copy from the shift before.
    for before in [2, 1] {
        seams.decide(north, |draft| draft.cancel_claims(claimant, ClaimId(before)));
    }
    let answer = Grant::of_cancellation(north, claimant.holder, ClaimId(2));
    assert_eq!(Right::from_row(&seams.rows[&north].row(&answer.right_key())).unwrap().0.grant, answer);

    seams.claims -= 1;
    assert_eq!(seams.claim(north, north, 4), Outcome::Refused(Refusal::Unavailable));
    assert_eq!(seams.free(north), free);
    assert_eq!(seams.claim(north, north, 4), Outcome::Granted);
}

#[test]
fn decisions_stay_small_however_finely_refunds_have_split_an_item() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(20_000));
    let sales = seams.sell(north, 2000);
    let all = seams.free(north).len() + seams.free(root).len() + seams.free(scopes()[2]).len();
    assert_eq!(seams.claim(root, north, all), Outcome::Waiting);
    scopes().into_iter().chain([root]).for_each(|scope| seams.decide(scope, |_| ()));

    seams.largest_bytes = 0;
    for refund in sales.iter().step_by(2) {
        seams.decide(north, |draft| draft.take_return(refund));
        seams.decide(root, |_| ());
    }
    assert!(seams.largest_bytes < 1000, "a decision took {} bytes", seams.largest_bytes);
    let (free, slice) = (seams.free(root), seams.slice(north));
    assert!(slice.given_back.ranges().len() >= 1000 && slice.given_back.is_subset(&free));
    seams.change_leader(root, WriterId::of_seam(root));
    assert_eq!((seams.free(root), seams.slice(north)), (free, slice));
}

#[test]
fn a_forced_seam_keeps_the_pages_that_it_found_and_those_that_its_old_voters_write_later() {
    let ([root, north, _], mut seams) = (scopes(), Seams::with(20_000));
    let (sales, all) = (seams.sell(north, 600), 20_000 - 600);
    assert_eq!(seams.claim(root, north, all), Outcome::Waiting);
    let (last, others) = sales.split_last().unwrap();
    for refund in others.iter().step_by(2).skip(1) {
        seams.decide(north, |draft| draft.take_return(refund));
    }
    let given_back = |seams: &mut Seams| {
        seams.decide(north, |draft| draft.item(&name_at(north)).unwrap().slice.clone().unwrap().given_back)
    };
    let before = given_back(&mut seams);
    let (_, overruled) = seams.draft(north, |draft| draft.take_return(last));

    let writer = WriterId::of_forced_seam(north, 1 << 36);
    seams.books.insert(north, Book::new(north, 1 << 36).kept_by(writer));
    assert_eq!(given_back(&mut seams), before);
    seams.merge(overruled);
    assert_eq!(given_back(&mut seams), &before | &last.units);
    seams.change_leader(north, writer);
    assert_eq!(given_back(&mut seams), &before | &last.units);
    let pages = seams.rows[&north].scan(PAGE_PREFIX);
    assert!(
        pages.len() > 5 && pages.iter().all(|(_, row)| row.dots().iter().all(|dot| dot.writer == writer))
    );
}
