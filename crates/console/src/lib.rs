//! The whole cluster at a glance, from any one server or from an operator's terminal.
//!
//! A [`Console`] keeps no state that matters and changes nothing. It asks the servers when somebody asks it, so it
//! costs nothing while nobody is looking. No answer takes work in proportion to the cluster's data:
//!
//! | file | shows | from |
//! | --- | --- | --- |
//! | `cluster` | servers, lag, scopes and seams | one call to each server |
//! | `devices` | last contact, and what each waits for | each server's sessions, and each scope's enrolments |
//! | `access` | what bars a device, and when it expires | those enrolments, and the rulings |
//! | `device` | one device's stock, and its quarantine, with each group told as a `deed` | its rights and groups |
//! | `trade` | sales and takings over time | the ledger |
//! | `tap_to_gate` | tap to gate over time | what tills have told each server |
//! | `stock` | free, held, stranded and sold; seat maps | one page of items, with their loans and rights |
//! | `catalog` | titles, prices and closings; which scopes have an item | those items' listings; each scope's names |
//! | `alarms` | alarms and pending sales | the servers' counters, the `survey` and the `audit` |
//! | `acknowledged` | those that an operator has seen | rows in the root |
//!
//! Only `trade`, the `survey` and the `audit` must read many rows. They do so in the background, and the
//! audit then follows only what changes.
//! The `patrol` is the one console that looks by itself, for the metrics.
//! `web` serves all this as JSON, with the pages in `assets/` that draw it.

mod access;
mod acknowledged;
mod alarms;
mod audit;
mod axis;
mod catalog;
mod cluster;
mod deed;
mod device;
mod devices;
mod late_endings;
mod lines;
mod lost_history;
mod old_apps;
mod patrol;
mod recent;
mod recovery;
mod regions;
mod second_scans;
mod stock;
mod survey;
mod tap_to_gate;
mod trade;
mod walker;
mod web;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use seamline_core::{Role, Scope, ServerId, Topology};
use seamline_link::Dialer;
use seamline_server::Span;

pub use self::access::{Standing, Terms};
pub use self::acknowledged::Acknowledged;
pub use self::alarms::{Alarm, AlarmKind, Attention};
pub use self::audit::{Doubt, Follower, Unordered};
pub use self::axis::Axis;
use self::cluster::RollCall;
pub use self::cluster::{Cluster, ScopeRow, ServerRow};
pub use self::deed::{Deed, DeedKind, SoldLine, describe_edit};
pub use self::device::{DeviceDetail, HeldItem};
use self::devices::Fleet;
pub use self::devices::{DeviceFilter, DevicePage, DeviceRow, Headcount};
use self::lines::Lines;
pub use self::old_apps::OldApps;
pub use self::patrol::start_patrol;
use self::recent::Recent;
pub use self::stock::{Holding, ItemDetail, ItemFilter, ItemPage, ItemRow, SeatRow};
use self::survey::Surveys;
pub use self::survey::{Coverage, PendingSale};
use self::tap_to_gate::Reports;
pub use self::tap_to_gate::{SiteTiming, TapToGate, TimingFilter};
use self::trade::Tallies;
pub use self::trade::{PaymentLine, Share, Trade, TradeFilter, Turnover};

/// A view of one cluster. It dials nobody until it is asked something.
pub struct Console {
    began_at: Instant,
    lines: Lines,
    roll_call: Recent<RollCall>,
    fleet: Arc<Recent<Fleet>>,
    quarantines: Arc<Recent<Vec<Alarm>>>,
    surveys: Surveys,
    rows_walked: AtomicU64,
    tallies: Tallies,
    timings: BTreeMap<Span, Recent<Reports>>,
}

/// Why something cannot be shown.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Error {
    #[error("server {0} does not answer ({1}): check that it is running, and can be reached")]
    Unanswered(ServerId, String),
    #[error("no server of this cluster can say how it stands: see each one's log")]
    NoOverview,
    #[error("no host of scope {0} is serving: try again when one is")]
    Unserved(Scope),
    #[error("the stock of scope {0} keeps changing, and no host could hold it still: try again")]
    Changing(Scope),
    #[error("the cluster has no scope named {0}")]
    UnknownScope(Scope),
    #[error("scope {0} has no item named {1:?}")]
    UnknownItem(Scope, String),
    #[error("no scope that is being served has a device with the id {0:?}")]
    UnknownDevice(String),
    #[error("the role {0} is not for ticketing alone, so what it spends need not have an order")]
    NoTicketSeller(Role),
    #[error(
        "the cluster shows nothing until it has recovered from its restore or its lost history: see `seamline cluster recovery`"
    )]
    Recovering,
}

impl Console {
    /// The dialer must have an observer's credentials, or an operator's. The topology need only name one server
    /// that still runs.
    pub fn new(dialer: Dialer, topology: Topology) -> Arc<Self> {
        let (roll_call, fleet, quarantines, surveys) = Default::default();
        Arc::new(Self {
            began_at: Instant::now(),
            lines: Lines::new(dialer, topology),
            roll_call,
            fleet,
            quarantines,
            surveys,
            rows_walked: AtomicU64::default(),
            tallies: Tallies::default(),
            timings: Span::ALL.map(|span| (span, Recent::default())).into(),
        })
    }
}
