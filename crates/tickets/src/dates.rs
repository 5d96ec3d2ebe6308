//! Dating notes, holders and [lasting erasures](seamline_core::lasting_erasure), so that no wrong clock puts a row before an
//! erasure that its device has seen.
//!
//! An eraser leaves a blank note with the erasure's date. Readers leave it out, and earlier releases take it for a note
//! which was erased. A device that has been shown it dates no row of that sale earlier.

use seamline_core::erasure::{BLANK, written_at_ms};
use seamline_core::lasting_erasure::{MARKER_ID, is_marker};
use seamline_core::{DeviceId, codec};
use seamline_device::{Device, Entry, Error, Transaction, View};

use crate::SaleName;
use crate::books::write::write_note;
use crate::till::memo_name;

/// Before the key of a marker that the device has fetched, this names the memo of its date.
pub(crate) const ERASED_MEMO_PREFIX: &str = "till/erased/";

/// The date for a note or a holder. `rows` are those of the sale that are at hand.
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
    // An erasure's record has room for no later date, and only a tampered device writes one.
    Some(written_at_ms("note", value)).filter(|date_ms| *date_ms < 1 << 60)
}

fn last_erased_ms(view: &View<'_>, sale: &SaleName, rows: &[Entry]) -> Result<u64, Error> {
    let memos = view.memos(&format!("{ERASED_MEMO_PREFIX}{}", memo_name(sale)), usize::MAX)?;
    let kept = memos.iter().filter_map(|(_, date_ms)| codec::decode(date_ms).ok());
    Ok(rows.iter().filter_map(date_of_marker).chain(kept).max().unwrap_or(0))
}
