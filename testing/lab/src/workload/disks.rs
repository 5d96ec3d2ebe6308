//! The `[disks]` table.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a durable write takes, for each kind of process that has its own disk. The others share the machine's real one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnDisks {
    /// On a handheld, where they go one at a time.
    pub device_sync_ms: Option<f64>,
    /// On a server, where they may overlap.
    pub server_sync_ms: Option<f64>,
}

impl OwnDisks {
    /// A handheld's flash, and a server's SSD.
    pub const USUAL: Self = Self { device_sync_ms: Some(10.0), server_sync_ms: Some(0.5) };
}

impl fmt::Display for OwnDisks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.device_sync_ms, self.server_sync_ms) {
            (None, None) => write!(formatter, "shared"),
            (Some(device_ms), Some(server_ms)) => {
                write!(formatter, "own: devices {device_ms} ms, servers {server_ms} ms")
            }
            (Some(device_ms), None) => write!(formatter, "own: devices {device_ms} ms; shared: servers"),
            (None, Some(server_ms)) => write!(formatter, "own: servers {server_ms} ms; shared: devices"),
        }
    }
}
