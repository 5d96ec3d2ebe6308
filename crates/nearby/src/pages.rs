//! The pages that a device holds, and finding a topic's hints in them.
//!
//! When they take too much room, the author that has most loses its oldest page. So however much a stolen device writes,
//! no author that has less loses anything. A page also goes a day after it last grew, by the device's *synced time*: the time
//! for which it has been in step with a server. So neither an outage nor a wrong date drops one.
//!
//! A page that has gone raises its author's *floor*, and no page at or below that is taken again. Otherwise neighbours that
//! drop a page at different times would hand it back and forth for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{DeviceId, fail_point};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::page::{Page, Pen};
use crate::wire::{PageName, Piece};
use crate::{Heard, Hint};

/// How much a device holds, before compression. It is some 140,000 scans.
pub const HELD_BYTES_MAX: usize = 24 << 20;
/// What a page counts for besides its hints. It covers a pen of its own, and each link's note of it.
const PAGE_COST_BYTES: usize = 1536;
/// What a hint counts for besides its bytes, for its place in the index.
const HINT_COST_BYTES: usize = 16;
pub(crate) const PAGES_MAX: usize = HELD_BYTES_MAX / PAGE_COST_BYTES;
pub(crate) const PAGE_LIFE: Duration = Duration::from_secs(24 * 60 * 60);
/// How many pages expire in one call, since the caller holds the replica meanwhile.
const EXPIRY_STEP_PAGES: usize = 32;

pub(crate) struct Pages {
    pages: BTreeMap<PageName, Held>,
    authors: BTreeMap<DeviceId, Account>,
    cost_bytes: usize,
    /// The hash of each topic, with the slot of each page that has it.
    topics: BTreeSet<(u32, u32)>,
    slots: BTreeMap<u32, PageName>,
    last_slot: u32,
    /// Secret, so that nobody can choose topics that share a hash with another.
    hash_seed: u64,
    /// The latest synced time at which a page had grown that then went for room.
    crowded_out_at: Option<Duration>,
}

struct Held {
    page: Page,
    /// A shorter name, for the index.
    slot: u32,
    cost_bytes: usize,
}

#[derive(Default)]
struct Account {
    cost_bytes: usize,
    floor: Option<u64>,
}

/// What came of a piece.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Taken {
    /// The page has grown from this length.
    Grown(u32),
    /// The page is too short for it, and has this length.
    Gap(u32),
    /// It was nothing new, or was false.
    Not,
}

impl Pages {
    pub fn new(hash_seed: u64) -> Self {
        let (pages, authors, cost_bytes, topics, slots, last_slot) = Default::default();
        Self { pages, authors, cost_bytes, topics, slots, last_slot, hash_seed, crowded_out_at: None }
    }

    pub fn get(&self, name: PageName) -> Option<&Page> {
        self.pages.get(&name).map(|held| &held.page)
    }

    /// All that come after a name, in order.
    pub fn after(&self, name: Option<PageName>) -> impl Iterator<Item = (PageName, &Page)> {
        let start = name.map_or(Bound::Unbounded, Bound::Excluded);
        self.pages.range((start, Bound::Unbounded)).map(|(&name, held)| (name, &held.page))
    }

    pub fn cost_bytes(&self) -> usize {
        self.cost_bytes
    }

    /// Whether a page has gone for room that had grown at this synced time, or later.
    pub fn has_crowded_out_since(&self, synced_time: Duration) -> bool {
        self.crowded_out_at >= Some(synced_time)
    }

    pub fn last_serial(&self, author: DeviceId) -> Option<u64> {
        self.pages.range(of(author)).next_back().map(|(name, _)| name.serial).or(self.floor(author))
    }

    pub fn floors(&self) -> impl Iterator<Item = PageName> {
        self.authors.iter().filter_map(|(&author, account)| Some(PageName { author, serial: account.floor? }))
    }

    /// Whether a page has gone for good.
    pub fn is_past(&self, name: PageName) -> bool {
        Some(name.serial) <= self.floor(name.author)
    }

    /// A pen that has been checked for one of the pages on either side of a name. One run's pages are all in a row.
    pub fn pen_beside(&self, name: PageName, signed: &[u8]) -> Option<Arc<Pen>> {
        let beside = [self.pages.range(..name).next_back(), self.pages.range(name..).next()];
        beside.into_iter().flatten().map(|(_, held)| &held.page.pen).find(|pen| pen.signed == signed).cloned()
    }

