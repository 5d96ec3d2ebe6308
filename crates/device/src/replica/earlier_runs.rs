//! Reading back the groups that earlier runs have left, a few at a time.

use seamline_core::codec;

use super::Replica;
use crate::outbox::Queued;
use crate::storage::{Storage, Table};
use crate::{Error, GroupNumber};

const STEP_GROUPS: usize = 32;

impl<S: Storage> Replica<S> {
    /// The outbox's next groups from a number on, and the number to go on from. Those that a restore has put back are left
    /// out, since the operator may have undone them.
    pub(crate) fn groups_of_earlier_runs(&self, first: u64) -> Result<(Vec<Queued>, Option<u64>), Error> {
        let first = first.max(self.outbox.covered().max(self.view.repeated().unwrap_or_default()).0 + 1);
        let [from, end] = [first, u64::MAX].map(|number| Queued::key(GroupNumber(number)));
        let (mut groups, mut next) = (Vec::new(), None);
        for (key, value) in self.io.storage().scan(&from..&end, STEP_GROUPS)? {
            let (number, group): (_, Queued) = (Table::split(&key)?.0, codec::decode(&value)?);
            if group.dot.writer == self.writer() {
                return Ok((groups, None));
            }
            groups.push(group);
            next = Some(number + 1);
        }
        Ok((groups, next))
    }
}
