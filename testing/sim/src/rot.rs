//! The whole cluster is switched off between seasons, and every server's lane log rots meanwhile.
//!
//! With one bad bit each, the logs mend each other. With many, some batches are in no log, and the servers must go on
//! from their states. The audit that follows shows whether any edit was lost.

use std::time::Duration;

use crate::steps::heal;
use crate::violation::Verdict;
use crate::world::World;

/// Longer than a checkpoint takes to be synced.
const SYNC_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) fn rot(world: &mut World) -> Verdict {
    tracing::warn!("rot");
    world.run_for(world.plan.tuning.checkpoint_interval + SYNC_TIME_MAX)?;
    let flips = world.dice.one_of([1, 3, 300]);
    let mut servers = world.dice.shuffled(world.servers());
    servers.iter().for_each(|&server| world.stop_server(server, Duration::ZERO));
    if world.dice.percent(30) {
        let server = servers.pop().expect("there is a server");
        world.replace_disk(server, Default::default(), Duration::ZERO);
    }
    for server in servers {
        (0..flips)
            .for_each(|_| world.hosts[&server].volumes.lanes.borrow_mut().flip_old_bit(&mut world.dice));
    }
    world.coverage.note(if flips == 1 {
        "fault: one bad bit in each log"
    } else {
        "fault: many bad bits in each log"
    });
    heal(world)?;

    // The gaps are still there at the next start, behind all that has mended them.
    world.begin_traffic();
    world.run_for(SYNC_TIME_MAX)?;
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, Duration::ZERO));
    heal(world)
}

#[cfg(test)]
mod tests {
    use seamline_core::ServerId;
    use seamline_server::{Condition, Status};

    use super::*;
    use crate::dice::Dice;
    use crate::plan::{Plan, scope};
    use crate::scenes::put;
    use crate::story::found;

    const ROWS: usize = 200;

    /// Every log loses the batches of some of north's rows, and these servers' states are from before them.
    fn rot_with_old_states(behind: &[u16]) -> Verdict<World> {
        let mut world = World::new(Plan { homes: vec![scope("north")], ..Plan::calm(1) }, Dice::new(0));
        let checkpoint_time = world.plan.tuning.checkpoint_interval + SYNC_TIME_MAX;
        found(&mut world)?;
        world.run_for(checkpoint_time)?;
        let old: Vec<_> =
            behind.iter().map(|&id| (ServerId(id), world.snapshot(ServerId(id)).state)).collect();
        // Being away keeps the floor from passing the rows.
        world.stop_server(ServerId(6), 2 * checkpoint_time);
        for row in 0..ROWS {
            put(&mut world, 0, &format!("row/{row}"), 20)?;
            world.run_for(Duration::from_millis(20))?;
        }
        world.run_for(checkpoint_time)?;
        for server in world.servers() {
            world.stop_server(server, Duration::ZERO);
            let mut log = world.hosts[&server].volumes.lanes.borrow_mut();
            (0..2000).for_each(|_| log.flip_old_bit(&mut world.dice));
        }
        for (server, state) in old {
            world.hosts.get_mut(&server).unwrap().volumes.state = state;
        }
        world.run_for(Duration::from_secs(30)).map(|()| world)
    }

    fn status(world: &World, server: u16) -> Status {
        world.hosts[&ServerId(server)].status(world.now).unwrap()
    }

    #[test]
    fn a_server_whose_state_lacks_a_lost_batch_copies_from_another_host() -> Verdict {
        let mut world = rot_with_old_states(&[3])?;
        assert!((1..=6).all(|server| status(&world, server).condition == Condition::Serving));
        let rows = world.inspect(ServerId(3), scope("north"))?;
        assert_eq!(rows.keys().filter(|key| key.starts_with("row/")).count(), ROWS);
        Ok(())
    }

    #[test]
    fn but_the_last_hosts_of_a_scope_do_not_give_it_up() -> Verdict {
        let world = rot_with_old_states(&[4, 5])?;
        let has_south =
            |server| status(&world, server).scopes.iter().any(|it| it.scope == scope("south") && it.hosted);
        assert!((4..=6).all(has_south));
        Ok(())
    }
}
