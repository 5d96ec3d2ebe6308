//! A running summary of a scope, by which its hosts would notice if they diverged.

use seamline_core::{Dot, Fingerprint, Group, Scope, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::fingerprints::{self, Forgotten};
use super::layout::{self, Drawer};
use super::merge::Marks;
use super::{State, late};
use crate::disk::Result;

/// Sums of hashes, so that a change costs one subtraction and one addition, in any order.
///
/// A scope's marks say exactly which groups it has merged. So two hosts with equal `marks` must be equal in all that is
/// [shared](Self::shared).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub marks: Sum,
    pub rows: Sum,
    /// The sum of its groups' [fingerprints](super::fingerprints). A device can make other sums collide, since their hash
    /// is quick and public. These have a secret key, and a [chain](super::forgeries) among them. Those that are forgotten still count.
    groups: [u8; 16],
    /// The sum over each [`Drawer`], by which a copy or a scrub notices damage there.
    drawers: [Sum; Drawer::ALL.len()],
    /// As in [`Forgotten`].
    pub(super) turn: u64,
}

/// The sum over some keys and their values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    hash: u64,
    pub bytes: u64,
}

impl Sum {
    fn of(key: &[u8], value: &[u8]) -> Self {
        Self { hash: xxh3_64_with_seed(value, xxh3_64(key)), bytes: (key.len() + value.len()) as u64 }
    }

    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.add_sum(Self::of(key, value));
    }

    pub fn subtract(&mut self, key: &[u8], value: &[u8]) {
        self.subtract_sum(Self::of(key, value));
    }

    pub fn add_sum(&mut self, other: Self) {
        self.hash = self.hash.wrapping_add(other.hash);
        self.bytes = self.bytes.wrapping_add(other.bytes);
    }

    pub fn subtract_sum(&mut self, other: Self) {
        self.hash = self.hash.wrapping_sub(other.hash);
        self.bytes = self.bytes.wrapping_sub(other.bytes);
    }
}

/// Adds a fingerprint, or a sum of them, to a sum.
pub(super) fn add_fingerprint(sum: &mut [u8; 16], fingerprint: &[u8]) {
    let fingerprint = fingerprint.try_into().map_or(0, u128::from_le_bytes);
    *sum = u128::from_le_bytes(*sum).wrapping_add(fingerprint).to_le_bytes();
}

impl Digest {
    /// Counts an entry of the store, of any kind.
    pub(super) fn add(&mut self, scope: Scope, stored: &[u8], value: &[u8]) {
        let Some(drawer) = Drawer::of(scope, stored) else {
            let sum = if layout::is_mark(scope, stored) { &mut self.marks } else { &mut self.rows };
            return sum.add(stored, value);
        };
        self.drawer_mut(drawer).add(stored, value);
        match drawer {
            Drawer::Even | Drawer::Odd | Drawer::Late => add_fingerprint(&mut self.groups, value),
            Drawer::Notes | Drawer::Doomed => {}
            Drawer::Forgotten => {
                // One that is malformed does not add up.
                let Forgotten { sum, turn } = codec::decode(value).unwrap_or_default();
                add_fingerprint(&mut self.groups, &sum);
                self.turn = turn;
            }
        }
    }

    /// Counts some other entries of the same scope.
    #[cfg(feature = "rocksdb")]
    pub(crate) fn add_part(&mut self, part: &Self) {
        self.gain(part);
        self.rows.add_sum(part.rows);
        self.drawers.iter_mut().zip(part.drawers).for_each(|(sum, more)| sum.add_sum(more));
        self.turn = self.turn.max(part.turn);
    }

    /// Undoes [`Self::add`] for an entry of [`Drawer::Late`].
    pub(super) fn subtract_late(&mut self, stored: &[u8], value: Fingerprint) {
        self.drawer_mut(Drawer::Late).subtract(stored, &value);
        add_fingerprint(&mut self.groups, &u128::from_le_bytes(value).wrapping_neg().to_le_bytes());
    }

    pub(super) fn drawer(&self, drawer: Drawer) -> Sum {
        self.drawers[drawer as usize]
    }

    pub(super) fn drawer_mut(&mut self, drawer: Drawer) -> &mut Sum {
        &mut self.drawers[drawer as usize]
    }

    pub(super) fn has_doomed_versions(&self) -> bool {
        self.drawer(Drawer::Doomed).bytes > 0
    }

    /// The part that hosts compare. It does not depend on what each has forgotten. While this one has yet to delete
    /// [doomed](super::doomed) versions, its marks match only those of a host with the very same rows.
    pub fn shared(&self) -> Self {
        let mut marks = self.marks;
        if self.has_doomed_versions() {
            marks.add_sum(self.rows);
        }
        Self { marks, rows: self.rows, groups: self.groups, ..Self::default() }
    }

    /// Adds one of [`State::gains`].
    pub fn gain(&mut self, gain: &Self) {
        self.marks.add_sum(gain.marks);
        add_fingerprint(&mut self.groups, &gain.groups);
    }

    pub fn has_same_groups(&self, other: &Self) -> bool {
        self.groups == other.groups
    }

    /// The size of the scope's live data, before compression.
    pub fn bytes(&self) -> u64 {
        self.drawers.iter().chain([&self.marks, &self.rows]).fold(0, |all, sum| all.wrapping_add(sum.bytes))
    }
}

impl State {
    /// What each run of some groups that are about to be merged will add to a scope's marks, and to its sum of groups.
    /// Late groups are left out, so marks that are worked out across one do not add up.
    pub fn gains(
        &self,
        scope: Scope,
        groups: &[Group],
        ends: impl Iterator<Item = usize>,
    ) -> Result<Vec<Digest>> {
        let (mut gains, mut marks, mut start) = (Vec::new(), Marks::default(), 0);
        for end in ends {
            let mut gain = Digest::default();
            for group in
                groups[start..end].iter().filter(|it| it.scopes().contains(&scope) && !late::is_late(it))
            {
                let Dot { writer, sequence } = group.dot;
                let (key, old) = (layout::mark(scope, writer), self.coming_mark(scope, writer, &marks)?);
                if sequence <= old {
                    continue;
                }
                marks.insert((scope, writer), (old, sequence));
                if old > 0 {
                    gain.marks.subtract(&key, &codec::encode(&old));
                }
                gain.marks.add(&key, &codec::encode(&sequence));
                if !self.came_late(scope, group.dot, &marks)? {
                    add_fingerprint(&mut gain.groups, &fingerprints::of(group, self.fingerprint_key));
                }
            }
            gains.push(gain);
            start = end;
        }
        Ok(gains)
    }
}
