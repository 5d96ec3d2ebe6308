//! The customers of many orders as one long text, which is searched by scanning it.
//!
//! A million customers are some 50 MB, which `memmem` scans in milliseconds. So there is nothing to keep up but that text, any
//! part of a word can be found, and no name is ever in a key or on a disk.

use std::collections::BTreeMap;

use memchr::memmem::Finder;
use seamline_core::spelling;

use crate::{Customer, Name};

/// What a search looks for. A customer matches if each word is somewhere in its fields.
pub(crate) struct Words(Vec<Finder<'static>>);

#[derive(Default)]
pub(super) struct Index {
    /// A line for each customer.
    text: String,
    lines: Vec<Line>,
    /// A number for each day of sale, so that other days are skipped without reading their sales' names.
    days: BTreeMap<Box<str>, usize>,
}

struct Line {
    end: usize,
    day: usize,
    sale: Box<str>,
}

impl Words {
    /// None if the text has no word.
    pub fn new(text: &str) -> Option<Self> {
        let mut folded = String::new();
        fold(text, &mut folded);
        let words = Vec::from_iter(folded.split_whitespace().map(|word| Finder::new(word).into_owned()));
        (!words.is_empty()).then_some(Self(words))
    }

    pub fn are_in(&self, customer: &Customer) -> bool {
        let mut line = String::new();
        customer.values().for_each(|field| fold(field, &mut line));
        self.are_in_text(line.as_bytes())
    }

    /// The text must be [folded](fold).
    pub fn are_in_text(&self, text: &[u8]) -> bool {
        self.first_missing(text).is_none()
    }

    fn first_missing(&self, line: &[u8]) -> Option<&Finder<'static>> {
        self.0.iter().find(|word| word.find(line).is_none())
    }
}

impl Index {
    pub fn add(&mut self, sale: String, customer: &Customer) {
        customer.values().for_each(|field| fold(field, &mut self.text));
        let new_day = self.days.len();
        let day = *self.days.entry(sale.split('/').nth(1).unwrap_or_default().into()).or_insert(new_day);
        self.lines.push(Line { end: self.text.len(), day, sale: sale.into() });
        self.text.push('\n');
    }

    /// The sales of some days, or with none of all, whose customers match. They come in the order in which they were added.
    pub fn find<'a>(&'a self, words: &'a Words, days: &[Name]) -> impl Iterator<Item = &'a str> + use<'a> {
        let mut is_wanted = vec![days.is_empty(); self.days.len()];
        days.iter().filter_map(|day| self.days.get(day.as_str())).for_each(|&day| is_wanted[day] = true);
        let (text, mut next, mut sought) = (self.text.as_bytes(), 0, &words.0[0]);
        let start_of = |at: usize| at.checked_sub(1).map_or(0, |before| self.lines[before].end);
        std::iter::from_fn(move || {
            loop {
                next += self.lines[next..].iter().position(|line| is_wanted[line.day])?;
                let hit = start_of(next) + sought.find(&text[start_of(next)..])?;
                let at = next + self.lines[next..].iter().position(|line| line.end > hit)?;
                let line = &self.lines[at];
                next = at + 1;
                // A word that is missing here is likely to be the rarer one, so the scan goes on for that.
                match words.first_missing(&text[start_of(at)..line.end]) {
                    Some(missing) => sought = missing,
                    None if is_wanted[line.day] => return Some(&*line.sale),
                    None => {}
                }
            }
        })
    }
}

/// Appends a text without its case, its accents and its line breaks, and then a space.
pub(super) fn fold(text: &str, folded: &mut String) {
    if text.bytes().all(|byte| (b' '..=b'~').contains(&byte) && byte != b'`') {
        let start = folded.len();
        folded.extend([text, " "]);
        return folded[start..].make_ascii_lowercase();
    }
    folded.extend(
        spelling::searchable(text).chars().map(|c| if c.is_control() { ' ' } else { c }).chain([' ']),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_must_be_in_one_customer_whatever_its_case_and_accents() {
        let mut index = Index::default();
        for (sale, name, email) in
            [("1", "Zoë\nMüller", "ZM@Example.com"), ("2", "Ada Mullen", "ada@example.org")]
        {
            index.add(
                format!("/{sale}"),
                &Customer::from([("name".into(), name.into()), ("email".into(), email.into())]),
            );
        }
        for (text, sales) in [
            ("mull", "12"),
            ("zoe MÜLL", "1"),
            ("zm@example", "1"),
            ("example ada", "2"),
            ("zoe ada", ""),
            ("name", ""),
            (".*", ""),
        ] {
            let words = Words::new(text).unwrap();
            for days in ["", "1", "2", "23", "3"] {
                let names = Vec::from_iter(days.chars().map(|day| day.to_string().parse().unwrap()));
                let found = String::from_iter(index.find(&words, &names)).replace('/', "");
                let expected = sales.chars().filter(|&day| days.is_empty() || days.contains(day));
                assert_eq!(found, String::from_iter(expected), "{text} on {days}");
            }
        }
        assert!(Words::new(" \n\u{301}").is_none());
    }
}
