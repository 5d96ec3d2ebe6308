//! One device's machine: its disk, its witness, and its connections.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use seamline_core::{Format, Identity, Moment, ServerId};
use seamline_device::{Backing, Output, Replica, Setup, Witness, salvage_records};
use seamline_server::SessionId;

use super::Result;
use super::app::{App, Sales, Waits};
use super::network::{Arrival, Network, Node, Wire};
use super::transcript::{Transcript, describe_to_server};
use crate::dice::Dice;
use crate::machine::{DeviceStorage, Map, OpenMap};

/// Of the record that names a device's last cut.
pub(super) const LAST_CUT_KEY: &[u8] = b"h";

pub(super) struct Handheld {
    pub identity: Identity,
    /// The servers that its network can reach.
    pub route: Vec<ServerId>,
    pub replica: Option<Replica<DeviceStorage>>,
    pub waits: Waits,
    pub wake_at: Option<Moment>,
    disk: Rc<RefCell<Map>>,
    backup: Option<Map>,
    /// Out of a backup's reach.
    witness: Option<Witness>,
    starts: usize,
}

impl Handheld {
    pub fn new(identity: Identity, via: ServerId) -> Self {
        Self {
            identity,
            route: vec![via],
            replica: None,
            waits: Waits::default(),
            wake_at: None,
            disk: Rc::default(),
            backup: None,
            witness: None,
            starts: 0,
        }
    }

    pub fn start(&mut self, network: &Network, transcript: &mut Transcript) -> Result {
        self.require_stopped()?;
        let setup = Setup {
            identity: self.identity.clone(),
            topology: network.topology.clone(),
            witness: self.witness,
            seed: Dice::new(self.identity.device.0 << 32 | self.starts as u64).number(),
            unix_time: Duration::ZERO,
            tidy_step_rows: Setup::TIDY_STEP_ROWS,
            tenure: Default::default(),
        };
        let replica = Replica::open(network.now, OpenMap(self.disk.clone()).into_storage(), setup)?;
        transcript.name(replica.writer(), &self.identity.name, self.starts);
        transcript.name(replica.holder(), &self.identity.name, self.starts);
        if replica.status(network.now).restored {
            transcript.note(&self.identity.name, "finds that it was restored from a backup");
        }
        self.replica = Some(replica);
        self.starts += 1;
        self.wake_at = Some(network.now);
        Ok(())
    }

    /// A power cut, which loses all that was not synced.
    pub fn crash(&mut self) {
        self.replica = None;
        self.wake_at = None;
        self.waits = Waits::default();
        self.disk.borrow_mut().lose_unsynced();
    }

    pub fn back_up(&mut self) -> Result {
        let mut copy = self.disk.borrow().clone();
        copy.sync();
        self.backup = Some(copy);
        Ok(())
    }

    pub fn restore(&mut self) -> Result {
        self.require_stopped()?;
        *self.disk.borrow_mut() = self.backup.take().ok_or("there is no backup to restore")?;
        Ok(())
    }

    /// The keys of the records of its own groups that mention a word.
    #[cfg(test)]
    pub fn groups_with(&self, word: &[u8]) -> Vec<Vec<u8>> {
        let disk = self.disk.borrow();
        let groups = disk.records().iter().filter(|(key, _)| key.starts_with(b"j"));
        let has_word = |value: &[u8]| value.windows(word.len()).any(|part| part == word);
        groups.filter(|(_, value)| has_word(value)).map(|(key, _)| key.to_vec()).collect()
    }

    /// Salvages its disk, of which just the records under these keys are lost.
    pub fn salvage(&mut self, lost: &[&[u8]]) -> Result {
        self.require_stopped()?;
        let mut records = self.disk.take().records().clone();
        records.retain(|key, _| !lost.contains(&&key[..]));
        // A simulated device has no credentials, but a salvage insists on them.
        records.insert(b"a".to_vec(), Vec::new());
        OpenMap(self.disk.clone()).append(&salvage_records(records.into_iter().collect())?)?;
        self.disk.borrow_mut().sync();
        Ok(())
    }

    pub fn app<'a>(
        &'a mut self,
        now: Moment,
        sales: &'a mut Sales,
        transcript: &'a mut Transcript,
    ) -> Result<App<'a>> {
        let replica = self.replica.as_mut().ok_or("the device is not running")?;
        self.wake_at = Some(now);
        Ok(App { now, replica, waits: &mut self.waits, sales, transcript })
    }

    pub fn take(&mut self, arrival: Arrival, network: &Network) {
        let Some(replica) = &mut self.replica else { return };
        let now = network.now;
        let connection = |session| network.wire(session).connection;
        match arrival {
            Arrival::FromServer(session, message) => replica.receive(now, connection(session), message),
            Arrival::Opened(session) => replica.connected(now, connection(session), Format::LATEST),
            Arrival::Closed(session) => {
                replica.disconnected(now, connection(session), "the connection ended")
            }
            Arrival::DeviceSynced(witness) => {
                self.disk.borrow_mut().end_sync();
                self.witness = witness.or(self.witness);
                replica.synced(now, Ok(()));
            }
            Arrival::FromPeer(..) | Arrival::FromDevice(..) | Arrival::ServerSynced(_) => {
                unreachable!("those are for servers")
            }
        }
        self.wake_at = Some(now);
    }

    pub fn poll(&mut self, network: &mut Network, sales: &mut Sales, transcript: &mut Transcript) -> Result {
        let now = network.now;
        let mut app = self.app(now, sales, transcript)?;
        app.attend()?;
        // A script may look at any row at any time.
        app.replica.save_point_of_all_rows();
        let outputs = app.replica.poll(now);
        let has_news = outputs.iter().any(|output| matches!(output, Output::Signal(_)));
        self.wake_at = if has_news { Some(now) } else { app.replica.wake_at() };
        for output in outputs {
            self.carry_out(output, network, transcript);
        }
        Ok(())
    }

    fn carry_out(&mut self, output: Output, network: &mut Network, transcript: &mut Transcript) {
        let me = Node::Device(self.identity.name.clone());
        let session_of = |network: &Network, connection| {
            network.sessions(&me).into_iter().find(|&session| network.wire(session).connection == connection)
        };
        match output {
            Output::Connect { connection, server, .. } => {
                let session = SessionId(network.wires.len() as u64);
                network.wires.push(Wire { device: self.identity.name.clone(), connection, server });
                network.open_ends.insert((me.clone(), session));
                if self.route.contains(&server) {
                    network.open_ends.insert((Node::Server(server), session));
                    network.send_on_wire(Node::Server(server), Arrival::Opened(session));
                } else {
                    network.send_on_wire(me, Arrival::Closed(session));
                }
            }
            Output::Send(connection, message) => {
                let Some(session) = session_of(network, connection) else { return };
                let server = Node::Server(network.wire(session).server);
                for text in describe_to_server(&message, self.identity.device) {
                    transcript.say(me.clone(), server.clone(), &text);
                }
                network.send_on_wire(server, Arrival::FromDevice(session, message));
            }
            Output::Close(connection) => {
                if let Some(session) = session_of(network, connection) {
                    network.close(&me, session);
                }
            }
            Output::Sync(witness) => {
                self.disk.borrow_mut().begin_sync();
                network.sync(me, Arrival::DeviceSynced(witness));
            }
            Output::Signal(_) | Output::Event(_) => {}
        }
    }

    fn require_stopped(&self) -> Result {
        match self.replica {
            Some(_) => Err(format!("{} is running: crash it first", self.identity.name).into()),
            None => Ok(()),
        }
    }
}
