//! Sets of an item's numbered units.

use std::fmt;
use std::ops::{BitAnd, BitOr, Range, Sub};

use range_set_blaze::RangeSetBlaze;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A set of unit numbers, held as ranges: "units 0 to 59,999" is as small as "unit 7".
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Units(RangeSetBlaze<u64>);

impl Units {
    /// How many units there are.
    pub fn len(&self) -> u64 {
        u64::try_from(self.0.len()).unwrap_or(u64::MAX)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `unit` is one of them.
    pub fn contains(&self, unit: u64) -> bool {
        self.0.contains(unit)
    }

    /// Whether all of these are in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.is_subset(&other.0)
    }

    /// The unbroken runs, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0.ranges().map(|range| *range.start()..*range.end() + 1)
    }

    /// Every unit, in order.
    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter()
    }

    /// The lowest `count` of them, or all if there are fewer.
    pub fn lowest(&self, mut count: u64) -> Self {
        let ranges = self.ranges().map_while(|range| {
            let length = count.min(range.end - range.start);
            count -= length;
            (length > 0).then_some(range.start..range.start + length)
        });
        ranges.collect()
    }
}

impl From<Range<u64>> for Units {
    fn from(range: Range<u64>) -> Self {
        [range].into_iter().collect()
    }
}

impl FromIterator<Range<u64>> for Units {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut set = RangeSetBlaze::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            set.ranges_insert(range.start..=range.end - 1);
        }
        Self(set)
    }
}

impl FromIterator<u64> for Units {
    fn from_iter<I: IntoIterator<Item = u64>>(units: I) -> Self {
        units.into_iter().map(|unit| unit..unit.saturating_add(1)).collect()
    }
}

impl BitOr for &Units {
    type Output = Units;

    fn bitor(self, other: Self) -> Units {
        Units(&self.0 | &other.0)
    }
}

impl BitAnd for &Units {
    type Output = Units;

    fn bitand(self, other: Self) -> Units {
        Units(&self.0 & &other.0)
    }
}

impl Sub for &Units {
    type Output = Units;

    fn sub(self, other: Self) -> Units {
        Units(&self.0 - &other.0)
    }
}

impl fmt::Debug for Units {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.ranges()).finish()
    }
}

/// Encoded as `(first, count)` pairs.
impl Serialize for Units {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let pairs: Vec<_> = self.ranges().map(|range| (range.start, range.end - range.start)).collect();
        pairs.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Units {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let range = |(first, count): (u64, u64)| {
            first
                .checked_add(count)
                .map(|end| first..end)
                .ok_or_else(|| de::Error::custom("unit out of range"))
        };
        Vec::deserialize(deserializer)?.into_iter().map(range).collect()
    }
}
