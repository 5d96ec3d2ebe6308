//! Whose turn it is among devices with a backlog, and how fast those drain.
//!
//! A gate shows cuts in order, so a live sale waits behind whatever came before it. If a returning site's backlog
//! went in as fast as servers can take it, it would only queue up again in front of the gates. So it waits here, in
//! its devices' outboxes, where live sales can pass it.
//!
//! The pace is the scope's, not the server's. Every host counts all the groups that it applies there, from any lane,
//! so they share the rate without a message, however unevenly the devices have chosen among them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_cluster::{SessionId, Tuning};
use seamline_core::{Moment, Scope};

/// How many groups a device gets into a batch at each turn.
pub(super) const GROUPS_PER_TURN: usize = 8;
/// A device that has waited this long gets one group in whatever the pace, or it would give its server up for dead.
const TURN_WAIT_MAX: Duration = Duration::from_millis(400);
/// How much of a lull may be made up for afterwards.
const LULL_MAX: Duration = Duration::from_millis(50);

pub(super) struct Backlogs {
    homes: BTreeMap<Scope, Backlog>,
    group_interval: Duration,
    turns_per_batch: usize,
}

#[derive(Default)]
struct Backlog {
    /// In turn, each with the moment at which it began to wait.
    sessions: VecDeque<(SessionId, Moment)>,
    /// When the groups applied so far would have been done, had they come at the pace.
    paced_until: Moment,
    turns_in_batch: usize,
}

impl Backlogs {
    pub fn new(tuning: &Tuning) -> Self {
        let group_interval = Duration::from_secs(1) / tuning.backlog_groups_per_s;
        let turns =
            tuning.seal_interval.as_nanos().div_ceil(group_interval.as_nanos() * GROUPS_PER_TURN as u128);
        Self { homes: BTreeMap::new(), group_interval, turns_per_batch: turns as usize }
    }

    pub fn push(&mut self, home: Scope, session: SessionId, now: Moment) {
        self.homes.entry(home).or_default().sessions.push_back((session, now));
    }

    /// Counts a group that is being applied.
    pub fn note_group(&mut self, home: Scope, now: Moment) {
        if let Some(Backlog { paced_until, .. }) = self.homes.get_mut(&home) {
            let lull_began = Moment(now.0.saturating_sub(LULL_MAX));
            *paced_until = ((*paced_until).max(lull_began) + self.group_interval).min(now + TURN_WAIT_MAX);
        }
    }

    /// When the next turn is due.
    pub fn due_at(&self) -> Option<Moment> {
        let due_at =
            |backlog: &Backlog| Some(backlog.paced_until.min(backlog.sessions.front()?.1 + TURN_WAIT_MAX));
        self.homes.values().filter_map(due_at).min()
    }

    pub fn begin_batch(&mut self) {
        self.homes.values_mut().for_each(|backlog| backlog.turns_in_batch = 0);
    }

    /// The next session that is due, and how many groups it may put in the batch.
    pub fn next_turn(&mut self, now: Moment) -> Option<(SessionId, usize)> {
        let turns = self.homes.values_mut().filter_map(|backlog| {
            let &(_, since) = backlog.sessions.front()?;
            let is_in_pace = backlog.paced_until <= now && backlog.turns_in_batch < self.turns_per_batch;
            let groups = if is_in_pace { GROUPS_PER_TURN } else { usize::from(since + TURN_WAIT_MAX <= now) };
            (groups > 0).then_some((since, groups, backlog))
        });
        let (_, groups, backlog) = turns.min_by_key(|(since, ..)| *since)?;
        backlog.turns_in_batch += 1;
        Some((backlog.sessions.pop_front()?.0, groups))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many groups each of 100 devices gets in over two seconds, while other hosts put in so many a batch.
    fn drain(others_per_batch: usize) -> Vec<usize> {
        let (tuning, home) =
            (Tuning { backlog_groups_per_s: 8000, ..Tuning::default() }, "site".parse().unwrap());
        let (mut backlogs, mut taken) = (Backlogs::new(&tuning), vec![0; 100]);
        (0..100).for_each(|session| backlogs.push(home, SessionId(session), Moment::default()));
        for now in (0..200).map(|batch| Moment(tuning.seal_interval * batch)) {
            backlogs.begin_batch();
            let turns: Vec<_> = std::iter::from_fn(|| backlogs.next_turn(now)).collect();
            for &(session, groups) in &turns {
                taken[session.0 as usize] += groups;
                backlogs.push(home, session, now);
            }
            let own: usize = turns.iter().map(|(_, groups)| groups).sum();
            (0..own + others_per_batch).for_each(|_| backlogs.note_group(home, now));
        }
        taken
    }

    #[test]
    fn takes_what_the_other_hosts_leave_of_the_pace() {
        let total = |others| drain(others).iter().sum::<usize>();
        assert_eq!(total(0), 16_000);
        assert!((7900..8200).contains(&total(40)));
    }

    #[test]
    fn nobody_starves_when_live_trade_is_above_the_pace() {
        assert!(drain(500).iter().all(|groups| *groups >= 4));
    }
}
