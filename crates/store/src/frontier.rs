//! How far along each lane something has come.

use seamline_core::{LaneId, Position};
use serde::{Deserialize, Serialize};

/// A prefix of every lane. Its size follows the number of servers, never the number of devices.
///
/// It is a list in the order of the lanes, since a server copies and compares thousands a second. That is encoded just as a map is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Position>")]
pub struct Frontier(Vec<Position>);

impl Frontier {
    /// How many batches of a lane it includes.
    pub fn number(&self, lane: LaneId) -> u64 {
        self.find(lane).map_or(0, |index| self.0[index].number)
    }

    pub fn includes(&self, position: Position) -> bool {
        position.number <= self.number(position.lane)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.beyond(self).next().is_none()
    }

    /// The last position of each lane.
    pub fn positions(&self) -> impl Iterator<Item = Position> + '_ {
        self.0.iter().copied()
    }

    /// The last position of each lane in which this is ahead of `other`.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Position> + 'a {
        self.beside(other).filter(|(last, theirs)| last.number > *theirs).map(|(last, _)| last)
    }

    /// What both include.
    pub fn meet(&self, other: &Self) -> Self {
        let lower = |(last, theirs): (Position, u64)| Position { number: last.number.min(theirs), ..last };
        Self(self.beside(other).map(lower).filter(|position| position.number > 0).collect())
    }

    pub fn advance(&mut self, position: Position) {
        match self.find(position.lane) {
            Ok(index) => self.0[index].number = position.number.max(self.0[index].number),
            Err(index) => self.0.insert(index, position),
        }
    }

    fn find(&self, lane: LaneId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&lane, |last| last.lane)
    }

    /// The last position of each lane, and how many of that lane's batches `other` includes.
    fn beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Position, u64)> + 'a {
        let mut theirs = other.0.iter().peekable();
        self.positions().map(move |last| {
            while theirs.next_if(|it| it.lane < last.lane).is_some() {}
            (last, theirs.next_if(|it| it.lane == last.lane).map_or(0, |it| it.number))
        })
    }
}

impl Extend<Position> for Frontier {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, positions: I) {
        positions.into_iter().for_each(|position| self.advance(position));
    }
}

impl From<Vec<Position>> for Frontier {
    fn from(mut positions: Vec<Position>) -> Self {
        positions.sort_unstable_by_key(|position| (position.lane, std::cmp::Reverse(position.number)));
        positions.dedup_by_key(|position| position.lane);
        Self(positions)
    }
}

impl FromIterator<Position> for Frontier {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        Vec::from_iter(positions).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use seamline_core::{ServerId, codec};

    use super::*;

    fn any_positions() -> impl Strategy<Value = Vec<Position>> {
        let position =
            |(server, nonce, number)| Position { lane: LaneId { server: ServerId(server), nonce }, number };
        prop::collection::vec((0..4u16, 0..2u64, 0..4u64).prop_map(position), 0..12)
    }

    fn as_map(positions: &[Position]) -> BTreeMap<LaneId, u64> {
        let last_of = |lane| positions.iter().filter(|it| it.lane == lane).map(|it| it.number).max();
        positions.iter().map(|it| (it.lane, last_of(it.lane).unwrap())).collect()
    }

    proptest! {
        #[test]
        fn it_is_encoded_and_compared_as_a_map_of_lanes(one in any_positions(), other in any_positions()) {
            let (map, other_map) = (as_map(&one), as_map(&other));
            let (frontier, mut extended) = (Frontier::from(one), Frontier::default());
            extended.extend(other);
            prop_assert_eq!(codec::encode(&frontier), codec::encode(&map));
            prop_assert_eq!(&codec::decode::<Frontier>(&codec::encode(&other_map)).unwrap(), &extended);

            let theirs = |lane| other_map.get(lane).copied().unwrap_or(0);
            let ahead = map.iter().filter(|&(lane, &number)| number > theirs(lane));
            let ahead = Vec::from_iter(ahead.map(|(&lane, &number)| Position { lane, number }));
            prop_assert_eq!(extended.covers(&frontier), ahead.is_empty());
            prop_assert_eq!(Vec::from_iter(frontier.beyond(&extended)), ahead);
            let both = frontier.meet(&extended);
            prop_assert!(map.iter().all(|(lane, &number)| both.number(*lane) == number.min(theirs(lane))));
        }
    }
}
