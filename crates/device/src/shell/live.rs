//! Live queries, as an app awaits them.

use seamline_core::Shape;
use seamline_platform::task::yield_now;

use super::Device;
use crate::{Changes, Error, QueryId, QueryStep, Signal};

/// The rows under some prefixes, and then their changes. Dropping it leaves the shapes watched.
#[derive(Debug)]
pub struct LiveQuery {
    device: Device,
    id: QueryId,
}

impl Device {
    /// Follows the rows under some prefixes, each of which a watched shape must cover.
    ///
    /// ```no_run
    /// # use seamline_device::{Device, Error, Shape};
    /// # async fn example(device: Device) -> Result<(), Error> {
    /// device.watch(device.home(), "locker/")?;
    /// let mut lockers = device.live([Shape::new(device.home(), "locker/")])?;
    /// loop {
    ///     for entry in lockers.next().await?.entries {
    ///         println!("{} is now {:?}", entry.key, entry.value());
    ///     }
    /// }
    /// # }
    /// ```
    pub fn live(&self, shapes: impl IntoIterator<Item = Shape>) -> Result<LiveQuery, Error> {
        let shapes = shapes.into_iter().collect();
        self.shared().call(|replica, _| Ok(LiveQuery { device: self.clone(), id: replica.add_query(shapes) }))
    }
}

impl LiveQuery {
    /// Waits for the view to change, and says how. The first call returns all the rows, once they are held.
    ///
    /// Each delivery brings its consumer to one state of the view, never the middle of a group. Changes that
    /// were made while nobody asked are delivered together. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        loop {
            let step = self.device.shared().until(Signal::Changed(self.id), |replica, _| {
                Some(replica.step_query(self.id)).filter(|step| *step != Ok(QueryStep::Idle))
            });
            match step.await?? {
                QueryStep::Ready(changes) => return Ok(self.deliver(changes)),
                QueryStep::Gathering | QueryStep::Idle => yield_now().await,
            }
        }
    }

    /// Like [`Self::next`], but none if nothing has changed since the last delivery.
    pub async fn next_if_changed(&mut self) -> Result<Option<Changes>, Error> {
        loop {
            match self.device.shared().call(|replica, _| replica.step_query(self.id))? {
                QueryStep::Ready(changes) => return Ok(Some(self.deliver(changes))),
                QueryStep::Idle => return Ok(None),
                QueryStep::Gathering => yield_now().await,
            }
        }
    }

    fn deliver(&self, changes: Changes) -> Changes {
        self.device.tell_lookout(&changes.entries);
        changes
    }
}

impl Drop for LiveQuery {
    fn drop(&mut self) {
        drop(self.device.shared().on_drop(Signal::Changed(self.id), |replica| replica.remove_query(self.id)));
    }
}
