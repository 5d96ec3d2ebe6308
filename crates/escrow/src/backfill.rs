//! What a seam makes up for, since it could not record it before format 35.
//!
//! It goes through its catalog, for the names that are [unlimited](super::unlimited). After a restore it also goes through its
//! devices' rights, for [sales of lost stock](super::retold_sales). And it goes through their releases, for
//! [sales that were never booked](super::unbooked_sales). Each decision takes a page. Any pass may be repeated, and
//! one that was costly leaves a row to say that it is done.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{CATALOG_PREFIX, RELEASED_PREFIX, RIGHT_PREFIX, Switch};
use seamline_core::{Row, Scope};

use super::{Draft, Rows, unbooked_sales};

const PAGE_ROWS: usize = 1024;
/// Any more are left to another pass through the catalog.
const NAMES_MAX: usize = 1 << 16;

/// One leader's progress.
pub struct Backfill {
    scope: Scope,
    listings: Option<Pass>,
    rights: Option<Pass>,
    releases: Option<Pass>,
    /// The keys of the word of unbooked sales, and whether each is new. The others wait for units to come free.
    unbooked: BTreeMap<String, bool>,
    /// The items that have been listed as unlimited under this leader. An older app saved such listings without asking the seam.
    names: BTreeSet<String>,
}

struct Pass {
    prefix: &'static str,
    /// The last key so far.
    through: Option<String>,
    /// Whether it has taken more than one page, or has sent anything.
    is_costly: bool,
}

impl Backfill {
    pub fn new(scope: Scope, cut: &dyn Rows) -> Self {
        let listings = Pass::if_due(CATALOG_PREFIX, cut);
        let rights = cut.incarnation().is_restored().then(|| Pass::if_due(RIGHT_PREFIX, cut)).flatten();
        let releases = Pass::if_due(RELEASED_PREFIX, cut);
        let unbooked = cut.scan(unbooked_sales::PREFIX).into_iter().map(|(key, _)| (key, true)).collect();
        Self { scope, listings, rights, releases, unbooked, names: BTreeSet::new() }
    }

    /// Notes that a field of any scope's catalog has been set to true.
    pub fn note_switch(&mut self, scope: Scope, key: &str) {
        let Some(item) = Switch::Unlimited.item_of(key).filter(|_| scope == self.scope) else { return };
        if self.names.len() < NAMES_MAX {
            self.names.insert(item.to_owned());
        } else {
            self.listings = Some(Pass::new(CATALOG_PREFIX));
        }
    }

    /// Notes a row of its scope that a cut has changed.
    pub fn note_row(&mut self, key: &str) {
        if key.starts_with(unbooked_sales::PREFIX) {
            self.unbooked.entry(key.to_owned()).or_insert(true);
        }
    }

    pub fn has_work(&self) -> bool {
        let has_pass = self.listings.is_some() || self.rights.is_some() || self.releases.is_some();
        has_pass || !self.names.is_empty() || self.unbooked.values().any(|&is_new| is_new)
    }

    /// Does one decision's share. It should come before that decision's requests.
    pub fn step(&mut self, draft: &mut Draft<'_>) {
        if !self.unbooked.is_empty() {
            draft.settle_returns();
            self.unbooked.retain(|key, is_new| !draft.freeze_for_unbooked_sale(key, std::mem::take(is_new)));
        }
        if !self.has_work() {
            return;
        }
        for item in std::iter::from_fn(|| self.names.pop_first()).take(PAGE_ROWS) {
            draft.settle_as_unlimited(&item);
        }
        let note_listing = |draft: &mut Draft<'_>, key: &str, row: &Row| {
            if let Some(item) = Switch::Unlimited.item_of(key).filter(|_| Switch::is_on(row)) {
                draft.settle_as_unlimited(item);
            }
            false
        };
        self.listings.take_if(|pass| pass.step(draft, note_listing));
        self.rights.take_if(|pass| pass.step(draft, |draft, key, row| draft.retell_sales(key, row)));
        self.releases
            .take_if(|pass| pass.step(draft, |draft, key, row| draft.tell_of_unbooked_sales(key, row)));
    }
}

impl Pass {
    fn new(prefix: &'static str) -> Self {
        Self { prefix, through: None, is_costly: false }
    }

    fn if_due(prefix: &'static str, cut: &dyn Rows) -> Option<Self> {
        let may_have_rows = !cut.scan_after(prefix, None, 1).is_empty();
        (may_have_rows && cut.row(&done_key(prefix)).is_empty()).then(|| Self::new(prefix))
    }

    /// Visits a page of rows, and says whether that was the last. `visit` says whether it has sent anything.
    fn step(&mut self, draft: &mut Draft<'_>, visit: impl Fn(&mut Draft<'_>, &str, &Row) -> bool) -> bool {
        let rows = draft.cut.scan_after(self.prefix, self.through.as_deref(), PAGE_ROWS);
        let is_last = rows.len() < PAGE_ROWS;
        self.is_costly |= !is_last;
        for (key, row) in rows {
            self.is_costly |= visit(draft, &key, &row);
            self.through = Some(key);
            if draft.is_half_full() {
                return false;
            }
        }
        if is_last && self.is_costly {
            draft.write(done_key(self.prefix), &true);
        }
        is_last
    }
}

fn done_key(prefix: &str) -> String {
    format!("$backfilled/{prefix}")
}
