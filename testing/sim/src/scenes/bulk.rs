//! Live work beside bulk, on machines that take time over their work. These scenes judge waits, in simulated time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_device::{Error, Replica};

use super::leads::gather;
use super::{machine, ms, one_site, stage};
use crate::machine::DeviceStorage;
use crate::plan::scope;
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const GATE_COUNT: usize = 6;
const STEP: Duration = ms(5);
/// So each of 20 tills sells twice a second.
const STEPS_PER_SALE: usize = 5;

/// Who is at a site. Its tills make live sales, its gates watch for them, and its crowd makes bulk.
#[derive(Clone, Copy)]
struct Cast {
    tills: usize,
    crowd: usize,
    /// Each server takes this many times as long as a fast machine.
    slowness: [u32; 3],
    /// Whether the scene waits for the lead and all devices to be at the first host before it begins.
    is_gathered: bool,
}

const RETURNING: Cast = Cast { tills: 20, crowd: 150, slowness: [1; 3], is_gathered: true };
const OVERLOADED: Cast = Cast { tills: 20, crowd: 400, slowness: [6; 3], is_gathered: true };

/// A site with three servers, live tills and gates, and a crowd of other devices.
struct Site {
    world: World,
    tills: usize,
    gates: Range<usize>,
    crowd: Range<usize>,
    steps: usize,
    sales: usize,
    /// The live sales that some gate has yet to show, with when they were made.
    unseen: VecDeque<(String, Duration)>,
    longest_wait: Duration,
}

impl Site {
    fn open(Cast { tills, crowd, slowness, is_gathered }: Cast) -> Verdict<Self> {
        let gates = tills..tills + GATE_COUNT;
        let crowd = gates.end..gates.end + crowd;
        let mut world = stage(one_site(3, crowd.end), 0)?;
        for gate in gates.clone() {
            let watch = |replica: &mut Replica<DeviceStorage>| {
                let list = Shape::new(scope("north"), "gate/");
                replica.add_query(vec![list.clone()]);
                replica.watch(list, Duration::ZERO)
            };
            world.with_app(gate, |app| Ok(watch(&mut app.run.replica)))?.expect("a gate may watch its list");
        }
        if is_gathered {
            gather(&mut world)?;
        }
        world.run_for(ms(3000))?;
        (1..).zip(slowness).for_each(|(id, slowness)| machine(&mut world, ServerId(id)).slowness = slowness);
        Ok(Self {
            world,
            tills,
            gates,
            crowd,
            steps: 0,
            sales: 0,
            unseen: VecDeque::new(),
            longest_wait: Duration::ZERO,
        })
    }

    /// Commits a group with as many rows as a sale, and returns the key of the one that is under `prefix`.
    fn sell(&mut self, device: usize, prefix: &str) -> Verdict<String> {
        self.sales += 1;
        let key = format!("{prefix}/{}/", self.sales);
        self.world.with_app(device, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
                tx.put_greatest(scope("north"), &key, vec![7; 100])?;
                (0..6).try_for_each(|row| {
                    tx.put_greatest(scope("north"), &format!("{device}/{row}"), vec![7; 30])
                })
            });
            outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })?;
        Ok(key)
    }

    /// Cuts the crowd off for a moment, in which each device makes so many sales.
    fn make_backlog(&mut self, sales: usize, prefix: &str) -> Verdict {
        for device in self.crowd.clone() {
            self.world.take_offline(device, self.world.now + ms(100));
            (0..sales).try_for_each(|_| self.sell(device, prefix).map(drop))?;
        }
        Ok(())
    }

    /// Leaves each of the crowd a way to only one host, and waits until it is there.
    fn confine_crowd(&mut self, host: impl Fn(usize) -> ServerId) -> Verdict {
        for device in self.crowd.clone() {
            self.world.handhelds[device].confined_to = Some(host(device));
            self.world.take_offline(device, self.world.now);
        }
        self.world.run_for(ms(3000))?;
        self.drain_within(ms(5000))
    }

    /// Lets a moment pass, in which a till may make a live sale.
    fn step(&mut self) -> Verdict {
        self.steps += 1;
        if self.steps.is_multiple_of(STEPS_PER_SALE) {
            let key = self.sell(self.steps / STEPS_PER_SALE % self.tills, "gate")?;
            self.unseen.push_back((key, self.world.now));
        }
        self.world.run_for(STEP)?;
        while let Some((key, sold_at)) = self.unseen.front() {
            self.longest_wait = self.longest_wait.max(self.world.now - *sold_at);
            let is_shown = |gate: usize| {
                let handheld = &self.world.handhelds[gate];
                let view = handheld.run.as_ref().expect("the gate is running").replica.view();
                handheld.machine.paused_until == FOR_GOOD
                    || view.entry(scope("north"), key).is_ok_and(|entry| entry.is_some())
            };
            if !self.gates.clone().all(is_shown) {
                break;
            }
            self.unseen.pop_front();
        }
        Ok(())
    }

    /// Trades until the whole crowd is served and has its receipts, which must take no longer than `limit`.
    fn drain_within(&mut self, limit: Duration) -> Verdict {
        let deadline = self.world.now + limit;
        for device in self.crowd.clone() {
            let is_done = |world: &World| {
                let status = world.handhelds[device].status(world.now);
                status.is_some_and(|status| status.server.is_some() && status.unreceived_groups == 0)
            };
            while !is_done(&self.world) {
                Rule::Progress
                    .require(self.world.now < deadline, || format!("the bulk takes over {limit:?}"))?;
                self.step()?;
            }
        }
        Ok(())
    }

    fn require_waits_within(&self, limit: Duration) -> Verdict {
        Rule::LiveFirst.require(self.longest_wait <= limit, || {
            format!(
                "a live sale took {:?} to reach the gates, and {limit:?} was the limit",
                self.longest_wait
            )
        })
    }
}

