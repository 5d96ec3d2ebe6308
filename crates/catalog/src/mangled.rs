//! Knowing the text that a spreadsheet writes in place of what was typed. A CSV file has nothing else to tell it by.

use std::sync::LazyLock;

use regex::Regex;

/// As English, German, French, Spanish, Italian, Dutch and Portuguese spreadsheets shorten them.
const MONTHS: &str = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mär|mrz|mai|okt|dez|janv|févr|mars|avr|juin|juil|\
                      août|sept|déc|ene|abr|ago|dic|gen|mag|giu|lug|set|ott|mrt|mei|fev|out";

static FAILURE: LazyLock<Regex> = LazyLock::new(|| whole(r"#[\p{Lu}/0¡¿]{3,}[!?]|#N/[AD]|#NV|#{3,}|Err:\d+"));
static ROUNDED: LazyLock<Regex> = LazyLock::new(|| whole(r"\d([.,]\d+)?E\+\d+"));
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    whole(&format!(
        r"(?i)\d\d?[-./] ?({MONTHS})\.?([-./ ]\d{{2,4}})?|({MONTHS})\.?[-/]\d\d|\d\d?[-./]\d\d?[-./](19|20)\d\d|\d\d\.\d\d\.\d\d|\d\d?/\d\d?/\d\d"
    ))
});
static YEAR_FIRST: LazyLock<Regex> = LazyLock::new(|| whole(r"(19|20)\d\d[-./]\d\d?[-./]\d\d?"));
/// Items are often named after a day, or like `set-10`. So this is only the form that Excel makes of `1-20`.
static EXCEL_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let months = "Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec";
    whole(&format!(r"\d\d?-({months})(-\d\d)?|({months})-\d\d"))
});

pub const FAILED_FORMULA: &str = "is a formula that failed";
pub const MADE_A_DATE: &str = "is a date or a time: format the cell as text, and type it again";

/// What has become of a cell under `column`, if anything has.
pub fn cause(column: &str, text: &str) -> Option<&'static str> {
    match column {
        _ if FAILURE.is_match(text) => Some(FAILED_FORMULA),
        _ if ROUNDED.is_match(text) => {
            Some("may have been rounded: format the cell as text, and type it again")
        }
        "item" if EXCEL_DATE.is_match(text) => Some(MADE_A_DATE),
        "seats" if is_date(text) || YEAR_FIRST.is_match(text) => Some(MADE_A_DATE),
        _ => None,
    }
}

/// Whether a spreadsheet writes a date this way, other than as `2027-07-30`.
pub fn is_date(text: &str) -> bool {
    DATE.is_match(text)
}

/// Matches a whole text, and no part of one.
pub fn whole(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the pattern is valid")
}
