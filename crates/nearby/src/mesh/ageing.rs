//! When a device may let hints go.
//!
//! In the dark, a hint is all that a gate has of an entry or a void. So no hint goes by the passing of time, nor by news of
//! a revocation, but only once the device has caught up with a server, and so has rows to go by instead.

use std::time::Duration;

use seamline_core::{Moment, Topology, fail_point};

use super::{Mesh, is_trusted};
use crate::revocations::Revocations;
use crate::{Hint, Record};

/// How often a device that holds hints should tell its mesh that it has [caught up](Mesh::caught_up).
pub const CATCH_UP_INTERVAL: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(super) struct Ageing {
    /// For how long the device has been in step with a server, in all its runs together.
    pub synced_time: Duration,
    caught_up_at: Moment,
}

impl Mesh {
    /// The view now has all that a server had at some moment after the device had taken `topology`. `lacks` says whether the
    /// view would have a hint's rows, and does not. Returns whether there is more to do, in another such call.
    pub fn caught_up(&mut self, now: Moment, topology: &Topology, lacks: impl Fn(&Hint) -> bool) -> bool {
        // A longer gap was an outage.
        self.ageing.synced_time += (now - self.ageing.caught_up_at).min(2 * CATCH_UP_INTERVAL);
        self.ageing.caught_up_at = now;
        self.keep(Record::RunningTime(self.ageing.synced_time));

        if !fail_point!("revoked-hints-kept") {
            let none_on_site = Revocations::default();
            self.retain_pages(|page| is_trusted(topology, &none_on_site, &page.pen.author));
        }
        let expired = self.pages.expire(self.ageing.synced_time, lacks);
        expired.iter().for_each(|&name| self.keep(Record::Floor(name)));
        !expired.is_empty()
    }

    /// Whether hints have gone for room, which came since the device last caught up. It may have no rows in their place.
    pub fn has_forgotten(&self) -> bool {
        self.pages.has_crowded_out_since(self.ageing.synced_time)
    }
}