    /// Adds a piece to its page. A new page needs its `pen`. `is_true` is asked of the page, all its bytes and the new hints.
    pub fn take(
        &mut self,
        piece: &Piece,
        pen: Option<Arc<Pen>>,
        synced_time: Duration,
        is_true: impl FnOnce(&Page, &[u8], &[Hint]) -> bool,
    ) -> Taken {
        let name = piece.name;
        let length = self.get(name).map_or(0, Page::length);
        if self.is_past(name) || piece.offset as usize + piece.bytes.len() <= length as usize {
            return Taken::Not;
        }
        if piece.offset > length {
            return Taken::Gap(length);
        }
        let pen = pen.filter(|pen| pen.author.identity.device == name.author);
        let new = piece.heading.as_ref().zip(pen);
        let new = new.map(|(heading, pen)| Page::empty(heading.channel.clone(), heading.is_by_listener, pen));
        let Some(page) = self.get(name).or(new.as_ref()).filter(|page| !page.is_full()) else {
            return Taken::Not;
        };
        let added = &piece.bytes[(length - piece.offset) as usize..];
        let bytes = [&page.bytes()[..], added].concat();
        let Some(hints) = Hint::decode_all(&page.channel, added).filter(|hints| is_true(page, &bytes, hints))
        else {
            return Taken::Not;
        };

        let mut cost_bytes = added.len() + hints.len() * HINT_COST_BYTES;
        if let Some(page) = new.filter(|_| length == 0) {
            let slot = self.new_slot(name);
            self.pages.insert(name, Held { page, slot, cost_bytes: 0 });
            cost_bytes += PAGE_COST_BYTES;
        }
        let held = self.pages.get_mut(&name).expect("the page was there, or has just been put there");
        held.page.set_bytes(&bytes);
        held.page.signature = piece.signature;
        held.page.grown_at = synced_time;
        held.cost_bytes += cost_bytes;
        self.topics.extend(hints.iter().map(|hint| (hash(&hint.topic, self.hash_seed), held.slot)));
        self.authors.entry(name.author).or_default().cost_bytes += cost_bytes;
        self.cost_bytes += cost_bytes;
        self.make_room();
        if self.is_past(name) { Taken::Not } else { Taken::Grown(length) }
    }

    /// A topic's hints: by author, and each author's oldest first.
    pub fn hints(&self, topic: &str) -> Vec<Heard> {
        let hash = hash(topic, self.hash_seed);
        let mut names =
            Vec::from_iter(self.topics.range((hash, 0)..=(hash, u32::MAX)).map(|it| self.slots[&it.1]));
        names.sort_unstable();
        let of_page = |name| {
            let page = &self.pages[name].page;
            let hints = hints_of(page).into_iter().filter(|hint| hint.topic == topic);
            hints.map(|hint| Heard { author: page.pen.author.identity.clone(), hint })
        };
        names.iter().flat_map(of_page).collect()
    }

    /// Drops a page for good, with its author's earlier ones.
    pub fn raise_floor(&mut self, last: PageName) {
        let floor = &mut self.authors.entry(last.author).or_default().floor;
        *floor = Some(last.serial).max(*floor);
        while let Some((&name, _)) = self.pages.range(*of(last.author).start()..=last).next() {
            self.remove(name);
        }
    }

    /// Drops a few of the pages whose day is over, and that have no hint which `is_needed`. Returns their names.
    pub fn expire(&mut self, synced_time: Duration, is_needed: impl Fn(&Hint) -> bool) -> Vec<PageName> {
        let is_over = |page: &Page| {
            synced_time.saturating_sub(page.grown_at) >= PAGE_LIFE && !hints_of(page).iter().any(&is_needed)
        };
        let over = |&author| self.pages.range(of(author)).take_while(|(_, held)| is_over(&held.page));
        let over = self.authors.keys().flat_map(over).map(|(&name, _)| name);
        let over = Vec::from_iter(over.take(EXPIRY_STEP_PAGES));
        over.iter().for_each(|&name| self.raise_floor(name));
        over
    }

    /// Drops some pages, and returns whether there were any. Those may come again, as after a reinstatement.
    pub fn retain(&mut self, is_kept: impl Fn(&Page) -> bool) -> bool {
        let unwanted = Vec::from_iter(self.after(None).filter(|(_, page)| !is_kept(page)).map(|it| it.0));
        unwanted.iter().for_each(|&name| self.remove(name));
        !unwanted.is_empty()
    }

    fn floor(&self, author: DeviceId) -> Option<u64> {
        self.authors.get(&author)?.floor
    }

    fn new_slot(&mut self, name: PageName) -> u32 {
        while self.slots.contains_key(&self.last_slot) {
            self.last_slot = self.last_slot.wrapping_add(1);
        }
        self.slots.insert(self.last_slot, name);
        self.last_slot
    }

    fn make_room(&mut self) {
        while self.cost_bytes > HELD_BYTES_MAX {
            let holders = self.authors.iter().filter(|(_, account)| account.cost_bytes > 0);
            let loser = if fail_point!("flood-evicts-others") {
                holders.min_by_key(|(_, account)| account.cost_bytes)
            } else {
                holders.max_by_key(|(_, account)| account.cost_bytes)
            };
            let oldest = loser.and_then(|(&author, _)| self.pages.range(of(author)).next());
            let (&name, held) = oldest.expect("only pages take room");
            self.crowded_out_at = self.crowded_out_at.max(Some(held.page.grown_at));
            self.raise_floor(name);
        }
    }

    fn remove(&mut self, name: PageName) {
        let Some(Held { page, slot, cost_bytes }) = self.pages.remove(&name) else { return };
        for hint in hints_of(&page) {
            self.topics.remove(&(hash(&hint.topic, self.hash_seed), slot));
        }
        self.slots.remove(&slot);
        self.authors.entry(name.author).or_default().cost_bytes -= cost_bytes;
        self.cost_bytes -= cost_bytes;
    }
}

/// The names of all of one author's pages.
pub(crate) fn of(author: DeviceId) -> RangeInclusive<PageName> {
    PageName { author, serial: 0 }..=PageName { author, serial: u64::MAX }
}

pub(crate) fn hints_of(page: &Page) -> Vec<Hint> {
    Hint::decode_all(&page.channel, &page.bytes()).expect("a page takes only whole hints")
}

fn hash(topic: &str, seed: u64) -> u32 {
    xxh3_64_with_seed(topic.as_bytes(), seed) as u32
}
