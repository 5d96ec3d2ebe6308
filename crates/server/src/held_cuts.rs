//! The cuts that this server holds for consoles' long walks, so that no writer can keep one from ending.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Moment;
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, State};

use crate::{Finding, Stride};

/// Each may pin what the store had in memory. Any further walks read the latest cut until one of these has ended.
const HELD_MAX: usize = 8;
/// A console that nobody is looking at stops where it is. If it goes on after this long, that is from a later cut.
const IDLE_MAX: Duration = Duration::from_secs(15);

/// By the walk's name, each with when it was last read.
#[derive(Default)]
pub(crate) struct HeldCuts(BTreeMap<u64, (ScopeSnapshot, Moment)>);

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
        let held = hold.and_then(|name| {
            let known = self.0.remove(&name).map(|(cut, _)| cut).filter(|cut| cut.scope() == search.scope);
            let fresh = || (self.0.len() < HELD_MAX).then(|| state.snapshot(search.scope))?;
            Some((name, known.or_else(fresh)?))
        });
        let Some((name, cut)) = held else {
            return Ok(Finding::Stride(search.step(state, page_bytes)?, state.position()));
        };
        let (page, at) = (search.step_in(&cut, page_bytes)?, cut.at);
        if page.stopped_at.is_some() {
            self.0.insert(name, (cut, now));
        }
        Ok(Finding::Stride(page, Some(at)))
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, (_, read_at)| now - *read_at < IDLE_MAX);
    }
}
