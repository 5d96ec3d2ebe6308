//! Voiding the sale that a till has just made, as when the wrong button was pressed.
//!
//! A void is a refund of the whole sale, from the same drawer. A till need not watch its orders for that, since it keeps a
//! memo of its last receipt. Whatever else the till does to that sale ends the memo, so it never pays for a line twice.
//! So does any change that the till is shown. A memo from before a restore proves nothing, and the order must be read.

use std::collections::BTreeMap;

use seamline_core::Dot;
use seamline_device::{Bar, Device, Entry, Error as DeviceError, Shape, Transaction, View};
use serde::{Deserialize, Serialize};

use crate::books::Book;
use crate::books::hints::tell_gates;
use crate::books::row::{self, Nested};
use crate::books::write::stamp;
use crate::later_rows::LaterRows;
use crate::open::once_saved;
use crate::till::{memo_name, write_refund};
use crate::{
    Customer, Drawer, Error, GateList, Line, News, OpenOrder, Order, Purchase, Receipt, Refund, SaleName,
    State, Till, before_acting,
};

const LAST_SALE_MEMO: &str = "till/last-sale";
/// Before the name of a sale's memo, this says that the till has been shown a change to that sale.
pub(crate) const CHANGED_MEMO_PREFIX: &str = "till/changed/";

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
    /// Refunds the whole of this till's last sale, to the cashier and tender that took it. It needs no network,
    /// unless the till was restored or salvaged after that sale.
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
        let open = before_acting(self.open_to_void(&last.sale)).await?;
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

    /// Tells the till of rows that the app has fetched by itself, so that it voids no sale that they show as changed.
    pub async fn note_fetched(&self, entries: &[Entry]) -> Result<(), Error> {
        if note_shown(&self.device, entries)? {
            // Reads go on if the disk fails.
            self.device.all_saved().await.ok();
        }
        Ok(())
    }

    /// None if the till must go by its memo. Another till may then have changed the sale unseen, just as with any refund.
    async fn open_to_void(&self, sale: &SaleName) -> Result<Option<OpenOrder>, Error> {
        let is_memo_true = self.has_sold_since_restore(sale)?;
        if !is_memo_true && !self.recover_past().await? {
            return Err(DeviceError::Offline.into());
        }
        match OpenOrder::find(&self.device, sale).await {
            Err(Error::Device(
                DeviceError::Offline
                | DeviceError::TimedOut
                | DeviceError::Barred(Bar::Expired | Bar::Unproven)
                | DeviceError::Forbidden(_)
                | DeviceError::Read(_),
            )) if is_memo_true => Ok(None),
            found => found.map(Some),
        }
    }
}

/// Takes rows that the device is shown. Remembers it if they end a place of the till's last sale, and says whether they do.
pub(crate) fn note_shown(device: &Device, entries: &[Entry]) -> Result<bool, DeviceError> {
    LaterRows::pass_on(device, entries);
    let is_news = crate::memory::note_endings(device, entries);
    Ok(note_if(device, |last| entries.iter().any(|entry| ends_a_place(entry, last)))? || is_news)
}

/// Remembers it if the till's last sale is one that has left the books.
pub(crate) fn note_archived(device: &Device, name: &SaleName) -> Result<bool, DeviceError> {
    note_if(device, |last| last == name || last.unstamped() == *name)
}

fn note_if(device: &Device, is_changed: impl FnOnce(&SaleName) -> bool) -> Result<bool, DeviceError> {
    let last = device.peek(|view| Counterfoil::read(view, LAST_SALE_MEMO))?;
    let Some(last) = last.filter(|last| !last.is_changed && is_changed(&last.sale)) else { return Ok(false) };
    // Reads go on if the disk fails. No void is saved then either.
    device.save_memo(&changed_memo(&last.sale)).ok();
    Ok(true)
}

fn ends_a_place(entry: &Entry, sale: &SaleName) -> bool {
    News::of(entry).is_some_and(|(its, news)| {
        its == *sale && matches!(news, News::Ended(_) | News::PlacesEnded(..) | News::SeveralEnded(_))
    })
}

fn changed_memo(sale: &SaleName) -> String {
    format!("{CHANGED_MEMO_PREFIX}{}", memo_name(sale))
}

/// Whether the till has changed a sale, has been shown a change, or has one in any book that it watches.
fn is_known_changed(view: &View<'_>, last: &Counterfoil) -> Result<bool, DeviceError> {
    for Shape { scope, prefix } in Book::all(&last.gate).map(|book| book.shape(&last.sale)) {
        if view.remembered(scope, &prefix)?.iter().any(|it| ends_a_place(it, &last.sale)) {
            return Ok(true);
        }
        if view.holds(scope, &prefix)
            && view.scan(scope, &prefix)?.iter().any(|it| ends_a_place(it, &last.sale))
        {
            return Ok(true);
        }
    }
    Ok(last.is_changed || view.has_memo(&changed_memo(&last.sale))?)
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
        Some(last) if is_known_changed(view, &last)? => Err(Error::ChangedSinceSale(last.sale)),
        Some(last) if last.basket.is_empty() => Err(Error::NotConfirmed(last.sale)),
        // A day that is forgotten has no takings to pay from.
        Some(last) if view.has_memo(&memo_name(&last.sale))? => Ok(last),
        _ => Err(Error::NotLastSale(name.clone())),
    }
}
