//! Giving up a region that is lost. No move would do: that needs the seam's consent, and a host to copy from.
//!
//! One decree changes the placement and begins the [roll call](LostRegion). The servers do all the rest, so an operator's command
//! may die at any time. A seam that the decree leaves without a quorum is an *orphan*, which its first host [forces](super::force).

use std::collections::BTreeMap;

use seamline_cluster::{Charter, ClusterMap, Current, Hosting, LostRegion, Placement, RollStage};
use seamline_core::{Bytes, Format, Scope, ServerId, fail_point};
use seamline_store::disk::Result as DiskResult;

use super::{OrderRefusal, Overview};

impl Overview {
    /// Whether a seam's voters were given up with their region. No other order shuts out a voter.
    pub fn is_orphan(&self, scope: Scope) -> bool {
        self.placement.has_shut_out_most(self.voters(scope))
    }
}

/// The same by a server's own cluster map, once the cluster's format lets a seam freeze its stock.
///
/// A cluster map overtakes batches. So whoever votes now, a seam is also an orphan while the cut lacks a handover that a lost voter may
/// have made. No epoch is led before its charter is in a cut.
pub(super) fn is_orphan(scope: Scope, current: &Current) -> DiskResult<bool> {
    let ClusterMap { placement, charters, .. } = current.cluster_map;
    let Some(known) = charters.get(&scope) else { return Ok(false) };
    if current.format() < Format::V36 || placement.shut_out.is_empty() {
        return Ok(false);
    }
    let is_handover_lost = |merged: Charter| {
        merged.epoch < known.epoch
            && merged.voters.iter().any(|voter| placement.shut_out.contains(voter))
            && !fail_point!("lost-handover-makes-no-orphan")
    };
    Ok(placement.has_shut_out_most(&known.voters)
        || merged_charter(scope, current)?.is_some_and(is_handover_lost))
}

/// A seam's charter as of the latest cut, if the scope is hosted.
pub(super) fn merged_charter(scope: Scope, current: &Current) -> DiskResult<Option<Charter>> {
    let birth = current.cluster_map.placement.births.get(&scope).filter(|_| current.state.hosts(scope));
    Ok(Charter::load(current.state, scope)?.or_else(|| birth.cloned()))
}

/// Tells whether a roll call would know that a server may have hosted a scope. Until then it must not.
pub(super) fn known_newcomers(current: &Current) -> DiskResult<impl Fn(ServerId, Scope) -> bool> {
    let is_needed = Hosting::is_recorded(current) && !fail_point!("newcomer-hosts-before-it-says-so");
    let mut hostings = BTreeMap::new();
    for &server in current.cluster_map.placement.moves.values().flatten().filter(|_| is_needed) {
        hostings.extend(Hosting::load(server, current)?.map(|hosting| (server, hosting)));
    }
    Ok(move |server, scope| !is_needed || hostings.get(&server).is_some_and(|it| it.has(scope)))
}

/// The root's row that the decree writes beside the placement, and its value.
pub(super) fn roll_call(
    region: &str,
    current: &Current,
) -> DiskResult<Result<(String, Option<Bytes>), OrderRefusal>> {
    let last = LostRegion::load(current)?;
    Ok(if current.format() < Format::V36 {
        Err(OrderRefusal::Unworkable("a cluster has far hosts only from format 36".into()))
    } else if last.stage() != RollStage::Over && !current.topology.servers_in(region).is_empty() {
        Err(OrderRefusal::Unworkable(format!(
            "the tills of {} are still waited for: finish giving that region up first",
            last.region()
        )))
    } else {
        Ok((LostRegion::key(current.topology.incarnation), Some(last.next(region, current)?)))
    })
}

/// The roll call merges sales on rights that only a lost server's seal proves. Without that they would go into quarantine, and their
/// refunds would not.
pub(super) fn check_shut_out(server: ServerId, current: &Current) -> DiskResult<Result<(), OrderRefusal>> {
    let lost = LostRegion::load(current)?;
    if !lost.has_lost(server) || lost.stage() == RollStage::Over {
        return Ok(Ok(()));
    }
    let region = lost.region();
    Ok(Err(OrderRefusal::Unworkable(format!(
        "the last sales of region {region} still need the seals of server {server}. No server takes it for a peer any more. \
        Repeat this once `seamline cluster give-up-region {region}` has succeeded, if need be with its flag"
    ))))
}

pub(super) fn give_up(next: &mut Placement, region: &str, overview: &Overview) -> Result<(), OrderRefusal> {
    let lost = next.topology.servers_in(region);
    if let Some(server) = lost.iter().find(|server| overview.present.contains_key(server)) {
        return Err(OrderRefusal::Unworkable(format!("server {server} of that region is running")));
    }
    // Any other member may have some of the region's last batches.
    let is_away =
        |server: &&ServerId| !lost.contains(server) && !overview.serves(**server, next.topology.root);
    if let Some(server) = next.topology.servers.keys().find(is_away).filter(|_| !lost.is_empty()) {
        return Err(OrderRefusal::Unworkable(format!(
            "server {server} is not serving either: start or replace it first"
        )));
    }
    next.shut_out.extend(&lost);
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
