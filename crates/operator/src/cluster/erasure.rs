//! What `discard` and `remove-row` would give up for good, and the flag that they then need.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use seamline_console::{Deed, DeedKind};
use seamline_core::receipts::Whose;
use seamline_core::{DeviceId, Entry, Scope};
use seamline_server::Ruling;
use seamline_tickets::{Amounts, Books, Paid};

use super::quarantine::{self, Listing};
use crate::operator::{Homes, Operator};

const FLAG: &str = "--accept-losing-edits";
/// How many quarantined groups are read, to say what they are. The rest are only counted.
const GROUPS_TOLD_MAX: usize = 2000;

/// Says what a device has in quarantine, and fails if a discard may lose any of it and that risk is not accepted.
pub async fn check_discard(
    operator: &mut Operator<'_>,
    device: DeviceId,
    homes: &Homes,
    is_loss_accepted: bool,
) -> Result<()> {
    // The cluster refuses to discard a device that is not revoked, and a second discard changes nothing.
    if operator.overview().placement.rulings.on(device) != Some(Ruling::Revoked) {
        return Ok(());
    }
    let Listing { runs, completeness } = quarantine::runs_in_reach(operator, device, homes).await?;
    if runs.is_empty() {
        if let Some(home) = homes.unserved.first().filter(|_| !is_loss_accepted) {
            bail!(
                "nothing was discarded. The device may have sales in quarantine at {home}, and no host of that scope is \
                 serving. Start one, or add {FLAG}"
            );
        }
        if let Err(doubt) = completeness {
            ensure!(
                is_loss_accepted,
                "nothing was discarded. The device may have sales in quarantine, since {doubt}. To give up any such sales, add {FLAG}"
            );
            return Ok(());
        }
        say!(
            operator,
            "Device {device} has nothing in quarantine. If it turns up with sales in its outbox, `seamline cluster reinstate \
             {device} --accept-selling-twice` takes them."
        );
        return Ok(());
    }
    let (mut kinds, mut takings, mut told) = (BTreeMap::<DeedKind, u64>::new(), Vec::new(), 0);
    let mut tips = Vec::new();
    let reading = quarantine::read_groups(operator, &runs, GROUPS_TOLD_MAX, |group| {
        let deed = Deed::of(group);
        *kinds.entry(deed.kind).or_default() += 1;
        takings.extend(deed.payments.iter().map(|payment| (payment.currency, payment.amount)));
        tips.extend(deed.payments.iter().filter(|it| it.tip.0 != 0).map(|it| (it.currency, it.tip)));
        told += 1;
    });
    // An erasure removes the contents of groups that were discarded once. They are then only counted.
    if let Err(error) = reading.await {
        warn!(operator, "Some groups cannot be read: {error:#}.");
    }
    say!(operator, "A discard gives up these groups of device {device}, although each had a receipt:");
    kinds.iter().for_each(|(kind, count)| say!(operator, "{count:>8} {kind}"));
    if !takings.is_empty() {
        say!(operator, "Their payments come to {}.", Amounts::from_iter(takings));
    }
    if !tips.is_empty() {
        say!(operator, "Their tips come to {} more.", Amounts::from_iter(tips));
    }
    let untold = quarantine::count_groups(&runs).saturating_sub(told);
    if untold > 0 {
        say!(operator, "{untold:>8} more, which were not read");
    }
    ensure!(
        is_loss_accepted,
        "nothing was discarded. Those may be honest sales or scans, which would be LOST. Read them with `seamline \
         cluster quarantine {device}`, `accept` the honest ones, and then add {FLAG}"
    );
    Ok(())
}

/// Says what a row holds, and removes it if that loses nothing or the loss is accepted.
///
/// The command exists for a row that has grown too large to be read whole. Such a row needs no flag, unless it is in the books.
pub async fn remove_row(
    operator: &mut Operator<'_>,
    scope: Scope,
    key: &str,
    is_loss_accepted: bool,
) -> Result<()> {
    let is_known = operator.overview().placement.topology.scopes.contains_key(&scope);
    ensure!(is_known, "the cluster has no scope named {scope}");
    let completeness = operator.hear_all_receipts(Whose::Anyone).await?;
    if let Err(doubt) = &completeness {
        ensure!(
            is_loss_accepted,
            "nothing was removed, since {doubt}. To remove the versions in reach, add {FLAG}"
        );
    }
    // A server refuses to remove one of Seamline's own rows, with or without the flag.
    if !seamline_core::key::is_system(key) {
        let entry = Entry { scope, key: key.to_owned(), row: operator.read_row(scope, key).await? };
        if entry.row.is_written() {
            check_removal(operator, &entry, is_loss_accepted)?;
        }
    }
    operator.until_removed(scope, key).await?;
    say!(
        operator,
        "No version of {key:?} is left{}.",
        if completeness.is_ok() { "" } else { " on the servers in reach" }
    );
    Ok(())
}

fn check_removal(operator: &Operator<'_>, entry: &Entry, is_loss_accepted: bool) -> Result<()> {
    let Entry { key, row, .. } = entry;
    let (sale, payment) = (Books::sale_of(entry), Paid::of(entry));
    say!(operator, "{key:?} has {} version(s).", row.versions.len() as u64 + row.hidden_count());
    if let Some(sale) = &sale {
        say!(operator, "The row is part of the sale {sale}, whose other rows would stay.");
    }
    if let Some(Ok(payment)) = &payment {
        let amount = payment.amount.written_in(payment.breakdown.currency);
        say!(operator, "The row is a payment of {amount}, which would leave the takings.");
    }
    let is_overgrown = row.hidden.is_some() && sale.is_none() && payment.is_none();
    ensure!(
        is_loss_accepted || is_overgrown,
        "nothing was removed. The row would be LOST FOR GOOD. To undo a sale, refund it. To remove the row anyway, add {FLAG}"
    );
    Ok(())
}
