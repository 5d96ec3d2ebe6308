//! Creating items from a catalog: a CSV file or a workbook, with an item on each line.
//!
//! An item that has sold cannot be deleted, so a misreading may be for good. Whatever has one meaning is read, however it was saved.
//! Whatever has two is refused, with its line and the way to write each meaning.
//!
//! `text` and `workbook` turn a file into lines of cells. `columns` finds the header among those, and reads each later
//! line with `count`, `seats`, `price` and `terms`. `currencies` makes amounts of the prices, by what the cluster lists.
//! `create` sends the stock to the seams, and the terms to the catalog that tills read.

mod columns;
mod count;
mod create;
mod currencies;
mod days;
mod kinds;
mod look;
mod mangled;
mod price;
mod seats;
mod sheet;
mod signs;
mod survey;
mod terms;
#[cfg(test)]
mod tests;
mod text;
mod workbook;

use std::collections::BTreeMap;

pub use create::{AllTerms, Checked};
use seamline_core::Scope;
use seamline_device::{SeatMap, Supply};
use seamline_tickets::Currency;

/// The items in a well-formed file.
#[derive(Debug, Default)]
pub struct Catalog {
    items: BTreeMap<Scope, BTreeMap<String, Listing>>,
    notes: Vec<String>,
    options: Options,
}

#[derive(Debug, PartialEq)]
struct Listing {
    line: u64,
    /// None if the item has no stock limit.
    supply: Option<Supply>,
    /// All but the price.
    terms: seamline_tickets::Listing,
    price: Option<price::Price>,
}

impl Listing {
    fn has_terms(&self) -> bool {
        self.price.is_some() || self.terms != seamline_tickets::Listing::default()
    }
}

/// What a file cannot say about itself.
#[derive(Debug, Default, Clone)]
pub struct Options {
    /// The encoding of a text file with no byte order mark, such as `windows-1252`. The default is UTF-8.
    pub encoding: Option<String>,
    /// The sheet to read, if several of a workbook's have a catalog.
    pub sheet: Option<String>,
    /// How many decimal places the currency has. Without it, each price must be written with all of them.
    pub decimals: Option<u32>,
    /// Whether new counted items are goods unless their lines say otherwise. Without it, each line must say.
    pub goods: bool,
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
        let catalog = if workbook::is_workbook(file) {
            workbook::read(file, options.sheet.as_deref())?
        } else {
            text::read(file, options.encoding.as_deref())?
        };
        Ok(Self { options: options.clone(), ..catalog })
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

    /// Whether any item has a title, a price or other terms.
    pub fn has_terms(&self) -> bool {
        self.items.values().flat_map(BTreeMap::values).any(Listing::has_terms)
    }

    /// The currency of each line that names one.
    pub fn currencies(&self) -> impl Iterator<Item = Currency> {
        self.items.values().flat_map(BTreeMap::values).filter_map(|listing| listing.terms.currency)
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
