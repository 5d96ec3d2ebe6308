//! What processes and the whole machine use, as the kernel counts it. Nothing is asked of the process.

use std::path::Path;
use std::time::Duration;

use procfs::process::{Process, Stat, all_processes};
use procfs::{CurrentSI, KernelStats};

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

/// The CPU time that all the machine's cores have spent on anything.
pub fn machine_cpu_time() -> Option<Duration> {
    let total = KernelStats::current().ok()?.total;
    Some(from_ticks(total.user + total.nice + total.system + total.irq? + total.softirq?))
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
