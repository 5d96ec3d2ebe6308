//! `seamline cluster finalize`. [`seamline_server::UpgradeStep`] has the steps.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use seamline_console::OldApps;
use seamline_core::{Format, ServerId};
use seamline_link::LinkError;
use seamline_server::UpgradeStep;
use seamline_server::shell::{OperatorAnswer, OperatorCall};

use super::KeepOut;
use crate::archive::list::note_earlier;
use crate::operator::Operator;
use crate::terminal::printable;

const TARGET: Format = Format::LATEST;

pub async fn run(operator: &mut Operator<'_>, keep_out: KeepOut) -> Result<()> {
    let format = operator.format();
    // An older release then fails the handshake, and is sent no call that it cannot read.
    operator.insist_on(TARGET);
    let asked = members(operator);
    let checks = join_all(asked.iter().map(|(server, address)| check(operator, *server, address))).await;
    let obstacles: Vec<_> = checks.into_iter().flatten().collect();
    ensure!(
        obstacles.is_empty(),
        "nothing was changed, since every server is needed:\n  {}",
        obstacles.join("\n  ")
    );
    if format.serves(Format::SPOKEN_MIN) {
        list_old_apps(operator, keep_out).await.context("nothing was changed")?;
    }
    note_earlier(operator).await.context("nothing was changed: run this again")?;

    take_step(operator, UpgradeStep::Require(TARGET)).await?;
    say!(operator, "No server can be rolled back any more.");
    operator.refresh().await?;
    ensure!(members(operator) == asked, "the cluster's servers have changed meanwhile: run this again");
    take_step(operator, UpgradeStep::Reach(TARGET)).await?;
    say!(operator, "The cluster is at format {TARGET}.");
    Ok(())
}

/// Names the devices that the new format would keep out, and fails if any is known and the operator has not accepted that.
async fn list_old_apps(operator: &Operator<'_>, KeepOut(is_accepted): KeepOut) -> Result<()> {
    let OldApps { kept_out, unheard, unserved } = operator.console().old_apps(TARGET).await?;
    let list = |heading: &str, devices: &[String]| {
        if !devices.is_empty() {
            say!(operator, "{heading}");
            devices.iter().for_each(|device| say!(operator, "  {}", printable(device)));
        }
    };
    list(
        "These devices have not called since the servers started. Any with an app of format 35 will be kept out:",
        &unheard,
    );
    list("These devices have apps of format 35, and will be kept out until those are updated:", &kept_out);
    if let Some(scope) = unserved.first().filter(|_| !is_accepted) {
        bail!(
            "no host lists the devices of {scope}: run this again once it is served, or add --accept-keeping-out"
        );
    }
    ensure!(
        is_accepted || kept_out.is_empty(),
        "a device that is kept out works as if offline, so a gate admits refunded tickets. Update or revoke those devices, or \
         add --accept-keeping-out"
    );
    Ok(())
}

/// With any removed server that still votes or is still heard. It may have the only copy of a sale, and members of the new
/// format would not hear an older release.
fn members(operator: &Operator<'_>) -> Vec<(ServerId, String)> {
    let overview = operator.overview();
    let placement = &overview.placement;
    let address = |server| {
        placement.topology.servers.get(&server).map(|info| &info.address).or(placement.removed.get(&server))
    };
    let voters = overview.present.keys().chain(overview.absent.keys()).copied();
    let servers = BTreeSet::from_iter(voters.chain(placement.still_heard()));
    servers.into_iter().filter_map(|server| Some((server, address(server)?.clone()))).collect()
}

/// Why a server cannot take part, if it cannot.
async fn check(operator: &Operator<'_>, server: ServerId, address: &str) -> Option<String> {
    match operator.ask_once(server, address, &OperatorCall::Health).await {
        Ok(OperatorAnswer::Health(_, disk)) => {
            disk.trouble.map(|trouble| format!("server {server}: {trouble}"))
        }
        Ok(_) => Some(format!("server {server} answered another question")),
        Err(error) if matches!(error.downcast_ref(), Some(LinkError::Version)) => {
            Some(format!("server {server} runs a release without format {TARGET}: upgrade it"))
        }
        Err(error) if operator.overview().placement.still_heard().any(|it| it == server) => Some(format!(
            "server {server} is removed, but may hold sales that no member has, and does not answer ({error}): once it is \
             running and in reach, run `seamline cluster remove-server {server}`. If its disk is gone: `seamline cluster \
             shut-out {server}`"
        )),
        Err(error) => Some(format!("server {server} does not answer ({error}): start it, or replace it")),
    }
}

async fn take_step(operator: &Operator<'_>, step: UpgradeStep) -> Result<()> {
    let take = async |(server, address): (ServerId, String)| {
        let answer = operator.ask_once(server, &address, &OperatorCall::Upgrade(step)).await;
        match answer
            .with_context(|| format!("server {server} failed half way: run this again once it is back"))?
        {
            OperatorAnswer::Upgrade => Ok(()),
            _ => bail!("server {server} answered another question"),
        }
    };
    try_join_all(members(operator).into_iter().map(take)).await.map(drop)
}
