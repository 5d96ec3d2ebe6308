//! The operator's actions on a cluster and its directory.

pub mod archive;
pub mod backup;
mod changes;
pub mod cluster;
mod config;
pub mod erase;
mod errand;
pub mod export;
pub mod import;
pub mod init;
mod lists;
mod operator;
mod progress;
pub mod release_frozen;
pub mod restore;
pub mod signals;
mod tags;
mod terminal;
pub mod token;
mod view;

pub use self::config::{ClusterDirectory, Config, DEFAULT_DIRECTORY, HAS_PEERS_NOTE};
pub use self::terminal::printable;
