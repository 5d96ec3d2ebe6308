//! Watching for an app of several parts, which may need the same shape. [`crate::view::Owners`] has the rules.

use std::time::Duration;

use seamline_core::Shape;

use super::Replica;
use crate::{Error, Storage};

impl<S: Storage> Replica<S> {
    /// Like [`Self::watch`], but it slows no earlier watch of this run.
    pub(crate) fn share_shape(&mut self, shape: Shape, interval: Duration) -> Result<(), Error> {
        let interval = self.owners.interval_with(&shape, interval);
        self.watch(shape.clone(), interval)?;
        self.owners.note_watched(&mut self.io, shape, interval)
    }

    /// Watches a shape that [`Self::release_shape`] will not drop.
    pub(crate) fn keep_shape(&mut self, shape: Shape) -> Result<(), Error> {
        self.share_shape(shape.clone(), Duration::ZERO)?;
        self.owners.keep(&mut self.io, shape)
    }

    /// Like [`Self::unwatch`], once nothing else needs the shape.
    pub(crate) fn release_shape(&mut self, shape: &Shape) -> Result<(), Error> {
        if self.owners.release(&mut self.io, shape, self.view.stacks())? {
            self.unwatch(shape)?;
        }
        self.drop_needless_shapes()
    }

    pub(super) fn drop_needless_shapes(&mut self) -> Result<(), Error> {
        while let Some(shape) = self.owners.needless(self.view.stacks()) {
            self.unwatch(&shape)?;
            self.owners.note_dropped(&mut self.io, &shape)?;
        }
        Ok(())
    }
}
