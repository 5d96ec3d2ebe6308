//! How far along each lane something has come.
//!
//! A frontier may have a *horizon* for a server, which stands for the whole of every lane that the server opened in one
//! era before some generation. A horizon is a position in a lane of its own, so it is stored, sent and compared like any other.
//! [`crate::keeping::retire`] says when that is safe.

use std::collections::BTreeMap;

use seamline_core::{LaneId, Position, ServerId};
use serde::{Deserialize, Serialize};

/// The generation of the lanes that horizons are in.
const HORIZON: u32 = u32::MAX;

/// The position that stands for all lanes before a generation, of the same server and era as `lane`.
pub(crate) fn horizon(lane: LaneId, generation: u32) -> Position {
    Position { lane: LaneId { generation: HORIZON, nonce: 0, ..lane }, number: generation.into() }
}

pub(crate) fn is_horizon(position: &Position) -> bool {
    position.lane.generation == HORIZON
}

/// A prefix of every lane. Its size follows the number of servers, never the number of devices.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frontier(BTreeMap<LaneId, u64>);

impl Frontier {
    /// How many batches of a lane it includes: as many as there can be, if the lane is behind a horizon.
    pub fn number(&self, lane: LaneId) -> u64 {
        self.0.get(&lane).copied().unwrap_or_else(|| if self.retires(lane) { u64::MAX } else { 0 })
    }

    /// The same, but a horizon counts for nothing. Only this can acknowledge a batch.
    pub fn listed(&self, lane: LaneId) -> u64 {
        self.0.get(&lane).copied().unwrap_or(0)
    }

    /// Whether a lane is behind a horizon.
    pub fn retires(&self, lane: LaneId) -> bool {
        lane.generation > 0 && u64::from(lane.generation) < self.listed(horizon(lane, 0).lane)
    }

    pub fn horizons(&self) -> impl Iterator<Item = Position> + '_ {
        self.positions().filter(is_horizon)
    }

    /// The latest generation of a server that it knows of.
    pub fn generation(&self, server: ServerId) -> u32 {
        let generation =
            |last: Position| if is_horizon(&last) { last.number as u32 } else { last.lane.generation };
        self.positions().filter(|last| last.lane.server == server).map(generation).max().unwrap_or(0)
    }

    pub fn includes(&self, position: Position) -> bool {
        position.number <= self.number(position.lane)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.positions().all(|position| self.includes(position))
    }

    /// The last position of each lane.
    pub fn positions(&self) -> impl Iterator<Item = Position> + '_ {
        self.0.iter().map(|(&lane, &number)| Position { lane, number })
    }

    /// The last position of each lane in which this is ahead of `other`.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Position> + 'a {
        self.positions().filter(|&position| !other.includes(position))
    }

    /// What both include.
    pub fn meet(&self, other: &Self) -> Self {
        let lower = |&lane| Position { lane, number: self.number(lane).min(other.number(lane)) };
        self.0.keys().chain(other.0.keys()).map(lower).filter(|position| position.number > 0).collect()
    }

    pub fn advance(&mut self, position: Position) {
        if let Some(number) = self.0.get_mut(&position.lane) {
            *number = position.number.max(*number);
        } else if !self.retires(position.lane) {
            self.0.insert(position.lane, position.number);
        }
        if is_horizon(&position) {
            let alone = Self([(position.lane, position.number)].into());
            self.0.retain(|&lane, _| !alone.retires(lane));
        }
    }
}

impl Extend<Position> for Frontier {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, positions: I) {
        positions.into_iter().for_each(|position| self.advance(position));
    }
}

impl FromIterator<Position> for Frontier {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut frontier = Self::default();
        frontier.extend(positions);
        frontier
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_position() -> impl Strategy<Value = Position> {
        (0..2u32, 0..4u32, 0..2u64, 0..4u64).prop_map(|(era, generation, nonce, number)| {
            let lane = LaneId { server: ServerId(1), era, generation, nonce };
            if number == 0 { horizon(lane, generation + 1) } else { Position { lane, number } }
        })
    }

    proptest! {
        #[test]
        fn joins_and_meets_mean_the_same_with_horizons(
            these in prop::collection::vec(any_position(), 0..8),
            those in prop::collection::vec(any_position(), 0..8),
            position in any_position(),
        ) {
            let (one, other) = (Frontier::from_iter(these.clone()), Frontier::from_iter(those.clone()));
            let joined = Frontier::from_iter(those.into_iter().chain(these));
            prop_assert_eq!(&joined, &one.positions().chain(other.positions()).collect());
            prop_assert_eq!(joined.includes(position), one.includes(position) || other.includes(position));
            let is_in_both = one.includes(position) && other.includes(position);
            prop_assert_eq!(one.meet(&other).includes(position), is_in_both);
            prop_assert!(joined.positions().all(|last| !joined.retires(last.lane)));
        }
    }
}
