//! Telling a range of seats, such as `A1-A20`, from a label with a hyphen, such as `Box-1`.

/// These always mean a range.
const DOTS: [&str; 3] = ["...", "..", "…"];
/// These are also found inside labels.
const DASHES: [&str; 11] =
    ["-", "\u{2010}", "\u{2011}", "\u{2012}", "–", "—", "\u{2212}", "~", "〜", "～", ":"];
/// Many halls and most aircraft leave these letters out, since they look like digits.
const SKIPPED_LETTERS: [u8; 4] = *b"IOio";

/// Labels that differ in one number, or in one letter.
pub struct Range<'a> {
    before: String,
    after: String,
    first: u32,
    last: u32,
    /// The part of the first label that changes.
    written: &'a str,
    /// How many digits a number is padded to.
    width: usize,
}

impl<'a> Range<'a> {
    /// None if the text is one label. `neighbours` are the entries on each side of it in its row.
    pub fn read(text: &'a str, neighbours: [Option<&str>; 2]) -> Result<Option<Self>, String> {
        if let Some((from, to)) = DOTS.iter().find_map(|dots| text.split_once(dots)) {
            let hint = || {
                format!(
                    "the ends of the range of seats {text:?} must differ in one number or letter, as in A1..A20"
                )
            };
            return Self::between(from, to).ok_or_else(hint)?.unless_in_doubt(text);
        }
        let splits = DASHES.iter().flat_map(|dash| text.match_indices(dash));
        let splits = Vec::from_iter(splits.map(|(at, dash)| (&text[..at], &text[at + dash.len()..])));
        for &(from, to) in &splits {
            // In `1-1 1-2 1-3`, what comes before the hyphen is the row.
            let stem = &text[..text.len() - to.len()];
            if neighbours.iter().flatten().any(|other| other.starts_with(stem)) {
                continue;
            }
            let is_numbered = from.contains(char::is_numeric) && from.contains(char::is_alphabetic);
            if is_numbered && let Some(range) = Self::between(from, to) {
                return range.unless_in_doubt(text);
            }
            if could_be_ends(from, to) && (splits.len() == 1 || could_be_ends(to, from)) {
                return Err(format!(
                    "{text:?} could be one seat or a range: write the label in quotes, as '{text}', or write both ends \
                     of the range in full with two dots between, as in A1..A20"
                ));
            }
        }
        Ok(None)
    }

    fn unless_in_doubt(self, text: &str) -> Result<Option<Self>, String> {
        let inside = self.first.min(self.last).saturating_add(1)..self.first.max(self.last);
        let is_passed = |&letter: &u8| !is_number(self.written) && inside.contains(&letter.into());
        let Some(letter) = SKIPPED_LETTERS.into_iter().find(is_passed).map(char::from) else {
            return Ok(Some(self));
        };
        Err(format!(
            "the seats {text:?} may or may not have the letter {letter}: split the range there, as in 14A-14H 14J-14K \
             or 14A-14I 14J-14K"
        ))
    }

    fn between(from: &'a str, to: &str) -> Option<Self> {
        let (from, to) = (parts(from), parts(to));
        let mut differing = (0..from.len()).filter(|&index| to.get(index) != Some(&from[index]));
        let index = differing.next().filter(|_| from.len() == to.len() && differing.next().is_none())?;
        let (written, end) = (from[index], to[index]);
        let (first, last) = match (written.as_bytes(), end.as_bytes()) {
            (&[first @ b'A'..=b'Z'], &[last @ b'A'..=b'Z'])
            | (&[first @ b'a'..=b'z'], &[last @ b'a'..=b'z']) => (first.into(), last.into()),
            _ => (written.parse().ok()?, end.parse().ok()?),
        };
        let width =
            [written, end].iter().find(|number| number.starts_with('0')).map_or(0, |number| number.len());
        Some(Self {
            before: from[..index].concat(),
            after: from[index + 1..].concat(),
            first,
            last,
            written,
            width,
        })
    }

    pub fn count(&self) -> u64 {
        u64::from(self.first.abs_diff(self.last)) + 1
    }

    pub fn labels(&self) -> Vec<String> {
        let Self { before, after, first, last, written, width } = self;
        let label = |step| {
            let value = if first < last { first + step } else { first - step };
            match char::from_u32(value).filter(|_| written.starts_with(char::is_alphabetic)) {
                Some(letter) => format!("{before}{letter}{after}"),
                None => format!("{before}{value:0width$}{after}"),
            }
        };
        (0..=first.abs_diff(*last)).map(label).collect()
    }
}

/// Makes one word of `A1 - A20`, of `A1 -A20`, and of `A1 to A20`.
pub fn join_spaced<'a>(words: impl Iterator<Item = &'a str>) -> Vec<String> {
    let (mut joined, mut is_open) = (Vec::<String>::new(), false);
    for word in words {
        let word = if word == "to" && !joined.is_empty() { ".." } else { word };
        let is_mark = DOTS.contains(&word) || DASHES.contains(&word);
        let is_other_end = |last: &str| {
            // A colon ends the name of a row.
            let mut marks = DOTS.iter().chain(&DASHES).filter(|mark| **mark != ":");
            [last, word].iter().all(|end| end.contains(char::is_numeric))
                && marks.any(|mark| last.ends_with(mark) || word.starts_with(mark))
        };
        match joined.last_mut().filter(|last| is_open || is_mark || is_other_end(last)) {
            Some(last) => last.push_str(word),
            None => joined.push(word.to_owned()),
        }
        is_open = is_mark;
    }
    joined
}

/// As in `1-20`, `A1-20`, `A-F`, `1A-F` and `A1-B20`: the second end is shaped like the first, or like its tail.
fn could_be_ends(from: &str, to: &str) -> bool {
    let shape = |text| {
        let kind = |part: &str| {
            if is_number(part) {
                "0".to_owned()
            } else if part.len() == 1 {
                "A".to_owned()
            } else {
                part.to_owned()
            }
        };
        Vec::from_iter(parts(text).into_iter().map(kind))
    };
    !to.is_empty() && shape(from).ends_with(&shape(to))
}

/// A label's runs of digits, its runs of letters, and each other character.
fn parts(label: &str) -> Vec<&str> {
    let (mut parts, mut rest) = (Vec::new(), label);
    while let Some(first) = rest.chars().next() {
        let is_alike = |c: char| {
            (first.is_ascii_digit() && c.is_ascii_digit()) || (first.is_alphabetic() && c.is_alphabetic())
        };
        let length = rest.find(|c| !is_alike(c)).unwrap_or(rest.len()).max(first.len_utf8());
        let (part, after) = rest.split_at(length);
        parts.push(part);
        rest = after;
    }
    parts
}

fn is_number(part: &str) -> bool {
    part.starts_with(|c: char| c.is_ascii_digit())
}
