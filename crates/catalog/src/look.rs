//! How a workbook's cell shows its number, as far as that can change what the number means to a reader.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex::{Captures, Regex};

/// The parts of a format that are shown as they are, or not at all.
static LITERAL: LazyLock<Regex> = LazyLock::new(|| pattern(r#""[^"]*"|\[[^\]]*\]|[\\_*]."#));
static CONDITION: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\[([<>=]+)([^\]]*)\]"));
/// A number in a cell's text, without and with spaces between its thousands.
static NUMBERS: LazyLock<[Regex; 2]> =
    LazyLock::new(|| [r"[.,٫]?[0-9]([.,٫٬'’]?[0-9])*", r"[0-9]([.,٫٬'’\s]?[0-9])*"].map(pattern));
static FRACTION: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"([0-9](?:[.,٬'’\s]?[0-9])*) +([0-9]+)/([0-9]+)"));
/// In a format: a fixed denominator, or room for the digits of any.
static DENOMINATOR: LazyLock<Regex> = LazyLock::new(|| pattern("[0#?] */ *(?:([1-9][0-9]*)|([0#?]+))"));
const DENOMINATOR_DIGITS_MAX: usize = 4;

#[derive(Debug, Clone, PartialEq)]
pub struct Look {
    /// Whether it shows a whole number as just its digits.
    pub is_plain: bool,
    /// Those of its format that may show a positive number. With none, it shows any number in full.
    sections: Vec<Section>,
}

#[derive(Debug, Clone, PartialEq)]
struct Section {
    /// Such as `<=` and 1000.
    condition: Option<(String, f64)>,
    precision: Precision,
}

#[derive(Debug, Clone, PartialEq)]
enum Precision {
    Full,
    Decimals(usize),
    /// It shows a fraction with one of these.
    Denominators(RangeInclusive<u32>),
    /// It shows another number, such as a percentage.
    Untrue,
}

impl Look {
    pub const GENERAL: Self = Self { is_plain: true, sections: Vec::new() };

    /// That of a format's code, such as `#,##0.00`.
    pub fn of_format(format: &str) -> Self {
        if ["", "general", "@"].iter().any(|plain| plain.eq_ignore_ascii_case(format)) {
            return Self::GENERAL;
        }
        let only_conditions =
            |it: &Captures| if CONDITION.is_match(&it[0]) { it[0].to_owned() } else { String::new() };
        let bare = LITERAL.replace_all(format, only_conditions);
        // With conditions, any section for numbers may be that of a positive one.
        let count = if bare.contains('[') { 3 } else { 1 };
        Self { is_plain: format == "0", sections: bare.split(';').take(count).map(Section::of).collect() }
    }

    /// That of a format which an xls file has only by its number.
    pub fn of_built_in(number: u16) -> Self {
        Self::of_format(match number {
            0 | 49 => "General",
            1 => "0",
            3 | 5 | 6 | 37 | 38 | 41 | 42 => "#,##0",
            2 | 4 | 7 | 8 | 39 | 40 | 43 | 44 => "#,##0.00",
            9 | 10 => "0%",
            12 => "# ?/?",
            13 => "# ??/??",
            _ => "m/d/yy",
        })
    }

    /// That of a cell of an ods file, which has the text that it shows.
    pub fn of_text(stored: &str, shown: &str) -> Self {
        let meant = stored.parse().ok().map(f64::abs).and_then(digits_of);
        let is_meant = |whole: &str, decimals: &str| {
            let number = format!("0{}.{decimals}", whole.replace(|c: char| !c.is_ascii_digit(), ""));
            number.parse().ok().and_then(digits_of) == meant
        };
        // The file does not say which mark is the decimal one, nor which of the text's numbers is the cell's.
        let mut numbers = NUMBERS.iter().flat_map(|it| it.find_iter(shown)).map(|it| it.as_str()).peekable();
        let is_true = numbers.peek().is_none()
            || FRACTION
                .captures(shown)
                .and_then(|it| value_of_fraction(&it))
                .is_some_and(|it| digits_of(it) == meant)
            || numbers.any(|number| {
                is_meant(number, "")
                    || number
                        .rsplit_once(['.', ',', '٫'])
                        .is_some_and(|(whole, decimals)| is_meant(whole, decimals))
            });
        let untrue = (!is_true).then_some(Section { condition: None, precision: Precision::Untrue });
        Self { is_plain: stored == shown, sections: Vec::from_iter(untrue) }
    }

    /// Whether it shows a number neither rounded nor scaled.
    pub fn shows(&self, digits: &str) -> bool {
        let number = digits.parse().unwrap_or(f64::NAN);
        // No section after the first whose condition is met can be the number's.
        let met = self.sections.iter().position(|it| it.is_for(number) == Some(true));
        let reached = self.sections.iter().take(met.map_or(usize::MAX, |index| index + 1));
        reached.filter(|it| it.is_for(number) != Some(false)).all(|it| it.precision.shows(digits, number))
    }
}

