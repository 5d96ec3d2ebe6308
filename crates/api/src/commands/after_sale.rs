//! What follows a sale: finding its order, transferring its tickets, voiding it, and erasing its people.

use std::time::Duration;

use seamline_device::{Error, Transaction};
use seamline_tickets::{Answer, Books, Erased, Found, Receipt, Search, before_acting};
use serde_json::json;

use super::{Commands, Reply};
use crate::failure::Failure;
use crate::request::{Erase, FindOrders, NamedSale, Transfer};
use crate::show;

impl Commands {
    pub async fn find_orders(&self, FindOrders { text, site, days, limit }: FindOrders) -> Reply {
        let search = Search { text, site, days: days.unwrap_or_default(), limit };
        let Found { orders, more } = self.till.find_orders(&search).await?;
        Ok(json!({ "orders": show::list(orders, show::order), "more": more }))
    }

    pub async fn index_orders(&self, books: &Books) -> Result<(), Failure> {
        Ok(self.till.index_orders(books).await?)
    }

    /// `also` adds edits to the transfer's group.
    pub async fn transfer(
        &self,
        Transfer { sale, line, places, to, new_line, codes }: Transfer,
        timeout: Duration,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), Error>,
    ) -> Reply {
        let order = self.till.open_to_exchange(&sale, timeout).await?;
        let transfer = seamline_tickets::Transfer { line, places, to, new_line };
        Ok(self.answer(Answer::Confirmed(self.till.transfer_with(&order, &transfer, also).await?), codes))
    }

    pub async fn erase(&self, Erase { sale, matching }: Erase, timeout: Duration) -> Reply {
        let order = self.till.open_within(&sale, timeout).await?;
        let Erased { sale, people, notes, group } =
            before_acting(self.till.erase(&order, matching.as_ref())).await?;
        Ok(
            json!({ "sale": sale, "people": people, "notes": notes, "group": group.map(|dot| dot.to_string()) }),
        )
    }

    /// `also` adds edits to the void's group.
    pub async fn void(
        &self,
        NamedSale { sale }: NamedSale,
        also: impl FnOnce(&mut Transaction<'_>, &Receipt) -> Result<(), Error>,
    ) -> Reply {
        Ok(show::refunded(&self.till.void_with(&sale, also).await?))
    }
}
