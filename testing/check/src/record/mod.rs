//! The record: what a run's clients sent and got back, word for word, and what was done to them.
//!
//! `testing/check/README.md` describes the format, and what a recorder must put in for a run to be judged.

pub(crate) mod reader;
pub(crate) mod traffic;
mod writer;

use serde::{Deserialize, Serialize};

pub use traffic::UPGRADE_UNSEEN;
pub use writer::Writer;

/// The version of the format that this crate writes and reads.
pub const FORMAT: u32 = 1;

/// The recorder's number for a device. It outlasts restarts and wipes, and is unique across hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceNumber(pub u32);

/// What the recorder itself knows, as opposed to the traffic that it copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Remark {
    /// The first line of every file.
    Header {
        /// Must be [`FORMAT`].
        format: u32,
        /// How this file's times relate to those of the other files.
        clock: Clock,
    },
    /// Stock that was put on sale, at any time in the run. Naming an item again adds to its stock.
    Catalog {
        /// The scope that owns the items.
        scope: String,
        /// Each item's name and number of units.
        items: Vec<(String, u64)>,
    },
    /// A sale that was confirmed and received before the run, by a client whose traffic is not recorded.
    Preloaded {
        /// The sale's name.
        sale: String,
        /// The `lines` of its confirmation.
        lines: Vec<Line>,
    },
    /// Units that were sold before the run, in sales that the run leaves alone. It takes no room for each sale.
    PastSales {
        /// The scope that owns the items.
        scope: String,
        /// Each item's name and sold units.
        items: Vec<(String, traffic::Ranges)>,
    },
    /// A fault began.
    Fault {
        /// Whom it hit.
        target: Target,
        /// What was done.
        kind: FaultKind,
    },
    /// A fault ended.
    Healed {
        /// Whom it had hit.
        target: Target,
        /// What had been done.
        kind: FaultKind,
    },
    /// Traffic has stopped and the fleet is in sync: reads sent from now on are final reads.
    Quiet,
    /// The recorder ran out of time before the fleet came to rest. This says what was still going on.
    Restless(String),
    /// The hosts of this scope had differed at some time, and have mended that by themselves.
    Mended(String),
}

/// One recorder's clock, against the clock that all files of a record share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clock {
    /// What to add to this file's times.
    pub offset_us: i64,
    /// How far off they may still be, either way.
    pub uncertainty_us: u32,
}

/// The process that a fault hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// A device. A fault on a site is one fault for each of its devices.
    Device(DeviceNumber),
    /// A server, by its id.
    Server(u64),
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The process is ended. Its disk stays.
    Kill,
    /// The process is ended, and its disk loses whatever was not synced.
    PowerLoss,
    /// The process is frozen.
    Pause,
    /// It reaches nobody.
    Isolate,
    /// The process is ended and its disk erased.
    Wipe,
    /// The process is ended and its disk replaced by an earlier copy.
    Rollback {
        /// A time just before the copy was begun, on this file's clock.
        as_of_us: i64,
    },
    /// A server reaches its devices but no other server.
    Split,
    /// Its clock is wrong.
    Clock,
    /// Its packets are delayed or lost.
    SlowLink,
    /// Its disk takes no more writes.
    DiskFull,
    /// Its durable writes are slow.
    SlowDisk,
}

/// A line of a sale, as a device's answers and reads give it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Its id within the sale.
    pub line: String,
    /// The scope that owns the item.
    pub scope: String,
    /// What was sold.
    pub item: String,
    /// The units that it took, as `(first, count)` ranges.
    pub units: Vec<(u64, u64)>,
    /// Their labels, if they are seats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seats: Vec<String>,
    /// Its places in the sale, as ranges too. The nth has the nth unit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub places: Vec<(u64, u64)>,
    /// The price of one unit.
    pub price: i64,
}
