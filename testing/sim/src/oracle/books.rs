//! Where every unit is, once the cluster is at rest.
//!
//! Three accounts must agree: the seam's loans, the rights in the holders' homes, and what the apps really sold
//! and refunded. A unit that is out on a loan for no reason has leaked. One that is not out, although it was sold
//! or is held, is about to be sold twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use seamline_core::rights::{
    CLOSED_PREFIX, DEBT_PREFIX, EARLY_REFUND_PREFIX, Grant, Item, Loan, NOTICE_PREFIX, OPEN_PREFIX, Page,
    RETURN_PREFIX, RIGHT_PREFIX, Right, SeatMap, Slice, Spend, Supply, TWICE_PREFIX, Terms,
};
use seamline_core::{Dot, HolderId, Row, Scope, Topology, Units, codec};
use serde::de::DeserializeOwned;

use super::forcing::Forcings;
use super::sales::Sale;
use super::{Rows, Sales, with_prefix};
use crate::dice::Dice;
use crate::violation::{Rule, Verdict};

pub(super) const SEATS_PER_ROW: u64 = 4;

/// One item, and what its operators have done to it.
#[derive(Debug, Clone)]
pub(crate) struct Stock {
    pub scope: Scope,
    pub item: String,
    pub is_seated: bool,
    pub created: u64,
    /// The least and the most that its stock can be. A change that got no answer may or may not have been made.
    possible: RangeInclusive<i64>,
    /// What it was created with, less all that anyone has asked to withdraw. No server can have seen less.
    pub least: i64,
    /// The same, with all that anyone has asked to add instead.
    most: i64,
    /// What it had [surely gained](Self::surely_gained) when the last backup began.
    backed_up_gain: i64,
}

/// One item's books, over all the seams that have some of it.
pub(crate) struct Account {
    stock: u64,
    pub frozen: Units,
    /// What each of them can grant.
    pub free: BTreeMap<Scope, Units>,
    /// All that each site ever gave back.
    pub given_back: BTreeMap<Scope, Units>,
    /// Whether any has an open loan.
    pub is_held: bool,
    pub topped_up_slices: u64,
    pub gathered_slices: u64,
}

/// The holders that are still in use, and so can give back what they should not keep.
pub(crate) struct Holders {
    pub living: BTreeSet<HolderId>,
    /// Whether they have all handed everything back.
    pub shift_is_over: bool,
}

pub(crate) fn seat_label(unit: u64) -> String {
    format!("seat-{unit}")
}

impl Stock {
    /// Mostly so little that it runs out.
    pub fn draw(number: usize, scopes: &[Scope], dice: &mut Dice) -> Self {
        let is_seated = dice.percent(40);
        let created = if is_seated { SEATS_PER_ROW * dice.scale(1..=8) } else { dice.scale(2..=2000) };
        Self::new(number, dice.pick(scopes).expect("there is a root"), is_seated, created)
    }

    /// Enough of an item of the root for it to be dealt out, and little enough to be gathered again.
    pub fn draw_dealt(number: usize, topology: &Topology, dice: &mut Dice) -> Self {
        let sites = topology.scopes.len() as u64 - 1;
        Self::new(number, topology.root, false, sites * dice.scale(12..=60))
    }

    pub fn new(number: usize, scope: Scope, is_seated: bool, created: u64) -> Self {
        Self {
            scope,
            item: format!("item-{number}"),
            is_seated,
            created,
            possible: created as i64..=created as i64,
            least: created as i64,
            most: created as i64,
            backed_up_gain: 0,
        }
    }

    pub fn supply(&self) -> Supply {
        let row = |row| (row * SEATS_PER_ROW..(row + 1) * SEATS_PER_ROW).map(seat_label).collect();
        let rows = (0..self.created / SEATS_PER_ROW).map(row);
        if self.is_seated { Supply::Seats(SeatMap(rows.collect())) } else { Supply::Count(self.created) }
    }

    /// A few different seats, by name.
    pub fn some_seats(&self, count: u64, dice: &mut Dice) -> Vec<String> {
        dice.shuffled(0..self.created).into_iter().take(count as usize).map(seat_label).collect()
    }

