//! How far one group's rights are split up by their uses.
//!
//! A use takes a few bytes, but its merge rewrites all that its right has been used for. So that has a bound. A device
//! checks it before it saves, and a server as it takes the group. Both count the rights as they stood just before that
//! group, so they agree unless the device has copies. A server allows for those.

use super::Right;
use crate::limits::{GRANT_RUNS_MAX, GROUP_SCATTER_MAX, GROUP_USED_RUNS_MAX, SCATTER_MAX};
use crate::{InvalidGroup, Units, Usage};

/// Counts the runs of consecutive units that the uses of one group's rights are split into.
#[derive(Debug, Default)]
pub struct Scatter {
    runs: usize,
    /// Those beyond what their rights allow for.
    excess: usize,
}

impl Right {
    /// How many runs its uses may be in before they count as scattered: as many as it was granted in, or one for each
    /// seat, since customers choose those, and the right has a label for each anyway.
    pub fn allowed_runs(&self) -> usize {
        self.units.ranges().len().max(self.seats.len())
    }
}

impl Scatter {
    /// Counts a use of the right under `key`, which has [`Right::allowed_runs`] and was used as in `before`.
    ///
    /// A server that cannot know the right as its holder does gives none, and allows for whatever it may have been.
    pub fn add(
        &mut self,
        key: &str,
        allowed_runs: Option<usize>,
        before: &Usage,
        units: &Units,
    ) -> Result<(), InvalidGroup> {
        let runs = [&before.spent, &before.handed_back, &before.twice, units].map(|it| it.ranges().len());
        let excess = runs.map(|runs| runs.saturating_sub(allowed_runs.unwrap_or(GRANT_RUNS_MAX)));
        if excess.iter().any(|&excess| excess > SCATTER_MAX) {
            return Err(InvalidGroup::UsesTooScattered(key.to_owned()));
        }
        self.runs += runs.iter().sum::<usize>() / if allowed_runs.is_some() { 1 } else { 2 };
        self.excess += excess.iter().sum::<usize>();
        let fits = self.runs <= GROUP_USED_RUNS_MAX && self.excess <= GROUP_SCATTER_MAX;
        if fits { Ok(()) } else { Err(InvalidGroup::GroupTooScattered) }
    }
}
