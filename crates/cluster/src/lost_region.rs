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
//! The survivors may know things that the region never heard, and the other way round. So the roll also goes by the region's own
//! [last words](crate::knowledge), and whatever those leave in doubt is on it.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$lost-region/<incarnation>` | a [`Step`] in each version |
//! | `$heard/<incarnation>/region/<number>/<device>` | a [`Reply`] in each version |
//! | `$shown/<incarnation>/region/<number>/<home>/<device>` | the device, and a lost server that showed it its last cut. Since format 37. |

mod roll;

use std::collections::BTreeSet;

use seamline_core::protocol::OwnGroup;
use seamline_core::{
    Bytes, DeviceId, Edit, Group, Incarnation, Op, Position, Row, Scope, ServerId, codec, fail_point,
};
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

pub use self::roll::Record;
use crate::knowledge::{may_act_for, values};
use crate::{Charter, Current, Epoch, FOUNDING_VERSION, Hosting, Notice, Placement, Recovery, are_same};

/// The latest region that was given up, if any was, and how far its roll call has come.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LostRegion {
    loss: Loss,
    /// Without those of the regions before.
    servers: BTreeSet<ServerId>,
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
    /// The scopes that its servers may have hosted, or voted in, in their last moments.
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
    #[error(
        "It is expired or unproven, or the region may not have known that it is revoked. `reinstate` it if it is in your hands."
    )]
    Revoked,
    #[error("Its app is too old to be served, so it cannot deliver its edits. Update the app.")]
    OldLibrary,
    #[error("It has called, and has yet to deliver all its edits.")]
    Delivering,
    /// Since format 37.
    #[error(
        "The region may have shown some of its uploads that are in quarantine. `accept` them again afterwards."
    )]
    Accepted,
}

/// Why a seam that may have lost decisions takes no change to stock yet. To make a lost change again would put units on sale
/// whose lost sales are still on their way.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StockBar {
    /// The devices of this region are waited for.
    RollCall(String),
    /// What they have delivered is being merged, or the cut is behind. That ends by itself.
    Merging,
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
        let mut lost = Self { servers: loss.servers.clone(), loss, ..Self::default() };
        for step in values(row) {
            match step {
                Step::Began(earlier)
                    if earlier.servers != lost.loss.servers && earlier.number < lost.number() =>
                {
                    lost.servers.retain(|server| !earlier.servers.contains(server));
                }
                Step::Heard(number, home) if number == lost.number() => _ = lost.heard.insert(home),
                Step::Merged(number, home) if number == lost.number() => _ = lost.merged.insert(home),
                Step::Accepted(number) => lost.is_accepted |= number == lost.number(),
                Step::Excused(number) => lost.excuses_absent |= number == lost.number(),
                Step::Began(_) | Step::Heard(..) | Step::Merged(..) => {}
            }
        }
        lost
    }

    /// The value that begins the next roll call, for a region that is still in the cluster map. The cut must
    /// [have that placement](Current::has_merged_placement).
    pub fn next(&self, region: &str, current: &Current) -> Result<Bytes> {
        let topology = current.topology;
        let lost = [topology.servers_in(region), Hosting::former_servers_in(region, current)?].concat();
        let mut homes = BTreeSet::new();
        for &server in &lost {
            let hosting = Hosting::load(server, current)?;
            let may_have_had =
                |scope| hosting.as_ref().map_or_else(|| has_ever_moved(scope, current), |it| it.has(scope));
            homes.extend(topology.scopes.keys().copied().filter(|&scope| {
                may_act_for(server, scope, current)
                    || (may_have_had(scope) && !fail_point!("roll-call-forgets-a-site-that-left"))
            }));
        }
        let loss = Loss {
            number: self.number() + 1,
            region: region.to_owned(),
            servers: self.loss.servers.iter().chain(&lost).copied().collect(),
            homes,
        };
        Ok(codec::encode(&Step::Began(loss)).into())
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
        self.has_lost(cut.lane.server)
    }

    pub fn has_lost(&self, server: ServerId) -> bool {
        self.loss.servers.contains(&server)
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

    fn key_of_reply(&self, device: DeviceId, current: &Current) -> String {
        format!("$heard/{}/region/{}/{device}", current.topology.incarnation, self.number())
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

    /// Whether the cut has the cluster map's placement, and so all that this rests on.
    pub fn has_merged_placement(&self) -> Result<bool> {
        let merged = Placement::load(self.state, self.topology.root)?;
        Ok(merged.map_or(FOUNDING_VERSION, |it| it.topology.version) >= self.topology.version)
    }

    /// What keeps a seam that was forced from changing its stock, if anything does. Only the cut of its leader can tell.
    pub fn stock_bar(&self, scope: Scope) -> Result<Option<StockBar>> {
        let lost = LostRegion::load(self)?;
        if lost.awaits(scope) {
            let bar = StockBar::RollCall(lost.region().to_owned());
            return Ok((!fail_point!("lost-stock-is-added-during-the-roll-call")).then_some(bar));
        }
        // A till may have sold lost units after the loss. That sale is no cause of any other, so the roll call ends before it is
        // merged. It is parked at a host, whereas a later outage's are at a far host.
        let is_of_the_loss = |notice: &Notice| {
            lost.homes().contains(&notice.home) && self.topology.is_host(notice.far_host, notice.home)
        };
        let is_merging = lost.homes().contains(&scope)
            && self.parking_notices()?.iter().any(|(_, notice)| is_of_the_loss(notice))
            && !fail_point!("lost-stock-is-added-before-its-parked-sales");
        Ok((is_merging || self.may_lack_lost_region()?).then_some(StockBar::Merging))
    }

    /// Whether a token that names these hosts may have been used, and its home's seam have lost the record of that.
    pub fn may_have_lost_enrolment(&self, home: Scope, hosts: &[ServerId]) -> bool {
        let Placement { shut_out, .. } = &self.cluster_map.placement;
        let may_have_lost_decisions = |charter: &Charter| {
            !charter.overruled.is_empty() || self.cluster_map.placement.has_shut_out_most(&charter.voters)
        };
        hosts.iter().any(|host| shut_out.contains(host))
            && self.cluster_map.charters.get(&home).is_some_and(may_have_lost_decisions)
    }
}

fn has_ever_moved(scope: Scope, current: &Current) -> bool {
    let is_as_born =
        |it: &Charter| it.epoch == Epoch::default() && are_same(&it.voters, current.topology.voters(scope));
    !current.cluster_map.charters.get(&scope).is_some_and(is_as_born)
}

/// The group that adds a version to a row of the root.
fn version(key: String, value: &impl Serialize, current: &Current) -> Group {
    let op = Op::Write { replaces: Vec::new(), value: codec::encode(value).into() };
    Recovery::group(current.topology, vec![Edit { scope: current.topology.root, key, op }])
}
