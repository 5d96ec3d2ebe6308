//! The tables in PostgreSQL, and one step of a site. Users' text reaches them only as a parameter.
//!
//! A pooler may give each transaction another connection, and a failover may take back a commit. So nothing here outlasts
//! a transaction: no lock, setting or prepared statement. Each step locks its site, and reads that site's place afresh.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, IsolationLevel, Transaction};

use crate::database::Database;
use crate::schema;
use crate::stream::{Page, Source};

/// A site stays with one gateway until no step has come through that for this long. Any other begins with a reset.
pub const LEASE_TIME: Duration = Duration::from_secs(15);

/// A follower that is paused or cut off must not keep its lock. And within a first step the planner takes the tables for
/// empty, and would read all of each for every page.
const SETTINGS: &str = "
    SET LOCAL idle_in_transaction_session_timeout = '60s';
    SET LOCAL jit = off; SET LOCAL plan_cache_mode = force_custom_plan; SET LOCAL enable_seqscan = off";
const TAKE_SITE: &str = "
    INSERT INTO seamline.followers AS holder VALUES ($1, $2, clock_timestamp())
    ON CONFLICT (site) DO UPDATE SET gateway = $2, seen_at = clock_timestamp()
    WHERE holder.gateway = $2 OR abs(extract(epoch FROM clock_timestamp() - holder.seen_at)) > $3";
const READ_PLACE: &str = "SELECT token, days, is_reread_due FROM seamline.sites WHERE site = $1";
const FORGET_ARCHIVE: &str = "DELETE FROM seamline.archived_days WHERE site = $1 AND day = $2";
const SAVE_PLACE: &str = "
    INSERT INTO seamline.sites VALUES ($1, $2, now(), $3, $4)
    ON CONFLICT (site) DO UPDATE SET token = $2, changed_at = now(), days = $3, is_reread_due = $4";
/// All that the tables take of an event. A parameter can end up in PostgreSQL's log, which no erasure reaches.
const FIELDS: &str = "
    sale order ledger state currency broken lines line item count seats price total tax_rate tax ended ended_places
    payments payment key group site day clock_ms till cashier tenders tender amount tip";

pub struct Tables(Client);

/// How far the tables have followed a site.
#[derive(Clone)]
pub struct Place {
    pub token: String,
    /// None for every day.
    days: Option<Vec<String>>,
    /// Whether the tables may have sales that the site no longer has, and of which its stream will never tell.
    pub is_reread_due: bool,
}

/// Nothing of it shows until it is committed.
pub struct Step<'a> {
    transaction: Transaction<'a>,
    source: &'a Source,
    /// None before a site's first step.
    pub place: Option<Place>,
    /// Random, since a transaction's own id comes again in a database that was loaded from a dump.
    id: String,
    is_reset: bool,
    has_unarchived: bool,
    archived: BTreeSet<String>,
    missed: BTreeSet<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("another follower has {0}")]
pub struct Taken(String);

impl Tables {
    pub async fn open(database: &Database) -> Result<Self> {
        let mut tables = Self(database.connect().await?);
        schema::migrate(tables.transaction().await?).await?;
        Ok(tables)
    }

    /// Waits for any other follower's step of that site.
    pub async fn begin<'a>(&'a mut self, source: &'a Source) -> Result<Step<'a>> {
        let transaction = self.transaction().await?;
        take_site(&transaction, source).await?;
        let row = transaction.query_typed_opt(READ_PLACE, &[text(&source.home)]).await?;
        let place = row.map(|row| Place { token: row.get(0), days: row.get(1), is_reread_due: row.get(2) });
        let id = (rand::random::<u64>() >> 1).to_string();
        let (is_reset, has_unarchived, archived, missed) = Default::default();
        Ok(Step { transaction, source, place, id, is_reset, has_unarchived, archived, missed })
    }

    /// Each statement sees all that was committed while it waited for a lock.
    async fn transaction(&mut self) -> Result<Transaction<'_>> {
        let transaction =
            self.0.build_transaction().isolation_level(IsolationLevel::ReadCommitted).start().await?;
        transaction.batch_execute(SETTINGS).await?;
        Ok(transaction)
    }
}