impl Section {
    /// From its code, with no literals but its condition.
    fn of(code: &str) -> Self {
        let condition = CONDITION.captures(code.trim_start());
        Self {
            condition: condition.and_then(|it| Some((it[1].to_owned(), it[2].trim().parse().ok()?))),
            precision: Precision::of(&LITERAL.replace_all(code, "")),
        }
    }

    /// Whether a number meets its condition, if it has one.
    fn is_for(&self, number: f64) -> Option<bool> {
        let (signs, bound) = self.condition.as_ref()?;
        Some(signs.contains(match number.partial_cmp(bound)? {
            Ordering::Less => '<',
            Ordering::Equal => '=',
            Ordering::Greater => '>',
        }))
    }
}

impl Precision {
    /// That of one section of a format, without its literals.
    fn of(section: &str) -> Self {
        let is_digit = |c: char| matches!(c, '0' | '#' | '?');
        let Some((before, after)) = section.rsplit_once(is_digit) else { return Self::Full };
        // A comma after the last digit divides by a thousand.
        if section.contains('%') || before.to_ascii_uppercase().contains("E+") || after.starts_with(',') {
            return Self::Untrue;
        }
        match DENOMINATOR.captures(section).map(|it| (it.get(1), it.get(2))) {
            Some((Some(fixed), _)) => {
                fixed.as_str().parse().map_or(Self::Untrue, |it| Self::Denominators(it..=it))
            }
            Some((_, Some(room))) => {
                Self::Denominators(1..=10_u32.pow(room.len().min(DENOMINATOR_DIGITS_MAX) as u32) - 1)
            }
            _ if section.contains('/') => Self::Full,
            _ => Self::Decimals(
                section.split_once('.').map_or(0, |(_, decimals)| decimals.matches(is_digit).count()),
            ),
        }
    }

    fn shows(&self, digits: &str, number: f64) -> bool {
        match self {
            Self::Full => true,
            Self::Decimals(max) => digits.split_once('.').map_or(0, |(_, decimals)| decimals.len()) <= *max,
            Self::Denominators(denominators) => {
                let mut numerators = denominators.clone().map(|it| number.fract() * f64::from(it));
                numerators.any(|it| (it - it.round()).abs() < 1e-6)
            }
            Self::Untrue => false,
        }
    }
}

/// That of a match of [`FRACTION`].
fn value_of_fraction(parts: &Captures) -> Option<f64> {
    let part = |index: usize| parts[index].replace(|c: char| !c.is_ascii_digit(), "").parse::<f64>().ok();
    Some(part(1)? + part(2)? / part(3)?)
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is valid")
}

/// A spreadsheet shows 15 digits at most. The rest are what its arithmetic has left over.
pub fn digits_of(float: f64) -> Option<String> {
    Some(format!("{float:.14e}").parse::<f64>().ok()?.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_format_shows_a_number_unless_it_rounds_or_scales_it() {
        let accounting = r#"_-"£"* #,##0.00_-;\-"£"* #,##0.00_-;_-"£"* "-"??_-;_-@_-"#;
        for format in ["General", "@", "0.0", "#,##0.00 [$€-407]", r#"0.00" 5%""#, r#""Fr."0.0#"#, accounting]
        {
            assert!(Look::of_format(format).shows("12.5"), "{format}");
        }
        for format in ["0", "#,##0", r#""Fr."0"#, "0.00%", "#,##0.0,"] {
            assert!(!Look::of_format(format).shows("12.5"), "{format}");
        }
    }

    #[test]
    fn a_number_goes_by_the_section_whose_condition_it_meets() {
        for format in
            ["[<1000]0.00;#,##0", "[=0]0;0.00", "[Red][<=12.5]0.0;0", "[>99]0;[<>0]0.00;0", r#"0.0"[<1]";0"#]
        {
            assert!(Look::of_format(format).shows("12.5"), "{format}");
        }
        for format in
            ["[<10]0.00;0", "[<12.5]0.00;0", "[>=12.5]0;0.00", "[<1]0.0;[>99]0.0;0", "[=0]0.0;0.0;0"]
        {
            assert!(!Look::of_format(format).shows("12.5"), "{format}");
        }
    }

    #[test]
    fn a_fraction_shows_only_the_number_that_it_equals() {
        for (format, digits) in
            [("# ?/2", "12.5"), ("# ?/?", "12.4"), ("# ??/??", "12.05"), ("# ??/100", "12.99")]
        {
            assert!(Look::of_format(format).shows(digits), "{format}");
        }
        for (format, digits) in [("# ?/2", "12.4"), ("# ?/?", "12.05"), ("# ??/??", "12.99")] {
            assert!(!Look::of_format(format).shows(digits), "{format}");
        }
        for (stored, shown) in
            [("12.5", "12 1/2"), ("1250.25", "1,250  1/4"), ("13", "13 1/2 day"), ("12.5", "12٫50")]
        {
            assert!(Look::of_text(stored, shown).shows(stored), "{shown}");
        }
        for (stored, shown) in [("12.4", "12 1/2"), ("12.6", "13 1/2 day"), ("12.25", "12٫3")] {
            assert!(!Look::of_text(stored, shown).shows(stored), "{shown}");
        }
    }
}
