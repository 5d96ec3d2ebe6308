//! Which neighbours are sent which hints of one channel.
//!
//! Most of a site's devices are tills, which have no use for a scan. So only *carriers* get every hint, and pass it to
//! every carrier beside them. Two rules, both by distance vectors, do the rest.
//!
//! **A hint by anyone else runs inward by two ways that share no device.** A device is on the odd or the even *side*, by its
//! id. Its *depth* is its distance from a listener by way of its own side alone. An author sends to its neighbour of least
//! depth on each side, and a relay only to that of its own. So a device that lies about its depth, or has just died, spoils
//! only one way. A device that lacks a way on either side sends to all its neighbours, and looks for more.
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
    /// The device's own.
    Own,
    /// Those too that may not have reached a listener yet.
    Inward,
    All,
}

/// One device's place in a channel.
#[derive(Debug, Default)]
pub(crate) struct Routes {
    pub is_listener: bool,
    depth: Option<u8>,
    /// Its neighbours of least depth on its own side and on the other, if it has both.
    ways: Option<[LinkId; 2]>,
    path: Option<Path>,
    parent: Option<LinkId>,
    is_carrier: bool,
    /// Since when its path has had a relay anywhere on it. So a listener that takes over from another does not wait again.
    relayed_since: Option<Moment>,
    /// When it recruits its parent, if it is a carrier and the parent is no listener.
    recruits_at: Option<Moment>,
}

impl Routes {
    /// Works it all out afresh, from the routes of the neighbours that answer and may read the channel.
    pub fn update(&mut self, now: Moment, device: DeviceId, neighbours: &[(LinkId, DeviceId, Route)]) {
        let way = |is_own_side: bool| {
            let is_on_side = |other: DeviceId| {
                (other.0 % 2 == device.0 % 2) == is_own_side || fail_point!("hints-go-one-way")
            };
            let side = neighbours.iter().filter(|(_, other, _)| is_on_side(*other));
            side.filter_map(|(link, _, route)| Some((route.depth.filter(|&depth| depth < DEPTH_MAX)?, *link)))
                .min()
        };
        self.depth = if self.is_listener { Some(0) } else { way(true).map(|(depth, _)| depth + 1) };
        self.ways =
            way(true).zip(way(false)).filter(|_| !self.is_listener).map(|(own, other)| [own.1, other.1]);

        let offers = neighbours.iter().filter(|(.., route)| !route.is_child);
        let offers =
            offers.filter_map(|(link, _, route)| Some((through(route)?, Some(*link), !route.is_listener())));
        let own = self.is_listener.then_some((Path { root: device, relays: 0, hops: 0 }, None, false));
        let best = offers.chain(own).min();
        let has_same_root = best.map(|(path, ..)| path.root) == self.path.map(|path| path.root);
        self.path = best.map(|(path, ..)| path);
        self.parent = best.and_then(|(_, parent, _)| parent);
        self.is_carrier = self.is_listener || neighbours.iter().any(|(.., route)| route.recruits);

        let needs_relay = self.is_carrier && best.is_some_and(|(.., is_by_relay)| is_by_relay);
        let delay = if self.is_listener { RECRUITING_DELAY } else { Duration::ZERO };
        let has_relays = self.path.is_some_and(|path| path.relays > 0)
            && (needs_relay || !fail_point!("relay-handover-waits"));
        let since = self.relayed_since.filter(|&since| has_same_root || since + delay <= now);
        self.relayed_since = has_relays.then(|| since.unwrap_or(now));
        self.recruits_at = self.relayed_since.filter(|_| needs_relay).map(|since| since + delay);
    }

    /// What a neighbour is told.
    pub fn route_for(&self, now: Moment, link: LinkId) -> Route {
        let is_child = self.parent == Some(link);
        let recruits =
            is_child && self.recruits_at.is_some_and(|at| at <= now) && !fail_point!("hints-not-relayed");
        Route { depth: self.depth, path: self.path, is_child, is_carrier: self.is_carrier, recruits }
    }

    pub fn flow_to(&self, link: LinkId, theirs: &Route) -> Flow {
        match self.ways {
            _ if self.is_carrier && theirs.is_carrier => Flow::All,
            Some([own_side, _]) if link == own_side => Flow::Inward,
            Some([_, other_side]) if link == other_side => Flow::Own,
            None if !self.is_listener && theirs.path.is_some() => Flow::Inward,
            _ => Flow::None,
        }
    }

    pub fn uses(&self, link: LinkId) -> bool {
        self.parent == Some(link) || self.ways.is_some_and(|ways| ways.contains(&link))
    }

    /// Whether a link joins parts of the site that were apart, lets a carrier do with fewer relays, or leads to a relay that is
    /// carrying.
    pub fn is_vital(&self, link: LinkId, theirs: &Route) -> bool {
        let ours =
            Route { depth: self.depth, path: self.path, is_carrier: self.is_carrier, ..Route::default() };
        let helps = |giver: &Route, taker: &Route| {
            through(giver).is_some_and(|offer| {
                taker.path.is_none_or(|path| {
                    offer.root != path.root || taker.is_carrier && offer.relays < path.relays
                })
            })
        };
        let is_relaying = theirs.recruits || self.parent == Some(link) && self.recruits_at.is_some();
        helps(&ours, theirs) || helps(theirs, &ours) || is_relaying
    }

    /// A new neighbour's route, less its path unless that has another root. The neighbour may be about to drop the link, and
    /// the tree would then be rebuilt twice for nothing.
    pub fn on_trial(&self, theirs: Route) -> Route {
        Route { path: theirs.path.filter(|path| Some(path.root) != self.path.map(|own| own.root)), ..theirs }
    }

    /// Whether another link might spare others work: it floods for want of a way, or has relays carry for it.
    pub fn is_roundabout(&self) -> bool {
        self.path.is_some_and(|path| if self.is_listener { path.relays > 0 } else { self.ways.is_none() })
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
