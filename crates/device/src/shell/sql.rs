//! Asking SQL of the declared tables, once or again and again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use seamline_core::Shape;
use seamline_platform::task::give_way;
use seamline_platform::thread;
use seamline_platform::time::Instant;
use seamline_tables::{Error as TablesError, QUERY_TIME_MAX, Reader, Rows, Source, Sql};
use tokio::sync::OwnedSemaphorePermit;

use super::table_file::Readers;
use super::tables::Tables;
use super::{Device, LiveQuery};
use crate::{Error, Signal};

/// The file may be damaged, and its successor be deleted for another query's sake.
const TRIES: usize = 4;
/// A live query that takes longer than this rests as long again before its next run, so that it cannot keep a core busy.
const QUICK_TIME: Duration = Duration::from_millis(20);
/// A query that has been told to stop has between one and two of these to do so.
const STOPPING_TIME: Duration = Duration::from_millis(500);

/// A query's answer, and then each later one that differs.
#[derive(Debug)]
pub struct LiveSql {
    device: Device,
    query: Sql,
    /// The last delivery.
    rows: Option<Rows>,
    /// The replica's count of changes as of the last run, and the tables that were declared then.
    ran_at: Option<(u64, Vec<Arc<Source>>)>,
    /// The shape that the last run found to be watched, but not yet held.
    awaited: Option<Shape>,
    rests_until: Instant,
    /// Nobody reads this. It has the rows' changes synced, and so shown, as they come.
    _urgency: Option<LiveQuery>,
}

/// What came of a query that was neither refused nor stopped.
struct Run {
    rows: Result<Rows, Error>,
    /// The replica's count of changes, as of a state that is no later than the answer's.
    changes: u64,
    /// Without the time in which the tables caught up.
    time: Duration,
}

/// Ends a query whose caller has gone.
#[derive(Default)]
struct Cancellation(Arc<AtomicBool>);

impl Device {
    /// Answers one `SELECT` from the [declared tables](Self::declare_table). It needs no network, and holds up no sale.
    /// Drop the future to cancel it.
    ///
    /// The answer is of one state of the view, which has all that was committed or had arrived before this call, unless
    /// the disk is failing to save it. It is [`Error::NotHeld`] unless all of each table that it reads is held.
    pub async fn sql(&self, query: &Sql) -> Result<Rows, Error> {
        self.all_shown().await.ok();
        self.run_sql(query).await?.rows
    }

    /// Follows a query's answer. Nothing is asked until [`LiveSql::next`].
    pub fn live_sql(&self, query: Sql) -> LiveSql {
        LiveSql {
            device: self.clone(),
            query,
            rows: None,
            ran_at: None,
            awaited: None,
            rests_until: Instant::now(),
            _urgency: None,
        }
    }

    async fn run_sql(&self, query: &Sql) -> Result<Run, Error> {
        // In a forked child, the tables' locks may never be released.
        self.shared().lock().open_replica()?;
        let turn = self.tables().turns.clone().acquire_owned().await.map_err(|_| Error::Busy)?;
        self.tables().check_open()?;
        self.tables().begin_upkeep();
        let cancellation = Cancellation::default();
        let (tables, query, is_cancelled) = (self.tables().clone(), query.clone(), cancellation.0.clone());
        let job = move |_: &_| run(&tables, &query, &is_cancelled, &Arc::new(turn));
        self.tables().off_thread(job).await?
    }
}

fn run(
    tables: &Arc<Tables>,
    query: &Sql,
    is_cancelled: &Arc<AtomicBool>,
    turn: &Arc<OwnedSemaphorePermit>,
) -> Result<Run, Error> {
    let mut failure = Error::Busy;
    for _ in 0..TRIES {
        let (readers, changes) = tables.current()?;
        let (began_at, watched) = (Instant::now(), (tables.clone(), is_cancelled.clone()));
        let must_stop = move || {
            let (tables, is_cancelled) = &watched;
            !give_way()
                || is_cancelled.load(Ordering::Relaxed)
                || tables.check_open().is_err()
                || began_at.elapsed() > QUERY_TIME_MAX
        };
        let run = |rows| Ok(Run { rows, changes, time: began_at.elapsed() });
        let error = match ask_apart(tables, &readers, query, must_stop, turn.clone()) {
            Ok(rows) => return run(Ok(rows)),
            Err(error) => error,
        };
        tables.check_open()?;
        failure = match &error {
            TablesError::NoTable(name) => match tables.shared.lock().open_replica()?.why_unbuilt(name) {
                Some(Error::Busy) => Error::Busy,
                why => return run(Err(why.unwrap_or_else(|| error.into()))),
            },
            TablesError::Broken(_) | TablesError::Full => {
                tables.discard(&readers);
                error.into()
            }
            TablesError::Refused(_) | TablesError::Stopped => return Err(error.into()),
        };
    }
    Err(failure)
}

