//! What the app, the device's replica and its server tell the mesh, and ask of it.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use seamline_core::nearby::{ADDRESSES_MAX, CheckIn, Directory};
use seamline_core::{DeviceId, Moment, Revocation, Topology, codec};

use super::{CHANNELS_MAX, Mesh, may_read};
use crate::contacts::Source;
use crate::page::has_newer_role;
use crate::pages::{Taken, hints_of};
use crate::wire::Message;
use crate::{BadRevocation, HINT_BYTES_MAX, Heard, Hint, Record};

impl Mesh {
    /// Takes part in the hints under a prefix, also in later runs. Returns false if the device has too many channels, or
    /// one that overlaps this.
    pub fn join(&mut self, channel: &str) -> bool {
        let overlaps = |other: &String| other.starts_with(channel) || channel.starts_with(other);
        if self.joined.len() < CHANNELS_MAX && !self.joined.iter().any(overlaps) {
            self.joined.insert(channel.to_owned());
            self.keep(Record::Channel(channel.to_owned()));
            self.review_terms();
        }
        self.joined.contains(channel)
    }

    /// The channel that a topic is in, if the device has joined one.
    pub fn channel_of(&self, topic: &str) -> Option<&str> {
        self.joined.iter().map(String::as_str).find(|channel| topic.starts_with(channel))
    }

    /// Signs a hint and passes it on. Its group must be saved. One that is too large or in no channel is left out.
    pub fn publish(&mut self, hint: &Hint) {
        let is_fit = codec::encoded_len(hint) <= HINT_BYTES_MAX && !self.is_revoked(self.identity.device);
        for channel in self.channels().into_iter().filter(|channel| is_fit && hint.topic.starts_with(channel))
        {
            self.publish_in(channel, hint);
        }
    }

    fn publish_in(&mut self, channel: String, hint: &Hint) {
        let is_listener = self.links.channels.get(&channel).is_some_and(|routes| routes.is_listener);
        let synced_time = self.ageing.synced_time;
        let written =
            self.writer.write((&channel, is_listener), hint, (&self.pages, &*self.papers), synced_time);
        let Some((piece, pen)) = written else { return };
        // Neighbours would refuse the rest of a page that had a forbidden hint.
        let is_allowed = hint.is_allowed(&pen.author, &self.topology);
        if let Taken::Grown(earlier_length) =
            self.pages.take(&piece, Some(pen), synced_time, |_, _, _| is_allowed)
        {
            self.spread(piece.name, earlier_length);
        }
        if !self.links.channels.contains_key(&channel) && !self.links.unread_channels.contains_key(&channel) {
            self.review_terms();
        }
    }

    /// The hints that it holds of a topic, its own included: by author, and each author's oldest first.
    pub fn hints(&self, topic: &str) -> Vec<Heard> {
        let (mut hints, mut retracted) = (self.pages.hints(topic), BTreeSet::new());
        hints.reverse();
        hints.retain(|Heard { author, hint }| match hint.retracted_rows() {
            Some(rows) => {
                retracted.insert((author.device, rows.to_vec()));
                false
            }
            None => retracted.is_empty() || !retracted.contains(&(author.device, hint.rows.clone())),
        });
        hints.reverse();
        hints
            .retain(|heard| heard.author == self.identity || may_read(&self.topology, &self.identity, topic));
        // One may have come by a channel and by its branch.
        let mut seen = BTreeSet::new();
        hints.retain(|heard| seen.insert((heard.author.device, heard.hint.rows.clone())));
        hints
    }

    /// Takes a revocation, from an operator or a neighbour, and passes it on.
    pub fn revoke(&mut self, revocation: Revocation) -> Result<(), BadRevocation> {
        if self.revocations.is_news(&revocation, &*self.papers)? {
            let message = Message::Revocations(vec![revocation.clone()]);
            self.links.open.values_mut().for_each(|link| link.urgent.push(message.clone()));
            self.keep(Record::Revoked(revocation.clone()));
            self.revocations.add(revocation);
            self.review_terms();
        }
        Ok(())
    }

    /// The devices that it has heard on site to be revoked.
    pub fn revoked(&self) -> impl Iterator<Item = DeviceId> {
        self.revocations.in_force().map(|revocation| revocation.device)
    }

    /// The revocations of those.
    pub fn revocations(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.in_force()
    }

    /// Takes the cluster's roles and revocations, as the device last heard them from a server.
    pub fn set_topology(&mut self, topology: Topology) {
        self.revocations.doubt_deliveries(&topology.revoked);
        let earlier = std::mem::replace(&mut self.topology, topology.clone());
        // These were taken on the word of their author's badge.
        self.retain_pages(|page| {
            let author = &page.pen.author;
            !has_newer_role(author, &earlier)
                || hints_of(page).iter().all(|it| it.is_allowed(author, &topology))
        });
        self.review_terms();
    }

    /// Takes the prefixes that the device watches in its home. It listens to the channels that overlap any.
    pub fn set_watched(&mut self, prefixes: Vec<String>) {
        self.watched = prefixes;
        self.review_terms();
    }

    /// Takes the addresses at which the device takes calls.
    pub fn set_addresses(&mut self, mut addresses: Vec<SocketAddr>) {
        addresses.truncate(ADDRESSES_MAX);
        self.addresses = addresses;
    }

    /// Takes an address that mDNS has found.
    pub fn discover(&mut self, address: SocketAddr) {
        if !self.addresses.contains(&address) {
            self.contacts.discover(address);
        }
    }

    /// What to tell the server.
    pub fn check_in(&self) -> CheckIn {
        let revocations = self.revocations.undelivered();
        CheckIn { addresses: self.addresses.clone(), interest: self.links.interest(), revocations }
    }

    /// Takes the server's answer.
    pub fn take_directory(&mut self, Directory { contacts, delivered, lifted }: Directory) {
        contacts.into_iter().for_each(|contact| self.contacts.learn(Source::Server, contact));
        delivered.into_iter().for_each(|(device, number)| self.revocations.note_delivery(device, number));
        for (device, number) in lifted {
            if self.revocations.lift(device, number) {
                self.keep(Record::Lifted(device, number));
                self.update_at = Some(Moment::default());
            }
        }
    }
}
