//! Whom a device could call, and when it does.
//!
//! Addresses come from the server, from mDNS, from neighbours and from the device's own past links. Any of those may be false.
//! So each source has a short list of its own, and a call draws a source first. A stranger who floods mDNS, or a neighbour
//! that makes addresses up, then wastes a share of the calls and displaces nothing.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use seamline_core::nearby::{Contact, Interest};
use seamline_core::{DeviceId, Moment};

use crate::LinkId;
use crate::links::Wants;

/// How many contacts one neighbour tells of.
pub(crate) const TOLD_MAX: usize = 16;
/// How many neighbours' lists are kept.
const TELLERS_MAX: usize = 8;
/// How many addresses each other source keeps of listeners, and as many again of other devices.
const LEADS_MAX: usize = 48;
/// A device that has just lost its links makes this many calls at once, and then one in each interval.
const CALLS_AT_ONCE: u32 = 8;
const CALL_INTERVAL: Duration = Duration::from_millis(125);
/// Calls that are answered cost both ends a handshake, so they have a longer interval. Otherwise devices that are too busy to
/// answer each other in time would make each other busier.
const ANSWERED_CALL_INTERVAL: Duration = Duration::from_secs(1);
const ANSWERED_CALLS_AT_ONCE: u32 = 12;
/// A call that has taken this long is no longer counted on, and another is made beside it.
const CALL_PATIENCE: Duration = Duration::from_millis(250);
const CALL_TIME_MAX: Duration = Duration::from_secs(3);
/// The least time between two calls to one address. It grows to a thirtieth of the time for which they have been failing.
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(10);
/// The same after a call that was answered, so that two devices do not keep taking each other's place at a third.
const REVISIT_TIME: Duration = Duration::from_secs(2);
/// A device with enough links still calls somebody now and then, which is how the halves of a partition meet again. The
/// pause is this much for each address that it knows, so a site as a whole makes about as many calls at any size.
const PROBE_TIME_PER_LEAD: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    /// The device that is there said so itself.
    Met,
    Server,
    Multicast,
    Neighbour(DeviceId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Lead {
    address: SocketAddr,
    /// None if only mDNS has told of it.
    who: Option<(DeviceId, Interest)>,
}

#[derive(Default)]
struct History {
    retry_at: Moment,
    failing_since: Option<Moment>,
    /// Who answered there last, which counts for more than any source's word.
    answerer: Option<DeviceId>,
}

#[derive(Default)]
pub(crate) struct Contacts {
    leads: BTreeMap<Source, VecDeque<Lead>>,
    tellers: VecDeque<DeviceId>,
    histories: BTreeMap<SocketAddr, History>,
    /// The calls under way, and when each began.
    calls: BTreeMap<LinkId, (SocketAddr, Moment)>,
    /// Runs ahead of the clock by one interval for each recent call.
    paced_until: Moment,
    /// The same for those that were answered.
    answers_paced_until: Moment,
    probe_at: Option<Moment>,
    /// When it is next worth looking for somebody to call.
    review_at: Option<Moment>,
    /// Whether there is news since the contacts were last kept.
    pub have_changed: bool,
}

impl Contacts {
    pub fn learn(&mut self, source: Source, Contact { device, address, interest }: Contact) {
        self.add(source, Lead { address, who: Some((device, interest)) });
    }

    pub fn discover(&mut self, address: SocketAddr) {
        self.add(Source::Multicast, Lead { address, who: None });
    }

    /// Takes a neighbour's word on its own addresses, in place of all that it said before.
    pub fn meet(&mut self, device: DeviceId, addresses: &[SocketAddr], interest: Interest) {
        self.leads.entry(Source::Met).or_default().retain(|lead| lead.device() != Some(device));
        addresses.iter().for_each(|&address| self.learn(Source::Met, Contact { device, address, interest }));
    }

    /// Takes a neighbour's word on its own interest.
    pub fn note_interest(&mut self, device: DeviceId, interest: Interest) {
        for lead in self.leads.values_mut().flatten() {
            let answerer = self.histories.get(&lead.address).and_then(|history| history.answerer);
            if lead.device().or(answerer) == Some(device) {
                lead.who = Some((device, interest));
            }
        }
    }

    /// Those that the device has met, or that its server told of.
    pub fn first_hand(&self) -> impl Iterator<Item = Contact> {
        let leads = [Source::Server, Source::Met].into_iter().filter_map(|source| self.leads.get(&source));
        leads.flatten().filter_map(|lead| {
            lead.who.map(|(device, interest)| Contact { device, address: lead.address, interest })
        })
    }

    /// Some to tell a neighbour of. Half are listeners, since those are few and most sought.
    pub fn sample(&self, random: &mut impl Rng) -> Vec<Contact> {
        let is_listener = |contact: &Contact| contact.interest == Interest::Listener;
        let mut sample = self.first_hand().filter(is_listener).choose_multiple(random, TOLD_MAX / 2);
        sample.extend(self.first_hand().filter(|it| !is_listener(it)).choose_multiple(random, TOLD_MAX / 2));
        sample
    }

    /// Has the next [`Self::next_call`] look again.
    pub fn review(&mut self) {
        self.review_at = Some(Moment::default());
    }

    /// Begins a call under this name, if one is due. No device that `is_linked` is called.
    pub fn next_call(
        &mut self,
        (now, id): (Moment, LinkId),
        wants: Wants,
        is_linked: impl Fn(DeviceId) -> bool,
        random: &mut impl Rng,
    ) -> Option<SocketAddr> {
        if self.review_at.is_none_or(|at| now < at) {
            return None;
        }
        let hopes = self.calls.values().filter(|(_, began_at)| now - *began_at < CALL_PATIENCE).count();
        let is_probing = self.probe_at.is_some_and(|at| at <= now);
        let has_turn = self.paced_until < now + CALL_INTERVAL * CALLS_AT_ONCE
            && self.answers_paced_until < now + ANSWERED_CALL_INTERVAL * ANSWERED_CALLS_AT_ONCE;
        let mut pick = |least, is_wanted: bool| {
            (has_turn && is_wanted).then(|| self.pick(now, least, &is_linked, random))?
        };
        // One call in four is to anybody, in case none of the kin is in reach.
        let is_open_turn = id.0.is_multiple_of(4);
        let address = pick(Interest::Bystander, is_open_turn && (hopes < wants.more_of_any || is_probing))
            .or_else(|| pick(wants.kin, hopes < wants.more_kin || is_probing))
            .or_else(|| pick(Interest::Relay, hopes < wants.more_of_any || is_probing))
            .or_else(|| pick(Interest::Bystander, hopes < wants.more_of_any || is_probing));

        let leads = self.leads.values().map(VecDeque::len).max().unwrap_or(0).max(4) as u32;
        let pause = PROBE_TIME_PER_LEAD * if wants.is_roundabout { leads.min(8) } else { leads };
        let probe_at = self.probe_at.filter(|&at| !is_probing && at <= now + pause * 2);
        let probe_at = probe_at.unwrap_or_else(|| now + random.random_range(pause / 2..pause * 3 / 2));
        self.probe_at = Some(probe_at);
        let retry_at = (wants.more_kin + wants.more_of_any > 0).then(|| self.next_chance(now)).flatten();
        self.review_at = Some(retry_at.map_or(probe_at, |at| at.min(probe_at)));
        if let Some(address) = address {
            self.calls.insert(id, (address, now));
            self.paced_until = self.paced_until.max(now) + CALL_INTERVAL;
            self.review();
        }
        address
    }

    /// Ends a call, and returns whether there was one.
    pub fn end_call(&mut self, now: Moment, id: LinkId, answerer: Option<DeviceId>) -> bool {
        let Some((address, began_at)) = self.calls.remove(&id) else { return false };
        if answerer.is_some() {
            self.answers_paced_until = self.answers_paced_until.max(now) + ANSWERED_CALL_INTERVAL;
        }
        let leads = &self.leads;
        if self.histories.len() > 16 * LEADS_MAX {
            self.histories.retain(|address, _| leads.values().flatten().any(|lead| lead.address == *address));
        }
        let history = self.histories.entry(address).or_default();
        history.answerer = answerer;
        history.failing_since = answerer.is_none().then(|| history.failing_since.unwrap_or(now));
        let pause = history
            .failing_since
            .map_or(REVISIT_TIME, |since| ((now - since) / 30).clamp(RETRY_MIN, RETRY_MAX));
        history.retry_at = began_at + pause;
        self.review();
        true
    }

    pub fn overdue_call(&self, now: Moment) -> Option<LinkId> {
        self.calls.iter().find(|(_, (_, began_at))| *began_at + CALL_TIME_MAX <= now).map(|(&id, _)| id)
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.calls.values().map(|&(_, began_at)| began_at + CALL_TIME_MAX).chain(self.review_at).min()
    }

    /// When time alone may next allow a call that is not allowed now.
    fn next_chance(&self, now: Moment) -> Option<Moment> {
        let turn_at = (self.paced_until.max(self.answers_paced_until) > now).then_some(now + CALL_INTERVAL);
        let impatient_at = self.calls.values().map(|&(_, began_at)| began_at + CALL_PATIENCE);
        let retry_at = self.histories.values().map(|history| history.retry_at);
        impatient_at.chain(retry_at).chain(turn_at).filter(|&at| at > now).min()
    }

    fn pick(
        &self,
        now: Moment,
        least: Interest,
        is_linked: impl Fn(DeviceId) -> bool,
        random: &mut impl Rng,
    ) -> Option<SocketAddr> {
        let is_worth_calling = |lead: &&Lead| {
            let history = self.histories.get(&lead.address);
            lead.who.is_none_or(|(_, interest)| interest >= least)
                && history.is_none_or(|history| history.retry_at <= now)
                && !history.and_then(|history| history.answerer).or(lead.device()).is_some_and(&is_linked)
                && self.calls.values().all(|(address, _)| *address != lead.address)
        };
        let mut sources = Vec::from_iter(self.leads.values());
        sources.shuffle(random);
        let mut picks =
            sources.into_iter().filter_map(|leads| leads.iter().filter(is_worth_calling).choose(random));
        picks.next().map(|lead| lead.address)
    }

    fn add(&mut self, source: Source, lead: Lead) {
        if let Source::Neighbour(teller) = source
            && !self.tellers.contains(&teller)
        {
            self.tellers.push_back(teller);
            if self.tellers.len() > TELLERS_MAX
                && let Some(oldest) = self.tellers.pop_front()
            {
                self.leads.remove(&Source::Neighbour(oldest));
            }
        }
        let leads = self.leads.entry(source).or_default();
        // A device may give another's address for its own, and must not displace that one's lead.
        leads.retain(|other| {
            (other.address, other.device()) != (lead.address, lead.device())
                && (lead.who.is_some() || other.address != lead.address)
        });
        leads.push_back(lead);
        if leads.len() > 2 * LEADS_MAX {
            let are_most_listeners = leads.iter().filter(|lead| lead.is_listener()).count() > LEADS_MAX;
            let oldest = leads.iter().position(|lead| lead.is_listener() == are_most_listeners);
            leads.remove(oldest.unwrap_or(0));
        }
        self.have_changed |= matches!(source, Source::Met | Source::Server);
        self.review();
    }
}

impl Lead {
    fn device(&self) -> Option<DeviceId> {
        self.who.map(|(device, _)| device)
    }

    fn is_listener(&self) -> bool {
        self.who.is_some_and(|(_, interest)| interest == Interest::Listener)
    }
}
