//! Scanning tickets, with or without a network.

use seamline_device::{Device, Dot, View};

use crate::books::Book;
use crate::books::write::Writer;
use crate::open::only_sale;
use crate::{Error, GateList, Name, SaleName, Ticket, Verdict};

/// A device at its home site's gates on one day. It must watch its list's [`GateList::shape`].
#[derive(Debug, Clone)]
pub struct Gate {
    device: Device,
    list: GateList,
}

impl Gate {
    /// The gate on a device, for a day.
    pub fn new(device: Device, day: Name) -> Self {
        Self { list: GateList { site: device.home(), day }, device }
    }

    /// The list that it admits by.
    pub fn list(&self) -> &GateList {
        &self.list
    }

    /// A sale's entry. None if it is for another site or day, is not confirmed, or has not reached this gate.
    pub fn ticket(&self, sale: &SaleName) -> Result<Option<Ticket>, Error> {
        self.device.read(|view| self.find(view, sale))
    }

    /// Judges a ticket, and saves the scan whatever the verdict. None, and no scan, if it is not on the list.
    ///
    /// Repeating a scan's id at this gate repeats its verdict, so a caller that lost the answer can ask again.
    pub async fn scan(&self, sale: &SaleName, id: &Name) -> Result<Option<(Verdict, Option<Dot>)>, Error> {
        let author = self.device.identity();
        let tag = author.device.tag();
        let commit = self.device.transact(|transaction| {
            let Some(ticket) = self.find(transaction, sale)? else { return Ok(None) };
            let mut own = ticket.scans.iter().filter(|scan| scan.stamped_id.as_str().ends_with(&tag));
            if let Some(earlier) = own.find(|scan| scan.id == id.unstamped()) {
                return Ok(Some(earlier.verdict));
            }
            let verdict = ticket.verdict();
            let mut books = Writer { transaction, author, sale: &ticket.sale, gate: &self.list };
            books.scan(id, ticket.scans.len(), verdict)?;
            Ok::<_, Error>(Some(verdict))
        });
        let commit = commit.await?;
        Ok(commit.value.map(|verdict| (verdict, commit.dot())))
    }

    fn find(&self, view: &View<'_>, sale: &SaleName) -> Result<Option<Ticket>, Error> {
        let shape = Book::Gate(&self.list).shape(sale);
        let entries = view.scan(shape.scope, &shape.prefix)?;
        only_sale(sale, &entries)?;
        Ok(Ticket::read_all(&entries).next().transpose()?)
    }
}
