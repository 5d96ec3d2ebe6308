//! A record, reduced to what the rules need: who did what, and who was shown what.

mod acts;
mod counters;
mod devices;
mod sales;
mod views;

use std::collections::BTreeMap;

use foldhash::HashMap;

pub use self::acts::{Act, ActId, Deed, Fate, Group, Outcome, Saved};
pub use self::counters::{Addition, Counter, Counts};
pub use self::devices::Device;
pub use self::sales::{
    Change, Changes, Days, Fact, Goods, Item, Name, Names, Part, Place, SaleId, Sales, SiteDay, SoldLine,
    Units, unit_count, units, unstamped,
};
pub use self::views::{Extent, Look, Shape, Source, View};
use crate::findings::Citation;
use crate::record::reader::Moment;
use crate::record::traffic::{Ranges, StockReport};
use crate::record::{DeviceNumber, FaultKind};

#[derive(Default)]
pub struct History {
    pub names: Names,
    pub sales: Sales,
    pub acts: Vec<Act>,
    pub views: Vec<View>,
    pub devices: BTreeMap<DeviceNumber, Device>,
    pub catalog: BTreeMap<Item, u64>,
    /// The units of sales that the record does not name, and the first line that lists any.
    pub past_sales: HashMap<Item, (Moment, Ranges)>,
    pub additions: BTreeMap<Counter, Vec<Addition>>,
    pub counts: Vec<Reading<Counts>>,
    pub digests: Vec<Reading<Digest>>,
    pub stocks: Vec<Reading<Stock>>,
    pub holdings: Vec<Reading<Vec<(Item, Ranges)>>>,
    /// A hash of each code that a till handed out, and when.
    pub codes: HashMap<u64, Moment>,
    pub showings: Vec<Reading<Showing>>,
    pub takings: Vec<Reading<Takings>>,
    pub quiet: Option<Moment>,
    /// What was still going on then, if the recorder could wait no longer.
    pub unrest: Vec<String>,
    /// The scopes whose hosts had differed, each with the line that says so.
    pub mended: Vec<(Moment, String)>,
    /// Server faults that have begun and not ended.
    pub server_faults: Vec<(u64, FaultKind)>,
    /// Whether a server lost its disk while another was still down without its own.
    pub two_disks_lost: bool,
    /// For each line that any ledger credited more than once, the most payments that did.
    pub repeated_credits: HashMap<Fact, usize>,
    /// The refunds and upgrades in any ledger.
    pub later_payments: HashMap<SaleId, Vec<LaterPayment>>,
    /// Whether any ledger listed its payments. A build whose ledgers don't promises one credit for a line, and no more.
    pub lists_payments: bool,
    /// Each file's clock uncertainty.
    pub uncertainty_us: HashMap<u32, u32>,
}

/// A ledger's entry for a refund or an upgrade.
pub struct LaterPayment {
    pub group: Option<Group>,
    pub amount: i64,
    /// Whether it credits less than a whole line.
    pub is_partial: bool,
    pub shown: Moment,
}

/// What a gate said of a code.
#[derive(Clone, Copy)]
pub struct Showing {
    pub code: u64,
    /// Why it is no ticket, if it is none.
    pub refusal: Option<Name>,
}

pub struct Takings {
    pub day: Name,
    /// None for a till's own.
    pub site: Option<Name>,
    pub by_till: HashMap<Name, i128>,
}

/// The answer to a read that is not about single sales.
pub struct Reading<T> {
    pub device: DeviceNumber,
    pub asked_us: i64,
    pub told: Moment,
    pub content: T,
}

pub struct Digest {
    /// Equal for reads of the same rows.
    pub of: String,
    pub value: String,
    pub server: Option<u64>,
}

pub struct Stock {
    /// Set if the read was of a whole scope.
    pub scope: Option<Name>,
    /// Whether items that are wholly free were left out.
    pub touched_only: bool,
    pub reports: HashMap<Item, StockReport>,
}

impl History {
    pub fn act(&self, id: ActId) -> &Act {
        &self.acts[id.0 as usize]
    }

    pub fn acts_on(&self, sale: SaleId) -> impl Iterator<Item = &Act> + Clone {
        self.sales[sale].acts.iter().map(|&id| self.act(id))
    }

    pub fn covers(&self, shape: &Shape, fact: Fact) -> bool {
        shape.covers(&self.sales[fact.sale].place, fact, &self.sales)
    }

    /// Whether `first` is certain to have been before `second`, although different clocks may have timed them.
    pub fn certainly_before(&self, first: Moment, second: Moment) -> bool {
        let uncertainty_us = |moment: Moment| i64::from(self.uncertainty_us[&moment.file]);
        let slack_us =
            if first.file == second.file { 0 } else { uncertainty_us(first) + uncertainty_us(second) };
        first.at_us.saturating_add(slack_us) < second.at_us
    }

