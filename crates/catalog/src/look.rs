//! How a workbook's cell shows its number, as far as that can change what the number means to a reader.

use std::sync::LazyLock;

use regex::Regex;

/// The parts of a format that are shown as they are, or not at all.
static LITERAL: LazyLock<Regex> = LazyLock::new(|| pattern(r#""[^"]*"|\[[^\]]*\]|[\\_*]."#));
static CONDITION: LazyLock<Regex> = LazyLock::new(|| pattern(r"\[[<>=]"));
/// A number in a cell's text, without and with spaces between its thousands.
static NUMBERS: LazyLock<[Regex; 2]> =
    LazyLock::new(|| [r"[.,]?[0-9]([.,'’]?[0-9])*", r"[0-9]([.,'’\s]?[0-9])*"].map(pattern));
static FRACTION: LazyLock<Regex> = LazyLock::new(|| pattern("[0-9] +[0-9]+/[0-9]"));

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Look {
    /// Whether it shows a whole number as just its digits.
    pub is_plain: bool,
    /// How many decimals it can show. None if it shows another number, such as a percentage.
    decimals_max: Option<usize>,
}

impl Look {
    pub const GENERAL: Self = Self { is_plain: true, decimals_max: Some(usize::MAX) };

    /// That of a format's code, such as `#,##0.00`.
    pub fn of_format(format: &str) -> Self {
        let is_plain = ["", "general", "0", "@"].iter().any(|plain| plain.eq_ignore_ascii_case(format));
        // With conditions, any section may be that of a positive number.
        let sections = if CONDITION.is_match(format) { usize::MAX } else { 1 };
        let decimals_max = LITERAL.replace_all(format, "").split(';').take(sections).map(decimals_of).min();
        Self { is_plain, decimals_max: decimals_max.flatten() }
    }

    /// That of a format which an xls file has only by its number.
    pub fn of_built_in(number: u16) -> Self {
        Self::of_format(match number {
            0 | 49 => "General",
            1 => "0",
            3 | 5 | 6 | 37 | 38 | 41 | 42 => "#,##0",
            2 | 4 | 7 | 8 | 39 | 40 | 43 | 44 => "#,##0.00",
            9 | 10 => "0%",
            _ => "?/?",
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
            || FRACTION.is_match(shown)
            || numbers.any(|number| {
                is_meant(number, "")
                    || number
                        .rsplit_once(['.', ','])
                        .is_some_and(|(whole, decimals)| is_meant(whole, decimals))
            });
        Self { is_plain: stored == shown, decimals_max: is_true.then_some(usize::MAX) }
    }

    /// Whether it shows a number neither rounded nor scaled.
    pub fn shows(&self, digits: &str) -> bool {
        let decimals = digits.split_once('.').map_or(0, |(_, decimals)| decimals.len());
        self.decimals_max.is_some_and(|decimals_max| decimals <= decimals_max)
    }
}

/// The [`Look::decimals_max`] of one section of a format, without its literals.
fn decimals_of(section: &str) -> Option<usize> {
    let is_digit = |c: char| matches!(c, '0' | '#' | '?');
    match section.rsplit_once(is_digit) {
        // A comma after the last digit divides by a thousand.
        Some((before, after))
            if section.contains('%')
                || before.to_ascii_uppercase().contains("E+")
                || after.starts_with(',') =>
        {
            None
        }
        Some(_) if !section.contains('/') => {
            Some(section.split_once('.').map_or(0, |(_, decimals)| decimals.matches(is_digit).count()))
        }
        _ => Some(usize::MAX),
    }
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
}
