//! A forged row must leave every host and gate, although the scope is never at rest.

use seamline_core::protocol::{ToServer, Upload};
use seamline_core::{Edit, Op, RunId, ServerId, Shape};

use super::last_copies::status;
use super::{catch_moment, ids, ms, one_site, put, stage, with_host_apart};
use crate::forgery::outvoted;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, STANDOFF_SETTLING_TIME, require_spreading};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const HOSTS: [u16; 3] = [1, 2, 3];

/// Each host's till writes in turn, so far apart, for so long.
fn write_for(world: &mut World, gap_ms: u64, seconds: u64) -> Verdict {
    for step in 0..(1000 * seconds / gap_ms) as usize {
        put(world, step % HOSTS.len(), &format!("row/{}", step % 5), 20)?;
        world.run_for(ms(gap_ms))?;
    }
    Ok(())
}

/// The forged rows that each host's device shows.
fn shown(world: &mut World) -> Verdict<Vec<Vec<u16>>> {
    let of = |device| {
        world.with_app(device, |app| {
            let count = |host| app.run.replica.view().count(scope("north"), &format!("forged/{host}"));
            Ok(HOSTS.into_iter().filter(|&host| count(host).is_ok_and(|it| it > 0)).collect())
        })
    };
    (0..HOSTS.len()).map(of).collect()
}

/// What becomes of the odd host.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    GoesOn,
    LosesDisk,
    /// It meets the other group while the third host is away, so that nobody can outvote it yet.
    RestartsInDoubt,
}

/// Splits one host off, and gives each side another group under one name. Returns the other side's servers.
fn forge_across_a_split(world: &mut World, odd: u16) -> Vec<u16> {
    let (north, run) = (scope("north"), RunId(1));
    let rest = Vec::from_iter([1, 2, 3, 5].into_iter().filter(|&host| host != odd));
    world.links.divide(&ids(&[odd, 4]), &ids(&rest), false, FOR_GOOD);
    for host in [odd, rest[0]] {
        let groups = vec![vec![Edit { scope: north, key: format!("forged/{host}"), op: Op::Add(1) }]];
        let upload = ToServer::Upload(Upload { run, first: 1, groups });
        world.say_as_forger((ServerId(host), north), run, upload);
    }
    rest
}

/// One host is given another group than the rest, and shows it.
fn require_forgery_gone(plan: Plan, gap_ms: u64, odd: u16, fate: Fate) -> Verdict {
    let (mut world, north) = (stage(plan, gap_ms)?, scope("north"));
    for (device, host) in ids(&HOSTS).into_iter().enumerate() {
        world.handhelds[device].confined_to = Some(host);
        world.take_offline(device, world.now);
        world.with_app(device, |app| app.watch(Shape::new(north, "forged/")))?;
    }
    write_for(&mut world, gap_ms, 2)?;
    let rest = forge_across_a_split(&mut world, odd);
    write_for(&mut world, gap_ms, 8)?;
    assert_eq!(shown(&mut world)?[usize::from(odd) - 1], [odd], "the odd host shows its row");
    if fate == Fate::LosesDisk {
        world.replace_disk(ServerId(odd), Default::default(), ms(1000));
    }
    world.links.rejoin();
    if fate == Fate::RestartsInDoubt {
        let others = Vec::from_iter((1..=5).filter(|&server| server != rest[1]));
        world.links.divide(&ids(&[rest[1]]), &ids(&others), false, FOR_GOOD);
        write_for(&mut world, gap_ms, 20)?;
        world.stop_server(ServerId(odd), ms(4000));
        world.links.rejoin();
    }
    write_for(&mut world, gap_ms, 20)?;
    let shown = shown(&mut world)?;
    Rule::Convergence.require(shown.iter().all(|rows| rows.len() == 1 && *rows == shown[0]), || {
        format!("with a write every {gap_ms} ms, the gates still show the forged rows {shown:?}")
    })?;
    let mut sound = HOSTS.into_iter().filter(|&host| host != odd);
    Rule::Quiet.require(sound.all(|host| status(&world, host).counters.scopes_copied == 0), || {
        "a host of the majority has copied the scope".into()
    })
}

/// At the shorter gaps, no two hosts are ever at one cut.
#[cfg_attr(test, test)]
pub(crate) fn a_forged_row_goes_although_writes_never_pause() -> Verdict {
    for (gap_ms, odd, delay_ms) in [(100, 3, 1), (10, 2, 40), (2, 1, 1)] {
        for fate in [Fate::GoesOn, Fate::LosesDisk] {
            let plan = Plan { near_delay: ms(delay_ms), ..one_site(5, HOSTS.len()) };
            require_forgery_gone(plan, gap_ms, odd, fate)?;
        }
    }
    Ok(())
}

/// Its new start has met no forgery, and is never at one cut with another host.
#[cfg_attr(test, test)]
pub(crate) fn so_it_does_although_its_host_restarts_before_it_is_outvoted() -> Verdict {
    [(2, 1, 40), (2, 3, 40), (1, 2, 10)].into_iter().try_for_each(|(gap_ms, odd, delay_ms)| {
        let plan = Plan { near_delay: ms(delay_ms), ..one_site(5, HOSTS.len()) };
        require_forgery_gone(plan, gap_ms, odd, Fate::RestartsInDoubt)
    })
}

/// The logs are pruned, so it cannot replay the scope, and there is no far host to copy it from. And the pages that are
/// on their way are too few to complete the copy.
#[cfg_attr(test, test)]
pub(crate) fn an_outvoted_host_serves_on_when_the_others_fail_amid_its_copy() -> Verdict {
    let (mut plan, north) = (with_host_apart(one_site(5, 1), 2), scope("north"));
    plan.tuning.page_bytes = 1024;
    plan.tuning.segment_bytes = 256;
    plan.tuning.log_bytes_min = 1;
    plan.tuning.checkpoint_interval = ms(1000);
    let mut world = stage(plan, 0)?;
    for row in 0..300 {
        put(&mut world, 0, &format!("row/{row}"), 1000)?;
        world.run_for(ms(100))?;
    }
    assert!(status(&world, 3).floor > 0, "the logs are pruned");
    forge_across_a_split(&mut world, 3);
    world.run_for(ms(8000))?;
    world.links.rejoin();
    catch_moment(&mut world, "the odd host is outvoted", |world| {
        outvoted(world) == Some((ServerId(3), north))
    })?;
    ids(&[1, 2]).into_iter().for_each(|host| world.cut_server_power(host, FOR_GOOD));
    world.run_for(STANDOFF_SETTLING_TIME)?;
    // Two new devices, since one shows its own edit with no server.
    require_spreading(&mut world, &ids(&[3, 4]), &[north; 2])
}
