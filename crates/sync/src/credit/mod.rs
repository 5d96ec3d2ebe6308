//! Admission control: the one rule by which devices' work enters a server.
//!
//! Every message has a [price](cost). A small one is *live*, and goes in at once. All else is *bulk*: a backlog, a
//! greeting, a large request, and anything from a device that is over its [budget](budgets). Bulk waits here, unchecked,
//! in a [fair queue](queue), and goes in only while the bulk that is under way costs less than the server's [credit](limit).
//!
//! A group is under way until it has been merged, and other work until the end of its turn. So a live sale waits for
//! one credit's worth of bulk at most, however much is queued, and a backlog drains as fast as this machine merges it.
//! No rate is set anywhere. Live work has a bound too, past which it queues like bulk, so the same holds in an overload.
//!
//! To the rest of the server all this is a slow network, so it can break no promise. A session's uploads keep their
//! order, and so do its other messages. Neither depends on the other, so a claim passes its own till's backlog.

mod budgets;
mod cost;
mod limit;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use budgets::Budgets;
pub use budgets::SlowedDevice;
pub(crate) use cost::Cost;
use limit::{Limit, Turn};
use queue::{FairQueue, Flooded, LineId, Traffic};
use seamline_cluster::{SessionId, Tuning};
use seamline_core::limits::{UPLOAD_GROUPS_UNASKED, UPLOAD_WINDOW_GROUPS};
use seamline_core::protocol::{ToServer, Upload};
use seamline_core::{DeviceId, Moment, fail_point};

/// The dearest message that is live, and the most groups in one: a few sales, or a basket's claims.
const LIVE_TIME_MAX: Duration = Duration::from_micros(500);
pub(crate) const LIVE_GROUPS_MAX: usize = UPLOAD_GROUPS_UNASKED / 2;
/// A line's turn ends once it has cost this much.
const TURN_TIME: Duration = Duration::from_millis(1);
/// What checking a group reads is known only afterwards, so a turn also ends after so many.
const TURN_GROUPS_MAX: usize = UPLOAD_GROUPS_UNASKED;
/// How many groups the devices with a backlog may send ahead between them: a round trip of 200 ms at 20,000 a second.
const SENT_AHEAD_GROUPS: usize = 4096;

pub(crate) struct Credit {
    pub budgets: Budgets,
    /// Each has a credit of its own, so that a greeting or a claim never waits for an upload's round trip to a disk.
    requests: Pool,
    uploads: Pool,
    /// The lines that are out of their queues until their devices have paid, and when that will be.
    slowed: BTreeSet<(Moment, LineId)>,
    /// How much live work of each kind may be under way: a turn's worth.
    live_max: Duration,
}

/// One kind of traffic: what waits, what is under way, and how much may be.
struct Pool {
    queue: FairQueue,
    under_way: Work,
    limit: Limit,
    turn: Turn,
}

/// Some work that has been let in, by its price.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Work {
    live: Duration,
    bulk: Duration,
}

/// A message, or the first part of one, that must now be acted on.
#[derive(Debug)]
pub(crate) struct Admitted {
    pub session: SessionId,
    pub message: ToServer,
    /// For an upload, what to [repay](Credit::repay) once its groups have been merged or dropped.
    pub work: Work,
    /// When the message came.
    pub arrived_at: Moment,
}

impl Work {
    pub fn is_bulk(self) -> bool {
        !self.bulk.is_zero()
    }

    fn add(&mut self, other: Self) {
        self.live += other.live;
        self.bulk += other.bulk;
    }
}

impl Pool {
    fn new(tuning: &Tuning) -> Self {
        let (queue, under_way, turn) = Default::default();
        Self { queue, under_way, limit: Limit::new(tuning.bulk_turn), turn }
    }

    /// Whether more bulk may be begun. The last piece may overdraw, so one that is dearer than the credit still goes in.
    fn has_room(&self) -> bool {
        self.under_way.bulk < self.limit.price() || fail_point!("bulk-without-credit")
    }

    fn repay(&mut self, work: Work) {
        self.under_way.live -= work.live;
        self.under_way.bulk -= work.bulk;
        self.turn.has_repaid |= work.is_bulk();
    }

