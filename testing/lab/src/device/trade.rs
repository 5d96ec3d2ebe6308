//! The person holding a device: turns each turn of the schedule into a request, from what the device shows.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::queue::{Queues, Showing};
use crate::random::{Stream, seeded};
use crate::timings::{Action, Source};
use crate::world::{
    ActionId, COUNTER_PREFIX, DeviceIndex, ItemIndex, Job, Kind, Line, Owner, Shelf, SiteIndex, TODAY, World,
    customer,
};

const SALE_FOR_OTHER_SITE_ONE_IN: u32 = 50;
const REFUND_OF_OTHER_SITE_ONE_IN: u32 = 10;
/// How long a customer waits for another site's order to be found.
const LOOKUP_TIMEOUT_MS: u64 = 5000;

/// This share of picks is among the latest sales, of which the newest is likeliest. The rest are of any.
const RECENT_SHARE: f64 = 0.8;
const RECENT_MEAN_AGE_SALES: f64 = 30.0;
/// How many times a till picks again on finding a sale of its own.
const REPICKS_MAX: usize = 2;
const VISIBLE_SALES_MAX: usize = 1 << 16;
const NOTICEABLE_SALES_MAX: usize = 4096;

const NOTES: [&str; 4] = [
    "Needs step-free access",
    "Collecting on behalf of a friend",
    "Asked for a VAT receipt",
    "Wristband replaced",
];

/// Sales that have receipts, and whose customers may walk up to another site's till for a refund.
#[derive(Default)]
pub struct Noticeable(Mutex<VecDeque<ActionId>>);

pub(super) struct Trader {
    device: DeviceIndex,
    site: SiteIndex,
    random: ChaCha8Rng,
    /// A till's.
    shelf: Option<Shelf>,
    /// The assortment for which it last prepared.
    prepared: BTreeSet<ItemIndex>,
    /// The customers who found an item off the shelf.
    pub turned_away: Vec<Action>,
    /// The sales that the device has shown in this run, oldest first.
    visible: VecDeque<ActionId>,
}

/// One line of a request, or one want.
pub fn line_request(world: &World, line: Line) -> Value {
    let listing = world.catalog.listing(line);
    let mut request = json!({"scope": world.scope_of(listing.owner), "item": listing.item, "price": listing.price, "admits": true});
    if let Some(seat) = listing.seat {
        request["seats"] = json!([seat]);
    }
    request
}

/// Adds to a counter that the whole site shares, and to one of the action's own. Additions that were lost with their
/// devices leave room for doubt in the first, and none in the second.
fn count_request(id: ActionId) -> Value {
    let add = |key: String| json!({"add": format!("{COUNTER_PREFIX}{key}"), "amount": 1});
    json!({"op": "commit", "edits": [add("footfall".into()), add(id.to_string())]})
}

impl Trader {
    pub fn new(world: &World, device: DeviceIndex) -> Self {
        let site = world.fleet[device].site;
        let shelf = match world.fleet[device].job {
            Job::Till { stall } => Some(Shelf::of_stall(world, site, stall)),
            _ => None,
        };
        let random = seeded(world.workload.seed, Stream::Choices, device.0 as usize);
        Self {
            device,
            site,
            random,
            shelf,
            prepared: BTreeSet::new(),
            turned_away: Vec::new(),
            visible: VecDeque::new(),
        }
    }

    /// What the device's app asks for each time it starts: its own watch first, then any audits.
    pub fn watches(&self, world: &World) -> Vec<Value> {
        let device = &world.fleet[self.device];
        let own = match device.job {
            Job::Till { stall } => {
                json!({"op": "watch_orders", "day": TODAY, "stall": World::stall_name(stall)})
            }
            Job::Gate { .. } => json!({"op": "watch_gate", "day": TODAY}),
            Job::Office { .. } | Job::Loader | Job::Gateway { .. } => return Vec::new(),
        };
        let audit =
            |(stall, start)| json!({"op": "watch_audit", "day": TODAY, "stall": stall, "id_prefix": start});
        [own].into_iter().chain(world.audited(self.site).filter(|_| device.is_auditor).map(audit)).collect()
    }

