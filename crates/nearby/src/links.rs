//! Which links a device keeps, and when it wants more.
//!
//! A device calls others at random until it has a few links to its *kin*: those with at least its own interest in hints.
//! So the listeners form a random graph of their own, which stays whole and shallow as some of them fail.
//!
//! Every call is taken. A device that then has too many links drops the one that its two ends need least. So a newcomer
//! always finds room, and whoever loses a link by that has others.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::nearby::Interest;
use seamline_core::{DeviceId, Moment, fail_point};

use crate::link::Link;
use crate::pages::Pages;
use crate::routes::{Flow, Routes};
use crate::wire::{Need, Stance};

/// How many neighbours a device talks to. Calls that are still being answered are not counted.
pub const LINKS_MAX: usize = 8;
/// How many neighbours may have proved themselves and not yet said how they stand.
const NEWCOMERS_MAX: usize = 16;
/// Two devices that call each other within this time may each see the two calls end in a different order.
const CROSSING_TIME: Duration = Duration::from_secs(1);

/// A neighbour that has no room for a new link has dropped it by now.
const TRIAL_TIME: Duration = Duration::from_millis(150);

/// Names a link, or an attempt at one. No two of a run share a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub u64);

pub(crate) struct Links {
    pub open: BTreeMap<LinkId, Link>,
    /// The channels that the device has joined, and that its role may read.
    pub channels: BTreeMap<String, Routes>,
    /// Those that it may only write to.
    pub unread_channels: BTreeMap<String, Routes>,
    device: DeviceId,
}

/// Whom a device should call.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Wants {
    /// The least interest of its kin.
    pub kin: Interest,
    /// How many more links it wants to those.
    pub more_kin: usize,
    /// How many more it wants to anybody, in case no kin is in reach.
    pub more_of_any: usize,
    pub is_roundabout: bool,
}

impl Links {
    pub fn new(device: DeviceId) -> Self {
        Self { open: BTreeMap::new(), channels: BTreeMap::new(), unread_channels: BTreeMap::new(), device }
    }

    pub fn interest(&self) -> Interest {
        let interest =
            |routes: &Routes| if routes.is_listener { Interest::Listener } else { Interest::Relay };
        self.channels.values().map(interest).max().unwrap_or_default()
    }

    /// The links whose neighbours have said how they stand.
    pub fn settled(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.open.iter().filter(|(_, link)| link.theirs.is_some()).map(|(&id, link)| (id, link))
    }

    /// Adds a link. Returns one to close, which may be the same: a device gets one link, however often it calls.
    pub fn add(&mut self, now: Moment, id: LinkId, link: Link) -> Option<LinkId> {
        let twin = self.open.iter().find(|(_, other)| other.device() == link.device());
        let loser = twin.map(|(&twin_id, twin)| {
            let have_crossed = twin.is_outgoing != link.is_outgoing && now - twin.opened_at < CROSSING_TIME;
            let is_twin_by_lower = twin.is_outgoing == (self.device < twin.device());
            if have_crossed && is_twin_by_lower { id } else { twin_id }
        });
        self.open.insert(id, link);
        let newcomers = Vec::from_iter(self.open.iter().filter(|(_, link)| link.theirs.is_none()));
        loser.or((newcomers.len() > NEWCOMERS_MAX).then(|| *newcomers[0].0))
    }

