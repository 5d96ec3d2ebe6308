//! A site's Wi-Fi with no uplink, and the rules that must hold at every step on it.
//!
//! It behaves as TCP does. A link loses nothing and keeps its order, a device that is out of reach is only silent, and a call
//! to one is tried again each second.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::nearby::{Contact, Directory, Interest};
use seamline_core::{DeviceId, Identity, Moment, codec};
use seamline_nearby::wire::{FRAME_BYTES_MAX, Message};
use seamline_nearby::{Hint, LinkId, Mesh, Output};

use super::PlainPapers;
use super::handheld::{Handheld, Job};
use crate::plan::scope;
use crate::violation::{Rule, Verdict};

const ONE_WAY: Duration = Duration::from_millis(5);
/// TCP's round trip, TLS's, and one and a half for the passports.
const HANDSHAKE_TIME: Duration = Duration::from_millis(35);
const CALL_RETRY: Duration = Duration::from_secs(1);
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// Each device receives 20 Mbit/s.
const BYTE_TIME: Duration = Duration::from_nanos(400);
/// The promised bound, which is kept apart from the product's own constant.
const LINKS_MAX: usize = 8;

/// A device, and its name for a link.
type End = (usize, LinkId);

enum Event {
    Wake(usize),
    Ring(End, usize),
    Deliver(End),
}

struct Wire {
    other: End,
    /// What is on its way to this end. None closes the link.
    packets: VecDeque<Option<Vec<Message>>>,
}

/// What the Wi-Fi has carried.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Traffic {
    pub packets: u64,
    pub bytes: u64,
    pub calls: u64,
}

pub(crate) struct Site {
    pub now: Duration,
    pub handhelds: Vec<Handheld>,
    /// Whether two devices can reach each other. It is asked both ways round.
    pub in_reach: Box<dyn Fn(usize, usize) -> bool>,
    pub random: ChaCha8Rng,
    pub traffic: Traffic,
    events: BTreeMap<(Duration, u64), Event>,
    events_made: u64,
    calls: BTreeSet<End>,
    wires: BTreeMap<End, Wire>,
}

