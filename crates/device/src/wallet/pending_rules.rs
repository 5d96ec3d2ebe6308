//! What a library knows of its pending transactions, beyond their needs.

use super::Pending;
use crate::{Error, View};

/// Functions that a device calls, while it is locked, before a pending transaction gets its answer.
#[derive(Debug, Clone, Copy)]
pub struct PendingRules {
    /// Whether it may be claimed for yet.
    pub is_ready: fn(&View<'_>, &Pending) -> Result<bool, Error>,
    /// Whether it has something that needs no rights, and is closed.
    pub is_closed: fn(&View<'_>, &Pending) -> Result<bool, Error>,
    /// The same transaction without the need at an index, whose item no seam has, if it can do without that.
    pub without_need: fn(&View<'_>, &Pending, usize) -> Result<Option<Pending>, Error>,
    /// For a transaction's key, that of a row in the home which says that settled ones near it have been archived.
    pub archive_marker: fn(&str) -> Option<String>,
}

impl Default for PendingRules {
    fn default() -> Self {
        Self {
            is_ready: |_, _| Ok(true),
            is_closed: |_, _| Ok(false),
            without_need: |_, _, _| Ok(None),
            archive_marker: |_| None,
        }
    }
}
