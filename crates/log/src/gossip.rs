//! What every server tells every other: at each tick, or less often if that is a *stranger*.
//!
//! A stranger is in another region, and votes in no seam with this server. No receipt and no election goes by it while both
//! are serving. Its silence counts from the last gossip that came, so a stranger's death is noticed no later than a neighbour's.
//!
//! Its frontiers leave out the lanes that stand exactly at the floor, which is where dead lanes end up. So gossip
//! follows the number of live servers, not how often they have restarted.

use std::time::Duration;

use seamline_cluster::{Checkpoint, Floor, Pressure, TICK_INTERVAL};
use seamline_core::{Moment, Position, Scope, ServerId, Topology, fail_point};
use seamline_store::{Digest, Frontier};
use serde::{Deserialize, Serialize};

use super::{Condition, LaneMessage, Lanes, StoreSummary, TimeoutScale};
use crate::Context;

/// How often gossip includes a report. Every peer is sent that gossip.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A stranger is sent gossip at least so many times within a peer's timeout.
const GOSSIPS_PER_TIMEOUT_MIN: u32 = 3;

/// When gossip goes to strangers too.
#[derive(Default)]
pub(super) struct Schedule {
    report_at: Moment,
    /// How many ticks ago it last did.
    quiet_ticks: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Gossip {
    /// The nonce of the sender's lane, which changes when it restarts.
    pub(super) start: u64,
    /// The sender's tick, and the last of the receiver's that it has heard of. See [`super::health`].
    pub(super) tick: u32,
    pub(super) echo: Option<u32>,
    /// What the sender has on disk beyond its floor, and of the receiver's lane in any case. That stands in for any
    /// acknowledgement that was lost.
    pub(super) held: Frontier,
    /// How slow the sender has been lately.
    pub(super) timeout_scale: TimeoutScale,
    pub(super) is_serving: bool,
    /// Whether it may be handed the lead of a seam, and whether it wants to give that up. See [`super::health`].
    pub(super) is_healthy: bool,
    pub(super) is_degraded: bool,
    /// How late live work is at the sender. It merges what its neighbours let in, so they go by this too.
    pub(super) pressure: Pressure,
    /// Sent only now and then, being larger and less urgent.
    pub(super) report: Option<Report>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    /// The scopes that the sender hosts.
    pub digests: Vec<(Scope, Digest)>,
    /// The cut that they are of, while one of them is in doubt. Lanes that are not beyond the floor are left out.
    pub cut: Frontier,
    /// The version of the placement that it goes by.
    pub placement: u64,
    /// Its checkpoint, as a difference from the floor with this fingerprint. None if it is not above the floor.
    checkpoint: Option<(u64, Checkpoint)>,
}

impl Report {
    pub fn new(state: &StoreSummary, checkpoint: &Checkpoint, floor: &Floor) -> Self {
        let digests = state.digests().iter().map(|(&scope, &digest)| (scope, digest));
        let beyond = Checkpoint {
            frontier: checkpoint.frontier.beyond(&floor.frontier).collect(),
            scopes: checkpoint.scopes.iter().copied().filter(|&scope| state.hosts(scope)).collect(),
            mandate: checkpoint.mandate,
            is_sure: checkpoint.is_sure,
        };
        let is_above = checkpoint.frontier.covers(&floor.frontier);
        Self {
            digests: digests.collect(),
            cut: state.frontier().beyond(&floor.frontier).filter(|_| state.is_doubting).collect(),
            placement: state.cluster_map.topology().version,
            checkpoint: is_above.then_some((floor.fingerprint(), beyond)),
        }
    }

    pub fn hosts(&self, scope: Scope) -> bool {
        self.digests.iter().any(|(hosted, _)| *hosted == scope)
    }

    /// The sender's checkpoint, if it was given against this same floor, whose fingerprint is given.
    pub fn checkpoint(&self, floor: &Floor, fingerprint: u64) -> Option<Checkpoint> {
        let (_, beyond) = self.checkpoint.as_ref().filter(|(theirs, _)| *theirs == fingerprint)?;
        let frontier = floor.frontier.positions().chain(beyond.frontier.positions()).collect();
        Some(Checkpoint { frontier, ..beyond.clone() })
    }
}

impl Lanes {
    /// Call it at every tick.
    pub(super) fn gossip(
        &mut self,
        timeout_scale: TimeoutScale,
        checkpoint: &Checkpoint,
        floor: &Floor,
        context: &mut Context,
    ) {
        let (now, schedule) = (context.now, &mut self.schedule);
        let mut gossip = Gossip {
            start: self.own.id.nonce,
            tick: self.peers.tick,
            echo: None,
            held: self.log.durable().beyond(&floor.frontier).collect(),
            timeout_scale,
            is_serving: self.condition == Condition::Serving,
            is_healthy: self.health.is_healthy,
            is_degraded: self.health.is_degraded,
            pressure: context.state.pressure,
            report: None,
        };
        if schedule.report_at <= now {
            schedule.report_at = now + REPORT_INTERVAL;
            gossip.report = Some(Report::new(context.state, checkpoint, floor));
        }
        schedule.quiet_ticks += 1;
        let is_overdue_by_next_tick =
            TICK_INTERVAL * (schedule.quiet_ticks + 1) > self.tuning.peer_timeout / GOSSIPS_PER_TIMEOUT_MIN;
        let is_for_all = is_overdue_by_next_tick || gossip.report.is_some() || !gossip.is_serving;
        if is_for_all {
            schedule.quiet_ticks = 0;
        }
        // Before its first sync it would claim to hold nothing, and a starting peer would think itself caught up.
        if !self.log.has_synced() {
            return;
        }
        let co_voters = co_voters_of(context.me, context.topology);
        for peer in context.peers() {
            self.peers.count_unechoed_tick(peer, now);
            let is_stranger = !context.topology.are_near(context.me, peer) && !co_voters.contains(&peer);
            if is_stranger && !is_for_all && self.peers.is_settled(peer, now) {
                continue;
            }
            let mut gossip = Gossip { echo: self.peers.tick_of(peer), ..gossip.clone() };
            // The floor may have passed all of a peer's batches before it heard that any was safe.
            let its_lane = self.peers.lane_of(peer).filter(|_| !fail_point!("floor-hides-acknowledgement"));
            let its_last = its_lane.map(|lane| Position { lane, number: self.log.durable().number(lane) });
            gossip.held.extend(its_last.filter(|last| last.number > 0));
            context.tell_peer(peer, LaneMessage::Gossip(gossip));
        }
    }
}

/// Those that vote in a seam with a server, some of them several times.
fn co_voters_of(me: ServerId, topology: &Topology) -> Vec<ServerId> {
    topology.scopes.values().filter(|voters| voters.contains(&me)).flatten().copied().collect()
}
