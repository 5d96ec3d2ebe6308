//! The batches of other lanes that are in the log, and that no own batch names yet.
//!
//! An own batch names them in log order, as far as its [credit](super::cause_credit) goes. But it leaves out a batch that
//! is *deferred*: an outsider's, which nobody here needs. That is named once it [needs no copy](super::copied) here, or when its
//! time is up. So a far lane is in few headers, and a sale seldom comes after a far batch that its acknowledger lacks.
//!
//! A batch is never named without its past. Whatever a named batch comes after is named too, deferred or not.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_core::{Moment, Position};
use seamline_store::Frontier;

use super::Batch;

/// Causes are kept at hand, and may be deferred, while they weigh less than this in all. A backlog is read back from the log.
const AT_HAND_BYTES_MAX: usize = 1 << 20;

/// A batch of another lane, in the log and not yet applied.
pub(super) struct Cause {
    pub position: Position,
    pub bytes: usize,
    pub has_groups: bool,
    /// Whether the log has skipped it, and lacks it.
    pub is_skipped: bool,
    pub deferred_until: Option<Moment>,
    /// Saves reading it back from the log.
    pub batch: Option<Arc<Batch>>,
}

#[derive(Default)]
pub(super) struct Unnamed {
    /// In log order.
    causes: VecDeque<Cause>,
    bytes: usize,
}

impl Unnamed {
    pub fn push(&mut self, mut cause: Cause) {
        cause.batch.take_if(|_| self.is_backlog());
        self.bytes += cause.bytes;
        self.causes.push_back(cause);
    }

    /// What they all weigh.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What those weigh that a server must merge to be level. Deferred and empty batches wait here as a matter of course.
    pub fn due_bytes(&self) -> usize {
        let is_due = |cause: &&Cause| cause.has_groups && cause.deferred_until.is_none();
        if self.is_backlog() {
            self.bytes
        } else {
            self.causes.iter().filter(is_due).map(|it| it.bytes).sum()
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Cause> {
        self.causes.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Cause> {
        self.causes.iter_mut()
    }

    pub fn is_empty(&self) -> bool {
        self.causes.is_empty()
    }

    /// Ends the deferral of the batches that are `copied` or overdue, and adds the past of the former to `copied`.
    /// Call it at every tick and no oftener, so that a far lane is in one header for each.
    pub fn release(&mut self, copied: &mut Frontier, now: Moment) {
        if self.is_backlog() {
            return;
        }
        for cause in self.causes.iter_mut().rev() {
            let is_copied = copied.includes(cause.position);
            cause.deferred_until.take_if(|until| is_copied || *until <= now);
            copied.extend(cause.batch.iter().filter(|_| is_copied).flat_map(|batch| &batch.after).copied());
        }
    }

    /// Ends the deferral of the batches that are `awaited`, and of the past of all that are not deferred.
    fn release_needed(&mut self, awaited: &Frontier) {
        let mut needed = awaited.clone();
        // One that is not at hand may come after any that is before it in the log.
        let mut needs_all = false;
        for cause in self.causes.iter_mut().rev() {
            cause.deferred_until.take_if(|_| needs_all || needed.includes(cause.position));
            match (&cause.batch, cause.deferred_until) {
                (_, Some(_)) => {}
                (Some(batch), None) => needed.extend(batch.causes()),
                (None, None) => needs_all = true,
            }
        }
    }

    fn is_backlog(&self) -> bool {
        self.bytes >= AT_HAND_BYTES_MAX
    }

    /// Takes the causes for a batch, until they weigh `bytes_max`. Unless it `may_defer`, it leaves none out.
    pub fn take(&mut self, bytes_max: usize, may_defer: bool, awaited: &Frontier) -> Vec<Cause> {
        let may_defer = may_defer && !self.is_backlog();
        if may_defer {
            self.release_needed(awaited);
        }
        let (mut taken, mut deferred, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < bytes_max
            && let Some(cause) = self.causes.pop_front()
        {
            if may_defer && cause.deferred_until.is_some() {
                deferred.push(cause);
            } else {
                bytes += cause.bytes;
                taken.push(cause);
            }
        }
        deferred.into_iter().rev().for_each(|cause| self.causes.push_front(cause));
        self.bytes -= bytes;
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::prelude::*;
    use seamline_core::{LaneId, ServerId};

    use super::*;

    fn lane(server: u16) -> LaneId {
        LaneId { server: ServerId(server), nonce: 0 }
    }

    proptest! {
        /// Each step appends a batch, which may come after another lane's last. A batch is sealed after some of the steps.
        #[test]
        fn a_named_batch_has_its_past_named_and_an_unneeded_one_waits(
            steps in prop::collection::vec((0..4u16, 0..8u16, 0..4u8, 0..40u8, 0..12usize), 0..60),
        ) {
            let (mut unnamed, mut held, mut named) = (Unnamed::default(), Frontier::default(), Frontier::default());
            let (mut batches, mut needed) = (Vec::<Arc<Batch>>::new(), Frontier::default());
            let mut is_all_at_hand = true;
            for (server, other, urgency, luck, bytes_max) in steps {
                let position = Position { lane: lane(server), number: held.number(lane(server)) + 1 };
                let after = held.positions().filter(|it| it.lane == lane(other) && other != server).collect();
                let batch = Arc::new(Batch { position, after, contents: Default::default() });
                held.advance(position);
                batches.push(batch.clone());
                needed.extend((urgency == 0).then_some(position));
                let deferred_until = (urgency > 0).then_some(Moment(Duration::from_secs(1)));
                let batch = Some(batch).filter(|_| luck > 0);
                is_all_at_hand &= batch.is_some();
                unnamed.push(Cause { position, bytes: 1, has_groups: true, is_skipped: false, deferred_until, batch });

                for batch in batches.iter().rev() {
                    let is_needed = needed.includes(batch.position);
                    needed.extend(batch.causes().filter(|_| is_needed));
                }
                let taken = unnamed.take(bytes_max, true, &Frontier::default());
                for cause in &taken {
                    prop_assert!(batches.iter().any(|it| it.position == cause.position && it.follows(&named)));
                    named.advance(cause.position);
                }
                prop_assert!(taken.len() == bytes_max || named.covers(&needed));
                prop_assert!(!is_all_at_hand || needed.covers(&named));
            }
        }
    }
}
