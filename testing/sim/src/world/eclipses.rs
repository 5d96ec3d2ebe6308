//! Faults that take a whole region at once.

use std::time::Duration;

use seamline_core::ServerId;

use super::{Happening, World};

/// What befalls all the servers of a region.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Eclipse {
    /// They lose power, and their last batches have not left the region.
    Down,
    /// They reach only each other. Devices reach all servers.
    CutOff,
    /// They hear the others and are not heard, or the other way round.
    OneWay,
    /// They are down or cut off several times, for about as long as it takes to notice.
    Flapping,
}

impl Eclipse {
    pub const ALL: [Self; 5] = [Self::Down, Self::Down, Self::CutOff, Self::OneWay, Self::Flapping];
}

impl World {
    /// The servers of a server's region, and the others.
    pub fn region_and_rest(&self, server: ServerId) -> (Vec<ServerId>, Vec<ServerId>) {
        let region = |id: &ServerId| self.plan.topology.servers.get(id).map(|info| &info.region);
        self.servers().into_iter().partition(|other| region(other) == region(&server))
    }

    pub(super) fn eclipse(&mut self, eclipse: Eclipse, server: ServerId) -> &'static str {
        let ((region, rest), time) = (self.region_and_rest(server), self.dice.millis(1500..=25_000));
        tracing::warn!(?eclipse, ?region, ?time);
        match eclipse {
            Eclipse::Down => self.darken(server, time),
            Eclipse::CutOff => self.links.divide(&region, &rest, false, self.now + time),
            Eclipse::OneWay => {
                let sides = self.dice.shuffled([region, rest]);
                self.links.divide(&sides[0], &sides[1], true, self.now + time);
            }
            Eclipse::Flapping => {
                let times = self.dice.within(2..=6);
                self.flap(server, times);
                return "fault: a region flaps";
            }
        }
        "fault: a region is down or cut off"
    }

    /// Cuts the power of a server's region. What it has just sent does not arrive.
    pub fn darken(&mut self, server: ServerId, time: Duration) {
        let (region, rest) = self.region_and_rest(server);
        self.links.divide(&region, &rest, false, self.now + time);
        region.into_iter().for_each(|server| self.cut_server_power(server, time));
    }

    pub(super) fn flap(&mut self, server: ServerId, times: u32) {
        if !self.has_faults || times == 0 {
            return;
        }
        let ((region, rest), time) = (self.region_and_rest(server), self.dice.millis(500..=4000));
        match self.dice.percent(70) {
            true => self.darken(server, time),
            false => self.links.divide(&region, &rest, false, self.now + time),
        }
        let next = self.now + time + self.dice.millis(100..=3000);
        self.agenda.schedule(next, Happening::Flap(server, times - 1));
    }
}
