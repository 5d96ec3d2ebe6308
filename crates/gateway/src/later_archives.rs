//! Which rows went into a day's second archive, or a later one.
//!
//! A restore that undoes all of a day's archives says so, and followers can read that day again. One that leaves an earlier
//! archive cannot, since a reading then lacks kept and lost sales alike. So the [feed](super::feed) keeps the keys of these
//! few rows. If their archive's own row goes, those that have not come back were lost.

use std::collections::BTreeMap;

use anyhow::Result;
use rusqlite::{Connection, params};
use seamline_core::codec;
use seamline_device::{Entry, Row, Scope};
use seamline_tickets::archive::{Stage, Standing};
use seamline_tickets::{Books, Name};

use super::delivery::Delivery;
use super::followed::Followed;
use super::snapshot;

/// An order may have a customer, so only a payment keeps its row.
const NOTE: &str = "
    REPLACE INTO put_away SELECT key, ?2, iif(key GLOB 'ledger/*', row, NULL) FROM rows
    WHERE key = ?1 AND (key GLOB 'order/*' OR key GLOB 'ledger/*')";
const UNDONE: &str =
    "SELECT DISTINCT archive FROM put_away JOIN rows ON rows.key = archive WHERE rows.row = ?1";
const KEEP_PAYMENTS: &str =
    "REPLACE INTO lost_payments SELECT key, row FROM put_away WHERE archive = ?1 AND row NOT NULL";
const SHOW_AS_REMOVED: &str =
    "INSERT OR IGNORE INTO rows SELECT key, ?2, ?3 FROM put_away WHERE archive = ?1";

/// By day, the key of the later archive that takes rows in one delivery.
pub struct LaterArchives(BTreeMap<Name, String>);

impl LaterArchives {
    /// It leaves out a day of which two archives have run unseen, since either may have taken a row.
    pub fn of(
        database: &Connection,
        site: Scope,
        days: impl Iterator<Item = Name>,
        delivery: &impl Delivery,
    ) -> Result<Self> {
        let mut later = BTreeMap::new();
        for day in days {
            let shape = Standing::shape(site, &day);
            let stage = |entry: &Entry| Standing::of(entry).map(|it| (it.key, it.stage));
            let known = snapshot::scan(database, site, &shape.prefix)?;
            let mut stages = BTreeMap::from_iter(known.iter().filter_map(stage));
            if !stages.values().any(|stage| *stage == Stage::Finished) {
                continue;
            }
            delivery.for_each(|entry| {
                if let Some((key, _)) = stage(entry).filter(|_| shape.covers(entry.scope, &entry.key)) {
                    stages.entry(key).or_insert(Stage::Announced);
                }
                Ok(())
            })?;
            let running = stages.into_iter().filter(|(_, stage)| *stage < Stage::Withdrawn);
            if let Ok([(key, _)]) = <[_; 1]>::try_from(Vec::from_iter(running)) {
                later.insert(day, key);
            }
        }
        Ok(Self(later))
    }

    /// Notes a row that is about to be forgotten.
    pub fn note(&self, database: &Connection, key: &str) -> rusqlite::Result<()> {
        if let Some(archive) = Books::day_of(key).and_then(|day| self.0.get(&day)) {
            database.prepare_cached(NOTE)?.execute([key, archive])?;
        }
        Ok(())
    }

    /// Has the rows that were lost with their archives count as removed, at some number.
    pub fn show_losses(database: &Connection, followed: &Followed, number: i64) -> Result<()> {
        let empty = codec::encode(&Row::default());
        let mut undone = database.prepare(UNDONE)?;
        let undone: Vec<String> =
            undone.query_map([&empty[..]], |found| found.get(0))?.collect::<Result<_, _>>()?;
        for archive in undone.iter().filter(|archive| followed.has_day_of(archive)) {
            database.execute(KEEP_PAYMENTS, [archive])?;
            database.execute(SHOW_AS_REMOVED, params![archive, &empty[..], number])?;
            database.execute("DELETE FROM put_away WHERE archive = ?1", [archive])?;
        }
        Ok(())
    }
}
