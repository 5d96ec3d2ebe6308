//! `seamline cluster give-up-region`: going on without a region that is lost, and without a restore.
//!
//! 1. Its servers are shut out. Its tills park, at their far hosts, what only those servers had.
//! 2. A doubt is opened, since those groups come without their causes. Its end voids every bookmark from before, so a till that
//!    calls later starts over alone.
//! 3. The far hosts take over the scopes, and merge what is parked.
//! 4. The seams are forced. Their books then have every sale that was parked.
//!
//! The doubt ends at once. No stock is frozen, and no list has every till that may have sold, so without the flag nothing is done.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seamline_core::protocol::Read;
use seamline_core::{Format, Identity, Scope, ServerId};
use seamline_server::{DeviceAnswer, DeviceCall, Doubt, Notice, Order, Overview, Progress};
use tokio::time::sleep;

use super::lost_history::{self, LostHistory, Stage};
use crate::cluster::change::SellTwice;
use crate::cluster::order_to_force;
use crate::cluster::roster::roster_of;
use crate::operator::{Operator, POLL_INTERVAL};
use crate::terminal::printable;

/// For a till that is parking to call again, start over, and deliver.
const CALLING_TIME: Duration = Duration::from_secs(15);
const ROLL_INTERVAL: Duration = Duration::from_millis(500);
const MAY_SELL_TWICE: &str = "nothing was changed. Once a region is given up, a unit that was sold in its last moments can be sold again. \
    Let its tills call, and then add --accept-selling-twice. That lists those which have not, so withdraw what they have sold";

pub async fn give_up_region(
    operator: &mut Operator<'_>,
    region: String,
    SellTwice(is_accepted): SellTwice,
) -> Result<()> {
    ensure!(
        operator.format() >= Format::V36,
        "the cluster has no far hosts until it is finalized at format 36"
    );
    let overview = operator.overview();
    let lost = overview.placement.topology.servers_in(&region);
    ensure!(!lost.is_empty() || !orphans(overview).is_empty(), "no server is in a region named {region}");
    let root = overview.placement.topology.root;
    for &server in overview.placement.topology.servers.keys().filter(|server| !lost.contains(server)) {
        ensure!(
            overview.serves(server, root),
            "server {server} is not serving either: start or replace it first"
        );
    }
    ensure!(is_accepted, MAY_SELL_TWICE);
    if !lost.is_empty() {
        carry_out(operator, &Order::EndRegion(region.clone())).await?;
        say!(operator, "The servers of {region} are shut out for good. Its tills are being heard.");
        let unheard = call_the_tills(operator).await?;
        for Identity { device, name, home, .. } in &unheard {
            say!(operator, "{home}/{} ({device}): It has not called.", printable(name));
        }
    }
    let mut doubt = LostHistory { stage: Some(Stage::Lost), unheard: Vec::new() };
    begin_doubt(operator).await?;
    doubt.give_up(operator).await?;
    carry_out(operator, &Order::GiveUpRegion(region.clone())).await?;
    say!(operator, "Its scopes are with their far hosts, which are merging what was parked.");
    for scope in orphans(operator.overview()) {
        until_merged(operator, scope).await?;
    }
    for scope in orphans(operator.overview()) {
        let order = order_to_force(operator, scope).await?;
        carry_out(operator, &order).await?;
    }
    say!(
        operator,
        "{region} is given up, and its scopes serve. Each has one copy until `seamline cluster show` says that its other hosts \
         have it.\nKeep that region's servers STOPPED. If their keys may be stolen, run `seamline cluster shut-out` for each."
    );
    Ok(())
}

async fn carry_out(operator: &mut Operator<'_>, order: &Order) -> Result<()> {
    operator.until_agreed(order).await?;
    operator.until_done(order).await
}

/// The scopes whose seams have lost their quorum to removed servers that are shut out.
fn orphans(overview: &Overview) -> Vec<Scope> {
    let placement = &overview.placement;
    let is_gone = |voter: &&ServerId| placement.shut_out.contains(voter) && placement.is_former(**voter);
    let is_orphan = |&scope: &Scope| {
        let voters = overview.voters(scope);
        2 * voters.iter().filter(is_gone).count() >= voters.len()
    };
    placement.topology.scopes.keys().copied().filter(is_orphan).collect()
}

/// Returns the tills that have not delivered.
async fn call_the_tills(operator: &mut Operator<'_>) -> Result<Vec<Identity>> {
    let began_at = Instant::now();
    loop {
        let (unheard, homes) = roster_of(operator, DeviceCall::Undelivered).await?;
        ensure!(homes.unserved.is_empty(), "start the far hosts of those scopes, and run this again");
        if unheard.is_empty() || began_at.elapsed() > CALLING_TIME {
            return Ok(unheard);
        }
        sleep(ROLL_INTERVAL).await;
    }
}

async fn begin_doubt(operator: &mut Operator<'_>) -> Result<()> {
    let root = operator.overview().placement.topology.root;
    while operator.tell_home(root, DeviceCall::BeginDoubt).await?
        != DeviceAnswer::BeginDoubt(Progress::Agreed)
    {
        sleep(POLL_INTERVAL).await;
    }
    lost_history::until_all_have(operator, Doubt::is_open).await;
    Ok(())
}

async fn until_merged(operator: &mut Operator<'_>, home: Scope) -> Result<()> {
    let scope = operator.overview().placement.topology.root;
    let read = Read { scope, keys: Vec::new(), prefixes: vec![Notice::prefix(home)], after: None };
    while operator.read_all(read.clone()).await?.iter().any(|entry| entry.row.is_written()) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
