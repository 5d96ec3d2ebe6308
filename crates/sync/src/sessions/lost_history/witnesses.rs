//! The devices that have proved a cut which no member in reach has.
//!
//! A cut is on two disks, of which one is its writer's. So members that are away explain it only if they are two or more, and the
//! writer is one of them. Otherwise some disk has gone back, which no kill or partition can bring about.

use std::collections::BTreeMap;

use seamline_cluster::{Current, Doubt};
use seamline_core::protocol::Bookmark;
use seamline_core::{DeviceId, Identity, Moment, Position, fail_point};
use seamline_log::Census;

use super::lost_cuts::patience_for;

/// Each is remembered until its cut turns up, or the count of doubts changes. So there is at most one for each enrolled device.
#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<DeviceId, Witness>);

pub(super) struct Witness {
    pub identity: Identity,
    pub cut: Position,
    /// The count of the doubt that answers it. That passes any which began and ended in the lost history.
    pub count: i64,
    /// What the censuses have said of the cut, and since when.
    finding: Option<(Finding, Moment)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    /// A member that is away may have the cut.
    Missed,
    Lost,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, device: DeviceId) -> Option<&Witness> {
        self.0.get(&device)
    }

    /// Takes the bookmark of a waiting device that is not barred.
    pub fn hear(&mut self, identity: &Identity, shown: &Bookmark, doubt: &Doubt, current: &Current) {
        if !self.0.contains_key(&identity.device)
            && let Some(count) = doubt.count_for(shown, current)
        {
            let witness = Witness { identity: identity.clone(), cut: shown.position, count, finding: None };
            self.0.insert(identity.device, witness);
        }
    }

    pub fn forget(&mut self, is_explained: impl Fn(Position) -> bool) {
        self.0.retain(|_, witness| !is_explained(witness.cut));
    }

    /// Call it at every tick. Returns a witness whose cut has been missed or lost for too long to be merely on its way.
    pub fn judge(&mut self, census: Option<&Census>, current: &Current) -> Option<(Finding, &Witness)> {
        self.0.retain(|_, witness| census.is_none_or(|census| !census.held.includes(witness.cut)));
        for witness in self.0.values_mut() {
            let finding = census.and_then(|census| find(witness.cut, census, current));
            if finding != witness.finding.map(|(earlier, _)| earlier) {
                witness.finding = finding.map(|finding| (finding, current.now));
            }
        }
        let census = census.filter(|census| census.is_complete)?;
        let due = self.0.values().filter_map(|witness| {
            let (finding, since) = witness.finding?;
            (current.now - since >= patience_for(Some(witness.cut), census, current))
                .then_some((finding, witness))
        });
        due.max_by_key(|(_, witness)| witness.count)
    }
}

fn find(cut: Position, census: &Census, current: &Current) -> Option<Finding> {
    let writer = cut.lane.server;
    let is_writer_here = current.topology.servers.contains_key(&writer) && !census.absent.contains(&writer);
    let is_one_absent = census.absent.len() == 1 && !fail_point!("absent-writer-explains-a-cut");
    if census.stale.contains(&cut.lane) {
        None
    } else if census.absent.is_empty() {
        Some(Finding::Lost)
    } else {
        (is_writer_here || is_one_absent).then_some(Finding::Missed)
    }
}
