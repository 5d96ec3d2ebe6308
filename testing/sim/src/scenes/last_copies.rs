//! No server deletes the last copy of a scope, whatever file it is given and however far behind it is.

use std::time::Duration;

use seamline_core::{ServerId, Topology};
use seamline_device::Error;
use seamline_server::{Course, Order, SessionId, Status, Tuning};

use super::{catch_moment, ids, ms, put, show, stage};
use crate::dice::Dice;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, heal, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const MAIN: [u16; 3] = [1, 2, 3];
const SITE: [u16; 3] = [4, 5, 6];
const SITE_ROWS: usize = 30;

/// Servers 1 to 3 vote in the root and host north, the home of device 0. Servers 4 to 6 host south, that of device 1.
pub(super) fn two_sites(log_bytes_max: u64) -> Plan {
    let mut plan = Plan::calm(2);
    plan.topology.scopes.insert(scope("root"), ids(&MAIN));
    plan.tuning = Tuning {
        segment_bytes: 4 << 10,
        log_bytes_min: 1,
        log_bytes_max,
        checkpoint_interval: ms(500),
        ..plan.tuning
    };
    plan
}

/// Has device 0 write to north, fifty times a second.
pub(super) fn write_for(world: &mut World, seconds: usize) -> Verdict {
    for _ in 0..50 * seconds {
        put(world, 0, "row", 100)?;
        world.run_for(ms(20))?;
    }
    Ok(())
}

pub(super) fn status(world: &World, server: u16) -> Status {
    world.hosts[&ServerId(server)].status(world.now).expect("the server is running")
}

fn write_at_site(world: &mut World) -> Verdict {
    for row in 0..SITE_ROWS {
        world.with_app(1, |app| {
            let key = format!("row/{row}");
            let outcome = app
                .run
                .replica
                .commit::<_, Error>(app.now, |tx| tx.put_greatest(scope("south"), &key, vec![7; 20]));
            outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })?;
    }
    world.run_for(ms(2000))
}

fn require_site_rows(world: &mut World) -> Verdict {
    ids(&SITE).into_iter().try_for_each(|host| {
        let rows = world.inspect(host, scope("south"))?.keys().filter(|key| key.starts_with("row/")).count();
        Rule::Durability.require(rows == SITE_ROWS, || format!("server {host} has {rows} of the site's rows"))
    })
}

fn require_hosted_by_site(world: &World) -> Verdict {
    SITE.into_iter().try_for_each(|host| {
        let has_it = status(world, host).scopes.iter().any(|it| it.scope == scope("south") && it.hosted);
        Rule::Durability.require(has_it, || format!("server {host} has given up its scope"))
    })
}

fn without_site(topology: &Topology) -> Topology {
    let mut draft = topology.clone();
    draft.servers.retain(|id, _| MAIN.contains(&id.0));
    draft.scopes.remove(&scope("south"));
    draft
}

fn restart_with(world: &mut World, server: ServerId, file: Topology) {
    world.hosts.get_mut(&server).expect("the server exists").configured = file;
    world.stop_server(server, Duration::ZERO);
}

/// They have not heard of the cluster's first change, and start with the file that it wrote.
#[cfg_attr(test, test)]
pub(crate) fn a_site_that_is_cut_off_keeps_its_scope_when_it_starts_with_a_newer_file() -> Verdict {
    let mut world = stage(two_sites(1 << 30), 0)?;
    write_at_site(&mut world)?;
    write_for(&mut world, 5)?;
    world.links.divide(&ids(&MAIN), &ids(&SITE), false, FOR_GOOD);
    insist(&mut world, ServerId(1), &Order::ReplaceAfter(None), |it| it.placement.replace_after.is_none())?;
    let newer = world.plan.topology.clone();
    ids(&SITE).into_iter().for_each(|host| restart_with(&mut world, host, newer.clone()));
    world.run_for(ms(10_000))?;
    require_hosted_by_site(&world)?;
    heal(&mut world)?;
    require_site_rows(&mut world)
}

