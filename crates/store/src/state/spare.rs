//! Where a copy goes as it arrives.
//!
//! Usually that is the scope's own place, which is empty. But a scope that is hosted must go on serving, whatever
//! becomes of the copy's source, and one that is set aside may then be the last. So the copy of either is a *spare*,
//! stored beside it. Once whole, the spare is *installed*: moved
//! over the old rows a page at a time. That needs no other server, and goes on after a restart. A spare that a restart
//! finds before then is deleted.

use std::ops::ControlFlow;

use bytes::Bytes;
use seamline_core::Scope;

use super::kept::Kept;
use super::{Digest, Entries, Readiness, State, layout};
use crate::disk::{Changes, Result};
use crate::frontier::Frontier;

impl State {
    fn needs_spare(&self, scope: Scope) -> bool {
        self.hosts(scope) || self.set_aside_at(scope).is_some()
    }

    fn copy(&self, scope: Scope) -> Option<&Kept> {
        if self.needs_spare(scope) { &self.spares } else { &self.scopes }.get(&scope)
    }

    pub fn copy_readiness(&self, scope: Scope) -> Option<&Readiness> {
        self.copy(scope).map(|copy| &copy.readiness)
    }

    pub fn copy_digest(&self, scope: Scope) -> Option<Digest> {
        self.copy(scope).map(|copy| copy.digest)
    }

    pub fn start_copy(&mut self, scope: Scope, readiness: Readiness) -> Result<()> {
        if !self.needs_spare(scope) {
            return self.start_scope(scope, readiness);
        }
        self.drop_spare(scope)?;
        self.spares.insert(scope, Kept::empty(readiness));
        Ok(())
    }

    /// Stores a page of a copy, and moves the copy on to `readiness`.
    pub fn add_to_copy(&mut self, scope: Scope, entries: Entries, readiness: Readiness) -> Result<()> {
        let Some(spare) = self.spares.get_mut(&scope) else { return self.copy_in(scope, entries, readiness) };
        spare.readiness = readiness;
        let entries = entries.into_iter().filter(|(key, _)| layout::is_mark_or_row(scope, key));
        let change = |(key, value): (Bytes, Bytes)| {
            spare.digest.add(scope, &key, &value);
            (layout::spare(scope, &key), Some(value.into()))
        };
        self.store.write(entries.map(change).collect())
    }

    pub fn drop_copy(&mut self, scope: Scope) -> Result<()> {
        if self.needs_spare(scope) { self.drop_spare(scope) } else { self.drop_scope(scope) }
    }

    pub(super) fn drop_spare(&mut self, scope: Scope) -> Result<()> {
        self.spares.remove(&scope);
        self.store.clear(&layout::spare(scope, &[]), &layout::spare(scope, &[0xff]))
    }

    /// The frontier of a scope's spare, if it is whole.
    pub fn whole_spare(&self, scope: Scope) -> Option<&Frontier> {
        if let Readiness::Replaying(frontier) = &self.spares.get(&scope)?.readiness {
            Some(frontier)
        } else {
            None
        }
    }

    /// Gives up a scope's rows for its spare, which must be whole.
    pub fn start_installing(&mut self, scope: Scope) -> Result<()> {
        let frontier = self.whole_spare(scope).expect("only a whole spare is installed").clone();
        self.spares.remove(&scope);
        self.cached_marks.clear();
        self.scopes.insert(scope, Kept::empty(Readiness::Installing { through: Bytes::new(), frontier }));
        self.store.write(Changes::from_iter([self.kept_change(scope)]))
    }

    /// Installs about `bytes_max` of a spare, if the scope is at that stage. Returns whether it was.
    pub fn install_page(&mut self, scope: Scope, bytes_max: usize) -> Result<bool> {
        let Some(Readiness::Installing { through, frontier }) = self.readiness(scope).cloned() else {
            return Ok(false);
        };
        let start = layout::spare(scope, &[]);
        if through.is_empty() {
            self.store.clear(&layout::everything_in(scope).0, &start)?;
        }
        let (from, end) = ([&start[..], &through, &[0]].concat(), layout::spare(scope, &[0xff]));
        let (mut entries, mut bytes) = (Entries::new(), 0);
        self.store.scan(&from, &end, &mut |key, value| {
            entries.push((Bytes::copy_from_slice(&key[start.len()..]), Bytes::copy_from_slice(value)));
            bytes += key.len() + value.len();
            if bytes < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if let Some(through) = entries.last().map(|(key, _)| key.clone()) {
            self.copy_in(scope, entries, Readiness::Installing { through, frontier })?;
        } else {
            self.copy_in(scope, entries, Readiness::Replaying(frontier))?;
            self.drop_spare(scope)?;
        }
        Ok(true)
    }

    /// Deletes what an earlier run left of spares that are not being installed.
    pub(super) fn drop_old_spares(&mut self) -> Result<()> {
        let idle = self.kept().filter(|(_, kept)| !matches!(kept.readiness, Readiness::Installing { .. }));
        idle.map(|(scope, _)| scope).collect::<Vec<_>>().into_iter().try_for_each(|it| self.drop_spare(it))
    }
}
