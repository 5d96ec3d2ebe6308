//! `seamline cluster give-up-region`: going on without a region that is lost, and without a restore.
//!
//! It gives one order, and the servers do the rest: they force the region's seams, freeze their stock, and [call the roll](LostRegion)
//! of its devices. So the command only watches, and may be interrupted or repeated. One flag ends the wait
//! for devices. A second skips the pause in which the others' edits are merged, for when that cannot end.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use seamline_core::rights::{key_of_freezing, key_of_loss};
use seamline_core::{Format, Identity, Row, Scope, ServerId};
use seamline_server::shell::OperatorCall;
use seamline_server::{
    Absence, CHARTER_KEY, DeviceAnswer, DeviceCall, Inquiry, LostRegion, Order, Progress, RollStage,
};
use tokio::time::sleep;

use crate::cluster::change::{LoseEdits, SellTwice};
use crate::operator::Operator;
use crate::terminal::printable;

/// For a till to call again, be told to start over, and deliver.
const CALLING_TIME: Duration = Duration::from_secs(20);
/// For those that have called by then to bring all their edits again.
const DELIVERY_TIME: Duration = Duration::from_secs(45);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const STILL_WAITING: &str = "those devices are still waited for, so each device that saw the region's last moments is shown nothing, and \
    nothing can be released.";
const MAY_END: &str =
    "The wait ends by itself once they have delivered. To stop waiting, add --accept-selling-twice";
const NEEDS_REINSTATING: &str = "The wait ends once they have delivered, but some must be reinstated first. To stop waiting, add --accept-selling-twice";
const CANNOT_END: &str = "Some cannot account for their past, so only --accept-selling-twice ends the wait. Let the others call first";
const MERGING: &str = "No more devices are waited for. Their edits are merged once every server runs, and most hosts of each scope \
    have a copy. If servers are gone for good and cannot be replaced, run this with --accept-selling-twice --accept-losing-edits: edits \
    may then show before their causes.";
const NEWCOMERS: &str = "That region was given up before. The servers that now have its name are running, and stay members: what \
    follows is only about its old ones.";
const FROZEN: &str = "The stock that its seams had is frozen. Check it against the payments of any till that is listed above, and \
    then run `seamline release-frozen`.\nKeep that region's servers STOPPED. If their keys may be stolen, run `seamline cluster shut-out` for each, once no device is waited for.";

pub async fn give_up_region(
    operator: &mut Operator<'_>,
    region: String,
    SellTwice(is_accepted): SellTwice,
    LoseEdits(skips_pause): LoseEdits,
) -> Result<()> {
    ensure!(
        operator.format() >= Format::V36,
        "the cluster has no far hosts until it is finalized at format 36"
    );
    let lost = order(operator, &region).await?;
    say!(operator, "{} is given up, and its scopes are with their far hosts.", printable(&region));
    let absent = call_the_roll(operator, is_accepted).await?;
    for (Identity { device, name, home, .. }, absence) in absent.iter().flatten() {
        say!(operator, "{home}/{} ({device}): {absence}", printable(name));
    }
    if is_accepted {
        let call = if skips_pause { DeviceCall::EndRollCall } else { DeviceCall::ExcuseAbsent };
        let (root, call) = (operator.overview().placement.topology.root, call(lost.number()));
        operator.until_answered(root, &call, &DeviceAnswer::EndRollCall(Progress::Agreed)).await?;
        call_the_roll(operator, false).await?;
    }
    for &scope in lost.homes() {
        until_frozen(operator, scope).await?;
    }
    say!(operator, "Its scopes serve. {FROZEN}");
    let is_final = |(_, absence): &(_, Absence)| {
        matches!(absence, Absence::Gap | Absence::PutBack | Absence::Stranger | Absence::Accepted)
    };
    let advice = if absent.iter().flatten().any(is_final) {
        CANNOT_END
    } else if absent.iter().flatten().any(|(_, absence)| *absence == Absence::Revoked) {
        NEEDS_REINSTATING
    } else {
        MAY_END
    };
    ensure!(is_accepted || absent.is_none(), "{STILL_WAITING} {advice}");
    Ok(())
}

