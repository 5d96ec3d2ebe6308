//! Counters: what was added to each, and what reads showed.
//!
//! Every other edit in a record can be merged twice with no trace. An addition cannot, so only counters show whether
//! the store tells a repeated group from a new one.

use foldhash::HashMap;

use super::{Group, Name};
use crate::record::reader::Moment;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Counter {
    pub scope: Name,
    pub key: Name,
}

/// An addition that was saved, or may have been.
pub struct Addition {
    pub amount: i64,
    pub sent: Moment,
    /// Known if it was answered.
    pub group: Option<Group>,
    pub has_receipt: bool,
}

/// What one `fetch` showed of the counters under some prefixes. One that is absent is at zero.
pub struct Counts {
    pub scope: Name,
    pub prefixes: Vec<String>,
    pub counts: HashMap<Name, i64>,
}
