//! What one host measured: the raw times from which the report's figures are worked out.
//!
//! The record says what happened, for the checker. This says when it was meant to happen and when it did.
//! Times are in seconds from the start of traffic, and what never happened did so at infinity.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster::ServerTimings;
use crate::machine::usage::CoreTimes;
use crate::machine::{Exit, Process};
use crate::network::Lateness;
use crate::workload::Cause;
use crate::world::{ActionId, DeviceIndex, ItemIndex, Kind, Line, Node, ReturnedUnit, SiteIndex};

/// The extension of a file of timings, which lies in the record's folder.
pub const EXTENSION: &str = "timings";

/// All that one host measured.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HostTimings {
    /// The text of the plan that it ran, which must be the same on all hosts.
    pub plan: String,
    pub host: usize,
    pub cores: usize,
    pub setup_s: f64,
    /// From the end of traffic until the last of the final reads was answered.
    pub closing_s: f64,
    /// How often a final read was asked for again.
    pub repeated_reads: u64,
    /// How far this host's clock may have been from the first host's, after correction.
    pub clock_uncertainty_s: f64,
    /// What had to be scaled down.
    pub reductions: Vec<String>,
    /// Each fault's targets on all hosts, by the fault's index.
    pub targets: Vec<Vec<Node>>,
    pub stranded: Vec<Stranded>,
    /// From the end of each split until each server that this host asked was level.
    pub levelling_s: Vec<f64>,
    pub samples: Vec<HostSample>,
    pub servers: Vec<ServerTimings>,
    pub devices: Vec<DeviceTimings>,
}

/// What had been used so far, at one moment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HostSample {
    pub at_s: f64,
    pub lab_cpu_s: f64,
    pub cores: CoreTimes,
    pub machine_written_bytes: f64,
    /// What its proxy has carried between servers.
    pub link_bytes: f64,
    /// Only of the deliveries since the sample before.
    pub proxy_lateness: Lateness,
}

/// All that was measured of one device.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeviceTimings {
    pub device: DeviceIndex,
    /// By their numbers.
    pub actions: Vec<Action>,
    /// At a gateway, how long each customer who got a reservation had waited for it.
    pub reservations_s: Vec<f64>,
    /// The customers who drew an item that was off the shelf, each as a request for it that was refused on the spot.
    pub turned_away: Vec<Action>,
    /// What its scans, refunds and upgrades did to tickets, by their numbers. Kept only if some site loses its uplink.
    pub ticket_uses: BTreeMap<u32, TicketUse>,
    /// How many scheduled actions had nothing to act on, such as a scan before any sale.
    pub idle_turns: u64,
    /// When each sale and scan showed, at a timed gate or a device that a fault may strike. One may be here again, with
    /// a later time.
    pub sightings: Vec<(ActionId, f32)>,
    /// When each server welcomed it, and that server's id.
    pub welcomes: Vec<(f64, u64)>,
    pub spells: Vec<Spell>,
    pub exits: Vec<Exit>,
    /// CPU time used while traffic ran.
    pub cpu_s: f64,
    /// Its durable writes in that time.
    pub syncs: f64,
    /// What it wrote to files in that time.
    pub written_bytes: f64,
    /// Its share of memory when traffic stopped, if it was running.
    pub proportional_bytes: Option<u64>,
}

/// One thing that a device was asked to do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Action {
    pub kind: Kind,
    pub scheduled_s: f64,
    pub issued_s: f64,
    pub answer: Answer,
    pub answered_s: f64,
    /// When it was known to stand: at its answer, or when a pending sale was settled in its favour.
    pub confirmed_s: f64,
    /// When the group that its answer named had a receipt.
    pub received_s: f64,
    /// When the group that confirmed it had one. That is the same group, unless it was pending.
    pub confirmation_received_s: f64,
    pub wanted: Vec<Line>,
    pub source: Source,
    /// Whether a confirmed sale had to wait for a grant, if its till said.
    pub has_claimed: Option<bool>,
    /// Each unit that it was sold: its item, and its number. One whose device died before saying so may have some.
    pub taken: Vec<(ItemIndex, u64)>,
    /// Each unit that it gave back: the sale that had it, its item, and its number.
    pub returned: Vec<ReturnedUnit>,
    /// The item that its till stopped offering on being told that it had sold out, and when.
    pub told_sold_out: Option<(ItemIndex, f64)>,
    /// The site whose gates a sale is for, or whose order is refunded, if that is not the device's own.
    pub other_site: Option<SiteIndex>,
}

