//! Scopes, and the parts of them that devices watch.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const NAME_BYTES_MAX: usize = 24;

/// The unit of placement and permission, such as one festival site. It is its own name, held inline.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Scope([u8; NAME_BYTES_MAX]);

/// A name that no scope can have.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a scope name: use 1 to {NAME_BYTES_MAX} lowercase letters, digits, '-' or '_'")]
pub struct InvalidScope(String);

impl Scope {
    /// The scope's name.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("scope names are ASCII")
    }

    /// The same, at less cost.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        let bytes_in = |word: u64| size_of::<u64>() - word.trailing_zeros() as usize / 8;
        &self.0[..self.words().map(bytes_in).iter().sum()]
    }

    /// Every edit names its scope, so scopes are measured and compared a word at a time.
    #[inline]
    fn words(&self) -> [u64; NAME_BYTES_MAX / size_of::<u64>()] {
        let (words, _) = self.0.as_chunks();
        std::array::from_fn(|index| u64::from_be_bytes(words[index]))
    }
}

/// By name.
impl Ord for Scope {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.words().cmp(&other.words())
    }
}

impl PartialOrd for Scope {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for Scope {
    type Err = InvalidScope;

    fn from_str(name: &str) -> Result<Self, InvalidScope> {
        let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(allowed) {
            return Err(InvalidScope(name.chars().take(2 * NAME_BYTES_MAX).collect()));
        }
        let mut bytes = [0; NAME_BYTES_MAX];
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl Serialize for Scope {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // The binary encodings of the two are the same.
        if serializer.is_human_readable() {
            serializer.serialize_str(self.as_str())
        } else {
            serializer.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for Scope {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Name;
        impl de::Visitor<'_> for Name {
            type Value = Scope;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a scope name")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<Scope, E> {
                name.parse().map_err(E::custom)
            }
        }
        deserializer.deserialize_str(Name)
    }
}

/// All the keys of one scope that start with a prefix. System keys match only a prefix that starts with `$`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// The scope.
    pub scope: Scope,
    /// The prefix. An empty one means every key that an app can write.
    pub prefix: String,
}

impl Shape {
    /// The keys of `scope` that start with `prefix`.
    pub fn new(scope: Scope, prefix: impl Into<String>) -> Self {
        Self { scope, prefix: prefix.into() }
    }

    /// Whether a key, or every key with that prefix, is in this shape.
    pub fn covers(&self, scope: Scope, key: &str) -> bool {
        self.scope == scope && crate::key::has_prefix(key, &self.prefix)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn a_scope_sorts_and_encodes_as_its_name(one in "[a0_-]{1,24}", other in "[a0_-]{1,24}") {
            let [first, second]: [Scope; 2] = [one.parse()?, other.parse()?];
            prop_assert_eq!(first.cmp(&second), one.cmp(&other));
            prop_assert_eq!(codec::encode(&first), codec::encode(&one));
        }
    }
}
