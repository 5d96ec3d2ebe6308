//! Drives a [`Server`], as its production shell does.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use atomic_refcell::AtomicRefCell;
use seamline_core::protocol::{Goodbye, ToDevice};
use seamline_core::{ServerId, Topology, codec};
use seamline_server::{
    Action, Condition, Event, FOUNDING_VERSION, Part, SeamCondition, Server, SessionId, Settings, Status,
};
use seamline_store::disk::{Disk, DiskError, Volume};

use super::forger::is_forgers;
use super::threads::Threads;
use super::wires::{End, Packet, WireId, unabridged};
use super::{Happening, Node, World};
use crate::dice::Dice;
use crate::machine::{Folder, Machine, Map, OpenFolder, OpenMap};
use crate::violation::{Rule, Verdict};

/// A server that asks for this many turns in a row, with nothing coming in, is spinning.
const IDLE_TURNS_MAX: u32 = 20_000;

/// The entry of the coverage that counts the alarms about hosts with different rows.
pub(crate) const HOSTS_DIFFERED: &str = "server: differed from another host";
/// The same for those that accuse a device of a forgery, or falsely say that it has seen a lost cut.
pub(crate) const DEVICE_NAMED: &str = "server: named a device for a forgery or a lost cut";

/// A server's machine, whether or not the server is running.
pub(crate) struct Host {
    pub machine: Machine,
    pub server: Option<Server>,
    pub volumes: Volumes,
    /// Its configuration file, which nobody ever brings up to date.
    pub configured: Topology,
    pub is_gone: bool,
    /// An old copy of the disk.
    pub(super) backup: Option<Volumes>,
    /// Whether the running process may yet find that its log is damaged.
    pub(super) has_hidden_damage: bool,
    /// Whether it has ever lost data that was synced.
    pub(super) has_been_casualty: bool,
    pub(super) start_at: Duration,
    was_founded: bool,
    pub(super) threads: Threads,
    idle_turns: u32,
}

#[derive(Default)]
pub(crate) struct Volumes {
    pub lanes: Arc<AtomicRefCell<Folder>>,
    pub seams: Arc<AtomicRefCell<Folder>>,
    pub state: Rc<RefCell<Map>>,
}

impl Host {
    pub fn new(machine: Machine, configured: Topology) -> Self {
        let (server, volumes, backup, has_hidden_damage, start_at, was_founded, threads, idle_turns) =
            Default::default();
        Self {
            machine,
            configured,
            is_gone: false,
            has_been_casualty: false,
            server,
            volumes,
            backup,
            has_hidden_damage,
            start_at,
            was_founded,
            threads,
            idle_turns,
        }
    }

    /// Makes it a server of a cluster that has yet to be founded.
    pub(super) fn refound(&mut self, configured: Topology, volumes: Volumes) {
        (self.configured, self.volumes, self.backup, self.was_founded) = (configured, volumes, None, false);
    }

    pub fn status(&self, now: Duration) -> Option<Status> {
        self.server.as_ref().map(|server| server.status(self.machine.clock.read(now)))
    }

    /// Whether an operator would take it to hold again all that it ever promised.
    pub fn is_whole(&self, now: Duration) -> bool {
        !self.has_hidden_damage && self.status(now).is_some_and(|status| status.repaired)
    }

    /// Whether it is whole, takes devices, and knows the leader of each of its seams.
    pub fn is_fit(&self, now: Duration) -> bool {
        let is_led = |condition| matches!(condition, SeamCondition::Following | SeamCondition::Leading);
        let works = |status: Status| {
            status.condition == Condition::Serving && status.seams.iter().all(|seam| is_led(seam.condition))
        };
        self.is_whole(now) && self.status(now).is_some_and(works)
    }

    fn has_link_to(&self, peer: ServerId) -> bool {
        self.server.as_ref().is_some_and(|server| server.peers().any(|(linked, _)| linked == peer))
    }

