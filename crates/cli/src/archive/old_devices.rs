//! Refusing to archive, or to widen a role, while a device of release 0.1.0 would then give wrong answers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use seamline_console::{DeviceFilter, DeviceRow};
use seamline_core::{Format, Identity, Permissions, Role, Topology};
use seamline_device::{Device, Read, Scope, Shape};
use seamline_server::{AccessOrder, Order};
use seamline_tickets::GateList;
use seamline_tickets::archive::{closed_list, closing_prefix, may_scan};

use crate::cluster::Operator;
use crate::errand::Rows;
use crate::terminal::printable;

pub async fn check_gateways(device: &Device, operator: &Operator<'_>) -> Result<()> {
    let devices = devices_of(device.home(), operator).await?;
    for old in devices.iter().filter(|it| may_be_old(it)) {
        let mut answers = Rows::new(device, Shape::new(old.home, format!("gateway/{}/", old.name)));
        ensure!(
            old.role.to_string() != "gateway"
                && answers.next_page().await?.is_none_or(|rows| rows.is_empty()),
            "the gateway {} {} release 0.1.0, whose stream would show every archived sale as gone. Upgrade it and let it \
             connect, or add --accept-old-gateways",
            printable(&old.name),
            if old.format.is_some() {
                "runs"
            } else {
                "has not called since its servers started, and may run"
            }
        );
    }
    Ok(())
}

/// Fails unless every device that may scan for these lists is known to run a later release.
pub async fn check_gates(lists: &BTreeSet<GateList>, operator: &Operator<'_>) -> Result<()> {
    let topology = &operator.overview().placement.topology;
    let mut gates = String::new();
    for site in BTreeSet::from_iter(lists.iter().map(|list| list.site)) {
        let scans = |identity: &Identity| {
            lists.iter().any(|list| list.site == site && may_scan(topology, identity, list))
        };
        gates += &name_old(site, scans, operator).await?;
    }
    ensure_none(&gates)
}

/// Fails if these roles would newly let a device scan for a closed list, unless that device is known to run a later release.
///
/// It does nothing unless an existing role gains some keys of gate lists. It then checks, sets the roles, and checks again. An
/// archive closes its lists before it reads the roles, so one of the two commands sees the other's work. If the second check
/// fails, the roles are set back.
pub async fn check_roles(roles: &[(Role, Permissions)], operator: &mut Operator<'_>) -> Result<()> {
    let before = operator.overview().placement.topology.clone();
    let gains = |(role, new): &(Role, Permissions)| {
        before.roles.editions(*role).last().is_some_and(|old| gains_gate_keys(old, new))
    };
    if operator.format() < Format::V34 || !roles.iter().any(gains) {
        return Ok(());
    }
    let mut after = before.clone();
    for (role, permissions) in roles {
        after.roles.define_as(*role, permissions.clone(), before.next_edition())?;
    }
    check_change(&before, &after, operator).await?;
    set_roles(roles.to_vec(), operator).await?;
    let outcome = check_change(&before, &after, operator).await;
    if outcome.is_err() {
        let earlier =
            |&(role, _): &(Role, Permissions)| Some((role, before.roles.editions(role).last()?.clone()));
        let undoing = set_roles(roles.iter().filter_map(earlier).collect(), operator).await;
        undoing.context(
            "the new roles may let a device of 0.1.0 scan for an archived day: set the old ones again",
        )?;
    }
    outcome.context("the roles were set back")
}

async fn set_roles(roles: Vec<(Role, Permissions)>, operator: &mut Operator<'_>) -> Result<()> {
    operator.turn_to_host_of(operator.overview().placement.topology.root);
    operator.until_agreed(&Order::Access(AccessOrder::SetRoles(roles))).await
}

async fn check_change(before: &Topology, after: &Topology, operator: &mut Operator<'_>) -> Result<()> {
    let mut gates = String::new();
    for &site in before.scopes.keys().filter(|it| !before.stock_scopes.contains(it)) {
        let lists = closed_lists(site, operator).await?;
        let newly_scans = |identity: &Identity| {
            lists.iter().any(|list| may_scan(after, identity, list) && !may_scan(before, identity, list))
        };
        if !lists.is_empty() {
            gates += &name_old(site, newly_scans, operator).await?;
        }
    }
    ensure_none(&gates)
}

fn gains_gate_keys(old: &Permissions, new: &Permissions) -> bool {
    new.write.iter().chain(&new.create).any(|area| {
        closing_prefix(area.prefix()).is_some() && !old.write.contains(area) && !old.create.contains(area)
    })
}

async fn closed_lists(site: Scope, operator: &mut Operator<'_>) -> Result<Vec<GateList>> {
    ensure!(
        operator.reach(site).await?,
        "no host of {site} is serving, so nothing says whether these roles let a device of release 0.1.0 scan for an \
         archived day there. Start one, or add --accept-old-gates"
    );
    let (mut lists, mut after) = (Vec::new(), None);
    loop {
        let read =
            Read { scope: site, keys: Vec::new(), prefixes: Vec::from_iter(closing_prefix("")), after };
        let page = operator.read_page(read).await?;
        lists.extend(page.rows.iter().filter_map(|keyed| closed_list(site, &keyed.0)));
        after = page.stopped_at;
        if after.is_none() {
            return Ok(lists);
        }
    }
}

/// A line for each device of a site that `scans`, and that may run release 0.1.0.
async fn name_old(site: Scope, scans: impl Fn(&Identity) -> bool, operator: &Operator<'_>) -> Result<String> {
    let mut gates = String::new();
    for DeviceRow { id, name, home, role, format, .. } in
        devices_of(site, operator).await?.into_iter().filter(may_be_old)
    {
        let identity = Identity { device: id.parse()?, name, home, role };
        if !identity.is_errand() && scans(&identity) {
            let why =
                if format.is_some() { "runs 0.1.0" } else { "has not called since its servers started" };
            gates += &format!("\n  {id} {site}/{} {why}", printable(&identity.name));
        }
    }
    Ok(gates)
}

/// A server remembers releases only while it runs, so a silent device may be old. A revoked or expired one may be reinstated.
fn may_be_old(device: &DeviceRow) -> bool {
    device.format < Some(Format::V34) && !device.discarded
}

fn ensure_none(gates: &str) -> Result<()> {
    ensure!(
        gates.is_empty(),
        "a gate of release 0.1.0 would admit the archived codes, used and refunded ones too. These devices may scan:{gates}\n\
         Upgrade each and let it connect. If one is gone for good, `revoke` and `discard` it. If none will scan for the \
         archived days again, add --accept-old-gates"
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
