//! What the root records of a region that was given up, and the roll call of the devices that used it. Since format 36.
//!
//! Only those devices can have seen the region's last batches, or have their groups. One that has seen any starts over, and its
//! groups then come without their causes. So a host parks them, and shows it nothing, until every device on the roll has answered.
//!
//! | stage | until | meanwhile |
//! | --- | --- | --- |
//! | calling | each home has heard all its devices, or an operator has excused the rest | only the devices that have started over wait |
//! | merging | each home has merged the last group that any of them had offered to a host | nobody is shown anything |
//! | over | | the rest is merged like any backlog, since all its causes are in the cut |
//!
//! Each step is a version of one row, and follows all that it rests on. So every cut with a group that lacks a cause also has the
//! row as merging, and no server need be asked to stop. If servers that a stage needs are gone, an operator can end it.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$lost-region/<incarnation>` | a [`Step`] in each version |
//! | `$heard/<incarnation>/region/<number>/<device>` | a [`Reply`] in each version |
//! | `$known/<incarnation>/<server>` | that server's [`Knowledge`] |

use std::collections::BTreeSet;

use seamline_core::protocol::OwnGroup;
use seamline_core::rights::Enrolment;
use seamline_core::{
    Bytes, DeviceId, Edit, Group, Identity, Incarnation, Op, Position, Row, Scope, ServerId, codec,
};
use seamline_store::disk::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Current, MOVED_PREFIX, Placement, Recovery, RollEntry};

/// The latest region that was given up, if any was, and how far its roll call has come.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LostRegion {
    loss: Loss,
    heard: BTreeSet<Scope>,
    merged: BTreeSet<Scope>,
    is_accepted: bool,
    excuses_absent: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Loss {
    /// Counts from one.
    number: u64,
    region: String,
    /// With those of the regions before.
    servers: BTreeSet<ServerId>,
    /// The scopes that its servers hosted, or voted in.
    homes: BTreeSet<Scope>,
}

/// All but the first name their loss by its number.
#[derive(Serialize, Deserialize)]
enum Step {
    Began(Loss),
    Heard(u64, Scope),
    Merged(u64, Scope),
    Accepted(u64),
    Excused(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RollStage {
    Calling,
    Merging,
    Over,
}

/// The last group that a device had offered to a host, once it has delivered all. Or why its word is not enough.
pub type Reply = std::result::Result<Option<OwnGroup>, Absence>;

/// Why a device is waited for. Of several reasons the first counts. Each message is its variant's documentation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Absence {
    #[error("It has not called.")]
    Silent,
    #[error("It no longer has some of its edits that only the region had.")]
    Gap,
    #[error(
        "Its files were put back or salvaged, or are a browser's, so a copy may have edits that only the region had."
    )]
    PutBack,
    #[error(
        "It is, or has heard of, a device that enrolled in the region's last moments. No list can name those."
    )]
    Stranger,
    #[error("It was revoked too late for the region to hear of that. `reinstate` it if it is in your hands.")]
    Revoked,
    #[error(
        "Its app is of an earlier release, which cannot say whether it has delivered all. Update the app."
    )]
    OldLibrary,
    #[error("It has called, and has yet to deliver all its edits.")]
    Delivering,
}

/// What a server last knew of the devices. If its region is lost, the roll goes by that.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Knowledge {
    pub enrolments: i64,
    /// Those of the homes that it hosts.
    pub revoked: BTreeSet<DeviceId>,
}

impl LostRegion {
    pub const PREFIX: &str = "$lost-region/";

    pub fn key(incarnation: Incarnation) -> String {
        format!("{}{incarnation}", Self::PREFIX)
    }

    pub fn load(current: &Current) -> Result<Self> {
        Ok(Self::of_row(&current.state.row(current.topology.root, &Self::key(current.topology.incarnation))?))
    }

