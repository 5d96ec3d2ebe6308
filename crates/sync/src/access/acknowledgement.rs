//! An operator's word that an alarm has been seen. It is a row in the root, so that every console shows the same. From format 34.

use serde::{Deserialize, Serialize};

/// When an alarm was acknowledged, and with what remark.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// By the operator's clock, in seconds since 1970.
    pub unix_s: u64,
    /// What was done about the alarm. It may be empty.
    pub note: String,
}

impl Acknowledgement {
    /// The alarm's id follows.
    pub const PREFIX: &str = "$acknowledged/";
    /// The longest note.
    pub const NOTE_BYTES_MAX: usize = 500;
}
