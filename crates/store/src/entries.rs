//! A page of a scope, as a copy or a backup carries it.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::disk::Changes;

/// Marks and rows as they are stored, less the stamps, which mean nothing on another disk.
///
/// They are encoded as a list of pairs, and kept in one buffer: two allocations for each would cost more than reading it.
#[derive(Clone, Default)]
pub struct Entries(Changes);

impl Entries {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.0.set(key, Some(value));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.iter().map(|(key, value)| (key, value.unwrap_or_default()))
    }

    pub fn count(&self) -> usize {
        self.0.count()
    }

    /// The size of all keys and values.
    pub fn bytes(&self) -> usize {
        self.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl fmt::Debug for Entries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} entries", self.count())
    }
}

/// A slice that is encoded at once, and not byte by byte.
struct Whole<'a>(&'a [u8]);

impl Serialize for Whole<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().map(|(key, value)| (Whole(key), Whole(value))))
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Entries {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of keys and values")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut pairs: A) -> Result<Self, A::Error> {
        while let Some((key, value)) = pairs.next_element::<(&[u8], &[u8])>()? {
            self.push(key, value);
        }
        Ok(self)
    }
}
