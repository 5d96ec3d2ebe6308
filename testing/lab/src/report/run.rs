//! All hosts' timings, put together as one run.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::cluster::ServerTimings;
use crate::plan::Plan;
use crate::timings::{Action, Answer, DeviceTimings, EXTENSION, HostTimings, Spell};
use crate::workload::{Cause, Fault, Harm};
use crate::world::{ActionId, DeviceIndex, Node, World};

/// A device that is back from a fault is excused until its backlog has receipts, but for no longer than this.
const DRAINING_S_MAX: f64 = 30.0;
/// A server fault's window stays open this long after the fault.
const AFTERMATH_S: f64 = 5.0;
/// A server fault that never ends, or a change of a server's clock, excuses slow sales for only this long.
const ADJUSTING_S: f64 = 5.0;
/// A request that is still pending after this long is as good as refused. A refusal is false only if the
/// units were still there this long after it.
pub(super) const GRACE_S: f64 = 5.0;

pub(super) struct Run {
    pub world: World,
    pub hosts: Vec<HostTimings>,
    /// By their indices. A loader's are empty.
    pub devices: Vec<DeviceTimings>,
    pub servers: Vec<ServerTimings>,
}

impl Run {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut paths =
            std::fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
        let hosts = paths.par_iter().map(|path| HostTimings::read(path)).collect::<Result<Vec<_>>>()?;
        let text = &hosts.first().with_context(|| format!("{} has no timings", folder.display()))?.plan;
        ensure!(hosts.iter().all(|host| host.plan == *text), "the records are of different runs");
        let plan: Plan = toml::from_str(text)?;
        ensure!(
            hosts.len() == plan.hosts.len(),
            "the run had {} hosts: merge all their records",
            plan.hosts.len()
        );
        let host_counts = plan.host_counts();
        Ok(Self::new(World::new(plan.workload, host_counts)?, hosts))
    }

    pub fn new(world: World, mut hosts: Vec<HostTimings>) -> Self {
        hosts.sort_by_key(|host| host.host);
        let mut devices: Vec<_> =
            world.fleet.devices_where(|_| true).into_iter().map(DeviceTimings::new).collect();
        for timings in hosts.iter_mut().flat_map(|host| std::mem::take(&mut host.devices)) {
            let index = timings.device.0 as usize;
            devices[index] = timings;
        }
        let mut servers: Vec<_> =
            hosts.iter_mut().flat_map(|host| std::mem::take(&mut host.servers)).collect();
        servers.sort_by_key(|timings| timings.server);
        Self { world, hosts, devices, servers }
    }

    pub fn duration_s(&self) -> f64 {
        self.world.workload.duration_s
    }

    /// Each fault's targets.
    pub fn targets(&self) -> &[Vec<Node>] {
        &self.hosts[0].targets
    }

    pub fn device(&self, index: DeviceIndex) -> &DeviceTimings {
        &self.devices[index.0 as usize]
    }

    /// Every action, those of the backlog included.
    pub fn actions(&self) -> impl Iterator<Item = (ActionId, &Action)> {
        self.devices.iter().flat_map(DeviceTimings::numbered)
    }

    pub fn harm(&self, cause: Cause) -> Harm {
        match cause {
            Cause::Backlog => Harm::Isolate,
            Cause::Fault(index) => self.world.workload.faults[index].harm,
        }
    }

    /// Whether a device was under a harm that passes a test, at any point in a span of time.
    pub fn was_under(&self, device: DeviceIndex, span: Range<f64>, test: impl Fn(Harm) -> bool) -> bool {
        let mut spells = self.device(device).spells.iter();
        spells.any(|spell| test(self.harm(spell.cause)) && overlap(&(spell.from_s..spell.until_s), &span))
    }

    /// Whether a till could be expected to answer: it was not stopped between the tap and its answer.
    pub fn could_answer(&self, till: DeviceIndex, action: &Action) -> bool {
        !self.was_under(till, waiting(action), |harm| harm.kills() || harm == Harm::Pause)
    }

    /// Whether a till could reach a server from the tap until its answer.
    pub fn is_connected(&self, till: DeviceIndex, action: &Action) -> bool {
        !self.was_under(till, waiting(action), Harm::cuts_off)
    }

    /// The times at which a device was under a fault, or draining the backlog of one.
    pub fn excuses(&self, device: DeviceIndex) -> Vec<Range<f64>> {
        self.excuses_for(device, |_| true)
    }

    /// The same, for the harms that pass a test.
    pub fn excuses_for(&self, device: DeviceIndex, test: impl Fn(Harm) -> bool) -> Vec<Range<f64>> {
        let timings = self.device(device);
        let drained_s = |spell: &Spell| {
            let is_backlog = |action: &&Action| {
                action.answered_s <= spell.until_s
                    && matches!(action.answer, Answer::Confirmed | Answer::Pending)
            };
            let receipts = timings.actions.iter().filter(is_backlog).map(|action| action.received_s);
            receipts.fold(spell.until_s, f64::max).min(spell.until_s + DRAINING_S_MAX)
        };
        let spells = timings.spells.iter().filter(|spell| test(self.harm(spell.cause)));
        spells.map(|spell| spell.from_s..drained_s(spell)).collect()
    }

    /// From the start of each server fault until a little after its end.
    pub fn fault_windows(&self) -> Vec<Range<f64>> {
        let on_servers = self.world.workload.faults.iter().filter(|fault| fault.target.is_server());
        on_servers.map(|fault| fault.at_s..fault.until_s(self.duration_s()) + AFTERMATH_S).collect()
    }

    /// The parts of those windows that tap to gate leaves out.
    pub fn excused_windows(&self) -> Vec<Range<f64>> {
        let on_servers = self.world.workload.faults.iter().filter(|fault| fault.target.is_server());
        let excused = |(fault, window): (&Fault, Range<f64>)| {
            let is_lasting = fault.for_s.is_none() || matches!(fault.harm, Harm::Clock { .. });
            if is_lasting { fault.at_s..fault.at_s + ADJUSTING_S } else { window }
        };
        on_servers.zip(self.fault_windows()).map(excused).collect()
    }

    pub fn backlog_returned_s(&self) -> Option<f64> {
        Some(self.world.workload.backlog.as_ref()?.returns_at_s.min(self.duration_s()))
    }

    pub fn since_backlog_returned(&self, at_s: f64) -> Option<f64> {
        Some(at_s - self.backlog_returned_s()?)
    }

    /// When each flash sale ran.
    pub fn flash_spans(&self) -> Vec<Range<f64>> {
        let flashes = self.world.workload.flashes.iter();
        flashes.map(|flash| flash.at_s..(flash.at_s + flash.for_s).min(self.duration_s())).collect()
    }
}

/// From a tap until its reply, or until it is as good as refused.
pub(super) fn waiting(action: &Action) -> Range<f64> {
    action.scheduled_s..action.answered_s.min(action.scheduled_s + GRACE_S)
}

/// Whether any of some spans has a moment in common with another.
pub(super) fn touches(spans: &[Range<f64>], other: &Range<f64>) -> bool {
    spans.iter().any(|span| overlap(span, other))
}

/// Whether two spans have a moment in common. An empty span counts as the moment at which it starts.
pub(super) fn overlap(one: &Range<f64>, other: &Range<f64>) -> bool {
    one.start <= other.end && other.start < one.end
}

impl DeviceTimings {
    pub(super) fn numbered(&self) -> impl Iterator<Item = (ActionId, &Action)> {
        (0..).zip(&self.actions).map(|(number, action)| (ActionId { device: self.device, number }, action))
    }
}
