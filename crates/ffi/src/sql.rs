//! SQL and its tables. Requests and answers cross as the JSON of `docs/sql.md`, which a language reads in one call,
//! where a record would take one for each value.

use std::sync::Arc;

use seamline_core::Shape;
use seamline_device::{LiveSql, Sql};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::device::RawDevice;
use crate::error::{Result, invalid};
use crate::queries::Collectable;
use crate::tickets::RawTill;

/// A query's answer, and then each later one that differs.
#[derive(uniffi::Object)]
pub struct RawLiveSql(Collectable<Mutex<LiveSql>>);

#[uniffi::export(async_runtime = "tokio")]
impl RawDevice {
    async fn declare_table(&self, table: String) -> Result<()> {
        Ok(self.device()?.declare_table(read(&table)?).await?)
    }

    async fn drop_table(&self, name: String) -> Result<()> {
        Ok(self.device()?.drop_table(&name).await?)
    }

    async fn sql(&self, sql: String, params: String) -> Result<String> {
        written(&self.device()?.sql(&Sql { sql, params: read(&params)? }).await?)
    }

    fn live_sql(&self, sql: String, params: String) -> Result<Arc<RawLiveSql>> {
        let live = self.device()?.live_sql(Sql { sql, params: read(&params)? });
        Ok(Arc::new(RawLiveSql(Collectable::new(Mutex::new(live), self))))
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawLiveSql {
    async fn next(&self) -> Result<String> {
        written(self.0.get()?.lock().await.next().await?)
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawTill {
    async fn declare_books(&self, tables: String) -> Result<Vec<Shape>> {
        Ok(self.till.get()?.declare_books(read(&tables)?).await?)
    }

    async fn orders(&self, wanted: String) -> Result<String> {
        written(&self.till.get()?.orders(&read(&wanted)?).await?)
    }
}

fn read<T: DeserializeOwned>(json: &str) -> Result<T> {
    serde_json::from_str(json).map_err(invalid)
}

fn written(answer: &impl Serialize) -> Result<String> {
    serde_json::to_string(answer).map_err(invalid)
}
