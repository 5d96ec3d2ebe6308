//! The only source of chance in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A seeded generator, with the kinds of draw that the simulator makes.
pub(crate) struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Dice of their own for one part, so that a change to that part leaves the others' draws alone.
    pub fn fork(&mut self) -> Self {
        Self::new(self.number())
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_ratio(chance, 100)
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    /// Every order of magnitude in the range is as likely as any other, so small values are common.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.within(low.max(1).ilog2()..=high.ilog2());
        self.within(low.max(1 << bits)..=high.min((2 << bits) - 1))
    }

    /// A time on such a scale.
    pub fn millis(&mut self, range_ms: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.scale(range_ms.start() * 1000..=range_ms.end() * 1000))
    }

    /// Any time up to `limit`, evenly.
    pub fn up_to(&mut self, limit: Duration) -> Duration {
        Duration::from_micros(self.within(0..=limit.as_micros() as u64))
    }

    /// One of some fixed choices.
    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.within(0..N)]
    }

    /// One of some items, if there are any.
    pub fn pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).cloned()
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }
}
