//! One device's part in its site's mesh, as a state machine.
//!
//! All trust is decided here. A hint is taken only if its author signed it, is not revoked, and could write its rows at a
//! server. It is sent only to a neighbour that is not revoked and could read them there. Nothing else that a neighbour says
//! can do more than change whom this device calls, and what that neighbour is sent.
//!
//! This file routes time and the neighbours' messages. `calls` has the app's and the server's, and `keeping` the records.

mod ageing;
mod calls;
mod channels;
mod keeping;

use std::collections::BTreeSet;
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use seamline_core::nearby::Interest;
use seamline_core::{DeviceId, Identity, Moment, Revocation, Topology, fail_point};
use seamline_link::Neighbour;

pub use self::ageing::CATCH_UP_INTERVAL;
use crate::contacts::{Contacts, Source};
use crate::link::Link;
use crate::links::{Links, Wants};
use crate::page::has_newer_role;
use crate::page::{PAGE_BYTES_FULL, Pen};
use crate::pages::{Pages, Taken};
use crate::revocations::Revocations;
use crate::wire::{MESSAGE_REVOCATIONS_MAX, Message, PageName, Piece, Stance};
use crate::writer::Writer;
use crate::{LinkId, Papers, Record};

/// How many channels one device may join.
pub const CHANNELS_MAX: usize = 8;

/// What a mesh must be told when it opens.
pub struct Setup {
    /// Who the device is.
    pub identity: Identity,
    /// The cluster, as the device last heard.
    pub topology: Topology,
    /// Its passport.
    pub papers: Arc<dyn Papers>,
    /// The source of this run's pen. It must be secret, and never have been used before.
    pub seed: [u8; 32],
    /// The wall clock, since 1970. It only keeps the serials of the device's pages rising if its file is lost.
    pub unix_time: Duration,
}

/// What the driver must do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// Call an address, and report [`Mesh::connected`] or [`Mesh::disconnected`].
    Call(LinkId, SocketAddr),
    /// Send these, in one packet if they fit.
    Send(LinkId, Vec<Message>),
    /// End a link or a call, after sending what was asked for.
    Close(LinkId),
}

/// One device's logic. After any call that takes `&mut self`, and at [`Self::wake_at`], call [`Self::poll`].
pub struct Mesh {
    identity: Identity,
    topology: Topology,
    papers: Arc<dyn Papers>,
    addresses: Vec<SocketAddr>,
    joined: BTreeSet<String>,
    /// The prefixes that the device watches in its home.
    watched: Vec<String>,
    /// The channels that it listens to although it may watch none of their rows.
    listened: BTreeSet<String>,

    pages: Pages,
    writer: Writer,
    revocations: Revocations,
    links: Links,
    contacts: Contacts,

    last_link: LinkId,
    wants: Wants,
    /// When the routes must be worked out afresh.
    update_at: Option<Moment>,
    keeping: keeping::Keeping,
    ageing: ageing::Ageing,
    random: ChaCha20Rng,
    outputs: Vec<Output>,
}

impl Mesh {
    /// Begins a run at moment zero, with the [records](Self::take_records) of the earlier ones.
    pub fn open(setup: Setup, records: impl IntoIterator<Item = Record>) -> Self {
        let Setup { identity, topology, papers, seed, unix_time } = setup;
        let mut random = ChaCha20Rng::from_seed(seed);
        let mut mesh = Self {
            pages: Pages::new(random.random()),
            writer: Writer::new(identity.device, random.random()),
            revocations: Revocations::default(),
            links: Links::new(identity.device),
            contacts: Contacts::default(),
            identity,
            topology,
            papers,
            addresses: Vec::new(),
            joined: BTreeSet::new(),
            watched: Vec::new(),
            listened: BTreeSet::new(),
            last_link: LinkId(0),
            wants: Wants::default(),
            update_at: None,
            keeping: keeping::Keeping::default(),
            ageing: ageing::Ageing::default(),
            random,
            outputs: Vec::new(),
        };
        mesh.replay(records);
        // The gap is for pages that the last run signed and did not keep, and for a copy of this device.
        let known =
            mesh.pages.last_serial(mesh.identity.device).unwrap_or(0).max(unix_time.as_micros() as u64);
        mesh.writer.follow(known.saturating_add(mesh.random.random_range(1 << 16..1 << 20)));
        mesh.review_terms();
        mesh
    }

