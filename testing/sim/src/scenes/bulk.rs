//! Live work beside bulk, on machines that take time over their work. These scenes judge waits, in simulated time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use seamline_core::Shape;
use seamline_device::{Error, Replica};

use super::leads::gather;
use super::{ms, one_site, server_of, stage};
use crate::machine::OpenMap;
use crate::plan::scope;
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The devices that make live sales and that watch for them. All the others are the crowd, and make bulk.
const TILLS: Range<usize> = 0..20;
const GATES: Range<usize> = 20..26;
const STEP: Duration = ms(5);
/// So each till sells twice a second.
const STEPS_PER_SALE: usize = 5;

/// A site with three servers, live tills and gates, and a crowd of other devices.
struct Site {
    world: World,
    crowd: Range<usize>,
    steps: usize,
    sales: usize,
    /// The live sales that some gate has yet to show, with when they were made.
    unseen: VecDeque<(String, Duration)>,
    longest_wait: Duration,
}

impl Site {
    /// Its servers take `slowness` times as long as a fast machine.
    fn open(crowd: usize, slowness: u32) -> Verdict<Self> {
        let mut world = stage(one_site(3, GATES.end + crowd), 0)?;
        for gate in GATES {
            let watch = |replica: &mut Replica<OpenMap>| {
                replica.watch(Shape::new(scope("north"), "gate/"), Duration::ZERO).map(drop)
            };
            world.with_app(gate, |app| Ok(watch(&mut app.run.replica)))?.expect("a gate may watch its list");
        }
        gather(&mut world)?;
        world.run_for(ms(3000))?;
        world.hosts.values_mut().for_each(|host| host.machine.slowness = slowness);
        let crowd = GATES.end..GATES.end + crowd;
        Ok(Self { world, crowd, steps: 0, sales: 0, unseen: VecDeque::new(), longest_wait: Duration::ZERO })
    }

    /// Commits a group with as many rows as a sale, and returns the key of the one that is under `prefix`.
    fn sell(&mut self, device: usize, prefix: &str) -> Verdict<String> {
        self.sales += 1;
        let key = format!("{prefix}/{}/", self.sales);
        self.world.with_app(device, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
                tx.put(scope("north"), &key, vec![7; 100])?;
                (0..6).try_for_each(|row| tx.put(scope("north"), &format!("{device}/{row}"), vec![7; 30]))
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

    /// Lets a moment pass, in which a till may make a live sale.
    fn step(&mut self) -> Verdict {
        self.steps += 1;
        if self.steps.is_multiple_of(STEPS_PER_SALE) {
            let key = self.sell(self.steps / STEPS_PER_SALE % TILLS.end, "gate")?;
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
            if !GATES.into_iter().all(is_shown) {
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

/// The backlog takes as long as the machine needs for it, and a live sale takes no longer on a slow one.
#[cfg_attr(test, test)]
pub(crate) fn live_sales_pass_a_returning_site_on_any_machine() -> Verdict {
    for (slowness, drain_time) in [(1, ms(2500)), (4, ms(9000))] {
        let mut site = Site::open(150, slowness)?;
        site.make_backlog(240, "order")?;
        site.drain_within(drain_time)?;
        site.require_waits_within(ms(150))?;
    }
    Ok(())
}

/// The gates store a third as fast as the servers merge. One more has stopped, and must hold nothing up.
#[cfg_attr(test, test)]
pub(crate) fn a_backlog_goes_no_faster_than_its_gates() -> Verdict {
    let mut site = Site::open(150, 1)?;
    GATES.for_each(|gate| site.world.handhelds[gate].machine.slowness = 14);
    site.world.handhelds[GATES.start].machine.paused_until = FOR_GOOD;
    site.make_backlog(300, "gate")?;
    site.drain_within(ms(15_000))?;
    (0..1000).try_for_each(|_| site.step())?;
    site.require_waits_within(ms(3500))
}

/// Nobody has a backlog at first. For three seconds the crowd just sells twice as fast as the servers can merge.
#[cfg_attr(test, test)]
pub(crate) fn an_overloaded_region_keeps_its_devices_and_recovers() -> Verdict {
    let mut site = Site::open(400, 6)?;
    let servers = |site: &Site| site.crowd.clone().map(|it| server_of(&site.world, it)).collect::<Vec<_>>();
    let servers_before = servers(&site);
    for device in site.crowd.clone().cycle().take(30_000) {
        site.sell(device, "order")?;
        if device.is_multiple_of(50) {
            site.step()?;
        }
    }
    site.drain_within(ms(5000))?;
    site.require_waits_within(ms(500))?;
    Rule::LiveFirst
        .require(servers(&site) == servers_before, || "devices left a server for being busy".into())
}
