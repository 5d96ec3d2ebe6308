//! The `seamline cluster` commands that are about devices: roles, revocation and quarantine.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use seamline_console::{Standing, Terms};
use seamline_core::receipts::Whose;
use seamline_core::{DeviceId, Identity, Permissions, Role};
use seamline_link::unix_seconds;
use seamline_server::{AccessOrder, Order, Ruling};
use serde_json::json;

use super::change::{DeviceChange, Json, LoseEdits, RefuseTickets, SellTwice};
use super::roster::{roster, standing};
use super::{erasure, on_site, quarantine, release, revocation};
use crate::config::parse_roles;
use crate::operator::{Homes, Operator};

/// Carries out a command, or returns the order that does.
pub async fn order_for(command: DeviceChange, operator: &mut Operator<'_>) -> Result<Option<Order>> {
    let order = match command {
        DeviceChange::List(Json(json)) => return list(operator, json).await.map(|()| None),
        DeviceChange::Quarantine(None, Json(json)) => {
            return quarantine::list(operator, json).await.map(|()| None);
        }
        DeviceChange::Quarantine(Some(name), Json(json)) => {
            let (device, homes) = find(operator, &name).await?;
            return quarantine::show(operator, device, &homes, json).await.map(|()| None);
        }
        DeviceChange::Accept(device, through) => {
            let (device, homes) = find(operator, &device).await?;
            return quarantine::accept(operator, device, &homes, through.as_deref()).await.map(|()| None);
        }
        DeviceChange::Release(device, SellTwice(accept_selling_twice), unordered) => {
            let (device, homes) = find(operator, &device).await?;
            return release::run(operator, device, &homes, accept_selling_twice, unordered)
                .await
                .map(|()| None);
        }
        DeviceChange::ReleaseEarlierRuns(device, SellTwice(accept_selling_twice)) => {
            let (device, homes) = find(operator, &device).await?;
            return super::earlier_runs::release(operator, device, &homes, accept_selling_twice)
                .await
                .map(|()| None);
        }
        DeviceChange::SetRoles(file) => AccessOrder::SetRoles(read_roles(&file)?),
        DeviceChange::Revoke(device, RefuseTickets(accept_refusing_tickets)) => {
            let device = match find(operator, &device).await {
                Ok((device, _)) => device,
                Err(error) => {
                    let found = revocation::find_at_its_hosts(operator, &device).await.ok_or(error)?;
                    operator.directory().ensure_no_namesake(&device, found)?;
                    found
                }
            };
            if !accept_refusing_tickets {
                revocation::ensure_unmoved(operator, device).await?;
            }
            let Some(order) = revocation::run(operator, device).await? else { return Ok(None) };
            order
        }
        DeviceChange::Discard(device, LoseEdits(accept_losing_edits)) => {
            let (device, homes) = find(operator, &device).await?;
            erasure::check_discard(operator, device, &homes, accept_losing_edits).await?;
            AccessOrder::Rule(device, Ruling::Discarded)
        }
        DeviceChange::Reinstate(device, SellTwice(accept_selling_twice)) => {
            let (device, homes) = find(operator, &device).await?;
            quarantine::tell_what_stays(operator, device, &homes).await?;
            on_site::deliver_codes(operator, device).await?;
            let now = unix_seconds(SystemTime::now());
            let is_discarded = operator.overview().placement.rulings.on(device) == Some(Ruling::Discarded);
            if is_discarded && accept_selling_twice {
                AccessOrder::UndoDiscard(device, now)
            } else {
                AccessOrder::Rule(device, Ruling::Reinstated(now))
            }
        }
        DeviceChange::CertificateLife(life) => {
            ensure!(life.as_secs() > 0, "give a device at least a second");
            AccessOrder::CertificateLife(life)
        }
    };
    operator.turn_to_host_of(operator.overview().placement.topology.root);
    Ok(Some(Order::Access(order)))
}

fn read_roles(path: &Path) -> Result<Vec<(Role, Permissions)>> {
    let read = || anyhow::Ok(parse_roles(&fs::read_to_string(path)?)?);
    Ok(read().with_context(|| format!("cannot use the roles in {}", path.display()))?.into_iter().collect())
}

