//! Runs a workload on real processes, harms them from outside, and judges what their clients saw.
//!
//! A [`workload`] and its seed give a [`world`]. Each [`host`] runs its share of that world: a [`cluster`] of
//! servers, and one process for each device, on a [`network`] with distance and faults. It writes a record
//! for `seamline-check` and its own timings, from which comes the [`report`].
//!
//! The store is reached only as its users reach it: through the `seamline` command and JSON lines.
//! The exceptions are [`saturate`] and [`season`], which measure the servers alone, and [`past`], which makes their disks.

pub mod clock;
pub mod cluster;
mod device;
pub mod host;
pub mod machine;
pub mod network;
pub mod past;
pub mod plan;
mod random;
mod recorder;
pub mod report;
pub mod saturate;
pub mod season;
mod timings;
pub mod workload;
pub mod world;
