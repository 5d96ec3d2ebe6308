//! All the seams that a server leads decide together, so that their entries share one sync and one write to each voter.

use std::time::Duration;

use seamline_core::Moment;

use super::leader::PROMPT_INTERVAL;

#[derive(Default)]
pub(super) struct Rounds {
    /// The soonest that the next can be. One that only refuses costs no sync, and does not count.
    earliest_at: Moment,
    /// Whether the store is busy. Rounds then keep a beat apart, since each costs seven turns, three syncs and a batch.
    pub is_sparing: bool,
}

impl Rounds {
    /// When the next round is, if the first leader has work at `due_at`.
    pub fn next_at(&self, due_at: Moment) -> Moment {
        due_at.max(self.earliest_at)
    }

    /// If there is a round now, the time by which work must fall due to be part of it. Work that would get into the same
    /// batch anyway is brought forward.
    pub fn open(&self, due_at: Option<Moment>, beat: Duration, now: Moment) -> Option<Moment> {
        due_at.is_some_and(|at| self.next_at(at) <= now).then_some(now + beat)
    }

    pub fn note_proposed(&mut self, beat: Duration, now: Moment) {
        self.earliest_at = now + if self.is_sparing { beat.max(PROMPT_INTERVAL) } else { PROMPT_INTERVAL };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_keeps_its_distance_from_the_last_that_proposed() {
        let (now, beat, mut rounds) = (Moment::default(), Duration::from_millis(10), Rounds::default());
        assert_eq!(rounds.open(Some(now), beat, now), Some(now + beat));
        rounds.note_proposed(beat, now);
        assert_eq!(rounds.open(Some(now), beat, now), None);
        assert_eq!(rounds.next_at(now), now + PROMPT_INTERVAL);
        rounds.is_sparing = true;
        rounds.note_proposed(beat, now);
        assert_eq!(rounds.next_at(now), now + beat);
    }
}
