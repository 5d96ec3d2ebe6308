//! Finding a catalog's header, and reading an item from each line below it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;
use seamline_core::{Scope, spelling};
use seamline_device::Supply;

use crate::price::{self, Price};
use crate::sheet::SHOWN_OTHERWISE;
use crate::signs::Sign;
use crate::{Catalog, Error, Listing, count, mangled, seats, terms};

/// How far down a header may be, below a title or the like.
pub const HEADER_LINES_MAX: u64 = 100;
const NAMES: [&str; 10] =
    ["scope", "item", "stock", "seats", "title", "price", "admits", "days", "tax_rate", "currency"];
/// The columns in which a number means the same, however it is formatted.
const AMOUNTS: [&str; 4] = ["stock", "price", "admits", "tax_rate"];
/// A price with a decimal comma.
static PARTED_DECIMALS: LazyLock<Regex> = LazyLock::new(|| mangled::whole(r"[^\d.,]*\d+,\d\d\s*\p{Sc}?"));
/// A price with a comma before its last thousands.
static PARTED_THOUSANDS: LazyLock<Regex> =
    LazyLock::new(|| mangled::whole(r"[^\d.,]*[1-9]\d?\d?,\d{3}(\.\d+)?\s*\p{Sc}?"));
/// A tax rate with a decimal comma.
static PARTED_RATE: LazyLock<Regex> = LazyLock::new(|| mangled::whole(r"\d\d?,(\d\d?|\d+\s*%)"));
const NO_HEADER: &str = "there is no header that names the columns scope and item, and stock or seats";

