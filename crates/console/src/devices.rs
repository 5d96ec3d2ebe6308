//! Devices: who has enrolled, joined with what each server has heard from them.
//!
//! A whole fleet is a megabyte or two. So it is fetched whole, shared for a moment, and searched in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use seamline_core::protocol::Read;
use seamline_core::rights::{Enrolment, Right};
use seamline_core::spelling::searchable;
use seamline_core::{DeviceId, Format, HolderId, Identity, Role, Scope, ServerId, codec};
use seamline_link::unix_seconds;
use seamline_server::{Contact, Finding, Inquiry, Placement, Presence, Ruling};
use seamline_stock_report::RowSource;
use serde::{Deserialize, Serialize};

use crate::{Console, Error, Standing, Terms};

const FLEET_LIFE: Duration = Duration::from_secs(2);
const PAGE_DEVICES: usize = 50;
/// The devices that commands enrol for one job.
const OF_COMMANDS: [(&str, Role); 4] = [
    ("archiver", Role::Operator),
    ("eraser", Role::Operator),
    ("exporter", Role::Member),
    ("importer", Role::Operator),
];

/// Which devices to list.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default)]
pub struct DeviceFilter {
    /// Only those whose name or id has this in it.
    pub search: String,
    /// Only those of this home.
    pub home: Option<Scope>,
    /// Only those that are not connected, or are waiting for something, as a revoked one is for an operator.
    pub troubled: bool,
    /// How many to skip.
    pub skip: usize,
}

/// Some devices, in order of home and name.
#[derive(Debug, Clone, Serialize)]
pub struct DevicePage {
    /// Of the whole fleet, whatever the filter.
    pub fleet: Headcount,
    /// How many pass the filter.
    pub matching: usize,
    /// The first of those, after the skipped ones.
    pub devices: Vec<DeviceRow>,
    /// The scopes whose devices are missing, because no host serves them.
    pub unserved: Vec<Scope>,
}

/// How many devices there are.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Headcount {
    /// In all, but for those of commands that have ended.
    pub enrolled: usize,
    /// With a session at some server.
    pub connected: usize,
    /// Last heard from with a release that lacks the latest format.
    pub outdated: usize,
    /// Those of them that the cluster does not serve.
    pub kept_out: usize,
}

/// One device.
#[derive(Debug, Clone, Serialize)]
pub struct DeviceRow {
    /// Its id.
    pub id: String,
    /// What people call it.
    pub name: String,
    /// Its home.
    pub home: Scope,
    /// Its role.
    pub role: Role,
    /// Whether an operator has revoked it.
    pub revoked: bool,
    /// The server that it is connected to.
    pub server: Option<ServerId>,
    /// How long ago a server last heard from it. None if no running server has since it started.
    pub silent_ms: Option<u64>,
    /// What it is waiting for, as far as its server can tell.
    pub waiting_for: Vec<String>,
    /// The slowest sale in its last report on this connection, from the tap to the receipt.
    pub slowest_sale_ms: Option<u64>,
    /// Whether an operator has discarded what it has in quarantine.
    pub discarded: bool,
    /// What bars it, and when it expires.
    #[serde(flatten)]
    pub terms: Terms,
    /// The latest format that its release had at its last contact, if a server could tell.
    pub format: Option<Format>,
}

pub(crate) struct Fleet {
    devices: Vec<DeviceRow>,
    places: BTreeMap<DeviceId, usize>,
    /// By tag, which two may share.
    tagged: BTreeMap<String, Vec<DeviceId>>,
    /// By what the keys of their rights start with. That takes a hash for each, and is seldom needed.
    holders: OnceLock<BTreeMap<String, DeviceId>>,
    /// The holders that a recall would reach.
    reachable: BTreeSet<HolderId>,
    /// The devices that are connected, and barred for want of an enrolment.
    pub unproven: Vec<DeviceId>,
    /// The latest that any server has reached.
    pub format: Format,
    pub unserved: Vec<Scope>,
}

