//! Crossed transfers, by one sale's endings alone.
//!
//! No row says that an heir has lost, so whoever lists endings must work the [two rules](super::transfers) out. Servers once did
//! that for devices of format 33, and sent them transfers that also ended what their heirs had lost. A device may still store those.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Scope, Units, Usage};
use seamline_device::{Device, Entry};

use super::line::EndRowWithHeir;
use super::pages::Page;
use super::transfers::Descent;
use super::{Ending, Landmark, Line, Slot, parse, row};
use crate::Name;

/// Bounds one sale's heirs times the runs of places in its endings, and so the work for a forged sale.
const WORK_MAX: usize = 1 << 21;

/// If this row of any book is an ending: the prefix of all its sale's endings there.
pub(super) fn endings_around(scope: Scope, key: &str) -> Option<&str> {
    let prefix = &key[..=key.rmatch_indices('/').nth(1)?.0];
    let is_ending = prefix.ends_with(Landmark::Ending.key_part())
        && matches!(parse(scope, key), Some((_, Slot::Ended { .. })));
    is_ending.then_some(prefix)
}

/// Has a device that was once of format 33 put back the rows as their tills wrote them, so that it equals other replicas.
pub(crate) fn mend_restated(device: &Device) {
    if let Err(error) = device.mend_rows_of_format_33(as_written) {
        tracing::warn!(%error, "could not mend the rows that an earlier release was sent");
    }
}

/// None unless a value was changed by a server. No till has a transfer end its own heir.
fn as_written(scope: Scope, key: &str, value: &[u8]) -> Option<Vec<u8>> {
    endings_around(scope, key)?;
    let mut transfer = EndRowWithHeir::read(value);
    transfer.row.others.remove(transfer.heir.as_ref()?)?;
    Some(row::encode(&(transfer, super::line::EndNote::read(value).clock_ms)))
}

/// By heir, the places that the rules end and none of one sale's endings does.
pub(super) fn lost_places(endings: &[Entry]) -> BTreeMap<Name, Ending> {
    let rows =
        Vec::from_iter(endings.iter().filter_map(|entry| Some(EndRowWithHeir::read(entry.row.value()?))));
    let taken = rows.iter().filter_map(|it| Some((it.heir.as_ref()?, &it.row.ending)));
    losses(endings, &taken.collect()).unwrap_or_default()
}

/// `taken` has what each heir took of its parent.
fn losses(endings: &[Entry], taken: &BTreeMap<&Name, &Ending>) -> Option<BTreeMap<Name, Ending>> {
    if taken.is_empty() {
        return None;
    }
    let page = Page::collect(endings).into_values().next()?;
    let (transfers, written) = (page.transfers()?, page.endings());
    let runs = |ending: &Ending| ending.part().map_or(1, |part| part.ranges().len());
    let freed_runs = transfers.freed.values().map(|endings| runs(&endings.joined()));
    if taken.values().map(|ending| runs(ending)).chain(freed_runs).sum::<usize>() * taken.len() > WORK_MAX {
        return None;
    }
    // Endings do not say which places a sold line has, so it is given every place.
    let places = |id| taken.get(id).and_then(|it| it.part().cloned()).unwrap_or_else(Usage::all_units);
    let family = transfers.parents.iter().flat_map(|(heir, parent)| [heir, parent]);
    let family = BTreeSet::from_iter(family);
    let mut lines = Vec::from_iter(family.into_iter().map(|id| Line::new(id.clone(), places(id), ())));
    for Descent { heir, parent, .. } in transfers.descents(&lines) {
        lines[heir].places = &lines[heir].places & &lines[parent].places;
    }
    for line in &mut lines {
        written.get(&line.id).into_iter().for_each(|endings| line.end(&endings.joined()));
    }
    let before: Vec<Units> = lines.iter().map(|line| line.ended_places.clone()).collect();
    transfers.settle(&mut lines);
    let lost = lines.iter().zip(before).map(|(line, before)| (line, &line.ended_places - &before));
    let lost = lost.filter(|(_, lost)| !lost.is_empty());
    Some(lost.map(|(line, lost)| (line.id.clone(), Ending::of(line, &lost))).collect())
}
