//! An operator changes things in a region's last moments, so the survivors and the region know different parts of that.
//!
//! The table gives each order before the loss, and again during the roll call and after it. Meanwhile a till's last sale is only in
//! the region, and another has refunded it. The oracle sees to it that no unit sells twice, and that nothing shows before its cause.

use seamline_core::{Dot, ServerId, Shape};
use seamline_server::{Absence, AccessOrder, DeviceAnswer, DeviceCall, Order, Progress, RollStage, Ruling};

use super::far_hosts::three_regions;
use super::outboxes::sell;
use super::{catch_moment, edit, ids, ms, show, stage};
use crate::abandonment::{FIRST, absent, give_the_order, lose_the_region};
use crate::oracle::{Bucket, Stock};
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, finish_changes, heal};
use crate::violation::{Rule, Verdict};
use crate::world::World;

const STEWARD: ServerId = ServerId(7);
const TILL: usize = 0;
const DESK: usize = 1;
/// It is away in the last moments, so it is shown every cut afterwards.
const BYSTANDER: usize = 2;
const REGION: [u16; 3] = [1, 2, 3];
const SURVIVORS: [u16; 6] = [4, 5, 6, 7, 8, 9];
const SEATS: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Deed {
    Create,
    Add,
    Reinstate,
    /// North goes to these hosts.
    Move([u16; 3]),
    MoveRoot,
    Drain,
}

/// How the region's last moments begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Uplink {
    /// It fails at once, a moment after any order to the cluster.
    Cut,
    /// Reports and votes get out, and no batch does.
    Backlog,
}

/// Every device is of one home, and watches the others' edits. The root's voters are outside the region.
fn staged(home: &str, hosts: [u16; 3]) -> Verdict<World> {
    let stock = vec![Stock::new(0, scope(home), false, SEATS)];
    let mut plan = Plan { steward: STEWARD, stock, homes: vec![scope(home); 3], ..three_regions(0) };
    plan.topology.scopes.insert(plan.topology.root, ids(&[5, 7, 8]));
    plan.topology.scopes.insert(scope(home), ids(&hosts));
    let mut world = stage(plan, 0)?;
    let [bucket, _] = Bucket::all_in(scope(home));
    for device in [TILL, DESK, BYSTANDER] {
        world.with_app(device, |app| app.watch(Shape::new(bucket.scope, bucket.prefix())))?;
    }
    world.enrol_all().map(|()| world)
}

fn fail_uplink(world: &mut World, uplink: Uplink) {
    match uplink {
        Uplink::Cut => world.links.divide(&ids(&REGION), &ids(&SURVIVORS), false, FOR_GOOD),
        Uplink::Backlog => world.links.clog(&ids(&REGION), &ids(&SURVIVORS)),
    }
}

/// Repeats an order for a while, since it may be refused or lost.
fn press(world: &mut World, order: &Order, time_ms: u64) -> Verdict {
    for _ in 0..time_ms / 100 {
        world.give_order(STEWARD, order);
        world.run_for(ms(100))?;
    }
    Ok(())
}

fn rule(world: &mut World, ruling: Ruling) -> Verdict {
    let order = Order::Access(AccessOrder::Rule(world.handhelds[TILL].identity.device, ruling));
    press(world, &order, 3000)
}

fn give_up(world: &mut World) -> Verdict {
    lose_the_region(world, FIRST);
    give_the_order(world, FIRST)
}

fn require_to_be(world: &mut World, device: usize, due: Absence) -> Verdict {
    world.run_for(ms(30_000))?;
    let absent = absent(world);
    Rule::Alarm.require(absent.contains(&(device, due)), || {
        format!("{absent:?} are waited for, and not device {device} as {due:?}")
    })
}

fn until_over(world: &mut World) -> Verdict {
    catch_moment(world, "the roll call is over", |world| {
        world.lost_region_at(STEWARD).is_some_and(|it| it.stage() == RollStage::Over)
    })
}

fn until_all_are_led(world: &mut World) -> Verdict {
    catch_moment(world, "every seam has a leader", |world| {
        let overview = show(world, STEWARD);
        overview.charters.keys().all(|&scope| overview.is_in_force(scope))
    })
}

