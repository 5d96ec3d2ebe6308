//! Counting the units that are out twice, around a recovery from a restore.
//!
//! Seams book late sales in the order in which they come, so a resale puts its seat out twice until the refund before it is back.
//! Nobody is shown that. So this server counts only the items that still have such units once the recovery has ended, and the
//! seams have had time for its last sales. A console goes by the rows themselves, as soon as the recovery has ended.

use std::ops::ControlFlow;
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::Moment;
use seamline_core::rights::TWICE_PREFIX;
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
        applied.double_spends - if self.count_at.is_some() { applied.out_twice } else { 0 }
    }

    /// Those that were put off, and are still there, if it is time. Call it at every tick.
    pub fn count_rest(&mut self, current: &Current) -> Result<u64> {
        self.follow_recovery(current)?;
        let mut count = 0;
        if self.count_at.take_if(|at| *at <= current.now).is_some() {
            for scope in current.state.scopes() {
                current.state.scan(scope, TWICE_PREFIX, None, |stored| {
                    count += u64::from(stored.decode()?.is_written());
                    Ok(ControlFlow::Continue(()))
                })?;
            }
        }
        Ok(count)
    }
}