    /// Returns whether the next turn must follow at once, either to be timed or to let more in.
    fn end_turn(&mut self, now: Moment) -> bool {
        let mut turn = std::mem::take(&mut self.turn);
        turn.has_held_back = self.queue.has_turns();
        turn.is_timed |= turn.has_repaid;
        self.limit.on_turn(turn, now);
        turn.is_timed || (self.queue.has_turns() && self.has_room())
    }
}

impl Credit {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            budgets: Budgets::new(tuning),
            requests: Pool::new(tuning),
            uploads: Pool::new(tuning),
            slowed: BTreeSet::new(),
            live_max: tuning.bulk_turn,
        }
    }

    fn pool(&mut self, traffic: Traffic) -> &mut Pool {
        match traffic {
            Traffic::Requests => &mut self.requests,
            Traffic::Uploads => &mut self.uploads,
        }
    }

    /// Returns a message if it is live, and otherwise queues it.
    pub fn offer(
        &mut self,
        (session, device): (SessionId, DeviceId),
        message: ToServer,
        now: Moment,
    ) -> Result<Option<Admitted>, Flooded> {
        // These cost next to nothing, need no order, and keep the device's cuts coming.
        if matches!(message, ToServer::Heartbeat | ToServer::Applied(_)) {
            return Ok(Some(Admitted { session, message, work: Work::default(), arrived_at: now }));
        }
        let line = LineId { session, traffic: Traffic::of(&message) };
        let cost = Cost::of_message(&message);
        let (live_max, can_pay) = (self.live_max, self.budgets.due_at(device) <= now);
        let pool = self.pool(line.traffic);
        let is_live = can_pay
            && is_small(&message, cost)
            && (pool.under_way.live < live_max || fail_point!("live-without-bound"))
            && !pool.queue.has_waiting(line);
        if !is_live {
            pool.queue.push(line, device, message, cost, now)?;
            return Ok(None);
        }
        let work = Work { live: cost.time, bulk: Duration::ZERO };
        Ok(Some(self.admit(device, Admitted { session, message, work, arrived_at: now }, cost, now)))
    }

    /// The next piece of bulk, if there is credit for it.
    pub fn take_bulk(&mut self, now: Moment) -> Option<Admitted> {
        while let Some(&(due_at, line)) = self.slowed.first()
            && due_at <= now
        {
            self.slowed.pop_first();
            self.pool(line.traffic).queue.rejoin(line);
        }
        self.take_from(Traffic::Requests, now).or_else(|| self.take_from(Traffic::Uploads, now))
    }

    fn take_from(&mut self, traffic: Traffic, now: Moment) -> Option<Admitted> {
        while self.pool(traffic).has_room() {
            let (line, device) = self.pool(traffic).queue.next_turn()?;
            let due_at = self.budgets.due_at(device);
            if due_at > now {
                self.slowed.insert((due_at, line));
                continue;
            }
            let (message, cost, arrived_at) = self.pool(traffic).queue.take(line, split_turn);
            let work = Work { live: Duration::ZERO, bulk: cost.time };
            let admitted = Admitted { session: line.session, message, work, arrived_at };
            return Some(self.admit(device, admitted, cost, now));
        }
        None
    }

    fn admit(&mut self, device: DeviceId, admitted: Admitted, cost: Cost, now: Moment) -> Admitted {
        self.budgets.charge(device, cost, now);
        self.pool(Traffic::of(&admitted.message)).under_way.add(admitted.work);
        if let ToServer::Upload(upload) = &admitted.message {
            self.budgets.note_run(device, upload.run);
        }
        admitted
    }

    /// Whether uploads are moving, or would be if any were waiting.
    pub fn has_room(&self) -> bool {
        self.uploads.has_room()
    }

    /// Counts what a request turned out to cost beyond its price, if this turn has had any that were bulk.
    pub fn spend(&mut self, cost: Cost) {
        if self.requests.under_way.is_bulk() {
            self.requests.under_way.bulk += cost.time;
        }
    }

    /// Takes back what an upload was lent.
    pub fn repay(&mut self, work: Work) {
        self.uploads.repay(work);
    }

    pub fn has_bulk_under_way(&self) -> bool {
        self.uploads.under_way.is_bulk()
    }

    /// Notes that this turn has merged something while bulk was under way, and whether gates are behind.
    pub fn note_merge(&mut self, are_gates_behind: bool) {
        self.uploads.turn.is_timed = true;
        self.uploads.turn.are_gates_behind |= are_gates_behind;
    }

    /// Repays the requests, which are done. Returns when the next turn must be, short of a merge.
    pub fn end_turn(&mut self, now: Moment) -> Option<Moment> {
        self.requests.repay(self.requests.under_way);
        let is_due = self.requests.end_turn(now) | self.uploads.end_turn(now);
        is_due.then_some(now).or(self.slowed.first().map(|&(at, _)| at))
    }

    /// How many groups a device with a backlog should have on their way. The rest stay in its outbox.
    ///
    /// It is a power of two, so that it seldom changes.
    pub fn upload_window(&self) -> usize {
        let share = SENT_AHEAD_GROUPS / self.uploads.queue.backlogs().max(1);
        1 << share.clamp(UPLOAD_GROUPS_UNASKED, UPLOAD_WINDOW_GROUPS).ilog2()
    }

    /// The sessions that have messages waiting.
    pub fn waiting(&self) -> BTreeSet<SessionId> {
        self.requests.queue.sessions().chain(self.uploads.queue.sessions()).collect()
    }

    pub fn has_uploads(&self, session: SessionId) -> bool {
        self.uploads.queue.has_waiting(LineId { session, traffic: Traffic::Uploads })
    }

    pub fn waiting_groups(&self, session: SessionId) -> usize {
        self.uploads.queue.groups(session)
    }

    /// Whether a session's messages wait because its device is over its budget.
    pub fn is_slowed(&self, (session, device): (SessionId, DeviceId), now: Moment) -> bool {
        let is_waiting = |line| self.requests.queue.has_waiting(line) || self.uploads.queue.has_waiting(line);
        self.budgets.due_at(device) > now && LineId::both(session).any(is_waiting)
    }

    /// Drops a session's waiting messages. Its device sends them again.
    pub fn close(&mut self, session: SessionId) {
        self.requests.queue.close(session);
        self.uploads.queue.close(session);
    }
}

