//! What a library knows of its pending transactions, beyond their needs.

use seamline_core::Shape;

use super::Pending;
use crate::{Error, View};

/// Functions that a device calls, while it is locked, before a pending transaction gets its answer.
#[derive(Debug, Clone, Copy)]
pub struct PendingRules {
    /// The listings that it goes by. It is not claimed for until each is watched, or has been fetched for that turn.
    pub listings: fn(&Pending) -> Vec<Shape>,
    /// The index of a need that is closed, although no watched catalog says so. It is 0 for something that needs no rights.
    pub closed_need: fn(&View<'_>, &Pending) -> Result<Option<usize>, Error>,
    /// The same transaction without the need at an index, whose item no seam has, if it can do without that.
    pub without_need: fn(&View<'_>, &Pending, usize) -> Result<Option<Pending>, Error>,
    /// For a transaction's key, that of a row in the home which says that settled ones near it have been archived.
    pub archive_marker: fn(&str) -> Option<String>,
}

impl Default for PendingRules {
    fn default() -> Self {
        Self {
            listings: |_| Vec::new(),
            closed_need: |_, _| Ok(None),
            without_need: |_, _, _| Ok(None),
            archive_marker: |_| None,
        }
    }
}
