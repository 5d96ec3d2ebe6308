//! The figures that are timed at the gates.
//!
//! Every confirmed sale and every scan is looked for at every timed gate of its site. Each pair is one
//! arrival, and one that is not found took for ever.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;

use super::due::Request;
use super::figures::Figure;
use super::legs::Leg;
use super::run::{touches, waiting};
use super::{Report, Run, percentile_ms, worst};
use crate::timings::{Action, Source};
use crate::world::{ActionId, DeviceIndex, Job, Kind, SiteIndex};

/// A fault that begins while a sale is on its way is to blame for it, unless the sale was already this late.
const IN_FLIGHT_S_MAX: f64 = 5.0;
const WORST_SPAN_S: f64 = 5.0;
const WORST_SPAN_STEP_S: f64 = 0.5;
/// How much of the time before a flash sale its bystanders are also compared with.
const BEFORE_FLASH_S: f64 = 20.0;

/// One sale or scan at one gate, neither of which was excused.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub tapped_s: f32,
    pub wait_s: f32,
    pub what: What,
    /// Whether it was on its way during the part of a server fault's window that tap to gate leaves out.
    pub is_in_window: bool,
    pub has_claimed: Option<bool>,
    pub legs_s: [f32; 3],
    pub longest_leg: Leg,
    /// The lab host of the device at which that leg ended.
    pub host: u16,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum What {
    Sale(Source),
    SaleFromOtherSite,
    Scan,
}

pub(super) struct Arrivals {
    /// In order of their taps.
    pub by_site: Vec<Vec<Arrival>>,
    /// When the last of the backlog showed at the last gate.
    backlog_visible_s: Option<f64>,
    /// For each device, when it was under a fault or draining.
    excuses: Vec<Vec<Range<f64>>>,
}

impl Arrival {
    pub fn is_sale(&self) -> bool {
        matches!(self.what, What::Sale(_))
    }
}

impl Arrivals {
    pub fn new(run: &Run) -> Self {
        let fleet = &run.world.fleet;
        let mut bound_for = vec![Vec::new(); fleet.sites.len()];
        let is_for_gates = |action: &Action| matches!(action.kind, Kind::Sale | Kind::Scan | Kind::Backlog);
        for (id, action) in run.actions().filter(|(_, action)| action.is_confirmed() && is_for_gates(action))
        {
            bound_for[action.other_site.unwrap_or(fleet[id.device].site).0].push((id, action));
        }
        let excuses: Vec<_> = run.devices.iter().map(|timings| run.excuses(timings.device)).collect();
        let at_site = |(site, actions): (usize, &Vec<_>)| {
            let gates = timed_gates(run, site);
            let mut arrivals = Vec::new();
            let backlog_s =
                worst(gates.into_iter().map(|gate| at_gate(run, &excuses, gate, actions, &mut arrivals)));
            sort_by_tap(&mut arrivals);
            (arrivals, backlog_s)
        };
        let (by_site, backlog_s): (_, Vec<_>) = bound_for.par_iter().enumerate().map(at_site).unzip();
        Self { by_site, backlog_visible_s: worst(backlog_s), excuses }
    }

