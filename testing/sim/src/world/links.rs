//! The network between servers, which may lose, delay, repeat and reorder anything.
//!
//! Every message goes through the production codec. That needs an ordered connection, so a message is encoded and
//! decoded as it leaves, and only then meets its fate.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::{Event, PeerDecoder, PeerEncoder, PeerMessage, Traffic};

use super::{Happening, World};
use crate::dice::Dice;
use crate::violation::{Rule, Verdict};

#[derive(Default)]
pub(crate) struct Links {
    /// By sender and receiver.
    links: BTreeMap<(ServerId, ServerId), Link>,
    pub weather: Weather,
}

#[derive(Default)]
struct Link {
    encoder: PeerEncoder,
    decoder: PeerDecoder,
    cut_until: Duration,
    /// In fair weather a link keeps its order, as one connection does.
    last_arrival: Duration,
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

    pub fn rejoin(&mut self) {
        self.links.values_mut().for_each(|link| link.cut_until = Duration::ZERO);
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
        if now < link.cut_until || dice.percent(weather.lost_percent) {
            return Ok(());
        }
        let frame = link.encoder.encode(message);
        frame.hash(&mut self.trace);
        let decoded = link.decoder.decode(&frame);
        let message =
            decoded.map_err(|error| Rule::Soundness.broken(format!("{message:?} became {error}")))?;

        let delay =
            if self.plan.topology.are_near(from, to) { self.plan.near_delay } else { self.plan.far_delay };
        let ends = [from, to].into_iter().filter_map(|end| self.hosts.get(&end));
        let slowness: Duration = ends.map(|host| host.machine.link_delay(now, dice)).sum();
        link.last_arrival = link.last_arrival.max(now + delay + dice.up_to(delay / 2) + slowness);
        let mut arrival = link.last_arrival;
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

    /// A message may reach a later process than the one that it was meant for.
    pub(super) fn deliver_to_peer(&mut self, from: ServerId, to: ServerId, message: PeerMessage) {
        if self.links.links[&(from, to)].cut_until <= self.now {
            self.tell_server(to, Event::Peer(from, message));
        }
    }
}
