//! Who had each unit, and when: never two sales at once, and never more units than there are.
//!
//! This goes by confirmations, not by the final state, so it covers sales that died with their devices.

use foldhash::HashMap;
use rayon::prelude::*;

use super::ending::Ending;
use crate::Rule;
use crate::findings::{Citation, Findings, Subject, because};
use crate::history::{Fact, History, Item, SaleId, SoldLine, Units, unit_count, units};

/// A store that sold one unit to everybody would otherwise cost a comparison for every pair of sales.
const OVERLAPS_MAX: usize = 64;

/// A confirmed line's claim to its units.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub item: Item,
    pub sale: SaleId,
    pub line: &'a SoldLine,
}

impl Claim<'_> {
    pub fn sold(&self) -> Fact {
        Fact { sale: self.sale, change: self.line.made_by }
    }

    pub fn ended(&self) -> Fact {
        Fact { sale: self.sale, change: self.line.ending() }
    }

    /// Whether its sale was confirmed anew, as a pending one is when a rollback lost the first settlement.
    pub fn is_superseded(&self, history: &History) -> bool {
        let mut lines = history.sales[self.sale].lines.iter();
        lines.any(|other| {
            other.ending() == self.line.ending() && other.told && other.known_at > self.line.known_at
        })
    }

    pub fn cite(&self, history: &History) -> Citation {
        let (line, sale) = (history.names.text(self.line.id), history.sales.name(self.sale));
        (
            self.line.known_at,
            format!("line {line} of {sale} was confirmed with units {}", units(&self.line.goods.units)),
        )
    }
}

/// A sale of a unit that another line had before, and the end of that line.
pub struct Resale {
    pub sold: Fact,
    pub after: Fact,
}

/// Every line of every sale, sorted by item.
pub fn claims_by_item(history: &History) -> Vec<Claim<'_>> {
    let lines = history.sales.iter().flat_map(|(id, sale)| sale.lines.iter().map(move |line| (id, line)));
    let mut claims: Vec<_> = lines.map(|(sale, line)| Claim { item: line.goods.item, sale, line }).collect();
    claims.par_sort_by_key(|claim| claim.item);
    claims
}

pub fn judge(history: &History, ending: &Ending, claims: &[Claim], findings: &mut Findings) -> Vec<Resale> {
    let mut resales = Vec::new();
    let by_item = || claims.chunk_by(|one, next| one.item == next.item);
    for claims in by_item() {
        judge_overlaps(history, ending, claims, &mut resales, findings);
        judge_labels(history, claims, findings);
        judge_count(history, claims, findings);
    }
    let sold = by_item().map(|claims| claims[0].item).chain(history.past_sales.keys().copied());
    let unlisted = sold.filter(|item| !history.catalog.contains_key(item));
    findings.gap_if_any(
        "items that were sold but are in no catalog",
        unlisted.map(|item| history.describe_item(item)),
    );
    resales
}

fn judge_overlaps(
    history: &History,
    ending: &Ending,
    claims: &[Claim],
    resales: &mut Vec<Resale>,
    findings: &mut Findings,
) {
    let mut ranges: Vec<_> = claims
        .iter()
        .flat_map(|claim| claim.line.goods.units.iter().map(move |&range| (range, claim)))
        .collect();
    ranges.sort_by_key(|&(range, _)| range);
    // Whether `first` can have been ended, for good, before `second` was confirmed.
    let can_precede = |first: &Claim, second: &Claim| {
        !ending.lacks(first.ended())
            && history
                .authors(first.ended())
                .any(|act| !history.certainly_before(second.line.known_at, act.sent))
    };
    let mut open: Vec<(u64, &Claim)> = Vec::new();
    for ((first_unit, count), claim) in ranges {
        open.retain(|&(end, _)| end > first_unit);
        let mut rival = None;
        for &(_, other) in open.iter().filter(|(_, other)| other.ended() != claim.ended()) {
            let (earlier, later) = match (can_precede(other, claim), can_precede(claim, other)) {
                (true, false) => (other, claim),
                (false, true) => (claim, other),
                (true, true) => continue,
                (false, false) => {
                    rival = Some(other);
                    continue;
                }
            };
            if !later.is_superseded(history) {
                resales.push(Resale { sold: later.sold(), after: earlier.ended() });
            }
        }
        findings.require(Rule::OneOwner, rival.is_none(), Subject::Sale(claim.sale), || {
            let both = rival.into_iter().chain([claim]);
            let ends = both
                .clone()
                .flat_map(|claim| history.authors(claim.ended()))
                .map(|act| history.cite_act(act));
            let summary =
                format!("unit {first_unit} of {} was sold twice", history.describe_item(claim.item));
            because(summary, both.map(|claim| claim.cite(history)).chain(ends))
        });
        if open.len() < OVERLAPS_MAX {
            open.push((first_unit.saturating_add(count), claim));
        }
    }
}

