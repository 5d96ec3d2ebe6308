//! What servers say to each other about lanes, and how batches come into the log.
//!
//! A batch is appended only after all its causes. One that is early waits in memory, and what it lacks is pulled.

use std::sync::Arc;

use seamline_core::{LaneId, Position, ServerId, codec};
use serde::{Deserialize, Serialize};

use super::gossip::Gossip;
use super::peers::PullId;
use super::{Batch, Lanes, is_news};
use crate::disk::Result;
use crate::event::Context;
use crate::frontier::Frontier;
use crate::{Condition, Edition};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LaneMessage {
    /// A new batch of the sender's lane.
    Batch { batch: Arc<Batch>, wants_ack: bool },
    /// The sender has this batch and all its causes on disk.
    Ack(Position),
    /// Sent to every peer at every tick.
    Gossip(Gossip),
    /// Asks for whatever is beyond this.
    Pull(PullId, Frontier),
    /// Answers a pull, in causal order.
    Supply { pull: PullId, batches: Vec<Arc<Batch>>, more: bool },
    /// Answers a pull from further back than the sender's log. It has all that is beyond this floor.
    Pruned(PullId, Frontier),
    /// The server that has opened this lane asks what the receiver holds, synced or not.
    Ask(LaneId),
    /// The answer, from the server that writes `lane`, with the edition of its atlas.
    Tell { asker: LaneId, lane: LaneId, held: Frontier, edition: Edition },
}

impl Lanes {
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
            LaneMessage::Pull(pull, have) => self.supply(from, pull, &have, context)?,
            LaneMessage::Supply { pull, batches, more } => {
                for batch in batches {
                    self.receive(from, batch, context)?;
                }
                self.peers.on_supplied(from, pull, more, self.log.held(), context);
            }
            LaneMessage::Pruned(_, base) if self.is_another_floor(&base) => {
                tracing::warn!(peer = %from, "a peer has forgotten history by another floor than this server's");
            }
            LaneMessage::Pruned(pull, base) => {
                self.skip_to(&base)?;
                self.append_early(context)?;
                self.peers.on_supplied(from, pull, true, self.log.held(), context);
            }
            LaneMessage::Ask(asker) if self.condition == Condition::Serving => {
                let (lane, held, edition) = (self.own.id, self.log.held().clone(), context.atlas.edition());
                context.tell_peer(from, LaneMessage::Tell { asker, lane, held, edition }.into());
            }
            LaneMessage::Tell { asker, lane, held, edition }
                if asker == self.own.id && edition == context.atlas.edition() =>
            {
                self.repair.on_answer(from, lane, held, self.log.durable());
            }
            LaneMessage::Ask(_) | LaneMessage::Tell { .. } => {}
        }
        Ok(())
    }

    /// The history that this server has forgotten, or may.
    fn forgotten(&self) -> Frontier {
        self.log.base().positions().chain(self.floor.positions()).collect()
    }

    /// A peer that is behind on the floor may seem to have another, and then some other peer will answer. But if a forced
    /// root's old voters have gone on forgetting too, each side has what the other cannot replay. If both gave up their
    /// scopes for that, nobody would have any.
    fn is_another_floor(&self, base: &Frontier) -> bool {
        let forgotten = self.forgotten();
        !base.covers(&forgotten) && !forgotten.covers(base)
    }

    fn receive(&mut self, from: ServerId, batch: Arc<Batch>, context: &mut Context) -> Result<()> {
        if batch.follows(self.log.held()) {
            self.append(&batch, context)?;
            self.append_early(context)?;
        } else if !self.log.held().includes(batch.position) {
            self.early.keep(batch, from, context.now);
        }
        Ok(())
    }

    fn append(&mut self, batch: &Arc<Batch>, context: &Context) -> Result<()> {
        self.log.append(batch)?;
        self.own.add_cause(batch, is_news(batch, context.state));
        self.needs_sync |= self.acks_owed.contains(&batch.position.lane);
        Ok(())
    }

    pub(super) fn append_early(&mut self, context: &Context) -> Result<()> {
        while let Some(batch) = self.early.take_ready(self.log.held(), context.now) {
            self.append(&batch, context)?;
        }
        Ok(())
    }

    fn supply(&mut self, to: ServerId, pull: PullId, have: &Frontier, context: &mut Context) -> Result<()> {
        let Some(mut missing) = self.log.after(have) else {
            // The log's own start would not do. It moves on as files are deleted, and a far peer might never catch it.
            context.tell_peer(to, LaneMessage::Pruned(pull, self.forgotten()).into());
            return Ok(());
        };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < pull.bytes_max(self.tuning.page_bytes)
            && let Some(position) = missing.next()
        {
            let batch = self.log.read(position)?;
            bytes += codec::encoded_len(&batch);
            batches.push(batch);
        }
        context.tell_peer(to, LaneMessage::Supply { pull, batches, more: missing.next().is_some() }.into());
        Ok(())
    }
}
