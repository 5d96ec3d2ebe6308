//! Local secondary indexes, as an app awaits them.

use std::sync::{Mutex, PoisonError};

use seamline_core::Shape;
use seamline_platform::task::yield_now;

use super::Device;
use crate::{Entry, Error, Indexer, Lookup, QueryId, Signal};

/// Finds a shape's rows by something other than their keys. It lasts until it is dropped.
#[derive(Debug)]
pub struct Index {
    device: Device,
    query: QueryId,
    /// Locked only under the device's lock.
    indexer: Mutex<Indexer>,
}

impl Device {
    /// Declares an index over the rows under a prefix, which a watched shape must cover.
    ///
    /// `keys_of` gives a row any number of index keys, and must depend on nothing but the row. It runs during
    /// lookups, with the device locked. The index is in memory, and its first lookup builds it.
    ///
    /// ```no_run
    /// # use seamline_device::{Device, Error, Shape};
    /// # async fn example(device: Device) -> Result<(), Error> {
    /// let by_owner = device.index(Shape::new(device.home(), "locker/"), |locker| {
    ///     locker.values().map(|owner| String::from_utf8_lossy(owner).to_lowercase()).collect()
    /// })?;
    /// let lockers = by_owner.find("ada").await?;
    /// # Ok(()) }
    /// ```
    pub fn index(
        &self,
        shape: Shape,
        keys_of: impl Fn(&Entry) -> Vec<String> + Send + 'static,
    ) -> Result<Index, Error> {
        let indexer =
            self.shared().call(|replica, _| Ok::<_, Error>(Indexer::new(replica, shape, keys_of)))?;
        Ok(Index { device: self.clone(), query: indexer.query(), indexer: Mutex::new(indexer) })
    }
}

impl Index {
    /// The rows that have an index key, in order of their own keys.
    pub async fn find(&self, key: &str) -> Result<Vec<Entry>, Error> {
        self.read(|lookup| lookup.find(key)).await
    }

    /// Reads the index and the view from one state, which has all that was committed before this call, unless the disk
    /// is failing to save it.
    ///
    /// Like any read it needs no network, and is [`Error::NotHeld`] unless the rows are held. It is `async` so
    /// that sales and cuts can go on while a large index is built. Cancelling it loses nothing.
    pub async fn read<T, E: From<Error>>(
        &self,
        read: impl FnOnce(&Lookup<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        self.device.all_saved().await.ok();
        let mut read = Some(read);
        loop {
            let result = self.device.shared().call(|replica, _| {
                let mut indexer = self.indexer.lock().unwrap_or_else(PoisonError::into_inner);
                Ok::<_, Error>(
                    indexer.step(replica)?.and_then(|lookup| read.take().map(|read| read(&lookup))),
                )
            })?;
            match result {
                Some(result) => return result,
                None => yield_now().await,
            }
        }
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        let query = self.query;
        drop(self.device.shared().on_drop(Signal::Changed(query), |replica| replica.remove_query(query)));
    }
}