/// An id needs no enrolment, so that a token can be revoked before it is used, or a device while its home is down.
///
/// Also returns where its home may be. A restore can lose an enrolment, and the home is then found by what it has of the device.
async fn find(operator: &mut Operator<'_>, name: &str) -> Result<(DeviceId, Homes)> {
    let is_id = name.parse::<DeviceId>().is_ok_and(|device| device.to_string() == name);
    let is_exact =
        |it: &&Identity| it.device.to_string() == name || format!("{}/{}", it.home, it.name) == name;
    let (mut all, mut homes) = roster(operator).await?;
    let mut completeness = Ok(());
    // The revocation of a device that is known here waits for nobody.
    if !is_id && !all.iter().any(|it| is_exact(&it) || it.name == name) {
        completeness = operator.hear_all_receipts(Whose::Anyone).await?;
        (all, homes) = roster(operator).await?;
    }
    let found = Vec::from_iter(all.iter().filter(|it| is_exact(it) || it.name == name));
    match (&found[..], name.parse::<DeviceId>()) {
        ([identity @ Identity { device, home, .. }], _) => {
            // A site enrols with no uplink, and any copy of the directory can make its tokens.
            if let Some(unheard) = homes.unserved.first().filter(|_| !is_exact(identity)) {
                bail!(
                    "{unheard} may have a device named {name:?} too. If you mean {home}/{name}, say that or give its id, \
                     {device}, and run this again"
                );
            }
            if device.to_string() != name {
                operator.directory().ensure_no_namesake(name, *device)?;
            }
            Ok((*device, Homes { served: vec![*home], unserved: Vec::new() }))
        }
        ([], Ok(device)) if is_id => {
            if homes.unserved.is_empty() {
                warn!(
                    operator,
                    "No device is known to have enrolled as {device}. Check the id, unless it is a token's."
                );
            }
            Ok((device, homes))
        }
        ([], _) if !homes.unserved.is_empty() => {
            bail!(
                "no device is named {name:?} at the sites in reach: give its id, or run this again when its site is served"
            )
        }
        ([], _) => {
            completeness.with_context(|| format!("the servers in reach know no device named {name:?}"))?;
            bail!("no device is named {name:?}: see `seamline cluster devices`")
        }
        _ => bail!(
            "{} devices are named {name:?}: give SITE/NAME, or an id from `seamline cluster devices`",
            found.len()
        ),
    }
}

async fn list(operator: &mut Operator<'_>, is_json: bool) -> Result<()> {
    if !is_json {
        say!(operator, "{:<17} {:<24} {:<12} {:<12} standing", "device", "name", "home", "role");
    }
    let identities = roster(operator).await?.0;
    let mut terms = operator.console().terms().await?;
    let mut errands = 0;
    for identity in identities {
        let is_errand = identity.is_errand();
        let Identity { device, name, home, role } = identity;
        // Its home has stopped serving since the roster, or it has only just enrolled.
        let ruled = || (standing(operator, device).to_owned(), None);
        let known = |terms: Terms| (terms.standing.to_string(), terms.expires_unix_s);
        let (standing, expires_unix_s) = terms.remove(&device).map_or_else(ruled, known);
        let (id, device) = (device, device.to_string());
        if is_json {
            let line = json!({
                "device": device, "name": name, "home": home, "role": role, "standing": standing,
                "expires_unix_s": expires_unix_s,
            });
            say!(operator, "{line}");
        } else if is_errand && operator.overview().placement.rulings.on(id).is_none() {
            errands += 1;
        } else {
            say!(operator, "{device:<17} {name:<24} {home:<12} {role:<12} {standing}");
        }
    }
    for (device, Terms { standing, .. }) in
        terms.into_iter().filter(|(_, it)| it.standing == Standing::Unproven)
    {
        if is_json {
            say!(operator, "{}", json!({ "device": device.to_string(), "standing": standing }));
        } else {
            say!(operator, "{:<17} {:<24} {:<12} {:<12} {standing}", device.to_string(), "?", "?", "?");
        }
    }
    if errands > 0 {
        say!(operator, "Commands have enrolled {errands} more for one job each. --json lists those too.");
    }
    Ok(())
}
