//! The records by which a mesh outlasts its run.
//!
//! They are appended as things happen. Once most of them are about pages that have gone, the driver starts afresh from a
//! snapshot. It must also do so if it has fallen so far behind that records were dropped.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Moment, codec};

use super::Mesh;
use crate::Record;
use crate::contacts::Source;
use crate::page::{PAGE_BYTES_MAX, Page, Pen};
use crate::wire::PageName;

/// How much may wait for the driver to take it.
const UNTAKEN_BYTES_MAX: usize = 2 << 20;
/// How many pages one step of a snapshot has.
const SNAPSHOT_STEP_PAGES: usize = 32;
/// How long the mesh sleeps if it has nothing to do.
const IDLE_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// Contacts are noted soon after they change, but at ever longer intervals, up to this.
const CONTACTS_INTERVAL_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Keeping {
    untaken: Vec<Record>,
    untaken_bytes: usize,
    polled_at: Moment,
    contacts_at: Moment,
}

impl Mesh {
    /// Whether [`Self::take_records`] has anything to say.
    pub fn has_records(&self) -> bool {
        self.keeping.untaken_bytes > 0
    }

    /// The records to append to those that are kept. None if some were dropped, and a snapshot must take their place.
    pub fn take_records(&mut self) -> Option<Vec<Record>> {
        let records = mem::take(&mut self.keeping.untaken);
        (mem::take(&mut self.keeping.untaken_bytes) <= UNTAKEN_BYTES_MAX).then_some(records)
    }

    /// One step of a snapshot, and where the next goes on if there is one. The first goes on from none. The mesh may run
    /// between the steps, provided that the records which it makes meanwhile are appended after them.
    pub fn snapshot(&self, after: Option<PageName>) -> (Vec<Record>, Option<PageName>) {
        let mut records = Vec::new();
        if after.is_none() {
            records.push(Record::RunningTime(self.ageing.synced_time));
            records.extend(self.joined.iter().cloned().map(Record::Channel));
            records.extend(self.revocations.lifted().map(|(device, number)| Record::Lifted(device, number)));
            records.extend(self.revocations.in_force().cloned().map(Record::Revoked));
            records.extend(self.pages.floors().map(Record::Floor));
            records.push(Record::Contacts(self.contacts.first_hand().collect()));
        }
        let pages = Vec::from_iter(self.pages.after(after).take(SNAPSHOT_STEP_PAGES));
        records.extend(pages.iter().map(|&(name, page)| record_of(name, page, 0)));
        (records, pages.last().map(|&(name, _)| name))
    }

    /// Drops some pages, also from the file, which has no record for that and so is written afresh.
    pub(super) fn retain_pages(&mut self, is_kept: impl Fn(&Page) -> bool) {
        if self.pages.retain(is_kept) {
            self.keeping.untaken = Vec::new();
            self.keeping.untaken_bytes = usize::MAX;
        }
    }

    pub(super) fn keep(&mut self, record: Record) {
        self.keeping.untaken_bytes = self.keeping.untaken_bytes.saturating_add(codec::encoded_len(&record));
        if self.keeping.untaken_bytes <= UNTAKEN_BYTES_MAX {
            self.keeping.untaken.push(record);
        } else {
            self.keeping.untaken = Vec::new();
        }
    }

    pub(super) fn keep_piece(&mut self, name: PageName, offset: u32) {
        if let Some(page) = self.pages.get(name) {
            self.keep(record_of(name, page, offset));
        }
    }

    pub(super) fn replay(&mut self, records: impl IntoIterator<Item = Record>) {
        for record in records {
            match record {
                Record::RunningTime(time) => self.ageing.synced_time = self.ageing.synced_time.max(time),
                Record::Channel(channel) => drop(self.joined.insert(channel)),
                Record::Piece { piece, pen, at } => {
                    self.ageing.synced_time = self.ageing.synced_time.max(at);
                    let pen = piece.heading.as_ref().zip(pen).map(|(heading, pen)| {
                        let (author, key) = *pen;
                        let known = self.pages.pen_beside(piece.name, &heading.pen);
                        known.unwrap_or_else(|| Arc::new(Pen { signed: heading.pen.clone(), author, key }))
                    });
                    self.pages.take(&piece, pen, at, |_, bytes, _| bytes.len() <= PAGE_BYTES_MAX);
                }
                Record::Floor(name) => self.pages.raise_floor(name),
                Record::Revoked(revocation) => self.revocations.add(revocation),
                Record::Lifted(device, number) => drop(self.revocations.lift(device, number)),
                Record::Contacts(contacts) => {
                    contacts.into_iter().for_each(|contact| self.contacts.learn(Source::Met, contact));
                }
            }
        }
        self.contacts.have_changed = false;
    }

    pub(super) fn do_chores(&mut self, now: Moment) {
        self.keeping.polled_at = now;
        if self.keeping.contacts_at <= now && mem::take(&mut self.contacts.have_changed) {
            self.keeping.contacts_at = now + (now.0 / 4).min(CONTACTS_INTERVAL_MAX);
            self.keep(Record::Contacts(self.contacts.first_hand().collect()));
        }
    }

    pub(super) fn chores_at(&self) -> Moment {
        let idle_at = self.keeping.polled_at + IDLE_INTERVAL;
        if self.contacts.have_changed { idle_at.min(self.keeping.contacts_at) } else { idle_at }
    }
}

fn record_of(name: PageName, page: &Page, offset: u32) -> Record {
    let pen = (offset == 0).then(|| Box::new((page.pen.author.clone(), page.pen.key)));
    Record::Piece { piece: page.piece(name, offset), pen, at: page.grown_at }
}
