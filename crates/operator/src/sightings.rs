//! What is known of each device, by which an operator judges whether a recovery should go on waiting for it.
//!
//! Servers keep their contacts only in memory. So a backup takes them along, and a restore adds them to the directory's list.
//! A token is on that list too, since a restore can lose its enrolment. Nothing is decided by any of this.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use seamline_core::{DeviceId, Identity, Role, Scope};
use seamline_link::unix_seconds;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{Backup, Finding, Inquiry};
use serde::{Deserialize, Serialize};

use crate::cluster::roster::roster;
use crate::config::{ClusterDirectory, read_list};
use crate::operator::Operator;
use crate::terminal::date;
use crate::token::append_lines;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sighting {
    pub device: DeviceId,
    pub site: Scope,
    pub role: Role,
    /// When it is last known to have called, in seconds since 1970. It may have called again after a backup.
    pub last_contact_unix_s: Option<u64>,
}

impl Sighting {
    pub fn of(&Identity { device, home, role, .. }: &Identity, last_contact_unix_s: Option<u64>) -> Self {
        Self { device, site: home, role, last_contact_unix_s }
    }

    pub fn in_words(&self) -> String {
        let contact = self.last_contact_unix_s.map(|unix_s| format!("last known contact {}", date(unix_s)));
        format!("{} at {}, {}", self.role, self.site, contact.as_deref().unwrap_or("no known contact"))
    }
}

impl ClusterDirectory<'_> {
    pub(crate) fn sightings_path(&self) -> PathBuf {
        self.0.join("sightings")
    }

    pub(crate) fn note_sightings(&self, sightings: impl Iterator<Item = Sighting>) -> Result<()> {
        let lines = sightings.map(|it| serde_json::to_string(&it)).collect::<Result<Vec<_>, _>>()?;
        append_lines(&self.sightings_path(), lines.into_iter())
    }
}

/// A server forgets its contacts when it restarts, and the date of a device's certificate then stands in.
pub fn of_backup(backup: &Backup) -> Result<Vec<Sighting>> {
    let enrolments = backup.enrolments()?.into_iter().filter(|it| !it.identity.is_errand());
    let unix_s = unix_seconds(SystemTime::now());
    let sightings = enrolments.map(|it| {
        // A token that lasts long dates its certificate ahead.
        let certified = Some(it.certified_unix_s).filter(|&certified| certified <= unix_s);
        Sighting::of(&it.identity, backup.contacts.get(&it.identity.device).copied().or(certified))
    });
    Ok(sightings.collect())
}

/// When the members in reach last heard from each device.
pub async fn contacts(operator: &Operator<'_>) -> BTreeMap<DeviceId, u64> {
    let answers = operator.ask_present_members(&OperatorCall::Inquiry(Inquiry::Contacts)).await;
    let (unix_s, mut latest) = (unix_seconds(SystemTime::now()), BTreeMap::new());
    for answer in answers.into_values() {
        let OperatorAnswer::Inquiry(Finding::Contacts(contacts)) = answer else { continue };
        for contact in contacts {
            let known = latest.entry(contact.device).or_default();
            *known = unix_s.saturating_sub(contact.silence.as_secs()).max(*known);
        }
    }
    latest
}

/// All that the directory and the servers know.
pub async fn all(operator: &mut Operator<'_>) -> Result<BTreeMap<DeviceId, Sighting>> {
    let list = read_list(&operator.directory().sightings_path())?.unwrap_or_default();
    let noted = list.lines().filter_map(|line| serde_json::from_str(line).ok());
    let enrolled = roster(operator).await.map(|(identities, _)| identities).unwrap_or_default();
    let contacts = contacts(operator).await;
    let mut all = BTreeMap::new();
    for sighting in enrolled.iter().map(|identity| Sighting::of(identity, None)).chain(noted) {
        let known = &mut all.entry(sighting.device).or_insert(sighting).last_contact_unix_s;
        *known = sighting.last_contact_unix_s.max(*known).max(contacts.get(&sighting.device).copied());
    }
    Ok(all)
}