/// Gives the order, unless that was done.
async fn order(operator: &mut Operator<'_>, region: &str) -> Result<LostRegion> {
    // Servers may have joined under that name since.
    let last = read(operator).await?;
    if last.region() == region && last.stage() != RollStage::Over {
        return Ok(last);
    }
    let members = operator.overview().placement.topology.servers_in(region);
    let is_new = !members.is_empty();
    if is_new && last.region() == region && all_answer(operator, &members).await {
        say!(operator, "{NEWCOMERS}");
        return Ok(last);
    }
    if is_new {
        let order = Order::GiveUpRegion(region.to_owned());
        operator.until_agreed(&order).await?;
        operator.until_done(&order).await?;
    }
    let began_at = Instant::now();
    loop {
        let lost = read(operator).await?;
        if lost.number() > 0 && lost.region() == region {
            return Ok(lost);
        }
        // The server that answers may have heard of the order before its cut has.
        let may_come =
            is_new || operator.overview().charters.keys().any(|&it| operator.overview().is_orphan(it));
        ensure!(
            may_come && began_at.elapsed() < CALLING_TIME,
            "no server is in a region named {}",
            printable(region)
        );
        sleep(LOOK_INTERVAL).await;
    }
}

/// Whether these servers all run now. One that has just stopped still counts as present for a while.
async fn all_answer(operator: &Operator<'_>, servers: &[ServerId]) -> bool {
    let answers = operator.ask_present_members(&OperatorCall::Inquiry(Inquiry::Cut(Vec::new()))).await;
    servers.iter().all(|server| answers.contains_key(server))
}

async fn read(operator: &mut Operator<'_>) -> Result<LostRegion> {
    let topology = &operator.overview().placement.topology;
    let (root, key) = (topology.root, LostRegion::key(topology.incarnation));
    Ok(LostRegion::of_row(&operator.read_row(root, &key).await?))
}

/// Returns the devices that are still waited for, or none if the roll call is over.
async fn call_the_roll(
    operator: &mut Operator<'_>,
    is_accepted: bool,
) -> Result<Option<Vec<(Identity, Absence)>>> {
    let (began_at, mut has_explained) = (Instant::now(), false);
    loop {
        let lost = read(operator).await?;
        if lost.stage() == RollStage::Over {
            return Ok(None);
        } else if began_at.elapsed() >= CALLING_TIME {
            let absent = absent(operator, &lost).await?;
            let is_delivering = |(_, absence): &(_, Absence)| *absence == Absence::Delivering;
            if absent.iter().any(is_delivering) && began_at.elapsed() < DELIVERY_TIME {
                sleep(LOOK_INTERVAL).await;
            } else if is_accepted || !absent.is_empty() {
                return Ok(Some(absent));
            } else if !std::mem::replace(&mut has_explained, true) {
                say!(operator, "{MERGING}");
            }
        }
        sleep(LOOK_INTERVAL).await;
    }
}

async fn absent(operator: &mut Operator<'_>, lost: &LostRegion) -> Result<Vec<(Identity, Absence)>> {
    let mut all = Vec::new();
    for &home in lost.homes().iter().filter(|&&home| !lost.has_heard(home) && !lost.excuses_absent()) {
        let DeviceAnswer::Undelivered(absent) = operator.ask_home(home, DeviceCall::Undelivered).await?
        else {
            bail!("a server did not list its devices")
        };
        all.extend(absent);
    }
    all.sort_by(|(one, _), (other, _)| (one.home, &one.name).cmp(&(other.home, &other.name)));
    Ok(all)
}

/// Waits until a scope's seam, if it was lost, has been forced and has frozen every item.
async fn until_frozen(operator: &mut Operator<'_>, scope: Scope) -> Result<()> {
    let (began_at, mut has_explained) = (Instant::now(), false);
    while !is_frozen(operator, scope).await? {
        if began_at.elapsed() >= CALLING_TIME && !std::mem::replace(&mut has_explained, true) {
            say!(
                operator,
                "The seam of {scope} is still freezing its stock, or waits for a server that is not running, or for another seam that has no leader."
            );
        }
        sleep(LOOK_INTERVAL).await;
    }
    Ok(())
}

async fn is_frozen(operator: &mut Operator<'_>, scope: Scope) -> Result<bool> {
    operator.refresh().await?;
    let overview = operator.overview();
    if overview.is_orphan(scope) {
        return Ok(false);
    }
    let (root, key) =
        (overview.placement.topology.root, key_of_loss(overview.placement.topology.incarnation, scope));
    let known_epoch = overview.charters[&scope].epoch.0;
    let epoch_of = |row: Row| row.decided().map_or(0, |version| version.dot.sequence);
    // One host answers all three reads, so its cut has the force by the second. A seam that kept its quorum has no loss.
    // One whose last handover is lost has yet to be forced.
    if epoch_of(operator.read_row(scope, CHARTER_KEY).await?) < known_epoch {
        return Ok(false);
    }
    let epoch = epoch_of(operator.read_row(root, &key).await?);
    Ok(epoch == 0 || operator.read_row(scope, &key_of_freezing(epoch)).await?.is_written())
}
