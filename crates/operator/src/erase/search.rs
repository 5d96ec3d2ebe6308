//! Finding the sales that an erasure is of, on the servers and in archives alike, before anything is erased.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use seamline_device::{Device, Entry};
use seamline_tickets::archive::{Stage, Standing};
use seamline_tickets::{Books, Customer, Error, Name, Namesakes, SaleName, Sample, is_declined, sale_naming};

use crate::Reporter;
use crate::archive::file::Reader;
use crate::archive::list::Known;
use crate::errand::{Meter, Rows};

/// Where to look, and what has been learned on the way.
pub struct Search<'a> {
    pub device: &'a Device,
    /// The archives that were given.
    pub files: &'a [PathBuf],
    /// The ids of those, and of the ones that are said to be deleted.
    pub accounted: BTreeSet<Name>,
    /// The archives that the directory or the servers know of.
    pub archives: BTreeSet<Known>,
    /// Those that may have what is to be erased, and that are not accounted for.
    pub unsearched: BTreeSet<Known>,
    /// The `pending` rows of declined sales. Only their tills know whom those were for.
    pub declined: Vec<Entry>,
    /// The sales that name one of the person's [`Namesakes`].
    pub namesakes: BTreeSet<SaleName>,
}

impl Search<'_> {
    /// The sales of every site that name such a person.
    pub async fn sales_naming(
        &mut self,
        matching: &Customer,
        reporter: &dyn Reporter,
    ) -> Result<Vec<SaleName>> {
        let (mut found, mut meter) = (BTreeSet::new(), Meter::new("rows of orders searched", None, reporter));
        let (namesakes, mut alike) = (Namesakes::of(matching), BTreeSet::new());
        let mut look_at = |entry: &Entry| {
            found.extend(sale_naming(entry, matching));
            alike.extend(namesakes.sale_in(entry));
        };
        for &site in self.device.topology()?.scopes.keys() {
            let mut rows = Rows::new(self.device, Books { site, day: None }.orders());
            while let Some(page) = rows.next_page().await? {
                page.iter().for_each(&mut look_at);
                self.archives.extend(page.iter().filter_map(Known::of_row).map(|(known, _)| known));
                meter.add(page.len() as u64);
                self.declined.extend(page.into_iter().filter(is_declined));
            }
        }
        self.each_archived_row(|entry| look_at(&entry))?;
        self.namesakes = alike;
        self.unsearched = self.left_out().cloned().collect();
        Ok(found.into_iter().collect())
    }

    /// Learns of the archives of some sales' days. Returns the ids of the finished ones, which have no sale that the servers do.
    pub async fn finished_archives(&mut self, sales: &[SaleName]) -> Result<BTreeSet<Name>> {
        let mut finished = BTreeSet::new();
        for (site, day) in BTreeSet::from_iter(sales.iter().map(|sale| (sale.site, &sale.day))) {
            let rows = Rows::new(self.device, Standing::shape(site, day)).all().await?;
            for (known, stage) in rows.iter().filter_map(Known::of_row) {
                finished.extend((stage == Stage::Finished).then(|| known.id.clone()));
                self.archives.insert(known);
            }
        }
        Ok(finished)
    }

    /// The rows in the order book of all the sales of some names, wherever they are, by the names without stamps.
    pub async fn rows_of(&self, names: &[SaleName]) -> Result<BTreeMap<SaleName, Vec<Entry>>> {
        let mut all = BTreeMap::new();
        for name in BTreeSet::from_iter(names.iter().map(SaleName::unstamped)) {
            let rows = Rows::new(self.device, Sample::sale(&name).orders()).all().await?;
            all.insert(name, rows);
        }
        self.each_archived_row(|entry| {
            let Some(name) = Books::sale_of(&entry).map(|sale| sale.unstamped()) else { return };
            let Some(rows) = all.get_mut(&name) else { return };
            let is_copy = |other: &Entry| other.key == entry.key && other.row.dots() == entry.row.dots();
            if Sample::sale(&name).orders().covers(entry.scope, &entry.key) && !rows.iter().any(is_copy) {
                rows.push(entry);
            }
        })?;
        Ok(all)
    }

    /// The one sale that a name means, given its rows. Notes the archives that may have that sale, or a namesake.
    pub fn resolve(
        &mut self,
        name: &SaleName,
        rows: &[Entry],
        finished: &BTreeSet<Name>,
    ) -> Result<SaleName> {
        let sale = seamline_tickets::sale_meant(name, rows)?;
        let is_whole = sale.as_ref() == Some(name) && seamline_tickets::has_order(name, rows);
        let may_have_it = |known: &&Known| {
            (known.site, &known.day) == (name.site, &name.day) && !(is_whole && finished.contains(&known.id))
        };
        let unsearched = Vec::from_iter(self.left_out().filter(may_have_it).cloned());
        let is_sure = unsearched.is_empty();
        self.unsearched.extend(unsearched);
        match sale {
            Some(sale) if is_sure || sale == *name => Ok(sale),
            Some(sale) => {
                Err(Error::Ambiguous(name.to_string(), sale.to_string(), "an archived sale".into()).into())
            }
            None if is_sure => Err(Error::NoSuchSale(name.clone()).into()),
            None => Err(Error::Archived(name.clone()).into()),
        }
    }

    fn left_out(&self) -> impl Iterator<Item = &Known> {
        self.archives.iter().filter(|known| !self.accounted.contains(&known.id) && known.may_exist())
    }

    fn each_archived_row(&self, mut visit: impl FnMut(Entry)) -> Result<()> {
        for path in self.files {
            let mut reader = Reader::open(path)?;
            while let Some(lot) = reader.next_lot()? {
                lot.into_iter().for_each(&mut visit);
            }
        }
        Ok(())
    }
}