    /// Has a till get ready for its assortment, knowing only its popularity and the till's own mean rate.
    /// An item that has left the assortment since the last time gets a rate of 0, which ends its forecast.
    pub fn preparation(&mut self, world: &World) -> Option<Value> {
        let lines_per_hour = world.lines_per_s(self.device) * 3600.0;
        let shelf = self.shelf.as_ref()?;
        let earlier = std::mem::replace(&mut self.prepared, shelf.demand().map(|(item, _)| item).collect());
        let dropped = earlier.difference(&self.prepared).map(|&item| (item, 0.0));
        // A seat is one of a kind, and many stalls offer it. No till should sit on it.
        let unseated = shelf.demand().chain(dropped).filter(|&(item, _)| world.catalog[item].seat.is_none());
        let items = unseated.map(|(item, share)| {
            let listing = world.catalog.listing(Line::Item(item));
            json!({"scope": world.scope_of(listing.owner), "item": listing.item, "per_hour": lines_per_hour * share})
        });
        (lines_per_hour > 0.0).then(
            || json!({"op": "prepare", "items": items.collect::<Vec<_>>(), "hours": World::PREPARE_HOURS}),
        )
    }

    /// Whether a till's assortment has changed since it last prepared.
    pub fn has_new_assortment(&self) -> bool {
        self.shelf.as_ref().is_some_and(|shelf| {
            shelf.demand().count() != self.prepared.len()
                || shelf.demand().any(|(item, _)| !self.prepared.contains(&item))
        })
    }

    /// Fills in an action and returns its request, with the sale that it picked. None if there is nothing
    /// to sell or to pick.
    pub fn act(
        &mut self,
        world: &World,
        elsewhere: &Noticeable,
        id: ActionId,
        action: &mut Action,
    ) -> Option<(Value, ActionId)> {
        let sale = match action.kind {
            Kind::Sale | Kind::Flash(_) | Kind::Backlog => return Some((self.sell(world, id, action)?, id)),
            Kind::Count => return Some((count_request(id), id)),
            Kind::Refund if self.random.random_ratio(1, REFUND_OF_OTHER_SITE_ONE_IN) => {
                let foreign = elsewhere.pick(world, self.site, &mut self.random);
                action.other_site = foreign.map(|sale| world.fleet[sale.device].site);
                foreign.or_else(|| self.pick())?
            }
            Kind::Refund | Kind::Upgrade | Kind::Scan | Kind::Note => self.pick()?,
        };
        let (name, id) = (world.sale_name(sale), id.to_string());
        let request = match action.kind {
            Kind::Refund => json!({"op": "refund", "sale": name, "timeout_ms": LOOKUP_TIMEOUT_MS}),
            Kind::Upgrade => {
                self.fill_basket(world, 1, action);
                json!({"op": "upgrade", "sale": name, "to": line_request(world, *action.wanted.first()?), "new_line": id})
            }
            Kind::Scan => json!({"op": "scan", "sale": name, "scan": id}),
            _ => json!({"op": "note", "sale": name, "text": NOTES.choose(&mut self.random), "note": id}),
        };
        Some((request, sale))
    }

    fn sell(&mut self, world: &World, id: ActionId, action: &mut Action) -> Option<Value> {
        let mut request =
            json!({"op": "sell", "sale": world.sale_name(id), "customer": customer(false, &mut self.random)});
        match action.kind {
            Kind::Flash(flash) => action.wanted = vec![self.flash_line(world, flash.into())?],
            Kind::Backlog => request["wait_ms"] = 0.into(),
            _ => {
                let [fewest, most] = world.workload.traffic.basket;
                let lines = self.random.random_range(fewest..=most);
                self.fill_basket(world, lines, action);
                request["pending"] = true.into();
                let sites = world.fleet.sites.len();
                if sites > 1 && self.random.random_ratio(1, SALE_FOR_OTHER_SITE_ONE_IN) {
                    let other = SiteIndex((self.site.0 + self.random.random_range(1..sites)) % sites);
                    action.other_site = Some(other);
                    request["gate_site"] = world.fleet[other].name.as_str().into();
                } else if self.draws_code(world) {
                    request["codes"] = true.into();
                }
            }
        }
        request["lines"] = action.wanted.iter().map(|&line| line_request(world, line)).collect();
        (!action.wanted.is_empty()).then_some(request)
    }

    /// Who shows a code that a till has handed out, if this scan is to be of one and someone is waiting.
    pub fn next_code(&mut self, world: &World, queues: &Queues, now_s: f64) -> Option<Showing> {
        let again = queues.show_again(self.site, self.device, now_s, &mut self.random);
        again.or_else(|| {
            self.draws_code(world)
                .then(|| queues.show_next(self.site, self.device, now_s, &mut self.random))?
        })
    }

