//! No copy of a scope goes before its replacement exists. Each change of north's far hosts meets each fault in mid-copy.

use std::time::Duration;

use seamline_core::{ServerId, ServerInfo};
use seamline_device::Error;
use seamline_server::{Order, Tuning};

use super::dark_keepers::buy;
use super::last_copies::{status, two_sites};
use super::outboxes::{require_sold, sell, until_received};
use super::{catch_moment, ids, ms, show, stage};
use crate::abandonment::{FIRST, give_the_flag, give_the_order, lose_the_region};
use crate::oracle::Stock;
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::{FOR_GOOD, finish_changes, heal};
use crate::violation::{Rule, Verdict};
use crate::world::{Volumes, World};

const TILL: usize = 0;
const WESTERN: usize = 1;
const STEWARD: ServerId = ServerId(7);
const FAR_HOST: ServerId = ServerId(4);
pub(super) const SITE: [u16; 3] = [1, 2, 3];
/// North is founded with so many sales, which take ten seconds to copy.
pub(super) const FIRST_SALES: usize = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Change {
    None,
    /// Two servers join, in a region whose name comes next after north's.
    Add,
    /// A site that had its turn before north leaves the region.
    MoveNeighbour,
    /// North itself is on its way to another region.
    Move,
    Drain,
    /// The operator stops the far host as soon as the cluster has removed it.
    Remove,
    ReplaceDead,
    EmptyDisk,
    /// The floor passes north's hosts, and then the far host is removed.
    PruneAndRemove,
}

const CHANGES: [Change; 9] = {
    use Change::*;
    [None, Add, MoveNeighbour, Move, Drain, Remove, ReplaceDead, EmptyDisk, PruneAndRemove]
};

/// North's far hosts are 4, which hosts nothing, and 5. The till is north's, and the other device is west's.
pub(super) fn slow_to_copy() -> Plan {
    let mut plan = Plan::calm(0).in_three_regions();
    let info = ServerInfo { address: "server-10".into(), region: "region-1".into() };
    plan.topology.servers.insert(ServerId(10), info);
    plan.topology.scopes.extend([(scope("south"), ids(&[5, 6, 10])), (scope("root"), ids(&[6, 7, 8]))]);
    Plan {
        steward: STEWARD,
        homes: vec![scope("north"), scope("west")],
        stock: vec![Stock::new(0, scope("north"), false, 100)],
        tuning: Tuning { copy_bytes_per_s: 20_000, page_bytes: 4000, ..two_sites(32 << 10).tuning },
        ..plan
    }
}

/// Afterwards no log reaches back to north's first sales.
pub(super) fn aged(plan: Plan) -> Verdict<World> {
    let mut world = stage(plan, 0)?;
    world.enrol_all()?;
    sell(&mut world, 0..FIRST_SALES, 1000)?;
    raise_the_floor(&mut world)?;
    Ok(world)
}

/// Has the west write until the floor has risen several times, and so has passed any server that is away.
pub(super) fn raise_the_floor(world: &mut World) -> Verdict {
    let goal = status(world, STEWARD.0).floor + 4;
    for _ in 0..3000 {
        if status(world, STEWARD.0).floor >= goal {
            return world.run_for(ms(2000));
        }
        world.with_app(WESTERN, |app| {
            let commit = |tx: &mut seamline_device::Transaction<'_>| {
                tx.put_greatest(scope("west"), "row", vec![7; 100])
            };
            let outcome = app.run.replica.commit::<_, Error>(app.now, commit);
            outcome.map(drop).map_err(|error| Rule::NeverRefused.broken(error.to_string()))
        })?;
        world.run_for(ms(20))?;
    }
    Err(Rule::Progress.broken("the floor does not rise"))
}

/// The running servers that have all of north, or else those that have a part.
pub(super) fn with_north(world: &World, is_whole: bool) -> Vec<u16> {
    let has_it = |server: &ServerId| {
        let scopes = world.hosts[server].status(world.now).into_iter().flat_map(|status| status.scopes);
        scopes.into_iter().any(|it| it.scope == scope("north") && it.hosted == is_whole)
    };
    world.servers().into_iter().filter(has_it).map(|server| server.0).collect()
}

pub(super) fn cut_the_uplink(world: &mut World) {
    let (region, rest) = world.region_and_rest(ServerId(1));
    world.links.divide(&region, &rest, false, FOR_GOOD);
}

/// It takes a new grant, and a receipt for a sale.
pub(super) fn require_site_to_sell(world: &mut World, sale: usize) -> Verdict {
    let (answer, _) = buy(world, 0, 1)?;
    Rule::Progress.require(answer.is_ok(), || format!("with no uplink, a customer got {answer:?}"))?;
    sell(world, sale..sale + 1, 20)?;
    until_received(world)
}

