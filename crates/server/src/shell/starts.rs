//! The starts of servers that have run on a data directory, or been heard by one that did.
//!
//! A server may move to another directory, and later be started on the first. The other voters have then heard a start that it
//! has no record of, which refuses a vouch. So a server syncs its own starts, or a power cut would look the same.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use seamline_control::Start;
use seamline_core::ServerId;

const FILE_NAME: &str = "starts";
/// In place of a start: the directory's own server was repaired, so it lacks nothing that an earlier start had.
const REPAIRED: &str = "repaired";
/// For each server.
const STARTS_MAX: usize = 64;
/// A witness may have missed many starts in a row.
const COVERED_MAX: usize = 4096;

pub(super) struct Starts {
    path: PathBuf,
    me: ServerId,
    latest: BTreeMap<ServerId, Vec<Start>>,
    /// The directory's own starts, up to the last that was repaired. `latest` has those since.
    covered: BTreeMap<ServerId, Vec<Start>>,
}

impl Starts {
    pub fn read(directory: &Path, me: ServerId) -> Self {
        let mut starts =
            Self { path: directory.join(FILE_NAME), me, latest: BTreeMap::new(), covered: BTreeMap::new() };
        for line in fs::read_to_string(&starts.path).unwrap_or_default().lines() {
            starts.take_in(line);
        }
        starts
    }

    /// Each server's, oldest first. The last that was repaired is named once more at the front, where older commands look for it.
    pub fn latest(&self) -> BTreeMap<ServerId, Vec<Start>> {
        let mut all = self.latest.clone();
        for (&server, covered) in &self.covered {
            all.entry(server).or_default().splice(..0, covered.last().into_iter().chain(covered).copied());
        }
        all
    }

    pub fn note(&mut self, server: ServerId, start: Start) {
        if self.latest.get(&server).and_then(|starts| starts.last()) != Some(&start) {
            self.append(server, &start.0.to_string());
        }
    }

    pub fn note_repaired(&mut self) {
        self.append(self.me, REPAIRED);
    }

    fn append(&mut self, server: ServerId, word: &str) {
        let line = format!("{server} {word}");
        self.take_in(&line);
        let write = || {
            let mut file = File::options().append(true).create(true).open(&self.path)?;
            // The line break comes first, so that a line which a full disk cut short spoils no other.
            file.write_all(format!("\n{line}").as_bytes())?;
            if server == self.me { file.sync_data() } else { Ok(()) }
        };
        if let Err(error) = write() {
            tracing::info!(%error, "cannot note a server's start, so a later vouch may be refused");
        }
    }

    fn take_in(&mut self, line: &str) -> Option<()> {
        let (server, word) = line.split_once(' ')?;
        let server = ServerId(server.parse().ok()?);
        let starts = self.latest.entry(server).or_default();
        if word == REPAIRED {
            let covered = self.covered.entry(server).or_default();
            covered.append(starts);
            covered.drain(..covered.len().saturating_sub(COVERED_MAX));
        } else {
            starts.push(Start(word.parse().ok()?));
            starts.drain(..starts.len().saturating_sub(STARTS_MAX));
        }
        Some(())
    }
}
