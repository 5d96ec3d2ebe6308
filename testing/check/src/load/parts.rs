//! Refunds and upgrades by place.
//!
//! Most lines end whole, and one fact says so. But a line of a sale that anyone asked to refund or upgrade by place may end a
//! place at a time, by different tills. Once the whole record has shown which sales those are, their lines and their
//! endings are split into places. Every rule about a line then holds for each place, with no case of its own.

use foldhash::HashMap;

use super::Loader;
use crate::history::{
    Change, Changes, Fact, Goods, Group, History, Name, Outcome, Part, SaleId, SoldLine, units,
};
use crate::record::traffic::{LineOrId, Ranges};

/// The places of a sale's only unit, which need not be remembered.
const FIRST_PLACE: [(u64, u64); 1] = [(1, 1)];

/// What splitting needs, as the record tells it.
#[derive(Default)]
pub(super) struct Places {
    of_lines: HashMap<(SaleId, Name), Ranges>,
    /// What each group that was not asked for places said that it had ended of a line: all that was left.
    ended: HashMap<(Group, Name), Ranges>,
    /// Places whose numbers no [`Part`] can hold.
    too_large: Vec<u64>,
}

impl Places {
    fn parts(&mut self, places: &[(u64, u64)]) -> Vec<Part> {
        let mut parts = Vec::new();
        for place in units(places) {
            let Some(part) = Part::of_place(place) else {
                self.too_large.push(place);
                break;
            };
            parts.push(part);
        }
        parts
    }

    fn parts_of_line(&mut self, sale: SaleId, line: Name) -> Vec<Part> {
        let places = self.of_lines.get(&(sale, line)).cloned();
        self.parts(places.as_deref().unwrap_or(&FIRST_PLACE))
    }
}

impl Loader {
    pub(super) fn note_places(&mut self, sale: SaleId, line: Name, places: &[(u64, u64)]) {
        if !places.is_empty() && places != FIRST_PLACE {
            self.places.of_lines.entry((sale, line)).or_insert_with(|| places.to_vec());
        }
    }

    pub(super) fn endings_of(&mut self, line: Name, places: &[(u64, u64)]) -> Changes {
        self.places.parts(places).into_iter().map(|part| Change::Ended(line, part)).collect()
    }

    /// What a refund or an upgrade said that it had ended.
    pub(super) fn told_endings(&mut self, group: Group, lines: &[LineOrId], is_by_place: bool) -> Changes {
        let mut endings = Changes::new();
        for line in lines {
            let id = self.name(line.id());
            if is_by_place {
                endings.extend(self.endings_of(id, line.places()));
            } else {
                self.places.ended.insert((group, id), line.places().to_vec());
                endings.push(Change::Ended(id, Part::WHOLE));
            }
        }
        endings
    }

    pub(super) fn split_into_parts(&mut self) {
        let (History { sales, acts, views, .. }, places) = (&mut self.history, &mut self.places);
        let in_parts = Vec::from_iter(sales.iter().filter(|(_, sale)| sale.is_in_parts).map(|(id, _)| id));
        for &id in &in_parts {
            let lines = std::mem::take(&mut sales[id].lines);
            sales[id].lines =
                lines.iter().flat_map(|line| split(line, places.parts_of_line(id, line.id))).collect();
            for act in &sales[id].acts {
                let Outcome::Saved(saved) = &mut acts[act.0 as usize].outcome else { continue };
                for change in std::mem::take(&mut saved.changes) {
                    if let Change::Ended(line, Part::WHOLE) = change {
                        let ended = places.ended.get(&(saved.group, line)).cloned().unwrap_or_default();
                        saved
                            .changes
                            .extend(places.parts(&ended).into_iter().map(|part| Change::Ended(line, part)));
                    } else {
                        saved.changes.push(change);
                    }
                }
            }
        }
        let is_whole = |fact: &Fact| {
            matches!(fact.change, Change::Ended(_, Part::WHOLE)) && sales[fact.sale].is_in_parts
        };
        let looks = views.iter_mut().flat_map(|view| &mut view.looks);
        for look in looks.filter(|look| !in_parts.is_empty() && look.facts.iter().any(is_whole)) {
            let mut facts = Vec::new();
            for &fact @ Fact { sale, change } in &look.facts {
                match change {
                    Change::Ended(line, _) if is_whole(&fact) => {
                        let parts = places.parts_of_line(sale, line).into_iter();
                        facts.extend(parts.map(|part| Fact { sale, change: Change::Ended(line, part) }));
                    }
                    _ => facts.push(fact),
                }
            }
            facts.sort_unstable();
            facts.dedup();
            look.facts = facts.into();
        }
        let too_large = places.too_large.iter().map(u64::to_string);
        self.findings.gap_if_any("places with numbers too large to be judged one by one", too_large);
    }
}

/// The nth place has the nth unit, and the nth seat.
fn split(line: &SoldLine, parts: Vec<Part>) -> impl Iterator<Item = SoldLine> {
    let Goods { item, ref units, ref seats, price } = line.goods;
    let places = parts.into_iter().zip(crate::history::units(units)).enumerate();
    places.map(move |(index, (part, unit))| {
        let seats = seats.get(index).copied().into_iter().collect();
        SoldLine { part, goods: Goods { item, units: [(unit, 1)].into(), seats, price }, ..*line }
    })
}
