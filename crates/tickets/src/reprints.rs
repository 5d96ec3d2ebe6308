//! Reprints, and the rows by which they outlast their signer's id.
//!
//! A gate refuses a revoked device's code for another till's sale, since a thief can print any order that it can read. The exception
//! is a reprint that its signer had [recorded](record) on the gate's list. That takes a role which may add a line to any sale
//! there, and so could take the ticket by a transfer anyway.
//!
//! An earlier release's moves wrote such rows too. For any other role they wrote rows that are signed by the device that it
//! became. Those count only while that one has the same role, and is not revoked. It could print the line itself.

use std::collections::BTreeSet;

use seamline_core::{DeviceId, Shape, Topology, codec};
use seamline_device::{Device, Entry, Error, Signatory, View};

use crate::books::write::stamp;
use crate::{Code, GateList, Name, Pass, SaleName};

/// What a moved device's successor signed a row's key for.
const PURPOSE: &str = "parting";
/// Before the site and the prefix of a row that this device has written.
const MEMO_PREFIX: &str = "till/reprinted/";

/// Whether a device did not itself sell a line.
pub(crate) fn is_reprint(sale: &SaleName, line: &Name, signer: DeviceId) -> bool {
    let seller = if line.is_of_basket() { &sale.id } else { line };
    !seller.as_str().ends_with(&signer.tag())
}

/// Puts the reprints among some codes on their gates' lists, once for each line, and waits until two servers have that.
pub(crate) async fn record(device: &Device, codes: &[Code]) -> Result<(), Error> {
    let signer = device.identity().device;
    let passes = codes.iter().map(|code| &code.pass).filter(|it| is_reprint(&it.sale, &it.line, signer));
    let rows = BTreeSet::from_iter(passes.flat_map(|Pass { site, days, sale, line, .. }| {
        days.iter().map(|day| GateList { site: *site, day: day.clone() }.reprints(sale, line))
    }));
    if rows.is_empty() {
        return Ok(());
    }
    // With no edits, this stands for the earlier group that has them.
    let commit = device.commit(|transaction| {
        for Shape { scope, prefix } in &rows {
            let memo = format!("{MEMO_PREFIX}{scope}/{prefix}");
            if !transaction.has_memo(&memo)? {
                let key = format!("{prefix}{}", stamp(signer, transaction));
                transaction.put_unrecorded(*scope, &key, Vec::new())?;
                transaction.memo(&memo);
            }
        }
        Ok::<_, Error>(())
    })?;
    commit.received().await
}

/// Whether a list says that a device reprinted a pass's line before it was revoked.
pub(crate) fn is_recorded(
    (device, topology): (&Device, &Topology),
    view: &View<'_>,
    list: &GateList,
    pass: &Pass,
    signer: Signatory,
) -> Result<bool, Error> {
    let rows = |Shape { scope, prefix }: Shape, ending: String| {
        let rows = if view.holds(scope, &prefix) { view.scan(scope, &prefix)? } else { Vec::new() };
        Ok::<_, Error>(rows.into_iter().filter(move |entry| entry.key.ends_with(&ending)))
    };
    let is_trusted = |successor: Signatory| {
        successor.role == signer.role
            && successor.is_believed(&topology.distrust)
            && !topology.revoked.contains(&successor.device)
    };
    let tag = signer.device.tag();
    Ok(rows(list.reprints(&pass.sale, &pass.line), tag.clone())?.next().is_some()
        || rows(list.signed_reprints(&pass.sale, &pass.line), tag + "/")?
            .any(|entry| successor_in(device, topology, &entry).is_some_and(is_trusted)))
}

fn successor_in(device: &Device, topology: &Topology, entry: &Entry) -> Option<Signatory> {
    let (successor, statement) = device.verify_in(topology, PURPOSE, entry.value()?).ok()?;
    (statement == codec::encode(&(entry.scope, &entry.key))).then_some(successor)
}
