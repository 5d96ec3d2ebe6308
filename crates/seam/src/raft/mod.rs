//! Puts one seam's decisions in order. Nothing outside this folder knows which Raft library does it.

#[cfg(test)]
mod enlisting;
mod log;
#[cfg(test)]
mod model;
mod node;
mod passes;
mod restart;
#[cfg(test)]
mod tests;
mod wire;

pub use log::{Change, Entry, Memory};
pub use node::{Node, TICK};
pub use passes::{Passes, Stamp};
pub use restart::{Recollection, Restart, StartId};
pub use wire::RaftMessage;
