//! North's region is down, and its tills park their groups at a far host. None may be lost, early or overlooked.

use std::time::Duration;

use seamline_core::receipts::Whose;
use seamline_core::{ServerId, Shape};

use super::last_copies::two_sites;
use super::outboxes::{go_online, records, require_sold, salvage, sell, until_received};
use super::{catch_moment, edit, ids, ms, stage, trade};
use crate::oracle::Bucket;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, audit, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{Volumes, World};

const HOST: ServerId = ServerId(1);
const FAR_HOST: ServerId = ServerId(4);
const TILL: usize = 0;
const LOG_BYTES_MAX: u64 = 32 << 10;

/// Servers 1 to 3 host north, which is every device's home. Its far hosts are 4 and then 5.
pub(super) fn three_regions(devices: usize) -> Plan {
    Plan { homes: vec![scope("north"); devices], ..Plan::calm(0).in_three_regions() }
}

fn with_short_logs(plan: Plan) -> Plan {
    Plan { tuning: two_sites(LOG_BYTES_MAX).tuning, ..plan }
}

/// The till sells, gets its receipts, and is never heard from again.
fn sell_and_die(world: &mut World, sales: std::ops::Range<usize>) -> Verdict {
    sell(world, sales, 20)?;
    until_received(world)?;
    world.wipe_device(TILL, Duration::ZERO);
    Ok(())
}

fn watch_edits(world: &mut World) -> Verdict {
    let [bucket, _] = Bucket::all_in(scope("north"));
    for device in world.running_devices() {
        world.with_app(device, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
    }
    come_to_rest(world)
}

/// Waits for the end of a census at the first host. If that has every receipt, it must have so many sales.
fn require_census_to_count(world: &mut World, whose: Whose, sales: i64) -> Verdict<bool> {
    let (name, mut verdict) = (world.dice.number(), None);
    catch_moment(world, "the census ends", |world| {
        verdict = world.has_all_receipts(HOST, name, whose);
        verdict.is_some()
    })?;
    let sold = world.inspect(HOST, scope("north"))?.get("sold").map_or(0, |row| row.count);
    Rule::Durability.require(verdict == Some(false) || sold >= sales, || {
        format!("a census has all receipts, and {sold} of the {sales} sales that had one")
    })?;
    Ok(verdict == Some(true))
}

fn until_serving(world: &mut World, server: ServerId) -> Verdict {
    catch_moment(world, "a host is back", |world| world.hosts[&server].is_fit(world.now))
}

#[cfg_attr(test, test)]
pub(crate) fn a_dark_regions_tills_have_receipts_within_five_seconds() -> Verdict {
    for plan in [three_regions(6), Plan { homes: vec![scope("north"); 6], ..Plan::calm(0) }] {
        let mut world = stage(plan, 0)?;
        let began = world.now;
        // It fails twice, the second time while its parked groups are being merged.
        let mut outages = vec![(ms(23_500), ms(8000)), (ms(2000), ms(20_000))];
        let longest = trade(&mut world, 45, |world| {
            if let Some((_, time)) = outages.pop_if(|(at, _)| world.now >= began + *at) {
                world.darken(HOST, time);
            }
            Ok(())
        })?;
        Rule::Progress.require(longest <= ms(5000), || format!("a receipt took {longest:?}"))?;
        heal(&mut world)?;
        audit(&mut world, false)?;
        let rows = world.inspect(HOST, scope("north"))?;
        assert_eq!(rows.keys().filter(|key| !key.starts_with('$')).count(), 6 * 5 * 45);
        assert_eq!(rows.keys().find(|key| key.starts_with("$parked")), None);
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_parked_group_outlives_its_till_and_its_far_host() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    world.darken(HOST, FOR_GOOD);
    sell_and_die(&mut world, 0..40)?;
    world.replace_disk(FAR_HOST, Volumes::default(), ms(1000));
    heal(&mut world)?;
    require_sold(&mut world, 40)
}

/// The till has seen an edit that only two hosts have. The third comes back first, and serves a gate.
#[cfg_attr(test, test)]
pub(crate) fn a_parked_group_is_not_merged_before_its_causes() -> Verdict {
    let (other_till, gate) = (1, 2);
    let mut world = stage(three_regions(3), 0)?;
    for (device, host) in [(TILL, HOST), (other_till, HOST), (gate, ServerId(3))] {
        world.handhelds[device].confined_to = Some(host);
        world.take_offline(device, world.now);
    }
    watch_edits(&mut world)?;
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5, 6, 7, 8, 9]), true, FOR_GOOD);
    edit(&mut world, other_till)?;
    world.run_for(ms(300))?;
    world.take_offline(other_till, FOR_GOOD);
    ids(&[1, 2, 3]).into_iter().for_each(|host| world.cut_server_power(host, FOR_GOOD));

    world.handhelds[TILL].confined_to = None;
    edit(&mut world, TILL)?;
    until_received(&mut world)?;
    world.wipe_device(TILL, FOR_GOOD);
    world.stop_server(ServerId(3), Duration::ZERO);
    world.run_for(ms(20_000))?;
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg_attr(test, test)]
pub(crate) fn parked_runs_are_merged_oldest_first() -> Verdict {
    let mut world = stage(three_regions(2), 0)?;
    watch_edits(&mut world)?;
    world.darken(HOST, FOR_GOOD);
    for run in 0..12 {
        edit(&mut world, TILL)?;
        // Some runs are parked one by one, and some together.
        world.run_for(if run % 3 == 0 { ms(5000) } else { ms(100) })?;
        world.stop_device(TILL, Duration::ZERO);
        world.run_for(ms(100))?;
    }
    until_received(&mut world)?;
    world.wipe_device(TILL, FOR_GOOD);
    heal(&mut world)?;
    audit(&mut world, false)
}