    pub fn of_row(row: &Row) -> Self {
        let began = |step| if let Step::Began(loss) = step { Some(loss) } else { None };
        let loss = values(row).filter_map(began).max_by_key(|loss| loss.number).unwrap_or_default();
        let mut lost = Self { loss, ..Self::default() };
        for step in values(row) {
            match step {
                Step::Heard(number, home) if number == lost.number() => _ = lost.heard.insert(home),
                Step::Merged(number, home) if number == lost.number() => _ = lost.merged.insert(home),
                Step::Accepted(number) => lost.is_accepted |= number == lost.number(),
                Step::Excused(number) => lost.excuses_absent |= number == lost.number(),
                Step::Began(_) | Step::Heard(..) | Step::Merged(..) => {}
            }
        }
        lost
    }

    /// The value that begins the next roll call, for a region that is still in the cluster map.
    pub fn next(&self, region: &str, current: &Current) -> Bytes {
        let (topology, lost) = (current.topology, current.topology.servers_in(region));
        let was_there = |scope: &Scope| {
            let voters = current.cluster_map.voters(*scope);
            lost.iter().any(|server| topology.is_host(*server, *scope) || voters.contains(server))
        };
        let loss = Loss {
            number: self.number() + 1,
            region: region.to_owned(),
            servers: self.loss.servers.iter().chain(&lost).copied().collect(),
            homes: topology.scopes.keys().copied().filter(was_there).collect(),
        };
        codec::encode(&Step::Began(loss)).into()
    }

    /// Zero if no region was ever given up.
    pub fn number(&self) -> u64 {
        self.loss.number
    }

    pub fn region(&self) -> &str {
        &self.loss.region
    }

    pub fn homes(&self) -> &BTreeSet<Scope> {
        &self.loss.homes
    }

    pub fn stage(&self) -> RollStage {
        if self.is_accepted || self.homes().is_subset(&self.merged) {
            RollStage::Over
        } else if self.homes().iter().all(|&home| self.has_heard(home)) {
            RollStage::Merging
        } else {
            RollStage::Calling
        }
    }

    /// Whether the devices that have not answered are no longer waited for.
    pub fn excuses_absent(&self) -> bool {
        self.excuses_absent
    }

    pub fn has_heard(&self, home: Scope) -> bool {
        self.heard.contains(&home) || self.merged.contains(&home)
    }

    /// Whether those of a home's devices that have started over must wait.
    pub fn awaits(&self, home: Scope) -> bool {
        self.homes().contains(&home) && self.stage() != RollStage::Over
    }

    /// Whether a cut was written by a server that has been given up.
    pub fn has_written(&self, cut: Position) -> bool {
        self.loss.servers.contains(&cut.lane.server)
    }

    /// The group that says that all of a home's devices have answered, and perhaps that their offers are merged.
    pub fn step_of_home(&self, home: Scope, is_merged: bool, current: &Current) -> Group {
        let step = if is_merged { Step::Merged } else { Step::Heard };
        version(Self::key(current.topology.incarnation), &step(self.number(), home), current)
    }

    /// The group that excuses them. The other devices' groups are still merged out of sight.
    pub fn excuse(&self, current: &Current) -> Group {
        version(Self::key(current.topology.incarnation), &Step::Excused(self.number()), current)
    }

    /// The group that ends any stage at once.
    pub fn acceptance(&self, current: &Current) -> Group {
        version(Self::key(current.topology.incarnation), &Step::Accepted(self.number()), current)
    }

    pub fn note_of_reply(&self, device: DeviceId, reply: Reply, current: &Current) -> Group {
        version(self.key_of_reply(device, current), &reply, current)
    }

    /// One copy of a device that has delivered all is enough.
    pub fn reply(&self, device: DeviceId, current: &Current) -> Result<Reply> {
        let row = current.state.row(current.topology.root, &self.key_of_reply(device, current))?;
        Ok(values(&row).min_by_key(|reply: &Reply| reply.err()).unwrap_or(Err(Absence::Silent)))
    }

