//! When the driver pauses between the pages of a catch-up.
//!
//! While the app is committing, pauses let its sales find the device and its disk idle. Otherwise they help nobody.

use std::time::Duration;

use seamline_platform::timer::Instant;

use crate::GroupNumber;

/// After storing a page, the driver takes no message for this many times as long.
const REST_RATIO: u32 = 3;
/// One slow write must not hold up the cuts behind it for long.
const REST_MAX: Duration = Duration::from_millis(20);
/// For so long after a commit, that or another is taken to be waiting.
const TRADING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rest {
    /// None until the driver's first step.
    last_group: Option<GroupNumber>,
    committed_at: Option<Instant>,
    until: Option<Instant>,
}

impl Rest {
    pub fn note_groups(&mut self, committed_through: GroupNumber, now: Instant) {
        if self.last_group.replace(committed_through).is_some_and(|last| last != committed_through) {
            self.committed_at = Some(now);
        }
        self.until.take_if(|until| *until <= now);
    }

    pub fn note_page(&mut self, began_at: Instant, now: Instant) {
        let is_trading = self.committed_at.is_some_and(|at| now - at < TRADING_TIME);
        self.until = is_trading.then(|| now + REST_MAX.min((now - began_at) * REST_RATIO));
    }

    pub fn until(&self) -> Option<Instant> {
        self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catch_up_pauses_only_while_the_app_commits() {
        let (start, mut rest) = (Instant::now(), Rest::default());
        let at = |ms| start + Duration::from_millis(ms);
        let pauses = [(7, 0), (8, 100), (8, 200), (8, 1000)].map(|(last_group, ms)| {
            rest.note_groups(GroupNumber(last_group), at(ms));
            rest.note_page(at(ms), at(ms + 1));
            rest.until()
        });
        assert_eq!(pauses, [None, Some(at(104)), Some(at(204)), None]);
    }
}
