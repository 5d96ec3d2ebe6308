//! Makes the tables, or brings those of an earlier release up to date. New tables take the same way as old ones.

use anyhow::{Context, Result, bail};
use tokio_postgres::Transaction;

use crate::Mistake;

/// Each leads to the next version. One that has been released is never changed.
const MIGRATIONS: [&str; 2] = [include_str!("schema/1.sql"), include_str!("schema/2.sql")];
/// Followers that start together take turns.
const LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('seamline'), 0)";
/// Even `IF NOT EXISTS` needs the right to create, and would wait for other followers' steps.
const FIND: &str = "
    SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'seamline'),
        ARRAY(SELECT tablename::text FROM pg_tables WHERE schemaname = 'seamline')";

pub async fn migrate(transaction: Transaction<'_>) -> Result<()> {
    transaction.batch_execute(LOCK).await?;
    let found = transaction.query_typed_one(FIND, &[]).await?;
    let (has_schema, tables): (bool, Vec<&str>) = (found.get(0), found.get(1));
    let version: i32 = if tables.contains(&"version") {
        transaction.query_typed_one("SELECT number FROM seamline.version", &[]).await?.get(0)
    } else {
        tables.contains(&"sites").into()
    };
    let Some(due) = usize::try_from(version).ok().and_then(|version| MIGRATIONS.get(version..)) else {
        bail!(Mistake(format!("the tables are of version {version}, which takes a later release")));
    };
    for statements in (!has_schema).then_some(&"CREATE SCHEMA seamline").into_iter().chain(due) {
        let running = transaction.batch_execute(statements);
        running.await.context("cannot create or upgrade the tables in the schema `seamline`")?;
    }
    Ok(transaction.commit().await?)
}
