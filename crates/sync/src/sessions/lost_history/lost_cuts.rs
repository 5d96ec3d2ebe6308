//! Devices that were shown a cut which no server has any more.
//!
//! A cut is on two disks, so it takes the loss of both: servers that die while cut off, disks that are rolled back, or a
//! batch that is damaged in every log. The device would wait for ever, and its outbox with it. So it is told to start
//! over, as after a restore, and that raises an alarm. The device then has no trace of its loss, so the alarm is on the disk first.
//! The root records it too, since that disk may be lost.
//!
//! A cut counts as lost only while every member serves, none has it, and whoever writes its lane has lately said so. A server that is merely
//! away therefore keeps the device waiting, until an operator removes it. If that server brings the cut after all, the
//! device's [late](seamline_store::late_marker) groups still merge once, and alike everywhere.
//!
//! A cut that is ahead of a living lane was made up by a false server, and is given up in the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{BEREFT_PREFIX, Current, Placement};
use seamline_core::protocol::Hello;
use seamline_core::{DeviceId, Dot, Edit, Group, Identity, LaneId, Moment, Op, Position, WriterId, codec};
use seamline_log::Census;
use seamline_store::disk::Result;

use super::Sessions;
use crate::access::Clerk;

/// For how many timeouts a cut must be nowhere. Gossip is old, and a log that was damaged takes three to go on.
const TIMEOUTS: u32 = 5;
/// The same if a server that is no longer a member may have it. When a partition ends, its devices may come first.
const TIMEOUTS_FOR_REMOVED: u32 = 15;
/// A device tries each host in turn, so its wait is remembered between its calls.
const REMEMBERED_TIME: Duration = Duration::from_secs(600);
/// How many devices a status lists. The log has them all.
const LISTED_MAX: usize = 100;
/// A restart ends a device's alarm only once a server has shown it for so long on end.
const SHOWN_TIME_MIN: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(crate) struct LostCuts {
    /// By device, and whether it is that device's courier which waits.
    waits: BTreeMap<(DeviceId, bool), Wait>,
    /// For each lane, the latest cut that a device has had to wait for here, with the device's name and when.
    awaited: BTreeMap<LaneId, (u64, String, Moment)>,
    /// The devices that have lost a cut, or say so.
    listed: BTreeMap<DeviceId, Listed>,
    /// Those that the root may not have recorded yet.
    unrecorded: BTreeMap<DeviceId, Identity>,
}

struct Listed {
    identity: Identity,
    since: Moment,
    keeping: Keeping,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Keeping {
    InMemory,
    Written,
    Synced,
}

struct Wait {
    awaited: Awaited,
    /// Since when it has been nowhere.
    since: Moment,
    asked_at: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Cut(Position),
    /// The version of a topology. It came from some cut, though the device may not have been shown that.
    Topology(u64),
}

impl Awaited {
    fn is_nowhere(self, census: &Census, current: &Current) -> bool {
        match self {
            Self::Cut(position @ Position { lane, .. }) => {
                !census.held.includes(position) && !census.stale.contains(&lane)
            }
            Self::Topology(version) => version > current.topology.version,
        }
    }
}

/// The cuts that a device has seen, staged rows too.
pub(crate) fn seen(hello: &Hello) -> impl Iterator<Item = Position> {
    let staged = hello.shapes.iter().filter_map(|watched| Some(watched.staged.as_ref()?.latest));
    hello.shown.iter().map(|shown| shown.position).chain(staged)
}

impl Sessions {
    /// The cuts that devices have lately waited for, with their names. An operator's vouch must account for those that no server has.
    pub fn awaited_cuts(&self, now: Moment) -> impl Iterator<Item = (&str, Position)> {
        let recent =
            self.lost_history.cuts.awaited.iter().filter(move |(_, (.., at))| now - *at < REMEMBERED_TIME);
        let cuts =
            recent.map(|(&lane, (number, name, _))| (name.as_str(), Position { lane, number: *number }));
        // One that was lost with its region tells of no other server's disk.
        cuts.filter(|&(_, cut)| !self.lost_history.region.has_written(cut))
    }
}

/// For how long a cut, or else a topology, must be nowhere.
pub(super) fn patience_for(cut: Option<Position>, census: &Census, current: &Current) -> Duration {
    let Placement { topology, shut_out, .. } = &current.cluster_map.placement;
    let is_accounted_for = |server| topology.servers.contains_key(&server) || shut_out.contains(&server);
    census.timeout
        * if cut.is_some_and(|cut| is_accounted_for(cut.lane.server)) {
            TIMEOUTS
        } else {
            TIMEOUTS_FOR_REMOVED
        }
}

impl LostCuts {
    /// Has the root record each device that has raised the alarm. Every server makes the same group of that, so it is merged once.
    pub fn record(&mut self, clerk: &mut Clerk, current: &Current) -> Result<()> {
        let (root, incarnation) = (current.topology.root, current.topology.incarnation);
        while let Some((device, identity)) = self.unrecorded.pop_first() {
            let key = format!("{BEREFT_PREFIX}{device}/{incarnation}");
            let op = Op::Write { replaces: Vec::new(), value: codec::encode(&identity).into() };
            let edit = Edit { scope: root, key, op };
            let writer = WriterId::of_seam(root).derive("bereft", &codec::encode(&edit));
            clerk.submit_once(
                Group { dot: Dot { writer, sequence: 1 }, home: root, edits: vec![edit] },
                current,
            )?;
        }
        Ok(())
    }

