//! What else needs agreement: that a token is used once, and the servers' own settings.

use seamline_core::Bytes;
use seamline_core::rights::Enrolment;
use serde::{Deserialize, Serialize};

use super::Draft;

/// A compare-and-set on system rows that only the scope's seam writes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decree {
    /// The key of the row that it depends on.
    pub guard: String,
    /// The value that this row must have, or none if it must be absent.
    pub expected: Option<Bytes>,
    /// The rows to write, or with no value, to remove.
    pub writes: Vec<(String, Option<Bytes>)>,
}

impl Draft<'_> {
    /// Records that a token was used. Says whether it was this key that used it, now or before.
    pub fn enrol(&mut self, enrolment: &Enrolment) -> bool {
        let key = Enrolment::key(enrolment.identity.device);
        match self.read::<Enrolment>(&key) {
            Some(earlier) => earlier.key_hash == enrolment.key_hash,
            None => {
                self.write(key, enrolment);
                true
            }
        }
    }

    /// Makes a decree's writes if its guard holds.
    pub fn decree(&mut self, decree: Decree) {
        if self.value(&decree.guard) == decree.expected {
            for (key, value) in decree.writes {
                self.put(self.scope(), key, value);
            }
        }
    }
}
