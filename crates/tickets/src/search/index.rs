//! The customers of many orders as one long text, which is searched by scanning it.
//!
//! A million customers are some 50 MB, which `memmem` scans in milliseconds. So there is nothing to keep up but that text, any
//! part of a word can be found, and no name is ever in a key or on a disk.

use memchr::memmem::Finder;
use memchr::{memchr, memrchr};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::Customer;

/// What a search looks for. A customer matches if each word is somewhere in its fields.
pub(super) struct Words(Vec<Finder<'static>>);

#[derive(Default)]
pub(super) struct Index {
    /// A line for each customer.
    text: String,
    /// Where each line ends, with its sale's name.
    sales: Vec<(usize, Box<str>)>,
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
        self.first_missing(line.as_bytes()).is_none()
    }

    fn first_missing(&self, line: &[u8]) -> Option<&Finder<'static>> {
        self.0.iter().find(|word| word.find(line).is_none())
    }
}

impl Index {
    pub fn add(&mut self, sale: String, customer: &Customer) {
        customer.values().for_each(|field| fold(field, &mut self.text));
        self.sales.push((self.text.len(), sale.into()));
        self.text.push('\n');
    }

    /// The sales whose customers match, in the order in which they were added.
    pub fn find<'a>(&'a self, words: &'a Words) -> impl Iterator<Item = &'a str> {
        let (text, mut from, mut sought) = (self.text.as_bytes(), 0, &words.0[0]);
        std::iter::from_fn(move || {
            loop {
                let hit = from + sought.find(&text[from..])?;
                let start = memrchr(b'\n', &text[..hit]).map_or(0, |at| at + 1);
                let end = hit + memchr(b'\n', &text[hit..])?;
                from = end;
                // A word that is missing here is likely to be the rarer one, so the scan goes on for that.
                match words.first_missing(&text[start..end]) {
                    Some(missing) => sought = missing,
                    None => return Some(&*self.sales[self.sales.partition_point(|(at, _)| *at < end)].1),
                }
            }
        })
    }
}

/// Appends a text without its case, its accents and its line breaks, and then a space.
fn fold(text: &str, folded: &mut String) {
    let letters = text.nfkd().flat_map(char::to_lowercase).filter(|&c| !is_combining_mark(c));
    folded.extend(letters.map(|c| if c.is_control() { ' ' } else { c }).chain([' ']));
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
                sale.into(),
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
            assert_eq!(String::from_iter(index.find(&Words::new(text).unwrap())), sales, "{text}");
        }
        assert!(Words::new(" \n\u{301}").is_none());
    }
}
