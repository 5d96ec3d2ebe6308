//! A leader leaves entries behind that were never committed, or never emitted. Whoever follows must not mistake them.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::{Epoch, Order, SeamCondition};

use super::last_copies::status;
use super::leads::gather;
use super::voters::{Lost, force, seam, site_with_stock, with_last_decision_in_no_log};
use super::{all_but, catch_moment, ids, machine, ms, one_site, put_value, server_of, show, stage};
use crate::oracle::Stock;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
const SECOND: ServerId = ServerId(2);
const THIRD: ServerId = ServerId(3);

/// The leader is cut off as it proposes a grant, and the others commit another in its place. One of those then dies, and
/// the other's disk is put back to before it all. `trouble` comes just before the seam is forced.
fn force_after_a_replaced_proposal(seed: u64, trouble: fn(&mut World)) -> Verdict<World> {
    let (mut world, site) = (site_with_stock(seed)?, scope("north"));
    let (old_disk, entries) = (world.snapshot(SECOND), seam(&world, FIRST, site).entries);
    world.links.divide(&[FIRST], &all_but(&world, FIRST), false, FOR_GOOD);
    world.with_app(0, |app| app.insist(0, 1))?;
    catch_moment(&mut world, "the leader proposes", |world| seam(world, FIRST, site).entries > entries)?;
    world.take_offline(0, FOR_GOOD);
    catch_moment(&mut world, "another leads", |world| {
        show(world, SECOND).leader(site).is_some_and(|it| it != FIRST)
            && server_of(world, 1).is_some_and(|it| it != FIRST)
    })?;
    let entries = seam(&world, THIRD, site).entries;
    world.with_app(1, |app| app.insist(0, 2))?;
    catch_moment(&mut world, "it decides", |world| seam(world, THIRD, site).entries > entries)?;
    world.run_for(ms(1000))?;
    world.take_offline(1, FOR_GOOD);
    world.stop_server(THIRD, FOR_GOOD);
    world.replace_disk(SECOND, old_disk, Duration::ZERO);
    trouble(&mut world);
    world.links.rejoin();
    world.run_for(ms(3000))?;
    force(&mut world, ServerId(1 + (seed % 2) as u16))?;
    world.mend_servers();
    world.run_for(ms(30_000)).map(|()| world)
}

/// The old voters' decisions must merge like any that were overruled.
fn require_one_group_for_each_dot(world: &World) -> Verdict {
    let counters = [1, 2, 3].map(|server| status(world, server).counters);
    Rule::Convergence
        .require(counters.iter().all(|it| it.digests_differed == 0), || "one dot names two groups".into())?;
    Rule::Alarm
        .require(counters.iter().all(|it| it.overruled_decisions > 0), || "nothing is overruled".into())
}

#[test]
fn a_force_leaves_out_what_a_running_leader_could_not_commit() -> Verdict {
    (0..4)
        .try_for_each(|seed| require_one_group_for_each_dot(&force_after_a_replaced_proposal(seed, |_| ())?))
}

#[cfg_attr(test, test)]
pub(crate) fn a_force_leaves_out_what_a_restarted_leader_could_not_commit() -> Verdict {
    for seed in 0..4 {
        let mut world =
            force_after_a_replaced_proposal(seed, |world| world.stop_server(FIRST, Duration::ZERO))?;
        require_one_group_for_each_dot(&world)?;
        require_same_rows(&mut world)?;
    }
    Ok(())
}

fn require_same_rows(world: &mut World) -> Verdict {
    let rows = world.inspect(FIRST, scope("north"))?;
    for host in [SECOND, THIRD] {
        let is_same = world.inspect(host, scope("north"))? == rows;
        Rule::Convergence.require(is_same, || format!("server {host} has other rows"))?;
    }
    Ok(())
}

fn require_nothing_overruled(world: &mut World) -> Verdict {
    heal(world)?;
    let is_sound =
        [1, 2, 3].into_iter().all(|server| status(world, server).counters.overruled_decisions == 0);
    Rule::NoOversell
        .require(is_sound, || "a force with one voter missing has overruled a decision".into())?;
    audit(world, false)
}

