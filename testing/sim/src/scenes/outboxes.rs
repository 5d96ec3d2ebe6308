//! Outboxes that are unusual, or meet an unusual cluster: of very many runs, in quarantine, salvaged, or from before a
//! restore. Each of their groups must arrive, and once.

use seamline_core::{Dot, ServerId};
use seamline_device::{Backing, Error, Record, salvage_records};
use seamline_server::{DeviceAnswer, DeviceCall, Order, Overview, Progress, Ruling};

use super::{catch_moment, ids, ms, one_site, put, server_of, show, stage, with_host_apart};
use crate::machine::OpenMap;
use crate::oracle::agreed_scopes;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, RECOVERY_TIME_MAX, copies, finish_changes, heal, unfit_server, wait};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
/// The one device of these scenes.
const TILL: usize = 0;

fn rule(world: &mut World, ruling: Ruling) -> Verdict {
    let device = world.handhelds[TILL].identity.device;
    catch_moment(world, "the ruling is known", |world| world.rule_on(device, ruling).is_none())
}

pub(super) fn until_received(world: &mut World) -> Verdict {
    let is_received = |world: &mut World| {
        world.handhelds[TILL].status(world.now).is_some_and(|it| it.unreceived_groups == 0)
    };
    catch_moment(world, "the whole outbox has receipts", is_received)
}

pub(super) fn go_online(world: &mut World) {
    world.handhelds[TILL].offline_until = world.now;
}

/// Saves some groups, each of which adds one to a counter, and writes a row of its own.
pub(super) fn sell(world: &mut World, sales: std::ops::Range<usize>, bytes: usize) -> Verdict {
    for sale in sales {
        world.with_app(TILL, |app| {
            let outcome = app.run.replica.commit::<_, Error>(app.now, |tx| {
                tx.add(scope("north"), "sold", 1)?;
                tx.put_greatest(scope("north"), &format!("sale/{sale}/"), vec![7; bytes])
            });
            outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })?;
    }
    world.run_for(ms(20))
}

/// Requires all hosts to have so many sales, and never to have suspected a forgery.
pub(super) fn require_sold(world: &mut World, expected: i64) -> Verdict {
    let scopes = agreed_scopes(copies(world)?)?;
    let sold = scopes[&scope("north")].get("sold").map_or(0, |row| row.count);
    Rule::Durability.require(sold == expected, || format!("the hosts have {sold} of {expected} sales"))?;
    let mut statuses = world.hosts.values().filter_map(|host| host.status(world.now));
    let is_calm = statuses.all(|it| it.counters.forged_groups + it.counters.digests_differed == 0);
    Rule::Soundness.require(is_calm, || "an honest device was taken for a forger".into())
}

/// The till's first cut from the restored cluster comes while its late groups are still on their way. Its server dies at
/// each moment of that, so the till must still have them for the next.
#[cfg_attr(test, test)]
pub(crate) fn late_groups_stay_in_the_outbox_until_they_are_merged() -> Verdict {
    for lifetime_ms in 0..40 {
        let mut world = stage(one_site(3, 1), 0)?;
        world.take_offline(TILL, FOR_GOOD);
        sell(&mut world, 0..40, 50_000)?;
        crate::disaster::lose_nothing(&mut world)?;
        let backup = world.backup.take().expect("it was waited for");
        world.restore_cluster(backup)?;
        wait(&mut world, RECOVERY_TIME_MAX, unfit_server)?;
        go_online(&mut world);
        catch_moment(&mut world, "the till is back", |world| server_of(world, TILL).is_some())?;
        let server = server_of(&world, TILL).expect("it was waited for");
        world.run_for(ms(lifetime_ms))?;
        world.cut_server_power(server, ms(5000));
        world.run_for(ms(30_000))?;
        require_sold(&mut world, 40)?;
    }
    Ok(())
}

pub(super) fn records(world: &World) -> Vec<Record> {
    world.handhelds[TILL].memory.disk.borrow().records().clone().into_iter().collect()
}

