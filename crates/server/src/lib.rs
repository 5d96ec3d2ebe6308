//! A Seamline server.
//!
//! [`Server`] is a state machine: it takes [`Event`]s and the time, and gives back [`Action`]s. It reaches
//! its disk through the traits in [`disk`] and nothing else, so the same code runs in production and under
//! the simulator. Its parts follow a group's path:
//!
//! 1. `sessions` takes it from a device,
//! 2. `lanes` gets it onto two disks and to every other server,
//! 3. `state` merges it into rows,
//! 4. `cuts` sends those rows to the devices that watch them.
//!
//! Beside that path, `seam` hands out the rights that limited sales need, `access` says what each device may
//! do, `keeping` prunes and rebuilds, `placement` changes the cluster, and `backup` copies all of it. `shell` makes
//! a real process of it, with `storage`, `net` and `admin` doing the I/O.

mod access;
mod backup;
mod budget;
mod calls;
mod context;
mod counters;
mod cuts;
pub mod disk;
mod event;
mod frontier;
mod inquiry;
mod keeping;
mod lanes;
mod message;
mod placement;
mod probe;
mod records;
mod seam;
mod server;
mod sessions;
mod settings;
mod state;
mod status;
mod wire;

#[cfg(feature = "shell")]
mod admin;
#[cfg(feature = "shell")]
mod net;
#[cfg(feature = "shell")]
pub mod shell;
#[cfg(feature = "shell")]
mod storage;

pub use access::{
    AccessOrder, AccessRefusal, DeviceAnswer, DeviceCall, DeviceRefusal, Presented, QuarantinedRun, Ruling,
    Rulings, Unsold,
};
pub use backup::{Backup, BackupAnswer, BackupError, BackupRequest, Course, Label, Piece};
pub use budget::SlowedDevice;
pub use calls::{DiskReport, OperatorAnswer, OperatorCall};
pub use context::{EnrolError, SessionId};
pub use counters::Counters;
pub use event::{Action, Event};
pub use inquiry::{Finding, Inquiry, SEARCH_ROWS_MAX, Search, Sieve};
pub use lanes::{Condition, PeerStatus};
pub use message::PeerMessage;
pub use placement::{
    Edition, FOUNDING_VERSION, Order, OrderRefusal, Overview, Placement, Progress, Standing, Start, Verdict,
};
pub use probe::{Phase, Probe, Wait};
pub use seam::{Charter, Epoch, SeamCondition, SeamStatus, Unsound, decide};
pub use server::Server;
pub use sessions::{Contact, Presence};
pub use settings::{InvalidTuning, Settings, Tuning};
pub use state::ScopeStatus;
pub use status::Status;
pub use wire::{PeerDecoder, PeerEncoder, Traffic};
