//! Batches that arrived before one of their causes.
//!
//! Usually the cause is a moment behind on another link. Nothing here has been acknowledged, so any of it can
//! be dropped, and pulled later.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{LaneId, Moment, Position, ServerId};
use seamline_store::Frontier;

use super::Batch;

const BYTES_MAX: usize = 32 << 20;
const BATCHES_PER_LANE_MAX: usize = 1024;
/// A batch whose causes died unsynced with its sender can never be completed.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Early {
    /// In order of number, never empty.
    lanes: BTreeMap<LaneId, VecDeque<Waiting>>,
    bytes: usize,
}

struct Waiting {
    batch: Arc<Batch>,
    sender: ServerId,
    since: Moment,
    /// The cause that was last found missing. Every append looks at every stuck lane, and this keeps that cheap.
    missing: Option<Position>,
}

impl Waiting {
    /// Whether it can be appended, is held by now, or has waited too long.
    fn is_over(&mut self, held: &Frontier, now: Moment) -> bool {
        if self.missing.is_none_or(|cause| held.includes(cause)) {
            self.missing = self.batch.missing_cause(held);
        }
        self.missing.is_none() || now - self.since > PATIENCE || held.includes(self.batch.position)
    }
}

impl Early {
    pub fn keep(&mut self, batch: Arc<Batch>, sender: ServerId, now: Moment) {
        if self.bytes >= BYTES_MAX {
            return;
        }
        let lane = self.lanes.entry(batch.position.lane).or_default();
        let index = lane.binary_search_by_key(&batch.position.number, |other| other.batch.position.number);
        if let (Err(index), true) = (index, lane.len() < BATCHES_PER_LANE_MAX) {
            self.bytes += batch.contents.body.len();
            lane.insert(index, Waiting { batch, sender, since: now, missing: None });
        }
    }

    /// A batch that can now be appended. Drops those that are held by now or have waited too long.
    pub fn take_ready(&mut self, held: &Frontier, now: Moment) -> Option<Arc<Batch>> {
        let mut ready = None;
        self.lanes.retain(|_, lane| {
            while ready.is_none() && lane.front_mut().is_some_and(|first| first.is_over(held, now)) {
                let Waiting { batch, .. } = lane.pop_front().expect("the lane has a first batch");
                self.bytes -= batch.contents.body.len();
                ready = batch.follows(held).then_some(batch);
            }
            !lane.is_empty()
        });
        ready
    }

    pub fn has(&self, lane: LaneId) -> bool {
        self.lanes.contains_key(&lane)
    }

    /// The causes of the batches that a peer had sent by some moment. It has them all, with their own pasts.
    pub fn causes_from(&self, sender: ServerId, by: Moment) -> Frontier {
        let is_theirs = |waiting: &&Waiting| waiting.sender == sender && waiting.since <= by;
        let ends =
            self.lanes.values().flat_map(|lane| [lane.iter().find(is_theirs), lane.iter().rfind(is_theirs)]);
        ends.flatten().flat_map(|waiting| waiting.batch.causes()).collect()
    }

    /// For each lane that is stuck, who sent its first batch and when. A sender has its batch's causes.
    pub fn senders(&self) -> impl Iterator<Item = (ServerId, Moment)> + '_ {
        self.lanes.values().map(|lane| (lane[0].sender, lane[0].since))
    }
}