    /// Works out the routes afresh, and so what each neighbour is told and sent.
    pub fn update(&mut self, now: Moment, pages: &Pages) {
        self.open.values_mut().for_each(|link| link.was_answering = link.is_answering(now));
        for (channel, routes) in self.channels.iter_mut().chain(&mut self.unread_channels) {
            let answering = self.open.iter().filter(|(_, link)| link.was_answering);
            let neighbours = Vec::from_iter(answering.filter_map(|(&id, link)| {
                let route = link.route(channel)?;
                Some((
                    id,
                    link.device(),
                    if now < link.opened_at + TRIAL_TIME { routes.on_trial(route) } else { route },
                ))
            }));
            routes.update(now, self.device, &neighbours);
            for (&id, link) in &mut self.open {
                let flow = link.route(channel).map_or(Flow::None, |theirs| routes.flow_to(id, &theirs));
                link.urgent.extend(link.feed.set_flow(now, channel, flow, pages));
            }
        }
        let stances =
            Vec::from_iter(self.open.iter().map(|(&id, link)| {
                Stance {
                    interest: self.interest(),
                    need: self.need_of(id, link),
                    routes: self
                        .channels
                        .iter()
                        .map(|(name, routes)| (name.clone(), routes.route_for(now, id)))
                        .collect(),
                }
            }));
        self.open.values_mut().zip(stances).for_each(|(link, stance)| link.ours = stance);
    }

    /// A link to drop, as of the last update, if there are too many or one is of no use to either end.
    pub fn surplus(&self) -> Option<LinkId> {
        let worth = |id: LinkId, link: &Link| {
            let theirs = link.theirs.as_ref().map_or(Need::Spare, |stance| stance.need);
            let is_vital_to = |(name, routes): (&String, &Routes)| {
                link.route(name).is_some_and(|it| routes.is_vital(id, &it))
            };
            let is_vital = link.ours.need == Need::Short || self.channels.iter().any(is_vital_to);
            let needs = (link.ours.need.max(theirs), link.ours.need.min(theirs));
            (link.was_answering, is_vital, needs, std::cmp::Reverse(id))
        };
        if self.settled().count() > LINKS_MAX && !fail_point!("neighbours-unbounded") {
            return self.settled().min_by_key(|&(id, link)| worth(id, link)).map(|(id, _)| id);
        }
        let has_plenty = self.kin_count() > self.kin_wanted() + 1;
        let is_useless = |id, link| matches!(worth(id, link), (_, false, (Need::Spare, _), _));
        self.settled()
            .filter(|&(id, link)| has_plenty && self.is_kin(link) && is_useless(id, link))
            .map(|it| it.0)
            .last()
    }

    pub fn wants(&self) -> Wants {
        let answering = || self.open.values().filter(|link| link.was_answering);
        let newcomers = answering().filter(|link| link.theirs.is_none()).count();
        Wants {
            kin: self.kin(),
            more_kin: self.kin_wanted().saturating_sub(self.kin_count() + newcomers),
            more_of_any: self.kin_wanted().saturating_sub(answering().count()),
            is_roundabout: self.channels.values().any(Routes::is_roundabout),
        }
    }

    pub fn routes_change_at(&self, now: Moment) -> Option<Moment> {
        let trials_end_at = self.open.values().map(|link| link.opened_at + TRIAL_TIME).filter(|&at| at > now);
        self.channels.values().filter_map(|routes| routes.changes_at(now)).chain(trials_end_at).min()
    }

    fn need_of(&self, id: LinkId, link: &Link) -> Need {
        let is_newcomer = link.theirs.is_none();
        let is_short_of_kin = self.kin_count() + usize::from(is_newcomer) <= self.kin_wanted();
        if is_short_of_kin && (is_newcomer || self.is_kin(link)) || self.open.len() <= self.kin_wanted() {
            Need::Short
        } else if self.channels.values().chain(self.unread_channels.values()).any(|routes| routes.uses(id)) {
            Need::Routed
        } else {
            Need::Spare
        }
    }

    fn kin(&self) -> Interest {
        self.interest().max(if self.unread_channels.is_empty() {
            Interest::Bystander
        } else {
            Interest::Relay
        })
    }

    /// With fewer, a listener would too often lose all at once, and too many relays would lack a way.
    fn kin_wanted(&self) -> usize {
        if self.interest() == Interest::Relay { 5 } else { 4 }
    }

    fn kin_count(&self) -> usize {
        self.open.values().filter(|link| self.is_kin(link)).count()
    }

    fn is_kin(&self, link: &Link) -> bool {
        link.was_answering && link.theirs.as_ref().is_some_and(|stance| stance.interest >= self.kin())
    }
}
