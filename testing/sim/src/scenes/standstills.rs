//! A device that is connected goes on being sent cuts, however others write and whatever its server's disk does.

use std::time::Duration;

use seamline_core::{ServerId, Shape};
use seamline_device::{Error, Transaction};

use super::{catch_moment, ms, one_site, server_of, stage, trade};
use crate::oracle::Bucket;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const GATE: usize = 0;
const WRITER: usize = 1;
/// A counter of the writer's turns, in the shape that the gate watches.
const TURNS: &str = "list/turns";

fn watch(world: &mut World, prefix: &str) -> Verdict {
    let shape = Shape::new(scope("north"), prefix);
    let watched = world.with_app(GATE, |app| Ok(app.run.replica.watch(shape, Duration::ZERO)))?;
    watched.map_err(|error| Rule::NeverRefused.broken(error.to_string()))
}

/// Writes some rows of one size, and counts a turn.
fn write(world: &mut World, device: usize, keys: impl Iterator<Item = String>, bytes: usize) -> Verdict {
    commit(world, device, |transaction| {
        for key in keys {
            transaction.put_greatest(scope("north"), &key, vec![7; bytes])?;
        }
        transaction.add(scope("north"), TURNS, 1)
    })
}

fn commit(
    world: &mut World,
    device: usize,
    body: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>,
) -> Verdict {
    let committed = world.with_app(device, |app| Ok(app.run.replica.commit(app.now, body)))?;
    committed.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
}

fn turns_shown(world: &mut World) -> Verdict<Option<i64>> {
    world.with_app(GATE, |app| Ok(app.run.replica.view().count(scope("north"), TURNS).ok()))
}

/// Takes a turn every 10 ms for some seconds, and requires that the gate's view never stands still for longer than `limit`.
fn require_cuts(
    world: &mut World,
    seconds: usize,
    limit: Duration,
    mut take_turn: impl FnMut(&mut World, usize) -> Verdict,
) -> Verdict {
    let (mut shown, mut shown_at) = (turns_shown(world)?, world.now);
    for turn in 0..100 * seconds {
        take_turn(world, turn)?;
        world.run_for(ms(10))?;
        if turns_shown(world)? != shown {
            (shown, shown_at) = (turns_shown(world)?, world.now);
        }
        Rule::Progress
            .require(world.now - shown_at < limit, || format!("the gate has no cut for {limit:?}"))?;
    }
    Ok(())
}

/// A list of some rows at one server, with small pages.
fn stage_list(rows: usize, tombstones: u64) -> Verdict<World> {
    let mut plan = one_site(1, 2);
    plan.tuning.page_bytes = 4096;
    plan.tuning.tombstones = tombstones;
    let mut world = stage(plan, 0)?;
    for first in (0..rows).step_by(500) {
        write(&mut world, WRITER, (first..first + 500).map(|row| format!("list/{row:05}")), 1)?;
    }
    world.run_for(ms(5000)).map(|()| world)
}

/// The pass takes minutes, which is longer than changes are kept for their own sake, or tombstones here.
#[cfg_attr(test, test)]
pub(crate) fn a_long_first_sync_ends_although_rows_are_removed_meanwhile() -> Verdict {
    let mut world = stage_list(30_000, 100)?;
    world.plan.device_delay = ms(300);
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 250, ms(240_000), |world, turn| {
        let keys = [format!("basket/{}", turn + 1), format!("list/scan/{}", turn / 100)];
        write(world, WRITER, keys.into_iter(), 1)?;
        commit(world, WRITER, |transaction| transaction.remove(scope("north"), &format!("basket/{turn}")))
    })
}

/// The same writes, which the gate's link can carry, with room for a pass's changes and without.
#[test]
fn a_first_sync_ends_although_its_shape_changes_by_more_than_is_kept() -> Verdict {
    let sync_with = |recent_bytes| {
        let mut plan = one_site(1, 2);
        plan.tuning.page_bytes = 4096;
        plan.tuning.recent_bytes = recent_bytes;
        let mut world = stage(plan, 0)?;
        for first in (0..3000).step_by(500) {
            write(&mut world, WRITER, (first..first + 500).map(|row| format!("list/{row:05}")), 1)?;
        }
        world.run_for(ms(5000))?;
        world.plan.device_delay = ms(300);
        watch(&mut world, "list/")?;
        require_cuts(&mut world, 125, ms(120_000), |world, turn| {
            write(world, WRITER, [format!("list/{:05}", turn * 37 % 3000)].into_iter(), 2 + turn / 3000)
        })
    };
    assert!(sync_with(16 << 20).is_ok(), "the gate is served if the changes fit");
    sync_with(4096)
}

