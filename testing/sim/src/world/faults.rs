//! What goes wrong.
//!
//! Any number of processes may crash, at any time. Losing data that was synced is different: the promises cover
//! one server's disk at a time, so the next waits until the last reports that it is whole again.

use std::rc::Rc;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_device::WaitingFor;

use super::links::Weather;
use super::servers::Volumes;
use super::{Eclipse, Happening, Node, Siege, World};
use crate::machine::SlowLink;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    /// Messages between servers are lost, repeated and late.
    Weather,
    /// Devices still reach both sides of these three.
    Partition,
    OneWayPartition,
    CutLink,
    Offline,
    FrayedWire,
    /// A device's connection is reset, and then again and again in the middle of catching up. Only in its theme.
    Chase,
    /// These five strike a server or a device.
    Pause,
    Clock,
    SlowLink,
    SlowDisk,
    FullDisk,
    ServerKilled,
    ServerPowerCut,
    /// Every server loses power at once.
    Blackout,
    ServerWiped,
    ServerRolledBack,
    FlippedBit,
    /// A server finds its state damaged and sets it aside. Its logs stay. Not in [`Self::ALL`]: it is drawn apart.
    StateSetAside,
    /// A server and a device are both destroyed just as the one gives the other a receipt.
    Ambush,
    /// See [`super::plots`].
    Amnesia,
    Succession,
    DeviceKilled,
    DevicePowerCut,
    DeviceWiped,
    /// From an old database, with the witness left alone.
    DeviceRestored,
    /// Its files are copied with their witness, and the copy runs beside it. Only where rights end with the run.
    DeviceCopied,
    DeviceGone,
    /// A device's database is salvaged, with no record lost. Only in its theme.
    DeviceSalvaged,
    /// Only in their themes.
    Siege(Siege),
    Eclipse(Eclipse),
}

impl Fault {
    pub const ALL: [Self; 26] = {
        use Fault::*;
        [
            Weather,
            Partition,
            Partition,
            OneWayPartition,
            CutLink,
            Offline,
            FrayedWire,
            Pause,
            Clock,
            SlowLink,
            SlowDisk,
            FullDisk,
            ServerKilled,
            ServerPowerCut,
            Blackout,
            ServerWiped,
            ServerRolledBack,
            FlippedBit,
            Ambush,
            Amnesia,
            Succession,
            DeviceKilled,
            DevicePowerCut,
            DeviceWiped,
            DeviceRestored,
            DeviceGone,
        ]
    };
}

impl World {
    pub(super) fn inflict(&mut self, fault: Fault) {
        let server = self.dice.pick(&self.servers()).expect("there is a server");
        let device = self.dice.within(0..self.handhelds.len());
        let node = self.dice.one_of([Node::Server(server), Node::Device(device)]);
        let time =
            if self.dice.percent(70) { self.dice.millis(200..=6000) } else { self.dice.millis(1..=200) };
        tracing::warn!(?fault, %server, device, ?node, ?time, "fault drawn");
        let what = self
            .harm_network(fault, server, device, time)
            .or_else(|| self.harm_machine(fault, node, time))
            .or_else(|| self.harm_server(fault, server, time))
            .or_else(|| self.harm_device(fault, device, time));
        if let Some(what) = what {
            tracing::warn!("{what}");
            self.coverage.note(what);
        }
    }

    /// Ends the partitions, and restarts the servers that are down or have damage yet to find.
    pub fn mend_servers(&mut self) {
        self.links.rejoin();
        for server in self.servers() {
            if self.hosts[&server].has_hidden_damage {
                self.stop_server(server, Duration::ZERO);
            }
            self.host(server).start_at = self.now;
            self.mend(Node::Server(server));
        }
    }

    /// Starts a server that was gone, on the disk that it had.
    pub fn revive(&mut self, server: ServerId) {
        self.host(server).is_gone = false;
        self.host(server).start_at = self.now;
        self.mend(Node::Server(server));
    }

