//! What a witness says while a power cut could still take back its [marker](super::marker)'s renames.
//!
//! After such a cut, a backup of the same run that is put back in place matches the marker again, and has overwritten every
//! byte that was synced. All that is left of the restore is the witness's `ctime`, which no tool can set. A `chmod` moves
//! that too, so it counts only if the run never closed its files and the machine has started again since.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// More than lies between reading the clock and writing the file, and less than a reboot takes.
const SLACK_MS: i64 = 2000;

/// None where the system does not say, and then any crash may have been a power cut.
static BOOT: LazyLock<Option<u32>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok().map(|id| crc32c::crc32c(&id)));

/// When a witness was written. A close, or the next open, makes the marker durable and erases this.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Unsettled {
    pub boot: Option<u32>,
    unix_ms: i64,
}

impl Unsettled {
    pub fn now() -> Self {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        Self { boot: *BOOT, unix_ms: unix_ms.try_into().unwrap_or(i64::MAX) }
    }

    /// Whether the witness with this metadata may have been put back after a power cut.
    pub fn may_hide_a_restore(self, witness: &Metadata) -> bool {
        let is_same_boot = self.boot.is_some() && self.boot == *BOOT;
        let changed_ms = witness.ctime().saturating_mul(1000) + witness.ctime_nsec() / 1_000_000;
        !is_same_boot && changed_ms > self.unix_ms.saturating_add(SLACK_MS)
    }
}