    fn set_fullness(&mut self, now: Duration, dice: &mut Dice) {
        let is_full = now < self.machine.full_until;
        for folder in [&self.volumes.lanes, &self.volumes.seams] {
            let room = &mut folder.borrow_mut().room_bytes;
            *room = is_full.then(|| room.unwrap_or_else(|| dice.scale(1..=2000) as usize));
        }
        self.volumes.state.borrow_mut().is_full = is_full && dice.percent(20);
    }
}

impl Volumes {
    pub fn copy(&self) -> Self {
        let copy = |folder: &AtomicRefCell<Folder>| {
            let copy = folder.clone();
            copy.borrow_mut().end_process();
            Arc::new(copy)
        };
        Self { lanes: copy(&self.lanes), seams: copy(&self.seams), state: Rc::new((*self.state).clone()) }
    }

    /// Returns whether a log was harmed.
    pub fn lose_power(&self, dice: &mut Dice) -> bool {
        self.state.borrow_mut().fall_back(dice);
        self.lanes.borrow_mut().lose_power(dice) | self.seams.borrow_mut().lose_power(dice)
    }

    pub fn open(&self) -> Disk {
        Disk {
            lanes: Box::new(OpenFolder(self.lanes.clone())),
            seams: Box::new(OpenFolder(self.seams.clone())),
            state: Box::new(OpenMap(self.state.clone())),
        }
    }

    pub fn begin_sync(&self, volume: Volume) {
        match volume {
            Volume::Lanes => self.lanes.borrow_mut().begin_sync(),
            Volume::Seams => self.seams.borrow_mut().begin_sync(),
            Volume::State => self.state.borrow_mut().begin_sync(),
        }
    }

    pub fn end_sync(&self, volume: Volume) {
        match volume {
            Volume::Lanes => self.lanes.borrow_mut().end_sync(),
            Volume::Seams => self.seams.borrow_mut().end_sync(),
            Volume::State => self.state.borrow_mut().end_sync(),
        }
    }
}

impl World {
    pub(super) fn start_server(&mut self, id: ServerId) -> Verdict {
        let host = self.hosts.get_mut(&id).expect("the server exists");
        if host.server.is_some() || host.is_gone || self.now < host.start_at {
            return Ok(());
        }
        let _span = tracing::info_span!("server", %id).entered();
        tracing::info!("starting");
        let settings = Settings {
            id,
            topology: host.configured.clone(),
            found: !std::mem::replace(&mut host.was_founded, true)
                && host.configured.version == FOUNDING_VERSION,
            seed: self.dice.number(),
            format: seamline_core::Format::LATEST,
            fingerprint_key: super::FINGERPRINT_KEY,
            sealing_key: None,
            tuning: self.plan.tuning.clone(),
        };
        host.set_fullness(self.now, &mut self.dice);
        match Server::start(settings, host.volumes.open(), host.machine.clock.read(self.now)) {
            Ok(server) => (host.server, host.has_hidden_damage) = (Some(server), false),
            Err(error) => return self.on_disk_error(id, &error),
        }
        self.wake(Node::Server(id), self.now);
        Ok(())
    }

    /// Ends the process, and starts another after a time. Its state has no log of its own, so that falls back.
    pub fn stop_server(&mut self, id: ServerId, down_time: Duration) {
        self.close_wires(Node::Server(id));
        self.links.reconnect(id);
        self.note_counters(id);
        let host = self.hosts.get_mut(&id).expect("the server exists");
        (host.server, host.start_at) = (None, self.now + down_time);
        host.threads = Threads::default();
        host.machine.end_process();
        host.volumes.lanes.borrow_mut().end_process();
        host.volumes.seams.borrow_mut().end_process();
        host.volumes.state.borrow_mut().fall_back(&mut self.dice);
        self.agenda.schedule(host.start_at, Happening::Start(Node::Server(id)));
    }