    /// A name for a call that has come in.
    pub fn name_link(&mut self) -> LinkId {
        self.last_link.0 += 1;
        self.last_link
    }

    /// A device of this site has proved itself on a link, whichever end called.
    pub fn connected(&mut self, now: Moment, id: LinkId, neighbour: Neighbour) {
        let device = neighbour.identity.device;
        let is_outgoing = self.contacts.end_call(now, id, Some(device));
        if device == self.identity.device || self.is_revoked(self.identity.device) || !self.trusts(&neighbour)
        {
            return self.turn_away(id, device);
        }
        let mut link = Link::new(now, self.identity.device, neighbour, is_outgoing, &mut self.random);
        link.urgent.push(Message::Hello(self.addresses.clone()));
        link.urgent.push(Message::Contacts(self.contacts.sample(&mut self.random)));
        let revocations = Vec::from_iter(self.revocations.in_force().cloned());
        link.urgent.extend(
            revocations.chunks(MESSAGE_REVOCATIONS_MAX).map(|some| Message::Revocations(some.into())),
        );
        if let Some(loser) = self.links.add(now, id, link) {
            self.close(loser);
        }
        self.update_at = Some(now);
    }

    /// A link has ended, or a call has failed.
    pub fn disconnected(&mut self, now: Moment, id: LinkId) {
        self.contacts.end_call(now, id, None);
        if self.links.open.remove(&id).is_some() {
            self.update_at = Some(now);
        }
    }

    /// Takes a neighbour's message.
    pub fn receive(&mut self, now: Moment, id: LinkId, message: Message) {
        let Some(link) = self.links.open.get_mut(&id) else { return };
        if !message.is_within_bounds() {
            return self.close(id);
        }
        link.on_message(now, &message);
        let device = link.device();
        match message {
            Message::Hello(addresses) => self.contacts.meet(device, &addresses, Interest::Bystander),
            Message::Contacts(contacts) => {
                contacts
                    .into_iter()
                    .for_each(|contact| self.contacts.learn(Source::Neighbour(device), contact));
            }
            Message::Revocations(revocations) => {
                // A neighbour that has been dark for longer may not know of a reinstatement.
                revocations.into_iter().for_each(|revocation| _ = self.revoke(revocation));
            }
            Message::Stance(stance) => self.on_stance(now, id, stance),
            Message::Ask(channel) => {
                let pages = self.pages.after(None).filter(|(_, page)| page.channel == channel);
                let may_read = may_hear(&self.topology, &link.neighbour, &channel);
                let pages = pages.filter(|(name, _)| may_read || name.author == device);
                let lengths = pages.map(|(name, page)| (name, page.length())).collect();
                link.urgent
                    .retain(|earlier| !matches!(earlier, Message::Summary(other, _) if *other == channel));
                let is_known = self.joined.contains(&channel) || self.links.channels.contains_key(&channel);
                link.urgent.extend(is_known.then_some(Message::Summary(channel, lengths)));
            }
            Message::Summary(channel, lengths) => link.feed.on_summary(&channel, lengths, &self.pages),
            Message::Holds(name, length) => link.feed.on_holds(name, length, &self.pages),
            Message::Piece(piece) => {
                link.feed.on_piece(piece.name, piece.offset + piece.bytes.len() as u32, &self.pages);
                self.on_piece(id, &piece);
            }
            Message::Ack(_) => {}
        }
    }

