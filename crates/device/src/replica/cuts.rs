//! Shapes, and the stages and cuts that fill them.
//!
//! A cut is one write: its rows, its bookmark, the switch to what was staged, and the removal of the groups
//! that it covers. It needs no sync. If a power cut undoes it, the device is simply back at the cut before,
//! with those groups in its outbox again; and any later group that *is* saved made the cut durable too.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use seamline_core::limits::{KEY_BYTES_MAX, SHAPES_MAX};
use seamline_core::protocol::{Cut, Stage};
use seamline_core::rights::{ITEM_PREFIX, Right};
use seamline_core::{Moment, Row, Shape, check_nesting, key};

use super::outbox::{Outbox, Queued};
use super::{GroupNumber, Replica, Signal};
use crate::rows::{Place, Shapes};
use crate::storage::{Storage, Table, WriteBatch};
use crate::{Error, View};

/// The pause between steps of tidying, which leaves the disk to commits most of the time.
const TIDY_INTERVAL: Duration = Duration::from_millis(4);

impl<S: Storage> Replica<S> {
    /// Watches a shape, in this run and later ones. It is held from the first cut that lists it.
    /// Its changes may wait for `interval` after the cut before.
    pub fn watch(&mut self, shape: Shape, interval: Duration) -> Result<(), Error> {
        let watched = self.shapes.find(&shape).and_then(|id| self.shapes.get(id));
        if watched.is_some_and(|stack| stack.interval == interval) {
            return Ok(());
        }
        if !self.topology.can_watch(self.identity.home, shape.scope) {
            return Err(Error::CannotWatch(shape.scope));
        }
        if shape.prefix.len() > KEY_BYTES_MAX {
            return Err(Error::InvalidArgument(format!("a prefix has at most {KEY_BYTES_MAX} bytes")));
        }
        if key::is_system(&shape.prefix) && !shape.prefix.starts_with(ITEM_PREFIX) {
            return Err(Error::InvalidArgument(format!(
                "of Seamline's own keys, only {ITEM_PREFIX} can be watched: fetch the others"
            )));
        }
        self.permit().check_watch(shape.scope, &shape.prefix)?;
        if watched.is_none() && self.shapes.iter().len() >= SHAPES_MAX {
            return Err(Error::TooManyShapes);
        }
        let others = self.shapes.iter().map(|(_, stack)| &stack.shape).filter(|other| **other != shape);
        check_nesting(others.chain([&shape]))
            .map_err(|error| Error::InvalidArgument(format!("{error}: unwatch one")))?;
        self.change_shapes(|shapes, batch| shapes.add(shape, interval, batch))
    }

    /// Stops watching a shape and drops its rows from this device. Nothing is removed anywhere else.
    pub fn unwatch(&mut self, shape: &Shape) -> Result<(), Error> {
        let Some(id) = self.shapes.find(shape).filter(|_| *shape != self.rights_shape()) else {
            return Ok(());
        };
        self.change_shapes(|shapes, batch| shapes.remove(id, batch))?;
        self.queries.holding_changed(id, &View::new(&self.storage, &self.shapes, &self.overlay));
        self.signal(Signal::Shapes);
        Ok(())
    }

    /// The shapes that the app watches.
    pub fn shapes(&self) -> Vec<Shape> {
        let rights = self.rights_shape();
        self.shapes.iter().map(|(_, stack)| &stack.shape).filter(|shape| **shape != rights).cloned().collect()
    }

    pub(super) fn take_stage(&mut self, stage: &Stage) -> Result<(), Error> {
        if let Some(stack) = self.shapes.get(stage.shape) {
            let (is_first, scope) = (!stack.is_staging(), stack.shape.scope);
            let (mut shapes, mut batch) = (self.shapes.clone(), WriteBatch::default());
            shapes.stage(stage, &mut batch);
            self.write(&batch)?;
            self.shapes = shapes;
            // Like a session's first cut, the catch-up before it may repeat what the device had.
            let (view, may_repeat) =
                (View::new(&self.storage, &self.shapes, &self.overlay), !self.is_up_to_date());
            self.queries.rows_staged(stage, is_first, |key, row| {
                may_repeat && !self.overlay.touches(scope, key) && view.row(scope, key).as_ref() == Ok(row)
            });
        }
        self.session.iter_mut().for_each(|session| session.applied += 1);
        Ok(())
    }

    pub(super) fn take_cut(&mut self, now: Moment, cut: &Cut) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        let covered = self.outbox.take_covered(&self.storage, &cut.marks, &mut batch)?;
        let before = self.queried_rows(cut, &covered)?;
        let switched = self.store_rows(cut, &mut batch);
        batch.put(Table::Bookmark.key(), &cut.bookmark);
        self.write(&batch)?;

