//! Selling, refunding and scanning, for a runtime that drives a [`seamline_device::Replica`] itself, as the simulator does.

use seamline_device::{Identity, Spends, Transaction};

use crate::gate::{Attempt, Entrance};
use crate::till::{write_refund, write_sale};
use crate::{Direction, Error, GateList, Name, Order, Receipt, Refund, Sale, SaleName, Scanned};

/// Writes in a transaction just what a [`crate::Till`] or a [`crate::Gate`] would. It has no clock or randomness of its own.
///
/// It counts its stamps itself, so it must be all that writes to the books in its device's run.
#[derive(Debug)]
pub struct Scribe {
    device: Identity,
    stamps_made: u64,
}

impl Scribe {
    /// The scribe of a device.
    pub fn new(device: Identity) -> Self {
        Self { device, stamps_made: 0 }
    }

    /// As [`Sale::write`].
    pub fn sell(
        &mut self,
        transaction: &mut Transaction<'_>,
        sale: Sale,
        spends: Spends,
    ) -> Result<Receipt, Error> {
        let intent = sale.into_intent(&self.stamp(transaction))?;
        write_sale(transaction, &self.device, &intent, spends)
    }

    /// As [`crate::Till::refund`]. The order must have been read in this transaction.
    pub fn refund(
        &mut self,
        transaction: &mut Transaction<'_>,
        order: &Order,
        refund: &Refund,
    ) -> Result<Receipt, Error> {
        let stamp = self.stamp(transaction);
        write_refund(transaction, &self.device, order, refund, stamp)
    }

    /// As [`crate::Gate::scan_sale`], at a gate of one day that admits to every item.
    pub fn scan_sale(
        &mut self,
        transaction: &mut Transaction<'_>,
        day: Name,
        sale: &SaleName,
        count: Option<u64>,
        direction: Direction,
        id: &Name,
    ) -> Result<Option<Scanned>, Error> {
        let entrance = Entrance { list: GateList { site: self.device.home, day }, items: Vec::new() };
        let attempt = Attempt { direction, id, stamp: self.stamp(transaction) };
        entrance.scan_sale(transaction, sale, count, attempt, None)
    }

    fn stamp(&mut self, transaction: &Transaction<'_>) -> Name {
        self.stamps_made += 1;
        Name::nth_stamp(self.device.device, transaction.dot().writer, self.stamps_made)
    }
}