#[cfg_attr(test, test)]
pub(crate) fn a_census_waits_for_parked_groups() -> Verdict {
    for whose in [Whose::Anyone, Whose::DevicesOf(scope("north"))] {
        let mut world = stage(three_regions(1), 0)?;
        world.darken(HOST, FOR_GOOD);
        // So much takes seconds to merge.
        sell(&mut world, 0..299, 120_000)?;
        sell_and_die(&mut world, 299..300)?;
        world.mend_servers();
        until_serving(&mut world, HOST)?;
        while !require_census_to_count(&mut world, whose, 300)? {}
    }
    Ok(())
}

/// The hosts are well, but the far host and one neighbour hear nobody else, and a till reaches only them.
#[cfg_attr(test, test)]
pub(crate) fn a_census_misses_nothing_that_a_cut_off_far_host_has_parked() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    world.links.divide(&ids(&[4, 5]), &ids(&[1, 2, 3, 6, 7, 8, 9]), false, FOR_GOOD);
    world.handhelds[TILL].confined_to = Some(FAR_HOST);
    world.take_offline(TILL, world.now);
    sell(&mut world, 0..5, 20)?;
    world.run_for(ms(30_000))?;
    let unreceived = world.handhelds[TILL].status(world.now).expect("it runs").unreceived_groups;
    let whose = Whose::DevicesOf(scope("north"));
    let has_all = require_census_to_count(&mut world, whose, 5 - unreceived as i64)?;
    Rule::Progress.require(has_all, || "a site's census waits for a far host that has parked nothing".into())
}

/// Only the far host and one neighbour have the groups when the hosts come back, and the salvaged till calls.
#[cfg_attr(test, test)]
pub(crate) fn a_stand_in_does_not_replace_a_parked_group() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    world.darken(HOST, ms(20_000));
    sell(&mut world, 0..1, 20)?;
    until_received(&mut world)?;
    world.links.divide(&ids(&[4, 5]), &ids(&[1, 2, 3, 6, 7, 8, 9]), false, FOR_GOOD);
    sell(&mut world, 1..5, 20)?;
    until_received(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    world.run_for(ms(25_000))?;

    let records = records(&world);
    world.handhelds[TILL].confined_to = Some(HOST);
    salvage(&mut world, records, "sale/2/")?;
    go_online(&mut world);
    world.run_for(ms(20_000))?;
    heal(&mut world)?;
    require_sold(&mut world, 5)
}

/// Sells for a minute, and returns how many sales that made.
fn sell_for_a_minute(world: &mut World) -> Verdict<i64> {
    (0..1500).try_for_each(|sale| sell(world, sale..sale + 1, 100).and_then(|()| world.run_for(ms(20))))?;
    sell_and_die(world, 0..0).map(|()| 1500)
}

#[cfg_attr(test, test)]
pub(crate) fn logs_are_not_pruned_past_a_region_that_has_one_far_copy() -> Verdict {
    let mut world = stage(with_short_logs(three_regions(1)), 0)?;
    world.stop_server(ServerId(5), FOR_GOOD);
    world.darken(HOST, FOR_GOOD);
    let sales = sell_for_a_minute(&mut world)?;
    world.replace_disk(FAR_HOST, Volumes::default(), Duration::ZERO);
    heal(&mut world)?;
    require_sold(&mut world, sales)
}

/// The region's rows are then copied back from the far hosts, of which either may have lost its disk.
#[test]
fn logs_are_pruned_past_a_silent_region_which_returns_with_no_operator() -> Verdict {
    use super::last_copies::status;
    for wiped in [None, Some(FAR_HOST), Some(ServerId(5))] {
        let mut world = stage(with_short_logs(three_regions(1)), 0)?;
        world.darken(HOST, FOR_GOOD);
        let sales = sell_for_a_minute(&mut world)?;
        for server in 4..=9 {
            let bytes = status(&world, server).log_bytes;
            Rule::Progress.require(bytes < 4 * LOG_BYTES_MAX, || format!("{server} keeps {bytes} bytes"))?;
        }
        wiped.into_iter().for_each(|it| world.replace_disk(it, Volumes::default(), Duration::ZERO));
        heal(&mut world)?;
        require_sold(&mut world, sales)?;
        trade(&mut world, 10, |_| Ok(()))?;
        let has_north =
            |id| status(&world, id).scopes.iter().any(|it| it.scope == scope("north") && it.hosted);
        assert_eq!(Vec::from_iter((1..=9).filter(|&id| has_north(id))), [1, 2, 3, 4, 5]);
    }
    Ok(())
}

