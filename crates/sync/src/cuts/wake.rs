//! The rows that the last few seconds' cuts changed, whether or not anyone watched them here.
//!
//! When a server fails, a thousand devices come to its neighbours at once, each a second or two behind, and most with
//! shapes that nobody watched there. Without this each shape would be scanned from end to end, for a handful of rows.
//!
//! That is rare, so the rows stay as the merge encoded them. A cut is sorted, and a row decoded, when first asked for.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Shape, fail_point, key};
use seamline_store::{EncodedRows, Stamp};

/// What a row is taken to weigh besides its bytes, once it is decoded.
const ROW_OVERHEAD_BYTES: usize = 128;
/// A device that is further behind than this was away, and has not just failed over.
const CUTS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Wake {
    /// Consecutive cuts, oldest first.
    cuts: VecDeque<Cut>,
    bytes: usize,
}

struct Cut {
    stamp: Stamp,
    rows: EncodedRows,
    /// The rows' indexes in order of scope and key. Shapes that overlap share a decoded row.
    sorted: OnceCell<Vec<(usize, OnceCell<KeyedRow>)>>,
}

impl Wake {
    pub fn push(&mut self, stamp: Stamp, rows: EncodedRows, bytes_max: usize) {
        self.bytes += weigh(&rows);
        self.cuts.push_back(Cut { stamp, rows, sorted: OnceCell::new() });
        while self.bytes > bytes_max || self.cuts.len() > CUTS_MAX {
            self.bytes -= self.cuts.pop_front().map_or(0, |cut| weigh(&cut.rows));
        }
    }

    /// Every change to a shape after the cut `since`, the newest cut first. None if some are no longer here.
    pub fn changes<'a>(
        &'a self,
        shape: &'a Shape,
        since: Stamp,
    ) -> Option<impl Iterator<Item = (Stamp, &'a KeyedRow)>> {
        let later = self.cuts.iter().rev().take_while(move |cut| cut.stamp > since);
        let next = since.0 + if fail_point!("resume-past-dropped-changes") { 2 } else { 1 };
        let changes = later.flat_map(|cut| cut.rows_in(shape).map(|row| (cut.stamp, row)));
        (self.cuts.front()?.stamp.0 <= next).then_some(changes)
    }
}

impl Cut {
    fn rows_in<'a>(&'a self, shape: &'a Shape) -> impl Iterator<Item = &'a KeyedRow> {
        let (rows, prefix) = (&self.rows, shape.prefix.as_str());
        let sorted = self.sorted.get_or_init(|| {
            let mut sorted: Vec<_> = (0..rows.count()).map(|index| (index, OnceCell::new())).collect();
            sorted.sort_unstable_by_key(|&(index, _)| rows.place(index));
            sorted
        });
        let first = sorted.partition_point(|&(index, _)| rows.place(index) < (shape.scope, prefix));
        let under = sorted[first..].iter().take_while(move |&&(index, _)| {
            let (scope, key) = rows.place(index);
            scope == shape.scope && key.starts_with(prefix)
        });
        let decoded = under.map(|(index, row)| row.get_or_init(|| Arc::new(rows.decode(*index))));
        decoded.filter(|row| key::has_prefix(&row.0, &shape.prefix))
    }
}

fn weigh(rows: &EncodedRows) -> usize {
    rows.bytes() + rows.count() * ROW_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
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
                "photo",
                &codec::encode(&Row { versions: vec![version], ..Row::default() }),
            );
            wake.push(Stamp(sequence), rows, 1 << 20);
        }
        assert_eq!(wake.changes(&shape, Stamp(90)).map(Iterator::count), Some(10));
        assert!(wake.changes(&shape, Stamp(89)).is_none());
    }
}