/// An item that the founding has not created. Returns its index.
fn plan_seats(world: &mut World) -> usize {
    let stock = Stock::new(1, scope("north"), true, SEATS);
    world.oracle.sales.stock.push(stock.clone());
    world.plan.stock.push(stock);
    1
}

impl Deed {
    fn order(self, world: &World) -> Option<Order> {
        match self {
            Self::Create | Self::Add | Self::Reinstate => None,
            Self::Move(hosts) => Some(Order::Move(scope("north"), ids(&hosts))),
            Self::MoveRoot => Some(Order::Move(world.plan.topology.root, ids(&[1, 6, 9]))),
            Self::Drain => Some(Order::Drain(ServerId(1), None)),
        }
    }

    /// A change to stock is asked for by a device.
    fn carry_out(self, world: &mut World, (device, item): (usize, usize), time_ms: u64) -> Verdict {
        match self {
            Self::Create => world.with_app(device, |app| app.create_item(item))?,
            Self::Add => world.with_app(device, |app| app.replenish(item))?,
            Self::Reinstate => return rule(world, Ruling::Reinstated(0)),
            Self::Move(_) | Self::MoveRoot | Self::Drain => {}
        }
        match self.order(world) {
            Some(order) => press(world, &order, time_ms),
            None => world.run_for(ms(3000)),
        }
    }
}

/// The till sells so many units, all but one of which the desk refunds, and is then away.
fn trade_last(world: &mut World, item: usize, units: u64) -> Verdict {
    for count in [1, units - 1] {
        world.with_app(TILL, |app| app.insist(item, count))?;
        world.run_for(ms(3000))?;
    }
    assert_eq!(world.oracle.sales.made.len(), 2, "the till has not sold");
    edit(world, TILL)?;
    world.run_for(ms(1000))?;
    world.take_offline(TILL, FOR_GOOD);
    world.with_app(DESK, |app| app.refund_sale(1))?;
    edit(world, DESK)?;
    world.run_for(ms(1000))
}

/// The item may not exist, so the bystander asks only once it does.
fn buy_what_is_free(world: &mut World, item: usize) -> Verdict {
    let key = seamline_core::rights::Item::key(&world.plan.stock[item].item);
    let host = world.plan.topology.voters(scope("north"))[0];
    let exists = world.inquire_rows(host, scope("north")).is_some_and(|rows| rows.contains_key(&key));
    for _ in (0..SEATS).filter(|_| exists) {
        world.with_app(BYSTANDER, |app| app.insist(item, 1))?;
        world.run_for(ms(4500))?;
    }
    Ok(())
}

fn play(deed: Deed, uplink: Uplink) -> Verdict {
    tracing::warn!(?deed, ?uplink, "a row of the table");
    let mut world = staged("north", REGION)?;
    let world = &mut world;
    let item = if deed == Deed::Create { plan_seats(world) } else { 0 };
    world.take_offline(BYSTANDER, FOR_GOOD);
    if deed == Deed::Reinstate {
        rule(world, Ruling::Revoked)?;
        // Its rows go on saying that the till is revoked.
        world.cut_server_power(ServerId(3), FOR_GOOD);
    }
    let is_order = deed.order(world).is_some();
    // No order is agreed by a region that is cut off.
    let precedes_cut = uplink == Uplink::Cut && (is_order || deed == Deed::Reinstate);
    if precedes_cut {
        deed.carry_out(world, (DESK, item), 100)?;
    }
    fail_uplink(world, uplink);
    if !precedes_cut && !is_order {
        deed.carry_out(world, (DESK, item), 0)?;
    }
    trade_last(world, item, if deed == Deed::Add { 2 * SEATS } else { SEATS })?;
    if !precedes_cut && is_order {
        deed.carry_out(world, (DESK, item), 15_000)?;
    }

    give_up(world)?;
    world.handhelds[BYSTANDER].offline_until = world.now;
    require_to_be(world, TILL, Absence::Silent)?;
    until_all_are_led(world)?;
    deed.carry_out(world, (BYSTANDER, item), 5000)?;
    buy_what_is_free(world, item)?;
    world.handhelds[TILL].offline_until = world.now;
    until_over(world)?;
    deed.carry_out(world, (BYSTANDER, item), 5000)?;
    buy_what_is_free(world, item)?;
    until_all_are_led(world)?;
    finish_changes(world)?;
    heal(world)
}