    pub fn add_figures(&self, run: &Run, report: &mut Report) {
        let calm = |share, test: &(dyn Fn(&Arrival) -> bool + Sync)| {
            self.at_worst_site(share, |arrival| !arrival.is_in_window && test(arrival))
        };
        report.tap_to_gate_p50_ms = Figure(calm(0.5, &Arrival::is_sale));
        report.tap_to_gate_p99_ms = Figure(calm(0.99, &Arrival::is_sale));
        report.scan_to_gate_p99_ms = Figure(calm(0.99, &|arrival| arrival.what == What::Scan));
        let kinds = [
            ("assortment", What::Sale(Source::Assortment)),
            ("site_claim", What::Sale(Source::SiteSeam)),
            ("tour_claim", What::Sale(Source::TourSeam)),
            ("other_site", What::SaleFromOtherSite),
        ];
        for (name, what) in kinds {
            report.note_figure(
                &format!("tap_to_gate_{name}_p50_ms"),
                calm(0.5, &|arrival| arrival.what == what),
            );
            report.note_figure(
                &format!("tap_to_gate_{name}_p99_ms"),
                calm(0.99, &|arrival| arrival.what == what),
            );
        }
        report.note("arrivals_timed", self.by_site.iter().map(Vec::len).sum::<usize>());

        let windows: Vec<_> =
            run.fault_windows().iter().map(|window| self.worst_span(window, run.duration_s())).collect();
        report.fault_window_p99_ms = Figure(worst(windows.iter().copied()));
        report.note("fault_windows_p99_ms", windows.into_iter().map(Figure).collect::<Vec<_>>());

        let flashes = run.flash_spans();
        let is_during = |span: &Range<f64>, arrival: &Arrival| span.contains(&arrival.tapped_s.into());
        let is_quiet =
            |arrival: &Arrival| arrival.is_sale() && !flashes.iter().any(|span| is_during(span, arrival));
        let usual = calm(0.99, &is_quiet);
        let rises = flashes.iter().flat_map(|span| {
            let during = calm(0.99, &|arrival| arrival.is_sale() && is_during(span, arrival));
            let lead_up = span.start - BEFORE_FLASH_S..span.start;
            let before = calm(0.99, &|arrival| is_during(&lead_up, arrival) && is_quiet(arrival));
            [usual, before].map(|baseline| Some(during? - baseline?))
        });
        report.bystander_p99_rise_ms = Figure(worst(rises));

        report.backlog_visible_s =
            Figure(self.backlog_visible_s.and_then(|at_s| run.since_backlog_returned(at_s)));
    }

    /// Adds the figures of tap to gate in which each of some requests that were denied is a sale that never arrived.
    pub fn add_served<'a>(
        &self,
        run: &Run,
        denied: impl Iterator<Item = &'a Request<'a>>,
        report: &mut Report,
    ) {
        let gates: Vec<_> = (0..self.by_site.len()).map(|site| timed_gates(run, site)).collect();
        let windows = run.excused_windows();
        let mut by_site = self.by_site.clone();
        for &Request { till, action, .. } in denied {
            let is_excused = |device| self.is_excused(device, &waiting(action));
            if action.kind == Kind::Sale && action.other_site.is_none() && !is_excused(till) {
                let never = Arrival {
                    tapped_s: action.scheduled_s as f32,
                    wait_s: f32::INFINITY,
                    what: What::Sale(action.source),
                    is_in_window: touches(&windows, &waiting(action)),
                    has_claimed: None,
                    legs_s: [f32::INFINITY, 0.0, 0.0],
                    longest_leg: Leg::Rights,
                    host: run.world.fleet[till].host as u16,
                };
                let site = run.world.fleet[till].site.0;
                by_site[site].extend(gates[site].iter().filter(|&&gate| !is_excused(gate)).map(|_| never));
            }
        }
        by_site.par_iter_mut().for_each(|arrivals| sort_by_tap(arrivals));
        let served = Self { by_site, backlog_visible_s: None, excuses: Vec::new() };
        report.served_p99_ms =
            Figure(served.at_worst_site(0.99, |arrival| !arrival.is_in_window && arrival.is_sale()));
        let in_windows =
            run.fault_windows().into_iter().map(|window| served.worst_span(&window, run.duration_s()));
        report.note_figure("served_fault_window_p99_ms", worst(in_windows));
    }

    /// Whether tap to gate leaves out what a device was doing in a span of time, because of a fault of its own.
    pub fn is_excused(&self, device: DeviceIndex, span: &Range<f64>) -> bool {
        touches(&self.excuses[device.0 as usize], span)
    }

    fn at_worst_site(&self, share: f64, test: impl Fn(&Arrival) -> bool + Sync) -> Option<f64> {
        let at_site = |arrivals: &Vec<Arrival>| {
            percentile_ms(waits_s(arrivals.iter().filter(|arrival| test(arrival))), share)
        };
        worst(self.by_site.par_iter().map(at_site).collect::<Vec<_>>())
    }

    /// The p99 of sales in the worst few seconds of a window, at the worst site.
    fn worst_span(&self, window: &Range<f64>, duration_s: f64) -> Option<f64> {
        let window = window.start..window.end.min(duration_s);
        let sites = (0..self.by_site.len()).into_par_iter();
        worst(sites.map(|site| self.worst_span_at(site, &window)).collect::<Vec<_>>())
    }

    /// The same at one site.
    pub fn worst_span_at(&self, site: usize, window: &Range<f64>) -> Option<f64> {
        let last_start_s = (window.end - WORST_SPAN_S).max(window.start);
        let steps = ((last_start_s - window.start) / WORST_SPAN_STEP_S).ceil() as usize;
        let in_span = |arrivals: &[Arrival], step: usize| {
            let start_s = (window.start + step as f64 * WORST_SPAN_STEP_S).min(last_start_s);
            // The first span also has the sales that the fault caught on their way.
            let from_s = if step == 0 { start_s - IN_FLIGHT_S_MAX } else { start_s };
            let [from, to] = [from_s, start_s + WORST_SPAN_S]
                .map(|at_s| arrivals.partition_point(|arrival| f64::from(arrival.tapped_s) < at_s));
            let is_caught = |arrival: &&Arrival| {
                arrival.is_sale() && f64::from(arrival.tapped_s + arrival.wait_s) >= start_s
            };
            percentile_ms(waits_s(arrivals[from..to].iter().filter(is_caught)), 0.99)
        };
        worst((0..=steps).map(|step| in_span(&self.by_site[site], step)))
    }
}

