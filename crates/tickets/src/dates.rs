//! Dating notes, holders and [lasting erasures](seamline_core::lasting_erasure), so that no wrong clock puts a row before an
//! erasure that its device has heard of.
//!
//! A till that may write orders watches the datelines of erasures, and so has each date once it has synced. An eraser also
//! leaves a blank note with the date, for an order that is fetched before that, and for tills that watch no datelines. Readers
//! leave that marker out. A device that has either dates no row of that sale earlier.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::erasure::{BLANK, Erasure, written_at_ms};
use seamline_core::lasting_erasure::{LastingErasure, MARKER_ID, datelines_prefix, is_marker};
use seamline_core::{Area, DeviceId, Shape, codec};
use seamline_device::{Device, Entry, Error, LiveQuery, Transaction, View};
use tokio::sync::Mutex;

use crate::books::write::write_note;
use crate::books::{Book, Slot};
use crate::till::memo_name;
use crate::{SaleName, before_acting};

/// Before the key of a marker that the device has fetched, this names the memo of its date.
pub(crate) const ERASED_MEMO_PREFIX: &str = "till/erased/";

/// An erasure's record has room for no later date, and only a tampered device writes one.
const DATE_MAX_MS: u64 = 1 << 60;

/// The dates in a till's datelines. Their keys are in no order of sales, so its first note or transfer reads them all.
#[derive(Debug, Clone, Default)]
pub(crate) struct Datelines(Arc<Mutex<Followed>>);

#[derive(Debug, Default)]
struct Followed {
    query: Option<LiveQuery>,
    latest_ms: BTreeMap<String, u64>,
}

impl Datelines {
    /// The date of a sale's latest erasure that the device shows, or 0.
    pub async fn date_of(&self, device: &Device, sale: &SaleName) -> Result<u64, Error> {
        let Followed { query, latest_ms } = &mut *before_acting(self.0.lock()).await;
        let query = match query {
            Some(query) => query,
            None => query.insert(device.live([Shape::new(device.root(), datelines_prefix())])?),
        };
        let changes = match before_acting(query.next_if_changed()).await {
            Err(Error::NotHeld { .. }) => None,
            changes => changes?,
        };
        let datelines =
            changes.into_iter().flat_map(|it| it.entries).filter_map(|it| Erasure::of_record(&it.row));
        for Erasure { key, version, .. } in datelines.filter(|it| it.version.sequence < DATE_MAX_MS) {
            let date_ms = latest_ms.entry(key).or_default();
            *date_ms = version.sequence.max(*date_ms);
        }
        let (scope, key) = Book::Orders.place(sale, &Slot::Sale);
        Ok(latest_ms.get(&LastingErasure::dateline_key(scope, &key)).copied().unwrap_or(0))
    }
}

/// Watches the datelines of erasures for good, if the role may write in an order book.
pub(crate) fn keep_datelines(device: &Device) -> Result<(), Error> {
    let topology = device.topology()?;
    let permissions = topology.permit(device.identity()).permissions;
    let may_have_orders =
        |area: &Area| area.prefix().starts_with("order/") || "order/".starts_with(area.prefix());
    if permissions.create.iter().chain(&permissions.write).any(may_have_orders) {
        device.keep(topology.root, &datelines_prefix())?;
    }
    Ok(())
}

/// The date for a note or a holder, unless [a dateline](Datelines::date_of) is later. `rows` are those of the sale that are at hand.
pub(crate) fn date_of_row(
    transaction: &Transaction<'_>,
    sale: &SaleName,
    rows: &[Entry],
) -> Result<u64, Error> {
    Ok(transaction.clock_ms().max(last_erased_ms(transaction, sale, rows)?))
}

/// The date for an erasure. It binds what was dated by an earlier one.
pub(crate) fn date_of_erasure(
    transaction: &Transaction<'_>,
    sale: &SaleName,
    rows: &[Entry],
) -> Result<u64, Error> {
    Ok(transaction.clock_ms().max(last_erased_ms(transaction, sale, rows)? + 1))
}

/// Tells those who read an order of its erasure's date.
pub(crate) fn leave_marker(
    transaction: &mut Transaction<'_>,
    author: DeviceId,
    sale: &SaleName,
    date_ms: u64,
) -> Result<(), Error> {
    let id = MARKER_ID.parse().expect("it is a name");
    write_note(transaction, author, sale, &id, &char::from(BLANK).to_string(), date_ms)
}

/// Keeps the dates of the markers among some rows, since a note needs no order at hand.
pub(crate) fn note_markers(device: &Device, entries: &[Entry]) {
    for (entry, date_ms) in entries.iter().filter_map(|entry| Some((entry, date_of_marker(entry)?))) {
        let memo = format!("{ERASED_MEMO_PREFIX}{}", entry.key);
        if device.peek(|view| view.has_memo(&memo)) == Ok(false) {
            // Reads go on if the disk fails. No note is saved then either.
            device.save_memo_with(&memo, &date_ms).ok();
        }
    }
}

fn date_of_marker(entry: &Entry) -> Option<u64> {
    let value = entry.row.value().filter(|value| is_marker(&entry.key, value))?;
    Some(written_at_ms("note", value))
}

fn last_erased_ms(view: &View<'_>, sale: &SaleName, rows: &[Entry]) -> Result<u64, Error> {
    let memos = view.memos(&format!("{ERASED_MEMO_PREFIX}{}", memo_name(sale)), usize::MAX)?;
    let kept = memos.iter().filter_map(|(_, date_ms)| codec::decode(date_ms).ok());
    let dates = rows.iter().filter_map(date_of_marker).chain(kept);
    Ok(dates.filter(|&date_ms| date_ms < DATE_MAX_MS).max().unwrap_or(0))
}
