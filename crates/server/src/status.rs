//! A server's account of itself, for operators.

use seamline_cluster::Counters;
use seamline_core::codec::json_only;
use seamline_core::{Format, Identity, ServerId};
use seamline_log::{Condition, PeerStatus};
use seamline_seam::SeamStatus;
use seamline_store::ScopeStatus;
use seamline_sync::SlowedDevice;
use serde::{Deserialize, Serialize};

use crate::Formats;

/// How a server is doing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// Which server it is.
    pub id: ServerId,
    /// Whether it takes devices, and if not, why.
    pub condition: Condition,
    /// Whether it has caught up with *every* peer since it started, has all its scopes on disk and has rejoined
    /// the seams of all of them, and so holds again whatever it may have acknowledged or promised and lost.
    pub repaired: bool,
    /// The name of its latest cut.
    pub cut: Option<String>,
    /// The scopes that it hosts, or is on its way to hosting.
    pub scopes: Vec<ScopeStatus>,
    /// The version of the placement that it knows.
    pub placement: u64,
    /// How many times the floor has been raised, as far as it knows.
    pub floor: u64,
    /// How many lanes its cut lists: one for each start of a server.
    pub lanes: usize,
    /// How many devices are connected.
    pub sessions: usize,
    /// How many of their groups wait for credit, here or in their outboxes.
    pub backlog_groups: u64,
    /// How late live work is here, as a percentage of what it may be. Over 100, the region's bulk gives way.
    pub pressure_percent: u32,
    /// The devices that it has lately slowed for passing their budgets.
    pub slowed: Vec<SlowedDevice>,
    /// The size of its lane log.
    pub log_bytes: u64,
    /// Whether that has stayed beyond its limit, since the floor cannot rise. It is an alarm.
    pub log_overlong: bool,
    /// How it sees the other servers.
    pub peers: Vec<PeerStatus>,
    /// The seams that it votes in.
    pub seams: Vec<SeamStatus>,
    /// The devices that it has caught giving one dot to two groups, since it started.
    pub forgers: Vec<Identity>,
    /// The devices that have seen a cut which no server has any more, since it started.
    pub bereft: Vec<Identity>,
    /// The devices whose clocks were far from its own, in the last hour.
    #[serde(default, with = "seamline_core::codec::json_only")]
    pub wrong_clocks: Vec<crate::WrongClock>,
    /// Totals since it started.
    pub counters: Counters,
    /// What it and its devices run.
    #[serde(default, with = "json_only")]
    pub formats: Formats,
    /// When the cluster's latest whole backup began, in seconds since 1970, or zero if it has had none. Only the admin port says,
    /// from format 36 on, and while the server serves.
    #[serde(default, with = "json_only")]
    pub backed_up_unix_s: Option<u64>,
    /// Its wall clock, in seconds since 1970. The shell fills it in.
    #[serde(default, with = "json_only")]
    pub clock_unix_s: Option<u64>,
}

impl Status {
    /// All that can be said of a server between a disk error and its next start.
    pub fn without_a_disk(id: ServerId, format: Format) -> Self {
        Self {
            id,
            condition: Condition::Disk,
            repaired: false,
            cut: None,
            scopes: Vec::new(),
            placement: 0,
            floor: 0,
            lanes: 0,
            sessions: 0,
            backlog_groups: 0,
            pressure_percent: 0,
            slowed: Vec::new(),
            log_bytes: 0,
            log_overlong: false,
            peers: Vec::new(),
            seams: Vec::new(),
            forgers: Vec::new(),
            bereft: Vec::new(),
            wrong_clocks: Vec::new(),
            counters: Counters::default(),
            formats: Formats { current: format, latest: Format::LATEST, outdated_sessions: 0 },
            backed_up_unix_s: None,
            clock_unix_s: None,
        }
    }
}
