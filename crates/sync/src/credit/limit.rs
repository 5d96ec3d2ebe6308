//! How much credit a server has: as much as keeps its turns short.
//!
//! A live sale waits for about seven turns on its way to a gate, on two or three servers. Prices cannot say how long a
//! turn will be, since that depends on the machine, on the neighbours' bulk and on how many gates watch. So the server
//! times its turns. Each time that credit comes back, the limit moves towards what would have made them just long enough.
//!
//! A gate shows cuts in order, so bulk that comes faster than gates store it would only queue up again in front of them.
//! The limit therefore also falls while a site's gates are behind.
//!
//! Waiting for a disk or an acknowledgement is not part of a turn. So slow ones raise the limit until it covers them.

use std::time::Duration;

use seamline_core::{Moment, fail_point};

/// The most that one step lowers the limit, and raises it, in percent. So one hiccup is forgotten in four steps.
const STEP_PERCENT: (u128, u128) = (70, 110);
/// The highest limit, in turns. After a stall, all that is under way may be merged at once.
const TURNS_MAX: u32 = 4;
/// The lowest, however long turns are for other reasons: about 30 sales.
const PRICE_MIN: Duration = Duration::from_millis(1);

pub(super) struct Limit {
    price: Duration,
    /// How long a turn should be.
    turn: Duration,
    /// When the turn that is being timed began.
    began_at: Option<Moment>,
    /// The longest turn since the last step, and whether any bulk has had to wait.
    longest_turn: Duration,
    has_held_back: bool,
    /// Whether bulk came back in the turn that is being timed.
    is_step_due: bool,
}

impl Limit {
    /// It starts low, since a machine may be far slower than the prices suppose.
    pub fn new(turn: Duration) -> Self {
        let (began_at, longest_turn, has_held_back, is_step_due) = Default::default();
        Self { price: PRICE_MIN.max(turn / 4), turn, began_at, longest_turn, has_held_back, is_step_due }
    }

    /// How much bulk may be under way, by its price.
    pub fn price(&self) -> Duration {
        if fail_point!("credit-ignores-turns") { self.turn } else { self.price }
    }

    /// Ends the timing of the last turn, if any, and times this one if it had bulk or merged. The next turn must then
    /// follow at once.
    pub fn on_turn(&mut self, turn: Turn, now: Moment) {
        if let Some(began_at) = self.began_at.take() {
            self.longest_turn = self.longest_turn.max(now - began_at);
        }
        if self.is_step_due {
            self.step();
        }
        if turn.are_gates_behind && !fail_point!("credit-ignores-gates") {
            self.longest_turn = Duration::MAX;
        }
        self.began_at = turn.is_timed.then_some(now);
        self.is_step_due = turn.has_repaid;
        self.has_held_back |= turn.has_held_back;
    }

    fn step(&mut self) {
        let longest_turn = std::mem::take(&mut self.longest_turn);
        // Short turns say nothing of a limit that was not reached.
        let most = if std::mem::take(&mut self.has_held_back) { STEP_PERCENT.1 } else { 100 };
        let percent =
            (100 * self.turn.as_nanos() / longest_turn.as_nanos().max(1)).clamp(STEP_PERCENT.0, most);
        self.price = (self.price * percent as u32 / 100).min(self.turn * TURNS_MAX).max(PRICE_MIN);
    }
}

/// What happened in one turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    pub is_timed: bool,
    /// Whether any bulk was finished, and whether any had to wait for that.
    pub has_repaid: bool,
    pub has_held_back: bool,
    /// If so, it counts as far too long.
    pub are_gates_behind: bool,
}
