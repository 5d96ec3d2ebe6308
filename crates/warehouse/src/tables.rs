//! The tables in PostgreSQL, and one step of a site. Users' text reaches them only as a parameter.

use std::collections::BTreeSet;
use std::mem;

use anyhow::{Context, Result};
use rustls::ClientConfig;
use serde_json::Value;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::stream::{Page, Source};

/// Followers that start together take turns.
const LOCK_SCHEMA: &str = "SELECT pg_advisory_xact_lock(hashtext('seamline'), 0)";
/// The lock ends with the connection, which PostgreSQL would otherwise take hours to find dead.
const SETTINGS: &str =
    "SET tcp_keepalives_idle = 30; SET tcp_keepalives_interval = 10; SET tcp_keepalives_count = 3;
    SET jit = off; SET plan_cache_mode = force_custom_plan";
const LOCK_SITE: &str = "SELECT pg_try_advisory_lock(hashtext('seamline site'), hashtext($1))";
const FORGET_ARCHIVE: &str = "DELETE FROM seamline.archived_days WHERE site = $1 AND day = $2";
const SAVE_TOKEN: &str = "
    INSERT INTO seamline.sites VALUES ($1, $2, now()) ON CONFLICT (site) DO UPDATE SET token = $2, changed_at = now()";

pub struct Tables(Client);

/// Nothing of it shows until it is committed.
pub struct Step<'a> {
    transaction: Transaction<'a>,
    source: &'a Source,
    is_first: bool,
    is_reset: bool,
    archived: BTreeSet<String>,
    missed: BTreeSet<String>,
}

impl Tables {
    pub async fn connect(config: &Config, tls: &ClientConfig) -> Result<Self> {
        let connecting = config.connect(MakeRustlsConnect::new(tls.clone()));
        let (client, connection) = connecting.await.context("cannot connect to PostgreSQL")?;
        // If it fails, so does the client's next call.
        tokio::spawn(connection);
        client.batch_execute(SETTINGS).await?;
        Ok(Self(client))
    }

    pub async fn create(&mut self) -> Result<()> {
        let transaction = self.0.transaction().await?;
        transaction.batch_execute(LOCK_SCHEMA).await?;
        // Even `IF NOT EXISTS` would wait for other followers' steps.
        if transaction.query_one("SELECT to_regclass('seamline.sites') IS NULL", &[]).await?.get(0) {
            let creating = transaction.batch_execute(include_str!("schema.sql"));
            creating.await.context("cannot create the tables in the schema `seamline`")?;
        }
        Ok(transaction.commit().await?)
    }

    pub async fn try_to_lock(&self, site: &str) -> Result<bool> {
        Ok(self.0.query_one(LOCK_SITE, &[&site]).await?.get(0))
    }

    pub async fn token(&self, site: &str) -> Result<Option<String>> {
        let row = self.0.query_opt("SELECT token FROM seamline.sites WHERE site = $1", &[&site]).await?;
        Ok(row.map(|row| row.get(0)))
    }

    pub async fn begin<'a>(&'a mut self, source: &'a Source, is_first: bool) -> Result<Step<'a>> {
        let transaction = self.0.transaction().await?;
        let (archived, missed) = Default::default();
        Ok(Step { transaction, source, is_first, is_reset: false, archived, missed })
    }
}

impl Step<'_> {
    /// Returns the page's token, if it is whole.
    pub async fn add(&mut self, page: Page) -> Result<Option<String>> {
        self.is_reset |= page.reset;
        for day in page.unarchived {
            self.archived.remove(&day);
            self.missed.remove(&day);
            self.transaction.execute(FORGET_ARCHIVE, &[&self.source.home, &day]).await?;
        }
        self.archived.extend(page.archived);
        self.missed.extend(page.missed);
        for (sales, is_late) in [(page.sales, false), (page.after_archive, true)] {
            if !sales.is_empty() {
                let mut sales = Value::Array(sales);
                replace_nuls(&mut sales);
                self.transaction.execute("CALL seamline.put_sales($1, $2)", &[&sales, &is_late]).await?;
            }
        }
        Ok(page.token)
    }

    pub async fn commit(mut self, token: &str) -> Result<()> {
        let Source { home: site, days, .. } = self.source;
        if self.is_first {
            self.missed.extend(self.archived.clone());
        }
        let (archived, missed) = (Vec::from_iter(self.archived), Vec::from_iter(self.missed));
        if self.is_reset {
            self.transaction.execute("CALL seamline.end_reset($1, $2, $3)", &[site, days, &archived]).await?;
        }
        if !archived.is_empty() || !missed.is_empty() {
            self.transaction
                .execute("CALL seamline.note_archives($1, $2, $3)", &[site, &archived, &missed])
                .await?;
        }
        self.transaction.execute(SAVE_TOKEN, &[site, &token]).await?;
        self.transaction.commit().await?;
        for day in missed {
            tracing::warn!(
                "{site}'s day {day} was archived while this was behind, so the tables may lack some of its sales"
            );
        }
        Ok(())
    }
}

/// PostgreSQL takes no such character in any text, and one cashier's name must not stop a site.
fn replace_nuls(value: &mut Value) {
    let replace = |text: &str| text.replace('\0', "\u{fffd}");
    match value {
        Value::String(text) if text.contains('\0') => *text = replace(text),
        Value::Array(values) => values.iter_mut().for_each(replace_nuls),
        Value::Object(fields) => {
            if fields.keys().any(|name| name.contains('\0')) {
                *fields =
                    mem::take(fields).into_iter().map(|(name, value)| (replace(&name), value)).collect();
            }
            fields.values_mut().for_each(replace_nuls);
        }
        _ => {}
    }
}