/// A scan, a refund or an upgrade, as it concerns the people of one sale. A scan of a forged code concerns nobody.
#[derive(Debug, Serialize, Deserialize)]
pub struct TicketUse {
    pub sale: ActionId,
    /// Whose code was scanned, if the sale was not looked up by its name.
    pub code_place: Option<u64>,
    pub is_exit: bool,
    /// Whom the device said that it had let in or out, or whose tickets it had ended. None after an error, or with no answer.
    pub places: Option<Vec<Range<u64>>>,
}

/// What a device first said to an action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing.
    None,
    /// That it is saved, and final.
    Confirmed,
    Pending,
    Refused(Reason),
    /// That it made no sense for that sale, such as a second refund, or that the device's disk failed.
    Failed,
}

/// Why a request was refused. The lab has its own list, so that it can drive older and newer stores alike.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    SoldOut,
    SeatTaken,
    /// Nothing free can be reached in time, though there may be units left.
    #[serde(alias = "held_by_others")]
    NoneNow,
    Offline,
    Unavailable,
    /// A gateway had too many requests under way.
    Busy,
    /// The till did not ask, because it had taken the item off the shelf.
    OffShelf,
    #[serde(other)]
    Other,
}

/// The farthest place that the rights for an action's lines should have to come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// Unseated items of the assortment, which the till can hold in advance.
    Assortment,
    SiteSeam,
    TourSeam,
}

/// The time that a device spent under one fault.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Spell {
    pub cause: Cause,
    pub from_s: f64,
    /// When the fault had ended and the device was running.
    pub until_s: f64,
    /// What it could sell with no network when it was asked, just before it was cut off.
    pub holdings: Option<Holdings>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Holdings {
    pub at_s: f64,
    pub holder: String,
    pub units: Vec<ItemUnits>,
}

/// Units of an item, by their numbers.
pub type ItemUnits = (ItemIndex, Range<u64>);

/// What the servers had as granted to a device, with no sale or return received, while it was cut off.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stranded {
    pub device: DeviceIndex,
    pub cause: Cause,
    /// For each of its lives.
    pub holders: BTreeMap<String, Vec<ItemUnits>>,
}

impl HostTimings {
    pub fn write(&self, folder: &Path) -> Result<()> {
        let file = File::create(folder.join(format!("host{}.{EXTENSION}", self.host)))?;
        let mut output = postcard::to_io(self, BufWriter::new(zstd::Encoder::new(file, 1)?))?;
        output.flush()?;
        output.into_parts().0.finish()?;
        Ok(())
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = zstd::decode_all(File::open(path)?)?;
        postcard::from_bytes(&bytes)
            .with_context(|| format!("{} is from another version of the lab", path.display()))
    }
}

impl DeviceTimings {
    pub fn new(device: DeviceIndex) -> Self {
        let (actions, sightings, spells, exits) = Default::default();
        Self {
            device,
            actions,
            reservations_s: Vec::new(),
            turned_away: Vec::new(),
            ticket_uses: BTreeMap::new(),
            idle_turns: 0,
            sightings,
            welcomes: Vec::new(),
            spells,
            exits,
            cpu_s: 0.0,
            syncs: 0.0,
            written_bytes: 0.0,
            proportional_bytes: None,
        }
    }

    /// Adds what its process has used so far, or with a sign of -1 takes that off.
    pub fn add_usage(&mut self, process: &Process, sign: f64) {
        self.cpu_s += sign * process.cpu_time().as_secs_f64();
        self.syncs += sign * process.syncs() as f64;
        self.written_bytes += sign * process.written_bytes() as f64;
    }
}

impl Action {
    /// An action to which nothing has happened yet.
    pub fn new(kind: Kind, scheduled_s: f64) -> Self {
        Self {
            kind,
            scheduled_s,
            issued_s: f64::INFINITY,
            answer: Answer::None,
            answered_s: f64::INFINITY,
            confirmed_s: f64::INFINITY,
            received_s: f64::INFINITY,
            confirmation_received_s: f64::INFINITY,
            wanted: Vec::new(),
            source: Source::Assortment,
            has_claimed: None,
            taken: Vec::new(),
            returned: Vec::new(),
            told_sold_out: None,
            other_site: None,
        }
    }

    /// A customer who drew an item that was off the shelf.
    pub fn turned_away(kind: Kind, at_s: f64, item: ItemIndex, source: Source) -> Self {
        let answer = Answer::Refused(Reason::OffShelf);
        Self { answer, answered_s: at_s, wanted: vec![Line::Item(item)], source, ..Self::new(kind, at_s) }
    }

    pub fn is_turned_away(&self) -> bool {
        self.answer == Answer::Refused(Reason::OffShelf)
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed_s < f64::INFINITY
    }
}
