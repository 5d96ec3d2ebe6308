//! When an item's units may move. With no sale and no new forecast, they come to rest.
//!
//! The sharing rule alone would never stop: rates fade, targets are rounded, and a till counts for more while it asks.
//! But units go round only by trims. So a seam trims, and a site reports, only for a while after a *cause*: a sale, a
//! customer, a change of stock, or a demand that has risen or lapsed. No trim and no answer to one is a cause.
//!
//! Lending stops too. Once an item has settled after a cause, or after units came free, each till is looked at once more.

use std::time::Duration;

use seamline_core::Moment;

/// Time for a till that has been left short to ask twice more, and for a trim to go from one site's tills to another's.
const SETTLING_TIME: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Unrest {
    /// These two are noted where the time is not known, and dated when the item is next shared.
    has_cause: bool,
    has_units: bool,
    trims_until: Moment,
    lends_until: Moment,
}

impl Unrest {
    pub fn note_cause(&mut self) {
        self.has_cause = true;
    }

    /// Notes that units have come free.
    pub fn note_units(&mut self) {
        self.has_units = true;
    }

    /// Must be called as the item is shared.
    pub fn date(&mut self, now: Moment) {
        if self.has_cause {
            self.trims_until = now + SETTLING_TIME;
        }
        if self.has_cause || self.has_units {
            self.lends_until = now + SETTLING_TIME;
        }
        self.has_cause = false;
        self.has_units = false;
    }

    pub fn may_trim(&self, now: Moment) -> bool {
        now < self.trims_until
    }

    /// Whether to lend to a child that was last looked at then.
    pub fn may_lend(&self, looked_at: Moment) -> bool {
        looked_at < self.lends_until
    }
}