/// Starts the device again on a salvage of these records, of which those with this text in them are lost.
pub(super) fn salvage(world: &mut World, mut records: Vec<Record>, lost: &str) -> Verdict {
    let count = records.len();
    records.retain(|(_, value)| !value.windows(lost.len()).any(|it| it == lost.as_bytes()));
    assert!(records.len() < count, "nothing was lost");
    // A simulated device has no credentials, but a salvage insists on them.
    records.insert(0, (b"a".to_vec(), Vec::new()));
    let batch = salvage_records(records).expect("the records are sound");
    world.stop_device(TILL, ms(1));
    let memory = &mut world.handhelds[TILL].memory;
    memory.wipe();
    OpenMap(memory.disk.clone()).append(&batch).expect("the disk has room");
    memory.disk.borrow_mut().sync();
    world.run_for(ms(20))
}

/// Moves the device's home off the first server, which is not heard.
fn replace_first_host(world: &mut World) -> Verdict {
    let (home, hosts) = (scope("north"), ids(&[2, 3, 5]));
    let has_moved = |overview: &Overview| !overview.placement.topology.is_host(FIRST, home);
    insist(world, ServerId(2), &Order::Move(home, hosts), has_moved)
}

#[cfg_attr(test, test)]
pub(crate) fn a_stand_in_does_not_replace_a_group_that_a_cut_off_host_has_received() -> Verdict {
    salvage_in_partition(one_site(5, 1), |_| Ok(()))?;
    // Where there is a far host, a census comes before the canvass, and waits for the first host too.
    salvage_in_partition(with_host_apart(one_site(5, 1), 3), |_| Ok(()))
}

#[cfg_attr(test, test)]
pub(crate) fn a_stand_in_does_not_replace_a_group_that_a_replaced_host_has_received() -> Verdict {
    salvage_in_partition(one_site(5, 1), replace_first_host)?;
    // With no far host, the canvass is under way when the host leaves.
    salvage_in_partition(with_host_apart(one_site(5, 1), 3), replace_first_host)
}

/// A voter that restarts cannot vote while that host is silent. So the host leaves the topology, and the seam cannot hand over.
#[cfg_attr(test, test)]
pub(crate) fn a_stand_in_does_not_replace_a_group_while_its_hosts_seam_has_yet_to_move() -> Verdict {
    let mut plan = with_host_apart(one_site(5, 1), 3);
    plan.topology.scopes.insert(plan.topology.root, ids(&[2, 3, 5]));
    salvage_in_partition(plan, |world| {
        world.cut_server_power(ServerId(3), ms(100));
        world.run_for(ms(5000))?;
        replace_first_host(world)?;
        world.run_for(ms(5000))?;
        let charter = show(world, ServerId(2)).charters[&scope("north")].clone();
        assert!(charter.voters.contains(&FIRST), "the seam has handed over");
        Ok(())
    })
}

/// The first host gives receipts while only a far server hears it. The device is salvaged on the other side.
fn salvage_in_partition(plan: Plan, meanwhile: fn(&mut World) -> Verdict) -> Verdict {
    let mut world = stage(plan, 0)?;
    world.take_offline(TILL, FOR_GOOD);
    world.links.divide(&ids(&[1, 4]), &ids(&[2, 3, 5]), false, FOR_GOOD);
    world.run_for(ms(5000))?;
    sell(&mut world, 0..5, 20)?;
    let before_any_cut = records(&world);
    world.handhelds[TILL].confined_to = Some(FIRST);
    go_online(&mut world);
    until_received(&mut world)?;

    world.handhelds[TILL].confined_to = Some(ServerId(2));
    salvage(&mut world, before_any_cut, "sale/2/")?;
    meanwhile(&mut world)?;
    world.run_for(ms(20_000))?;
    world.links.rejoin();
    world.handhelds[TILL].confined_to = None;
    finish_changes(&mut world)?;
    heal(&mut world)?;
    require_sold(&mut world, 5)
}

