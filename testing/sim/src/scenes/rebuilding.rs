//! A server that is far behind must get there, also with a slow disk or a thin link.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::Tuning;

use super::last_copies::{status, write_for};
use super::{catch_moment, machine, ms, one_site, put_value, stage};
use crate::dice::Dice;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, heal, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const ROW_BYTES: usize = 50_000;

fn write_noise(world: &mut World, rows: usize) -> Verdict {
    let mut dice = Dice::new(0);
    for row in 0..rows {
        let noise = (0..ROW_BYTES).map(|_| dice.within(0..=255) as u8).collect();
        put_value(world, 0, &format!("noise/{row}"), noise)?;
        world.run_for(ms(50))?;
    }
    Ok(())
}

/// Three servers with so many rows, which are in no log any more. Server 3 has just lost its disk.
fn begin_rebuild(rows: usize, tuning: Tuning) -> Verdict<World> {
    let tuning = Tuning { segment_bytes: 64 << 10, log_bytes_min: 1, checkpoint_interval: ms(500), ..tuning };
    let mut world = stage(Plan { tuning, ..one_site(3, 1) }, 0)?;
    write_noise(&mut world, rows)?;
    write_for(&mut world, 20)?;
    heal(&mut world)?;
    world.replace_disk(ServerId(3), Default::default(), Duration::ZERO);
    world.run_for(ms(1))?;
    Ok(world)
}

fn require_fit_within(world: &mut World, server: ServerId, limit: Duration) -> Verdict {
    wait(world, limit, |world| {
        (!world.hosts[&server].is_fit(world.now))
            .then(|| format!("server {server} is not back after {limit:?}"))
    })
}

#[cfg_attr(test, test)]
pub(crate) fn a_copy_outlasts_a_stall_of_the_server_that_takes_it() -> Verdict {
    let mut world =
        begin_rebuild(20, Tuning { page_bytes: 4096, copy_bytes_per_s: 200_000, ..Tuning::default() })?;
    let copied = |world: &World| {
        status(world, 3).scopes.iter().find(|it| it.scope == scope("north")).map_or(0, |it| it.bytes)
    };
    catch_moment(&mut world, "the copy is under way", |world| copied(world) > 0)?;
    // By now no page is on its way, since it is well ahead of its rate.
    world.run_for(ms(100))?;
    let before = copied(&world);
    assert!(before < 19 * ROW_BYTES as u64);
    machine(&mut world, ServerId(3)).paused_until = world.now + ms(10_000);
    for _ in 0..15_000 {
        world.run_for(ms(1))?;
        Rule::Progress.require(copied(&world) >= before, || "the copy is thrown away".into())?;
    }
    heal(&mut world)
}

/// 10 MB at 4 Mbit/s need 20 s.
#[cfg_attr(test, test)]
pub(crate) fn a_copy_gets_through_a_thin_link() -> Verdict {
    let mut world = begin_rebuild(200, Tuning::default())?;
    world.links.throttle(ServerId(3), 500_000);
    require_fit_within(&mut world, ServerId(3), ms(60_000))
}

/// 2 MB at 240 kbit/s need 67 s, and one page takes ten.
#[cfg_attr(test, test)]
pub(crate) fn a_copy_gets_through_a_link_on_which_a_page_outlasts_its_patience() -> Verdict {
    let mut world = begin_rebuild(40, Tuning::default())?;
    world.links.throttle(ServerId(3), 30_000);
    require_fit_within(&mut world, ServerId(3), ms(900_000))
}

/// 1 MB needs 170 s at 48 kbit/s. At 16 kbit/s one page takes longer than a source waits to be asked.
#[cfg_attr(test, test)]
pub(crate) fn a_copy_gets_through_however_long_a_page_takes() -> Verdict {
    for bytes_per_s in [6000, 2000] {
        let mut world = begin_rebuild(20, Tuning::default())?;
        world.links.throttle_steadily(ServerId(3), bytes_per_s);
        let needed = Duration::from_secs(20 * ROW_BYTES as u64 / u64::from(bytes_per_s));
        require_fit_within(&mut world, ServerId(3), 3 * needed)?;
    }
    Ok(())
}

