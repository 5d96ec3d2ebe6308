//! Keeping the log back to the latest whole backup, as room allows.
//!
//! A partial backup brings the scopes that it lacks from an earlier backup to its own cut, so it needs all the log between the two.
//! The log's size is judged when the floor rises. A partition stops the floor, so the log that grows during one pushes nothing out.

use std::time::Duration;

use seamline_cluster::{Floor, Tuning, cuts_of_backups};
use seamline_core::{Moment, Scope};
use seamline_store::disk::Result;
use seamline_store::{Frontier, State};

/// The rest of [`Tuning::log_bytes_max`] is left for a server that is away.
const ROOM_DIVISOR: u64 = 4;
/// Long enough for daily backups. The log still has the details of customers who were erased, so it must go in the end.
const KEEPING_TIME_MAX: Duration = Duration::from_secs(36 * 60 * 60);

pub(super) struct BackedUp {
    root: Scope,
    log_bytes_max: u64,
    floor_edition: u64,
    was_log_short: bool,
    /// The backups' cuts, and when this run first saw them.
    cuts: Vec<Frontier>,
    seen_at: Moment,
}

impl BackedUp {
    pub fn new(root: Scope, floor: &Floor, tuning: &Tuning, now: Moment) -> Self {
        Self {
            root,
            log_bytes_max: tuning.log_bytes_max,
            floor_edition: floor.edition.number,
            was_log_short: true,
            cuts: Vec::new(),
            seen_at: now,
        }
    }

    /// How far a log with this base and size may be pruned: to the floor, or to a backup's cut that it still reaches.
    pub fn bound(
        &mut self,
        floor: &Floor,
        log: (&Frontier, u64),
        state: &State,
        now: Moment,
    ) -> Result<Frontier> {
        let cuts = if state.hosts(self.root) { cuts_of_backups(state, self.root)? } else { Vec::new() };
        Ok(self.bound_for(cuts, floor, log, || state.free_bytes(), now))
    }

    fn bound_for(
        &mut self,
        cuts: Vec<Frontier>,
        floor: &Floor,
        (base, log_bytes): (&Frontier, u64),
        free_bytes: impl Fn() -> u64,
        now: Moment,
    ) -> Frontier {
        if self.floor_edition != floor.edition.number {
            self.floor_edition = floor.edition.number;
            self.was_log_short = log_bytes <= self.log_bytes_max / ROOM_DIVISOR;
        }
        if self.cuts != cuts {
            self.cuts = cuts;
            self.seen_at = now;
        }
        let is_wanted = self.was_log_short && now - self.seen_at < KEEPING_TIME_MAX;
        let kept = self
            .cuts
            .iter()
            .filter(|cut| is_wanted && cut.covers(base) && free_bytes() >= self.log_bytes_max);
        kept.fold(floor.frontier.clone(), |bound, cut| bound.meet(cut))
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{LaneId, Position, ServerId};

    use super::*;

    #[test]
    fn the_log_is_kept_for_a_backup_until_it_is_long_or_old_or_the_disk_is_short() {
        let lane = LaneId { server: ServerId(1), nonce: 1 };
        let through = |number| Frontier::from_iter([Position { lane, number }]);
        let bound = |base, (has_floor_risen, log_mib): (bool, u64), free_gib: u64, hours: u64| {
            let mut floor = Floor { frontier: through(90), ..Floor::default() };
            let start = Moment::default();
            let mut backed_up = BackedUp::new("tour".parse().unwrap(), &floor, &Tuning::default(), start);
            floor.edition.number += u64::from(has_floor_risen);
            let log = (&through(base), log_mib << 20);
            let times = [start, start + Duration::from_secs(3600 * hours)];
            times.map(|now| backed_up.bound_for(vec![through(50)], &floor, log, || free_gib << 30, now))[1]
                .number(lane)
        };
        assert_eq!(bound(40, (true, 500), 2, 35), 50);
        assert_eq!(bound(40, (false, 90_000), 2, 4), 50, "in a partition");
        assert_eq!(bound(60, (true, 500), 2, 35), 90);
        assert_eq!(bound(40, (true, 600), 2, 35), 90);
        assert_eq!(bound(40, (true, 500), 1, 35), 90);
        assert_eq!(bound(40, (true, 500), 2, 36), 90);
    }
}
