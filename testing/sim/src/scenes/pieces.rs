//! A gate catches up in small pieces, and loses its server after every few. The oracle judges each view.

use seamline_core::{ServerId, Shape};

use super::{edit, ms, one_site, server_of, stage};
use crate::plan::scope;
use crate::steps::{FOR_GOOD, audit, heal};
use crate::violation::Verdict;
use crate::world::World;

const TILLS: usize = 24;
const GATE: usize = TILLS;

/// Each till in turn has overwritten a row of its own in so many cuts, while the gate was away. It is now coming back.
fn chased_gate(servers: u16, edits: usize, seed: u64) -> Verdict<World> {
    let mut plan = one_site(servers, TILLS + 1);
    plan.tuning.page_bytes = 64;
    let mut world = stage(plan, seed)?;
    // A server keeps a shape's changes in memory only while it has a watcher.
    for device in 0..=GATE {
        world.handhelds[device].confined_to = Some(ServerId(1 + device as u16 % servers));
        world.take_offline(device, world.now);
        world.with_app(device, |app| app.watch(Shape::new(scope("north"), "a/")))?;
    }
    edit(&mut world, GATE)?;
    world.run_for(ms(10_000))?;
    world.take_offline(GATE, FOR_GOOD);
    for till in (0..TILLS).flat_map(|till| vec![till; edits]) {
        edit(&mut world, till)?;
        world.run_for(ms(50))?;
    }
    world.handhelds[GATE].offline_until = world.now;
    world.handhelds[GATE].chased_until = FOR_GOOD;
    world.has_faults = true;
    Ok(world)
}

/// The gate's connections go to these hosts in turn, and any further ones to the last.
fn catch_up_through(mut world: World, hosts: &[u16]) -> Verdict {
    let (mut hosts, mut was_connected) = (hosts.iter(), true);
    for _ in 0..30_000 {
        let is_connected = server_of(&world, GATE).is_some();
        if was_connected
            && !is_connected
            && let Some(&host) = hosts.next()
        {
            world.handhelds[GATE].confined_to = Some(ServerId(host));
        }
        was_connected = is_connected;
        world.run_for(ms(1))?;
    }
    world.has_faults = false;
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg_attr(test, test)]
pub(crate) fn a_gate_that_resumes_after_a_piece_misses_no_cut() -> Verdict {
    (0..3).try_for_each(|seed| catch_up_through(chased_gate(1, 1, seed)?, &[1]))
}

/// The second host starts from further back, and the first goes on from where it had stopped.
#[cfg_attr(test, test)]
pub(crate) fn a_gate_keeps_no_older_row_from_a_host_that_it_visits_amid_its_catch_up() -> Verdict {
    (0..8).try_for_each(|seed| catch_up_through(chased_gate(3, 4, seed)?, &[1, 1, 1, 1, 2, 1]))
}
