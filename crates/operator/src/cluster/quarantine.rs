//! Looking at what revoked devices have uploaded, and accepting it.

use anyhow::{Context, Result, bail};
use seamline_console::{Deed, PaymentLine, SoldLine, describe_edit};
use seamline_core::protocol::ReadError;
use seamline_core::receipts::Whose;
use seamline_core::{DeviceId, Dot, Group};
use seamline_server::{DeviceAnswer, DeviceCall, OperatorChange, QuarantinedRun};
use seamline_tickets::Money;
use serde_json::json;

use super::roster::{roster, standing};
use crate::Reporter;
use crate::operator::{Homes, Operator};
use crate::terminal::printable;

pub const INCOMPLETE: &str = "there may be more in quarantine";

/// What some homes have in quarantine.
pub struct Listing {
    pub runs: Vec<QuarantinedRun>,
    /// An error if servers that are out of touch may have more.
    pub completeness: Result<(), ReadError>,
}

/// One line for each device.
pub async fn list(operator: &mut Operator<'_>, is_json: bool) -> Result<()> {
    let (enrolled, homes) = roster(operator).await?;
    let Listing { runs, completeness } = runs(operator, &homes).await?;
    if runs.is_empty() && completeness.is_ok() && !is_json {
        say!(
            operator,
            "Nothing is in quarantine{}.",
            if homes.unserved.is_empty() { "" } else { " at the other homes" }
        );
    }
    for runs in runs.chunk_by(|one, other| one.identity == other.identity) {
        let (identity, groups) = (&runs[0].identity, count_groups(runs));
        let (device, name, standing) =
            (identity.device.to_string(), &identity.name, standing(operator, identity.device));
        let standing =
            if standing == "enrolled" && !enrolled.contains(identity) { "unlisted" } else { standing };
        if is_json {
            say!(
                operator,
                "{}",
                json!({ "device": device, "name": name, "standing": standing, "groups": groups })
            );
        } else {
            say!(operator, "{device} {name:<24} {standing:<11} {groups} groups");
        }
    }
    completeness.context(INCOMPLETE)
}

/// Those of some devices that have groups there, or may have some on servers that are out of reach.
pub async fn may_have_groups(
    operator: &mut Operator<'_>,
    mut devices: Vec<DeviceId>,
) -> Result<Vec<DeviceId>> {
    if devices.is_empty() {
        return Ok(devices);
    }
    let (enrolled, homes) = roster(operator).await?;
    let Listing { runs, completeness } = runs(operator, &homes).await?;
    devices.retain(|&device| {
        let is_unseen = !homes.unserved.is_empty() && enrolled.iter().all(|it| it.device != device);
        is_unseen || completeness.is_err() || runs.iter().any(|run| run.identity.device == device)
    });
    Ok(devices)
}

/// A reinstatement merges nothing by itself, since only a new upload has its causes and its rights checked.
pub async fn tell_what_stays(operator: &mut Operator<'_>, device: DeviceId, homes: &Homes) -> Result<()> {
    let Listing { runs, .. } = runs_in_reach(operator, device, homes).await?;
    if !runs.is_empty() {
        say!(
            operator,
            "Device {device} has {} groups in quarantine, which are merged when it uploads them again. If it is lost or wiped \
             first, merge them with `seamline cluster accept {device}`.",
            count_groups(&runs)
        );
    }
    Ok(())
}

pub fn count_groups(runs: &[QuarantinedRun]) -> u64 {
    runs.iter().map(|run| run.last + 1 - run.first).sum()
}

/// One device's groups, oldest first.
pub async fn show(operator: &mut Operator<'_>, device: DeviceId, homes: &Homes, is_json: bool) -> Result<()> {
    let Listing { runs, completeness } = runs_of(operator, device, homes).await?;
    let reporter = operator.reporter();
    read_groups(operator, &runs, usize::MAX, |group| report(group, is_json, reporter)).await?;
    completeness.context(INCOMPLETE)
}

/// The first groups of some runs, in order.
pub async fn read_groups(
    operator: &mut Operator<'_>,
    runs: &[QuarantinedRun],
    mut groups_max: usize,
    mut visit: impl FnMut(&Group),
) -> Result<()> {
    for run in runs {
        let mut after = Dot { writer: run.writer, sequence: run.first - 1 };
        while after.sequence < run.last && groups_max > 0 {
            let answer = operator.ask_home(run.identity.home, DeviceCall::Groups(after)).await?;
            let DeviceAnswer::Groups(mut groups) = answer else { bail!("a server did not show the groups") };
            groups.retain(|group| group.dot.sequence <= run.last);
            after = groups.last().context("that server lacks the groups: try again, unless they were discarded and an erasure has removed them")?.dot;
            groups.iter().take(groups_max).for_each(&mut visit);
            groups_max = groups_max.saturating_sub(groups.len());
        }
    }
    Ok(())
}

