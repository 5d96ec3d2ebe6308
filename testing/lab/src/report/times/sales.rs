//! The legs of ordinary sales, with the exclusions of tap to gate.

use itertools::Itertools;
use rayon::prelude::*;

use super::{cell, machines, table};
use crate::report::arrivals::{Arrival, What};
use crate::report::legs::{Leg, calm_sales};
use crate::report::{Arrivals, Run, percentile_ms, share_of};
use crate::timings::Source;

const SHARES: [f64; 3] = [0.5, 0.9, 0.99];
const LEGS: [&str; 4] = ["tap to answer", "answer to receipt", "receipt to gate", "tap to gate"];

/// Whom a sale had to ask for its rights.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Nobody,
    OwnSite,
    Tour,
}

impl Asked {
    fn of(sale: &Arrival) -> Self {
        match (sale.has_claimed, sale.what) {
            (Some(false), _) => Self::Nobody,
            (_, What::Sale(Source::TourSeam)) => Self::Tour,
            _ => Self::OwnSite,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Nobody => "held",
            Self::OwnSite => "claimed, of the site or the assortment",
            Self::Tour => "claimed, of the tour",
        }
    }

    /// Each of [`LEGS`] with the workload's round trips, one sync on each disk, a seam in the region, and no CPU.
    fn floors_ms(self, run: &Run) -> [f64; 4] {
        let (network, disks) = (&run.world.workload.network, run.world.workload.disks);
        let device_sync_ms = disks.device_sync_ms.unwrap_or(0.0);
        let two_disks_ms = network.device_ms + network.region_ms + disks.server_sync_ms.unwrap_or(0.0);
        let answer_ms = device_sync_ms + if self == Self::Nobody { 0.0 } else { two_disks_ms };
        [answer_ms, two_disks_ms, device_sync_ms, answer_ms + two_disks_ms + device_sync_ms]
    }
}

pub(super) fn legs(run: &Run, arrivals: &Arrivals) -> String {
    let all = || arrivals.by_site.iter().flat_map(|site| calm_sales(site));
    let kinds = [Asked::Nobody, Asked::OwnSite, Asked::Tour].into_iter().cartesian_product(0..LEGS.len());
    let row = |(asked, leg): (Asked, usize)| {
        let length_s = |sale: &Arrival| f64::from(*sale.legs_s.get(leg).unwrap_or(&sale.wait_s));
        let lengths_s: Vec<_> = all().filter(|sale| Asked::of(sale) == asked).map(length_s).collect();
        let percent = share_of(all().map(|sale| Asked::of(sale) == asked)).map(|share| share * 100.0);
        let kind = if leg == 0 { format!("{}: {}%", asked.name(), cell(percent, 1)) } else { String::new() };
        let measured = SHARES.map(|share| cell(percentile_ms(lengths_s.iter().copied(), share), 0));
        [&[kind, LEGS[leg].to_owned(), cell(Some(asked.floors_ms(run)[leg]), 0)], &measured[..]].concat()
    };
    let rows: Vec<_> = kinds.collect_vec().into_par_iter().map(row).collect();
    table(&["sales, at all sites", "leg, ms", "floor", "p50", "p90", "p99"], rows)
}

pub(super) fn by_site_ms(arrivals: &Arrivals, share: f64) -> Vec<Option<f64>> {
    let at_site = |site: &Vec<Arrival>| percentile_ms(calm_sales(site).map(|sale| sale.wait_s.into()), share);
    arrivals.by_site.par_iter().map(at_site).collect()
}

/// The slowest tenth of the sites, and the median one to compare them with.
pub(super) fn last_sites(run: &Run, arrivals: &Arrivals) -> String {
    let timed = by_site_ms(arrivals, 0.99).into_iter().enumerate().filter_map(|(site, ms)| Some((site, ms?)));
    let ranked = timed.sorted_by(|one, other| other.1.total_cmp(&one.1)).collect_vec();
    let ranks = (0..ranked.len().div_ceil(10)).chain([ranked.len() / 2]).unique();
    let row = |rank: usize| {
        let &(index, p99_ms) = ranked.get(rank)?;
        let site = &run.world.fleet.sites[index];
        let slowest =
            calm_sales(&arrivals.by_site[index]).filter(|sale| f64::from(sale.wait_s) * 1e3 >= p99_ms);
        let slowest = slowest.collect_vec();
        let percent = |count: usize| format!("{:.0}%", 100.0 * count as f64 / slowest.len().max(1) as f64);
        let legs = Leg::ALL.map(|leg| percent(slowest.iter().filter(|sale| sale.longest_leg == leg).count()));
        let by_host = slowest.iter().counts_by(|sale| sale.host);
        let (host, count) = by_host.into_iter().max_by_key(|&(host, count)| (count, host))?;
        let stolen = cell(machines::stolen_percent(run, host.into()), 0);
        let servers = run.servers.iter().filter(|server| site.hosts.contains(&server.server)).collect_vec();
        Some(vec![
            format!("{}: {}", rank + 1, site.name),
            cell(Some(p99_ms), 0),
            legs.join("; "),
            servers.iter().map(|server| cell(machines::store_percent(run, server), 0)).join("; "),
            servers.iter().map(|server| cell(machines::starved_percent(run, server), 0)).join("; "),
            format!("{} on host {host}, which lost {stolen}%", percent(count)),
        ])
    };
    let heads = [
        "site, by rank from the last",
        "p99, ms",
        "longest leg of its slowest 1%: rights; till; receipt; gate",
        "its servers' store threads, % busy",
        "its servers, % starved",
        "where most of those waited",
    ];
    table(&heads, ranks.filter_map(row))
}
