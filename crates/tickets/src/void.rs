//! Voiding the sale that a till has just made, as when the wrong button was pressed.
//!
//! A void is a refund of the whole sale, from the same drawer. A till need not watch its orders for that, since it keeps a
//! memo of its last receipt. Whatever else the till does to that sale ends the memo, so it never pays for a line twice.

use std::collections::BTreeMap;

use seamline_core::Dot;
use seamline_device::{Error as DeviceError, Transaction, View};
use serde::{Deserialize, Serialize};

use crate::books::hints::tell_gates;
use crate::books::row::{self, Nested};
use crate::books::write::stamp;
use crate::open::once_saved;
use crate::till::{memo_name, write_refund};
use crate::{
    Customer, Drawer, Error, GateList, Line, Order, Purchase, Receipt, Refund, SaleName, State, Till,
};

const LAST_SALE_MEMO: &str = "till/last-sale";

/// A sale's receipt as a memo has it. It has nothing of the customer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Counterfoil {
    sale: SaleName,
    gate: GateList,
    group: Dot,
    /// Empty if the sale is pending, or was declined.
    basket: Vec<Nested<Purchase>>,
    drawer: Drawer,
    /// Whether this till has since refunded, upgraded, transferred or voided any of it.
    is_changed: bool,
}

impl Counterfoil {
    pub fn new(Receipt { sale, gate, group, sold, .. }: &Receipt, drawer: &Drawer) -> Self {
        let basket = sold.iter().map(|line| Nested(line.detail.clone())).collect();
        Self {
            sale: sale.clone(),
            gate: gate.clone(),
            group: *group,
            basket,
            drawer: drawer.clone(),
            is_changed: false,
        }
    }

    /// The first whose memo's name has a prefix.
    pub fn read(view: &View<'_>, prefix: &str) -> Result<Option<Self>, DeviceError> {
        Ok(view.memos(prefix, 1)?.pop().map(|(_, value)| row::decode(&value)).transpose()?)
    }

    pub fn keep_as_last(&self, transaction: &mut Transaction<'_>) {
        transaction.memo_with(LAST_SALE_MEMO, self);
    }

    /// For a pending sale that is now confirmed. It must not displace one that the till has made since.
    pub fn keep_if_still_last(&self, transaction: &mut Transaction<'_>) -> Result<(), DeviceError> {
        if Self::read(transaction, LAST_SALE_MEMO)?.is_some_and(|last| last.sale == self.sale) {
            self.keep_as_last(transaction);
        }
        Ok(())
    }

    pub fn into_receipt(self) -> Receipt {
        let sold = Line::basket(self.basket.into_iter().map(|Nested(purchase)| (purchase.count(), purchase)));
        Receipt { sale: self.sale, gate: self.gate, group: self.group, sold, ended: Vec::new() }
    }
}

impl Till {
    /// Refunds the whole of this till's last sale, to the cashier and tender that took it. It needs no network.
    ///
    /// The sale must be named, so that a second tap voids no other. The role needs `refund`, or `$void/` under `sell`.
    pub async fn void(&self, sale: &SaleName) -> Result<Receipt, Error> {
        self.void_with(sale, |_, _| Ok(())).await
    }

    /// Like [`Self::void`], with the app's own edits in the void's group.
    pub async fn void_with(
        &self,
        sale: &SaleName,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), DeviceError>,
    ) -> Result<Receipt, Error> {
        let last = once_saved(&self.device, self.device.peek(|view| voidable(view, sale))).await?;
        // Another till may have changed the sale. Offline, this one cannot know, just as with any refund.
        let open = match self.open_at_once(&last.sale).await {
            Ok(open) => Some(open),
            Err(Error::Device(
                DeviceError::Offline
                | DeviceError::TimedOut
                | DeviceError::Forbidden(_)
                | DeviceError::Read(_),
            )) => None,
            Err(error) => return Err(error),
        };
        let author = self.device.identity();
        let commit = self.device.transact(|transaction| {
            let last = voidable(transaction, sale)?;
            let refund = Refund { drawer: last.drawer.clone(), ..Refund::default() };
            let Receipt { sale, gate, sold: lines, .. } = last.into_receipt();
            if open
                .as_ref()
                .map(|open| open.read(transaction))
                .transpose()?
                .is_some_and(|now| now.lines != lines)
            {
                return Err(Error::ChangedSinceSale(sale));
            }
            let (state, customer) = (State::Confirmed, Customer::new());
            let order = Order {
                sale,
                state,
                gate,
                customer,
                lines,
                notes: BTreeMap::new(),
                transfers: BTreeMap::new(),
            };
            let stamp = stamp(author.device, transaction);
            let receipt = write_refund(transaction, author, &order, &refund, stamp)?;
            tell_gates(&self.device, transaction, &order.sale, &order.gate_lists());
            also(transaction, &receipt)?;
            Ok(receipt)
        });
        match commit.await {
            Err(Error::Device(DeviceError::Forbidden(forbidden))) => Err(Error::MayNotVoid(forbidden)),
            outcome => Ok(outcome?.value),
        }
    }
}

/// Call it in every group that ends a place of a sale.
pub(crate) fn note_change(transaction: &mut Transaction<'_>, sale: &SaleName) -> Result<(), DeviceError> {
    if let Some(last) = Counterfoil::read(transaction, LAST_SALE_MEMO)?.filter(|last| last.sale == *sale) {
        Counterfoil { is_changed: true, ..last }.keep_as_last(transaction);
    }
    Ok(())
}

fn voidable(view: &View<'_>, name: &SaleName) -> Result<Counterfoil, Error> {
    let last = Counterfoil::read(view, LAST_SALE_MEMO)?;
    match last.filter(|last| last.sale == *name || last.sale.unstamped() == *name) {
        Some(last) if last.is_changed => Err(Error::ChangedSinceSale(last.sale)),
        Some(last) if last.basket.is_empty() => Err(Error::NotConfirmed(last.sale)),
        // A day that is forgotten has no takings to pay from.
        Some(last) if view.has_memo(&memo_name(&last.sale))? => Ok(last),
        _ => Err(Error::NotLastSale(name.clone())),
    }
}
