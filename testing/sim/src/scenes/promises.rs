//! A promise to a force must hold for as long as its charter may come, and must never leave a seam waiting for an operator.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_core::rights::Want;
use seamline_device::Need;
use seamline_server::{Epoch, Order};

use super::last_copies::status;
use super::{all_but, catch_moment, ids, ms, one_site, put, show, stage};
use crate::dice::Dice;
use crate::oracle::{Stock, seat_label};
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, finish_changes, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{Change, World};

fn with_slow_lanes(mut plan: Plan) -> Plan {
    plan.tuning.has_slow_lane = true;
    plan.tuning.batch_bytes = 1;
    plan.tuning.seal_interval = ms(100);
    Plan { near_delay: ms(10), ..plan }
}

fn require_nothing_overruled(world: &World) -> Verdict {
    let is_sound =
        world.servers().iter().all(|server| status(world, server.0).counters.overruled_decisions == 0);
    Rule::NoOversell.require(is_sound, || "a force with one voter missing has overruled a decision".into())
}

/// The charter waits for 25 s in one survivor's lane, or for longer than an order lasts. The missing voter, which was only cut off, returns meanwhile,
/// and could elect the other survivor, whose till wants a seat. So does the forcer's, once the charter has come.
#[test]
fn no_seat_sells_twice_while_a_forced_charter_waits_for_long() -> Verdict {
    let (site, missing) = (scope("north"), ServerId(1));
    let seat = || vec![Need { scope: site, item: "item-0".into(), want: Want::Seats(vec![seat_label(0)]) }];
    for (forcer, other, rows, away_s) in [(2, 3, 280, 2), (3, 2, 280, 10), (3, 2, 500, 2)] {
        let (forcer, other) = (ServerId(forcer), ServerId(other));
        let mut world =
            stage(with_slow_lanes(Plan { stock: vec![Stock::new(0, site, true, 8)], ..one_site(3, 3) }), 0)?;
        for (device, server) in [other, forcer, forcer].into_iter().enumerate() {
            world.handhelds[device].confined_to = Some(server);
            world.take_offline(device, world.now);
        }
        world.links.divide(&[missing], &[forcer, other], false, FOR_GOOD);
        world.stop_server(forcer, Duration::ZERO);
        world.run_for(ms(15_000))?;
        for row in 0..rows {
            put(&mut world, 2, &format!("{row}"), 1)?;
            world.run_for(ms(10))?;
        }
        world.give_order(forcer, &Order::ForceSeam(site, Epoch::default()));
        let ordered_at = world.now;
        world.run_for(Duration::from_secs(away_s))?;
        world.links.rejoin();
        world.with_app(0, |app| app.defer_needs(seat()))?;
        catch_moment(&mut world, "the charter comes", |world| {
            show(world, other).charters[&site].epoch > Epoch::default()
        })?;
        assert!(world.now - ordered_at > ms(21_000), "the charter took only {:?}", world.now - ordered_at);
        world.with_app(1, |app| app.defer_needs(seat()))?;
        heal(&mut world)?;
        require_nothing_overruled(&world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// Two servers are ordered to force at about the same time, and each may lose power at once.
fn force_behind_backlogs(
    world: &mut World,
    forcers: [ServerId; 2],
    epoch: Epoch,
    dice: &mut Dice,
) -> Verdict {
    for row in 0..dice.within(0..3) * 15 {
        (0..3).try_for_each(|device| put(world, device, &format!("{device}/{row}"), 1))?;
        world.run_for(ms(10))?;
    }
    for forcer in forcers {
        world.give_order(forcer, &Order::ForceSeam(scope("north"), epoch));
        world.run_for(dice.millis(0..=60))?;
        if dice.percent(40) {
            world.cut_server_power(forcer, Duration::ZERO);
        }
    }
    Ok(())
}

/// Forces, vouches, moves, power cuts and backlogs in any order, with one server away at a time. With `is_rash`, servers are
/// cut off too, so that a force may overrule some. Once all are back, the seam must come to be led with no further order.
fn force_at_random(seed: u64, is_rash: bool) -> Verdict {
    let (site, mut dice) = (scope("north"), Dice::new(seed));
    let mut plan = with_slow_lanes(Plan { stock: vec![Stock::new(0, site, false, 1000)], ..one_site(5, 3) });
    plan.topology.scopes.insert(scope("root"), ids(&[3, 4, 5]));
    if is_rash {
        plan.changes = vec![Change::ForceRashly];
    }
    let mut world = stage(plan, seed)?;
    let (servers, mut away) = (world.servers(), None);
    for step in 0..60 {
        let present: Vec<_> = servers.iter().copied().filter(|&it| Some(it) != away).collect();
        let server = dice.pick(&present).expect("most are present");
        let Some(overview) = world.give_order(server, &Order::Show) else { continue };
        let voter = dice.pick(overview.voters(site)).filter(|&it| Some(it) != away).unwrap_or(server);
        match dice.within(0..12) {
            0 | 1 if away.is_none() => {
                world.cut_server_power(voter, FOR_GOOD);
                away = Some(voter);
                let second = overview.voters(site).iter().find(|&&it| it != voter);
                second.into_iter().for_each(|&it| world.stop_server(it, Duration::ZERO));
                world.run_for(ms(7000))?;
            }
            0 => {
                away.take().into_iter().for_each(|it| world.stop_server(it, Duration::ZERO));
                world.run_for(ms(1000))?;
            }
            1..=4 => {
                force_behind_backlogs(&mut world, [server, voter], overview.charters[&site].epoch, &mut dice)?
            }
            5 => world.cut_server_power(voter, Duration::ZERO),
            6 => {
                for (&voter, standing) in &overview.present {
                    world.give_order(voter, &Order::Vouch(voter, standing.start));
                }
            }
            7 => {
                let mut hosts = servers.clone();
                while hosts.len() > 3 {
                    hosts.remove(dice.within(0..hosts.len()));
                }
                world.give_order(server, &Order::Move(site, hosts));
            }
            8 if is_rash => {
                let side = if voter == server { vec![voter] } else { vec![voter, server] };
                let rest: Vec<_> = all_but(&world, voter).into_iter().filter(|&it| it != server).collect();
                world.links.divide(&side, &rest, dice.percent(20), world.now + dice.millis(1000..=20_000));
                world.run_for(ms(7000))?;
            }
            8 if step > 40 && away.is_none() => {
                world.replace_disk(voter, Default::default(), Duration::ZERO);
                world.run_for(dice.millis(0..=20_000))?;
                break;
            }
            _ => {}
        }
        let device = dice.within(0..3);
        if world.handhelds[device].run.as_ref().is_some_and(|run| !run.is_waiting()) {
            world.with_app(device, |app| app.insist(0, 1))?;
        }
        world.run_for(if dice.percent(50) { dice.millis(0..=100) } else { dice.millis(0..=4000) })?;
    }
    judge_forces(world, is_rash)
}

fn judge_forces(mut world: World, is_rash: bool) -> Verdict {
    let (site, servers) = (scope("north"), world.servers());
    world.mend_servers();
    world.run_for(ms(60_000))?;
    let overview = show(&mut world, servers[0]);
    Rule::Progress.require(overview.leader(site).is_some() && !overview.has_promised_voter(site), || {
        format!("the seam waits for an operator: {overview:?}")
    })?;
    if is_rash {
        let is_one = servers.iter().all(|it| status(&world, it.0).counters.digests_differed == 0);
        return Rule::Convergence.require(is_one, || "one dot names two groups".into());
    }
    require_nothing_overruled(&world)?;
    finish_changes(&mut world)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

#[test]
fn forces_at_random_with_one_server_away_overrule_nothing_and_leave_no_seam_waiting() -> Verdict {
    (0..12).try_for_each(|seed| force_at_random(seed, false))
}

#[test]
fn rash_forces_at_random_give_no_dot_to_two_groups_and_leave_no_seam_waiting() -> Verdict {
    (12..24).try_for_each(|seed| force_at_random(seed, true))
}
