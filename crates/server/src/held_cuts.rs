//! The cuts that this server holds for consoles' long walks, so that no writer can keep one from ending.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::limits::time_on_a_thin_link;
use seamline_core::protocol::{Page, Read};
use seamline_core::{Moment, Scope, codec};
use seamline_store::State;
use seamline_store::disk::Result;
use seamline_sync::read_page_of;

use crate::reading::{Reading, SharedCut, Target};
use crate::{Finding, Stride};

/// Each may pin what the store had in memory. Any further walks read the latest cut until one of these has ended.
const HELD_MAX: usize = 8;
/// A console that nobody is looking at stops where it is. If it goes on after this long, that is from a later cut.
const IDLE_MAX: Duration = Duration::from_secs(15);

/// By the walk's name, each with when it was last read, and how long that page may take to arrive.
#[derive(Default)]
pub(crate) struct HeldCuts(BTreeMap<u64, (Arc<SharedCut>, Moment, Duration)>);

impl HeldCuts {
    /// Takes one step of a walk over a scope that is hosted. The latest cut must include all that the walk needs.
    pub fn step(
        &mut self,
        stride: &Stride,
        state: &State,
        page_bytes: usize,
        now: Moment,
    ) -> Result<Finding> {
        match self.prepare_step(stride, state, page_bytes, now) {
            Some(reading) => reading.run(),
            None => Ok(Finding::Stride(stride.search.step(state, page_bytes)?, state.position())),
        }
    }

    /// That step, for any thread to take. None if the server has no cut yet.
    pub fn prepare_step(
        &mut self,
        stride: &Stride,
        state: &State,
        page_bytes: usize,
        now: Moment,
    ) -> Option<Reading> {
        let Stride { search, hold, .. } = stride;
        let held = hold.and_then(|name| Some((name, self.take(name, search.scope, state, now)?)));
        self.0.extend(held.clone().map(|(name, cut)| (name, (cut, now, Duration::ZERO))));
        let cut = held.map(|(_, cut)| cut).or_else(|| state.snapshot(search.scope).map(SharedCut::new))?;
        Some(Reading { target: Target::Step(search.clone()), cut, page_bytes })
    }

    /// The same for a page of a read.
    pub fn read(
        &mut self,
        read: &Read,
        name: u64,
        state: &State,
        page_bytes: usize,
        now: Moment,
    ) -> Result<Page> {
        let cut = self.take(name, read.scope, state, now);
        let page = read_page_of(read, state, cut.as_ref().map(|cut| &cut.rows), page_bytes)?;
        let page_time = time_on_a_thin_link(codec::encoded_len(&page));
        self.0.extend(cut.filter(|_| page.stopped_at.is_some()).map(|cut| (name, (cut, now, page_time))));
        Ok(page)
    }

    /// Takes out the cut that is held under a name. With none, it is the latest, if there is room.
    fn take(&mut self, name: u64, scope: Scope, state: &State, now: Moment) -> Option<Arc<SharedCut>> {
        self.0.retain(|_, (cut, ..)| !cut.has_ended());
        let known = self.0.remove(&name).map(|(cut, ..)| cut).filter(|cut| cut.rows.scope() == scope);
        if self.0.len() >= HELD_MAX {
            self.0.retain(|_, (_, read_at, _)| now - *read_at < IDLE_MAX);
        }
        known.or_else(|| (self.0.len() < HELD_MAX).then(|| state.snapshot(scope).map(SharedCut::new))?)
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, (cut, read_at, page_time)| {
            !cut.has_ended() && now - *read_at < IDLE_MAX + *page_time
        });
    }
}