/// Server 3 stops hearing its source, which goes on taking 100 kB a second. Those come from the third server, as bulk.
#[test]
fn a_copy_leaves_a_silent_source_although_other_bulk_keeps_arriving() -> Verdict {
    let (mut world, taker) = (begin_rebuild(60, Tuning::default())?, ServerId(3));
    world.links.throttle_steadily(taker, 500_000);
    catch_moment(&mut world, "the device has a server", |world| super::server_of(world, 0).is_some())?;
    let source = super::server_of(&world, 0).expect("it has");
    let north = |world: &World| status(world, 3).scopes.into_iter().find(|it| it.scope == scope("north"));
    world.links.cut(taker, ServerId(3 - source.0), world.now + FOR_GOOD);
    catch_moment(&mut world, "the copy is under way", |world| north(world).is_some_and(|it| it.bytes > 0))?;
    world.links.rejoin();
    world.links.cut(source, taker, world.now + FOR_GOOD);
    let mut dice = Dice::new(1);
    for _ in 0..120 {
        put_value(&mut world, 0, "news", (0..2 * ROW_BYTES).map(|_| dice.within(0..=255) as u8).collect())?;
        world.run_for(ms(1000))?;
        if north(&world).is_some_and(|it| it.hosted) {
            return heal(&mut world);
        }
    }
    Err(Rule::Progress
        .broken(format!("the copy waits for a source that it cannot hear: {:?}", north(&world))))
}

/// Its asks are lost for 3 s, and from then on some frame of bulk is always on its way.
#[cfg_attr(test, test)]
pub(crate) fn a_copy_repeats_a_lost_ask_although_other_bulk_keeps_arriving() -> Verdict {
    let tuning = Tuning { page_bytes: 4096, copy_bytes_per_s: 200_000, ..Tuning::default() };
    let (mut world, taker) = (begin_rebuild(20, tuning)?, ServerId(3));
    let copied = |world: &World| status(world, 3).scopes.iter().map(|it| it.bytes).sum::<u64>();
    catch_moment(&mut world, "the copy is under way", |world| copied(world) > ROW_BYTES as u64)?;
    for peer in [ServerId(1), ServerId(2)] {
        world.links.cut(taker, peer, world.now + ms(3000));
        world.report_arriving(peer, taker, world.now + FOR_GOOD);
    }
    wait(&mut world, ms(400_000), |world| {
        (copied(world) < 20 * ROW_BYTES as u64).then(|| "the copy never asks again".into())
    })
}

/// Its source is heard, but hears no ask. Some frame of the third server's bulk is always on its way.
#[cfg_attr(test, test)]
pub(crate) fn a_copy_leaves_a_deaf_source_although_other_bulk_keeps_arriving() -> Verdict {
    let tuning = Tuning { page_bytes: 4096, copy_bytes_per_s: 200_000, ..Tuning::default() };
    let (mut world, taker) = (begin_rebuild(20, tuning)?, ServerId(3));
    let (source, other) = (ServerId(1), ServerId(2));
    let copied = |world: &World| status(world, 3).scopes.iter().map(|it| it.bytes).sum::<u64>();
    world.links.cut(taker, other, world.now + FOR_GOOD);
    catch_moment(&mut world, "the copy is under way", |world| copied(world) > ROW_BYTES as u64)?;
    world.links.rejoin();
    world.links.cut(taker, source, world.now + FOR_GOOD);
    world.report_arriving(other, taker, world.now + FOR_GOOD);
    wait(&mut world, ms(1_800_000), |world| {
        (copied(world) < 20 * ROW_BYTES as u64).then(|| "the copy waits for a deaf source".into())
    })
}

/// Server 3 takes a copy that needs 1,000 s. It misses a batch, and its pulls are lost. Returns once it has caught up.
fn lose_pulls_amid_a_copy(limit: Duration) -> Verdict {
    let (mut world, taker) = (begin_rebuild(120, Tuning::default())?, ServerId(3));
    let peers = [ServerId(1), ServerId(2)];
    world.links.throttle_steadily(taker, 6000);
    world.run_for(ms(100_000))?;
    world.links.divide(&peers, &[taker], false, world.now + ms(300));
    put_value(&mut world, 0, "news", vec![7])?;
    world.links.divide(&[taker], &peers, true, world.now + ms(900));
    world.run_for(ms(1000))?;
    let is_behind = |world: &World| status(world, 3).peers.iter().any(|peer| peer.batches_missing > 0);
    assert!(is_behind(&world), "no pull was lost");
    wait(&mut world, limit, |world| is_behind(world).then(|| "a lost pull is not repeated".into()))
}

