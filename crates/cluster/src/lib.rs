//! What every part of a server knows about the cluster, and about the server itself.
//!
//! The root's seam agrees the [`Placement`] and the [`Floor`], and each seam agrees its own [`Charter`]. The [`ClusterMap`] is
//! the latest of those that this server has heard of. This crate only says what they are and how they are read:
//! `seamline-control` changes them. A [`Context`] lends them to one part for one call.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod charter;
mod cluster_map;
mod context;
mod counters;
mod floor;
mod majority;
mod placement;
mod probe;
mod rulings;
mod settings;

pub use charter::{CHARTER_KEY, Charter, Epoch};
pub use cluster_map::{ClusterMap, Edition};
pub use context::{Action, Actions, Context, EnrolError, Output, SessionId, TICK_INTERVAL};
pub use counters::Counters;
pub use floor::{Checkpoint, FLOOR_KEY, Floor};
pub use majority::{Mandate, is_majority, ratification};
pub use placement::{FOUNDING_VERSION, PLACEMENT_KEY, Placement, Progress, are_same};
pub use probe::{Phase, Probe, Wait};
pub use rulings::{AccessOrder, AccessRefusal, Ruling, Rulings};
pub use settings::{InvalidTuning, Settings, Tuning};
