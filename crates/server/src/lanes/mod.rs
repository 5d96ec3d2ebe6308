//! Lanes: causal order without a clock per device.
//!
//! Each server appends batches to its own lane and sends them to every other. A batch names the positions of
//! other lanes that it comes after, and a peer acknowledges it only when it has it *and all its causes* on
//! disk. Only then does the server give receipts and show it. So whatever anyone has seen is on two servers
//! with its whole past, and no device or dead server can be the only holder of something that others need.

mod batch;
mod early;
mod frontier;
mod log;
mod own;
mod peers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use batch::{Batch, Contents};
pub(crate) use frontier::Frontier;
use seamline_core::{Group, LaneId, Moment, Position, ServerId, codec};
use serde::{Deserialize, Serialize};

use self::batch::Packer;
use self::early::Early;
use self::log::LaneLog;
use self::own::OwnLane;
use self::peers::Peers;
use crate::disk::{Files, Result, Volume};
use crate::event::Context;
use crate::state::State;
use crate::{Condition, PeerStatus, Tuning};

/// How long a batch waits for its causes to come by themselves before its sender is asked for them.
const CAUSE_GRACE: Duration = Duration::from_millis(15);
/// When near peers take longer than this to acknowledge, far ones are asked to as well.
const NEAR_ACK_PATIENCE: Duration = Duration::from_millis(40);
/// A server whose batches go unacknowledged for this long sends its devices elsewhere.
const STALL_MAX: Duration = Duration::from_millis(1000);
/// How long a starting server waits to hear from every peer before it makes do with those it has heard.
const ROLL_CALL: Duration = Duration::from_millis(1000);
/// A reply to a pull is this many pages, since the source may be a long round trip away.
const PULL_PAGES: usize = 4;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LaneMessage {
    /// A new batch of the sender's lane.
    Batch { batch: Arc<Batch>, wants_ack: bool },
    /// The sender has this batch and all its causes on disk.
    Ack(Position),
    /// Sent to every peer at every tick.
    Gossip(Gossip),
    /// Asks for whatever is beyond this.
    Pull(Frontier),
    /// Answers a pull, in causal order.
    Supply { batches: Vec<Arc<Batch>>, more: bool },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Gossip {
    /// What the sender has on disk. It stands in for any acknowledgement that was lost or not asked for.
    held: Frontier,
}

/// An own batch that is on two disks, with the causes that it newly names: the step from one cut to the next.
pub(crate) struct Step {
    pub position: Position,
    /// The other lanes' batches that it passes, in causal order.
    pub causes: Vec<Position>,
    /// Those batches' groups, where they matter here, and then its own.
    pub groups: Vec<Group>,
}

pub(crate) struct Lanes {
    log: LaneLog,
    own: OwnLane,
    early: Early,
    peers: Peers,
    packer: Packer,
    /// Lanes whose servers wait for an acknowledgement.
    acks_owed: BTreeSet<LaneId>,
    /// Whether anyone waits for the log to be synced.
    needs_sync: bool,
    condition: Condition,
    /// When the server started, or was last isolated.
    away_until: Moment,
    tuning: Tuning,
}

impl Lanes {
    /// Recovers the log. What it holds beyond the state becomes the causes of the new lane's first batches,
    /// so replay needs no code of its own.
    pub fn open(
        id: LaneId,
        files: Box<dyn Files>,
        state: &State,
        tuning: Tuning,
        now: Moment,
    ) -> Result<Self> {
        let mut own = OwnLane::new(id, state.frontier().clone(), now);
        let log =
            LaneLog::open(files, tuning.segment_bytes, |batch| own.add_cause(batch, is_news(batch, state)))?;
        Ok(Self {
            log,
            own,
            early: Early::default(),
            peers: Peers::default(),
            packer: Packer::default(),
            acks_owed: BTreeSet::new(),
            needs_sync: true,
            condition: Condition::CatchingUp,
            away_until: now,
            tuning,
        })
    }

    pub fn on_message(&mut self, from: ServerId, message: LaneMessage, context: &mut Context) -> Result<()> {
        match message {
            LaneMessage::Batch { batch, wants_ack } => {
                if wants_ack {
                    self.acks_owed.insert(batch.position.lane);
                }
                self.receive(from, batch, context)?;
            }
            LaneMessage::Ack(position) if position.lane == self.own.id => {
                self.own.on_acknowledged(position.number)
            }
            LaneMessage::Ack(_) => {}
            LaneMessage::Gossip(gossip) => {
                self.own.on_acknowledged(gossip.held.number(self.own.id));
                self.peers.on_gossip(from, gossip, self.log.held(), context);
            }
            LaneMessage::Pull(have) => self.supply(from, &have, context)?,
            LaneMessage::Supply { batches, more } => {
                for batch in batches {
                    self.receive(from, batch, context)?;
                }
                self.peers.on_supplied(from, more, self.log.held(), context);
            }
        }
        Ok(())
    }

    fn receive(&mut self, from: ServerId, batch: Arc<Batch>, context: &mut Context) -> Result<()> {
        if !batch.follows(self.log.held()) {
            if !self.log.held().includes(batch.position) {
                self.early.keep(batch, from, context.now);
            }
            return Ok(());
        }
        let mut next = Some(batch);
        while let Some(batch) = next {
            self.log.append(&batch)?;
            self.own.add_cause(&batch, is_news(&batch, context.state));
            self.needs_sync |= self.acks_owed.contains(&batch.position.lane);
            next = self.early.take_ready(self.log.held(), context.now);
        }
        Ok(())
    }

    fn supply(&mut self, to: ServerId, have: &Frontier, context: &mut Context) -> Result<()> {
        let Some(mut missing) = self.log.after(have) else { return Ok(()) };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < PULL_PAGES * self.tuning.page_bytes
            && let Some(position) = missing.next()
        {
            let batch = self.log.read(position)?;
            bytes += codec::encoded_len(&batch);
            batches.push(batch);
        }
        context.tell_peer(to, LaneMessage::Supply { batches, more: missing.next().is_some() }.into());
        Ok(())
    }

    /// When the next batch should be sealed, given whether groups are waiting for one.
    pub fn seal_at(&self, has_groups: bool, awaited: &Frontier) -> Option<Moment> {
        self.own.seal_at(has_groups, awaited, self.log.held(), &self.tuning)
    }

    /// Appends a batch to this server's lane, and sends it out while it is still being synced here.
    pub fn seal(&mut self, groups: Vec<Group>, context: &mut Context) -> Result<Position> {
        let contents = self.packer.pack(&groups);
        let counters = &mut context.output.counters;
        counters.sealed_batches += 1;
        counters.sealed_groups += groups.len() as u64;
        counters.sealed_metadata_bytes += groups.iter().map(Group::metadata_bytes).sum::<u64>();

        let (position, after) = self.own.seal(groups, contents.bytes as usize, context.now, &self.tuning);
        let batch = Arc::new(Batch { position, after, contents });
        self.log.append(&batch)?;
        self.needs_sync = true;

        let peers = context.peers();
        if peers.is_empty() {
            // A cluster of one has no second disk. It is for trying things out.
            self.own.on_acknowledged(position.number);
        }
        let (me, topology, now) = (context.me, context.topology, context.now);
        let near_will_do = self.own.stalled_for(now) < NEAR_ACK_PATIENCE
            && peers.iter().any(|&peer| topology.are_near(me, peer) && self.peers.is_present(peer, now));
        for peer in peers {
            let wants_ack = !near_will_do || topology.are_near(me, peer);
            context.tell_peer(peer, LaneMessage::Batch { batch: batch.clone(), wants_ack }.into());
        }
        Ok(position)
    }

    pub fn on_synced(&mut self, context: &mut Context) {
        self.log.on_synced();
        let (held, durable) = (self.log.held(), self.log.durable());
        self.acks_owed.retain(|&lane| {
            let number = durable.number(lane);
            context.tell_peer(lane.server, LaneMessage::Ack(Position { lane, number }).into());
            number < held.number(lane) || self.early.has(lane)
        });
    }

    /// The next step to apply, if a batch has become safe.
    pub fn take_step(&mut self, now: Moment) -> Result<Option<Step>> {
        let Some(sealed) = self.own.take_safe(self.log.durable(), now) else { return Ok(None) };
        let mut groups = Vec::new();
        for cause in sealed.causes.iter().filter(|cause| cause.is_news) {
            let batch = self.log.read(cause.position)?;
            groups.extend(self.packer.unpack(&batch.contents).map_err(Volume::Lanes.damaged())?);
        }
        groups.extend(sealed.groups);
        let causes = sealed.causes.iter().map(|cause| cause.position).collect();
        Ok(Some(Step { position: sealed.position, causes, groups }))
    }

    /// Syncs the log and asks for overdue causes. Returns when it next wants to be called.
    pub fn poll(&mut self, context: &mut Context) -> Option<Moment> {
        if self.needs_sync
            && let Some(action) = self.log.start_sync()
        {
            self.needs_sync = false;
            context.output.actions.push(action);
        }
        let mut wake_at = None;
        for (sender, since) in self.early.senders() {
            let overdue_at = since + CAUSE_GRACE;
            if overdue_at <= context.now {
                self.peers.pull(sender, self.log.held(), context);
            } else {
                wake_at = Some(overdue_at.min(wake_at.unwrap_or(overdue_at)));
            }
        }
        wake_at
    }

    /// Gossips, and judges whether this server is fit to serve devices.
    pub fn tick(&mut self, context: &mut Context) {
        let ready = self.early.take_ready(self.log.held(), context.now);
        assert!(ready.is_none(), "a batch leaves the early ones as soon as its causes are held");
        self.needs_sync |= self.log.held() != self.log.durable();
        for peer in context.peers() {
            context.tell_peer(peer, LaneMessage::Gossip(Gossip { held: self.log.durable().clone() }).into());
        }
        let condition = self.judge(context);
        if condition == Condition::Isolated {
            self.away_until = context.now;
            self.peers.forget_goals();
        }
        if condition != self.condition {
            tracing::info!(?condition, "condition changed");
            self.condition = condition;
        }
    }

    /// Caught up means having applied all that every reachable peer held when this server came back.
    fn judge(&self, context: &mut Context) -> Condition {
        let (now, peers) = (context.now, context.peers());
        let present: Vec<_> =
            peers.iter().copied().filter(|&peer| self.peers.is_present(peer, now)).collect();
        if (present.is_empty() && !peers.is_empty()) || self.own.stalled_for(now) > STALL_MAX {
            return Condition::Isolated;
        }
        if self.condition == Condition::Serving {
            return Condition::Serving;
        }
        context.output.awaited.extend(self.log.held().beyond(context.state.frontier()));
        let heard_enough = present.len() == peers.len() || now - self.away_until > ROLL_CALL;
        let caught_up =
            present.iter().all(|&peer| self.peers.has_caught_up_with(peer, context.state.frontier()));
        let replayed = context.state.position().is_some() && self.own.is_current(&self.tuning);
        if heard_enough && caught_up && replayed { Condition::Serving } else { Condition::CatchingUp }
    }

    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether a peer has been heard from lately.
    pub fn is_present(&self, peer: ServerId, now: Moment) -> bool {
        self.peers.is_present(peer, now)
    }

    pub fn has_caught_up_with(&self, peer: ServerId) -> bool {
        self.peers.has_caught_up_with(peer, self.log.durable())
    }

    pub fn peer_status(&self, peer: ServerId, now: Moment) -> PeerStatus {
        self.peers.status(peer, self.log.held(), now)
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.bytes()
    }
}

fn is_news(batch: &Batch, state: &State) -> bool {
    batch.contents.scopes.iter().any(|&scope| state.hosts(scope))
}
