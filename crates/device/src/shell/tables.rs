//! Declaring tables, and keeping their file up to date: before each query, and a moment after each change.
//!
//! Whoever has the file's lock does that, in a slow job on a thread of its own, so no sale waits for it. Nothing but such a
//! job takes that lock, since a browser runs one at a time, and could not wait for another.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Once, OnceLock, PoisonError};
use std::time::Duration;

use seamline_core::Format;
use seamline_device_store::table_files;
use seamline_platform::task::spawn_slow;
use seamline_platform::time::Instant;
use seamline_platform::timer::{sleep, timeout};
use seamline_tables::{self as tables, Derive, Source, Table};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

use super::Device;
use super::shared::Shared;
use super::table_file::{Failure, Readers, TableFile};
use crate::{Error, Signal};

/// Changes that no query asks for are gathered for this long. The pause doubles with each failure.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// An app has this long after an open to provide its recipes, before a change drops their tables unasked.
const RECIPES_TIME: Duration = Duration::from_secs(30);
/// Tables that take a close longer to bring up to date are deleted, since they may have what the device has dropped.
const CLOSING_TIME: Duration = Duration::from_secs(1);
const QUERIES_AT_ONCE: u32 = 4;

pub(super) struct Tables {
    pub shared: Arc<Shared>,
    runtime: Handle,
    directory: PathBuf,
    /// None until it is needed, and after a failure.
    file: Mutex<Option<TableFile>>,
    pub turns: Arc<Semaphore>,
    /// Tells the upkeep that a query has done its catching up, so that there may be a log to empty.
    stirred: Notify,
    upkeep: Once,
    closed_at: OnceLock<Instant>,
}

impl Device {
    /// Declares a table over watched rows, in place of any of that name, for [`Self::sql`] to ask. It stays declared until
    /// it is dropped, and declaring it again as it is costs nothing.
    ///
    /// ```no_run
    /// # use seamline_device::{Device, Error, Shape, Sql, Table, Type};
    /// # async fn example(device: Device) -> Result<(), Error> {
    /// device.watch(device.home(), "job/")?;
    /// let jobs = Table::new("jobs", Shape::new(device.home(), "job/"));
    /// device.declare_table(jobs.column("state", Type::Text).column("due", Type::Integer).index(["state", "due"])).await?;
    /// let open = device.sql(&Sql::new("SELECT key FROM jobs WHERE state = ? ORDER BY due LIMIT 50").bind("open")).await?;
    /// # Ok(()) }
    /// ```
    pub async fn declare_table(&self, table: Table) -> Result<(), Error> {
        self.declare_source(table.into_source(self.home())?).await
    }

    /// Drops a table, and any that a library derives together with it. It is no error if there is none.
    pub async fn drop_table(&self, name: &str) -> Result<(), Error> {
        self.shared().call(|replica, _| replica.drop_tables(name))?;
        self.all_saved().await
    }

    /// Like [`Self::declare_table`], for a library whose rows are not JSON. See [`Self::provide_recipe`].
    pub async fn declare_source(&self, source: Source) -> Result<(), Error> {
        // A forked child must not touch SQLite, whose locks a thread of the parent may have held.
        self.shared().lock().open_replica()?;
        source.check()?;
        self.shared().call(|replica, _| replica.declare_tables(source))?;
        self.tables().begin_upkeep();
        self.all_saved().await
    }

    /// Says how a library's tables are derived. Do it early in each run: until then, a change to their rows drops them.
    pub fn provide_recipe(&self, recipe: &'static str, derive: &'static (dyn Derive + Sync)) {
        let provide = |replica: &mut crate::Replica<_>, _| {
            replica.provide_recipe(recipe, derive);
            Ok::<_, Error>(())
        };
        self.shared().call(provide).ok();
    }

    /// The declaration that has a table.
    pub fn source_of(&self, table: &str) -> Result<Option<Arc<Source>>, Error> {
        self.shared().look(|replica| Ok(replica.declared_tables().find(|it| it.has_table(table)).cloned()))
    }
}

impl Tables {
    pub fn start(shared: Arc<Shared>, directory: &Path) -> Arc<Self> {
        let are_declared = shared.look(|replica| Ok::<_, Error>(replica.declared_tables().next().is_some()));
        let tables = Arc::new(Self {
            shared,
            runtime: Handle::current(),
            directory: directory.into(),
            file: Mutex::default(),
            turns: Arc::new(Semaphore::new(QUERIES_AT_ONCE as usize)),
            stirred: Notify::new(),
            upkeep: Once::new(),
            closed_at: OnceLock::new(),
        });
        if are_declared == Ok(true) {
            tables.begin_upkeep();
        } else {
            // A move or a salvage leaves a file of which the device knows nothing.
            table_files::delete(directory);
        }
        tables
    }

    /// Readers of tables that have all that the view shows now, and the replica's count of changes as of those. It blocks.
    pub fn current(&self) -> Result<(Arc<Readers>, u64), Error> {
        let mut file = self.lock_file();
        self.check_open()?;
        if let Some(file) = &*file {
            let mut state = self.shared.lock();
            let replica = state.open_replica()?;
            if !replica.are_tables_behind() {
                return Ok((file.readers.clone(), replica.table_changes()));
            }
        }
        self.stirred.notify_one();
        self.mending(&mut file, |file| self.catch_up(file))
    }

