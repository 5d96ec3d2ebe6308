//! Where a sale's time went: whether it waited for a grant, and which leg of a slow one was the longest.
//!
//! These explain tap to gate, and have the same exclusions. They replace no figure.

use super::arrivals::Arrival;
use super::{Arrivals, Report, Run, percentile_ms, share_of, worst};
use crate::timings::Action;

/// A sale is slow beyond this, unless the workload expects something else of tap to gate.
const SLOW_MS_DEFAULT: f64 = 250.0;
const PERIOD_S: f64 = 5.0;

/// A part of the way from the tap to the gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Leg {
    /// From the tap until it was confirmed, if it waited for a grant.
    Rights,
    /// The same if it did not: the till's own CPU and disk.
    Till,
    /// From then until it had a receipt.
    Receipt,
    /// From then until it showed at the gate.
    Gate,
}

impl Leg {
    pub const ALL: [Self; 4] = [Self::Rights, Self::Till, Self::Receipt, Self::Gate];

    /// How long a confirmed action took until its answer, from then until its receipt, and from then until it showed.
    pub fn lengths_s(action: &Action, seen_s: f64) -> [f64; 3] {
        // A gate may hear of a sale before its till has reported the receipt, or even the confirmation.
        let confirmed_s = action.confirmed_s.min(seen_s);
        let received_s = action.confirmation_received_s.clamp(confirmed_s, seen_s);
        [confirmed_s - action.scheduled_s, received_s - confirmed_s, seen_s - received_s]
    }

    /// The longest of those. If it never showed, that is the leg that never ended.
    pub fn longest(action: &Action, seen_s: f64) -> Self {
        let first = if action.has_claimed == Some(false) { Self::Till } else { Self::Rights };
        std::iter::zip([first, Self::Receipt, Self::Gate], Self::lengths_s(action, seen_s))
            .reduce(|longest, leg| if leg.1 > longest.1 { leg } else { longest })
            .map_or(first, |leg| leg.0)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Rights => "rights",
            Self::Till => "till",
            Self::Receipt => "receipt",
            Self::Gate => "gate",
        }
    }
}

pub(super) fn add_figures(run: &Run, arrivals: &Arrivals, report: &mut Report) {
    let everywhere = || arrivals.by_site.iter().flat_map(|site| calm_sales(site));
    report.note_figure("sales_claimed_share", share_of(everywhere().filter_map(|sale| sale.has_claimed)));
    for (class, has_claimed) in [("held", false), ("claimed", true)] {
        for (share, suffix) in [(0.5, "p50_ms"), (0.99, "p99_ms")] {
            let by_site = arrivals.by_site.iter().map(|site| {
                let sales = calm_sales(site).filter(|sale| sale.has_claimed == Some(has_claimed));
                percentile_ms(sales.map(|sale| sale.wait_s.into()), share)
            });
            report.note_figure(&format!("tap_to_gate_{class}_{suffix}"), worst(by_site));
        }
    }

    let slow_ms = slow_ms(run);
    let mut overall = Tally::default();
    let mut by_site = vec![Tally::default(); arrivals.by_site.len()];
    let mut by_host = vec![Tally::default(); run.hosts.len()];
    let mut by_period = vec![Tally::default(); (run.duration_s() / PERIOD_S) as usize + 1];
    for (site, tally) in arrivals.by_site.iter().zip(&mut by_site) {
        for sale in calm_sales(site) {
            let period = (f64::from(sale.tapped_s) / PERIOD_S) as usize;
            let host = &mut by_host[usize::from(sale.host)];
            for tally in [&mut overall, &mut *tally, host].into_iter().chain(by_period.get_mut(period)) {
                tally.count(sale, slow_ms);
            }
        }
    }
    for leg in Leg::ALL {
        report.note_figure(&format!("slow_by_{}_share", leg.name()), overall.share(leg));
    }
    report.note("slow_sales", Vec::from_iter(overall.describe(&format!("over {slow_ms} ms"))));
    let sites = run.world.fleet.sites.iter().zip(&by_site);
    let sites = sites.filter_map(|(site, tally)| tally.describe(&site.name));
    report.note("slow_sales_by_site", sites.collect::<Vec<_>>());
    let hosts =
        by_host.iter().enumerate().filter_map(|(host, tally)| tally.describe(&format!("host {host}")));
    report.note("slow_sales_by_host", hosts.collect::<Vec<_>>());
    let periods = by_period.iter().enumerate();
    let periods =
        periods.filter_map(|(period, tally)| tally.describe(&format!("from {} s", period as f64 * PERIOD_S)));
    report.note("slow_sales_by_time", periods.collect::<Vec<_>>());
}

/// The wait beyond which a sale is slow.
pub(super) fn slow_ms(run: &Run) -> f64 {
    let expected = run.world.workload.expect.get("tap_to_gate_p99_ms");
    expected.and_then(|bound| bound.max).unwrap_or(SLOW_MS_DEFAULT)
}

pub(super) fn calm_sales(site: &[Arrival]) -> impl Iterator<Item = &Arrival> {
    site.iter().filter(|arrival| arrival.is_sale() && !arrival.is_in_window)
}

/// Some arrivals, with the slow ones by their longest leg.
#[derive(Clone, Default)]
struct Tally {
    all: u64,
    slow: [u64; Leg::ALL.len()],
}

impl Tally {
    fn count(&mut self, sale: &Arrival, slow_ms: f64) {
        self.all += 1;
        self.slow[sale.longest_leg as usize] += u64::from(f64::from(sale.wait_s) * 1e3 > slow_ms);
    }

    fn share(&self, leg: Leg) -> Option<f64> {
        super::ratio(self.slow[leg as usize] as f64, self.all as f64)
    }

    /// One line for people, if any were slow.
    fn describe(&self, subject: &str) -> Option<String> {
        let slow = Some(self.slow.iter().sum::<u64>()).filter(|&slow| slow > 0)? as f64;
        let legs = Leg::ALL
            .map(|leg| format!("{} {:.0}%", leg.name(), 100.0 * self.slow[leg as usize] as f64 / slow));
        let percent = 100.0 * slow / self.all as f64;
        Some(format!("{subject}: {percent:.2}% of sales; longest leg: {}", legs.join(", ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::Kind;

    #[test]
    fn a_sale_is_put_down_to_its_longest_leg_or_the_one_that_never_ended() {
        let longest = |has_claimed, confirmed_s, confirmation_received_s, seen_s| {
            let tap = Action::new(Kind::Sale, 0.0);
            Leg::longest(
                &Action { has_claimed: Some(has_claimed), confirmed_s, confirmation_received_s, ..tap },
                seen_s,
            )
        };
        assert_eq!(longest(true, 3.0, 4.0, 5.0), Leg::Rights);
        assert_eq!(longest(false, 3.0, 4.0, 5.0), Leg::Till);
        assert_eq!(longest(true, 1.0, 4.0, 5.0), Leg::Receipt);
        assert_eq!(longest(true, 1.0, 2.0, 5.0), Leg::Gate);
        assert_eq!(longest(true, 3.0, 60.0, 4.0), Leg::Rights, "a late receipt did not hold up the gate");
        assert_eq!(longest(true, 3.0, f64::INFINITY, f64::INFINITY), Leg::Receipt);
        assert_eq!(longest(true, 3.0, 4.0, f64::INFINITY), Leg::Gate);
    }
}
