//! Scanning tickets, with or without a network.

use std::time::SystemTime;

use seamline_device::{Device, Dot, View};

use crate::books::write::Writer;
use crate::books::{Book, ScanRow};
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
    /// Repeating a scan's id repeats its verdict, so a caller that lost the answer can ask again.
    pub async fn scan(&self, sale: &SaleName, id: &Name) -> Result<Option<(Verdict, Option<Dot>)>, Error> {
        let commit = self.device.transact(|transaction| {
            let Some(ticket) = self.find(transaction, sale)? else { return Ok(None) };
            if let Some(earlier) = ticket.scans.iter().find(|scan| scan.id == *id) {
                return Ok(Some(earlier.verdict));
            }
            let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let clock_ms = clock.as_millis().try_into().unwrap_or(u64::MAX);
            let scan = ScanRow { scans_seen: ticket.scans.len(), clock_ms, verdict: ticket.verdict() };
            Writer { transaction, sale, gate: &self.list }.scan(id, &scan)?;
            Ok::<_, Error>(Some(scan.verdict))
        });
        let commit = commit.await?;
        Ok(commit.value.map(|verdict| (verdict, commit.dot())))
    }

    fn find(&self, view: &View<'_>, sale: &SaleName) -> Result<Option<Ticket>, Error> {
        let shape = Book::Gate(&self.list).shape(sale);
        Ok(Ticket::read_all(&view.scan(shape.scope, &shape.prefix)?).next().transpose()?)
    }
}
