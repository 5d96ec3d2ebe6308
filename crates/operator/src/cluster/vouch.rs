//! `seamline cluster vouch`: lets restarted voters go on without a dead one.
//!
//! Nothing shows that a disk is not an old one, so every vouch needs its flag. Some things show that it is, and no flag overrides those.

use anyhow::{Result, bail, ensure};
use seamline_core::ServerId;
use seamline_server::{Order, OrderRefusal, Unsound};

use super::disks::Evidence;
use crate::operator::Operator;

/// Vouches for the starts that are running as the command begins, and no later ones.
pub async fn run(operator: &mut Operator<'_>, servers: Vec<ServerId>, is_risk_accepted: bool) -> Result<()> {
    ensure!(
        is_risk_accepted,
        "nobody was vouched for. No server can rule out that its disk is an old one, which has forgotten the units that it \
         granted. Those would then be SOLD TWICE. Start the missing voter if you can, since that needs no vouch. If you cannot, \
         make sure that no disk of these servers was restored from a copy or a snapshot, and then add --accept-selling-twice"
    );
    let mut orders = Vec::new();
    // A later start may answer, but then the vouch for the earlier one is refused.
    let evidence = Evidence::gather(operator).await;
    let against_all = evidence.against_all(operator.overview().placement.topology.servers.len());
    for server in servers {
        let standing = operator.overview().present.get(&server).ok_or(OrderRefusal::Silent(server))?;
        orders.push((server, Order::Vouch(server, standing.start)));
        // A server that knows its disk to be unsound refuses the vouch, and says why. One that is recovering may soon take it.
        let is_refused =
            |(_, unsound): &(_, Option<Unsound>)| unsound.is_some_and(|it| it != Unsound::Recovering);
        let would_act = standing.waiting.is_empty() || !standing.waiting.iter().all(is_refused);
        if would_act && let Some(proof) = evidence.against(server).or(against_all.clone()) {
            bail!(
                "nobody was vouched for, since a disk has gone back, and it may be that of server {server}: {proof}. Start the \
                 missing voter, even with an empty disk, or see `force-seam`"
            );
        }
    }
    for (server, order) in orders {
        operator.until_agreed(&order).await?;
        say!(operator, "Server {server} has rejoined all its seams.");
    }
    Ok(())
}
