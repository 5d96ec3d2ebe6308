//! The order of a [layer](super::layer)'s keys, kept only as exactly as scans need.
//!
//! Most keys are written once, and read in order only when the layer is filed. A tree would make each pay at once for
//! its exact place, in nodes that have long left the cache. Here a key is only added to the *bin* for its range. A bin
//! is sorted when it splits, and a scan sorts the few keys that have come since.

use std::collections::BTreeMap;
use std::ops::Bound;

/// Few enough that a scan can sort them in about ten microseconds, and enough that the bins' bounds stay in the cache.
const BIN_KEYS_MAX: usize = 128;

/// Where a key is in its layer's heap.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub start: u32,
    pub bytes: u32,
}

/// Each bin is under the least key that it may have. The first is under the empty key.
pub(super) struct Order(BTreeMap<Box<[u8]>, Vec<Span>>);

impl Span {
    pub fn of(self, heap: &[u8]) -> &[u8] {
        &heap[self.start as usize..][..self.bytes as usize]
    }

    pub fn end(self) -> usize {
        (self.start + self.bytes) as usize
    }
}

impl Default for Order {
    fn default() -> Self {
        Self([Default::default()].into())
    }
}

impl Order {
    /// Adds a key that it does not have.
    pub fn insert(&mut self, key: Span, heap: &[u8]) {
        let mut bins = self.0.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key.of(heap))));
        let (_, bin) = bins.next_back().expect("no key is less than the empty one");
        bin.push(key);
        if bin.len() >= BIN_KEYS_MAX {
            sort(bin, heap);
            let upper = bin.split_off(bin.len() / 2);
            self.0.insert(upper[0].of(heap).into(), upper);
        }
    }

    /// The keys in `from..to`, in order. With no `to`, they go on to the last.
    pub fn range<'a>(
        &'a self,
        from: &'a [u8],
        to: Option<&'a [u8]>,
        heap: &'a [u8],
    ) -> impl Iterator<Item = Span> {
        let is_before_end = move |key: &[u8]| to.is_none_or(|to| key < to);
        let first = self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(from))).next_back();
        let later = self.0.range::<[u8], _>((Bound::Excluded(from), Bound::Unbounded));
        let bins = first.into_iter().chain(later).take_while(move |(least, _)| is_before_end(least));
        bins.flat_map(move |(_, bin)| {
            let is_wanted = |key: &Span| from <= key.of(heap) && is_before_end(key.of(heap));
            let mut keys: Vec<_> = bin.iter().copied().filter(is_wanted).collect();
            sort(&mut keys, heap);
            keys
        })
    }
}

/// This sort notices that the start of a bin is in order already.
fn sort(keys: &mut [Span], heap: &[u8]) {
    keys.sort_by_key(|key| key.of(heap));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_reads_like_a_sorted_set(keys in vec(vec(0..16u8, 0..5), 0..2000), from in vec(0..16u8, 0..3), to in vec(0..16u8, 0..3)) {
            let (mut order, mut heap, mut model) = (Order::default(), Vec::new(), BTreeSet::new());
            for key in keys.iter().filter(|&key| model.insert(key.clone())) {
                let span = Span { start: heap.len() as u32, bytes: key.len() as u32 };
                heap.extend(key);
                order.insert(span, &heap);
            }
            prop_assert!(order.range(&[], None, &heap).map(|key| key.of(&heap)).eq(&model));
            let between = model.iter().filter(|&key| from <= *key && *key < to);
            prop_assert!(order.range(&from, Some(&to), &heap).map(|key| key.of(&heap)).eq(between));
        }
    }
}
