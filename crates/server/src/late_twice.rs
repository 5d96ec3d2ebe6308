//! Raising the alarm for units that are out twice, around a recovery from a restore.
//!
//! Seams book late sales in the order in which they come, so a resale puts its seat out twice until the refund before it is back.
//! Nobody is shown that. So this server counts and logs only the items that still have such units once the recovery has ended, and the
//! seams have had time for its last sales. A console goes by the rows themselves, as soon as the recovery has ended.

use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::rights::TWICE_PREFIX;
use seamline_core::{Moment, Row, Scope, Units, codec};
use seamline_store::Applied;
use seamline_store::disk::Result;

const BOOKING_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LateTwice {
    count_at: Option<Moment>,
}

impl LateTwice {
    /// Call it before each step, since one step may have a whole recovery.
    pub fn follow_recovery(&mut self, current: &Current) -> Result<()> {
        if current.is_recovering()? {
            self.count_at = Some(current.now + BOOKING_TIME);
        }
        Ok(())
    }

    /// Those of a step's double spends that count at once.
    pub fn count_now(&self, applied: &Applied) -> u64 {
        if self.count_at.is_some() {
            return applied.double_spends - applied.out_twice.len() as u64;
        }
        applied.out_twice.iter().for_each(|(scope, key, row)| log_alarm(*scope, key, row));
        applied.double_spends
    }

    /// Those that were put off, and are still there, if it is time. Call it at every tick.
    pub fn count_rest(&mut self, current: &Current) -> Result<u64> {
        self.follow_recovery(current)?;
        let mut count = 0;
        if self.count_at.take_if(|at| *at <= current.now).is_some() {
            for scope in current.state.scopes() {
                for (key, row) in current.state.rows(scope, TWICE_PREFIX, None, usize::MAX)? {
                    if row.is_written() {
                        log_alarm(scope, &key, &row);
                        count += 1;
                    }
                }
            }
        }
        Ok(count)
    }
}

fn log_alarm(scope: Scope, key: &str, row: &Row) {
    let item = key.strip_prefix(TWICE_PREFIX).unwrap_or(key);
    let twice = row.value().and_then(|value| codec::decode::<Units>(value).ok()).unwrap_or_default();
    tracing::error!(%scope, item, ?twice, "alarm: these units are out twice");
}