fn destroy(world: &mut World, server: ServerId) {
    world.cut_server_power(server, FOR_GOOD);
    world.hosts.get_mut(&server).expect("the server exists").is_gone = true;
}

/// Asks for the far host's removal for three seconds, and stops it if that is agreed.
fn press_for_removal(world: &mut World) -> Verdict {
    insist(world, STEWARD, &Order::Drain(FAR_HOST, None), |it| {
        it.placement.draining.contains_key(&FAR_HOST)
    })?;
    for _ in 0..30 {
        let overview = world.give_order(STEWARD, &Order::RemoveServer(FAR_HOST)).expect("the steward runs");
        if overview.placement.removed.contains_key(&FAR_HOST) {
            destroy(world, FAR_HOST);
            break;
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}

/// A cluster in which that change is some seconds old, and its copies are still being made.
fn in_mid_copy(change: Change) -> Verdict<World> {
    let mut plan = slow_to_copy();
    plan.topology.scopes.extend((change == Change::MoveNeighbour).then(|| (scope("isle"), ids(&SITE))));
    let mut world = aged(plan)?;
    let moving = |name| Order::Move(scope(name), ids(&[7, 8, 9]));
    match change {
        Change::None => return Ok(world),
        Change::Add => {
            for _ in 0..2 {
                let overview = show(&mut world, STEWARD);
                let order = world.install_server_in("region-0b".into(), &overview);
                insist(&mut world, STEWARD, &order, |it| {
                    it.placement.members_version > overview.placement.members_version
                })?;
            }
        }
        Change::MoveNeighbour => insist(&mut world, STEWARD, &moving("isle"), |it| {
            it.placement.topology.voters(scope("isle")).contains(&STEWARD)
        })?,
        Change::Move => insist(&mut world, STEWARD, &moving("north"), |it| !it.placement.moves.is_empty())?,
        Change::Drain => insist(&mut world, STEWARD, &Order::Drain(FAR_HOST, None), |it| {
            !it.placement.draining.is_empty()
        })?,
        Change::Remove => press_for_removal(&mut world)?,
        Change::ReplaceDead => {
            destroy(&mut world, FAR_HOST);
            world.run_for(ms(3000))?;
            press_for_removal(&mut world)?;
        }
        Change::EmptyDisk => world.replace_disk(FAR_HOST, Volumes::default(), Duration::ZERO),
        Change::PruneAndRemove => {
            cut_the_uplink(&mut world);
            raise_the_floor(&mut world)?;
            press_for_removal(&mut world)?;
        }
    }
    catch_moment(&mut world, "north is being copied", |world| !with_north(world, false).is_empty())?;
    world.run_for(ms(2000))?;
    let copiers = with_north(&world, false);
    let claims_repair = copiers.iter().any(|&server| status(&world, server).repaired);
    assert!(!copiers.is_empty(), "after {change:?}, the copy is over too soon");
    Rule::Durability
        .require(!claims_repair, || format!("after {change:?}, a server is repaired without north"))?;
    Ok(world)
}

/// Unless the change itself has cost a disk, one of the far copies is lost with the region.
#[cfg_attr(test, test)]
pub(crate) fn a_region_that_is_lost_in_mid_copy_can_be_given_up() -> Verdict {
    for change in CHANGES {
        let mut world = in_mid_copy(change)?;
        lose_the_region(&mut world, FIRST);
        let far_copies = with_north(&world, true);
        let has_cost_a_disk = matches!(change, Change::ReplaceDead | Change::EmptyDisk);
        Rule::Durability.require(far_copies.len() + usize::from(has_cost_a_disk) >= 2, || {
            format!("after {change:?}, only {far_copies:?} have north outside its region")
        })?;
        if !has_cost_a_disk {
            world.replace_disk(ServerId(far_copies[0]), Volumes::default(), Duration::ZERO);
        }
        if change == Change::ReplaceDead {
            let order = Order::RemoveServer(FAR_HOST);
            insist(&mut world, STEWARD, &order, |it| it.placement.removed.contains_key(&FAR_HOST))?;
        }
        // A dead far host parks nothing.
        let sales = FIRST_SALES + if change == Change::ReplaceDead { 0 } else { 10 };
        sell(&mut world, FIRST_SALES..sales, 20)?;
        until_received(&mut world)?;
        world.wipe_device(TILL, FOR_GOOD);
        give_the_order(&mut world, FIRST)?;
        give_the_flag(&mut world)?;
        finish_changes(&mut world)?;
        heal(&mut world)?;
        require_sold(&mut world, sales as i64)?;
    }
    Ok(())
}

#[test]
fn a_site_whose_uplink_is_cut_in_mid_copy_sells() -> Verdict {
    for change in CHANGES {
        let mut world = in_mid_copy(change)?;
        cut_the_uplink(&mut world);
        world.run_for(ms(20_000))?;
        require_site_to_sell(&mut world, FIRST_SALES)?;
        finish_changes(&mut world)?;
        heal(&mut world)?;
        require_sold(&mut world, FIRST_SALES as i64 + 1)?;
    }
    Ok(())
}

/// The move changes hosts and far hosts at once. In the end only the keepers have the site.
#[test]
fn a_site_that_moves_has_a_copy_outside_each_region_throughout() -> Verdict {
    let mut world = aged(slow_to_copy())?;
    insist(&mut world, STEWARD, &Order::Move(scope("north"), ids(&[4, 5, 6])), |it| {
        it.placement.topology.version > 1
    })?;
    catch_moment(&mut world, "only the keepers have north", |world| {
        let copies = with_north(world, true);
        let region_of = |server: &u16| &world.plan.topology.servers[&ServerId(*server)].region;
        assert!(copies.iter().any(|it| region_of(it) != region_of(&copies[0])), "only {copies:?} have north");
        copies == [4, 5, 6, 7, 8]
    })
}

/// Each is stopped as soon as it is removed, and the region then returns below the floor.
#[test]
fn both_far_hosts_can_be_replaced_after_the_floor_has_passed_the_region() -> Verdict {
    let mut world = aged(slow_to_copy())?;
    world.darken(ServerId(1), FOR_GOOD);
    raise_the_floor(&mut world)?;
    for leaver in ids(&[4, 5]) {
        let (drain, removal) = (Order::Drain(leaver, None), Order::RemoveServer(leaver));
        insist(&mut world, STEWARD, &drain, |it| drain.is_done(it))?;
        insist(&mut world, STEWARD, &removal, |it| it.placement.removed.contains_key(&leaver))?;
        destroy(&mut world, leaver);
        assert_eq!(with_north(&world, true).len(), 2, "server {leaver} has left too soon");
    }
    finish_changes(&mut world)?;
    heal(&mut world)?;
    require_sold(&mut world, FIRST_SALES as i64)
}

/// The site's own spare takes over, and no far host can say anything.
#[test]
fn a_host_leaves_while_its_far_hosts_are_dead() -> Verdict {
    let mut plan = slow_to_copy();
    plan.topology.servers.entry(ServerId(4)).and_modify(|info| info.region = "region-0".into());
    let (mut world, leaver) = (aged(plan)?, ServerId(3));
    ids(&[5, 6]).into_iter().for_each(|far_host| world.cut_server_power(far_host, FOR_GOOD));
    let drain = Order::Drain(leaver, None);
    insist(&mut world, STEWARD, &drain, |it| drain.is_done(it))?;
    catch_moment(&mut world, "only the hosts have north", |world| with_north(world, true) == [1, 2, 4])
}

/// Both far hosts are new and have nothing yet, and the two that have north are switched off.
#[test]
fn a_silent_former_keeper_is_not_removed_while_no_other_copy_is_in_reach() -> Verdict {
    let mut world = in_mid_copy(Change::Add)?;
    ids(&[1, 2, 3, 4, 5]).into_iter().for_each(|server| world.cut_server_power(server, FOR_GOOD));
    world.run_for(ms(10_000))?;
    assert_eq!(show(&mut world, STEWARD).duties(FAR_HOST), [scope("north")]);
    Ok(())
}

/// The till has seen the region's last moments, so no host in another region could take its sales.
#[cfg_attr(test, test)]
pub(crate) fn a_drain_and_a_move_wait_while_far_hosts_stand_in() -> Verdict {
    for order in [Order::Drain(ServerId(2), None), Order::Move(scope("north"), ids(&[4, 5, 6]))] {
        let mut world = aged(slow_to_copy())?;
        cut_the_uplink(&mut world);
        require_site_to_sell(&mut world, FIRST_SALES)?;
        world.darken(ServerId(1), FOR_GOOD);
        world.run_for(ms(3000))?;
        insist(&mut world, STEWARD, &order, |it| it.placement.topology.version > 1)?;
        world.run_for(ms(20_000))?;
        sell(&mut world, FIRST_SALES + 1..FIRST_SALES + 2, 20)?;
        until_received(&mut world)?;
        world.mend_servers();
        insist(&mut world, STEWARD, &Order::Show, |it| order.is_done(it))?;
        heal(&mut world)?;
        require_sold(&mut world, FIRST_SALES as i64 + 2)?;
    }
    Ok(())
}
