//! Which cut the state is at, and how its earlier cuts were named.
//!
//! Every row carries the *stamp* of the cut that last changed it, so "what changed since that cut?" is a
//! comparison. Stamps count this disk's cuts and mean nothing elsewhere; devices know only positions.

use std::collections::{BTreeMap, VecDeque};

use seamline_core::{LaneId, Position, ServerId, fail_point};
use serde::{Deserialize, Serialize};

use crate::frontier::Frontier;

/// A device whose bookmark is more restarts old than this is sent its shapes afresh.
const OWN_LANES_MAX: usize = 16;

/// How many own batches led to a cut of this server's state.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// Written with every cut, so it stays small.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    pub stamp: Stamp,
    /// This server's latest lanes, oldest first: the last cut of each, and that cut's stamp.
    own: VecDeque<(Position, Stamp)>,
    /// The lanes that have advanced since this server started.
    pub advanced: Frontier,
    /// The lane of each other server that advanced last, which is most likely its live one.
    pub latest_lanes: BTreeMap<ServerId, LaneId>,
}

impl History {
    pub fn step(&mut self, position: Position, causes: &[Position]) {
        let earlier = self.own.back().map(|&(last, _)| last).filter(|last| last.lane == position.lane);
        let batches = position.number - earlier.map_or(0, |last| last.number);
        self.stamp.0 += if fail_point!("stamps-miscount-batches") { 2 * batches } else { batches };
        for &cause in causes {
            self.advanced.advance(cause);
            self.latest_lanes.insert(cause.lane.server, cause.lane);
        }
        self.advanced.advance(position);
        if earlier.is_some() {
            self.own.pop_back();
        } else if self.own.len() == OWN_LANES_MAX {
            self.own.pop_front();
        }
        self.own.push_back((position, self.stamp));
    }

    /// The stamp of the latest cut of this disk that `position` is known to include.
    ///
    /// A crash may have lost the state's last cuts. Their rows were stamped again later, so the last cut of
    /// their lane that did survive is a safe answer. So is a batch in the middle of a step, whose rows have its last.
    pub fn stamp_of(&self, position: Position) -> Option<Stamp> {
        let (last, stamp) = self.own.iter().find(|(last, _)| last.lane == position.lane)?;
        Some(Stamp(stamp.0 - last.number.saturating_sub(position.number)))
    }

    /// The own batch that has a stamp, unless its lane is forgotten.
    pub fn position_of(&self, stamp: Stamp) -> Option<Position> {
        let (last, last_stamp) = self.own.iter().find(|(_, last_stamp)| stamp <= *last_stamp)?;
        let number = last.number.checked_sub(last_stamp.0 - stamp.0).filter(|&number| number > 0)?;
        Some(Position { number, ..*last })
    }
}