impl Console {
    /// Lists devices.
    pub async fn devices(self: &Arc<Self>, filter: &DeviceFilter) -> Result<DevicePage, Error> {
        let (fleet, search) = (self.fleet().await?, searchable(filter.search.trim()));
        let passes = |device: &&DeviceRow| {
            filter.home.is_none_or(|home| home == device.home)
                && !(filter.troubled && device.has_done_its_job())
                && (!filter.troubled
                    || device.server.is_none()
                    || !device.waiting_for.is_empty()
                    || (device.revoked && !device.discarded)
                    || device.terms.standing == Standing::Expired)
                && (device.id.contains(&search) || {
                    let name = if search.contains('/') {
                        &format!("{}/{}", device.home, device.name)
                    } else {
                        &device.name
                    };
                    searchable(name).contains(&search)
                })
        };
        let matching: Vec<_> = fleet.devices.iter().filter(passes).collect();
        let connected = fleet.devices.iter().filter(|device| device.server.is_some()).count();
        let is_outdated = |device: &&DeviceRow| device.format.is_some_and(|format| format < Format::LATEST);
        let outdated = fleet.devices.iter().filter(is_outdated).count();
        let kept_out = fleet.devices.iter().filter(|device| device.is_kept_out_at(fleet.format)).count();
        let enrolled = fleet.devices.iter().filter(|device| !device.has_done_its_job()).count();
        Ok(DevicePage {
            fleet: Headcount { enrolled, connected, outdated, kept_out },
            matching: matching.len(),
            devices: matching.into_iter().skip(filter.skip).take(PAGE_DEVICES).cloned().collect(),
            unserved: fleet.unserved.clone(),
        })
    }

    pub(crate) async fn fleet(self: &Arc<Self>) -> Result<Arc<Fleet>, Error> {
        self.fleet.get_promptly(FLEET_LIFE, self.clone().muster()).await
    }

    async fn muster(self: Arc<Self>) -> Result<Fleet, Error> {
        let roll_call = self.roll_call().await?;
        let scopes: Vec<_> = roll_call.scopes().collect();
        let servers: Vec<_> = roll_call.statuses().map(|status| status.id).collect();
        let (rosters, contacts) = tokio::join!(
            join_all(scopes.iter().map(|&scope| self.roster(scope))),
            join_all(servers.iter().map(|&server| self.contacts(server))),
        );
        let mut contacts: Vec<_> = contacts.into_iter().flatten().collect();
        let reachable = contacts.iter().filter_map(|(_, it)| it.presence.as_ref()?.holder).collect();
        // Of a device's contacts, the one that is collected last counts: a session, and else the most recent.
        contacts.sort_by_key(|(_, it)| (it.presence.is_some(), std::cmp::Reverse(it.silence)));
        let contacts: BTreeMap<_, _> = contacts.iter().map(|contact| (contact.1.device, contact)).collect();

        let unserved = scopes.iter().zip(&rosters).filter(|(_, roster)| roster.is_err());
        let unserved: Vec<_> = unserved.map(|(&scope, _)| scope).collect();
        let mut enrolments: Vec<_> = rosters.into_iter().flatten().flatten().collect();
        enrolments.sort_by(|Enrolment { identity: one, .. }, Enrolment { identity: other, .. }| {
            (one.home, numbered(&one.name)).cmp(&(other.home, numbered(&other.name)))
        });
        let places: BTreeMap<_, _> = enrolments.iter().map(|it| it.identity.device).zip(0..).collect();
        let mut tagged = BTreeMap::<_, Vec<_>>::new();
        enrolments
            .iter()
            .map(|it| it.identity.device)
            .for_each(|it| tagged.entry(it.tag()).or_default().push(it));
        let Placement { rulings, topology, .. } = &roll_call.overview.placement;
        // Only a barred session stays without a holder, and only those two causes leave a device unproven.
        let may_be_unproven = topology.incarnation.is_restored()
            && !topology.distrust.servers.is_empty()
            && unserved.is_empty();
        let is_unproven = |Contact { device, presence, .. }: &Contact| {
            presence.as_ref().is_some_and(|it| it.holder.is_none() && !it.is_ahead)
                && !places.contains_key(device)
                && rulings.on(*device).is_none()
        };
        let unproven = contacts.values().map(|(_, it)| it).filter(|it| may_be_unproven && is_unproven(it));
        let unproven = unproven.map(|contact| contact.device).collect();
        let unix_s = unix_seconds(SystemTime::now());
        let format = roll_call.statuses().map(|it| it.formats.current).max().unwrap_or(Format::SPOKEN_MIN);
        let row = |enrolment: Enrolment| {
            let (device, contact) =
                (enrolment.identity.device, contacts.get(&enrolment.identity.device).copied());
            let is_served = contact.and_then(|(_, it)| it.presence.as_ref()?.holder).is_some();
            let terms = Terms::new(&enrolment, rulings, is_served, unix_s);
            let mut row = DeviceRow::new((rulings.on(device), terms), contact, enrolment.identity);
            if row.is_kept_out_at(format) {
                row.waiting_for.push("an update of its app".into());
            }
            row
        };
        let (devices, holders) = (enrolments.into_iter().map(row).collect(), OnceLock::new());
        Ok(Fleet { devices, places, tagged, holders, reachable, unproven, format, unserved })
    }

