//! How the latest view differs from the one that is shown.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use seamline_core::protocol::KeyedRow;
use seamline_core::{Dot, Scope, Shape};

use super::{Overlay, Shapes};

/// The changes to the view that one sync covers.
#[derive(Default)]
pub(super) struct Unsynced {
    /// The shapes as they were before, if they have changed.
    pub shapes_before: Option<Shapes>,
    /// Those of the overlay's rows that have changed, as they were before.
    pub overlay_before: Overlay,
    /// The keys of the rows that read differently now. One that reads just as a cut brought it has that row.
    pub news: BTreeMap<Scope, BTreeMap<String, Option<KeyedRow>>>,
    /// The shapes of which any row may read differently.
    pub reloaded: Vec<Shape>,
    /// The device's own groups.
    pub groups: Vec<Dot>,
    /// Whether a transaction may have read any of this, so that answers must wait for the sync.
    pub is_awaited: Cell<bool>,
    /// The versions that are not shown yet, but that an app has read in the latest view.
    pub versions_read: RefCell<BTreeSet<Dot>>,
    /// Whether a reader was shown a row that is among the news.
    pub is_missed: Cell<bool>,
}

impl Unsynced {
    pub fn add_news(&mut self, scope: Scope, key: String, row: Option<KeyedRow>) {
        self.news.entry(scope).or_default().insert(key, row);
    }

    /// The first key among the news, from `start` on.
    pub fn first_news(&self, scope: Scope, start: Bound<&str>) -> Option<&str> {
        self.news.get(&scope)?.range::<str, _>((start, Bound::Unbounded)).next().map(|(key, _)| key.as_str())
    }

    /// Whether these changes may have touched a row.
    pub fn may_touch(&self, scope: Scope, key: &str) -> bool {
        self.shapes_before.is_some() || self.news.get(&scope).is_some_and(|keys| keys.contains_key(key))
    }

    /// Adds the changes that came after these.
    pub fn absorb(&mut self, later: Self) {
        self.shapes_before = self.shapes_before.take().or(later.shapes_before);
        self.overlay_before.fill_from(later.overlay_before);
        for (scope, mut keys) in later.news {
            self.news.entry(scope).or_default().append(&mut keys);
        }
        self.reloaded.extend(later.reloaded);
        self.groups.extend(later.groups);
        self.versions_read.get_mut().extend(later.versions_read.into_inner());
        *self.is_awaited.get_mut() |= later.is_awaited.get();
    }
}
