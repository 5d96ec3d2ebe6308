//! Refusing to archive while a device of release 0.1.0 would then give wrong answers.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use seamline_console::{DeviceFilter, DeviceRow};
use seamline_core::{Format, Identity};
use seamline_device::{Device, Scope, Shape};
use seamline_tickets::GateList;
use seamline_tickets::archive::may_scan;

use crate::cluster::Operator;
use crate::errand::{self, Rows};
use crate::terminal::printable;

pub async fn check_gateways(device: &Device, operator: &Operator<'_>) -> Result<()> {
    let devices = devices_of(device.home(), operator).await?;
    for old in devices.iter().filter(|it| it.format == Some(Format::V33) && !it.revoked) {
        let mut answers = Rows::new(device, Shape::new(old.home, format!("gateway/{}/", old.name)));
        ensure!(
            old.role.to_string() != "gateway"
                && answers.next_page().await?.is_none_or(|rows| rows.is_empty()),
            "the gateway {} runs release 0.1.0, whose stream would show every archived sale as gone. Upgrade it, or add \
             --accept-old-gateways",
            printable(&old.name)
        );
    }
    Ok(())
}

/// Fails unless every device that may scan for these lists is known to run a later release.
///
/// A server remembers releases only while it runs, so a silent gate may be old. A revoked or expired gate may be reinstated.
pub async fn check_gates(lists: &BTreeSet<GateList>, operator: &Operator<'_>) -> Result<()> {
    let topology = &operator.overview().placement.topology;
    let mut gates = String::new();
    for site in BTreeSet::from_iter(lists.iter().map(|list| list.site)) {
        for DeviceRow { id, name, home, role, format, discarded, .. } in devices_of(site, operator).await? {
            let identity = Identity { device: id.parse()?, name, home, role };
            let is_harmless = format >= Some(Format::V34) || discarded || errand::is_errand(&identity);
            if !is_harmless
                && lists.iter().any(|list| list.site == site && may_scan(topology, &identity, list))
            {
                let why =
                    if format.is_some() { "runs 0.1.0" } else { "has not called since its servers started" };
                gates += &format!("\n  {id} {site}/{} {why}", printable(&identity.name));
            }
        }
    }
    ensure!(
        gates.is_empty(),
        "a gate of release 0.1.0 would admit the archived codes, used and refunded ones too. These devices may scan:{gates}\n\
         Upgrade each and let it connect. If one is gone for good, `revoke` and `discard` it. If none will scan for these \
         sales' days again, add --accept-old-gates"
    );
    Ok(())
}

async fn devices_of(site: Scope, operator: &Operator<'_>) -> Result<Vec<DeviceRow>> {
    let (console, mut devices) = (operator.console(), Vec::new());
    loop {
        let filter = DeviceFilter { home: Some(site), skip: devices.len(), ..DeviceFilter::default() };
        let page = console.devices(&filter).await?;
        ensure!(!page.unserved.contains(&site), "no host of {site} has listed its devices: run this again");
        if page.devices.is_empty() {
            return Ok(devices);
        }
        devices.extend(page.devices);
    }
}