fn sort_by_tap(arrivals: &mut [Arrival]) {
    arrivals.sort_unstable_by(|one, other| one.tapped_s.total_cmp(&other.tapped_s));
}

pub(super) fn timed_gates(run: &Run, site: usize) -> Vec<DeviceIndex> {
    run.world
        .fleet
        .devices_where(|gate| gate.site == SiteIndex(site) && gate.job == Job::Gate { is_timed: true })
}

/// When each sale and scan first showed at a gate.
pub(super) fn first_sightings(run: &Run, gate: DeviceIndex) -> HashMap<ActionId, f32> {
    run.device(gate).sightings.iter().rev().copied().collect()
}

/// Adds one gate's arrivals. Returns when it had shown the whole backlog, if its site had one.
fn at_gate(
    run: &Run,
    excuses: &[Vec<Range<f64>>],
    gate: DeviceIndex,
    actions: &[(ActionId, &Action)],
    arrivals: &mut Vec<Arrival>,
) -> Option<f64> {
    let first_seen = first_sightings(run, gate);
    let windows = run.excused_windows();
    let mut backlog_s = None;
    for &(id, action) in actions.iter().filter(|(id, _)| id.device != gate) {
        let seen_s = first_seen.get(&id).map_or(f64::INFINITY, |&seen_s| seen_s.into());
        let what = match action.kind {
            Kind::Backlog => {
                backlog_s = worst([backlog_s, Some(seen_s)]);
                continue;
            }
            Kind::Scan => What::Scan,
            _ if action.other_site.is_some() => What::SaleFromOtherSite,
            _ => What::Sale(action.source),
        };
        let on_its_way = action.scheduled_s..seen_s.min(action.scheduled_s + IN_FLIGHT_S_MAX);
        let touches = |spans: &[Range<f64>]| touches(spans, &on_its_way);
        if !touches(&excuses[id.device.0 as usize]) && !touches(&excuses[gate.0 as usize]) {
            let (tapped_s, wait_s) = (action.scheduled_s as f32, (seen_s - action.scheduled_s) as f32);
            let longest_leg = Leg::longest(action, seen_s);
            let waiter = if longest_leg == Leg::Gate { gate } else { id.device };
            arrivals.push(Arrival {
                tapped_s,
                wait_s,
                what,
                is_in_window: touches(&windows),
                has_claimed: action.has_claimed,
                legs_s: Leg::lengths_s(action, seen_s).map(|length_s| length_s as f32),
                longest_leg,
                host: run.world.fleet[waiter].host as u16,
            });
        }
    }
    // A gate that was lost for good owes nobody the backlog.
    backlog_s
        .filter(|at_s| at_s.is_finite() || excuses[gate.0 as usize].iter().all(|span| span.end.is_finite()))
}

fn waits_s<'a>(arrivals: impl Iterator<Item = &'a Arrival>) -> impl Iterator<Item = f64> {
    arrivals.map(|arrival| arrival.wait_s.into())
}
