//! Backups of the sides of a partition add up to one cut, wherever the partition runs. Devices trade throughout, and change sides.

use std::collections::BTreeMap;

use seamline_core::ServerId;
use seamline_core::receipts::Whose;
use seamline_server::{BackupAnswer, BackupRequest, Course, Label, Piece, SessionId, Survey, Tuning};

use crate::dice::Dice;
use crate::plan::Plan;
use crate::scenes::{catch_moment, ids, ms, stage};
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, unfit_server, wait};
use crate::violation::Verdict;
use crate::world::World;

fn ask(world: &mut World, (server, line): (ServerId, u64), request: BackupRequest) -> BackupAnswer {
    let host = world.hosts.get_mut(&server).unwrap();
    let now = host.machine.clock.read(world.now);
    host.server.as_mut().unwrap().back_up(SessionId(u64::MAX - line), request, now).unwrap()
}

/// A backup of what some servers host. It is partial unless those are all.
fn back_up(world: &mut World, side: &[ServerId]) -> Verdict<(Label, Vec<Piece>)> {
    let topology = world.plan.topology.clone();
    let (mut survey, mut course) = (Survey::new(&topology), Course::new(topology.clone()));
    for &member in side {
        for request in [Survey::request(), Survey::request_for_reach()] {
            survey.on_answer(member, ask(world, (member, 0), request));
        }
    }
    let (first, reach) = survey.longest_log(|_| true).unwrap();
    let name = world.now.as_micros() as u64;
    catch_moment(world, "the census ends", |world| world.ask_census(first, name, Whose::Anyone).is_some())?;
    let mut lines = BTreeMap::new();
    for (&scope, line) in topology.scopes.keys().zip(1..) {
        match [first].iter().chain(side).find(|&&server| topology.is_host(server, scope)) {
            Some(&host) => drop(lines.insert(scope, (host, line))),
            None => course.leave_out(scope),
        }
    }
    if side.len() < topology.servers.len() {
        course.make_partial(survey.silent(), &reach);
    }
    let mut pieces = Vec::new();
    catch_moment(world, "the backup is written", |world| {
        for (scope, request) in course.requests() {
            pieces.extend(course.on_answer(scope, ask(world, lines[&scope], request)).unwrap());
        }
        course.requests().is_empty()
    })?;
    let label = course.label().unwrap();
    pieces.extend(course.finish());
    Ok((label, pieces))
}

/// The oracle judges whether every restored group is whole and has its causes, and whether every receipt that was due is there.
fn split_and_restore(seed: u64, has_both_sides: bool) -> Verdict {
    let drawn = Plan::draw(&mut Dice::new(seed)).in_two_regions();
    let tuning = Tuning { page_bytes: 2048, ..Tuning::default() };
    let Plan { homes, stock, actions, first_shapes, .. } = drawn;
    let plan = Plan { homes, stock, actions, first_shapes, tuning, action_gap: ms(40), ..Plan::calm(0) };
    let mut world = stage(plan, seed)?;
    let all = ids(&[1, 2, 3, 4, 5, 6]);
    let (these, those) = all.split_at(2 + seed as usize % 3);
    world.begin_traffic();
    world.run_for(ms(2000))?;
    world.oracle.on_backup_begun();
    let mut backups = vec![back_up(&mut world, &all)?];
    world.run_for(ms(2000))?;
    world.links.divide(these, those, false, FOR_GOOD);
    world.run_for(ms(8000))?;
    if has_both_sides {
        world.oracle.on_backup_begun();
        backups[0] = back_up(&mut world, those)?;
    }
    backups.push(back_up(&mut world, these)?);

    world.has_traffic = false;
    (0..world.handhelds.len()).for_each(|device| world.take_offline(device, FOR_GOOD));
    all.iter().for_each(|&server| world.cut_server_power(server, FOR_GOOD));
    world.links.rejoin();
    world.run_for(ms(7000))?;
    world.restore_cluster_from(backups)?;
    wait(&mut world, RECOVERY_TIME_MAX, unfit_server)?;
    let restored = copies(&mut world)?;
    world.oracle.on_restored(restored, &[], false)
}

#[test]
fn one_side_and_an_earlier_whole_backup_restore_as_one_cut() -> Verdict {
    (0..24).try_for_each(|seed| split_and_restore(seed, false))
}

#[test]
fn both_sides_restore_as_one_cut_that_has_every_receipt() -> Verdict {
    (0..24).try_for_each(|seed| split_and_restore(seed, true))
}
