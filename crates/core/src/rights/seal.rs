//! Seals, by which a right proves itself to a cluster that has lost it.
//!
//! A restore or a lost cut takes rights away that tills have sold from. Those sales must be booked, and a sale on a right
//! that a thief has made up must not. So a server signs the rights that it sends. The device keeps that seal for as long as it
//! keeps any use of the right, and shows it with the groups that it offers after such a loss.
//!
//! One signature covers all the rights of a message, as the root of a Merkle tree, so that stocking up costs no more than a claim.
//!
//! A server signs with a *sealing key*, which it draws as it starts, and keeps only in memory. Whoever steals the server's key
//! file can draw more. So once the server is [shut out](crate::Distrust), only the sealing keys that the cluster had heard of
//! by then [prove anything](SealedRight::is_proof_in).
//!
//! A seal names the cut that delivered its right. Without that, a thief could claim and hand back units for days, and then
//! call all those true grants lost.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Grant, Right, SeatPrint};
use crate::protocol::KeyedRow;
use crate::{
    Bytes, DeviceId, Distrust, Dot, Edit, Group, Identity, Issuer, KeyPrint, Op, Position, Row, Scope,
    Topology, Units, WriterId, codec,
};

/// The key of the edits that carry seals, after a group's own. A server takes them off, and they are never merged.
const SHOWN_KEY: &str = "$seal";
/// How many seals a connection remembers, so that a large right's need not come with each of its sales.
const REMEMBERED_MAX: usize = 32;

/// A node of the tree over one message's rights.
pub type TreeHash = [u8; 24];

/// One server's word for some [`SealedRight`]s.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The server's key.
    pub issuer: Issuer,
    /// The authority's word for that key, and that key's word for the sealing key. A server sends it with a connection's first
    /// seal, and leaves it empty in the rest.
    pub commission: Bytes,
    /// What the sealing key has signed.
    pub root: SealedRoot,
}

/// The root of a tree of rights. Protocol code holds no key: whoever ends a device's connection signs each seal that goes
/// out, and drops each false one that comes in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealedRoot {
    /// The root itself, on its way to be signed.
    Unsigned(TreeHash),
    /// Its signature. The rights give the root.
    Signed([[u8; 32]; 2]),
}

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
    /// The siblings on the way from the hash of those four, and of the holder's device, up to the root that was signed.
    pub path: Vec<TreeHash>,
    /// None until the device has put the two together.
    pub seal: Option<Seal>,
}

/// The seals that were last shown on one connection. Both ends keep this list, and the server's has all of the device's.
#[derive(Debug)]
pub struct ShownSeals<T>(VecDeque<(String, T)>);

impl SealedRight {
    /// The key, in a device's home, of a count that is above zero once it has sold on a link that has seals.
    pub fn first_use_key(device: DeviceId) -> String {
        format!("$sealed/{device}")
    }

    /// The group with which a server raises that count.
    pub fn note_of_first_use(identity: &Identity) -> Group {
        let Identity { device, home, .. } = *identity;
        let dot =
            Dot { writer: WriterId::of_seam(home).derive("has seals", &codec::encode(&device)), sequence: 1 };
        let edits = vec![Edit { scope: home, key: Self::first_use_key(device), op: Op::Add(1) }];
        Group { dot, home, edits }
    }

    /// The right in a row, if it is this device's, as of a cut that has the row. Its seal has yet to be set.
    pub fn of_row(key: &str, row: &Row, device: DeviceId, cut: Position) -> Option<Self> {
        let right: Right = codec::decode(row.value()?).ok()?;
        let seats = right.seats.iter().map(|(label, _)| SeatPrint::of(label)).collect();
        let is_its_own = right.device == device && !right.units.is_empty();
        is_its_own.then(|| Self {
            key: key.into(),
            units: right.units,
            seats,
            cut,
            path: Vec::new(),
            seal: None,
        })
    }

