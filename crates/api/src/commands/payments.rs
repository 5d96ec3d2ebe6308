//! Takings, corrections and currencies.

use seamline_device::{Error, Scope, Transaction};
use seamline_tickets::{Corrected, Name, PaymentError, Takings, Tender};
use serde_json::{Value, json};

use super::{Commands, Reply};
use crate::failure::Failure;
use crate::request::{Correct, SetCurrency};
use crate::show;

impl Commands {
    /// A site's, or with none named this till's own.
    pub async fn takings(&self, day: Name, site: Option<Scope>, by_currency: Option<bool>) -> Reply {
        let all = match site {
            Some(site) => Takings::of_site_by_currency(&self.device, site, day).await?,
            None => self.till.takings_by_currency(day)?,
        };
        Ok(match by_currency {
            Some(true) => json!({ "currencies": show::list(&all, show::takings) }),
            _ => show::takings(&Takings::as_one(all)?),
        })
    }

    /// `also` adds edits to the correction's group.
    pub async fn correct(
        &self,
        Correct { sale, tender, tenders, tip }: Correct,
        also: impl FnOnce(&mut Transaction<'_>, &Corrected) -> Result<(), Error>,
    ) -> Reply {
        let tenders = Tender::either(tender, some_tenders(tenders)?).map_err(Failure::bad_request)?;
        Ok(show::corrected(&self.till.correct_with(&sale, &tenders, tip, also).await?))
    }

    pub async fn currency(&self, scope: Option<Scope>) -> Reply {
        Ok(json!({ "currency": self.till.catalog().currency(self.scope(scope)).await? }))
    }

    /// `also` is given the answer, and adds edits to the change's group.
    pub async fn set_currency(
        &self,
        SetCurrency { scope, currency }: SetCurrency,
        also: impl FnOnce(&mut Transaction<'_>, Value) -> Result<(), Error>,
    ) -> Reply {
        let also = super::catalog::with_answer(also);
        let commit = self.till.catalog().set_currency_with(self.scope(scope), currency, also).await?;
        Ok(super::catalog::changed(commit.dot()))
    }
}

/// An empty list is an error, or a payment that its app meant to split would be booked to no tender.
pub(super) fn some_tenders(tenders: Option<Vec<Tender>>) -> Result<Vec<Tender>, Failure> {
    match tenders {
        Some(tenders) if tenders.is_empty() => Err(Failure::bad_request(PaymentError::Tenders)),
        tenders => Ok(tenders.unwrap_or_default()),
    }
}
