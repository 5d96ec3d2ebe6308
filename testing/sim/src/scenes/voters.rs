//! A seam's voters die, restart and are replaced at the worst moments. It must go on, and forget no decision.

use std::time::Duration;

use seamline_core::{Scope, ServerId};
use seamline_server::{Epoch, Order, Overview, SeamCondition, SeamStatus};

use super::disks::rot_log;
use super::leads::gather;
use super::{all_but, catch_moment, ids, machine, ms, one_site, put_value, show, stage};
use crate::oracle::Stock;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
const SECOND: ServerId = ServerId(2);
const THIRD: ServerId = ServerId(3);
const STOCK: u64 = 4;

/// A running server's seams.
fn seams(world: &World, server: ServerId) -> Vec<SeamStatus> {
    world.hosts[&server].status(world.now).expect("the server is running").seams
}

pub(super) fn seam(world: &World, server: ServerId, scope: Scope) -> SeamStatus {
    seams(world, server).into_iter().find(|seam| seam.scope == scope).expect("the server votes there")
}

/// The site has one item and two tills, and the first server leads it.
pub(super) fn site_with_stock(seed: u64) -> Verdict<World> {
    let stock = vec![Stock::new(0, scope("north"), false, STOCK)];
    let mut world = stage(Plan { stock, near_delay: ms(10), ..one_site(3, 2) }, seed)?;
    gather(&mut world)?;
    come_to_rest(&mut world).map(|()| world)
}

/// Forces the site's seam from its first epoch, and waits for the next to be led.
pub(super) fn force(world: &mut World, server: ServerId) -> Verdict {
    let site = scope("north");
    let is_led = |overview: &Overview| {
        !overview.charters[&site].overruled.is_empty() && overview.leader(site).is_some()
    };
    insist(world, server, &Order::ForceSeam(site, Epoch::default()), is_led)
}

/// The site's leader commits the entry after so many, writes it to its own lane, and dies before that batch leaves it.
fn strand_decision(world: &mut World, entries: u64) -> Verdict {
    let site = scope("north");
    catch_moment(world, "the leader decides", |world| seam(world, FIRST, site).entries > entries)?;
    // It cannot commit until both have the entry.
    world.links.divide(&ids(&[2, 3]), &[FIRST], true, FOR_GOOD);
    let has_it = |world: &World, voter| seam(world, voter, site).entries > entries;
    catch_moment(world, "both have it", |world| has_it(world, SECOND) && has_it(world, THIRD))?;
    world.links.rejoin();
    world.links.divide(&[FIRST], &all_but(world, FIRST), true, FOR_GOOD);
    let sealed = |world: &World| world.hosts[&FIRST].status(world.now).map(|it| it.counters.sealed_groups);
    let before = sealed(world);
    catch_moment(world, "it is in the leader's lane", |world| sealed(world) > before)?;
    world.run_for(ms(60))?;
    world.take_offline(0, FOR_GOOD);
    world.stop_server(FIRST, FOR_GOOD);
    Ok(())
}

/// The decision is a grant. When the leader boots again, its batch spreads.
#[cfg_attr(test, test)]
pub(crate) fn a_force_keeps_a_decision_that_only_a_dead_leader_has_emitted() -> Verdict {
    let troubles: [fn(&mut World); 4] = [
        |world| world.stop_server(SECOND, Duration::ZERO),
        |world| ids(&[2, 3]).into_iter().for_each(|voter| world.cut_server_power(voter, Duration::ZERO)),
        |world| world.replace_disk(SECOND, Default::default(), Duration::ZERO),
        |world| world.replace_disk(THIRD, Default::default(), Duration::ZERO),
    ];
    for (seed, trouble) in (0..8).zip(troubles.into_iter().cycle()) {
        let (mut world, site) = (site_with_stock(seed)?, scope("north"));
        let entries = seam(&world, FIRST, site).entries;
        world.with_app(0, |app| app.insist(0, 1))?;
        strand_decision(&mut world, entries)?;
        trouble(&mut world);

        world.run_for(ms(3000))?;
        force(&mut world, ServerId(2 + (seed / 4) as u16))?;
        world.run_for(ms(3000))?;
        world.with_app(1, |app| app.insist(0, STOCK))?;
        world.run_for(ms(5000))?;
        let answer = world.handhelds[1].run.as_ref().and_then(|run| run.insistent?.1);
        Rule::NoOversell
            .require(answer != Some(Ok(())), || "a unit that was granted is sold to another".into())?;
        heal(&mut world)?;
        audit(&mut world, false)?;
        assert!(world.servers().iter().all(|server| {
            world.hosts[server].status(world.now).is_some_and(|it| it.counters.overruled_decisions == 0)
        }));
    }
    Ok(())
}

