//! `seamline cluster revoke`, which needs no seam: the authority signs, and any two servers that are in touch keep that.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use seamline_core::{DeviceId, Format, Revocation, ServerId, ServerInfo};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{AccessOrder, DeviceAnswer, DeviceCall, Order, Progress, Ruling};
use tokio::time::{sleep, timeout};

use super::operator::{Operator, PATIENCE, POLL_INTERVAL};

/// How long the root's seam has to agree, and then the servers in reach to merge the revocation.
const SPREAD_PATIENCE: Duration = Duration::from_secs(5);

/// Revokes a device. Returns the order that is left to wait for, unless the cluster will agree it whenever it can.
pub async fn run(operator: &mut Operator<'_>, device: DeviceId) -> Result<Option<AccessOrder>> {
    let (root, order) =
        (operator.overview().placement.topology.root, AccessOrder::Rule(device, Ruling::Revoked));
    operator.turn_to_host_of(root);
    operator.refresh().await?;
    // The step is random, so that the two sides of a partition do not sign the same number.
    let highest = operator.overview().placement.rulings.revocations_of(device).max(Revocation::NUMBER_MIN);
    let number = highest.checked_add(rand::random_range(1..Revocation::NUMBER_MIN));
    let Some(number) = number.filter(|_| operator.format() >= Format::V34) else { return Ok(Some(order)) };
    let revocation = operator.directory().authority()?.revoke(device, number);
    let (call, began_at) = (DeviceCall::Revoke(revocation.clone()), Instant::now());
    while operator.ask_home(root, call.clone()).await? != DeviceAnswer::Revoke(Progress::Agreed) {
        ensure!(
            began_at.elapsed() < PATIENCE,
            "no two servers have confirmed the revocation: run this again"
        );
        sleep(POLL_INTERVAL).await;
    }
    operator.directory().note_revocation(&revocation)?;
    if operator.overview().leader(root).is_some()
        && let Ok(Ok(())) =
            timeout(SPREAD_PATIENCE, operator.until_agreed(&Order::Access(order.clone()))).await
    {
        return Ok(Some(order));
    }
    let (holding, others) = servers_that_hold(operator, &revocation).await;
    println!("Device {device} is revoked at these servers: {}.", holding.join(", "));
    if !others.is_empty() {
        println!("These still serve it until they are in touch with one of those: {}.", others.join(", "));
    }
    println!("The root's seam will record that once it can. There is nothing to repeat.");
    Ok(None)
}

/// Those that do, and the other members.
async fn servers_that_hold(operator: &Operator<'_>, revocation: &Revocation) -> (Vec<String>, Vec<String>) {
    let (overview, began_at) = (operator.overview(), Instant::now());
    let holds = async |(&server, info): (&ServerId, &ServerInfo)| {
        while overview.present.contains_key(&server) && began_at.elapsed() < SPREAD_PATIENCE {
            let show = operator.ask_once(server, &info.address, &OperatorCall::Order(Order::Show)).await;
            let Ok(OperatorAnswer::Order(_, its_own)) = show else { break };
            if its_own.placement.rulings.has_revocation(revocation.device, revocation.number) {
                return (server, true);
            }
            sleep(POLL_INTERVAL).await;
        }
        (server, false)
    };
    let answers = join_all(overview.placement.topology.servers.iter().map(holds)).await;
    let those = |answer| answers.iter().filter(|it| it.1 == answer).map(|it| it.0.to_string()).collect();
    (those(true), those(false))
}
