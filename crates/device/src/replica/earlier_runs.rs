//! Reading back the groups that earlier runs have left, a few at a time.

use std::time::Duration;

use seamline_core::{Moment, codec};

use super::Replica;
use crate::outbox::{Queued, Recent};
use crate::storage::{Storage, Table};
use crate::{Error, GroupNumber};

const STEP_GROUPS: usize = 32;

impl<S: Storage> Replica<S> {
    /// Of the next groups from a number on, those that are in the outbox or are young enough, and the number to go on from.
    pub(crate) fn groups_of_earlier_runs(
        &self,
        now: Moment,
        first: u64,
        age_max: Duration,
    ) -> Result<(Vec<Queued>, Option<u64>), Error> {
        let first = first.max(Recent::load(self.io.storage())?.numbers.start);
        let [from, end] = [first, u64::MAX].map(|number| Queued::key(GroupNumber(number)));
        let (mut groups, mut next) = (Vec::new(), None);
        for (key, value) in self.io.storage().scan(&from..&end, STEP_GROUPS)? {
            let (number, group): (_, Queued) = (Table::split(&key)?.0, codec::decode(&value)?);
            if group.dot.writer == self.writer() {
                return Ok((groups, None));
            }
            let age = Duration::from_millis(self.outbox.unix_ms(now).saturating_sub(group.committed_unix_ms));
            groups.extend((number > self.outbox.covered().0 || age < age_max).then_some(group));
            next = Some(number + 1);
        }
        Ok((groups, next))
    }
}
