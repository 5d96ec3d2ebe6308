//! Asks the servers what is stranded with the devices that a fault has cut off.
//!
//! A device cannot say: a grant may have been on its way to it, and what it handed back may not have arrived.

use std::collections::BTreeSet;

use futures::future::join_all;

use super::Host;
use crate::device::DeviceHandle;
use crate::timings::Stranded;
use crate::workload::Cause;
use crate::world::{DeviceIndex, Job, Node};

/// By then the claims that the devices had made have all been decided.
const DELAY_S: f64 = 3.0;
/// Few enough that the reads do not hold up a server's trade.
const DEVICES_PER_REQUEST: usize = 32;

impl Host {
    /// Asks about a fault's tills, if this host has the office that is to. What it can't find out is left out.
    pub(super) async fn find_stranded(&self, index: usize, targets: Vec<Node>) -> Vec<Stranded> {
        let (world, clock) = (&self.venue.world, &self.venue.clock);
        let fault = &world.workload.faults[index];
        let until_s = fault.until_s(world.workload.duration_s).min(world.workload.duration_s);
        clock.reach((fault.at_s + DELAY_S).min((fault.at_s + until_s) / 2.0)).await;

        let tills = world.fleet.devices_where(|device| device.is_till());
        let targets = BTreeSet::from_iter(targets);
        let asking = world.fleet.site_indices().filter_map(|site| {
            let job = Job::Office { server: *world.fleet[site].hosts.last()? };
            let office = self.devices_where(move |device| device.site == site && device.job == job).next()?;
            let is_struck = |till: &&DeviceIndex| targets.contains(&Node::Device(**till));
            let struck = tills.iter().filter(is_struck).filter(|&&till| world.fleet[till].site == site);
            Some(self.ask_about(office, struck.copied().collect(), Cause::Fault(index), until_s))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }

    async fn ask_about(
        &self,
        office: &DeviceHandle,
        tills: Vec<DeviceIndex>,
        cause: Cause,
        until_s: f64,
    ) -> Vec<Stranded> {
        let (world, mut found) = (&self.venue.world, Vec::new());
        for tills in tills.chunks(DEVICES_PER_REQUEST) {
            let names: Vec<_> = tills.iter().map(|&till| world.fleet[till].name.as_str()).collect();
            let answer = office.held_by(&names, &world.catalog).await;
            // Once a device is back, the answer is no longer about its absence.
            let Some(holders) = answer.ok().filter(|_| self.venue.clock.now_s() < until_s) else { break };
            for (&device, holders) in tills.iter().zip(holders) {
                found.push(Stranded { device, cause, holders });
            }
        }
        found
    }
}
