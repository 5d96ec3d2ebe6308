//! A server's state must not grow under a fixed set of keys, and must still have what it needs to notice a forgery.

use seamline_core::protocol::{ToServer, Upload};
use seamline_core::{Edit, Op, RunId, ServerId, Shape};

use super::last_copies::status;
use super::{ids, ms, one_site, put, stage};
use crate::forgery::require_agreement;
use crate::plan::scope;
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// Five servers, and two tills at the first that see each other's rows. Every allowance is full within seconds.
fn stage_tills() -> Verdict<World> {
    let mut plan = one_site(5, 2);
    plan.tuning.tombstones = 20;
    plan.tuning.checkpoint_interval = ms(1000);
    (plan.tuning.segment_bytes, plan.tuning.log_bytes_min, plan.tuning.log_bytes_max) = (4096, 0, 16 << 10);
    let mut world = stage(plan, 0)?;
    for till in 0..2 {
        world.handhelds[till].confined_to = Some(ServerId(1));
        world.take_offline(till, world.now);
        world.with_app(till, |app| app.watch(Shape::new(scope("north"), "row/")))?;
    }
    Ok(world)
}

/// The tills overwrite five rows by turns. Returns the most that any of the first two servers held meanwhile.
fn overwrite_for(world: &mut World, seconds: usize) -> Verdict<u64> {
    let mut most = 0;
    for step in 0..10 * seconds {
        put(world, step % 2, &format!("row/{}", step % 5), 20)?;
        world.run_for(ms(100))?;
        let held = [1, 2].map(|server| status(world, server).scopes.iter().map(|it| it.bytes).sum());
        most = held.into_iter().fold(most, u64::max);
    }
    Ok(most)
}

fn require_bounded(world: &mut World) -> Verdict {
    let (early, later) = (overwrite_for(world, 40)?, overwrite_for(world, 160)?);
    Rule::Quiet.require(later < early * 3 / 2, || format!("the state grows from {early} to {later} bytes"))
}

#[cfg_attr(test, test)]
pub(crate) fn state_stops_growing_under_a_fixed_set_of_keys() -> Verdict {
    let mut world = stage_tills()?;
    require_bounded(&mut world)?;
    // A host that copies the scope comes to agree with those that have forgotten so much.
    world.replace_disk(ServerId(3), Default::default(), ms(1000));
    overwrite_for(&mut world, 20)?;
    require_agreement(&mut world, "row/")?;
    let is_calm = (1..=3).all(|server| status(&world, server).counters.digests_differed == 0);
    Rule::Convergence.require(is_calm, || "hosts differ by what they have forgotten".into())
}

/// A known bug, bounds-3.
#[test]
#[should_panic(expected = "the state grows")]
fn state_stops_growing_although_a_member_stays_away() {
    let mut world = stage_tills().unwrap();
    world.cut_server_power(ServerId(5), FOR_GOOD);
    require_bounded(&mut world).unwrap();
}

/// A known bug, limits-17.
#[test]
#[should_panic(expected = "each opening leaves something")]
fn a_devices_earlier_openings_are_forgotten() {
    let mut world = stage_tills().unwrap();
    let [early, later] = [20, 200].map(|openings| {
        for _ in 0..openings {
            world.stop_device(0, ms(10));
            world.run_for(ms(500)).unwrap();
            put(&mut world, 0, "row/0", 20).unwrap();
            world.run_for(ms(500)).unwrap();
        }
        overwrite_for(&mut world, 40).unwrap();
        overwrite_for(&mut world, 20).unwrap()
    });
    assert!(later < early + 180 * 10, "each opening leaves something: {early} bytes grow to {later}");
}

/// Whether a forger is named that uploads a second group so long after its first. That must change nothing.
#[cfg(test)]
fn is_named_after(seconds: usize) -> Verdict<bool> {
    let (mut world, north, run) = (stage_tills()?, scope("north"), RunId(1));
    for (amount, seconds) in [(1, seconds), (2, 1)] {
        let groups = vec![vec![Edit { scope: north, key: "row/count".into(), op: Op::Add(amount) }]];
        world.say_as_forger((ServerId(1), north), run, ToServer::Upload(Upload { run, first: 1, groups }));
        overwrite_for(&mut world, seconds)?;
    }
    require_agreement(&mut world, "row/")?;
    assert_eq!(world.inspect(ServerId(1), north)?["row/count"].count, 1);
    Ok(status(&world, 1).counters.forged_groups > 0)
}

