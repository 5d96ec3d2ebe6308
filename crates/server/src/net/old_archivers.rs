//! Keeping from the `archive` command of format 35 the rows that it would add up wrongly.
//!
//! It reads all of a day before it names its file or removes anything. So a refused read leaves the day as it was.

use seamline_core::protocol::{KeyedRow, ReadError, ToDevice};
use seamline_core::{Entry, Forbidden, Format, Identity, Role, Scope};

/// That command prints only refusals that it knows, and this is the one with room for words.
const REFUSED: &str = "payments of format 36: update seamline to archive this day";

/// The connection of such a command.
pub(super) struct OldArchiver {
    site: Scope,
    would_misread: fn(&Entry) -> bool,
}

impl OldArchiver {
    pub fn of(identity: &Identity, format: Format, would_misread: fn(&Entry) -> bool) -> Option<Self> {
        let is_one = format < Format::V36 && identity.is_errand() && identity.name == "archiver";
        is_one.then_some(Self { site: identity.home, would_misread })
    }

    /// Turns a page with any such row into a refusal.
    pub fn screen(&self, message: &mut ToDevice) {
        let is_misread = |keyed: &KeyedRow| {
            (self.would_misread)(&Entry { scope: self.site, key: keyed.0.clone(), row: keyed.1.clone() })
        };
        if let ToDevice::Read(_, answer) = message
            && answer.as_ref().is_ok_and(|page| page.rows.iter().any(is_misread))
        {
            *answer = Err(ReadError::Forbidden(Forbidden::Read(Role::Operator, self.site, REFUSED.into())));
        }
    }
}
