//! How the state machine tells its shell where time goes, without a clock of its own. Nothing comes back, so a probe
//! can change no decision.

use std::time::Duration;

/// Listens to one server. By default it ignores everything, as under the simulator.
pub trait Probe {
    /// The store's thread has turned to another kind of work.
    fn enter(&mut self, _phase: Phase) {}

    /// Something has ended, after waiting so long.
    fn waited(&mut self, _wait: Wait, _time: Duration) {}
}

/// A kind of work of the store's thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    /// Going to sleep, waking, and emptying the inbox.
    Inbox,
    /// Devices' messages: checking uploads, greetings, claims and reads.
    Devices,
    /// Other servers' messages, and finished syncs.
    Peers,
    /// Operators' calls and monitors' reports.
    Operators,
    /// Merging batches into the state.
    Merge,
    /// Noting who watches what was merged, and making cuts and receipts.
    Cuts,
    /// Claim routers, decisions and Raft.
    Seams,
    /// Timeouts, copying, pruning and scrubbing.
    Upkeep,
    /// Handing groups to the log, and messages to the network's threads.
    Send,
}

/// Something that the main job waits for inside a server. It is timed from the start of one turn to that of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Wait {
    /// From taking in a group to its receipt, for a device with few groups under way.
    UploadToReceipt,
    /// The same, for a device that is draining a backlog.
    BacklogToReceipt,
    /// From taking in a claim to knowing its answer. A right then still has to be merged and sent in a cut.
    ClaimToAnswer,
    /// From merging a row that a device wants at once to sending it a cut.
    MergeToCut,
}

struct Deaf;

impl Probe for Deaf {}

impl Default for Box<dyn Probe> {
    fn default() -> Self {
        Box::new(Deaf)
    }
}
