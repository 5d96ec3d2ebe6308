//! Who gets a new batch when.
//!
//! Every server gets every batch, but few are waiting for it. Sent one by one, the batches of 30 servers would
//! cost each of them 15,000 system calls a second. So peers outside the server's *circle* get batches in bundles, unless they are
//! [asked to acknowledge](super::acknowledgers). None of this bears on safety.
//!
//! A circle is the servers that host a site together, those that host another with any of them, and so on. A sale waits
//! for a server beyond its circle only if it claims from a far seam. So bundles are no larger than it takes to bound the
//! writes of a beat, and a cluster of a dozen servers has none. A grant goes ahead of its bundle to the hosts of its till's site.
//!
//! Most of a large cluster never needs most of a circle's batches. From format 36 a bundle therefore goes on time only to the
//! regions that share a scope with the circle, and to the rest at the next tick. If a batch touches a scope that has hosts
//! outside the circle, each of the circle's servers sends its bundle on time to all, since that batch comes after theirs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use seamline_cluster::TICK_INTERVAL;
use seamline_core::{Moment, ServerId, Topology, fail_point};
use seamline_store::Frontier;

use super::{Batch, LaneMessage};
use crate::Context;

/// How many servers beyond its circle a busy server writes to in the average beat, at most.
const FAR_WRITES_PER_BEAT: usize = 10;
/// A bundle this large is worth its system call.
const BUNDLE_BYTES: usize = 64 << 10;
/// How long a batch waits for its causes to come by themselves before its sender is asked for them.
const CAUSE_GRACE: Duration = Duration::from_millis(15);
/// The peer that is asked to acknowledge, and the one that stands in for it.
const ACKNOWLEDGERS: usize = 2;
/// More than a circle seals while one bundle fills.
const FRESH_BATCHES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Spread {
    beat: Duration,
    /// The peers that get each batch at once, and those that get bundles.
    prompt: Vec<ServerId>,
    patient: Vec<ServerId>,
    near: Vec<ServerId>,
    /// The patient peers that get each bundle on time, if the others may wait for the tick.
    punctual: Option<Vec<ServerId>>,
    /// Whether an outsider may need a batch that comes after some of the bundle.
    is_needed_outside: bool,
    circle: BTreeSet<ServerId>,
    /// What the patient peers have not been sent, and when it must go.
    bundle: Vec<Arc<Batch>>,
    due_at: Option<Moment>,
    /// The circle's latest batches, which may still be in their servers' bundles, in log order and with when each came.
    fresh: VecDeque<(Moment, Arc<Batch>)>,
    /// What each patient peer has been sent ahead of the bundles.
    sent_ahead: BTreeMap<ServerId, Frontier>,
}

impl Spread {
    pub fn new(beat: Duration) -> Self {
        Self { beat, ..Self::default() }
    }

    /// Sorts the peers afresh. Must be called before the first batch is sent.
    pub fn follow(&mut self, context: &mut Context) {
        self.send_bundle(context);
        self.sent_ahead.clear();
        self.sort(context.me, context.topology);
        let may_hold_back = context.spares_outsiders() && self.bundle_beats() > 1;
        self.punctual = may_hold_back.then(|| self.sharing_regions(context.topology));
    }

    /// The patient peers in the circle's region, and in those with a voter or the far host of one of its scopes.
    fn sharing_regions(&self, topology: &Topology) -> Vec<ServerId> {
        let mut sharers = self.circle.clone();
        for (&scope, voters) in &topology.scopes {
            if voters.iter().any(|voter| self.circle.contains(voter)) {
                sharers.extend(voters.iter().copied().chain(topology.far_host(scope)));
            }
        }
        let shares = |&peer: &ServerId| sharers.iter().any(|&sharer| topology.are_near(sharer, peer));
        self.patient.iter().copied().filter(shares).collect()
    }

    fn sort(&mut self, me: ServerId, topology: &Topology) {
        let circle = circle_of(me, topology);
        let is_near = |&server: &ServerId| topology.are_near(me, server);
        // A circle that needs outsiders to acknowledge its batches must not keep them waiting either.
        let may_bundle = circle.len() > ACKNOWLEDGERS && circle.iter().all(is_near);
        let peers = topology.servers.keys().copied().filter(|&peer| peer != me);
        let (prompt, patient) = peers.partition(|peer| !may_bundle || circle.contains(peer));
        (self.prompt, self.patient) = (prompt, patient);
        self.near = self.prompt.iter().copied().filter(is_near).collect();
        self.near.sort_by_key(|peer| (!circle.contains(peer), *peer < me));
        self.circle = circle;
    }

