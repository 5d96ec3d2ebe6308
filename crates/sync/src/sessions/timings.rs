//! The last day of what tills have said about their sales' speed, with how late the gates were then. Only operators look
//! at this, and a restart forgets it.
//!
//! The work is for each report and not for each sale. A till can lie, but only about its own site, and the memory is
//! bounded by the number of slots and of homes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::{Histogram, Moment, Scope};
use serde::{Deserialize, Serialize};

/// A look at a site's gates passes over every feed, so there is no more than one in this time.
const GATE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// How far back a chart goes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Span {
    /// 15 minutes.
    #[default]
    Minutes,
    /// 3 hours.
    Hours,
    /// 24 hours.
    Day,
}

/// What one server has of one site, for one step of a [`Span`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimingSlot {
    pub home: Scope,
    /// How long ago the step began.
    pub age: Duration,
    pub legs: Legs,
}

/// The two parts of tap to gate.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Legs {
    /// From each tap to its receipt, by the till's own clock.
    pub tills: Histogram,
    /// Samples of how much later than such a receipt the gates had the rows, by this server's clock.
    pub gates: Histogram,
}

#[derive(Default)]
pub(super) struct Timings {
    /// Oldest first, each with when it began. A step in which nothing was reported has no slot.
    slots: BTreeMap<(Scope, Span), VecDeque<(Moment, Legs)>>,
    next_sample_at: BTreeMap<Scope, Moment>,
}

impl Span {
    pub const ALL: [Self; 3] = [Self::Minutes, Self::Hours, Self::Day];

    /// The time that one point of the chart covers.
    pub fn step(self) -> Duration {
        Duration::from_secs(match self {
            Self::Minutes => 10,
            Self::Hours => 2 * 60,
            Self::Day => 15 * 60,
        })
    }

    /// How many points the chart has.
    pub fn steps(self) -> usize {
        if self == Self::Day { 96 } else { 90 }
    }
}

impl Legs {
    pub fn merge(&mut self, other: &Self) {
        self.tills.merge(&other.tills);
        self.gates.merge(&other.gates);
    }
}

impl Timings {
    pub fn record(
        &mut self,
        home: Scope,
        tills: Histogram,
        gate_delay: impl FnOnce() -> Option<Duration>,
        now: Moment,
    ) {
        let mut report = Legs { tills, gates: Histogram::default() };
        let next_sample_at = self.next_sample_at.entry(home).or_default();
        if *next_sample_at <= now {
            *next_sample_at = now + GATE_SAMPLE_INTERVAL;
            gate_delay().into_iter().for_each(|delay| report.gates.record(delay));
        }
        for span in Span::ALL {
            let step_s = span.step().as_secs();
            let began_at = Moment(Duration::from_secs(now.0.as_secs() / step_s * step_s));
            let slots = self.slots.entry((home, span)).or_default();
            match slots.back_mut().filter(|(at, _)| *at == began_at) {
                Some((_, legs)) => legs.merge(&report),
                None => slots.push_back((began_at, report.clone())),
            }
            if slots.len() > span.steps() {
                slots.pop_front();
            }
        }
    }

    pub fn slots(&self, span: Span, now: Moment) -> Vec<TimingSlot> {
        let mut found = Vec::new();
        for (&(home, _), slots) in self.slots.iter().filter(|((_, of), _)| *of == span) {
            found.extend(slots.iter().map(|(at, legs)| TimingSlot {
                home,
                age: now - *at,
                legs: legs.clone(),
            }));
        }
        found
    }
}