    /// Does what is due, and returns what the driver must do, in order.
    pub fn poll(&mut self, now: Moment) -> Vec<Output> {
        while let Some((&id, _)) = self.links.open.iter().find(|(_, link)| link.is_dead(now)) {
            self.close(id);
        }
        while let Some(id) = self.contacts.overdue_call(now) {
            self.contacts.end_call(now, id, None);
            self.outputs.push(Output::Close(id));
        }
        let has_doubts = self.links.open.values().any(|link| link.was_answering != link.is_answering(now));
        if has_doubts || self.update_at.is_some_and(|at| at <= now) {
            self.update(now);
        }
        for (&id, link) in &mut self.links.open {
            let messages = link.poll(now, &self.pages, &mut self.random);
            self.outputs.extend((!messages.is_empty()).then_some(Output::Send(id, messages)));
        }
        self.make_calls(now);
        self.do_chores(now);
        mem::take(&mut self.outputs)
    }

    /// When to poll again if nothing happens.
    pub fn wake_at(&self) -> Moment {
        let links = self.links.open.values().map(Link::wake_at);
        links.chain(self.update_at).chain(self.contacts.wake_at()).fold(self.chores_at(), Moment::min)
    }

    /// The devices to which it has a link, and whether each is answering.
    pub fn neighbours(&self) -> impl Iterator<Item = (&Identity, bool)> {
        self.links.settled().map(|(_, link)| (&link.neighbour.identity, link.was_answering))
    }

    /// What its pages count for, against [`crate::HELD_BYTES_MAX`].
    pub fn held_bytes(&self) -> usize {
        self.pages.cost_bytes()
    }

    fn update(&mut self, now: Moment) {
        self.links.update(now, &self.pages);
        while let Some(id) = self.links.surplus() {
            self.close(id);
            self.links.update(now, &self.pages);
        }
        self.update_at = self.links.routes_change_at(now);
        self.wants = self.links.wants();
        self.contacts.review();
    }

    fn make_calls(&mut self, now: Moment) {
        loop {
            let is_revoked = |device| self.topology.revoked.contains(&device) || self.revocations.has(device);
            let is_left_alone = |device| {
                device == self.identity.device
                    || is_revoked(self.identity.device)
                    || is_revoked(device)
                    || self.links.open.values().any(|link| link.device() == device)
            };
            let next = (now, LinkId(self.last_link.0 + 1));
            let Some(address) = self.contacts.next_call(next, self.wants, is_left_alone, &mut self.random)
            else {
                return;
            };
            let id = self.name_link();
            self.outputs.push(Output::Call(id, address));
        }
    }

    fn on_stance(&mut self, now: Moment, id: LinkId, mut stance: Stance) {
        let Some(link) = self.links.open.get_mut(&id) else { return };
        stance.routes.retain(|(channel, _)| may_hear(&self.topology, &link.neighbour, channel));
        if stance.routes.is_empty() {
            stance.interest = Interest::Bystander;
        }
        if link.theirs.as_ref().map(|earlier| earlier.interest) != Some(stance.interest) {
            self.contacts.note_interest(link.device(), stance.interest);
        }
        self.update_at = Some(now);
        if link.theirs.replace(stance).is_none() {
            // At once, so that the device is never seen to have too many links.
            self.update(now);
        }
    }

    fn on_piece(&mut self, from: LinkId, piece: &Piece) {
        let name = piece.name;
        if self.is_revoked(name.author) || self.pages.is_past(name) {
            return;
        }
        let heading = piece.heading.as_ref().filter(|_| piece.offset == 0 && self.pages.get(name).is_none());
        let heading = heading.filter(|heading| self.links.channels.contains_key(&heading.channel));
        let pen = heading.and_then(|heading| {
            self.pages.pen_beside(name, &heading.pen).or_else(|| {
                let (author, key) = self.papers.verify_pen(&heading.pen)?;
                self.trusts(&author).then(|| Arc::new(Pen { signed: heading.pen.clone(), author, key }))
            })
        });
        let taken = self.pages.take(piece, pen, self.ageing.synced_time, |page, bytes, hints| {
            page.is_signed(name, bytes, piece.signature)
                && hints.iter().all(|hint| hint.is_allowed(&page.pen.author, &self.topology))
        });
        match taken {
            Taken::Grown(earlier_length) => {
                self.spread(name, earlier_length);
                // The other neighbours may be about to send the same, and it is too much to let them.
                if piece.bytes.len() >= PAGE_BYTES_FULL / 4 {
                    let holds = Message::Holds(name, piece.offset + piece.bytes.len() as u32);
                    let channel = self.pages.get(name).map_or("", |page| &page.channel);
                    let is_carrier = |link: &Link| link.route(channel).is_some_and(|route| route.is_carrier);
                    let others =
                        self.links.open.iter_mut().filter(|(id, link)| **id != from && is_carrier(link));
                    others.for_each(|(_, link)| link.urgent.push(holds.clone()));
                }
            }
            Taken::Gap(length) => {
                let link = self.links.open.get_mut(&from).into_iter();
                link.for_each(|link| link.urgent.push(Message::Holds(name, length)));
            }
            Taken::Not => {}
        }
    }

