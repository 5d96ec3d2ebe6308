//! The scopes that a server keeps, and the stages by which it comes to host one.
//!
//! Each stage's progress is written together with the rows that it brought, so a restart resumes it.

use std::ops::ControlFlow;

use bytes::Bytes;
use seamline_core::{Group, Position, Scope, ServerId, codec};
use serde::{Deserialize, Serialize};

use super::digest::Digest;
use super::graveyard::Graveyard;
use super::layout::{self, Changes};
use super::{Stamp, State, StoredRow};
use crate::disk::{DiskError, Result, Snapshot, Volume};
use crate::frontier::Frontier;
use crate::state::ScopeStatus;

/// What is known about one scope on this disk.
#[derive(Serialize, Deserialize)]
pub struct Kept {
    pub readiness: Readiness,
    pub digest: Digest,
    pub(super) graveyard: Graveyard,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Readiness {
    /// Its rows and marks are arriving from a snapshot that `source` took at the cut `at`.
    Copying { source: ServerId, at: Position, through: Bytes, total_bytes: u64 },
    /// It is whole as of this frontier, and the log is bringing it to the server's own cut.
    Replaying(Frontier),
    /// It is at the server's cut, and moves with it.
    Hosted,
    /// Its rows and marks are arriving from its own [spare](super::spare), which is whole as of `frontier`.
    Installing { through: Bytes, frontier: Frontier },
    /// It is whole as of this frontier, and the log no longer reaches back that far. It may be the last copy, so it stays
    /// until a whole spare replaces it.
    SetAside(Frontier),
}

/// Marks and rows as they are stored, less the stamps, which mean nothing on another disk.
pub type Entries = Vec<(Bytes, Bytes)>;

/// One scope as of one cut, to be copied out.
pub struct ScopeSnapshot {
    pub(super) store: Box<dyn Snapshot + Send + Sync>,
    scope: Scope,
    pub at: Position,
    pub frontier: Frontier,
    pub digest: Digest,
}

/// Works out a snapshot's digest afresh, a page at a time.
pub struct Recount {
    snapshot: ScopeSnapshot,
    through: Bytes,
    digest: Digest,
}

impl Kept {
    pub(super) fn empty(readiness: Readiness) -> Self {
        Self { readiness, digest: Digest::default(), graveyard: Graveyard::default() }
    }

    pub fn is_hosted(&self) -> bool {
        matches!(self.readiness, Readiness::Hosted)
    }

    /// The frontier of its rows, if they are set aside.
    pub fn set_aside_at(&self) -> Option<&Frontier> {
        if let Readiness::SetAside(frontier) = &self.readiness { Some(frontier) } else { None }
    }
}

impl ScopeSnapshot {
    pub fn scope(&self) -> Scope {
        self.scope
    }

    /// Visits one row, if it is there.
    pub fn visit_row<T>(&self, key: &str, visit: impl FnOnce(StoredRow) -> Result<T>) -> Result<()> {
        let Some(value) = self.store.get(&layout::row(self.scope, key))? else { return Ok(()) };
        visit(StoredRow::parse(&*self.store, self.scope, key.as_bytes(), &value)?).map(drop)
    }

    /// As [`State::scan`].
    pub fn scan(
        &self,
        prefix: &str,
        after: Option<&str>,
        visit: impl FnMut(StoredRow) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        super::scan_rows(&*self.store, self.scope, prefix, after, visit)
    }

