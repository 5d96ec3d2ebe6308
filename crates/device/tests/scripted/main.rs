//! A [`seamline_device::Replica`] against a server that is played by hand, and a disk that fails on cue.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail by panicking too")]

mod arrivals;
mod bench;
mod crowded_rows;
mod delivery;
mod detached;
mod failed_calls;
mod failover;
mod index;
mod leases;
mod lost_cuts;
mod model;
mod odd_units;
mod own_units;
mod parking;
mod pending;
mod pending_backlogs;
mod reinstated;
mod reservations;
mod restore;
mod rights;
mod salvage;
mod seals;
mod shown;
mod starting_over;
mod stock;
mod syncs;
mod topologies;
mod view;
