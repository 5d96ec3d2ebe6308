//! Something has a receipt, and is not here. No census may pass, and nothing may be sold out, until it is.

use seamline_core::protocol::ToDevice;
use seamline_core::receipts::Whose;
use seamline_core::rights::Refusal;
use seamline_core::{Dot, ServerId, ServerInfo};
use seamline_device::ConnectionId;
use seamline_device::Need;

use super::far_hosts::three_regions;
use super::outboxes::{go_online, records, require_sold, salvage, sell, until_received};
use super::{catch_moment, ids, ms, put_value, stage};
use crate::abandonment::{FIRST, give_the_order, lose_the_region};
use crate::disaster::restore;
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, come_to_rest, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{Volumes, World};

const TILL: usize = 0;
const DESK: usize = 1;
const FAR_HOST: ServerId = ServerId(4);

/// The root's one unit is sold by a desk in the south. The till is in the north, with the root's voters.
fn sold_out() -> Verdict<World> {
    let mut plan = Plan { stock: vec![Stock::new(0, scope("root"), false, 1)], ..Plan::calm(2) };
    plan.topology.scopes.insert(scope("root"), ids(&[1, 2, 3]));
    let mut world = stage(plan, 0)?;
    world.with_app(DESK, |app| app.insist(0, 1))?;
    come_to_rest(&mut world)?;
    assert_eq!(ask(&mut world)?, Some(Err(Refusal::SoldOut)));
    Ok(world)
}

/// What a customer of the till has heard after a tenth of a second.
fn ask(world: &mut World) -> Verdict<Option<Result<(), Refusal>>> {
    world.with_app(TILL, |app| app.insist(0, 1))?;
    world.run_for(ms(100))?;
    Ok(world.handhelds[TILL].run.as_ref().and_then(|run| run.insistent?.1))
}

fn require_none_now(world: &mut World) -> Verdict {
    let answer = ask(world)?;
    Rule::TrueRefusal.require(answer == Some(Err(Refusal::NoneNow)), || {
        format!("the unit's refund has a receipt, and a customer gets {answer:?}")
    })
}

fn refund(world: &mut World) -> Verdict {
    world.with_app(DESK, |app| app.refund_sale(0))?;
    world.run_for(ms(1))?;
    catch_moment(world, "the refund has its receipt", |world| {
        world.handhelds[DESK].status(world.now).is_some_and(|it| it.unreceived_groups == 0)
    })
}

/// The north misses the south's next batches, and fetching them takes minutes. Nobody falls silent.
fn refund_behind_a_backlog(world: &mut World) -> Verdict {
    let north = ids(&[1, 2, 3]);
    north.iter().for_each(|&server| world.links.throttle(server, 100));
    world.links.divide(&ids(&[4, 5, 6]), &north, true, world.now + ms(200));
    let backlog = (0..100_000).map(|_| world.dice.number() as u8).collect();
    put_value(world, DESK, "backlog", backlog)?;
    refund(world)
}

