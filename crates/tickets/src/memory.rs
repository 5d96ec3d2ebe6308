//! What gates and desks still know once a restore has taken it out of the books.
//!
//! [Remembered](View::remembered) rows count as hints do: they end a place or bring its holder inside, and make nothing valid.

use std::collections::BTreeMap;

use seamline_core::{Scope, Shape};
use seamline_device::{Device, Entry, Error, View};

use crate::books::{Slot, parse};
use crate::{Books, Landmark, Name};

/// One sale's rows in one book, with the remembered endings that they lack.
pub(crate) fn with_endings(view: &View<'_>, shape: &Shape, entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
    let endings = view.remembered(shape.scope, &shape.prefix)?.into_iter().filter(is_ending);
    let rows = BTreeMap::from_iter(endings.chain(entries).map(|entry| (entry.key.clone(), entry)));
    Ok(rows.into_values().collect())
}

/// Remembers the order book's endings among some fetched rows. Returns whether any was news.
pub(crate) fn note_endings(device: &Device, entries: &[Entry]) -> bool {
    let endings = Vec::from_iter(entries.iter().filter(|entry| is_ending_of_order(entry.scope, &entry.key)));
    // Reads go on if the disk fails. No refund is saved then either.
    !endings.is_empty() && device.remember(&endings).unwrap_or(false)
}

/// Whether a key is that of an ending in the order book. Every row of a cut comes here, and few are worth parsing.
pub(crate) fn is_ending_of_order(scope: Scope, key: &str) -> bool {
    key.starts_with(Landmark::Ending.book_prefix())
        && key.contains(Landmark::Ending.key_part())
        && matches!(parse(scope, key), Some((_, Slot::Ended { .. })))
}

/// Drops what is remembered of one day's books, at every site.
pub(crate) fn forget_day(device: &Device, day: &Name) -> Result<(), Error> {
    for &site in device.peek_topology()?.scopes.keys() {
        for Shape { scope, prefix } in (Books { site, day: Some(day.clone()) }).all() {
            device.forget_remembered(scope, &prefix)?;
        }
    }
    Ok(())
}

fn is_ending(entry: &Entry) -> bool {
    matches!(parse(entry.scope, &entry.key), Some((_, Slot::Ended { .. })))
}
