//! The rows that the last few seconds' cuts changed, whether or not anyone watched them here.
//!
//! When a server fails, a thousand devices come to its neighbours at once, each a second or two behind, and most with
//! shapes that nobody watched there. Without this each shape would be scanned from end to end, for a handful of rows.
//!
//! That is rare, so the rows stay as the merge encoded them. A cut enters an index, and a row is decoded, when first asked for.
//! All cuts share the index. So a device that has waited longer costs no more, or a crowd would fall ever further behind.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Scope, Shape, fail_point, key};
use seamline_store::{EncodedRows, Stamp};

use super::watches::RECENT_STAMPS;

/// What a row is taken to weigh besides its bytes, once it is decoded.
const ROW_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Wake {
    /// Consecutive cuts, oldest first.
    cuts: VecDeque<Cut>,
    bytes: usize,
    /// Each row's last change, of those in the cuts that are indexed. Some of those cuts may have gone since.
    index: BTreeMap<Scope, BTreeMap<Box<str>, Change>>,
    /// The latest cut when the index was begun. The index goes with that cut, so it never has more than two wakes' rows.
    index_began: Option<Stamp>,
}

struct Cut {
    stamp: Stamp,
    rows: EncodedRows,
    is_indexed: bool,
}

struct Change {
    stamp: Stamp,
    /// Among its cut's rows.
    place: usize,
    /// Shapes that overlap share it.
    decoded: Option<KeyedRow>,
}

/// The rows of a shape that have changed, each in its latest version, the newest cut first.
pub(super) struct Found {
    pub rows: Vec<(Stamp, KeyedRow)>,
    /// How many rows were gone through for them.
    pub visited: usize,
}

impl Wake {
    pub fn push(&mut self, stamp: Stamp, rows: EncodedRows, bytes_max: usize) {
        self.bytes += weigh(&rows);
        self.cuts.push_back(Cut { stamp, rows, is_indexed: false });
        while self.bytes > bytes_max || self.cuts.len() as u64 > RECENT_STAMPS {
            let oldest = self.cuts.pop_front().expect("only cuts have weight");
            self.bytes -= weigh(&oldest.rows);
            if self.index_began.take_if(|began| *began <= oldest.stamp).is_some() {
                self.index.clear();
                self.cuts.iter_mut().for_each(|cut| cut.is_indexed = false);
            }
        }
    }

    /// What has changed in a shape after the cut `since`. None if some of that is no longer here.
    pub fn changes(&mut self, shape: &Shape, since: Stamp) -> Option<Found> {
        let next = since.0 + if fail_point!("resume-past-dropped-changes") { 2 } else { 1 };
        self.cuts.front().filter(|oldest| oldest.stamp.0 <= next)?;
        self.index_after(since);
        let prefix = shape.prefix.as_str();
        let from_prefix =
            self.index.entry(shape.scope).or_default().range_mut::<str, _>((Included(prefix), Unbounded));
        let mut found = Found { rows: Vec::new(), visited: 0 };
        for (key, change) in from_prefix.take_while(|(key, _)| key.starts_with(prefix)) {
            found.visited += 1;
            if change.stamp > since
                && key::has_prefix(key, prefix)
                && let Ok(cut) = self.cuts.binary_search_by_key(&change.stamp, |cut| cut.stamp)
            {
                let decode = || Arc::new(self.cuts[cut].rows.decode(change.place));
                found.rows.push((change.stamp, change.decoded.get_or_insert_with(decode).clone()));
            }
        }
        found.rows.sort_by_key(|&(stamp, _)| Reverse(stamp));
        Some(found)
    }

    fn index_after(&mut self, since: Stamp) {
        let later = self.cuts.iter_mut().rev().take_while(|cut| cut.stamp > since);
        for Cut { stamp, rows, is_indexed } in later.filter(|cut| !cut.is_indexed) {
            *is_indexed = true;
            self.index_began.get_or_insert(*stamp);
            for place in 0..rows.count() {
                let (scope, key) = rows.place(place);
                let change = || Change { stamp: *stamp, place, decoded: None };
                let known = self.index.entry(scope).or_default().entry(key.into()).or_insert_with(change);
                if known.stamp < *stamp {
                    *known = change();
                }
            }
        }
    }
}

fn weigh(rows: &EncodedRows) -> usize {
    rows.bytes() + rows.count() * ROW_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;
    use seamline_core::{Dot, Row, Version, WriterId, codec};

    use super::*;

    #[test]
    fn large_rows_count_for_what_they_weigh() {
        let (shape, mut wake) = (Shape::new("site".parse().unwrap(), ""), Wake::default());
        for sequence in 1..=100 {
            let version =
                Version { dot: Dot { writer: WriterId([1; 10]), sequence }, value: vec![0; 100_000].into() };
            let mut rows = EncodedRows::default();
            rows.push(
                shape.scope,
                &format!("photo{sequence}"),
                &codec::encode(&Row { versions: vec![version], ..Row::default() }),
            );
            wake.push(Stamp(sequence), rows, 1 << 20);
        }
        assert_eq!(wake.changes(&shape, Stamp(90)).map(|found| found.rows.len()), Some(10));
        assert!(wake.changes(&shape, Stamp(89)).is_none());
    }

    proptest! {
        /// Each step changes some keys, and then asks for one stall's changes of the last so many cuts.
        #[test]
        fn a_shape_gets_the_latest_version_of_all_that_changed_whatever_was_asked_before(
            steps in vec((btree_set((0..3u8, 0..4u8), 0..5), 0..3u8, 0..12u64), 1..80),
        ) {
            const BYTES_MAX: usize = 20 * ROW_OVERHEAD_BYTES;
            let scope = "site".parse().unwrap();
            let (mut wake, mut last_changed) = (Wake::default(), BTreeMap::new());
            for ((keys, stall, back), now) in steps.into_iter().zip(1u64..) {
                let mut rows = EncodedRows::default();
                for key in keys.into_iter().map(|(stall, order)| format!("{stall}/{order}")) {
                    rows.push(scope, &key, &codec::encode(&Row { count: now as i64, ..Row::default() }));
                    last_changed.insert(key, now);
                }
                wake.push(Stamp(now), rows, BYTES_MAX);
                let (shape, since) = (Shape::new(scope, format!("{stall}/")), now.saturating_sub(back));
                let Some(found) = wake.changes(&shape, Stamp(since)) else {
                    prop_assert!(wake.cuts[0].stamp.0 > since + 1);
                    continue;
                };
                let due = last_changed.iter().filter(|(key, at)| key.starts_with(&shape.prefix) && **at > since);
                let mut due = Vec::from_iter(due.map(|(key, &at)| (at, key.clone(), at as i64)));
                due.sort_by_key(|&(at, ..)| Reverse(at));
                let rows = found.rows.iter().map(|(stamp, row)| (stamp.0, row.0.clone(), row.1.count));
                prop_assert_eq!(Vec::from_iter(rows), due);
            }
        }
    }

    #[test]
    fn the_index_does_not_grow_while_devices_keep_asking() {
        let (shape, mut wake) = (Shape::new("site".parse().unwrap(), ""), Wake::default());
        for now in 1..=1000 {
            let mut rows = EncodedRows::default();
            rows.push(shape.scope, &now.to_string(), &codec::encode(&Row::default()));
            wake.push(Stamp(now), rows, 20 * ROW_OVERHEAD_BYTES);
            assert!(wake.changes(&shape, Stamp(now - 1)).unwrap().visited <= 40);
        }
    }
}