/// Orders a force five times a second, as the command does, while a till claims. Nothing may be overruled, whether the
/// force is made or called off.
fn force_while_claiming(
    world: &mut World,
    server: ServerId,
    mut meanwhile: impl FnMut(&mut World, usize) -> Verdict,
) -> Verdict {
    for step in 0..1500 {
        if step % 10 == 0 {
            world.give_order(server, &Order::ForceSeam(scope("north"), Epoch::default()));
        }
        if step % 25 == 0 && world.handhelds[1].run.as_ref().is_some_and(|run| !run.is_waiting()) {
            world.with_app(1, |app| app.insist(0, 1))?;
        }
        meanwhile(world, step)?;
        world.run_for(ms(20))?;
    }
    let is_led = show(world, server).leader(scope("north")).is_some();
    Rule::Progress.require(is_led, || "the seam has no leader".into())?;
    let overruled = |server| world.hosts[&server].status(world.now).map(|it| it.counters.overruled_decisions);
    Rule::NoOversell
        .require(overruled(server) == Some(0), || "the old epoch decided beside the forced one".into())
}

/// The survivors elect a leader, which waits for the dead one's last decision. Their lanes are slow, so that takes
/// long enough for a force, which waits for the same decision.
#[test]
fn a_force_beside_a_takeover_overrules_nothing() -> Verdict {
    for (seed, server) in (0..8).zip([SECOND, THIRD].into_iter().cycle()) {
        let stock = vec![Stock::new(0, scope("north"), false, 1000)];
        let mut plan = Plan { stock, near_delay: ms(10), ..one_site(3, 3) };
        plan.tuning.has_slow_lane = true;
        plan.tuning.batch_bytes = 1;
        plan.tuning.seal_interval = ms(100);
        let mut world = stage(plan, seed)?;
        gather(&mut world)?;
        come_to_rest(&mut world)?;
        let entries = seam(&world, FIRST, scope("north")).entries;
        let writers = [SECOND, THIRD].map(|server| {
            let writer = world.add_device(scope("north"));
            world.handhelds[writer].confined_to = Some(server);
            writer
        });
        world.run_for(ms(10_000))?;
        for row in 0..100 {
            writers.iter().try_for_each(|&writer| super::put(&mut world, writer, &format!("{row}"), 1))?;
            world.run_for(ms(10))?;
        }
        let entries = entries.max(seam(&world, FIRST, scope("north")).entries);
        world.with_app(0, |app| app.insist(0, 1))?;
        strand_decision(&mut world, entries)?;
        force_while_claiming(&mut world, server, |_, _| Ok(()))?;
    }
    Ok(())
}

