//! The starts of servers that have run on a data directory, or been heard by one that did.
//!
//! A server may move to another directory, and later be started on the first. Nothing has touched that one, so its
//! [provenance](super::provenance) is in order. But the other voters have heard a start that it has no record of.
//!
//! The file is never synced. A power cut puts the directory in doubt anyway.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use seamline_control::Start;
use seamline_core::ServerId;

const FILE_NAME: &str = "starts";
/// In place of a start: the directory's own server was repaired, so its earlier starts no longer matter.
const REPAIRED: &str = "repaired";
/// For each server.
const STARTS_MAX: usize = 64;

pub(super) struct Starts {
    path: PathBuf,
    latest: BTreeMap<ServerId, Vec<Start>>,
}

impl Starts {
    pub fn read(directory: &Path) -> Self {
        let mut starts = Self { path: directory.join(FILE_NAME), latest: BTreeMap::new() };
        for line in fs::read_to_string(&starts.path).unwrap_or_default().lines() {
            starts.take_in(line);
        }
        starts
    }

    /// Each server's, oldest first.
    pub fn latest(&self) -> BTreeMap<ServerId, Vec<Start>> {
        self.latest.clone()
    }

    pub fn note(&mut self, server: ServerId, start: Start) {
        if self.latest.get(&server).and_then(|starts| starts.last()) != Some(&start) {
            self.append(&format!("{server} {}", start.0));
        }
    }

    pub fn note_repaired(&mut self, me: ServerId) {
        self.append(&format!("{me} {REPAIRED}"));
    }

    fn append(&mut self, line: &str) {
        self.take_in(line);
        // The line break comes first, so that a line which a full disk cut short spoils no other.
        let file = File::options().append(true).create(true).open(&self.path);
        if let Err(error) = file.and_then(|mut file| file.write_all(format!("\n{line}").as_bytes())) {
            tracing::info!(%error, "cannot note a server's start, so a later vouch may need its flag");
        }
    }

    fn take_in(&mut self, line: &str) -> Option<()> {
        let (server, word) = line.split_once(' ')?;
        let starts = self.latest.entry(ServerId(server.parse().ok()?)).or_default();
        let kept = if word == REPAIRED {
            1
        } else {
            starts.push(Start(word.parse().ok()?));
            STARTS_MAX
        };
        starts.drain(..starts.len().saturating_sub(kept));
        Some(())
    }
}
