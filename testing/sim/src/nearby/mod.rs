//! The production mesh of hints, on a site that has lost its uplink. `seamline-sim nearby` runs it.
//!
//! A seed draws a site's size and layout, and how its devices find each other. They then scan and refund, while they are
//! killed, lose power, wander off and are split. Once all is healed, every gate must come to have every hint, and a fresh
//! one must reach them all within a second.

mod handheld;
mod measure;
mod papers;
mod site;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use seamline_nearby::Hint;

pub(crate) use self::handheld::{CHANNEL, Job};
pub use self::measure::{DarkSite, measure_dark_site};
pub use self::papers::PlainPapers;
pub(crate) use self::site::Site;
use crate::story::survive;
use crate::violation::{Rule, Verdict};

const STEP: Duration = Duration::from_millis(100);
/// Two parts of a site that each have enough links meet again only by a probe.
const HEALING_TIME: Duration = Duration::from_secs(120);

/// Who is within reach of whom. Zones lie in a row, and only the two supervisors on the border of each pair reach both.
#[derive(Clone)]
struct Layout {
    /// For each device, twice the number of its zone, or the odd number between two.
    places: Vec<usize>,
    away: BTreeSet<usize>,
    /// One side of a split, if there is one.
    side: BTreeSet<usize>,
}

/// Runs one seed.
pub fn run_dark_site(seed: u64) -> Verdict {
    survive(|| tell(seed).map(drop))
}

fn tell(seed: u64) -> Verdict<Site> {
    let mut site = Site::new(seed, &[])?;
    let mut count = |most: usize| site.random.random_range(0..=most);
    let zones = 1 + count(2);
    let borders = 2 * (zones - 1);
    let jobs = [(Job::Supervisor, borders + count(12)), (Job::Gate, 2 + count(12)), (Job::Till, count(12))];
    let mut site = Site::new(seed, &jobs)?;
    let place = |device| if device < borders { device | 1 } else { 2 * site.random.random_range(0..zones) };
    let places = (0..jobs.iter().map(|(_, count)| count).sum()).map(place).collect();
    let mut layout = Layout { places, away: BTreeSet::new(), side: BTreeSet::new() };
    layout.impose(&mut site);
    if site.random.random() { site.introduce_by_server() } else { site.introduce_by_multicast() }?;
    site.run_for(Duration::from_secs(5))?;
    site.all().for_each(|device| site.handhelds[device].write(true));

    let mut hints = Vec::new();
    for _ in 0..300 {
        hints.extend(write_somewhere(&mut site)?);
        if site.random.random_ratio(1, 5) {
            strike(&mut site, &mut layout)?;
        }
        site.run_for(STEP)?;
    }
    Layout { away: BTreeSet::new(), side: BTreeSet::new(), ..layout }.impose(&mut site);
    site.all().try_for_each(|device| {
        if site.handhelds[device].mesh.is_none() { site.start(device) } else { Ok(()) }
    })?;
    let took = site.await_everywhere(&hints, HEALING_TIME)?;
    site.run_for(HEALING_TIME - took)?;

    let before = site.traffic;
    for _ in 0..10 {
        let fresh = Vec::from_iter(write_somewhere(&mut site)?);
        let took = site.await_everywhere(&fresh, Duration::from_secs(1))?;
        site.run_for(Duration::from_secs(1) - took)?;
    }
    let calls_per_s = (site.traffic.calls - before.calls) as f64 / 10.0 / site.handhelds.len() as f64;
    Rule::Quiet
        .require(calls_per_s < 2.0, || format!("each device still makes {calls_per_s} calls a second"))?;
    Ok(site)
}

fn write_somewhere(site: &mut Site) -> Verdict<Option<Hint>> {
    let writers = [site.running(Job::Gate), site.running(Job::Supervisor)].concat();
    writers.choose(&mut site.random).map(|&device| site.write(device)).transpose()
}

fn strike(site: &mut Site, layout: &mut Layout) -> Verdict {
    let device = site.random.random_range(0..site.handhelds.len());
    match site.random.random_range(0..10) {
        _ if site.handhelds[device].mesh.is_none() => site.start(device)?,
        _ if layout.away.remove(&device) => {}
        0..=1 => site.stop(device, false),
        2..=3 => site.stop(device, true),
        4..=5 => drop(layout.away.insert(device)),
        6 => layout.side = site.all().filter(|_| site.random.random()).collect(),
        7 => layout.side.clear(),
        _ => site.handhelds[device].write(true),
    }
    layout.impose(site);
    Ok(())
}

impl Layout {
    fn impose(&self, site: &mut Site) {
        let Self { places, away, side } = self.clone();
        site.in_reach = Box::new(move |one, other| {
            places[one].abs_diff(places[other]) <= 1 + (places[one] & places[other] & 1)
                && !away.contains(&one)
                && side.contains(&one) == side.contains(&other)
        });
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    #[test]
    fn the_first_dark_sites_are_clean() {
        (0..60).into_par_iter().for_each(|seed| assert_eq!(run_dark_site(seed), Ok(()), "in seed {seed}"));
    }

    #[test]
    fn a_dark_site_replays_exactly() {
        assert_eq!(tell(7).unwrap().traffic, tell(7).unwrap().traffic);
    }
}
