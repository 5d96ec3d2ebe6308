//! What must hold among the four parts of one sale, in any one read.

use std::collections::BTreeSet;

use super::admissions::wrong_flags;
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{SaleId, units, unstamped};
use crate::record::DeviceNumber;
use crate::record::reader::Moment;
use crate::record::traffic::{BookLine, Gate, Ledger, Order, Parts, Payment};

/// Judges the sales of one read.
pub struct Judge<'a> {
    pub findings: &'a mut Findings,
    pub device: DeviceNumber,
    pub told: Moment,
}

impl Judge<'_> {
    pub fn parts(&mut self, id: SaleId, parts: &Parts) {
        let Parts { sale, order, stock, ledger, gate } = parts;
        let broken = [
            order.as_ref().and_then(|part| part.broken.as_ref()),
            stock.as_ref().and_then(|part| part.broken.as_ref()),
            ledger.as_ref().and_then(|part| part.broken.as_ref()),
            gate.as_ref().and_then(|part| part.broken.as_ref()),
        ];
        if let Some(broken) = broken.into_iter().flatten().next() {
            return self.require(
                Rule::CausalOrder,
                id,
                sale,
                Some(format!("later rows without the sale's own: {broken}")),
            );
        }
        let is_listed = gate.as_ref().is_some_and(|gate| gate.listed != Some(false));
        let has_other_parts = stock.is_some() || ledger.is_some() || is_listed;
        match order {
            None if has_other_parts => self.require(Rule::WholeGroups, id, sale, Some("no order".to_owned())),
            // Only scans of its codes have arrived.
            None if gate.is_some() => {}
            None => self.require(Rule::MonotonicViews, id, sale, Some("lost all its rows".to_owned())),
            Some(order) if order.state == "confirmed" => {
                self.require(Rule::WholeGroups, id, sale, missing_half(order, parts));
                self.require(Rule::ExactlyOnce, id, sale, repeated(&order.lines, |line| &line.line));
                if let Some(ledger) = ledger {
                    self.require(Rule::LedgerBalances, id, sale, imbalance(sale, order, ledger));
                }
            }
            Some(order) => {
                let flaw =
                    has_other_parts.then(|| format!("more than an order, though it is {}", order.state));
                self.require(Rule::PendingIsNotValid, id, sale, flaw);
            }
        }
        if let Some(gate) = gate {
            self.gate(id, gate);
        }
    }

    pub fn gate(&mut self, id: SaleId, gate: &Gate) {
        if let Some(broken) = &gate.broken {
            return self.require(
                Rule::CausalOrder,
                id,
                &gate.sale,
                Some(format!("a gate entry without the sale's own: {broken}")),
            );
        }
        // Only a signed code can be scanned before its sale. The lab sells no upgrade to another day.
        let is_early = !gate.lines.is_empty() || gate.scans.iter().any(|scan| !scan.on_trust);
        if gate.listed == Some(false) && is_early {
            return self.require(
                Rule::CausalOrder,
                id,
                &gate.sale,
                Some("a gate entry without the sale's own".to_owned()),
            );
        }
        let twice =
            repeated(&gate.lines, |line| &line.line).or_else(|| repeated(&gate.scans, |scan| &scan.scan));
        self.require(Rule::ExactlyOnce, id, &gate.sale, twice);
        if !gate.scans.is_empty() {
            self.require(Rule::SecondScansFlagged, id, &gate.sale, wrong_flags(gate));
        }
    }

    fn require(&mut self, rule: Rule, id: SaleId, sale: &str, flaw: Option<String>) {
        self.findings.require(rule, flaw.is_none(), Subject::Sale(id), || {
            let citation = (self.told, format!("device {} read it so", self.device.0));
            because(format!("{sale} has {}", flaw.unwrap_or_default()), [citation])
        });
    }
}

fn repeated<T>(list: &[T], id: impl Fn(&T) -> &String) -> Option<String> {
    let mut ids: Vec<_> = list.iter().map(id).collect();
    ids.sort();
    ids.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| format!("{} twice", pair[0]))
}