    /// The prompt peers in this server's region, in the order in which they are asked to acknowledge.
    pub fn near(&self) -> impl Iterator<Item = ServerId> {
        self.near.iter().copied()
    }

    /// All other peers.
    pub fn outsiders(&self) -> impl Iterator<Item = ServerId> {
        self.prompt.iter().filter(|peer| !self.near.contains(peer)).chain(&self.patient).copied()
    }

    /// Sends out a new batch, and asks some peers to acknowledge it.
    pub fn send(&mut self, batch: Arc<Batch>, asked: &[ServerId], context: &mut Context) {
        for peer in &self.prompt {
            let wants_ack = asked.contains(peer);
            context.tell_peer(*peer, LaneMessage::Batch { batch: batch.clone(), wants_ack });
        }
        self.bundle.push(batch.clone());
        self.on_appended(&batch, context);
        for &peer in asked {
            self.send_unsent(peer, true, context);
        }
        let due_at = *self.due_at.get_or_insert(context.now + self.bundle_delay());
        let bytes: usize = self.bundle.iter().map(|batch| batch.contents.body.len()).sum();
        if bytes >= BUNDLE_BYTES {
            self.send_bundle(context);
        } else if due_at <= context.now + self.beat / 2 {
            self.send_due(context);
        }
        self.send_grants_ahead(&batch, context);
    }

    /// Sends a peer all of this server's lane that has been held back from it.
    pub fn send_ahead(&mut self, peer: ServerId, context: &mut Context) {
        self.send_unsent(peer, false, context);
    }

    fn send_unsent(&mut self, peer: ServerId, wants_ack: bool, context: &mut Context) {
        let Some(last) = self.bundle.last().filter(|_| self.patient.contains(&peer)) else { return };
        self.tell_unsent(peer, wants_ack, context);
        self.sent_ahead.entry(peer).or_default().advance(last.position);
    }

    fn tell_unsent(&self, peer: ServerId, wants_ack: bool, context: &mut Context) {
        let sent = self.sent_ahead.get(&peer);
        for batch in self.bundle.iter().filter(|it| !sent.is_some_and(|sent| sent.includes(it.position))) {
            context.tell_peer(peer, LaneMessage::Batch { batch: batch.clone(), wants_ack });
        }
    }

    pub fn on_appended(&mut self, batch: &Arc<Batch>, context: &Context) {
        let Context { now, topology, .. } = *context;
        if self.bundle_beats() <= 1 || !self.circle.contains(&batch.position.lane.server) {
            return;
        }
        let is_own = |scope| {
            scope != topology.root && topology.voters(scope).iter().any(|it| self.circle.contains(it))
        };
        if !self.bundle.is_empty()
            && batch.contents.touches(|scope| !is_own(scope))
            && !fail_point!("far-edit-waits-for-the-tick")
        {
            self.is_needed_outside = true;
            self.due_at = self.due_at.or(Some(now + self.bundle_delay()));
        }
        if batch.contents.body.len() < BUNDLE_BYTES {
            if self.fresh.len() == FRESH_BATCHES_MAX {
                self.fresh.pop_front();
            }
            self.fresh.push_back((now, batch.clone()));
        }
    }

    /// A batch is of no use without its causes, so those that the neighbours may be holding back go with it.
    fn send_grants_ahead(&mut self, latest: &Batch, context: &mut Context) {
        let (now, topology, delay) = (context.now, context.topology, self.longest_delay());
        for &peer in self.patient.iter().filter(|&&peer| latest.may_have_grant_for(peer, topology)) {
            for (_, batch) in self.fresh.iter().filter(|(came_at, _)| now - *came_at <= delay) {
                let sent = self.sent_ahead.entry(peer).or_default();
                let was_bundled = batch.position.lane == latest.position.lane
                    && self.bundle.iter().all(|unsent| unsent.position != batch.position);
                if !was_bundled && !sent.includes(batch.position) {
                    sent.advance(batch.position);
                    context.tell_peer(peer, LaneMessage::Batch { batch: batch.clone(), wants_ack: false });
                }
            }
        }
    }

    /// Sends the bundle if it is due. Returns when it will be.
    pub fn poll(&mut self, context: &mut Context) -> Option<Moment> {
        if self.due_at.is_some_and(|at| at <= context.now) {
            self.send_due(context);
        }
        self.due_at
    }

