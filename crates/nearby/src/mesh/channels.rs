//! Which channels a device takes part in.
//!
//! A page goes only to those who may read its whole channel. So if some role reads only a part of a joined channel, that part is
//! a *branch*: a channel of its own, to which authors write its hints a second time. Every device works the branches out from
//! the cluster's roles.

use std::collections::BTreeSet;

use super::{CHANNELS_MAX, Mesh, may_read};

impl Mesh {
    /// Listens to a channel for the rest of this run, whatever the device watches.
    pub fn listen(&mut self, channel: &str) {
        if self.listened.insert(channel.to_owned()) {
            self.review_terms();
        }
    }

    /// The joined channels, and then their branches, with those that the device watches first.
    pub(super) fn channels(&self) -> Vec<String> {
        let areas = self.topology.roles.history().flat_map(|(_, _, permissions)| &permissions.read);
        let is_branch = |prefix: &&str| self.channel_of(prefix).is_some_and(|channel| channel != *prefix);
        let mut branches =
            Vec::from_iter(BTreeSet::from_iter(areas.map(|area| area.prefix()).filter(is_branch)));
        branches.sort_by_key(|branch| !self.watches(branch));
        self.joined.iter().cloned().chain(branches.into_iter().map(str::to_owned)).collect()
    }

    /// Acts on a change of roles, channels or shapes. A stance has room for only so many, and the rest are just written to.
    pub(super) fn review_channels(&mut self) {
        let mut earlier = std::mem::take(&mut self.links.channels);
        earlier.append(&mut self.links.unread_channels);
        for channel in self.channels() {
            let mut routes = earlier.remove(&channel).unwrap_or_default();
            let is_read = self.links.channels.len() < CHANNELS_MAX
                && may_read(&self.topology, &self.identity, &channel);
            routes.is_listener = is_read && self.watches(&channel);
            if is_read {
                self.links.channels.insert(channel, routes);
            } else if self.pages.after(None).any(|(_, page)| page.channel == channel) {
                self.links.unread_channels.insert(channel, routes);
            }
        }
    }

    fn watches(&self, channel: &str) -> bool {
        self.watched
            .iter()
            .chain(&self.listened)
            .any(|prefix| prefix.starts_with(channel) || channel.starts_with(prefix))
    }
}
