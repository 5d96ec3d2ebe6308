//! Turning a backup's pages into the state's sorted files, on several threads and in bounded memory.
//!
//! A scope's pages come in the order of their keys. So the runs that they are gathered into never overlap, and need no compaction.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::thread::{self, ScopedJoinHandle};

use seamline_core::Scope;
use seamline_store::Entries;
use seamline_store::disk::Result;
use seamline_store::storage::{RunWriter, SortedRun};

use super::contents::bytes_of;

/// Each writes about 200 MB a second, and one thread decompresses for them all.
const WRITERS_MAX: usize = 4;
/// A server keeps all its files open, so they should not be small.
const RUN_BYTES: usize = 64 << 20;
/// The pages of many scopes are interleaved. With so much of them waiting, the largest run is written as it is.
const WAITING_BYTES_MAX: usize = 512 << 20;

pub(super) struct Runs<'scope, 'a> {
    threads: &'scope thread::Scope<'scope, 'a>,
    folder: &'a Path,
    /// Each scope's pages that are in no run yet, and their size.
    waiting: BTreeMap<Scope, (Vec<Entries>, usize)>,
    writers: VecDeque<ScopedJoinHandle<'scope, Result<SortedRun>>>,
    written: Vec<SortedRun>,
}

impl<'scope, 'a> Runs<'scope, 'a> {
    pub fn new(threads: &'scope thread::Scope<'scope, 'a>, folder: &'a Path) -> Self {
        Self { threads, folder, waiting: BTreeMap::new(), writers: VecDeque::new(), written: Vec::new() }
    }

    pub fn add(&mut self, scope: Scope, page: Entries) -> Result<()> {
        let (pages, bytes) = self.waiting.entry(scope).or_default();
        *bytes += bytes_of(&page);
        pages.push(page);
        let sizes = || self.waiting.iter().map(|(&scope, &(_, bytes))| (bytes, scope));
        let is_crowded = sizes().map(|(bytes, _)| bytes).sum::<usize>() >= WAITING_BYTES_MAX;
        match sizes().max() {
            Some((bytes, largest)) if bytes >= RUN_BYTES || is_crowded => self.start_writing(largest),
            _ => Ok(()),
        }
    }

    pub fn finish(mut self) -> Result<Vec<SortedRun>> {
        while let Some(&scope) = self.waiting.keys().next() {
            self.start_writing(scope)?;
        }
        self.leave_writers(0).map(|()| self.written)
    }

    fn start_writing(&mut self, scope: Scope) -> Result<()> {
        self.leave_writers(WRITERS_MAX - 1)?;
        let (pages, _) = self.waiting.remove(&scope).unwrap_or_default();
        let stem = self.folder.join((self.written.len() + self.writers.len()).to_string());
        self.writers.push_back(self.threads.spawn(move || {
            let mut writer = RunWriter::new(scope, stem);
            for page in pages {
                page.iter().try_for_each(|(key, value)| writer.add(key, value))?;
            }
            writer.finish()
        }));
        Ok(())
    }

    /// Waits for the oldest writers, until only so many are at work.
    fn leave_writers(&mut self, count: usize) -> Result<()> {
        for writer in self.writers.drain(..self.writers.len().saturating_sub(count)) {
            self.written.push(writer.join().expect("writing a run does not panic")?);
        }
        Ok(())
    }
}
