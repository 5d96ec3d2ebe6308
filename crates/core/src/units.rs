//! Sets of an item's numbered units.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{BitAnd, BitOr, BitXor, Range, Sub};

use range_collections::RangeSet2;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// A set of unit numbers, held as ranges: "units 0 to 59,999" is as small as "unit 7".
///
/// The ranges lie in one array. Most sets are a single range, which takes no allocation, and a recalled
/// best-seller's are thousands.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Units {
    count: u64,
    set: RangeSet2<u64>,
}

impl Units {
    fn new(set: RangeSet2<u64>) -> Self {
        let count = set.boundaries().as_chunks().0.iter().fold(0u64, |count, [first, end]| {
            // The runs are apart, so this cannot wrap, and without the check it is done several runs at a time.
            count.wrapping_add(end.wrapping_sub(*first))
        });
        Self { set, count }
    }

    /// How many units there are.
    pub fn len(&self) -> u64 {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether `unit` is one of them.
    pub fn contains(&self, unit: u64) -> bool {
        self.set.contains(&unit)
    }

    /// Whether all of these are in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.set.is_subset(&other.set)
    }

    /// The unbroken runs, in order.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> + '_ {
        self.set.boundaries().chunks_exact(2).map(|ends| ends[0]..ends[1])
    }

    /// The same, each as its first unit and the one after its last.
    pub(crate) fn runs(&self) -> &[[u64; 2]] {
        self.set.boundaries().as_chunks().0
    }

    /// The same, each as its distance from the one before and its length.
    fn steps(&self) -> impl ExactSizeIterator<Item = (u64, u64)> + '_ {
        let mut end = 0;
        self.ranges().map(move |run| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start))
    }

    /// How many bytes its runs take in a loan.
    pub fn dense_bytes(&self) -> usize {
        self.steps().map(|step| crate::codec::encoded_len(&step)).sum()
    }

    /// Those that `earlier` lacks. It is `self - earlier`, but many times quicker when both are large and nearly the same.
    pub fn gained_since(&self, earlier: &Self) -> Self {
        if self == earlier {
            return Self::default();
        }
        let mut earlier_runs = earlier.runs().iter().peekable();
        let new_runs = self.runs().iter().filter(|run| {
            while earlier_runs.next_if(|[first, _]| *first < run[0]).is_some() {}
            earlier_runs.peek() != Some(run)
        });
        &new_runs.map(|&[first, end]| first..end).collect::<Self>() - earlier
    }

    /// Every unit, in order.
    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.ranges().flatten()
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
        Self::new(range.into())
    }
}

impl FromIterator<Range<u64>> for Units {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: SmallVec<[_; 1]> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut boundaries = SmallVec::with_capacity(2 * ranges.len());
        for range in ranges {
            match boundaries.last_mut() {
                Some(end) if range.start <= *end => *end = range.end.max(*end),
                _ => boundaries.extend([range.start, range.end]),
            }
        }
        Self::new(RangeSet2::new(boundaries).expect("the ranges are in order and apart"))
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
        Units::new(self.set.union(&other.set))
    }
}

impl BitAnd for &Units {
    type Output = Units;

    fn bitand(self, other: Self) -> Units {
        Units::new(self.set.intersection(&other.set))
    }
}

impl BitXor for &Units {
    type Output = Units;

    fn bitxor(self, other: Self) -> Units {
        Units::new(self.set.symmetric_difference(&other.set))
    }
}

impl Sub for &Units {
    type Output = Units;

    fn sub(self, other: Self) -> Units {
        Units::new(self.set.difference(&other.set))
    }
}

impl Hash for Units {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.set.boundaries().hash(hasher);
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
        serializer.collect_seq(self.ranges().map(|range| (range.start, range.end - range.start)))
    }
}

impl<'de> Deserialize<'de> for Units {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RunsVisitor)
    }
}

/// For a field that may be in very many runs. Each is encoded as its distance from the last and its length, so a set
/// takes no more bytes than it spans units, wherever those lie.
pub(crate) mod dense {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use super::Units;

    pub fn serialize<S: Serializer>(units: &Units, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(units.steps())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Units, D::Error> {
        let mut end = 0u64;
        let run = |(gap, count)| {
            let first = end.checked_add(gap)?;
            end = first.checked_add(count)?;
            Some(first..end)
        };
        let runs: Option<Units> =
            Vec::<(u64, u64)>::deserialize(deserializer)?.into_iter().map(run).collect();
        runs.ok_or_else(|| de::Error::custom("unit out of range"))
    }
}

/// Decodes the usual one or two runs without allocating.
struct RunsVisitor;

impl<'de> de::Visitor<'de> for RunsVisitor {
    type Value = Units;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("runs of units")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut runs: A) -> Result<Units, A::Error> {
        let mut ranges = SmallVec::<[_; 4]>::new();
        while let Some((first, count)) = runs.next_element::<(u64, u64)>()? {
            ranges
                .push(first..first.checked_add(count).ok_or_else(|| de::Error::custom("unit out of range"))?);
        }
        Ok(match &ranges[..] {
            [] => Units::default(),
            [range] => range.clone().into(),
            _ => ranges.into_iter().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn any_ranges() -> impl Strategy<Value = Vec<Range<u64>>> {
        prop::collection::vec((0..40u64, 0..6u64).prop_map(|(first, count)| first..first + count), 0..8)
    }

    proptest! {
        #[test]
        fn they_act_like_a_set_of_numbers(ranges in [any_ranges(), any_ranges()]) {
            let [one, other] = ranges.clone().map(Units::from_iter);
            let [left, right] = ranges.map(|ranges| ranges.into_iter().flatten().collect::<BTreeSet<_>>());
            let results =
                [(&one | &other, &left | &right), (&one & &other, &left & &right), (&one - &other, &left - &right)];
            for (units, model) in results {
                assert!(units.iter().eq(model.iter().copied()) && units.len() == model.len() as u64);
                assert!((0..50).all(|unit| units.contains(unit) == model.contains(&unit)));
                assert_eq!(units, model.into_iter().collect());
            }
            assert_eq!(&one ^ &other, &(&one - &other) | &(&other - &one));
            assert_eq!(one.gained_since(&other), &one - &other);
            assert_eq!(one.is_subset(&other), left.is_subset(&right));
        }
    }
}
