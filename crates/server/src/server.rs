//! The server's parts, wired together.

use std::time::Duration;

use seamline_core::protocol::Goodbye;
use seamline_core::{LaneId, Moment, ServerId, Topology};

use crate::disk::{Disk, Result, Volume};
use crate::event::{Context, Output};
use crate::keeping::{CopyMessage, Keeping};
use crate::lanes::{Frontier, Lanes};
use crate::message::Topic;
use crate::seam::Seams;
use crate::sessions::Sessions;
use crate::state::State;
use crate::{Action, Condition, Event, Settings, Status, Tuning};

/// How often a server gossips, sends heartbeats and looks at its timeouts.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// One run of one server, as a state machine.
///
/// Give it any number of events with [`Self::handle`], then call [`Self::poll`] and carry out the actions. After
/// an error it must be dropped. It may then be started again from its disk.
pub struct Server {
    id: ServerId,
    topology: Topology,
    tuning: Tuning,
    state: State,
    lanes: Lanes,
    sessions: Sessions,
    seams: Seams,
    keeping: Keeping,
    output: Output,
    tick_at: Moment,
}

/// Borrows all that the parts share, and leaves the parts themselves free to be borrowed beside it.
macro_rules! context {
    ($server:ident, $now:expr) => {
        &mut Context {
            now: $now,
            me: $server.id,
            topology: &$server.topology,
            state: &$server.state,
            output: &mut $server.output,
        }
    };
}

impl Server {
    /// Recovers whatever the disk holds, and opens a new lane.
    pub fn start(settings: Settings, disk: Disk, now: Moment) -> Result<Self> {
        let seams = Seams::open(&settings, disk.seams, now)?;
        let Settings { id, topology, seed, tuning, found: _ } = settings;
        let state = State::open(disk.state, tuning.tombstones)?;
        let keeping = Keeping::new(&state, topology.root, tuning.clone(), now)?;
        let lanes = Lanes::open(LaneId { server: id, nonce: seed }, disk.lanes, &state, tuning.clone(), now)?;
        let mut server = Self {
            id,
            topology,
            state,
            lanes,
            sessions: Sessions::new(&tuning),
            seams,
            output: Output::default(),
            tick_at: now,
            keeping,
            tuning,
        };
        server.keep(now)?;
        Ok(server)
    }

    /// Takes in one event.
    pub fn handle(&mut self, event: Event, now: Moment) -> Result<()> {
        let refusal = self.refusal();
        let context = context!(self, now);
        match event {
            Event::Connected(session, identity) => match refusal {
                None => self.sessions.on_connected(session, identity, context),
                Some(reason) => self.sessions.dismiss(session, reason, context),
            },
            Event::Device(session, message) => {
                self.sessions.on_message(session, message, &mut self.seams, context)?
            }
            Event::Disconnected(session) => self.sessions.forget(session),
            Event::Enrol(session, enrolment) => self.seams.on_enrol(session, enrolment, context),
            Event::Peer(from, _) if !context.topology.servers.contains_key(&from) => {}
            Event::Peer(from, message) => match message.0 {
                Topic::Lanes(message) => self.lanes.on_message(from, message, context)?,
                Topic::Seam(message) => self.seams.on_message(from, message, context),
                Topic::Copies(CopyMessage::Ask { scope, ask }) => {
                    self.keeping.on_ask(from, scope, ask, context)?
                }
                Topic::Copies(message) => {
                    let is_done = self.keeping.on_answer(from, message, &mut self.state, now)?;
                    self.output.counters.scopes_copied += u64::from(is_done);
                }
                Topic::Reads(message) => self.sessions.on_read_message(from, message, now),
            },
            Event::Synced(Volume::Lanes) => self.lanes.on_synced(context),
            Event::Synced(Volume::Seams) => self.seams.on_synced()?,
            Event::Synced(Volume::State) => self.keeping.on_checkpoint(),
        }
        Ok(())
    }