    pub fn note_awaited(&mut self, identity: &Identity, hello: &Hello, current: &Current) {
        let awaited = &mut self.awaited;
        for Position { lane, number } in seen(hello).filter(|&cut| !current.state.frontier().includes(cut)) {
            if awaited.get(&lane).map_or(awaited.len() < LISTED_MAX, |(known, ..)| *known <= number) {
                awaited.insert(lane, (number, identity.name.clone(), current.now));
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waits.is_empty()
    }

    /// Ends the waits for what may yet come. Call it at every tick, unless it is idle.
    pub fn tick(&mut self, census: Option<&Census>, current: &Current) {
        self.awaited.retain(|&lane, &mut (number, _, at)| {
            current.now - at < REMEMBERED_TIME
                && !current.state.frontier().includes(Position { lane, number })
        });
        self.waits.retain(|_, wait| {
            current.now - wait.asked_at < REMEMBERED_TIME
                && census.is_some_and(|census| wait.awaited.is_nowhere(census, current))
        });
    }

    /// Whether a waiting device has seen what no server will ever have.
    pub fn judge(
        &mut self,
        waiter: (DeviceId, bool),
        hello: &Hello,
        census: &Census,
        current: &Current,
    ) -> bool {
        let mut wanted = seen(hello).map(Awaited::Cut).chain([Awaited::Topology(hello.topology_version)]);
        let Some(awaited) = wanted.find(|it| it.is_nowhere(census, current)) else { return false };
        let now = current.now;
        let fresh = || Wait { awaited, since: now, asked_at: now };
        let wait = self.waits.entry(waiter).or_insert_with(fresh);
        if wait.awaited != awaited {
            *wait = fresh();
        }
        wait.asked_at = now;
        let cut = if let Awaited::Cut(cut) = awaited { Some(cut) } else { None };
        census.is_complete && now - wait.since >= patience_for(cut, census, current)
    }

    /// Raises the alarm. Returns whether it is news.
    pub fn list(&mut self, identity: &Identity, now: Moment) -> bool {
        let Identity { device, name, .. } = identity;
        if let Some(listed) = self.listed.get_mut(device) {
            listed.since = now;
            return false;
        }
        tracing::error!(%device, name, "alarm: history was lost: this device has seen a cut that no server has");
        self.unrecorded.insert(*device, identity.clone());
        if self.listed.len() < LISTED_MAX {
            self.listed.insert(
                *device,
                Listed { identity: identity.clone(), since: now, keeping: Keeping::InMemory },
            );
        }
        true
    }

    pub fn listed(&self) -> Vec<Identity> {
        self.listed.values().map(|listed| listed.identity.clone()).collect()
    }

    /// The devices that the next start must list, if the state does not say so yet. The caller must store them.
    pub fn take_unstored(&mut self, now: Moment) -> Option<Vec<Identity>> {
        let mut has_changed = false;
        for listed in self.listed.values_mut() {
            let is_due = now - listed.since < SHOWN_TIME_MIN;
            if is_due == (listed.keeping == Keeping::InMemory) {
                listed.keeping = if is_due { Keeping::Written } else { Keeping::InMemory };
                has_changed = true;
            }
        }
        let kept = self.listed.values().filter(|listed| listed.keeping != Keeping::InMemory);
        has_changed.then(|| kept.map(|listed| listed.identity.clone()).collect())
    }

    pub fn on_synced(&mut self) {
        let written = self.listed.values_mut().filter(|listed| listed.keeping == Keeping::Written);
        written.for_each(|listed| listed.keeping = Keeping::Synced);
    }

    /// Whether a crash would leave the alarm for a device that has raised it. If the list is full, others' stand for it.
    pub fn is_on_disk(&self, device: DeviceId) -> bool {
        let is_synced = |listed: &Listed| listed.keeping == Keeping::Synced;
        self.listed.get(&device).is_none_or(is_synced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_is_stored_until_it_has_been_shown_for_a_day() {
        let (home, role) = ("north".parse().unwrap(), "till".parse().unwrap());
        let till = Identity { device: DeviceId(1), name: "till".into(), home, role };
        let (mut cuts, start) = (LostCuts::default(), Moment::default());
        cuts.list(&till, start);
        assert_eq!(cuts.take_unstored(start), Some(vec![till.clone()]));
        assert!(!cuts.is_on_disk(till.device));
        cuts.on_synced();
        assert!(cuts.is_on_disk(till.device));
        assert_eq!(cuts.take_unstored(start + SHOWN_TIME_MIN / 2), None);
        assert_eq!(cuts.take_unstored(start + SHOWN_TIME_MIN), Some(Vec::new()));
        assert_eq!(cuts.listed(), std::slice::from_ref(&till));

        cuts.list(&till, start + SHOWN_TIME_MIN * 2);
        assert_eq!(cuts.take_unstored(start + SHOWN_TIME_MIN * 2), Some(vec![till]));
    }
}
