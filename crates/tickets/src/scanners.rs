//! What a scanner that types has made of a code.
//!
//! Such a scanner presses the keys of a US keyboard, and the handheld reads them by its own layout, perhaps with Caps Lock on.
//! The scanner may also put something before the code, and control characters after it. All that can be undone, and only the
//! right undoing has a true signature.

use std::collections::{BTreeMap, BTreeSet};

/// Every character of a code but the colon, whose key differs in nearly every layout.
const KEYS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ1234567";

/// What those keys type, with a line for each layout. `scripts/scanner-layouts` makes it.
const XKB_LAYOUTS: &str = include_str!("scanner-layouts.txt");

/// The common layouts, in lower case, whose variants a system may mix. Each has a row for every variant that no character confuses with another.
const LAYOUTS: [&[&str]; 4] = [
    // QWERTY: English, Spanish, Italian, Nordic and most others; Turkish.
    &["abcdefghijklmnopqrstuvwxyz1234567", "abcdefghıjklmnopqrstuvwxyz1234567"],
    // QWERTZ: German, Swiss and Hungarian; Czech.
    &["abcdefghijklmnopqrstuvwxzy1234567", "abcdefghijklmnopqrstuvwxzy+ěščřžý"],
    // AZERTY: French; Belgian; either with Caps Lock.
    &[
        "qbcdefghijkl?noparstuvzxyw&é\"'(-è",
        "qbcdefghijkl?noparstuvzxyw&é\"'(§è",
        "qbcdefghijkl,noparstuvzxyw1234567",
    ],
    // Russian; Ukrainian.
    &["фисвуапршолдьтщзйкыегмцчня1234567", "фисвуапршолдьтщзйкіегмцчня1234567"],
];

/// What may have followed `prefix` in the code that was scanned, by each layout that can have typed the text.
pub(crate) fn readings(typed: &str, prefix: &str) -> impl Iterator<Item = String> {
    let typed = typed.trim_end_matches(|it: char| it.is_control() || it.is_whitespace());
    let (characters, mut seen) = (BTreeSet::from_iter(typed.chars()), BTreeSet::new());
    layouts().filter_map(move |layout| {
        let keys = BTreeMap::from_iter(characters.iter().map(|&it| (it, key(&layout, it).unwrap_or(' '))));
        let pressed: String = typed.chars().map(|character| keys[&character]).collect();
        let (_, from_colon) = pressed.split_once(prefix.trim_end_matches(':'))?;
        let body = from_colon.get(1..).filter(|body| !body.contains(' '))?;
        seen.insert(body.to_owned()).then(|| body.to_owned())
    })
}

/// The plainest first.
fn layouts() -> impl Iterator<Item = Vec<&'static str>> {
    LAYOUTS.into_iter().map(<[_]>::to_vec).chain(XKB_LAYOUTS.lines().map(|row| vec![row]))
}

/// The key that types a character, or failing that the same letter in the other case.
fn key(layout: &[&str], character: char) -> Option<char> {
    let keys = || layout.iter().flat_map(|row| row.chars().zip(KEYS.chars()));
    let in_any_case = || keys().find(|(typed, _)| typed.to_lowercase().eq(character.to_lowercase()));
    keys().find(|(typed, _)| *typed == character).or_else(in_any_case).map(|(_, key)| key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(typed: &str) -> Vec<String> {
        readings(typed, "SL1:").collect()
    }

    #[test]
    fn every_row_has_each_key_and_gives_no_character_two_meanings() {
        for layout in layouts() {
            for row in &layout {
                assert_eq!(row.chars().filter_map(|it| key(&layout, it)).collect::<String>(), KEYS);
            }
        }
    }

    #[test]
    fn the_code_is_among_the_readings_of_what_scanners_type() {
        for typed in [
            "SL1:AMWYZ267\r\n",
            "sl1;amwyz267",
            "]Q1SL1:AMWYZ267",
            "\\000026SL1:AMWYZ267\t",
            "\u{2}SL1:AMWYZ267\u{3}",
            "SL1ÑAMWYZ267",
            "SL1ÖAMWZY267",
            "SL+\"AMWZYěžý",
            "SL&MQ?ZYWé-è",
            "sl1mq,zyw267",
            "SL1MQ?ZYW267",
            "sl&mq,zywé-è",
            "ЫД1ЖФЬЦНЯ267",
            "SL+\"AMWZYľžý",
            "SL+\"AMWYZěžý",
            "ЯВ1МѝПУЩЮ267",
        ] {
            assert!(read(typed).contains(&"AMWYZ267".to_owned()), "{typed}");
        }
    }

    #[test]
    fn a_plain_code_is_read_as_itself_first_and_other_text_not_at_all() {
        let all = read("SL1:AYZ");
        assert_eq!(all[..3], ["AYZ", "AZY", "QYW"]);
        assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
        for typed in ["", "SL1", "hello", "SL1:AB CD", "SL1:AB9"] {
            assert_eq!(read(typed), [""; 0], "{typed}");
        }
    }
}
