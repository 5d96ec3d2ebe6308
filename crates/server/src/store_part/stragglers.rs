//! Batches that were sealed while this server ran, and turn up only after their lane has ended.
//!
//! One disk that comes back brings such batches. A decision in them is most likely one that the next leader published again,
//! and its fingerprint may be forgotten. That is no reason for this host to stop the cluster. A seam forks only if two voters
//! lose a decision, so a voter besides its author has started since it was sealed, and that one opens the doubt.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Dot, LaneId, Position};
use seamline_store::Step;

#[derive(Default)]
pub(super) struct Stragglers {
    /// How long each peer's lane was when this server first heard of it from that peer.
    first_heard: BTreeMap<LaneId, u64>,
    /// The lane that each peer which is present writes.
    live: Vec<LaneId>,
}

impl Stragglers {
    pub fn tick(&mut self, lane_ends: impl Iterator<Item = Position>) {
        self.live.clear();
        for Position { lane, number } in lane_ends {
            self.first_heard.entry(lane).or_insert(number);
            self.live.push(lane);
        }
    }

    /// The dots that a step has from such batches. `batches` says where each batch's groups end.
    pub fn dots(&self, step: &Step, batches: &[(Position, usize)]) -> BTreeSet<Dot> {
        let (mut dots, mut start) = (BTreeSet::new(), 0);
        for &(Position { lane, number }, end) in batches {
            if !self.live.contains(&lane) && self.first_heard.get(&lane).is_some_and(|&it| it < number) {
                dots.extend(step.groups[start..end].iter().map(|group| group.dot));
            }
            start = end;
        }
        dots
    }
}
