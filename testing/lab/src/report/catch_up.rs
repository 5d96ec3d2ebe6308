//! How long a device takes, once its faults are over, to show what had been received by then.
//!
//! A gate owes its site's sales and scans, and a till its stall's sales. Refunds, upgrades and notes are not looked
//! for: they arrive in the same cuts.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;

use super::figures::Figure;
use super::{Report, Run, percentile_ms};
use crate::timings::{DeviceTimings, Spell};
use crate::workload::Cause;
use crate::world::{ActionId, Device, Job, Kind, SiteIndex};

/// What a device watches: a site's gate list, or the orders of one of its stalls.
type Watch = (SiteIndex, Option<usize>);

/// Some faults on one device that overlap.
struct Episode {
    span: Range<f64>,
    /// When its process was last allowed to start. What it showed before then, it has to show again.
    started_s: f64,
}

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    let owed = owed(run);
    let waits_s = |are_gates: bool| -> Vec<f64> {
        let devices =
            run.devices.par_iter().filter(|timings| run.world.fleet[timings.device].is_gate() == are_gates);
        let of_device = |timings: &DeviceTimings| {
            let owed = owed.get(&watch_of(&run.world.fleet[timings.device]));
            catch_ups_s(run, timings, owed.map_or(&[], Vec::as_slice))
        };
        devices.flat_map_iter(of_device).collect()
    };
    let (gates_s, tills_s) = (waits_s(true), waits_s(false));
    report.catch_up_p99_ms = Figure(percentile_ms(gates_s.iter().chain(&tills_s).copied(), 0.99));
    report.note_figure("catch_up_gates_p99_ms", percentile_ms(gates_s, 0.99));
    report.note_figure("catch_up_tills_p99_ms", percentile_ms(tills_s, 0.99));
}

fn watch_of(device: &Device) -> Watch {
    (
        device.site,
        if let Job::Till { stall } | Job::Gateway { stall, .. } = device.job { Some(stall) } else { None },
    )
}

/// What each watch should come to show, with the times of the receipts.
fn owed(run: &Run) -> BTreeMap<Watch, Vec<(ActionId, f64)>> {
    let mut owed = BTreeMap::<Watch, Vec<_>>::new();
    for (id, action) in run.actions().filter(|(_, action)| action.confirmation_received_s < f64::INFINITY) {
        let device = &run.world.fleet[id.device];
        let mut add = |watch| owed.entry(watch).or_default().push((id, action.confirmation_received_s));
        if matches!(action.kind, Kind::Sale | Kind::Flash(_) | Kind::Backlog) {
            add(watch_of(device));
            add((action.other_site.unwrap_or(device.site), None));
        } else if action.kind == Kind::Scan {
            add(watch_of(device));
        }
    }
    owed
}

/// One wait for each episode that ended. A wait that the next episode cuts short counts as far as it got.
fn catch_ups_s(run: &Run, timings: &DeviceTimings, owed: &[(ActionId, f64)]) -> Vec<f64> {
    let episodes = episodes(run, &timings.spells);
    let ended = episodes.iter().enumerate().filter(|(_, episode)| episode.span.end.is_finite());
    let wait_s = |(index, episode): (usize, &Episode)| {
        let valid = timings.sightings.iter().filter(|&&(_, seen_s)| f64::from(seen_s) >= episode.started_s);
        let first_seen: HashMap<_, _> = valid.rev().copied().collect();
        let received = owed.iter().filter(|&&(_, received_s)| received_s < episode.span.end);
        let seen_s =
            received.map(|(id, _)| first_seen.get(id).map_or(f64::INFINITY, |&seen_s| seen_s.into()));
        let next_s = episodes.get(index + 1).map_or(f64::INFINITY, |next| next.span.start);
        seen_s.fold(episode.span.end, f64::max).min(next_s) - episode.span.end
    };
    ended.map(wait_s).collect()
}

/// The times are the workload's, so a process that is slow to start is slow to catch up.
fn episodes(run: &Run, spells: &[Spell]) -> Vec<Episode> {
    let workload = &run.world.workload;
    let mut episodes = Vec::<Episode>::new();
    let mut started_s = f64::NEG_INFINITY;
    for spell in spells {
        let mut span = match spell.cause {
            Cause::Backlog => f64::NEG_INFINITY..run.backlog_returned_s().unwrap_or(f64::INFINITY),
            Cause::Fault(index) => {
                workload.faults[index].at_s..workload.faults[index].until_s(run.duration_s())
            }
        };
        if run.harm(spell.cause).kills() {
            started_s = started_s.max(span.end);
        }
        if let Some(last) = episodes.pop_if(|last| span.start <= last.span.end) {
            span = last.span.start..last.span.end.max(span.end);
        }
        episodes.push(Episode { span, started_s });
    }
    episodes
}
