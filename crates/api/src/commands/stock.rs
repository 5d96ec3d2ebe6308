//! What an operator does: changing stock, and seeing where it is.

use std::path::PathBuf;

use seamline_device::{Need, Scope, StockChange, Supply};
use serde_json::json;
use tokio::task::spawn_blocking;

use super::{Commands, Reply, done};
use crate::failure::{Code, Failure};
use crate::import;
use crate::request::{Item, Items, Units};
use crate::show;

impl Commands {
    pub async fn supply(&self, Items { scope, items }: Items, change: fn(Supply) -> StockChange) -> Reply {
        let change = |item: Item| item.supply().map(|(item, supply)| (item, change(supply)));
        let changes = items.into_iter().map(change).collect::<Result<_, _>>()?;
        Ok(self.device.change_stock(self.scope(scope), changes).await.map(done)?)
    }

    pub async fn held_by(&self, scope: Option<Scope>, names: Vec<String>) -> Reply {
        let life = |(holder, holdings)| show::holdings(holder, holdings);
        let devices = self.device.held_by(self.scope(scope), &names).await?;
        Ok(json!({ "devices": show::list(devices, |lives| show::list(lives, life)) }))
    }

    pub async fn withdraw(&self, units: Units) -> Reply {
        let Need { scope, item, want } = units.need(self.device.home())?;
        Ok(self.device.withdraw_stock(scope, &item, want).await.map(done)?)
    }

    pub async fn release(&self, units: Units) -> Reply {
        let Need { scope, item, want } = units.need(self.device.home())?;
        Ok(self.device.release_stock(scope, &item, want).await.map(done)?)
    }

    pub async fn import(&self, path: PathBuf) -> Reply {
        let reading = spawn_blocking(move || import::read(&path)).await;
        let catalog = reading.map_err(|error| Failure::new(Code::Failed, error))??;
        import::create(&catalog, &self.device).await?;
        Ok(json!({ "items": catalog.item_count() }))
    }

    pub async fn stock(&self, scope: Option<Scope>, item: Option<String>, touched_only: bool) -> Reply {
        let scope = self.scope(scope);
        let reports = match item {
            Some(item) => {
                let missing = || Failure::new(Code::NotFound, format!("{scope} has no item {item:?}"));
                vec![self.device.item_report(scope, &item).await?.ok_or_else(missing)?]
            }
            None => self.device.stock_report(scope, touched_only).await?,
        };
        Ok(json!({ "items": show::list(reports, show::report) }))
    }
}