/// The real groups are far larger than their stand-ins, and than the window that those were sent in.
#[cfg_attr(test, test)]
pub(crate) fn a_stand_in_brings_its_group_out_of_quarantine() -> Verdict {
    const SALES: usize = 400;
    let mut world = stage(one_site(3, 1), 0)?;
    rule(&mut world, Ruling::Revoked)?;
    sell(&mut world, 0..SALES - 1, 120_000)?;
    sell(&mut world, SALES - 1..SALES, 1)?;
    until_received(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    let records = records(&world);
    salvage(&mut world, records, &"\u{7}".repeat(1000))?;
    rule(&mut world, Ruling::Reinstated(0))?;

    go_online(&mut world);
    let is_served = |world: &mut World| super::server_of(world, TILL).is_some();
    catch_moment(&mut world, "the device is served", is_served)?;
    let began = world.now;
    until_received(&mut world)?;
    let took = world.now - began;
    heal(&mut world)?;
    require_sold(&mut world, SALES as i64)?;
    // Each server lets a device bring in 8 MiB a second.
    Rule::LiveFirst.require(took > ms(4000), || format!("empty groups brought in 48 MB within {took:?}"))
}

/// The operator repeats the call five times a second, as `seamline cluster accept` does. Whatever is queued for the
/// lane again is ahead of every sale at that server.
#[cfg_attr(test, test)]
pub(crate) fn accepted_groups_go_into_the_lane_once_however_often_the_operator_asks() -> Verdict {
    const GROUPS: u64 = 100;
    let mut world = stage(one_site(3, 1), 0)?;
    let (device, home) = (world.handhelds[0].identity.device, scope("north"));
    catch_moment(&mut world, "it is revoked", |world| world.rule_on(device, Ruling::Revoked).is_none())?;
    (0..GROUPS).try_for_each(|row| put(&mut world, 0, &format!("row-{row}"), 100))?;
    world.run_for(ms(5000))?;
    let run = world.quarantine(FIRST, home).pop().expect("the uploads are in quarantine");
    assert_eq!(run.last + 1 - run.first, GROUPS);

    world.plan.sync_time = ms(400);
    let sealed =
        |world: &World| world.hosts[&FIRST].status(world.now).expect("it runs").counters.sealed_groups;
    let (before, accept) =
        (sealed(&world), DeviceCall::Accept(Dot { writer: run.writer, sequence: run.last }));
    for _ in 0..100 {
        if world.call(FIRST, home, accept.clone()) != Some(DeviceAnswer::Accept(Progress::Agreed)) {
            world.run_for(ms(200))?;
        }
    }
    assert_eq!(world.quarantine(FIRST, home), []);
    let count = sealed(&world) - before;
    Rule::LiveFirst.require(count < 2 * GROUPS, || format!("accepting {GROUPS} groups sealed {count}"))
}

#[cfg(test)]
mod tests {
    use seamline_core::limits::RUNS_MAX;
    use seamline_core::{Shape, WriterId};
    use seamline_server::QuarantinedRun;

    use super::*;
    use crate::scenes::edit;
    use crate::steps::audit;

    /// More than two greetings name.
    const RUNS: usize = 2 * RUNS_MAX + 6;

    fn restart(world: &mut World) -> Verdict {
        world.stop_device(TILL, ms(1));
        world.run_for(ms(20))
    }

    fn sell_in_many_runs(world: &mut World) -> Verdict {
        world.take_offline(TILL, FOR_GOOD);
        (0..RUNS).try_for_each(|run| sell(world, run..run + 1, 1).and_then(|()| restart(world)))
    }

    fn whole_quarantine(world: &mut World) -> Vec<QuarantinedRun> {
        let (mut runs, mut after) = (Vec::new(), None);
        loop {
            let answer = world.call(FIRST, scope("north"), DeviceCall::QuarantinePage(after));
            let Some(DeviceAnswer::QuarantinePage(page, next)) = answer else { panic!("{answer:?}") };
            assert!(page.len() <= 1024, "a page takes a turn of the store");
            runs.extend(page);
            after = next;
            if after.is_none() {
                return QuarantinedRun::in_order(runs);
            }
        }
    }

    fn accept(world: &mut World, writer: WriterId, sequence: u64) -> Verdict {
        let call = DeviceCall::Accept(Dot { writer, sequence });
        let is_accepted = |world: &mut World| {
            world.call(FIRST, scope("north"), call.clone()) == Some(DeviceAnswer::Accept(Progress::Agreed))
        };
        catch_moment(world, "the groups are accepted", is_accepted)
    }

    fn back_up(world: &mut World) -> Verdict {
        world.begin_backup();
        wait(world, RECOVERY_TIME_MAX, |world| world.backup.is_none().then(|| "no backup is whole".into()))
    }

    fn restore(world: &mut World) -> Verdict {
        world.take_offline(TILL, FOR_GOOD);
        world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
        world.run_for(ms(7000))?;
        let backup = world.backup.take().expect("there is a backup");
        world.restore_cluster(backup)?;
        wait(world, RECOVERY_TIME_MAX, unfit_server)
    }

    /// A cut has marks only for the runs that the greeting named, but it may have the groups of the others too.
    #[test]
    fn a_restored_copy_with_more_runs_than_a_greeting_names_counts_no_edit_twice() -> Verdict {
        let mut world = stage(one_site(3, 1), 0)?;
        world.with_app(TILL, |app| app.watch(Shape::new(scope("north"), "a/")))?;
        heal(&mut world)?;
        world.take_offline(TILL, FOR_GOOD);
        for _ in 0..=RUNS_MAX {
            edit(&mut world, TILL)?;
            world.run_for(ms(20))?;
            restart(&mut world)?;
        }
        world.back_up_device(TILL);
        heal(&mut world)?;
        assert!(world.restore_device(TILL, ms(1)));
        heal(&mut world)?;
        audit(&mut world, false)
    }

    #[test]
    fn a_revoked_device_delivers_any_number_of_runs_and_no_listing_goes_through_them_all() -> Verdict {
        let mut world = stage(one_site(3, 1), 0)?;
        sell_in_many_runs(&mut world)?;
        rule(&mut world, Ruling::Revoked)?;
        go_online(&mut world);
        until_received(&mut world)?;
        world.run_for(ms(1000))?;
        assert_eq!(world.quarantine(FIRST, scope("north")).len(), 1024);
        let runs = whole_quarantine(&mut world);
        assert_eq!(runs.len(), RUNS);
        assert!(runs.windows(2).all(|pair| pair[1].follows == Some(pair[0].writer)));

        // Whichever pages the last runs are on, their sales keep the device's units from being released.
        let identity = world.handhelds[TILL].identity.clone();
        for (place, run) in runs.into_iter().enumerate() {
            if place >= RUNS - 8 {
                assert!((0..10).all(|_| world.release(&identity).is_some()));
            }
            accept(&mut world, run.writer, run.last)?;
        }
        assert!((0..10).any(|_| world.release(&identity).is_none()));
        rule(&mut world, Ruling::Reinstated(0))?;
        heal(&mut world)?;
        require_sold(&mut world, RUNS as i64)
    }

    #[test]
    fn more_late_runs_than_a_greeting_names_all_arrive() -> Verdict {
        let mut world = stage(one_site(3, 1), 0)?;
        back_up(&mut world)?;
        sell_in_many_runs(&mut world)?;
        restore(&mut world)?;
        heal(&mut world)?;
        require_sold(&mut world, RUNS as i64)
    }

    #[test]
    fn a_salvaged_device_waits_for_a_dead_host_only_until_that_is_replaced() -> Verdict {
        let mut world = stage(one_site(5, 1), 0)?;
        world.take_offline(TILL, FOR_GOOD);
        sell(&mut world, 0..3, 20)?;
        world.cut_server_power(FIRST, FOR_GOOD);
        let records = records(&world);
        salvage(&mut world, records, "sale/1/")?;
        go_online(&mut world);
        world.run_for(ms(20_000))?;
        let status = world.handhelds[TILL].status(world.now).expect("the app is running");
        assert!(status.server.is_some() && status.unreceived_groups == 3, "{status:?}");
        assert!(status.last_error.is_some_and(|why| why.contains("all hosts")));
        replace_first_host(&mut world)?;
        until_received(&mut world)
    }

    /// It gets no marks, so it sends stand-ins also for the groups that had left its outbox.
    #[test]
    fn a_salvaged_and_revoked_device_is_no_forger() -> Verdict {
        let mut world = stage(one_site(3, 1), 0)?;
        sell(&mut world, 0..3, 20)?;
        heal(&mut world)?;
        world.take_offline(TILL, FOR_GOOD);
        sell(&mut world, 3..6, 20)?;
        rule(&mut world, Ruling::Revoked)?;
        let records = records(&world);
        salvage(&mut world, records, "sale/4/")?;
        go_online(&mut world);
        until_received(&mut world)?;
        rule(&mut world, Ruling::Reinstated(0))?;
        heal(&mut world)?;
        require_sold(&mut world, 5)
    }

    #[test]
    fn an_older_copy_that_still_has_a_lost_group_is_no_forger() -> Verdict {
        let mut world = stage(one_site(3, 1), 0)?;
        world.take_offline(TILL, FOR_GOOD);
        sell(&mut world, 0..3, 20)?;
        world.back_up_device(TILL);
        let records = records(&world);
        salvage(&mut world, records, "sale/1/")?;
        heal(&mut world)?;
        rule(&mut world, Ruling::Revoked)?;
        assert!(world.restore_device(TILL, ms(1)));
        world.run_for(ms(20))?;
        until_received(&mut world)?;
        require_sold(&mut world, 2)
    }

    fn backed_up_with_five_sales_in_quarantine() -> Verdict<World> {
        let mut world = stage(one_site(3, 1), 0)?;
        rule(&mut world, Ruling::Revoked)?;
        sell(&mut world, 0..5, 20)?;
        until_received(&mut world)?;
        world.run_for(ms(1000))?;
        back_up(&mut world).map(|()| world)
    }

    /// The device now uploads them as late groups, which have one more edit.
    #[test]
    fn groups_that_are_accepted_after_a_restore_are_the_same_as_their_device_uploads() -> Verdict {
        let mut world = backed_up_with_five_sales_in_quarantine()?;
        restore(&mut world)?;
        sell(&mut world, 5..6, 20)?;
        let run = whole_quarantine(&mut world).remove(0);
        accept(&mut world, run.writer, run.last)?;
        go_online(&mut world);
        world.run_for(ms(10_000))?;
        until_received(&mut world)?;
        rule(&mut world, Ruling::Reinstated(0))?;
        heal(&mut world)?;
        require_sold(&mut world, 6)
    }

    /// They were merged after the backup, and the device has dropped them, so its later groups skip them.
    #[test]
    fn a_later_group_does_not_hide_what_a_backup_has_in_quarantine() -> Verdict {
        let mut world = backed_up_with_five_sales_in_quarantine()?;
        rule(&mut world, Ruling::Reinstated(0))?;
        heal(&mut world)?;
        world.take_offline(TILL, FOR_GOOD);
        sell(&mut world, 5..6, 20)?;
        crate::twins::run_out_of_room(&mut world)?;
        restore(&mut world)?;
        rule(&mut world, Ruling::Reinstated(0))?;
        heal(&mut world)?;
        require_sold(&mut world, 1)?;
        for run in whole_quarantine(&mut world) {
            accept(&mut world, run.writer, run.last)?;
        }
        heal(&mut world)?;
        require_sold(&mut world, 6)
    }
}
