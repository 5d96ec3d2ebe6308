//! Puts one seam's decisions in order. Nothing outside this folder knows which Raft library does it.

mod log;
mod node;
mod restart;
mod wire;

pub use log::{Change, Memory};
pub use node::{Node, TICK};
pub use restart::{Recollection, Restart};
pub use wire::RaftMessage;