    /// About `bytes_max` of the entries after the key `after`, and the key to go on from if there may be more.
    pub fn page(&self, after: &[u8], bytes_max: usize) -> Result<(Entries, Option<Bytes>)> {
        let (first, end) = layout::marks_and_rows(self.scope);
        let from = [after, &[0]].concat().max(first);
        let (mut entries, mut bytes, mut through, mut outcome) = (Entries::new(), 0, None, Ok(()));
        self.store.scan(&from, &end, &mut |key, value| {
            match portable(&*self.store, self.scope, key, value) {
                Ok(value) => entries.extend(value.map(|value| (key.to_vec().into(), value.to_vec().into()))),
                Err(error) => outcome = Err(error),
            }
            bytes += key.len() + value.len();
            through = (bytes >= bytes_max).then(|| Bytes::copy_from_slice(key));
            if through.is_some() || outcome.is_err() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        outcome.map(|()| (entries, through))
    }
}

impl Recount {
    pub fn of(snapshot: ScopeSnapshot) -> Self {
        Self { snapshot, through: Bytes::new(), digest: Digest::default() }
    }

    /// Returns whether that was the last page. It is an error if the pages do not add up to the snapshot's digest.
    pub fn step(&mut self, bytes_max: usize) -> Result<bool> {
        let (scope, (entries, through)) =
            (self.snapshot.scope, self.snapshot.page(&self.through, bytes_max)?);
        for (key, value) in entries {
            self.digest.add(scope, &key, &value);
        }
        match through {
            Some(through) => self.through = through,
            None if self.digest == self.snapshot.digest => return Ok(true),
            None => {
                return Err(DiskError::Damaged(
                    Volume::State,
                    format!("{scope} does not add up to its digest"),
                ));
            }
        }
        Ok(false)
    }
}

/// A stored value without its stamp; nothing for a tombstone.
fn portable<'a>(
    store: &'a dyn Snapshot,
    scope: Scope,
    key: &'a [u8],
    value: &'a [u8],
) -> Result<Option<&'a [u8]>> {
    if !layout::is_row(scope, key) {
        return Ok(Some(value));
    }
    let stored = StoredRow::parse(store, scope, layout::row_key(scope, key), value)?;
    Ok((!stored.is_tombstone()?).then_some(stored.encoded))
}

impl State {
    pub fn hosts(&self, scope: Scope) -> bool {
        self.scopes.get(&scope).is_some_and(Kept::is_hosted)
    }

    /// The scopes that are hosted.
    pub fn scopes(&self) -> impl Iterator<Item = Scope> + '_ {
        self.kept().filter(|(_, kept)| kept.is_hosted()).map(|(scope, _)| scope)
    }

    /// Those, and the ones on their way to being hosted.
    pub fn kept(&self) -> impl Iterator<Item = (Scope, &Kept)> {
        self.scopes.iter().map(|(&scope, kept)| (scope, kept))
    }

    /// Of each scope that is kept.
    pub fn statuses(&self) -> impl Iterator<Item = ScopeStatus> {
        self.kept().map(|(scope, kept)| {
            let copying_bytes = match self.copy_readiness(scope) {
                Some(Readiness::Copying { total_bytes, .. }) => Some(*total_bytes),
                _ => self.spares.get(&scope).map(|spare| spare.digest.bytes()),
            };
            let set_aside_bytes = kept.set_aside_at().map(|_| kept.digest.bytes());
            let live = if set_aside_bytes.is_some() { self.copy_digest(scope) } else { Some(kept.digest) };
            let bytes = live.map_or(0, |digest| digest.bytes());
            ScopeStatus { scope, hosted: kept.is_hosted(), bytes, copying_bytes, set_aside_bytes }
        })
    }

    pub fn readiness(&self, scope: Scope) -> Option<&Readiness> {
        self.scopes.get(&scope).map(|kept| &kept.readiness)
    }

    /// What another host's must be, if it has the same marks.
    pub fn digest(&self, scope: Scope) -> Option<Digest> {
        self.whole_digest(scope).map(|digest| digest.shared())
    }

    /// What a copy of the scope must add up to.
    pub fn whole_digest(&self, scope: Scope) -> Option<Digest> {
        self.scopes.get(&scope).map(|kept| kept.digest)
    }

    /// How much room is left on the disk.
    pub fn free_bytes(&self) -> u64 {
        self.store.free_bytes()
    }

    /// Makes later reads go to the files again, and so notice if those have rotted.
    pub fn empty_cache(&self) {
        self.store.empty_cache();
    }

    /// None unless the scope is hosted and the server has a cut.
    pub fn snapshot(&self, scope: Scope) -> Option<ScopeSnapshot> {
        let (at, digest) = (self.position?, self.whole_digest(scope).filter(|_| self.hosts(scope))?);
        Some(ScopeSnapshot {
            store: self.store.snapshot(),
            scope,
            at,
            frontier: self.frontier.clone(),
            digest,
        })
    }

    /// The frontier of a scope's rows, if they are set aside.
    pub fn set_aside_at(&self, scope: Scope) -> Option<&Frontier> {
        self.scopes.get(&scope)?.set_aside_at()
    }

