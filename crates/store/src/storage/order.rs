//! The order of a [layer](super::layer)'s keys, kept only as exactly as scans need.
//!
//! Most keys are written once, and read in order only when the layer is filed. A tree would make each pay at once for
//! its exact place, in nodes that have long left the cache. Here a key is only added to the *bin* for its range. A bin
//! is sorted when it splits, and a scan sorts the few keys that have come since.
//!
//! Even finding its bin waits for memory, so a key is *loose* at first. A scan looks through all of those.

/// Few enough that a scan can sort them in about ten microseconds, and enough that the bins' bounds stay in the cache.
const BIN_KEYS_MAX: usize = 128;

/// Where a key is in its layer's heap.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub start: u32,
    pub bytes: u32,
}

pub(super) struct Order {
    /// The least key that each bin may have, in order. The first is the empty key.
    bounds: Vec<Span>,
    /// The bytes of those keys. They lie together, so that a search stays in the cache.
    bound_bytes: Vec<u8>,
    bins: Vec<Vec<Span>>,
    pub loose: Vec<Span>,
}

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
        Self {
            bounds: vec![Span { start: 0, bytes: 0 }],
            bound_bytes: Vec::new(),
            bins: vec![Vec::new()],
            loose: Vec::new(),
        }
    }
}

impl Order {
    /// Puts the loose keys in their bins.
    pub fn tidy(&mut self, heap: &[u8]) {
        let mut loose = std::mem::take(&mut self.loose);
        loose.drain(..).for_each(|key| self.insert(key, heap));
        self.loose = loose;
    }

    fn insert(&mut self, key: Span, heap: &[u8]) {
        let index = self.bin_of(key.of(heap));
        let bin = &mut self.bins[index];
        bin.push(key);
        if bin.len() >= BIN_KEYS_MAX {
            sort(bin, heap);
            let mut upper = Vec::with_capacity(BIN_KEYS_MAX);
            upper.extend(bin.drain(BIN_KEYS_MAX / 2..));
            self.bounds.insert(index + 1, Span { start: self.bound_bytes.len() as u32, ..upper[0] });
            self.bound_bytes.extend_from_slice(upper[0].of(heap));
            self.bins.insert(index + 1, upper);
        }
    }

    fn bin_of(&self, key: &[u8]) -> usize {
        self.bounds.partition_point(|bound| bound.of(&self.bound_bytes) <= key) - 1
    }

    /// The keys in `from..to`, in order. With no `to`, they go on to the last.
    pub fn range<'a>(
        &'a self,
        from: &'a [u8],
        to: Option<&'a [u8]>,
        heap: &'a [u8],
    ) -> impl Iterator<Item = Span> {
        let is_before_end = move |key: &[u8]| to.is_none_or(|to| key < to);
        let first = self.bin_of(from);
        let bins = self.bounds[first..].iter().zip(&self.bins[first..]);
        let bins = bins.take_while(move |(least, _)| is_before_end(least.of(&self.bound_bytes)));
        let wanted = move |keys: &[Span]| {
            let is_wanted = |key: &Span| from <= key.of(heap) && is_before_end(key.of(heap));
            let mut keys: Vec<_> = keys.iter().copied().filter(is_wanted).collect();
            sort(&mut keys, heap);
            keys
        };
        let mut binned = bins.flat_map(move |(_, bin)| wanted(bin)).peekable();
        let mut loose = wanted(&self.loose).into_iter().peekable();
        std::iter::from_fn(move || {
            let is_next = |key: &Span| binned.peek().is_none_or(|other| key.of(heap) < other.of(heap));
            loose.next_if(is_next).or_else(|| binned.next())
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
                    order.loose.push(span);
                    if heap.len() % 97 == 0 {
    order.tidy(&heap);
    }
                }
                prop_assert!(order.range(&[], None, &heap).map(|key| key.of(&heap)).eq(&model));
                let between = model.iter().filter(|&key| from <= *key && *key < to);
                prop_assert!(order.range(&from, Some(&to), &heap).map(|key| key.of(&heap)).eq(between));
            }
        }
}
