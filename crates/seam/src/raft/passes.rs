//! Once a voter has heard from one start of another, it takes no entries from an earlier one.
//!
//! A leader that has lost its disk gets back only what the others have when they answer it. An entry that it had sent, and
//! that arrived after that, would count as [shared](super::Memory::shared) although another can take its place.
//!
//! Starts are random, so a voter cannot tell which of two is the later. Instead it gives each other voter a *pass*, and
//! changes that whenever it hears from another start than the last. Entries must come with the current pass. A start that
//! has ended cannot learn of a new one, and the one that is running does from the next answer to a heartbeat.
//! A pass names the start that gave it, so none of this needs a disk.

use std::collections::BTreeMap;

use seamline_core::ServerId;
use serde::{Deserialize, Serialize};

use super::StartId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Pass {
    giver: StartId,
    changes: u32,
}

/// Goes with every message between voters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    given: Pass,
    /// The last that the sender was given.
    shown: Option<Pass>,
}

/// What a stamp says of its message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Standing {
    /// Whether it was sent since this voter started, and by no earlier start than any that this voter has heard from.
    pub is_current: bool,
    /// Whether the last message was from another start, which may be an earlier one.
    pub is_from_another_start: bool,
}

/// One start's passes.
#[derive(Clone)]
pub struct Passes {
    start: StartId,
    /// For each voter that it has heard from: how often its pass has changed, and the last pass that it gave in turn.
    others: BTreeMap<ServerId, (u32, Pass)>,
}

impl Passes {
    pub fn new(start: StartId) -> Self {
        Self { start, others: BTreeMap::new() }
    }

    pub fn stamp(&self, to: ServerId) -> Stamp {
        let (changes, shown) = self.others.get(&to).copied().unzip();
        Stamp { given: Pass { giver: self.start, changes: changes.unwrap_or(0) }, shown }
    }

    pub fn check(&mut self, from: ServerId, stamp: Stamp) -> Standing {
        let (changes, held) = self.others.entry(from).or_insert((0, stamp.given));
        let is_from_another_start = held.giver != stamp.given.giver;
        *changes = changes.wrapping_add(is_from_another_start.into());
        *held = stamp.given;
        Standing { is_current: stamp.shown == Some(self.stamp(from).given), is_from_another_start }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEPS: u64 = 7;
    /// Each calls the other this.
    const OTHER: ServerId = ServerId(0);

    /// Two voters, whose starts are numbered in order. Any message can arrive at any time, and any number of times.
    #[derive(Clone)]
    struct Pair {
        leader: Passes,
        follower: Passes,
        to_follower: Vec<Stamp>,
        to_leader: Vec<Stamp>,
        /// The leader's latest start that any start of the follower has heard from.
        latest: u64,
    }

    impl Pair {
        fn deliver(&mut self, stamp: Stamp) -> bool {
            let is_current = self.follower.check(OTHER, stamp).is_current;
            self.latest = self.latest.max(stamp.given.giver.0);
            assert!(!is_current || stamp.given.giver.0 == self.latest, "an earlier start's message counts");
            is_current
        }

        fn explore(mut self, steps: u64) {
            for (sent, sender) in
                [(&mut self.to_follower, &self.leader), (&mut self.to_leader, &self.follower)]
            {
                let stamp = sender.stamp(OTHER);
                sent.extend((!sent.contains(&stamp)).then_some(stamp));
            }
            let mut calm = self.clone();
            calm.deliver(calm.leader.stamp(OTHER));
            calm.leader.check(OTHER, calm.follower.stamp(OTHER));
            assert!(calm.deliver(calm.leader.stamp(OTHER)), "one heartbeat is not enough");
            if steps == STEPS {
                return;
            }
            let try_step = |step: &dyn Fn(&mut Self)| {
                let mut next = self.clone();
                step(&mut next);
                next.explore(steps + 1);
            };
            try_step(&|pair| pair.leader = Passes::new(StartId(steps + 1)));
            try_step(&|pair| pair.follower = Passes::new(StartId(steps + 1)));
            self.to_follower.iter().for_each(|&stamp| try_step(&|pair| _ = pair.deliver(stamp)));
            self.to_leader.iter().for_each(|&stamp| try_step(&|pair| _ = pair.leader.check(OTHER, stamp)));
        }
    }

    #[test]
    fn in_any_order_of_messages_an_earlier_start_is_refused_and_one_heartbeat_admits_the_latest() {
        let (leader, follower) = (Passes::new(StartId(0)), Passes::new(StartId(0)));
        Pair { leader, follower, to_follower: Vec::new(), to_leader: Vec::new(), latest: 0 }.explore(0);
    }
}
