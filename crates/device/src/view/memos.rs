//! Whose a memo is. An app's memos share a table with the library's, and each may forget only its own.
//!
//! A till that has lost a memo takes a sale that stands for one that was never made, and sells its retry.

use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};

const STEP_MEMOS: usize = 1024;
/// What follows `till/` in the names of a till's memos. Any new memo of the library begins with `$`, so that it takes no
/// name from apps.
const TILL_KINDS: [&str; 14] = [
    "changed",
    "corrected",
    "erased",
    "forgotten",
    "fresh",
    "last-sale",
    "listed",
    "recalled",
    "receipt",
    "recovered",
    "repeat",
    "reprinted",
    "reserved",
    "stocked",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MemoOwner {
    App,
    Library,
}

/// The forgetting of one owner's memos under a prefix, a step at a time.
pub(crate) struct MemoSweep {
    owner: MemoOwner,
    next: Vec<u8>,
    end: Vec<u8>,
}

impl MemoOwner {
    fn of(name: &str) -> Self {
        let mut parts = name.split('/');
        let is_librarys = match parts.next() {
            Some("till") => parts.next().is_some_and(|kind| TILL_KINDS.contains(&kind)),
            // A sale's is `order/DAY/STALL/ID~STAMP/`, and that of a later payment `order/DAY/~/STAMP`.
            Some("order") => parts.skip(1).take(2).any(|part| part.contains('~')),
            _ => name.starts_with('$'),
        };
        if is_librarys { Self::Library } else { Self::App }
    }
}

impl MemoSweep {
    pub fn new(owner: MemoOwner, prefix: &str) -> Self {
        let next = Table::Memos.key_at(0, prefix);
        // No byte of UTF-8 is this large.
        let end = [&next[..], &[u8::MAX]].concat();
        Self { owner, next, end }
    }

    /// The next removals, or none once every name has been looked at.
    pub(super) fn step(&mut self, storage: &dyn Storage) -> Result<Option<WriteBatch>, Error> {
        let memos = storage.scan(&self.next..&self.end, STEP_MEMOS)?;
        let Some((last, _)) = memos.last() else { return Ok(None) };
        self.next = [&last[..], &[0]].concat();
        let mut batch = WriteBatch::default();
        for (key, _) in memos {
            if MemoOwner::of(Table::split(&key)?.1) == self.owner {
                batch.delete(key);
            }
        }
        Ok(Some(batch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_app_may_name_its_memos_after_orders_and_tills() {
        for name in
            ["order/17", "order/fri/bar/17", "order/north/fri/bar/17~a0b", "till/3/opened", "till", ""]
        {
            assert_eq!(MemoOwner::of(name), MemoOwner::App, "{name}");
        }
        for name in ["order/fri/bar/17~a0b/", "order/fri/bar/17~a0b/pending", "order/sat/~/~a0b", "$eras"] {
            assert_eq!(MemoOwner::of(name), MemoOwner::Library, "{name}");
        }
    }
}