    /// Whether a read that `device` was asked for at `asked_us` must show the final state.
    pub fn is_final(&self, device: DeviceNumber, asked_us: i64) -> bool {
        self.quiet.is_some_and(|quiet| quiet.at_us <= asked_us) && !self.devices[&device].is_away()
    }

    pub fn is_final_look(&self, view: &View, look: &Look) -> bool {
        let is_read = matches!(view.source, Source::Local | Source::Detached) && view.shape != Shape::Glimpse;
        is_read && self.is_final(view.device, look.asked_us)
    }

    pub fn finals<'a, T>(&'a self, readings: &'a [Reading<T>]) -> impl Iterator<Item = &'a Reading<T>> {
        readings.iter().filter(|reading| self.is_final(reading.device, reading.asked_us))
    }

    /// Whether `act` may have made `change` without the record saying so.
    pub fn may_have_made(&self, act: &Act, change: Change) -> bool {
        // The event that tells of a settlement is lost if the process dies just then. If the settlement itself
        // is then rolled back, the sale is settled again.
        let runs = &self.devices[&act.device].runs;
        let is_the_first = |other: &Act| {
            let mut between = runs.iter().take(other.run as usize + 1).skip(act.run as usize + 1);
            other.is_promised() && !between.any(|run| run.disk.lost_edits())
        };
        let settled_unseen = || {
            matches!(change, Change::Sold | Change::Declined)
                && act.made(Change::Pending)
                && self.devices[&act.device].was_cut_short(act.run)
                && !self
                    .acts_on(act.sale)
                    .any(|other| matches!(other.deed, Deed::Settle) && is_the_first(other))
        };
        (act.is_unknown() && act.deed.could_make(change)) || settled_unseen()
    }

    /// Whether `act` was refused for one of `reasons`.
    pub fn was_refused(&self, act: &Act, reasons: &[&str]) -> bool {
        matches!(act.outcome, Outcome::Refused { why, .. } if reasons.contains(&self.names.text(why)))
    }

    /// The acts that made `fact` true, or may have.
    pub fn authors(&self, fact: Fact) -> impl Iterator<Item = &Act> {
        self.acts_on(fact.sale)
            .filter(move |act| act.made(fact.change) || self.may_have_made(act, fact.change))
    }

    pub fn describe_item(&self, item: Item) -> String {
        format!("{}/{}", self.names.text(item.scope), self.names.text(item.name))
    }

    pub fn describe(&self, Fact { sale, change }: Fact) -> String {
        let (sale, name) = (self.sales.name(sale), |id| self.names.text(id));
        match change {
            Change::Pending => format!("the pending sale {sale}"),
            Change::Declined => format!("the decline of {sale}"),
            Change::Sold => format!("the sale {sale}"),
            Change::Added(line) => format!("the new line {} of {sale}", name(line)),
            Change::Ended(line, part) => match part.place() {
                Some(place) => format!("the end of place {place} in line {} of {sale}", name(line)),
                None => format!("the end of line {} of {sale}", name(line)),
            },
            Change::Scanned(scan) => format!("the scan {} of {sale}", name(scan)),
            Change::Noted(note) => format!("the note {} on {sale}", name(note)),
        }
    }

    pub fn cite_act(&self, act: &Act) -> Citation {
        let (device, verb, sale) = (act.device.0, act.deed.verb(), self.sales.name(act.sale));
        match &act.outcome {
            Outcome::Saved(saved) => {
                let facts =
                    saved.changes.iter().map(|&change| self.describe(Fact { sale: act.sale, change }));
                let (facts, Group { writer, sequence }) =
                    (facts.collect::<Vec<_>>().join(" and "), saved.group);
                let receipt =
                    if saved.fate == Fate::Received { "which got a receipt" } else { "with no receipt" };
                (
                    saved.told,
                    format!(
                        "device {device} saved {facts} as {}:{sequence}, {receipt}",
                        self.names.text(writer)
                    ),
                )
            }
            Outcome::Refused { told, why } => {
                (*told, format!("device {device} would not {verb} {sale}: {}", self.names.text(*why)))
            }
            Outcome::Failed | Outcome::Unanswered => {
                (act.sent, format!("device {device} was asked to {verb} {sale}, with an unknown outcome"))
            }
        }
    }

    /// The first few acts on a sale.
    pub fn cite_sale(&self, sale: SaleId) -> Vec<Citation> {
        self.acts_on(sale).take(4).map(|act| self.cite_act(act)).collect()
    }

    /// Cites a look, with `saying` what was or was not in it.
    pub fn cite_look(&self, view: &View, look: &Look, saying: &str) -> Citation {
        let of = match view.shape {
            Shape::Gate(_) => "gate list",
            Shape::Orders(..) => "orders",
            Shape::Audit { .. } => "audit",
            Shape::Glimpse => "read",
        };
        let how = match view.source {
            Source::Watch { .. } => "live ",
            Source::Local => "",
            Source::Detached => "detached ",
        };
        (look.told, format!("device {}'s {how}{of} {saying}", view.device.0))
    }
}
