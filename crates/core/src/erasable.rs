//! Which bytes of a value an [erasure](crate::erasure) can blank.
//!
//! An app's own rows can lose any. But a device that may erase customers must not be able to change what a sale sold or
//! took. So in the ticket books, hosts blank only whole texts of a buyer, a holder or a note, whatever an erasure names. They
//! find those by the start of the row, whose layout has been permanent since format 33. No length is ever blanked, so what
//! can be erased does not depend on what has been, and erasures commute.

use crate::rights::{Spend, Want};
use crate::{Scope, Units, codec};

/// A row of the books leaves out the zeros at its end.
const PADDING: [u8; 64] = [0; 64];

type Person<'a> = Vec<[&'a [u8]; 2]>;
type Basket<'a> = Vec<&'a [u8]>;
/// Its price, spends, whether it admits, the line that it replaces, its days, and its item if that has no stock limit.
type Purchase<'a> = (i64, Vec<Spend>, bool, Option<&'a str>, Vec<&'a str>, Option<(Scope, &'a str, u64)>);
type AddedLine<'a> = (Units, Purchase<'a>, Option<&'a str>);

/// The offsets that an erasure blanks in a key's value, if it names these.
pub fn erasable(key: &str, value: &[u8], named: &Units) -> Units {
    let allowed = match key.splitn(6, '/').collect::<Vec<_>>()[..] {
        // Every key of the books has a stamp.
        _ if !key.contains('~') => named.clone(),
        // The first byte says that the sale is pending. Such a row is no sale yet, and its till keeps all that it says.
        ["order", _, _, _, "pending"] if value.first() == Some(&0) => named - &Units::from(0..1),
        ["order", _, _, _, slot, ..] => named_texts(slot, value, named).unwrap_or_default(),
        ["order" | "stock" | "ledger" | "gate", ..] => Units::default(),
        _ => named.clone(),
    };
    &allowed & &Units::from(0..value.len() as u64)
}

/// The offsets of the intent in the row of a sale that is pending. It has the buyer, and comes after the state and the needs.
pub fn pending_intent(key: &str, value: &[u8]) -> Option<Units> {
    let row = value.strip_prefix(&[0]).filter(|_| is_pending_key(key))?;
    let (_, intent): (Vec<(Scope, &str, Want)>, &[u8]) = codec::decode(row).ok()?;
    Some(((value.len() - intent.len()) as u64..value.len() as u64).into())
}

/// Whether a key is that of the row which says how a pending sale stands.
pub fn is_pending_key(key: &str) -> bool {
    key.starts_with("order/") && key.ends_with("/pending")
}

/// A text is named by its first byte.
fn named_texts(slot: &str, value: &[u8], named: &Units) -> Option<Units> {
    let row = [value, &PADDING].concat();
    let (texts, _) = texts_in(slot, &row)?;
    let place = |text: &[u8]| {
        let start = (text.as_ptr().addr() - row.as_ptr().addr()) as u64;
        start..start + text.len() as u64
    };
    let places = texts.into_iter().filter(|text| !text.is_empty()).map(place);
    Some(places.filter(|place| named.contains(place.start)).collect())
}

/// The clock of the device that wrote a note or a transfer. It is 0 in a row from before format 35.
pub fn written_at_ms(slot: &str, value: &[u8]) -> u64 {
    let row = [value, &PADDING].concat();
    let clock = texts_in(slot, &row).and_then(|(_, rest)| codec::decode_front(rest).ok());
    clock.map_or(0, |(clock_ms, _)| clock_ms)
}

/// The texts of a padded row's person or note, and what follows them.
fn texts_in<'a>(slot: &str, row: &'a [u8]) -> Option<(Vec<&'a [u8]>, &'a [u8])> {
    match slot {
        "" => {
            codec::decode_front::<(Basket, Person)>(row).ok().map(|((_, buyer), rest)| (buyer.concat(), rest))
        }
        "add" => codec::decode_front::<(AddedLine, Person)>(row)
            .ok()
            .map(|((_, holder), rest)| (holder.concat(), rest)),
        "note" => codec::decode_front::<&[u8]>(row).ok().map(|(text, rest)| (vec![text], rest)),
        _ => None,
    }
}