/// The file does not list the site, which is cut off. A server that believed it would take three servers for all.
#[cfg_attr(test, test)]
pub(crate) fn an_edited_file_changes_nothing_even_on_an_empty_disk() -> Verdict {
    for is_wiped in [false, true] {
        let mut world = stage(two_sites(1 << 30), 0)?;
        write_at_site(&mut world)?;
        world.links.divide(&ids(&MAIN), &ids(&SITE), false, FOR_GOOD);
        let draft = without_site(&world.plan.topology);
        ids(&MAIN).into_iter().for_each(|server| restart_with(&mut world, server, draft.clone()));
        if is_wiped {
            world.replace_disk(ServerId(1), Default::default(), Duration::ZERO);
        }
        write_for(&mut world, 20)?;
        for server in ids(&MAIN) {
            let members = show(&mut world, server).placement.topology.servers.len();
            Rule::Durability.require(members == 6, || format!("server {server} goes by the edited file"))?;
        }
        heal(&mut world)?;
        require_site_rows(&mut world)?;
    }
    Ok(())
}

/// A voter of the root, which may come to lead it, was given an earlier draft at the founding. It has never heard of the site.
#[cfg_attr(test, test)]
pub(crate) fn a_server_that_was_founded_with_another_file_raises_no_floor_and_takes_no_order() -> Verdict {
    for odd in ids(&MAIN) {
        let mut world = World::new(two_sites(1 << 30), Dice::new(0));
        let draft = without_site(&world.plan.topology);
        world.hosts.get_mut(&odd).expect("the server exists").configured = draft;
        world.run_for(ms(1000))?;
        write_for(&mut world, 20)?;
        Rule::Durability
            .require(status(&world, 4).floor == 0, || "the floor rises, and files differ".into())?;
        world.give_order(odd, &Order::ReplaceAfter(None));
        write_for(&mut world, 2)?;
        Rule::Durability.require(status(&world, 4).placement == 1, || "a draft has been agreed".into())?;

        world.replace_disk(odd, Default::default(), Duration::ZERO);
        write_for(&mut world, 20)?;
        Rule::Progress.require(status(&world, 4).floor > 0, || "an empty disk does not mend it".into())?;
    }
    Ok(())
}

/// No state remembers the placement, so the files are all that there is.
#[test]
fn servers_that_have_all_lost_their_states_go_by_their_files() -> Verdict {
    let mut world = stage(Plan::calm(1), 0)?;
    super::edit(&mut world, 0)?;
    heal(&mut world)?;
    for server in world.servers() {
        world.stop_server(server, Duration::ZERO);
        world.hosts.get_mut(&server).expect("the server exists").volumes.state = Default::default();
    }
    heal(&mut world)?;
    crate::steps::audit(&mut world, false)
}

/// Returns once server 6 is down, and below the floor.
fn leave_host_behind() -> Verdict<World> {
    let mut world = stage(super::without_far_south(two_sites(16 << 10)), 0)?;
    write_at_site(&mut world)?;
    world.stop_server(ServerId(6), FOR_GOOD);
    write_for(&mut world, 15)?;
    Ok(world)
}

fn require_set_aside(world: &World) -> Verdict {
    let is_kept =
        status(world, 6).scopes.iter().any(|it| it.scope == scope("south") && it.set_aside_bytes.is_some());
    Rule::Durability.require(is_kept, || "the last host has deleted the last copy".into())
}

/// If all three start at once, the emptied ones may replay the last host's log before they hear of the floor. They then have its rows too.
#[cfg_attr(test, test)]
pub(crate) fn the_last_host_keeps_its_old_rows_and_a_backup_brings_them_back() -> Verdict {
    back_up_the_last_rows(0, &SITE)?;
    back_up_the_last_rows(1, &[6])
}

