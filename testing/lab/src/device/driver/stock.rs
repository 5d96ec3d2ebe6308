//! What a till's app does about stock besides selling, and what the lab's tally learns from that till.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;

use super::{Driver, Purpose};
use crate::device::output::{FoundOrder, OfferAgain, items_in};
use crate::timings::{Holdings, Reason};
use crate::workload::{Cause, Harm};
use crate::world::{ActionId, ItemIndex, Kind, Line};

impl Driver {
    fn is_connected(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.is_connected)
    }

    /// Whether the till is online while traffic runs, which is when it changes its assortment.
    fn may_restock(&self, now_s: f64) -> bool {
        self.is_connected() && (0.0..self.venue.world.workload.duration_s).contains(&now_s)
    }

    /// Brings the shelf up to date, before a customer looks at it.
    pub(super) fn tend_shelf(&mut self, now_s: f64) {
        let may_restock = self.may_restock(now_s);
        let Some(shelf) = self.trader.shelf() else { return };
        shelf.put_back_overdue(now_s);
        if may_restock {
            shelf.withdraw_gone(|item| self.venue.tally.gone_for_s(item, &self.venue.world.catalog));
            self.trader.refill(&self.venue.world);
        }
    }

    /// Draws other items for those that are gone, and prepares again if the assortment has changed.
    pub(super) fn restock(&mut self, now_s: f64) {
        self.tend_shelf(now_s);
        if self.may_restock(now_s)
            && self.trader.has_new_assortment()
            && let Some(preparation) = self.trader.preparation(&self.venue.world)
        {
            self.send(preparation, Purpose::Unheeded, false);
        }
    }

    /// Does with a line of an ordinary sale or upgrade what its refusal calls for.
    pub(super) fn heed_refusal(&mut self, number: u32, line: Line, reason: Reason, now_s: f64) {
        let is_connected = self.is_connected();
        let (Some(shelf), Line::Item(item)) = (self.trader.shelf(), line) else { return };
        match reason {
            Reason::SoldOut | Reason::SeatTaken => {
                shelf.withdraw(item);
                self.timings.actions[number as usize].told_sold_out = Some((item, now_s));
            }
            Reason::NoneNow if is_connected => shelf.take_off(item, now_s),
            _ => {}
        }
    }

    pub(super) fn offer_again(&mut self, event: &OfferAgain) {
        let catalog = &self.venue.world.catalog;
        let Some(shelf) = self.trader.shelf() else { return };
        shelf.put_back(|item| {
            let listing = catalog.listing(Line::Item(item));
            let is_named =
                |seats: &Vec<&str>| listing.seat.as_deref().is_none_or(|seat| seats.contains(&seat));
            listing.item == event.item && event.seats.as_ref().is_none_or(is_named)
        });
    }

    /// Notes the units that an action was sold. A stranded one among them was beyond reach already.
    pub(super) fn note_taken(&mut self, number: u32, units: Vec<(ItemIndex, u64)>) {
        for (item, _) in &units {
            match self.stranded.as_mut().and_then(|stranded| stranded.get_mut(item)) {
                Some(left) if *left > 0 => *left -= 1,
                _ => self.venue.tally.take(*item, 1),
            }
        }
        self.timings.actions[number as usize].taken = units;
    }

    /// Counts what the till holds as stranded, unless an earlier fault has done so, or this one is over.
    pub(super) fn strand(&mut self, cause: Cause, holdings: &Holdings) {
        let is_over =
            self.timings.spells.iter().any(|spell| spell.cause == cause && spell.until_s.is_finite());
        if self.stranded.is_none() && !is_over {
            let mut stranded = BTreeMap::new();
            for (item, units) in &holdings.units {
                *stranded.entry(*item).or_default() += units.end - units.start;
                self.venue.tally.take(*item, units.end - units.start);
            }
            self.stranded = Some(stranded);
        }
    }

    /// Counts the till's stranded units as within reach, if it is no longer cut off.
    pub(super) fn release_stranded(&mut self) {
        if self.braced.is_empty() && !self.supervisor.is_under(Harm::cuts_off) {
            for (item, units) in self.stranded.take().into_iter().flatten() {
                self.venue.tally.release(item, units);
            }
        }
    }

    /// Asks after the sales and upgrades whose fate was unknown when the process ended. One may have been saved, and if
    /// the lab took its units for unsold, every later refusal of those items would seem false.
    pub(super) fn look_up_undecided(&mut self) {
        for (number, sale) in self.undecided.clone() {
            let request = json!({"op": "order", "sale": self.venue.world.sale_name(sale)});
            self.send(request, Purpose::LookUp { number }, false);
        }
    }

    /// A sale that turns out to be still pending stays undecided.
    pub(super) fn note_found(&mut self, number: u32, answer: &str) -> Result<()> {
        let FoundOrder { mut order } = serde_json::from_str(answer)?;
        if order.state == "confirmed" && self.undecided.remove(&number).is_some() {
            let upgrade = ActionId { device: self.index, number };
            let is_upgrade = self.timings.actions[number as usize].kind == Kind::Upgrade;
            order.lines.retain(|line| match line.replaces {
                Some(_) => line.line.and_then(ActionId::in_name) == Some(upgrade),
                None => !is_upgrade,
            });
            let units = items_in(&order.lines, &self.venue.world.catalog);
            self.note_taken(number, units.map(|(item, units)| (item, units.start)).collect());
        }
        Ok(())
    }
}
