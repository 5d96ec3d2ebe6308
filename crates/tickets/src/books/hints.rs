//! What a gate makes of its neighbours' hints about one sale.
//!
//! A hint counts as the row that it is a copy of, until that row comes. But a stolen device can send a hint and never upload
//! its row, and the audit would then have nothing to find. So only scans, endings and upgrades count, and the gate lets none
//! of those make a place valid that the list and the till's signature do not. A scan that a hint has decided names
//! that hint's author in its own row.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{empty, successors};

use seamline_core::{DeviceId, Dot, Row, Scope, Version, WriterId};
use seamline_device::{Device, Entry, Heard, Transaction};

use super::line::EndRowWithHeir;
use super::pages::Page;
use super::{Admission, Book, Ending, GateList, Landmark, Order, ScanRow, Slot, Verdict, parse, row};
use crate::{Name, SaleName};

/// How many devices one scan names.
pub(super) const HINTERS_MAX: usize = 64;

/// Has a device take part in the hints about its site's gate lists.
pub(crate) fn join_channel(device: &Device) {
    if let Err(error) = device.join_channel_with_past(Landmark::Scan.book_prefix(), topic_of) {
        tracing::warn!(%error, "gates will hear nothing of this device but through a server");
    }
}

/// Tells the site's devices of all that a transaction has written of a sale in some lists. A list has no customer's details.
///
/// Only tills heed what is of another site's list. A sale admits to one site, so no gate here has it.
pub(crate) fn tell_gates(
    device: &Device,
    transaction: &mut Transaction<'_>,
    sale: &SaleName,
    lists: &[GateList],
) {
    for list in lists {
        device.hint_from(transaction, list.site, &Book::Gate(list).shape(sale).prefix);
    }
}

/// The topic of a row of a gate list that its device tells the gates of.
fn topic_of(site: Scope, key: &str, value: &[u8]) -> Option<String> {
    let (_, slot) = parse(site, key).filter(|_| counts(site, key))?;
    let lets_through = |scan: ScanRow| matches!(scan.verdict, Verdict::Admitted | Verdict::Left);
    let is_news = !matches!(slot, Slot::Scan(_)) || row::decode(value).is_ok_and(lets_through);
    key.strip_suffix(&slot.to_string()).filter(|_| is_news).map(str::to_owned)
}

fn counts(site: Scope, key: &str) -> bool {
    matches!(parse(site, key), Some((_, Slot::Scan(_) | Slot::Ended { .. } | Slot::Added(_))))
}

/// A sale's rows in one list, with those that are only [remembered](crate::memory) or known by hints.
pub(crate) fn with_hints(
    list: &GateList,
    entries: &[Entry],
    remembered: &[Entry],
    hints: &[Heard],
) -> Vec<Entry> {
    // A lost transfer may have been made again, and must not win over the one that the list has.
    let is_added = |entry: &Entry| matches!(parse(list.site, &entry.key), Some((_, Slot::Added(_))));
    let has_added = entries.iter().any(is_added);
    let known = remembered
        .iter()
        .filter(|entry| counts(list.site, &entry.key) && !(has_added && is_added(entry)))
        .chain(entries);
    let mut rows = BTreeMap::from_iter(known.map(|entry| (entry.key.clone(), entry.row.clone())));
    for (key, value) in hints.iter().flat_map(|heard| heard.hint.entries()) {
        if counts(list.site, &key) {
            // Only a sale's own row is ever judged by its writer.
            let version =
                Version { dot: Dot { writer: WriterId([0; 10]), sequence: 0 }, value: value.clone() };
            rows.entry(key).or_insert(Row { versions: vec![version], ..Row::default() });
        }
    }
    rows.into_iter().map(|(key, row)| Entry { scope: list.site, key, row }).collect()
}

/// Ends the places of an order that some hinted `end/` rows end. Those may be of lines that the order has yet to get.
///
/// A refund or an upgrade can ignore a transfer, since it ends a place in the [whole family](super::transfers).
pub(crate) fn end_as_hinted(order: &mut Order, hinted: &[Entry], do_transfers_count: bool) {
    let (mut endings, mut parents) = (Vec::new(), BTreeMap::new());
    for entry in hinted {
        let heir = entry.row.value().and_then(|value| EndRowWithHeir::read(value).heir);
        for ending in Ending::all_in(entry) {
            parents.extend(heir.clone().map(|heir| (heir, ending.clone())));
            endings.push((ending, heir.is_some()));
        }
    }
    for (ending, is_transfer) in endings.iter().filter(|(_, is_transfer)| do_transfers_count || !is_transfer)
    {
        // An heir that the order lacks stands for the places that it took from its parent. Only a forger makes a cycle.
        let mut part = None;
        let mut ancestry = successors(Some(ending), |(id, _)| parents.get(id)).take(parents.len() + 1);
        let known = ancestry.find_map(|(id, ending)| {
            part = part.or(ending.part());
            order.lines.iter().find(|line| line.id == *id)
        });
        let Some(line) = known else { continue };
        let places = part.unwrap_or(&line.places).clone();
        let origins = order.origins();
        let origin = &origins.get(&line.id).unwrap_or(&line).id;
        let are_ended = Vec::from_iter(order.lines.iter().map(|other| {
            other.id == line.id || (!is_transfer && origins.get(&other.id).unwrap_or(&other).id == *origin)
        }));
        for (line, _) in order.lines.iter_mut().zip(are_ended).filter(|(_, is_ended)| *is_ended) {
            line.end_places(&(&line.places & &places));
        }
    }
}

/// Whether neighbours have told of a valid line that refunding all of an order would miss. No hint has its price or its units.
pub(crate) fn lacks_a_hinted_upgrade(device: &Device, order: &Order) -> bool {
    let is_known = |id: &Name| order.lines.iter().any(|line| line.id == *id);
    order.gate_lists().iter().any(|list| {
        let hinted = with_hints(list, &[], &[], &device.hints(&Book::Gate(list).shape(&order.sale).prefix));
        Page::collect(&hinted).values().any(|page| {
            let parents = page.transfers().unwrap_or_default().parents;
            // A refund ends a place in all the heirs of its line. Only a forger makes a cycle.
            let is_reached =
                |id| successors(Some(id), |id| parents.get(*id)).take(parents.len() + 1).any(is_known);
            page.lines::<Admission>(empty()).iter().any(|line| !line.ended && !is_reached(&line.id))
        })
    })
}

/// The authors of the hints whose rows are not among these.
pub(crate) fn hinters(entries: &[Entry], hints: &[Heard]) -> Vec<DeviceId> {
    let keys = BTreeSet::from_iter(entries.iter().map(|entry| &entry.key));
    let news = hints.iter().filter(|heard| heard.hint.entries().any(|(key, _)| !keys.contains(&key)));
    BTreeSet::from_iter(news.map(|heard| heard.author.device)).into_iter().take(HINTERS_MAX).collect()
}
