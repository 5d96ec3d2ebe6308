//! Creating items from a CSV file.
//!
//! A large catalog takes many requests to several seams, so it cannot be one transaction. Instead every line is
//! checked first, here and then by its seam, and creating an item is repeatable. A bad line therefore creates
//! nothing, and an import that was cut short is finished by running it again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use seamline_core::Scope;
use seamline_device::{Device, Error as DeviceError, SeatMap, StockChange, StockError, Supply};
use tokio::time::sleep;

use crate::Error;

const COLUMNS: [&str; 4] = ["scope", "item", "stock", "seats"];
/// How long a seam may give no answer before the import is left for the operator to run again.
const SILENCE_MAX: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The items in a well-formed file.
#[derive(Debug, Default)]
pub struct Catalog(BTreeMap<Scope, BTreeMap<String, Listing>>);

/// A catalog in which the seams found no fault.
#[derive(Debug)]
#[must_use = "nothing has been created yet"]
pub struct Checked<'a>(&'a Catalog, &'a Device);

#[derive(Debug)]
struct Listing {
    line: u64,
    supply: Supply,
}

impl Catalog {
    /// Reads a whole file: a header of `scope,item,stock,seats`, then an item a line.
    pub fn read(file: impl io::Read) -> Result<Self, Error> {
        let mut reader = csv::ReaderBuilder::new().flexible(true).trim(csv::Trim::All).from_reader(file);
        if !reader.headers().is_ok_and(|header| header.iter().eq(COLUMNS)) {
            return Err(Error::Catalog {
                line: 1,
                reason: format!("the header must be {}", COLUMNS.join(",")),
            });
        }
        let (mut catalog, mut record) = (Self::default(), csv::StringRecord::new());
        loop {
            let has_record = reader.read_record(&mut record).map_err(|error| error.to_string());
            let line = record.position().unwrap_or(reader.position()).line();
            let bad_line = |reason| Error::Catalog { line, reason };
            if !has_record.map_err(bad_line)? {
                return Ok(catalog);
            }
            catalog.add(line, &record).map_err(bad_line)?;
        }
    }

    /// How many items it has.
    pub fn item_count(&self) -> usize {
        self.0.values().map(BTreeMap::len).sum()
    }

    /// Asks the seams, through an operator's device, whether all the items could be created. `progress` is told
    /// how many have passed.
    pub async fn check<'a>(
        &'a self,
        device: &'a Device,
        progress: impl Fn(usize),
    ) -> Result<Checked<'a>, Error> {
        let topology = device.topology()?;
        if let Some((scope, items)) = self.0.iter().find(|(scope, _)| !topology.scopes.contains_key(scope)) {
            let line = items.values().map(|listing| listing.line).min().unwrap_or_default();
            return Err(Error::Catalog { line, reason: StockError::UnknownScope(*scope).to_string() });
        }
        self.send(device, true, progress).await?;
        Ok(Checked(self, device))
    }

    /// Works on all the seams at once.
    async fn send(&self, device: &Device, dry_run: bool, progress: impl Fn(usize)) -> Result<(), Error> {
        let done = Cell::new(0);
        let advance = |count| {
            done.set(done.get() + count);
            progress(done.get());
        };
        let scopes =
            self.0.iter().map(|(&scope, items)| send_to_seam(device, scope, items, dry_run, advance));
        try_join_all(scopes).await.map(drop)
    }

    fn add(&mut self, line: u64, record: &csv::StringRecord) -> Result<(), String> {
        let [scope, item, stock, seats] = record.iter().collect::<Vec<_>>()[..] else {
            return Err(format!("it has {} fields, and needs {}", record.len(), COLUMNS.join(",")));
        };
        let scope = scope.parse::<Scope>().map_err(|error| error.to_string())?;
        let supply = match (stock, seats) {
            ("", "") => return Err("give the item a stock or seats".into()),
            (_, "") => Supply::Count(
                stock.parse().map_err(|_| format!("the stock {stock:?} is not a whole number"))?,
            ),
            ("", _) => {
                let labels = |row: &str| row.split_whitespace().map(str::to_owned).collect();
                Supply::Seats(SeatMap(seats.split('|').map(labels).collect()))
            }
            _ => return Err("give the item a stock or seats, not both".into()),
        };
        match self.0.entry(scope).or_default().entry(item.to_owned()) {
            Entry::Occupied(earlier) => Err(format!("{item:?} is already on line {}", earlier.get().line)),
            Entry::Vacant(place) => {
                place.insert(Listing { line, supply });
                Ok(())
            }
        }
    }
}

impl Checked<'_> {
    /// Creates the items. Those that already exist with the same supply are left alone.
    pub async fn create(self, progress: impl Fn(usize)) -> Result<(), Error> {
        self.0.send(self.1, false, progress).await
    }
}

/// A request that gets no answer is sent again, since creating an item twice does nothing more.
async fn send_to_seam(
    device: &Device,
    scope: Scope,
    items: &BTreeMap<String, Listing>,
    dry_run: bool,
    advance: impl Fn(usize),
) -> Result<(), Error> {
    let (mut done, mut answered_at) = (0, Instant::now());
    loop {
        let first = done;
        let create = |(item, listing): (&String, &Listing)| {
            (item.clone(), StockChange::Create(listing.supply.clone()))
        };
        let report = |count| {
            advance(first + count - done);
            (done, answered_at) = (first + count, Instant::now());
        };
        match device.change_stock_in_bulk(scope, items.iter().skip(first).map(create), dry_run, report).await
        {
            Err(DeviceError::Offline | DeviceError::TimedOut) if answered_at.elapsed() < SILENCE_MAX => {
                sleep(RETRY_INTERVAL).await;
            }
            Err(DeviceError::Stock(StockError::Change { index, reason })) => {
                let line = items.values().nth(first + index).map_or(0, |listing| listing.line);
                return Err(Error::Catalog { line, reason });
            }
            outcome => return Ok(outcome?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &[u8] = b"scope,item,stock,seats\ntour,t-shirt,5000,\nleeds,arena,,1A 1B|2A 2B\n";

    #[test]
    fn reads_counted_stock_and_rows_of_seats() {
        let catalog = Catalog::read(GOOD).unwrap();
        assert_eq!(catalog.item_count(), 2);
        let Supply::Seats(SeatMap(rows)) = &catalog.0[&"leeds".parse().unwrap()]["arena"].supply else {
            panic!()
        };
        assert_eq!(rows, &[["1A", "1B"], ["2A", "2B"]]);
    }

    #[test]
    fn a_bad_line_is_reported_by_number() {
        let bad_lines: [&[u8]; 7] = [
            b"tour,cap,many,",
            b"tour,cap,,",
            b"tour,cap,1,1A",
            b"Tour,cap,1,",
            b"tour,cap",
            b"tour,t-shirt,1,",
            b"tour,\xff,1,",
        ];
        for bad in bad_lines {
            let error = Catalog::read(&[GOOD, bad, b"\ntour,mug,1,\n"].concat()[..]).unwrap_err();
            assert!(matches!(error, Error::Catalog { line: 4, .. }), "{error}");
        }
        assert!(matches!(Catalog::read(&b"item,stock\n"[..]), Err(Error::Catalog { line: 1, .. })));
    }
}