    /// What the seams' rows say of the item: its keeper's, and those of the sites that it was dealt to.
    pub fn account(&self, scopes: &BTreeMap<Scope, Rows>) -> Verdict<Account> {
        let item = read_item(&scopes[&self.scope], &self.item)?;
        let item = item.ok_or_else(|| Rule::Durability.broken(format!("{} has no row", self.item)))?;
        let (keeper, name) = (item.keeper.unwrap_or(self.scope), Slice::name(self.scope, &self.item));
        let item = read_item(&scopes[&keeper], &name)?.unwrap_or(item);
        // From the loans themselves, since the item's totals are what the seam refuses by.
        let mut is_held = false;
        for (key, row) in scopes.values().flat_map(|rows| with_prefix(rows, OPEN_PREFIX)) {
            let Loan { grant, out, .. } = decode(key, Some(row))?;
            is_held |= grant.item == self.item && !out.is_empty();
        }
        let (mut free, mut given_back) = (BTreeMap::from([(keeper, item.free)]), BTreeMap::new());
        let (mut topped_up_slices, mut gathered_slices) = (0, 0);
        for site in item.deal.sites() {
            let slice = item.deal.slice(site);
            topped_up_slices += u64::from(slice.call.sequence > 1 && !slice.is_gathered());
            gathered_slices += u64::from(slice.is_gathered());
            let part = read_item(&scopes[&site], &name)?;
            free.insert(site, part.map_or_else(|| slice.units(), |part| part.free));
            given_back.insert(site, slice.given_back.clone());
        }
        Ok(Account {
            stock: item.stock,
            frozen: item.frozen,
            free,
            given_back,
            is_held,
            topped_up_slices,
            gathered_slices,
        })
    }

    pub fn on_change_asked(&mut self, units: i64) {
        self.possible = self.possible.start() + units.min(0)..=self.possible.end() + units.max(0);
        self.least += units.min(0);
        self.most += units.max(0);
    }

    /// The least that its stock can be now, less [`Self::least`]. Only an answer changes that.
    pub fn surely_gained(&self) -> i64 {
        self.possible.start() - self.least
    }

    pub(super) fn on_backup_begun(&mut self) {
        self.backed_up_gain = self.surely_gained();
    }

    /// Any change that was answered since the backup began may be lost.
    pub(super) fn on_restored(&mut self) {
        self.possible = self.least + self.backed_up_gain..=self.most;
    }

    pub fn on_change_answered(&mut self, units: i64, was_made: bool) {
        let shift = if was_made { units } else { -units };
        self.possible = self.possible.start() + shift.max(0)..=self.possible.end() + shift.min(0);
    }
}

/// An item with all its pages, if it has a row.
fn read_item(rows: &Rows, name: &str) -> Verdict<Option<Item>> {
    let (key, prefix) = (Item::key(name), Page::prefix(name));
    let read = |head| Item::from_rows(head, with_prefix(rows, &prefix).map(|(_, page)| page));
    let malformed = || Rule::Durability.broken(format!("{key} is malformed"));
    rows.get(&key).map(|head| read(head).ok_or_else(malformed)).transpose()
}

/// Each grant's loan. The seams must have acted on all that came back, but after a restore a refund may
/// wait for good: its sale is lost, or it repeats one whose grant was retired.
fn loans(scopes: &BTreeMap<Scope, Rows>, was_restored: bool) -> Verdict<BTreeMap<Grant, Loan>> {
    let everywhere = |prefix| scopes.values().flat_map(move |rows| with_prefix(rows, prefix));
    let is_due = |(key, _): &(&String, _)| !(was_restored && key.starts_with(EARLY_REFUND_PREFIX));
    if let Some((key, _)) = everywhere(RETURN_PREFIX).chain(everywhere(NOTICE_PREFIX)).find(is_due) {
        return Err(Rule::NoLeak.broken(format!("the seam never acted on {key}")));
    }
    let loans = everywhere(OPEN_PREFIX)
        .chain(everywhere(CLOSED_PREFIX))
        .map(|(key, row)| decode::<Loan>(key, Some(row)));
    let mut all = BTreeMap::<Grant, Loan>::new();
    for loan in loans {
        let mut loan = loan?;
        // A site books what its slice has of a lost grant's sales, and the item's keeper the rest.
        if let Some(other) = all.remove(&loan.grant) {
            let is_split =
                [loan.terms, other.terms] == [Terms::Lost; 2] && (&loan.out & &other.out).is_empty();
            Rule::NoOversell.require(is_split, || format!("{:?} has two loans", loan.grant))?;
            loan.out = &loan.out | &other.out;
            loan.moved.extend(other.moved);
        }
        all.insert(loan.grant.clone(), loan);
    }
    Ok(all)
}

