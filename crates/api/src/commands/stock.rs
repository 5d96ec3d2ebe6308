//! What an operator does: changing stock, and seeing where it is.

use std::time::Duration;

use seamline_device::{Need, Scope, StockChange, StockChanges, Supply, Want};
use seamline_platform::timer::Instant;
use seamline_tickets::Name;
use serde_json::json;

use super::{Commands, Reply, done, within};
use crate::failure::{Code, Failure};
use crate::request::{Item, Items, KeyedUnits, NewItems};
use crate::show;

impl Commands {
    /// The listings come second, since only then are they true. A repeat writes any that a failure left out.
    pub async fn create_items(
        &self,
        NewItems { scope, items, key, listed }: NewItems,
        timeout: Duration,
    ) -> Reply {
        let (scope, changes) = (self.scope(scope), Item::changes(items, StockChange::Create)?);
        let (names, began_at) =
            (Vec::from_iter(changes.iter().map(|(item, _)| item.clone())), Instant::now());
        let answer = self.change_stock(scope, key, changes, timeout).await?;
        if listed != Some(false) {
            let time_left = timeout.saturating_sub(began_at.elapsed());
            within(time_left, self.device.list_as_limited(scope, &names)).await?;
        }
        Ok(answer)
    }

    pub async fn supply(&self, items: Items, change: fn(Supply) -> StockChange, timeout: Duration) -> Reply {
        let Items { scope, items, key } = items;
        self.change_stock(self.scope(scope), key, Item::changes(items, change)?, timeout).await
    }

    /// Withdraws or releases some units.
    pub async fn take(&self, units: KeyedUnits, change: fn(Want) -> StockChange, timeout: Duration) -> Reply {
        let Need { scope, item, want } = units.units.need(self.device.home())?;
        self.change_stock(scope, units.key, vec![(item, change(want))], timeout).await
    }

    /// A request with no key is given one, so that whoever gets no answer can still retry safely.
    async fn change_stock(
        &self,
        scope: Scope,
        key: Option<String>,
        changes: StockChanges,
        timeout: Duration,
    ) -> Reply {
        let key = key.unwrap_or_else(|| Name::random().to_string());
        let outcome = within(timeout, self.device.change_stock_once(scope, &key, changes)).await;
        outcome.map(done).map_err(|failure| match failure.code {
            Code::Unavailable => {
                Failure::new(failure.code, format!("{}. Retry with the key {key}", failure.message))
            }
            _ => failure,
        })
    }

    pub async fn held_by(&self, scope: Option<Scope>, names: Vec<String>) -> Reply {
        let life = |(holder, holdings)| show::holdings(holder, holdings);
        let devices = self.device.held_by(self.scope(scope), &names).await?;
        Ok(json!({ "devices": show::list(devices, |lives| show::list(lives, life)) }))
    }

    pub async fn stock(
        &self,
        scope: Option<Scope>,
        item: Option<String>,
        touched_only: bool,
        partial: Option<bool>,
    ) -> Reply {
        let (scope, if_silent) = (self.scope(scope), crate::request::if_silent(partial));
        let reports = match item {
            Some(item) => {
                let missing = || Failure::new(Code::NotFound, format!("{scope} has no item {item:?}"));
                vec![self.device.item_report_with(scope, &item, if_silent).await?.ok_or_else(missing)?]
            }
            None => self.device.stock_report_with(scope, touched_only, if_silent).await?,
        };
        Ok(json!({ "items": show::list(reports, show::report) }))
    }
}
