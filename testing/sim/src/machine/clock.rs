//! One machine's monotonic clock: it starts anywhere, runs fast or slow, and may leap ahead.

use std::time::Duration;

use seamline_core::Moment;

use crate::dice::Dice;

const TRUE_RATE_PERMILLE: u32 = 1000;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    /// What it read at the true time `set_at`.
    reading: Duration,
    set_at: Duration,
    rate_permille: u32,
}

impl Clock {
    pub fn new(now: Duration, dice: &mut Dice) -> Self {
        let reading = if dice.percent(50) { Duration::ZERO } else { dice.millis(1..=100_000_000) };
        Self { reading, set_at: now, rate_permille: TRUE_RATE_PERMILLE }
    }

    pub fn read(&self, now: Duration) -> Moment {
        Moment(self.reading + (now - self.set_at) * self.rate_permille / TRUE_RATE_PERMILLE)
    }

    /// The true time by which it will read `moment`, if nothing more happens to it.
    pub fn reaches(&self, moment: Moment, now: Duration) -> Duration {
        let wait = (moment - self.read(now)) * TRUE_RATE_PERMILLE / self.rate_permille;
        // Rounding down would wake a process just before its timer, for nothing.
        now + wait + Duration::from_micros(1)
    }

    /// Leaps ahead by up to an hour, or changes pace by up to a factor of three.
    pub fn disturb(&mut self, now: Duration, dice: &mut Dice) {
        if dice.percent(50) {
            self.leap(dice.millis(50..=3_600_000));
        } else {
            self.set_rate(dice.scale(333..=3000) as u32, now);
        }
    }

    pub fn leap(&mut self, time: Duration) {
        self.reading += time;
    }

    pub fn keep_true_pace(&mut self, now: Duration) {
        self.set_rate(TRUE_RATE_PERMILLE, now);
    }

    pub fn set_rate(&mut self, rate_permille: u32, now: Duration) {
        *self = Self { reading: self.read(now).0, set_at: now, rate_permille };
    }
}
