//! Consistent reads.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use seamline_core::protocol::ShapeId;
use seamline_core::{Bytes, Dot, Row, Scope, Shape, WriterId, codec, fail_point, key, register};
use serde::de::DeserializeOwned;

use super::shapes::Stack;
use super::{Entry, Overlay, Shapes, Unsynced};
use crate::Error;
use crate::storage::{Storage, Table};

const SCAN_PAGE_ROWS_MIN: usize = 16;
const SCAN_PAGE_ROWS: usize = 1024;

/// One state of all that the device holds: every group is in it whole or not at all, and after its causes.
///
/// Reading outside the held shapes is [`Error::NotHeld`]. So "none" always means that there is no such row,
/// never that the device doesn't know.
pub struct View<'a> {
    pub(super) storage: &'a dyn Storage,
    pub(super) shapes: &'a Shapes,
    /// The latest overlay.
    overlay: &'a Overlay,
    /// The older first.
    unsynced: [&'a Unsynced; 2],
    pub(super) sight: Sight,
    /// The edits of the transaction that is reading, if one is.
    pub(super) draft: Overlay,
    /// The storage of the view that is shown, if this is an app's latest view.
    shown_storage: Option<&'a dyn Storage>,
    /// Whose versions it has read that are not shown yet.
    read_ahead: RefCell<BTreeSet<WriterId>>,
}

/// Which state a view reads, and what follows if it reads a row with unsynced news.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sight {
    /// The synced state. A sync follows soon.
    Shown,
    /// The latest state. Answers wait for the sync.
    Latest,
    /// The latest state, for the library itself. Nothing follows.
    Private,
}

impl<'a> View<'a> {
    pub(super) fn new(
        storage: &'a dyn Storage,
        shapes: &'a Shapes,
        overlay: &'a Overlay,
        unsynced: [&'a Unsynced; 2],
        sight: Sight,
    ) -> Self {
        let before = unsynced.into_iter().find_map(|unsynced| unsynced.shapes_before.as_ref());
        let shapes = before.filter(|_| sight == Sight::Shown).unwrap_or(shapes);
        let (draft, shown_storage, read_ahead) = Default::default();
        Self { storage, shapes, overlay, unsynced, sight, draft, shown_storage, read_ahead }
    }

    pub(super) fn ahead_of(self, shown_storage: &'a dyn Storage) -> Self {
        Self { shown_storage: Some(shown_storage), ..self }
    }

    /// The same view, whose reads do not count as the app's when a later write [decides what it replaces](Self::seen_versions).
    pub(crate) fn leaving_unread(self) -> Self {
        Self { shown_storage: None, ..self }
    }

    pub(super) fn without_draft(&self) -> Self {
        Self { draft: Overlay::default(), read_ahead: self.read_ahead.clone(), ..*self }
    }

    /// Whether a key, or every key with that prefix, can be read.
    pub fn holds(&self, scope: Scope, key: &str) -> bool {
        self.shapes.holding(scope, key).is_some()
    }

    /// A register's value. [`Self::entry`] has its concurrent writes too. If those are too many to be shown, and the winner
    /// may be among the rest, this is [`Error::Crowded`].
    pub fn get(&self, scope: Scope, key: &str) -> Result<Option<Bytes>, Error> {
        let row = self.row_with_winner(scope, key)?;
        Ok(row.value().map(|stored| stored.slice_ref(register::value_under(key, stored))))
    }

    /// A register's value, read as JSON.
    pub fn get_json<T: DeserializeOwned>(&self, scope: Scope, key: &str) -> Result<Option<T>, Error> {
        Ok(Entry { scope, key: key.to_owned(), row: self.row_with_winner(scope, key)? }.json()?)
    }

    /// A counter's sum, which starts at 0.
    pub fn count(&self, scope: Scope, key: &str) -> Result<i64, Error> {
        Ok(self.row(scope, key)?.count)
    }

    /// Whether a set has a member.
    pub fn contains(&self, scope: Scope, set: &str, member: &str) -> Result<bool, Error> {
        Ok(self.row(scope, &key::of_member(set, member))?.is_written())
    }

    /// A set's members, in order.
    pub fn members(&self, scope: Scope, set: &str) -> Result<Vec<String>, Error> {
        let prefix = key::of_member(set, "");
        Ok(self
            .scan(scope, &prefix)?
            .into_iter()
            .map(|mut entry| entry.key.split_off(prefix.len()))
            .collect())
    }

    /// Whether an earlier transaction left this [`crate::Transaction::memo`].
    pub fn has_memo(&self, name: &str) -> Result<bool, Error> {
        Ok(self.storage.get(&Table::Memos.key_at(0, name))?.is_some())
    }

    /// The name of the first memo that has a prefix.
    pub fn first_memo(&self, prefix: &str) -> Result<Option<String>, Error> {
        Ok(self.memos(prefix, 1)?.pop().map(|(name, _)| name))
    }

    /// The first `limit` memos whose names have a prefix, each with its value.
    pub fn memos(&self, prefix: &str, limit: usize) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let first = Table::Memos.key_at(0, prefix);
        // No byte of UTF-8 is this large.
        let end = [&first[..], &[u8::MAX]].concat();
        let records = self.storage.scan(&first..&end, limit)?.into_iter();
        records.map(|(key, value)| Ok((Table::split(&key)?.1.to_owned(), value))).collect()
    }

