//! When the floor has passed all the hosts of a site, they skip ahead in turn.
//!
//! A host that skips sets its scopes aside until it has copied them and caught up, and only the far hosts then have the site.
//! If all three hosts skipped and the uplink failed again, the site would stop. So one host *goes ahead*, while the others
//! go on selling and acknowledge each other. They follow one by one once it has the site, and need no uplink
//! for that. A stock scope whose hosts share a region counts as a site here.
//!
//! Fetching spare copies before the skip would not do. A copy is ahead of the floor, so the log between the two would still
//! have to cross the uplink after the skip.
//!
//! This only ever delays a skip, so none of it bears on safety. Nor can hosts wait for each other in a circle: one that lacks
//! a site waits for nobody, and the others go in the order of their ids. And a host can be heard on site although it gets
//! nowhere, as when its disk hangs or it alone has no uplink. So a wait lasts only while a host that is ahead keeps up.

use seamline_cluster::Floor;
use seamline_core::{Moment, Position, Scope, ServerId, fail_point};
use seamline_store::Frontier;

use super::Lanes;
use super::gossip::Report;
use crate::Context;

/// For how many timeouts a host must have had its sites before it goes ahead. By then it has heard the other hosts, and
/// has heard that they are following it, if they are.
const WHOLE_TIMEOUTS: u32 = 3;
/// For how many timeouts a site's first host waits while nothing moves. Each further one waits so much longer, so that they
/// still go one by one.
const STANDSTILL_TIMEOUTS: u32 = 15;

/// A wait for this server's turn, in which nothing has moved.
pub(super) struct Standstill {
    since: Moment,
    /// The floor that it would skip to.
    floor: Frontier,
    /// See [`Lanes::far_batches_ahead`].
    far_batches_ahead: Option<u64>,
}

impl Context<'_> {
    /// The sites that this server hosts and that have far hosts. The floor passes all the hosts of no other.
    fn sites_with_far_hosts(&self) -> impl Iterator<Item = Scope> {
        let own = self.topology.scopes.iter().filter(|(_, hosts)| hosts.contains(&self.me));
        own.map(|(&site, _)| site).filter(|&site| !self.cluster_map.keepers(site).far_hosts.is_empty())
    }

    /// Whether a peer may have gone ahead: it is a host of a site that this server has, and lacks that site. Its lane may then
    /// come after batches that no log on site has, and it gives the site's devices nothing.
    pub(super) fn may_be_ahead(&self, peer: ServerId, has: impl Fn(Scope) -> bool) -> bool {
        let is_shared = |&site: &Scope| self.topology.voters(site).contains(&peer) && self.state.hosts(site);
        !self.sites_with_far_hosts().filter(is_shared).all(has)
    }

    fn has_its_sites(&self) -> bool {
        self.state.hosts(self.topology.root) && self.sites_with_far_hosts().all(|site| self.state.hosts(site))
    }
}

impl Lanes {
    /// Call it at every tick.
    pub(super) fn watch_own_sites(&mut self, context: &Context) {
        if !context.has_its_sites() {
            self.lacked_site_at = context.now;
        }
        self.standstill = self.standstill.take().filter(|standstill| {
            let mut present = self.peers.reports(context.now).map(|(peer, _)| peer);
            let has_uplink = present.any(|peer| !context.topology.are_near(context.me, peer));
            let is_waiting = has_uplink && !self.log.held().covers(&standstill.floor);
            let ahead = self.far_batches_ahead(context);
            is_waiting && ahead.is_some() && ahead == standstill.far_batches_ahead
        });
    }

    /// How many batches of other regions the hosts that are ahead say that they hold. None if one of them lacks none, since
    /// it may well be copying while nothing else is written.
    fn far_batches_ahead(&self, context: &Context) -> Option<u64> {
        let is_far = |last: &Position| !context.topology.are_near(context.me, last.lane.server);
        let ahead = context.peers().into_iter().filter(|&peer| self.is_reported_ahead(peer, context));
        let count = |held: &Frontier| {
            let is_behind = self.peers.held(context.now).filter(is_far).any(|last| !held.includes(last));
            is_behind.then(|| held.positions().filter(is_far).map(|last| last.number).sum::<u64>())
        };
        ahead.filter_map(|peer| self.peers.held_by(peer, context.now)).map(count).sum()
    }

    /// Whether this server must wait before it gives up its scopes for a floor that has passed it.
    pub(super) fn awaits_turn(&mut self, floor: &Frontier, context: &Context) -> bool {
        if self.is_turn_to_skip(floor, context) {
            return false;
        }
        let far_batches_ahead = self.far_batches_ahead(context);
        let begin = || Standstill { since: context.now, floor: floor.clone(), far_batches_ahead };
        let since = self.standstill.get_or_insert_with(begin).since;
        let place = |site| context.topology.voters(site).iter().filter(|&&host| host <= context.me).count();
        let place = context.sites_with_far_hosts().map(place).max().unwrap_or(1) as u32;
        context.now - since < place * STANDSTILL_TIMEOUTS * self.peers.timeout()
            || fail_point!("stuck-host-keeps-its-turn")
    }

    fn is_turn_to_skip(&self, floor: &Frontier, context: &Context) -> bool {
        if !context.has_its_sites() || fail_point!("site-skips-all-at-once") {
            return true;
        }
        let floor = Floor { frontier: floor.clone(), ..Floor::default() };
        let fingerprint = floor.fingerprint();
        let is_settled = context.now - self.lacked_site_at >= WHOLE_TIMEOUTS * self.peers.timeout();
        context.sites_with_far_hosts().all(|site| {
            let hosts = context.topology.voters(site);
            let fellows = || self.peers.reports(context.now).filter(|(peer, _)| hosts.contains(peer));
            let is_through = |report: &Report| {
                report.checkpoint(&floor, fingerprint).is_some_and(|at| at.scopes.contains(&site))
            };
            if fellows().any(|(_, report)| is_through(report)) {
                fellows().all(|(peer, report)| peer > context.me || is_through(report))
            } else {
                is_settled && fellows().all(|(peer, report)| peer > context.me && report.hosts(site))
            }
        })
    }

    /// Whether a peer's last report says that it [may be ahead](Context::may_be_ahead).
    pub(super) fn is_reported_ahead(&self, peer: ServerId, context: &Context) -> bool {
        let report = self.peers.report_of(peer).filter(|_| self.peers.is_present(peer, context.now));
        report.is_some_and(|report| context.may_be_ahead(peer, |site| report.hosts(site)))
            && !fail_point!("site-waits-for-the-host-ahead")
    }
}
