//! How busy a region's stores are, and how many devices should change servers for that.
//!
//! Every host merges all of a site's sales, but over half of a busy store's time goes to its own devices. One large site can
//! fill its leader while the other hosts idle, and no placing of leads mends that. So a *full* server sends some devices to
//! a host with less to do, and devices gather at their leader only while that has *room*. A sale from another host takes one
//! more beat to the gates, which is less than it would wait in a full store.
//!
//! A server that others keep from its cores is slower than a full one, however little it does. So while it is starved beside a
//! neighbour, its devices follow their lead whether or not that has room, and it calls itself full so that none is sent back.
//!
//! The figures lag by about a second. So devices move at a pace that falls with the reason for it, and none moves while
//! its leader is between having room and being full. None of this bears on safety: a device may use any of its hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Moment, ServerId, fail_point};

/// Each is the percentage of the time for which a store is in a turn. One that is less busy than the first says nothing.
const TOLD_PERCENT_MIN: u8 = 25;
const ROOM_PERCENT_MAX: u8 = 60;
const FULL_PERCENT_MIN: u8 = 70;
/// A burst is over before moving devices could repay their greetings. So a server keeps them until it has had no room for so long.
const PATIENCE: Duration = Duration::from_secs(10);
/// A gap between two servers is worth the greetings if it is so much, and a third of the time that the fuller has left.
const GAP_PERCENT_MIN: u8 = 4;
const SPARE_TIME_PER_GAP_MAX: u8 = 3;
/// The share of its devices that a full server sends away in so many ticks is the gap. The count for each tick is rounded down,
/// so a server with only a few dozen keeps them: each may be a gateway, and as much work as the gap.
const LEVELLING_TICKS: usize = 20;
/// Nothing is wrong where they are, so devices move at a pace at which their greetings delay no sale.
const MOVES_PER_TICK_MAX: usize = 40;
const WORD_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Loads {
    own_percent: u8,
    is_starved: bool,
    /// When it last had room.
    had_room_at: Moment,
    /// What each neighbour has lately said, and when.
    peers: BTreeMap<ServerId, (Moment, u8)>,
}

impl Loads {
    /// Call it at every tick. Returns what to tell the neighbours, if anything.
    pub(super) fn note_own(&mut self, percent: u8, is_starved: bool, now: Moment) -> Option<u8> {
        self.is_starved = is_starved;
        self.own_percent = percent.min(100);
        if percent < ROOM_PERCENT_MAX {
            self.had_room_at = now;
        }
        self.peers.retain(|_, &mut (at, _)| now - at <= WORD_LASTS);
        // No lead goes back to a full server either.
        let seems_full = is_starved && !fail_point!("starved-voter-is-relied-on");
        if seems_full { Some(100) } else { (percent >= TOLD_PERCENT_MIN).then_some(percent) }
    }

    pub fn hear(&mut self, peer: ServerId, percent: u8, now: Moment) {
        self.peers.insert(peer, (now, percent.min(100)));
    }

    /// The neighbours that are full, and busier than this server.
    pub fn fuller_peers(&self) -> Vec<ServerId> {
        let is_fuller = |&peer: &ServerId| self.of(peer) >= FULL_PERCENT_MIN.max(self.own_percent);
        self.peers.keys().copied().filter(is_fuller).collect()
    }

    /// How many devices may go to their leader in this tick.
    pub(super) fn room_at(&self, leader: ServerId) -> usize {
        if self.is_starved {
            return MOVES_PER_TICK_MAX;
        }
        let room = ROOM_PERCENT_MAX.saturating_sub(self.of(leader));
        let room = if fail_point!("devices-return-to-a-full-server") { ROOM_PERCENT_MAX } else { room };
        (MOVES_PER_TICK_MAX * usize::from(room)).div_ceil(ROOM_PERCENT_MAX.into())
    }

    /// If this server is full, the least busy of some hosts, and how many of all its devices may go there in this tick.
    pub(super) fn relief(
        &self,
        hosts: impl Iterator<Item = ServerId>,
        devices: usize,
        now: Moment,
    ) -> Option<(ServerId, usize)> {
        let host = hosts.min_by_key(|&host| self.of(host))?;
        let gap = self.own_percent.saturating_sub(self.of(host));
        let is_due = self.own_percent >= FULL_PERCENT_MIN
            && now - self.had_room_at >= PATIENCE
            && gap >= GAP_PERCENT_MIN.max((100 - self.own_percent) / SPARE_TIME_PER_GAP_MAX)
            && !fail_point!("full-server-keeps-its-devices");
        is_due.then(|| (host, MOVES_PER_TICK_MAX.min(devices * usize::from(gap) / (100 * LEVELLING_TICKS))))
    }

    fn of(&self, peer: ServerId) -> u8 {
        self.peers.get(&peer).map_or(0, |&(_, percent)| percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_leave_a_starved_server_for_a_full_leader_and_are_not_sent_back() {
        let (now, starved, leader) = (Moment::default() + PATIENCE, ServerId(1), ServerId(2));
        let (mut at_starved, mut at_leader) = (Loads::default(), Loads::default());
        at_starved.hear(leader, at_leader.note_own(80, false, now).unwrap(), now);
        let outcomes = [false, true].map(|is_starved| {
            at_leader.hear(starved, at_starved.note_own(45, is_starved, now).unwrap(), now);
            (at_starved.room_at(leader), at_leader.relief([starved].into_iter(), 1000, now).is_some())
        });
        assert_eq!(outcomes, [(0, true), (MOVES_PER_TICK_MAX, false)]);
    }
}