    /// Deletes the file in which some readers have found damage, unless that has been done. It blocks.
    pub fn discard(&self, readers: &Arc<Readers>) {
        let mut file = self.lock_file();
        if file.as_ref().is_some_and(|file| Arc::ptr_eq(&file.readers, readers)) {
            self.delete(&mut file);
        }
    }

    /// Ends every query, and leaves a file that has nothing which the device has dropped. Call it while the replica is open.
    ///
    /// It leaves none while the app may still go back to format 35, which would erase nothing from it.
    pub async fn close(self: &Arc<Self>) {
        let is_first = self.closed_at.set(Instant::now()).is_ok();
        // A query that is deep in one of SQLite's functions cannot be ended. The file is then deleted under it.
        let _turns = timeout(CLOSING_TIME, self.turns.acquire_many(QUERIES_AT_ONCE)).await;
        let close = |tables: &Self| {
            let mut file = tables.lock_file();
            if tables.shared.lock().open_replica().is_ok_and(|replica| replica.format() < Format::V36) {
                return tables.delete(&mut file);
            }
            match tables
                .mending(&mut file, |file| tables.catch_up(file).and_then(|_| file.seal(&tables.shared)))
            {
                Ok(()) => *file = None,
                Err(_) => tables.delete(&mut file),
            }
        };
        if is_first && self.upkeep.is_completed() {
            self.off_thread(close).await.ok();
        }
    }

    pub fn check_open(&self) -> Result<(), Error> {
        self.closed_at.get().map_or(Ok(()), |_| Err(Error::Stopped("it was closed".into())))
    }

    /// Runs work on the device's own runtime, since an SDK may poll a query from outside any.
    pub async fn off_thread<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let tables = self.clone();
        let task = {
            let _runtime = self.runtime.enter();
            spawn_slow(move || work(&tables))
        };
        task.await.map_err(|error| Error::Stopped(error.to_string()))
    }

    pub fn begin_upkeep(self: &Arc<Self>) {
        let tables = self.clone();
        let upkeep = async move {
            let stopped = tables.shared.until(Signal::Stopped, |_, _| None::<()>);
            tokio::select! { _ = stopped => {}, _ = tables.keep_up() => {} }
        };
        self.upkeep.call_once(|| drop(self.runtime.spawn(upkeep)));
    }

    /// This is what takes erased and dropped rows off the disk when no query is asked.
    async fn keep_up(self: &Arc<Self>) -> Result<(), Error> {
        let mut pause = PAUSE;
        loop {
            sleep(PAUSE).await;
            if pause > PAUSE {
                // Only a query builds the file again meanwhile.
                timeout(pause - PAUSE, self.stirred.notified()).await.ok();
            }
            self.check_open()?;
            if self.shared.now().0 < RECIPES_TIME && self.shared.lock().open_replica()?.lacks_a_recipe() {
                continue;
            }
            let pass = |tables: &Self| {
                let mut file = tables.lock_file();
                tables.check_open()?;
                tables.mending(&mut file, |file| {
                    if tables.shared.lock().open_replica()?.is_label_behind() {
                        tables.catch_up(file)?;
                    }
                    file.tidy()
                })
            };
            let is_done = self.off_thread(pass).await?;
            pause = if is_done.is_ok() { PAUSE } else { PAUSE_MAX.min(2 * pause) };
            if is_done == Ok(true) {
                let changed = self.shared.until(Signal::Tables, |it, _| it.is_label_behind().then_some(()));
                tokio::select! { changed = changed => changed?, () = self.stirred.notified() => {} }
            }
        }
    }

    fn catch_up(&self, file: &mut TableFile) -> Result<(Arc<Readers>, u64), Failure> {
        let must_stop = || self.closed_at.get().is_some_and(|at| at.elapsed() > CLOSING_TIME);
        Ok((file.readers.clone(), file.catch_up(&self.shared, must_stop)?))
    }

    /// Does some work on the file, and on a new one if that is broken.
    fn mending<T>(
        &self,
        file: &mut Option<TableFile>,
        work: impl Fn(&mut TableFile) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        let mut is_first_try = true;
        loop {
            // The file is put back only if all goes well, so after a panic too its steps are taken back.
            let opened = file.take().map_or_else(|| TableFile::open(&self.directory, &self.shared), Ok);
            match opened.and_then(|mut opened| Ok((work(&mut opened)?, opened))) {
                Ok((result, opened)) => {
                    *file = Some(opened);
                    return Ok(result);
                }
                Err(Failure::Device(error)) => {
                    // No later try would go on from it, so it must not keep what the device drops until then.
                    self.delete(file);
                    return Err(error);
                }
                Err(Failure::File(error)) => {
                    tracing::info!(%error, "deleting the tables");
                    self.delete(file);
                    self.check_open()?;
                    if !(std::mem::take(&mut is_first_try) && matches!(error, tables::Error::Broken(_))) {
                        return Err(error.into());
                    }
                }
            }
        }
    }

    fn lock_file(&self) -> MutexGuard<'_, Option<TableFile>> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn delete(&self, file: &mut Option<TableFile>) {
        *file = None;
        table_files::delete(&self.directory);
        self.shared.lock().replica.iter_mut().for_each(|replica| replica.note_tables_filed(None));
    }
}
