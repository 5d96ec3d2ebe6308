//! Seals, by which a right proves itself to a cluster that has lost it.
//!
//! A restore or a lost cut takes rights away that tills have sold from. Those sales must be booked, and a sale on a right
//! that a thief has made up must not. So a server sends a MAC with each right, under a key that outlives a restore. The
//! device keeps that for as long as it keeps any use of the right, and shows it with the groups that it offers after such a loss.
//!
//! A seal names the cut that delivered its right. Without that, a thief could claim and hand back units for days, and then
//! call all those true grants lost.

use std::collections::VecDeque;

use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use super::{Right, SeatPrint};
use crate::protocol::KeyedRow;
use crate::{DeviceId, Edit, FingerprintKey, Op, Position, Row, Scope, Units, codec};

/// The key of the edits that carry seals, after a group's own. A server takes them off, and they are never merged.
const SHOWN_KEY: &str = "$seal";
/// How many seals a connection remembers, so that a large right's need not come with each of its sales.
const REMEMBERED_MAX: usize = 32;

/// The MAC of a [`SealedRight`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub [u8; 16]);

/// All that a server must know of a right to book a sale on it, with the seal that vouches for that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedRight {
    /// The right's key, which spells its grant out.
    pub key: String,
    /// All that was granted.
    pub units: Units,
    /// The print of each seat, in order. Counted stock has none, so this also says what kind of item it was.
    pub seats: Vec<SeatPrint>,
    /// A cut that had the right.
    pub cut: Position,
    /// The MAC of those four, and of the holder's device.
    pub seal: Seal,
}

/// The seals that were last shown on one connection. Both ends keep this list, and the server's has all of the device's.
#[derive(Debug)]
pub struct ShownSeals<T>(VecDeque<(String, T)>);

impl SealedRight {
    /// The right in a row, if it is this device's, as of a cut that has the row. Its seal has yet to be set.
    pub fn of_row(key: &str, row: &Row, device: DeviceId, cut: Position) -> Option<Self> {
        let right: Right = codec::decode(row.value()?).ok()?;
        let seats = right.seats.iter().map(|(label, _)| SeatPrint::of(label)).collect();
        let is_its_own = right.device == device && !right.units.is_empty();
        is_its_own.then(|| Self { key: key.into(), units: right.units, seats, cut, seal: Seal::default() })
    }

    /// The same for each of the device's unused rights among the rows of a cut or a stage. Those come with seals, in this order.
    pub fn among<'a>(rows: impl Iterator<Item = &'a KeyedRow>, device: DeviceId, cut: Position) -> Vec<Self> {
        let unused = rows.filter(|keyed| keyed.0.starts_with(super::RIGHT_PREFIX) && keyed.1.usage.is_none());
        unused.filter_map(|keyed| Self::of_row(&keyed.0, &keyed.1, device, cut)).collect()
    }

    /// The same right with its true seal.
    #[must_use]
    pub fn sealed(self, device: DeviceId, key: FingerprintKey) -> Self {
        let mac = self.mac(device, key).finalize().into_bytes();
        Self { seal: Seal(std::array::from_fn(|index| mac[index])), ..self }
    }

    /// Whether a server has sealed just this, for this device.
    pub fn is_true(&self, device: DeviceId, key: FingerprintKey) -> bool {
        self.mac(device, key).verify_truncated_left(&self.seal.0).is_ok()
    }

    fn mac(&self, device: DeviceId, key: FingerprintKey) -> Hmac<Sha256> {
        let mac = Hmac::<Sha256>::new_from_slice(&key.0).expect("HMAC takes a key of any length");
        mac.chain_update(codec::encode(&("right", device, &self.key, &self.units, &self.seats, self.cut)))
    }

    /// The prints of those of some units that are its seats, in order.
    pub fn prints(&self, units: &Units) -> Vec<SeatPrint> {
        let seats = self.units.iter().zip(&self.seats).filter(|(unit, _)| units.contains(*unit));
        seats.map(|(_, print)| *print).collect()
    }

    /// The edit that shows it. It goes after all of a group's own.
    pub fn edit(&self, home: Scope) -> Edit {
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(self).into() };
        Edit { scope: home, key: SHOWN_KEY.into(), op }
    }

    /// Leaves an uploaded group with its own edits, and returns the seals that came with it, in order.
    pub fn take_from(edits: &mut Vec<Edit>) -> Vec<Self> {
        let own = edits.len() - edits.iter().rev().take_while(|edit| edit.key == SHOWN_KEY).count();
        let decode = |edit: Edit| match edit.op {
            Op::Write { value, .. } => codec::decode(&value).ok(),
            _ => None,
        };
        edits.drain(own..).filter_map(decode).collect()
    }
}

impl<T> Default for ShownSeals<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> ShownSeals<T> {
    /// What was shown for the right with this key.
    pub fn get(&self, key: &str) -> Option<&T> {
        self.0.iter().rev().find(|(shown, _)| shown == key).map(|(_, seal)| seal)
    }

    /// Forgets all but the last few. A group may count on those, and on the seals that it brings itself.
    pub fn forget_oldest(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_MAX));
    }

    /// Notes that a seal has been shown.
    pub fn add(&mut self, key: String, seal: T) {
        self.0.push_back((key, seal));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LaneId, ServerId};

    #[test]
    fn a_seal_is_true_of_nothing_but_what_was_sealed() {
        let (device, key) = (DeviceId(1), FingerprintKey([7; 16]));
        let cut = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 9 };
        let seats = vec![SeatPrint::of("1A")];
        let right =
            SealedRight { key: "$right/a".into(), units: (0..1).into(), seats, cut, seal: Seal::default() };
        let right = right.sealed(device, key);
        assert!(right.is_true(device, key));
        assert!(!right.is_true(DeviceId(2), key));
        assert!(!right.is_true(device, FingerprintKey([8; 16])));
        for changed in [
            SealedRight { key: "$right/b".into(), ..right.clone() },
            SealedRight { units: (0..2).into(), ..right.clone() },
            SealedRight { seats: vec![SeatPrint::of("1B")], ..right.clone() },
            SealedRight { seats: Vec::new(), ..right.clone() },
            SealedRight { cut: Position { number: 10, ..cut }, ..right.clone() },
        ] {
            assert!(!changed.is_true(device, key), "{changed:?}");
        }
    }
}
