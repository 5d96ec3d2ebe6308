//! How much of the other lanes the next own batch may name. The store merges all of that before the batch's own groups.
//!
//! A batch that comes as it is sealed is *live*, and pays for itself. One that was missed, and is pulled or read back
//! from the disk, is *bulk*, and is named only as the store finishes earlier bulk. So a backlog shrinks however busy the
//! other lanes are, and a live sale waits for one credit's worth of it.

use std::collections::VecDeque;

use seamline_core::{Position, fail_point};
use seamline_store::Frontier;

use super::{Batch, StoreSummary};

/// What a batch counts for besides its groups, so that empty ones are bounded too.
const OVERHEAD_BYTES: usize = 64;
/// Reading and decompressing a byte costs about this many times less than merging it.
const UNPACKING_DISCOUNT: usize = 16;
/// The most that one batch names. A larger burst of live batches is bulk.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// A server that is not serving has no live sales to look after, and this many times the credit.
const IDLE_FACTOR: usize = 16;

pub(super) struct CauseCredit {
    pub is_serving: bool,
    bulk_bytes_max: usize,
    /// What has come live, and has not been named.
    live_bytes: usize,
    /// The own batches that named some bulk and are not yet merged, with how much.
    under_way: VecDeque<(Position, usize)>,
}

/// The work that a batch makes for this server's store. In a large cluster, most of most batches is for other hosts.
pub(super) fn weight(batch: &Batch, state: &StoreSummary) -> usize {
    let is_merged = |scope| state.hosts(scope) || fail_point!("others-groups-need-credit");
    OVERHEAD_BYTES + batch.contents.bytes as usize / UNPACKING_DISCOUNT + batch.contents.bytes_for(is_merged)
}

impl CauseCredit {
    pub fn new(bulk_bytes_max: usize) -> Self {
        Self { is_serving: false, bulk_bytes_max, live_bytes: 0, under_way: VecDeque::new() }
    }

    pub fn note_live(&mut self, weight: usize) {
        if !fail_point!("live-batches-need-credit") {
            self.live_bytes = BATCH_BYTES_MAX.min(self.live_bytes + weight);
        }
    }

    /// A batch names no more causes once they weigh this much.
    pub fn bytes_max(&self) -> usize {
        let credit = self.bulk_bytes_max * if self.is_serving { 1 } else { IDLE_FACTOR };
        let under_way: usize = self.under_way.iter().map(|(_, bytes)| bytes).sum();
        BATCH_BYTES_MAX.min(self.live_bytes + credit.saturating_sub(under_way))
    }

    /// Whether one batch could name so much, if no bulk were under way.
    pub fn covers(&self, bytes: usize) -> bool {
        bytes <= self.live_bytes + self.bulk_bytes_max
    }

    pub fn on_sealed(&mut self, position: Position, named_bytes: usize, unnamed_bytes: usize) {
        if named_bytes > self.live_bytes {
            self.under_way.push_back((position, named_bytes - self.live_bytes));
        }
        self.live_bytes = self.live_bytes.saturating_sub(named_bytes).min(unnamed_bytes);
    }

    pub fn on_merged(&mut self, cut: &Frontier) {
        self.under_way.retain(|&(position, _)| !cut.includes(position));
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{LaneId, ServerId};

    use super::*;

    #[test]
    fn missed_batches_wait_for_the_store_and_live_ones_do_not() {
        let at = |number| Position { lane: LaneId { server: ServerId(1), nonce: 0 }, number };
        let mut credit = CauseCredit { is_serving: true, ..CauseCredit::new(1000) };
        credit.on_sealed(at(1), credit.bytes_max(), 9000);
        assert_eq!(credit.bytes_max(), 0);

        credit.note_live(5000);
        assert_eq!(credit.bytes_max(), 5000);
        credit.on_sealed(at(2), 5000, 9000);
        credit.on_merged(&[at(1)].into_iter().collect());
        assert_eq!(credit.bytes_max(), 1000);
    }
}
