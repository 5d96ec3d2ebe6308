//! What a server counts, for operators.

use serde::{Deserialize, Serialize};

/// Totals since a server started.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Groups that devices uploaded.
    pub uploaded_groups: u64,
    /// The encoded dots and positions in those uploads and in the devices' greetings.
    pub uploaded_metadata_bytes: u64,
    /// Batches sealed.
    pub sealed_batches: u64,
    /// Groups in those batches.
    pub sealed_groups: u64,
    /// The encoded dots in those groups, before compression.
    pub sealed_metadata_bytes: u64,
    /// Groups merged into the state, from all lanes.
    pub applied_groups: u64,
    /// Cuts sent to devices.
    pub cuts_sent: u64,
    /// The encoded dots and positions in those cuts' headers.
    pub cut_metadata_bytes: u64,
    /// Rows sent to devices, in cuts or staged.
    pub rows_sent: u64,
    /// Times that a peer was asked for missing batches.
    pub pulls: u64,
    /// Claims that devices sent.
    pub claims: u64,
    /// Top-ups that devices sent.
    pub top_ups: u64,
    /// Trims that were sent to devices.
    pub trims: u64,
    /// Claims and top-ups that were refused for their device's role or rate.
    pub screened_claims: u64,
    /// Messages that had to wait because their device was over its budget.
    pub held_messages: u64,
    /// Groups that only an earlier edition of their device's role allowed.
    pub outdated_groups: u64,
    /// Groups that created a key which existed, under a role that may not change it. Each is an alarm.
    pub second_creations: u64,
    /// Sessions that used rights which were in more runs of units than one copy of a device allows. Each is an alarm.
    pub overscattered_sessions: u64,
    /// Groups of revoked devices that were put into quarantine.
    pub quarantined_groups: u64,
    /// Times that it caught a device giving one dot to two groups. Each is an alarm.
    pub forged_groups: u64,
    /// Times that a removed server brought a group again whose fingerprint was forgotten. Each is an alarm.
    pub unchecked_groups: u64,
    /// Devices that had seen a cut which no server has any more, and sales that it took on a right that it lacked. Each is an alarm.
    pub lost_cuts: u64,
    /// Requests forwarded to seams, each time that they were sent.
    pub seam_requests: u64,
    /// Decisions proposed as a seam's leader. Each is one Raft entry.
    pub seam_entries: u64,
    /// Edits that used a unit of a right for a second time. Each is an alarm.
    pub double_spends: u64,
    /// Decisions of a forced seam's old voters that turned up afterwards. Each is an alarm.
    pub overruled_decisions: u64,
    /// Times that a scope was compared with another host's after merging the same groups.
    pub digests_compared: u64,
    /// Times that the two differed, or that two groups had one dot. Each is an alarm: a device has forged a group, or there is a bug.
    pub digests_differed: u64,
    /// Batches that its log skipped, since they were below the floor and no log had them any more.
    pub lost_batches: u64,
    /// Times that it found itself still without batches that no log has, and with no peer's state to copy. Each is an alarm.
    pub dead_ends: u64,
    /// Scopes copied from another host.
    pub scopes_copied: u64,
    /// Times that the whole log and state were read through, and found intact.
    pub scrubs: u64,
}
