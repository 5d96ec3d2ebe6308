//! A site's devices, and the host that leads its seam. The oracle judges none of this, since it costs only time.

use std::collections::VecDeque;

use seamline_core::ServerId;

use super::{all_but, catch_moment, ids, machine, ms, one_site, put, server_of, show, stage, trade};
#[cfg(test)]
use crate::machine::SlowLink;
use crate::machine::Starvation;
use crate::plan::{Plan, scope};
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
const SECOND: ServerId = ServerId(2);

/// The one server that serves all the devices, if there is one.
pub(super) fn host_of_all(world: &World) -> Option<ServerId> {
    let first = server_of(world, 0);
    first.filter(|_| (0..world.handhelds.len()).all(|device| server_of(world, device) == first))
}

/// A site that has been trading at the first of its hosts.
fn gathered(servers: u16, seed: u64) -> Verdict<World> {
    let mut world = stage(one_site(servers, 12), seed)?;
    trade(&mut world, 5, |_| Ok(()))?;
    gather(&mut world).map(|()| world)
}

/// Waits until the lead and the devices are where they will stay.
pub(super) fn gather(world: &mut World) -> Verdict {
    catch_moment(world, "the site is at its first host", |world| {
        show(world, FIRST).leader(scope("north")) == Some(FIRST) && host_of_all(world) == Some(FIRST)
    })
}

fn require_elsewhere(world: &mut World) -> Verdict {
    let leader = show(world, SECOND).leader(scope("north"));
    let is_whole = leader.is_some_and(|leader| leader != FIRST) && host_of_all(world) == leader;
    Rule::Progress
        .require(is_whole, || format!("the site is not together at a new leader: that is {leader:?}"))
}

