//! Giving up a region that is lost, in two orders. Between them its tills deliver to their far hosts what only it had.
//!
//! No move would do: that needs the seam's consent, and a host to copy from.

use seamline_cluster::Placement;
use seamline_core::{Scope, ServerId};

use super::{OrderRefusal, Overview};

pub(super) fn end(next: &mut Placement, region: &str, overview: &Overview) -> Result<(), OrderRefusal> {
    let lost = next.topology.servers_in(region);
    if lost.iter().all(|&server| next.is_ending(server)) {
        return Ok(());
    }
    if let Some(server) = lost.iter().find(|server| overview.present.contains_key(server)) {
        return Err(OrderRefusal::Unworkable(format!("server {server} of that region is running")));
    }
    // This cannot be undone, so the second order must be possible.
    next.shut_out.extend(lost);
    let mut last = next.clone();
    give_up(&mut last, region, overview)?;
    last.topology.check().map_err(|error| OrderRefusal::Unworkable(error.to_string()))
}

pub(super) fn give_up(next: &mut Placement, region: &str, overview: &Overview) -> Result<(), OrderRefusal> {
    let lost = next.topology.servers_in(region);
    if let Some(&server) = lost.iter().find(|&&server| !next.is_ending(server)) {
        return Err(OrderRefusal::Unworkable(format!("server {server} is still listened to")));
    }
    for (&scope, hosts) in &overview.placement.topology.scopes {
        if hosts.iter().any(|host| lost.contains(host)) {
            let heirs = heirs(scope, &lost, next, overview)?;
            next.topology.scopes.insert(scope, heirs);
            next.moves.remove(&scope);
        }
    }
    next.moves.retain(|_, hosts| !hosts.iter().any(|host| lost.contains(host)));
    next.draining.retain(|server, _| !lost.contains(server));
    next.draining.values_mut().for_each(|successor| _ = successor.take_if(|it| lost.contains(it)));
    for server in lost {
        next.removed.extend(next.topology.servers.remove(&server).map(|info| (server, info.address)));
    }
    Ok(())
}

/// A scope's next hosts, of which one has it now. A site's share a region, and the root's voters are spread.
fn heirs(
    scope: Scope,
    lost: &[ServerId],
    next: &Placement,
    overview: &Overview,
) -> Result<Vec<ServerId>, OrderRefusal> {
    let topology = &overview.placement.topology;
    let (hosts, far_hosts) = (topology.voters(scope), topology.far_hosts(scope));
    let mut heirs = Vec::from_iter(hosts.iter().copied().filter(|host| !lost.contains(host)));
    while heirs.len() < hosts.len() {
        let is_free = |server: &ServerId| {
            overview.serves(*server, topology.root) && !lost.contains(server) && !heirs.contains(server)
        };
        let rank = |&server: &ServerId| {
            let neighbours = heirs.iter().filter(|&&heir| topology.are_near(heir, server)).count();
            (
                !overview.serves(server, scope),
                next.draining.contains_key(&server),
                far_hosts.iter().position(|&far| far == server),
                if scope == topology.root { neighbours } else { hosts.len() - neighbours },
                next.topology.scopes.values().filter(|hosts| hosts.contains(&server)).count(),
            )
        };
        let heir = topology.servers.keys().copied().filter(is_free).min_by_key(rank);
        heirs.push(heir.ok_or(OrderRefusal::NoRoom(lost[0], scope))?);
    }
    if heirs.iter().any(|&heir| overview.serves(heir, scope)) {
        return Ok(heirs);
    }
    Err(OrderRefusal::Unworkable(format!(
        "no server outside that region has scope {scope}: start its far host"
    )))
}
