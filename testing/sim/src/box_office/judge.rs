//! The rules of the ticket books, worked out from what tills and gates were told.
//!
//! A group may die with its device, so the books themselves say which they have: a ledger names each payment's group,
//! and a gate list each scan. All else in the books, in any view, must follow from just those.

use std::collections::BTreeMap;

use seamline_core::{Dot, Scope, Units, WriterId};
use seamline_device::Entry;
use seamline_tickets::{Account, Money, Name, Parts, SaleName, Sample, Scanned, Ticket, Verdict as Said};

use super::{DAYS, PRICE, name_of};
use crate::coverage::Coverage;
use crate::violation::{Rule, Verdict};

#[derive(Default)]
pub(super) struct Told {
    pub sales: BTreeMap<SaleName, Sold>,
}

/// A sale of one line, and all that was done to it.
pub(super) struct Sold {
    /// Higher for a later sale.
    pub number: u64,
    group: Dot,
    units: Units,
    days: &'static [&'static str],
    refunds: Vec<Refunded>,
    scans: BTreeMap<Name, ToldScan>,
}

pub(super) struct Refunded {
    pub group: Dot,
    pub places: Units,
    pub amount: Money,
}

pub(super) struct ToldScan {
    pub day: &'static str,
    pub scanned: Scanned,
}

impl Told {
    /// Judges a site's books as one replica has them. Returns the units of the valid tickets.
    pub fn judge_books(&self, site: Scope, entries: &[Entry], coverage: &mut Coverage) -> Verdict<Units> {
        let lists = DAYS.map(|day| tickets(entries, day));
        let mut valid_units = Units::default();
        for parts in Parts::read_all(&Sample::day(site, name_of(DAYS[0])), entries) {
            let torn = || Rule::Causality.broken(format!("half a sale shows: {parts:?}"));
            let Parts {
                sale, order: Some(Ok(order)), stock: Some(Ok(stock)), ledger: Some(Ok(account)), ..
            } = &parts
            else {
                return Err(torn());
            };
            let sold =
                self.sales.get(sale).ok_or_else(|| Rule::Books.broken(format!("nobody sold {sale}")))?;
            let ended = sold.judge_account(sale, account, coverage)?;
            let is_as_told = (&order.lines[0].ended_places, &stock[0].ended_places) == (&ended, &ended)
                && (&order.lines[0].detail.units(), &stock[0].detail.units) == (&sold.units, &sold.units);
            Rule::Books.require(is_as_told, || format!("places {ended:?} were refunded of {parts:?}"))?;
            for (day, list) in DAYS.into_iter().zip(&lists) {
                let ticket = list.get(sale);
                Rule::Books.require(ticket.is_some() == sold.is_listed_on(day), || {
                    format!("{sale} is {ticket:?} on {day}")
                })?;
                ticket.map_or(Ok(()), |ticket| sold.judge_ticket(day, ticket, &ended, coverage))?;
            }
            let units = (1..).zip(sold.units.iter()).filter(|(place, _)| !ended.contains(*place));
            let units = Units::from_iter(units.map(|(_, unit)| unit));
            Rule::NoOversell.require((&valid_units & &units).is_empty(), || {
                format!("{sale} has another ticket's unit")
            })?;
            valid_units = &valid_units | &units;
        }
        Ok(valid_units)
    }

    /// Requires the books to have all that these runs were told.
    pub fn require_kept(&self, site: Scope, entries: &[Entry], runs: &[WriterId]) -> Verdict {
        let sales = Parts::read_all(&Sample::day(site, name_of(DAYS[0])), entries);
        let accounts = sales.iter().filter_map(|parts| parts.ledger.as_ref()?.as_ref().ok());
        let paid = Vec::from_iter(accounts.flat_map(Account::payments).map(|payment| payment.group));
        let lists = DAYS.map(|day| tickets(entries, day));
        let scans =
            Vec::from_iter(lists.iter().flatten().flat_map(|(_, ticket)| &ticket.scans).map(|scan| &scan.id));
        let is_due = |group: &Dot| runs.contains(&group.writer);
        self.sales.iter().try_for_each(|(sale, sold)| {
            let mut payments =
                sold.refunds.iter().map(|refund| refund.group).chain([sold.group]).filter(is_due);
            let mut due_scans = sold.scans.iter().filter(|(_, told)| told.scanned.group.iter().any(is_due));
            let is_kept =
                payments.all(|group| paid.contains(&group)) && due_scans.all(|(id, _)| scans.contains(&id));
            Rule::Durability.require(is_kept, || format!("a payment or a scan of {sale} is lost"))
        })
    }
}

