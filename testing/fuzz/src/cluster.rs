//! Real servers on disks in memory, with no faults. What passes between them and a handheld makes the seeds.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem;
use std::time::Duration;

use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{
    DeviceId, Format, Identity, Incarnation, Issuance, Moment, Role, Scope, ServerId, ServerInfo, Topology,
};
use seamline_device::{Spend, Witness};
use seamline_server::{
    Action, Event, FOUNDING_VERSION, PeerMessage, Presented, Server, SessionId, Settings, Tuning,
};
use seamline_store::disk::Result;

use crate::handheld::Handheld;
use crate::memory::{Memory, Rows, Volumes};

pub const SESSION: SessionId = SessionId(1);
/// Long enough for a handheld to do all its business.
pub const VISIT_STEPS: usize = 32;
const STEP: Duration = Duration::from_millis(50);
/// Long enough for every seam to have a leader.
const FOUNDING_STEPS: usize = 40;
/// How often a message can be answered by another within a step.
const ROUNDS_MAX: usize = 32;

pub struct Cluster {
    /// The first is the one under test.
    pub servers: Vec<Server>,
    pub now: Moment,
    /// What the servers have said to each other.
    pub between_peers: Vec<(ServerId, ServerId, PeerMessage)>,
    to_device: Vec<ToDevice>,
}

/// What a handheld's visit to a cluster left behind.
#[derive(Default)]
pub struct Visit {
    pub to_server: Vec<ToServer>,
    pub to_device: Vec<ToDevice>,
    /// The handheld's storage and witness after each step in which it spoke.
    pub stored: Vec<(Rows, Option<Witness>)>,
    pub sold: Vec<Spend>,
}

pub fn root() -> Scope {
    "tour".parse().expect("it is a scope's name")
}

pub fn home() -> Scope {
    "site".parse().expect("it is a scope's name")
}

/// An operator's handheld, since that role reaches the most code.
pub fn identity() -> Identity {
    Identity { device: DeviceId(1), name: "till".into(), home: home(), role: Role::Operator }
}

pub fn topology(servers: u16) -> Topology {
    let ids: Vec<_> = (1..=servers).map(ServerId).collect();
    let info = |id| (id, ServerInfo { address: format!("127.0.0.1:{id}"), region: String::new() });
    Topology {
        incarnation: Incarnation::FIRST,
        version: FOUNDING_VERSION,
        root: root(),
        servers: ids.iter().copied().map(info).collect(),
        scopes: [(root(), ids.clone()), (home(), ids)].into(),
        roles: Default::default(),
        revoked: Default::default(),
        distrust: Default::default(),
        sealed_scopes: Default::default(),
        stock_scopes: Default::default(),
    }
}

impl Cluster {
    pub fn found(disks: &[Volumes]) -> Self {
        Self::start(disks, true, 0).expect("empty disks are sound")
    }

    /// Starts a lone server again. In production its new lane is random, so no input may be able to name it.
    pub fn restart(disk: Volumes, input: &[u8]) -> Result<Self> {
        Self::start(&[disk], false, BuildHasherDefault::<DefaultHasher>::default().hash_one(input))
    }

    fn start(disks: &[Volumes], found: bool, seed: u64) -> Result<Self> {
        let (topology, now) = (topology(disks.len() as u16), Moment::default());
        let start = |(&id, disk): (&ServerId, &Volumes)| {
            let seed = seed ^ (u64::from(id.0) << 1 | 1);
            let settings = Settings {
                id,
                topology: topology.clone(),
                found,
                seed,
                format: Format::LATEST,
                fingerprint_key: Default::default(),
                sealing_key: None,
                tuning: Tuning::default(),
            };
            Server::start(settings, disk.open(), now)
        };
        let servers = topology.servers.keys().zip(disks).map(start).collect::<Result<_>>()?;
        let mut cluster = Self { servers, now, between_peers: Vec::new(), to_device: Vec::new() };
        cluster.run(FOUNDING_STEPS)?;
        Ok(cluster)
    }

    pub fn handle(&mut self, event: Event) -> Result<()> {
        self.servers[0].handle(event, self.now)
    }

    pub fn connect(&mut self) -> Result<()> {
        let presented = Presented { issuance: Issuance::default(), ..Presented::default() };
        self.handle(Event::Connected(SESSION, identity(), presented))
    }

    pub fn run(&mut self, steps: usize) -> Result<()> {
        for _ in 0..steps {
            self.now = self.now + STEP;
            for _ in 0..ROUNDS_MAX {
                if !self.exchange()? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Lets a new handheld go through all its business with the first server.
    pub fn serve_handheld(&mut self, steps: usize) -> Result<Visit> {
        let (storage, mut visit) = (Memory::default(), Visit::default());
        let mut handheld = Handheld::open(storage.clone(), None, self.now).expect("empty storage is sound");
        self.connect()?;
        for step in 0..steps {
            if step == steps * 3 / 4 {
                handheld.close(self.now);
            }
            for message in handheld.poll(self.now) {
                visit.to_server.push(message.clone());
                visit.stored.push((storage.contents(), handheld.witness));
                self.handle(Event::Device(SESSION, message))?;
            }
            self.run(1)?;
            for message in mem::take(&mut self.to_device) {
                visit.to_device.push(message.clone());
                handheld.receive(message, self.now);
            }
        }
        Ok(Visit { sold: handheld.sold, ..visit })
    }

    /// Polls each server once, and says whether any has more to do.
    fn exchange(&mut self) -> Result<bool> {
        let mut is_busy = false;
        for index in 0..self.servers.len() {
            let (actions, wake_at) = self.servers[index].poll(self.now)?;
            is_busy |= wake_at <= self.now || !actions.is_empty();
            for action in actions {
                match action {
                    Action::Sync(volume) => self.servers[index].handle(Event::Synced(volume), self.now)?,
                    Action::Peer(to, message) => self.deliver(ServerId(index as u16 + 1), to, message)?,
                    Action::Device(_, message) => self.to_device.push(message),
                    Action::Close(_) | Action::Renew(_) | Action::Enrolled(..) => {}
                }
            }
        }
        Ok(is_busy)
    }

    fn deliver(&mut self, from: ServerId, to: ServerId, message: PeerMessage) -> Result<()> {
        self.between_peers.push((from, to, message.clone()));
        let server = self.servers.get_mut(usize::from(to.0).wrapping_sub(1));
        server.map_or(Ok(()), |server| server.handle(Event::Peer(from, message), self.now))
    }
}

/// A lone server after a handheld's whole visit.
pub fn after_visit() -> (Cluster, Volumes, Visit) {
    let disks = [Volumes::default()];
    let mut cluster = Cluster::found(&disks);
    let visit = cluster.serve_handheld(VISIT_STEPS).expect("the disk is sound");
    assert!(!visit.sold.is_empty(), "the visit gets as far as a sale");
    (cluster, disks[0].clone(), visit)
}