pub(super) fn audit(
    scopes: &BTreeMap<Scope, Rows>,
    sales: &Sales,
    is_kept: &dyn Fn(Dot) -> bool,
    holders: &Holders,
) -> Verdict {
    let everywhere = |prefix| scopes.values().flat_map(move |rows| with_prefix(rows, prefix));
    let mut out =
        BTreeMap::from_iter(loans(scopes, false)?.into_iter().map(|(grant, loan)| (grant, loan.out)));
    let kept: Vec<_> = sales.made.iter().filter(|sale| is_kept(sale.dot)).collect();
    let refunded_on =
        |grant: &Grant| sold_on(grant, kept.iter().copied().filter(|sale| sale.is_refunded(is_kept)));
    for stock in &sales.stock {
        audit_item(stock, &stock.account(scopes)?, &out, &sales.forcings, &refunded_on)?;
    }
    for sale in sales.made.iter().filter(|sale| sales.is_confirmed(sale) && !sale.is_refunded(is_kept)) {
        let is_out = sale
            .spends
            .iter()
            .all(|spend| out.get(&spend.grant).is_some_and(|out| spend.units.is_subset(out)));
        Rule::OneOutcome
            .require(is_out, || format!("the units of the confirmed sale {} were taken back", sale.dot))?;
    }
    for sale in kept.iter().filter(|sale| !sale.is_refunded(is_kept)) {
        let has_row = |key: &str| scopes.values().any(|rows| rows.contains_key(key));
        Rule::NoOversell
            .require(sale.spends.iter().all(|spend| has_row(&spend.grant.right_key())), || {
                format!("a right is retired although its sale {} stands", sale.dot)
            })?;
    }
    for (key, row) in everywhere(RIGHT_PREFIX) {
        Rule::NoOversell
            .require(!row.versions.is_empty(), || format!("{key} is retired, and was used twice"))?;
        let right: Right = decode(key, Some(row))?;
        if right.units.is_empty() {
            continue;
        }
        require_not_cancelled(&right.grant, scopes, &sales.forcings)?;
        let sold = sold_on(&right.grant, kept.iter().copied());
        let (mut refunded, out) = (refunded_on(&right.grant), out.remove(&right.grant).unwrap_or_default());
        let is_silent = sales.forcings.is_overruled(&right.grant)
            && !sales.forcings.alarmed.contains(&right.grant.lender);
        Rule::NoOversell.require(!is_silent, || format!("{key} is overruled, and a host raises no alarm"))?;
        if sales.forcings.may_lose_refund(&right.grant) {
            refunded = &refunded - &out;
        }
        audit_right(&right, row, (&sold, &refunded), &out, holders)?;
    }
    Rule::NoLeak.require(out.is_empty(), || format!("units are out on loans that have no right: {out:?}"))
}

/// After a restore, each unit must still be in just one place, frozen ones included.
///
/// If it has lost nothing, `is_kept` says which groups the cluster has, and just the sales that stand may be out. If not, a unit
/// whose refund is lost may be on two loans, which must raise the alarm.
pub(super) fn require_whole(
    scopes: &BTreeMap<Scope, Rows>,
    sales: &Sales,
    is_kept: Option<&dyn Fn(Dot) -> bool>,
) -> Verdict {
    let loans = loans(scopes, true)?;
    // A counted sale whose unit is out already has another in its place.
    let mut out = BTreeMap::from_iter(loans.iter().map(|(grant, loan)| (grant.clone(), loan.places_out())));
    if let Some(is_kept) = is_kept {
        let debts = true_debts(scopes, sales, is_kept)?;
        for sale in sales.made.iter().filter(|sale| is_kept(sale.dot)) {
            for Spend { grant, units, .. } in &sale.spends {
                let is_out = loans.get(grant).map(|loan| &loan.out & units).unwrap_or_default();
                let due = if sale.is_refunded(is_kept) {
                    Units::default()
                } else {
                    debts.get(grant).map_or_else(|| units.clone(), |owed| units - owed)
                };
                Rule::NoLeak.require(is_out == due, || {
                    format!("of {}, {due:?} are sold, but {is_out:?} are out", sale.dot)
                })?;
            }
        }
    }
    for stock in &sales.stock {
        let keys = [stock.item.clone(), Slice::name(stock.scope, &stock.item)]
            .map(|name| format!("{TWICE_PREFIX}{name}"));
        let lists = scopes.values().flat_map(|rows| {
            keys.iter().filter_map(|key| codec::decode::<Units>(rows.get(key)?.value()?).ok())
        });
        let twice = lists.fold(Units::default(), |all, listed| &all | &listed);
        Rule::Alarm.require(is_kept.is_none() || twice.is_empty(), || {
            format!("{twice:?} of {} raise an alarm", stock.item)
        })?;
        let mut counted = Units::default();
        for (_, units) in out.iter_mut().filter(|(grant, _)| grant.item == stock.item) {
            *units = &*units - &counted;
            counted = &counted | &(&*units & &twice);
        }
        audit_item(stock, &stock.account(scopes)?, &out, &sales.forcings, &|_| Units::default())?;
    }
    Ok(())
}