/// A vouch lets the old voters go on just as the force is made, and its charter is slow to reach any cut.
#[test]
fn a_server_that_has_forced_a_seam_helps_its_old_epoch_to_nothing() -> Verdict {
    for (seed, server) in (0..8).zip([SECOND, THIRD].into_iter().cycle()) {
        let stock = vec![Stock::new(0, scope("north"), false, 1000)];
        let mut plan = Plan { stock, near_delay: ms(10), ..one_site(3, 3) };
        plan.tuning.has_slow_lane = true;
        plan.tuning.batch_bytes = 1;
        plan.tuning.seal_interval = ms(100);
        let mut world = stage(plan, seed)?;
        world.handhelds[2].confined_to = Some(server);
        world.stop_server(FIRST, FOR_GOOD);
        world.stop_server(SECOND, Duration::ZERO);
        world.run_for(ms(15_000))?;
        for row in 0..60 {
            super::put(&mut world, 2, &format!("{row}"), 1)?;
            world.run_for(ms(10))?;
        }
        force_while_claiming(&mut world, server, |world, step| {
            if step == 20 {
                let vouch = Order::Vouch(SECOND, show(world, SECOND).present[&SECOND].start);
                world.give_order(SECOND, &vouch);
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// The site's seam waits for a dead voter, since the second has restarted. The lanes are slow, and `server` has a backlog.
/// If that is the fourth, it has since been made a host, but no leader was there to make it a voter.
fn stuck_behind_a_backlog(seed: u64, server: ServerId) -> Verdict<World> {
    let (site, is_newcomer) = (scope("north"), server > THIRD);
    let stock = vec![Stock::new(0, site, false, 1000)];
    let mut plan = Plan { stock, near_delay: ms(10), ..one_site(if is_newcomer { 5 } else { 3 }, 3) };
    if is_newcomer {
        plan.topology.scopes.insert(scope("root"), ids(&[3, 4, 5]));
    }
    plan.tuning.has_slow_lane = true;
    plan.tuning.batch_bytes = 1;
    plan.tuning.seal_interval = ms(100);
    let mut world = stage(plan, seed)?;
    world.handhelds[2].confined_to = Some(server);
    world.stop_server(FIRST, FOR_GOOD);
    world.stop_server(SECOND, Duration::ZERO);
    world.run_for(ms(15_000))?;
    if is_newcomer {
        world.give_order(server, &Order::Move(site, ids(&[2, 3, 4])));
        world.run_for(ms(30_000))?;
        assert!(!show(&mut world, server).voters(site).contains(&server));
    }
    for row in 0..60 {
        super::put(&mut world, 2, &format!("{row}"), 1)?;
        world.run_for(ms(10))?;
    }
    Ok(world)
}

fn vouch_for(world: &mut World, voter: ServerId) {
    if let Some(start) = show(world, voter).present.get(&voter).map(|it| it.start) {
        world.give_order(voter, &Order::Vouch(voter, start));
    }
}

/// The fourth server has no vote to withhold from the epoch that it has ended.
#[cfg_attr(test, test)]
pub(crate) fn a_force_by_a_host_that_is_no_voter_overrules_nothing() -> Verdict {
    let force_and_vouch_at = |seed, vouch_step| {
        force_while_claiming(&mut stuck_behind_a_backlog(seed, ServerId(4))?, ServerId(4), |world, step| {
            if Some(step) == vouch_step {
                vouch_for(world, SECOND);
            }
            Ok(())
        })
    };
    force_and_vouch_at(1, None)?;
    (0..4).try_for_each(|seed| force_and_vouch_at(seed, Some(20)))
}

/// The dead voter comes back while the charter waits in a survivor's lane. With the other survivor, it would be a majority.
#[cfg_attr(test, test)]
pub(crate) fn a_voter_that_returns_as_its_seam_is_forced_decides_nothing() -> Verdict {
    for (seed, server) in (0..4).zip([SECOND, THIRD].into_iter().cycle()) {
        force_while_claiming(&mut stuck_behind_a_backlog(seed, server)?, server, |world, step| {
            if step == 20 {
                world.stop_server(FIRST, Duration::ZERO);
            } else if seed >= 2 && (100..200).contains(&step) {
                [FIRST, SECOND, THIRD].into_iter().for_each(|voter| vouch_for(world, voter));
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Both voters restart while the charter waits in the fourth server's lane, and are vouched for.
#[cfg_attr(test, test)]
pub(crate) fn a_promise_to_a_force_outlasts_a_power_cut() -> Verdict {
    // The charter waits for some 200 steps. Voters that restart at the very start of that may be asked again.
    [10, 20, 40, 80].into_iter().try_for_each(|cut_step| {
        let mut world = stuck_behind_a_backlog(0, ServerId(4))?;
        force_while_claiming(&mut world, ServerId(4), |world, step| {
            for voter in [SECOND, THIRD] {
                if step == cut_step {
                    world.cut_server_power(voter, Duration::ZERO);
                } else if (cut_step..300).contains(&step) {
                    vouch_for(world, voter);
                }
            }
            Ok(())
        })
    })
}

/// The second server's charter arrives first, and may lose to the third's. Neither has heard that the other is forcing.
#[cfg_attr(test, test)]
pub(crate) fn two_survivors_that_are_both_ordered_to_force_overrule_nothing() -> Verdict {
    for seed in 0..16 {
        let mut world = stuck_behind_a_backlog(seed, THIRD)?;
        if seed % 4 > 0 {
            // Long enough for the second to get both promises.
            world.run_for(ms(25 * (seed % 4)))?;
            world.give_order(SECOND, &Order::ForceSeam(scope("north"), Epoch::default()));
            world.run_for(ms(25))?;
        }
        force_while_claiming(&mut world, THIRD, |world, step| {
            if step % 10 == 0 {
                world.give_order(SECOND, &Order::ForceSeam(scope("north"), Epoch::default()));
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// The server that forces dies with the voters' promises, and the dead voter comes back. Nobody gives another order.
#[cfg_attr(test, test)]
pub(crate) fn a_force_that_is_left_undone_is_finished_once_all_the_voters_are_there() -> Verdict {
    let (site, forcer) = (scope("north"), ServerId(4));
    let mut world = stuck_behind_a_backlog(0, forcer)?;
    world.give_order(forcer, &Order::ForceSeam(site, Epoch::default()));
    world.run_for(ms(200))?;
    world.cut_server_power(forcer, FOR_GOOD);
    world.run_for(ms(30_000))?;
    for voter in [SECOND, THIRD] {
        assert_eq!(seam(&world, voter, site).condition, SeamCondition::BeingForced, "a voter is missing");
    }
    world.stop_server(FIRST, Duration::ZERO);
    world.run_for(ms(30_000))?;
    let is_led = show(&mut world, FIRST).leader(site).is_some();
    Rule::Progress.require(is_led, || "the voters wait for a force that nobody is making".into())?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// A restart before the charter is sealed loses it, and the force begins again. After that, it holds.
#[test]
fn a_server_that_restarts_as_it_forces_a_seam_overrules_nothing() -> Verdict {
    for server in [SECOND, THIRD] {
        for restart_step in [20, 200, 202, 206, 208, 230] {
            force_while_claiming(&mut stuck_behind_a_backlog(0, server)?, server, |world, step| {
                if step == restart_step {
                    world.stop_server(server, Duration::ZERO);
                } else if (restart_step..restart_step + 200).contains(&step) {
                    [SECOND, THIRD].into_iter().for_each(|voter| vouch_for(world, voter));
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// The lanes take four parcels a second. A dead leader's successor waits for as long as they are behind, and no longer.
#[test]
fn a_seam_is_led_again_once_the_slowest_lanes_have_drained() -> Verdict {
    let (site, stock) = (scope("north"), vec![Stock::new(0, scope("north"), false, 1000)]);
    let mut plan = Plan { stock, near_delay: ms(10), ..one_site(3, 3) };
    plan.tuning.has_slow_lane = true;
    plan.tuning.batch_bytes = 1;
    plan.tuning.seal_interval = ms(250);
    let mut world = stage(plan, 0)?;
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    let writers = [SECOND, THIRD].map(|server| {
        let writer = world.add_device(site);
        world.handhelds[writer].confined_to = Some(server);
        writer
    });
    world.run_for(ms(10_000))?;
    for row in 0..300 {
        writers.iter().try_for_each(|&writer| super::put(&mut world, writer, &format!("{row}"), 1))?;
        world.run_for(ms(20))?;
    }
    let entries = seam(&world, FIRST, site).entries;
    world.with_app(0, |app| app.insist(0, 1))?;
    strand_decision(&mut world, entries)?;
    world.run_for(ms(20_000))?;
    assert_eq!(show(&mut world, SECOND).leader(site), None, "the backlog holds nothing up");
    world.run_for(ms(70_000))?;
    let is_led = show(&mut world, SECOND).leader(site).is_some();
    Rule::Progress.require(is_led, || "the seam has no leader".into())?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The decision hands the seam to voters that cannot begin either. One order must still end with a leader.
#[test]
fn a_force_goes_on_through_a_handover_that_it_has_kept() -> Verdict {
    let (mut world, site) = (stage(Plan { near_delay: ms(10), ..one_site(4, 1) }, 0)?, scope("north"));
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    let entries = seam(&world, FIRST, site).entries;
    world.give_order(FIRST, &Order::Move(site, ids(&[1, 2, 4])));
    strand_decision(&mut world, entries)?;
    world.stop_server(SECOND, Duration::ZERO);
    world.run_for(ms(3000))?;
    assert_eq!(show(&mut world, SECOND).charters[&site].epoch, Epoch::default());
    force(&mut world, SECOND)?;
    heal(&mut world)?;
    assert!(world.hosts[&FIRST].status(world.now).is_some_and(|it| it.counters.overruled_decisions == 0));
    audit(&mut world, false)
}

/// The leader goes by reports that are a moment old, so it hands the seam to a voter that has just died.
#[cfg_attr(test, test)]
pub(crate) fn a_seam_goes_on_although_a_voter_dies_as_it_is_handed_over() -> Verdict {
    for (seed, (name, victim)) in (0..).zip([("north", 1), ("north", 2), ("root", 1), ("root", 2)]) {
        let (mut world, moved) = (stage(one_site(4, 1), seed)?, scope(name));
        gather(&mut world)?;
        come_to_rest(&mut world)?;
        let leader = show(&mut world, FIRST).leader(moved).expect("a seam at rest is led");
        let hosts = vec![leader, all_but(&world, leader)[0], ServerId(4)];
        world.give_order(leader, &Order::Move(moved, hosts.clone()));
        catch_moment(&mut world, "the hosts change", |world| {
            show(world, leader).placement.topology.voters(moved).contains(&ServerId(4))
        })?;
        world.cut_server_power(hosts[victim], FOR_GOOD);
        world.run_for(ms(10_000))?;
        let overview = show(&mut world, leader);
        assert!(overview.voters(moved).contains(&ServerId(4)), "the seam was not handed over");
        Rule::Progress.require(overview.leader(moved).is_some(), || format!("{name} has no leader"))?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

#[test]
fn a_new_scope_is_led_although_one_of_its_hosts_has_just_died() -> Verdict {
    let (mut world, east) = (stage(one_site(4, 1), 0)?, scope("east"));
    world.cut_server_power(ServerId(4), FOR_GOOD);
    insist(&mut world, FIRST, &Order::AddScope(east, ids(&[1, 2, 4])), |it| it.leader(east).is_some())
}

/// A start that is later than the charter may have an old disk, so it is no founder.
#[cfg_attr(test, test)]
pub(crate) fn a_founder_that_has_restarted_waits_for_all_the_others() -> Verdict {
    let (mut world, site) = (stage(one_site(4, 1), 0)?, scope("north"));
    let is_moved = |overview: &Overview| overview.is_settled(site) && !overview.voters(site).contains(&THIRD);
    insist(&mut world, FIRST, &Order::Move(site, ids(&[1, 2, 4])), is_moved)?;
    heal(&mut world)?;
    world.cut_server_power(ServerId(4), FOR_GOOD);
    world.replace_disk(SECOND, Default::default(), Duration::ZERO);
    world.run_for(ms(20_000))?;
    let is_led = show(&mut world, FIRST).leader(site).is_some();
    Rule::NoOversell.require(!is_led, || "a voter that has forgotten its promises makes a quorum".into())
}

/// Its disk may be an old copy, which lacks what it decided together with the silent voter.
#[cfg_attr(test, test)]
pub(crate) fn a_voter_that_has_restarted_makes_no_quorum_beside_a_silent_one() -> Verdict {
    let mut world = site_with_stock(0)?;
    world.cut_server_power(THIRD, FOR_GOOD);
    world.stop_server(SECOND, Duration::ZERO);
    world.run_for(ms(20_000))?;
    let is_led = show(&mut world, FIRST).leader(scope("north")).is_some();
    Rule::NoOversell.require(!is_led, || "a voter that may have forgotten a grant makes a quorum".into())
}

/// One voter of the next epoch is dead, and another has restarted before it could promise anything there.
#[cfg_attr(test, test)]
pub(crate) fn a_voter_that_restarts_as_a_seam_is_handed_to_it_can_be_vouched_for() -> Verdict {
    for (seed, delay_ms) in (0..).zip([0, 50, 100, 150, 300]) {
        let (mut world, site, newcomer) = (stage(one_site(4, 1), seed)?, scope("north"), ServerId(4));
        gather(&mut world)?;
        let has_moved = |overview: &Overview| overview.placement.topology.voters(site).contains(&newcomer);
        world.give_order(FIRST, &Order::Move(site, ids(&[1, 2, 4])));
        catch_moment(&mut world, "the hosts change", |world| has_moved(&show(world, FIRST)))?;
        world.cut_server_power(SECOND, FOR_GOOD);
        world.run_for(ms(delay_ms))?;
        world.stop_server(newcomer, ms(2000));
        world.run_for(ms(10_000))?;
        let overview = show(&mut world, FIRST);
        assert!(overview.voters(site).contains(&newcomer) && overview.leader(site).is_none());
        let vouch = Order::Vouch(newcomer, overview.present[&newcomer].start);
        insist(&mut world, FIRST, &vouch, |overview| overview.leader(site).is_some())?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// A newcomer votes in an epoch that only its side of a partition knows. It loses its disk, and comes up on the other side.
#[cfg_attr(test, test)]
pub(crate) fn nobody_can_vouch_for_an_emptied_disk_that_has_not_heard_of_its_epoch() -> Verdict {
    let (site, newcomer) = (scope("north"), ServerId(4));
    let mut plan = Plan { stock: vec![Stock::new(0, site, false, STOCK)], ..one_site(6, 1) };
    plan.topology.scopes.insert(scope("root"), ids(&[1, 2, 5]));
    let mut world = stage(plan, 0)?;
    gather(&mut world)?;
    insist(&mut world, FIRST, &Order::Move(site, ids(&[1, 2, 4])), |it| {
        it.placement.moves.contains_key(&site)
    })?;
    world.links.divide(&ids(&[1, 2, 4]), &ids(&[3, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(15_000))?;
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(2000))?;
    assert!(seam(&world, newcomer, site).term > 0);

    world.replace_disk(newcomer, Default::default(), Duration::ZERO);
    world.links.rejoin();
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5, 6]), false, FOR_GOOD);
    world.run_for(ms(10_000))?;
    world.stop_server(FIRST, FOR_GOOD);
    world.links.rejoin();
    world.run_for(ms(10_000))?;
    assert_eq!(seam(&world, newcomer, site).condition, SeamCondition::Starting);
    let vouch = Order::Vouch(newcomer, show(&mut world, newcomer).present[&newcomer].start);
    world.give_order(newcomer, &vouch);
    world.run_for(ms(5000))?;
    let is_waiting = seam(&world, newcomer, site).condition == SeamCondition::Starting;
    Rule::NoOversell.require(is_waiting, || "a voter that has forgotten its promises votes again".into())
}

/// Each of the two may have lost the same decision, which the third never had. Only an operator may take that risk.
#[cfg_attr(test, test)]
pub(crate) fn two_damaged_seam_logs_stop_the_seam_until_it_is_forced() -> Verdict {
    let (mut world, site) = (site_with_stock(0)?, scope("north"));
    world.stop_server(THIRD, FOR_GOOD);
    world.run_for(ms(3000))?;
    let length =
        |voter| world.hosts[&voter].volumes.seams.borrow().contents().map(<[u8]>::len).sum::<usize>();
    let ends = [FIRST, SECOND].map(|voter| (voter, length(voter)));
    // The second decision's record shows that the first one's was synced.
    for (device, voter) in [(0, FIRST), (1, SECOND)] {
        let entries = seam(&world, FIRST, site).entries;
        world.with_app(device, |app| app.insist(0, 1))?;
        catch_moment(&mut world, "it is decided", |world| seam(world, voter, site).entries > entries)?;
    }
    for (voter, end) in ends {
        world.stop_server(voter, Duration::ZERO);
        world.hosts[&voter].volumes.seams.borrow_mut().flip_bit_at(end + 20);
    }
    world.mend_servers();
    // A second start must not forget the damage.
    for _ in 0..2 {
        world.run_for(ms(10_000))?;
        let is_stopped = [FIRST, SECOND].into_iter().all(|voter| {
            seam(&world, voter, site).condition == SeamCondition::Unfounded
                && !world.hosts[&voter].is_whole(world.now)
        });
        Rule::NoOversell.require(is_stopped, || "two damaged logs have answered for each other".into())?;
        [FIRST, SECOND].into_iter().for_each(|voter| world.stop_server(voter, Duration::ZERO));
    }
    let root = scope("root");
    insist(&mut world, FIRST, &Order::ForceSeam(root, Epoch::default()), |it| it.is_in_force(root))?;
    force(&mut world, FIRST)?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The power fails as a voter starts, and garbles its seam log so far into what the start had written and not synced.
pub(super) fn garble_a_start(world: &mut World, voter: ServerId, percent: usize) -> Verdict {
    world.stop_server(voter, Duration::ZERO);
    world.hosts[&voter].volumes.seams.borrow_mut().lose_unsynced();
    machine(world, voter).seam_sync_delay = ms(1000);
    world.run_for(ms(2))?;
    world.stop_server(voter, Duration::ZERO);
    machine(world, voter).seam_sync_delay = Duration::ZERO;
    let mut log = world.hosts[&voter].volumes.seams.borrow_mut();
    let offset = log.unsynced_bytes() * percent / 100;
    log.garble_unsynced(offset);
    Ok(())
}

/// The first tails are still in the log when the last is garbled, and have by then been synced. Only one disk has lost anything.
#[cfg_attr(test, test)]
pub(crate) fn tails_garbled_one_after_another_are_not_a_second_lost_disk() -> Verdict {
    for percent in (5..100).step_by(10) {
        let mut world = site_with_stock(0)?;
        world.with_app(0, |app| app.insist(0, 1))?;
        come_to_rest(&mut world)?;
        world.replace_disk(THIRD, Default::default(), ms(2000));
        // Each start begins a file, and old files go one at a tick.
        for _ in 0..20 {
            garble_a_start(&mut world, FIRST, percent)?;
        }
        // Long enough for a lull's record to say that all those are synced.
        world.run_for(ms(400))?;
        garble_a_start(&mut world, FIRST, percent)?;
        world.run_for(ms(10_000))?;
        Rule::Progress.require(is_led(&world), || "the seam waits for an operator".into())?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// Whichever record is bad, another has the same.
#[test]
fn one_bad_bit_in_each_quiet_seam_log_stops_nothing() -> Verdict {
    for seed in 0..30 {
        let mut world = site_with_stock(seed)?;
        world.with_app(0, |app| app.insist(0, 1))?;
        come_to_rest(&mut world)?;
        for voter in world.servers() {
            world.stop_server(voter, Duration::ZERO);
            world.hosts[&voter].volumes.seams.borrow_mut().flip_bit(&mut world.dice);
        }
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// The seams decide nothing, but their logs fill with the batches of some tills' uploads.
#[cfg_attr(test, test)]
pub(crate) fn one_bad_bit_among_the_batches_of_each_quiet_seam_log_stops_nothing() -> Verdict {
    const TILLS: usize = 10;
    for seed in 0..4 {
        let mut world = stage(one_site(3, TILLS), seed)?;
        come_to_rest(&mut world)?;
        for step in 0..200 {
            let noise = Vec::from_iter((0..20_000).map(|_| world.dice.number() as u8));
            put_value(&mut world, step % TILLS, "noise", noise)?;
            world.run_for(ms(10))?;
        }
        for voter in world.servers() {
            world.stop_server(voter, Duration::ZERO);
            let mut log = world.hosts[&voter].volumes.seams.borrow_mut();
            let bytes: usize = log.contents().map(<[u8]>::len).sum();
            assert!(bytes > 1 << 20, "the log has only {bytes} bytes");
            log.flip_bit_at(world.dice.within(0..bytes));
        }
        world.run_for(ms(10_000))?;
        Rule::Progress.require(is_led(&world), || "the seam waits for an operator".into())?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

/// What the seams' logs lose.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lost {
    Nothing,
    /// A batch from before the last decision.
    Cause,
    /// The same, and the first till has refunded the first sale since that batch.
    CauseOfRefund,
}

/// The cluster crashes, and the batches since its checkpoints are then bad in every voter's log. They remember a decision
/// that was among them. One of its causes may be bad in the seams' logs too, which have since had their memories written again.
/// Any other server keeps its log, and stays away.
pub(super) fn with_last_decision_in_no_log(mut world: World, lost: Lost) -> Verdict<World> {
    world.run_for(world.plan.tuning.checkpoint_interval + ms(2000))?;
    let states = [FIRST, SECOND, THIRD].map(|server| (server, world.snapshot(server).state));
    let others = Vec::from_iter(world.servers().into_iter().filter(|&server| server > THIRD));
    // It does not compress, so it shows in the logs. If others can supply it, it comes as bulk.
    let marker_bytes = if others.is_empty() { 1000 } else { 100_000 };
    let marker = (lost != Lost::Nothing).then(|| noise(&mut world, marker_bytes));
    if let Some(marker) = &marker {
        put_value(&mut world, 0, "marker", marker.clone())?;
        world.run_for(ms(200))?;
    }
    if lost == Lost::CauseOfRefund {
        world.with_app(0, |app| app.refund_sale(0))?;
        world.run_for(ms(200))?;
    }
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(1000))?;
    (0..2).for_each(|device| world.take_offline(device, FOR_GOOD));
    others.into_iter().for_each(|server| world.stop_server(server, FOR_GOOD));
    for (server, state) in states {
        rot_log(&mut world, server);
        if let Some(marker) = &marker {
            let mut log = world.hosts[&server].volumes.seams.borrow_mut();
            let bytes = log.contents().collect::<Vec<_>>().concat();
            let offset = bytes.windows(16).position(|window| *window == marker[500..516]);
            log.flip_bit_at(offset.expect("every voter has kept the batch"));
        }
        world.hosts.get_mut(&server).expect("the server exists").volumes.state = state;
    }
    world.run_for(ms(40_000))?;
    Ok(world)
}

fn noise(world: &mut World, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|_| world.dice.number() as u8).collect()
}

/// Writes so much that the logs of idle seams keep it.
fn fill_a_record(world: &mut World, key: &str) -> Verdict {
    for _ in 0..3 {
        let value = noise(world, 100_000);
        put_value(world, 0, key, value)?;
        world.run_for(ms(1000))?;
    }
    Ok(())
}

/// After a crash, one batch is only at a member that is away, and the batches after it are only in the seams' logs.
#[cfg_attr(test, test)]
pub(crate) fn seam_logs_are_pruned_while_some_of_their_batches_wait_for_an_absent_member() -> Verdict {
    let (mut plan, site, away) = (one_site(4, 2), scope("north"), ServerId(4));
    plan.tuning.segment_bytes = 64 << 10;
    let interval = plan.tuning.checkpoint_interval;
    let mut world = stage(plan, 0)?;
    world.take_offline(1, FOR_GOOD);
    world.run_for(2 * interval)?;
    let states = [FIRST, SECOND, THIRD].map(|server| (server, world.snapshot(server).state));
    states.iter().for_each(|(server, _)| machine(&mut world, *server).state_sync_delay = FOR_GOOD);
    let marker = noise(&mut world, 1000);
    put_value(&mut world, 0, "marker", marker.clone())?;
    fill_a_record(&mut world, "earlier")?;
    world.stop_server(away, FOR_GOOD);
    fill_a_record(&mut world, "later")?;
    world.take_offline(0, FOR_GOOD);
    for (server, state) in states {
        rot_log(&mut world, server);
        machine(&mut world, server).state_sync_delay = Duration::ZERO;
        world.hosts.get_mut(&server).expect("the server exists").volumes.state = state;
        let mut log = world.hosts[&server].volumes.seams.borrow_mut();
        let bytes = log.contents().collect::<Vec<_>>().concat();
        let offset = bytes.windows(16).position(|window| *window == marker[500..516]);
        log.flip_bit_at(offset.expect("every voter has kept the batch"));
    }
    world.run_for(ms(10_000))?;
    assert!(!world.inspect(FIRST, site)?.contains_key("later"), "nothing waits");
    world.take_offline(1, Duration::ZERO);
    for _ in 0..100 {
        let value = noise(&mut world, 20_000);
        put_value(&mut world, 1, "noise", value)?;
        world.run_for(ms(500))?;
    }
    world.run_for(2 * interval)?;
    assert!(world.inspect(FIRST, site)?.contains_key("noise"), "nothing was written");
    for server in [FIRST, SECOND, THIRD] {
        let bytes: usize = world.hosts[&server].volumes.seams.borrow().contents().map(<[u8]>::len).sum();
        Rule::Progress.require(bytes < 1 << 20, || format!("a seam log keeps {bytes} bytes"))?;
        world.stop_server(server, Duration::ZERO);
    }
    world.run_for(ms(10_000))?;
    world.stop_server(away, Duration::ZERO);
    world.run_for(ms(20_000))?;
    let is_back = world.inspect(FIRST, site)?.contains_key("later");
    Rule::Durability.require(is_back, || "the batches that waited went with their files".into())
}

fn is_led(world: &World) -> bool {
    let leads = |server| seam(world, server, scope("north")).condition == SeamCondition::Leading;
    world.servers().into_iter().any(leads)
}

/// The other till then buys all that it can, while the first is away. The seams' logs may have been rewritten meanwhile.
#[cfg_attr(test, test)]
pub(crate) fn a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself() -> Verdict {
    for segment_bytes in [Plan::calm(1).tuning.segment_bytes, 1] {
        let stock = vec![Stock::new(0, scope("north"), false, STOCK)];
        let mut plan = Plan { stock, near_delay: ms(10), ..one_site(3, 2) };
        plan.tuning.segment_bytes = segment_bytes;
        let mut world = stage(plan, 0)?;
        gather(&mut world)?;
        come_to_rest(&mut world)?;
        let mut world = with_last_decision_in_no_log(world, Lost::Nothing)?;
        Rule::Progress.require(is_led(&world), || "the seam waits for an operator".into())?;
        world.take_offline(1, Duration::ZERO);
        for _ in 0..STOCK {
            world.run_for(ms(5000))?;
            world.with_app(1, |app| app.insist(0, 1))?;
        }
        world.run_for(ms(5000))?;
        heal(&mut world)?;
        audit(&mut world, false)?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_seam_goes_on_by_itself_although_its_own_logs_have_lost_the_batch_too() -> Verdict {
    let mut world = with_last_decision_in_no_log(site_with_stock(0)?, Lost::Cause)?;
    Rule::Progress.require(is_led(&world), || "the seam waits for an operator".into())?;
    // The first till has sold one unit, and stays away.
    let till = world.add_device(scope("north"));
    for (count, is_free) in [(STOCK, false), (STOCK - 1, true)] {
        world.run_for(ms(10_000))?;
        world.with_app(till, |app| app.insist(0, count))?;
        world.run_for(ms(5000))?;
        let answer = world.handhelds[till].run.as_ref().and_then(|run| run.insistent?.1);
        Rule::NoOversell
            .require((answer == Some(Ok(()))) == is_free, || format!("{count} units are {answer:?}"))?;
    }
    Ok(())
}

/// A decision has taken a refund that is now only at its till, which is away.
fn with_a_lost_refund() -> Verdict<World> {
    let mut world = site_with_stock(0)?;
    world.with_app(0, |app| app.insist(0, 1))?;
    come_to_rest(&mut world)?;
    with_last_decision_in_no_log(world, Lost::CauseOfRefund)
}

/// escrow-4 in the known issues.
#[test]
#[should_panic(expected = "the seam waits for a till or an operator")]
fn a_seam_whose_decision_took_a_lost_refund_goes_on_without_that_till() {
    assert!(is_led(&with_a_lost_refund().unwrap()), "the seam waits for a till or an operator");
}

#[cfg_attr(test, test)]
pub(crate) fn a_seam_whose_last_decision_is_in_no_log_says_so_and_can_be_forced() -> Verdict {
    let (mut world, site) = (with_a_lost_refund()?, scope("north"));
    let is_alarmed =
        |server| seam(&world, server, site).stalled_ms > 10_000 && !world.hosts[&server].is_whole(world.now);
    assert!(
        world
            .servers()
            .into_iter()
            .any(|server| seam(&world, server, site).condition == SeamCondition::TakingOver)
    );
    Rule::Alarm.require(world.servers().into_iter().any(is_alarmed), || "a stuck seam looks well".into())?;
    force(&mut world, FIRST)
}

/// The operator touches the next server as soon as all say that they are repaired.
#[cfg_attr(test, test)]
pub(crate) fn a_host_that_a_force_left_out_is_repaired_only_once_it_votes_again() -> Verdict {
    for seed in 0..4 {
        let (mut world, site) = (stage(one_site(3, 1), seed)?, scope("north"));
        world.stop_server(THIRD, FOR_GOOD);
        world.stop_server(SECOND, Duration::ZERO);
        world.run_for(ms(3000))?;
        force(&mut world, FIRST)?;
        // A handover takes a decision, and so a sync.
        machine(&mut world, FIRST).seam_sync_delay = ms(400);
        world.stop_server(THIRD, Duration::ZERO);
        catch_moment(&mut world, "all are repaired", |world| {
            world.hosts.values().all(|host| host.is_whole(world.now))
        })?;
        let voters = show(&mut world, FIRST).voters(site).len();
        Rule::Progress.require(voters == 3, || "all are repaired, and the seam has two voters".into())?;
        world.cut_server_power(SECOND, FOR_GOOD);
        world.run_for(ms(20_000))?;
        let is_led = show(&mut world, FIRST).leader(site).is_some();
        Rule::Progress.require(is_led, || "all were repaired, and yet one death stops the seam".into())?;
    }
    Ok(())
}

/// The terms of the first server's seams, added up.
fn terms(world: &World) -> u64 {
    seams(world, FIRST).iter().map(|seam| seam.term).sum()
}

/// Each neighbour's echo is then about as old as makes it late, now just over and now just under.
#[cfg_attr(test, test)]
pub(crate) fn seams_keep_their_leaders_when_all_neighbours_are_equally_slow() -> Verdict {
    let mut elections = Vec::new();
    for one_way_ms in (80..=240).step_by(20) {
        let mut world = stage(one_site(3, 3), one_way_ms)?;
        gather(&mut world)?;
        world.plan.near_delay = ms(one_way_ms);
        world.run_for(ms(10_000))?;
        let before = terms(&world);
        world.run_for(ms(120_000))?;
        elections.push((one_way_ms, terms(&world) - before));
        // The first learns the terms, and the second watches for longer if those have changed.
        come_to_rest(&mut world)?;
        come_to_rest(&mut world)?;
    }
    elections.retain(|&(_, count)| count > 0);
    Rule::Quiet.require(elections.is_empty(), || {
        format!("an idle cluster with no fault held elections: (one way in ms, terms) {elections:?}")
    })
}
