//! The rows that the last few seconds' cuts changed, whether or not anyone watched them here.
//!
//! When a server fails, a thousand devices come to its neighbours at once, each a second or two behind, and most with
//! shapes that nobody watched there. Without this each shape would be scanned from end to end, for a handful of rows.

use std::collections::VecDeque;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Scope, Shape, key};

use crate::state::Stamp;

/// What a row is taken to weigh, to save measuring each.
const ROW_BYTES: usize = 256;
/// A device that is further behind than this was away, and has not just failed over.
const CUTS_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Wake {
    /// Consecutive cuts, oldest first, each with its rows in order of scope and key.
    cuts: VecDeque<(Stamp, Vec<(Scope, KeyedRow)>)>,
    rows: usize,
}

impl Wake {
    pub fn push(&mut self, stamp: Stamp, rows: Vec<(Scope, KeyedRow)>, bytes_max: usize) {
        self.rows += rows.len();
        self.cuts.push_back((stamp, rows));
        while self.rows * ROW_BYTES > bytes_max || self.cuts.len() > CUTS_MAX {
            self.rows -= self.cuts.pop_front().map_or(0, |(_, rows)| rows.len());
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
        (self.cuts.front()?.0.0 <= since.0 + 1).then(|| later.flat_map(in_shape))
    }
}