impl Site {
    /// A site whose devices have all just started, and know of nobody.
    pub fn new(seed: u64, jobs: &[(Job, usize)]) -> Verdict<Self> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let jobs = jobs.iter().flat_map(|&(job, count)| std::iter::repeat_n(job, count));
        let handhelds = Vec::from_iter(jobs.enumerate().map(|(index, job)| {
            let (name, role) = (format!("{}-{index}", job.role()), job.role().parse().expect("it is a name"));
            Handheld::new(
                Identity { device: DeviceId(random.random()), name, home: scope("north"), role },
                job,
            )
        }));
        let (now, traffic, events, events_made, calls, wires) = Default::default();
        let in_reach = Box::new(|_, _| true);
        let mut site = Self { now, handhelds, in_reach, random, traffic, events, events_made, calls, wires };
        site.all().try_for_each(|device| site.start(device))?;
        Ok(site)
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.handhelds.len()
    }

    /// The running devices that have a job.
    pub fn running(&self, job: Job) -> Vec<usize> {
        self.all()
            .filter(|&device| self.handhelds[device].job == job && self.handhelds[device].mesh.is_some())
            .collect()
    }

    /// Gives each device what a server would have: a dozen contacts of each kind.
    pub fn introduce_by_server(&mut self) -> Verdict {
        let kinds = [
            (Job::Gate, Interest::Listener),
            (Job::Supervisor, Interest::Relay),
            (Job::Till, Interest::Bystander),
        ];
        self.all().try_for_each(|device| {
            let mut contacts = Vec::new();
            for (job, interest) in kinds {
                for other in self.running(job).into_iter().choose_multiple(&mut self.random, 12) {
                    contacts.push(Contact {
                        device: self.handhelds[other].identity.device,
                        address: address(other),
                        interest,
                    });
                }
            }
            self.call(device, |mesh, _| mesh.take_directory(Directory { contacts, ..Directory::default() }))
        })
    }

    /// Tells each device just the addresses of those in its reach.
    pub fn introduce_by_multicast(&mut self) -> Verdict {
        self.all().try_for_each(|device| {
            let heard = Vec::from_iter(self.all().filter(|&other| self.can_reach(device, other)));
            self.call(device, |mesh, _| heard.into_iter().for_each(|other| mesh.discover(address(other))))
        })
    }

    pub fn start(&mut self, device: usize) -> Verdict {
        self.handhelds[device].start(self.now, self.random.random());
        self.call(device, |mesh, _| mesh.set_addresses(vec![address(device)]))
    }

    /// A kill closes the device's links. A power cut leaves them silent, and loses some of what was not synced.
    pub fn stop(&mut self, device: usize, is_power_cut: bool) {
        self.handhelds[device].stop(if is_power_cut { self.random.random() } else { 1.0 });
        self.calls.retain(|end| end.0 != device);
        self.events.retain(
            |_, event| !matches!(event, Event::Ring(end, _) | Event::Deliver(end) if end.0 == device),
        );
        for end in Vec::from_iter(self.wires.keys().copied().filter(|end| end.0 == device)) {
            if !is_power_cut {
                self.send(end, None, 0);
            }
            self.wires.remove(&end);
        }
    }

    /// Has a device scan a new ticket, or refund one. The keys and the value are as long as real ones.
    pub fn write(&mut self, device: usize) -> Verdict<Hint> {
        let slot = if self.handhelds[device].job == Job::Gate { "scan" } else { "end/1" };
        self.write_slot(device, slot)
    }

    pub fn write_slot(&mut self, device: usize, slot: &str) -> Verdict<Hint> {
        let [sale, seller, scan, stamp]: [u64; 4] = self.random.random();
        let topic =
            format!("gate/friday/north/friday/stall-{}/{sale:016x}~{:013x}/", sale % 40, seller >> 12);
        let key =
            format!("{slot}/{scan:016x}~{:07x}{}", stamp >> 36, self.handhelds[device].identity.device.tag());
        let hint = Hint { topic, rows: vec![(key, self.random.random::<[u8; 16]>().to_vec().into())] };
        self.handhelds[device].publish(&hint);
        self.call(device, |_, _| {}).map(|()| hint)
    }

    /// Makes a call on a device's mesh, if it is running, and does what the mesh then asks.
    pub fn call(&mut self, device: usize, call: impl FnOnce(&mut Mesh, Moment)) -> Verdict {
        let handheld = &mut self.handhelds[device];
        let now = handheld.moment(self.now);
        let Some(mesh) = &mut handheld.mesh else { return Ok(()) };
        call(mesh, now);
        let outputs = mesh.poll(now);
        Rule::Soundness.require(mesh.neighbours().count() <= LINKS_MAX, || {
            format!("device {device} has too many links")
        })?;
        Rule::Quiet.require(mesh.wake_at() > now, || format!("device {device} spins"))?;
        let wakes_at = handheld.started_at + mesh.wake_at().0;
        if handheld.wakes_at.is_none_or(|planned_at| wakes_at < planned_at) {
            handheld.wakes_at = Some(wakes_at);
            self.plan(wakes_at, Event::Wake(device));
        }
        outputs.into_iter().try_for_each(|output| self.act(device, output))
    }

    pub fn run_for(&mut self, time: Duration) -> Verdict {
        let end = self.now + time;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            match entry.remove() {
                Event::Wake(device)
                    if self.handhelds[device].wakes_at.take_if(|at| *at == self.now).is_some() =>
                {
                    self.call(device, |_, _| {})?
                }
                Event::Wake(_) => {}
                Event::Ring(caller, device) => self.ring(caller, device)?,
                Event::Deliver(end) => self.deliver(end)?,
            }
        }
        self.now = end;
        Ok(())
    }

    /// Runs until every running gate has some hints, and returns how long that took.
    pub fn await_everywhere(&mut self, hints: &[Hint], time_max: Duration) -> Verdict<Duration> {
        let began_at = self.now;
        for gate in self.running(Job::Gate) {
            for hint in hints {
                while !self.handhelds[gate].has(hint) {
                    Rule::Progress.require(self.now - began_at < time_max, || {
                        format!("after {time_max:?} gate {gate} lacks {:?}", hint.entries().next())
                    })?;
                    self.run_for(Duration::from_millis(10))?;
                }
            }
        }
        Ok(self.now - began_at)
    }

    fn act(&mut self, device: usize, output: Output) -> Verdict {
        match output {
            Output::Call(link, to) => {
                self.traffic.calls += 1;
                self.calls.insert((device, link));
                self.plan(self.now + HANDSHAKE_TIME, Event::Ring((device, link), usize::from(to.port())));
            }
            Output::Send(link, mut messages) => {
                self.handhelds[device].tampering.inspect(|tamper| tamper(&mut messages));
                let sizes = Vec::from_iter(messages.iter().map(codec::encoded_len));
                Rule::Soundness.require(sizes.iter().all(|&bytes| bytes <= FRAME_BYTES_MAX), || {
                    "a frame is too large".into()
                })?;
                self.send(
                    (device, link),
                    Some(messages),
                    sizes.iter().map(|bytes| bytes + size_of::<u32>()).sum(),
                );
            }
            Output::Close(link) => {
                self.send((device, link), None, 0);
                self.calls.remove(&(device, link));
                self.wires.remove(&(device, link));
            }
        }
        Ok(())
    }

    fn send(&mut self, from: End, packet: Option<Vec<Message>>, bytes: usize) {
        let Some(to) = self.wires.get(&from).map(|wire| wire.other) else { return };
        let Some(wire) = self.wires.get_mut(&to).filter(|wire| wire.other == from) else { return };
        wire.packets.push_back(packet);
        self.traffic.packets += 1;
        self.traffic.bytes += bytes as u64;
        let busy_until = self.handhelds[to.0].busy_until.max(self.now) + BYTE_TIME * bytes as u32;
        self.handhelds[to.0].busy_until = busy_until;
        self.plan(busy_until + ONE_WAY, Event::Deliver(to));
    }

    fn ring(&mut self, caller: End, device: usize) -> Verdict {
        if !self.calls.contains(&caller) {
            return Ok(());
        }
        if device >= self.handhelds.len() || !self.can_reach(caller.0, device) {
            self.plan(self.now + CALL_RETRY, Event::Ring(caller, device));
            return Ok(());
        }
        self.calls.remove(&caller);
        let Some(answerer) = self.handhelds[device].mesh.as_mut().map(|mesh| (device, mesh.name_link()))
        else {
            return self.call(caller.0, |mesh, now| mesh.disconnected(now, caller.1));
        };
        let ends = [(caller, answerer), (answerer, caller)];
        self.wires.extend(ends.map(|(end, other)| (end, Wire { other, packets: VecDeque::new() })));
        ends.into_iter().try_for_each(|(end, other)| {
            let neighbour = PlainPapers(self.handhelds[other.0].identity.clone()).neighbour();
            self.call(end.0, |mesh, now| mesh.connected(now, end.1, neighbour))
        })
    }

    fn deliver(&mut self, end @ (device, link): End) -> Verdict {
        let Some(sender) = self.wires.get(&end).map(|wire| wire.other.0) else { return Ok(()) };
        if !self.can_reach(sender, device) {
            self.plan(self.now + RETRANSMISSION, Event::Deliver(end));
            return Ok(());
        }
        let Some(messages) = self.wires.get_mut(&end).and_then(|wire| wire.packets.pop_front()).flatten()
        else {
            self.wires.remove(&end);
            return self.call(device, |mesh, now| mesh.disconnected(now, link));
        };
        let is_leak = self.handhelds[device].job == Job::Till
            && messages.iter().any(|it| matches!(it, Message::Piece(_)));
        Rule::Hints.require(!is_leak, || format!("till {device} was sent a hint that it may not read"))?;
        self.call(device, |mesh, now| {
            messages.into_iter().for_each(|message| mesh.receive(now, link, message))
        })
    }

    fn can_reach(&self, one: usize, other: usize) -> bool {
        (self.in_reach)(one, other) && (self.in_reach)(other, one)
    }

    fn plan(&mut self, at: Duration, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), event);
    }
}

fn address(device: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, device as u16).into()
}
