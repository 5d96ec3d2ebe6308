//! What an app does to the rows that a device has from earlier times. Nothing here waits.

use seamline_core::Scope;

use super::Device;
use crate::replica::Mender;
use crate::view::Memory;
use crate::{Entry, Error};

impl Device {
    /// Has some fetched rows be [remembered](crate::View::remembered) after a restore, as watched ones are. Returns whether
    /// it wrote anything, which [`Self::all_saved`] then waits for.
    pub fn remember(&self, entries: &[&Entry]) -> Result<bool, Error> {
        self.shared().call(|replica, _| replica.remember(entries))
    }

    /// Says which keys a library will [remember](Self::remember) when a live query delivers them. For the rest of the run,
    /// those rows are remembered in their cut's own write, so that they need no second sync. Ticketing calls it.
    #[doc(hidden)]
    pub fn remember_with_cuts(&self, is_memorable: fn(Scope, &str) -> bool) {
        self.shared().lock().replica.iter_mut().for_each(|replica| replica.remember_with_cuts(is_memorable));
    }

    /// Servers once sent some rows of the ticket books to a device of format 33 with changed values. This has `as_written` undo
    /// that, once in the database's life. Ticketing calls it.
    pub fn mend_rows_of_format_33(&self, as_written: Mender) -> Result<(), Error> {
        self.shared().call(|replica, _| replica.mend_rows_of_format_33(as_written))
    }

    /// Drops the [remembered](crate::View::remembered) rows under a prefix.
    pub fn forget_remembered(&self, scope: Scope, prefix: &str) -> Result<(), Error> {
        self.forget_memos_at_once(&Memory::memo_name(scope, prefix))
    }
}