/// The leader commits a grant with the third voter alone, which gets its batch too, and dies. The leader loses power, and
/// with that the batch. Only its seam log can say that the grant was more than a proposal.
#[cfg_attr(test, test)]
pub(crate) fn a_force_keeps_what_a_restarted_leader_had_emitted() -> Verdict {
    for seed in 0..4 {
        let (mut world, site) = (site_with_stock(seed)?, scope("north"));
        world.links.divide(&[SECOND], &all_but(&world, SECOND), false, FOR_GOOD);
        world.run_for(ms(5000))?;
        let (before, entries) = (world.snapshot(FIRST), seam(&world, FIRST, site).entries);
        machine(&mut world, FIRST).seam_sync_delay = ms(400);
        world.with_app(0, |app| app.insist(0, 1))?;
        catch_moment(&mut world, "the leader proposes", |world| seam(world, FIRST, site).entries > entries)?;
        world.run_for(ms(200))?;
        let sealed = status(&world, 1).counters.sealed_groups;
        catch_moment(&mut world, "it emits", |world| status(world, 1).counters.sealed_groups > sealed)?;
        world.run_for(ms(60))?;
        (0..2).for_each(|device| world.take_offline(device, FOR_GOOD));
        world.stop_server(THIRD, FOR_GOOD);
        world.cut_server_power(FIRST, Duration::ZERO);
        let host = world.hosts.get_mut(&FIRST).expect("the server exists");
        (host.volumes.lanes, host.volumes.state) = (before.lanes, before.state);
        host.machine.seam_sync_delay = Duration::ZERO;
        world.links.rejoin();
        world.run_for(ms(3000))?;
        force(&mut world, SECOND)?;
        require_nothing_overruled(&mut world)?;
    }
    Ok(())
}

/// The leader loses power as it proposes a grant, which only the second voter could get. It is vouched for, and commits
/// another with the third. The second has been cut off all the while, and forces the seam.
///
/// The leader's sync takes 400 ms. If the power goes later than that, its disk comes back as an old copy, and the vouch is false.
fn force_after_a_forgotten_proposal(power_lasts: Duration) -> Verdict<World> {
    force_after_a_power_cut(ms(400), |world| world.run_for(power_lasts))
}

