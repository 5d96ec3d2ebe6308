//! Reserving a basket, and then confirming or cancelling it.

use seamline_device::{Error, Transaction};
use seamline_tickets::{Answer, Confirmation, Receipt};
use serde_json::{Value, json};

use super::payments::some_tenders;
use super::{Commands, Reply};
use crate::failure::Failure;
use crate::request::{Confirm, NamedSale, Sell, milliseconds};
use crate::show;

impl Commands {
    /// `also` rehearses the edits that a confirmation will add to the sale's group.
    pub async fn reserve(
        &self,
        sell: Sell,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), Error>,
    ) -> Reply {
        if sell.pending == Some(true) || sell.codes == Some(true) || !sell.edits.is_empty() {
            return Err(Failure::bad_request(
                "a reservation is never `pending`, and has no `codes` or `edits` until it is confirmed",
            ));
        }
        let lasts = sell.lasts_ms.map(milliseconds);
        let outcome = self.till.reserve_with(self.sale(sell)?, lasts, also).await?;
        Ok(outcome.map_or_else(show::refused, |reservation| show::reservation(&reservation)))
    }

    /// What [`Self::reserve`] would answer, if that is a refusal which [needs no wait](seamline_tickets::Till::refuse_at_once).
    pub fn refuse_reservation_at_once(&self, sell: Sell) -> Option<Value> {
        let (is_plain, lasts) = (sell.pending != Some(true) && sell.codes != Some(true), sell.lasts_ms);
        let is_plain = is_plain && sell.edits.is_empty();
        let sale = self.sale(sell).ok().filter(|_| is_plain)?;
        self.till.refuse_at_once(&sale, lasts.map(milliseconds)).map(show::refused)
    }

    /// `also` adds edits to the sale's group.
    pub async fn confirm(
        &self,
        Confirm { sale, customer, cashier, tender, tenders, tip, edits, codes }: Confirm,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), Error>,
    ) -> Reply {
        let confirmation = Confirmation { customer, cashier, tender, tenders: some_tenders(tenders)?, tip };
        self.follow_reads(&edits).await;
        let also = |transaction: &mut Transaction<'_>, receipt: &Receipt| {
            self.make_edits(transaction, &edits).and_then(|()| also(transaction, receipt))
        };
        let receipt = self.till.confirm_with(&sale, confirmation, also).await?;
        Ok(self.answer(Answer::Confirmed(receipt), codes))
    }

    pub async fn cancel(&self, NamedSale { sale }: NamedSale) -> Reply {
        Ok(json!({ "cancelled": self.till.cancel(&sale).await? }))
    }

    pub async fn reservations(&self) -> Reply {
        Ok(json!({ "reservations": show::list(&self.till.reservations().await?, show::reservation) }))
    }
}
