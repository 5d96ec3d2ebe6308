//! How far along each lane something has come.

use std::collections::BTreeMap;

use seamline_core::{LaneId, Position};
use serde::{Deserialize, Serialize};

/// A prefix of every lane. Its size follows the number of servers, never the number of devices.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier(BTreeMap<LaneId, u64>);

impl Frontier {
    /// How many batches of a lane it includes.
    pub fn number(&self, lane: LaneId) -> u64 {
        self.0.get(&lane).copied().unwrap_or(0)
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
        let lower = |Position { lane, number }| Position { lane, number: number.min(other.number(lane)) };
        self.positions().map(lower).filter(|position| position.number > 0).collect()
    }

    pub fn advance(&mut self, position: Position) {
        let number = self.0.entry(position.lane).or_default();
        *number = position.number.max(*number);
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