/// The same, with any time for the leader's sync, and anything between its proposal and the power cut.
fn force_after_a_power_cut(sync_time: Duration, meanwhile: impl Fn(&mut World) -> Verdict) -> Verdict<World> {
    let (site, stock) = (scope("north"), vec![Stock::new(0, scope("north"), false, 4)]);
    let mut world = stage(Plan { stock, near_delay: ms(10), ..one_site(5, 2) }, 0)?;
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    let (before, entries) = (world.snapshot(FIRST), seam(&world, FIRST, site).entries);
    machine(&mut world, FIRST).seam_sync_delay = sync_time;
    world.links.cut(FIRST, THIRD, FOR_GOOD);
    world.with_app(0, |app| app.insist(0, 1))?;
    catch_moment(&mut world, "the leader proposes", |world| seam(world, FIRST, site).entries > entries)?;
    meanwhile(&mut world)?;
    world.take_offline(0, FOR_GOOD);
    world.cut_server_power(FIRST, Duration::ZERO);
    let host = world.hosts.get_mut(&FIRST).expect("the server exists");
    (host.volumes.seams, host.machine.seam_sync_delay) = (before.seams, Duration::ZERO);
    world.links.rejoin();
    world.links.divide(&[FIRST, THIRD], &ids(&[2, 4, 5]), false, FOR_GOOD);
    world.handhelds[1].confined_to = Some(THIRD);
    world.run_for(ms(10_000))?;
    let vouch = Order::Vouch(FIRST, show(&mut world, FIRST).present[&FIRST].start);
    insist(&mut world, FIRST, &vouch, |overview| overview.leader(site).is_some())?;
    world.with_app(1, |app| app.insist(0, 2))?;
    world.run_for(ms(5000))?;
    force(&mut world, SECOND)?;
    world.mend_servers();
    world.run_for(ms(30_000)).map(|()| world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_force_leaves_out_a_proposal_that_its_author_has_forgotten() -> Verdict {
    let mut world = force_after_a_forgotten_proposal(ms(100))?;
    require_one_group_for_each_dot(&world)?;
    require_same_rows(&mut world)
}

/// These servers restart while the leader's sync is under way, so the second voter asks for the others' logs.
fn force_after_restarts_and_a_power_cut(restarting: &[ServerId]) -> Verdict {
    require_one_group_for_each_dot(&force_after_a_power_cut(ms(8000), |world| {
        let until = world.now + ms(7000);
        world.take_offline(0, FOR_GOOD);
        restarting.iter().for_each(|&server| world.stop_server(server, Duration::ZERO));
        world.run_for(ms(100))?;
        catch_moment(world, "the second has rejoined", |world| {
            world.now >= until || seam(world, SECOND, scope("north")).condition != SeamCondition::Starting
        })
    })?)
}

#[cfg_attr(test, test)]
pub(crate) fn a_starting_voter_copies_no_proposal_that_its_leader_could_forget() -> Verdict {
    force_after_restarts_and_a_power_cut(&[SECOND])
}

#[cfg_attr(test, test)]
pub(crate) fn a_starting_voter_copies_no_proposal_that_a_restarted_leader_could_forget() -> Verdict {
    force_after_restarts_and_a_power_cut(&[FIRST, SECOND])
}

/// The leader syncs a proposal that reaches nobody yet, and `meanwhile` comes. It then loses its disk and rejoins, and
/// `afterwards` comes. It commits another grant with the third voter, and the second forces the seam alone.
fn force_after_a_lost_disk<T>(
    meanwhile: impl Fn(&mut World) -> Verdict<T>,
    afterwards: impl Fn(&mut World, T) -> Verdict,
) -> Verdict {
    let (site, stock) = (scope("north"), vec![Stock::new(0, scope("north"), false, 4)]);
    let mut world = stage(Plan { stock, near_delay: ms(10), ..one_site(5, 2) }, 0)?;
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    let (before, entries) = (world.snapshot(FIRST), seam(&world, FIRST, site).entries);
    world.links.cut(FIRST, THIRD, FOR_GOOD);
    world.links.hold(FIRST, SECOND);
    world.with_app(0, |app| app.insist(0, 1))?;
    catch_moment(&mut world, "the leader proposes", |world| seam(world, FIRST, site).entries > entries)?;
    world.run_for(ms(100))?;
    world.take_offline(0, FOR_GOOD);
    let kept = meanwhile(&mut world)?;
    world.cut_server_power(FIRST, Duration::ZERO);
    world.hosts.get_mut(&FIRST).expect("the server exists").volumes.seams = before.seams;
    world.links.cut(FIRST, THIRD, Duration::ZERO);
    catch_moment(&mut world, "the leader has rejoined", |world| has_rejoined(world, FIRST))?;
    afterwards(&mut world, kept)?;
    world.links.divide(&[FIRST, THIRD], &ids(&[2, 4, 5]), false, FOR_GOOD);
    world.handhelds[1].confined_to = Some(THIRD);
    world.run_for(ms(10_000))?;
    world.with_app(1, |app| app.insist(0, 2))?;
    world.run_for(ms(5000))?;
    force(&mut world, SECOND)?;
    world.mend_servers();
    world.run_for(ms(30_000))?;
    require_one_group_for_each_dot(&world)?;
    require_same_rows(&mut world)
}

fn has_rejoined(world: &World, server: ServerId) -> bool {
    world.hosts[&server].server.is_some()
        && seam(world, server, scope("north")).condition != SeamCondition::Starting
}

#[cfg_attr(test, test)]
pub(crate) fn a_voter_takes_no_proposal_that_its_leader_has_since_lost() -> Verdict {
    force_after_a_lost_disk(
        |world| Ok(world.links.take_held(FIRST, SECOND)),
        |world, late| {
            // The second does not listen to a leader for a second after that has gone out of service.
            world.links.divide(&[SECOND], &[FIRST, THIRD], false, FOR_GOOD);
            for _ in 0..20 {
                world.links.cut(FIRST, SECOND, Duration::ZERO);
                late.iter().for_each(|message| world.deliver_to_peer(FIRST, SECOND, message.clone()));
                world.links.cut(FIRST, SECOND, FOR_GOOD);
                world.run_for(ms(100))?;
            }
            Ok(())
        },
    )
}

/// The second voter has the leader's answer from before the loss, and gets the third's only after it.
#[cfg_attr(test, test)]
pub(crate) fn a_starting_voter_copies_no_proposal_that_its_leader_has_since_lost() -> Verdict {
    force_after_a_lost_disk(
        |world| {
            world.links.take_held(FIRST, SECOND);
            world.links.cut(THIRD, SECOND, FOR_GOOD);
            world.stop_server(SECOND, Duration::ZERO);
            catch_moment(world, "the leader has answered", |world| {
                world.hosts[&SECOND].server.is_some()
                    && seam(world, SECOND, scope("north")).waiting_for == [THIRD]
            })
        },
        |world, ()| {
            world.links.cut(THIRD, SECOND, Duration::ZERO);
            catch_moment(world, "the second has rejoined", |world| has_rejoined(world, SECOND))
        },
    )
}

/// One number then names two decisions, so the seam has forked.
#[test]
fn hosts_raise_an_alarm_stop_and_agree_again_if_a_force_has_kept_a_replaced_proposal() -> Verdict {
    let mut world = force_after_a_forgotten_proposal(ms(600))?;
    let counters = [1, 2, 3].map(|server| status(&world, server).counters);
    assert!(counters.iter().any(|it| it.digests_differed > 0), "the force has not kept the proposal");
    let is_alarmed = counters.iter().all(|it| it.digests_differed + it.overruled_decisions > 0);
    Rule::Alarm.require(is_alarmed, || "the hosts have differed in silence".into())?;
    let rows = world.inquire_rows(FIRST, scope("north")).expect("it serves");
    assert!(!rows.is_empty());
    for host in [FIRST, SECOND, THIRD] {
        let is_stopped = world.doubt_at(host).is_some_and(|it| it.is_forked)
            && world.inspect(host, scope("north")).is_err();
        Rule::NoOversell.require(is_stopped, || format!("server {host} goes on after a fork"))?;
        let is_same = world.inquire_rows(host, scope("north")).as_ref() == Some(&rows);
        Rule::Convergence.require(is_same, || format!("server {host} has other rows"))?;
    }
    Ok(())
}

/// The third voter's disk has a term that nobody else has heard of, while the other two go on in theirs.
#[cfg_attr(test, test)]
pub(crate) fn a_starting_voter_tells_a_leader_of_a_later_term() -> Verdict {
    let (mut world, site) = (site_with_stock(0)?, scope("north"));
    let (term, disks) = (seam(&world, FIRST, site).term, [FIRST, SECOND].map(|it| (it, world.snapshot(it))));
    while seam(&world, THIRD, site).term < term + 3 {
        let leader = show(&mut world, THIRD).leader(site).expect("the seam is led");
        world.links.divide(&[leader], &all_but(&world, leader), false, world.now + ms(4000));
        world.run_for(ms(10_000))?;
    }
    world.stop_server(THIRD, FOR_GOOD);
    for (voter, disk) in disks {
        world.stop_server(voter, Duration::ZERO);
        world.hosts.get_mut(&voter).expect("the server exists").volumes.seams = disk.seams;
    }
    world.run_for(ms(10_000))?;
    for voter in [FIRST, SECOND] {
        let vouch = Order::Vouch(voter, show(&mut world, voter).present[&voter].start);
        world.give_order(voter, &vouch);
    }
    world.run_for(ms(10_000))?;
    assert!(show(&mut world, FIRST).leader(site).is_some() && seam(&world, FIRST, site).term < term + 3);
    heal(&mut world)
}

/// A decision is in the other voters' cuts, so every log has dropped it. But the third server's link is thin, and it forces.
#[cfg_attr(test, test)]
pub(crate) fn a_force_waits_for_the_decisions_that_the_voters_have_dropped_from_their_logs() -> Verdict {
    let (site, stock) = (scope("north"), vec![Stock::new(0, scope("north"), false, 4)]);
    let mut world = stage(Plan { stock, near_delay: ms(10), ..one_site(5, 2) }, 0)?;
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    world.links.throttle(THIRD, 100);
    let value = (0..100_000_u64).map(|place| (place.pow(3) % 1_000_003) as u8).collect();
    world.links.divide(&[FIRST, SECOND], &[THIRD], true, world.now + ms(300));
    put_value(&mut world, 0, "row", value)?;
    world.run_for(ms(500))?;
    world.with_app(0, |app| app.insist(0, 1))?;
    world.run_for(ms(1500))?;
    world.stop_server(FIRST, FOR_GOOD);
    world.stop_server(SECOND, Duration::ZERO);
    for _ in 0..20 {
        world.run_for(ms(1000))?;
        world.give_order(THIRD, &Order::ForceSeam(site, Epoch::default()));
    }
    assert!(seam(&world, THIRD, site).condition != SeamCondition::Electing, "the force has not begun");
    world.links.throttle(THIRD, 10_000_000);
    force(&mut world, THIRD)?;
    require_nothing_overruled(&mut world)
}

/// After damage, only the fourth server has the cause of a decision. It is away for long, and then its link is thin.
#[cfg_attr(test, test)]
pub(crate) fn a_takeover_that_waits_for_an_absent_site_raises_no_alarm() -> Verdict {
    let (site, heirs) = (scope("north"), ids(&[1, 2, 3]));
    let mut world = stage(Plan { stock: vec![Stock::new(0, site, false, 4)], ..one_site(4, 2) }, 0)?;
    gather(&mut world)?;
    come_to_rest(&mut world)?;
    let mut world = with_last_decision_in_no_log(world, Lost::Cause)?;

    let watch = |world: &mut World, seconds| {
        (0..10 * seconds).try_for_each(|_| {
            world.run_for(ms(100))?;
            // One that counts as stuck goes on without the cause.
            let leader =
                heirs.iter().find(|&&heir| seam(world, heir, site).condition == SeamCondition::Leading);
            let Some(&leader) = leader else { return Ok(()) };
            let is_calm = world.inspect(leader, site)?.contains_key("marker");
            Rule::Alarm.require(is_calm, || "a takeover that will end counts as stuck".into())
        })
    };
    watch(&mut world, 20)?;
    let is_waiting = |&heir| {
        let seam = seam(&world, heir, site);
        seam.condition == SeamCondition::TakingOver && seam.stalled_ms > 10_000
    };
    assert!(heirs.iter().any(is_waiting));
    world.stop_server(ServerId(4), Duration::ZERO);
    heirs.iter().for_each(|&heir| world.links.throttle(heir, 10_000));
    watch(&mut world, 20)?;
    heal(&mut world)?;
    audit(&mut world, false)
}
