//! How a workbook's cell shows its number, as far as that can change what the number means to a reader.
//!
//! A cell must show its own number, with nothing around it that could be more of that number. Any look that the patterns
//! here do not know is untrue.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::count::{doubtful_mark, ungrouped};
use crate::mangled::whole;
use crate::signs::Sign;

/// The parts of a format that are shown as they are, or not at all.
static LITERAL: LazyLock<Regex> = LazyLock::new(|| pattern(r#""[^"]*"|\[[^\]]*\]|[\\_*]."#));
/// A currency's sign, before any locale.
static DECLARED_SIGN: LazyLock<Regex> = LazyLock::new(|| pattern(r"\[\$([^\]-]+)"));
static CONDITION: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\[([<>=]+)([^\]]*)\]"));
/// The [outline] of a format for a number in digits. Digits may follow only its decimals, and after a gap.
static DECIMAL_FORMAT: LazyLock<Regex> = LazyLock::new(|| {
    whole(
        r"[^\d#?%.]*(?:(?:[0#?]+ )+[0#?]{3}|[0#?,]*[0#?]|(?i:general)|@)?(?:\.(?<decimals>[0#?]+)(?:[^\d#?%,][^0#?%]*)?|(?:[^\d#?%,][^\d#?%]*)?)",
    )
});
/// The same for a fraction, with a fixed denominator or room for the digits of any.
static FRACTION_FORMAT: LazyLock<Regex> =
    LazyLock::new(|| whole(r"[^\d#?%.]*(?:[0#?,]+ +)?[0#?]+ */ *(?:([1-9][0-9]*)|([0#?]+))[^\d#?%]*"));
/// In an outline: a literal point before the digits that ends no abbreviation, as that of `Fr.` does.
static LEADING_POINT: LazyLock<Regex> = LazyLock::new(|| pattern("^(?:[^0#?]*[^a0#?])?p[0#?G]"));
static DECIMAL_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    whole(r"(?:\D*\pL[.,]|\D*?)(?<number>[.,٫]?[0-9]+(?:[.,٫٬'’][0-9]+|\s[0-9]{3})*)(?<after>(?:\D.*)?)")
});
static FRACTION_TEXT: LazyLock<Regex> =
    LazyLock::new(|| whole(r"\D*(?:([0-9](?:[.,٬'’\s]?[0-9])*) +)?([0-9]+)/([0-9]+)\D*"));
const MINUS_SIGNS: [char; 3] = ['-', '−', '–'];
const DENOMINATOR_DIGITS_MAX: usize = 4;

#[derive(Debug, Clone, PartialEq)]
pub struct Look {
    /// Whether it shows a whole number as just its digits.
    pub is_plain: bool,
    /// That of the currency that it shows.
    pub sign: Option<Sign>,
    /// Those of its format that may show a number. With none, it shows any number in full.
    sections: Vec<Section>,
    /// If it shows a percentage, how it shows the number before the sign.
    percent: Option<Box<Self>>,
}

#[derive(Debug, Clone, PartialEq)]
struct Section {
    /// Such as `<=` and 1000.
    condition: Option<(String, f64)>,
    precision: Precision,
    /// Whether it writes a minus sign before any number.
    has_minus: bool,
}

#[derive(Debug, Clone, PartialEq)]
enum Precision {
    Full,
    Decimals(usize),
    /// It shows a fraction with one of these.
    Denominators(RangeInclusive<u32>),
    /// It shows no number, but a word such as `free` or a dash, which is true of 0 alone.
    Word,
    /// It shows another number, such as a percentage.
    Untrue,
}

impl Look {
    pub const GENERAL: Self = Self { is_plain: true, sign: None, sections: Vec::new(), percent: None };

    /// That of a format's code, such as `#,##0.00`.
    pub fn of_format(format: &str) -> Self {
        if ["", "general", "@"].iter().any(|plain| plain.eq_ignore_ascii_case(format)) {
            return Self::GENERAL;
        }
        let outline = LITERAL.replace_all(format, |it: &Captures| outline(&it[0]));
        let mut sections = Vec::from_iter(outline.split(';').take(3).map(Section::of));
        // With no conditions, the second section is for negative numbers, and the third shows 0 as it likes.
        if let (false, [first, _, ..]) = (outline.contains('['), &mut sections[..]) {
            first.condition = Some((">=".into(), 0.0));
            sections.truncate(2);
        }
        let number = format.strip_suffix('%').filter(|rest| !rest.contains('%') && !rest.ends_with('\\'));
        Self {
            is_plain: format == "0",
            sign: sign_of(format),
            sections,
            percent: number.map(|it| Self::of_format(it).into()),
        }
    }

    /// That of a format which an xls file has only by its number.
    pub fn of_built_in(number: u16) -> Self {
        Self::of_format(match number {
            0 | 49 => "General",
            1 => "0",
            3 | 5 | 6 | 37 | 38 | 41 | 42 => "#,##0",
            2 | 4 | 7 | 8 | 39 | 40 | 43 | 44 => "#,##0.00",
            9 => "0%",
            10 => "0.00%",
            12 => "# ?/?",
            13 => "# ??/??",
            _ => "m/d/yy",
        })
    }

