//! Which devices a lost region's roll call waits for. Whatever is in doubt is on the roll.

use std::collections::BTreeMap;

use seamline_core::rights::Enrolment;
use seamline_core::{Format, Group, Identity, Position, Scope, ServerId, fail_point};
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use super::{Absence, Loss, LostRegion, Reply, RollStage, Step, version};
use crate::knowledge::{Knowledge, values};
use crate::{Current, Hosting, MOVED_PREFIX, Recovery, RollEntry};

/// A device that has seen a lost cut, and the server that showed it that.
#[derive(Serialize, Deserialize)]
struct LastCut {
    identity: Identity,
    server: ServerId,
}

/// What the root lacks about a device that is to start over. It waits until that is nothing.
pub enum Record {
    Nothing,
    Due(Group),
    /// Its home has been heard without it.
    AfterTheRollCall,
}

impl LostRegion {
    /// Each device of a home that may have done what others saw in the region's last moments, with its reply.
    pub fn roll(&self, home: Scope, current: &Current) -> Result<Vec<(Identity, Reply)>> {
        let (Current { topology, state, .. }, hosts) = (current, self.lost_hosts(home, current)?);
        let was_kept_out = |device| {
            let knew = |hosting: &Option<Hosting>| {
                hosting.as_ref().is_some_and(|it| it.has_kept_out(device, current))
            };
            hosts.values().any(knew)
                && (hosts.values().all(knew) || fail_point!("one-host-speaks-for-its-region"))
        };
        let mut known = BTreeMap::new();
        for (_, row) in state.rows(home, Enrolment::PREFIX, None, usize::MAX)? {
            known.extend(Enrolment::of_row(&row).map(|it| (it.identity.device, it.identity)));
        }
        for (_, row) in
            state.rows(topology.root, &prefix_of_last_cuts(self.number(), home, current), None, usize::MAX)?
        {
            known.extend(values(&row).map(|it: LastCut| (it.identity.device, it.identity)));
        }
        let mut roll = Vec::new();
        for (device, identity) in known {
            if !was_kept_out(device) && may_be_cause(&identity, current)? {
                let is_revoked = topology.revoked.contains(&device);
                let reply = self.reply(device, current)?;
                roll.push((identity, reply.map_err(|it| if is_revoked { Absence::Revoked } else { it })));
            }
        }
        Ok(roll)
    }

    /// What must be in the cut before a device starts over, and so forgets that it has seen this lost cut.
    ///
    /// The device is then on the roll, even if its enrolment is lost. If the roll call has ended without it and with no flag, the
    /// roll is called again, since there may be more that no list can name.
    pub fn record_of(&self, identity: &Identity, cut: Position, current: &Current) -> Result<Record> {
        let is_awaited = current.format() >= Format::V37
            && !(self.is_accepted || self.excuses_absent)
            && self.servers.contains(&cut.lane.server)
            && self.homes().contains(&identity.home)
            && may_be_cause(identity, current)?
            && self.reply(identity.device, current)?.is_err();
        let note = |number| {
            let key = prefix_of_last_cuts(number, identity.home, current) + &identity.device.to_string();
            version(key, &LastCut { identity: identity.clone(), server: cut.lane.server }, current)
        };
        Ok(match self.stage() {
            _ if !is_awaited => Record::Nothing,
            RollStage::Over if fail_point!("stranger-follows-the-roll-call") => Record::Nothing,
            RollStage::Over => {
                let again = Loss { number: self.number() + 1, ..self.loss.clone() };
                let mut edits = note(again.number).edits;
                edits.extend(
                    version(Self::key(current.topology.incarnation), &Step::Began(again), current).edits,
                );
                Record::Due(Recovery::group(current.topology, edits))
            }
            _ if self.has_heard(identity.home) => Record::AfterTheRollCall,
            _ if self.last_cuts(identity, current)?.iter().any(|it| it.server == cut.lane.server) => {
                Record::Nothing
            }
            _ => Record::Due(note(self.number())),
        })
    }

    fn last_cuts(&self, identity: &Identity, current: &Current) -> Result<Vec<LastCut>> {
        let key = prefix_of_last_cuts(self.number(), identity.home, current) + &identity.device.to_string();
        Ok(values(&current.state.row(current.topology.root, &key)?).collect())
    }

    /// A device that was told of no more enrolments than this has seen none that is lost.
    ///
    /// Counts of two servers cannot be compared, since each may have had enrolments that the other lacked. So it is the last count of
    /// the server that the device had, and if that is unknown, the least of all that it may have had.
    pub fn sure_enrolments(&self, identity: &Identity, current: &Current) -> Result<i64> {
        let mut servers = Vec::from_iter(self.last_cuts(identity, current)?.iter().map(|it| it.server));
        let takes_greatest = fail_point!("greatest-count-of-enrolments-holds");
        if servers.is_empty() || takes_greatest {
            servers.extend(self.lost_hosts(identity.home, current)?.into_keys());
        }
        let counts = servers.into_iter().map(|server| Ok(Knowledge::load(server, current)?.enrolments));
        let counts = counts.collect::<Result<Vec<_>>>()?.into_iter();
        Ok(if takes_greatest { counts.max() } else { counts.min() }.unwrap_or(0))
    }

    /// The region's servers that may have hosted a home, with what each has last written.
    fn lost_hosts(&self, home: Scope, current: &Current) -> Result<BTreeMap<ServerId, Option<Hosting>>> {
        let mut hosts = BTreeMap::new();
        for &server in &self.servers {
            let hosting = Hosting::load(server, current)?;
            if hosting.as_ref().is_none_or(|it| it.has(home)) {
                hosts.insert(server, hosting);
            }
        }
        Ok(hosts)
    }
}

/// Whether a device can have done anything that others have seen, and that the cut may lack.
fn may_be_cause(identity: &Identity, current: &Current) -> Result<bool> {
    let key_of_move = format!("{MOVED_PREFIX}{}", identity.device);
    Ok(RollEntry::may_act(identity.role, current.topology)
        && !identity.is_errand()
        && !current.state.row(current.topology.root, &key_of_move)?.is_written())
}

fn prefix_of_last_cuts(number: u64, home: Scope, current: &Current) -> String {
    format!("$shown/{}/region/{number}/{home}/", current.topology.incarnation)
}