fn return_with_backlog(cast: Cast, drain_max: Duration, wait_max: Duration) -> Verdict {
    let mut site = Site::open(cast)?;
    site.make_backlog(240, "order")?;
    site.drain_within(drain_max)?;
    site.require_waits_within(wait_max)
}

/// The gates store a third as fast as the servers merge. One more has stopped, and must hold nothing up.
fn return_to_slow_gates(cast: Cast) -> Verdict {
    let mut site = Site::open(cast)?;
    site.gates.clone().for_each(|gate| site.world.handhelds[gate].machine.slowness = 14);
    site.world.handhelds[site.gates.start].machine.paused_until = FOR_GOOD;
    site.make_backlog(300, "gate")?;
    site.drain_within(ms(15_000))?;
    (0..1000).try_for_each(|_| site.step())?;
    site.require_waits_within(ms(3500))
}

/// Nobody has a backlog at first. For three seconds the crowd just sells twice as fast as the servers can merge.
fn overload(cast: Cast, wait_max: Duration) -> Verdict {
    overload_site(Site::open(cast)?, wait_max)
}

fn overload_site(mut site: Site, wait_max: Duration) -> Verdict {
    // A device that has left its server and come back has a reason to show for it.
    let server = |world: &World, device: usize| {
        world.handhelds[device].status(world.now).map(|status| (status.server, status.last_error))
    };
    let servers = |site: &Site| site.crowd.clone().map(|it| server(&site.world, it)).collect::<Vec<_>>();
    let servers_before = servers(&site);
    for device in site.crowd.clone().cycle().take(30_000) {
        site.sell(device, "order")?;
        if device.is_multiple_of(50) {
            site.step()?;
        }
    }
    let recovery = site.drain_within(ms(5000));
    site.require_waits_within(wait_max).and(recovery)?;
    Rule::LiveFirst
        .require(servers(&site) == servers_before, || "devices left a server for being busy".into())
}

/// The backlog takes as long as the machine needs for it, and a live sale takes no longer on a slow one.
#[cfg_attr(test, test)]
pub(crate) fn live_sales_pass_a_returning_site_on_any_machine() -> Verdict {
    return_with_backlog(RETURNING, ms(2500), ms(150))?;
    return_with_backlog(Cast { slowness: [4; 3], ..RETURNING }, ms(7000), ms(150))
}

#[cfg_attr(test, test)]
pub(crate) fn a_backlog_goes_no_faster_than_its_gates() -> Verdict {
    return_to_slow_gates(RETURNING)
}