    /// Restarts every device that still exists. Those that are offline stay so.
    pub fn mend_devices(&mut self) {
        for device in 0..self.handhelds.len() {
            self.handhelds[device].start_at = self.now;
            self.mend(Node::Device(device));
        }
    }

    pub fn clear_weather(&mut self) {
        self.handhelds.iter_mut().for_each(|handheld| handheld.confined_to = None);
        self.links.weather = Weather::default();
    }

    pub fn take_offline(&mut self, device: usize, until: Duration) {
        self.handhelds[device].offline_until = until;
        self.sever_wires(Node::Device(device));
    }

    /// Blocks a server's log, as a frozen disk does, while its other parts go on.
    pub fn block_log(&mut self, server: ServerId, until: Duration) {
        self.host(server).threads.hold_up(seamline_server::Part::Log, until);
    }

    pub fn block_store(&mut self, server: ServerId, until: Duration) {
        self.host(server).threads.hold_up(seamline_server::Part::Store, until);
    }

    pub fn cut_server_power(&mut self, server: ServerId, down_time: Duration) {
        self.sever_wires(Node::Server(server));
        self.stop_server(server, down_time);
        let is_harmed = self.hosts[&server].volumes.lose_power(&mut self.dice);
        self.coverage.add("server: lost or tore unsynced log records", u64::from(is_harmed));
    }

    pub fn cut_device_power(&mut self, device: usize, down_time: Duration) {
        self.sever_wires(Node::Device(device));
        self.stop_device(device, down_time);
        let is_harmed = self.handhelds[device].memory.lose_power(&mut self.dice);
        self.coverage.add("device: lost unsynced writes", u64::from(is_harmed));
    }

    pub fn wipe_device(&mut self, device: usize, down_time: Duration) {
        self.cut_device_power(device, down_time);
        self.handhelds[device].memory.wipe();
        // A real one would have lost its key too, so no recovery could end without the flag.
        self.oracle.excuse_losses_of(&self.handhelds[device].memory.writers);
    }

    /// Springs an ambush, if one is set. Often the other servers lose power too, and with it what they have not synced.
    pub(super) fn after_receipt(&mut self, server: ServerId, device: usize) {
        if !(self.has_faults && self.is_ambush_set && self.claim_casualty(server)) {
            return;
        }
        tracing::warn!(%server, device, "ambush");
        self.coverage.note("fault: server and device destroyed at a receipt");
        self.is_ambush_set = false;
        let down_time = self.dice.millis(1..=2000);
        if self.dice.percent(50) {
            self.harm_server(Fault::Blackout, server, down_time);
        }
        self.replace_disk(server, Volumes::default(), down_time);
        self.harm_device(Fault::DeviceWiped, device, down_time);
    }

    fn mend(&mut self, node: Node) {
        let now = self.now;
        self.machine(node).recover(now);
        if let Node::Server(server) = node {
            self.host(server).threads.end_stalls();
        }
        self.agenda.schedule(now, Happening::Start(node));
        self.wake(node, now);
    }

