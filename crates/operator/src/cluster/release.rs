//! `seamline cluster release`: puts what a lost device holds back on sale.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use seamline_console::{Console, Error, Unordered};
use seamline_core::receipts::Whose;
use seamline_core::{DeviceId, Scope, codec};
use seamline_server::{DeviceAnswer, DeviceCall, DeviceRefusal, Ruling, Unsold};
use tokio::time::sleep;

use crate::operator::{Homes, Operator, PATIENCE, POLL_INTERVAL};
use crate::progress;

/// How much is refunded at a time.
const CALL_GRANTS_MAX: usize = 512;
const CALL_BYTES_MAX: usize = 48 << 10;
/// When nothing has come back for this long, the next part is tried.
const PART_PATIENCE: Duration = Duration::from_secs(1);
const UNORDERED_WARNING: &str = "If any of its orders were removed from the books, their units are listed too, \
although customers have them.";

const WARNING: &str = "nothing was released. The device may have sold these units offline, and no server would \
know. If it did, releasing them lets them be SOLD TWICE. Check its payments and printed tickets, and then add \
--accept-selling-twice";

pub async fn run(
    operator: &mut Operator<'_>,
    device: DeviceId,
    possible_homes: &Homes,
    is_risk_accepted: bool,
    with_unordered: bool,
) -> Result<()> {
    // Any device can edit an order.
    let homes = possible_homes.served.iter().map(|&home| Whose::DevicesOf(home));
    let mut completeness = Ok(());
    for whose in homes.chain(with_unordered.then_some(Whose::Anyone)) {
        completeness = completeness.and(operator.hear_all_receipts(whose).await?);
    }
    let console = operator.console();
    let unordered =
        if with_unordered { find_unordered(operator, &console, device).await? } else { Vec::new() };
    let (mut homes, mut total) = (Vec::new(), 0);
    for &home in &possible_homes.served {
        let items = unsold(operator, home, device).await?;
        homes.extend((!items.is_empty()).then_some(home));
        for ((scope, item), count) in items {
            say!(operator, "{count:>8} {scope}:{item}");
            total += count;
        }
    }
    if homes.is_empty() {
        possible_homes.ensure_complete(device)?;
    }
    completeness
        .context("nothing was released, and the device may have sold units that are listed as held")?;
    let mut counts = BTreeMap::<_, u64>::new();
    for Unordered { grant, units, .. } in &unordered {
        *counts.entry((grant.scope, &grant.item)).or_default() += units.len();
    }
    for ((scope, item), count) in counts {
        say!(operator, "{count:>8} {scope}:{item}, spent with no order");
        total += count;
    }
    if !unordered.is_empty() && !is_risk_accepted {
        warn!(operator, "{UNORDERED_WARNING}");
    }
    if total > 0 && !is_risk_accepted {
        bail!(WARNING);
    }
    for home in homes {
        operator.until_released(home, |after| DeviceCall::Release(device, after)).await?;
    }
    refund(operator, &console, unordered).await?;
    say!(operator, "Released {total} units.");
    Ok(())
}

/// How many units a device holds of each item.
async fn unsold(
    operator: &mut Operator<'_>,
    home: Scope,
    device: DeviceId,
) -> Result<BTreeMap<(Scope, String), u64>> {
    let (mut counts, mut after) = (BTreeMap::<_, u64>::new(), None);
    loop {
        let DeviceAnswer::Unsold(items, next) =
            operator.ask_home(home, DeviceCall::Unsold(device, after)).await?
        else {
            bail!("a server did not list the device's units")
        };
        for Unsold { scope, item, count } in items {
            *counts.entry((scope, item)).or_default() += count;
        }
        if next.is_none() {
            return Ok(counts);
        }
        after = next;
    }
}

async fn find_unordered(
    operator: &Operator<'_>,
    console: &Arc<Console>,
    device: DeviceId,
) -> Result<Vec<Unordered>> {
    let ruling = operator.overview().placement.rulings.on(device);
    ensure!(ruling == Some(Ruling::Discarded), DeviceRefusal::NotDiscarded(device));
    let search = patiently(|| console.unordered(device));
    progress::during(
        search,
        "Searching the orders: {human_pos} rows",
        || console.rows_walked(),
        operator.reporter(),
    )
    .await
    .context("nothing was released")
}

/// Reads again while a scope has no host to answer, as it may for a moment.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(read: impl Fn() -> F) -> Result<T, Error> {
    let began_at = Instant::now();
    loop {
        match read().await {
            Err(error) if !matches!(error, Error::NoTicketSeller(_)) && began_at.elapsed() < PATIENCE => {
                sleep(POLL_INTERVAL).await
            }
            outcome => return outcome,
        }
    }
}

/// Asks for the refunds until the loans show them. A repeat frees nothing more.
///
/// A seam postpones a refund that would scatter an item's free units further, and only a later one may join them up. So a
/// part that does not move is set aside for the next round.
async fn refund(operator: &mut Operator<'_>, console: &Arc<Console>, mut left: Vec<Unordered>) -> Result<()> {
    let count = |part: &[Unordered]| part.iter().map(|it| u128::from(it.units.len())).sum::<u128>();
    let (mut moved_at, mut set_aside) = (Instant::now(), Vec::new());
    while let Some(&Unordered { device, home, .. }) = left.last() {
        let mut bytes = 0;
        let fitting = left.iter().rev().take(CALL_GRANTS_MAX).take_while(|it| {
            bytes += codec::encoded_len(&(&it.grant, &it.units));
            bytes <= CALL_BYTES_MAX
        });
        let mut part = left.split_off(left.len() - fitting.count().max(1));
        loop {
            let spent = part.iter().map(|it| (it.grant.clone(), it.units.clone())).collect();
            operator.tell_home(home, DeviceCall::Refund(device, spent)).await?;
            sleep(POLL_INTERVAL).await;
            let before = count(&part);
            part = patiently(|| console.still_out(part.clone())).await?;
            if count(&part) < before {
                moved_at = Instant::now();
            }
            if part.is_empty() || moved_at.elapsed() >= PART_PATIENCE {
                break;
            }
        }
        set_aside.append(&mut part);
        if left.is_empty() {
            ensure!(
                set_aside.is_empty() || moved_at.elapsed() < PATIENCE,
                "some units are not back on sale yet. Check that every seam has a leader, and run this again"
            );
            left = std::mem::take(&mut set_aside);
        }
    }
    Ok(())
}