    /// That of a cell of an ods file, which has the text that it shows.
    pub fn of_text(stored: &str, shown: &str) -> Self {
        let meant = stored.parse().ok().map(f64::abs).and_then(digits_of);
        let before = shown.split(char::is_numeric).next().unwrap_or_default();
        let precision = if before == shown {
            Precision::Word
        } else if readings(shown).into_iter().flatten().any(|it| digits_of(it) == meant) {
            Precision::Full
        } else {
            Precision::Untrue
        };
        let section = Section { condition: None, precision, has_minus: before.contains(MINUS_SIGNS) };
        let number = shown.strip_suffix('%').filter(|rest| !rest.contains('%')).zip(hundredfold(stored));
        let percent = number.map(|(shown, stored)| Self::of_text(&stored, shown.trim_end()).into());
        Self { is_plain: stored == shown, sign: Sign::in_text(shown), sections: vec![section], percent }
    }

    /// What it shows of a number, such as `20%`, if that is the number as an exact percentage.
    pub fn percentage(&self, digits: &str) -> Option<String> {
        let percent = hundredfold(digits)?;
        self.percent.as_ref()?.shows(&percent).then(|| percent + "%")
    }

    /// Whether it shows a number as itself.
    pub fn shows(&self, digits: &str) -> bool {
        let number = digits.parse().unwrap_or(f64::NAN);
        // No section after the first whose condition is met can be the number's.
        let met = self.sections.iter().position(|it| it.is_for(number) == Some(true));
        let reached = self.sections.iter().take(met.map_or(usize::MAX, |index| index + 1));
        let shows = |it: &Section| it.precision.shows(digits, number) && !(it.has_minus && number > 0.0);
        reached.filter(|it| it.is_for(number) != Some(false)).all(shows)
    }
}

