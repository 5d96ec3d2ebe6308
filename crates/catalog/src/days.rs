//! Reading the days on which an item admits.
//!
//! A day's name is any word that the gates use too, so a range or a phrase would pass for days that never come.

use std::sync::LazyLock;

use regex::Regex;
use seamline_tickets::Name;

use crate::mangled::{is_date, whole};

const ISO_DATE: &str = r"\d{4}-\d\d-\d\d";

/// As in `fri-sun`, `1-3`, `day1-3`, `day-1-day-3`, `fri..sun` and `fri - sun`.
static RANGE: LazyLock<Regex> = LazyLock::new(|| {
    whole(&format!(
        r"(?i)[a-z.]+(-[a-z.]+)+|[a-z]*\d+[a-z]*-[a-z]*\d+[a-z]*|[a-z]+-\d+-([a-z]+-)?\d+|{ISO_DATE}-[-\d]+|.*\.\..*|-.*|.*-"
    ))
});
static PHRASE: LazyLock<Regex> = LazyLock::new(|| {
    whole(
        "(?i)to|till|until|through|thru|and|or|not|except|only|all|any|both|each|every|daily|days?|none|bis|und|au|et",
    )
});
/// `30.07`, a spreadsheet's count of days since 1900, or a year that a space has parted from its day.
static PART_OF_DATE: LazyLock<Regex> =
    LazyLock::new(|| whole(r"\d+\.[-.\d]*|\d{4,5}|\d{4}-(\d-\d\d?|\d\d-\d)|\d+(st|nd|rd|th)"));

pub fn read(cell: &str) -> Result<Vec<Name>, String> {
    let is_gap = |c: char| c.is_whitespace() || matches!(c, ',' | ';' | '|');
    let words = Vec::from_iter(cell.split(is_gap).filter(|word| !word.is_empty()));
    let is_number = |word: &str| word.bytes().all(|byte| byte.is_ascii_digit());
    let are_numbers = words.iter().all(|word| is_number(word));
    let read_day = |&word: &&str| {
        let day = word.trim_matches(['\'', '"', '‘', '’', '“', '”']);
        let advice = if day != word {
            None
        } else if is_date(word) || PART_OF_DATE.is_match(word) || (is_number(word) && !are_numbers) {
            Some("a date: write that as in 2027-07-30")
        } else if RANGE.is_match(word) || PHRASE.is_match(word) {
            Some("several days: name each, as in fri sat sun")
        } else if word.contains(char::is_uppercase) {
            // A spreadsheet adds capitals by itself, and a gate's day must be the same in every letter.
            Some("a day that gates call by small letters: write it so")
        } else {
            None
        };
        match advice {
            Some(advice) => Err(format!(
                "the days {cell:?} may mean {advice}. If gates do call a day {word}, write it in quotes, as '{word}'"
            )),
            None => day.parse().map_err(|error| format!("under days, {error}")),
        }
    };
    words.iter().map(read_day).collect()
}
