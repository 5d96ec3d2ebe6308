//! Live work beside bulk, on servers that take time over their work. These scenes judge waits, in simulated time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_device::Error;

use super::{machine, ms, one_site, server_of, stage};
use crate::plan::scope;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// The devices that make live sales and that watch for them. All the others make bulk.
const TILLS: Range<usize> = 0..6;
const GATES: Range<usize> = 6..12;
const STEP: Duration = ms(5);

/// A site with live tills and gates, and a crowd of other devices.
struct Site {
    world: World,
    crowd: Range<usize>,
    sales: usize,
    /// The live sales that some gate has yet to show, with when they were made.
    unseen: VecDeque<(String, Duration)>,
    longest_wait: Duration,
}

impl Site {
    /// Its three servers take this many times as long as a fast machine.
    fn open(crowd: usize, slowness: [u32; 3]) -> Verdict<Self> {
        let mut world = stage(one_site(3, GATES.end + crowd), 0)?;
        for gate in GATES {
            world.with_app(gate, |app| app.watch(Shape::new(scope("north"), "gates/")))?;
        }
        world.run_for(ms(1000))?;
        (1..).zip(slowness).for_each(|(id, slowness)| machine(&mut world, ServerId(id)).slowness = slowness);
        let crowd = GATES.end..GATES.end + crowd;
        Ok(Self { world, crowd, sales: 0, unseen: VecDeque::new(), longest_wait: Duration::ZERO })
    }

    /// Commits a group with as many rows as a sale, and returns the key of the first.
    fn sell(&mut self, device: usize, prefix: &str) -> Verdict<String> {
        self.sales += 1;
        let key = |row| format!("{prefix}/{}/{row}", self.sales);
        self.world.with_app(device, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
                (0..7).try_for_each(|row| tx.put(scope("north"), &key(row), vec![7; 40]))
            });
            outcome.map(|_| key(0)).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })
    }

    /// Lets a moment pass, in which a till may make a live sale.
    fn step(&mut self) -> Verdict {
        let steps = (self.world.now.as_millis() / STEP.as_millis()) as usize;
        if steps.is_multiple_of(5) {
            let key = self.sell(steps / 5 % TILLS.end, "gates")?;
            self.unseen.push_back((key, self.world.now));
        }
        self.world.run_for(STEP)?;
        while let Some((key, sold_at)) = self.unseen.front() {
            self.longest_wait = self.longest_wait.max(self.world.now - *sold_at);
            let shows = |gate: usize| {
                let run = self.world.handhelds[gate].run.as_ref().expect("the gate is running");
                run.replica.view().scan(scope("north"), key).is_ok_and(|rows| !rows.is_empty())
            };
            if !GATES.into_iter().all(shows) {
                break;
            }
            self.unseen.pop_front();
        }
        Ok(())
    }

    /// Trades until the crowd has all its receipts, and returns how long that took.
    fn drain(&mut self) -> Verdict<Duration> {
        let began_at = self.world.now;
        for device in self.crowd.clone() {
            while self.world.handhelds[device]
                .status(self.world.now)
                .is_some_and(|it| it.unreceived_groups > 0)
            {
                Rule::Progress
                    .require(self.world.now < began_at + ms(60_000), || "the bulk never drains".into())?;
                self.step()?;
            }
        }
        Ok(self.world.now - began_at)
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
    for (slowness, drain_max) in [(1, 2500), (4, 9000)] {
        let mut site = Site::open(150, [slowness; 3])?;
        for device in site.crowd.clone() {
            site.world.take_offline(device, site.world.now + ms(100));
            (0..240).try_for_each(|_| site.sell(device, "backlog").map(drop))?;
        }
        let drained_in = site.drain()?;
        site.require_waits_within(ms(150))?;
        Rule::Progress.require(drained_in <= ms(drain_max), || format!("the backlog took {drained_in:?}"))?;
    }
    Ok(())
}

/// Nobody has a backlog at first. The crowd just sells twice as fast as the servers can merge.
#[cfg_attr(test, test)]
pub(crate) fn an_overloaded_region_keeps_its_devices_and_recovers() -> Verdict {
    let mut site = Site::open(600, [6; 3])?;
    let servers = |site: &Site| site.crowd.clone().map(|it| server_of(&site.world, it)).collect::<Vec<_>>();
    let servers_before = servers(&site);
    for device in site.crowd.clone().cycle().take(30_000) {
        site.sell(device, "rush")?;
        if device.is_multiple_of(50) {
            site.step()?;
        }
    }
    let drained_in = site.drain()?;
    site.require_waits_within(ms(2000))?;
    Rule::Progress.require(drained_in <= ms(5000), || format!("it took {drained_in:?} to recover"))?;
    Rule::LiveFirst
        .require(servers(&site) == servers_before, || "devices left a server for being busy".into())
}
