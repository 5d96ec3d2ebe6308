//! `seamline cluster release --earlier-runs`: puts back on sale what a living device's earlier holders have stranded.
//!
//! A holder counts as ended if it had rights at first, and then had no session while another holder of its device did. So one
//! that begins meanwhile is left alone. The sales of the ended ones may be in the outbox, so that must have arrived. What
//! remains is the risk that the flag names: a copy of the device that is out of touch may be such a holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use seamline_core::receipts::Whose;
use seamline_core::{DeviceId, Format, HolderId, Scope};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAnswer, DeviceCall, Holders, Unsold};
use tokio::time::sleep;

use crate::operator::{Homes, Operator, PATIENCE, POLL_INTERVAL};

const WARNING: &str = "nothing was released. If the device was copied, or put back from a backup, the other copy may have \
sold these units offline. Releasing them then lets them be SOLD TWICE. If there is no such copy, add --accept-selling-twice";

pub async fn release(
    operator: &mut Operator<'_>,
    device: DeviceId,
    homes: &Homes,
    is_risk_accepted: bool,
) -> Result<()> {
    ensure!(
        operator.format() >= Format::V36,
        "this needs format 36: upgrade every server, and run `seamline cluster finalize`"
    );
    let (mut ended, mut total) = (BTreeSet::new(), 0);
    for &home in &homes.served {
        let mut holders =
            BTreeSet::from_iter(unsold(operator, home, device).await?.into_iter().map(|(holder, _)| holder));
        if holders.is_empty() {
            continue;
        }
        holders = &holders - &connected(operator, home, device).await?;
        operator.hear_all_receipts(Whose::DevicesOf(home)).await?.context("nothing was released")?;
        let mut counts = BTreeMap::<_, u64>::new();
        for (holder, Unsold { scope, item, count }) in unsold(operator, home, device).await? {
            if holders.contains(&holder) {
                *counts.entry((scope, item)).or_default() += count;
                ended.insert((home, holder));
            }
        }
        for ((scope, item), count) in counts {
            say!(operator, "{count:>8} {scope}:{item}");
            total += count;
        }
    }
    if ended.is_empty() {
        homes.ensure_complete(device)?;
    }
    ensure!(total == 0 || is_risk_accepted, WARNING);
    for (home, holder) in ended {
        operator.until_released(home, |after| DeviceCall::ReleaseHolder(device, holder, after)).await?;
    }
    say!(operator, "Released {total} units.");
    Ok(())
}

async fn unsold(
    operator: &mut Operator<'_>,
    home: Scope,
    device: DeviceId,
) -> Result<Vec<(HolderId, Unsold)>> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let DeviceAnswer::Holders(Holders { unsold, next, .. }) =
            operator.ask_home(home, DeviceCall::Holders(device, after)).await?
        else {
            bail!("a server did not list the device's units")
        };
        all.extend(unsold);
        if next.is_none() {
            return Ok(all);
        }
        after = next;
    }
}

/// The holders that have a session, once there is one, and all have delivered what their earlier runs saved.
async fn connected(operator: &Operator<'_>, home: Scope, device: DeviceId) -> Result<BTreeSet<HolderId>> {
    let (call, began_at) = (OperatorCall::Devices(home, DeviceCall::Holders(device, None)), Instant::now());
    loop {
        let mut holders = Vec::new();
        for answer in operator.ask_present_members(&call).await.into_values() {
            if let OperatorAnswer::Devices(DeviceAnswer::Holders(Holders { connected, .. })) = answer {
                holders.extend(connected);
            }
        }
        ensure!(
            !holders.is_empty(),
            "nothing was released, since device {device} is not online, and may have sales to send. Open it and let it sync. \
            If it is gone for good, revoke it, and leave out --earlier-runs"
        );
        if holders.iter().all(|(_, has_delivered)| *has_delivered) {
            return Ok(holders.into_iter().map(|(holder, _)| holder).collect());
        }
        ensure!(
            began_at.elapsed() < PATIENCE,
            "nothing was released, since the device is still sending sales: run this again"
        );
        sleep(POLL_INTERVAL).await;
    }
}
