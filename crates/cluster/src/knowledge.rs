//! What each server writes down about itself, for the roll call in case its [region is lost](crate::LostRegion).
//!
//! A lane survives as a prefix. So all that a server did before its last surviving row has survived too, and it can have done
//! anything that the row allows. A server with no row can have done anything at all.
//!
//! A row says nothing of a scope that came to its server later. So the steward makes no server a host until the root has its row.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$known/<incarnation>/<server>` | that server's [`Knowledge`]. Since format 36. |
//! | `$hosted/<incarnation>/<server>` | its [`Hosting`]. Since format 37. |

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Edit, Format, Op, Row, Scope, ServerId, codec, fail_point};
use seamline_store::disk::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Current, Edition};

const KNOWN_PREFIX: &str = "$known/";
const HOSTED_PREFIX: &str = "$hosted/";

/// The count of enrolments in a server's cut.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    pub enrolments: i64,
    /// Empty. A server of format 36 leaves these devices off the roll.
    revoked: BTreeSet<DeviceId>,
}

/// The scopes that a server may be acting for, and the devices of those that it turns away.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosting {
    /// The placement forgets this once the server is removed.
    region: String,
    /// Those that it hosts, is to host or votes in.
    scopes: BTreeSet<Scope>,
    /// Each with the numbers of its revocations, which change if it is reinstated and revoked again.
    revoked: BTreeMap<DeviceId, Vec<u32>>,
}

impl Knowledge {
    /// What a server has last written. The count only grows.
    pub fn load(server: ServerId, current: &Current) -> Result<Self> {
        let row = current.state.row(current.topology.root, &key(KNOWN_PREFIX, server, current))?;
        Ok(values(&row).max_by_key(|it: &Self| it.enrolments).unwrap_or_default())
    }
}

impl Hosting {
    /// Whether servers write these rows.
    pub fn is_recorded(current: &Current) -> bool {
        current.format() >= Format::V37 && current.topology.outlives_any_region()
    }

    /// What a server has last written, if anything. Where two of its starts differ, it goes by the one that has allowed more.
    pub fn load(server: ServerId, current: &Current) -> Result<Option<Self>> {
        let row = current.state.row(current.topology.root, &key(HOSTED_PREFIX, server, current))?;
        Ok(values(&row).reduce(|mut all: Self, other| {
            all.scopes.extend(other.scopes);
            all.revoked.retain(|device, numbers| other.revoked.get(device) == Some(numbers));
            all
        }))
    }

    /// The servers that were removed from a region and not shut out, since they may hold what no member has. They are lost with it.
    pub fn former_servers_in(region: &str, current: &Current) -> Result<Vec<ServerId>> {
        let mut servers = Vec::new();
        for server in current.cluster_map.placement.still_heard() {
            servers.extend(Self::load(server, current)?.filter(|it| it.region == region).map(|_| server));
        }
        Ok(servers)
    }

    pub fn has(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
    }

    /// Whether a device is revoked, and has been without a break ever since this was written.
    pub(crate) fn has_kept_out(&self, device: DeviceId, current: &Current) -> bool {
        let is_unchanged = |numbers: &Vec<u32>| {
            current.topology.revoked.contains(&device)
                && *numbers == current.cluster_map.placement.rulings.revocation_numbers(device)
        };
        self.revoked
            .get(&device)
            .is_some_and(|numbers| is_unchanged(numbers) || fail_point!("stale-revocation-excuses-a-till"))
    }

    fn now(current: &Current) -> Result<Self> {
        let Current { me, topology, cluster_map, state, .. } = *current;
        let region = topology.servers.get(&me).map(|info| info.region.clone());
        let region = region.or(Self::load(me, current)?.map(|last| last.region)).unwrap_or_default();
        let mut hosting = Self { region, ..Self::default() };
        for &scope in topology.scopes.keys().filter(|&&scope| may_act_for(me, scope, current)) {
            hosting.scopes.insert(scope);
            for &device in topology.revoked.iter().filter(|_| state.hosts(scope)) {
                if state.row(scope, &Enrolment::key(device))?.is_written() {
                    hosting.revoked.insert(device, cluster_map.placement.rulings.revocation_numbers(device));
                }
            }
        }
        Ok(hosting)
    }
}

/// Keeps this server's own rows up to date.
#[derive(Default)]
pub struct OwnKnowledge {
    /// All that the rows follow from, when it last looked.
    occasion: Option<(Edition, Format, i64, Vec<Scope>)>,
    /// What this start has last written, which its cut may not have yet.
    hosting: Option<Hosting>,
}

impl OwnKnowledge {
    /// The edits that are due. Call it at every tick.
    pub fn take_news(&mut self, current: &Current) -> Result<Vec<Edit>> {
        let count = current.enrolment_count()?;
        let scopes = current.state.scopes().collect();
        let occasion = Some((current.cluster_map.edition(), current.format(), count, scopes));
        let mut edits = Vec::new();
        if self.occasion == occasion || !current.topology.outlives_any_region() {
            return Ok(edits);
        }
        self.occasion = occasion;
        let knowledge = Knowledge { enrolments: count, revoked: BTreeSet::new() };
        if knowledge != Knowledge::load(current.me, current)? {
            edits.push(write(KNOWN_PREFIX, &knowledge, current)?);
        }
        if Hosting::is_recorded(current) {
            let hosting = Hosting::now(current)?;
            if self.hosting.as_ref() != Some(&hosting) {
                edits.push(write(HOSTED_PREFIX, &hosting, current)?);
                self.hosting = Some(hosting);
            }
        }
        Ok(edits)
    }
}

/// Whether the cluster map has a server host a scope, now or soon, or vote in it.
pub(crate) fn may_act_for(server: ServerId, scope: Scope, current: &Current) -> bool {
    current.topology.is_host(server, scope)
        || current.cluster_map.placement.destination(scope).contains(&server)
        || current.cluster_map.voters(scope).contains(&server)
}

fn write(prefix: &str, value: &impl Serialize, current: &Current) -> Result<Edit> {
    let (scope, key) = (current.topology.root, key(prefix, current.me, current));
    let replaces = current.state.row(scope, &key)?.dots();
    Ok(Edit { scope, key, op: Op::Write { replaces, value: codec::encode(value).into() } })
}

fn key(prefix: &str, server: ServerId, current: &Current) -> String {
    format!("{prefix}{}/{server}", current.topology.incarnation)
}

pub(crate) fn values<T: DeserializeOwned>(row: &Row) -> impl Iterator<Item = T> {
    row.versions.iter().filter_map(|version| codec::decode(&version.value).ok())
}
