//! How long a host waits before it repairs another forgery, since each repair makes devices reload their shapes.
//!
//! The pause doubles with each repair, so that a device which goes on forging cannot keep others busy. Hosts differ meanwhile.
//! So once the forgeries have stopped, as when their device is revoked, that pause is no longer owed. The repairs that are then
//! left have a doubling of their own, since no repair may end a difference whose cause is a bug.

use std::time::Duration;

use seamline_core::Moment;

/// Rare enough to cost nothing, and still within a working day.
const PAUSE_MAX: Duration = Duration::from_secs(3600);
/// After so long with no sign of another, forgeries have stopped. A forger who waits for that gets a repair only so often.
const QUIET_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Pause {
    owed: Doubling,
    /// For the repairs since the forgeries stopped.
    in_quiet: Doubling,
    forged_at: Option<Moment>,
}

#[derive(Default)]
struct Doubling {
    length: Duration,
    ends_at: Moment,
}

impl Pause {
    /// Notes when the latest sign of a forgery came.
    pub fn note_forgery(&mut self, forged_at: Moment) {
        if self.forged_at.replace(forged_at) != Some(forged_at) {
            self.in_quiet = Doubling { length: Duration::ZERO, ends_at: forged_at + QUIET_TIME };
        }
    }

    pub fn is_over(&self, now: Moment) -> bool {
        self.owed.ends_at.min(self.in_quiet.ends_at) <= now
    }

    /// Follows the start of a repair.
    pub fn begin(&mut self, length_min: Duration, now: Moment) {
        self.owed.begin(length_min, now);
        if self.in_quiet.ends_at <= now {
            self.in_quiet.begin(length_min, now);
        }
    }
}

impl Doubling {
    fn begin(&mut self, length_min: Duration, now: Moment) {
        self.length = (2 * self.length).clamp(length_min, PAUSE_MAX);
        self.ends_at = now + self.length;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of the first 1,000, at which a host begins a repair if it always has one to make.
    fn repairs(is_forged_at: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut pause = Pause::default();
        let repairs_at = |&second: &u64| {
            let now = Moment::default() + Duration::from_secs(second);
            if is_forged_at(second) {
                pause.note_forgery(now);
            }
            pause.is_over(now).then(|| pause.begin(Duration::from_secs(2), now)).is_some()
        };
        (0..1000).filter(repairs_at).collect()
    }

    #[test]
    fn repairs_grow_rare_under_endless_forgeries_and_with_none() {
        for has_forger in [true, false] {
            assert_eq!(
                repairs(|second| has_forger && second % 10 == 0),
                [0, 2, 6, 14, 30, 62, 126, 254, 510]
            );
        }
    }

    #[test]
    fn no_pause_is_owed_once_the_forgeries_have_stopped() {
        assert_eq!(repairs(|second| second <= 600)[8..], [510, 630, 632, 636, 644, 660, 692, 756, 884]);
    }
}