impl Sold {
    pub fn new(number: u64, group: Dot, units: Units, days: &'static [&'static str]) -> Self {
        Self { number, group, units, days, refunds: Vec::new(), scans: BTreeMap::new() }
    }

    /// A sale is always on the list of the day on which it was made.
    pub fn is_listed_on(&self, day: &str) -> bool {
        day == DAYS[0] || self.days.contains(&day)
    }

    pub fn add_refund(&mut self, refund: Refunded) -> Verdict {
        let is_right = refund.amount == -price_of(&refund.places)
            && (&self.refunded_by(refund.group.writer) & &refund.places).is_empty();
        Rule::Books.require(is_right, || {
            format!("{} pays {:?} for {:?}", refund.group, refund.amount, refund.places)
        })?;
        self.refunds.push(refund);
        Ok(())
    }

    /// A gate knows at least what it has itself done since it started.
    pub fn add_scan(&mut self, id: Name, scan: ToldScan) -> Verdict {
        let ToldScan { day, scanned: Scanned { verdict, places, group, .. } } = &scan;
        let gate = group.expect("every scan has a new id").writer;
        let same_day = || self.scans.values().filter(|other| other.day == *day).map(|other| &other.scanned);
        let overlaps = |other: &Scanned, said| other.verdict == said && !(&other.places & places).is_empty();
        let holds = match verdict {
            Said::Admitted => {
                let is_own = |other: &&Scanned| other.group.is_some_and(|group| group.writer == gate);
                let is_inside = same_day().filter(is_own).any(|other| overlaps(other, Said::Admitted))
                    && !same_day().any(|other| overlaps(other, Said::Left));
                let has_pass =
                    self.days.contains(day) && places.is_subset(&(&self.places() - &self.refunded_by(gate)));
                has_pass && !places.is_empty() && !is_inside
            }
            Said::Duplicate => same_day().any(|other| overlaps(other, Said::Admitted)),
            Said::Void => {
                !self.days.contains(day)
                    || self.places() == self.refunds.iter().flat_map(|it| it.places.ranges()).collect()
            }
            Said::Left => true,
            Said::WrongItem => false,
        };
        Rule::Admission
            .require(holds, || format!("on {day}, a pass for {:?} got {:?}", self.days, scan.scanned))?;
        self.scans.insert(id, scan);
        Ok(())
    }

    /// The ledger is the cash. Returns the places that its refunds have ended.
    fn judge_account(&self, sale: &SaleName, account: &Account, coverage: &mut Coverage) -> Verdict<Units> {
        let wrong =
            || Rule::Books.broken(format!("the ledger of {sale} is not what tills were told: {account:?}"));
        let (mut ended, mut paid_out) = (Units::default(), Money(0));
        for payment in &account.later {
            let is_it = |refund: &&Refunded| (refund.group, refund.amount) == (payment.group, payment.amount);
            let refund = self.refunds.iter().find(is_it).ok_or_else(wrong)?;
            ended = &ended | &refund.places;
            paid_out = paid_out - refund.amount;
        }
        let (taken, overpaid) = (price_of(&self.places()), paid_out - price_of(&ended));
        coverage.add("tickets: refunded in part", u64::from(!ended.is_empty() && ended != self.places()));
        coverage.add("tickets: a place refunded twice", u64::from(overpaid != Money(0)));
        let is_right = (account.sale.group, account.sale.amount) == (self.group, taken)
            && (account.balance(), account.overpaid()) == (taken - paid_out, overpaid);
        if is_right { Ok(ended) } else { Err(wrong()) }
    }

    /// Replays one day's scans in the order in which they are listed.
    fn judge_ticket(&self, day: &str, ticket: &Ticket, ended: &Units, coverage: &mut Coverage) -> Verdict {
        let valid = if self.days.contains(&day) { &self.places() - ended } else { Units::default() };
        Rule::Books.require(ticket.valid() == valid, || {
            format!("places {valid:?} are valid on {day}: {ticket:?}")
        })?;
        let mut inside = Units::default();
        for scan in &ticket.scans {
            let told =
                self.scans.get(&scan.id).map(|told| (told.day, told.scanned.verdict, &told.scanned.places));
            let is_second = scan.verdict == Said::Admitted && !(&inside & &scan.places).is_empty();
            coverage.add("tickets: admitted twice", u64::from(is_second));
            let is_due = match scan.verdict {
                Said::Admitted => is_second || !scan.places.is_subset(&valid),
                Said::Duplicate | Said::Void => true,
                Said::Left | Said::WrongItem => false,
            };
            let holds = told == Some((day, scan.verdict, &scan.places)) && scan.flagged == is_due;
            Rule::Admission.require(holds, || format!("{scan:?} is wrong in {ticket:?}"))?;
            match scan.verdict {
                Said::Admitted => inside = &inside | &scan.places,
                Said::Left => inside = &inside - &scan.places,
                _ => {}
            }
        }
        Ok(())
    }

    fn places(&self) -> Units {
        Units::from(1..self.units.len() + 1)
    }

    fn refunded_by(&self, run: WriterId) -> Units {
        let own = self.refunds.iter().filter(|refund| refund.group.writer == run);
        own.flat_map(|refund| refund.places.ranges()).collect()
    }
}

pub(super) fn book(entries: &[Entry], prefix: &str) -> Vec<Entry> {
    entries.iter().filter(|entry| entry.key.starts_with(prefix)).cloned().collect()
}

/// One day's gate list. An entry that cannot be read is left out, and so is missed.
fn tickets(entries: &[Entry], day: &str) -> BTreeMap<SaleName, Ticket> {
    let tickets = Ticket::read_all(&book(entries, &format!("gate/{day}/"))).flatten();
    tickets.map(|ticket| (ticket.sale.clone(), ticket)).collect()
}

fn price_of(places: &Units) -> Money {
    Money(PRICE * places.len() as i64)
}