    /// None unless the scope is set aside. The snapshot is named after the batch of its longest lane.
    pub fn snapshot_of_set_aside(&self, scope: Scope) -> Option<ScopeSnapshot> {
        let (frontier, digest) = (self.set_aside_at(scope)?.clone(), self.whole_digest(scope)?);
        let at = frontier.positions().max_by_key(|position| position.number)?;
        Some(ScopeSnapshot { store: self.store.snapshot(), scope, at, frontier, digest })
    }

    /// Stops merging into a scope, since the log lacks what comes next. Only a part of a copy is deleted.
    ///
    /// A spare that is being installed goes on, and is set aside once its replay fails.
    pub fn set_aside(&mut self, scope: Scope) -> Result<()> {
        let frontier = match self.readiness(scope) {
            Some(Readiness::Hosted) => self.frontier.clone(),
            Some(Readiness::Replaying(frontier) | Readiness::SetAside(frontier)) => frontier.clone(),
            Some(Readiness::Copying { .. }) => return self.drop_scope(scope),
            Some(Readiness::Installing { .. }) | None => return Ok(()),
        };
        // That is an emptied server. On any other, it is worth knowing that a scope had no rows.
        if self.scopes.values().all(|kept| kept.digest == Digest::default()) {
            return self.drop_scope(scope);
        }
        self.drop_spare(scope)?;
        self.kept_mut(scope).readiness = Readiness::SetAside(frontier);
        self.store.write(Changes::from_iter([self.kept_change(scope)]))
    }

    /// Deletes a scope from this disk.
    pub fn drop_scope(&mut self, scope: Scope) -> Result<()> {
        self.scopes.remove(&scope);
        self.spares.remove(&scope);
        self.cached_marks.clear();
        self.store.write(Changes::from_iter([(layout::kept(scope), None)]))?;
        let (from, to) = layout::everything_in(scope);
        self.store.clear(&from, &to)
    }

    /// Starts a scope afresh, empty.
    pub fn start_scope(&mut self, scope: Scope, readiness: Readiness) -> Result<()> {
        self.drop_scope(scope)?;
        self.scopes.insert(scope, Kept::empty(readiness));
        self.store.write(Changes::from_iter([self.kept_change(scope)]))
    }

    /// Stores a page of a copy, and moves on to `readiness`.
    pub fn copy_in(&mut self, scope: Scope, entries: Entries, readiness: Readiness) -> Result<()> {
        let kept = self.kept_mut(scope);
        let mut changes = Changes::with_capacity(entries.len() + 1);
        for (key, value) in entries.into_iter().filter(|(key, _)| layout::is_mark_or_row(scope, key)) {
            kept.digest.add(scope, &key, &value);
            let stored = if layout::is_row(scope, &key) {
                [&codec::encode(&Stamp::default())[..], &value].concat()
            } else {
                value.into()
            };
            changes.push((key.into(), Some(stored)));
        }
        kept.readiness = readiness;
        changes.push(self.kept_change(scope));
        self.store.write(changes)
    }

    /// Merges groups from the log into a scope that is not yet hosted, which makes it whole as of `frontier`.
    /// If that is just the server's own cut, it is hosted from now on.
    pub fn replay(&mut self, scope: Scope, groups: Vec<Group>, frontier: Frontier) -> Result<()> {
        let (_, mut changes) = self.merge(groups, &[scope])?;
        let is_level = frontier.covers(&self.frontier) && self.frontier.covers(&frontier);
        let stamp = self.stamp();
        let kept = self.kept_mut(scope);
        // The stamps of copied rows say nothing, so no device can be sent only what changed since an earlier cut.
        kept.graveyard.horizon = stamp;
        kept.readiness = if is_level { Readiness::Hosted } else { Readiness::Replaying(frontier) };
        changes.push(self.kept_change(scope));
        self.store.write(changes)
    }

    pub(super) fn kept_mut(&mut self, scope: Scope) -> &mut Kept {
        self.scopes.get_mut(&scope).expect("only kept scopes change")
    }

    pub(super) fn kept_change(&self, scope: Scope) -> (Vec<u8>, Option<Vec<u8>>) {
        (layout::kept(scope), Some(codec::encode(&self.scopes[&scope])))
    }
}
