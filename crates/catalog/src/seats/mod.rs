//! Reading a seat map from one cell.
//!
//! `|` or a line break ends a row of neighbours. Commas or semicolons separate a row's labels, or else spaces do.
//! `A1-A20` is a range. A label in quotes is taken as it is.

mod range;

use std::collections::BTreeSet;
use std::mem;

use seamline_core::limits::SEATS_MAX;
use seamline_device::SeatMap;

use self::range::Range;

/// Each opening quote, with the marks that close it. Spreadsheets curl quotes as they are typed.
const QUOTES: [(char, &str); 6] = [('"', "\""), ('\'', "'"), ('“', "”"), ('‘', "’"), ('„', "“”"), ('«', "»")];

#[derive(Debug, Clone, Copy)]
enum Token<'a> {
    Word(&'a str),
    Quoted(&'a str),
    Comma,
}

/// A label or a range.
enum Entry {
    Bare(String),
    Quoted(String),
}

pub fn read(cell: &str) -> Result<SeatMap, String> {
    let (mut rows, mut labels) = (Vec::new(), BTreeSet::new());
    for tokens in rows_of_tokens(cell)? {
        let (entries, mut row) = (entries(&tokens)?, Vec::new());
        for (index, entry) in entries.iter().enumerate() {
            let neighbours = [index.wrapping_sub(1), index + 1].map(|at| entries.get(at).map(Entry::text));
            let range = match entry {
                Entry::Bare(text) => Range::read(text, neighbours)?,
                Entry::Quoted(_) => None,
            };
            let seats = range.as_ref().map_or(1, Range::count);
            if seats > (SEATS_MAX - labels.len()) as u64 {
                return Err(format!("an item can have at most {SEATS_MAX} seats: make each section an item"));
            }
            for label in range.map_or_else(|| vec![entry.text().to_owned()], |range| range.labels()) {
                if !labels.insert(label.clone()) {
                    return Err(format!("there are two seats labelled {label:?}"));
                }
                row.push(label);
            }
        }
        if !row.is_empty() {
            rows.push(row);
        }
    }
    if rows.is_empty() { Err(format!("{cell:?} names no seats")) } else { Ok(SeatMap(rows)) }
}

fn rows_of_tokens(cell: &str) -> Result<Vec<Vec<Token<'_>>>, String> {
    let ends_word = |c: char| c.is_whitespace() || matches!(c, '|' | ',' | ';');
    let (mut rows, mut row, mut rest) = (Vec::new(), Vec::new(), cell);
    while let Some(first) = rest.chars().next() {
        let after_first = &rest[first.len_utf8()..];
        if let Some((_, closers)) = QUOTES.iter().find(|(opener, _)| *opener == first) {
            // An apostrophe inside a word closes nothing.
            let is_end = |&(at, mark): &(usize, &str)| {
                after_first[at + mark.len()..].chars().next().is_none_or(ends_word)
            };
            let end = after_first.match_indices(|c| closers.contains(c)).find(is_end);
            let (at, mark) =
                end.ok_or_else(|| format!("a seat's label opens a quote ({first}) and never closes it"))?;
            row.push(Token::Quoted(&after_first[..at]));
            rest = &after_first[at + mark.len()..];
        } else if ends_word(first) {
            match first {
                '|' | '\n' | '\r' | '\u{b}' | '\u{2028}' => rows.push(mem::take(&mut row)),
                ',' | ';' => row.push(Token::Comma),
                _ => {}
            }
            rest = after_first;
        } else {
            let (word, after) = rest.split_at(rest.find(ends_word).unwrap_or(rest.len()));
            row.push(Token::Word(word));
            rest = after;
        }
    }
    rows.push(row);
    Ok(rows)
}

/// Decides which of a row's spaces are inside labels.
fn entries(row: &[Token<'_>]) -> Result<Vec<Entry>, String> {
    let is_comma = |token: &Token<'_>| matches!(token, Token::Comma);
    let has_commas = row.split(is_comma).filter(|part| !part.is_empty()).nth(1).is_some();
    let mut entries = Vec::new();
    for run in row.chunk_by(|one, next| matches!((one, next), (Token::Word(_), Token::Word(_)))) {
        if let [Token::Quoted(label)] = run {
            entries.push(Entry::Quoted((*label).to_owned()));
        }
        let words = range::join_spaced(run.iter().filter_map(Token::word));
        let phrase = words.join(" ");
        let is_list = are_labels(&words);
        if words.len() <= 1 || (is_list && !has_commas) {
            entries.extend(words.into_iter().map(Entry::Bare));
        } else if !is_list && (has_commas || matches!(Range::read(&phrase, [None; 2]), Ok(Some(_)))) {
            entries.push(Entry::Bare(phrase));
        } else {
            let start = String::from_iter(phrase.chars().take(60));
            return Err(format!(
                "the spaces in the seats {start:?} could be inside labels or between them: quote each label that has a \
                 space, as in 'Royal Box', or put commas between all the labels of a row, and | between rows"
            ));
        }
    }
    Ok(entries)
}

/// Whether each word could be a seat by itself, as in `A1 A2` or `A B`, and not in `Royal Box` or `Box 1`.
fn are_labels(words: &[String]) -> bool {
    let has_number = |word: &String| word.contains(char::is_numeric);
    let is_letters = |word: &String| {
        word.split(|c: char| !c.is_alphanumeric()).any(|part| (1..=2).contains(&part.chars().count()))
    };
    !words.iter().any(|word| word.ends_with(':'))
        && (words.iter().all(has_number) || words.iter().all(|word| !has_number(word) && is_letters(word)))
}

impl<'a> Token<'a> {
    fn word(&self) -> Option<&'a str> {
        if let Self::Word(word) = self { Some(word) } else { None }
    }
}

impl Entry {
    fn text(&self) -> &str {
        let (Self::Bare(text) | Self::Quoted(text)) = self;
        text
    }
}