#[derive(Debug, Clone, Copy)]
pub enum Cell<'a> {
    Text(&'a str),
    /// A workbook's number. Any point in it is a decimal one.
    Number(&'a str),
    /// The digits of a number that its spreadsheet shows in another way, such as `00417` or `101,102,103`, and the
    /// sign of any currency that it shows.
    Formatted(&'a str, Option<&'a Sign>),
    /// A number that its spreadsheet shows as a percentage, such as `20%` for 0.2.
    Percentage(&'a str),
    /// Why the cell has no text. That matters only in a column that is read.
    Unusable(&'static str),
}

/// Takes a file's lines in order.
#[derive(Default)]
pub struct Reader {
    /// None for a workbook.
    delimiter: Option<char>,
    /// Those of the prices so far.
    decimal_marks: BTreeSet<char>,
    /// For each mark, the first stock in which it may be a decimal mark, with its line.
    doubtful_stocks: BTreeMap<char, (u64, String)>,
    /// The same of prices, in a currency with three decimals.
    doubtful_prices: BTreeMap<char, (u64, String)>,
    header: Option<Header>,
    /// The first line above the header that is not blank.
    title_line: Option<u64>,
    catalog: Catalog,
}

struct Header {
    /// The column of each of [`NAMES`].
    columns: [Option<usize>; NAMES.len()],
    /// How many columns there are, up to the last with a name.
    width: usize,
    /// How many cells its line has, blank ones too.
    cells: usize,
}

impl Reader {
    pub fn new(delimiter: Option<char>) -> Self {
        Self { delimiter, ..Self::default() }
    }

    pub fn has_header(&self) -> bool {
        self.header.is_some()
    }

    /// `shared` are the columns, in order, whose cells are merged with those of a line above. `written` is a text file's line.
    pub fn take(
        &mut self,
        line: u64,
        cells: &[Cell<'_>],
        shared: &[usize],
        written: &str,
    ) -> Result<(), Error> {
        let own = cells.iter().enumerate().filter(|(column, _)| shared.binary_search(column).is_err());
        let mut filled = own.map(|(_, cell)| cell).filter(|cell| !cell.is_blank());
        match (filled.next(), filled.next()) {
            (None, _) => return Ok(()),
            (Some(only), None) if only.text().starts_with("# ") => return Ok(()),
            _ => {}
        }
        // A file that was joined from several has their headers too.
        let outcome = if is_header(cells.iter().map(Cell::text)) {
            self.take_header(line, cells)
        } else if let Some(header) = &self.header {
            if header.only_repeats(cells, shared) {
                return Ok(());
            }
            let unshifted = match self.delimiter {
                Some(delimiter) => header.check_unshifted(cells, written, delimiter),
                None => header.check_own_supply(cells, shared).map(|()| None),
            };
            let picked =
                unshifted.and_then(|rejoined| Ok((header.pick(cells)?, header.price(cells, rejoined)?)));
            picked.and_then(|(texts, price)| self.take_item(line, texts, price))
        } else {
            self.title_line.get_or_insert(line);
            Ok(())
        };
        outcome.map_err(|reason| Error::Line { line, reason })
    }

    pub fn finish(self) -> Result<Catalog, Error> {
        for (mark, (line, price)) in self.doubtful_prices {
            if self.decimal_marks.len() > 1 || self.delimiter == Some(mark) {
                let reason = format!(
                    "the price {price:?} has a decimal mark or a thousands separator: write every price with a decimal \
                     point, and with no separator"
                );
                return Err(Error::Line { line, reason });
            }
        }
        for (mark, (line, stock)) in self.doubtful_stocks {
            // No spreadsheet parts cells with its decimal mark. Any other delimiter is used with either mark.
            let is_separator = !self.decimal_marks.contains(&mark)
                && (!self.decimal_marks.is_empty() || self.delimiter == Some(mark));
            if !is_separator {
                let (many, few) = (stock.replace(mark, ""), &stock[..stock.len() - 4]);
                let reason = format!(
                    "the stock {stock:?} has a decimal mark or a thousands separator: write {many} or {few}"
                );
                return Err(Error::Line { line, reason });
            }
        }
        match (self.header, self.title_line) {
            (Some(_), _) => Ok(self.catalog),
            (None, Some(line)) => Err(Error::Line { line, reason: NO_HEADER.into() }),
            (None, None) => Err(Error::File("the file is empty".into())),
        }
    }

    fn take_header(&mut self, line: u64, cells: &[Cell<'_>]) -> Result<(), String> {
        let (mut header, mut ignored) =
            (Header { columns: [None; NAMES.len()], width: 0, cells: cells.len() }, Vec::new());
        for (column, cell) in cells.iter().enumerate().filter(|(_, cell)| !cell.is_blank()) {
            header.width = column + 1;
            match name_index(cell.text()) {
                Some(index) if header.columns[index].is_some() => {
                    return Err(format!("two columns are named {}", NAMES[index]));
                }
                Some(index) => header.columns[index] = Some(column),
                None => ignored.push(format!("{:?}", cell.text())),
            }
        }
        if self.header.replace(header).is_none() {
            let notes = &mut self.catalog.notes;
            notes.extend(
                self.title_line.map(|_| format!("What is above the header, on line {line}, was not read.")),
            );
            if !ignored.is_empty() {
                notes.push(format!("These columns were not read: {}.", ignored.join(", ")));
            }
        }
        Ok(())
    }

    fn take_item(
        &mut self,
        line: u64,
        texts: [&str; NAMES.len()],
        price: Option<Price>,
    ) -> Result<(), String> {
        let [scope, item, stock, seats, title, price_text, admits, days, tax_rate, currency] = texts;
        if scope.is_empty() || item.is_empty() {
            return Err(format!("the {} is empty", if item.is_empty() { "item" } else { "scope" }));
        }
        let scope = scope.to_ascii_lowercase().parse::<Scope>().map_err(|error| error.to_string())?;
        if item.contains(char::is_whitespace) {
            let joined = Vec::from_iter(item.split_whitespace()).join("-");
            return Err(format!("an item's name cannot have spaces, as {item:?} does: write {joined}"));
        }
        let supply = match (stock, seats) {
            ("", "") => return Err("give the item a stock or seats".into()),
            (_, "") if stock.eq_ignore_ascii_case("unlimited") => None,
            (_, "") => Some(Supply::Count(count::read(stock)?)),
            ("", _) => Some(Supply::Seats(seats::read(&spelling::composed(seats))?)),
            _ => return Err(format!("give the item a stock or seats, not both: its stock is {stock:?}")),
        };
        if let Some(mark) = count::doubtful_mark(stock) {
            self.doubtful_stocks.entry(mark).or_insert((line, stock.to_owned()));
        }
        self.decimal_marks.extend(price::decimal_mark(price_text));
        if let Some(mark) = count::doubtful_mark(price_text.trim_matches(|c: char| !c.is_ascii_digit())) {
            self.doubtful_prices.entry(mark).or_insert((line, price_text.to_owned()));
        }
        let mut terms = terms::read([title, admits, days, tax_rate, currency])?;
        if supply.is_none() || price.is_some() || terms != seamline_tickets::Listing::default() {
            terms.unlimited = Some(supply.is_none());
        }
        terms.check().map_err(|error| error.to_string())?;
        match self.catalog.items.entry(scope).or_default().entry(spelling::composed(item).into_owned()) {
            Entry::Occupied(earlier) => Err(format!("{item:?} is already on line {}", earlier.get().line)),
            Entry::Vacant(place) => {
                place.insert(Listing { line, supply, terms, price });
                Ok(())
            }
        }
    }
}

impl Header {
    /// Whether all that would be read of a line is merged with the line above.
    fn only_repeats(&self, cells: &[Cell<'_>], shared: &[usize]) -> bool {
        let is_shared = |column: &usize| shared.binary_search(column).is_ok();
        let [_, item, ..] = &self.columns;
        item.as_ref().is_some_and(is_shared)
            && self
                .columns
                .iter()
                .flatten()
                .all(|it| is_shared(it) || cells.get(*it).is_none_or(Cell::is_blank))
    }

    /// Two items cannot have one stock between them, and each would get all of it.
    fn check_own_supply(&self, cells: &[Cell<'_>], shared: &[usize]) -> Result<(), String> {
        let [_, _, stock, seats, ..] = self.columns;
        let is_limit = |&column: &usize| {
            [stock, seats].contains(&Some(column)) && !cells[column].text().eq_ignore_ascii_case("unlimited")
        };
        if shared.iter().any(is_limit) {
            return Err("its stock or seats are merged with another item's: give each item its own".into());
        }
        Ok(())
    }

    /// A delimiter inside a cell that is not quoted moves the later cells of its line to the right. Returns any price
    /// that may have a decimal comma, since that depends on its currency.
    fn check_unshifted(
        &self,
        cells: &[Cell<'_>],
        written: &str,
        delimiter: char,
    ) -> Result<Option<String>, String> {
        if cells.len() > self.cells {
            return Err(format!(
                "it goes past the header's last column: quote a cell that has {delimiter:?} in it, or remove the \
                 {delimiter:?} that is too many"
            ));
        }
        let [scope, item, stock, seats, _, price, _, _, tax_rate, _] = self.columns;
        let text = |column: usize| cells.get(column).map_or("", Cell::text);
        // A column's cell and the next as one, if neither is in quotes, and if the line makes sense without the next.
        let rejoined = |column: Option<usize>| {
            let (column, next) = (column.filter(|_| delimiter == ',')?, column? + 1);
            let can_move_up = match Some(next) {
                // A price of 500 may follow a stock of 2, but no second price then follows that.
                it if it == price => text(next) == "000" || Price::read(text(next + 1)).is_ok(),
                it if it == stock => count::read(text(next + 1)).is_ok(),
                it => ![scope, item, seats].contains(&it),
            };
            Some(format!("{},{}", text(column), text(next))).filter(|it| can_move_up && written.contains(it))
        };
        if let Some(stock) = rejoined(stock).filter(|it| count::doubtful_mark(it).is_some()) {
            Err(format!(
                "the stock may be {stock}: write it without a thousands separator, or put it in quotes"
            ))
        } else if let Some(price) = rejoined(price).filter(|it| PARTED_THOUSANDS.is_match(it)) {
            Err(price::parted(&price))
        } else if let Some(rate) = rejoined(tax_rate).filter(|it| PARTED_RATE.is_match(it)) {
            Err(format!("the tax rate may be {rate}: write it as in 5.5%, or put it in quotes"))
        } else {
            Ok(rejoined(price).filter(|it| PARTED_DECIMALS.is_match(it)))
        }
    }

    /// A line's price, with all that its cell shows.
    fn price(&self, cells: &[Cell<'_>], rejoined: Option<String>) -> Result<Option<Price>, String> {
        let [_, _, _, _, _, column, ..] = self.columns;
        let Some(cell) = column.and_then(|it| cells.get(it)).filter(|it| !it.is_blank()) else {
            return Ok(None);
        };
        let mut price = Price::read(cell.text())?;
        price.rejoined = rejoined;
        if let Cell::Formatted(_, sign) = cell {
            price.sign = sign.cloned();
        }
        Ok(Some(price))
    }

    /// A line's text under each of [`NAMES`].
    fn pick<'a>(&self, cells: &[Cell<'a>]) -> Result<[&'a str; NAMES.len()], String> {
        if let Some(extra) = cells.iter().skip(self.width).find(|cell| !cell.is_blank()) {
            let extra = extra.text();
            return Err(format!("{extra:?} is past the header's last column: quote a cell that has commas"));
        }
        let mut texts = [""; NAMES.len()];
        for (index, column) in self.columns.iter().enumerate() {
            if let Some(cell) = column.and_then(|column| cells.get(column)) {
                texts[index] = cell.text_under(NAMES[index])?;
            }
        }
        Ok(texts)
    }
}

impl<'a> Cell<'a> {
    fn text_under(&self, column: &str) -> Result<&'a str, String> {
        let why = match *self {
            Self::Unusable(why) => Some(why.to_owned()),
            Self::Number(number) | Self::Formatted(number, _)
                if column == "stock" && number.contains('.') =>
            {
                Some(format!("is {number}, which is not a whole number"))
            }
            Self::Number(_) => None,
            Self::Percentage(_) => (column != "tax_rate").then(|| SHOWN_OTHERWISE.to_owned()),
            Self::Formatted(number, _) => (!AMOUNTS.contains(&column)).then(|| {
                format!(
                    "is the number {number}, shown in another way: format the cell as text, and type it again"
                )
            }),
            Self::Text(text) => mangled::cause(column, text.trim())
                .map(|why| format!("{why}. If {0} is meant, write =\"{0}\"", text.trim())),
        };
        why.map_or(Ok(self.text()), |why| Err(format!("the cell under {column} {why}")))
    }

    fn text(&self) -> &'a str {
        match self {
            Self::Text(text) | Self::Number(text) | Self::Formatted(text, _) | Self::Percentage(text) => {
                trim(text)
            }
            Self::Unusable(_) => "",
        }
    }

    fn is_blank(&self) -> bool {
        matches!(self, Self::Text(_)) && self.text().is_empty()
    }
}

pub fn is_header<'a>(texts: impl Iterator<Item = &'a str>) -> bool {
    let mut is_named = [false; NAMES.len()];
    texts.filter_map(name_index).for_each(|index| is_named[index] = true);
    let [scope, item, stock, seats, ..] = is_named;
    scope && item && (stock || seats)
}

fn name_index(text: &str) -> Option<usize> {
    let text = trim(text).replace([' ', '-'], "_");
    NAMES.iter().position(|name| name.eq_ignore_ascii_case(&text))
}

/// Leaves out what a spreadsheet does not show: padding, zero-width marks, and the `="007"` that keeps a leading zero.
fn trim(text: &str) -> &str {
    let text = text.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}'));
    text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
}
