//! The operator's actions on a cluster and its directory. Each public module is one, with its `Options` and a `run`.
//!
//! An action prints nothing and catches no signal: it speaks through the [`Reporter`] that it is given. Below the actions are
//! `operator` (the line to the servers), `errand` (a device for one job), and the directory: `config`, `signer`, `changes` and `lists`.

#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod reporter;

pub mod archive;
pub mod backup;
mod changes;
pub mod cluster;
mod config;
mod currencies;
pub mod deputies;
pub mod erase;
mod errand;
pub mod export;
pub mod import;
mod importer;
pub mod init;
mod lists;
mod operator;
mod progress;
pub mod release_frozen;
pub mod restore;
mod sightings;
mod signer;
mod tags;
mod terminal;
pub mod token;
mod view;

pub use self::config::{ClusterDirectory, Config, DEFAULT_DIRECTORY, HAS_PEERS_NOTE};
pub use self::reporter::Reporter;
pub use self::terminal::printable;
