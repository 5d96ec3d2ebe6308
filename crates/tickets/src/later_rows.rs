//! What a device is shown of an order after it fetched that order to change it.
//!
//! An upgrade may wait seconds for its rights, and the rows that it fetched gain only the device's own edits. So each later
//! read passes its rows on to the orders that are still open. Those rows are written once, so adding them loses nothing.
//! The list is the process's, as [turns](crate::turns) are.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use seamline_core::{DeviceId, Shape};
use seamline_device::{Device, Entry};

static OPEN: Mutex<Vec<Weak<LaterRows>>> = Mutex::new(Vec::new());

/// Gathers the rows of one order until it is dropped.
#[derive(Debug)]
pub(crate) struct LaterRows {
    device: DeviceId,
    shape: Shape,
    rows: Mutex<BTreeMap<String, Entry>>,
}

impl LaterRows {
    pub fn follow(device: &Device, shape: Shape) -> Arc<Self> {
        let later = Arc::new(Self { device: device.identity().device, shape, rows: Mutex::default() });
        let mut open = lock(&OPEN);
        open.retain(|other| other.strong_count() > 0);
        open.push(Arc::downgrade(&later));
        later
    }

    pub fn pass_on(device: &Device, entries: &[Entry]) {
        let open = Vec::from_iter(lock(&OPEN).iter().filter_map(Weak::upgrade));
        for later in open.iter().filter(|later| later.device == device.identity().device) {
            let its = entries.iter().filter(|entry| later.shape.covers(entry.scope, &entry.key));
            lock(&later.rows).extend(its.map(|entry| (entry.key.clone(), entry.clone())));
        }
    }

    /// Some rows with the later ones that they lack, in key order.
    pub fn added_to(&self, entries: Vec<Entry>) -> Vec<Entry> {
        let mut rows = lock(&self.rows).clone();
        rows.extend(entries.into_iter().map(|entry| (entry.key.clone(), entry)));
        rows.into_values().collect()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
