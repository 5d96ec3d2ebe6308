//! How long a process was ready to run but had no core, as the kernel counts it.
//!
//! A thread waits in two ways: in the kernel's run queue, or on a virtual core that the hypervisor has taken away
//! ("steal"). The kernel counts the first for each thread, and the second only for each core.

use std::collections::HashMap;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use super::Cores;

/// The time that a process has been kept waiting so far, over all its runs.
///
/// Threads that wait side by side delay a sale once. So from one reading to the next, only the thread that lost
/// the most counts. Threads that have lowered their own priority have asked to wait, and do not count.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Starvation {
    /// In the run queue.
    pub queued_s: f64,
    /// On a core that was stolen.
    pub stolen_s: f64,
}

/// Follows one process from reading to reading.
#[derive(Default)]
pub struct StarvationMeter {
    total: Starvation,
    threads: HashMap<i32, ThreadTimes>,
    cores: CoreTicks,
}

#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    running_ns: u64,
    queued_ns: u64,
}

#[derive(Clone, Copy, Default)]
struct CoreTicks {
    busy: u64,
    stolen: u64,
}

impl Starvation {
    /// Both kinds together.
    pub fn total_s(self) -> f64 {
        self.queued_s + self.stolen_s
    }
}

impl StarvationMeter {
    /// Reads the process with this id, which runs on these cores or on any. None if the kernel keeps no such count.
    pub fn read(&mut self, id: Option<u32>, cores: Option<&Cores>) -> Option<Starvation> {
        Process::myself().ok()?.schedstat().ok()?;
        self.advance(id.and_then(thread_times).unwrap_or_default(), core_ticks(cores)?);
        Some(self.total)
    }

    fn advance(&mut self, threads: HashMap<i32, ThreadTimes>, cores: CoreTicks) {
        let busy = cores.busy.saturating_sub(self.cores.busy).max(1);
        let stolen_per_busy = cores.stolen.saturating_sub(self.cores.stolen) as f64 / busy as f64;
        let losses = threads.iter().map(|(id, now)| {
            let before = self.threads.get(id).copied().unwrap_or_default();
            Starvation {
                queued_s: now.queued_ns.saturating_sub(before.queued_ns) as f64 / 1e9,
                stolen_s: now.running_ns.saturating_sub(before.running_ns) as f64 / 1e9 * stolen_per_busy,
            }
        });
        let worst = losses.max_by(|one, other| one.total_s().total_cmp(&other.total_s())).unwrap_or_default();
        self.total.queued_s += worst.queued_s;
        self.total.stolen_s += worst.stolen_s;
        self.threads = threads;
        self.cores = cores;
    }
}

fn thread_times(id: u32) -> Option<HashMap<i32, ThreadTimes>> {
    let process = Process::new(id as i32).ok()?;
    let usual_niceness = process.stat().ok()?.nice;
    let threads = process.tasks().ok()?.flatten();
    let urgent = threads.filter(|thread| thread.stat().is_ok_and(|stat| stat.nice <= usual_niceness));
    let times = urgent.filter_map(|thread| {
        let times = thread.schedstat().ok()?;
        Some((thread.tid, ThreadTimes { running_ns: times.sum_exec_runtime, queued_ns: times.run_delay }))
    });
    Some(times.collect())
}

fn core_ticks(cores: Option<&Cores>) -> Option<CoreTicks> {
    let mut ticks = CoreTicks::default();
    for (core, time) in KernelStats::current().ok()?.cpu_time.iter().enumerate() {
        if cores.is_none_or(|cores| cores.contains(core)) {
            ticks.busy += time.user + time.nice + time.system + time.irq? + time.softirq?;
            ticks.stolen += time.steal?;
        }
    }
    Some(ticks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_thread_that_lost_most_counts_and_a_restart_loses_no_count() {
        let thread = |id, running_ms: u64, queued_ms: u64| {
            (id, ThreadTimes { running_ns: running_ms * 1_000_000, queued_ns: queued_ms * 1_000_000 })
        };
        let mut meter = StarvationMeter::default();
        meter.advance([thread(1, 500, 125), thread(2, 0, 250)].into(), CoreTicks { busy: 100, stolen: 50 });
        assert_eq!((meter.total.queued_s, meter.total.stolen_s), (0.125, 0.25));
        meter.advance([thread(3, 500, 250)].into(), CoreTicks { busy: 200, stolen: 50 });
        assert_eq!(meter.total.total_s(), 0.625);
    }
}
