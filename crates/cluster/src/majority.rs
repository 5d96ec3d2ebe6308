//! What needs a majority of all members, so that the two sides of a partition can always merge.
//!
//! The root's seam has three voters, and a force can leave two such seams at work. Their decisions merge like any
//! groups, but only while the logs have them. So a root epoch may raise the floor, or change who the members are, only
//! while a majority of the members back it. A member backs the [`Mandate`] that is in its last checkpoint, which a crash
//! cannot take back, and which only moves on.
//!
//! A force is then a round of Paxos:
//!
//! 1. The forced charter spreads. A member whose checkpoint has it backs the old epoch no longer.
//! 2. The forced leader waits for such checkpoints from a majority, and for its own cut to cover them. Whatever the
//!    old epoch did with a majority's backing, one of these members backed, so that is in the cut too.
//! 3. It *ratifies* the force, by giving the placement a version that the old epoch cannot reach. Until then it changes
//!    neither the placement nor the floor.
//!
//! Every later floor covers the ratification, and so covers every floor of the old epoch: there is only ever one.
//! Members join and leave one at a time, each change backed by a majority that has the one before it on disk. So
//! neither side can shrink the cluster until it is a majority of what is left.
//!
//! A lost or old disk does take a checkpoint back, and a server cannot tell that from a restart. So after every start it counts
//! for no majority until [enough](has_heard_enough) other members have told it their cluster maps. One of them was in any
//! majority that it was ever part of. An operator's vouch, or a force of the root, stands in for members that are dead.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Scope, ServerId, Topology, codec, fail_point};
use seamline_escrow::{Decree, decided_value};
use seamline_store::State;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use crate::charter::{Charter, Epoch};
use crate::current::Current;
use crate::floor::Checkpoint;
use crate::outbox::Outbox;
use crate::placement::{PLACEMENT_KEY, Placement};

/// Names a root seam, and the members that it governs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The root's [`Charter::forced_at`].
    pub forced_at: Epoch,
    /// See [`Placement::members_version`].
    pub members_version: u64,
}

impl Mandate {
    /// The mandate in the latest cut.
    pub fn load(state: &State, root: Scope) -> Result<Self> {
        Ok(Self {
            forced_at: Charter::load(state, root)?.map(|charter| charter.forced_at).unwrap_or_default(),
            members_version: Placement::load(state, root)?.map_or(0, |placement| placement.members_version),
        })
    }

    /// Whether a majority of the members have this mandate on disk.
    pub fn is_backed(self, checkpoints: &BTreeMap<ServerId, Checkpoint>, topology: &Topology) -> bool {
        is_majority(topology, |member| {
            checkpoints.get(&member).is_some_and(|at| at.is_sure && at.backs(self, topology.root))
        })
    }
}

/// Whether more than half of the members pass a test.
pub fn is_majority(topology: &Topology, mut passes: impl FnMut(ServerId) -> bool) -> bool {
    2 * topology.servers.keys().filter(|&&member| passes(member)).count() > topology.servers.len()
        || fail_point!("minority-is-majority")
}

/// Whether these servers include another member of every majority that `me` can have been in.
pub fn has_heard_enough(topology: &Topology, me: ServerId, heard: &BTreeSet<ServerId>) -> bool {
    let others = || topology.servers.keys().filter(|&&member| member != me);
    let needed = topology.servers.len().div_ceil(2);
    others().filter(|member| heard.contains(member)).count() >= needed
        || fail_point!("forgetful-member-counts")
}

/// The decree that ratifies a forced root, once a majority has left the old epoch and this server's cut covers them.
pub fn ratification<Message, Counts>(
    checkpoints: &BTreeMap<ServerId, Checkpoint>,
    current: &Current,
    outbox: &mut Outbox<Message, Counts>,
) -> Result<Option<Decree>> {
    let (topology, forced_at) = (current.topology, current.cluster_map.mandate().forced_at);
    let mut has_come_over = |at: &Checkpoint| {
        let is_forced = at.is_sure && at.mandate.forced_at == forced_at && at.scopes.contains(&topology.root);
        is_forced
            && at.frontier.positions().filter(|&last| !outbox.await_position(last, current.state)).count()
                == 0
    };
    if !is_majority(topology, |member| checkpoints.get(&member).is_some_and(&mut has_come_over)) {
        return Ok(None);
    }
    let mut placement = current.cluster_map.placement.clone();
    // Each version takes a decision, so this is past any that an overruled epoch can reach.
    placement.topology.version = forced_at.0;
    placement.members_version = forced_at.0;
    let read = placement.take_in_overruled(current.state)?;
    // The cluster map may know of a placement whose decision was lost with the old voters, so the guard is the row itself.
    let row = current.state.row(topology.root, PLACEMENT_KEY)?;
    let unchanged = (PLACEMENT_KEY.to_owned(), decided_value(&row).map(|value| value.to_vec().into()));
    Ok(Some(Decree {
        guards: vec![unchanged, current.cluster_map.root_guard()],
        writes: vec![(PLACEMENT_KEY.to_owned(), Some(codec::encode(&placement).into()))],
        taken_in: Some((PLACEMENT_KEY.to_owned(), read)),
    }))
}
