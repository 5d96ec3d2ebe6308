//! How far a device's outbox is parked already, so that it need not send all that again. The device keeps no count of its own.
//!
//! It parks its outbox in order, and the outbox begins where its last cut left off. So a group that was parked under the same
//! cut stands for all before it. Late groups have no cut, and two copies of a device may keep different ones, so each is looked up.

use std::ops::Range;

use seamline_core::protocol::{Hello, OwnGroup};
use seamline_core::{Dot, RunId, WriterId, fail_point};
use seamline_store::State;
use seamline_store::disk::Result;

use super::rows::{self, Origin};

/// So many late groups are looked up for one greeting. The device sends the rest again.
const LATE_LOOKUPS_MAX: usize = 1 << 14;

/// A group, by its run's place in the greeting and its sequence number.
type Place = (usize, u64);

/// The marks after which the device uploads. They stop one group short. That one brings the receipt, and names what the next follows.
pub(super) fn marks(origin: Origin, hello: &Hello, state: &State) -> Result<Vec<Dot>> {
    let (last_late, has_all_late) = last_late(origin, hello, state)?;
    let last_timely = if has_all_late { last_timely(origin, hello, state)? } else { None };
    let Some((place, sequence)) = last_timely.or(last_late) else { return Ok(Vec::new()) };
    let mark = |run, sequence| OwnGroup { run, sequence }.dot(origin.1);
    let earlier = hello.runs[..place].last().filter(|&&run| run != hello.runs[place]);
    let marks = earlier.map(|&run| mark(run, u64::MAX)).into_iter();
    Ok(marks.chain([mark(hello.runs[place], sequence.saturating_sub(1))]).collect())
}

/// The last late group up to which all are merged, or parked as late. And whether that is all of them.
fn last_late(origin @ (home, device): Origin, hello: &Hello, state: &State) -> Result<(Option<Place>, bool)> {
    let (mut last, mut lookups) = (None, 0..LATE_LOOKUPS_MAX);
    for (place, (&run, Range { start, end })) in hello.runs.iter().zip(&hello.late_runs).enumerate() {
        // A device may offer days of groups that came on time, and their mark passes them all.
        let marked = state.mark(home, WriterId::of_run(device, run))?.min(end.saturating_sub(1));
        for sequence in marked.max(*start)..*end {
            let name = OwnGroup { run, sequence };
            let is_here = lookups.next().is_some()
                && (state.is_merged(home, name.dot(device))?
                    || rows::get(origin, name, state)?
                        .is_some_and(|it| it.is_late || fail_point!("late-run-overtakes-its-elder")));
            if !is_here {
                return Ok((last, false));
            }
            last = Some((place, sequence));
        }
    }
    Ok((last, true))
}

fn last_timely(origin: Origin, hello: &Hello, state: &State) -> Result<Option<Place>> {
    let late_runs = hello.late_runs.len();
    for (place, &run) in hello.runs.iter().enumerate().skip(late_runs).rev() {
        let end = hello.run_ends.get(place - late_runs).copied().unwrap_or(u64::MAX);
        let Some(name) = last_of_run(origin, run, end, state)? else { continue };
        let is_of_this_outbox = rows::get(origin, name, state)?.is_some_and(|it| {
            !it.is_late && it.greeting.incarnation == hello.incarnation && it.greeting.shown == hello.shown
        });
        return Ok(is_of_this_outbox.then_some((place, name.sequence)));
    }
    Ok(None)
}

/// A parked group before `end` whose successor is not, found by bisection.
fn last_of_run(origin: Origin, run: RunId, mut end: u64, state: &State) -> Result<Option<OwnGroup>> {
    let first = rows::first(origin, Some(run), state)?;
    let Some(mut last) = first.map(|it| it.name).filter(|it| it.sequence < end) else { return Ok(None) };
    while last.sequence + 1 < end {
        let middle = OwnGroup { run, sequence: last.sequence.midpoint(end) };
        if rows::is_parked(origin, middle, state)? {
            last = middle;
        } else {
            end = middle.sequence;
        }
    }
    Ok(Some(last))
}
