//! What servers say to each other about lanes, and how batches come into the log.
//!
//! A batch is appended only after all its causes. One that is early waits in memory, and what it lacks is pulled.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use seamline_cluster::Edition;
use seamline_core::{LaneId, Position, Scope, ServerId, codec, fail_point};
use seamline_store::Frontier;
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use super::cause_credit::weight;
use super::chain::{Piece, continued_by, with_lead_in};
use super::gossip::Gossip;
use super::peers::PullId;
use super::{Batch, Lanes, NEAR_ACK_PATIENCE};
use crate::Context;
use crate::status::Condition;

/// The first reply to a pull is a page, since several peers may have been asked. The later ones are this large, since
/// there is only one to a round trip, and they must bring more than the cluster writes meanwhile. The whole festival
/// writes over a megabyte in one round trip of the backbone.
const NEAR_SEQUEL_BYTES_MAX: usize = 1 << 20;
const FAR_SEQUEL_BYTES_MAX: usize = 4 << 20;
/// A supply of batches that is larger than this would hold up what is sent behind it.
const PROMPT_SUPPLY_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LaneMessage {
    /// A new batch of the sender's lane.
    Batch { batch: Arc<Batch>, wants_ack: bool },
    /// The sender has this batch and all its causes on disk.
    Ack(Position),
    /// Asks for an acknowledgement of this lane's batches, since the peer that was asked first is late.
    WantAck(LaneId),
    /// Sent to every peer, several times a second.
    Gossip(Gossip),
    /// Asks for the batches beyond `held`, as far as `lacking`. Any later ones are most likely on their way.
    Pull { pull: PullId, held: Frontier, lacking: Frontier },
    /// Answers a pull, in causal order.
    Supply { pull: PullId, batches: Vec<Arc<Batch>>, more: bool },
    /// Answers a pull from further back than the sender's log, and from below this floor.
    Pruned(PullId, Frontier),
    /// Answers one from above the floor, if the sender's log has only what is beyond `base`. Its state has `applied`,
    /// and hosts `scopes` at that cut.
    Lost { pull: PullId, base: Frontier, applied: Frontier, scopes: Vec<Scope> },
    /// The server that has opened this lane asks what the receiver holds, synced or not.
    Ask(LaneId),
    /// The answer, from the server that writes `lane`, with the edition of its cluster map.
    Tell { asker: LaneId, lane: LaneId, held: Frontier, edition: Edition },
    /// A pull from a log that cannot continue the chains of the `headless` lanes. Since format 34.
    PullWithHeads { pull: PullId, held: Frontier, lacking: Frontier, headless: BTreeSet<LaneId> },
    /// The answer to this pull is on its way as bulk, which later messages may pass. Since format 35.
    Supplying(PullId),
    /// The sender declares that these batches, and all before them, have durable [copies](super::copied). Since format 36.
    Copied(Frontier),
}

impl LaneMessage {
    /// Whether nobody waits for it.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Copied(_))
    }

    /// Whether it should share no queue with acknowledgements and votes.
    pub fn is_bulk(&self) -> bool {
        let Self::Supply { batches, .. } = self else { return false };
        batches.iter().map(|batch| batch.contents.body.len()).sum::<usize>() > PROMPT_SUPPLY_BYTES_MAX
    }
}

impl fmt::Display for LaneMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Batch { batch, .. } => write!(f, "batch {batch}"),
            Self::Ack(position) => write!(f, "ack {position}"),
            Self::WantAck(_) => f.write_str("want-ack"),
            Self::Gossip(_) => f.write_str("gossip"),
            Self::Pull { .. } => f.write_str("pull"),
            Self::PullWithHeads { .. } => f.write_str("pull with heads"),
            Self::Supply { batches, .. } => match &batches[..] {
                [] => f.write_str("supply nothing"),
                [only] => write!(f, "supply {only}"),
                [first, .., last] => {
                    write!(
                        f,
                        "supply {} batches, from {} to {}",
                        batches.len(),
                        first.position,
                        last.position
                    )
                }
            },
            Self::Supplying(_) => f.write_str("supplying"),
            Self::Copied(_) => f.write_str("copied"),
            Self::Pruned(..) => f.write_str("pruned that part of the log"),
            Self::Lost { .. } => f.write_str("lost that part of the log"),
            Self::Ask(_) => f.write_str("ask-held"),
            Self::Tell { .. } => f.write_str("tell-held"),
        }
    }
}

