//! Names that Unicode can spell in several ways.
//!
//! `ü` is one code point from most keyboards, and `u` with a combining mark from some file systems. Both are one name.
//! Stored names are signed and hashed, so each keeps the spelling that it was created with, and comparisons allow for it.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, is_nfc, is_nfd};

/// The composed form (NFC), which all spellings of a name share.
pub fn composed(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc(name) { name.into() } else { name.nfc().collect::<String>().into() }
}

/// The spelling to store a new item under, which [`others`] finds from any other. That is the name itself, unless the
/// name mixes the two forms.
pub fn findable(name: &str) -> Cow<'_, str> {
    if is_nfd(name) { name.into() } else { composed(name) }
}

/// Whether these are spellings of one name.
pub fn is_same(one: &str, other: &str) -> bool {
    one == other || !(one.is_ascii() && other.is_ascii()) && one.nfc().eq(other.nfc())
}

/// The composed and the decomposed form of a name, less any that is the name itself.
pub fn others(name: &str) -> Vec<String> {
    if name.is_ascii() {
        return Vec::new();
    }
    let mut forms: Vec<String> = vec![name.nfc().collect(), name.nfd().collect()];
    forms.dedup();
    forms.retain(|form| form != name);
    forms
}
