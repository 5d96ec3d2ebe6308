//! A region is lost in mid-traffic, after it has granted, sold and refunded by itself. An operator gives it up amid other faults.
//!
//! No unit may be sold twice. Until the operator gives the flag, every view is judged as ever, and no saved edit may be lost. The
//! roll call must end by itself unless a device is gone or was put back. Only what the region's seams had may be frozen.

mod meddling;

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::rights::DEBT_PREFIX;
use seamline_core::{Scope, ServerId, ServerInfo, Units};
use seamline_server::{Absence, DeviceAnswer, DeviceCall, Epoch, LostRegion, Order, RollStage, Unsound};

use crate::dice::Dice;
use crate::oracle::{Rows, Stock, agreed_scopes};
use crate::plan::{Plan, STOCK_SCOPES, scope, some_of};
use crate::steps::{FOR_GOOD, copies, finish_changes, heal, mend_all};
use crate::stranding::insist;
use crate::violation::{Rule, Verdict};
use crate::workload::Action;
use crate::world::{Eclipse, Fault, World};

/// The first to be lost. It has servers 1 to 3, and the site `north`.
pub(crate) const FIRST: Region = Region(0);

#[derive(Clone, Copy)]
pub(crate) struct Region(u16);

impl Region {
    pub fn name(self) -> String {
        format!("region-{}", self.0)
    }

    fn servers(self) -> [ServerId; 3] {
        [1, 2, 3].map(|place| ServerId(3 * self.0 + place))
    }
}

pub(crate) fn draw_plan(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = Plan { steward: ServerId(7), changes: Vec::new(), ..plan.in_three_regions() };
    if dice.percent(25) {
        let info = |id: ServerId| ServerInfo { address: format!("server-{id}"), region: Region(3).name() };
        plan.topology.servers.extend(Region(3).servers().map(|id| (id, info(id))));
    }
    let (root, north) = (plan.topology.root, scope("north"));
    let mut place = |name, hosts: [u16; 3]| plan.topology.scopes.insert(name, hosts.map(ServerId).into());
    place(north, dice.one_of([[1, 2, 3], [1, 2, 3], [1, 2, 3], [1, 2, 4], [1, 4, 5]]));
    if dice.percent(30) {
        place(scope("west"), [3, 1, 2]);
    }
    if dice.percent(60) {
        place(scope(STOCK_SCOPES[0]), dice.one_of([[2, 3, 1], [2, 3, 1], [7, 8, 9]]));
        plan.topology.stock_scopes.insert(scope(STOCK_SCOPES[0]));
    }
    plan.homes.extend([north, dice.one_of([north, north, root])]);
    plan.stock.truncate(1);
    plan.stock.push(Stock::draw(plan.stock.len(), &[north, root], dice));
    plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
    plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell; 6]).chain([Action::Refund; 2]));
    // Its scopes are down to one copy, so no server loses a disk. A real device that is wiped has lost its key too.
    let is_survivable = |fault: &Fault| {
        use Fault::*;
        !matches!(
            fault,
            ServerWiped
                | ServerRolledBack
                | FlippedBit
                | StateSetAside
                | Ambush
                | Amnesia
                | Succession
                | DeviceWiped
        )
    };
    plan.faults =
        dice.shuffled(plan.faults).into_iter().filter(is_survivable).take(dice.one_of([0, 3, 12])).collect();
    plan.faults.extend(some_of(&[Fault::Eclipse(Eclipse::Down), Fault::DeviceKilled, Fault::Offline], dice));
    plan.fault_gap = dice.millis(500..=6000);
    plan.action_gap = dice.millis(15..=150);
    Plan { famine: None, has_standoff: false, has_disaster: false, ..plan }
}

/// With four regions, the one that has taken over is then lost too.
pub(crate) fn abandon(world: &mut World) -> Verdict {
    world.enrol_all()?;
    for region in (0..world.plan.topology.servers.len() as u16 / 3 - 2).map(Region) {
        abandon_one(world, region)?;
        world.note_lost_seams(world.plan.steward);
        crate::disaster::audit(world, &[])?;
        let scopes = agreed_scopes(copies(world)?)?;
        world.require_trust_earned(&scopes)?;
        require_little_frozen(world, &scopes)?;
    }
    Ok(())
}

