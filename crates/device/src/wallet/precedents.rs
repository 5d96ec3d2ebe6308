//! A seam's final refusal of one pending sale also answers the till's other sales that need as much of that item.
//!
//! A decline takes seconds, since its server first makes sure that no refund is on its way. A sale keeps its other lines
//! meanwhile. If each of a backlog waited for a refusal of its own, the last units of several items would go from one doomed sale
//! to the next for minutes, and the claims would crowd out customers.
//!
//! The refusal is as true of those sales as of the one that asked, if they were saved before it asked. It was then made while they
//! were pending, and allows for every refund that had a receipt, or that the till had seen, when they were made.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::rights::{Refusal, Want};

use super::{Holdings, ItemId, Need, Refused};

/// A sale whose turn comes any later asks for itself, since stock may have come.
const KEPT_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Precedents(BTreeMap<ItemId, Precedent>);

#[derive(Debug)]
struct Precedent {
    reason: Refusal,
    /// The fewest units that it refuses.
    units_min: u64,
    /// The last sale that was saved before the seam was asked.
    last_sale: u64,
    lapses_at: Moment,
}

impl Precedents {
    /// Takes the refusal of needs that were claimed after `last_sale` was saved. Returns its item, if that had no precedent.
    pub fn note(&mut self, now: Moment, needs: &[Need], refused: Refused, last_sale: u64) -> Option<ItemId> {
        let Refused { need, reason } = refused;
        let need = needs.get(need)?;
        let units = units_needed(needs, need)?;
        let units_min = match reason {
            Refusal::SoldOut => 1,
            Refusal::NoneNow => units,
            _ => return None,
        };
        self.0.retain(|_, precedent| now < precedent.lapses_at);
        let precedent = Precedent { reason, units_min, last_sale, lapses_at: now + KEPT_TIME };
        self.0.insert(need.item_id(), precedent).is_none().then(|| need.item_id())
    }

    /// Notes that some needs have been met, so that there may be more where their units came from.
    pub fn note_met(&mut self, needs: &[Need]) {
        for need in needs {
            self.0.remove(&need.item_id());
        }
    }

    /// Why a sale is to be declined with no claim of its own, if it is.
    pub fn judge(&self, now: Moment, sale: u64, needs: &[Need], holdings: &Holdings) -> Option<Refused> {
        needs.iter().enumerate().find_map(|(index, need)| {
            let precedent = self.0.get(&need.item_id()).filter(|precedent| now < precedent.lapses_at)?;
            let applies = sale <= precedent.last_sale
                && units_needed(needs, need)? >= precedent.units_min
                && !holdings.has_any(need.item_id());
            applies.then_some(Refused { need: index, reason: precedent.reason })
        })
    }
}

/// How many units of one need's item all the needs come to. None unless any units will do.
fn units_needed(needs: &[Need], one: &Need) -> Option<u64> {
    let mut alike = needs.iter().filter(|need| need.scope == one.scope && need.item == one.item);
    alike.try_fold(0, |sum: u64, need| match need.want {
        Want::Count(count) => Some(sum.saturating_add(count)),
        _ => None,
    })
}
