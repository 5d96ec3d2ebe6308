//! What the store tells the summarizer: which keys each cut has changed, and which scopes have changed in some other way.

use std::collections::BTreeMap;

use seamline_core::Scope;
use seamline_store::{Applied, Digest, Stamp, State, UNWATCHABLE_PREFIXES};

/// The store's end. It costs a copy of each changed key, and only in the scopes that somebody has asked about.
#[derive(Default)]
pub(crate) struct NoteTaker {
    /// Set by a shell that has a summarizer to take the notes.
    pub is_on: bool,
    scopes: BTreeMap<Scope, Noted>,
    notes: Notes,
}

struct Noted {
    /// After the last step. If its rows differ before the next, they were copied or mended.
    digest: Digest,
    is_followed: bool,
}

#[derive(Default)]
pub(crate) struct Notes {
    /// The scopes of which nothing that was known is still to be believed.
    pub replaced: Vec<Scope>,
    keys: String,
    changes: Vec<(Change, usize)>,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub scope: Scope,
    pub stamp: Stamp,
    pub is_used_twice: bool,
}

impl NoteTaker {
    /// Notices scopes that have come, gone or been replaced. Call it before each step, and before the notes are taken.
    pub fn review(&mut self, state: &State) {
        if !self.is_on {
            return;
        }
        let replaced = &mut self.notes.replaced;
        self.scopes.retain(|&scope, noted| {
            let is_same = state.hosts(scope)
                && state.whole_digest(scope).is_some_and(|it| it.rows == noted.digest.rows);
            replaced.extend((!is_same).then_some(scope));
            is_same
        });
        for scope in state.scopes() {
            self.scopes.entry(scope).or_insert_with(|| {
                replaced.push(scope);
                Noted { digest: state.whole_digest(scope).unwrap_or_default(), is_followed: false }
            });
        }
    }

    /// From now on, notes all of a scope's changes, and not only second uses of rights.
    pub fn follow(&mut self, scope: Scope) {
        self.scopes.entry(scope).and_modify(|noted| noted.is_followed = true);
    }

    pub fn note_step(&mut self, stamp: Stamp, applied: &Applied) {
        let Self { is_on: true, scopes, notes } = self else { return };
        for (scope, (key, _)) in applied.rows.iter().filter(|(_, (_, row))| row.was_used_twice()) {
            notes.push(Change { scope: *scope, stamp, is_used_twice: true }, key);
        }
        if !scopes.values().any(|noted| noted.is_followed) {
            return;
        }
        let watchable = (0..applied.encoded.count()).map(|index| applied.encoded.place(index));
        let rows = applied.rows.iter().map(|(scope, (key, _))| (*scope, key.as_str()));
        let unwatchable = rows.filter(|(_, key)| UNWATCHABLE_PREFIXES.iter().any(|it| key.starts_with(it)));
        let unread = applied.unread.iter().map(|unread| (unread.scope, unread.key.as_str()));
        for (scope, key) in watchable.chain(unwatchable).chain(unread) {
            if scopes.get(&scope).is_some_and(|noted| noted.is_followed) {
                notes.push(Change { scope, stamp, is_used_twice: false }, key);
            }
        }
    }

    pub fn after_step(&mut self, state: &State) {
        for (&scope, noted) in &mut self.scopes {
            noted.digest = state.whole_digest(scope).unwrap_or_default();
        }
    }

    pub fn take(&mut self) -> Option<Notes> {
        let is_empty = self.notes.replaced.is_empty() && self.notes.changes.is_empty();
        (!is_empty).then(|| std::mem::take(&mut self.notes))
    }
}

impl Notes {
    fn push(&mut self, change: Change, key: &str) {
        self.keys.push_str(key);
        self.changes.push((change, self.keys.len()));
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = (Change, &str)> {
        let starts = [0].into_iter().chain(self.changes.iter().map(|&(_, end)| end));
        starts.zip(&self.changes).map(|(start, &(change, end))| (change, &self.keys[start..end]))
    }
}