impl Step<'_> {
    /// Returns the page's token, if it is whole.
    pub async fn add(&mut self, page: Page) -> Result<Option<String>> {
        let (site, id) = (text(&self.source.home), text(&self.id));
        self.is_reset |= page.reset;
        for day in page.unarchived {
            self.has_unarchived = true;
            self.archived.remove(&day);
            self.missed.remove(&day);
            self.transaction.execute_typed(FORGET_ARCHIVE, &[site.clone(), text(&day)]).await?;
        }
        self.archived.extend(page.archived);
        self.missed.extend(page.missed);
        for (statement, things) in [
            ("CALL seamline.take_sales($3, false, $2::xid8)", page.sales),
            ("CALL seamline.take_sales($3, true, $2::xid8)", page.after_archive),
            ("CALL seamline.take_copies($1, $3, $2::xid8)", page.copies),
            ("CALL seamline.lose_payments($3)", page.lost_payments),
        ] {
            if !things.is_empty() {
                let mut things = Value::Array(things);
                strip(&mut things, &BTreeSet::from_iter(FIELDS.split_whitespace()));
                self.transaction
                    .execute_typed(statement, &[site.clone(), id.clone(), (&things, Type::JSONB)])
                    .await?;
            }
        }
        Ok(page.token)
    }

    /// Commits its pages, and returns the site's new place.
    pub async fn commit(mut self, token: String) -> Result<Place> {
        let Source { home, days, .. } = self.source;
        if self.place.is_none() {
            self.missed.extend(self.archived.clone());
        }
        let (archived, missed) = (Vec::from_iter(self.archived), Vec::from_iter(self.missed));
        let (site, followed) = (text(home), (days as _, Type::TEXT_ARRAY));
        if self.is_reset {
            let parameters = [site.clone(), followed.clone(), (&archived, Type::TEXT_ARRAY), text(&self.id)];
            self.transaction
                .execute_typed("CALL seamline.finish_reset($1, $2, $3, $4::xid8)", &parameters)
                .await?;
        }
        if !archived.is_empty() {
            let parameters = [site.clone(), (&archived, Type::TEXT_ARRAY), (&missed, Type::TEXT_ARRAY)];
            self.transaction.execute_typed("CALL seamline.take_archives($1, $2, $3)", &parameters).await?;
        }
        // A gateway forgets the sales of an archive, and of a day that it does not follow. So it cannot say that one was lost.
        let has_other_days = self.place.as_ref().is_some_and(|place| place.days != *days);
        let was_reread_due = self.place.is_some_and(|place| place.is_reread_due);
        let is_reread_due = !self.is_reset && (was_reread_due || has_other_days || self.has_unarchived);
        let parameters = [site, text(&token), followed, (&is_reread_due, Type::BOOL)];
        self.transaction.execute_typed(SAVE_PLACE, &parameters).await?;
        // The step may have outlasted its lease.
        take_site(&self.transaction, self.source).await?;
        self.transaction.commit().await?;
        for day in missed {
            let fate = if archived.contains(&day) { "was archived" } else { "left the gateway's --days" };
            tracing::warn!(
                "{home}'s day {day} {fate} while this was behind, so the tables may lack some of its sales"
            );
        }
        if let Some(days) = days.as_ref().filter(|_| has_other_days) {
            tracing::warn!(
                "{home}'s gateway now follows only {}, so the tables get no change to its other days",
                days.join(", ")
            );
        }
        Ok(Place { token, days: days.clone(), is_reread_due })
    }

    /// Only renews the lease.
    pub async fn commit_nothing(self) -> Result<()> {
        Ok(self.transaction.commit().await?)
    }
}

async fn take_site(transaction: &Transaction<'_>, source: &Source) -> Result<()> {
    let lease_s = LEASE_TIME.as_secs_f64();
    let parameters = [text(&source.home), text(&source.holder), (&lease_s, Type::FLOAT8)];
    ensure!(transaction.execute_typed(TAKE_SITE, &parameters).await? == 1, Taken(source.home.clone()));
    Ok(())
}

fn text(value: &(impl ToSql + Sync)) -> (&(dyn ToSql + Sync), Type) {
    (value, Type::TEXT)
}

/// Leaves only some fields. PostgreSQL takes no NUL in any text, and one cashier's name must not stop a site.
fn strip(value: &mut Value, kept: &BTreeSet<&str>) {
    match value {
        Value::String(text) if text.contains('\0') => *text = text.replace('\0', "\u{fffd}"),
        Value::Array(values) => values.iter_mut().for_each(|value| strip(value, kept)),
        Value::Object(fields) => {
            fields.retain(|name, _| kept.contains(name.as_str()));
            fields.values_mut().for_each(|value| strip(value, kept));
        }
        _ => {}
    }
}
