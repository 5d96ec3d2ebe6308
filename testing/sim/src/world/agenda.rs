//! What is going to happen, in order of time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub(super) struct Agenda<T> {
    /// The time, a count that keeps ties in the order of scheduling, and a slot.
    queue: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    scheduled: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { queue: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), scheduled: 0 }
    }

    pub fn schedule(&mut self, at: Duration, happening: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(happening);
        self.scheduled += 1;
        self.queue.push(Reverse((at, self.scheduled, slot)));
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// The next happening, if it is due by `limit`.
    pub fn take_by(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let Reverse((at, _, slot)) = self.queue.peek().copied().filter(|next| next.0.0 <= limit)?;
        self.queue.pop();
        self.free_slots.push(slot);
        Some((at, self.slots[slot].take()?))
    }
}