#[test]
fn a_backup_that_is_taken_while_a_region_is_down_has_its_parked_groups() -> Verdict {
    let mut plan = three_regions(1);
    plan.topology.scopes.remove(&scope("west"));
    let mut world = stage(plan, 0)?;
    sell(&mut world, 0..10, 20)?;
    come_to_rest(&mut world)?;
    world.darken(HOST, FOR_GOOD);
    sell_and_die(&mut world, 10..20)?;
    world.run_for(ms(2000))?;
    (world.backup_host, world.accepts_shortfall) = (Some(FAR_HOST), true);
    crate::disaster::lose_nothing(&mut world)?;
    let backup = world.backup.take().expect("it was waited for");
    world.restore_cluster(backup)?;
    heal(&mut world)?;
    require_sold(&mut world, 20)
}

#[test]
fn a_revoked_till_gets_no_receipt_from_a_far_host() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    let device = world.handhelds[TILL].identity.device;
    world.take_offline(TILL, FOR_GOOD);
    let ruling = seamline_server::Ruling::Revoked;
    catch_moment(&mut world, "it is revoked", |world| world.rule_on(device, ruling).is_none())?;
    world.run_for(ms(1000))?;
    world.darken(HOST, FOR_GOOD);
    sell(&mut world, 0..5, 20)?;
    go_online(&mut world);
    world.run_for(ms(30_000))?;
    assert_eq!(world.coverage.times("region: a far host gave a receipt"), 0);
    world.mend_servers();
    until_received(&mut world)?;
    world.run_for(ms(5000))?;
    assert_eq!(world.whole_quarantine().len(), 1);
    require_sold(&mut world, 0)
}

#[test]
fn a_till_that_reaches_only_its_far_host_parks_nothing_while_a_host_serves() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    ids(&[1, 2]).into_iter().for_each(|host| world.cut_server_power(host, FOR_GOOD));
    world.handhelds[TILL].confined_to = Some(FAR_HOST);
    world.take_offline(TILL, world.now);
    sell(&mut world, 0..5, 20)?;
    world.run_for(ms(30_000))?;
    assert_eq!(world.coverage.times("region: a far host gave a receipt"), 0);
    Ok(())
}

#[test]
fn couriers_upload_nothing_that_the_tills_bring_themselves() -> Verdict {
    use super::last_copies::status;
    let mut world = stage(three_regions(1), 0)?;
    world.darken(HOST, FOR_GOOD);
    sell(&mut world, 0..3000, 20)?;
    until_received(&mut world)?;
    heal(&mut world)?;
    require_sold(&mut world, 3000)?;
    assert_eq!((1..=3).map(|host| status(&world, host).counters.uploaded_groups).sum::<u64>(), 3000);
    Ok(())
}

/// At a run for each tick, that would take ten seconds.
#[test]
fn a_lost_tills_runs_are_merged_without_a_pause_between_them() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    world.darken(HOST, FOR_GOOD);
    for run in 0..100 {
        sell(&mut world, run..run + 1, 20)?;
        world.run_for(ms(100))?;
        world.stop_device(TILL, Duration::ZERO);
        world.run_for(ms(100))?;
    }
    sell_and_die(&mut world, 0..0)?;
    world.mend_servers();
    until_serving(&mut world, HOST)?;
    world.run_for(ms(8000))?;
    let rows = world.inspect(HOST, scope("north"))?;
    assert_eq!((rows["sold"].count, rows.keys().find(|key| key.starts_with("$parked"))), (100, None));
    Ok(())
}

/// The rows take seconds to remove. A backup or an erasure waits for that, and a customer does not.
#[test]
fn the_notice_ends_with_the_merge_and_an_operators_census_with_the_rows() -> Verdict {
    let mut world = stage(three_regions(1), 0)?;
    let has_key = |world: &mut World, name, prefix| {
        world.inquire_rows(HOST, scope(name)).expect("it serves").keys().any(|key| key.starts_with(prefix))
    };
    world.darken(HOST, FOR_GOOD);
    sell(&mut world, 0..10_000, 20)?;
    until_received(&mut world)?;
    world.mend_servers();
    until_serving(&mut world, HOST)?;
    catch_moment(&mut world, "the notice is gone", |world| !has_key(world, "root", "$parking/"))?;
    assert!(has_key(&mut world, "north", "$parked/"));
    assert_eq!(world.inspect(HOST, scope("north"))?["sold"].count, 10_000);
    while !require_census_to_count(&mut world, Whose::Anyone, 10_000)? {}
    assert!(!has_key(&mut world, "north", "$parked/"));
    Ok(())
}
