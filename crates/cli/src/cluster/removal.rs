//! What follows a server's removal: shutting it out, and saying what its key can still do.
//!
//! A removed server is heard until it is shut out, since it may hold sales that no member has. So that is done unasked
//! only if it answers, knows that it takes no more devices, and has nothing that two members lack.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use seamline_core::ServerId;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{Finding, Inquiry, Order};
use tokio::time::sleep;

use super::operator::{Operator, POLL_INTERVAL};

/// How long a running server has to learn of its removal, and the members to fetch its last batches.
const PATIENCE: Duration = Duration::from_secs(5);

/// Call it once the removal is agreed.
pub async fn finish(operator: &mut Operator<'_>, server: ServerId, may_wait: bool) -> Result<()> {
    let is_shut_out = |operator: &Operator<'_>| operator.overview().placement.shut_out.contains(&server);
    if !is_shut_out(operator) && may_wait && has_left_nothing(operator, server).await {
        let order = Order::ShutOut(server);
        operator.until_agreed(&order).await?;
        operator.until_done(&order).await?;
    }
    if is_shut_out(operator) {
        println!("Server {server} is shut out: no server takes it for a peer.");
    } else {
        println!(
            "Server {server} is STILL TAKEN FOR A PEER, since it may hold sales that no member has. If it can be \
             started, do that and run this again. If its disk is gone or its key may be stolen:\n\n  \
             seamline cluster shut-out {server}\n"
        );
    }
    println!(
        "DESTROY server-{server}.pem, here and on that machine. Whoever has it can still read every row as a console, \
         and mint devices of any role, which no list shows. If it has leaked, found a new cluster."
    );
    Ok(())
}

async fn has_left_nothing(operator: &Operator<'_>, server: ServerId) -> bool {
    let (placement, began_at) = (&operator.overview().placement, Instant::now());
    let Some(address) = placement.removed.get(&server) else { return false };
    let cut = async |server, address: &str, others| match operator
        .ask_once(server, address, &OperatorCall::Inquiry(Inquiry::Cut(others)))
        .await
    {
        Ok(OperatorAnswer::Inquiry(Finding::Cut { at, includes })) => Some((at, includes)),
        _ => None,
    };
    while began_at.elapsed() < PATIENCE {
        let Ok(OperatorAnswer::Order(_, its_own)) =
            operator.ask_once(server, address, &OperatorCall::Order(Order::Show)).await
        else {
            return false;
        };
        if its_own.placement.removed.contains_key(&server)
            && its_own.duties(server).is_empty()
            && let Some((Some(last), _)) = cut(server, address, Vec::new()).await
        {
            let members = placement
                .topology
                .servers
                .iter()
                .filter(|(id, _)| operator.overview().present.contains_key(id));
            let cuts = join_all(members.map(|(&id, info)| cut(id, &info.address, vec![last]))).await;
            if cuts.into_iter().flatten().filter(|(_, includes)| includes.contains(&last)).count() >= 2 {
                return true;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    false
}
