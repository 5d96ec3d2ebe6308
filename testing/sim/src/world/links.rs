//! The network between servers, which may lose, delay, repeat and reorder anything.
//!
//! Every message goes through the production codec. That needs an ordered connection, so a message is encoded and
//! decoded as it leaves, and only then meets its fate.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::{Event, Part, PeerDecoder, PeerEncoder, PeerMessage, TICK_INTERVAL, Traffic};

use super::{Happening, World};
use crate::dice::Dice;
use crate::violation::{Rule, Verdict};

#[derive(Default)]
pub(crate) struct Links {
    /// By sender and receiver.
    links: BTreeMap<(ServerId, ServerId), Link>,
    pub weather: Weather,
    /// By receiver.
    thin: BTreeMap<ServerId, ThinLink>,
}

/// The one link over which all bulk comes to a server. Other messages pass it, as they do on connections of their own.
struct ThinLink {
    bytes_per_s: f64,
    busy_until: Duration,
    /// Whether the receiver sees a frame come packet by packet. If not, the link is silent until all of it is through.
    is_steady: bool,
}

impl ThinLink {
    /// As in the shell: what a sender queues, and how long a receiver bears silence.
    const QUEUED_BYTES_MAX: f64 = (4 << 20) as f64;
    const SILENCE_MAX: Duration = Duration::from_secs(30);

    /// When a frame that is sent now has come through, unless it is dropped.
    fn carry(&mut self, bytes: usize, now: Duration) -> Option<Duration> {
        if self.busy_until.saturating_sub(now).as_secs_f64() * self.bytes_per_s > Self::QUEUED_BYTES_MAX {
            return None;
        }
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        let time_max = if self.is_steady { Duration::MAX } else { Self::SILENCE_MAX };
        self.busy_until = self.busy_until.max(now) + time.min(time_max);
        (time < time_max).then_some(self.busy_until)
    }
}

#[derive(Default)]
struct Link {
    encoder: PeerEncoder,
    decoder: PeerDecoder,
    cut_until: Duration,
    /// Whether batches and copies are stuck behind a backlog, which all other messages pass.
    is_clogged: bool,
    /// In fair weather a link keeps its order, as one connection does.
    last_arrival: Duration,
    /// If a scene is holding messages back, those so far.
    held: Option<Vec<PeerMessage>>,
}

/// What befalls each message until a time.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Weather {
    until: Duration,
    lost_percent: u32,
    repeated_percent: u32,
    late_percent: u32,
}

impl Weather {
    pub fn draw(until: Duration, dice: &mut Dice) -> Self {
        let mut percent = || dice.one_of([0, 2, 10, 40]);
        Self { until, lost_percent: percent(), repeated_percent: percent(), late_percent: percent() }
    }
}

impl Links {
    /// Loses all that one server sends to another, until a time.
    pub fn cut(&mut self, from: ServerId, to: ServerId, until: Duration) {
        self.links.entry((from, to)).or_default().cut_until = until;
    }

    /// Cuts some servers off from the rest.
    pub fn divide(&mut self, side: &[ServerId], rest: &[ServerId], is_one_way: bool, until: Duration) {
        for (&one, &other) in side.iter().flat_map(|one| rest.iter().map(move |other| (one, other))) {
            self.cut(one, other, until);
            if !is_one_way {
                self.cut(other, one, until);
            }
        }
    }

    /// Lets no more batches or copies out of some servers, until they rejoin.
    pub fn clog(&mut self, side: &[ServerId], rest: &[ServerId]) {
        for (&from, &to) in side.iter().flat_map(|one| rest.iter().map(move |other| (one, other))) {
            self.links.entry((from, to)).or_default().is_clogged = true;
        }
    }

    /// Keeps all that one server sends to another in the network, until it is taken.
    pub fn hold(&mut self, from: ServerId, to: ServerId) {
        self.links.entry((from, to)).or_default().held = Some(Vec::new());
    }

    /// Lets later messages pass those that were held, which the scene delivers when it likes.
    pub fn take_held(&mut self, from: ServerId, to: ServerId) -> Vec<PeerMessage> {
        self.links.entry((from, to)).or_default().held.take().unwrap_or_default()
    }