impl Section {
    /// From its [outline].
    fn of(outline: &str) -> Self {
        let condition = CONDITION.captures(outline.trim_start());
        let outline = LITERAL.replace_all(outline, "");
        Self {
            condition: condition.and_then(|it| Some((it[1].to_owned(), it[2].trim().parse().ok()?))),
            precision: Precision::of(&outline).unwrap_or(Precision::Untrue),
            has_minus: outline.split(['0', '#', '?', 'G']).next().is_some_and(|it| it.contains('-')),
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
    /// That of a section's [outline], unless that may show another number.
    fn of(outline: &str) -> Option<Self> {
        if let Some(fraction) = FRACTION_FORMAT.captures(outline) {
            return Some(Self::Denominators(match fraction.get(1) {
                Some(fixed) => fixed.as_str().parse().ok().map(|it| it..=it)?,
                None => 1..=10_u32.pow(fraction[2].len().min(DENOMINATOR_DIGITS_MAX) as u32) - 1,
            }));
        }
        let parts = DECIMAL_FORMAT.captures(outline).filter(|_| !LEADING_POINT.is_match(outline))?;
        Some(if outline.contains(['0', '#', '?']) {
            Self::Decimals(parts.name("decimals").map_or(0, |it| it.len()))
        } else if outline.contains('@') || outline.to_ascii_lowercase().contains("general") {
            Self::Full
        } else {
            Self::Word
        })
    }

    fn shows(&self, digits: &str, number: f64) -> bool {
        match self {
            Self::Full => true,
            Self::Decimals(max) => digits.split_once('.').map_or(0, |(_, decimals)| decimals.len()) <= *max,
            Self::Denominators(denominators) => {
                let mut numerators = denominators.clone().map(|it| number.fract() * f64::from(it));
                numerators.any(|it| (it - it.round()).abs() < 1e-6)
            }
            Self::Word => number == 0.0,
            Self::Untrue => false,
        }
    }
}

/// The sign that a format shows. `_€` only leaves room for one.
fn sign_of(format: &str) -> Option<Sign> {
    if let Some(declared) = DECLARED_SIGN.captures(format) {
        return Some(Sign::declared(&declared[1]));
    }
    let shown = LITERAL.replace_all(format, |it: &Captures| match it[0].split_at(1) {
        ("\"" | "\\", rest) => rest.replace('"', ""),
        _ => " ".into(),
    });
    Sign::in_text(&shown)
}

/// What a format's literal becomes in its outline: `9` for a digit, `p` for a point, `a` for a letter, a space for any
/// separator of thousands, `-` for a minus sign and `$` for the rest. So none is taken for a part of the format's code.
fn outline(literal: &str) -> String {
    let shown = match literal.split_at(1) {
        ("[", _) => return if CONDITION.is_match(literal) { literal.into() } else { String::new() },
        ("_", _) => " ",
        ("\"", rest) => rest.trim_end_matches('"'),
        (_, rest) => rest,
    };
    let kind = |letter: char| match letter {
        '.' | '٫' => 'p',
        ',' | '\'' | '’' | '٬' => ' ',
        _ if letter.is_whitespace() => ' ',
        _ if MINUS_SIGNS.contains(&letter) => '-',
        _ if letter.is_numeric() => '9',
        _ if letter.is_alphabetic() => 'a',
        _ => '$',
    };
    shown.chars().map(kind).collect()
}

/// What a cell's text says as a fraction, as a whole number and with decimals. The file does not say which mark is the decimal one.
fn readings(shown: &str) -> [Option<f64>; 3] {
    let digits = |text: &str| ungrouped(&text.replace('٬', ","));
    let fraction = FRACTION_TEXT.captures(shown).and_then(|parts| {
        let part = |index| digits(parts.get(index).map_or("0", |it| it.as_str()))?.parse::<f64>().ok();
        Some(part(1)? + part(2)? / part(3)?)
    });
    let Some(parts) = DECIMAL_TEXT.captures(shown) else { return [fraction, None, None] };
    let number = &parts["number"];
    let whole = digits(number).filter(|_| !parts["after"].contains(char::is_numeric));
    // A format can write `,000` after 15, and that looks like three decimals.
    let may_be_thousands = number.ends_with("000") && doubtful_mark(number).is_some();
    let parted = number.rsplit_once(['.', ',', '٫']).filter(|_| !may_be_thousands);
    let decimal = parted.and_then(|(whole, decimals)| Some(format!("0{}.{decimals}", digits(whole)?)));
    [fraction, whole.and_then(|it| it.parse().ok()), decimal.and_then(|it| it.parse().ok())]
}

fn hundredfold(digits: &str) -> Option<String> {
    digits_of(digits.parse::<f64>().ok()? * 100.0)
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
    fn a_format_has_the_sign_that_it_shows() {
        for (format, shown) in [
            (r"#,##0.00\ [$€-407]", "€"),
            (r#"_-"£"* #,##0.00_-"#, "£"),
            ("$0.00", "$"),
            (r"0.00\ \C\H\F", "CHF"),
            ("[$kr-41D]0.00", "kr"),
            (r"_-* #,##0.00\ _€_-", ""),
            ("[$-409][RED]0.00", ""),
        ] {
            assert_eq!(Look::of_format(format).sign, Sign::in_text(shown), "{format}");
        }
    }

    #[test]
    fn a_percentage_is_read_unless_it_is_rounded() {
        let shown = |look: Look, digits| look.percentage(digits);
        assert_eq!(shown(Look::of_built_in(9), "0.07").as_deref(), Some("7%"));
        assert_eq!(shown(Look::of_format("0.0 %"), "0.055").as_deref(), Some("5.5%"));
        assert_eq!(shown(Look::of_text("0.055", "5,50 %"), "0.055").as_deref(), Some("5.5%"));
        for look in
            [Look::of_built_in(9), Look::of_text("0.055", "6%"), Look::of_format("0.0"), Look::GENERAL]
        {
            assert_eq!(shown(look, "0.055"), None);
        }
    }

    #[test]
    fn a_format_that_writes_more_of_the_number_shows_another() {
        let formats = r##"0\.00|0\,00|0\.000|0"€"00|0\ 00|0".99"|0.99|#,##0",000"|0" 000"|0"0"|0*0|"1"0|"0."00|"."0|General"0"|"9.99"|"free"|-0|"-£"0.00|0.0"5""##;
        for format in formats.split('|') {
            assert!(!Look::of_format(format).shows("4550"), "{format}");
        }
        for format in [r"#\ ##0.00", r"##\,##\,##0", r#"0".-""#, "0.-", r#"General" kg""#, r##""Rs. "#,##0"##]
        {
            assert!(Look::of_format(format).shows("4550"), "{format}");
        }
        assert!(Look::of_format(r#"[=0]"free";0.00"#).shows("0"));
        assert!(Look::of_format(r"0;\-0.00").shows("-12.5") && !Look::of_format("0.00;-0").shows("-12.5"));
    }

    #[test]
    fn a_text_shows_a_number_only_if_it_reads_as_nothing_more() {
        for shown in ["4,550", "4 550,00 €", "Fr. 4'550.-", "Rs.4550", "4.550,00 / 2 days", "04550"] {
            assert!(Look::of_text("4550", shown).shows("4550"), "{shown}");
        }
        for shown in [
            "45.50",
            "45 50",
            "45€50",
            "4550 000",
            "4550 1/2",
            "1 for 4550",
            "-4550",
            ".4550",
            "٤٥٥٠",
            "free",
        ] {
            assert!(!Look::of_text("4550", shown).shows("4550"), "{shown}");
        }
        for (stored, shown) in [("0.5", "$.50"), ("0", "-"), ("-2", "-£2.00"), ("1.25", "1,250")] {
            assert!(Look::of_text(stored, shown).shows(stored), "{shown}");
        }
        assert!(!Look::of_text("15", "15,000").shows("15"));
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
            [("12.5", "12 1/2"), ("1250.25", "1,250  1/4"), ("0.5", "1/2"), ("12.5", "12٫50")]
        {
            assert!(Look::of_text(stored, shown).shows(stored), "{shown}");
        }
        for (stored, shown) in [("12.4", "12 1/2"), ("12.6", "13 1/2 day"), ("12.25", "12٫3")] {
            assert!(!Look::of_text(stored, shown).shows(stored), "{shown}");
        }
    }
}