/// The sold units that are on no loan, by grant. With no edit lost, only stock that a lost region's seam had added can be owed.
fn true_debts(
    scopes: &BTreeMap<Scope, Rows>,
    sales: &Sales,
    is_kept: &dyn Fn(Dot) -> bool,
) -> Verdict<BTreeMap<Grant, Units>> {
    let mut debts = BTreeMap::<Grant, Units>::new();
    for (key, row) in scopes.values().flat_map(|rows| with_prefix(rows, DEBT_PREFIX)) {
        let (grant, unplaced, _): (Grant, Units, Units) = decode(key, Some(row))?;
        Rule::NoLeak.require(sales.lost_seams.is_overruled(&grant), || {
            format!("{unplaced:?} of {grant:?} are a debt, and that grant was not lost with a region")
        })?;
        let owed = debts.entry(grant).or_default();
        *owed = &*owed | &unplaced;
    }
    for stock in &sales.stock {
        let of_item = debts.iter().filter(|(grant, _)| grant.item == stock.item);
        let owed: Vec<_> = of_item.clone().flat_map(|(_, units)| units.iter()).collect();
        if owed.is_empty() {
            continue;
        }
        let (name, account) = (&stock.item, stock.account(scopes)?);
        // A debt lists refunded sales too, until a unit comes free.
        let refunded = || sales.made.iter().filter(|sale| sale.is_refunded(is_kept));
        let standing: u64 = of_item.map(|(grant, units)| (units - &sold_on(grant, refunded())).len()).sum();
        let was_added = !stock.is_seated && owed.iter().all(|&unit| unit >= stock.created);
        Rule::NoLeak.require(was_added && (account.stock + standing) as i64 <= stock.most, || {
            format!("{owed:?} of {name} are a debt, and are not of stock whose adding was lost")
        })?;
        Rule::NoOversell.require(account.free.values().all(Units::is_empty), || {
            format!("{owed:?} of {name} are a debt, while {:?} are free", account.free)
        })?;
    }
    Ok(debts)
}

/// After a restore, the units of each sale that a right shows, and that nobody has refunded, must count as sold.
pub(super) fn require_booked(scopes: &BTreeMap<Scope, Rows>, sales: &Sales) -> Verdict {
    let closed = scopes.values().flat_map(|rows| with_prefix(rows, CLOSED_PREFIX));
    let mut moved: Vec<Loan> = closed.map(|(key, row)| decode(key, Some(row))).collect::<Verdict<_>>()?;
    moved.retain(|loan| !loan.moved.is_empty());
    for stock in &sales.stock {
        let Account { frozen, free, .. } = stock.account(scopes)?;
        let unsold = free.values().fold(frozen, |all, free| &all | free);
        let spends = sales.made.iter().flat_map(|sale| &sale.spends);
        for grant in spends.map(|spend| &spend.grant).filter(|grant| grant.item == stock.item) {
            let key = grant.right_key();
            let Some(usage) = scopes.values().find_map(|rows| rows.get(&key)?.usage.as_ref()) else {
                continue;
            };
            let refunded = sold_on(grant, sales.made.iter().filter(|sale| !sale.refunds.is_empty()));
            let sold = &usage.spent - &refunded;
            let loan = moved.iter().find(|loan| loan.grant == *grant && !stock.is_seated);
            let unbooked = &loan.map_or_else(|| sold.clone(), |loan| loan.places(&sold)) & &unsold;
            Rule::NoOversell.require(unbooked.is_empty(), || {
                format!("{unbooked:?} of {key} are sold, and frozen or free")
            })?;
        }
    }
    Ok(())
}

/// A device is put away once a seam has said that its claims are cancelled, so no grant for one may come after that.
fn require_not_cancelled(grant: &Grant, scopes: &BTreeMap<Scope, Rows>, forcings: &Forcings) -> Verdict {
    let key = Grant::of_cancellation(grant.lender, grant.holder, grant.claim).right_key();
    let is_late = |row: &Row| {
        Right::from_row(row).is_some_and(|(answer, _)| grant.claim < answer.grant.claim)
            && row.versions[0].dot.sequence < grant.number >> Grant::PLACE_BITS
    };
    let is_late = scopes.values().filter_map(|rows| rows.get(&key)).any(is_late);
    Rule::NoLeak.require(!is_late || forcings.was_forced(grant.lender), || {
        format!("{} was granted after its holder's shift had ended", grant.right_key())
    })
}