    /// A workload with no codes draws nothing for them, so that its other choices stay as they are.
    fn draws_code(&mut self, world: &World) -> bool {
        let share = world.workload.codes_share();
        share > 0.0 && self.random.random_bool(share)
    }

    fn flash_line(&mut self, world: &World, flash: usize) -> Option<Line> {
        let &section = world.catalog.flash_sections[flash].choose(&mut self.random)?;
        if self.random.random_bool(world.workload.flashes[flash].named_share) {
            return world.catalog.sections[section as usize]
                .seats
                .choose(&mut self.random)
                .copied()
                .map(Line::Item);
        }
        Some(Line::AnySeat(section))
    }

    fn fill_basket(&mut self, world: &World, lines: usize, action: &mut Action) {
        let Some(shelf) = &self.shelf else { return };
        let source_of = |item: ItemIndex| match world.catalog[item].owner {
            _ if shelf.displays(item) && world.catalog[item].seat.is_none() => Source::Assortment,
            Owner::Site(_) => Source::SiteSeam,
            Owner::Tour => Source::TourSeam,
        };
        let basket = shelf.basket(lines, &world.catalog, &mut self.random);
        for item in basket.missed {
            self.turned_away.push(Action::turned_away(
                action.kind,
                action.scheduled_s,
                item,
                source_of(item),
            ));
        }
        for item in basket.items {
            action.source = action.source.max(source_of(item));
            action.wanted.push(Line::Item(item));
        }
    }

    /// Any sale that the device shows, favouring recent ones made on other devices.
    fn pick(&mut self) -> Option<ActionId> {
        let count = self.visible.len();
        let mut draw = || {
            let age = match self.random.random_bool(RECENT_SHARE) {
                true => (-RECENT_MEAN_AGE_SALES * (1.0 - self.random.random::<f64>()).ln()) as usize,
                false => self.random.random_range(0..count.max(1)),
            };
            Some(self.visible[count.checked_sub(1)? - age % count])
        };
        (0..REPICKS_MAX).find_map(|_| draw().filter(|sale| sale.device != self.device)).or_else(draw)
    }

    pub fn see(&mut self, sale: ActionId) {
        if self.visible.len() == VISIBLE_SALES_MAX {
            self.visible.pop_front();
        }
        self.visible.push_back(sale);
    }

    /// The device has started again, and will say afresh what it shows.
    pub fn forget_sales(&mut self) {
        self.visible.clear();
    }

    /// A till's shelf.
    pub fn shelf(&mut self) -> Option<&mut Shelf> {
        self.shelf.as_mut()
    }

    /// Draws others in place of those withdrawn. A till does this only while it is online.
    pub fn refill(&mut self, world: &World) {
        if let Some(shelf) = &mut self.shelf {
            shelf.refill(&world.catalog, &mut self.random);
        }
    }
}

impl Noticeable {
    pub(super) fn add(&self, sale: ActionId) {
        let mut sales = self.0.lock().expect("no holder of the lock panics");
        if sales.len() == NOTICEABLE_SALES_MAX {
            sales.pop_front();
        }
        sales.push_back(sale);
    }

    /// A sale of any site but this one.
    fn pick(&self, world: &World, site: SiteIndex, random: &mut impl Rng) -> Option<ActionId> {
        let sales = self.0.lock().expect("no holder of the lock panics");
        let from = random.random_range(0..=sales.len());
        sales
            .range(from..)
            .chain(sales.range(..from))
            .copied()
            .find(|sale| world.fleet[sale.device].site != site)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::{Device, example_world};

    #[test]
    fn a_till_prepares_for_its_new_assortment_and_ends_the_forecast_for_what_it_dropped() {
        let world = example_world("smoke");
        let mut trader = Trader::new(&world, world.fleet.devices_where(Device::is_till)[0]);
        let first = trader.preparation(&world).unwrap();
        assert!(!trader.has_new_assortment());

        let name = &first["items"][0]["item"];
        trader.shelf().unwrap().withdraw(world.catalog.identify(name.as_str().unwrap(), None).unwrap());
        trader.refill(&world);
        assert!(trader.has_new_assortment());
        let second = trader.preparation(&world).unwrap();
        let forecasts = second["items"].as_array().unwrap();
        assert!(forecasts.iter().any(|forecast| forecast["item"] == *name));
        assert!(
            forecasts.iter().all(|forecast| (forecast["item"] == *name) == (forecast["per_hour"] == 0.0))
        );
        assert!(!trader.has_new_assortment());
    }
}