/// A customer sits in a label, not in a number, so one label on two units is a seat sold twice.
fn judge_labels(history: &History, claims: &[Claim], findings: &mut Findings) {
    let mut firsts = HashMap::<_, &Claim>::default();
    for (claim, &seat) in
        claims.iter().flat_map(|claim| claim.line.goods.seats.iter().map(move |seat| (claim, seat)))
    {
        let first = *firsts.entry(seat).or_insert(claim);
        let share_a_unit = !units(&first.line.goods.units).is_disjoint(&units(&claim.line.goods.units));
        findings.require(Rule::OneOwner, share_a_unit, Subject::Sale(claim.sale), || {
            let (seat, item) = (history.names.text(seat), history.describe_item(claim.item));
            because(
                format!("seat {seat} of {item} was sold as two different units"),
                [first.cite(history), claim.cite(history)],
            )
        });
    }
}

/// Together with one owner for each unit, this keeps valid lines within stock at every moment.
fn judge_count(history: &History, claims: &[Claim], findings: &mut Findings) {
    let item = claims[0].item;
    let Some(&stock) = history.catalog.get(&item) else { return };
    let sold = unit_count(&units_of(claims.iter()));
    findings.require(Rule::WithinStock, sold <= stock, Subject::Item(item), || {
        let summary = format!(
            "{sold} different units of {} were sold, but it has {stock}",
            history.describe_item(item)
        );
        because(summary, claims.iter().rev().take(3).map(|claim| claim.cite(history)))
    });
}

/// Returns the units of an item's past sales. No line of those ever ends, so nobody else may have had one.
pub fn judge_past_sales(
    history: &History,
    (item, stock): (Item, u64),
    claims: &[Claim],
    findings: &mut Findings,
) -> Units {
    let Some((listed_at, ranges)) = history.past_sales.get(&item) else { return Units::new() };
    let (past, name) = (units(ranges), || history.describe_item(item));
    let cite = || (*listed_at, format!("past sales took units {past}"));
    let is_each_once =
        ranges.iter().map(|&(_, count)| u128::from(count)).sum::<u128>() == unit_count(&past).into();
    let rival = claims.iter().find(|claim| !units(&claim.line.goods.units).is_disjoint(&past));
    findings.require(Rule::OneOwner, is_each_once && rival.is_none(), Subject::Item(item), || {
        let rival = rival.map(|claim| claim.cite(history));
        because(
            format!("a unit of a past sale of {} was sold twice", name()),
            rival.into_iter().chain([cite()]),
        )
    });
    let sold = unit_count(&(units_of(claims.iter()) | &past));
    findings.require(Rule::WithinStock, sold <= stock, Subject::Item(item), || {
        because(format!("{sold} different units of {} were sold, but it has {stock}", name()), [cite()])
    });
    past
}

pub fn units_of<'a>(claims: impl Iterator<Item = &'a Claim<'a>>) -> Units {
    units(claims.flat_map(|claim| &claim.line.goods.units))
}
