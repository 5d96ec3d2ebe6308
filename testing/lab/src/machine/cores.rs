//! Pinning processes to some of the machine's cores.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;

/// A server that saw more would start more threads, for cores that it has only a share of.
const POOL_CORES_MAX: usize = 7;

/// Some cores, at least one. Written as for `taskset`: `0-3,8`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Cores(BTreeSet<usize>);

impl Cores {
    /// Those that this thread may run on.
    pub fn allowed() -> Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The first few, and never none.
    pub fn first(&self, count: usize) -> Self {
        Self(self.0.iter().copied().take(count.max(1)).collect())
    }

    /// These, and some more.
    pub fn with(&self, more: &Self) -> Self {
        Self(&self.0 | &more.0)
    }

    /// The rest, if any are left.
    pub fn without(&self, taken: &Self) -> Option<Self> {
        Some(Self(&self.0 - &taken.0)).filter(|rest| !rest.0.is_empty())
    }

    /// The cores of one of so many servers: its own, if there are two for each, and else a pool that it shares.
    ///
    /// A server's threads run side by side, so on one core they would wait for each other while the next core was idle.
    /// Neighbours keep one beat, so they are put in different pools.
    pub fn part(&self, server: usize, servers: usize) -> Self {
        let parts = if self.count() >= 2 * servers { servers } else { self.count().div_ceil(POOL_CORES_MAX) };
        let [first, end] = [0, 1].map(|step| (server % parts + step) * self.count() / parts);
        Self(self.0.iter().copied().take(end).skip(first).collect())
    }

    /// Keeps this thread, and all that it goes on to start, off these cores.
    pub fn reserve(&self) -> Result<()> {
        let allowed = Self::allowed()?;
        ensure!(self.0.is_subset(&allowed.0), "this machine lets the lab use only the cores {:?}", allowed.0);
        allowed.without(self).context("leave the lab and the devices at least one core")?.pin_thread()
    }

    /// Whether this core is one of them.
    pub fn contains(&self, core: usize) -> bool {
        self.0.contains(&core)
    }

    /// Pins this thread, and with it every thread and process that it goes on to start.
    pub fn pin_thread(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }

    /// Pins whatever `start` starts from its first instruction on, which pinning it afterwards would not.
    pub fn pinning<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = Self::allowed()?;
        self.pin_thread()?;
        let started = start();
        before.pin_thread()?;
        started
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = BTreeSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let number = |word: &str| word.parse::<usize>().context("write cores like this: 0-3,8");
            let (first, last) = (number(first)?, number(last)?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "{range} is not a range of cores");
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_lists_and_ranges() {
        assert_eq!("0-2,8".parse::<Cores>().unwrap(), Cores([0, 1, 2, 8].into()));
        assert!(["", "3-1", "a", "0-99999"].iter().all(|text| text.parse::<Cores>().is_err()));
    }

    #[test]
    fn parts_have_cores_of_their_own_or_share_a_pool() {
        let parts = |cores: &str, count| -> Vec<Vec<_>> {
            let cores: Cores = cores.parse().unwrap();
            (0..count).map(|index| cores.part(index, count).0.into_iter().collect()).collect()
        };
        assert_eq!(parts("2-7", 3), [[2, 3], [4, 5], [6, 7]]);
        assert_eq!(parts("4,9", 3), [[4, 9]; 3]);
        assert_eq!(parts("0-7", 5)[..3], [[0, 1, 2, 3], [4, 5, 6, 7], [0, 1, 2, 3]]);
    }

    #[test]
    fn what_is_started_is_pinned_and_its_starter_is_not() {
        let all = Cores::allowed().unwrap();
        let child = all.first(1).pinning(|| Ok(std::thread::spawn(Cores::allowed))).unwrap();
        assert_eq!(child.join().unwrap().unwrap(), all.first(1));
        assert_eq!(Cores::allowed().unwrap(), all);
    }
}