#[cfg_attr(test, test)]
pub(crate) fn nothing_is_sold_out_soon_after_two_servers_fall_silent() -> Verdict {
    for (silent, rest) in [(&[4, 5, 6][..], &[1, 2, 3][..]), (&[4, 5], &[1, 2, 3, 6])] {
        let mut world = sold_out()?;
        world.links.divide(&ids(silent), &ids(rest), false, FOR_GOOD);
        refund(&mut world)?;
        world.run_for(ms(1400))?;
        require_none_now(&mut world)?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn nothing_is_sold_out_three_seconds_into_a_backlog() -> Verdict {
    let mut world = sold_out()?;
    refund_behind_a_backlog(&mut world)?;
    world.run_for(ms(3100))?;
    require_none_now(&mut world)
}

/// A refund in the north's backlog could be waiting for the south's seam, whose voters would not know of it.
#[cfg_attr(test, test)]
pub(crate) fn nothing_is_sold_out_while_another_seam_is_behind_a_backlog() -> Verdict {
    let (mut world, south) = (sold_out()?, ids(&[4, 5, 6]));
    south.iter().for_each(|&server| world.links.throttle(server, 100));
    world.links.divide(&ids(&[1, 2, 3]), &south, true, world.now + ms(200));
    let backlog = (0..100_000).map(|_| world.dice.number() as u8).collect();
    put_value(&mut world, TILL, "backlog", backlog)?;
    world.run_for(ms(10_000))?;
    let answer = ask(&mut world)?;
    Rule::TrueRefusal.require(answer == Some(Err(Refusal::NoneNow)), || {
        format!("the south's seam is far behind, and a customer gets {answer:?}")
    })
}

/// The last census to succeed is young enough for a customer, at one moment or another of its round.
#[cfg_attr(test, test)]
pub(crate) fn no_pending_sale_is_declined_by_a_census_from_before_its_claim() -> Verdict {
    for delay_ms in (0..1000).step_by(200) {
        let mut world = sold_out()?;
        world.run_for(ms(delay_ms))?;
        refund_behind_a_backlog(&mut world)?;
        world.with_app(TILL, |app| app.defer_needs(vec![Need::count(scope("root"), "item-0", 1)]))?;
        world.run_for(ms(10_000))?;
        let pending = world.handhelds[TILL].status(world.now).expect("the app is running").pending;
        Rule::TrueDecline.require(pending == 1, || "a sale of a refunded unit is declined".into())?;
    }
    Ok(())
}

fn require_no_census(world: &mut World, server: ServerId, whose: Whose) -> Verdict {
    let (name, mut verdict) = (world.dice.number(), None);
    catch_moment(world, "the census ends", |world| {
        verdict = world.has_all_receipts(server, name, whose);
        verdict.is_some()
    })?;
    Rule::Durability
        .require(verdict == Some(false), || format!("a census of {whose:?} lacks a received group"))
}

#[cfg_attr(test, test)]
pub(crate) fn no_census_passes_behind_a_backlog() -> Verdict {
    let mut world = sold_out()?;
    refund_behind_a_backlog(&mut world)?;
    require_no_census(&mut world, ServerId(1), Whose::Anyone)
}

#[cfg_attr(test, test)]
pub(crate) fn no_census_passes_while_a_roll_call_waits_for_a_till() -> Verdict {
    let mut world = stage(Plan { steward: FAR_HOST, ..three_regions(1) }, 0)?;
    world.enrol_all()?;
    world.run_for(ms(2000))?;
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    sell(&mut world, 0..1, 20)?;
    until_received(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    lose_the_region(&mut world, FIRST);
    give_the_order(&mut world, FIRST)?;
    world.run_for(ms(10_000))?;
    let north = scope("north");
    [Whose::Anyone, Whose::DevicesOf(north), Whose::GivenByHostsOf(north)]
        .into_iter()
        .try_for_each(|whose| require_no_census(&mut world, FAR_HOST, whose))
}

/// The till has five sales with receipts, which the backup lacks, and is offline.
fn restored_without_five_sales() -> Verdict<World> {
    let mut world = stage(three_regions(1), 0)?;
    world.begin_backup();
    catch_moment(&mut world, "there is a backup", |world| world.backup.is_some())?;
    sell(&mut world, 0..5, 20)?;
    until_received(&mut world)?;
    world.take_offline(TILL, FOR_GOOD);
    world.servers().into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.run_for(ms(7000))?;
    restore(&mut world, false).map(|()| world)
}

#[cfg_attr(test, test)]
pub(crate) fn no_census_passes_while_a_recovery_waits_for_a_till() -> Verdict {
    require_no_census(&mut restored_without_five_sales()?, ServerId(1), Whose::Anyone)
}

/// The till has lost a sale from its outbox, and can deliver the next only after a canvass.
#[cfg_attr(test, test)]
pub(crate) fn a_salvaged_till_delivers_to_the_recovery_that_waits_for_it() -> Verdict {
    let mut world = restored_without_five_sales()?;
    sell(&mut world, 5..8, 20)?;
    world.run_for(ms(2000))?;
    let records = records(&world);
    salvage(&mut world, records, "sale/6/")?;
    world.handhelds[TILL].memory.was_restored = true;
    go_online(&mut world);
    world.run_for(ms(3000))?;
    let left = world.handhelds[TILL].status(world.now).expect("the app is running").unreceived_groups;
    Rule::Progress.require(left == 0, || format!("{left} groups wait for the recovery that waits for them"))
}

/// Only the far host and one neighbour have the second and third of three parked sales. The far host loses its disk while that
/// neighbour is down. The region is still cut off.
fn with_an_emptied_far_host() -> Verdict<World> {
    let mut world = stage(three_regions(1), 0)?;
    let (region, rest) = (ids(&[1, 2, 3]), ids(&[4, 5, 6, 7, 8, 9]));
    world.links.divide(&region, &rest, false, FOR_GOOD);
    world.handhelds[TILL].confined_to = Some(FAR_HOST);
    world.take_offline(TILL, world.now);
    sell(&mut world, 0..1, 20)?;
    until_received(&mut world)?;
    world.links.divide(&ids(&[4, 5]), &ids(&[1, 2, 3, 6, 7, 8, 9]), false, FOR_GOOD);
    sell(&mut world, 1..3, 20)?;
    until_received(&mut world)?;
    world.stop_server(ServerId(5), FOR_GOOD);
    world.replace_disk(FAR_HOST, Volumes::default(), ms(100));
    world.links.rejoin();
    world.links.divide(&region, &rest, false, FOR_GOOD);
    Ok(world)
}

/// Its notice stays open, since a removed server may run on. No wait for the home's hosts would end that.
#[test]
fn a_census_names_the_far_host_that_died_while_it_parked() -> Verdict {
    use seamline_server::{Order, Shortfall};

    use crate::ousting::insist;

    let (mut world, asked) = (stage(three_regions(1), 0)?, ServerId(1));
    let shortfall = |world: &mut World| {
        let (name, mut verdict) = (world.dice.number(), None);
        catch_moment(world, "the census ends", |world| {
            verdict = world.ask_census(asked, name, Whose::Anyone);
            verdict.is_some()
        })?;
        Ok(verdict.and_then(Result::err))
    };
    world.links.divide(&ids(&[1, 2, 3]), &ids(&[4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    world.handhelds[TILL].confined_to = Some(FAR_HOST);
    world.take_offline(TILL, world.now);
    sell(&mut world, 0..1, 20)?;
    until_received(&mut world)?;
    world.cut_server_power(FAR_HOST, FOR_GOOD);
    world.links.rejoin();
    insist(&mut world, asked, &Order::Drain(FAR_HOST, None), |it| it.duties(FAR_HOST).is_empty())?;
    assert_eq!(shortfall(&mut world)?, Some(Shortfall::Silent(vec![FAR_HOST])));
    insist(&mut world, asked, &Order::RemoveServer(FAR_HOST), |it| {
        it.placement.removed.contains_key(&FAR_HOST)
    })?;
    assert_eq!(shortfall(&mut world)?, Some(Shortfall::Removed(vec![FAR_HOST])));
    world.hosts.entry(FAR_HOST).and_modify(|host| host.is_gone = true);
    crate::stranding::insist(&mut world, World::shut_out_scrapped_servers)?;
    assert_eq!(shortfall(&mut world)?, None);
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn an_emptied_far_host_keeps_its_notice_open_for_a_silent_neighbour() -> Verdict {
    let mut world = with_an_emptied_far_host()?;
    world.wipe_device(TILL, FOR_GOOD);
    world.links.rejoin();
    world.run_for(ms(40_000))?;
    require_no_census(&mut world, ServerId(1), Whose::DevicesOf(scope("north")))?;
    heal(&mut world)?;
    require_sold(&mut world, 3)
}

#[cfg_attr(test, test)]
pub(crate) fn a_parked_sale_waits_for_an_earlier_one_that_is_on_a_silent_server() -> Verdict {
    [true, false].into_iter().try_for_each(park_beside_a_silent_server)
}

fn park_beside_a_silent_server(leaves_a_gap: bool) -> Verdict {
    let mut world = with_an_emptied_far_host()?;
    sell(&mut world, 3..4, 20)?;
    // A library of format 36 counts for itself how far it has parked, and so leaves a gap. These marks have the same effect.
    catch_moment(&mut world, "the fourth sale has its receipt", |world| {
        let skipped = world.with_app(TILL, |app| {
            let marks = ToDevice::Marks(vec![Dot { writer: app.run.replica.writer(), sequence: 2 }]);
            (0..256)
                .filter(|_| leaves_a_gap)
                .for_each(|id| app.run.replica.receive(app.now, ConnectionId(id), marks.clone()));
            Ok(())
        });
        skipped.is_ok() && world.handhelds[TILL].status(world.now).is_some_and(|it| it.unreceived_groups == 0)
    })?;
    world.wipe_device(TILL, FOR_GOOD);
    world.links.rejoin();
    world.run_for(ms(40_000))?;
    let rows = world.inspect(ServerId(1), scope("north"))?;
    let is_in_order = rows.contains_key("sale/1/") || !rows.contains_key("sale/3/");
    Rule::Causality.require(is_in_order, || "a till's fourth sale is merged before its second".into())?;
    heal(&mut world)?;
    require_sold(&mut world, 4)
}

#[cfg_attr(test, test)]
pub(crate) fn thirty_quiet_servers_keep_their_censuses_going_and_stay_quiet() -> Verdict {
    let mut plan = Plan { stock: vec![Stock::new(0, scope("root"), false, 1)], ..Plan::calm(1) };
    let info =
        |id: u16| ServerInfo { address: format!("server-{id}"), region: format!("region-{}", (id - 1) / 3) };
    plan.topology.servers.extend((7..=30).map(|id| (ServerId(id), info(id))));
    let mut world = stage(plan, 0)?;
    world.with_app(TILL, |app| app.insist(0, 1))?;
    world.run_for(ms(10_000))?;
    let sealed = |world: &World| -> u64 {
        world
            .hosts
            .values()
            .filter_map(|host| host.status(world.now))
            .map(|it| it.counters.sealed_batches)
            .sum()
    };
    let before = sealed(&world);
    world.links.take_traffic();
    world.run_for(ms(10_000))?;
    let (batches, traffic) = (sealed(&world) - before, world.links.take_traffic());
    // Each seals one when the floor rises. One for each round would be 300.
    Rule::Quiet.require(batches <= 2 * 30, || format!("a cluster at rest has sealed {batches} batches"))?;
    // Censuses are 0.8 kB of 5.4.
    let bytes_per_s = traffic.total_bytes / (30 * 10);
    Rule::Quiet
        .require(bytes_per_s < 8000, || format!("a server at rest sends {bytes_per_s} bytes a second"))?;
    let answer = ask(&mut world)?;
    Rule::NoLeak
        .require(answer == Some(Err(Refusal::SoldOut)), || format!("at rest a customer gets {answer:?}"))
}
