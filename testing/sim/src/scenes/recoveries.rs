//! After a plain restore, one device's edit is back while the edit that it saw is still on another.

use seamline_core::{ServerId, Shape};
use seamline_server::RecoveryStage;

use super::{catch_moment, edit, ms, one_site, put, stage};
use crate::disaster::restore;
use crate::oracle::Bucket;
use crate::plan::scope;
use crate::steps::{FOR_GOOD, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

/// So many groups come before the till's edit, so that its delivery takes a while.
const BACKLOG_GROUPS: usize = 3000;

/// Of two devices, the other has delivered to the restored cluster, and the till has not.
fn with_a_till_away(till: usize) -> Verdict<World> {
    let (mut world, desk) = (stage(one_site(3, 2), 0)?, 1 - till);
    let [bucket, _] = Bucket::all_in(scope("north"));
    world.with_app(desk, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
    world.begin_backup();
    catch_moment(&mut world, "there is a backup", |world| world.backup.is_some())?;
    (0..BACKLOG_GROUPS).try_for_each(|number| put(&mut world, till, &format!("filler/{number}"), 8))?;
    for device in [till, desk] {
        edit(&mut world, device)?;
        come_to_rest(&mut world)?;
    }
    (0..2).for_each(|device| world.take_offline(device, FOR_GOOD));
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.run_for(ms(7000))?;
    restore(&mut world, false)?;
    world.handhelds[desk].offline_until = world.now;
    world.run_for(ms(60_000)).map(|()| world)
}

#[cfg_attr(test, test)]
pub(crate) fn nothing_is_shown_until_the_last_till_has_delivered() -> Verdict {
    (0..2).try_for_each(|till| {
        let mut world = with_a_till_away(till)?;
        heal(&mut world)?;
        let is_whole = world.recovery_at(ServerId(1)) == Some((Some(RecoveryStage::Whole), Vec::new()));
        Rule::Progress.require(is_whole, || "the recovery has not ended by itself".into())
    })
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_that_returns_after_the_flag_gets_no_cut_without_its_own_edits() -> Verdict {
    let mut world = with_a_till_away(0)?;
    world.accept_losses(ServerId(1));
    world.run_for(ms(2000))?;
    world.handhelds[0].offline_until = world.now;
    let has_cut =
        |world: &mut World| world.handhelds[0].run.as_ref().is_some_and(|run| run.replica.is_caught_up());
    catch_moment(&mut world, "the till has a cut", has_cut)?;
    let laid_over = world.handhelds[0].status(world.now).map(|status| status.outbox_groups);
    Rule::Exactness.require(laid_over == Some(0), || format!("{laid_over:?} late groups are laid over a cut"))
}