/// How the other three books differ from a confirmed order, if they do.
fn missing_half(order: &Order, parts: &Parts) -> Option<String> {
    let Some(stock) = &parts.stock else { return Some("an order but no stock entry".to_owned()) };
    let Some(ledger) = &parts.ledger else { return Some("an order but no ledger entry".to_owned()) };
    let mut name = parts.sale.split('/');
    let admits_here = (name.next(), name.next()) == (Some(&order.gate_site), Some(&order.gate_day));
    if admits_here && parts.gate.is_none() {
        return Some("an order but no gate entry".to_owned());
    }
    let agrees = |book: &[BookLine], same: fn(&BookLine, &BookLine) -> bool| {
        let listed = |line: &BookLine| {
            let alike = |other: &BookLine| {
                (&other.line, &other.item, &other.seats) == (&line.line, &line.item, &line.seats)
            };
            book.iter().any(|other| {
                alike(other)
                    && (other.ended, &other.ended_places) == (line.ended, &line.ended_places)
                    && same(line, other)
            })
        };
        book.len() == order.lines.len() && order.lines.iter().all(listed)
    };
    let booked = |rows: &std::collections::BTreeMap<String, i64>, belongs: fn(&BookLine) -> bool| {
        let mut lines = order.lines.iter().filter(|line| belongs(line));
        lines.clone().count() == rows.len() && lines.all(|line| rows.contains_key(&line.line))
    };
    // A new line takes over the places that it ends, which may be only some of the old line's.
    let replaces_only_what_ended = |new: &BookLine| {
        order.lines.iter().filter(|old| Some(&old.line) == new.replaces.as_ref()).any(|old| {
            let taken_over = units(&old.places) & units(&new.places);
            old.ended || (!taken_over.is_empty() && taken_over.is_subset(&units(&old.ended_places)))
        })
    };
    let flaw =
        if !agrees(&stock.lines, |line, other| (&line.scope, &line.units) == (&other.scope, &other.units)) {
            "other lines in its stock entry than in its order"
        } else if parts
            .gate
            .as_ref()
            .is_some_and(|gate| !agrees(&gate.lines, |line, other| line.count == other.count))
        {
            "other lines at the gate than in its order"
        } else if !booked(&ledger.added, |line| line.replaces.is_some())
            || !booked(&ledger.ended, |line| line.ended || line.ended_count() > 0)
        {
            "other lines in its ledger than in its order"
        } else if !order.lines.iter().filter(|line| line.replaces.is_some()).all(replaces_only_what_ended) {
            "an upgrade's new line while the old one is valid"
        } else {
            return None;
        };
    Some(flaw.to_owned())
}

fn imbalance(sale: &str, order: &Order, ledger: &Ledger) -> Option<String> {
    // Only a build from before stamps may leave them out. Any other would escape the stricter rule by doing so.
    if ledger.payments.is_none() && unstamped(sale) != sale {
        return Some("a ledger that lists no payments".to_owned());
    }
    let amount = |line: &BookLine| line.worth(line.count);
    let sum = |counts: fn(&BookLine) -> bool| {
        order.lines.iter().filter(|line| counts(line)).map(amount).sum::<i128>()
    };
    let rows_are_right = order.lines.iter().all(|line| {
        ledger.added.get(&line.line).is_none_or(|&charge| i128::from(charge) == amount(line))
            && ledger
                .ended
                .get(&line.line)
                .is_none_or(|&credit| i128::from(credit) == -line.worth(line.ended_count()))
    });
    let balances = rows_are_right
        && i128::from(ledger.sale) == sum(|line| line.replaces.is_none())
        && ledger
            .payments
            .as_ref()
            .map_or_else(|| rows_add_up(ledger), |payments| payments_add_up(ledger, payments));
    (!balances).then(|| format!("valid lines worth {}, but {ledger:?}", sum(|line| !line.ended)))
}

fn rows_add_up(ledger: &Ledger) -> bool {
    let rows = ledger.added.values().chain(ledger.ended.values()).chain([&ledger.sale]);
    i128::from(ledger.balance) == rows.map(|&row| i128::from(row)).sum()
}

/// Each line is charged by one payment. It is credited by one for each group that ended it, which may be several.
/// Whether a credit may be for less than the whole line depends on what was asked for, and is judged with that.
fn payments_add_up(ledger: &Ledger, payments: &[Payment]) -> bool {
    let Some((first, later)) = payments.split_first() else { return false };
    let is_its_lines = |payment: &Payment| {
        let entries = payment.added.values().chain(payment.ended.values());
        i128::from(payment.amount) == entries.map(|&entry| i128::from(entry)).sum()
    };
    let mut charges: Vec<_> = later.iter().flat_map(|payment| &payment.added).collect();
    charges.sort();
    let credited: BTreeSet<_> = later.iter().flat_map(|payment| payment.ended.keys()).collect();
    let is_covered = |(line, &due): (&String, &i64)| {
        let credits =
            later.iter().filter_map(|payment| payment.ended.get(line)).map(|&credit| i128::from(credit));
        let (due, all) = (i128::from(due), credits.clone().sum::<i128>());
        credits.clone().all(|credit| credit.abs() <= due.abs()) && all.abs() >= due.abs()
    };
    first.amount == ledger.sale
        && later.iter().all(is_its_lines)
        && charges.into_iter().eq(&ledger.added)
        && credited.into_iter().eq(ledger.ended.keys())
        && ledger.ended.iter().all(is_covered)
        && repeated(payments, |payment| &payment.group).is_none()
        && i128::from(ledger.balance) == payments.iter().map(|payment| i128::from(payment.amount)).sum()
}
