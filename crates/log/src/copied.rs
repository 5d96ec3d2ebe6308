//! Which batches need no copy on this server, because two others have one.
//!
//! A server writes each batch that it merges to its state and to its seams' log, so that a damaged lane log can be
//! [refilled](super::refill). Two such copies are enough. So each server tells those outside its circle how far its seams' log
//! has synced its copies of the circle's lanes, and a server keeps no copy of a batch that two others have so *declared*,
//! unless it merges rows from that batch.
//!
//! A server declares all of a cut: it has a durable copy of each batch there, or two others had declared that batch
//! before. So by induction a batch that is declared twice has had two durable copies, and so has all of its past. And
//! whatever any state or decision includes can be given back by that same disk, or by two others.
//!
//! Nothing waits for this but the [naming](super::causes) of far batches, and that only if nobody needs them.

use std::collections::{BTreeMap, VecDeque};

use seamline_core::{LaneId, Position, ServerId, fail_point};
use seamline_store::Frontier;

/// A later step stands for the earlier ones, so those can be dropped while the seams' log is slow.
const UNSYNCED_STEPS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Copied {
    /// What two other servers have declared.
    pub twice: Frontier,
    /// Who has declared most of each lane, and how far.
    furthest: BTreeMap<LaneId, (ServerId, u64)>,
    /// The own batches whose steps the seams' log has yet to sync, each with the circle's batches in its step.
    unsynced: VecDeque<(Position, Vec<Position>)>,
    /// What this server can declare, and has not.
    untold: Frontier,
}

impl Copied {
    pub fn on_declared(&mut self, by: ServerId, copied: &Frontier) {
        for last in copied.positions() {
            let (other, number) = self.furthest.entry(last.lane).or_insert((by, 0));
            if *other != by || fail_point!("one-copy-counts-twice") {
                self.twice.advance(Position { number: last.number.min(*number), ..last });
            }
            if last.number > *number {
                (*other, *number) = (by, last.number);
            }
        }
    }

    /// Notes an own batch that is on its way to the store, and what to declare once its step is durable.
    pub fn on_safe(&mut self, cut: Position, circles_batches: Vec<Position>) {
        if self.unsynced.len() == UNSYNCED_STEPS_MAX {
            self.unsynced.pop_front();
        }
        self.unsynced.push_back((cut, circles_batches));
    }

    /// The copies of all steps up to `cut` are durable.
    pub fn on_synced(&mut self, cut: Position) {
        let synced = self.unsynced.partition_point(|(step, _)| step.number <= cut.number);
        self.untold.extend(self.unsynced.drain(..synced).flat_map(|(_, batches)| batches));
    }

    pub fn take_untold(&mut self) -> Option<Frontier> {
        Some(std::mem::take(&mut self.untold)).filter(|untold| *untold != Frontier::default())
    }

    /// Forgets the lanes that have come no further than the floor, as those of earlier starts do.
    pub fn forget(&mut self, floor: &Frontier) {
        self.twice = self.twice.beyond(floor).collect();
        self.furthest.retain(|&lane, &mut (_, number)| number > floor.number(lane));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_counts_as_copied_only_on_the_word_of_two_servers() {
        let (lane, mut copied) = (LaneId { server: ServerId(1), nonce: 0 }, Copied::default());
        let mut declare = |by, number| {
            copied.on_declared(ServerId(by), &Frontier::from_iter([Position { lane, number }]));
            copied.twice.number(lane)
        };
        assert_eq!(
            [declare(1, 5), declare(1, 9), declare(2, 7), declare(2, 12), declare(2, 15)],
            [0, 0, 7, 9, 9]
        );
        assert_eq!([declare(3, 2), declare(3, 14)], [9, 14]);
    }
}
