//! Slow disks and starved machines. The oracle judges little of this, since it mostly costs only time.

use seamline_core::ServerId;
use seamline_server::Condition;

use super::{all_but, catch_moment, machine, ms, one_site, server_of, stage, trade};
use crate::plan::scope;
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);

fn is_serving(world: &World, server: ServerId) -> bool {
    world.hosts[&server].status(world.now).is_some_and(|status| status.condition == Condition::Serving)
}

#[cfg_attr(test, test)]
pub(crate) fn the_one_server_with_a_good_disk_stays_in_service() -> Verdict {
    let mut world = stage(one_site(3, 12), 0)?;
    all_but(&world, FIRST).into_iter().for_each(|id| machine(&mut world, id).slow_until = FOR_GOOD);
    let require_service = |world: &mut World| {
        Rule::Progress.require(is_serving(world, FIRST), || "the best server has stopped serving".into())
    };
    trade(&mut world, 60, require_service).map(drop)
}

#[test]
fn a_busy_server_is_left_as_promptly_as_any_when_it_fails() -> Verdict {
    let slow_its_disk = |world: &mut World| machine(world, FIRST).slow_until = FOR_GOOD;
    let mute_it = |world: &mut World| (2..=3).for_each(|to| world.links.cut(FIRST, ServerId(to), FOR_GOOD));
    for fail in [slow_its_disk, mute_it] {
        let mut world = stage(one_site(3, 60), 0)?;
        let take_long_turns = |world: &mut World| {
            let (now, machine) = (world.now, machine(world, FIRST));
            if now >= machine.paused_until + ms(10) {
                machine.paused_until = now + ms(70);
            }
            Ok(())
        };
        trade(&mut world, 3, take_long_turns)?;
        fail(&mut world);
        assert!(trade(&mut world, 10, take_long_turns)? < ms(2000));
    }
    Ok(())
}

/// A newcomer that it showed a cut to could be served nowhere else.
#[cfg_attr(test, test)]
pub(crate) fn a_patient_server_that_is_cut_off_takes_no_new_devices() -> Verdict {
    let mut world = stage(one_site(3, 6), 0)?;
    world.servers().into_iter().for_each(|id| machine(&mut world, id).slow_until = FOR_GOOD);
    trade(&mut world, 20, |_| Ok(()))?;
    machine(&mut world, FIRST).slow_until = world.now;
    catch_moment(&mut world, "the first server serves", |world| is_serving(world, FIRST))?;
    world.links.divide(&[FIRST], &all_but(&world, FIRST), false, FOR_GOOD);
    world.run_for(ms(1500))?;

    let newcomers: Vec<_> = (0..12).map(|_| world.add_device(scope("north"))).collect();
    (0..100).try_for_each(|_| {
        world.run_for(ms(10))?;
        let is_taken = newcomers.iter().any(|&device| server_of(&world, device) == Some(FIRST));
        Rule::Progress.require(!is_taken, || "a server that hears from nobody took a new device".into())
    })
}
