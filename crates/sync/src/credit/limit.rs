//! How much credit a server has: as much as keeps live work on time, wherever the bulk goes.
//!
//! A backlog is merged by three hosts and stored by its site's gates, and a live sale queues behind it at each. Prices
//! cannot say for how long. That depends on the machines, and on what else they are doing. So each server measures how
//! late live work is, as its [`Pressure`], and tells its neighbours. At every tick the credit moves by the worst.
//!
//! Waiting for a disk or an acknowledgement is no pressure, and must not lower the rate. By Little's law, what is under way is
//! the rate times how long it stays. So every limit here is for a usual commit, and grows with the time that commits take.

use std::time::Duration;

use seamline_cluster::{Pressure, Tuning};
use seamline_core::{Moment, fail_point};

use super::line::TURN_TIME;

/// The lowest credit, however late live work is for other reasons: one turn of one backlog. So nobody can stop those.
const PRICE_MIN: Duration = Duration::from_micros(500);
/// While many lines wait, it is this much for each: about six sales a second, or two top-ups. Their tills go on selling, and
/// with less than that the queue would grow for as long as the pressure lasted.
const PRICE_PER_LINE_MIN: Duration = Duration::from_micros(5);
/// The claims of pending sales add as much each, since a few tills may have thousands, and each has a customer. They add no
/// more than this, which is a tenth of the store's time, or a thousand claims a second.
const PENDING_PRICE_MAX: Duration = Duration::from_millis(2);
/// The highest. After a stall, all that is under way may be merged at once.
const PRICE_MAX: Duration = Duration::from_millis(48);
/// How far one tick raises it with no pressure, and lowers it with twice too much. A neighbour's answer takes three.
const RISE_PERCENT: u32 = 35;
const FALL_PERCENT: u32 = 40;
/// About twice as long as a busy server takes from an upload to its receipt.
const LIVE_STAY: Duration = Duration::from_millis(50);
/// What an idle server has room for: about 300 sales, or 2,000 claims that need no decision.
pub(super) const LIVE_PRICE_MIN: Duration = Duration::from_millis(12);

pub(super) struct Limit {
    price: Duration,
    /// Since the last tick, whether any bulk has been finished, and whether any has had to wait for that.
    pub has_repaid: bool,
    pub has_held_back: bool,
}

/// It starts at one line's turn, and sinks back to that while unused. Gates may be far slower than servers, and by the time
/// that they are seen to lag, three hosts have sent them several ticks' worth.
impl Default for Limit {
    fn default() -> Self {
        Self { price: TURN_TIME, has_repaid: false, has_held_back: false }
    }
}

impl Limit {
    /// How much bulk may be under way, by its price.
    pub fn price(&self) -> Duration {
        self.price
    }

    pub fn tick(&mut self, pressure: Pressure, waiting_lines: usize, pending_claims: usize) {
        let for_pending = (PRICE_PER_LINE_MIN * pending_claims as u32).min(PENDING_PRICE_MAX);
        let floor =
            (PRICE_PER_LINE_MIN * waiting_lines as u32 + for_pending).clamp(PRICE_MIN, LIVE_PRICE_MIN);
        let ceiling = match (self.has_held_back, self.has_repaid) {
            (true, true) => PRICE_MAX,
            // Nothing has moved, so nothing has been learned.
            (true, false) => self.price,
            (false, _) => TURN_TIME.max(self.price * (100 - FALL_PERCENT) / 100),
        };
        let percent = match pressure.percent() {
            low @ ..100 => 100 + RISE_PERCENT * (100 - low) / 100,
            high => 100 - FALL_PERCENT * (high.min(200) - 100) / 100,
        };
        *self = Self { price: (self.price * percent / 100).min(ceiling).max(floor), ..Self::default() };
    }
}

/// How many live writes may be under way: as many as the server has lately merged in [`LIVE_STAY`]. Whatever commits take
/// beyond the usual adds three times as much, since a write can wait for two syncs, and the limit must be able to rise.
///
/// By Little's law, that is how long they then take in an overload, on any machine. A fixed number would either cap a
/// fast server's rate, at so many for each round trip to a neighbour's disk, or make a slow one's turns long.
pub(super) struct LiveLimit {
    price: Duration,
    /// The price that is merged in a second. Slow commits come in bursts, so it is averaged over a stay.
    rate: f64,
    merged: Duration,
    since: Moment,
}

impl Default for LiveLimit {
    fn default() -> Self {
        Self { price: LIVE_PRICE_MIN, rate: 0.0, merged: Duration::ZERO, since: Moment::default() }
    }
}

impl LiveLimit {
    pub fn price(&self) -> Duration {
        self.price
    }

    pub fn on_merged(&mut self, price: Duration) {
        self.merged += price;
    }

    pub fn tick(&mut self, commit_delay: Duration, now: Moment) {
        let stay = LIVE_STAY + 3 * commit_delay;
        let elapsed = (now - self.since).max(LIVE_STAY);
        let weight = elapsed.div_duration_f64(stay).min(1.0);
        let rate = self.rate * (1.0 - weight) + self.merged.div_duration_f64(elapsed) * weight;
        let price = stay.mul_f64(rate).max(LIVE_PRICE_MIN);
        *self = Self { price, rate, merged: Duration::ZERO, since: now };
    }
}

/// How long a live message waits for the store's turn to end, on average.
///
/// One that comes at a random moment meets a turn in proportion to its length, and then waits for half of it.
pub(super) struct TurnWaits {
    allowed: Duration,
    since: Moment,
    squares_us: u128,
}

impl TurnWaits {
    pub fn new(tuning: &Tuning) -> Self {
        Self { allowed: tuning.live_wait, since: Moment::default(), squares_us: 0 }
    }

    /// A turn that goes on with the work of `earlier` ones counts as the end of one long turn.
    pub fn note(&mut self, turn: Duration, earlier: Duration) {
        if !fail_point!("credit-ignores-turns") {
            self.squares_us += (earlier + turn).as_micros().pow(2) - earlier.as_micros().pow(2);
        }
    }

    /// The pressure since the last call. Live work may wait as much longer as its commit does.
    pub fn take(&mut self, stretch: u32, now: Moment) -> Pressure {
        let elapsed = now - std::mem::replace(&mut self.since, now);
        let wait_us = std::mem::take(&mut self.squares_us) / (2 * elapsed.as_micros()).max(1);
        Pressure::of(Duration::from_micros(wait_us as u64), self.allowed * stretch)
    }
}
