//! Correcting the tenders or the tip of a sale, with no network. No unit moves, and no code changes.
//!
//! A correction is two payments in one group: one reverses what the till was told, and one enters what it is told now. Any
//! release adds those up to the right drawers. Two reversals of one payment would not add up, so only the till that took it may
//! correct it, and only by memos that no restore has set back. A refund at another till is a payment of its own, and is not touched.

use seamline_device::{Dot, Error as DeviceError, Transaction, View};
use serde::{Deserialize, Serialize};

use super::{Breakdown, Correction, Paying, PaymentError, Tender, Tendered, check_format};
use crate::books::row::{self, Nested};
use crate::books::write::{Writer, stamp};
use crate::books::{GateList, parse};
use crate::till::memo_name;
use crate::turns::Turn;
use crate::{Drawer, Error, Money, SaleName, Till};

/// Before the name of a sale's memo, this has the sale's payment as it was last corrected. It is empty once the sale is voided.
pub(crate) const CORRECTED_MEMO_PREFIX: &str = "till/corrected/";

/// A sale's payment, as it stands after a correction.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Corrected {
    /// The sale's whole name.
    pub sale: SaleName,
    /// None if the payment was so already, as after a retry.
    pub group: Option<Dot>,
    /// What the sale took, which no correction changes.
    pub total: Money,
    /// Its tenders and its tip.
    pub breakdown: Breakdown,
}

/// A payment as its till's memo has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Told {
    pub amount: Money,
    pub drawer: Drawer,
    pub breakdown: Breakdown,
}

impl Told {
    /// The drawer's tender becomes the one name for all the tenders.
    pub fn new(amount: Money, drawer: &Drawer, breakdown: Breakdown) -> Self {
        let drawer = Drawer { cashier: drawer.cashier.clone(), tender: Tendered::label(&breakdown.tenders) };
        Self { amount, drawer, breakdown }
    }

    pub fn read(memo: &[u8]) -> Result<Self, DeviceError> {
        let Nested(Self { amount, drawer, breakdown }) = row::decode(memo)?;
        Ok(Self { amount, breakdown: breakdown.restored(amount, &drawer.tender), drawer })
    }

    /// Leaves the memo. For the till's takings to count it, its name must be under the orders of its trading day.
    pub fn remember(&self, transaction: &mut Transaction<'_>, name: &str) {
        transaction.memo_with(name, &Nested((self.amount, &self.drawer, self.breakdown.stored())));
    }

    /// The payment for one of the till's own sales, with the sale's whole name.
    pub fn of_sale(view: &View<'_>, name: &SaleName) -> Result<(SaleName, Self), Error> {
        let unknown = || PaymentError::NotOwnPayment(name.clone());
        let (memo, first) = view.memos(&memo_name(name), 1)?.pop().ok_or_else(unknown)?;
        let (sale, _) = parse(name.site, &memo).ok_or_else(unknown)?;
        match view.memos(&corrected_memo(&sale), 1)?.pop() {
            _ if first.is_empty() => Err(Error::NotConfirmed(sale)),
            Some((_, last)) if last.is_empty() => Err(PaymentError::Voided(sale).into()),
            last => Ok((sale, Self::read(&last.map_or(first, |(_, last)| last))?)),
        }
    }

    /// Call it in the group that voids a sale.
    pub fn note_void(transaction: &mut Transaction<'_>, sale: &SaleName) {
        transaction.memo(&corrected_memo(sale));
    }

    fn half(&self, correction: Correction) -> Self {
        let directed = |amount: Money| if correction == Correction::Reversal { -amount } else { amount };
        let tenders = self.breakdown.tenders.iter().map(|Tendered { tender, amount, tip }| Tendered {
            tender: tender.clone(),
            amount: directed(*amount),
            tip: directed(*tip),
        });
        let breakdown = Breakdown {
            currency: self.breakdown.currency,
            taxes: Vec::new(),
            tenders: tenders.collect(),
            correction: Some(correction),
        };
        Self::new(directed(self.amount), &self.drawer, breakdown)
    }
}

impl Till {
    /// Says how one of this till's sales was really paid, in place of what was rung up. It needs no network, and a role that may void.
    ///
    /// With no tenders those stay, and the last takes any change of the tip. With no tip, that stays. A repeat writes nothing.
    pub async fn correct(
        &self,
        sale: &SaleName,
        tenders: &[Tender],
        tip: Option<Money>,
    ) -> Result<Corrected, Error> {
        self.correct_with(sale, tenders, tip, |_, _| Ok(())).await
    }

    /// Like [`Self::correct`], with the app's own edits in the correction's group.
    pub async fn correct_with(
        &self,
        sale: &SaleName,
        tenders: &[Tender],
        tip: Option<Money>,
        also: impl FnOnce(&mut Transaction<'_>, &Corrected) -> Result<(), DeviceError>,
    ) -> Result<Corrected, Error> {
        let (author, nobody) = (self.device.identity(), Drawer::default());
        check_format(&self.device)?;
        Paying { drawer: &nobody, tenders, tip: tip.unwrap_or_default() }.check()?;
        if tenders.is_empty() && tip.is_none() {
            return Err(PaymentError::Tenders.into());
        }
        Turn::follow(&self.device, sale).await;
        let found = self.device.peek(|view| Told::of_sale(view, sale));
        let (sale, _) = crate::open::once_saved(&self.device, found).await?;
        if sale.site != author.home || !self.has_sold_since_restore(&sale)? {
            return Err(PaymentError::NotOwnPayment(sale).into());
        }
        let commit = self.amend(|transaction| {
            let (sale, before) = Told::of_sale(transaction, &sale)?;
            let mut kept = Vec::from_iter(before.breakdown.tenders.iter().map(Tendered::again));
            kept.iter_mut().rev().take(1).for_each(|last| last.amount = None);
            let tenders = if tenders.is_empty() { &kept } else { tenders };
            let paying = Paying { drawer: &nobody, tenders, tip: tip.unwrap_or(before.breakdown.tip()) };
            let breakdown = Breakdown { tenders: paying.split(before.amount)?, ..before.breakdown.clone() };
            let after = Told::new(before.amount, &before.drawer, breakdown);
            let group = (after.breakdown != before.breakdown).then(|| transaction.dot());
            if group.is_some() {
                let mut books = Writer { transaction, author, sale: &sale, gate: &GateList::of(&sale) };
                books.rest_on_sale()?;
                for half in [before.half(Correction::Reversal), after.half(Correction::Entry)] {
                    books.pay(&half, Default::default(), None, &stamp(author.device, books.transaction))?;
                }
                after.remember(transaction, &corrected_memo(&sale));
            }
            let corrected = Corrected { sale, group, total: after.amount, breakdown: after.breakdown };
            also(transaction, &corrected)?;
            Ok(corrected)
        });
        match commit.await {
            Err(Error::Device(DeviceError::Forbidden(why))) => Err(PaymentError::MayNotCorrect(why).into()),
            outcome => Ok(outcome?.value),
        }
    }
}

fn corrected_memo(sale: &SaleName) -> String {
    format!("{CORRECTED_MEMO_PREFIX}{}", memo_name(sale))
}
