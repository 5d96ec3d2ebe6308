//! Searching at a host. It keeps the customers of each stretch of orders as text, as a device's `index` does.

use seamline_core::summary::{Parts, Summary};
use seamline_core::{Entry, codec};

use super::index::{Words, fold};
use super::{FOUND_MAX, customer_in};
use crate::books::row;

/// Its detail is the text and how many sales are wanted. Its answer is the keys of rows whose customers match.
pub(crate) const CUSTOMERS: Summary = Summary { name: "customers", condense, answer };

/// Two texts, with a line in each for every row that names a person: the person's fields, and the row's key.
fn condense(orders: &[Entry]) -> Vec<u8> {
    let (mut customers, mut keys) = (String::new(), String::new());
    for entry in orders.iter().filter(|entry| !entry.key.contains('\n')) {
        let start = customers.len();
        fold_customer(entry, &mut customers);
        if customers.len() > start {
            customers.push('\n');
            keys.extend([&entry.key, "\n"]);
        }
    }
    codec::encode(&(customers, keys))
}

/// Nearly every row is a sale's own, whose basket is skipped here. Whoever asks reads each order that is found in full.
fn fold_customer(entry: &Entry, text: &mut String) {
    if let ([version], true) = (&entry.row.versions[..], entry.key.ends_with('/')) {
        type Fields<'a> = (Vec<&'a [u8]>, Vec<(&'a [u8], &'a str)>);
        if let Ok(((_, customer), _)) = codec::decode_front::<Fields<'_>>(&row::padded(&version.value)) {
            customer.iter().for_each(|(_, field)| fold(field, text));
        }
    } else if let Some((_, customer)) = customer_in(entry) {
        customer.values().for_each(|field| fold(field, text));
    }
}

fn answer(detail: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let (text, wanted): (&str, usize) = codec::decode(detail).unwrap_or_default();
    let (words, mut found) = (Words::new(text), Vec::new());
    while found.len() < wanted.clamp(1, FOUND_MAX)
        && let Some(part) = parts.next()
    {
        let (customers, keys): (&[u8], &[u8]) = codec::decode(&part).unwrap_or_default();
        if let Some(words) = words.as_ref().filter(|words| words.are_in_text(customers)) {
            let is_line_end = |byte: &u8| *byte == b'\n';
            let lines = customers.split(is_line_end).zip(keys.split(is_line_end));
            let matches = lines.filter(|(customer, _)| words.are_in_text(customer));
            found.extend(matches.map(|(_, key)| String::from_utf8_lossy(key).into_owned()));
        }
    }
    codec::encode(&found)
}