    /// All that there is under a key.
    pub fn entry(&self, scope: Scope, key: &str) -> Result<Option<Entry>, Error> {
        let row = self.row(scope, key)?;
        Ok((!row.is_empty()).then(|| Entry { scope, key: key.to_owned(), row }))
    }

    /// Every row whose key has a prefix, in key order.
    pub fn scan(&self, scope: Scope, prefix: &str) -> Result<Vec<Entry>, Error> {
        self.scan_after(scope, prefix, None, usize::MAX)
    }

    /// The first `limit` rows whose keys have a prefix and come after a key.
    pub fn scan_after(
        &self,
        scope: Scope,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Entry>, Error> {
        let page_rows = limit.clamp(SCAN_PAGE_ROWS_MIN, SCAN_PAGE_ROWS);
        let (mut entries, mut stopped_at) = self.page(scope, prefix, after, page_rows)?;
        while let Some(after) = stopped_at.take_if(|_| entries.len() < limit) {
            let page;
            (page, stopped_at) = self.page(scope, prefix, Some(&after), page_rows)?;
            entries.extend(page);
        }
        entries.truncate(limit);
        Ok(entries)
    }

    pub(crate) fn row(&self, scope: Scope, key: &str) -> Result<Row, Error> {
        let row = self.look_up(scope, key)?;
        self.note_versions_read(scope, key, &row)?;
        Ok(row)
    }

    /// A row whose versions the app does not get to see.
    fn look_up(&self, scope: Scope, key: &str) -> Result<Row, Error> {
        self.note_read(scope, Bound::Included(key), |news| news == key);
        let row = self.stack(scope, key)?.row(self.storage, key)?;
        Ok(self.with_own_edits(scope, key, row))
    }

    fn row_with_winner(&self, scope: Scope, key: &str) -> Result<Row, Error> {
        let row = self.row(scope, key)?;
        if row.may_hide_winner() { Err(Error::Crowded(key.to_owned())) } else { Ok(row) }
    }

    /// What the device can tell of a row, held or not.
    pub(super) fn row_as_known(&self, scope: Scope, key: &str) -> Result<Row, Error> {
        if self.holds(scope, key) {
            self.look_up(scope, key)
        } else {
            Ok(self.with_own_edits(scope, key, Row::default()))
        }
    }

    /// The versions of a row that a write by `writer` replaces: those that are shown, and those that an app has read.
    /// A transaction that has read another writer's version ahead of what is shown has seen its causes too, so it replaces all.
    pub(super) fn seen_versions(
        &self,
        scope: Scope,
        key: &str,
        row: &Row,
        writer: WriterId,
    ) -> Result<Vec<Dot>, Error> {
        let mut versions = row.dots();
        if self.read_ahead.borrow().iter().all(|other| *other == writer) {
            let unshown = self.unshown_versions(scope, key, row)?;
            let is_read = |dot: &Dot| self.unsynced.iter().any(|it| it.versions_read.borrow().contains(dot));
            versions.retain(|dot| !unshown.contains(dot) || is_read(dot));
        }
        Ok(versions)
    }

    fn unshown_versions(&self, scope: Scope, key: &str, row: &Row) -> Result<BTreeSet<Dot>, Error> {
        let may_differ = || row.is_written() && self.unsynced.iter().any(|it| it.may_touch(scope, key));
        let Some(storage) = self.shown_storage.filter(|_| may_differ()) else { return Ok(BTreeSet::new()) };
        let shown = View::new(storage, self.shapes, self.overlay, self.unsynced, Sight::Shown);
        let stored = shown.shapes.holding(scope, key).map(|stack| stack.row(storage, key)).transpose()?;
        let shown = shown.with_own_edits(scope, key, stored.unwrap_or_default());
        Ok(&BTreeSet::from_iter(row.dots()) - &BTreeSet::from_iter(shown.dots()))
    }

    fn note_versions_read(&self, scope: Scope, key: &str, row: &Row) -> Result<(), Error> {
        let [_, open] = self.unsynced;
        for version in self.unshown_versions(scope, key, row)? {
            self.read_ahead.borrow_mut().insert(version.writer);
            open.versions_read.borrow_mut().insert(version);
        }
        Ok(())
    }

    pub(crate) fn shape_id(&self, shape: &Shape) -> Option<ShapeId> {
        self.shapes.find(shape)
    }

    /// Looks at the next `limit` keys, removed ones included, so that its work is bounded. Returns the rows
    /// among them, and the last key if there may be more.
    pub(crate) fn page(
        &self,
        scope: Scope,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<Entry>, Option<String>), Error> {
        let (entries, stopped_at) = self.look_up_page(scope, prefix, after, limit)?;
        entries.iter().try_for_each(|entry| self.note_versions_read(scope, &entry.key, &entry.row))?;
        Ok((entries, stopped_at))
    }

    /// Whether any row has a prefix. The app does not get to see their versions.
    pub(super) fn has_rows(&self, scope: Scope, prefix: &str) -> Result<bool, Error> {
        let mut after = None;
        loop {
            let (entries, stopped_at) =
                self.look_up_page(scope, prefix, after.as_deref(), SCAN_PAGE_ROWS_MIN)?;
            if !entries.is_empty() || stopped_at.is_none() {
                return Ok(!entries.is_empty());
            }
            after = stopped_at;
        }
    }

    /// A [page](Self::page) whose versions the app does not get to see.
    fn look_up_page(
        &self,
        scope: Scope,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<Entry>, Option<String>), Error> {
        // The first keys of all the sources together are among the first keys of each.
        let mut rows = BTreeMap::new();
        for layer in self.stack(scope, prefix)?.layers() {
            for (key, value) in layer.records(self.storage, prefix, after, limit)? {
                rows.insert(Table::split(&key)?.1.to_owned(), codec::decode::<Row>(&value)?);
            }
        }
        let start = after.filter(|after| *after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        for overlay in self.overlays().chain([&self.draft]) {
            let keys = overlay.keys(scope, start).take_while(|key| key.starts_with(prefix));
            for key in keys.filter(|key| key::has_prefix(key, prefix)).take(limit) {
                rows.entry(key.clone()).or_default();
            }
        }
        let stopped_at = rows.keys().nth(limit - 1).cloned();
        self.note_read(scope, start, |news| {
            news.starts_with(prefix) && stopped_at.as_deref().is_none_or(|last| news <= last)
        });
        let entry =
            |(key, row): (String, Row)| Entry { scope, row: self.with_own_edits(scope, &key, row), key };
        let entries =
            Vec::from_iter(rows.into_iter().take(limit).map(entry).filter(|entry| !entry.is_removed()));
        Ok((entries, stopped_at))
    }

    fn stack(&self, scope: Scope, key: &str) -> Result<&Stack, Error> {
        self.shapes.holding(scope, key).ok_or_else(|| Error::NotHeld { scope, key: key.to_owned() })
    }

    fn with_own_edits(&self, scope: Scope, key: &str, mut row: Row) -> Row {
        if let Some(overlay) = self.overlays().find(|overlay| overlay.touches(scope, key)) {
            overlay.apply(scope, key, &mut row);
        }
        self.draft.apply(scope, key, &mut row);
        row
    }

    /// The first of these that has a row says what the outbox does to it.
    pub(super) fn overlays(&self) -> impl Iterator<Item = &Overlay> {
        let before = self.unsynced.into_iter().map(|unsynced| &unsynced.overlay_before);
        before.filter(|_| self.sight == Sight::Shown).chain([self.overlay])
    }

    /// Notes a read of the keys from `start` on, for as long as they are `within` it, whether or not they have rows.
    fn note_read(&self, scope: Scope, start: Bound<&str>, within: impl Fn(&str) -> bool) {
        for unsynced in self.unsynced {
            let flag = match self.sight {
                Sight::Shown => &unsynced.is_missed,
                Sight::Latest if !fail_point!("answer-outruns-the-cut-it-read") => &unsynced.is_awaited,
                _ => return,
            };
            if !flag.get() && unsynced.first_news(scope, start).is_some_and(&within) {
                flag.set(true);
            }
        }
    }
}