/// Each unit is free at exactly one seam, or out on exactly one loan, as far as no [`Forcings`] excuse it.
fn audit_item(
    stock: &Stock,
    item: &Account,
    out: &BTreeMap<Grant, Units>,
    forcings: &Forcings,
    refunded_on: &dyn Fn(&Grant) -> Units,
) -> Verdict {
    let name = &stock.item;
    let (mut places, mut excused) = (Vec::from_iter(item.free.values().cloned()), Units::default());
    let loans = out.iter().filter(|(grant, _)| grant.item == *name);
    // Both epochs of its keeper may have lent or dealt any unit. But at rest none of those may be free, and none missing.
    let (is_usurped, mut lent) = (forcings.is_usurped(stock.scope), Units::default());
    for (grant, units) in loans.clone() {
        let free = item.free.get(&grant.lender).map(|free| free & units).unwrap_or_default();
        Rule::NoOversell
            .require(free.is_empty(), || format!("{free:?} of {grant:?} are out, and free there too"))?;
        let rivals = loans.clone().filter(|(other, _)| forcings.is_overruled_beside(grant, other));
        let mut doubtful: Units = rivals.flat_map(|(_, units)| units.ranges()).collect();
        if forcings.is_of_alarmed_slice(grant) {
            // A restore ends the slice.
            doubtful = item.given_back.get(&grant.lender).map_or(doubtful.clone(), |back| &doubtful | back);
        }
        if forcings.may_lose_refund(grant) {
            doubtful = &doubtful | &refunded_on(grant);
        }
        let doubtful = units & &doubtful;
        if is_usurped {
            lent = &lent | &(units - &doubtful);
        } else {
            places.push(units - &doubtful);
        }
        excused = &excused | &doubtful;
    }
    places.extend([lent, item.frozen.clone()]);
    let mut found = Units::default();
    for units in &places {
        let twice = &found & units;
        Rule::NoOversell
            .require(twice.is_empty(), || format!("units {twice:?} of {name} are in two places"))?;
        found = &found | units;
    }
    // The root may have withdrawn a unit that it took to be its own.
    Rule::NoLeak.require((found.len()..=(&found | &excused).len()).contains(&item.stock), || {
        format!("{name} has a stock of {}, but {} units are free or out", item.stock, found.len())
    })?;
    // The two epochs may have added, or withdrawn, the same units.
    let possible = if is_usurped { stock.least..=stock.most } else { stock.possible.clone() };
    Rule::NoLeak.require(possible.contains(&(item.stock as i64)), || {
        format!("{name} has a stock of {}, but its operators were told {possible:?}", item.stock)
    })
}

fn audit_right(
    right: &Right,
    row: &Row,
    (sold, refunded): (&Units, &Units),
    out: &Units,
    holders: &Holders,
) -> Verdict {
    let (key, usage) = (right.grant.right_key(), row.usage.clone().unwrap_or_default());
    Rule::NoOversell
        .require(usage.twice.is_empty(), || format!("{key} was used twice: {:?}", usage.twice))?;
    Rule::Exactness.require(usage.spent == *sold, || {
        format!("{key} shows {:?} spent, but {sold:?} were sold", usage.spent)
    })?;

    let due = &(&right.units - &usage.handed_back) - refunded;
    let rule = if due.is_subset(out) { Rule::NoLeak } else { Rule::NoOversell };
    rule.require(*out == due, || format!("of {key}, {due:?} are held or sold, but {out:?} are out"))?;

    Rule::NoLeak.require(!out.is_empty(), || format!("all of {key} is back, and it was never retired"))?;

    let left = &right.units - &usage.used();
    let may_keep = right.for_later && !right.recalled && !holders.shift_is_over;
    let is_owed = !left.is_empty() && !may_keep && holders.living.contains(&right.grant.holder);
    Rule::NoLeak.require(!is_owed, || format!("{left:?} of {key} were never handed back"))
}

fn sold_on<'a>(grant: &Grant, sales: impl Iterator<Item = &'a Sale>) -> Units {
    let spends = sales.flat_map(|sale| &sale.spends).filter(|spend| spend.grant == *grant);
    spends.flat_map(|spend| spend.units.ranges()).collect()
}

fn decode<T: DeserializeOwned>(key: &str, row: Option<&Row>) -> Verdict<T> {
    let value = row.and_then(Row::value).and_then(|value| codec::decode(value).ok());
    value.ok_or_else(|| Rule::Durability.broken(format!("the seam's row {key} is gone")))
}