        let earlier_shapes = switched.map(|shapes| mem::replace(&mut self.shapes, shapes));
        self.shown = Some(cut.bookmark.clone());
        self.drop_covered(&covered);
        if earlier_shapes.is_some() || !self.is_up_to_date() {
            self.signal(Signal::Shapes);
        }
        if let Some(session) = &mut self.session {
            (session.applied, session.has_cut) = (session.applied + 1, true);
        }
        for ((scope, key), row) in before {
            if row.is_none() || self.view().row(scope, &key).ok() != row {
                self.queries.row_changed(scope, &key);
            }
        }
        earlier_shapes.iter().for_each(|earlier| self.announce_switches(earlier));
        // The cut is stored, so failing to read its rights back would leave the holdings wrong for good.
        if let Err(error) = self.take_rights(now, cut, earlier_shapes.is_some()) {
            self.stop(now, error.to_string());
        }
        Ok(())
    }

    pub(super) fn tidy(&mut self, now: Moment) -> Result<(), Error> {
        if !self.shapes.is_tidy() {
            let (mut shapes, mut batch) = (self.shapes.clone(), WriteBatch::default());
            shapes.tidy(&self.storage, self.tidy_step_rows.get(), &mut batch)?;
            self.write(&batch)?;
            self.shapes = shapes;
            self.chores_at = now + TIDY_INTERVAL;
        }
        Ok(())
    }

    /// The overlay has only the rows that are watched, so it is made afresh when those change.
    fn change_shapes(&mut self, change: impl FnOnce(&mut Shapes, &mut WriteBatch)) -> Result<(), Error> {
        let (mut shapes, mut batch) = (self.shapes.clone(), WriteBatch::default());
        change(&mut shapes, &mut batch);
        let (_, overlay) = Outbox::load(&self.storage, &shapes)?;
        self.write(&batch)?;
        (self.shapes, self.overlay) = (shapes, overlay);
        self.durability.want_sync();
        Ok(())
    }

    /// Adds a cut's rows to its batch. Returns what the shapes become, if any of them switches.
    fn store_rows(&self, cut: &Cut, batch: &mut WriteBatch) -> Option<Shapes> {
        let mut switched = None;
        let rights = self.rights_shape();
        for (id, rows) in &cut.shapes {
            if self.shapes.get(*id).is_some_and(|stack| stack.is_staging() || !stack.is_held()) {
                switched.get_or_insert_with(|| self.shapes.clone()).switch(*id, batch);
            }
            let Some(stack) = switched.as_ref().unwrap_or(&self.shapes).get(*id) else { continue };
            for (key, row) in rows.iter().map(|keyed| &**keyed) {
                // A right that never had units answers a cancellation, and is still needed.
                let is_used_up = stack.shape == rights
                    && Right::from_row(row)
                        .is_none_or(|(right, left)| left.is_empty() && !right.units.is_empty());
                if is_used_up { stack.put(key, &Row::default(), batch) } else { stack.put(key, row, batch) }
            }
        }
        switched
    }

    /// The rows that a cut may change and a live query covers. Some may turn out the same afterwards: the device has
    /// been showing its own edits all along, and a session's first cut may repeat what it had. Those come with what
    /// they are now. The rest, nearly all that a gate gets, are news for sure and need not be read twice.
    fn queried_rows(&self, cut: &Cut, covered: &[Queued]) -> Result<BTreeMap<Place, Option<Row>>, Error> {
        let listed = cut.shapes.iter().filter_map(|(id, rows)| Some((self.shapes.get(*id)?, rows)));
        let held = listed.filter(|(stack, _)| stack.is_held());
        let theirs = held.flat_map(|(stack, rows)| rows.iter().map(|keyed| (stack.shape.scope, &keyed.0)));
        let own = covered.iter().flat_map(|group| &group.edits).map(|edit| (edit.scope, &edit.key));
        let view = self.view();
        let queried = theirs
            .chain(own)
            .filter(|(scope, key)| self.queries.cover(*scope, key) && view.holds(*scope, key));
        let may_be_same = |scope, key: &str| !self.is_up_to_date() || self.overlay.touches(scope, key);
        let before = |scope, key: &String| may_be_same(scope, key).then(|| view.row(scope, key)).transpose();
        queried.map(|(scope, key)| Ok(((scope, key.clone()), before(scope, key)?))).collect()
    }

    fn drop_covered(&mut self, covered: &[Queued]) {
        if covered.is_empty() {
            return;
        }
        let through = GroupNumber(self.outbox.covered.0 + covered.len() as u64);
        self.note_received(through);
        self.outbox.pop(covered);
        for group in covered {
            group.edits.iter().for_each(|edit| self.overlay.unfold(group.dot, edit));
        }
        self.signal(Signal::Covered(through));
    }

    fn announce_switches(&mut self, earlier: &Shapes) {
        let view = View::new(&self.storage, &self.shapes, &self.overlay);
        for ((id, was), (_, is)) in earlier.iter().zip(self.shapes.iter()) {
            if !was.is_held() && is.is_held() {
                self.queries.holding_changed(id, &view);
            } else if was.is_staging() && !is.is_staging() {
                self.queries.shape_switched(id, &is.shape);
            }
        }
    }
}
