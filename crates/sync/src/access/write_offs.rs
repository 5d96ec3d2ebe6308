//! The bound on what the merge of one group rewrites, for every way into a lane.
//!
//! A use of a few bytes rewrites all that its right has been used for. One copy of a library keeps that small, but a device
//! may have any number of copies, or be tampered with. To refuse such a group for good would strand an outbox. So its most
//! scattered right is [written off](seamline_store::write_off), and the group is tried again. Each try leaves one large right fewer.

use seamline_core::limits::{GRANT_RUNS_MAX, MERGE_USED_RUNS_MAX, SCATTER_MAX};
use seamline_core::{Edit, Group, InvalidGroup, Op, Row, Scope, Units, Usage};
use seamline_store::disk::Result;
use seamline_store::{State, write_off};

/// A right that is not here may be made up, so its row gets no more room than one copy of a library can use.
const ABSENT_RUNS_MAX: usize = GRANT_RUNS_MAX + SCATTER_MAX;

/// Counts the runs of used units in the rights of one group.
#[derive(Default)]
pub(crate) struct Rewrite {
    /// Those that were used before it.
    pub runs: usize,
    named_runs: usize,
    /// The right that has most: its runs, and its key.
    largest: (usize, String),
}

/// Why a group must wait, and what must be merged before it.
pub(crate) struct TooDear {
    pub reason: InvalidGroup,
    pub write_off: Group,
}

type Verdict<T> = Result<std::result::Result<T, TooDear>>;

impl Rewrite {
    /// Counts a group's uses by the latest cut. It reads no further than the one that passes the bound.
    pub fn of(edits: &[Edit], state: &State) -> Verdict<Self> {
        let mut rewrite = Self::default();
        for edit @ Edit { scope, key, op } in edits {
            let (Op::Spend(units, _) | Op::HandBack(units)) = op else { continue };
            if let Err(too_dear) = rewrite.add((edit, units), &state.row(*scope, key)?, state)? {
                return Ok(Err(too_dear));
            }
        }
        Ok(Ok(rewrite))
    }

    /// Counts a use of the right in `row`.
    pub fn add(&mut self, (edit, units): (&Edit, &Units), row: &Row, state: &State) -> Verdict<()> {
        let (Edit { scope, key, .. }, is_absent) = (edit, row.versions.is_empty());
        let notes = if is_absent { state.noted_uses(*scope, key)? } else { Vec::new() };
        // Each of these has every use at most once, so one copy of a library leaves none much larger than it has counted.
        let usages = || notes.iter().chain(row.usage.as_deref());
        let runs = usages().map(Usage::runs).max().unwrap_or(0);
        if runs > self.largest.0 {
            self.largest = (runs, key.clone());
        }
        self.runs += runs;
        self.named_runs += units.ranges().len();
        let mut sets = usages().flat_map(|usage| [&usage.spent, &usage.handed_back, &usage.twice]);
        Ok(if is_absent && sets.any(|set| set.ranges().len() > ABSENT_RUNS_MAX) {
            Err(TooDear::new(InvalidGroup::UsesTooScattered(key.clone()), (*scope, key), state))
        } else if self.runs + self.named_runs > MERGE_USED_RUNS_MAX {
            Err(TooDear::new(InvalidGroup::GroupTooScattered, (*scope, &self.largest.1), state))
        } else {
            Ok(())
        })
    }
}

impl TooDear {
    fn new(reason: InvalidGroup, (home, key): (Scope, &str), state: &State) -> Self {
        tracing::error!(%home, key, "alarm: this right's uses are too scattered to be kept, so it is written off");
        Self { reason, write_off: write_off(home, key, state.incarnation()) }
    }
}