fn abandon_one(world: &mut World, lost: Region) -> Verdict {
    // So that there is something left to sell in the last moments.
    world.begin_traffic();
    trade_for(world, 300..=2000)?;
    crate::disaster::restock(world)?;
    trade_for(world, 0..=600)?;
    let is_meddling = lost.0 == 0 && world.dice.percent(50);
    let meddle =
        |world: &mut World| if is_meddling { meddling::meddle(world, lost.servers()) } else { Ok(()) };
    meddle(world)?;

    tracing::warn!("the region's last moments");
    world.oracle.on_region_cut_off();
    world.doom(lost.servers());
    let (region, rest) = world.region_and_rest(lost.servers()[0]);
    if is_meddling && world.dice.percent(60) {
        world.coverage.note("region: orders behind a backlog");
        world.links.clog(&region, &rest);
        meddle(world)?;
        trade_for(world, 0..=4000)?;
    }
    let is_one_way = world.dice.percent(50);
    world.links.divide(&region, &rest, is_one_way, FOR_GOOD);
    trade_for(world, 0..=3000)?;
    if !is_one_way && world.dice.percent(15) {
        world.coverage.note("region: given up while it ran on");
        give_the_order(world, lost)?;
        trade_for(world, 0..=8000)?;
    }
    lose_the_region(world, lost);

    let away = world.dice.pick(&world.running_devices()).filter(|_| world.dice.percent(50));
    away.into_iter().for_each(|device| world.take_offline(device, FOR_GOOD));
    world.plan.action_gap *= 4;
    turmoil_for(world, 0..=6000)?;
    give_the_order(world, lost)?;
    if world.dice.percent(15) {
        come_back(world, lost)?;
    }
    meddle(world)?;
    turmoil_for(world, 2000..=20_000)?;
    if away.is_some() && world.dice.percent(50) {
        give_either_flag(world)?;
        turmoil_for(world, 2000..=8000)?;
    }
    away.into_iter().for_each(|device| world.handhelds[device].offline_until = world.now);
    turmoil_for(world, 0..=12_000)?;

    world.plan.action_gap /= 4;
    mend_all(world);
    if is_meddling {
        meddling::reinstate_all(world)?;
    }
    end_the_roll_call(world)?;
    finish_changes(world)?;
    if is_meddling {
        heal(world)?;
        insist(world, |world| world.accept_all(&world.plan.topology.clone()))?;
    }
    heal(world)
}

/// The region's servers are started again, with their disks, and reach everybody.
fn come_back(world: &mut World, region: Region) -> Verdict {
    world.coverage.note("region: came back after it was given up");
    region
        .servers()
        .iter()
        .for_each(|id| world.hosts.get_mut(id).expect("the server exists").is_gone = false);
    world.mend_servers();
    trade_for(world, 2000..=15_000)?;
    lose_the_region(world, region);
    Ok(())
}

fn trade_for(world: &mut World, time_ms: std::ops::RangeInclusive<u64>) -> Verdict {
    let time = world.dice.millis(time_ms);
    world.run_for(time)
}

/// Ends with every server running and in touch.
fn turmoil_for(world: &mut World, time_ms: std::ops::RangeInclusive<u64>) -> Verdict {
    world.begin_faults();
    trade_for(world, time_ms)?;
    world.has_faults = false;
    world.mend_servers();
    world.clear_weather();
    Ok(())
}

pub(crate) fn lose_the_region(world: &mut World, region: Region) {
    tracing::warn!("the region is lost");
    world.doom(region.servers());
    for server in region.servers() {
        world.cut_server_power(server, FOR_GOOD);
        world.hosts.get_mut(&server).expect("the server exists").is_gone = true;
    }
    world.oracle.on_region_lost();
}

pub(crate) fn give_the_order(world: &mut World, region: Region) -> Verdict {
    let (steward, order) = (world.plan.steward, Order::GiveUpRegion(region.name()));
    let shown = world.give_order(steward, &Order::Show);
    let epoch = shown.map_or(Epoch::default(), |it| it.charters[&world.plan.topology.root].epoch);
    insist(world, |world| {
        let overview = world.give_order(steward, &order);
        // The root has lost a voter, so it waits for a vouch if another has restarted, or for a force if that tore its log.
        let root = world.plan.topology.root;
        for (&server, standing) in overview.iter().flat_map(|it| &it.present) {
            if standing.waiting.contains(&(root, Some(Unsound::Damaged))) {
                world.give_order(steward, &Order::ForceSeam(root, epoch));
            } else if standing.is_unsure || standing.waiting.contains(&(root, None)) {
                world.give_order(steward, &Order::Vouch(server, standing.start));
            }
        }
        let is_done = overview.is_some_and(|it| it.placement.removed.contains_key(&region.servers()[0]));
        (!is_done).then(|| "the region is never given up".into())
    })
}

/// The choice is derived and not drawn, so that it changes no other draw.
fn give_either_flag(world: &mut World) -> Verdict {
    if world.handhelds.len().is_multiple_of(4) { skip_the_pause(world) } else { give_the_flag(world) }
}

/// Any edit of the region's devices may then show before its causes, but still no unit may be sold twice.
fn skip_the_pause(world: &mut World) -> Verdict {
    tracing::warn!("both flags");
    world.coverage.note("region: the roll call was ended with no pause");
    let (steward, root, number) = (world.plan.steward, world.plan.topology.root, regions_lost(world));
    insist(world, |world| {
        let lost = world.lost_region_at(steward).filter(|lost| lost.number() == number);
        if lost.as_ref().is_some_and(|lost| lost.stage() == RollStage::Over) {
            return None;
        }
        let homes = lost.iter().flat_map(|lost| lost.homes());
        let affected =
            world.handhelds.iter().filter(|it| homes.clone().any(|home| *home == it.identity.home));
        world.oracle.accept_loss_of(&affected.flat_map(|it| it.memory.writers.clone()).collect());
        world.call(steward, root, DeviceCall::EndRollCall(number));
        Some("the second flag never counts".into())
    })
}

