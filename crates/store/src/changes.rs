//! What is written to a store at once.

use crate::state::layout::{self, SHARDS};

/// Keys to set or delete. Of two changes to one key, the later counts.
///
/// They lie in a few buffers, since a step has thousands and an allocation is usually a cache miss.
#[derive(Default)]
pub struct Changes {
    earlier: Vec<Run>,
    last: Run,
    /// How many each [shard](layout::shard_of) has.
    counts: [usize; SHARDS],
}

#[derive(Default)]
struct Run {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

/// A key in a run's bytes. Its value follows it.
struct Entry {
    start: usize,
    key_bytes: usize,
    value_bytes: Option<usize>,
    shard: usize,
}

type Change = (Vec<u8>, Option<Vec<u8>>);

impl Changes {
    /// Room for a typical row's key and value.
    const BYTES_EACH: usize = 192;

    pub fn with_capacity(count: usize) -> Self {
        let last =
            Run { bytes: Vec::with_capacity(count * Self::BYTES_EACH), entries: Vec::with_capacity(count) };
        Self { last, ..Self::default() }
    }

    /// With no value, the key is deleted.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (Run { bytes, entries }, shard) = (&mut self.last, layout::shard_of(key));
        entries.push(Entry {
            start: bytes.len(),
            key_bytes: key.len(),
            value_bytes: value.map(<[u8]>::len),
            shard,
        });
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
        self.counts[shard] += 1;
    }

    pub fn push(&mut self, (key, value): Change) {
        self.set(&key, value.as_deref());
    }

    /// Adds later changes, without copying them.
    pub(crate) fn append(&mut self, later: Self) {
        self.earlier.push(std::mem::replace(&mut self.last, later.last));
        self.earlier.extend(later.earlier);
        self.counts.iter_mut().zip(later.counts).for_each(|(count, more)| *count += more);
    }

    pub fn count(&self) -> usize {
        self.counts.iter().sum()
    }

    /// The size of their keys and values.
    pub fn bytes(&self) -> usize {
        self.earlier.iter().chain([&self.last]).map(|run| run.bytes.len()).sum()
    }

    pub fn count_in(&self, shard: usize) -> usize {
        self.counts[shard]
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.in_shards(|_| true).map(|(_, key, value)| (key, value))
    }

    /// Those of some shards, each with its shard. It reads nothing of the others.
    pub fn in_shards(
        &self,
        is_chosen: impl Fn(usize) -> bool + Copy,
    ) -> impl Iterator<Item = (usize, &[u8], Option<&[u8]>)> {
        self.earlier.iter().chain([&self.last]).flat_map(move |run| {
            run.entries.iter().filter(move |entry| is_chosen(entry.shard)).map(|entry| {
                let (key, rest) = run.bytes[entry.start..].split_at(entry.key_bytes);
                (entry.shard, key, entry.value_bytes.map(|bytes| &rest[..bytes]))
            })
        })
    }

    pub fn to_vec(&self) -> Vec<Change> {
        self.iter().map(|(key, value)| (key.to_vec(), value.map(Vec::from))).collect()
    }
}

impl Extend<Change> for Changes {
    fn extend<I: IntoIterator<Item = Change>>(&mut self, changes: I) {
        changes.into_iter().for_each(|change| self.push(change));
    }
}

impl FromIterator<Change> for Changes {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        let mut all = Self::default();
        all.extend(changes);
        all
    }
}
