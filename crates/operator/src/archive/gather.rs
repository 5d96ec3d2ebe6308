//! Reading a day's sales from servers into lots, a page of orders at a time.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use seamline_device::{Device, Entry, Shape};
use seamline_tickets::archive::{Archive, Lot, Stays, Whole};
use seamline_tickets::{Books, Name, SaleName, Sample};

use super::file::Writer;
use crate::Reporter;
use crate::errand::{Meter, Rows};

/// Each is a search on the server's thread, so a read asks for far fewer than it may.
const READ_PREFIXES_MAX: usize = 128;

/// How many of the sales that stay for one reason are named.
const NAMED_MAX: usize = 10;

/// The sales that stay for one reason.
#[derive(Default)]
pub struct Staying {
    pub count: u64,
    /// The first few.
    pub names: Vec<SaleName>,
}

/// How many sales were written, and which stay for each reason.
#[derive(Default)]
pub struct Gathered {
    pub sales: u64,
    pub staying: BTreeMap<Stays, Staying>,
}

struct Gatherer<'a, IsPast> {
    device: &'a Device,
    writer: &'a mut Writer,
    is_past: IsPast,
    /// The prefix of the day's orders.
    orders: String,
    lot: Lot,
    gathered: Gathered,
}

pub async fn gather(
    device: &Device,
    Archive { site, day, .. }: &Archive,
    is_past: impl Fn(&Name) -> bool,
    writer: &mut Writer,
    reporter: &dyn Reporter,
) -> Result<Gathered> {
    let shape = Sample::day(*site, day.clone()).orders();
    let (orders, lot, gathered) = (shape.prefix.clone(), Lot::default(), Gathered::default());
    let mut gatherer = Gatherer { device, writer, is_past, orders, lot, gathered };
    let (mut rows, mut meter) = (Rows::new(device, shape), Meter::new("sales read", None, reporter));
    let (mut waiting, mut previous) = (Vec::<(SaleName, Vec<Entry>)>::new(), None);
    while let Some(page) = rows.next_page().await? {
        for entry in page {
            match (Books::sale_of(&entry), waiting.last_mut()) {
                (Some(sale), Some((last, rows))) if sale == *last => rows.push(entry),
                (sale, _) => waiting.extend(sale.map(|sale| (sale, vec![entry]))),
            }
        }
        // The last name may go on in the next page, and its sales share their loose notes.
        let Some(next) = waiting.last().map(|(sale, _)| sale.unstamped()) else { continue };
        let whole =
            Vec::from_iter(waiting.drain(..waiting.partition_point(|(sale, _)| sale.unstamped() != next)));
        let last = whole.last().map(|(sale, _)| sale.unstamped());
        meter.add(whole.len() as u64);
        gatherer.take(whole, [previous.as_ref(), Some(&next)]).await?;
        previous = last.or(previous);
    }
    gatherer.take(waiting, [previous.as_ref(), None]).await?;
    gatherer.lot.finish().map_or(Ok(()), |lot| gatherer.writer.add_lot(&lot))?;
    Ok(gatherer.gathered)
}

impl<IsPast: Fn(&Name) -> bool> Gatherer<'_, IsPast> {
    /// Archives some consecutive sales, given their rows in the order book, and the names on either side of them.
    async fn take(
        &mut self,
        sales: Vec<(SaleName, Vec<Entry>)>,
        neighbours: [Option<&SaleName>; 2],
    ) -> Result<()> {
        let (loose_notes, sales): (Vec<_>, Vec<_>) =
            sales.into_iter().partition(|(sale, _)| *sale == sale.unstamped());
        let topology = self.device.topology()?;
        let sales = Vec::from_iter(
            sales.into_iter().map(|(sale, rows)| (sale, Whole::of_order(rows, &topology, &self.is_past))),
        );
        let mut others = self.read_other_books(&sales, neighbours).await?;
        let mut are_all_archived = BTreeMap::new();
        for (sale, whole) in sales {
            let rows = whole.and_then(|whole| whole.with(others.remove(&sale).unwrap_or_default()));
            let is_archived = self.add(&sale, rows)?;
            self.gathered.sales += u64::from(is_archived);
            *are_all_archived.entry(sale.unstamped()).or_insert(true) &= is_archived;
        }
        for (name, rows) in loose_notes {
            if are_all_archived.get(&name) == Some(&true) {
                self.add(&name, Ok(rows))?;
            }
        }
        Ok(())
    }

    /// Returns whether the rows are archived.
    fn add(&mut self, sale: &SaleName, rows: Result<Vec<Entry>, Stays>) -> Result<bool> {
        match rows.and_then(|rows| self.lot.add(rows)) {
            Ok(full) => full.map_or(Ok(()), |lot| self.writer.add_lot(&lot)).map(|()| true),
            Err(reason) => {
                let staying = self.gathered.staying.entry(reason).or_default();
                staying.count += 1;
                if staying.names.len() < NAMED_MAX {
                    staying.names.push(sale.clone());
                }
                Ok(false)
            }
        }
    }

    /// A read takes prefixes, and no range. The shortest that leave out the neighbours are few, and bring nothing twice.
    async fn read_other_books(
        &self,
        sales: &[(SaleName, Result<Whole, Stays>)],
        neighbours: [Option<&SaleName>; 2],
    ) -> Result<BTreeMap<SaleName, Vec<Entry>>> {
        let after_day =
            |sale: &SaleName| Sample::sale(&sale.unstamped()).orders().prefix.split_off(self.orders.len());
        let neighbours = Vec::from_iter(neighbours.into_iter().flatten().map(after_day));
        let mut prefixes = BTreeMap::<_, BTreeSet<_>>::new();
        for (sale, whole) in sales {
            let mut name = after_day(sale);
            let shared = |other: &String| {
                name.bytes().zip(other.bytes()).take_while(|(one, other)| one == other).count()
            };
            name.truncate(neighbours.iter().map(shared).max().unwrap_or(0) + 1);
            for Shape { scope, prefix } in whole.iter().flat_map(Whole::books) {
                prefixes.entry(*scope).or_default().insert(format!("{prefix}{name}"));
            }
        }
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (scope, prefixes) in prefixes {
            for prefixes in Vec::from_iter(prefixes).chunks(READ_PREFIXES_MAX) {
                for entry in Rows::under(self.device, scope, prefixes.to_vec()).all().await? {
                    if let Some(sale) = Books::sale_of(&entry) {
                        rows.entry(sale).or_default().push(entry);
                    }
                }
            }
        }
        Ok(rows)
    }
}