/// A greeting is never small: it leads to a first cut, and thousands come at once.
fn is_small(message: &ToServer, cost: Cost) -> bool {
    match message {
        ToServer::Hello(_) => false,
        ToServer::Upload(upload) if upload.groups.len() > LIVE_GROUPS_MAX => false,
        _ => cost.time <= LIVE_TIME_MAX,
    }
}

/// Leaves one turn's groups, claims or top-ups in a message, and returns the rest.
fn split_turn(message: &mut ToServer) -> Option<ToServer> {
    match message {
        ToServer::Upload(Upload { run, first, groups }) => {
            let count = turn_length(groups.iter().take(TURN_GROUPS_MAX).map(|edits| Cost::of_group(edits)));
            let (first, groups) = (first.saturating_add(count as u64), groups.split_off(count));
            (!groups.is_empty()).then_some(ToServer::Upload(Upload { run: *run, first, groups }))
        }
        ToServer::Claims(claims) => {
            let rest = claims.split_off(turn_length(claims.iter().map(Cost::of_claim)));
            (!rest.is_empty()).then_some(ToServer::Claims(rest))
        }
        ToServer::TopUps(top_ups) => {
            let rest = top_ups.split_off(turn_length(top_ups.iter().map(Cost::of_top_up)));
            (!rest.is_empty()).then_some(ToServer::TopUps(rest))
        }
        _ => None,
    }
}

/// How many parts begin within one turn.
fn turn_length(parts: impl Iterator<Item = Cost>) -> usize {
    let mut spent = Duration::ZERO;
    let begins_in_time = |part: &Cost| {
        let began = spent;
        spent += part.time;
        began < TURN_TIME
    };
    parts.take_while(begins_in_time).count()
}
