//! Rows, and how an edit merges into one.
//!
//! Replicas converge because of two things that the delivery layer guarantees: each group is merged once,
//! and after its causes. Given those, concurrent edits commute. A write or a removal touches only versions
//! that its author had seen, and the other edits are sums and unions. Merging cannot fail.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::erasure::blanked;
use crate::{Dot, Op, Units, fail_point};

/// The merged value of one key. An absent row and a default one are the same thing.
///
/// Two offline devices can give one key two types, and neither may be refused. So the parts merge side
/// by side, and it is the device library that keeps an app from mixing them knowingly.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Row {
    /// As a register: every write that nothing has replaced, the winner first, but for any that are `hidden`.
    pub versions: Vec<Version>,
    /// As a counter: the sum of all additions. It wraps, since saturating would depend on the order.
    pub count: i64,
    /// As a right: what its holder has done with it.
    pub usage: Option<Box<Usage>>,
    /// The lesser writes, if there are too many to be shown. Servers keep them all.
    pub hidden: Option<Box<Hidden>>,
}

/// The versions of a row that are past [`crate::limits::ROW_BYTES_SHOWN_MAX`] or
/// [`crate::limits::ROW_VERSIONS_SHOWN_MAX`]. There is at least one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// Those that lack only their values. A write or a removal replaces them like any others.
    pub dots: Vec<Dot>,
    /// How many more there are. They are named as edits replace the rest.
    pub unnamed: u64,
    /// The greatest of all their ranks.
    pub rank: Rank,
}

/// The first bytes of a value, by which a server picks the versions to show.
pub type Rank = [u8; 32];

/// The rank of a value as it is stored.
pub fn rank_of(value: &[u8]) -> Rank {
    std::array::from_fn(|index| value.get(index).copied().unwrap_or(0))
}

/// The end of an encoded row. Nearly all rows have neither of its parts, so one byte says that for both.
#[derive(Serialize, Deserialize)]
enum Rest<U, H> {
    Neither,
    Usage(U),
    Hidden(Option<U>, H),
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rest = match (self.usage.as_ref(), &self.hidden) {
            (None, None) => Rest::Neither,
            (Some(usage), None) => Rest::Usage(usage),
            (usage, Some(hidden)) => Rest::Hidden(usage, hidden),
        };
        (&self.versions, self.count, rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (versions, count, rest) = Deserialize::deserialize(deserializer)?;
        let (usage, hidden) = match rest {
            Rest::Neither => (None, None),
            Rest::Usage(usage) => (Some(usage), None),
            Rest::Hidden(usage, hidden) => (usage, Some(hidden)),
        };
        Ok(Self { versions, count, usage, hidden })
    }
}

/// One write to a register.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its name: that of the group that wrote it, [salted](Dot::salted) if that was a device's.
    pub dot: Dot,
    /// What it wrote, as that is [stored](crate::register).
    pub value: Bytes,
}

/// The units of a right that its holder no longer has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Sold.
    pub spent: Units,
    /// Given up unsold.
    pub handed_back: Units,
    /// Used more than once, which only a dishonest or doubly restored device can do. An alarm.
    pub twice: Units,
}

impl Row {
    /// The greatest of the register's concurrent writes, as it is [stored](crate::register).
    pub fn value(&self) -> Option<&Bytes> {
        self.versions.first().map(|version| &version.value)
    }

    /// The version that counts, if only a seam writes the row. It has several only if the seam was forced, and then
    /// the forced epoch's is the latest.
    pub fn decided(&self) -> Option<&Version> {
        self.versions.iter().max_by_key(|version| version.dot.sequence)
    }

    /// The dots that a write or removal must name to replace all that this row shows, with a value or without.
    pub fn dots(&self) -> Vec<Dot> {
        let hidden = self.hidden.iter().flat_map(|hidden| &hidden.dots);
        self.versions.iter().map(|version| &version.dot).chain(hidden).copied().collect()
    }

    /// Whether it has any version, shown or not.
    pub fn is_written(&self) -> bool {
        !self.versions.is_empty() || self.hidden.is_some()
    }

    /// Whether it is a right of which some unit was used more than once.
    pub fn was_used_twice(&self) -> bool {
        self.usage.as_ref().is_some_and(|usage| !usage.twice.is_empty())
    }

    /// How many of its versions are not shown.
    pub fn hidden_count(&self) -> u64 {
        self.hidden.as_ref().map_or(0, |hidden| hidden.unnamed.saturating_add(hidden.dots.len() as u64))
    }

