//! Looking for rot in what nobody reads.
//!
//! Every read is checksummed, so damage is never served. But a cold row may not be read until the day that it is
//! the last copy. So a server slowly reads all that it has, over and over: its log, and then each scope from a
//! snapshot, whose rows must add up to the scope's digest. Damage found here is an error like that of any read.

use seamline_cluster::{TICK_INTERVAL, Tuning};
use seamline_core::{Moment, Scope};
use seamline_log::LogLink;
use seamline_store::disk::Result;
use seamline_store::{Recount, State};

pub(super) enum Scrub {
    Resting { until: Moment },
    Log,
    Scope(Scope, Box<Recount>),
}

impl Scrub {
    /// Reads one tick's share. Returns whether that ended a pass over the whole disk.
    pub fn tick(&mut self, log: &mut LogLink, state: &State, tuning: &Tuning, now: Moment) -> Result<bool> {
        let bytes_max = (tuning.scrub_bytes_per_s as f64 * TICK_INTERVAL.as_secs_f64()).ceil() as usize;
        let finished = match self {
            Self::Resting { until } => {
                if *until <= now {
                    *self = Self::Log;
                }
                return Ok(false);
            }
            Self::Log => log.scrub(bytes_max).then_some(None),
            Self::Scope(scope, recount) => recount.step(bytes_max)?.then_some(Some(*scope)),
        };
        let Some(finished) = finished else { return Ok(false) };
        let next = state.scopes().find(|&scope| Some(scope) > finished);
        *self = match next.and_then(|scope| Some((scope, state.snapshot(scope)?))) {
            Some((scope, snapshot)) => Self::Scope(scope, Box::new(Recount::of(snapshot))),
            None => Self::Resting { until: now + tuning.scrub_pause },
        };
        Ok(matches!(self, Self::Resting { .. }))
    }
}