    /// The same for each of the device's unused rights among the rows of a cut or a stage. One seal covers those, in this order.
    pub fn among<'a>(rows: impl Iterator<Item = &'a KeyedRow>, device: DeviceId, cut: Position) -> Vec<Self> {
        let unused = rows.filter(|keyed| keyed.0.starts_with(super::RIGHT_PREFIX) && keyed.1.usage.is_none());
        unused.filter_map(|keyed| Self::of_row(&keyed.0, &keyed.1, device, cut)).collect()
    }

    /// The root of a message's rights, unless there are none.
    pub fn root_of(rights: &[Self], device: DeviceId) -> Option<TreeHash> {
        Self::levels(rights, device).last()?.pop()
    }

    /// Gives each of a message's rights its path to that root.
    pub fn add_paths(rights: &mut [Self], device: DeviceId) {
        for (height, level) in Self::levels(rights, device).enumerate() {
            for (index, right) in rights.iter_mut().enumerate() {
                right.path.extend(level.get((index >> height) ^ 1));
            }
        }
    }

    /// The tree's levels, from its leaves up.
    fn levels(rights: &[Self], device: DeviceId) -> impl Iterator<Item = Vec<TreeHash>> + use<> {
        let leaves = Vec::from_iter(rights.iter().map(|right| right.leaf(device)));
        std::iter::successors(Some(leaves), |level| {
            let parents = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(parent));
            (level.len() > 1).then(|| parents.collect())
        })
    }

    /// The root that its seal must have signed, if it is this device's.
    pub fn root(&self, device: DeviceId) -> TreeHash {
        self.path.iter().copied().fold(self.leaf(device), parent)
    }

    fn leaf(&self, device: DeviceId) -> TreeHash {
        tree_hash(&("right", device, &self.key, &self.units, &self.seats, self.cut))
    }

    /// Whether it has a seal, of a server that is not shut out.
    pub fn is_believed(&self, distrust: &Distrust) -> bool {
        self.seal.as_ref().is_some_and(|seal| !distrust.covers(seal.issuer))
    }

    /// Whether a cluster takes the seal, if its signatures are true, as proof of the right.
    ///
    /// A sealing key on the roll counts only after a restore. Whoever had the running server may have that key, and could
    /// otherwise name a lost cut at any time. Such a thief could as well have written a right, and had a member seal it.
    pub fn is_proof_in(&self, Topology { distrust, incarnation, .. }: &Topology) -> bool {
        let Some(Seal { issuer, commission, .. }) = &self.seal else { return false };
        let is_from_before =
            |grant: Grant| grant.incarnation == issuer.incarnation && grant.is_from_before(*incarnation);
        self.is_believed(distrust)
            || (distrust.roll.contains_key(&KeyPrint::of_sealing_key(commission))
                && Grant::of_right_key(&self.key).is_some_and(is_from_before))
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

    /// Whether an uploaded group comes with any seal.
    pub fn is_any_in(edits: &[Edit]) -> bool {
        edits.last().is_some_and(|edit| edit.key == SHOWN_KEY)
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

/// The children are sorted, so a path need not say on which side each sibling is.
fn parent(child: TreeHash, sibling: TreeHash) -> TreeHash {
    tree_hash(&("node", child.min(sibling), child.max(sibling)))
}

fn tree_hash(node: &impl Serialize) -> TreeHash {
    let digest = Sha256::digest(codec::encode(node));
    std::array::from_fn(|index| digest[index])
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

    /// Forgets those that no longer count.
    pub fn retain(&mut self, counts: impl Fn(&T) -> bool) {
        self.0.retain(|(_, seal)| counts(seal));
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

    const DEVICE: DeviceId = DeviceId(1);

    fn right(number: usize) -> SealedRight {
        let cut = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 9 };
        let (key, seats) = (format!("$right/{number}"), vec![SeatPrint::of("1A")]);
        SealedRight { key, units: (0..1).into(), seats, cut, path: Vec::new(), seal: None }
    }

    #[test]
    fn every_right_of_a_message_leads_to_its_root() {
        for count in 0..20 {
            let mut rights = Vec::from_iter((0..count).map(right));
            SealedRight::add_paths(&mut rights, DEVICE);
            let root = SealedRight::root_of(&rights, DEVICE);
            assert_eq!(root.is_some(), count > 0);
            assert!(rights.iter().all(|right| Some(right.root(DEVICE)) == root), "{count} rights");
        }
    }

    #[test]
    fn nothing_but_what_was_sealed_leads_to_the_root() {
        let mut rights = [0, 1, 2].map(right);
        SealedRight::add_paths(&mut rights, DEVICE);
        let root = SealedRight::root_of(&rights, DEVICE).unwrap();
        let [right @ SealedRight { cut, .. }, ..] = rights;
        assert_ne!(right.root(DeviceId(2)), root);
        for changed in [
            SealedRight { key: "$right/b".into(), ..right.clone() },
            SealedRight { units: (0..2).into(), ..right.clone() },
            SealedRight { seats: vec![SeatPrint::of("1B")], ..right.clone() },
            SealedRight { seats: Vec::new(), ..right.clone() },
            SealedRight { cut: Position { number: 10, ..cut }, ..right.clone() },
        ] {
            assert_ne!(changed.root(DEVICE), root, "{changed:?}");
        }
    }
}
