//! Scanning a shape a page at a time, so that live traffic can go in between.

use std::ops::ControlFlow;

use seamline_core::Shape;
use seamline_store::disk::Result;
use seamline_store::{Stamp, State, StoredRow};

/// A row that is passed over costs a page this much, so that a page with nothing new still ends.
const SKIPPED_ROW_BYTES: usize = 32;

/// How much one scan may read, and how much it has. One large row can make that far more.
pub(super) struct Budget {
    bytes: usize,
    pub spent_bytes: usize,
}

impl Budget {
    pub fn of(bytes: usize) -> Self {
        Self { bytes, spent_bytes: 0 }
    }

    pub fn left_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.spent_bytes)
    }
}

/// Visits the rows after the key `after` that have changed since a cut, if one is given, until `budget` is spent.
/// Returns the key to go on after, unless it reached the end.
pub(super) fn scan_page(
    shape: &Shape,
    after: Option<&str>,
    since: Option<Stamp>,
    state: &State,
    budget: &mut Budget,
    mut visit: impl FnMut(&StoredRow) -> Result<()>,
) -> Result<Option<String>> {
    let mut stopped_at = None;
    state.scan(shape.scope, &shape.prefix, after, |stored| {
        let mut bytes = SKIPPED_ROW_BYTES;
        if since.is_none_or(|since| stored.stamp > since) {
            bytes += stored.bytes();
            visit(&stored)?;
        }
        budget.spent_bytes += bytes;
        stopped_at = (budget.left_bytes() == 0).then(|| stored.key.to_owned());
        Ok(if stopped_at.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(stopped_at)
}
