//! Tap to gate, estimated without comparing any two clocks.
//!
//! A till times each sale from its tap to its receipt. The receipt leaves the server when the sale is merged, and the
//! gates' cuts leave after it, so the receipt's way to the till stands in for a cut's way to a gate. The server samples
//! what remains: how long its gates' rows waited for a cut, and how far the gates are behind in storing cuts. The
//! estimate is the sum of those two legs' percentiles. `docs/console.md` says what it leaves out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use seamline_core::{Scope, ServerId};
use seamline_server::{Finding, Inquiry, Legs, Span};
use serde::{Deserialize, Serialize};

use crate::axis::{Axis, unix_ms};
use crate::{Console, Error};

/// Tills report no more often than this.
const TIMINGS_LIFE: Duration = Duration::from_secs(5);

/// Whose tap to gate to show, and how far back.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default)]
pub struct TimingFilter {
    /// How far back.
    pub span: Span,
    /// Only this site's.
    pub site: Option<Scope>,
}

/// Tap to gate over time.
#[derive(Debug, Clone, Serialize)]
pub struct TapToGate {
    /// The times of the points.
    pub axis: Axis,
    /// For each step in which any till reported, the site with the worst p99.
    pub points: Vec<Option<SiteTiming>>,
    /// Each site over the whole span, the worst first.
    pub sites: Vec<SiteTiming>,
    /// The servers that do not answer. What tills told them is missing.
    pub unanswered: Vec<ServerId>,
}

/// One site's tap to gate, for some time.
#[derive(Debug, Clone, Serialize)]
pub struct SiteTiming {
    /// The site.
    pub site: Scope,
    /// How many sales were timed.
    pub timed: u64,
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The gates' part of that. None if no gate was watching, and then the figures are only of tap to receipt.
    pub gates_p99_ms: Option<u64>,
}

/// What the servers said, by site and by the middle of each of their steps.
pub(crate) struct Reports {
    slots: Vec<(Scope, u64, Legs)>,
    unanswered: Vec<ServerId>,
}

impl Console {
    /// Adds up what the running servers remember.
    pub async fn tap_to_gate(self: &Arc<Self>, filter: &TimingFilter) -> Result<TapToGate, Error> {
        let reports = self.timings[&filter.span].get(TIMINGS_LIFE, self.reports(filter.span)).await?;
        let axis = Axis::until(unix_ms(), filter.span);
        let mut steps = vec![BTreeMap::<_, Legs>::new(); axis.steps];
        let mut whole = BTreeMap::<_, Legs>::new();
        for (site, time_ms, legs) in &reports.slots {
            let is_wanted = filter.site.is_none_or(|wanted| wanted == *site);
            if let Some(step) = axis.step_at(*time_ms).filter(|_| is_wanted) {
                steps[step].entry(*site).or_default().merge(legs);
                whole.entry(*site).or_default().merge(legs);
            }
        }
        Ok(TapToGate {
            axis,
            points: steps.iter().map(|sites| worst_first(sites).into_iter().next()).collect(),
            sites: worst_first(&whole),
            unanswered: reports.unanswered.clone(),
        })
    }

    async fn reports(&self, span: Span) -> Result<Reports, Error> {
        let servers: Vec<_> = self.roll_call().await?.answers.keys().copied().collect();
        let ask =
            async |&server| (server, self.lines.inquire(server, Inquiry::Timings(span)).await, unix_ms());
        let mut reports = Reports { slots: Vec::new(), unanswered: Vec::new() };
        for (server, finding, now_ms) in join_all(servers.iter().map(ask)).await {
            let Ok(Finding::Timings(slots)) = finding else {
                reports.unanswered.push(server);
                continue;
            };
            for slot in slots {
                let middle_age = slot.age.saturating_sub(span.step() / 2);
                reports.slots.push((
                    slot.home,
                    now_ms.saturating_sub(middle_age.as_millis() as u64),
                    slot.legs,
                ));
            }
        }
        Ok(reports)
    }
}

fn worst_first(sites: &BTreeMap<Scope, Legs>) -> Vec<SiteTiming> {
    let timing = |(&site, Legs { tills, gates }): (&Scope, &Legs)| {
        let sum = |percent| Some(tills.percentile_ms(percent)? + gates.percentile_ms(percent).unwrap_or(0));
        let gates_p99_ms = gates.percentile_ms(99);
        Some(SiteTiming { site, timed: tills.count(), p50_ms: sum(50)?, p99_ms: sum(99)?, gates_p99_ms })
    };
    let mut timings: Vec<_> = sites.iter().filter_map(timing).collect();
    timings.sort_by_key(|timing| std::cmp::Reverse(timing.p99_ms));
    timings
}