/// The whole list is rewritten many times during a pass, and is larger than any room that its changes will get.
#[cfg_attr(test, test)]
pub(crate) fn a_first_sync_ends_although_its_shape_is_rewritten_meanwhile() -> Verdict {
    let mut plan = one_site(1, 2);
    plan.tuning.page_bytes = 4096;
    plan.tuning.recent_bytes = 1 << 20;
    let mut world = stage(plan, 0)?;
    let rewrite = |world: &mut World, turn: usize| {
        write(world, WRITER, [format!("list/{:05}", turn * 37 % 700)].into_iter(), 2000)
    };
    (0..700).try_for_each(|turn| rewrite(&mut world, turn))?;
    world.run_for(ms(5000))?;
    world.plan.device_delay = ms(300);
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 125, ms(120_000), rewrite)
}

/// No pass could end while the shape is written, if the server really kept none of its changes.
#[cfg_attr(test, test)]
pub(crate) fn a_first_sync_ends_at_a_server_that_is_to_keep_no_changes() -> Verdict {
    let mut plan = one_site(1, 2);
    plan.tuning.page_bytes = 4096;
    plan.tuning.recent_bytes = 0;
    let mut world = stage(plan, 0)?;
    write(&mut world, WRITER, (0..1000).map(|row| format!("list/{row:05}")), 1)?;
    world.run_for(ms(5000))?;
    world.plan.device_delay = ms(300);
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 65, ms(60_000), |world, turn| {
        write(world, WRITER, [format!("list/{:05}", turn * 37 % 1000)].into_iter(), 20)
    })
}

/// The link can carry the changes, but far more come in a round trip than the server is set to keep. That spoils a pass, and the
/// tombstones have gone too, so the next is from scratch. Each takes most of a minute.
#[test]
fn a_gate_needs_no_third_pass_at_a_server_that_keeps_too_few_changes() -> Verdict {
    let mut plan = one_site(1, 2);
    plan.tuning.page_bytes = 4096;
    plan.tuning.recent_bytes = 3000;
    plan.tuning.tombstones = 3;
    let mut world = stage(plan, 0)?;
    for first in (0..3000).step_by(500) {
        write(&mut world, WRITER, (first..first + 500).map(|row| format!("list/{row:05}")), 60)?;
    }
    world.run_for(ms(5000))?;
    world.plan.device_delay = ms(300);
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 155, ms(150_000), |world, turn| {
        // New keys come before old ones, so the pass does not chase them.
        let key = |turn: usize| format!("list/open/{}", 99_999 - turn);
        write(world, WRITER, [key(turn + 100)].into_iter(), 1000)?;
        commit(world, WRITER, |transaction| transaction.remove(scope("north"), &key(turn)))
    })
}

/// Each shape's changes would overflow during the other's pass, and so would the tombstones.
/// Every state that the gate is shown must be one that the writer was in.
#[test]
fn a_gate_catches_up_on_several_shapes_that_change_by_more_than_is_kept() -> Verdict {
    use std::collections::BTreeMap;

    const ROWS: usize = 3000;
    const PREFIXES: [&str; 2] = ["list/", "other/"];
    let (mut plan, north) = (one_site(1, 2), scope("north"));
    plan.tuning.page_bytes = 4096;
    plan.tuning.recent_bytes = 8192;
    plan.tuning.tombstones = 100;
    let mut world = stage(plan, 0)?;
    let key = |prefix: &str, turn: usize| format!("{prefix}{:05}", turn * 37 % ROWS);
    // A turn writes one row of each shape, and removes the one that half of all turns have come after.
    let take_turn = |world: &mut World, turn: usize| {
        commit(world, WRITER, |transaction| {
            for prefix in PREFIXES {
                transaction.put_greatest(north, &key(prefix, turn), turn.to_string())?;
                transaction.remove(north, &key(prefix, turn + ROWS / 2))?;
            }
            transaction.add(north, TURNS, 1)
        })
    };
    (0..ROWS).try_for_each(|turn| take_turn(&mut world, turn))?;
    world.run_for(ms(10_000))?;
    world.plan.device_delay = ms(300);
    PREFIXES.into_iter().try_for_each(|prefix| watch(&mut world, prefix))?;

    let mut checked = 0;
    for turn in ROWS..ROWS + 12_000 {
        // The gate has the shapes by then, and must catch up on what it has missed.
        if turn == ROWS + 5000 {
            Rule::Progress
                .require(std::mem::take(&mut checked) > 0, || "the first sync does not end".into())?;
            world.take_offline(GATE, ms(10_000));
        }
        take_turn(&mut world, turn)?;
        world.run_for(ms(10))?;
        let Some(turns) = turns_shown(&mut world)?.map(|it| it as usize) else { continue };
        for prefix in PREFIXES.into_iter().filter(|_| turn % 200 == 0) {
            let Ok(rows) = world.with_app(GATE, |app| Ok(app.run.replica.view().scan(north, prefix)))? else {
                continue;
            };
            let shown = rows.iter().filter_map(|row| Some((row.key.clone(), row.value()?.to_vec())));
            let written =
                (turns - ROWS / 2..turns).map(|turn| (key(prefix, turn), turn.to_string().into_bytes()));
            Rule::Exactness.require(shown.eq(BTreeMap::from_iter(written)), || {
                format!("{prefix} is not as of {turns}")
            })?;
            checked += usize::from(
                prefix == PREFIXES[1] && turns + 200 > turn && !(ROWS + 5000..ROWS + 6000).contains(&turn),
            );
        }
    }
    Rule::Progress.require(checked > 0, || "the catch-up does not end".into())
}