    /// Does a bounded amount of what is due. Returns the actions to carry out, in order, and when to call again
    /// if no event comes first. That may be `now`.
    pub fn poll(&mut self, now: Moment) -> Result<(Vec<Action>, Moment)> {
        let keeping_at = self.keep(now)?;
        let stepped = self.apply_step(now)?;
        if self.tick_at <= now {
            self.tick(now)?;
        }
        let cuts_at = self.sessions.poll(|peer| self.lanes.is_present(peer, now), context!(self, now))?;
        let is_serving = self.refusal().is_none();
        let seams_at = self.seams.poll(is_serving, |id| self.sessions.contains(id), context!(self, now))?;
        if self.seal_at().is_some_and(|at| at <= now) {
            let mut groups = self.seams.take_groups(self.tuning.batch_bytes);
            groups.extend(self.sessions.take_groups(self.tuning.batch_bytes));
            let position = self.lanes.seal(groups, self.keeping.floor(), context!(self, now))?;
            self.sessions.on_sealed(position);
        }
        let lanes_at = self.lanes.poll(context!(self, now));

        let actions = std::mem::take(&mut self.output.actions);
        self.sessions.on_sent(&actions, now);
        let wishes = [stepped.then_some(now), keeping_at, cuts_at, Some(seams_at), lanes_at, self.seal_at()];
        Ok((actions, wishes.into_iter().flatten().fold(self.tick_at, Moment::min).max(now)))
    }

    /// Works towards hosting the scopes that this server should, and no others.
    fn keep(&mut self, now: Moment) -> Result<Option<Moment>> {
        let progress = self.keeping.advance(self.id, &self.topology, &mut self.lanes, &mut self.state)?;
        if progress.has_dropped {
            self.sessions.dismiss_homeless(context!(self, now));
        }
        let copy_at = self.keeping.poll(&self.lanes, context!(self, now));
        Ok(if progress.has_more { Some(now) } else { copy_at })
    }

    /// Moves to the next cut, if a batch has become safe.
    fn apply_step(&mut self, now: Moment) -> Result<bool> {
        let Some(step) = self.lanes.take_step(now)? else { return Ok(false) };
        let applied = self.state.apply(step)?;
        self.output.counters.applied_groups += applied.groups;
        self.output.counters.double_spends += applied.double_spends;
        self.keeping.on_cut(&applied, self.topology.root)?;
        self.seams.on_cut(&applied);
        self.sessions.on_cut(&applied, context!(self, now))?;
        Ok(true)
    }

    fn seal_at(&self) -> Option<Moment> {
        self.lanes.seal_at(self.sessions.has_groups() || self.seams.has_groups(), &self.output.awaited)
    }

    fn tick(&mut self, now: Moment) -> Result<()> {
        self.tick_at = now + TICK_INTERVAL;
        self.output.awaited = Frontier::default();
        self.lanes.tick(self.keeping.checkpoint(), self.keeping.floor(), context!(self, now))?;
        if let Some(reason) = self.refusal() {
            self.sessions.dismiss_all(&reason, context!(self, now));
        }
        self.sessions.tick(context!(self, now))?;
        self.keeping.tick(&mut self.lanes, &mut self.state, &mut self.output, now)?;
        let root = self.topology.root;
        if self.seams.leads(root)
            && let Some(decree) = self.keeping.raise_floor(&self.lanes, context!(self, now))
        {
            self.seams.decree(root, &decree, context!(self, now));
        }
        Ok(())
    }

    /// Why devices should go elsewhere, if they should.
    fn refusal(&self) -> Option<Goodbye> {
        match self.lanes.condition() {
            Condition::Serving => None,
            Condition::CatchingUp => Some(Goodbye::CatchingUp),
            Condition::Isolated => Some(Goodbye::Isolated),
        }
    }

    /// The cluster as this server knows it.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// How the server is doing.
    pub fn status(&self, now: Moment) -> Status {
        let peers = || self.topology.servers.keys().copied().filter(|&peer| peer != self.id);
        Status {
            id: self.id,
            condition: self.lanes.condition(),
            repaired: peers().all(|peer| self.lanes.has_caught_up_with(peer))
                && self.keeping.is_whole(self.id, &self.topology),
            cut: self.state.position().map(|position| position.to_string()),
            scopes: self.state.kept().map(|(scope, kept)| kept.status(scope)).collect(),
            floor: self.keeping.floor().edition.number,
            sessions: self.sessions.len(),
            log_bytes: self.lanes.log_bytes(),
            peers: peers().map(|peer| self.lanes.peer_status(peer, now)).collect(),
            seams: self.seams.status(),
            counters: self.output.counters.clone(),
        }
    }
}
