//! The cuts that this server holds for consoles' long walks, so that no writer can keep one from ending.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::limits::time_on_a_thin_link;
use seamline_core::protocol::{Page, Read};
use seamline_core::{Moment, Scope, codec};
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, State};
use seamline_sync::read_page_of;

use crate::{Finding, Stride};

/// Each may pin what the store had in memory. Any further walks read the latest cut until one of these has ended.
const HELD_MAX: usize = 8;
/// A console that nobody is looking at stops where it is. If it goes on after this long, that is from a later cut.
const IDLE_MAX: Duration = Duration::from_secs(15);

/// By the walk's name, each with when it was last read, and how long that page may take to arrive.
#[derive(Default)]
pub(crate) struct HeldCuts(BTreeMap<u64, (ScopeSnapshot, Moment, Duration)>);

impl HeldCuts {
    /// Takes one step of a walk over a scope that is hosted. The latest cut must include all that the walk needs.
    pub fn step(
        &mut self,
        stride: &Stride,
        state: &State,
        page_bytes: usize,
        now: Moment,
    ) -> Result<Finding> {
        let Stride { search, hold, .. } = stride;
        let held = hold.and_then(|name| Some((name, self.take(name, search.scope, state, now)?)));
        let Some((name, cut)) = held else {
            return Ok(Finding::Stride(search.step(state, page_bytes)?, state.position()));
        };
        let (page, at) = (search.step_in(&cut, page_bytes)?, cut.at);
        if page.stopped_at.is_some() {
            self.0.insert(name, (cut, now, Duration::ZERO));
        }
        Ok(Finding::Stride(page, Some(at)))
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
        let page = read_page_of(read, state, cut.as_ref(), page_bytes)?;
        let page_time = time_on_a_thin_link(codec::encoded_len(&page));
        self.0.extend(cut.filter(|_| page.stopped_at.is_some()).map(|cut| (name, (cut, now, page_time))));
        Ok(page)
    }

    /// Takes out the cut that is held under a name. With none, it is the latest, if there is room.
    fn take(&mut self, name: u64, scope: Scope, state: &State, now: Moment) -> Option<ScopeSnapshot> {
        let known = self.0.remove(&name).map(|(cut, ..)| cut).filter(|cut| cut.scope() == scope);
        if self.0.len() >= HELD_MAX {
            self.0.retain(|_, (_, read_at, _)| now - *read_at < IDLE_MAX);
        }
        known.or_else(|| (self.0.len() < HELD_MAX).then(|| state.snapshot(scope))?)
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, (_, read_at, page_time)| now - *read_at < IDLE_MAX + *page_time);
    }
}
