//! Asking a disk that has failed a sync whether it still fails, so that no call is refused for a trouble that is over.
//!
//! A commit only reaches memory, and must save nothing if it fails. So it goes by the last sync, and cannot wait for the
//! driver's next, which may need the caller's thread. That sync is therefore tried again here, on a thread of its own.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Mutex, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use seamline_device_store::{Disk, Written};

use super::files::Files;
use crate::Witness;
use crate::io::DISK_RETRY_INTERVAL;

/// A caller waits no longer for a disk that has failed, and may now hang.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// A disk that takes longer than this to fail is left to the driver for a while, or it would hold up every call.
const QUICK_FAILURE_TIME: Duration = Duration::from_millis(50);

pub(super) struct Recheck {
    files: Weak<Files>,
    /// The outcome of the last try that was slow, and when the next may begin.
    slow: Mutex<Option<(Receiver<bool>, Instant)>>,
}

impl Recheck {
    pub fn new(files: Weak<Files>) -> Self {
        Self { files, slow: Mutex::default() }
    }

    /// Whether a sync succeeds now. It is made only if `unsaved` says what it must cover.
    pub fn can_save(&self, unsaved: impl FnOnce(&Disk) -> Option<(Written, Option<Witness>)>) -> bool {
        let mut slow = self.slow.lock().unwrap_or_else(PoisonError::into_inner);
        slow.take_if(|(outcome, next_at)| {
            *next_at <= Instant::now() && outcome.try_recv() != Err(TryRecvError::Empty)
        });
        let Some(files) = self.files.upgrade().filter(|_| slow.is_none()) else { return false };
        let Some((written, witness)) = unsaved(&files.disk) else { return false };
        let began = Instant::now();
        let (sender, outcome) = mpsc::sync_channel(1);
        let sync = move || {
            let has_saved = files.disk.sync_through(written, witness).is_ok();
            // The directory must not still be locked once the caller goes on.
            drop(files);
            sender.send(has_saved).ok();
        };
        thread::Builder::new().name("recheck".into()).spawn(sync).ok();
        let has_saved = outcome.recv_timeout(WAIT_MAX) == Ok(true);
        if !has_saved && began.elapsed() > QUICK_FAILURE_TIME {
            *slow = Some((outcome, Instant::now() + DISK_RETRY_INTERVAL));
        }
        has_saved
    }
}
