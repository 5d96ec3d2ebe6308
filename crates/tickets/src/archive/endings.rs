//! What stays of an archived sale's refunds, upgrades and transfers: a copy of each `end/` row, outside the books.
//!
//! A till that is offline may end the same line again. The alarm for that needs both endings. They name nobody.
//!
//! Any row under a sale's prefix there shows that the sale was archived, and not lost. So once a sale has been ended late, a
//! repeat of its archive leaves a *witness* in place of its own row, with the copies that an earlier release did not make.

use std::collections::BTreeSet;

use seamline_core::limits::{GROUP_BYTES_MAX, GROUP_EDITS_MAX, KEY_BYTES_MAX};
use seamline_device::{Entry, Error, Transaction};

use crate::books::{Book, Slot};
use crate::{Landmark, SaleName};

/// A copy's key is this, and then the ending's key in the order book.
pub const ENDINGS_PREFIX: &str = "~archived/";
/// The most that an edit takes besides its value.
const EDIT_BYTES: usize = KEY_BYTES_MAX + 64;

/// Whether a row is one of which a copy stays.
pub fn is_ending(Entry { scope, key, .. }: &Entry) -> bool {
    key.starts_with(Landmark::Ending.book_prefix())
        && ENDINGS_PREFIX.len() + key.len() <= KEY_BYTES_MAX
        && Landmark::Ending.at(*scope, key).is_some()
}

/// Writes the witnesses of as many archived sales as one group holds, and takes those out of the set.
pub fn keep_witnesses(
    transaction: &mut Transaction<'_>,
    sales: &mut BTreeSet<SaleName>,
) -> Result<(), Error> {
    for sale in
        std::iter::from_fn(|| sales.pop_first()).take(GROUP_EDITS_MAX.min(GROUP_BYTES_MAX / EDIT_BYTES))
    {
        let (scope, key) = Book::Orders.place(&sale, &Slot::Sale);
        transaction.put_greatest(scope, &format!("{ENDINGS_PREFIX}{key}"), vec![1])?;
    }
    Ok(())
}

/// Copies as many endings as one group holds, and takes those off the list.
pub fn keep_endings(transaction: &mut Transaction<'_>, endings: &mut Vec<Entry>) -> Result<(), Error> {
    let mut bytes = 0;
    let mut fits = |entry: &mut Entry| {
        bytes += EDIT_BYTES + entry.value().unwrap_or_default().len();
        bytes <= GROUP_BYTES_MAX
    };
    for entry in std::iter::from_fn(|| endings.pop_if(&mut fits)).take(GROUP_EDITS_MAX) {
        let value = entry.value().unwrap_or_default().to_vec();
        transaction.put_greatest(entry.scope, &format!("{ENDINGS_PREFIX}{}", entry.key), value)?;
    }
    Ok(())
}
