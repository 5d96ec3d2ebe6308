//! What bars a device or soon will, and whose keys open more than they should.
//!
//! A server finds a certificate expired only when its device calls. An enrolment has the date of the last renewal, so the
//! same is worked out here for the devices that lie in their boxes.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Role, ServerId};
use seamline_server::{Placement, Ruling, Rulings};
use serde::Serialize;

use crate::devices::Fleet;
use crate::{Alarm, AlarmKind, Console, DeviceRow, Error};

/// A device is expiring for this last fraction of its certificate's life.
const NOTICE_DIVISOR: u64 = 10;
const NAMED_MAX: usize = 5;

/// Whether a device is let in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// Nothing bars it.
    Enrolled,
    /// The same, by an operator's ruling.
    Reinstated,
    /// It will expire soon, unless it connects.
    Expiring,
    /// It was away for too long, and may only upload.
    Expired,
    /// Its enrolment is lost, and the server that certified it is shut out. It may only upload, into quarantine.
    Unproven,
    /// It may only upload, into quarantine.
    Revoked,
    /// It is not let in.
    Discarded,
}

/// A device's standing, and how long that lasts.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Terms {
    /// As of now, by this machine's clock.
    pub standing: Standing,
    /// When it expires unless it connects, in seconds since 1970. None if it has no enrolment.
    pub expires_unix_s: Option<u64>,
}

impl Terms {
    /// A device that `is_served` has its certificate renewed, however old that is.
    pub(crate) fn new(enrolment: &Enrolment, rulings: &Rulings, is_served: bool, unix_s: u64) -> Self {
        let (ruling, life_s) = (rulings.on(enrolment.identity.device), rulings.certificate_life.as_secs());
        let reinstated_unix_s = if let Some(Ruling::Reinstated(date)) = ruling { date } else { 0 };
        let expires_unix_s = enrolment.certified_unix_s.max(reinstated_unix_s).saturating_add(life_s);
        let standing = match ruling {
            Some(Ruling::Revoked) => Standing::Revoked,
            Some(Ruling::Discarded) => Standing::Discarded,
            _ if !is_served && expires_unix_s < unix_s => Standing::Expired,
            _ if !is_served && expires_unix_s - unix_s < life_s / NOTICE_DIVISOR => Standing::Expiring,
            Some(Ruling::Reinstated(_)) => Standing::Reinstated,
            None => Standing::Enrolled,
        };
        Self { standing, expires_unix_s: Some(expires_unix_s) }
    }
}

impl Console {
    /// The terms of every device whose home is served, and of those that are connected and unproven.
    pub async fn terms(self: &Arc<Self>) -> Result<BTreeMap<DeviceId, Terms>, Error> {
        let fleet = self.fleet().await?;
        let unproven = Terms { standing: Standing::Unproven, expires_unix_s: None };
        let enrolled = fleet.all().map(|(device, row)| (device, row.terms));
        Ok(enrolled.chain(fleet.unproven.iter().map(|&device| (device, unproven))).collect())
    }
}

pub(crate) fn alarms(fleet: &Fleet, placement: &Placement) -> Vec<Alarm> {
    let mut by_site = BTreeMap::<_, Vec<_>>::new();
    for (_, device) in fleet.all().filter(|(_, device)| !is_tool(device)) {
        let kind = match device.terms.standing {
            Standing::Expired => AlarmKind::ExpiredDevice,
            Standing::Expiring => AlarmKind::ExpiringDevice,
            _ => continue,
        };
        by_site.entry((kind, device.home)).or_default().push(device);
    }
    let mut alarms = Vec::from_iter(by_site.into_iter().map(|((kind, _), devices)| expiry(kind, &devices)));
    alarms.extend(fleet.unproven.iter().copied().map(unproven));
    alarms.extend(fleet.sharing_tags().filter_map(|devices| shared_tag(devices, fleet)));
    alarms.extend(placement.still_heard().map(still_heard));
    alarms
}

/// `seamline import` and `seamline export` enrol devices of their own, which nobody waits for.
fn is_tool(device: &DeviceRow) -> bool {
    matches!((device.role, &*device.name), (Role::Operator, "importer") | (Role::Member, "exporter"))
}

/// For some devices of one home.
fn expiry(kind: AlarmKind, devices: &[&DeviceRow]) -> Alarm {
    let names = Vec::from_iter(devices.iter().take(NAMED_MAX).map(|device| device.name.as_str()));
    let more = Some(devices.len() - names.len()).filter(|&count| count > 0);
    let more = more.map(|count| format!(" and {count} more")).unwrap_or_default();
    let trouble = if kind == AlarmKind::ExpiredDevice {
        "An expired device gets no stock and no news, so a gate admits refunded tickets. Run `seamline cluster reinstate`"
    } else {
        "A device that stays away much longer will expire. Connect it, or run `seamline cluster reinstate`"
    };
    Alarm {
        kind,
        subject: format!("{}{more}, of {}", names.join(", "), devices[0].home),
        device: if let [device] = devices { Some(device.id.clone()) } else { None },
        detail: format!(
            "{trouble} for each that is still yours, and revoke the rest. `seamline cluster devices` lists them."
        ),
    }
}

fn unproven(device: DeviceId) -> Alarm {
    Alarm {
        kind: AlarmKind::UnprovenDevice,
        subject: device.to_string(),
        device: None,
        detail: format!(
            "A restore has lost its enrolment, and the server that certified it is shut out, so its uploads wait in \
             quarantine. If one of your own devices says that it is unproven: `seamline cluster reinstate {device}`. If \
             not, revoke it."
        ),
    }
}

/// None once all but one of them are revoked.
fn shared_tag(devices: &[DeviceId], fleet: &Fleet) -> Option<Alarm> {
    let twins = devices.iter().filter_map(|&device| fleet.get(device)).filter(|it| !it.revoked);
    let names = Vec::from_iter(twins.map(|it| format!("{}/{} ({})", it.home, it.name, it.id)));
    (names.len() > 1).then(|| Alarm {
        kind: AlarmKind::SharedTag,
        subject: names.join(" and "),
        device: None,
        detail: "Their tokens came from two copies of the cluster's directory, and have one tag, so each could create keys \
                 in the other's name. Give one a new token with `seamline move`, and revoke its old id with \
                 --accept-refusing-tickets."
            .into(),
    })
}

fn still_heard(server: ServerId) -> Alarm {
    Alarm {
        kind: AlarmKind::RemovedServerHeard,
        subject: format!("server {server}"),
        device: None,
        detail: format!(
            "It may hold sales that no member has, so its key still opens the cluster. Run `seamline cluster remove-server \
             {server}` once it is running. If its disk is gone: `seamline cluster shut-out {server}`."
        ),
    }
}