    fn harm_network(
        &mut self,
        fault: Fault,
        server: ServerId,
        device: usize,
        time: Duration,
    ) -> Option<&'static str> {
        let (servers, until) = (self.dice.shuffled(self.servers()), self.now + time);
        let (side, rest) = servers.split_at(self.dice.within(1..servers.len().max(2)));
        Some(match fault {
            Fault::Weather => {
                self.links.weather = Weather::draw(until + time, &mut self.dice);
                "fault: messages lost, repeated and late"
            }
            Fault::Partition => {
                if self.dice.percent(50) {
                    self.links.rejoin();
                }
                self.links.divide(side, rest, false, until);
                "fault: partition"
            }
            Fault::OneWayPartition => {
                self.links.divide(side, rest, true, until);
                "fault: one-way partition"
            }
            Fault::CutLink => {
                self.links.divide(&[server], &side[..1], self.dice.percent(30), until + time);
                "fault: one link cut"
            }
            Fault::Offline => {
                self.take_offline(device, until + time);
                "fault: device offline"
            }
            Fault::Chase => {
                self.handhelds[device].chased_until = until;
                self.reset_wires(device);
                "fault: device chased from host to host"
            }
            Fault::Eclipse(eclipse) => self.eclipse(eclipse, server),
            Fault::Siege(siege) => self.besiege(siege, server, device),
            Fault::FrayedWire => {
                self.fray_wires(device, time);
                "fault: connection stalled, reset or silent"
            }
            _ => return None,
        })
    }

    fn harm_machine(&mut self, fault: Fault, node: Node, time: Duration) -> Option<&'static str> {
        let (now, mut dice) = (self.now, self.dice.fork());
        let machine = self.machine(node);
        Some(match fault {
            Fault::Pause => {
                machine.paused_until = now + time;
                machine.crowded_until = now + 4 * time;
                "fault: process paused"
            }
            Fault::Clock => {
                machine.clock.disturb(now, &mut dice);
                self.wake(node, now);
                "fault: clock leapt or drifted"
            }
            Fault::SlowLink => {
                let (round_trip, lost_percent) = (dice.millis(50..=900), dice.one_of([0, 2, 10]));
                machine.slow_link = SlowLink { until: now + time, round_trip, lost_percent };
                "fault: slow, lossy link"
            }
            Fault::SlowDisk => {
                machine.slow_until = now + time;
                "fault: slow disk"
            }
            Fault::FullDisk => {
                machine.full_until = now + time;
                "fault: full disk"
            }
            _ => return None,
        })
    }

    fn harm_server(&mut self, fault: Fault, server: ServerId, time: Duration) -> Option<&'static str> {
        Some(match fault {
            Fault::ServerKilled => {
                self.stop_server(server, time);
                "fault: server killed"
            }
            Fault::ServerPowerCut => {
                self.cut_server_power(server, time);
                "fault: server lost power"
            }
            Fault::Blackout => {
                for server in self.servers() {
                    let down_time = self.dice.up_to(time);
                    self.cut_server_power(server, down_time);
                }
                "fault: all servers lost power"
            }
            Fault::ServerWiped if self.claim_casualty(server) => {
                self.replace_disk(server, Volumes::default(), time / 4);
                "fault: server wiped"
            }
            Fault::ServerRolledBack if self.hosts[&server].backup.is_none() || self.dice.percent(30) => {
                self.back_up(server);
                return None;
            }
            Fault::ServerRolledBack => return self.roll_back(server, time / 4),
            Fault::Amnesia => return self.plot_amnesia(),
            Fault::Succession => return self.plot_succession(),
            Fault::FlippedBit if self.claim_casualty(server) => {
                let host = self.hosts.get_mut(&server)?;
                self.dice
                    .one_of([&host.volumes.lanes, &host.volumes.seams])
                    .borrow_mut()
                    .flip_bit(&mut self.dice);
                host.has_hidden_damage = true;
                if self.dice.percent(50) {
                    self.stop_server(server, time / 4);
                }
                "fault: bit flipped in a log"
            }
            Fault::StateSetAside if self.claim_casualty(server) => {
                self.stop_server(server, time / 4);
                self.host(server).volumes.state = Rc::default();
                "fault: damaged state set aside"
            }
            Fault::Ambush => {
                self.is_ambush_set = true;
                return None;
            }
            _ => return None,
        })
    }

    fn harm_device(&mut self, fault: Fault, device: usize, time: Duration) -> Option<&'static str> {
        Some(match fault {
            Fault::DeviceKilled => {
                self.stop_device(device, time / 4);
                "fault: device killed"
            }
            Fault::DevicePowerCut => {
                self.cut_device_power(device, time / 4);
                "fault: device lost power"
            }
            Fault::DeviceWiped => {
                self.wipe_device(device, time);
                "fault: device wiped"
            }
            Fault::DeviceRestored => return self.restore(device, time / 4),
            Fault::DeviceCopied if self.may_copy(device) => {
                self.copy_device(device);
                "fault: device copied"
            }
            Fault::DeviceSalvaged => {
                self.cut_device_power(device, time / 4);
                self.handhelds[device].memory.salvage();
                "fault: device salvaged"
            }
            Fault::DeviceGone if self.handhelds.iter().filter(|handheld| !handheld.is_gone).count() > 2 => {
                self.cut_device_power(device, time);
                self.handhelds[device].is_gone = true;
                "fault: device gone for good"
            }
            _ => return None,
        })
    }

    /// A copy of a running server's disk.
    pub fn snapshot(&mut self, server: ServerId) -> Volumes {
        let copy = self.hosts[&server].volumes.copy();
        copy.lose_power(&mut self.dice);
        copy
    }

    pub(super) fn back_up(&mut self, server: ServerId) {
        self.host(server).backup = Some(self.snapshot(server));
    }

    /// Wipes a server, whose old disk is kept, and a device. Returns whether that was allowed.
    pub fn mislay_disks(&mut self, server: ServerId, device: usize) -> bool {
        self.back_up(server);
        let is_wiped = self.harm_server(Fault::ServerWiped, server, Duration::ZERO).is_some();
        is_wiped && self.harm_device(Fault::DeviceWiped, device, Duration::ZERO).is_some()
    }

    pub fn restore_disk(&mut self, server: ServerId, down_time: Duration) {
        if self.roll_back(server, down_time).is_some() {
            self.coverage.note("fault: a mislaid disk came back");
        }
    }

    pub(super) fn roll_back(&mut self, server: ServerId, down_time: Duration) -> Option<&'static str> {
        let backup = self.hosts[&server].backup.as_ref()?.copy();
        self.claim_casualty(server).then(|| self.replace_disk(server, backup, down_time))?;
        Some("fault: server rolled back")
    }

    /// A server keeps only a few connections of one device.
    fn may_copy(&self, device: usize) -> bool {
        let handheld = &self.handhelds[device];
        handheld.tenure != seamline_device::Tenure::Lasting
            && handheld.run.as_ref().is_some_and(|run| run.has_saved_all())
            && self.handhelds.iter().filter(|other| other.identity == handheld.identity).count() < 3
    }

    /// Either backs a database up, or restores it.
    fn restore(&mut self, device: usize, down_time: Duration) -> Option<&'static str> {
        if self.handhelds[device].memory.has_backup() && self.dice.percent(60) {
            return self.restore_device(device, down_time).then_some("fault: device restored");
        }
        self.back_up_device(device);
        None
    }

    /// A backup is taken only while no sale awaits its confirmation: a copy cannot tell such a sale from one that
    /// was confirmed, which is a documented limit.
    pub fn back_up_device(&mut self, device: usize) {
        let handheld = &mut self.handhelds[device];
        let has_begun = handheld.status(self.now).is_some_and(|it| it.waiting_for != Some(WaitingFor::Disk));
        if has_begun && handheld.run.as_ref().is_some_and(|run| run.has_saved_all()) {
            handheld.memory.back_up();
        }
    }

    /// Returns whether the device had a backup to go back to.
    pub fn restore_device(&mut self, device: usize, down_time: Duration) -> bool {
        let has_backup = self.handhelds[device].memory.has_backup();
        if has_backup {
            self.cut_device_power(device, down_time);
            self.handhelds[device].memory.restore();
        }
        has_backup
    }

    /// Unlike a fault, it does not wait for the last casualty to be whole.
    pub fn replace_disk(&mut self, server: ServerId, volumes: Volumes, down_time: Duration) {
        self.cut_server_power(server, down_time);
        self.host(server).volumes = volumes;
    }

    /// Whether this server may lose data now. If so, no other may until it is whole again.
    pub fn claim_casualty(&mut self, server: ServerId) -> bool {
        let is_free = self.casualty.is_none_or(|last| last == server || self.hosts[&last].is_whole(self.now));
        let may = is_free && self.hosts.len() > 1;
        self.casualty = if may { Some(server) } else { self.casualty };
        self.host(server).has_been_casualty |= may;
        may
    }
}
