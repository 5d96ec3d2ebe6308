//! Which customers were *due* their units: those whom one shop with all the stock would have served.
//!
//! Every request is replayed in the order of the taps against one counter for each item. A request that the
//! store refused takes its units like any other, so each unit goes to a customer who was served or who counts against the store.

use foldhash::HashMap;
use rayon::prelude::*;

use super::Run;
use super::stock::StockHistory;
use crate::timings::{Action, Answer};
use crate::world::{Catalog, DeviceIndex, ItemIndex, Kind, Line};

/// A customer who wanted units, whether the till asked for them or had the item off the shelf.
#[derive(Clone, Copy)]
pub(super) struct Request<'a> {
    pub till: DeviceIndex,
    pub action: &'a Action,
    pub is_due: bool,
    /// Whether the same shop would have served it if that also put refunds of ended items back on sale, as a store must.
    /// Baskets with such a line are not due, but they use up their other lines' units ahead of customers who are.
    pub is_served_with_resales: bool,
}

/// Every request of a run, in the order of the taps.
pub(super) fn replay<'a>(run: &'a Run, stock: &StockHistory) -> Vec<Request<'a>> {
    // An upgrade fails if its sale has no valid line left. A sale has no such reason to.
    let is_request = |action: &&Action| {
        !(action.wanted.is_empty() || action.kind == Kind::Upgrade && action.answer == Answer::Failed)
    };
    let mut requests = Vec::new();
    for timings in &run.devices {
        let actions = timings.turned_away.iter().chain(&timings.actions).filter(is_request);
        let till = timings.device;
        requests.extend(actions.map(|action| Request {
            till,
            action,
            is_due: false,
            is_served_with_resales: false,
        }));
    }
    requests.par_sort_by(|one, other| one.action.scheduled_s.total_cmp(&other.action.scheduled_s));

    let (catalog, opening) = (&run.world.catalog, &stock.opening);
    let [mut shop, mut reselling] =
        [false, true].map(|resells| Shop { catalog, opening, resells, left: HashMap::default() });
    let mut refunds = stock.refunds.iter().peekable();
    for request in &mut requests {
        while let Some(refund) = refunds.next_if(|refund| refund.counted_s <= request.action.scheduled_s) {
            shop.give_back(refund.item);
            reselling.give_back(refund.item);
        }
        request.is_due = shop.serve(request.action);
        request.is_served_with_resales = reselling.serve(request.action);
    }
    requests
}

/// A counter for each item, and one for each section's seats together.
struct Shop<'a> {
    catalog: &'a Catalog,
    opening: &'a [u64],
    /// If not, a counter that reaches zero stays there.
    resells: bool,
    left: HashMap<Line, u64>,
}

impl Shop<'_> {
    fn left(&mut self, line: Line) -> &mut u64 {
        let opening = |item: &ItemIndex| self.opening[item.0 as usize];
        self.left.entry(line).or_insert_with(|| match line {
            Line::Item(item) => opening(&item),
            Line::AnySeat(section) => self.catalog.sections[section as usize].seats.iter().map(opening).sum(),
        })
    }

    /// The counters that a line draws on: its own, and a named seat's section.
    fn counters(catalog: &Catalog, line: Line) -> impl Iterator<Item = Line> + Clone + use<> {
        let seat = if let Line::Item(item) = line { catalog[item].seat } else { None };
        [line].into_iter().chain(seat.map(|(section, _)| Line::AnySeat(section)))
    }

    /// Takes a request's units, if it is due.
    fn serve(&mut self, action: &Action) -> bool {
        let catalog = self.catalog;
        let counters = action.wanted.iter().flat_map(|&line| Self::counters(catalog, line));
        if counters.clone().any(|line| *self.left(line) == 0) {
            return false;
        }
        // Whoever asked for any seat takes the one that they really got, if they got one.
        let is_for_any_seat = matches!(action.wanted[..], [Line::AnySeat(_)]);
        let seats = action.taken.iter().filter(|_| is_for_any_seat).map(|&(seat, _)| Line::Item(seat));
        for line in counters.chain(seats) {
            let left = self.left(line);
            *left = left.saturating_sub(1);
        }
        true
    }

    fn give_back(&mut self, item: ItemIndex) {
        for line in Self::counters(self.catalog, Line::Item(item)) {
            let resells = self.resells;
            let left = self.left(line);
            *left += u64::from(resells || *left > 0);
        }
    }
}
