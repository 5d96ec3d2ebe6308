//! Asking a disk that has failed a sync whether it still fails, so that no call is refused for a trouble that is over.
//!
//! A commit only reaches memory, and must save nothing if it fails. So it goes by the last sync, and cannot wait for the
//! driver's next, which may need the caller's thread. That sync is therefore tried again here, on a thread of its own.
//!
//! A disk that fails slowly, or hangs, would hold up every call. But one slow try says nothing of the disk, since a busy
//! machine delays any thread. So the callers share an allowance of time to wait, and go by the old error only while that is spent.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Mutex, PoisonError, Weak};
use std::time::Duration;

use seamline_device_store::{Disk, Written};
use seamline_platform::thread;
use seamline_platform::time::Instant;

use super::files::Files;
use crate::Witness;

/// How long callers may wait for tries that fail, and one caller for a try that does not end.
const ALLOWANCE: Duration = Duration::from_secs(2);
/// It takes this many times as long to earn the allowance back as to spend it.
const EARNING_RATIO: u32 = 10;

pub(super) struct Recheck {
    files: Weak<Files>,
    tries: Mutex<Tries>,
}

#[derive(Default)]
struct Tries {
    /// When the allowance will be whole again.
    earned_at: Option<Instant>,
    /// The outcome of the last try, if that has outlasted its caller's wait.
    unfinished: Option<Receiver<bool>>,
}

impl Recheck {
    pub fn new(files: Weak<Files>) -> Self {
        Self { files, tries: Mutex::default() }
    }

    /// Whether a sync succeeds now. It is made only if `unsaved` says what it must cover.
    pub fn can_save(&self, unsaved: impl FnOnce(&Disk) -> Option<(Written, Option<Witness>)>) -> bool {
        let mut tries = self.tries.lock().unwrap_or_else(PoisonError::into_inner);
        let began = Instant::now();
        let Some(files) = self.files.upgrade().filter(|_| tries.may_begin(began)) else { return false };
        let Some((written, witness)) = unsaved(&files.disk) else { return false };
        let (sender, outcome) = mpsc::sync_channel(1);
        let sync = move || {
            let has_saved = files.disk.sync_through(written, witness).is_ok();
            // The directory must not still be locked once the caller goes on.
            drop(files);
            sender.send(has_saved).ok();
        };
        thread::Builder::new().name("recheck".into()).spawn(sync).ok();
        let heard = thread::receive(&outcome, ALLOWANCE);
        if heard == Some(true) {
            *tries = Tries::default();
            return true;
        }
        tries.spend(began, began.elapsed());
        tries.unfinished = heard.is_none().then_some(outcome);
        false
    }
}

impl Tries {
    fn may_begin(&mut self, now: Instant) -> bool {
        self.unfinished.take_if(|outcome| outcome.try_recv() != Err(TryRecvError::Empty));
        self.unfinished.is_none() && self.earned_at.is_none_or(|at| at < now + ALLOWANCE * EARNING_RATIO)
    }

    fn spend(&mut self, began: Instant, waited: Duration) {
        self.earned_at = Some(self.earned_at.map_or(began, |at| at.max(began)) + waited * EARNING_RATIO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long so many calls wait in all, one after another, if each try takes that long to fail.
    fn waited(calls: u32, failure: Duration) -> Duration {
        let (mut tries, start) = (Tries::default(), Instant::now());
        let mut now = start;
        for _ in 0..calls {
            if tries.may_begin(now) {
                tries.spend(now, failure);
                now += failure;
            }
        }
        now - start
    }

    #[test]
    fn a_few_slow_failures_do_not_keep_the_next_call_from_trying() {
        assert_eq!(waited(4, Duration::from_millis(400)), Duration::from_millis(1600));
    }

    #[test]
    fn a_disk_that_always_fails_slowly_holds_up_only_the_first_calls() {
        assert!(waited(10_000, Duration::from_millis(100)) < ALLOWANCE * 2);
    }
}