/// A few rows change so fast that they are always pressing. The pass must still get its turns.
#[test]
fn a_few_hot_rows_do_not_hold_up_a_pass() -> Verdict {
    let mut plan = one_site(1, 2);
    plan.tuning.page_bytes = 4096;
    plan.tuning.recent_bytes = 8192;
    let mut world = stage(plan, 0)?;
    for first in (0..3000).step_by(500) {
        write(&mut world, WRITER, (first..first + 500).map(|row| format!("list/{row:05}")), 1)?;
    }
    world.run_for(ms(5000))?;
    world.plan.device_delay = ms(300);
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 65, ms(60_000), |world, _| {
        write(world, WRITER, (0..3).map(|row| format!("list/{row:05}")), 1000)
    })
}

/// Paced by the beat, the lane would carry four groups a second. Decisions and revocations would wait behind the rest.
#[cfg_attr(test, test)]
pub(crate) fn the_smallest_and_rarest_batches_still_carry_what_devices_write() -> Verdict {
    let mut plan = one_site(3, 2);
    plan.tuning.batch_bytes = 1;
    plan.tuning.seal_interval = ms(250);
    let mut world = stage(plan, 0)?;
    watch(&mut world, "list/")?;
    require_cuts(&mut world, 10, FOR_GOOD, |world, _| write(world, WRITER, [].into_iter(), 0))?;
    world.run_for(ms(3000))?;
    let shown = turns_shown(&mut world)?;
    Rule::Progress.require(shown == Some(1000), || format!("the gate has {shown:?} of 1,000 groups"))
}

/// Nearly every page of the list has one row that has changed. Sent page by page, they would take half a minute.
#[cfg_attr(test, test)]
pub(crate) fn a_gate_that_missed_scattered_changes_gets_them_in_few_round_trips() -> Verdict {
    let mut world = stage_list(12_000, 100_000)?;
    watch(&mut world, "list/")?;
    world.run_for(ms(20_000))?;
    world.take_offline(GATE, FOR_GOOD);
    write(&mut world, WRITER, (0..12_000).step_by(30).map(|row| format!("list/{row:05}")), 2)?;
    let count_turn = |world: &mut World, _| write(world, WRITER, [].into_iter(), 0);
    require_cuts(&mut world, 40, FOR_GOOD, count_turn)?;
    world.plan.device_delay = ms(300);
    world.handhelds[GATE].offline_until = world.now;
    catch_moment(&mut world, "the gate is back", |world| server_of(world, GATE).is_some())?;
    require_cuts(&mut world, 20, ms(15_000), count_turn)
}

/// A piece is divided among all the gate's shapes, so the busy one's part is less than is written in a round trip.
#[cfg_attr(test, test)]
pub(crate) fn a_far_gate_with_many_quiet_shapes_keeps_up_with_a_busy_one() -> Verdict {
    let mut world = stage(one_site(1, 2), 0)?;
    (0..200).try_for_each(|stall| watch(&mut world, &format!("stall/{stall}/")))?;
    watch(&mut world, "list/")?;
    world.run_for(ms(2000))?;
    world.plan.device_delay = ms(300);
    require_cuts(&mut world, 20, ms(8000), |world, turn| {
        write(world, WRITER, (0..8).map(|row| format!("list/{turn}/{row}")), 170)
    })
}

