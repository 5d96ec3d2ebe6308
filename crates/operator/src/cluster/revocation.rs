//! `seamline cluster revoke`, which needs no seam: the authority signs, and any two servers that are in touch keep that.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use seamline_core::protocol::Read;
use seamline_core::{DeviceId, Revocation, ServerId, ServerInfo};
use seamline_link::Power;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{
    AccessOrder, DeviceAnswer, DeviceCall, Finding, Inquiry, MOVED_PREFIX, Order, Progress, Ruling,
};
use tokio::time::{sleep, timeout};

use crate::operator::{Operator, PATIENCE, POLL_INTERVAL, UNCONFIRMED};

/// How long the root's seam has to agree, and then the servers in reach to merge the revocation.
const SPREAD_PATIENCE: Duration = Duration::from_secs(5);

/// Fails if a device has told the servers of its move. A server that cannot say must not keep a thief in.
///
/// A move ends once one server shows its row, and the others may lag. So every member in reach is asked.
pub async fn ensure_unmoved(operator: &Operator<'_>, device: DeviceId) -> Result<()> {
    let topology = &operator.overview().placement.topology;
    if topology.revoked.contains(&device) {
        return Ok(());
    }
    let keys = vec![format!("{MOVED_PREFIX}{device}")];
    let read = Read { scope: topology.root, keys, prefixes: Vec::new(), after: None };
    let answers = operator.ask_present_members(&OperatorCall::Inquiry(Inquiry::Read(read))).await;
    let pages = Vec::from_iter(answers.into_values().filter_map(|answer| match answer {
        OperatorAnswer::Inquiry(Finding::Page(page)) => Some(page),
        _ => None,
    }));
    ensure!(
        !pages.iter().flat_map(|page| &page.rows).any(|keyed| keyed.1.is_written()),
        "device {device} has moved, and its old id needs no revoking: gates would then refuse the tickets that it had \
         reprinted. If its old key has leaked, or it must lose its old role, add --accept-refusing-tickets"
    );
    if pages.is_empty() {
        warn!(
            operator,
            "Gates will refuse the tickets that it has reprinted, also if it has moved: no server can say whether it has."
        );
    }
    Ok(())
}

/// Revokes a device. Returns the order that is left to wait for, unless the cluster will agree it whenever it can.
pub async fn run(operator: &mut Operator<'_>, device: DeviceId) -> Result<Option<AccessOrder>> {
    let (root, order) =
        (operator.overview().placement.topology.root, AccessOrder::Rule(device, Ruling::Revoked));
    operator.turn_to_host_of(root);
    operator.refresh().await?;
    // The step is random, so that the two sides of a partition do not sign the same number.
    let highest = operator.overview().placement.rulings.revocations_of(device).max(Revocation::NUMBER_MIN);
    let number = highest.checked_add(rand::random_range(1..Revocation::NUMBER_MIN));
    let Some(number) = number else { return Ok(Some(order)) };
    let revocation = operator.directory().signer(Power::Run)?.revoke(device, number);
    deliver(operator, &revocation).await?;
    let noted = operator.directory().note_revocation(&revocation);
    let (holding, others) = tell_every_member(operator, &revocation).await;
    noted?;
    let is_agreed = operator.overview().leader(root).is_some()
        && matches!(
            timeout(SPREAD_PATIENCE, operator.until_agreed(&Order::Access(order.clone()))).await,
            Ok(Ok(()))
        );
    if !is_agreed || !others.is_empty() {
        say!(operator, "Device {device} is revoked at these servers: {}.", holding.join(", "));
    }
    if !others.is_empty() {
        say!(
            operator,
            "These still serve it until they are in touch with one of those: {}.",
            others.join(", ")
        );
    }
    if !is_agreed {
        say!(operator, "The root's seam will record that once it can. There is nothing to repeat.");
    }
    Ok(is_agreed.then_some(order))
}

/// Has a revocation kept on two disks.
pub(super) async fn deliver(operator: &mut Operator<'_>, revocation: &Revocation) -> Result<()> {
    let root = operator.overview().placement.topology.root;
    let (call, began_at) = (DeviceCall::Revoke(revocation.clone()), Instant::now());
    while operator.tell_home(root, call.clone()).await? != DeviceAnswer::Revoke(Progress::Agreed) {
        ensure!(began_at.elapsed() < PATIENCE, "{UNCONFIRMED}: no two servers have confirmed the revocation");
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// The one device that `SITE/NAME` means to that site's own hosts, which may be cut off from the server that the command asks.
pub(super) async fn find_at_its_hosts(operator: &Operator<'_>, text: &str) -> Option<DeviceId> {
    let (home, name) = text.split_once('/')?;
    let (home, topology) = (home.parse().ok()?, &operator.overview().placement.topology);
    let call = OperatorCall::Devices(home, DeviceCall::Roster);
    let hosts = topology.servers.iter().filter(|(server, _)| topology.is_host(**server, home));
    let mut found = BTreeSet::new();
    for answer in join_all(hosts.map(|(&host, info)| operator.ask_once(host, &info.address, &call))).await {
        if let Ok(OperatorAnswer::Devices(DeviceAnswer::Roster(roster))) = answer {
            found.extend(roster.iter().filter(|it| it.name == name).map(|it| it.device));
        }
    }
    found.pop_first().filter(|_| found.is_empty())
}

/// Returns the members at which a revocation then holds, and the others.
///
/// It calls the silent ones too, since the operator may reach both sides of a split.
async fn tell_every_member(operator: &Operator<'_>, revocation: &Revocation) -> (Vec<String>, Vec<String>) {
    let topology = &operator.overview().placement.topology;
    let revoke = OperatorCall::Devices(topology.root, DeviceCall::Revoke(revocation.clone()));
    let tell = async |(&server, info): (&ServerId, &ServerInfo)| {
        let mut told_at = None::<Instant>;
        while let Ok(OperatorAnswer::Order(_, its_own)) =
            operator.ask_once(server, &info.address, &OperatorCall::Order(Order::Show)).await
        {
            if its_own.placement.rulings.has_revocation(revocation.device, revocation.number) {
                return (server, true);
            }
            if told_at.is_some_and(|at| at.elapsed() > SPREAD_PATIENCE)
                || operator.ask_once(server, &info.address, &revoke).await.is_err()
            {
                break;
            }
            told_at.get_or_insert_with(Instant::now);
            sleep(POLL_INTERVAL).await;
        }
        (server, false)
    };
    let answers = join_all(topology.servers.iter().map(tell)).await;
    let those = |answer| answers.iter().filter(|it| it.1 == answer).map(|it| it.0.to_string()).collect();
    (those(true), those(false))
}