#[test]
fn a_lost_pull_is_repeated_although_a_copy_keeps_arriving() -> Verdict {
    lose_pulls_amid_a_copy(ms(400_000))
}

#[cfg_attr(test, test)]
pub(crate) fn a_lost_pull_is_soon_repeated_although_a_copy_keeps_arriving() -> Verdict {
    lose_pulls_amid_a_copy(ms(30_000))
}

/// The copy needs 170 s, and its server hears nothing for 40 s after every 100.
#[test]
fn a_copy_gets_through_although_its_link_keeps_failing() {
    let (mut world, taker) = (begin_rebuild(20, Tuning::default()).unwrap(), ServerId(3));
    world.links.throttle_steadily(taker, 6000);
    for _ in 0..8 {
        world.run_for(ms(100_000)).unwrap();
        if world.hosts[&taker].is_fit(world.now) {
            return;
        }
        world.links.divide(&[ServerId(1), ServerId(2)], &[taker], true, world.now + ms(40_000));
        world.run_for(ms(40_000)).unwrap();
    }
    panic!("the copy starts again for ever");
}

/// The copy needs over 600 s, and each window of pages is paid for in 100. Half way, each peer in turn is out of reach.
#[cfg_attr(test, test)]
pub(crate) fn a_slowly_paced_copy_ends_although_its_source_is_away_for_a_while() -> Verdict {
    let tuning = Tuning { page_bytes: 4096, copy_bytes_per_s: 4000, ..Tuning::default() };
    for peer in [ServerId(1), ServerId(2)] {
        let (mut world, taker) = (begin_rebuild(60, tuning.clone())?, ServerId(3));
        world.run_for(ms(300_000))?;
        assert!(!world.hosts[&taker].is_fit(world.now), "the copy has ended too soon");
        world.links.divide(&[peer], &[taker], false, world.now + ms(90_000));
        require_fit_within(&mut world, taker, ms(480_000))?;
    }
    Ok(())
}

/// A far server has missed 2 MB, and at 32 kbit/s the least reply takes twice as long as its longest wait.
#[cfg_attr(test, test)]
pub(crate) fn a_catch_up_gets_through_however_long_a_reply_takes() -> Verdict {
    let (mut world, far) = (stage(one_site(4, 1), 0)?, ServerId(4));
    world.stop_server(far, FOR_GOOD);
    write_noise(&mut world, 40)?;
    world.links.throttle_steadily(far, 4000);
    world.stop_server(far, Duration::ZERO);
    require_fit_within(&mut world, far, 2 * Duration::from_secs(40 * ROW_BYTES as u64 / 4000))
}

/// A far server has missed 6 MB, and a reply takes longer than its pull can be put off.
#[test]
fn a_catch_up_gets_through_although_a_pull_is_repeated_while_its_reply_arrives() -> Verdict {
    for bytes_per_s in [4000, 2000] {
        let (mut world, far) = (stage(one_site(4, 1), 0)?, ServerId(4));
        world.stop_server(far, FOR_GOOD);
        write_noise(&mut world, 120)?;
        world.links.throttle_steadily(far, bytes_per_s);
        world.stop_server(far, Duration::ZERO);
        let needed = Duration::from_secs(120 * ROW_BYTES as u64 / u64::from(bytes_per_s));
        require_fit_within(&mut world, far, needed * 3 / 2)?;
    }
    Ok(())
}

/// A far server has missed 10 MB. At the lower rate, a reply of the usual size takes longer than a link allows.
#[cfg_attr(test, test)]
pub(crate) fn a_catch_up_gets_through_a_thin_link() -> Verdict {
    for bytes_per_s in [250_000, 100_000] {
        let (mut world, far) = (stage(one_site(4, 1), 0)?, ServerId(4));
        world.stop_server(far, FOR_GOOD);
        write_noise(&mut world, 200)?;
        world.links.throttle(far, bytes_per_s);
        world.stop_server(far, Duration::ZERO);
        let needed = Duration::from_secs(200 * ROW_BYTES as u64 / u64::from(bytes_per_s));
        require_fit_within(&mut world, far, 2 * needed)?;
    }
    Ok(())
}
