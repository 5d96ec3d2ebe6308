//! Looking for rot in what nobody reads.
//!
//! Every read is checksummed, so damage is never served. But a cold row may not be read until the day that it is
//! the last copy. So a server slowly reads all that it has, over and over: its log, and then each scope from a
//! snapshot, whose rows must add up to the scope's digest. Damage found here is an error like that of any read.

use seamline_cluster::{TICK_INTERVAL, Tuning};
use seamline_core::{Moment, Scope};
use seamline_log::LogLink;
use seamline_store::{Recount, State};

use crate::bulk::{BulkJob, Job};

pub(super) enum Scrub {
    Resting {
        until: Moment,
    },
    Log,
    Scope(Scope, Box<Recount>),
    /// The bulk part is reading a page of this scope, or has read its last.
    Reading(Scope),
    Read(Scope),
}

impl Scrub {
    /// Reads one tick's share. Returns whether that ended a pass over the whole disk.
    pub fn tick(
        &mut self,
        log: &mut LogLink,
        state: &State,
        tuning: &Tuning,
        jobs: &mut Vec<BulkJob>,
        now: Moment,
    ) -> bool {
        let bytes_max = (tuning.scrub_bytes_per_s as f64 * TICK_INTERVAL.as_secs_f64()).ceil() as usize;
        let finished = match std::mem::replace(self, Self::Log) {
            Self::Resting { until } if until <= now => return false,
            Self::Log if log.scrub(bytes_max) => {
                // A block that was cached before it rotted would pass for intact.
                state.empty_cache();
                None
            }
            Self::Read(scope) => Some(scope),
            Self::Scope(scope, recount) => {
                jobs.push(BulkJob(Job::Scrub { recount, bytes_max }));
                *self = Self::Reading(scope);
                return false;
            }
            waiting => {
                *self = waiting;
                return false;
            }
        };
        let next = state.scopes().find(|&scope| Some(scope) > finished);
        *self = match next.and_then(|scope| Some((scope, state.snapshot(scope)?))) {
            Some((scope, snapshot)) => Self::Scope(scope, Box::new(Recount::of(snapshot))),
            None => Self::Resting { until: now + tuning.scrub_pause },
        };
        matches!(self, Self::Resting { .. })
    }

    pub fn on_read(&mut self, rest: Option<Box<Recount>>) {
        let Self::Reading(scope) = *self else { unreachable!("a page was asked for") };
        *self = rest.map_or(Self::Read(scope), |rest| Self::Scope(scope, rest));
    }
}