impl Lanes {
    pub fn on_message(&mut self, from: ServerId, message: LaneMessage, context: &mut Context) -> Result<()> {
        match message {
            LaneMessage::Batch { batch, wants_ack } => {
                if wants_ack {
                    self.acks_owed.insert(batch.position.lane);
                }
                self.receive(from, batch, true, context)?;
            }
            LaneMessage::Ack(position) if position.lane == self.own.id => {
                self.on_acknowledged(from, position.number);
            }
            LaneMessage::Ack(_) => {}
            LaneMessage::WantAck(lane) => {
                self.acks_owed.insert(lane);
                if self.log.held().number(lane) == self.log.durable().number(lane) {
                    self.send_acks(context);
                } else {
                    self.needs_sync = true;
                }
            }
            LaneMessage::Gossip(gossip) => {
                self.on_acknowledged(from, gossip.held.number(self.own.id));
                if self.spread.is_neighbour(from) {
                    self.own.on_neighbour_heard(NEAR_ACK_PATIENCE, context.now);
                }
                self.peers.on_gossip(from, gossip, &self.log, context);
            }
            LaneMessage::Pull { pull, held, lacking } => {
                self.supply((from, pull), (&held, BTreeSet::new()), &lacking, context)?
            }
            LaneMessage::PullWithHeads { pull, held, lacking, headless } => {
                self.supply((from, pull), (&held, headless), &lacking, context)?
            }
            LaneMessage::Supply { pull, batches, more } => {
                for batch in batches {
                    // If a link is down one way, even the latest batches come like this.
                    self.receive(from, batch, !more, context)?;
                }
                self.peers.on_supplied(from, pull, more, &self.log, context);
            }
            LaneMessage::Supplying(pull) => self.peers.on_supplying(from, pull),
            LaneMessage::Copied(copied) => self.copied.on_declared(from, &copied),
            LaneMessage::Pruned(pull, floor) => self.on_pruned((from, pull), &floor, context)?,
            LaneMessage::Lost { pull, base, applied, scopes } => {
                let is_safe = self.may_skip_for(from, &base, (&applied, &scopes), context);
                let is_ahead = context.may_be_ahead(from, |site| scopes.contains(&site));
                self.skip_if_safe((from, pull), &base, is_safe, is_ahead && !is_safe, context)?;
            }
            LaneMessage::Ask(asker) => {
                self.peers.on_lane_named(asker);
                if self.condition == Condition::Serving {
                    let (lane, held, edition) =
                        (self.own.id, self.log.held().clone(), context.cluster_map.edition());
                    context.tell_peer(from, LaneMessage::Tell { asker, lane, held, edition });
                }
            }
            LaneMessage::Tell { asker, lane, held, edition }
                if asker == self.own.id && edition == context.cluster_map.edition() =>
            {
                self.repair.on_answer(from, lane, held, self.log.durable());
            }
            LaneMessage::Tell { .. } => {}
        }
        Ok(())
    }

    fn on_acknowledged(&mut self, from: ServerId, number: u64) {
        if self.own.on_acknowledged(number, self.spread.is_neighbour(from)) {
            self.acknowledgers.quickest = Some(from);
        }
    }

    fn on_pruned(
        &mut self,
        (from, pull): (ServerId, PullId),
        floor: &Frontier,
        context: &mut Context,
    ) -> Result<()> {
        // Each floor that is agreed covers the one before.
        if !floor.covers(&self.floor) && !self.floor.covers(floor) {
            tracing::error!(peer = %from, "alarm: a peer's disk and this one have different histories");
            context.output.counters.rival_floors += 1;
        }
        let is_safe = floor.covers(&self.forgotten());
        let awaits_turn = is_safe && self.awaits_turn(floor, context);
        self.skip_if_safe((from, pull), floor, is_safe, awaits_turn, context)
    }

    /// Ends a pull that the peer's log cannot answer, by skipping to `base`.
    ///
    /// If that is beyond the state, every scope here is set aside, so it must be known that others have all
    /// that they do. If not, the pull times out, and some other peer may do better. So it does while this server
    /// awaits its [turn](super::turns), which is no alarm.
    fn skip_if_safe(
        &mut self,
        (from, pull): (ServerId, PullId),
        base: &Frontier,
        is_safe: bool,
        awaits_turn: bool,
        context: &mut Context,
    ) -> Result<()> {
        if self.is_tail_at_stake(base, context)? || (awaits_turn && !self.is_at_hand(base, context)) {
            self.note_unable(from);
            return Ok(());
        }
        if !is_safe && !self.is_at_hand(base, context) {
            tracing::warn!(peer = %from, "a peer's log lacks batches that this server needs, and its state will not do");
            self.note_dead_end(base, context);
            self.note_unable(from);
            return Ok(());
        }
        self.skip_to(base)?;
        self.append_early(context)?;
        self.peers.on_supplied(from, pull, true, &self.log, context);
        Ok(())
    }

