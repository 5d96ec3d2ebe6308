//! Leaving the odd refunded seat of a sold-out rush to the customers who are nearest its seam.
//!
//! Every desk sees such a seat come free. If each sent a claim for it, all but one of those customers would wait a round
//! trip to hear "no". So a far desk with a crowd lets a seat stay free for as long as its own round trip takes. A nearer
//! desk has had it by then, or has no crowd. Little goes unsold for this, since a crowd has another customer at any moment.

use std::ops::Range;
use std::time::Duration;

use seamline_core::{Moment, Units};

/// It is a crowd once so many have been refused, each this soon after the last.
const REFUSALS_MIN: u32 = 8;
const REFUSAL_GAP_MAX: Duration = Duration::from_millis(200);
/// More seats than this are a new release, of which a far desk can expect its share.
const ODD_SEATS_MAX: u64 = 16;
/// A customer hardly notices a shorter round trip to the seam. A longer one was an election or a recall.
const FAR: Range<Duration> = Duration::from_millis(25)..Duration::from_millis(400);

#[derive(Default)]
pub struct Crowd {
    refusals: u32,
    refused_at: Moment,
    /// The quickest so far.
    round_trip: Option<Duration>,
    /// The seats that have been free at every look since that moment.
    lingering: (Units, Moment),
}

impl Crowd {
    /// Whether there is a crowd, and it is far from the seam.
    pub fn is_far(&self, now: Moment) -> bool {
        let is_crowd = self.refusals >= REFUSALS_MIN && now - self.refused_at <= REFUSAL_GAP_MAX;
        is_crowd && self.round_trip.is_some_and(|time| FAR.contains(&time))
    }

    pub fn note_refusal(&mut self, now: Moment) {
        let earlier = if now - self.refused_at <= REFUSAL_GAP_MAX { self.refusals } else { 0 };
        (self.refusals, self.refused_at) = (earlier.saturating_add(1), now);
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trip = Some(self.round_trip.map_or(time, |quickest| quickest.min(time)));
    }

    /// Looks at an item's free seats, and says whether a nearer desk may well be taking them.
    pub fn yields(&mut self, now: Moment, free: &Units) -> bool {
        if !self.is_far(now) || free.len() > ODD_SEATS_MAX {
            self.lingering = Default::default();
            return false;
        }
        let still_free = &self.lingering.0 & free;
        self.lingering =
            if still_free.is_empty() { (free.clone(), now) } else { (still_free, self.lingering.1) };
        Some(now - self.lingering.1) < self.round_trip
    }
}
