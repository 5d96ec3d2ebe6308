//! What the seams say to their server.

use seamline_cluster::Counters;

use crate::SeamMessage;

pub(crate) type Outbox = seamline_cluster::Outbox<SeamMessage, Counts>;

/// The seams' share of the server's [`Counters`].
#[derive(Default)]
pub struct Counts {
    pub claims: u64,
    pub top_ups: u64,
    pub seam_requests: u64,
    pub seam_entries: u64,
}

impl Counts {
    pub fn add_to(&self, totals: &mut Counters) {
        totals.claims += self.claims;
        totals.top_ups += self.top_ups;
        totals.seam_requests += self.seam_requests;
        totals.seam_entries += self.seam_entries;
    }
}
