//! Which neighbours are sent which hints of one channel.
//!
//! Most of a site's devices are tills, which have no use for a scan. So only *carriers* get every hint, and pass it to
//! every carrier beside them. Two rules, both by distance vectors, do the rest.
//!
//! **A hint by anyone else runs inward,** to the two neighbours of least depth. A listener's depth is 0, and another
//! device's is one more than its *second* best neighbour's. So of those two, one is honest, alive and nearer, even if the
//! other lies about its depth or has just died. A device with no depth sends to all its neighbours.
//!
//! **Listeners that cannot reach each other recruit relays.** Every device keeps its best path to the listener with the
//! lowest id, with the fewest relays on it. A carrier whose path begins with a relay makes that a carrier too.

use std::time::Duration;

use seamline_core::{DeviceId, Moment, fail_point};

use crate::LinkId;
use crate::wire::{Path, Route};

/// These end the count to infinity after a listener has gone.
const HOPS_MAX: u8 = 24;
const DEPTH_MAX: u8 = 12;
/// A relay is sent all the site's hints. That is not worth it for a listener that is about to find another by itself.
const RECRUITING_DELAY: Duration = Duration::from_millis(400);

/// Which of a channel's pages go over a link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Flow {
    #[default]
    None,
    /// Those that may not have reached a listener yet.
    Inward,
    All,
}

/// One device's place in a channel.
#[derive(Debug, Default)]
pub(crate) struct Routes {
    pub is_listener: bool,
    depth: Option<u8>,
    inward: Vec<LinkId>,
    path: Option<Path>,
    parent: Option<LinkId>,
    is_carrier: bool,
    /// When it recruits its parent, if it is a carrier and the parent is no listener.
    recruits_at: Option<Moment>,
}

impl Routes {
    /// Works it all out afresh, from the routes of the neighbours that answer and may read the channel.
    pub fn update(&mut self, now: Moment, device: DeviceId, neighbours: &[(LinkId, Route)]) {
        let mut by_depth =
            Vec::from_iter(neighbours.iter().filter_map(|(link, route)| Some((route.depth?, *link))));
        by_depth.sort_unstable();
        let ways = if fail_point!("hints-go-one-way") { 1 } else { 2 };
        let ways = by_depth.get(..ways).filter(|ways| ways.iter().all(|&(depth, _)| depth < DEPTH_MAX));
        if self.is_listener {
            self.depth = Some(0);
            self.inward.clear();
        } else if let Some(ways) = ways {
            self.depth = ways.last().map(|(depth, _)| depth + 1);
            self.inward = ways.iter().map(|&(_, link)| link).collect();
        } else {
            self.depth = None;
            self.inward =
                neighbours.iter().filter(|(_, route)| route.path.is_some()).map(|it| it.0).collect();
        }

        let offers = neighbours.iter().filter(|(_, route)| !route.is_child);
        let offers =
            offers.filter_map(|(link, route)| Some((through(route)?, Some(*link), !route.is_listener())));
        let own = self.is_listener.then_some((Path { root: device, relays: 0, hops: 0 }, None, false));
        let best = offers.chain(own).min();
        let has_same_root = best.map(|(path, ..)| path.root) == self.path.map(|path| path.root);
        self.path = best.map(|(path, ..)| path);
        self.parent = best.and_then(|(_, parent, _)| parent);
        self.is_carrier = self.is_listener || neighbours.iter().any(|(_, route)| route.recruits);

        let needs_relay = self.is_carrier && best.is_some_and(|(.., is_by_relay)| is_by_relay);
        let delay = if self.is_listener { RECRUITING_DELAY } else { Duration::ZERO };
        let planned_at = self.recruits_at.filter(|&at| has_same_root || at <= now);
        self.recruits_at = needs_relay.then(|| planned_at.unwrap_or(now + delay));
    }

    /// What a neighbour is told.
    pub fn route_for(&self, now: Moment, link: LinkId) -> Route {
        let is_child = self.parent == Some(link);
        let recruits =
            is_child && self.recruits_at.is_some_and(|at| at <= now) && !fail_point!("hints-not-relayed");
        Route { depth: self.depth, path: self.path, is_child, is_carrier: self.is_carrier, recruits }
    }

    pub fn flow_to(&self, link: LinkId, theirs: &Route) -> Flow {
        if self.is_carrier && theirs.is_carrier {
            Flow::All
        } else if self.inward.contains(&link) {
            Flow::Inward
        } else {
            Flow::None
        }
    }

    pub fn uses(&self, link: LinkId) -> bool {
        self.parent == Some(link) || self.depth.is_some() && self.inward.contains(&link)
    }

    /// Whether a link joins parts of the site that were apart, or lets two listeners do with fewer relays.
    pub fn is_shortcut(&self, theirs: &Route) -> bool {
        let are_listeners = self.is_listener && theirs.is_listener();
        let place = |path: Option<Path>| path.map(|path| (path.root, are_listeners.then_some(path.relays)));
        place(self.path) != place(theirs.path)
    }

    /// Whether another link might spare others work: it floods for want of a depth, or has relays carry for it.
    pub fn is_roundabout(&self) -> bool {
        self.path.is_some_and(|path| if self.is_listener { path.relays > 0 } else { self.depth.is_none() })
    }

    /// When [`Self::route_for`] will change with no further news.
    pub fn changes_at(&self, now: Moment) -> Option<Moment> {
        self.recruits_at.filter(|&at| at > now)
    }
}

fn through(route: &Route) -> Option<Path> {
    let path = route.path.filter(|path| path.hops < HOPS_MAX)?;
    let relays = path.relays.saturating_add(u8::from(!route.is_listener()));
    Some(Path { root: path.root, relays, hops: path.hops + 1 })
}
