//! Live queries and indexes: the objects that leave something behind in the device until they are dropped.

use std::sync::Arc;

use seamline_core::Shape;
use seamline_device::{Index, LiveQuery};
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use crate::device::RawDevice;
use crate::error::Result;
use crate::loan::{is_forked, raw_check_unlocked, while_locked};
use crate::rows::{Entry, entries};

/// How a live query's rows differ from its last delivery.
#[derive(uniffi::Record)]
pub struct Changes {
    /// Whether these are all its rows, to be taken in place of what came before.
    pub reset: bool,
    /// The rows that changed, removed ones included, in order of scope and key.
    pub entries: Vec<Entry>,
}

/// The rows under some prefixes, and then their changes.
#[derive(uniffi::Object)]
pub struct RawLiveQuery(Collectable<Mutex<LiveQuery>>);

/// A local secondary index.
#[derive(uniffi::Object)]
pub struct RawIndex(Collectable<Index>);

/// An app's function from a row to its index keys.
#[uniffi::export(callback_interface)]
pub trait RawIndexKeys: Send + Sync {
    /// It runs with the device locked.
    fn keys(&self, entry: Entry) -> Vec<String>;
}

/// Something that takes the device's lock when it is dropped. A garbage collector may drop it anywhere, even
/// on a thread that has the lock, so it is handed to the runtime to be dropped there.
pub(crate) struct Collectable<T: Send + 'static> {
    value: Option<T>,
    runtime: Handle,
}

impl<T: Send> Collectable<T> {
    pub fn new(value: T, device: &RawDevice) -> Self {
        Self { value: Some(value), runtime: device.runtime.clone() }
    }

    pub fn get(&self) -> Result<&T> {
        raw_check_unlocked().map(|()| self.value.as_ref().expect("only dropping takes it"))
    }
}

impl<T: Send> Drop for Collectable<T> {
    fn drop(&mut self) {
        let value = self.value.take();
        if is_forked() {
            // The runtime's thread is the parent's.
            return std::mem::forget(value);
        }
        self.runtime.spawn(async move { drop(value) });
    }
}

#[uniffi::export]
impl RawDevice {
    fn live(&self, shapes: Vec<Shape>) -> Result<Arc<RawLiveQuery>> {
        Ok(Arc::new(RawLiveQuery(Collectable::new(Mutex::new(self.device()?.live(shapes)?), self))))
    }

    fn index(&self, shape: Shape, keys: Box<dyn RawIndexKeys>) -> Result<Arc<RawIndex>> {
        let index =
            self.device()?.index(shape, move |entry| while_locked(|_| keys.keys(entry.clone().into())))?;
        Ok(Arc::new(RawIndex(Collectable::new(index, self))))
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawLiveQuery {
    async fn next(&self) -> Result<Changes> {
        let changes = self.0.get()?.lock().await.next().await?;
        Ok(Changes { reset: changes.reset, entries: entries(changes.entries) })
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawIndex {
    async fn find(&self, key: String) -> Result<Vec<Entry>> {
        Ok(entries(self.0.get()?.find(&key).await?))
    }

    async fn find_prefix(&self, prefix: String) -> Result<Vec<Entry>> {
        Ok(entries(self.0.get()?.read(|lookup| lookup.find_prefix(&prefix)).await?))
    }
}