    async fn roster(&self, scope: Scope) -> Result<Vec<Enrolment>, Error> {
        let read =
            Read { scope, keys: Vec::new(), prefixes: vec![Enrolment::PREFIX.to_owned()], after: None };
        let entries = self.read_all(read).await?;
        Ok(entries.iter().filter_map(|it| codec::decode(it.row.value()?).ok()).collect())
    }

    /// A server that does not answer is taken to have no devices.
    async fn contacts(&self, server: ServerId) -> Vec<(ServerId, Contact)> {
        match self.lines.inquire(server, Inquiry::Contacts).await {
            Ok(Finding::Contacts(contacts)) => {
                contacts.into_iter().map(|contact| (server, contact)).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Fleet {
    /// By home and name.
    pub fn in_order(&self) -> &[DeviceRow] {
        &self.devices
    }

    pub fn get(&self, device: DeviceId) -> Option<&DeviceRow> {
        self.places.get(&device).map(|&place| &self.devices[place])
    }

    pub fn all(&self) -> impl Iterator<Item = (DeviceId, &DeviceRow)> {
        self.places.iter().map(|(&device, &place)| (device, &self.devices[place]))
    }

    pub fn sharing_tags(&self) -> impl Iterator<Item = &[DeviceId]> {
        self.tagged.values().map(Vec::as_slice).filter(|devices| devices.len() > 1)
    }

    /// By its id as text.
    pub fn find(&self, id: &str) -> Result<(DeviceId, &DeviceRow), Error> {
        let found = id.parse().ok().and_then(|device| Some((device, self.get(device)?)));
        found.ok_or_else(|| Error::UnknownDevice(id.to_owned()))
    }

    pub fn with_tag(&self, tag: &str) -> &[DeviceId] {
        self.tagged.get(tag).map_or(&[], Vec::as_slice)
    }

    /// The device whose right has this key.
    pub fn holder_of(&self, key: &str) -> Option<&DeviceRow> {
        self.get(self.id_of_holder(key)?)
    }

    pub fn id_of_holder(&self, key: &str) -> Option<DeviceId> {
        let holders = || self.places.keys().map(|&it| (Right::prefix_of_device(it), it)).collect();
        self.holders.get_or_init(holders).get(key.get(..Right::DEVICE_PREFIX_BYTES)?).copied()
    }

    pub fn can_reach(&self, holder: HolderId) -> bool {
        self.reachable.contains(&holder)
    }
}

impl DeviceRow {
    fn has_done_its_job(&self) -> bool {
        self.server.is_none() && self.is_of_command()
    }

    pub(crate) fn is_of_command(&self) -> bool {
        OF_COMMANDS.contains(&(&self.name, self.role))
    }

    fn new(
        (ruling, terms): (Option<Ruling>, Terms),
        contact: Option<&(ServerId, Contact)>,
        identity: Identity,
    ) -> Self {
        let session = contact.and_then(|(server, contact)| Some((*server, contact.presence.as_ref()?)));
        Self {
            id: identity.device.to_string(),
            name: identity.name,
            home: identity.home,
            role: identity.role,
            revoked: matches!(ruling, Some(Ruling::Revoked | Ruling::Discarded)),
            server: session.map(|(server, _)| server),
            silent_ms: contact.map(|(_, contact)| contact.silence.as_millis() as u64),
            waiting_for: session.map(|(_, presence)| waits(presence)).unwrap_or_default(),
            slowest_sale_ms: session.and_then(|(_, presence)| presence.slowest_sale_ms),
            discarded: ruling == Some(Ruling::Discarded),
            terms,
            format: contact.and_then(|(_, contact)| contact.format),
        }
    }
}

/// So that `till-2` comes before `till-10`.
fn numbered(name: &str) -> (&str, usize, &str) {
    (name.trim_end_matches(|letter: char| letter.is_ascii_digit()), name.len(), name)
}

fn waits(presence: &Presence) -> Vec<String> {
    let counted = |what: &str, count: usize| (count > 0).then(|| format!("{what} ({count})"));
    let waits = [
        presence.is_ahead.then(|| "its server to catch up".to_owned()),
        presence.is_catching_up.then(|| "rows that it watches".to_owned()),
        presence.is_slowed.then(|| "its budget, which it is over".to_owned()),
        counted("receipts", presence.unreceived_groups),
        counted("rights", presence.claims),
        counted("reads", presence.reads),
    ];
    waits.into_iter().flatten().collect()
}