    /// Adds what a server has counted to the coverage.
    pub fn note_counters(&mut self, id: ServerId) {
        let Some(status) = self.hosts[&id].status(self.now) else { return };
        self.coverage.add("server: batches sealed", status.counters.sealed_batches);
        self.coverage.add("server: pulled missing batches", status.counters.pulls);
        self.coverage.add("server: seam decisions", status.counters.seam_entries);
        self.coverage.add("server: went on from its state, past a lost batch", status.counters.lost_batches);
        self.coverage.add("server: copied a scope", status.counters.scopes_copied);
        self.coverage.add("access: quarantined", status.counters.quarantined_groups);
        self.coverage.add("access: taken under an earlier edition", status.counters.outdated_groups);
        self.coverage.add("stock: tills trimmed", status.counters.trims);
        self.coverage.add("access: claims screened out", status.counters.screened_claims);
        self.coverage.add("server: had seen the floor rise", u64::from(status.floor > 0));
        self.coverage.add("change: overruled decisions turned up", status.counters.overruled_decisions);
        self.coverage.add("server: met a group too late to check it", status.counters.unchecked_groups);
        self.coverage.add(HOSTS_DIFFERED, status.counters.digests_differed);
        // Twins have dropped groups that the restore lost, so that alarm is true of them.
        let has_true_gaps = self.is_restored && self.plan.theme == crate::theme::Theme::Twins;
        let false_gaps = if has_true_gaps { 0 } else { self.false_lost_cuts(id, &status) };
        self.coverage.add(DEVICE_NAMED, status.counters.forged_groups + false_gaps);
        let removed = std::mem::take(&mut self.hosts[&id].volumes.lanes.borrow_mut().removed);
        self.coverage.add("server: lane log files deleted", removed);
    }

    pub(super) fn tell_server(&mut self, id: ServerId, event: Event) {
        let host = self.host(id);
        if host.server.is_some() {
            host.threads.post(event);
            self.wake(Node::Server(id), self.now);
        }
    }

    pub(super) fn run_server(&mut self, id: ServerId) -> Verdict {
        let _span = tracing::info_span!("server", %id).entered();
        let host = self.hosts.get_mut(&id).expect("the server exists");
        host.set_fullness(self.now, &mut self.dice);
        let Some(server) = &mut host.server else { return Ok(()) };
        for folder in [&host.volumes.lanes, &host.volumes.seams] {
            folder.borrow_mut().go_on_deleting(self.now, host.machine.deletion_time + self.plan.sync_time);
        }
        let removed_before = host.volumes.lanes.borrow().removed;
        let (actions, wake_at) =
            match host.threads.run(server, &host.machine, self.now, self.has_faults, &mut self.dice) {
                Ok(turns) => turns,
                Err(error) => return self.on_disk_error(id, &error),
            };
        let removed = host.volumes.lanes.borrow().removed - removed_before;
        host.threads.hold_up(Part::Log, self.now + host.machine.deletion_time * removed as u32);
        host.idle_turns = if wake_at <= self.now { host.idle_turns + 1 } else { 0 };
        Rule::Quiet.require(host.idle_turns < IDLE_TURNS_MAX, || format!("server {id} is spinning"))?;
        self.wake(Node::Server(id), wake_at);

        if actions.iter().any(|action| matches!(action, Action::Device(_, ToDevice::Cut(_)))) {
            self.note_forcings(id);
        }
        let mut receipt_for = None;
        for action in actions {
            if let Action::Device(session, ToDevice::Receipt(dot)) = action
                && !is_forgers(session)
            {
                let device = self.wires[wire_of(session).0].device;
                self.note_receipt(device, dot);
                let is_far = self.plan.topology.far_pair(self.handhelds[device].identity.home).contains(&id);
                self.coverage.add("region: a far host gave a receipt", u64::from(is_far));
                receipt_for = Some(device);
            }
            self.carry_out(id, action)?;
        }
        receipt_for.into_iter().for_each(|device| self.after_receipt(id, device));
        Ok(())
    }

    /// On a full disk, a sync may fail too.
    pub(super) fn end_server_sync(&mut self, id: ServerId, incarnation: u64, volume: Volume) {
        let host = &self.hosts[&id];
        if host.machine.incarnation != incarnation {
            return;
        }
        if self.now < host.machine.full_until && self.dice.percent(10) {
            self.coverage.note("server: a sync failed");
            let down_time = self.dice.millis(100..=1000);
            return self.cut_server_power(id, down_time);
        }
        host.volumes.end_sync(volume);
        self.tell_server(id, Event::Synced(volume));
    }

