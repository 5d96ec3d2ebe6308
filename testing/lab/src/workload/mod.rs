//! The workload file: what the world does, never how the store works. `testing/lab/README.md` defines every key.
//!
//! An unknown key is an error, because a run that ignored one would report on some other workload.

mod disks;
mod expect;
mod fault;
mod validate;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use disks::OwnDisks;
pub use expect::Bound;
pub use fault::{Cause, Fault, Harm, Target, draw_faults};

const NEARBY_CODES_SHARE: f64 = 0.8;

/// One run, from the size of the fleet to the figures that it should reach.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Shown in the report.
    pub name: String,
    /// Everything random follows from it.
    pub seed: u64,
    /// How long traffic runs.
    pub duration_s: f64,
    /// The sites, servers and devices.
    pub fleet: FleetSize,
    /// The distances between them.
    #[serde(default)]
    pub network: RoundTrips,
    /// Which processes have disks of their own.
    #[serde(default)]
    pub disks: OwnDisks,
    /// What there is to sell.
    pub catalog: CatalogSize,
    /// Ordinary trade.
    pub traffic: Traffic,
    /// Rushes for a few seats.
    #[serde(default, rename = "flash")]
    pub flashes: Vec<Flash>,
    /// Sites that begin offline, with sales to upload.
    pub backlog: Option<Backlog>,
    /// What goes wrong.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// Bounds on report keys.
    #[serde(default)]
    pub expect: BTreeMap<String, Bound>,
}

/// The `[fleet]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetSize {
    /// How many sites.
    pub sites: usize,
    /// How many servers.
    pub servers: usize,
    /// How many tills and gates, in all.
    pub devices: usize,
    /// The Zipf exponent of devices per site.
    pub site_skew: f64,
    /// A factor for each site's share of the devices, so that a few sites can be as large as in a far larger fleet.
    #[serde(default)]
    pub site_weights: Vec<f64>,
    /// The share of each site's devices that are gates.
    pub gate_share: f64,
    /// How many regions, if not one for every three servers.
    pub regions: Option<usize>,
    /// Whether tills and gates have the roles of `docs/roles.toml`, with their limits, and are not members.
    #[serde(default)]
    pub shipped_roles: bool,
    /// Whether a site's devices may talk to each other. Some scans are then of codes that were scanned or refunded before.
    #[serde(default)]
    pub nearby: bool,
}

/// The `[network]` table.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RoundTrips {
    /// From a device to a server in its site's region.
    pub device_ms: f64,
    /// Between servers in one region.
    pub region_ms: f64,
    /// Between regions.
    pub backbone_ms: f64,
}

/// The `[catalog]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogSize {
    /// How many items, each seat counting as one.
    pub items: usize,
    /// The share of them that are named seats.
    pub seated_share: f64,
    /// The least and the most stock of the others.
    pub stock: [u64; 2],
    /// The Zipf exponent of popularity.
    pub item_skew: f64,
    /// The share of items that every site sells.
    pub shared_share: f64,
    /// How many sales were made on past days.
    #[serde(default)]
    pub preload_sales: u64,
    /// How many days those were.
    #[serde(default = "default_preload_days")]
    pub preload_days: u32,
    /// How many past sales each loader keeps in flight, whatever becomes of the store. Left out, loaders keep pace with it.
    pub preload_in_flight: Option<usize>,
    /// How many items a stall has on display.
    #[serde(default = "default_assortment")]
    pub assortment: usize,
}

/// The `[traffic]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// The whole fleet's rate, whatever the store's speed.
    pub actions_per_s: f64,
    /// The Zipf exponent of the devices' rates.
    pub device_skew: f64,
    /// The fewest and the most lines in a sale.
    pub basket: [usize; 2],
    /// The weight of each kind of action.
    pub mix: Mix,
    /// The share of sales that ask for signed codes, and of scans that are of one. Builds with no codes need 0.
    #[serde(default)]
    pub codes_share: f64,
    /// Whether every till and site adds up its takings at the end. Builds with no takings cannot.
    #[serde(default)]
    pub cash_up: bool,
}

/// The weight of each kind of action.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
#[allow(missing_docs, reason = "each field is named for its action")]
pub struct Mix {
    pub sale: f64,
    pub refund: f64,
    pub upgrade: f64,
    pub scan: f64,
    pub note: f64,
    pub count: f64,
}