#[test]
fn a_forger_is_named_at_its_upload() {
    assert!(is_named_after(1).unwrap());
}

/// A known bug, bounds-1.
#[test]
#[should_panic(expected = "the forger is not named")]
fn a_forger_is_named_however_long_it_waits() {
    assert!(is_named_after(40).unwrap(), "the forger is not named");
}

/// The floor leaves the far side behind, and its host then copies the scope, so only the near side can notice.
#[cfg_attr(test, test)]
pub(crate) fn a_forgery_is_noticed_after_a_partition_that_outlasts_the_logs() -> Verdict {
    let (mut world, north, run) = (stage_tills()?, scope("north"), RunId(1));
    overwrite_for(&mut world, 5)?;
    world.links.divide(&ids(&[3, 4]), &ids(&[1, 2, 5]), false, FOR_GOOD);
    for server in ids(&[1, 3]) {
        let groups = vec![vec![Edit { scope: north, key: "row/count".into(), op: Op::Add(server.0.into()) }]];
        world.say_as_forger((server, north), run, ToServer::Upload(Upload { run, first: 1, groups }));
    }
    overwrite_for(&mut world, 90)?;
    require_agreement(&mut world, "row/")?;
    let is_named = status(&world, 1).counters.forged_groups > 0;
    Rule::Alarm.require(is_named, || "the forger is not named".into())
}

/// The far side is removed alive. A till then brings its forged row across, which must go. Returns a near host's counters.
///
/// The near side forgets only if the far one runs on empty disks for a while, and then gets its own back.
#[cfg(test)]
fn bring_a_forgery_by_removed_servers(is_forgotten: bool) -> Verdict<seamline_server::Counters> {
    use seamline_server::{Order, Overview};

    use crate::ousting::insist;

    let (mut world, north, run) = (stage_tills()?, scope("north"), RunId(1));
    let gate = world.add_device(north);
    world.handhelds[gate].confined_to = Some(ServerId(3));
    overwrite_for(&mut world, 1)?;
    world.take_offline(gate, world.now);
    world.with_app(gate, |app| app.watch(Shape::new(north, "row/")))?;
    overwrite_for(&mut world, 5)?;
    world.links.divide(&ids(&[3, 4]), &ids(&[1, 2, 5]), false, FOR_GOOD);
    for server in ids(&[1, 3]) {
        let groups = vec![vec![Edit { scope: north, key: format!("row/of-{server}"), op: Op::Add(1) }]];
        world.say_as_forger((server, north), run, ToServer::Upload(Upload { run, first: 1, groups }));
    }
    overwrite_for(&mut world, 5)?;
    let has_row = |world: &mut World, key: &str| {
        world.with_app(gate, |app| Ok(app.run.replica.view().count(north, key).is_ok_and(|it| it > 0)))
    };
    assert!(has_row(&mut world, "row/of-3")?);
    let mut disks = Vec::new();
    if is_forgotten {
        world.take_offline(gate, world.now + ms(130_000));
        for server in ids(&[3, 4]) {
            disks.push((server, world.snapshot(server)));
            world.replace_disk(server, Default::default(), ms(1000));
        }
        world.links.rejoin();
        overwrite_for(&mut world, 60)?;
        world.links.divide(&ids(&[3, 4]), &ids(&[1, 2, 5]), false, FOR_GOOD);
    }
    for leaver in ids(&[4, 3]) {
        let is_idle = |overview: &Overview| overview.duties(leaver).is_empty();
        insist(&mut world, ServerId(1), &Order::Drain(leaver, None), is_idle)?;
        let is_removed = |overview: &Overview| overview.placement.removed.contains_key(&leaver);
        insist(&mut world, ServerId(1), &Order::RemoveServer(leaver), is_removed)?;
    }
    overwrite_for(&mut world, 60)?;
    disks.into_iter().for_each(|(server, disk)| world.replace_disk(server, disk, ms(0)));
    world.links.rejoin();
    world.handhelds[gate].confined_to = Some(ServerId(1));
    world.take_offline(gate, world.now);
    overwrite_for(&mut world, 60)?;
    world.run_for(ms(10_000))?;
    assert!(has_row(&mut world, "row/of-1")? && !has_row(&mut world, "row/of-3")?);
    Ok(status(&world, 1).counters)
}