pub(crate) fn give_the_flag(world: &mut World) -> Verdict {
    tracing::warn!("the flag");
    world.coverage.note("region: the roll call was ended by the flag");
    let (steward, root, number) = (world.plan.steward, world.plan.topology.root, regions_lost(world));
    insist(world, |world| {
        let lost = world.lost_region_at(steward).filter(|lost| lost.number() == number);
        if lost.as_ref().is_none_or(|lost| lost.stage() != RollStage::Over) {
            // Only a device that the roll has not heard is excused.
            if let Some(lost) =
                lost.filter(|lost| lost.stage() == RollStage::Calling && !lost.excuses_absent())
                && let Some(absent) = absent_of_every_home(world, &lost)
            {
                let writers =
                    absent.iter().flat_map(|&(device, _)| world.handhelds[device].memory.writers.clone());
                world.oracle.accept_loss_of(&writers.collect());
                world.call(steward, root, DeviceCall::ExcuseAbsent(number));
            }
            return Some("the flag never counts".into());
        }
        None
    })
}

fn regions_lost(world: &World) -> u64 {
    let members = &world.plan.topology.servers;
    let is_lost = |region: &u16| Region(*region).servers().iter().all(|server| !members.contains_key(server));
    (0..2).filter(is_lost).count() as u64
}

/// Gives the flag only once every device that is still waited for is past hope.
fn end_the_roll_call(world: &mut World) -> Verdict {
    let deadline = world.now + crate::steps::RECOVERY_TIME_MAX;
    let number = regions_lost(world);
    while world
        .lost_region_at(world.plan.steward)
        .is_none_or(|it| it.number() < number || it.stage() != RollStage::Over)
    {
        let absent = absent(world);
        let mut is_hopeless = !absent.is_empty();
        for &(device, absence) in &absent {
            let handheld = &world.handhelds[device];
            let may_come = matches!(absence, Absence::Silent | Absence::Delivering);
            let may_be_true = may_come || handheld.memory.was_restored;
            Rule::Alarm.require(may_be_true, || format!("device {device} is waited for as {absence:?}"))?;
            is_hopeless &= handheld.is_gone || !may_come;
        }
        if is_hopeless {
            return give_either_flag(world);
        }
        Rule::Progress
            .require(world.now < deadline, || format!("the roll call never ends, with {absent:?} absent"))?;
        world.run_for(Duration::from_millis(500))?;
    }
    world.coverage.note("region: the roll call ended");
    Ok(())
}

/// The devices that the roll call waits for.
pub(crate) fn absent(world: &mut World) -> Vec<(usize, Absence)> {
    let lost = world.lost_region_at(world.plan.steward).unwrap_or_default();
    lost.homes().iter().filter_map(|&home| absent_of(world, home)).flatten().collect()
}

/// None if no host of some home answers.
fn absent_of_every_home(world: &mut World, lost: &LostRegion) -> Option<Vec<(usize, Absence)>> {
    let lists: Option<Vec<_>> = lost.homes().iter().map(|&home| absent_of(world, home)).collect();
    Some(lists?.concat())
}

fn absent_of(world: &mut World, home: Scope) -> Option<Vec<(usize, Absence)>> {
    let hosts = world.plan.topology.hosts(home);
    let absent =
        hosts.into_iter().find_map(|host| match world.call(host, home, DeviceCall::Undelivered)? {
            DeviceAnswer::Undelivered(absent) => Some(absent),
            _ => None,
        })?;
    let place =
        |(identity, absence)| Some((world.handhelds.iter().position(|it| it.identity == identity)?, absence));
    Some(absent.into_iter().filter_map(place).collect())
}

/// A seam outside the region freezes only what a site inside has given back.
fn require_little_frozen(world: &mut World, scopes: &BTreeMap<Scope, Rows>) -> Verdict {
    let has_debts = scopes.values().any(|rows| rows.keys().any(|key| key.starts_with(DEBT_PREFIX)));
    world.coverage.add("region: sales of lost stock are a debt", u64::from(has_debts));
    let was_lost = |scope: &Scope| world.lost_cuts.seams.contains(scope);
    for stock in &world.plan.stock {
        let account = stock.account(scopes)?;
        world.coverage.add("region: frozen units", account.frozen.len());
        let of_lost_sites = account.given_back.iter().filter(|(site, _)| was_lost(site));
        let excused = of_lost_sites.fold(Units::default(), |all, (_, units)| &all | units);
        let is_kept_there =
            account.free.keys().any(|it| was_lost(it) && !account.given_back.contains_key(it));
        // A late sale that shares its number with another has a spare frozen.
        let has_spares = scopes.values().any(|rows| rows.keys().any(|key| key.starts_with("$spares/")));
        Rule::NoLeak.require(is_kept_there || has_spares || account.frozen.is_subset(&excused), || {
            format!("{:?} of {} are frozen, and the lost region never had them", account.frozen, stock.item)
        })?;
    }
    Ok(())
}
