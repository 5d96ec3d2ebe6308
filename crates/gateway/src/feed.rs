//! The gateway's record of what has changed: each followed row, with the number of the delivery that last changed it.
//!
//! A live query's delivery leads from one state of the view to another, and is written here in one transaction. So
//! the rows with numbers above any N are all that differs between state N and now, and hold every group whole.
//! A removed row is kept, empty, which is why a position never gets too old. But one that goes as its day's
//! [marker](seamline_tickets::archive) rises was archived, and is forgotten. The latest number among those stays with the
//! marker, so a follower that is further back is told that it has missed some of that day. A day that is no longer
//! followed keeps its latest number likewise.
//!
//! A position also names the run of the gateway that issued it, and each run's last number is kept. A copy of this
//! file from a backup will use numbers again, but it lacks that run or that much of it, and so knows not to resume.
//!
//! The feed also keeps a roster of the site's tills. A till that gains a namesake is called `NAME~TAG` from then on, so
//! its payments count as changed.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Result;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Transaction, params};
use seamline_core::codec;
use seamline_device::{Changes, Row, Scope};
use seamline_tickets::archive::{Stage, Standing, day_of_sales, marker_for};
use seamline_tickets::{Books, Roster, may_be_erased};

use super::delivery::{Delivery, Spool};
use super::followed::Followed;
use super::later_archives::LaterArchives;
use super::snapshot::{self, Snapshot};

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS rows (key TEXT PRIMARY KEY, row BLOB NOT NULL, number INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS rows_by_number ON rows (number);
    CREATE TABLE IF NOT EXISTS tills (tag TEXT NOT NULL, name TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS runs (run INTEGER PRIMARY KEY, last_number INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS forgotten (marker TEXT PRIMARY KEY, number INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS home (scope TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS unfollowed (day TEXT PRIMARY KEY, number INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS lost_payments (key TEXT PRIMARY KEY, row BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS put_away (key TEXT PRIMARY KEY, archive TEXT NOT NULL, row BLOB);
    -- SQLite has no checksums, but its check compares each table with its indexes.
    CREATE INDEX IF NOT EXISTS tills_again ON tills (tag, name);
    CREATE INDEX IF NOT EXISTS unfollowed_again ON unfollowed (number);
    CREATE INDEX IF NOT EXISTS forgotten_again ON forgotten (number);";
const NOTE_FORGOTTEN: &str = "
    INSERT INTO forgotten VALUES (?1, ?2) ON CONFLICT DO UPDATE SET number = max(number, ?2)";
const NOTE_UNFOLLOWED: &str = "
    INSERT INTO unfollowed SELECT ?3, number FROM rows WHERE key = ?1 AND row != ?2
    ON CONFLICT DO UPDATE SET number = max(number, excluded.number)";
const NOTE_LOST_PAYMENT: &str =
    "REPLACE INTO lost_payments SELECT key, row FROM rows WHERE key = ?1 AND row != ?2";
const PUT_ROW: &str = "
    INSERT INTO rows VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET row = ?2, number = ?3 WHERE row != ?2";
const EMPTY_ROW: &str = "UPDATE rows SET row = ?2, number = ?3 WHERE key = ?1 AND row != ?2";
const SOME_KEYS: &str = "SELECT key FROM rows WHERE key > ?1 ORDER BY key LIMIT 4096";
const RENUMBER_ROWS_OF_TAG: &str = "
    UPDATE rows SET number = ?3 WHERE key >= ?1 AND key < ?1 || x'ff' AND instr(key, ?2)";

pub struct Feed {
    database: Connection,
    path: PathBuf,
    scope: Scope,
    followed: Followed,
    position: Position,
    roster: Arc<Roster>,
    /// Whether the files may have erased details, until SQLite's log has been copied and emptied.
    is_purge_due: bool,
}

/// One state of the feed. As text, it is a resume token.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub run: i64,
    pub number: i64,
}

impl Feed {
    /// Begins a run. It has no position to give out until it has recorded something.
    ///
    /// A file that is damaged, or is of another site, is replaced. Its followers then get a reset.
    pub fn open(path: &Path, followed: Followed) -> Result<Self> {
        let scope = followed.site;
        let path = &std::path::absolute(path)?;
        Spool::remove_beside(path)?;
        if let Some(flaw) = flaw_of(path, scope)? {
            tracing::warn!("{} {flaw}, so streams start over", path.display());
            files_of(path).iter().rev().filter(|file| file.exists()).try_for_each(fs::remove_file)?;
        }
        let database = connect(path)?;
        database.execute("INSERT OR IGNORE INTO home VALUES (?1)", [scope.to_string()])?;
        if database.pragma_query_value(None, "user_version", |row| row.get::<_, i64>(0))? == 0 {
            // Release 0.1.0 left old rows in the file's free room, and never gave that back. A full disk puts this off.
            database.execute_batch("PRAGMA auto_vacuum = FULL; VACUUM; PRAGMA user_version = 1;").ok();
        }
        let number =
            database.query_row("SELECT coalesce(max(last_number), 0) FROM runs", [], |row| row.get(0))?;
        let mut roster = Roster::default();
        for till in database.prepare("SELECT tag, name FROM tills")?.query_map([], |row| row.try_into())? {
            let (tag, name) = till?;
            roster.add(tag, name);
        }
        Ok(Self {
            database,
            path: path.clone(),
            scope,
            followed,
            position: Position { run: rand::random(), number },
            roster: roster.into(),
            is_purge_due: false,
        })
    }

    /// A connection with which to take snapshots. It has opened its files, so it outlives their deletion as the feed does.
    pub fn reader(&self) -> Result<Connection> {
        let mut reader = Connection::open(&self.path)?;
        reader.pragma_update(None, "query_only", true)?;
        self.snapshot(&mut reader)?;
        Ok(reader)
    }

    /// Where to keep the parts of a large delivery.
    pub fn spool(&self) -> Result<Spool> {
        Spool::beside(&self.path, self.scope)
    }

    /// The present state.
    pub fn snapshot<'a>(&self, reader: &'a mut Connection) -> Result<Snapshot<'a>> {
        Snapshot::begin(reader, self.scope, self.position, Arc::clone(&self.roster))
    }

    #[cfg(test)]
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn is_purge_due(&self) -> bool {
        self.is_purge_due
    }

    /// Rows that come again unchanged, as all do after a restart, keep their numbers.
    pub fn record(&mut self, delivery: &impl Delivery) -> Result<()> {
        self.write(delivery, BTreeSet::new())
    }

    /// Adds the enrolled devices to its roster, which otherwise has only those that have made a payment.
    pub fn record_enrolled(&mut self, enrolled: &Roster) -> Result<()> {
        if enrolled.devices().all(|(tag, name)| self.roster.has_named(tag, name)) {
            return Ok(());
        }
        let tills = enrolled.devices().map(|(tag, name)| (tag.to_owned(), name.to_owned()));
        self.write(&Changes { reset: false, entries: Vec::new() }, tills.collect())
    }

    /// Moves to the next position, with a delivery, and some more tills' tags and names.
    fn write(&mut self, delivery: &impl Delivery, mut tills: BTreeSet<(String, String)>) -> Result<()> {
        let next = Position { number: self.position.number + 1, ..self.position };
        let mut archived = self.archived_by(delivery, next)?;
        let days = BTreeSet::from_iter(archived.keys().filter_map(|marker| Books::day_of(marker)));
        let later = LaterArchives::of(&self.database, self.scope, days.into_iter(), delivery)?;
        let transaction = self.database.transaction()?;
        for marker in archived.keys() {
            // Followers must be sent it, even if it is unchanged.
            transaction.execute("DELETE FROM rows WHERE key = ?1", [marker])?;
        }
        let mut put = |key: &str, row: &Row| {
            if row.is_empty()
                && let Some(last_number) = marker_for(key).and_then(|marker| archived.get_mut(&marker))
            {
                later.note(&transaction, key)?;
                let mut deletion =
                    transaction.prepare_cached("DELETE FROM rows WHERE key = ?1 RETURNING number")?;
                if let Some(number) = deletion.query_row([key], |row| row.get(0)).optional()? {
                    *last_number = i64::max(*last_number, number);
                }
                return Ok(0);
            }
            if row.is_empty() {
                note_removal(&transaction, &self.followed, key)?;
            }
            // Word may come again that an archived row is gone, as when a late erasure touches it.
            let statement = if row.is_empty() { EMPTY_ROW } else { PUT_ROW };
            transaction.prepare_cached(statement)?.execute(params![key, &codec::encode(row)[..], next.number])
        };
        let mut last_key = delivery.is_reset().then(String::new);
        while let Some(after) = last_key {
            let mut keys = transaction.prepare_cached(SOME_KEYS)?;
            let mut keys: Vec<String> =
                keys.query_map([after], |row| row.get(0))?.collect::<Result<_, _>>()?;
            for key in &keys {
                if !delivery.has(key)? {
                    put(key, &Row::default())?;
                }
            }
            last_key = keys.pop();
        }
        let mut is_purge_due = delivery.is_reset();
        delivery.for_each(|entry| {
            put(&entry.key, &entry.row)?;
            tills.extend(Roster::till_of(entry));
            is_purge_due |= may_be_erased(entry);
            Ok(())
        })?;
        if delivery.is_reset() {
            LaterArchives::show_losses(&transaction, &self.followed, next.number)?;
        }
        for (marker, number) in archived {
            transaction.execute(NOTE_FORGOTTEN, params![marker, number])?;
        }
        let grown = grow_roster(&transaction, (self.scope, &self.roster), tills, next.number)?;
        transaction.execute("REPLACE INTO runs VALUES (?1, ?2)", [next.run, next.number])?;
        transaction.commit()?;
        self.position = next;
        if let Some(grown) = grown {
            self.roster = grown.into();
        }
        self.is_purge_due |= is_purge_due;
        Ok(())
    }

    /// Takes erased details out of the files. While another program reads those, it leaves that to the next call, and does not wait.
    pub fn purge(&mut self) -> Result<()> {
        if self.is_purge_due {
            let patience_ms: i64 =
                self.database.pragma_query_value(None, "busy_timeout", |row| row.get(0))?;
            self.database.pragma_update(None, "busy_timeout", 0)?;
            let is_blocked = self.database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
            self.database.pragma_update(None, "busy_timeout", patience_ms)?;
            self.is_purge_due = is_blocked?;
        }
        Ok(())
    }

    /// The markers of the archives in some changes, each with the number before which the feed itself may have lacked some of its rows.
    fn archived_by(&self, delivery: &impl Delivery, next: Position) -> Result<BTreeMap<String, i64>> {
        let day_of = |key: &str| day_of_sales(self.scope, key);
        let (mut archived, mut unraised, mut standings) = (BTreeMap::new(), Vec::new(), Vec::new());
        delivery.for_each(|entry| {
            if day_of(&entry.key).is_some() && !entry.is_removed() {
                if entry.row.value() > self.row(&entry.key)?.value() {
                    archived.insert(entry.key.clone(), 0);
                } else {
                    unraised.push(entry.key.clone());
                }
            }
            standings.extend(Standing::of(entry));
            Ok(())
        })?;
        // An archive is announced after it has read its rows. So a feed that had heard of it had them all.
        for Standing { key, stage, .. } in standings {
            let Some(marker) = marker_for(&key) else { continue };
            if !self.row(&key)?.is_empty() {
                continue;
            }
            // A restore lowers markers. So an archive after one may leave them no higher than the feed last saw them.
            if matches!(stage, Stage::Removed(1..) | Stage::Finished) {
                for other in unraised.iter().filter(|other| day_of(other) == day_of(&marker)) {
                    archived.insert(other.clone(), 0);
                }
            }
            if let Some(number) = archived.get_mut(&marker) {
                *number = next.number;
            }
        }
        Ok(archived)
    }

    fn row(&self, key: &str) -> Result<Row> {
        snapshot::row(&self.database, self.scope, key)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.run, self.number)
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(token: &str) -> Result<Self, Self::Err> {
        let parse = |(run, number): (&str, &str)| {
            Some(Self { run: u64::from_str_radix(run, 16).ok()?.cast_signed(), number: number.parse().ok()? })
        };
        token.split_once('-').and_then(parse).ok_or("that is not a resume token: use the `token` of an event")
    }
}

/// Returns a site's roster with some more tills, if any is new. The payments of those whose names change get a new number.
fn grow_roster(
    transaction: &Transaction<'_>,
    (site, known): (Scope, &Roster),
    tills: BTreeSet<(String, String)>,
    number: i64,
) -> Result<Option<Roster>> {
    let mut roster = Cow::Borrowed(known);
    for (tag, name) in tills {
        if !roster.has_named(&tag, &name) {
            transaction.execute("INSERT INTO tills VALUES (?1, ?2)", [&tag, &name])?;
            roster.to_mut().add(tag, name);
        }
    }
    let grown = if let Cow::Owned(grown) = roster { Some(grown) } else { None };
    if let Some(grown) = &grown {
        let ledger = Books { site, day: None }.ledger().prefix;
        for (tag, name) in grown.devices() {
            if grown.name(tag, name.to_owned()) != known.name(tag, name.to_owned()) {
                transaction.execute(RENUMBER_ROWS_OF_TAG, params![ledger, tag, number])?;
            }
        }
    }
    Ok(grown)
}

/// Keeps what a follower must be told of a row that is about to be emptied, and that no archive has taken.
fn note_removal(transaction: &Transaction<'_>, followed: &Followed, key: &str) -> rusqlite::Result<()> {
    let (Some(day), empty) = (Books::day_of(key), codec::encode(&Row::default())) else { return Ok(()) };
    if !followed.has_day(&day) {
        transaction.prepare_cached(NOTE_UNFOLLOWED)?.execute(params![key, &empty[..], day.as_str()])?;
    } else if (Books { site: followed.site, day: None }).ledger().covers(followed.site, key) {
        transaction.prepare_cached(NOTE_LOST_PAYMENT)?.execute(params![key, &empty[..]])?;
    }
    Ok(())
}

fn connect(path: &Path) -> rusqlite::Result<Connection> {
    make_private(path);
    let database = Connection::open(path)?;
    database.execute_batch(SCHEMA)?;
    Ok(database)
}

fn flaw_of(path: &Path, scope: Scope) -> Result<Option<&'static str>> {
    const DAMAGED: Option<&str> = Some("is damaged");
    let check = |database: Connection| {
        if database.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? != "ok" {
            return Ok(DAMAGED);
        }
        let mut rows = database.prepare("SELECT row FROM rows")?;
        let decodes =
            |found: &rusqlite::Row<'_>| Ok(codec::decode::<Row>(found.get_ref(0)?.as_blob()?).is_ok());
        if !rows.query_map([], decodes)?.all(|decodes| matches!(decodes, Ok(true))) {
            return Ok(DAMAGED);
        }
        let has_moved =
            database.prepare("SELECT 1 FROM home WHERE scope != ?1")?.exists([scope.to_string()])?;
        Ok(has_moved.then_some("is of another site"))
    };
    connect(path).and_then(check).or_else(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Ok(DAMAGED),
        _ => Err(error.into()),
    })
}

fn files_of(database: &Path) -> [PathBuf; 3] {
    ["", "-wal", "-shm"].map(|suffix| {
        let mut name = database.as_os_str().to_owned();
        name.push(suffix);
        name.into()
    })
}

/// SQLite would let anyone read a new database, and leaves the files of a restored one as they are.
/// It reports for itself a file that cannot be made, and some file systems have no permissions.
pub fn make_private(path: &Path) {
    const OWNER_ONLY: u32 = 0o600;
    File::options().write(true).create_new(true).mode(OWNER_ONLY).open(path).ok();
    for file in files_of(path) {
        fs::set_permissions(file, Permissions::from_mode(OWNER_ONLY)).ok();
    }
}

#[cfg(test)]
mod tests {
    use seamline_device::Entry;
    use tempfile::TempDir;

    use super::*;
    use crate::snapshot::{Page, Progress};

    fn open(path: &Path) -> Feed {
        Feed::open(path, Followed::books("north", None)).unwrap()
    }

    /// Counters, of which those at zero are removed.
    fn record(feed: &mut Feed, reset: bool, counts: &[(&str, i64)]) -> Position {
        let entry = |&(key, count): &(&str, i64)| Entry {
            scope: feed.scope,
            key: key.into(),
            row: Row { count, ..Row::default() },
        };
        let entries = counts.iter().map(entry).collect();
        feed.record(&Changes { reset, entries }).unwrap();
        feed.position().to_string().parse().unwrap()
    }

    fn after(feed: &Feed, position: Position) -> String {
        let mut reader = feed.reader().unwrap();
        let Page { reset, entries, .. } = feed
            .snapshot(&mut reader)
            .unwrap()
            .page(&mut Progress::after(Some(position)), usize::MAX)
            .unwrap();
        let rows = entries.iter().map(|entry| format!("{}={}", entry.key, entry.count()));
        Vec::from_iter(reset.then(|| "reset".to_owned()).into_iter().chain(rows)).join(" ")
    }

    #[test]
    fn a_position_yields_just_what_changed_also_while_the_gateway_was_down() {
        let directory = TempDir::new().unwrap();
        let mut feed = open(&directory.path().join("feed"));
        let first = record(&mut feed, true, &[("a", 1), ("b", 1), ("c", 1), ("d", 1)]);
        let second = record(&mut feed, false, &[("a", 2)]);
        drop(feed);

        let mut feed = open(&directory.path().join("feed"));
        let third = record(&mut feed, true, &[("a", 2), ("b", 1), ("d", 5)]);
        assert_eq!(after(&feed, first), "a=2 c=0 d=5");
        assert_eq!(after(&feed, second), "c=0 d=5");
        assert_eq!(after(&feed, third), "");
    }

    #[test]
    fn a_restored_feed_resets_a_position_from_its_lost_future() {
        let directory = TempDir::new().unwrap();
        let [original, backup] = ["original", "backup"].map(|name| directory.path().join(name));
        let mut feed = open(&original);
        let shared = record(&mut feed, true, &[("a", 1), ("gone", 0)]);
        feed.database.execute_batch("PRAGMA wal_checkpoint").unwrap();
        fs::copy(&original, &backup).unwrap();
        let lost = record(&mut feed, false, &[("b", 1)]);

        let mut restored = open(&backup);
        record(&mut restored, true, &[("a", 1), ("c", 1)]);
        assert_eq!(after(&restored, shared), "c=1");
        assert_eq!(after(&restored, lost), "reset a=1 c=1");
    }

    /// A copy of an open feed has SQLite's other files too.
    #[test]
    fn no_other_user_can_read_it_even_once_a_backup_has_come_back_open_to_them() {
        let [first, copy] = [(); 2].map(|()| TempDir::new().unwrap());
        let files = |directory: &TempDir| fs::read_dir(directory.path()).unwrap().map(Result::unwrap);
        let modes = |directory| {
            Vec::from_iter(files(directory).map(|file| file.metadata().unwrap().permissions().mode() & 0o777))
        };
        let mut feed = open(&first.path().join("changes.db"));
        record(&mut feed, true, &[("a", 1)]);
        assert_eq!(modes(&first), [0o600; 3]);
        for file in files(&first) {
            let path = copy.path().join(file.file_name());
            fs::copy(file.path(), &path).unwrap();
            fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
        }
        let _restored = open(&copy.path().join("changes.db"));
        assert_eq!(modes(&copy), [0o600; 3]);
    }
}
