//! What is written to a store at once.

/// Keys to set or delete. Of two changes to one key, the later counts.
///
/// They lie in one buffer, since a step has thousands and an allocation is usually a cache miss.
#[derive(Default)]
pub struct Changes {
    bytes: Vec<u8>,
    /// The length of each key, and of the value that follows it.
    lengths: Vec<(usize, Option<usize>)>,
}

type Change = (Vec<u8>, Option<Vec<u8>>);

impl Changes {
    /// Room for a typical row's key and value.
    const BYTES_EACH: usize = 192;

    pub fn with_capacity(count: usize) -> Self {
        Self { bytes: Vec::with_capacity(count * Self::BYTES_EACH), lengths: Vec::with_capacity(count) }
    }

    /// With no value, the key is deleted.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.lengths.push((key.len(), value.map(<[u8]>::len)));
    }

    pub fn push(&mut self, (key, value): Change) {
        self.set(&key, value.as_deref());
    }

    pub fn count(&self) -> usize {
        self.lengths.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut rest = &self.bytes[..];
        let mut take = move |length| rest.split_off(..length).expect("the lengths add up to the buffer's");
        self.lengths.iter().map(move |&(key, value)| (take(key), value.map(&mut take)))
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
