//! Live queries, as an app awaits them.

use seamline_core::Shape;
use seamline_platform::task::yield_now;

use super::Device;
use crate::{Changes, Error, QueryId, QueryStep, Signal, View};

/// The rows under some prefixes, and then their changes. Dropping it leaves the shapes watched.
#[derive(Debug)]
pub struct LiveQuery {
    device: Device,
    id: QueryId,
}

/// Some or all of a live query's delivery.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Part {
    /// How the rows differ from the part before.
    pub changes: Changes,
    /// Whether it is the last part of its delivery.
    pub is_whole: bool,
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
        Ok(self.next_with(|_, _| Ok(())).await?.0)
    }

    /// Like [`Self::next`], and reads the very state of the view that the delivery leads to. A read afterwards may find a later one.
    pub async fn next_with<T>(
        &mut self,
        read: impl Fn(&Changes, &View<'_>) -> Result<T, Error>,
    ) -> Result<(Changes, T), Error> {
        loop {
            if let Some(delivery) = self.step(&read).await? {
                return Ok(delivery);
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

    /// Like [`Self::next`], but in bounded memory: a large delivery comes in parts. Apply each on top of the last. Any may be
    /// a reset, and only one that is whole ends at a state of the view.
    pub async fn next_part(&mut self) -> Result<Part, Error> {
        loop {
            if let Some((changes, ())) = self.step(|_, _| Ok(())).await? {
                return Ok(Part { changes, is_whole: true });
            }
            if let Some(part) = self.take_part()? {
                return Ok(part);
            }
        }
    }

    /// Like [`Self::next_part`], but none if nothing is ready.
    pub async fn next_part_if_changed(&mut self) -> Result<Option<Part>, Error> {
        match self.device.shared().call(|replica, _| replica.step_query(self.id))? {
            QueryStep::Ready(changes) => Ok(Some(Part { changes: self.deliver(changes), is_whole: true })),
            QueryStep::Idle => Ok(None),
            QueryStep::Gathering => self.next_part().await.map(Some),
        }
    }

    /// None while a delivery is being gathered.
    async fn step<T>(
        &mut self,
        read: impl Fn(&Changes, &View<'_>) -> Result<T, Error>,
    ) -> Result<Option<(Changes, T)>, Error> {
        let id = self.id;
        let step =
            self.device.shared().until(Signal::Changed(id), move |replica, _| match replica.step_query(id) {
                Ok(QueryStep::Idle) => None,
                Ok(QueryStep::Gathering) => Some(Ok(None)),
                Ok(QueryStep::Ready(changes)) => {
                    Some(read(&changes, &replica.view()).map(|found| Some((changes, found))))
                }
                Err(error) => Some(Err(error)),
            });
        if let Some((changes, found)) = step.await?? {
            return Ok(Some((self.deliver(changes), found)));
        }
        yield_now().await;
        Ok(None)
    }

    fn take_part(&self) -> Result<Option<Part>, Error> {
        let part =
            self.device.shared().call(|replica, _| Ok::<_, Error>(replica.take_query_part(self.id)))?;
        Ok(part.map(|changes| Part { changes: self.deliver(changes), is_whole: false }))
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