    /// Whether a version that is not shown may beat [`Self::value`]. A value that ends within its rank has no more to compare.
    pub fn may_hide_winner(&self) -> bool {
        self.hidden.as_ref().is_some_and(|hidden| {
            self.value().is_none_or(|value| match value.len() < hidden.rank.len() {
                true => rank_of(value) < hidden.rank,
                false => rank_of(value) <= hidden.rank,
            })
        })
    }

    /// Whether nothing is left of the row.
    pub fn is_empty(&self) -> bool {
        !self.is_written() && self.count == 0 && self.usage.is_none()
    }

    /// Merges one edit of the group whose versions are named `dot`.
    pub fn merge(&mut self, dot: Dot, op: &Op) {
        match op {
            Op::Write { replaces, value } => self.write(dot, replaces, value),
            Op::Remove { replaces } => self.forget(dot, replaces),
            Op::Add(amount) => self.count = self.count.wrapping_add(*amount),
            Op::Spend(units, _) => {
                let usage = self.use_up(units);
                usage.spent = &usage.spent | units;
            }
            Op::HandBack(units) => {
                let usage = self.use_up(units);
                usage.handed_back = &usage.handed_back | units;
            }
            Op::Revise(_) if self.versions.is_empty() => {}
            Op::Revise(value) => self.write(dot, &[], value),
            Op::ConfirmHandBack(units) => {
                let forged = self.not_handed_back(units);
                if !forged.is_empty() {
                    let usage = self.usage.get_or_insert_default();
                    usage.twice = &usage.twice | &forged;
                }
            }
            Op::Erase(version, bytes) => {
                if let Some(Version { value, .. }) = self.versions.iter().find(|it| it.dot == *version) {
                    self.write(*version, &[], &blanked(value, bytes));
                }
            }
            Op::Retire => {
                self.versions.clear();
                let usage = self.usage.take().filter(|_| !fail_point!("retirement-clears-alarm"));
                let twice = usage.map(|usage| usage.twice).filter(|twice| !twice.is_empty());
                self.usage = twice.map(|twice| Box::new(Usage { twice, ..Usage::default() }));
            }
        }
    }

    /// Those of these units that a right does not show as handed back. None once the right is retired.
    pub fn not_handed_back(&self, units: &Units) -> Units {
        match &self.usage {
            _ if self.versions.is_empty() => Units::default(),
            Some(usage) => units - &usage.handed_back,
            None => units.clone(),
        }
    }

    fn write(&mut self, dot: Dot, replaces: &[Dot], value: &Bytes) {
        self.forget(dot, replaces);
        let index = self.versions.partition_point(|other| (&other.value, other.dot) > (value, dot));
        // Nearly every row has one version for good, and a vector would make room for four.
        self.versions.reserve_exact(usize::from(self.versions.is_empty()));
        self.versions.insert(index, Version { dot, value: value.clone() });
    }

    /// A writer has always seen its own earlier writes, even to a key that it doesn't watch.
    fn forget(&mut self, by: Dot, seen: &[Dot]) {
        /// With more versions than this, searching the list for each would be slow.
        const FEW: usize = 16;

        let is_crowded = self.versions.len() > FEW || self.hidden.is_some();
        let sorted = is_crowded.then(|| BTreeSet::from_iter(seen));
        let is_seen = |dot: &Dot| sorted.as_ref().map_or_else(|| seen.contains(dot), |it| it.contains(dot));
        let stays = |dot: &Dot| dot.writer != by.writer && !is_seen(dot);
        self.versions.retain(|version| stays(&version.dot));
        self.hidden.take_if(|hidden| {
            hidden.dots.retain(stays);
            hidden.dots.is_empty() && hidden.unnamed == 0
        });
    }

    fn use_up(&mut self, units: &Units) -> &mut Usage {
        let usage = self.usage.get_or_insert_default();
        let again = &usage.used() & units;
        if !again.is_empty() {
            usage.twice = &usage.twice | &again;
        }
        usage
    }
}

impl Usage {
    /// Every unit that there can be. A right that is *written off* has had them all spent, and all handed back.
    pub fn all_units() -> Units {
        (0..u64::MAX).into()
    }

    /// Whether its uses were too scattered to be kept. It then says nothing of which units were sold.
    pub fn is_written_off(&self) -> bool {
        self.twice.len() == u64::MAX
    }

    /// Spent or handed back.
    pub fn used(&self) -> Units {
        &self.spent | &self.handed_back
    }

    /// How many runs of consecutive units it holds. The merge of any use goes through them all.
    pub fn runs(&self) -> usize {
        [&self.spent, &self.handed_back, &self.twice].iter().map(|units| units.ranges().len()).sum()
    }
}
