//! The simulated world: one thread, one agenda, and a true time that no process can read.
//!
//! This is the counterpart of the production shells. It hands each state machine its events, polls it, and
//! carries out what it asks, as slowly and as unreliably as their contracts allow.

mod access;
mod agenda;
mod backups;
mod devices;
mod eclipses;
mod faults;
mod forger;
mod inspector;
mod links;
mod lost_cuts;
mod operator;
mod plots;
mod radio;
mod recovery;
mod servers;
mod sieges;
mod threads;
mod wires;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

pub(crate) use access::AccessChange;
pub(crate) use eclipses::Eclipse;
pub(crate) use faults::Fault;
pub(crate) use forger::FORGER;
pub(crate) use operator::Change;
use seamline_core::ServerId;
use seamline_device::Witness;
use seamline_server::{Label, PeerMessage, Piece};
use seamline_store::disk::Volume;
pub(crate) use sieges::Siege;

use self::agenda::Agenda;
pub(crate) use self::devices::{Fate, Handheld, TODAY_UNIX_S};
use self::links::Links;
use self::lost_cuts::LostCuts;
pub(crate) use self::servers::{DEVICE_NAMED, HOSTS_DIFFERED, Host, Volumes};
use self::wires::{End, Packet, Wire, WireId};
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::machine::Machine;
use crate::oracle::Oracle;
use crate::plan::Plan;
use crate::violation::{Rule, Verdict};

/// Not the default, so that a store which is given no key differs from the rest.
const FINGERPRINT_KEY: seamline_core::FingerprintKey = seamline_core::FingerprintKey([7; 16]);

/// Far more happenings than even the worst weather keeps on the agenda.
const UNDER_WAY_PER_DEVICE_MAX: usize = 10_000;

/// A server, or a device by its index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Node {
    Server(ServerId),
    Device(usize),
}

/// Those that name an incarnation are dropped if that process has ended.
enum Happening {
    Start(Node),
    Turn(Node),
    PeerMessage {
        from: ServerId,
        to: ServerId,
        message: PeerMessage,
    },
    /// A frame of bulk is on its way over a thin link.
    Arriving {
        from: ServerId,
        to: ServerId,
        until: Duration,
    },
    Packet {
        wire: WireId,
        to: End,
        packet: Packet,
    },
    /// A device's thin link has carried some more.
    Carried {
        device: usize,
        to: End,
    },
    ServerSynced {
        server: ServerId,
        incarnation: u64,
        volume: Volume,
    },
    DeviceSynced {
        device: usize,
        incarnation: u64,
        witness: Option<Witness>,
    },
    Witnessed {
        device: usize,
        incarnation: u64,
        witness: Witness,
    },
    /// The second act of [`Fault::Amnesia`].
    Amnesia(plots::Cast),
    /// The next write of a burst.
    Rush(sieges::Rush),
    /// A region that flaps fails again, and so many more times.
    Flap(ServerId, u32),
    /// The next round of a backup.
    Backup(Box<backups::Attempt>),
    /// The operator's next look at a recovery.
    Recovery,
    /// Someone uses a device, or something goes wrong. Each schedules the next.
    Action,
    Fault,
    Change,
}

pub(crate) struct World {
    pub now: Duration,
    pub plan: Plan,
    pub hosts: BTreeMap<ServerId, Host>,
    pub handhelds: Vec<Handheld>,
    pub oracle: Oracle,
    pub coverage: Coverage,
    pub dice: Dice,
    pub has_traffic: bool,
    pub has_faults: bool,
    /// The sum of the seams' terms, when the cluster was last seen to be at rest.
    pub terms_at_rest: Option<u64>,
    pub links: Links,
    /// A whole backup of the cluster, once there is one.
    pub backup: Option<(Label, Vec<Piece>)>,
    /// Whether there has been a restore.
    is_restored: bool,
    /// Whether the backup has rows that had been set aside.
    pub is_torn: bool,
    /// The server from which a backup reads every scope, if that is not to be drawn.
    pub backup_host: Option<ServerId>,
    /// Whether a backup is taken although too few members answer.
    pub accepts_shortfall: bool,
    pub lost_cuts: LostCuts,
    wires: Vec<Wire>,
    /// The server that has lost data and is not yet whole again. While there is one, no other loses any.
    casualty: Option<ServerId>,
    /// Whether [`Fault::Ambush`] waits for the next receipt.
    pub is_ambush_set: bool,
    inspections: u64,
    agenda: Agenda<Happening>,
    /// Of every happening's time, and every byte sent.
    trace: DefaultHasher,
}

impl World {
    /// Founds the cluster and starts the devices.
    pub fn new(plan: Plan, dice: Dice) -> Self {
        let mut world = Self {
            now: Duration::ZERO,
            hosts: BTreeMap::new(),
            handhelds: Vec::new(),
            oracle: Oracle::default(),
            coverage: Coverage::default(),
            has_traffic: false,
            has_faults: false,
            terms_at_rest: None,
            links: Links::default(),
            backup: None,
            is_restored: false,
            is_torn: false,
            backup_host: None,
            accepts_shortfall: false,
            lost_cuts: LostCuts::default(),
            wires: Vec::new(),
            casualty: None,
            is_ambush_set: false,
            inspections: 0,
            agenda: Agenda::new(),
            trace: DefaultHasher::new(),
            plan,
            dice,
        };
        world.oracle.sales.stock.clone_from(&world.plan.stock);
        for server in world.plan.topology.servers.keys().copied().collect::<Vec<_>>() {
            world.hosts.insert(
                server,
                Host::new(Machine::new(world.now, &mut world.dice), world.plan.topology.clone()),
            );
            world.agenda.schedule(world.now, Happening::Start(Node::Server(server)));
        }
        for home in world.plan.homes.clone() {
            world.add_device(home);
        }
        world
    }

