//! Closing in on the highest rate that is sustained: stride until it is bracketed, then bisect.

const STRIDE: f64 = 1.25;
/// The search ends when a rate that failed is within this factor of one that held.
const PRECISION: f64 = 1.05;
const STEPS_MAX: usize = 12;

/// What the steps so far have shown.
pub struct Search {
    guess: f64,
    held: Option<f64>,
    failed: Option<f64>,
    steps: usize,
}

impl Search {
    pub fn starting_at(guess: f64) -> Self {
        Self { guess: guess.max(1.0), held: None, failed: None, steps: 0 }
    }

    /// The rate to try next, or none when it is time to stop.
    pub fn next_rate(&self) -> Option<f64> {
        match (self.held, self.failed) {
            _ if self.steps == STEPS_MAX => None,
            (None, None) => Some(self.guess),
            (Some(held), None) => Some(held * STRIDE),
            (None, Some(failed)) => Some(failed / STRIDE),
            (Some(held), Some(failed)) => (failed / held > PRECISION).then(|| (held * failed).sqrt()),
        }
    }

    pub fn note(&mut self, rate: f64, is_sustained: bool) {
        *(if is_sustained { &mut self.held } else { &mut self.failed }) = Some(rate);
        self.steps += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(guess: f64, capacity: f64) -> Option<f64> {
        let mut search = Search::starting_at(guess);
        while let Some(rate) = search.next_rate() {
            search.note(rate, rate <= capacity);
        }
        search.held
    }

    #[test]
    fn finds_the_capacity_from_above_or_below_and_always_ends() {
        for guess in [3000.0, 9900.0, 40_000.0] {
            assert!((10_000.0 / PRECISION..=10_000.0).contains(&search(guess, 10_000.0).unwrap()));
        }
        assert_eq!(search(1000.0, 0.0), None);
    }
}
