//! Gives each server only so much memory, with no root.
//!
//! A server's own memory is measured. The rest of its allowance is for the kernel's cache of its files. That grows only by
//! what the server reads and writes, so the cache is emptied whenever those have added up to the rest. A real machine would
//! keep the hottest pages, so this is a little harsher.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

use crate::cluster::ServerHandle;
use crate::machine::usage;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct MemoryLimit {
    bytes_max: u64,
    /// For each server: its data, and its process and that one's disk traffic when its cache was last emptied.
    servers: Vec<(PathBuf, (u32, u64))>,
    /// Of any one server.
    pub peak_resident_bytes: u64,
}

impl MemoryLimit {
    /// Begins with nothing cached.
    pub fn impose(bytes_max: u64, data: Vec<PathBuf>) -> Self {
        data.iter().for_each(|directory| uncache(directory));
        Self {
            bytes_max,
            servers: data.into_iter().map(|directory| (directory, (0, 0))).collect(),
            peak_resident_bytes: 0,
        }
    }

    pub async fn keep(&mut self, servers: &[ServerHandle]) -> ! {
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            for (server, (data, (known_id, emptied_at_bytes))) in servers.iter().zip(&mut self.servers) {
                let Some(id) = server.process_id() else { continue };
                let Some((resident, moved)) =
                    usage::peak_resident_bytes(id).zip(usage::disk_traffic_bytes(id))
                else {
                    continue;
                };
                self.peak_resident_bytes = self.peak_resident_bytes.max(resident);
                if std::mem::replace(known_id, id) != id {
                    *emptied_at_bytes = 0;
                }
                if resident + moved - *emptied_at_bytes > self.bytes_max {
                    *emptied_at_bytes = moved;
                    let data = data.clone();
                    tokio::task::spawn_blocking(move || uncache(&data));
                }
            }
        }
    }
}

/// A file that has gone meanwhile is passed over.
pub(super) fn uncache(path: &Path) {
    if let Ok(entries) = path.read_dir() {
        entries.flatten().for_each(|entry| uncache(&entry.path()));
    } else if let Ok(file) = File::open(path) {
        let _ = fadvise(file, 0, None, Advice::DontNeed);
    }
}
