//! Faults that outlast every timeout, and the bursts of load that fill a server's windows as they begin.

use std::time::Duration;

use seamline_core::ServerId;

use super::devices::Input;
use super::{Happening, World};
use crate::workload::Action;

/// What befalls one server, or one device, for a long while.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Siege {
    /// It sends, and hears nothing.
    Deaf,
    /// It hears, and nothing that it sends arrives.
    Mute,
    /// It is on the smaller side of a partition, which may be one-way in either direction.
    Divided,
    Down,
    Paused,
    StalledLog,
    /// A device is offline.
    Absent,
    /// A device can reach only this server, or again all of them.
    Confined,
    /// Only the burst.
    Rush,
}

impl Siege {
    pub const ALL: [Self; 11] = {
        use Siege::*;
        [Deaf, Deaf, Mute, Divided, Divided, Down, Paused, StalledLog, Absent, Confined, Rush]
    };
}

/// Devices that write as fast as their server seals.
pub(super) struct Rush {
    devices: Vec<usize>,
    until: Duration,
}

impl World {
    /// The victim is some device's server if it has one, since an idle server has no windows to fill.
    pub(super) fn besiege(&mut self, siege: Siege, server: ServerId, device: usize) -> &'static str {
        let served_by = self.handhelds[device].status(self.now).and_then(|status| status.server);
        let victim =
            served_by.filter(|it| !self.hosts[it].is_gone && self.dice.percent(80)).unwrap_or(server);
        let others = self.dice.shuffled(self.servers().into_iter().filter(|&other| other != victim));
        let time = self.dice.millis(3000..=40_000);
        let until = self.now + time;
        tracing::warn!(?siege, %victim, ?time);
        if siege == Siege::Rush || self.dice.percent(70) {
            let until = self.now + self.dice.millis(800..=3000);
            let is_served =
                |it: &usize| self.handhelds[*it].status(self.now).is_some_and(|it| it.server == Some(victim));
            let devices = self.running_devices().into_iter().filter(is_served).chain([device]).collect();
            self.continue_rush(Rush { devices, until });
        }
        match siege {
            Siege::Deaf => self.links.divide(&others, &[victim], true, until),
            Siege::Mute => self.links.divide(&[victim], &others, true, until),
            Siege::Divided => {
                let (company, rest) = others.split_at(self.dice.within(0..=others.len() / 2));
                let sides = self.dice.shuffled([&[company, &[victim]].concat()[..], rest].map(Vec::from));
                self.links.divide(&sides[0], &sides[1], self.dice.percent(60), until);
            }
            Siege::Down => self.cut_server_power(victim, time),
            Siege::Paused => self.host(victim).machine.paused_until = until,
            Siege::StalledLog => self.block_log(victim, until),
            Siege::Absent => self.take_offline(device, until + time),
            Siege::Confined => {
                let confined_to = &mut self.handhelds[device].confined_to;
                *confined_to = confined_to.is_none().then_some(server);
                self.take_offline(device, self.now);
                return "fault: device confined to one server, or set free";
            }
            Siege::Rush => return "fault: a burst of load",
        }
        "fault: one that outlasts every timeout"
    }

    pub(super) fn continue_rush(&mut self, rush: Rush) {
        if self.has_traffic && self.now < rush.until {
            let device = self.dice.pick(&rush.devices).expect("somebody rushes");
            self.tell_device(device, Input::Action(Action::Fill));
            let gap = self.dice.millis(2..=8);
            self.agenda.schedule(self.now + gap, Happening::Rush(rush));
        }
    }
}
