//! Starts the traffic, and brings each fault about at its time.
//!
//! Every host works through the same list of cues. It harms its own processes, and tells its own proxy about
//! every target, wherever that runs.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};

use super::Host;
use crate::device::{DeviceHandle, Order};
use crate::machine::Blow;
use crate::workload::{Cause, Harm, Target, Workload};
use crate::world::{Device, Node, ServerIndex, ServerLoad};

/// Time for all hosts to learn when traffic starts, and for the set-up's last ripples to die down.
const LEAD_IN_S: f64 = 3.0;

/// Cues of the same moment are taken in this order, so a fault may follow straight on from another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cue {
    Heal(Cause),
    /// Chooses the targets, and copies their disks for a rollback.
    Aim(usize),
    Brace(usize),
    Strike(usize),
    /// Ends a fault that begins at the same moment.
    HealAtOnce(Cause),
}

impl Host {
    /// Runs until traffic stops and the faults that end have ended. Notes each fault's targets, what was
    /// stranded with them, and how soon the servers were level after each split.
    pub(super) async fn direct(&mut self, earliest_start_unix_s: f64) -> Result<()> {
        let (world, clock) = (&self.venue.world, &self.venue.clock);
        let cues = cues(&world.workload);
        let early_s = cues.first().map_or(0.0, |&(at_s, _)| (-at_s).max(0.0));
        let ready_unix_s = earliest_start_unix_s.max(clock.unix_s() + LEAD_IN_S + early_s);
        clock.set_start(self.board.exchange("ready", &ready_unix_s).await?.into_iter().fold(0.0, f64::max));
        self.venue.say(format_args!("set up in {:.0} s", self.timings.setup_s));

        let traffic = async {
            clock.reach(-1.0).await;
            for device in self.devices_where(Device::is_trading) {
                device.order(Order::BeginTraffic).await;
            }
            clock.reach(world.workload.duration_s).await;
            for device in self.devices_where(Device::is_trading) {
                device.order(Order::EndTraffic).await;
            }
            Ok(())
        };
        let (cut_off, absences) = mpsc::unbounded();
        let finding = absences.map(|(index, nodes)| self.find_stranded(index, nodes));
        let finding = finding.buffer_unordered(world.workload.faults.len().max(1)).concat().map(Ok);
        let levelling = self.time_levelling().map(Ok);
        let (targets, stranded, levelling_s, (), ()) =
            tokio::try_join!(self.follow(cues, cut_off), finding, levelling, traffic, self.keep_tally())?;
        self.timings.targets = targets;
        self.timings.stranded = stranded;
        self.timings.levelling_s = levelling_s;
        Ok(())
    }

    /// Adds up all hosts' movements of stock, in each second of traffic.
    async fn keep_tally(&self) -> Result<()> {
        let venue = &self.venue;
        for second in 0..venue.world.workload.duration_s as u32 {
            venue.clock.reach(second.into()).await;
            let round = self.board.exchange(&format!("tally-{second}"), &venue.tally.share()).await?;
            venue.tally.add_round(&round, second.into(), &venue.world.catalog);
        }
        Ok(())
    }

    /// Each fault that cuts devices off is sent to `cut_off`, once.
    async fn follow(
        &self,
        cues: Vec<(f64, Cue)>,
        cut_off: mpsc::UnboundedSender<(usize, Vec<Node>)>,
    ) -> Result<Vec<Vec<Node>>> {
        let (venue, world) = (&self.venue, &self.venue.world);
        let faults = &world.workload.faults;
        let mut targets = BTreeMap::<usize, Vec<Node>>::new();
        let mut aimed_us = BTreeMap::new();
        for (at_s, cue) in cues {
            venue.clock.reach(at_s).await;
            match cue {
                Cue::Aim(index) => {
                    let nodes = world.aim(index, &targets, &self.server_loads(index).await?);
                    aimed_us.insert(index, venue.clock.unix_us());
                    if let Harm::Rollback { .. } = faults[index].harm {
                        self.deal(&nodes, Blow::CopyDisk(Cause::Fault(index))).await;
                    }
                    targets.insert(index, nodes);
                }
                Cue::Brace(index) => {
                    for device in targets[&index].iter().filter_map(|&node| self.own_device(node)) {
                        device.order(Order::Brace(Cause::Fault(index))).await;
                    }
                }
                Cue::Strike(index) => {
                    let (cause, harm, nodes) = (Cause::Fault(index), faults[index].harm, &targets[&index]);
                    venue.network.impair(cause, harm, nodes.iter().copied());
                    if faults[index].for_s.is_none() && harm.cuts_off() {
                        self.away.send_modify(|away| away.extend(nodes));
                    }
                    self.record_for_servers(nodes, harm, aimed_us[&index], false);
                    self.deal(nodes, Blow::Strike(cause, harm)).await;
                    if faults[index].braced_at_s().is_some() {
                        cut_off.unbounded_send((index, nodes.clone()))?;
                    }
                    venue.say(format_args!("{harm} {}", world.describe(nodes)));
                }
                Cue::Heal(cause @ Cause::Fault(index)) | Cue::HealAtOnce(cause @ Cause::Fault(index)) => {
                    let (harm, nodes) = (faults[index].harm, &targets[&index]);
                    venue.network.heal(cause);
                    self.record_for_servers(nodes, harm, aimed_us[&index], true);
                    self.deal(nodes, Blow::Heal(cause)).await;
                    venue.say(format_args!("end of {harm} {}", world.describe(nodes)));
                }
                Cue::Heal(Cause::Backlog) | Cue::HealAtOnce(Cause::Backlog) => {
                    venue.network.heal(Cause::Backlog);
                    self.deal(&world.backlog_nodes(), Blow::Heal(Cause::Backlog)).await;
                    venue.say("the backlog returns");
                }
            }
        }
        Ok(targets.into_values().collect())
    }

