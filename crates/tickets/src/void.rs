//! Voiding the sale that a till has just made, as when the wrong button was pressed.
//!
//! A void is a refund of the whole sale, to the tenders that took it and with its tip. A till need not watch its orders for that, since it keeps a
//! memo of its last receipt. Whatever else the till does to that sale ends the memo, so it never pays for a line twice.
//! So does any change that the till is shown. A memo from before a restore proves nothing, and the order must be read.

use std::time::Duration;

use seamline_core::{Dot, HolderId};
use seamline_device::{Bar, Device, Entry, Error as DeviceError, Lookout, Shape, Transaction, View};
use serde::{Deserialize, Serialize};

use crate::books::hints::tell_gates;
use crate::books::row::{self, Nested};
use crate::books::write::{Exchange, Writer, stamp};
use crate::books::{Book, Intent};
use crate::later_rows::LaterRows;
use crate::open::{held_rows, hinted_endings, once_saved};
use crate::order_of_calls::{asking, note_sale};
use crate::payments::{Bill, Paying, PaymentError, Told, check_format};
use crate::till::memo_name;
use crate::turns::Turn;
use crate::{
    Drawer, Error, GateList, Landmark, Line, News, OpenOrder, Order, Purchase, Receipt, SaleName, Tendered,
    Till,
};

/// Has a till remember a change to its last sale, whichever part of its app was shown that.
pub(crate) const LOOKOUT: Lookout = Lookout {
    on_shown: |device, entries| drop(note_shown(device, entries)),
    before_unwatching: |device| drop(note_watched(device)),
};
/// How long later calls wait while a void asks a server whether its sale has changed.
const TURN_TIME: Duration = Duration::from_millis(500);
const LAST_SALE_MEMO: &str = "till/last-sale";
/// Before the name of a sale's memo, this says that the till has made or been shown a change to that sale.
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
    /// It follows the rest in the memo.
    #[serde(skip)]
    bill: Bill,
}

impl Counterfoil {
    pub fn new(
        Receipt { sale, gate, group, sold, .. }: &Receipt,
        Intent { drawer, bill, .. }: &Intent,
    ) -> Self {
        let basket = sold.iter().map(|line| Nested(line.detail.clone())).collect();
        Self {
            sale: sale.clone(),
            gate: gate.clone(),
            group: *group,
            basket,
            drawer: drawer.clone(),
            is_changed: false,
            bill: bill.with_notes_of(sold),
        }
    }

    /// The first whose memo's name has a prefix.
    pub fn read(view: &View<'_>, prefix: &str) -> Result<Option<Self>, DeviceError> {
        let memo = view.memos(prefix, 1)?.pop().map(|(_, value)| row::decode_with_rest(&value));
        Ok(memo.transpose()?.map(|(counterfoil, bill)| Self { bill, ..counterfoil }))
    }

    pub fn keep_as(&self, transaction: &mut Transaction<'_>, memo: &str) {
        transaction.memo_with(memo, &(self, &self.bill));
    }

    /// For a sale that is being made.
    pub fn keep_unless_overtaken(&self, transaction: &mut Transaction<'_>) {
        if note_sale() {
            self.keep_as_last(transaction);
        }
    }

    fn keep_as_last(&self, transaction: &mut Transaction<'_>) {
        self.keep_as(transaction, LAST_SALE_MEMO);
    }

    /// For a pending sale that is now confirmed. It must not displace one that the till has made since.
    pub fn keep_if_still_last(&self, transaction: &mut Transaction<'_>) -> Result<(), DeviceError> {
        if Self::read(transaction, LAST_SALE_MEMO)?.is_some_and(|last| last.sale == self.sale) {
            self.keep_as_last(transaction);
        }
        Ok(())
    }

    fn has_spent_rights_of(&self, holder: HolderId) -> bool {
        self.basket.iter().flat_map(|Nested(line)| &line.spends).any(|spend| spend.grant.holder == holder)
    }

