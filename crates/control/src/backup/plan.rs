//! How several backups of one cluster add up to one cut.
//!
//! A cut includes the causes of all that it includes, so the union of some cuts is a cut too. That union is what a restore
//! makes. Each scope takes its rows from one backup, and all that the other backups' cuts add from their logs. A log can only
//! continue rows that have everything before its first batch. So no scope misses a group that another has, and every group
//! is merged after its causes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use seamline_core::Scope;

use super::{BackupError, Label};

/// The way to one cut.
pub(super) struct Plan {
    /// The backup with the latest word on the cluster, by its place in the list.
    pub latest: usize,
    pub routes: BTreeMap<Scope, Route>,
}

/// Where one scope comes from. Each backup is named by its place in the list.
#[derive(Debug, PartialEq)]
pub(super) struct Route {
    pub rows: usize,
    /// In the order in which they must be merged.
    pub logs: Vec<usize>,
}

impl Plan {
    /// There must be a label.
    pub fn new(labels: &[Label]) -> Result<Self, BackupError> {
        let recency = |&place: &usize| (labels[place].topology.version, labels[place].extent.batches());
        let latest = (0..labels.len()).max_by_key(recency).expect("there is a label");
        let Label { topology, cluster, .. } = &labels[latest];
        if labels.iter().any(|it| it.cluster != *cluster || it.topology.incarnation != topology.incarnation) {
            return Err(BackupError::Unrelated);
        }
        let mut scopes = labels.iter().flat_map(|label| label.topology.scopes.keys());
        if let Some(&scope) = scopes.find(|scope| !topology.scopes.contains_key(scope)) {
            return Err(BackupError::NoOneCut(scope));
        }
        let is_lacking = |scope: &Scope| labels.iter().all(|label| !label.digests.contains_key(scope));
        let lacking = Vec::from_iter(topology.scopes.keys().copied().filter(is_lacking));
        if !lacking.is_empty() {
            return Err(BackupError::Lacking(lacking));
        }
        let mut routes = BTreeMap::new();
        for &scope in topology.scopes.keys() {
            let candidates = (0..labels.len()).filter_map(|rows| Route::from_rows(rows, scope, labels));
            let best = candidates.min_by_key(|it| (it.logs.len(), Reverse(labels[it.rows].extent.batches())));
            routes.insert(scope, best.ok_or(BackupError::NoOneCut(scope))?);
        }
        Ok(Self { latest, routes })
    }
}

impl Route {
    fn from_rows(rows: usize, scope: Scope, labels: &[Label]) -> Option<Self> {
        labels[rows].digests.get(&scope)?;
        if labels.len() > 1 && labels.iter().any(|label| label.extent.has_old_rows) {
            return None;
        }
        let mut reached = labels[rows].extent.frontier.clone();
        // A backup of format 33 names only the last batch of its cut.
        reached.advance(labels[rows].cut);
        let mut logs = Vec::new();
        // A cut from before a scope was added has no group for it.
        let mut ahead =
            Vec::from_iter((0..labels.len()).filter(|&it| labels[it].topology.scopes.contains_key(&scope)));
        loop {
            ahead.retain(|&place| !reached.includes(labels[place].cut));
            if ahead.is_empty() {
                return Some(Self { rows, logs });
            }
            let continues = |&place: &usize| {
                labels[place].extent.partial.as_ref().is_some_and(|partial| {
                    partial.logged.contains(&scope) && reached.covers(&partial.log_base)
                })
            };
            let next = ahead.iter().copied().find(continues)?;
            reached.extend(labels[next].extent.frontier.positions().chain([labels[next].cut]));
            logs.push(next);
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Incarnation, LaneId, Position, ServerId};
    use seamline_store::{Digest, Frontier};

    use super::*;
    use crate::backup::Partial;

    fn scopes<T: FromIterator<Scope>>(names: &str) -> T {
        names.split_whitespace().map(|name| name.parse().unwrap()).collect()
    }

    /// So many batches of the northern lane, and of the southern.
    fn frontier(numbers: [u64; 2]) -> Frontier {
        let position = |(id, number)| Position { lane: LaneId { server: ServerId(id), nonce: 1 }, number };
        (1..).zip(numbers).map(position).collect()
    }

    fn whole(cut: [u64; 2]) -> Label {
        let mut label = Label::of_no_scopes();
        for scope in scopes::<Vec<_>>("tour north south") {
            label.topology.scopes.insert(scope, Vec::new());
            label.digests.insert(scope, Digest::default());
        }
        label.cut = frontier(cut).positions().max_by_key(|position| position.number).unwrap();
        label.extent.frontier = frontier(cut);
        label
    }

    fn without(site: &str, log_base: [u64; 2], cut: [u64; 2]) -> Label {
        let mut label = whole(cut);
        label.digests.remove(&site.parse().unwrap());
        let logged = scopes(&format!("tour {site}"));
        label.extent.partial = Some(Partial { away: Vec::new(), logged, log_base: frontier(log_base) });
        label
    }

    /// For north, south and the root: the backup that gives the rows, and then those that give their logs.
    fn routes(labels: &[Label]) -> Result<Vec<Vec<usize>>, BackupError> {
        Ok(Plan::new(labels)?.routes.into_values().map(|it| [vec![it.rows], it.logs].concat()).collect())
    }

    #[test]
    fn a_whole_backup_completes_a_partial_one_only_if_the_log_reaches_back_to_it() {
        let northern = || without("south", [10, 10], [90, 20]);
        assert!(
            matches!(routes(&[northern()]), Err(BackupError::Lacking(it)) if it == scopes::<Vec<_>>("south"))
        );
        assert_eq!(routes(&[northern(), whole([10, 11])]).unwrap(), [vec![0], vec![1, 0], vec![0]]);
        assert!(matches!(routes(&[northern(), whole([15, 9])]), Err(BackupError::NoOneCut(_))));
        assert_eq!(routes(&[northern(), whole([99, 70])]).unwrap(), [[1], [1], [1]]);
    }

    #[test]
    fn the_two_sides_of_a_partition_complete_each_other_however_old_a_third_backup_is() {
        let labels =
            [without("south", [10, 10], [90, 20]), without("north", [9, 9], [20, 70]), whole([2, 1])];
        assert_eq!(routes(&labels).unwrap(), [[0, 1], [1, 0], [0, 1]]);
    }

    #[test]
    fn an_earlier_partial_backup_bridges_the_gap_before_a_later_one() {
        let labels =
            [without("south", [50, 20], [90, 20]), without("south", [5, 5], [60, 20]), whole([8, 7])];
        assert_eq!(routes(&labels).unwrap(), [vec![0], vec![2, 1, 0], vec![0]]);
    }

    #[test]
    fn a_backup_that_does_not_say_what_it_includes_needs_a_log_that_was_never_pruned() {
        let old = Label { extent: Default::default(), ..whole([15, 12]) };
        assert!(routes(&[without("south", [0, 0], [90, 20]), old.clone()]).is_ok());
        assert!(matches!(routes(&[without("south", [5, 5], [90, 20]), old]), Err(BackupError::NoOneCut(_))));
    }

    #[test]
    fn old_rows_and_other_incarnations_complete_nothing() {
        let northern = || without("south", [0, 0], [90, 20]);
        let mut other = whole([10, 11]);
        other.extent.has_old_rows = true;
        assert!(routes(&[other.clone()]).is_ok());
        assert!(matches!(routes(&[northern(), other.clone()]), Err(BackupError::NoOneCut(_))));
        other.topology.incarnation = Incarnation(7);
        assert!(matches!(routes(&[northern(), other]), Err(BackupError::Unrelated)));
    }
}
