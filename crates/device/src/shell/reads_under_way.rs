//! The reads that have yet to answer, so that only a request about the same rows need keep its place behind them.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use seamline_core::Shape;
use tokio::sync::watch;

/// By their numbers, oldest first.
#[doc(hidden)]
#[derive(Default)]
pub struct ReadsUnderWay(Mutex<BTreeMap<u64, Read>>);

struct Read {
    /// A key counts as a prefix.
    rows: Vec<Shape>,
    is_overtaken: bool,
    /// It is dropped as the read ends.
    end: watch::Sender<()>,
}

/// Keeps a read among those under way until it is dropped.
pub struct Place<'a> {
    reads: &'a ReadsUnderWay,
    number: u64,
}

impl ReadsUnderWay {
    /// Adds a read of some rows.
    pub fn begin(&self, rows: Vec<Shape>) -> Place<'_> {
        let mut reads = self.lock();
        let number = reads.last_key_value().map_or(0, |(last, _)| last + 1);
        reads.insert(number, Read { rows, is_overtaken: false, end: watch::Sender::new(()) });
        Place { reads: self, number }
    }

    /// Waits for the end of those that are under way now and may have any of some rows. With a place, only of those before it.
    pub async fn follow(&self, rows: &[Shape], place: Option<&Place<'_>>) {
        let ends = Vec::from_iter(
            self.lock()
                .range(..place.map_or(u64::MAX, |place| place.number))
                .filter(|(_, read)| read.overlaps(rows))
                .map(|(_, read)| read.end.subscribe()),
        );
        for mut end in ends {
            end.changed().await.ok();
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Read>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Read {
    fn overlaps(&self, rows: &[Shape]) -> bool {
        let covers = |one: &Shape, other: &Shape| one.covers(other.scope, &other.prefix);
        self.rows.iter().any(|own| rows.iter().any(|other| covers(own, other) || covers(other, own)))
    }
}

impl Place<'_> {
    /// Whether the read may answer, which it may not if a later one of the same rows has. It then overtakes the earlier ones.
    pub fn try_to_answer(self) -> bool {
        let mut reads = self.reads.lock();
        let mut through_own = reads.range_mut(..=self.number).map(|(_, read)| read);
        let Some(own) = through_own.next_back().filter(|own| !own.is_overtaken) else { return false };
        through_own.for_each(|earlier| earlier.is_overtaken |= earlier.overlaps(&own.rows));
        true
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.reads.lock().remove(&self.number);
    }
}
