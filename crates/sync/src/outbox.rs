//! What the sessions say to their server.

use seamline_cluster::Counters;

use crate::ReadMessage;

pub(crate) type Outbox = seamline_cluster::Outbox<ReadMessage, Counts>;

/// The sessions' share of the server's [`Counters`].
#[derive(Default)]
pub struct Counts {
    pub uploaded_groups: u64,
    pub uploaded_metadata_bytes: u64,
    pub cuts_sent: u64,
    pub cut_metadata_bytes: u64,
    pub rows_sent: u64,
    pub trims: u64,
    pub screened_claims: u64,
    pub held_messages: u64,
    pub outdated_groups: u64,
    pub second_creations: u64,
    pub overscattered_sessions: u64,
    pub quarantined_groups: u64,
    pub forged_groups: u64,
    pub lost_cuts: u64,
}

impl Counts {
    pub fn add_to(&self, totals: &mut Counters) {
        totals.uploaded_groups += self.uploaded_groups;
        totals.uploaded_metadata_bytes += self.uploaded_metadata_bytes;
        totals.cuts_sent += self.cuts_sent;
        totals.cut_metadata_bytes += self.cut_metadata_bytes;
        totals.rows_sent += self.rows_sent;
        totals.trims += self.trims;
        totals.screened_claims += self.screened_claims;
        totals.held_messages += self.held_messages;
        totals.outdated_groups += self.outdated_groups;
        totals.second_creations += self.second_creations;
        totals.overscattered_sessions += self.overscattered_sessions;
        totals.quarantined_groups += self.quarantined_groups;
        totals.lost_cuts += self.lost_cuts;
        totals.forged_groups += self.forged_groups;
    }
}
