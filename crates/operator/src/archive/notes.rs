//! Joining an archive's loose notes to their sales. A file may have such a note many lots after the sale.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use seamline_device::Entry;
use seamline_tickets::{Books, SaleName};

use super::file::Reader;

/// Reads an archive's lots, with each loose note moved to just before the first row of a sale of its name.
pub struct JoinedReader {
    reader: Reader,
    /// Those that have yet to be given out.
    loose_notes: BTreeMap<SaleName, Vec<Entry>>,
}

impl JoinedReader {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut reader, mut loose_notes) = (Reader::open(path)?, BTreeMap::<_, Vec<_>>::new());
        while let Some(lot) = reader.next_lot()? {
            for entry in lot {
                if let Some(name) = Books::sale_of(&entry).filter(|name| *name == name.unstamped()) {
                    loose_notes.entry(name).or_default().push(entry);
                }
            }
        }
        Ok(Self { reader: Reader::open(path)?, loose_notes })
    }

    pub fn next_rows(&mut self) -> Result<Option<Vec<Entry>>> {
        let Some(lot) = self.reader.next_lot()? else { return Ok(None) };
        let mut rows = Vec::new();
        for entry in lot {
            let sale = Books::sale_of(&entry);
            let name = sale.as_ref().map(SaleName::unstamped);
            rows.extend(name.as_ref().and_then(|name| self.loose_notes.remove(name)).unwrap_or_default());
            rows.extend((sale.is_none() || sale != name).then_some(entry));
        }
        Ok(Some(rows))
    }
}
