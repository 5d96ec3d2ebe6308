//! Passes for several days. Such a sale is on each day's gate list, and each of its scans is on just one.

use super::Loader;
use crate::history::{Change, Days, Deed, History, SaleId, Units, units};
use crate::record::traffic::Sell;

impl Loader {
    /// Call it once the sale has its place.
    pub(super) fn note_days(&mut self, sale: SaleId, sell: &Sell) {
        if sell.lines.iter().all(|line| line.days.is_empty()) {
            return;
        }
        let own_day = self.history.sales[sale].place.gate.day;
        let (mut days, mut first_place) = (vec![(own_day, Units::new())], 1);
        for line in &sell.lines {
            let places = units(&[(first_place, line.unit_count())]);
            first_place = first_place.saturating_add(line.unit_count());
            let named = Vec::from_iter(line.days.iter().map(|day| self.name(day)));
            for day in if named.is_empty() { vec![own_day] } else { named } {
                match days.iter_mut().find(|(other, _)| *other == day) {
                    Some((_, all)) => *all |= &places,
                    None => days.push((day, places.clone())),
                }
            }
        }
        self.history.sales[sale].days = Some(Box::new(Days { places: days, of_scans: Vec::new() }));
    }

    /// Notes the day of each scan. The sale may be in a later file than its scans, so this waits for the end.
    pub(super) fn resolve_days(&mut self) {
        let History { sales, acts, .. } = &mut self.history;
        for act in acts {
            let Deed::Scan { id, day, .. } = act.deed else { continue };
            let Some(days) = &mut sales[act.sale].days else { continue };
            let told = act.saved().and_then(|saved| match saved.changes.first()? {
                Change::Scanned(id) => Some(*id),
                _ => None,
            });
            days.of_scans.extend(told.or(id).map(|id| (id, day)));
        }
    }
}
