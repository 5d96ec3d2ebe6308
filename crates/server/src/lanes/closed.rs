//! A server's part in [retiring](crate::keeping::retire) lanes: numbering its own, and looking after stragglers.
//!
//! A new lane must be behind no horizon, and an old disk does not know where those are. So a starting server asks its
//! peers, and seals nothing until most have answered. If only a few do, it goes on in a lane of generation 0.
//!
//! A *straggler* is a batch of a closed lane that the floor lacks. It may have been long on its way, or on a disk that
//! was lost and is now restored. Some servers may already take it as had, so whoever names it also *carries* its
//! groups: it repeats them in that same batch. The marks drop whichever copy comes second.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::{Group, Moment, Position, ServerId};
use serde::{Deserialize, Serialize};

use super::{Frontier, LaneMessage, Lanes};
use crate::disk::{DiskError, Result, Volume};
use crate::event::Context;
use crate::keeping::{Checkpoint, Vote};

/// How long after the first answer a starting server waits for enough others.
const PATIENCE: Duration = Duration::from_millis(500);

/// All that this run has heard of, which outlasts a rebuild of the root.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Closed {
    /// The lanes behind these are being retired, or have been.
    horizons: Frontier,
    floor: Frontier,
}

/// The answers that a starting server has gathered.
#[derive(Default)]
pub(super) struct Numbering {
    answered: BTreeSet<ServerId>,
    first_answer_at: Option<Moment>,
    era: u32,
    generation: u32,
}

impl Closed {
    pub fn learn(&mut self, horizons: Option<&Frontier>, floor: &Frontier) {
        self.horizons.extend(horizons.into_iter().flat_map(Frontier::positions).chain(floor.horizons()));
        self.floor.extend(floor.positions());
    }

    pub fn is_straggler(&self, position: Position) -> bool {
        self.horizons.retires(position.lane) && !self.floor.includes(position)
    }
}

impl Lanes {
    /// Asks a peer about this server's earlier lanes, if its answer is still wanted.
    pub(super) fn ask_generation(&self, peer: ServerId, context: &mut Context) {
        if self.numbering.as_ref().is_some_and(|numbering| !numbering.answered.contains(&peer)) {
            context.tell_peer(peer, LaneMessage::AskGeneration { start: self.own.id.nonce }.into());
        }
    }

    pub(super) fn tell_generation(&self, peer: ServerId, start: u64, context: &mut Context) {
        let (era, generation) = (context.atlas.era(), self.generation_of(peer, context));
        let closed = self.closed.clone();
        context.tell_peer(peer, LaneMessage::Generation { start, era, generation, closed }.into());
    }

    fn generation_of(&self, server: ServerId, context: &Context) -> u32 {
        let known = [self.log.held(), context.state.frontier(), &self.closed.horizons];
        known.into_iter().map(|frontier| frontier.generation(server)).fold(0, u32::max)
    }

    pub(super) fn on_generation(
        &mut self,
        from: ServerId,
        (era, generation): (u32, u32),
        closed: &Closed,
        context: &Context,
    ) -> Result<()> {
        self.closed.learn(Some(&closed.horizons), &closed.floor);
        // Behind the floor's horizons, a straggler can no longer be told from any other batch. None must be named.
        self.skip_to(&closed.floor.horizons().collect())?;
        if let Some(numbering) = &mut self.numbering {
            numbering.answered.insert(from);
            numbering.first_answer_at.get_or_insert(context.now);
            numbering.era = numbering.era.max(era);
            numbering.generation = numbering.generation.max(generation);
        }
        self.number_lane(context);
        Ok(())
    }

    /// Gives this server's lane its generation, once that is known or the wait is over.
    pub(super) fn number_lane(&mut self, context: &Context) {
        let Some(numbering) = &self.numbering else { return };
        let peers = || context.topology.servers.keys().filter(|&&server| server != context.me);
        let is_overdue = numbering.first_answer_at.is_some_and(|at| context.now - at >= PATIENCE);
        if 2 * peers().filter(|peer| numbering.answered.contains(peer)).count() > peers().count() {
            self.own.id.era = numbering.era.max(context.atlas.era());
            self.own.id.generation = 1 + numbering.generation.max(self.generation_of(context.me, context));
        } else if !is_overdue && peers().next().is_some() {
            return;
        }
        self.numbering = None;
    }

    /// Only answers from several old disks at once could have led to this. The next start asks again.
    pub(super) fn require_open_lane(&self) -> Result<()> {
        let lane = self.own.id;
        if self.closed.horizons.retires(lane) || self.log.held().retires(lane) {
            return Err(DiskError::Damaged(Volume::Lanes, format!("lane {lane} is closed")));
        }
        Ok(())
    }

    /// The groups that the next batch must consist of, if it names a straggler.
    pub fn groups_to_carry(&mut self) -> Result<Option<Vec<Group>>> {
        let Some(position) = self.own.straggler(&self.closed) else { return Ok(None) };
        let batch = self.log.read(position)?;
        self.packer.unpack(&batch.contents, |_| true).map(Some).map_err(Volume::Lanes.damaged())
    }

    /// As of the floor at the last tick.
    pub(super) fn vote(&self, checkpoint: &Checkpoint) -> Vote {
        let has_straggler =
            self.log.held().beyond(&self.floor).any(|last| self.closed.horizons.retires(last.lane));
        let is_in_floor = self.floor.listed(self.own.id) > 0;
        let generation = if is_in_floor { self.own.id.generation } else { 0 };
        Vote { durable_edition: checkpoint.edition, generation, has_straggler }
    }
}
