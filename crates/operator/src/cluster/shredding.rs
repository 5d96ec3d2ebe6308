//! The quarantine's part in `seamline erase`.

use anyhow::{Context, Result, bail};
use seamline_core::{Dot, Entry, Group, Identity, Row, Scope};
use seamline_server::{DeviceAnswer, DeviceCall, Progress, QuarantinedRun, Ruling};
use tokio::time::sleep;

use super::quarantine::{self, INCOMPLETE, Listing};
use super::roster::roster;
use crate::operator::{Operator, POLL_INTERVAL};

/// Has the hosts remove the contents of the discarded groups that write a row which `is_meant`.
///
/// Fails if such a group still waits for an operator, or if any does while the erasure `is_search`.
pub async fn erase_from_quarantine(
    operator: &mut Operator<'_>,
    is_meant: impl Fn(&Entry) -> bool,
    is_search: bool,
    is_dry_run: bool,
) -> Result<()> {
    let (_, homes) = roster(operator).await?;
    let Listing { runs, completeness } = quarantine::runs(operator, &homes).await?;
    let mut undecided = None;
    for run in &runs {
        if operator.overview().placement.rulings.on(run.identity.device) != Some(Ruling::Discarded) {
            if is_search || !groups_with(operator, run, &is_meant).await?.is_empty() {
                undecided = Some(&run.identity);
            }
        } else if !is_dry_run {
            for group in groups_with(operator, run, &is_meant).await? {
                shred(operator, run.identity.home, group).await?;
            }
        }
    }
    if let Some(home) = homes.unserved.first() {
        bail!("the quarantine of {home} is out of reach: start one of its hosts, and run this again");
    }
    if let Some(Identity { device, name, .. }) = undecided {
        let fault = if is_search { "were not searched" } else { "still have details of these sales" };
        bail!(
            "the groups that device {device} ({name:?}) has in quarantine {fault}. Accept or discard them, and run this again"
        );
    }
    completeness.context(INCOMPLETE)
}

async fn groups_with(
    operator: &mut Operator<'_>,
    run: &QuarantinedRun,
    is_meant: impl Fn(&Entry) -> bool,
) -> Result<Vec<Dot>> {
    let (mut found, mut after) = (Vec::new(), Dot { writer: run.writer, sequence: run.first - 1 });
    while after.sequence < run.last {
        let answer = operator.ask_home(run.identity.home, DeviceCall::Groups(after)).await?;
        let DeviceAnswer::Groups(groups) = answer else { bail!("a server did not show the groups") };
        // The page is empty if the next group has been shredded.
        after.sequence += 1;
        for Group { dot, edits, .. } in groups {
            let mut entries = edits.into_iter().map(|edit| {
                let mut row = Row::default();
                row.merge(dot, &edit.op);
                Entry { scope: edit.scope, key: edit.key, row }
            });
            found.extend(entries.any(|entry| is_meant(&entry)).then_some(dot));
            after = dot;
        }
    }
    Ok(found)
}

async fn shred(operator: &mut Operator<'_>, home: Scope, group: Dot) -> Result<()> {
    while !matches!(
        operator.tell_home(home, DeviceCall::ShredGroup(group)).await?,
        DeviceAnswer::Shred(Progress::Agreed, _)
    ) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