    /// Starts the apps' traffic and the faults. Each goes on until its flag is cleared.
    pub fn begin_turmoil(&mut self) {
        self.begin_traffic();
        self.begin_faults();
        if !self.plan.changes.is_empty() {
            self.agenda.schedule(self.now, Happening::Change);
        }
    }

    pub fn begin_faults(&mut self) {
        self.has_faults = true;
        self.agenda.schedule(self.now + self.dice.up_to(self.plan.fault_gap), Happening::Fault);
    }

    pub fn begin_traffic(&mut self) {
        self.has_traffic = true;
        self.agenda.schedule(self.now, Happening::Action);
    }

    pub fn run_for(&mut self, time: Duration) -> Verdict {
        let end = self.now + time;
        while let Some((at, happening)) = self.agenda.take_by(end) {
            self.now = at;
            at.hash(&mut self.trace);
            let _span = tracing::info_span!("at", time = ?at).entered();
            self.happen(happening)?;
            let is_storm = self.agenda.len() > UNDER_WAY_PER_DEVICE_MAX * self.handhelds.len();
            Rule::Quiet.require(!is_storm, || "messages multiply without bound".into())?;
        }
        self.now = end;
        Ok(())
    }

    pub fn trace_hash(&self) -> u64 {
        self.trace.finish()
    }

    /// The servers that still exist.
    pub fn servers(&self) -> Vec<ServerId> {
        self.hosts.iter().filter(|(_, host)| !host.is_gone).map(|(&id, _)| id).collect()
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        match happening {
            Happening::Start(Node::Server(server)) => self.start_server(server)?,
            Happening::Start(Node::Device(device)) => self.start_device(device)?,
            Happening::Turn(node) => self.give_turn(node)?,
            Happening::PeerMessage { from, to, message } => self.deliver_to_peer(from, to, message),
            Happening::Arriving { from, to, until } => self.report_arriving(from, to, until),
            Happening::Packet { wire, to, packet } => self.deliver_packet(wire, to, packet)?,
            Happening::Carried { device, to } => self.end_carrying(device, to),
            Happening::ServerSynced { server, incarnation, volume } => {
                self.end_server_sync(server, incarnation, volume)
            }
            Happening::DeviceSynced { device, incarnation, witness } => {
                self.end_device_sync(device, incarnation, witness)
            }
            Happening::Witnessed { device, incarnation, witness } => {
                self.write_witness(device, incarnation, witness)
            }
            Happening::Amnesia(cast) => self.finish_amnesia(cast),
            Happening::Rush(rush) => self.continue_rush(rush),
            Happening::Flap(server, times) => self.flap(server, times),
            Happening::Backup(attempt) => self.continue_backup(attempt),
            Happening::Recovery => self.look_at_recovery()?,
            Happening::Action if self.has_traffic => {
                self.agenda.schedule(self.now + self.dice.up_to(self.plan.action_gap * 2), Happening::Action);
                self.use_some_device();
            }
            Happening::Fault if self.has_faults => {
                self.agenda.schedule(self.now + self.dice.up_to(self.plan.fault_gap * 2), Happening::Fault);
                if let Some(fault) = self.dice.pick(&self.plan.faults) {
                    self.inflict(fault);
                }
            }
            Happening::Change if self.has_faults => {
                self.agenda.schedule(self.now + self.dice.up_to(self.plan.change_gap * 2), Happening::Change);
                if let Some(change) = self.dice.pick(&self.plan.changes) {
                    self.change_cluster(change);
                }
            }
            Happening::Action | Happening::Fault | Happening::Change => {}
        }
        Ok(())
    }

    fn give_turn(&mut self, node: Node) -> Verdict {
        let now = self.now;
        if !self.machine(node).take_turn(now) {
            return Ok(());
        }
        let (machine, dice) = self.machine_and_dice(node);
        if machine.is_paused(now, dice) {
            self.wake(node, now);
            return Ok(());
        }
        match node {
            Node::Server(server) => self.run_server(server),
            Node::Device(device) => self.run_device(device),
        }
    }

    /// Gives a process a turn at `at`, or as soon after as it can run.
    fn wake(&mut self, node: Node, at: Duration) {
        let (machine, dice) = self.machine_and_dice(node);
        if let Some(at) = machine.request_turn(at, dice) {
            self.agenda.schedule(at, Happening::Turn(node));
        }
    }

    fn machine(&mut self, node: Node) -> &mut Machine {
        self.machine_and_dice(node).0
    }

    fn machine_and_dice(&mut self, node: Node) -> (&mut Machine, &mut Dice) {
        let machine = match node {
            Node::Server(server) => &mut self.hosts.get_mut(&server).expect("the server exists").machine,
            Node::Device(device) => &mut self.handhelds[device].machine,
        };
        (machine, &mut self.dice)
    }

    fn host(&mut self, server: ServerId) -> &mut Host {
        self.hosts.get_mut(&server).expect("the server exists")
    }
}
