//! The returns and notices that are in a leader's cut, and that it has yet to act on.
//!
//! They are taken in the order of their keys, which puts the return that closes a loan after those that hand back part
//! of it, and a seam's notices in the order in which it wrote them.
//!
//! A return takes a few bytes, but acting on it reads and rewrites its grant's whole loan, which refunds can split into
//! tens of thousands of runs. So a grant whose rows have proved that large is *heavy*. The returns of heavy grants take
//! turns, within a budget of bytes a second, and each grant's keep their order. They delay no other return.

use std::collections::BTreeSet;

use seamline_core::{Moment, TokenBucket};

/// A till's loan and right take a tenth of this between them.
const HEAVY_BYTES: usize = 2 << 10;
/// Reading and rewriting so much takes about a fiftieth of a core. It is 50 refunds from a loan in 10,000 runs.
const HEAVY_BYTES_PER_S: u64 = 2 << 20;
/// With so many, all are forgotten, and found out again.
const HEAVY_GRANTS_MAX: usize = 1 << 12;

#[derive(Default)]
pub(super) struct ReturnQueue {
    keys: BTreeSet<String>,
    /// The heavy grants, by what their returns' keys start with.
    heavy_grants: BTreeSet<String>,
    heavy_keys: BTreeSet<String>,
    /// The heavy grant that had the last turn.
    last_grant: String,
    /// Deep enough that a budget which is used only between decisions is not lost.
    budget: TokenBucket<250>,
}

impl ReturnQueue {
    /// Takes the next key, unless all that are left must wait for the budget.
    pub fn pop(&mut self, now: Moment) -> Option<String> {
        self.pop_heavy(now).or_else(|| {
            while let Some(key) = self.keys.pop_first() {
                if !self.heavy_grants.contains(grant_of(&key)) {
                    return Some(key);
                }
                self.heavy_keys.insert(key);
            }
            self.pop_heavy(now)
        })
    }

    /// Notes how many bytes of loans and rights were read for a key.
    pub fn charge(&mut self, now: Moment, key: &str, bytes: usize) {
        if bytes < HEAVY_BYTES {
            return;
        }
        self.budget.charge_bytes(now, bytes, HEAVY_BYTES_PER_S);
        if self.heavy_grants.len() >= HEAVY_GRANTS_MAX {
            self.heavy_grants.clear();
            self.keys.append(&mut self.heavy_keys);
        }
        self.heavy_grants.insert(grant_of(key).to_owned());
    }

    /// Whether there is a key that may not have to wait.
    pub fn has_work(&self) -> bool {
        !self.keys.is_empty()
    }

    /// When the next heavy grant may have its turn.
    pub fn due_at(&self) -> Option<Moment> {
        (!self.heavy_keys.is_empty()).then_some(self.budget.due_at())
    }

    fn pop_heavy(&mut self, now: Moment) -> Option<String> {
        self.due_at().filter(|&at| at <= now)?;
        let mut later = self.heavy_keys.range(format!("{}{}", self.last_grant, char::MAX)..);
        let key = later.next().or(self.heavy_keys.first())?.clone();
        self.last_grant = grant_of(&key).to_owned();
        self.heavy_keys.take(&key)
    }
}

impl Extend<String> for ReturnQueue {
    fn extend<I: IntoIterator<Item = String>>(&mut self, keys: I) {
        self.keys.extend(keys);
    }
}

/// What the keys of one grant's returns of one kind have in common.
fn grant_of(key: &str) -> &str {
    key.rfind('/').map_or(key, |slash| &key[..=slash])
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use seamline_core::rights::{ClaimId, Grant, Return};
    use seamline_core::{HolderId, Incarnation};

    use super::*;

    fn with_spent_budget() -> ReturnQueue {
        let mut queue = ReturnQueue::default();
        while queue.budget.try_charge(Moment::default(), Duration::from_millis(1)) {}
        queue
    }

    #[test]
    fn heavy_grants_take_turns_within_the_budget_and_hold_up_no_other() {
        let (mut queue, start) = (with_spent_budget(), Moment::default());
        let keys = |grant| (0..100).map(move |number| format!("$return/{grant}/{number:02}"));
        queue.extend(["1", "2", "3"].into_iter().flat_map(keys).chain(["$return/1/~".into()]));
        let mut take_all = |now| {
            let mut taken = Vec::new();
            while let Some(key) = queue.pop(now) {
                queue.charge(now, &key, if key.starts_with("$return/3/") { 200 } else { 256 << 10 });
                taken.push(key);
            }
            taken
        };
        let mut taken = take_all(start);
        assert_eq!(taken.len(), 100 + 2, "all of the light grant's, and the first of each heavy one's");
        for tick in 1..=260 {
            taken.extend(take_all(start + Duration::from_millis(100 * tick)));
            assert!(taken.len() <= 100 + 2 + tick as usize, "at most eight a second");
        }
        taken.retain(|key| key.starts_with("$return/1/"));
        assert!(taken.len() == 101 && taken.is_sorted(), "{taken:?}");
    }

    #[test]
    fn a_heavy_grant_holds_up_no_relayed_refund_of_another() {
        let key = |number, unit| {
            let (scope, holder, claim) = ("north".parse().unwrap(), HolderId([0; 10]), ClaimId(1));
            let incarnation = Incarnation::FIRST;
            let grant =
                Grant { scope, item: "cap".into(), lender: scope, number, holder, claim, incarnation };
            Return::new(grant, (unit..unit + 1).into(), false).relayed_refund_key()
        };
        let (mut queue, now) = (with_spent_budget(), Moment::default());
        queue.charge(now, &key(1, 0), 256 << 10);
        queue.extend([key(1, 1), key(2, 2)]);
        assert_eq!([queue.pop(now), queue.pop(now)], [Some(key(2, 2)), None]);
    }
}