    pub(super) fn carry_out(&mut self, id: ServerId, action: Action) -> Verdict {
        match action {
            Action::Device(session, _) | Action::Close(session) if is_forgers(session) => {}
            Action::Device(session, message) => {
                let frame = codec::encode(&message);
                self.note_message(id, session, &unabridged(message)?)?;
                self.send_packet(wire_of(session), End::Device, Packet::Frame(frame));
            }
            Action::Close(session) => self.send_packet(wire_of(session), End::Device, Packet::Close),
            Action::Peer(to, _) if !self.hosts[&id].has_link_to(to) => {}
            Action::Peer(to, message) => self.send_to_peer(id, to, &message)?,
            Action::Sync(volume) => {
                let Host { machine, volumes, .. } = &self.hosts[&id];
                volumes.begin_sync(volume);
                let delay = match volume {
                    Volume::Lanes => machine.lane_sync_delay,
                    Volume::Seams => machine.seam_sync_delay,
                    Volume::State => machine.state_sync_delay,
                };
                let done_at =
                    self.now + delay + machine.sync_time(self.now, self.plan.sync_time, &mut self.dice);
                self.agenda.schedule(
                    done_at,
                    Happening::ServerSynced { server: id, incarnation: machine.incarnation, volume },
                );
            }
            Action::Renew(session) => {
                let handheld = &mut self.handhelds[self.wires[wire_of(session).0].device];
                handheld.issued_unix_s = super::TODAY_UNIX_S;
            }
            // Simulated devices are born with certificates.
            Action::Enrolled(..) => {}
        }
        Ok(())
    }

    fn note_message(&mut self, id: ServerId, session: SessionId, message: &ToDevice) -> Verdict {
        let note = match message {
            ToDevice::Goodbye(Goodbye::Rejected(reason)) => {
                return Err(
                    Rule::Soundness.broken(format!("server {id} rejected an honest device: {reason}"))
                );
            }
            // Only the loss of a region takes both of a cut's disks.
            ToDevice::StartOver(_) => {
                let device = self.wires[wire_of(session).0].device;
                Rule::Durability.require(self.has_seen_lost_cut(device, id), || {
                    format!("server {id} told device {device} that its cut is lost")
                })?;
                "region: a device was told that its cut is lost"
            }
            ToDevice::Lead(_) => "server: told a device of the lead host",
            ToDevice::Goodbye(Goodbye::Isolated) => "server: sent a device away, being isolated",
            ToDevice::Goodbye(Goodbye::CatchingUp) => "server: sent a device away, being behind",
            ToDevice::Waiting => "server: kept a device waiting for its causes",
            ToDevice::Stage(stage) if stage.from_scratch => "server: sent a shape from scratch",
            ToDevice::Stage(stage) if stage.progress.since.is_some() => {
                "server: staged what a device had missed"
            }
            _ => return Ok(()),
        };
        self.coverage.note(note);
        Ok(())
    }

    /// A server may stop only for a fault that its disk really has.
    fn on_disk_error(&mut self, id: ServerId, error: &DiskError) -> Verdict {
        tracing::info!(%error, "stopping");
        let host = &self.hosts[&id];
        match error {
            DiskError::Io(_) if self.now < host.machine.full_until => {
                self.coverage.note("server: stopped by a full disk")
            }
            DiskError::Damaged(..) if host.has_hidden_damage => {
                self.coverage.note("server: stopped by a flipped bit")
            }
            _ => return Err(Rule::Soundness.broken(format!("server {id} stopped: {error}"))),
        }
        let down_time = self.dice.millis(100..=1000);
        self.stop_server(id, down_time);
        Ok(())
    }
}

fn wire_of(session: SessionId) -> WireId {
    WireId(session.0 as usize)
}