    /// Limits the bulk that a server receives, and has it come in bursts of a frame.
    pub fn throttle(&mut self, to: ServerId, bytes_per_s: u32) {
        let link = ThinLink { bytes_per_s: bytes_per_s.into(), busy_until: Duration::ZERO, is_steady: false };
        self.thin.insert(to, link);
    }

    /// The same, a packet at a time.
    pub fn throttle_steadily(&mut self, to: ServerId, bytes_per_s: u32) {
        let link = ThinLink { bytes_per_s: bytes_per_s.into(), busy_until: Duration::ZERO, is_steady: true };
        self.thin.insert(to, link);
    }

    pub fn rejoin(&mut self) {
        for link in self.links.values_mut() {
            link.cut_until = Duration::ZERO;
            link.is_clogged = false;
        }
    }

    /// What all the encoders have sent since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        let mut traffic = Traffic::default();
        self.links.values_mut().for_each(|link| traffic += link.encoder.take_traffic());
        traffic
    }

    /// A server's connections end with it.
    pub(super) fn reconnect(&mut self, server: ServerId) {
        for (_, link) in self.links.iter_mut().filter(|((from, to), _)| [from, to].contains(&&server)) {
            (link.encoder, link.decoder) = Default::default();
        }
    }
}

impl World {
    pub(super) fn send_to_peer(&mut self, from: ServerId, to: ServerId, message: &PeerMessage) -> Verdict {
        let (now, dice) = (self.now, &mut self.dice);
        let weather = Some(self.links.weather).filter(|weather| now < weather.until).unwrap_or_default();
        let link = self.links.links.entry((from, to)).or_default();
        let is_stuck = link.is_clogged && {
            let text = message.to_string();
            ["batch ", "supply ", "snapshot "].iter().any(|kind| text.starts_with(kind))
        };
        if now < link.cut_until || is_stuck || dice.percent(weather.lost_percent) {
            return Ok(());
        }
        link.encoder.is_dense = true;
        let frame = link.encoder.encode(message);
        frame.hash(&mut self.trace);
        let decoded = link.decoder.decode(&frame);
        let message =
            decoded.map_err(|error| Rule::Soundness.broken(format!("{message:?} became {error}")))?;
        if let Some(held) = &mut link.held {
            held.push(message);
            return Ok(());
        }

        let delay =
            if self.plan.topology.are_near(from, to) { self.plan.near_delay } else { self.plan.far_delay };
        let ends = [from, to].into_iter().filter_map(|end| self.hosts.get(&end));
        let slowness: Duration = ends.map(|host| host.machine.link_delay(now, dice)).sum();
        link.last_arrival = link.last_arrival.max(now + delay + dice.up_to(delay / 2) + slowness);
        let mut arrival = link.last_arrival;
        if let Some(thin) = self.links.thin.get_mut(&to).filter(|_| message.is_bulk()) {
            let first_report = thin.busy_until.max(now) + delay + TICK_INTERVAL;
            let Some(through_at) = thin.carry(frame.len(), now) else { return Ok(()) };
            arrival = arrival.max(through_at + delay);
            if thin.is_steady && first_report < arrival {
                self.agenda.schedule(first_report, Happening::Arriving { from, to, until: arrival });
            }
        }
        if dice.percent(weather.repeated_percent) {
            let again = Happening::PeerMessage { from, to, message: message.clone() };
            self.agenda.schedule(arrival + dice.millis(1..=3000), again);
        }
        if dice.percent(weather.late_percent) {
            arrival += dice.millis(1..=3000);
        }
        self.agenda.schedule(arrival, Happening::PeerMessage { from, to, message });
        Ok(())
    }

    /// Says, as the shell does in every tick, that a frame is on its way.
    pub fn report_arriving(&mut self, from: ServerId, to: ServerId, until: Duration) {
        if self.links.links[&(from, to)].cut_until <= self.now {
            self.tell_server(to, Event::Arriving(from, Part::Log));
            self.tell_server(to, Event::Arriving(from, Part::Store));
        }
        if self.now + TICK_INTERVAL < until {
            self.agenda.schedule(self.now + TICK_INTERVAL, Happening::Arriving { from, to, until });
        }
    }

    /// A message may reach a later process than the one that it was meant for.
    pub fn deliver_to_peer(&mut self, from: ServerId, to: ServerId, message: PeerMessage) {
        if self.links.links[&(from, to)].cut_until <= self.now {
            self.tell_server(to, Event::Peer(from, message));
        }
    }
}
