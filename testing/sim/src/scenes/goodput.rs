//! Slow disks and starved servers may cost time, and no sales. These scenes judge how much is sold, in simulated time.

use std::time::Duration;

use seamline_device::Error;

use super::leads::gather;
use super::{machine, ms, one_site, server_of, stage};
use crate::machine::Machine;
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const STEP: Duration = ms(10);
const ITEMS: usize = 20;

/// A site with three servers, whose tills sell at a steady rate whether or not the servers keep up.
struct Market {
    world: World,
    sales: u64,
    claims: u64,
}

/// What came of some seconds of trade.
#[derive(Debug, Default)]
struct Takings {
    receipts_per_s: u64,
    /// How often a device left its server.
    moves: usize,
    /// How many customers came to a till that took itself to be offline.
    offline: usize,
}

impl Market {
    fn open(tills: usize) -> Verdict<Self> {
        let stock = (0..ITEMS).map(|item| Stock::new(item, scope("north"), false, 1_000_000)).collect();
        let mut world = stage(Plan { stock, ..one_site(3, tills) }, 0)?;
        gather(&mut world)?;
        world.run_for(ms(3000))?;
        Ok(Self { world, sales: 0, claims: 0 })
    }

    fn harm_servers(&mut self, harm: impl Fn(&mut Machine)) {
        self.world.servers().into_iter().for_each(|id| harm(machine(&mut self.world, id)));
    }

    /// Offers so many sales that need no seam, and so many that must claim.
    fn trade(&mut self, seconds: u64, sales_per_s: u64, claims_per_s: u64) -> Verdict<Takings> {
        let tills = self.world.handhelds.len();
        let steps_per_s = (ms(1000).as_millis() / STEP.as_millis()) as u64;
        let mut servers: Vec<_> = (0..tills).map(|till| server_of(&self.world, till)).collect();
        let mut takings = Takings::default();
        let receipts_before = self.receipts();
        for step in 0..seconds * steps_per_s {
            let due = |per_s| per_s * (step + 1) / steps_per_s - per_s * step / steps_per_s;
            for _ in 0..due(sales_per_s) {
                let till = self.sales as usize % tills;
                takings.offline += usize::from(self.sell(till)?);
                let server = server_of(&self.world, till);
                takings.moves += usize::from(servers[till].is_some() && servers[till] != server);
                servers[till] = server;
            }
            for _ in 0..due(claims_per_s) {
                self.claims += 1;
                let (till, item) = (self.claims as usize % tills, self.world.dice.within(0..ITEMS));
                self.world.with_app(till, |app| app.insist(item, 1))?;
            }
            self.world.run_for(STEP)?;
        }
        takings.receipts_per_s = (self.receipts() - receipts_before).max(0) as u64 / seconds;
        Ok(takings)
    }

    /// Commits a group with as many rows as a sale. Returns whether the till took itself to be offline.
    fn sell(&mut self, till: usize) -> Verdict<bool> {
        self.sales += 1;
        self.world.with_app(till, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
                (0..7).try_for_each(|row| {
                    tx.put_greatest(scope("north"), &format!("{till}/{row}"), vec![7; 40])
                })
            });
            outcome.map_err(|error| Rule::NeverRefused.broken(error.to_string()))?;
            Ok(app.run.replica.is_offline(app.now))
        })
    }

    /// The sales so far, less the groups that have no receipt.
    fn receipts(&self) -> i64 {
        let statuses = self.world.handhelds.iter().filter_map(|handheld| handheld.status(self.world.now));
        let unreceived: u64 = statuses.map(|status| status.unreceived_groups).sum();
        self.sales as i64 + self.world.oracle.sales.made.len() as i64 - unreceived as i64
    }
}

fn slow_disk(sync_time: Duration) -> impl Fn(&mut Machine) {
    move |machine| {
        machine.lane_sync_delay = sync_time;
        machine.seam_sync_delay = sync_time;
        machine.state_sync_delay = sync_time;
    }
}

#[cfg_attr(test, test)]
pub(crate) fn devices_stay_with_a_server_that_is_as_slow_as_the_rest() -> Verdict {
    for sync_ms in [200, 700, 2000] {
        let mut market = Market::open(20)?;
        market.trade(1, 100, 0)?;
        market.harm_servers(slow_disk(ms(sync_ms)));
        let takings = market.trade(30, 100, 0)?;
        let is_calm = takings.moves == 0 && takings.offline == 0 && takings.receipts_per_s >= 75;
        Rule::Progress.require(is_calm, || format!("syncs of {sync_ms} ms gave {takings:?}"))?;
    }
    Ok(())
}