#[test]
fn a_forgery_that_removed_servers_bring_raises_an_alarm_and_leaves_no_row() -> Verdict {
    let counters = bring_a_forgery_by_removed_servers(true)?;
    assert_eq!((counters.unchecked_groups, counters.forged_groups), (1, 0));
    Ok(())
}

#[test]
fn a_forger_is_named_however_long_removed_servers_were_away() -> Verdict {
    let counters = bring_a_forgery_by_removed_servers(false)?;
    assert_eq!((counters.unchecked_groups, counters.forged_groups), (0, 1));
    Ok(())
}

#[test]
fn state_stops_growing_once_a_dead_server_is_shut_out() -> Verdict {
    use seamline_server::Order;

    use crate::ousting::insist;

    let (mut world, dead) = (stage_tills()?, ServerId(5));
    world.cut_server_power(dead, FOR_GOOD);
    insist(&mut world, ServerId(1), &Order::Drain(dead, None), |it| it.duties(dead).is_empty())?;
    insist(&mut world, ServerId(1), &Order::RemoveServer(dead), |it| {
        it.placement.removed.contains_key(&dead)
    })?;
    insist(&mut world, ServerId(1), &Order::ShutOut(dead), |it| it.placement.shut_out.contains(&dead))?;
    require_bounded(&mut world)
}

/// A till's server seals its edit while cut off, and loses its disk. That disk is put back once the edit that the till
/// has uploaded in its place is forgotten. Returns the hosts' counters.
#[cfg(test)]
fn put_back_a_disk_that_adds(amount: i64) -> Verdict<[seamline_server::Counters; 3]> {
    let (mut world, north, run, first) = (stage_tills()?, scope("north"), RunId(1), ServerId(3));
    let upload = |amount| {
        let groups = vec![vec![Edit { scope: north, key: "row/count".into(), op: Op::Add(amount) }]];
        ToServer::Upload(Upload { run, first: 1, groups })
    };
    overwrite_for(&mut world, 5)?;
    world.links.divide(&[first], &ids(&[1, 2, 4, 5]), false, world.now + ms(600));
    world.say_as_forger((first, north), run, upload(amount));
    world.run_for(ms(300))?;
    let disk = world.snapshot(first);
    world.replace_disk(first, Default::default(), ms(1000));
    world.say_as_forger((ServerId(1), north), run, upload(1));
    overwrite_for(&mut world, 60)?;
    world.replace_disk(first, disk, ms(0));
    require_agreement(&mut world, "row/")?;
    assert_eq!(world.inspect(first, north)?["row/count"].count, 1);
    Ok([1, 2, 3].map(|server| status(&world, server).counters))
}

#[test]
fn a_repeat_that_an_old_disk_brings_counts_once_and_raises_no_alarm() -> Verdict {
    for counters in put_back_a_disk_that_adds(1)? {
        assert_eq!([counters.unchecked_groups, counters.forged_groups, counters.digests_differed], [0; 3]);
    }
    Ok(())
}

/// A known bug, bounds-1. The hosts agree and the forgery changes nothing, but they cannot tell it from that repeat.
#[test]
#[should_panic(expected = "the forgery raises no alarm")]
fn a_forgery_that_an_old_disk_brings_raises_an_alarm() {
    let counters = put_back_a_disk_that_adds(2).expect("the hosts agree");
    let has_alarm =
        counters.iter().any(|it| it.unchecked_groups + it.forged_groups + it.digests_differed > 0);
    assert!(has_alarm, "the forgery raises no alarm");
}