/// Merges a device's groups in order, up to the one named or else the last.
pub async fn accept(
    operator: &mut Operator<'_>,
    device: DeviceId,
    homes: &Homes,
    through: Option<&str>,
) -> Result<()> {
    let Listing { mut runs, mut completeness } = runs_of(operator, device, homes).await?;
    if let Some(name) = through {
        let find = |(place, run): (usize, &QuarantinedRun)| {
            let sequence = name.strip_prefix(&format!("{}:", run.writer))?.parse().ok()?;
            (run.first..=run.last).contains(&sequence).then_some((place, sequence))
        };
        let found = runs.iter().enumerate().find_map(find);
        if found.is_none() {
            completeness.context(INCOMPLETE)?;
        }
        // What lies beyond that group does not matter.
        completeness = Ok(());
        let (place, sequence) =
            found.with_context(|| format!("device {device} has no group {name} in quarantine"))?;
        runs.truncate(place + 1);
        runs[place].last = sequence;
    }
    for run in &runs {
        let (home, last) = (run.identity.home, Dot { writer: run.writer, sequence: run.last });
        let change = OperatorChange::Admitted(device);
        operator.noting(change, async |it| it.until_accepted(home, last).await).await?;
        // Only now, since a recovery must not repeat one that was refused or called off.
        operator.noting(OperatorChange::Accepted(home, last), async |_| Ok(())).await?;
    }
    say!(operator, "Merged {} groups.", count_groups(&runs));
    completeness.context(INCOMPLETE)
}

async fn runs_of(operator: &mut Operator<'_>, device: DeviceId, homes: &Homes) -> Result<Listing> {
    let listing = runs_in_reach(operator, device, homes).await?;
    if listing.runs.is_empty() {
        homes.ensure_complete(device)?;
    }
    Ok(listing)
}

/// A device's runs at the homes that are served.
pub async fn runs_in_reach(operator: &mut Operator<'_>, device: DeviceId, homes: &Homes) -> Result<Listing> {
    let mut listing = runs(operator, homes).await?;
    listing.runs.retain(|run| run.identity.device == device);
    Ok(listing)
}

pub async fn runs(operator: &mut Operator<'_>, homes: &Homes) -> Result<Listing> {
    let (mut all, mut completeness) = (Vec::new(), Ok(()));
    for &home in &homes.served {
        completeness = completeness.and(operator.hear_all_servers(Whose::DevicesOf(home)).await?);
    }
    for &home in &homes.served {
        let (mut runs, mut after) = (Vec::new(), None);
        loop {
            let answer = operator.ask_home(home, DeviceCall::QuarantinePage(after)).await?;
            let DeviceAnswer::QuarantinePage(page, next) = answer else {
                bail!("a server did not list its quarantine")
            };
            runs.extend(page);
            after = next;
            if after.is_none() {
                break;
            }
        }
        all.extend(QuarantinedRun::in_order(runs));
    }
    Ok(Listing { runs: all, completeness })
}

fn report(group: &Group, is_json: bool, reporter: &dyn Reporter) {
    let deed = Deed::of(group);
    if is_json {
        let mut told = json!(deed);
        told["edits"] = group.edits.iter().map(describe_edit).collect();
        say!(reporter, "{told}");
    } else {
        say!(reporter, "{}", deed.group);
        tell(&deed).iter().for_each(|line| say!(reporter, "  {}", printable(line)));
    }
}

fn tell(deed: &Deed) -> Vec<String> {
    let currency = deed.payments.first().and_then(|payment| payment.currency);
    let sold = |SoldLine { item, count, seats, cost }: &SoldLine| {
        let seats: String = seats.iter().map(|seat| format!(" {seat}")).collect();
        format!("sells {count} of {item}{seats} for {}", cost.written_in(currency))
    };
    let paid = |PaymentLine { amount, currency, cashier, tender, .. }: &PaymentLine| {
        let (verb, amount) = if amount.0 < 0 { ("pays out", -*amount) } else { ("takes", *amount) };
        format!("{verb} {}, cashier {cashier:?}, tender {tender:?}", amount.written_in(*currency))
    };
    let mut lines: Vec<_> = deed.sales.iter().map(|sale| format!("{} {sale}", deed.kind)).collect();
    lines.extend(deed.lines.iter().map(sold));
    lines.extend(deed.refunded.iter().map(|(item, count)| format!("refunds {count} of {item}")));
    lines.extend((deed.handed_back > 0).then(|| format!("hands back {} unsold", deed.handed_back)));
    for payment in &deed.payments {
        lines.push(if payment.is_correction { corrected(payment) } else { paid(payment) });
        lines.extend((!payment.is_correction && payment.tip.0 != 0).then(|| tipped(payment)));
    }
    lines.extend(deed.doubts.iter().map(|doubt| format!("BEWARE: {doubt}")));
    lines.extend_from_slice(&deed.other_edits);
    lines
}

/// One half of a correction.
fn corrected(PaymentLine { amount, tip, currency, tender, is_reversal, .. }: &PaymentLine) -> String {
    let written = |sum: Money| if *is_reversal { -sum } else { sum }.written_in(*currency);
    let tip = if tip.0 == 0 { String::new() } else { format!(" and a tip of {}", written(*tip)) };
    format!("{} {}{tip}, tender {tender:?}", if *is_reversal { "was" } else { "is now" }, written(*amount))
}

fn tipped(PaymentLine { tip, currency, .. }: &PaymentLine) -> String {
    let (verb, tip) = if tip.0 < 0 { ("pays back", -*tip) } else { ("takes", *tip) };
    format!("{verb} a tip of {}", tip.written_in(*currency))
}