/// Each server stands still for up to 1.5 s at a time. Nothing can warn devices of the first such silence.
#[test]
fn devices_stay_with_a_server_that_is_as_starved_as_the_rest() -> Verdict {
    let mut market = Market::open(20)?;
    let starve = |pause_max| {
        move |it: &mut Machine| {
            it.starvation = Some(crate::machine::Starvation { pause_max, sync_max: ms(5) })
        }
    };
    for pause_ms in [400, 800, 1500] {
        market.harm_servers(starve(ms(pause_ms)));
        let takings = market.trade(10, 100, 0)?;
        assert_eq!((takings.moves, takings.offline), (0, 0), "with pauses of {pause_ms} ms");
    }
    Ok(())
}

/// All were slow ten seconds before. The servers' own timeouts still remember that.
#[test]
fn devices_soon_leave_a_server_that_alone_is_slow_or_paused() -> Verdict {
    let pause = |machine: &mut Machine| machine.paused_until = crate::steps::FOR_GOOD;
    for harm in [&slow_disk(ms(2000)) as &dyn Fn(&mut Machine), &pause] {
        let mut market = Market::open(20)?;
        market.harm_servers(slow_disk(ms(2000)));
        market.trade(10, 100, 0)?;
        market.harm_servers(slow_disk(Duration::ZERO));
        market.trade(10, 100, 0)?;
        let victim = server_of(&market.world, 0);
        harm(machine(&mut market.world, victim.expect("the till is served")));
        let takings = market.trade(2, 100, 0)?;
        assert!(takings.moves >= 20 && takings.offline == 0 && takings.receipts_per_s >= 50, "{takings:?}");
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn slow_disks_give_receipts_as_fast_as_sales_are_made() -> Verdict {
    // Each till has too many groups under way for its uploads to count as live.
    for (tills, sync_ms, sales_per_s) in [(50, 300, 3700), (100, 1000, 1500)] {
        let mut market = Market::open(tills)?;
        market.trade(1, sales_per_s, 0)?;
        market.harm_servers(slow_disk(ms(sync_ms)));
        market.trade(5, sales_per_s, 0)?;
        let takings = market.trade(12, sales_per_s, 0)?;
        Rule::Progress.require(100 * takings.receipts_per_s >= 95 * sales_per_s, || {
            format!("{tills} tills sold {sales_per_s} a second, and syncs of {sync_ms} ms gave {takings:?}")
        })?;
    }
    Ok(())
}

/// Each server has a fiftieth of a core, and one sale in five must claim.
#[cfg_attr(test, test)]
pub(crate) fn starved_servers_keep_their_best_rate_when_offered_ten_times_as_much() -> Verdict {
    let receipts_per_s = |offered: u64| -> Verdict<u64> {
        let mut market = Market::open(200)?;
        market.harm_servers(|machine| machine.slowness = 50);
        market.trade(8, offered * 4 / 5, offered / 5)?;
        Ok(market.trade(12, offered * 4 / 5, offered / 5)?.receipts_per_s)
    };
    let best = receipts_per_s(300)?.max(receipts_per_s(500)?).max(receipts_per_s(1000)?);
    let overloaded = receipts_per_s(10 * best)?;
    Rule::Progress
        .require(10 * overloaded >= 9 * best, || format!("{best} receipts a second fell to {overloaded}"))
}

/// How many tills each server has.
fn tills_by_server(world: &World) -> Vec<usize> {
    let count = |id| (0..world.handhelds.len()).filter(|&till| server_of(world, till) == Some(id)).count();
    world.servers().into_iter().map(count).collect()
}

/// The site is too much for any one server, and not for the three.
#[cfg_attr(test, test)]
pub(crate) fn a_full_leader_shares_its_devices_out_until_it_has_room_again() -> Verdict {
    let mut market = Market::open(300)?;
    market.harm_servers(|machine| machine.slowness = 16);
    market.trade(30, 1100, 50)?;
    let (takings, tills) = (market.trade(5, 1100, 50)?, tills_by_server(&market.world));
    Rule::Progress
        .require(takings.receipts_per_s >= 1120 && tills.iter().all(|&count| count >= 20), || {
            format!("1,150 sales a second gave {takings:?}, with {tills:?} tills")
        })?;
    Rule::Quiet.require(takings.moves <= 20, || format!("the tills do not settle: {takings:?}"))?;
    market.harm_servers(|machine| machine.slowness = 1);
    gather(&mut market.world)
}

/// A burst leaves each till about ten sales behind, and the servers have little time to spare for those.
#[cfg_attr(test, test)]
pub(crate) fn customers_are_answered_while_a_burst_of_uploads_drains() -> Verdict {
    let mut market = Market::open(400)?;
    market.harm_servers(|machine| machine.slowness = 12);
    market.trade(2, 700, 150)?;
    market.trade(2, 3000, 0)?;
    let sold_before = market.world.oracle.sales.made.len();
    market.trade(2, 700, 150)?;
    let sold = market.world.oracle.sales.made.len() - sold_before;
    Rule::Progress.require(sold >= 150, || format!("{sold} of 300 customers were served"))
}
