//! All that the log and the store know of each other.
//!
//! Each direction is one queue, in order, and either part may lag the other by any time. So nothing here says "now".
//! A message that is true only of some cut names that cut, or has its place among the [`Safe`] batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_cluster::{Checkpoint, ClusterMap, Counters, Floor, Pressure};
use seamline_core::{Format, Group, Position, Scope, ServerId};
use seamline_store::{Digest, Frontier, State, Task};

use crate::opening::{Opened, Opener, Opening};
use crate::peers::Peers;
use crate::{Batch, Condition, Health};

/// From the store to the log.
#[derive(Debug)]
pub enum ToLog {
    Parcel(Parcel),
    Summary(Box<StoreSummary>),
    /// Asks for a page of the groups that bring a scope from this frontier to the store's cut.
    Replay(Scope, Frontier),
    /// Lets it delete what is below both the floor and the store's checkpoint. With it comes the cut of the last erasure.
    Prune(Frontier, Option<Position>),
    /// Has it read so many more bytes of itself, looking for damage.
    Scrub(usize),
    /// Asks for a summary now, and not at the next tick.
    Report,
}

/// From the log to the store.
pub enum FromLog {
    Safe(Safe),
    /// What the log no longer has, or never had. If it `has_skipped`, the steps that follow leave out batches that the
    /// store never merged.
    Base {
        base: Frontier,
        has_skipped: bool,
    },
    /// The log's last batches, to be stored before the next step or checkpoint.
    Tail(Vec<Arc<Batch>>),
    /// What the log has synced.
    Durable(Frontier),
    Replayed(Scope, Replayed),
    Scrubbed {
        is_done: bool,
    },
    Summary(Box<LogSummary>),
    /// Follows the summary that answers a [`ToLog::Report`].
    Reported,
}

/// Counts the parcels of one run, from 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ParcelNumber(pub(crate) u64);

/// The groups that one turn of the store has for the lane. They go into one batch.
#[derive(Debug)]
pub struct Parcel {
    pub(crate) number: ParcelNumber,
    /// The cut against which they were checked or decided. Their batch must come after it.
    pub(crate) after: Option<Position>,
    pub(crate) groups: Vec<Group>,
    /// Whether a customer is waiting for any of the groups, as for a seam's decision.
    pub(crate) is_hurried: bool,
}

/// An own batch that is on two disks, with the causes that it newly names.
pub struct Safe {
    pub(crate) batch: Arc<Batch>,
    pub(crate) causes: Vec<Position>,
    /// Those of the causes that were not skipped.
    pub(crate) batches: Vec<Named>,
    pub(crate) groups: Task<Opened>,
    pub(crate) bytes: usize,
    /// The last parcel that is in it or in an earlier batch.
    pub(crate) parcel: ParcelNumber,
}

/// A batch of another lane, on its way to the store.
pub(crate) struct Named {
    pub opening: Opening,
    /// Whether two other servers have [copies](crate::copied) of it.
    pub is_copied_elsewhere: bool,
}

/// A page of a scope's history. The last ends at the last [`Safe`] batch that was sent before it.
pub struct Replayed {
    pub(crate) from: Frontier,
    /// None if the log no longer reaches back that far.
    pub page: Option<(Vec<Group>, Frontier)>,
}

/// The store as of one cut. It sends one after every step, and at every tick.
#[derive(Debug, Clone)]
pub struct StoreSummary {
    position: Option<Position>,
    frontier: Frontier,
    digests: BTreeMap<Scope, Digest>,
    pub(crate) format: Format,
    pub(crate) opener: Opener,
    pub cluster_map: Arc<ClusterMap>,
    pub floor: Floor,
    pub checkpoint: Checkpoint,
    pub pressure: Pressure,
    /// Positions that something is waiting to see in a cut.
    pub awaited: Frontier,
    /// Whether peers must be told which cut the digests are of.
    pub is_doubting: bool,
    /// Whether this server leads any seam.
    pub leads: bool,
    /// The last cut of this start whose steps the seams' log has synced.
    pub copied_cut: Option<Position>,
}

/// The log as of one of its ticks.
#[derive(Default)]
pub struct LogSummary {
    pub(crate) condition: Condition,
    pub(crate) peers: Peers,
    pub(crate) held: Frontier,
    /// Whatever is held beyond both this and the store's cut is an empty batch.
    pub(crate) filled: Frontier,
    /// What of the floor no batch beyond it needs in order to be read.
    pub(crate) spent: Frontier,
    pub(crate) caught_up_with: BTreeSet<ServerId>,
    pub(crate) health: Health,
    pub(crate) log_bytes: u64,
    pub(crate) counts: Counts,
}

/// Those of the [`Counters`] that the log keeps.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub sealed_batches: u64,
    pub sealed_groups: u64,
    pub sealed_metadata_bytes: u64,
    pub pulls: u64,
    pub digests_compared: u64,
    pub digests_differed: u64,
    pub lost_batches: u64,
    pub dead_ends: u64,
    /// Answers from a peer whose floor is of another history. Only the store reads it.
    pub rival_floors: u64,
}

impl ToLog {
    /// Whether the store or a customer is held up until the log has read it. The rest matters only at the next beat.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Replay(..) | Self::Parcel(Parcel { is_hurried: true, .. }))
    }
}

impl StoreSummary {
    pub fn new(state: &State, cluster_map: Arc<ClusterMap>, floor: &Floor, checkpoint: &Checkpoint) -> Self {
        let hosted = state.kept().filter(|(_, kept)| kept.is_hosted());
        Self {
            position: state.position(),
            frontier: state.frontier().clone(),
            digests: hosted.map(|(scope, kept)| (scope, kept.digest.shared())).collect(),
            format: state.format(),
            opener: Opener::of(state),
            cluster_map,
            floor: floor.clone(),
            checkpoint: checkpoint.clone(),
            pressure: Pressure::default(),
            awaited: Frontier::default(),
            is_doubting: false,
            leads: false,
            copied_cut: None,
        }
    }

    pub(crate) fn position(&self) -> Option<Position> {
        self.position
    }

    pub(crate) fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub(crate) fn hosts(&self, scope: Scope) -> bool {
        self.digests.contains_key(&scope)
    }

    pub(crate) fn scopes(&self) -> impl Iterator<Item = Scope> {
        self.digests.keys().copied()
    }

    /// Of the scopes that it hosts.
    pub(crate) fn digests(&self) -> &BTreeMap<Scope, Digest> {
        &self.digests
    }
}

impl Counts {
    pub fn add_to(self, totals: &mut Counters) {
        totals.sealed_batches += self.sealed_batches;
        totals.sealed_groups += self.sealed_groups;
        totals.sealed_metadata_bytes += self.sealed_metadata_bytes;
        totals.pulls += self.pulls;
        totals.digests_compared += self.digests_compared;
        totals.digests_differed += self.digests_differed;
        totals.lost_batches += self.lost_batches;
        totals.dead_ends += self.dead_ends;
    }
}
