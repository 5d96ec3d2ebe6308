//! `seamline cluster vouch`: lets restarted voters go on without a dead one.

use anyhow::{Result, ensure};
use seamline_core::ServerId;
use seamline_server::{Order, OrderRefusal, Unsound};

use super::disks::Evidence;
use super::operator::Operator;

const LEFT_TO_THE_OPERATOR: &str = "Checked: the files of these servers, what the other servers in reach have heard from \
them, and what devices that called in the last 10 minutes have seen. One thing cannot be checked, and rests on your word: \
that no machine was rolled back with its memory, past writes which only silent servers and absent devices know of. If one was, a \
unit may be sold twice.";

/// Vouches for the starts that are running as the command begins, and no later ones.
pub async fn run(operator: &mut Operator<'_>, servers: Vec<ServerId>, is_risk_accepted: bool) -> Result<()> {
    let (mut orders, mut is_any_in_doubt) = (Vec::new(), false);
    // A later start may answer, but then the vouch for the earlier one is refused.
    let evidence = Evidence::gather(operator).await;
    let shared_doubt = evidence.doubt_about_all(operator.overview().placement.topology.servers.len());
    for server in servers {
        let standing = operator.overview().present.get(&server).ok_or(OrderRefusal::Silent(server))?;
        orders.push((server, Order::Vouch(server, standing.start)));
        // A server that knows its disk to be unsound refuses the vouch, and says why. One that is recovering may soon take it.
        let is_refused =
            |(_, unsound): &(_, Option<Unsound>)| unsound.is_some_and(|it| it != Unsound::Recovering);
        let would_act = standing.waiting.is_empty() || !standing.waiting.iter().all(is_refused);
        if would_act && let Some(doubt) = evidence.doubt_about(server).or(shared_doubt.clone()) {
            eprintln!("Server {server} cannot rule out that its disk is an old one: {doubt}.");
            is_any_in_doubt = true;
        }
    }
    ensure!(
        is_risk_accepted || !is_any_in_doubt,
        "nobody was vouched for. An old disk has forgotten the units that it granted, which would then be SOLD TWICE. \
         Start the missing voter if you can, since that needs no vouch. If you cannot, make sure that no disk of these \
         servers was restored from a copy or a snapshot, and then add --accept-selling-twice"
    );
    if !is_any_in_doubt {
        println!("{LEFT_TO_THE_OPERATOR}");
    }
    for (server, order) in orders {
        operator.until_agreed(&order).await?;
        println!("Server {server} has rejoined all its seams.");
    }
    Ok(())
}
