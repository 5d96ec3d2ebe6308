//! Logs must stay within their limit or raise an alarm, and pruning them must hold nobody up.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::Tuning;

use super::last_copies::{status, two_sites, write_for};
use super::{all_but, machine, ms, one_site, put, show, stage, trade};
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const LOG_BYTES_MAX: u64 = 32 << 10;

/// Writes for a minute, in which no other server's log may grow far beyond its limit.
fn require_pruning_without(world: &mut World, laggard: ServerId) -> Verdict {
    for _ in 0..60 {
        write_for(world, 1)?;
        for server in all_but(world, laggard) {
            let bytes = status(world, server.0).log_bytes;
            Rule::Progress.require(bytes < 4 * LOG_BYTES_MAX, || {
                format!("server {server} keeps {bytes} bytes of log for server {laggard}")
            })?;
        }
    }
    Ok(())
}

/// One server is heard, but hears nobody. Or its checkpoints crawl or never end, and it may be the root's leader.
#[cfg_attr(test, test)]
pub(crate) fn one_server_that_lags_does_not_keep_the_others_from_pruning() -> Verdict {
    for (is_leader, sync_delay) in
        [(false, None), (false, Some(ms(20_000))), (false, Some(FOR_GOOD)), (true, Some(FOR_GOOD))]
    {
        let mut world = stage(two_sites(LOG_BYTES_MAX), 0)?;
        write_for(&mut world, 3)?;
        heal(&mut world)?;
        let leader = show(&mut world, ServerId(1)).leader(scope("root")).expect("the root is led");
        let laggard = if is_leader { leader } else { ServerId(6) };
        match sync_delay {
            Some(delay) => machine(&mut world, laggard).state_sync_delay = delay,
            None => world.links.divide(&all_but(&world, laggard), &[laggard], true, FOR_GOOD),
        }
        require_pruning_without(&mut world, laggard)?;
    }
    Ok(())
}

/// It seals as many batches as it may, and hears no acknowledgement. The others store them, and prune them.
#[cfg_attr(test, test)]
pub(crate) fn a_server_that_was_deaf_while_the_floor_passed_its_batches_serves_again() -> Verdict {
    const TILLS: usize = 20;
    // The beat slows as batches go unacknowledged, and the lane must be full before the tills stop sending to it.
    let tuning = Tuning { seal_interval: Duration::from_micros(250), ..two_sites(LOG_BYTES_MAX).tuning };
    for deaf in super::ids(&[1, 2, 3]) {
        let mut world = stage(Plan { tuning: tuning.clone(), ..one_site(3, TILLS) }, 0)?;
        write_for(&mut world, 3)?;
        world.links.divide(&all_but(&world, deaf), &[deaf], true, FOR_GOOD);
        for step in 0..500 {
            put(&mut world, step % TILLS, "row", 100)?;
            world.run_for(ms(3))?;
        }
        write_for(&mut world, 40)?;
        heal(&mut world)?;
    }
    Ok(())
}

/// The site's sales are safe only because nobody prunes meanwhile, so the logs must grow.
#[test]
fn a_log_that_cannot_be_pruned_for_a_site_with_no_uplink_raises_an_alarm() -> Verdict {
    let mut world = stage(two_sites(LOG_BYTES_MAX), 0)?;
    write_for(&mut world, 40)?;
    assert!(!status(&world, 1).log_overlong);
    world.links.divide(&super::ids(&[1, 2, 3]), &super::ids(&[4, 5, 6]), false, FOR_GOOD);
    write_for(&mut world, 40)?;
    Rule::Alarm.require(status(&world, 1).log_overlong, || "the log grows in silence".into())?;
    heal(&mut world)?;
    world.run_for(ms(60_000))?;
    Rule::Alarm.require(!status(&world, 1).log_overlong, || "the alarm outlasts its cause".into())
}

/// The site returns in time, but the disks take longer than the alarm's wait to delete all that has piled up.
#[cfg_attr(test, test)]
pub(crate) fn a_log_that_is_being_pruned_raises_no_alarm() -> Verdict {
    let mut world = stage(two_sites(LOG_BYTES_MAX), 0)?;
    world.links.divide(&super::ids(&[1, 2, 3]), &super::ids(&[4, 5, 6]), false, FOR_GOOD);
    write_for(&mut world, 20)?;
    world.links.rejoin();
    machine(&mut world, ServerId(1)).deletion_time = ms(1000);
    let began_at = world.now;
    while status(&world, 1).log_bytes > LOG_BYTES_MAX && world.now < began_at + ms(300_000) {
        Rule::Alarm.require(!status(&world, 1).log_overlong, || "a shrinking log raises the alarm".into())?;
        world.run_for(ms(100))?;
    }
    assert!(world.now - began_at > ms(35_000), "the log was pruned within the alarm's wait");
    Rule::Progress.require(status(&world, 1).log_bytes <= LOG_BYTES_MAX, || "the log stays long".into())
}

/// A server returns, so the floor rises for all at once, past hundreds of files.
#[cfg_attr(test, test)]
pub(crate) fn sales_go_on_while_slow_disks_prune_a_long_log() -> Verdict {
    let mut world = stage(Plan { tuning: two_sites(1 << 30).tuning, ..one_site(4, 1) }, 0)?;
    world.stop_server(ServerId(4), FOR_GOOD);
    write_for(&mut world, 60)?;
    let bytes_before = status(&world, 1).log_bytes;
    world.stop_server(ServerId(4), Duration::ZERO);
    world.servers().into_iter().for_each(|server| machine(&mut world, server).deletion_time = ms(150));
    let longest = trade(&mut world, 60, |_| Ok(()))?;
    Rule::Progress.require(longest < ms(150), || format!("a receipt took {longest:?}"))?;
    Rule::Progress.require(status(&world, 1).log_bytes < bytes_before, || "nothing is pruned".into())
}

/// What is left of limits-7.
#[test]
#[should_panic(expected = "the log is beyond its limit")]
fn logs_keep_to_their_limit_although_a_site_has_no_uplink() {
    let mut world = stage(two_sites(LOG_BYTES_MAX), 0).unwrap();
    world.links.divide(&super::ids(&[1, 2, 3]), &super::ids(&[4, 5, 6]), false, FOR_GOOD);
    write_for(&mut world, 60).unwrap();
    assert!(status(&world, 1).log_bytes < 4 * LOG_BYTES_MAX, "the log is beyond its limit");
}

/// A known bug, limits-17.
#[test]
#[should_panic(expected = "dead lanes are kept")]
fn a_servers_earlier_starts_are_forgotten() {
    let mut world = stage(two_sites(LOG_BYTES_MAX), 0).unwrap();
    for _ in 0..10 {
        world.stop_server(ServerId(3), ms(100));
        write_for(&mut world, 3).unwrap();
    }
    heal(&mut world).unwrap();
    write_for(&mut world, 20).unwrap();
    assert!(status(&world, 1).lanes < 12, "dead lanes are kept");
}
