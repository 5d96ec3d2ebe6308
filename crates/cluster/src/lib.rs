//! What every part of a server knows about the cluster, and about the server itself.
//!
//! The root's seam agrees the [`Placement`] and the [`Floor`], and each seam agrees its own [`Charter`]. The [`ClusterMap`] is
//! the latest of those that this server has heard of. This crate only says what they are and how they are read:
//! `seamline-control` changes them. A part reads them through [`Current`], and answers in its [`Outbox`].

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod backups;
mod charter;
mod cluster_map;
mod counters;
mod current;
mod deferred;
mod doubt;
mod enrolments;
mod expected;
mod floor;
mod keepers;
mod knowledge;
mod lost_region;
mod majority;
mod old_commands;
mod outbox;
mod parking;
mod placement;
mod pressure;
mod probe;
mod recovery;
mod revocations;
mod rulings;
mod settings;

pub use backups::{BEREFT_PREFIX, BackupStage, cuts_of_backups};
pub use charter::{CHARTER_KEY, Charter, Epoch};
pub use cluster_map::{ClusterMap, Edition};
pub use counters::Counters;
pub use current::{Current, TICK_INTERVAL};
pub use deferred::{Deferred, Errand};
pub use doubt::{Doubt, MissedCut};
pub use enrolments::ENROLMENT_COUNT_KEY;
pub use expected::Expected;
pub use floor::{Checkpoint, FLOOR_KEY, Floor};
pub use keepers::Keepers;
pub use knowledge::{Hosting, OwnKnowledge};
pub use lost_region::{Absence, LostRegion, Record, Reply, RollStage, StockBar};
pub use majority::{Mandate, has_heard_enough, is_majority, ratification};
pub use old_commands::bars_old_commands;
pub use outbox::{Action, EnrolError, Outbox, SessionId};
pub use parking::Notice;
pub use placement::{FOUNDING_VERSION, PLACEMENT_KEY, Placement, Progress, are_same};
pub use pressure::Pressure;
pub use probe::{Phase, Probe, Wait};
pub use recovery::{Missing, Reason, Recovery, RecoveryStage, RollEntry};
pub use rulings::{AccessOrder, AccessRefusal, Ruling, Rulings};
pub use seamline_core::roll::MOVED_PREFIX;
pub use settings::{InvalidTuning, Settings, Tuning};
