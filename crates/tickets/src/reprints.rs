//! Reprints, and the rows by which an earlier release's move made them outlast their signer's id.
//!
//! A gate refuses a revoked device's code for another till's sale, since a thief can print any order that it can read. So a move
//! revokes nothing. But gates' lists may have rows from a release whose moves did, and those still count.
//!
//! One kind took a role which may add a line to any sale there. Any other role's rows are signed by the device that it became,
//! and count only while that one has the same role, and is not revoked. It could print the line itself.

use seamline_core::{DeviceId, Shape, Topology, codec};
use seamline_device::{Device, Entry, Error, Signatory, View};

use crate::{GateList, Name, Pass, SaleName};

/// What a moved device's successor signed a row's key for.
const PURPOSE: &str = "parting";

/// Whether a device did not itself sell a line.
pub(crate) fn is_reprint(sale: &SaleName, line: &Name, signer: DeviceId) -> bool {
    let seller = if line.is_of_basket() { &sale.id } else { line };
    !seller.as_str().ends_with(&signer.tag())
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
            .any(|entry| successor_in(device, topology, &entry).is_some_and(is_trusted)))
}

fn successor_in(device: &Device, topology: &Topology, entry: &Entry) -> Option<Signatory> {
    let (successor, statement) = device.verify_in(topology, PURPOSE, entry.value()?).ok()?;
    (statement == codec::encode(&(entry.scope, &entry.key))).then_some(successor)
}