/// Six devices write the same rows without watching them, so each row has six versions, and no step reads them all.
#[cfg_attr(test, test)]
pub(crate) fn a_gate_keeps_up_with_groups_that_touch_many_spilled_rows() -> Verdict {
    const WRITERS: usize = 6;
    let mut world = stage(one_site(1, 1 + WRITERS), 0)?;
    let write_all = |world: &mut World, round: usize| {
        write(world, WRITER + round % WRITERS, (0..900).map(|row| format!("list/{row}")), 400)
    };
    (0..WRITERS).try_for_each(|round| write_all(&mut world, round))?;
    watch(&mut world, "list/")?;
    world.run_for(ms(5000))?;
    world.plan.device_delay = ms(300);
    require_cuts(&mut world, 30, ms(12_000), |world, turn| {
        if turn % 100 == 0 { write_all(world, turn / 100) } else { Ok(()) }
    })
}

/// The gate uploads nothing, so it misses no receipt, and its server's store goes on sending heartbeats.
#[cfg_attr(test, test)]
pub(crate) fn a_gate_leaves_a_server_whose_log_is_blocked() -> Verdict {
    let mut world = stage(one_site(3, 2), 0)?;
    watch(&mut world, "list/")?;
    world.run_for(ms(2000))?;
    let blocked = server_of(&world, GATE).expect("the gate is served");
    world.block_log(blocked, world.now + ms(30_000));
    require_cuts(&mut world, 20, ms(5000), |world, _| write(world, WRITER, [].into_iter(), 0))?;
    let seems_fit = world.hosts[&blocked].is_fit(world.now);
    Rule::Progress.require(!seems_fit, || "a server whose log is blocked says that it serves".into())?;
    world.run_for(ms(10_000))?;
    heal(&mut world)?;
    audit(&mut world, false)
}

/// The device's server is alone in its region, so its cuts are a far round trip behind. That is longer than it
/// waits before it asks the next host, whose answer is of a later cut again.
#[cfg_attr(test, test)]
pub(crate) fn a_detached_read_of_a_busy_scope_is_answered_at_a_far_server() -> Verdict {
    let mut plan = one_site(4, 3);
    plan.homes[0] = scope("root");
    let mut world = stage(plan, 0)?;
    world.plan.far_delay = ms(250);
    world.handhelds[0].confined_to = Some(ServerId(4));
    world.reset_wires(0);
    trade(&mut world, 10, |_| Ok(()))?;
    let [bucket, _] = Bucket::all_in(scope("north"));
    for _ in 0..10 {
        world.with_app(0, |app| app.fetch_bucket(bucket))?;
        trade(&mut world, 5, |_| Ok(()))?;
    }
    let run = world.handhelds[0].run.as_ref().expect("the app is running");
    Rule::Progress.require(run.failed_requests == 0 && !run.is_waiting(), || {
        format!("{} of 10 detached reads failed, with every server up", run.failed_requests)
    })
}

/// A known bug, limits-16. No link could keep up with that shape, but the right does not depend on it.
#[test]
#[should_panic(expected = "a flooded shape holds up a right")]
fn a_till_gets_rights_although_a_shape_of_its_is_flooded() {
    let sells_watching = |prefix| -> Verdict<bool> {
        let mut plan = one_site(1, 7);
        (plan.tuning.page_bytes, plan.tuning.recent_bytes) = (4096, 1 << 20);
        plan.stock = vec![crate::oracle::Stock::new(0, scope("north"), false, 8)];
        let need = seamline_device::Need::count(scope("north"), &plan.stock[0].item, 1);
        let mut world = stage(plan, 0)?;
        watch(&mut world, prefix)?;
        world.run_for(ms(2000))?;
        world.plan.device_delay = ms(300);
        for turn in 0..1500 {
            write(&mut world, WRITER + turn % 6, [format!("list/{}", turn % 300)].into_iter(), 60_000)?;
            world.run_for(ms(10))?;
            if turn == 500 {
                world.with_app(GATE, |app| app.defer_needs(vec![need.clone()]))?;
            }
        }
        Ok(world.oracle.sales.made.len() == 1)
    };
    assert!(sells_watching("quiet/").unwrap(), "the scene is wrong");
    assert!(sells_watching("list/").unwrap(), "a flooded shape holds up a right");
}
