//! Refusing to archive, or to widen a role, while a device of release 0.1.0 would then give wrong answers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use seamline_console::{DeviceFilter, DeviceRow};
use seamline_core::{Format, Identity, Permissions, Role, Topology};
use seamline_device::{Device, Read, Scope, Shape};
use seamline_server::{AccessOrder, Missing, Order, Reason, Ruling};
use seamline_tickets::GateList;
use seamline_tickets::archive::{closed_list, closing_prefix, may_scan};

use crate::cluster::Operator;
use crate::errand::Rows;
use crate::terminal::printable;

pub async fn check_gateways(device: &Device, operator: &mut Operator<'_>) -> Result<()> {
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
    let forgotten = name_forgotten(operator).await?;
    ensure!(
        forgotten.is_empty(),
        "these devices may be gateways or gates of release 0.1.0, which would show every archived sale as gone, or admit its \
         codes:{forgotten}\nLet each connect. If one is gone for good, or is an unused token, `revoke` and `discard` it. Or add \
         --accept-old-gateways and --accept-old-gates"
    );
    Ok(())
}

/// Fails unless every device that may scan for these lists is known to run a later release.
pub async fn check_gates(lists: &BTreeSet<GateList>, operator: &mut Operator<'_>) -> Result<()> {
    let mut gates = if lists.is_empty() { String::new() } else { name_forgotten(operator).await? };
    let topology = &operator.overview().placement.topology;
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
    let (mut gates, mut has_closed) = (String::new(), false);
    for &site in before.scopes.keys().filter(|it| !before.stock_scopes.contains(it)) {
        let lists = closed_lists(site, operator).await?;
        let newly_scans = |identity: &Identity| {
            lists.iter().any(|list| may_scan(after, identity, list) && !may_scan(before, identity, list))
        };
        if !lists.is_empty() {
            gates += &name_old(site, newly_scans, operator).await?;
            has_closed = true;
        }
    }
    if has_closed {
        gates += &name_forgotten(operator).await?;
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
    let read =
        Read { scope: site, keys: Vec::new(), prefixes: Vec::from_iter(closing_prefix("")), after: None };
    Ok(operator.read_all(read).await?.iter().filter_map(|entry| closed_list(site, &entry.key)).collect())
}

/// A line for each device that a restore has given up as absent, and whose enrolment it lost. Nothing says what that one is.
async fn name_forgotten(operator: &mut Operator<'_>) -> Result<String> {
    let (topology, mut lines) = (operator.overview().placement.topology.clone(), String::new());
    if !topology.incarnation.is_restored() || operator.format() < Format::V35 {
        return Ok(lines);
    }
    let (rows, console) = (operator.read_all(Missing::read(topology.root)).await?, operator.console());
    let (_, missing) = Missing::list(rows.iter().map(|entry| (entry.key.as_str(), &entry.row)));
    let absent = missing.into_iter().filter(|it| it.reason == Reason::Absent);
    for (device, name) in BTreeMap::from_iter(absent.filter_map(|it| Some((it.device?, it.subject)))) {
        let filter = DeviceFilter { search: device.to_string(), ..DeviceFilter::default() };
        if operator.overview().placement.rulings.on(device) != Some(Ruling::Discarded)
            && console.devices(&filter).await?.devices.is_empty()
        {
            lines += &format!("\n  {device} {} has not called since the restore", printable(&name));
        }
    }
    Ok(lines)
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