    pub fn into_receipt(self) -> Result<Receipt, Error> {
        let sold = self.lines();
        Ok(Receipt::empty(self.sale, self.gate, self.group).of_basket(sold, &self.bill, &self.drawer)?)
    }

    fn lines(&self) -> Vec<Line<Purchase>> {
        let mut basket = Vec::from_iter(self.basket.iter().map(|Nested(purchase)| purchase.clone()));
        self.bill.note(&mut basket);
        Line::basket(basket.into_iter().map(|purchase| (purchase.count(), purchase)))
    }
}

impl Till {
    /// Refunds the whole of this till's last sale, and its tip, to the cashier and tenders that took it. It needs no network.
    /// A till that was restored or salvaged after that sale may have corrected it, and so must read its ledger first.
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
        Turn::follow(&self.device, sale).await;
        let last = once_saved(&self.device, self.device.peek(|view| voidable(view, sale))).await?;
        let open = self.open_to_void(&last).await?;
        let author = self.device.identity();
        let may_lack_correction = self.may_lack_correction(&last).await?;
        let commit = self.amend(|transaction| {
            // It was the last sale when the void was asked for, whatever has been sold since.
            let last = unchanged(transaction, last, sale)?;
            let order = Order::as_sold(last.sale.clone(), last.gate.clone(), last.lines(), &last.bill);
            let now = open.as_ref().map(|open| open.read(transaction)).transpose()?;
            if now.is_some_and(|now| now.lines != order.lines) {
                return Err(Error::ChangedSinceSale(order.sale));
            }
            if !hinted_endings(&self.device, &order.sale, &order.gate_lists()).is_empty() {
                return Err(Error::ChangedSinceSale(order.sale));
            }
            let (_, Told { drawer, breakdown, .. }) = Told::of_sale(transaction, &order.sale)?;
            if may_lack_correction {
                return Err(PaymentError::NotOwnPayment(order.sale).into());
            }
            let tenders = Vec::from_iter(breakdown.tenders.iter().map(Tendered::again));
            let refund = Exchange {
                order: &order,
                ended: order.lines.iter().map(|line| (line, line.places.clone())).collect(),
                sold: None,
                paying: Paying { drawer: &drawer, tenders: &tenders, tip: -breakdown.tip() },
                day: None,
                stamp: stamp(author.device, transaction),
                entries_seen: &[],
            };
            let receipt =
                Writer { transaction, author, sale: &order.sale, gate: &order.gate }.exchange(refund)?;
            Told::note_void(transaction, &order.sale);
            tell_gates(&self.device, transaction, &order.sale, &order.gate_lists());
            also(transaction, &receipt)?;
            Ok(receipt)
        });
        match commit.await {
            Err(Error::Device(DeviceError::Forbidden(forbidden))) => Err(Error::MayNotVoid(forbidden)),
            outcome => Ok(outcome?.value),
        }
    }

    /// If some rows show the till's last sale as changed, waits until no crash can make it forget that, and void the sale.
    pub async fn note_fetched(&self, entries: &[Entry]) -> Result<(), Error> {
        if note_shown(&self.device, entries)? {
            // Reads go on if the disk fails.
            self.device.all_saved().await.ok();
        }
        Ok(())
    }

    /// Only the ledger, which a cashier may not read, shows a correction that the till has forgotten.
    async fn may_lack_correction(&self, last: &Counterfoil) -> Result<bool, Error> {
        if self.remembers_all_of(last)? || check_format(&self.device).is_err() {
            return Ok(false);
        }
        let Shape { scope, prefix } = Book::Ledger.shape(&last.sale);
        match asking(TURN_TIME, self.device.fetch(scope, &[], &[&prefix])).await {
            Ok(ledger) => Ok(!matches!(&ledger.entries[..], [sale] if sale.key == prefix)),
            Err(DeviceError::Forbidden(_)) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    fn remembers_all_of(&self, last: &Counterfoil) -> Result<bool, Error> {
        // Format 34 did not note which sales came after a restore. But each restore gives the till a new holder id.
        Ok(self.has_sold_since_restore(&last.sale)? || last.has_spent_rights_of(self.device.holder()))
    }

    /// None if the till must go by its memo. Another till may then have changed the sale unseen, just as with any refund.
    async fn open_to_void(&self, last: &Counterfoil) -> Result<Option<OpenOrder>, Error> {
        let (device, sale) = (&self.device, &last.sale);
        let is_memo_true = self.remembers_all_of(last)?;
        if !is_memo_true && !self.recover_past().await? {
            return Err(DeviceError::Offline.into());
        }
        let found = if device.peek(|view| held_rows(view, sale))?.is_some() {
            OpenOrder::find_to_change(device, sale).await
        } else {
            asking(TURN_TIME, OpenOrder::find(device, sale)).await
        };
        match found {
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

pub(crate) fn last_sale(view: &View<'_>) -> Result<Option<SaleName>, DeviceError> {
    Ok(Counterfoil::read(view, LAST_SALE_MEMO)?.map(|last| last.sale))
}

/// Takes rows that the device is shown. Remembers it if they end a place of the till's last sale, and says whether they do.
pub(crate) fn note_shown(device: &Device, entries: &[Entry]) -> Result<bool, DeviceError> {
    LaterRows::pass_on(device, entries);
    crate::dates::note_markers(device, entries);
    if !entries.iter().any(|entry| entry.key.contains(Landmark::Ending.key_part())) {
        return Ok(false);
    }
    let is_news = crate::memory::note_endings(device, entries);
    Ok(note_if(device, |_, last| Ok(entries.iter().any(|entry| ends_a_place(entry, &last.sale))))? || is_news)
}

/// Remembers it if a book that the device watches has a change to the till's last sale.
fn note_watched(device: &Device) -> Result<bool, DeviceError> {
    note_if(device, is_known_changed)
}

/// Remembers it if the till's last sale is one that has left the books.
pub(crate) fn note_archived(device: &Device, name: &SaleName) -> Result<bool, DeviceError> {
    note_if(device, |_, last| Ok(last.sale == *name || last.sale.unstamped() == *name))
}

fn note_if(
    device: &Device,
    is_changed: impl FnOnce(&View<'_>, &Counterfoil) -> Result<bool, DeviceError>,
) -> Result<bool, DeviceError> {
    let changed = device.peek(|view| match Counterfoil::read(view, LAST_SALE_MEMO)? {
        Some(last) if !last.is_changed && is_changed(view, &last)? => Ok::<_, DeviceError>(Some(last)),
        _ => Ok(None),
    });
    let Some(last) = changed? else { return Ok(false) };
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
    // A void may still be under way when its sale is no longer the last.
    transaction.memo(&changed_memo(sale));
    Ok(())
}

fn voidable(view: &View<'_>, name: &SaleName) -> Result<Counterfoil, Error> {
    let last = Counterfoil::read(view, LAST_SALE_MEMO)?;
    let last = last.filter(|last| last.sale == *name || last.sale.unstamped() == *name);
    unchanged(view, last.ok_or_else(|| Error::NotLastSale(name.clone()))?, name)
}

fn unchanged(view: &View<'_>, last: Counterfoil, name: &SaleName) -> Result<Counterfoil, Error> {
    if is_known_changed(view, &last)? {
        Err(Error::ChangedSinceSale(last.sale))
    } else if last.basket.is_empty() {
        Err(Error::NotConfirmed(last.sale))
    } else if view.has_memo(&memo_name(&last.sale))? {
        Ok(last)
    } else {
        // A day that is forgotten has no takings to pay from.
        Err(Error::NotLastSale(name.clone()))
    }
}
