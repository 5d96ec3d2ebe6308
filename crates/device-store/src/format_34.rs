//! Judges a witness that format 34 has left without a close. No later format writes what is read here.
//!
//! Format 34 did not sync its [marker](super::marker)'s renames. After a power cut, a backup of the same run that is put back
//! in place can therefore match the marker. Only the witness's `ctime` shows that restore, so the witness recorded the boot
//! and the time of its write. A `chmod` looks the same, and is taken for a restore too, since that sells nothing twice.

use seamline_platform::fs::{self, Metadata, MetadataExt};
use serde::{Deserialize, Serialize};

/// More than lies between reading the clock and writing the file, and less than a reboot takes.
const SLACK_MS: i64 = 2000;

/// When a witness of format 34 was written. Its close erased this.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Unsettled {
    /// None where the system does not say, and then any crash may have been a power cut.
    pub boot: Option<u32>,
    pub unix_ms: i64,
}

impl Unsettled {
    /// Whether the witness with this metadata may have been put back after a power cut.
    pub fn may_hide_a_restore(self, witness: &Metadata) -> bool {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().map(|id| crc32c::crc32c(&id));
        let is_same_boot = self.boot.is_some() && self.boot == boot;
        let changed_ms = witness.ctime().saturating_mul(1000) + witness.ctime_nsec() / 1_000_000;
        !is_same_boot && changed_ms > self.unix_ms.saturating_add(SLACK_MS)
    }
}
