//! Removing the contents of [quarantined](super::quarantine) groups that are merged or discarded.
//!
//! An erasure blanks an order, and not the copy in quarantine. So once a cluster has had an erasure, its hosts remove the
//! copies of merged groups. They use ordinary removals, which come after that merge, and which any host may repeat.
//!
//! A discarded group may have no other copy. It is removed only if it has details that are erased: if a
//! [lasting erasure](super::sweeping) binds one of its rows, or if `seamline erase` has found the person in it.
//!
//! A group's index row stays. If a discard is undone, acceptance therefore stops at the first group that has no contents,
//! until its device uploads that group again.

use std::time::Duration;

use seamline_cluster::{Current, Progress, Ruling};
use seamline_core::erasure::{PUT_AWAY_KEY, TALLY_KEY};
use seamline_core::{DeviceId, Dot, Edit, Moment, Op, Scope};
use seamline_store::disk::Result;

use super::{Clerk, quarantine, sweeping};

/// How many groups are gone through in one turn.
const PAGE_GROUPS: usize = 256;
/// How soon a host looks again at groups that wait for an operator.
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// The same while none waits. One may yet come, and be decided.
const IDLE_PASS_INTERVAL: Duration = Duration::from_secs(60);

/// How far one turn has come through a home's quarantine.
struct Turn {
    /// Agreed once the quarantine's end is reached.
    progress: Progress,
    /// The index key up to which nothing is left to remove.
    after: Option<String>,
    has_undecided: bool,
}

/// Goes through the quarantines of a server's scopes after each erasure, and from time to time.
#[derive(Default)]
pub(crate) struct Shredder {
    /// The tally of erasures when the last pass began.
    tally: i64,
    /// The homes that this pass has yet to finish. It is in the last of them.
    homes: Vec<Scope>,
    after: Option<String>,
    repeat_at: Option<Moment>,
}

impl Shredder {
    pub fn tick(&mut self, tally: i64, clerk: &mut Clerk, current: &Current) -> Result<()> {
        let is_due = tally != self.tally || self.repeat_at.is_some_and(|due| due <= current.now);
        if self.homes.is_empty() && is_due {
            let repeat_at = Some(current.now + IDLE_PASS_INTERVAL);
            *self = Self { tally, homes: Vec::from_iter(current.state.scopes()), after: None, repeat_at };
        }
        let Some(&home) = self.homes.last() else { return Ok(()) };
        let turn = if current.state.hosts(home) {
            shred(home, self.after.take(), clerk, current)?
        } else {
            Turn { progress: Progress::Agreed, after: None, has_undecided: true }
        };
        if turn.has_undecided {
            self.repeat_at = Some(current.now + PASS_INTERVAL);
        }
        self.homes.pop_if(|_| turn.progress == Progress::Agreed);
        self.after = turn.after;
        Ok(())
    }
}

/// Removes the spare contents on one page. It goes on to the next page only once the cut shows none on this one.
fn shred(home: Scope, after: Option<String>, clerk: &mut Clerk, current: &Current) -> Result<Turn> {
    let mut turn = Turn { progress: Progress::Submitted, after, has_undecided: false };
    if clerk.is_releasing(current.state)? {
        return Ok(turn);
    }
    let (groups, next) = quarantine::index_page(current.state, home, turn.after.as_deref(), PAGE_GROUPS)?;
    let mut edits = Vec::new();
    for (dot, device) in groups {
        let is_merged = current.state.is_merged(home, dot)?;
        if !is_merged && !is_discarded(device, current) {
            turn.has_undecided = true;
        } else if is_merged || has_bound_row(home, dot, current)? {
            edits.extend(quarantine::removal_of_contents(current.state, home, dot)?);
        }
    }
    if edits.is_empty() {
        turn.progress = if next.is_some() { Progress::Submitted } else { Progress::Agreed };
        turn.after = next;
    } else {
        submit(home, edits, clerk, current);
    }
    Ok(turn)
}

/// Removes one group's contents, unless its discard has been undone meanwhile.
pub(super) fn shred_group(home: Scope, dot: Dot, clerk: &mut Clerk, current: &Current) -> Result<Progress> {
    let origin = quarantine::origin(current.state, home, dot)?;
    let removal = quarantine::removal_of_contents(current.state, home, dot)?;
    let Some(removal) = removal.filter(|_| origin.is_some_and(|(device, _)| is_discarded(device, current)))
    else {
        return Ok(Progress::Agreed);
    };
    if !clerk.is_releasing(current.state)? {
        submit(home, vec![removal], clerk, current);
    }
    Ok(Progress::Submitted)
}

fn is_discarded(device: DeviceId, current: &Current) -> bool {
    current.cluster_map.ruling_on(device) == Some(Ruling::Discarded)
}

fn has_bound_row(home: Scope, dot: Dot, current: &Current) -> Result<bool> {
    for edit in quarantine::kept_group(current.state, home, dot)?.iter().flat_map(|group| &group.edits) {
        if sweeping::is_bound(edit, current)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn submit(home: Scope, mut edits: Vec<Edit>, clerk: &mut Clerk, current: &Current) {
    // The first counter has the home's hosts rewrite their files. The second does that for servers that only logged a copy.
    edits.push(Edit { scope: home, key: PUT_AWAY_KEY.into(), op: Op::Add(edits.len() as i64) });
    edits.push(Edit { scope: current.topology.root, key: TALLY_KEY.into(), op: Op::Add(1) });
    clerk.release = Some((home, edits));
}
