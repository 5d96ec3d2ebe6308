//! What the `follower` remembers of grants, so that it can tell a change that fits the past from one that does not.
//!
//! It has an account of each right that still has units, so its memory follows what the fleet holds and not what it has
//! sold. A right that is used up is *settled*: it has no account, and is told from a new one by its number. Any further line
//! that names it is a repeat.
//!
//! A sale's rows are read at different moments. So what one round leaves unmatched has until the end of the next.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use seamline_core::rights::{Grant, Right, Spend};
use seamline_core::{DeviceId, Row, Scope, Units};

use super::census::Newest;
use super::follower::Doubt;
use super::stock::is_as_granted;

/// Two hundred for each device of the largest fleet, at some 60 bytes each.
const QUIET_MAX: usize = 1 << 22;
/// A minute of peak trade, if no two sales share a right, at some 600 bytes each.
const ACTIVE_MAX: usize = 1 << 20;
/// An honest till sells from the low end of a right, or from a seat map. Each further run makes every sale dearer to note.
const NAMED_RUNS_MAX: usize = 1 << 13;
/// Ten million refunds fill two fifths of them.
const ENDING_BITS: u64 = 1 << 27;

#[derive(Default)]
pub(super) struct Accounts {
    hasher: RandomState,
    /// By the hash of its grant, what lines have named of each right that has not changed lately.
    quiet: HashMap<u64, Units>,
    active: HashMap<Grant, Box<Account>>,
    /// As of the end of the last round, and of this one.
    newest: [Newest; 2],
}

struct Account {
    home: Scope,
    /// None until it has been seen, and once it is retired.
    right: Option<Right>,
    was_settled: bool,
    has_changed: bool,
    named: Units,
    /// What was spent as the accounts were opened, so that its lines may be on either side of that.
    brought_forward: Units,
    is_used_up: bool,
    /// As of the end of the last round, and of this one.
    deeds: [Deeds; 2],
}

/// What the rows of escrow show of one grant.
#[derive(Clone, Default)]
struct Deeds {
    spent: Units,
    /// Spent, and back with their seam.
    freed: Units,
    is_closed: bool,
    is_retired: bool,
}

/// A Bloom filter of where the ended lines' runs of units begin and end. A false yes leaves a flaw to the next whole pass.
#[derive(Default)]
pub(super) struct Endings {
    hasher: RandomState,
    words: Vec<u64>,
}

#[derive(Hash)]
enum Mark {
    Any,
    Start(u64),
    End(u64),
}

impl Accounts {
    pub fn is_full(&self) -> bool {
        self.quiet.len() > QUIET_MAX || self.active.len() > ACTIVE_MAX
    }

    /// Whether the last round has left nothing to be matched.
    pub fn are_quiet(&self) -> bool {
        self.active.is_empty()
    }

    /// Takes a right as the accounts are opened. A whole pass answers for what it has spent.
    pub fn open(&mut self, home: Scope, row: &Row) {
        let Some((Right { grant, .. }, left)) = Right::from_row(row) else { return };
        self.newest.iter_mut().for_each(|newest| newest.note(home, &grant));
        if !left.is_empty() || spent_in(row).is_empty() {
            self.quiet.insert(self.hasher.hash_one(&grant), spent_in(row));
        }
    }

    /// The same for one that has changed since the cut from which the follower starts.
    pub fn open_late(&mut self, home: Scope, row: &Row) {
        let Some((Right { grant, .. }, _)) = Right::from_row(row) else { return };
        self.quiet.insert(self.hasher.hash_one(&grant), Units::default());
        self.account(home, &grant).brought_forward = spent_in(row);
    }

    pub fn note_line(&mut self, home: Scope, Spend { grant, units, .. }: &Spend) -> Option<Doubt> {
        let account = self.account(home, grant);
        if account.named.ranges().count() > NAMED_RUNS_MAX {
            return Some(Doubt::Repeat);
        }
        let is_repeat = account.was_settled || !(&account.named & units).is_empty();
        account.named = &account.named | units;
        is_repeat.then_some(Doubt::Repeat)
    }

    /// `is_late` says that the row has changed after the round's cut, so that rights before it may not have been seen yet.
    pub fn note_right(&mut self, home: Scope, grant: &Grant, row: &Row, is_late: bool) -> Option<Doubt> {
        let right = Right::from_row(row);
        if row.was_used_twice() || (right.is_none() && row.usage.is_some()) {
            return Some(Doubt::Repeat);
        } else if !is_late {
            self.newest[1].note(home, grant);
        }
        let account = self.account(home, grant);
        match &right {
            None => account.deeds[1].is_retired = true,
            Some((_, left)) => {
                account.is_used_up = left.is_empty();
                account.deeds[1].spent = spent_in(row);
            }
        }
        account.right = right.map(|(right, _)| right);
        None
    }

