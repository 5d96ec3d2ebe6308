//! An operator who gives orders while a region fails, and while it is given up.

use seamline_core::{Scope, ServerId};
use seamline_server::{AccessOrder, Order, Overview, Ruling};

use super::{Region, trade_for};
use crate::steps::SPREAD_TIME_MAX;
use crate::stranding::insist;
use crate::violation::Verdict;
use crate::world::World;

/// Gives a few orders, each of which may be refused or lost.
pub(super) fn meddle(world: &mut World, doomed: [ServerId; 3]) -> Verdict {
    for _ in 0..world.dice.within(0..=3) {
        let Some(overview) = world.give_order(world.plan.steward, &Order::Show) else { return Ok(()) };
        let order = draw_order(world, doomed, &overview);
        tracing::warn!(?order, "order");
        world.coverage.note("region: an order around its loss");
        world.give_order(world.plan.steward, &order);
        trade_for(world, 100..=2500)?;
    }
    Ok(())
}

/// The root stays where it is, since the operator of this theme forces it only for a torn log.
fn draw_order(world: &mut World, doomed: [ServerId; 3], overview: &Overview) -> Order {
    let topology = &overview.placement.topology;
    let scopes = Vec::from_iter(topology.scopes.keys().copied().filter(|&scope| scope != topology.root));
    let scope = world.dice.pick(&scopes).expect("there is a site");
    let device = world.handhelds[world.dice.within(0..world.handhelds.len())].identity.device;
    let is_given_up = !topology.servers.contains_key(&doomed[0]);
    match world.dice.within(0..8) {
        0..4 => {
            let members = world.dice.shuffled(topology.servers.keys().copied());
            let region = Region(world.dice.within(0..3)).servers();
            let hosts = if world.dice.percent(50) { &region[..] } else { &members[..3] };
            note_move(world, scope, hosts, doomed);
            Order::Move(scope, hosts.to_vec())
        }
        4 => {
            // Its successors may be anywhere.
            overview.duties(doomed[2]).into_iter().for_each(|scope| note_move(world, scope, &doomed, doomed));
            Order::Drain(doomed[2], None)
        }
        5 if world.hosts.len() == 9 => {
            let region = if is_given_up { Region(0) } else { Region(2) };
            world.install_server_in(region.name(), overview)
        }
        _ if topology.revoked.contains(&device) => {
            Order::Access(AccessOrder::Rule(device, Ruling::Reinstated(0)))
        }
        _ => Order::Access(AccessOrder::Rule(device, Ruling::Revoked)),
    }
}

/// A seam that moves may lose a handover with any one voter, and is then forced like one that has lost most.
fn note_move(world: &mut World, scope: Scope, hosts: &[ServerId], doomed: [ServerId; 3]) {
    if hosts.iter().chain(world.plan.topology.voters(scope)).any(|host| doomed.contains(host)) {
        world.lost_cuts.seams.insert(scope);
    }
}

/// The roll call may be waiting for a device that is revoked. Every order has first had time to spread.
pub(super) fn reinstate_all(world: &mut World) -> Verdict {
    world.run_for(SPREAD_TIME_MAX)?;
    insist(world, |world| {
        let Some(overview) = world.give_order(world.plan.steward, &Order::Show) else {
            return Some("no steward".into());
        };
        let Some(&device) = overview.placement.topology.revoked.iter().next() else {
            let is_known = overview.absent.is_empty() && overview.is_common_knowledge();
            return (!is_known).then(|| "some member never hears of the reinstatements".into());
        };
        world
            .give_order(world.plan.steward, &Order::Access(AccessOrder::Rule(device, Ruling::Reinstated(0))));
        Some(format!("{device} is never reinstated"))
    })
}
