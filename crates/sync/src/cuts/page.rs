//! Scanning a shape a page at a time, so that live traffic can go in between.

use std::ops::ControlFlow;

use seamline_core::Shape;
use seamline_store::disk::Result;
use seamline_store::{Stamp, State, StoredRow};

/// A row that is passed over costs a page this much, so that a page with nothing new still ends.
const SKIPPED_ROW_BYTES: usize = 32;

/// Visits the rows after the key `after` that have changed since a cut, if one is given, until `budget_bytes` is spent.
/// Returns the key to go on after, unless it reached the end.
pub(super) fn scan_page(
    shape: &Shape,
    after: Option<&str>,
    since: Option<Stamp>,
    state: &State,
    budget_bytes: &mut usize,
    mut visit: impl FnMut(&StoredRow) -> Result<()>,
) -> Result<Option<String>> {
    let mut stopped_at = None;
    state.scan(shape.scope, &shape.prefix, after, |stored| {
        let mut bytes = SKIPPED_ROW_BYTES;
        if since.is_none_or(|since| stored.stamp > since) {
            bytes += stored.bytes();
            visit(&stored)?;
        }
        *budget_bytes = budget_bytes.saturating_sub(bytes);
        stopped_at = (*budget_bytes == 0).then(|| stored.key.to_owned());
        Ok(if stopped_at.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(stopped_at)
}
