//! When a device acts, and how. The load is an open loop: nothing here waits for an answer.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::{Device, DeviceIndex, Job, World};
use crate::random::{Stream, seeded};

/// A kind of action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "most are the words of the workload's mix")]
pub enum Kind {
    Sale,
    Refund,
    Upgrade,
    Scan,
    Note,
    /// An addition to the site's counters.
    Count,
    /// A request in the flash sale with this index.
    Flash(u16),
    /// A sale that a till of the backlog made before the clock started.
    Backlog,
}

/// One device's actions in order of time, each with its time in seconds.
pub struct Schedule {
    random: ChaCha8Rng,
    arrivals: Vec<Arrivals>,
}

/// A Poisson process: customers who come independently of each other.
struct Arrivals {
    next_s: f64,
    until_s: f64,
    per_s: f64,
    kinds: Vec<(Kind, f64)>,
}

impl Schedule {
    /// A device's ordinary trade, and its even share of each flash sale that it takes part in.
    pub fn new(world: &World, index: DeviceIndex) -> Self {
        let (workload, device) = (&world.workload, &world.fleet[index]);
        let random = seeded(workload.seed, Stream::Schedule, index.0 as usize);
        let mut schedule = Self { random, arrivals: Vec::new() };
        let mix = workload.traffic.mix;
        let kinds = if device.is_till() {
            vec![
                (Kind::Sale, mix.sale),
                (Kind::Refund, mix.refund),
                (Kind::Upgrade, mix.upgrade),
                (Kind::Note, mix.note),
                (Kind::Count, mix.count),
            ]
        } else {
            vec![(Kind::Scan, mix.scan)]
        };
        schedule.add(Arrivals {
            next_s: 0.0,
            until_s: workload.duration_s,
            per_s: device.actions_per_s,
            kinds,
        });
        for ((number, flash), sites) in (0..).zip(&workload.flashes).zip(&world.flash_sites) {
            let takes_part = |seller: &&Device| match seller.job {
                Job::Till { .. } => flash.gateways == 0 && sites.contains(&seller.site),
                Job::Gateway { flash, .. } => flash == usize::from(number),
                _ => false,
            };
            if takes_part(&device) {
                let sellers = world.fleet.devices.iter().filter(takes_part);
                schedule.add(Arrivals {
                    next_s: flash.at_s,
                    until_s: workload.duration_s.min(flash.at_s + flash.for_s),
                    per_s: flash.requests_per_s / sellers.count() as f64,
                    kinds: vec![(Kind::Flash(number), 1.0)],
                });
            }
        }
        schedule
    }

    fn add(&mut self, mut arrivals: Arrivals) {
        if arrivals.per_s > 0.0 {
            arrivals.advance(&mut self.random);
            self.arrivals.push(arrivals);
        }
    }
}

impl Arrivals {
    fn advance(&mut self, random: &mut impl Rng) {
        self.next_s -= (1.0 - random.random::<f64>()).ln() / self.per_s;
    }
}

impl Iterator for Schedule {
    type Item = (f64, Kind);

    fn next(&mut self) -> Option<Self::Item> {
        let running = self.arrivals.iter_mut().filter(|arrivals| arrivals.next_s < arrivals.until_s);
        let first = running.min_by(|one, other| one.next_s.total_cmp(&other.next_s))?;
        let &(kind, _) = first.kinds.choose_weighted(&mut self.random, |(_, weight)| *weight).ok()?;
        let at_s = first.next_s;
        first.advance(&mut self.random);
        Some((at_s, kind))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    #[test]
    fn the_fleet_as_a_whole_keeps_the_workloads_rates_and_mix() {
        let mut workload = example("flash");
        (workload.catalog.items, workload.fleet.devices) = (100, 300);
        let world = World::new(workload, 1).unwrap();
        let devices = world.fleet.devices_where(Device::is_handheld);
        let actions: Vec<_> = devices.iter().flat_map(|&device| Schedule::new(&world, device)).collect();
        let is_near = |kind, expected: f64| {
            (actions.iter().filter(|action| action.1 == kind).count() as f64 / expected - 1.0).abs() < 0.03
        };
        assert!(is_near(Kind::Sale, 2500.0 * 90.0 * 0.75));
        assert!(is_near(Kind::Scan, 2500.0 * 90.0 * 0.14));
        assert!(is_near(Kind::Flash(0), 500_000.0));
        assert!(actions.iter().all(|&(at_s, kind)| kind != Kind::Flash(0) || (30.0..40.0).contains(&at_s)));
        assert!(Schedule::new(&world, devices[100]).map(|(at_s, _)| at_s).is_sorted());
    }
}
