//! What a scanner that types has made of a code.
//!
//! Such a scanner presses the keys of a US keyboard, and the handheld reads them by its own layout, perhaps with Caps Lock on.
//! The scanner may also put something before the code, and control characters after it. All that can be undone, and only the
//! right undoing has a true signature.

use std::collections::BTreeSet;

/// Every character of a code but the colon, whose key differs in nearly every layout.
const KEYS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ1234567";

/// What those keys type, in lower case. Each layout has a row for every variant that no character confuses with another.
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
    let typed = typed.trim_end_matches(|it: char| it.is_control() || it.is_whitespace()).to_lowercase();
    let mut seen = BTreeSet::new();
    LAYOUTS.into_iter().filter_map(move |layout| {
        let pressed: String = typed.chars().map(|character| key(layout, character).unwrap_or(' ')).collect();
        let (_, from_colon) = pressed.split_once(prefix.trim_end_matches(':'))?;
        let body = from_colon.get(1..).filter(|body| !body.contains(' '))?;
        seen.insert(body.to_owned()).then(|| body.to_owned())
    })
}

fn key(layout: &[&str], character: char) -> Option<char> {
    let mut keys = layout.iter().flat_map(|row| row.chars().zip(KEYS.chars()));
    keys.find_map(|(typed, key)| (typed == character).then_some(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(typed: &str) -> Vec<String> {
        readings(typed, "SL1:").collect()
    }

    #[test]
    fn every_row_has_each_key_and_gives_no_character_two_meanings() {
        for layout in LAYOUTS {
            for row in layout {
                assert_eq!(row.chars().filter_map(|it| key(layout, it)).collect::<String>(), KEYS);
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
            "ЫД1ЖФЬЦНЯ267",
        ] {
            assert!(read(typed).contains(&"AMWYZ267".to_owned()), "{typed}");
        }
    }

    #[test]
    fn a_plain_code_is_read_as_itself_first_and_other_text_not_at_all() {
        assert_eq!(read("SL1:AYZ"), ["AYZ", "AZY", "QYW"]);
        for typed in ["", "SL1", "hello", "SL1:AB CD", "SL1:AB9"] {
            assert_eq!(read(typed), [""; 0], "{typed}");
        }
    }
}
