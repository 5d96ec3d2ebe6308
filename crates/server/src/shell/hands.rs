//! The threads that help the store with large steps: they open batches, merge parts, write shards and free rows.

use std::io;
use std::num::NonZeroUsize;
use std::thread::{self, Scope};

use seamline_store::{Crew, Shift};

use super::log_thread::AbortOnPanic;
use super::real_time::{RealTime, Urgency};

/// With fewer, they would only take cores from the store, the log or a feed.
const CORES_MIN: usize = 4;
/// A step has too few parts for more.
const HANDS_MAX: usize = 4;

/// They end when the shift is dropped. The store waits for what they have begun, so they are as urgent as it is.
pub(super) fn start<'scope>(
    scope: &'scope Scope<'scope, '_>,
    real_time: RealTime,
) -> io::Result<(Crew, Option<Shift>)> {
    let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    if cores < CORES_MIN {
        return Ok((Crew::default(), None));
    }
    let (crew, shift) = Crew::hire();
    for crew in std::iter::repeat_n(crew.clone(), (cores / 2).min(HANDS_MAX)) {
        thread::Builder::new().name("hand".into()).spawn_scoped(scope, move || {
            let _guard = AbortOnPanic;
            real_time.enter_as_helper(Urgency::Store);
            crew.work();
        })?;
    }
    Ok((crew, Some(shift)))
}
