//! True happens-before: the vector clock, with an entry for every writer, that Seamline itself avoids.

/// A group, by the oracle's number for its writer and its sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupId {
    pub writer: usize,
    pub sequence: u64,
}

/// A set of groups that includes the causes of each.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Past(Vec<u64>);

impl Past {
    pub fn includes(&self, group: GroupId) -> bool {
        self.0.get(group.writer).is_some_and(|&sequence| group.sequence <= sequence)
    }

    pub fn add(&mut self, group: GroupId) {
        self.0.resize(self.0.len().max(group.writer + 1), 0);
        self.0[group.writer] = self.0[group.writer].max(group.sequence);
    }

    pub fn join(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours = (*ours).max(*theirs));
    }

    /// What both include.
    pub fn meet(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(ours, theirs)| *ours.min(theirs)).collect())
    }
}
