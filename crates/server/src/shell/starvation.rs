//! For how long other programs and the hypervisor keep the store's thread from running, as Linux counts it.
//!
//! Waits for a disk, a lock or the server's own threads are left out. They come with the load, and would follow a lead.

use std::num::NonZeroUsize;
use std::thread;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ticks_per_second};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity};
use seamline_seam::STARVATION_INTERVAL;

use super::{Inbox, Input};

/// A thread counts as running for this share of the time at least. A few slow wakes would make an idle one look starved.
const RUNNING_SHARE_MIN: f64 = 0.2;
/// A server that uses this share of the cores that it may use is only busy. A quota makes it wait as other programs do.
const BUSY_SHARE: f64 = 0.75;

/// Totals, in seconds.
#[derive(Clone, Copy, Default, derive_more::Sub)]
struct Times {
    /// Of the store's thread: running, and in the kernel's queue for a core.
    running: f64,
    queued: f64,
    /// Of all the server's threads.
    process: f64,
    /// Of the cores that the store may run on: running any program, and taken by the hypervisor.
    programs: f64,
    stolen: f64,
}

/// Must be called on the store's thread. The task tells the store at every interval at which the kernel has the figures.
pub(super) fn watch(inbox: Inbox) -> impl Future<Output = ()> {
    let store = gettid();
    async move {
        let mut last = Times::read(store);
        let mut last_read_bytes = read_bytes();
        loop {
            tokio::time::sleep(STARVATION_INTERVAL).await;
            let earlier = std::mem::replace(&mut last, Times::read(store));
            let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
            if let Some((later, earlier)) = last.zip(earlier) {
                let earlier_read_bytes = std::mem::replace(&mut last_read_bytes, read_bytes());
                let is_disk_read = last_read_bytes > earlier_read_bytes;
                inbox.post(Input::Starvation((later - earlier).starvation_percent(cores), is_disk_read));
            }
        }
    }
}

/// How much the server has read that was not in the kernel's cache.
fn read_bytes() -> Option<u64> {
    Some(Process::myself().ok()?.io().ok()?.read_bytes)
}

impl Times {
    fn read(store: Pid) -> Option<Self> {
        let thread = Process::myself().ok()?.task_from_tid(store.as_raw_pid()).ok()?.schedstat().ok()?;
        let mut times = Self {
            running: Duration::from_nanos(thread.sum_exec_runtime).as_secs_f64(),
            queued: Duration::from_nanos(thread.run_delay).as_secs_f64(),
            process: Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).ok()?).as_secs_f64(),
            ..Self::default()
        };
        let allowed = sched_getaffinity(Some(store)).ok()?;
        for (core, ticks) in (0..CpuSet::MAX_CPU).zip(KernelStats::current().ok()?.cpu_time) {
            if allowed.is_set(core) {
                times.programs += (ticks.user + ticks.nice + ticks.system) as f64 / ticks_per_second() as f64;
                times.stolen += ticks.steal? as f64 / ticks_per_second() as f64;
            }
        }
        Some(times)
    }

    /// Of one interval. The wait in the queue is shared out between other programs and this one, by what else each has run.
    fn starvation_percent(self, cores: usize) -> u16 {
        let interval = STARVATION_INTERVAL.as_secs_f64();
        let programs = self.programs.max(self.process).max(f64::MIN_POSITIVE);
        let foreign = programs - self.process;
        let is_busy = self.process >= BUSY_SHARE * cores as f64 * interval;
        let foreign_share =
            if is_busy { 0.0 } else { foreign / (programs - self.running).max(foreign + 1e-3) };
        let lost = self.queued * foreign_share + self.running * self.stolen / programs;
        (100.0 * lost / self.running.max(RUNNING_SHARE_MIN * interval)).round() as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_others_take_counts() {
        let calm = Times { running: 0.4, queued: 0.0, process: 0.8, programs: 0.8, stolen: 0.0 };
        assert_eq!(calm.starvation_percent(2), 0);
        assert_eq!(Times { queued: 0.4, ..calm }.starvation_percent(2), 0, "behind its own threads");
        assert_eq!(
            Times { queued: 0.4, programs: 2.0, ..calm }.starvation_percent(2),
            75,
            "beside busy loops"
        );
        assert_eq!(Times { stolen: 0.4, ..calm }.starvation_percent(2), 50, "under a hypervisor");
        assert_eq!(Times { queued: 0.4, programs: 30.0, ..calm }.starvation_percent(1), 0, "at its quota");
        assert_eq!(Times::default().starvation_percent(2), 0);
    }

    #[test]
    fn an_idle_store_with_a_few_slow_wakes_is_not_starved() {
        let idle = Times { running: 0.005, queued: 0.02, process: 0.01, programs: 8.0, stolen: 0.0 };
        assert_eq!(idle.starvation_percent(8), 10);
    }
}