    pub fn is_in_circle(&self, server: ServerId) -> bool {
        self.circle.contains(&server)
    }

    /// Whether a peer is near and in this server's circle. If none is, any peer will do for a neighbour.
    pub fn is_neighbour(&self, peer: ServerId) -> bool {
        let has_neighbours = self.near.first().is_some_and(|first| self.circle.contains(first));
        !has_neighbours || (self.circle.contains(&peer) && self.near.contains(&peer))
    }

    /// How long to wait for the causes of a batch from a peer. An outsider's may be in its neighbours' bundles.
    pub fn grace_for(&self, sender: ServerId) -> Duration {
        if self.circle.contains(&sender) { CAUSE_GRACE } else { CAUSE_GRACE + self.longest_delay() }
    }

    fn bundle_beats(&self) -> usize {
        self.patient.len().div_ceil(FAR_WRITES_PER_BEAT)
    }

    /// A busy lane fills its bundle half a beat sooner.
    fn bundle_delay(&self) -> Duration {
        (self.beat * self.bundle_beats() as u32).saturating_sub(self.beat / 2)
    }

    /// For how long a batch may be held back from some peer.
    fn longest_delay(&self) -> Duration {
        if self.punctual.is_some() { self.bundle_delay().max(TICK_INTERVAL) } else { self.bundle_delay() }
    }

    fn send_due(&mut self, context: &mut Context) {
        let Some(punctual) = self.punctual.clone().filter(|_| !self.is_needed_outside) else {
            return self.send_bundle(context);
        };
        punctual.into_iter().for_each(|peer| self.send_ahead(peer, context));
        self.due_at = None;
    }

    fn send_bundle(&mut self, context: &mut Context) {
        self.patient.iter().for_each(|&peer| self.tell_unsent(peer, false, context));
        self.bundle.clear();
        self.is_needed_outside = false;
        self.due_at = None;
    }
}

fn circle_of(me: ServerId, topology: &Topology) -> BTreeSet<ServerId> {
    let mut circle = BTreeSet::from([me]);
    loop {
        let wider = widen(&circle, topology);
        if wider == circle {
            return circle;
        }
        circle = wider;
    }
}

/// Some servers, and all that host a site with any of them.
fn widen(servers: &BTreeSet<ServerId>, topology: &Topology) -> BTreeSet<ServerId> {
    let sites = topology.scopes.iter().filter(|(scope, _)| **scope != topology.root);
    let shared = sites.map(|(_, hosts)| hosts).filter(|hosts| hosts.iter().any(|it| servers.contains(it)));
    shared.flatten().chain(servers).copied().collect()
}

#[cfg(test)]
mod tests {
    use seamline_core::ServerInfo;

    use super::*;

    /// Whom a server of nine, all in one region, asks first and whom it keeps waiting.
    fn sorted_by(me: u16, root: [u16; 3], sites: &[[u16; 3]]) -> (Vec<u16>, Vec<u16>) {
        let info = |id| ServerInfo { address: format!("server-{id}"), region: String::new() };
        let scope = |index: usize| format!("scope-{index}").parse().unwrap();
        let hosts = [&[root], sites].concat().into_iter().map(|hosts| hosts.map(ServerId).into());
        let topology = Topology {
            incarnation: Default::default(),
            version: 0,
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
            root: scope(0),
            servers: (1..=9).map(|id| (ServerId(id), info(id))).collect(),
            scopes: (0..).map(scope).zip(hosts).collect(),
        };
        let mut spread = Spread::default();
        spread.sort(ServerId(me), &topology);
        let numbers = |servers: &[ServerId]| servers.iter().map(|server| server.0).collect();
        (numbers(&spread.near[..ACKNOWLEDGERS]), numbers(&spread.patient))
    }

    #[test]
    fn nothing_that_a_local_sale_may_wait_for_is_held_back() {
        let apart = [[1, 2, 3], [4, 5, 6], [7, 8, 9]];
        assert_eq!(sorted_by(5, [1, 4, 7], &apart), (vec![6, 4], vec![1, 2, 3, 7, 8, 9]));
        assert_eq!(sorted_by(4, [1, 2, 3], &[[4, 5, 6], [6, 7, 8]]).1, [1, 2, 3, 9]);
        assert_eq!(sorted_by(9, [1, 2, 3], &[[4, 5, 6]]), (vec![1, 2], vec![]), "it has no circle");
    }
}