    /// Whether a right that has lately changed shows just these units and seats as spent. They are then out on its loan
    /// too, unless that has freed them, which raises a doubt of its own.
    pub fn shows(&self, spend: &Spend) -> bool {
        let Some(Account { right: Some(right), deeds: [_, deeds], .. }) =
            self.active.get(&spend.grant).map(Box::as_ref)
        else {
            return false;
        };
        spend.units.is_subset(&deeds.spent) && is_as_granted(spend, right)
    }

    pub fn note_loan(&mut self, home: Scope, grant: &Grant, freed: Units, is_closed: bool) {
        let [_, deeds] = &mut self.account(home, grant).deeds;
        deeds.freed = &deeds.freed | &freed;
        deeds.is_closed |= is_closed;
    }

    /// Judges what the last round left unmatched, and forgets what is settled.
    pub fn end_round(&mut self, endings: &Endings, needs_orders: impl Fn(DeviceId) -> bool) -> Vec<Doubt> {
        let (Self { hasher, quiet, active, newest }, mut doubts) = (self, Vec::new());
        newest[0] = newest[1].clone();
        active.retain(|grant, account| {
            doubts.extend(account.doubt(grant, endings, &needs_orders));
            account.deeds[0] = account.deeds[1].clone();
            if std::mem::take(&mut account.has_changed) {
                return true;
            }
            let Deeds { spent, is_retired, .. } = &account.deeds[0];
            // One that was handed back whole is kept until it is retired, which then needs no ended line.
            let is_done = account.was_settled || *is_retired || (account.is_used_up && !spent.is_empty());
            if !is_done || !newest[0].covers(account.home, grant) {
                quiet.insert(hasher.hash_one(grant), &account.named | spent);
            }
            false
        });
        doubts
    }

    fn account(&mut self, home: Scope, grant: &Grant) -> &mut Account {
        let account = self.active.entry(grant.clone()).or_insert_with(|| {
            let named = self.quiet.remove(&self.hasher.hash_one(grant));
            Box::new(Account {
                home,
                right: None,
                was_settled: named.is_none() && self.newest[0].covers(home, grant),
                has_changed: true,
                named: named.unwrap_or_default(),
                brought_forward: Units::default(),
                is_used_up: false,
                deeds: Default::default(),
            })
        });
        account.has_changed = true;
        account
    }
}

impl Account {
    fn doubt(
        &self,
        grant: &Grant,
        endings: &Endings,
        needs_orders: impl Fn(DeviceId) -> bool,
    ) -> Option<Doubt> {
        let (Deeds { spent, freed, is_closed, is_retired }, named) =
            (&self.deeds[0], &self.named | &self.brought_forward);
        let has_sold = self.was_settled || !named.is_empty();
        if (!freed.is_empty() && !endings.has(grant, freed))
            || (*is_retired && has_sold && !endings.has(grant, &named))
        {
            Some(Doubt::Freed)
        } else if self.was_settled || self.deeds[1].is_retired {
            None
        } else if !spent.is_subset(&named) && self.right.as_ref().is_some_and(|it| needs_orders(it.device)) {
            Some(Doubt::Unordered)
        } else {
            (*is_closed && !self.is_used_up).then_some(Doubt::Unspent)
        }
    }
}

fn spent_in(right: &Row) -> Units {
    right.usage.as_ref().map(|usage| usage.spent.clone()).unwrap_or_default()
}

impl Endings {
    pub fn add(&mut self, Spend { grant, units, .. }: &Spend) {
        if self.words.is_empty() {
            self.words = vec![0; ENDING_BITS as usize / 64];
        }
        bits(&self.hasher, grant, units).for_each(|bit| self.words[bit / 64] |= 1 << (bit % 64));
    }

    /// Whether lines of a grant have ended, and may have had all these units.
    fn has(&self, grant: &Grant, units: &Units) -> bool {
        bits(&self.hasher, grant, units)
            .all(|bit| self.words.get(bit / 64).is_some_and(|it| it >> (bit % 64) & 1 == 1))
    }
}

fn bits(hasher: &RandomState, grant: &Grant, units: &Units) -> impl Iterator<Item = usize> {
    let (name, ends) =
        (hasher.hash_one(grant), units.ranges().flat_map(|run| [Mark::Start(run.start), Mark::End(run.end)]));
    let hashes = ends.chain([Mark::Any]).map(move |mark| hasher.hash_one((name, mark)));
    hashes.flat_map(|hash| [hash, hash >> 32]).map(|hash| (hash % ENDING_BITS) as usize)
}
