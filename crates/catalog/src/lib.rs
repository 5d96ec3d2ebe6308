//! Creating items from a catalog: a CSV file or a workbook, with an item on each line.
//!
//! An item that has sold cannot be deleted, so a misreading may be for good. Whatever has one meaning is read, however it was saved.
//! Whatever has two is refused, with its line and the way to write each meaning.
//!
//! `text` and `workbook` turn a file into lines of cells. `columns` finds the header among those, and reads each later
//! line with `count`, `seats` and `terms`. `create` sends the stock to the seams, and the terms to the catalog that tills read.

mod columns;
mod count;
mod create;
mod currencies;
mod days;
mod look;
mod mangled;
mod seats;
mod sheet;
mod survey;
mod terms;
#[cfg(test)]
mod tests;
mod text;
mod workbook;

use std::collections::BTreeMap;

pub use create::Checked;
use seamline_core::Scope;
use seamline_device::{SeatMap, Supply};

/// The items in a well-formed file.
#[derive(Debug, Default)]
pub struct Catalog {
    items: BTreeMap<Scope, BTreeMap<String, Listing>>,
    notes: Vec<String>,
}

#[derive(Debug, PartialEq)]
struct Listing {
    line: u64,
    /// None if the item has no stock limit.
    supply: Option<Supply>,
    terms: seamline_tickets::Listing,
    /// That of a currency, beside the price.
    sign: Option<char>,
}

/// What a file cannot say about itself.
#[derive(Debug, Default, Clone)]
pub struct Options {
    /// The encoding of a text file with no byte order mark, such as `windows-1252`. The default is UTF-8.
    pub encoding: Option<String>,
    /// The sheet to read, if several of a workbook's have a catalog.
    pub sheet: Option<String>,
    /// How many decimal places the currency has. Without it, each price must be written with two.
    pub decimals: Option<u32>,
}

/// Why a catalog was not read, or its items not created.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Error {
    #[error("line {line}: {reason}")]
    Line { line: u64, reason: String },
    #[error("{0}")]
    File(String),
    #[error(transparent)]
    Device(#[from] seamline_device::Error),
}

impl Catalog {
    /// Reads a whole file. Its header names the columns `scope` and `item`, and `stock` or `seats` or both.
    /// It may also have `title`, `price`, `admits`, `days`, `tax_rate` and `currency`.
    pub fn read(file: &[u8], options: &Options) -> Result<Self, Error> {
        if workbook::is_workbook(file) {
            workbook::read(file, options.sheet.as_deref(), options.decimals)
        } else {
            text::read(file, options.encoding.as_deref(), options.decimals)
        }
    }

    /// How many items it has.
    pub fn item_count(&self) -> usize {
        self.items.values().map(BTreeMap::len).sum()
    }

    /// How many seats its items have between them.
    pub fn seat_count(&self) -> usize {
        self.seat_maps().flat_map(|(.., SeatMap(rows))| rows).map(Vec::len).sum()
    }

    /// Each item that has seats, in order of scope and name.
    pub fn seat_maps(&self) -> impl Iterator<Item = (Scope, &str, &SeatMap)> {
        self.supplies().filter_map(|(scope, item, supply)| match supply {
            Supply::Seats(map) => Some((scope, item, map)),
            Supply::Count(_) => None,
        })
    }

    /// Each item that has a counted stock, in order of scope and name.
    pub fn counts(&self) -> impl Iterator<Item = (Scope, &str, u64)> {
        self.supplies().filter_map(|(scope, item, supply)| match supply {
            Supply::Count(count) => Some((scope, item, *count)),
            Supply::Seats(_) => None,
        })
    }

    fn supplies(&self) -> impl Iterator<Item = (Scope, &str, &Supply)> {
        self.items.iter().flat_map(|(&scope, items)| {
            items.iter().filter_map(move |(item, it)| Some((scope, item.as_str(), it.supply.as_ref()?)))
        })
    }

    /// The items that have a title, a price or any other terms, by scope and name.
    pub fn terms(&self) -> impl Iterator<Item = (Scope, BTreeMap<String, seamline_tickets::Listing>)> {
        let scopes = self.items.iter().map(|(&scope, items)| {
            let said =
                items.iter().filter(|(_, listing)| listing.terms != seamline_tickets::Listing::default());
            (scope, BTreeMap::from_iter(said.map(|(item, listing)| (item.clone(), listing.terms.clone()))))
        });
        scopes.filter(|(_, terms)| !terms.is_empty())
    }

    /// A sentence for each part of the file that was left unread, such as a column of remarks.
    pub fn notes(&self) -> &[String] {
        &self.notes
    }
}

impl From<seamline_tickets::Error> for Error {
    fn from(error: seamline_tickets::Error) -> Self {
        match error {
            seamline_tickets::Error::Device(error) => Self::Device(error),
            other => Self::File(other.to_string()),
        }
    }
}
