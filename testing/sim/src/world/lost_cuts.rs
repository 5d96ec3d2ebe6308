//! Which devices have really been sent a cut that was lost with a region. A server may say that of those, and of no other.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::protocol::ToDevice;
use seamline_core::rights::{RIGHT_PREFIX, Right, TRUSTED_PREFIX};
use seamline_core::{LaneId, Position, Scope, ServerId};
use seamline_server::{Finding, Inquiry, Status};

use super::{Handheld, World};
use crate::oracle::Rows;
use crate::violation::{Rule, Verdict};

#[derive(Default)]
pub(crate) struct LostCuts {
    /// The servers of the regions that are lost, or cut off for good.
    servers: BTreeSet<ServerId>,
    /// The scopes that had most of their hosts among those.
    pub seams: BTreeSet<Scope>,
    /// The last cut of each lane that has reached each device.
    sent: BTreeMap<usize, BTreeMap<LaneId, u64>>,
    /// The server whose cut first brought each right to its device.
    bringers: BTreeMap<String, ServerId>,
    /// The devices that were found to have such a cut. That stays true if its region comes back with it.
    bereft: BTreeSet<usize>,
}

impl LostCuts {
    pub fn may_be_any(&self) -> bool {
        !self.servers.is_empty()
    }

    pub(super) fn on_message(&mut self, device: usize, message: &ToDevice) {
        let (Position { lane, number }, rows) = match message {
            ToDevice::Cut(cut) => {
                (cut.bookmark.position, Vec::from_iter(cut.shapes.iter().flat_map(|(_, rows)| rows)))
            }
            ToDevice::Stage(stage) => (stage.progress.latest, Vec::from_iter(&stage.rows)),
            _ => return,
        };
        let last = self.sent.entry(device).or_default().entry(lane).or_default();
        *last = number.max(*last);
        for keyed in rows.into_iter().filter(|keyed| keyed.0.starts_with(RIGHT_PREFIX)) {
            self.bringers.entry(keyed.0.clone()).or_insert(lane.server);
        }
    }

    /// Its lender need not be lost. A leader may be the only voter that was in the region.
    fn may_have_lost(&self, right_key: &str) -> bool {
        self.bringers.get(right_key).is_some_and(|server| self.servers.contains(server))
    }
}

impl World {
    /// Whether a device has had a cut from a lost region that a server lacks.
    pub(super) fn has_seen_lost_cut(&mut self, device: usize, id: ServerId) -> bool {
        let now = self.hosts[&id].machine.clock.read(self.now);
        if self.lost_cuts.may_be_any()
            && let Some(server) = self.host(id).server.as_mut()
            && let Ok(Finding::Held(held)) = server.inquire(&Inquiry::Held, now)
            && let Some(sent) = self.lost_cuts.sent.get(&device)
        {
            let is_lost = |(lane, &number): (&LaneId, &u64)| {
                self.lost_cuts.servers.contains(&lane.server)
                    && !held.iter().any(|last| last.lane == *lane && last.number >= number)
            };
            if sent.iter().any(is_lost) {
                self.lost_cuts.bereft.insert(device);
            }
        }
        self.lost_cuts.bereft.contains(&device)
    }

    /// How many of a server's alarms about lost cuts are false. It raises one for each device that it lists, and one each time
    /// that it takes a sale on trust. [`Self::require_trust_earned`] judges which sales those were.
    pub(super) fn false_lost_cuts(&mut self, id: ServerId, status: &Status) -> u64 {
        if status.counters.lost_cuts == 0 {
            return 0;
        }
        let (mut truly_listed, mut may_trust) = (0, false);
        for device in 0..self.handhelds.len() {
            let is_listed = status.bereft.contains(&self.handhelds[device].identity);
            if self.has_seen_lost_cut(device, id) {
                let writers = &self.handhelds[device].memory.writers;
                let sales = self.oracle.sales.made.iter().filter(|sale| writers.contains(&sale.dot.writer));
                let mut spends = sales.flat_map(|sale| &sale.spends);
                may_trust |= spends.any(|it| self.lost_cuts.may_have_lost(&it.grant.right_key()));
                truly_listed += u64::from(is_listed);
            } else if is_listed {
                return 1;
            }
        }
        if may_trust { 0 } else { status.counters.lost_cuts.saturating_sub(truly_listed) }
    }

    /// A sale may be taken on trust only if a lost server brought its right, and its device has seen a lost cut.
    pub fn require_trust_earned(&mut self, scopes: &BTreeMap<Scope, Rows>) -> Verdict {
        for (key, row) in scopes.values().flatten() {
            let is_sold = row.usage.as_ref().is_some_and(|usage| !usage.spent.is_empty());
            let Some(key) = key.strip_prefix(TRUSTED_PREFIX).filter(|_| is_sold) else { continue };
            let is_holder = |it: &Handheld| key.starts_with(&Right::prefix_of_device(it.identity.device));
            let holder = self.handhelds.iter().position(is_holder);
            let is_earned = self.lost_cuts.may_have_lost(key)
                && holder.is_some_and(|device| self.has_seen_lost_cut(device, self.plan.steward));
            Rule::Alarm.require(is_earned, || format!("a sale on {key} was taken on trust"))?;
        }
        Ok(())
    }

    /// Tells the oracle where the known decisions end of the seams that were forced for the loss of their regions.
    pub fn note_lost_seams(&mut self, id: ServerId) {
        let now = self.hosts[&id].machine.clock.read(self.now);
        let finding = self.host(id).server.as_mut().map(|server| server.inquire(&Inquiry::Overview, now));
        if let Some(Ok(Finding::Overview(overview))) = finding {
            for (scope, charter) in overview.charters {
                if self.lost_cuts.seams.contains(&scope) {
                    self.oracle.sales.lost_seams.on_charter(scope, charter);
                }
            }
        }
    }

    /// Call it as a region is cut off for good, or lost.
    pub fn doom(&mut self, region: [ServerId; 3]) {
        self.lost_cuts.servers.extend(region);
        let scopes = self.plan.topology.scopes.iter();
        let is_lost = |hosts: &[ServerId]| hosts.iter().filter(|host| region.contains(host)).count() >= 2;
        self.lost_cuts.seams.extend(scopes.filter(|(_, hosts)| is_lost(hosts)).map(|(&scope, _)| scope));
    }
}
