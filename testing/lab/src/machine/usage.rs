//! What processes and the whole machine use, as the kernel counts it. Nothing is asked of the process.

use std::path::Path;
use std::time::Duration;

use procfs::process::{Process, Stat, all_processes};
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

/// What all the machine's cores have spent their time on.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is named for what it holds")]
pub struct CoreTimes {
    pub user_s: f64,
    pub system_s: f64,
    pub interrupts_s: f64,
    /// Idle, while some thread waited for a disk.
    pub disk_s: f64,
    pub idle_s: f64,
    pub stolen_s: f64,
}

impl CoreTimes {
    /// Since the machine started.
    pub fn read() -> Option<Self> {
        let total = KernelStats::current().ok()?.total;
        let seconds = |ticks| from_ticks(ticks).as_secs_f64();
        Some(Self {
            user_s: seconds(total.user + total.nice),
            system_s: seconds(total.system),
            interrupts_s: seconds(total.irq? + total.softirq?),
            disk_s: seconds(total.iowait?),
            idle_s: seconds(total.idle),
            stolen_s: seconds(total.steal?),
        })
    }

    /// The time in which they ran anything.
    pub fn busy_s(&self) -> f64 {
        self.user_s + self.system_s + self.interrupts_s
    }

    /// All of it.
    pub fn total_s(&self) -> f64 {
        self.busy_s() + self.disk_s + self.idle_s + self.stolen_s
    }
}

/// The CPU time that a process has used, in user and kernel mode, over all its threads.
pub fn cpu_time(id: u32) -> Option<Duration> {
    let stat = Process::new(id as i32).ok()?.stat().ok()?;
    Some(from_ticks(stat.utime + stat.stime))
}

/// The same for a process and its children, both those that run and those that it has waited for.
pub fn family_cpu_time(id: u32) -> Option<Duration> {
    let ticks = |stat: &Stat| stat.utime + stat.stime + (stat.cutime + stat.cstime).unsigned_abs();
    let parent = Process::new(id as i32).ok()?.stat().ok().filter(|stat| stat.state != 'Z')?;
    let all = all_processes().ok()?.flatten().flat_map(|process| process.stat());
    let children: u64 = all.filter(|stat| stat.ppid == parent.pid).map(|stat| ticks(&stat)).sum();
    Some(from_ticks(ticks(&parent) + children))
}

/// How much the machine has written to its disks.
pub fn machine_written_bytes() -> Option<u64> {
    Some(u64::try_from(*procfs::vmstat().ok()?.get("pgpgout")?).ok()? << 10)
}

/// How much a process has written to real disks, in whole pages.
pub fn written_bytes(id: u32) -> Option<u64> {
    Some(Process::new(id as i32).ok()?.io().ok()?.write_bytes)
}

/// How much a process has read from real disks and written to them.
pub fn disk_traffic_bytes(id: u32) -> Option<u64> {
    Process::new(id as i32).ok()?.io().ok().map(|io| io.read_bytes + io.write_bytes)
}

/// The most memory that a process has had resident at once.
pub fn peak_resident_bytes(id: u32) -> Option<u64> {
    Some(Process::new(id as i32).ok()?.status().ok()?.vmhwm? << 10)
}

/// A process's resident memory, with each shared page divided among those that share it.
pub fn proportional_bytes(id: u32) -> Option<u64> {
    let rollup = Process::new(id as i32).ok()?.smaps_rollup().ok()?;
    rollup.memory_map_rollup.iter().next()?.extension.map.get("Pss").copied()
}

/// The size of all the files under a path.
pub fn disk_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// Whether every thread of a process has stopped or ended. A signal takes a moment to reach them all.
pub(super) fn is_still(id: u32) -> bool {
    let Ok(threads) = Process::new(id as i32).and_then(|process| process.tasks()) else { return true };
    threads
        .flatten()
        .filter_map(|thread| thread.stat().ok())
        .all(|stat| matches!(stat.state, 'T' | 'Z' | 'X'))
}

fn from_ticks(ticks: u64) -> Duration {
    Duration::from_secs_f64(ticks as f64 / procfs::ticks_per_second() as f64)
}
