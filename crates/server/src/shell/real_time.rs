//! Real-time priority for the threads that a sale passes through, if the operator asks for it.
//!
//! A sale is handed from thread to thread, and each is woken about a thousand times a second. Linux's ordinary scheduler
//! often queues the woken thread behind its waker, or behind another program, while a core is free. A real-time thread
//! goes to whichever core has the least urgent work, at once.
//!
//! A thread that spins while it waits for a less urgent one could keep that one off its core. So these threads hand work
//! over through locks, which sleep, and a server with one core stays with the ordinary scheduler.

#![allow(
    clippy::disallowed_methods,
    reason = "this is the shell, and it asks a thread of its own what is allowed"
)]

use std::num::NonZeroUsize;
use std::{io, thread};

/// Whose thread it is. The shorter its turns, and the more that waits for them, the sooner it runs.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    Store = 1,
    Feed = 2,
    /// Other servers' sales wait for it too. The threads that sync the two logs have the same.
    Log = 3,
}

/// Whether this server's threads are to run in real time.
#[derive(Clone, Copy)]
pub(crate) struct RealTime(bool);

impl RealTime {
    /// If it is wanted and cannot be had, the server says why, and runs without.
    pub fn new(is_wanted: bool) -> Self {
        if !is_wanted {
            return Self(false);
        }
        let outcome = match thread::available_parallelism().map_or(1, NonZeroUsize::get) {
            1 => Err(io::Error::other("it takes two cores")),
            _ => thread::spawn(|| raise(Urgency::Log)).join().expect("one system call cannot panic"),
        };
        if let Err(error) = &outcome {
            tracing::warn!(%error, "running without real-time priority: it needs Linux, and `ulimit -r 3`");
        }
        Self(outcome.is_ok())
    }

    /// Applies to this thread alone. Those that it starts, such as RocksDB's, are ordinary ones.
    pub fn enter(self, urgency: Urgency) {
        if self.0 {
            raise(urgency).ok();
        }
    }

    /// The same for a thread whose work another does if it does not come. As an ordinary one, it then takes no core from the
    /// thread that wakes it, nor from any other, before that one's time is up.
    pub fn enter_as_helper(self, urgency: Urgency) {
        if self.0 { raise(urgency) } else { wake_gently() }.ok();
    }
}

#[cfg(target_os = "linux")]
fn raise(urgency: Urgency) -> io::Result<()> {
    set_policy(nix::libc::SCHED_FIFO, urgency as i32)
}

#[cfg(target_os = "linux")]
fn wake_gently() -> io::Result<()> {
    set_policy(nix::libc::SCHED_BATCH, 0)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither nix nor rustix wraps this call")]
fn set_policy(policy: i32, priority: i32) -> io::Result<()> {
    use nix::libc::{SCHED_RESET_ON_FORK, SYS_sched_setscheduler, syscall};

    // SAFETY: the kernel's `sched_param` is one `int`, which the call only reads.
    let result = unsafe { syscall(SYS_sched_setscheduler, 0, policy | SCHED_RESET_ON_FORK, &priority) };
    nix::errno::Errno::result(result).map(drop).map_err(Into::into)
}

#[cfg(not(target_os = "linux"))]
fn raise(_: Urgency) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn wake_gently() -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    /// It is the 40th field, and the 38th after the thread's name.
    fn own_priority() -> u8 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(37).unwrap().parse().unwrap()
    }

    #[test]
    fn only_the_thread_that_enters_is_raised_and_only_where_that_is_allowed() {
        for is_wanted in [false, true] {
            let real_time = RealTime::new(is_wanted);
            let priorities = thread::spawn(move || {
                real_time.enter(Urgency::Feed);
                (own_priority(), thread::spawn(own_priority).join().unwrap())
            });
            let expected = if is_wanted && real_time.0 { Urgency::Feed as u8 } else { 0 };
            assert_eq!(priorities.join().unwrap(), (expected, 0));
        }
    }
}