    /// How busy all hosts' servers are, if a fault's target depends on it.
    async fn server_loads(&self, index: usize) -> Result<BTreeMap<ServerIndex, ServerLoad>> {
        if !matches!(self.plan.workload.faults[index].target, Target::BusiestServer | Target::SeamLeader) {
            return Ok(BTreeMap::new());
        }
        let own: Vec<_> =
            self.servers.iter().filter_map(|server| Some((server.index, server.load()?))).collect();
        Ok(self.board.exchange(&format!("load-{index}"), &own).await?.into_iter().flatten().collect())
    }

    async fn deal(&self, nodes: &[Node], blow: Blow) {
        for server in self.servers.iter().filter(|server| nodes.contains(&Node::Server(server.index))) {
            server.deal(blow).await;
        }
        for device in nodes.iter().filter_map(|&node| self.own_device(node)) {
            device.order(Order::Suffer(blow)).await;
        }
    }

    /// A device's task records its faults itself, in order with its traffic.
    fn record_for_servers(&self, nodes: &[Node], harm: Harm, copied_us: i64, is_healed: bool) {
        let own = self.servers.iter().map(|server| Node::Server(server.index));
        for node in own.filter(|node| nodes.contains(node)) {
            self.venue.recorder.fault(node, harm, copied_us, is_healed);
        }
    }

    fn own_device(&self, node: Node) -> Option<&DeviceHandle> {
        let Node::Device(index) = node else { return None };
        self.devices.get(&index)
    }
}

/// Everything that is done to the fleet, in order of time.
fn cues(workload: &Workload) -> Vec<(f64, Cue)> {
    let mut cues = Vec::new();
    for (index, fault) in workload.faults.iter().enumerate() {
        cues.extend([(fault.aimed_at_s(), Cue::Aim(index)), (fault.at_s, Cue::Strike(index))]);
        cues.extend(fault.braced_at_s().map(|at_s| (at_s, Cue::Brace(index))));
        let until_s = fault.until_s(workload.duration_s);
        let heal = if until_s > fault.at_s { Cue::Heal } else { Cue::HealAtOnce };
        cues.extend(until_s.is_finite().then_some((until_s, heal(Cause::Fault(index)))));
    }
    let returns_at_s = workload.backlog.as_ref().map(|backlog| backlog.returns_at_s.min(workload.duration_s));
    cues.extend(returns_at_s.map(|at_s| (at_s, Cue::Heal(Cause::Backlog))));
    cues.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
    cues
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    #[test]
    fn a_fault_is_aimed_then_struck_then_healed_and_a_rollback_is_aimed_early() {
        let mut workload = example("faults");
        (workload.faults[0].for_s, workload.faults[1].for_s, workload.faults[9].for_s) =
            (Some(0.0), None, Some(900.0));
        let cues = cues(&workload);
        let position = |wanted| cues.iter().position(|&(_, cue)| cue == wanted);
        assert!((0..10).all(|index| position(Cue::Aim(index)) < position(Cue::Strike(index))));
        assert!(position(Cue::Aim(4)) < position(Cue::Brace(4)));
        assert!(position(Cue::Strike(0)) < position(Cue::HealAtOnce(Cause::Fault(0))));
        assert_eq!(position(Cue::Heal(Cause::Fault(1))), None);
        assert!(cues.contains(&(105.0, Cue::Aim(7))));
        assert_eq!(cues.last(), Some(&(180.0, Cue::Heal(Cause::Fault(9)))));
    }
}