/// They cannot keep up even with the lowest credit, at which the backlog would take far longer.
#[cfg_attr(test, test)]
pub(crate) fn a_few_very_slow_gates_hold_a_backlog_up_only_for_a_moment() -> Verdict {
    let mut site = Site::open(RETURNING)?;
    site.gates.clone().take(2).for_each(|gate| site.world.handhelds[gate].machine.slowness = 70);
    site.make_backlog(240, "gate")?;
    site.drain_within(ms(5000))
}

#[cfg_attr(test, test)]
pub(crate) fn an_overloaded_region_keeps_its_devices_and_recovers() -> Verdict {
    overload(OVERLOADED, ms(500))
}

/// The backlog can reach only a fast follower. The slow lead has to merge it all the same.
#[cfg_attr(test, test)]
pub(crate) fn a_backlog_goes_no_faster_than_its_slowest_host() -> Verdict {
    let mut site = Site::open(Cast { slowness: [6, 1, 1], ..RETURNING })?;
    site.confine_crowd(|_| ServerId(2))?;
    for device in site.crowd.clone() {
        (0..120).try_for_each(|_| site.sell(device, "order").map(drop))?;
    }
    site.drain_within(ms(10_000))?;
    (0..400).try_for_each(|_| site.step())?;
    site.require_waits_within(ms(250))
}

/// Their own next sales are then live, and the rights that they hand back are free.
#[cfg_attr(test, test)]
pub(crate) fn most_tills_are_done_long_before_the_last() -> Verdict {
    let mut site = Site::open(Cast { slowness: [4; 3], ..RETURNING })?;
    site.make_backlog(240, "order")?;
    let left = |site: &Site| {
        let statuses = site.crowd.clone().filter_map(|it| site.world.handhelds[it].status(site.world.now));
        statuses.map(|status| status.unreceived_groups).filter(|&groups| groups > 0).collect::<Vec<_>>()
    };
    let groups: u64 = left(&site).iter().sum();
    while left(&site).iter().sum::<u64>() > groups / 3 {
        Rule::Progress.require(site.steps < 2000, || "the backlog does not drain".into())?;
        site.step()?;
    }
    let tills = left(&site).len();
    Rule::LiveFirst.require(tills <= site.crowd.len() / 2, || format!("{tills} tills share the last third"))
}

#[test]
fn live_sales_pass_a_returning_site_with_one_slow_host() -> Verdict {
    return_with_backlog(Cast { slowness: [1, 1, 4], ..RETURNING }, ms(70_000), ms(5000))
}

#[test]
fn a_region_overloaded_by_a_larger_crowd_recovers() -> Verdict {
    overload(Cast { tills: 6, crowd: 600, ..OVERLOADED }, ms(2000))
}

#[test]
fn live_sales_pass_an_ungathered_site_on_fast_machines() -> Verdict {
    return_with_backlog(Cast { is_gathered: false, ..RETURNING }, ms(2500), ms(150))
}

#[test]
fn live_sales_pass_an_ungathered_site_on_slow_machines() -> Verdict {
    return_with_backlog(Cast { slowness: [4; 3], is_gathered: false, ..RETURNING }, ms(7000), ms(150))
}

#[test]
fn live_sales_pass_an_ungathered_site_with_one_slow_host() -> Verdict {
    return_with_backlog(Cast { slowness: [1, 1, 4], is_gathered: false, ..RETURNING }, ms(70_000), ms(5000))
}

#[test]
fn an_ungathered_backlog_goes_no_faster_than_its_gates() -> Verdict {
    return_to_slow_gates(Cast { is_gathered: false, ..RETURNING })
}

#[test]
fn an_ungathered_region_recovers_from_overload() -> Verdict {
    overload(Cast { is_gathered: false, ..OVERLOADED }, ms(500))
}

#[test]
fn an_ungathered_region_recovers_from_a_larger_crowd() -> Verdict {
    overload(Cast { tills: 6, crowd: 600, is_gathered: false, ..OVERLOADED }, ms(2000))
}

/// Each host then lets in a third of the overload, and merges all of it.
#[test]
fn a_region_recovers_from_a_larger_crowd_that_cannot_gather() -> Verdict {
    let mut site = Site::open(Cast { tills: 6, crowd: 600, ..OVERLOADED })?;
    site.confine_crowd(|device| ServerId(1 + device as u16 % 3))?;
    overload_site(site, ms(2000))
}