fn back_up_the_last_rows(head_start_s: usize, keepers: &[u16]) -> Verdict {
    let mut world = leave_host_behind()?;
    ids(&[4, 5]).into_iter().for_each(|host| world.replace_disk(host, Default::default(), Duration::ZERO));
    write_for(&mut world, head_start_s)?;
    world.mend_servers();
    write_for(&mut world, 20)?;
    require_set_aside(&world)?;
    world.cut_server_power(ServerId(6), Duration::ZERO);
    write_for(&mut world, 10)?;
    require_set_aside(&world)?;
    let keeper =
        show(&mut world, ServerId(1)).keeper_of_set_aside(scope("south")).expect("a host has the rows");
    assert!(keepers.contains(&keeper.0), "the rows are said to be on server {keeper}");

    let (mut course, mut pieces) = (Course::new(world.plan.topology.clone()), Vec::new());
    course.take_set_aside(scope("south"));
    catch_moment(&mut world, "the backup is whole", |world| {
        for (line, request) in course.requests() {
            let source = if line == scope("south") { keeper } else { ServerId(1) };
            let host = world.hosts.get_mut(&source).expect("the server exists");
            let (now, session) =
                (host.machine.clock.read(world.now), u64::MAX - 1 - u64::from(line == scope("root")));
            let server = host.server.as_mut().expect("the server is running");
            let answer = server.back_up(SessionId(session), request, now).expect("its disk is sound");
            pieces.extend(course.on_answer(line, answer).expect("it answers, or is not ready"));
        }
        course.requests().is_empty()
    })?;
    let label = course.label().expect("it is whole");
    pieces.extend(course.finish());
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.run_for(ms(7000))?;
    world.is_torn = true;
    world.restore_cluster((label, pieces))?;
    wait(&mut world, RECOVERY_TIME_MAX, unfit_server)?;
    require_site_rows(&mut world)
}

/// The other hosts are only down. Once they are back, their rows replace the old ones, also if the power fails meanwhile.
#[test]
fn rows_that_were_set_aside_are_replaced_once_a_host_is_back() -> Verdict {
    for cut_after_ms in (0..1500).step_by(250) {
        let mut world = leave_host_behind()?;
        ids(&[4, 5]).into_iter().for_each(|host| world.stop_server(host, ms(10_000)));
        world.stop_server(ServerId(6), Duration::ZERO);
        world.run_for(ms(9000))?;
        require_set_aside(&world)?;
        world.run_for(ms(1000 + cut_after_ms))?;
        world.cut_server_power(ServerId(6), Duration::ZERO);
        heal(&mut world)?;
        require_hosted_by_site(&world)?;
        require_site_rows(&mut world)?;
    }
    Ok(())
}

/// A former host returns, and learns of a placement that the scope's hosts have not heard of. For all that it knows,
/// theirs gives it the scope, and they are about to drop their copies because it has one.
#[cfg_attr(test, test)]
pub(crate) fn a_former_host_keeps_a_scope_while_its_hosts_go_by_another_placement() -> Verdict {
    let (mut world, south, former) = (stage(two_sites(1 << 30), 0)?, scope("south"), ServerId(6));
    let has_south = |world: &World| status(world, former.0).scopes.iter().any(|it| it.scope == south);
    write_at_site(&mut world)?;
    heal(&mut world)?;
    world.stop_server(former, FOR_GOOD);
    let hosts = ids(&[3, 4, 5]);
    insist(&mut world, ServerId(1), &Order::Move(south, hosts.clone()), |it| {
        it.is_settled(south) && !it.voters(south).contains(&former)
    })?;
    world.run_for(ms(2000))?;
    world.links.divide(&ids(&[1, 2, 3, 6]), &ids(&[4, 5]), true, FOR_GOOD);
    insist(&mut world, ServerId(1), &Order::ReplaceAfter(None), |it| it.placement.replace_after.is_none())?;
    // It must not hear of the older placement first.
    world.links.divide(&ids(&[4, 5]), &[former], true, world.now + ms(3000));
    world.stop_server(former, Duration::ZERO);
    world.run_for(ms(10_000))?;
    Rule::Durability
        .require(has_south(&world), || "it relies on hosts that may not keep the scope".into())?;
    heal(&mut world)?;
    Rule::Progress.require(!has_south(&world), || "it never lets go of the scope".into())
}
