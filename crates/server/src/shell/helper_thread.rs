//! The thread that files a large step's rows under their shapes, while the store's thread writes them and gives receipts.

use std::io;
use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::thread::{self, Scope};

use seamline_cluster::Errand;

use super::log_thread::AbortOnPanic;
use super::real_time::{RealTime, Urgency};

/// With fewer, it would only take a core from the store, the log or a feed.
const CORES_MIN: usize = 4;

/// Returns the way to offer it work. It ends when that is dropped.
pub(super) fn start<'scope>(
    scope: &'scope Scope<'scope, '_>,
    real_time: RealTime,
) -> io::Result<Box<dyn Fn(Errand)>> {
    if thread::available_parallelism().map_or(1, NonZeroUsize::get) < CORES_MIN {
        return Ok(Box::new(drop));
    }
    let (offers, errands) = mpsc::sync_channel(1);
    thread::Builder::new().name("helper".into()).spawn_scoped(scope, move || {
        let _guard = AbortOnPanic;
        real_time.enter(Urgency::Store);
        errands.into_iter().for_each(Errand::run);
    })?;
    Ok(Box::new(move |errand| drop(offers.try_send(errand))))
}