    /// Keeps the new end of a page, and has it sent to whoever lacks it.
    fn spread(&mut self, name: PageName, earlier_length: u32) {
        self.keep_piece(name, earlier_length);
        self.links.open.values_mut().for_each(|link| link.feed.on_growth(name, &self.pages));
    }

    fn is_revoked(&self, device: DeviceId) -> bool {
        self.topology.revoked.contains(&device) || self.revocations.has(device)
    }

    fn trusts(&self, neighbour: &Neighbour) -> bool {
        is_trusted(&self.topology, &self.revocations, neighbour)
    }

    /// Acts on a change of roles, revocations, channels or shapes.
    fn review_terms(&mut self) {
        let is_barred = self.is_revoked(self.identity.device);
        let unwanted = self.links.open.iter().filter(|(_, link)| is_barred || !self.trusts(&link.neighbour));
        for (id, device) in Vec::from_iter(unwanted.map(|(&id, link)| (id, link.device()))) {
            self.turn_away(id, device);
        }
        for link in self.links.open.values_mut() {
            let routes = link.theirs.iter_mut().map(|stance| &mut stance.routes);
            routes.for_each(|all| {
                all.retain(|(channel, _)| may_hear(&self.topology, &link.neighbour, channel))
            });
        }
        self.review_channels();
        self.update_at = Some(Moment::default());
    }

    /// Ends a link. If either end is revoked, the other is told so first: a stolen till then stops selling.
    fn turn_away(&mut self, id: LinkId, device: DeviceId) {
        let ends = [device, self.identity.device].into_iter();
        let revocations: Vec<Revocation> =
            ends.filter_map(|end| self.revocations.get(end).cloned()).collect();
        if !revocations.is_empty() {
            self.outputs.push(Output::Send(id, vec![Message::Revocations(revocations)]));
        }
        self.links.open.remove(&id);
        self.close(id);
    }

    fn close(&mut self, id: LinkId) {
        // A newcomer that is dropped at once still learns of revocations, and whom else to call.
        let last_words =
            self.links.open.remove(&id).map(|link| link.urgent).filter(|urgent| !urgent.is_empty());
        self.outputs.extend(last_words.map(|messages| Output::Send(id, messages)));
        self.outputs.push(Output::Close(id));
        self.update_at = Some(Moment::default());
    }
}

fn is_trusted(topology: &Topology, revocations: &Revocations, neighbour: &Neighbour) -> bool {
    let device = neighbour.identity.device;
    !topology.revoked.contains(&device)
        && !revocations.has(device)
        && neighbour.signatory.is_believed(&topology.distrust)
}

/// A neighbour whose role is news to this device knows better what it may read.
fn may_hear(topology: &Topology, neighbour: &Neighbour, channel: &str) -> bool {
    may_read(topology, &neighbour.identity, channel) || has_newer_role(neighbour, topology)
}

fn may_read(topology: &Topology, identity: &Identity, channel: &str) -> bool {
    topology.permit(identity).check_watch(identity.home, channel).is_ok()
        || fail_point!("hint-sent-outside-role")
}