    /// Each device of a home that may have done what others saw in the region's last moments, with its reply.
    pub fn roll(&self, home: Scope, current: &Current) -> Result<Vec<(Identity, Reply)>> {
        let (Current { topology, state, .. }, known) = (current, self.knowledge(current)?);
        let mut roll = Vec::new();
        for (_, row) in state.rows(home, Enrolment::PREFIX, None, usize::MAX)? {
            let Some(Enrolment { identity, .. }) = Enrolment::of_row(&row) else { continue };
            let device = identity.device;
            if RollEntry::may_act(identity.role, topology)
                && !identity.is_errand()
                && !known.revoked.contains(&device)
                && !state.row(topology.root, &format!("{MOVED_PREFIX}{device}"))?.is_written()
            {
                let is_revoked = topology.revoked.contains(&device);
                let reply = self.reply(device, current)?;
                roll.push((identity, reply.map_err(|it| if is_revoked { Absence::Revoked } else { it })));
            }
        }
        Ok(roll)
    }

    /// All that the lost servers had said that they knew.
    pub fn knowledge(&self, current: &Current) -> Result<Knowledge> {
        let mut all = Knowledge::default();
        for &server in &self.loss.servers {
            let Knowledge { enrolments, revoked } = Knowledge::load(server, current)?;
            all.enrolments = all.enrolments.max(enrolments);
            all.revoked.extend(revoked);
        }
        Ok(all)
    }

    fn key_of_reply(&self, device: DeviceId, current: &Current) -> String {
        format!("$heard/{}/region/{}/{device}", current.topology.incarnation, self.number())
    }
}

impl Knowledge {
    /// What a server has last written.
    pub fn load(server: ServerId, current: &Current) -> Result<Self> {
        let row = current.state.row(current.topology.root, &Self::key(server, current))?;
        Ok(values(&row).max_by_key(|it: &Self| it.enrolments).unwrap_or_default())
    }

    /// What this server knows now.
    pub fn now(current: &Current) -> Result<Self> {
        let Current { me, topology, state, .. } = *current;
        let mut revoked = BTreeSet::new();
        for home in state.scopes().filter(|&home| topology.is_host(me, home)) {
            for &device in topology.revoked.iter() {
                revoked.extend(state.row(home, &Enrolment::key(device))?.is_written().then_some(device));
            }
        }
        Ok(Self { enrolments: current.enrolment_count()?, revoked })
    }

    pub fn write(&self, current: &Current) -> Result<Edit> {
        let (scope, key) = (current.topology.root, Self::key(current.me, current));
        let replaces = current.state.row(scope, &key)?.dots();
        Ok(Edit { scope, key, op: Op::Write { replaces, value: codec::encode(self).into() } })
    }

    fn key(server: ServerId, current: &Current) -> String {
        format!("$known/{}/{server}", current.topology.incarnation)
    }
}

impl Current<'_> {
    /// Whether the cluster map has shut out a server that the cut has not. The cut may then lack a [`LostRegion`].
    pub fn may_lack_lost_region(&self) -> Result<bool> {
        let shut_out = &self.cluster_map.placement.shut_out;
        if shut_out.is_empty() {
            return Ok(false);
        }
        Ok(Placement::load(self.state, self.topology.root)?
            .is_none_or(|it| !it.shut_out.is_superset(shut_out)))
    }
}

fn values<T: DeserializeOwned>(row: &Row) -> impl Iterator<Item = T> {
    row.versions.iter().filter_map(|version| codec::decode(&version.value).ok())
}

/// The group that adds a version to a row of the root.
fn version(key: String, value: &impl Serialize, current: &Current) -> Group {
    let op = Op::Write { replaces: Vec::new(), value: codec::encode(value).into() };
    Recovery::group(current.topology, vec![Edit { scope: current.topology.root, key, op }])
}
