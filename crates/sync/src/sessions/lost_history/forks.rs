//! What shows that a seam has given one number to two decisions.
//!
//! A host meets the second as it merges. But a server of an earlier release went on from there, and left only its record of a
//! forgery, which copies and backups keep. So a host also looks through that record when it comes to have a scope.

use std::collections::BTreeSet;

use seamline_cluster::Charter;
use seamline_core::rights::Right;
use seamline_core::{Dot, Scope, WriterId};
use seamline_store::State;
use seamline_store::disk::Result;

/// The hosted scopes whose records have been looked through.
#[derive(Default)]
pub(super) struct PastForks(BTreeSet<Scope>);

impl PastForks {
    /// A scope that is new since the last call, and whose seam has forked in this incarnation.
    pub fn find(&mut self, state: &State) -> Result<Option<Scope>> {
        self.0.retain(|&scope| state.hosts(scope));
        for scope in state.scopes() {
            if self.0.insert(scope) && has_forked(scope, state)? {
                return Ok(Some(scope));
            }
        }
        Ok(None)
    }
}

fn has_forked(scope: Scope, state: &State) -> Result<bool> {
    // A restore has ended any fork before it, and the seam has numbered on from there.
    let backups = state.rows(scope, Right::BACKED_UP_PREFIX, None, usize::MAX)?;
    let own = backups.iter().filter(|(key, _)| key.rsplit('/').next() == Some(scope.as_str()));
    let sequence = own.map(|(_, row)| row.count.cast_unsigned()).max().unwrap_or(0);
    for writer in writers(scope, state)? {
        if state.has_met_forgery_after(scope, Dot { writer, sequence })? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a dot is of the scope's own seam, in any epoch. No device can make such a dot.
pub(super) fn is_decision(scope: Scope, dot: Dot, state: &State) -> Result<bool> {
    Ok(writers(scope, state)?.contains(&dot.writer))
}

fn writers(scope: Scope, state: &State) -> Result<Vec<WriterId>> {
    let mut writers = vec![WriterId::of_seam(scope)];
    if let Some(charter) = Charter::load(state, scope)? {
        writers.extend(charter.overruled.iter().map(|last| last.writer).chain([charter.writer]));
    }
    Ok(writers)
}