fn play_both(deeds: &[Deed]) -> Verdict {
    deeds
        .iter()
        .try_for_each(|&deed| [Uplink::Cut, Uplink::Backlog].into_iter().try_for_each(|it| play(deed, it)))
}

#[cfg_attr(test, test)]
pub(crate) fn a_lost_change_to_stock_is_not_made_again_before_its_sales_are_back() -> Verdict {
    play_both(&[Deed::Create, Deed::Add])
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_that_was_leaving_is_waited_for_and_sells_again() -> Verdict {
    play_both(&[
        Deed::Move([4, 5, 6]),
        Deed::Move([1, 4, 5]),
        Deed::Move([1, 2, 4]),
        Deed::Drain,
        Deed::MoveRoot,
    ])
}

/// The sale was made offline after the loss, so the roll call does not wait for it to be merged. It is behind a long backlog.
#[cfg_attr(test, test)]
pub(crate) fn lost_seats_are_not_created_again_while_their_sale_is_parked() -> Verdict {
    let mut world = staged("north", REGION)?;
    let item = plan_seats(&mut world);
    world.take_offline(BYSTANDER, FOR_GOOD);
    fail_uplink(&mut world, Uplink::Cut);
    Deed::Create.carry_out(&mut world, (DESK, item), 0)?;
    world.with_app(TILL, |app| app.hold_count(item, SEATS))?;
    world.run_for(ms(3000))?;
    world.take_offline(TILL, FOR_GOOD);
    sell(&mut world, 0..15_000, 20)?;
    world.with_app(TILL, |app| app.insist(item, SEATS))?;
    world.run_for(ms(1000))?;
    assert_eq!(world.oracle.sales.made.len(), 1, "the till has not sold");
    give_up(&mut world)?;
    until_all_are_led(&mut world)?;
    world.handhelds.iter_mut().for_each(|handheld| handheld.offline_until = ms(0));
    until_over(&mut world)?;
    catch_moment(&mut world, "the bystander is served again", |world| {
        world.handhelds[BYSTANDER].status(world.now).is_some_and(|it| it.is_synced())
    })?;
    world.with_app(BYSTANDER, |app| app.create_item(item))?;
    world.run_for(ms(300))?;
    buy_what_is_free(&mut world, item)?;
    heal(&mut world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_reinstated_till_is_waited_for() -> Verdict {
    play_both(&[Deed::Reinstate])?;
    // The region's last rows say that the till is revoked, and so it is again.
    let mut world = staged("north", REGION)?;
    rule(&mut world, Ruling::Revoked)?;
    fail_uplink(&mut world, Uplink::Backlog);
    rule(&mut world, Ruling::Reinstated(0))?;
    trade_last(&mut world, 0, SEATS)?;
    rule(&mut world, Ruling::Revoked)?;
    give_up(&mut world)?;
    require_to_be(&mut world, TILL, Absence::Revoked)
}

/// Cuts two of the region's servers off from all others, with every device.
fn split_the_region(world: &mut World) {
    world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5, 6, 7, 8, 9]), false, FOR_GOOD);
    world.handhelds.iter_mut().for_each(|handheld| handheld.confined_to = Some(ServerId(1)));
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_is_waited_for_if_any_of_its_hosts_missed_its_revocation() -> Verdict {
    let mut world = staged("north", REGION)?;
    split_the_region(&mut world);
    rule(&mut world, Ruling::Revoked)?;
    trade_last(&mut world, 0, SEATS)?;
    give_up(&mut world)?;
    world.clear_weather();
    require_to_be(&mut world, TILL, Absence::Revoked)
}

/// Server 3 has counted an enrolment elsewhere, and the till's server one that is lost.
#[cfg_attr(test, test)]
pub(crate) fn one_servers_count_of_enrolments_does_not_excuse_anothers() -> Verdict {
    let mut world = staged("north", REGION)?;
    split_the_region(&mut world);
    for home in ["south", "north"] {
        let newcomer = world.add_device(scope(home));
        world.enrol(newcomer)?;
        world.take_offline(newcomer, FOR_GOOD);
    }
    world.run_for(ms(5000))?;
    edit(&mut world, TILL)?;
    world.run_for(ms(1000))?;
    give_up(&mut world)?;
    world.clear_weather();
    require_to_be(&mut world, TILL, Absence::Stranger)
}

/// Server 3 is long dead, and has not counted a later enrolment.
#[test]
fn a_dead_hosts_count_of_enrolments_asks_for_no_flag() -> Verdict {
    let mut world = staged("north", REGION)?;
    world.cut_server_power(ServerId(3), FOR_GOOD);
    let newcomer = world.add_device(scope("south"));
    world.enrol(newcomer)?;
    world.run_for(ms(5000))?;
    fail_uplink(&mut world, Uplink::Cut);
    edit(&mut world, TILL)?;
    world.run_for(ms(1000))?;
    give_up(&mut world)?;
    until_over(&mut world)
}

/// A device enrols and edits in the last moments. The others are away then, so none of them hears of it.
fn lose_a_stranger() -> Verdict<(World, usize)> {
    let mut world = staged("north", REGION)?;
    [TILL, DESK, BYSTANDER].into_iter().for_each(|device| world.take_offline(device, FOR_GOOD));
    fail_uplink(&mut world, Uplink::Cut);
    let stranger = world.add_device(scope("north"));
    world.enrol(stranger)?;
    world.run_for(ms(3000))?;
    edit(&mut world, stranger)?;
    world.run_for(ms(1000))?;
    lose_the_region(&mut world, FIRST);
    Ok((world, stranger))
}

fn give_up_without(world: &mut World, stranger: usize) -> Verdict {
    world.take_offline(stranger, FOR_GOOD);
    [TILL, DESK, BYSTANDER].into_iter().for_each(|device| world.handhelds[device].offline_until = world.now);
    give_the_order(world, FIRST)
}

#[test]
fn a_stranger_that_has_parked_is_waited_for() -> Verdict {
    let (mut world, stranger) = lose_a_stranger()?;
    edit(&mut world, stranger)?;
    world.run_for(ms(10_000))?;
    assert_eq!(world.handhelds[stranger].status(world.now).map(|it| it.unreceived_groups), Some(0));
    give_up_without(&mut world, stranger)?;
    require_to_be(&mut world, stranger, Absence::Silent)
}

#[cfg_attr(test, test)]
pub(crate) fn a_stranger_that_calls_late_has_the_roll_called_again() -> Verdict {
    let (mut world, stranger) = lose_a_stranger()?;
    give_up_without(&mut world, stranger)?;
    until_over(&mut world)?;
    world.handhelds[stranger].offline_until = world.now;
    world.run_for(ms(30_000))?;
    require_to_be(&mut world, stranger, Absence::Stranger)?;
    world.call(STEWARD, world.plan.topology.root, DeviceCall::ExcuseAbsent(2));
    until_over(&mut world)?;
    heal(&mut world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_whose_acceptance_is_lost_is_listed() -> Verdict {
    let (mut world, host) = (staged("north", REGION)?, ServerId(1));
    world.take_offline(TILL, FOR_GOOD);
    edit(&mut world, TILL)?;
    rule(&mut world, Ruling::Revoked)?;
    world.handhelds[TILL].offline_until = world.now;
    world.run_for(ms(10_000))?;
    let run = world.quarantine(host, scope("north")).pop().expect("the edit is in quarantine");
    fail_uplink(&mut world, Uplink::Backlog);
    let call = DeviceCall::Accept(Dot { writer: run.writer, sequence: run.last });
    catch_moment(&mut world, "it is accepted", |world| {
        world.call(host, scope("north"), call.clone()) == Some(DeviceAnswer::Accept(Progress::Agreed))
    })?;
    give_up(&mut world)?;
    require_to_be(&mut world, TILL, Absence::Accepted)
}

/// The desk builds on an edit of the till, at server 1 if that takes them. North then leaves that server, before the give-up.
fn edit_at_a_host_that_is_replaced(world: &mut World) -> Verdict {
    world.take_offline(BYSTANDER, FOR_GOOD);
    for device in [TILL, DESK] {
        world.handhelds[device].confined_to = Some(ServerId(1));
        world.take_offline(device, world.now);
    }
    for device in [TILL, DESK] {
        edit(world, device)?;
        world.run_for(ms(10_000))?;
    }
    world.take_offline(TILL, FOR_GOOD);
    lose_the_region(world, FIRST);
    world.clear_weather();
    Deed::Move([4, 5, 6]).carry_out(world, (DESK, 0), 15_000)?;
    assert!(!show(world, STEWARD).duties(ServerId(1)).contains(&scope("north")), "north has not left");
    give_the_order(world, FIRST)?;
    world.handhelds[BYSTANDER].offline_until = world.now;
    world.run_for(ms(40_000))?;
    heal(world)
}

#[cfg_attr(test, test)]
pub(crate) fn a_site_whose_lost_host_was_replaced_is_waited_for() -> Verdict {
    let mut world = staged("north", [1, 5, 6])?;
    fail_uplink(&mut world, Uplink::Cut);
    edit_at_a_host_that_is_replaced(&mut world)
}

/// North is elsewhere before the backlog, and at the give-up.
#[cfg_attr(test, test)]
pub(crate) fn no_site_passes_through_a_region_unrecorded() -> Verdict {
    let mut world = staged("north", [4, 5, 6])?;
    fail_uplink(&mut world, Uplink::Backlog);
    Deed::Move([1, 5, 6]).carry_out(&mut world, (DESK, 0), 15_000)?;
    edit_at_a_host_that_is_replaced(&mut world)
}

/// The root cannot order the give-up until it is forced.
#[cfg_attr(test, test)]
pub(crate) fn a_root_whose_last_handover_was_lost_can_be_forced() -> Verdict {
    let mut world = staged("north", REGION)?;
    let root = world.plan.topology.root;
    press(&mut world, &Order::Move(root, ids(&[1, 2, 7])), 15_000)?;
    fail_uplink(&mut world, Uplink::Backlog);
    press(&mut world, &Order::Move(root, ids(&[1, 2, 8])), 15_000)?;
    let charter = show(&mut world, STEWARD).charters[&root].clone();
    assert!(charter.voters.contains(&ServerId(8)), "the survivors have not heard of the handover");
    lose_the_region(&mut world, FIRST);
    press(&mut world, &Order::ForceSeam(root, charter.epoch), 30_000)?;
    give_the_order(&mut world, FIRST)?;
    until_over(&mut world)?;
    until_all_are_led(&mut world)
}

/// For a while it reaches only the region's servers, which run again.
#[cfg_attr(test, test)]
pub(crate) fn an_emptied_server_takes_no_batch_from_a_region_that_was_given_up() -> Verdict {
    const EMPTIED: ServerId = ServerId(9);
    let mut world = staged("north", REGION)?;
    fail_uplink(&mut world, Uplink::Cut);
    world.with_app(TILL, |app| app.insist(0, 1))?;
    world.run_for(ms(3000))?;
    give_up(&mut world)?;
    until_over(&mut world)?;
    finish_changes(&mut world)?;
    heal(&mut world)?;

    world.links.divide(&ids(&[1, 2, 3, 9]), &ids(&[4, 5, 6, 7, 8]), false, FOR_GOOD);
    world.replace_disk(EMPTIED, Default::default(), ms(0));
    for server in ids(&REGION) {
        world.revive(server);
    }
    world.run_for(ms(10_000))?;
    lose_the_region(&mut world, FIRST);
    heal(&mut world)?;
    let mut statuses = world.hosts.values().filter_map(|host| host.status(world.now));
    let is_calm = statuses.all(|it| it.counters.overruled_decisions == 0);
    Rule::Soundness.require(is_calm, || "the lost region's decisions have come back".into())
}