/// Any other winner would hand over two seconds later, and the move would end every till's shortages.
#[test]
fn a_new_sites_first_host_wins_its_first_election_although_it_is_the_last_to_serve() -> Verdict {
    for seed in 0..40 {
        let mut world = World::new(one_site(3, 1), crate::dice::Dice::new(seed));
        machine(&mut world, FIRST).starvation = Some(Starvation { pause_max: ms(60), sync_max: ms(20) });
        let leader = |world: &mut World| {
            world.give_order(SECOND, &seamline_server::Order::Show)?.leader(scope("north"))
        };
        catch_moment(&mut world, "the site has a leader", |world| leader(world).is_some())?;
        let leader = leader(&mut world);
        Rule::Progress.require(leader == Some(FIRST), || format!("with seed {seed}, {leader:?} has won"))?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_leaves_a_slow_leader_together_and_comes_back_when_it_is_well() -> Verdict {
    let mut world = gathered(3, 0)?;
    machine(&mut world, FIRST).slow_until = FOR_GOOD;
    trade(&mut world, 4, |_| Ok(()))?;
    require_elsewhere(&mut world)?;
    trade(&mut world, 20, require_elsewhere)?;

    machine(&mut world, FIRST).slow_until = world.now;
    let longest = trade(&mut world, 15, |_| Ok(()))?;
    Rule::Progress.require(host_of_all(&world) == Some(FIRST), || "the site has not come back".into())?;
    Rule::Progress.require(longest < ms(300), || format!("coming back kept a receipt for {longest:?}"))
}

/// Its syncs are far too quick for any timeout.
#[cfg_attr(test, test)]
pub(crate) fn a_leader_that_is_only_degraded_hands_its_site_over() -> Verdict {
    let mut world = gathered(3, 0)?;
    machine(&mut world, FIRST).starvation = Some(Starvation { pause_max: ms(1), sync_max: ms(300) });
    trade(&mut world, 5, |_| Ok(()))?;
    require_elsewhere(&mut world)
}

/// Whatever the leader has to say of it comes late, and its heartbeats keep coming.
#[test]
fn a_site_is_quick_to_leave_a_leader_with_a_slow_lossy_link() -> Verdict {
    for (seed, round_trip_ms) in (0..).zip([120, 250, 400, 500, 500, 500, 900]) {
        let mut world = gathered(6, seed)?;
        let struck_at = world.now;
        machine(&mut world, FIRST).slow_link =
            SlowLink { until: FOR_GOOD, round_trip: ms(round_trip_ms), lost_percent: 1 };
        let longest = trade(&mut world, 10, |world| {
            let has_leader = ids(&[2, 3])
                .into_iter()
                .any(|id| show(world, id).present[&id].leading.contains(&scope("north")));
            let is_in_time = has_leader || round_trip_ms < 400 || world.now < struck_at + ms(1000);
            Rule::Progress.require(is_in_time, || format!("no new leader, at {round_trip_ms} ms"))
        })?;
        require_elsewhere(&mut world)?;
        Rule::Progress
            .require(longest < ms(1500), || format!("a receipt took {longest:?}, at {round_trip_ms} ms"))?;
    }
    Ok(())
}

/// All that the leader sends trickles out at a fifth of its pace. Heartbeats come often enough for its lease, but an offer
/// to hand over is stuck behind them. So the others must decide to leave it.
#[cfg_attr(test, test)]
pub(crate) fn voters_desert_a_leader_whose_messages_fall_ever_further_behind() -> Verdict {
    let mut world = gathered(3, 0)?;
    let (struck_at, others, mut queue) = (world.now, all_but(&world, FIRST), VecDeque::new());
    while !others.iter().any(|&id| show(&mut world, id).present[&id].leading.contains(&scope("north"))) {
        Rule::Progress
            .require(world.now < struck_at + ms(1000), || "the late leader is still followed".into())?;
        let due_at = struck_at + (world.now - struck_at) * 5;
        for &to in &others {
            queue.extend(world.links.take_held(FIRST, to).into_iter().map(|message| (due_at, to, message)));
            world.links.hold(FIRST, to);
        }
        let due = queue.partition_point(|(at, ..)| *at <= world.now);
        queue.drain(..due).for_each(|(_, to, message)| world.deliver_to_peer(FIRST, to, message));
        world.run_for(ms(1))?;
    }
    Ok(())
}

/// Every server is held up at once, as by its hypervisor. None has heard from the others for all that time.
#[test]
fn a_pause_of_all_servers_moves_nobody() -> Verdict {
    let mut world = gathered(3, 0)?;
    for server in world.servers() {
        machine(&mut world, server).paused_until = world.now + ms(550);
    }
    trade(&mut world, 3, |world| {
        assert_eq!(
            (show(world, FIRST).leader(scope("north")), host_of_all(world)),
            (Some(FIRST), Some(FIRST))
        );
        Ok(())
    })
    .map(drop)
}

/// The far servers could acknowledge the old leader's batches. A device that was shown one would be stuck with it.
#[cfg_attr(test, test)]
pub(crate) fn a_site_ends_up_with_its_quorum_when_its_leader_is_split_off_with_far_servers() -> Verdict {
    for seed in 0..4 {
        let mut world = gathered(6, seed)?;
        let (quorum, rest): (Vec<_>, Vec<_>) =
            world.servers().into_iter().partition(|id| matches!(id.0, 2 | 3));
        world.links.divide(&quorum, &rest, false, FOR_GOOD);
        trade(&mut world, 2, |_| Ok(()))?;
        require_elsewhere(&mut world)?;
        trade(&mut world, 10, require_elsewhere)?;
    }
    Ok(())
}

/// The old leader serves again by then, with the far servers for its second disk, and devices dial it first.
#[cfg_attr(test, test)]
pub(crate) fn devices_that_were_offline_when_the_servers_split_join_the_side_with_the_quorum() -> Verdict {
    for seed in 0..4 {
        let mut world = gathered(6, seed)?;
        let back_at = world.now + ms(6000);
        (0..6).for_each(|device| world.take_offline(device, back_at));
        world.links.divide(&ids(&[2, 3]), &ids(&[1, 4, 5, 6]), false, FOR_GOOD);
        trade(&mut world, 6, |_| Ok(()))?;
        for _ in 0..4 {
            world.add_device(scope("north"));
        }
        world.run_for(ms(1000))?;
        trade(&mut world, 8, |world| {
            let is_astray = (0..world.handhelds.len()).any(|device| server_of(world, device) == Some(FIRST));
            Rule::Progress.require(!is_astray, || "a device has joined the side with no quorum".into())
        })?;
        require_elsewhere(&mut world)?;
    }
    Ok(())
}

/// It has been serving all along, and its own batches are quick again as soon as the split heals.
#[cfg_attr(test, test)]
pub(crate) fn a_server_that_is_back_from_a_split_catches_up_before_it_takes_the_lead() -> Verdict {
    let mut plan = one_site(6, 12);
    plan.tuning.causes_bytes = 512;
    let mut world = stage(plan, 0)?;
    gather(&mut world)?;
    world.links.divide(&ids(&[2, 3]), &ids(&[1, 4, 5, 6]), false, FOR_GOOD);
    trade(&mut world, 5, |_| Ok(()))?;
    trade(&mut world, 20, |world| put(world, 0, "row", 500))?;
    world.links.rejoin();
    let longest = trade(&mut world, 50, |_| Ok(()))?;
    Rule::Progress.require(longest < ms(300), || format!("coming back kept a receipt for {longest:?}"))?;
    Rule::Progress.require(host_of_all(&world) == Some(FIRST), || "the site has not come back".into())
}

#[test]
fn a_device_that_can_reach_only_the_side_with_no_quorum_is_served_there() -> Verdict {
    let mut world = gathered(6, 0)?;
    world.handhelds[0].confined_to = Some(FIRST);
    world.links.divide(&ids(&[2, 3]), &ids(&[1, 4, 5, 6]), false, FOR_GOOD);
    trade(&mut world, 6, |_| Ok(()))?;
    assert!(trade(&mut world, 5, |_| Ok(()))? < ms(500));
    assert_eq!(server_of(&world, 0), Some(FIRST));
    Ok(())
}

#[test]
fn the_last_host_of_a_site_gives_receipts_with_no_leader() -> Verdict {
    let mut world = gathered(6, 0)?;
    for host in [SECOND, ServerId(3)] {
        machine(&mut world, host).paused_until = FOR_GOOD;
    }
    trade(&mut world, 8, |_| Ok(()))?;
    assert!(trade(&mut world, 10, |_| Ok(()))? < ms(500));
    assert_eq!(host_of_all(&world), Some(FIRST));
    Ok(())
}

/// The far servers' batches reach the lead host, but not the neighbours that acknowledge that one's.
/// In the second world they have edits for north, so the lead host names them at once.
#[cfg_attr(test, test)]
pub(crate) fn a_local_sale_does_not_wait_for_a_far_batch() -> Verdict {
    [one_site(6, 40), Plan::calm(40)].into_iter().try_for_each(keep_far_batches_from_the_neighbours)
}

fn keep_far_batches_from_the_neighbours(plan: Plan) -> Verdict {
    let mut world = stage(plan, 0)?;
    trade(&mut world, 5, |_| Ok(()))?;
    let calm = trade(&mut world, 5, |_| Ok(()))?;
    let neighbours =
        Vec::from_iter(ids(&[1, 2, 3]).into_iter().filter(|&it| Some(it) != server_of(&world, 0)));
    world.links.divide(&ids(&[4, 5, 6]), &neighbours, true, FOR_GOOD);
    let longest = trade(&mut world, 5, |_| Ok(()))?;
    Rule::Progress
        .require(longest <= calm + ms(10), || format!("a receipt took {longest:?}, and {calm:?} before"))
}