/// One `[[flash]]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flash {
    /// When its seats come on sale.
    pub at_s: f64,
    /// How long the rush lasts.
    pub for_s: f64,
    /// The rate of requests over all its sites.
    pub requests_per_s: f64,
    /// How many seats there are.
    pub seats: usize,
    /// The share of requests that ask for one particular seat.
    pub named_share: f64,
    /// How many sites take part.
    pub sites: usize,
    /// How many gateways its crowd comes through. With none, it comes to the tills.
    #[serde(default)]
    pub gateways: usize,
}

/// The `[backlog]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    /// How many sites begin offline.
    pub sites: usize,
    /// How many sales each of their tills has confirmed by then.
    pub sales_per_device: usize,
    /// When they come back.
    pub returns_at_s: f64,
}

impl Workload {
    /// Reads and checks a workload file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Parses and checks the text of a workload file.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// The share of sales and scans that have signed codes. A `nearby` world cannot do without any.
    pub fn codes_share(&self) -> f64 {
        let share = self.traffic.codes_share;
        if self.fleet.nearby && share == 0.0 { NEARBY_CODES_SHARE } else { share }
    }
}

impl FleetSize {
    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.regions.unwrap_or((self.servers / 3).max(1))
    }
}

impl Mix {
    /// The sum of the weights.
    pub fn total(&self) -> f64 {
        self.sale + self.refund + self.upgrade + self.scan + self.note + self.count
    }
}

impl Default for RoundTrips {
    fn default() -> Self {
        Self { device_ms: 20.0, region_ms: 2.0, backbone_ms: 80.0 }
    }
}

fn default_preload_days() -> u32 {
    30
}

fn default_assortment() -> usize {
    50
}

/// The text of one of the project's own workloads.
#[cfg(test)]
pub(crate) fn example_text(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// One of the project's own workloads.
#[cfg(test)]
pub(crate) fn example(name: &str) -> Workload {
    Workload::parse(&example_text(name)).unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn error_after_replacing(from: &str, to: &str) -> String {
        let text = example_text("smoke");
        assert!(text.contains(from));
        format!("{:#}", Workload::parse(&text.replacen(from, to, 1)).unwrap_err())
    }

    #[test]
    fn every_example_parses_and_survives_being_written_out() {
        for name in [
            "smoke",
            "peak",
            "flash",
            "offline",
            "faults",
            "random-faults",
            "double-faults",
            "loader-overload",
            "brightwater",
            "sellout",
            "season",
            "season-web",
            "slow-disks",
            "doors-open",
            "stalled-gates",
            "region-cut",
            "region-down",
            "dark-gates",
            "web-rush",
            "web-rush-failover",
        ] {
            let workload = example(name);
            assert_eq!(Workload::parse(&toml::to_string(&workload).unwrap()).unwrap(), workload);
        }
    }

    #[test]
    fn what_is_left_out_takes_its_default() {
        let workload = example("flash");
        assert_eq!(workload.network, RoundTrips { device_ms: 20.0, region_ms: 2.0, backbone_ms: 80.0 });
        assert_eq!((workload.catalog.assortment, workload.catalog.preload_sales), (50, 0));
        assert_eq!(workload.fleet.regions(), 2);
        assert_eq!(example("smoke").faults[0].count, 1);
    }

    #[test]
    fn an_unknown_key_is_an_error_in_every_table() {
        for table in ["seed = 1", "[fleet]", "[catalog]", "[traffic]", "[[fault]]"] {
            assert!(error_after_replacing(table, &format!("{table}\ncolour = 1")).contains("colour"));
        }
        assert!(error_after_replacing("note = 4", "colour = 4").contains("colour"));
        assert!(error_after_replacing("leaked_units", "colour").contains("colour"));
        assert!(error_after_replacing("{ max = 0 }", "{ colour = 0 }").contains("colour"));
    }

    #[test]
    fn a_fault_takes_the_keys_of_its_kind_and_no_others() {
        assert!(error_after_replacing("\"kill\"", "\"kill\"\nskew_s = 5").contains("skew_s"));
        assert!(error_after_replacing("\"kill\"", "\"rollback\"").contains("age_s"));
        assert!(error_after_replacing("\"isolate\"", "\"split\"").contains("only servers"));
    }

    #[test]
    fn a_world_that_cannot_exist_is_refused() {
        assert!(error_after_replacing("gate_share = 0.2", "gate_share = 2").contains("gate_share"));
        assert!(error_after_replacing("[5, 400]", "[400, 5]").contains("stock"));
        assert!(error_after_replacing("\"site\"", "\"site\"\ncount = 3").contains("count"));
    }
}
