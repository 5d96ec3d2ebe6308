//! Names that Unicode can spell in several ways.
//!
//! `ü` is one code point from most keyboards, and `u` with a combining mark from some file systems. Both are one name.
//! Stored names are signed and hashed, so each keeps the spelling that it was created with, and comparisons allow for it.

use std::borrow::Cow;

use deunicode::deunicode_char;
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{UnicodeNormalization, is_nfc, is_nfd};
use unicode_security::skeleton;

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

/// Whether two names differ only in case, spelling, spacing or [keyboard](typed). Capitals hide some differences: `KIR` is both `Kir` and `Kır`, which differ.
pub fn is_same_in_any_case(one: &str, other: &str) -> bool {
    let lower = |word: &str| composed(word).to_lowercase().replace("i\u{307}", "i");
    let is_same_word = |(one, other): (&str, &str)| {
        if [one, other].iter().all(|word| word.contains(char::is_lowercase)) {
            is_same(&lower(one), &lower(other))
        } else {
            caseless(one) == caseless(other)
        }
    };
    let names = [one, other].map(typed);
    let [one, other] = names.each_ref().map(|name| name.split_whitespace());
    one.clone().count() == other.clone().count() && one.zip(other).all(is_same_word)
}

/// What all spellings of a name share, in any case. It goes by way of capitals, so `Weiß` is `WEISS`, and `Yıldız` is `YILDIZ`.
fn caseless(name: &str) -> String {
    let letters = name.nfd().flat_map(char::to_lowercase).flat_map(char::to_uppercase);
    // The dot of a Turkish `İ` belongs to its case.
    String::from_iter(letters.flat_map(char::to_lowercase)).replace("i\u{307}", "i")
}

/// A text without its invisible characters, and with the digits, apostrophes and hyphens of any keyboard in ASCII.
fn typed(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for letter in text.chars() {
        if letter.is_ascii() && letter != '`' {
            plain.push(letter);
            continue;
        }
        let is_modifier = matches!(letter, '\u{2b0}'..='\u{2ff}');
        match &*look_of(letter) {
            "" => {}
            _ if letter.is_numeric() => {
                plain += deunicode_char(letter).unwrap_or(letter.encode_utf8(&mut [0; 4]))
            }
            mark @ ("'" | "-") if is_modifier || !letter.is_alphabetic() => plain += mark,
            _ => plain.push(letter),
        }
    }
    plain
}

/// What a character shares with all that look like it, by Unicode's list of those. It is empty for an invisible one.
fn look_of(letter: char) -> String {
    skeleton(letter.encode_utf8(&mut [0; 4])).collect()
}

/// A text as searches compare it: in any case, with no accents or strokes, and as typed on any keyboard.
///
/// Nothing stores it, so it may change from one release to the next.
pub fn searchable(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    let letters = caseless(&String::from_iter(typed(text).nfkd()));
    for letter in letters.chars().filter(|&it| !is_combining_mark(it)) {
        match letter {
            // It only stretches an Arabic word.
            '\u{640}' => {}
            // Latin letters and punctuation.
            '\u{80}'..='\u{2ff}' | '\u{2010}'..='\u{201f}' => {
                plain += &deunicode_char(letter).unwrap_or_default().to_ascii_lowercase();
            }
            // The alphabets from Greek to Arabic, whose keyboards write one shape with several letters.
            '\u{370}'..='\u{6ff}' => plain += &look_of(letter).to_ascii_lowercase(),
            _ => plain.push(letter),
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_is_folded_in_every_alphabet_and_only_a_search_drops_accents() {
        for (name, capitals) in [
            ("Weiß", "WEISS"),
            ("Weiß", "WEIẞ"),
            ("Yıldız", "YILDIZ"),
            ("ipek", "İPEK"),
            ("Παππάς", "ΠΑΠΠΆΣ"),
        ] {
            assert_eq!(caseless(name), caseless(capitals));
        }
        for (name, typed) in
            [("Søren", "soren"), ("Michał", "MICHAL"), ("O’Neil", "o'neil"), ("Παππάς", "ΠΑΠΠΑΣ")]
        {
            assert_eq!(searchable(name), searchable(typed));
            assert_ne!(caseless(name), caseless(typed));
        }
        assert_ne!(searchable("张"), searchable("章"));
    }

    #[test]
    fn a_name_is_the_same_from_any_keyboard_and_only_a_search_takes_one_letter_for_another() {
        for (name, typed) in [
            ("O’Keefe", "o'keefe"),
            ("O´Keefe", "O`Keefe"),
            ("Ka\u{2bb}eo", "Ka'eo"),
            ("Anne\u{2011}Marie", "Anne-Marie"),
            ("\u{202a}+44\u{a0}7700\u{202c}", "+44 7700"),
            ("حسن\u{200c}زاده", "حسنزاده"),
            ("٠١٢ ۴۵۶ ७८९", "012 456 789"),
        ] {
            assert!(is_same_in_any_case(name, typed), "{name}");
            assert_eq!(searchable(name), searchable(typed));
        }
        for (name, typed) in [("علی کریمی", "علي كريمي"), ("محـمد", "محمد"), ("Сергій", "СЕРГIЙ")]
        {
            assert!(!is_same_in_any_case(name, typed), "{name}");
            assert_eq!(searchable(name), searchable(typed));
        }
        assert!(
            is_same_in_any_case(" Ada  Byron", "Ada Byron") && !is_same_in_any_case("Ada Byron", "AdaByron")
        );
        assert_ne!(searchable("حسن"), searchable("حسين"));
    }
}
