//! Reprints that outlast their signer's id.
//!
//! A gate refuses a revoked device's code for another till's sale, since a thief can print any order that it can read. But an
//! id is also revoked after a move. So a device remembers the lines that it has reprinted, and its move puts those on the gates'
//! lists. That takes a role which may add a line to any sale there. So it gives a tampered device nothing that a transfer does not.
//!
//! Any other role's rows count only while the device that it became has the same role, and is not revoked. That one could print
//! the line itself.

use seamline_core::{DeviceId, Shape, Topology};
use seamline_device::{Device, Error, Signatory, View};

use crate::{GateList, Line, Name, Pass, Purchase, SaleName};

/// Whether a device did not itself sell a line.
pub(crate) fn is_reprint(sale: &SaleName, line: &Name, signer: DeviceId) -> bool {
    let seller = if line.is_of_basket() { &sale.id } else { line };
    !seller.as_str().ends_with(&signer.tag())
}

/// Remembers those of some signed lines that another device sold.
pub(crate) async fn note_reprints(
    device: &Device,
    sale: &SaleName,
    gate: &GateList,
    lines: &[Line<Purchase>],
) -> Result<(), Error> {
    let signer = device.identity().device;
    let mut has_noted = false;
    for line in lines.iter().filter(|line| line.detail.admits && is_reprint(sale, &line.id, signer)) {
        for day in line.detail.days_at(gate) {
            let list = GateList { site: gate.site, day: day.clone() };
            let Shape { scope, prefix } = list.reprints(sale, &line.id);
            device.plan_parting_row(scope, &prefix, &list.signed_reprints(sale, &line.id).prefix)?;
            has_noted = true;
        }
    }
    if has_noted { device.all_saved().await } else { Ok(()) }
}

/// Whether a list says that a device reprinted a pass's line before it moved.
pub(crate) fn is_from_before_a_move(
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
            .any(|entry| device.successor_in(&entry).is_some_and(is_trusted)))
}
