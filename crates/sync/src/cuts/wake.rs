//! The rows that the last few seconds' cuts changed, whether or not anyone watched them here.
//!
//! When a server fails, a thousand devices come to its neighbours at once, each a second or two behind, and most with
//! shapes that nobody watched there. Without this each shape would be scanned from end to end, for a handful of rows.

use std::collections::VecDeque;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Row, Scope, Shape, fail_point, key};
use seamline_store::Stamp;

/// The least that a row is taken to weigh.
const ROW_BYTES_MIN: usize = 256;
/// A device that is further behind than this was away, and has not just failed over.
const CUTS_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Wake {
    /// Consecutive cuts, oldest first, each with its rows in order of scope and key.
    cuts: VecDeque<(Stamp, Vec<(Scope, KeyedRow)>)>,
    bytes: usize,
}

impl Wake {
    pub fn push(&mut self, stamp: Stamp, rows: Vec<(Scope, KeyedRow)>, bytes_max: usize) {
        self.bytes += weigh(&rows);
        self.cuts.push_back((stamp, rows));
        while self.bytes > bytes_max || self.cuts.len() > CUTS_MAX {
            self.bytes -= self.cuts.pop_front().map_or(0, |(_, rows)| weigh(&rows));
        }
    }

    /// Every change to a shape after the cut `since`, the newest cut first. None if some are no longer here.
    pub fn changes<'a>(
        &'a self,
        shape: &'a Shape,
        since: Stamp,
    ) -> Option<impl Iterator<Item = (Stamp, &'a KeyedRow)>> {
        let in_shape = |(stamp, rows): &'a (Stamp, Vec<(Scope, KeyedRow)>)| {
            let first = rows.partition_point(|(scope, row)| (*scope, &row.0) < (shape.scope, &shape.prefix));
            let under = rows[first..]
                .iter()
                .take_while(|(scope, row)| *scope == shape.scope && row.0.starts_with(&shape.prefix));
            under.filter(|(_, row)| key::has_prefix(&row.0, &shape.prefix)).map(|(_, row)| (*stamp, row))
        };
        let later = self.cuts.iter().rev().take_while(move |(stamp, _)| *stamp > since);
        let next = since.0 + if fail_point!("resume-past-dropped-changes") { 2 } else { 1 };
        (self.cuts.front()?.0.0 <= next).then(|| later.flat_map(in_shape))
    }
}

fn weigh(rows: &[(Scope, KeyedRow)]) -> usize {
    let bytes = |(key, row): &(String, Row)| {
        key.len() + row.versions.iter().map(|version| version.value.len()).sum::<usize>()
    };
    rows.iter().map(|(_, keyed)| bytes(keyed).max(ROW_BYTES_MIN)).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use seamline_core::{Dot, Version, WriterId};

    use super::*;

    #[test]
    fn large_rows_count_for_what_they_weigh() {
        let (shape, mut wake) = (Shape::new("site".parse().unwrap(), ""), Wake::default());
        for sequence in 1..=100 {
            let version =
                Version { dot: Dot { writer: WriterId([1; 10]), sequence }, value: vec![0; 100_000].into() };
            let row = Arc::new(("photo".into(), Row { versions: vec![version], ..Row::default() }));
            wake.push(Stamp(sequence), vec![(shape.scope, row)], 1 << 20);
        }
        assert_eq!(wake.changes(&shape, Stamp(90)).map(Iterator::count), Some(10));
        assert!(wake.changes(&shape, Stamp(89)).is_none());
    }
}