/// Asks on a thread of its own, which has the stack that the query may need, and can be left behind: SQLite stops no query in the
/// middle of a function. That thread keeps its turn, so there are never many.
fn ask_apart(
    tables: &Tables,
    readers: &Arc<Readers>,
    query: &Sql,
    must_stop: impl Fn() -> bool + Clone + Send + 'static,
    turn: Arc<OwnedSemaphorePermit>,
) -> Result<Rows, TablesError> {
    let (sender, answer) = mpsc::channel();
    let (own_readers, own_query, own_must_stop) = (readers.clone(), query.clone(), must_stop.clone());
    let ask = move || {
        let rows = own_readers.ask(&own_query, own_must_stop);
        drop((own_readers, turn));
        sender.send(rows).ok();
    };
    let builder = thread::Builder::new().name("query".into()).stack_size(Reader::stack_bytes_for(query));
    let (asker, mut is_last_wait) = (builder.spawn(ask).map_err(|_| TablesError::Stopped)?, false);
    loop {
        if let Some(rows) = thread::receive(&answer, STOPPING_TIME) {
            return rows;
        }
        if is_last_wait {
            // It would keep the log from being emptied, and so keep erased text.
            tables.discard(readers);
            return Err(TablesError::Stopped);
        }
        is_last_wait = must_stop() || asker.is_finished();
    }
}

impl LiveSql {
    /// Waits for an answer that differs from the last. The first call returns one as soon as its tables are held.
    ///
    /// The query is run again after each change to a table that it names. Changes that were made while nobody asked share
    /// one run. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<&Rows, Error> {
        loop {
            match &self.ran_at {
                Some((changes, sources)) => self.changed(*changes, sources).await?,
                None => drop(self.device.all_shown().await),
            }
            if let Some(rest) = self.rests_until.checked_duration_since(Instant::now()) {
                self.device.pause(rest).await;
            }
            let sources =
                self.device.shared().look(|replica| Ok::<_, Error>(self.named(replica.declared_tables())))?;
            if self.ran_at.as_ref().is_none_or(|(_, earlier)| *earlier != sources) {
                self._urgency = Some(self.device.live(sources.iter().flat_map(|it| it.shapes.clone()))?);
            }
            let Run { rows, changes, time } = self.device.run_sql(&self.query).await?;
            if time > QUICK_TIME {
                self.rests_until = Instant::now() + time;
            }
            self.awaited = None;
            let news = match rows {
                Ok(rows) => Some(rows).filter(|rows| self.rows.as_ref() != Some(rows)),
                Err(Error::NotHeld { scope, key })
                    if is_watched(&self.device.shapes()?, &Shape::new(scope, &key)) =>
                {
                    self.awaited = Some(Shape::new(scope, key));
                    None
                }
                Err(error) => {
                    self.ran_at = None;
                    return Err(error);
                }
            };
            self.ran_at = Some((changes, sources));
            if let Some(rows) = news {
                return Ok(self.rows.insert(rows));
            }
        }
    }

    async fn changed(&self, since: u64, sources: &[Arc<Source>]) -> Result<(), Error> {
        let has_changed = |replica: &mut crate::Replica<_>, _| {
            let is_read = |source: &Source| sources.iter().any(|it| it.name() == source.name());
            (self.named(replica.declared_tables()) != sources
                || replica.have_tables_changed(since, is_read)
                || self.awaited.as_ref().is_some_and(|shape| !is_watched(&replica.shapes(), shape)))
            .then_some(())
        };
        self.device.shared().until(Signal::Tables, has_changed).await
    }

    /// Going by the text may take in a table too many, which costs only a needless run. SQLite's authorizer would miss a
    /// table that is joined with `USING`.
    fn named<'a>(&self, sources: impl Iterator<Item = &'a Arc<Source>>) -> Vec<Arc<Source>> {
        let words = || self.query.sql.split(|c: char| !(c.is_ascii_alphanumeric() || c == '_'));
        sources.filter(|source| words().any(|word| source.has_table(word))).cloned().collect()
    }
}

fn is_watched(shapes: &[Shape], shape: &Shape) -> bool {
    shapes.iter().any(|it| it.covers(shape.scope, &shape.prefix))
}

impl Drop for Cancellation {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
