//! One server's machine: its disk, and the process if it is running.

use seamline_core::protocol::{Goodbye, Read, ToDevice};
use seamline_core::{Format, Identity, LaneId, Moment, Scope, ServerId, Topology};
use seamline_server::{
    Action, DeviceAnswer, DeviceCall, Doubt, Event, Finding, Inquiry, Progress, Server, Settings, Status,
    Tuning,
};

use super::Result;
use super::network::{Arrival, Network, Node};
use super::transcript::{Transcript, describe_to_device};
use crate::dice::Dice;
use crate::world::Volumes;

pub(super) struct Host {
    id: ServerId,
    tuning: Tuning,
    server: Option<Server>,
    pub volumes: Volumes,
    backup: Option<Volumes>,
    starts: usize,
    pub wake_at: Option<Moment>,
}

impl Host {
    pub fn new(id: ServerId, tuning: Tuning) -> Self {
        Self { id, tuning, server: None, volumes: Volumes::default(), backup: None, starts: 0, wake_at: None }
    }

    pub fn start(&mut self, network: &Network, transcript: &mut Transcript) -> Result {
        self.require_stopped()?;
        let id = self.id;
        let seed = Dice::new(u64::from(id.0) << 32 | self.starts as u64).number();
        let topology = network.topology.clone();
        let settings = Settings {
            id,
            topology,
            found: self.starts == 0,
            seed,
            format: Format::LATEST,
            fingerprint_key: Default::default(),
            sealing_key: None,
            tuning: self.tuning.clone(),
        };
        self.server = Some(Server::start(settings, self.volumes.open(), network.now)?);
        transcript.name(LaneId { server: id, nonce: seed }, &id.to_string(), self.starts);
        self.starts += 1;
        self.wake_at = Some(network.now);
        Ok(())
    }

    /// A power cut, which loses all that was not synced.
    pub fn crash(&mut self) {
        self.server = None;
        self.wake_at = None;
        for folder in [&self.volumes.lanes, &self.volumes.seams] {
            folder.borrow_mut().end_process();
            folder.borrow_mut().lose_unsynced();
        }
        self.volumes.state.borrow_mut().lose_unsynced();
    }

    pub fn wipe(&mut self) -> Result {
        self.require_stopped()?;
        self.volumes = Volumes::default();
        Ok(())
    }

    /// Damages nearly every batch in the lane log.
    #[cfg(test)]
    pub fn rot_log(&mut self, dice: &mut Dice) {
        (0..2000).for_each(|_| self.volumes.lanes.borrow_mut().flip_bit(dice));
    }

    pub fn back_up(&mut self) -> Result {
        self.backup = Some(self.volumes.copy());
        Ok(())
    }

    pub fn restore(&mut self) -> Result {
        self.require_stopped()?;
        self.volumes = self.backup.take().ok_or("there is no backup to restore")?;
        self.crash();
        Ok(())
    }

    /// Restores the backup, and keeps the disk that it replaces as the backup.
    pub fn swap(&mut self) -> Result {
        let newer = self.volumes.copy();
        self.restore()?;
        self.backup = Some(newer);
        Ok(())
    }

    pub fn status(&self, now: Moment) -> Option<Status> {
        self.server.as_ref().map(|server| server.status(now))
    }

    /// Whether the server would answer a read of this key with a row.
    pub fn has_row(&mut self, scope: Scope, key: &str, now: Moment) -> Result<bool> {
        let Some(server) = &mut self.server else { return Ok(false) };
        let read = Read { scope, keys: vec![key.to_owned()], prefixes: Vec::new(), after: None };
        Ok(matches!(server.inquire(&Inquiry::Read(read), now)?, Finding::Page(page) if !page.rows.is_empty()))
    }

    /// What its root says of lost history. Nothing, if it cannot be read.
    pub fn doubt(&mut self, topology: &Topology, now: Moment) -> Result<Doubt> {
        let Some(server) = &mut self.server else { return Ok(Doubt::default()) };
        let read = Inquiry::Read(Doubt::read(topology.root, topology.incarnation));
        let Finding::Page(page) = server.inquire(&read, now)? else { return Ok(Doubt::default()) };
        Ok(Doubt::of_rows(topology.incarnation, page.rows.iter().map(|it| (it.0.as_str(), &it.1))))
    }

    /// Makes the call that ends a doubt, and returns whether it has ended.
    pub fn end_doubt(&mut self, root: Scope, now: Moment) -> Result<bool> {
        let answer =
            self.server.as_mut().ok_or("that server is down")?.devices(root, DeviceCall::EndDoubt, now)?;
        self.wake_at = Some(now);
        Ok(answer == DeviceAnswer::EndDoubt(Progress::Agreed))
    }

    /// `caller` is the device at the other end, if the arrival came on a connection.
    pub fn take(&mut self, arrival: Arrival, caller: Option<Identity>, network: &mut Network) -> Result {
        let Some(server) = &mut self.server else {
            if let Some(session) = arrival.session() {
                network.close(&Node::Server(self.id), session);
            }
            return Ok(());
        };
        let event = match arrival {
            Arrival::FromPeer(from, message) => Event::Peer(from, message),
            Arrival::FromDevice(session, message) => Event::Device(session, message),
            Arrival::Opened(session) => {
                network.send_on_wire(Node::Device(network.wire(session).device.clone()), arrival);
                Event::Connected(session, caller.ok_or("nobody is calling")?, Default::default())
            }
            Arrival::Closed(session) => Event::Disconnected(session),
            Arrival::ServerSynced(volume) => {
                self.volumes.end_sync(volume);
                Event::Synced(volume)
            }
            Arrival::FromServer(..) | Arrival::DeviceSynced(_) => unreachable!("those are for devices"),
        };
        self.wake_at = Some(network.now);
        Ok(server.handle(event, network.now)?)
    }

    pub fn poll(&mut self, network: &mut Network, transcript: &mut Transcript) -> Result {
        let Some(server) = &mut self.server else { return Ok(()) };
        let (actions, wake_at) = server.poll(network.now)?;
        for folder in [&self.volumes.lanes, &self.volumes.seams] {
            folder.borrow_mut().go_on_deleting(network.now.0, std::time::Duration::ZERO);
        }
        self.wake_at = Some(wake_at);
        let me = Node::Server(self.id);
        for action in actions {
            match action {
                Action::Device(_, ToDevice::Goodbye(Goodbye::Rejected(reason))) => {
                    return Err(format!("{me} rejected an honest device: {reason}").into());
                }
                Action::Device(session, message) => {
                    let device = Node::Device(network.wire(session).device.clone());
                    transcript.say(me.clone(), device.clone(), &describe_to_device(&message));
                    network.send_on_wire(device, Arrival::FromServer(session, message));
                }
                Action::Close(session) => network.close(&me, session),
                Action::Peer(to, message) => network.send_to_peer(self.id, to, message, transcript),
                Action::Sync(volume) => {
                    self.volumes.begin_sync(volume);
                    network.sync(me.clone(), Arrival::ServerSynced(volume));
                }
                Action::Enrolled(..) | Action::Renew(_) => unreachable!("these devices have no certificates"),
            }
        }
        Ok(())
    }

    fn require_stopped(&self) -> Result {
        if self.server.is_some() {
            Err(format!("s{} is running: crash it first", self.id).into())
        } else {
            Ok(())
        }
    }
}