    /// Whether a skip to `base` would pass over nothing that the state has yet to merge and the log lacks.
    fn is_at_hand(&self, base: &Frontier, context: &Context) -> bool {
        base.positions().all(|last| context.state.frontier().includes(last) || self.log.held().includes(last))
    }

    fn receive(
        &mut self,
        from: ServerId,
        batch: Arc<Batch>,
        is_live: bool,
        context: &mut Context,
    ) -> Result<()> {
        if is_live && !self.log.held().includes(batch.position) {
            self.own.credit.note_live(weight(&batch, context.state));
        }
        if self.append_if_admitted(&batch, context)? {
            self.append_early(context)?;
        } else if !self.log.held().includes(batch.position) {
            self.early.keep(batch, from, context.now);
        }
        Ok(())
    }

    /// Returns whether the log took the batch.
    pub(super) fn append_if_admitted(&mut self, batch: &Arc<Batch>, context: &Context) -> Result<bool> {
        if !self.log.admits(batch) {
            return Ok(false);
        }
        self.log.append(batch)?;
        self.tail.on_appended(batch);
        let is_deferrable =
            context.spares_outsiders() && !self.spread.is_in_circle(batch.position.lane.server);
        self.own.add_cause(batch, context.state, is_deferrable.then_some(context.now));
        self.spread.on_appended(batch, context);
        self.needs_sync |= self.acks_owed.contains(&batch.position.lane);
        Ok(true)
    }

    pub(super) fn append_early(&mut self, context: &Context) -> Result<()> {
        while let Some(batch) = self.early.take_ready(self.log.held(), context.now) {
            self.append_if_admitted(&batch, context)?;
        }
        Ok(())
    }

    /// Answers a pull with a stretch of this log, which therefore has every batch after its causes.
    fn supply(
        &mut self,
        (to, pull): (ServerId, PullId),
        (have, mut headless): (&Frontier, BTreeSet<LaneId>),
        lacking: &Frontier,
        context: &mut Context,
    ) -> Result<()> {
        let Some(mut missing) = self.log.after(have) else {
            // The log's own start would not do. It moves on as files are deleted, and a far peer might never catch it.
            let answer = if have.covers(&self.floor) {
                let (applied, scopes) = (context.state.frontier().clone(), context.state.scopes().collect());
                LaneMessage::Lost { pull, base: self.forgotten(), applied, scopes }
            } else {
                LaneMessage::Pruned(pull, self.floor.clone())
            };
            context.tell_peer(to, answer);
            return Ok(());
        };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let bytes_max = if !pull.is_sequel || fail_point!("sequels-are-single-pages") {
            self.tuning.page_bytes
        } else {
            let is_near = context.topology.are_near(context.me, to);
            let usual = if is_near { NEAR_SEQUEL_BYTES_MAX } else { FAR_SEQUEL_BYTES_MAX };
            let halvings = if fail_point!("sequels-ignore-thin-link") { 0 } else { pull.doublings };
            usual.unbounded_shr(halvings).max(self.tuning.page_bytes)
        };
        let mut unsupplied: Vec<_> = lacking.meet(self.log.held()).beyond(have).collect();
        while bytes < bytes_max
            && !unsupplied.is_empty()
            && let Some(position) = missing.next()
        {
            let mut batch = self.log.read(position)?;
            let needs_head = Piece::of(&batch).is_some() && headless.remove(&position.lane);
            if needs_head
                && continued_by(&batch).is_some()
                && !fail_point!("link-is-supplied-without-its-head")
            {
                batch = with_lead_in(&self.log.lead_in(position, 0)?, &batch);
            }
            bytes += codec::encoded_len(&batch);
            batches.push(batch);
            unsupplied.retain(|&last| last != position);
        }
        let supply = LaneMessage::Supply { pull, batches, more: !unsupplied.is_empty() };
        if supply.is_bulk() {
            context.tell_peer(to, LaneMessage::Supplying(pull));
        }
        context.tell_peer(to, supply);
        Ok(())
    }
}
