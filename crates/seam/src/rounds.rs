//! All the seams that a server leads decide together, so that their entries share one sync and one write to each voter.

use std::time::Duration;

use seamline_core::Moment;

use super::leader::PROMPT_INTERVAL;

#[derive(Default)]
pub(super) struct Rounds {
    /// The soonest that the next can be. One that only refuses costs no sync, and does not count.
    earliest_at: Moment,
    is_put_off: bool,
}

impl Rounds {
    /// When the next round is, if the first leader has work at `due_at`.
    pub fn next_at(&self, due_at: Moment) -> Moment {
        due_at.max(self.earliest_at)
    }

    /// If there is a round now, the time by which work must fall due to be part of it. Work that would get into the same
    /// batch anyway is brought forward.
    ///
    /// Nothing leaves a turn before its end. So a turn that has cuts for gates, or sales for the log, puts the round off to
    /// the next, which follows at once.
    pub fn open(
        &mut self,
        due_at: Option<Moment>,
        has_sales: bool,
        beat: Duration,
        now: Moment,
    ) -> Option<Moment> {
        let is_due = due_at.is_some_and(|at| self.next_at(at) <= now);
        self.is_put_off = is_due && has_sales && !self.is_put_off;
        (is_due && !self.is_put_off).then_some(now + beat)
    }

    pub fn note_proposed(&mut self, now: Moment) {
        self.earliest_at = now + PROMPT_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_gives_way_to_sales_once_and_then_keeps_its_distance() {
        let (now, beat, mut rounds) = (Moment::default(), Duration::from_millis(10), Rounds::default());
        assert_eq!(rounds.open(Some(now), true, beat, now), None);
        assert_eq!(rounds.open(Some(now), true, beat, now), Some(now + beat));
        rounds.note_proposed(now);
        assert_eq!(rounds.open(Some(now), false, beat, now), None);
        assert_eq!(rounds.next_at(now), now + PROMPT_INTERVAL);
    }
}
