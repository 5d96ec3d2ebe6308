//! How often each fault and each rare path came up. A clean run proves nothing about what never happened in it.

use std::collections::BTreeMap;
use std::fmt;

/// Counts of named things, over one run or many.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, Count>);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Count {
    times: u64,
    runs: u64,
}

impl Coverage {
    pub(crate) fn note(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(crate) fn add(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            self.0.entry(what).or_insert(Count { times: 0, runs: 1 }).times += times;
        }
    }

    /// Adds the counts of other runs.
    pub fn merge(&mut self, other: &Self) {
        for (what, theirs) in &other.0 {
            let ours = self.0.entry(what).or_default();
            (ours.times, ours.runs) = (ours.times + theirs.times, ours.runs + theirs.runs);
        }
    }

    /// How often something happened.
    pub fn times(&self, what: &str) -> u64 {
        self.0.get(what).map_or(0, |count| count.times)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>11} {:>8}", "times", "in runs")?;
        self.0
            .iter()
            .try_for_each(|(what, count)| writeln!(f, "{:>11} {:>8}  {what}", count.times, count.runs))
    }
}
