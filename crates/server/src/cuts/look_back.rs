//! One scan of a shape for its last changes, on behalf of all the devices that missed them.
//!
//! When a site's gates all come to a server at once, each needs the same few thousand rows of a list that may have a
//! million. A [pass](super::follower) for each would take the server minutes.
//!
//! The state moves on during the scan. A row that changes after it was passed is among the shape's live changes, so
//! what is found is good only if those still reach back to the cut at which the scan began.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use seamline_core::Shape;
use seamline_core::protocol::KeyedRow;

use super::changes::Changes;
use super::page::scan_page;
use crate::disk::Result;
use crate::state::{Stamp, State};

pub(super) struct LookBack {
    /// It has every row that it passed which was last changed after this cut.
    pub since: Stamp,
    began: Stamp,
    through: Option<String>,
    /// By stamp, with their weights.
    found: BTreeMap<Stamp, (Vec<KeyedRow>, usize)>,
    bytes: usize,
}

impl LookBack {
    pub fn new(since: Stamp, now: Stamp) -> Self {
        Self { since, began: now, through: None, found: BTreeMap::new(), bytes: 0 }
    }

    /// Scans one page, spending from `budget_bytes`. It breaks at the end of the shape.
    pub fn scan(
        &mut self,
        shape: &Shape,
        state: &State,
        budget_bytes: &mut usize,
    ) -> Result<ControlFlow<()>> {
        let Self { found, bytes, .. } = self;
        self.through =
            scan_page(shape, self.through.as_deref(), Some(self.since), state, budget_bytes, |stored| {
                let (rows, rows_bytes) = found.entry(stored.stamp).or_default();
                rows.push(Arc::new((stored.key.to_owned(), stored.decode()?)));
                *rows_bytes += stored.bytes();
                *bytes += stored.bytes();
                Ok(())
            })?;
        Ok(if self.through.is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    }

    /// Gives up the oldest cuts until the rest fit. Returns whether it had to.
    pub fn shrink_to(&mut self, bytes_max: usize) -> bool {
        let is_too_large = self.bytes > bytes_max;
        while self.bytes > bytes_max
            && let Some((stamp, (_, bytes))) = self.found.pop_first()
        {
            (self.since, self.bytes) = (stamp, self.bytes - bytes);
        }
        is_too_large
    }

    /// Adds what a finished scan has found to the shape's changes. Removals up to `horizon` may have been missed.
    pub fn finish(self, changes: &mut Changes, horizon: Stamp) {
        let older =
            self.found.iter().rev().flat_map(|(&stamp, (rows, _))| rows.iter().map(move |row| (stamp, row)));
        if changes.reaches(self.began) {
            changes.reach_back(self.since.max(horizon), older);
        }
    }
}
