//! Every action of a run as one row of CSV, for the questions that the report does not answer.

use std::io::Write;

use anyhow::Result;
use foldhash::HashMap;
use serde::Serialize;

use super::Run;
use super::arrivals::{first_sightings, timed_gates};
use super::reach::{Counting, Reach};
use super::refusals::{aftermath, is_refused};
use super::stock::StockHistory;
use crate::timings::Action;
use crate::world::{ActionId, DeviceIndex, Line};

/// Waits are from the tap. One that never ended is empty.
#[derive(Serialize)]
struct Row {
    site: usize,
    host: usize,
    device: u32,
    kind: String,
    tapped_ms: i64,
    issued_ms: Option<i64>,
    answer: String,
    answered_ms: Option<i64>,
    confirmed_ms: Option<i64>,
    received_ms: Option<i64>,
    first_gate_ms: Option<i64>,
    last_gate_ms: Option<i64>,
    has_claimed: Option<bool>,
    source: String,
    other_site: Option<usize>,
    /// The ranks of the items that were asked for or given back. `s7` is any seat of section 7.
    items: String,
    /// For a request that was not served, whether every line had units until 5 s after the reply.
    had_units: Option<bool>,
}

pub(super) fn write(run: &Run, output: impl Write) -> Result<()> {
    let mut table = csv::Writer::from_writer(output);
    let seen = sightings(run);
    let requests =
        || run.devices.iter().flat_map(|timings| timings.actions.iter().chain(&timings.turned_away));
    let lines =
        requests().filter(|action| is_refused(action)).flat_map(|action| &action.wanted).copied().collect();
    let reach = Reach::new(&run.world.catalog, &StockHistory::new(run), &lines, Counting::SoldOrStranded);
    for timings in &run.devices {
        for (id, action) in timings.numbered() {
            table.serialize(row(run, &reach, timings.device, action, seen.get(&id)))?;
        }
        for customer in &timings.turned_away {
            table.serialize(row(run, &reach, timings.device, customer, None))?;
        }
    }
    Ok(table.flush()?)
}

/// When each sale and scan showed at the first of the timed gates, and at the last that showed it.
fn sightings(run: &Run) -> HashMap<ActionId, (f32, f32)> {
    let mut seen = HashMap::<ActionId, (f32, f32)>::default();
    let gates = (0..run.world.fleet.sites.len()).flat_map(|site| timed_gates(run, site));
    for (id, seen_s) in gates.flat_map(|gate| first_sightings(run, gate)) {
        let (first_s, last_s) = seen.entry(id).or_insert((seen_s, seen_s));
        *first_s = first_s.min(seen_s);
        *last_s = last_s.max(seen_s);
    }
    seen
}

fn row(run: &Run, reach: &Reach, device: DeviceIndex, action: &Action, seen_s: Option<&(f32, f32)>) -> Row {
    let milliseconds = |seconds: f64| (seconds * 1e3).round() as i64;
    let wait_ms = |until_s: f64| until_s.is_finite().then(|| milliseconds(until_s - action.scheduled_s));
    let wanted = action.wanted.iter().map(|line| match line {
        Line::Item(item) => item.0.to_string(),
        Line::AnySeat(section) => format!("s{section}"),
    });
    let returned = action.returned.iter().map(|(_, item, _)| item.0.to_string());
    Row {
        site: run.world.fleet[device].site.0,
        host: run.world.fleet[device].host,
        device: device.0,
        kind: format!("{:?}", action.kind),
        tapped_ms: milliseconds(action.scheduled_s),
        issued_ms: wait_ms(action.issued_s),
        answer: format!("{:?}", action.answer),
        answered_ms: wait_ms(action.answered_s),
        confirmed_ms: wait_ms(action.confirmed_s),
        received_ms: wait_ms(action.confirmation_received_s),
        first_gate_ms: seen_s.and_then(|seen_s| wait_ms(seen_s.0.into())),
        last_gate_ms: seen_s.and_then(|seen_s| wait_ms(seen_s.1.into())),
        has_claimed: action.has_claimed,
        source: format!("{:?}", action.source),
        other_site: action.other_site.map(|site| site.0),
        items: wanted.chain(returned).collect::<Vec<_>>().join(" "),
        had_units: (is_refused(action) && !action.wanted.is_empty())
            .then(|| reach.had_some(&action.wanted, &aftermath(action))),
    }
}
