//! The values that were last filed under the keys that are read again and again: rights, loans and items.
//!
//! A busy server files its layers every few seconds, and would then fetch each right from RocksDB again, which costs as much
//! as the rest of its merge. This is a ring of records, and a table with one place for each hash. A key's later record takes
//! the place of its earlier one, so a lookup may find nothing, but never finds an old value.

use super::hash::KeyHash;

/// A record begins with the lengths of its key and of its value.
const HEADER_BYTES: usize = 2 * size_of::<u16>();
/// A larger record would push many others out.
const RECORD_BYTES_MAX: usize = 2 << 10;
/// The table has about four places for each record.
const RING_BYTES_PER_PLACE: usize = 48;

pub(super) struct Recent {
    ring: Vec<u8>,
    /// How many bytes have ever gone into the ring, counted from one lap on, so that a place of zero is long overwritten.
    written: u64,
    /// Where in that count each record begins.
    places: Vec<u64>,
}

impl Recent {
    /// It takes memory only as it is filled.
    pub fn with_room_for(bytes: usize) -> Self {
        let mut recent =
            Self { ring: vec![0; bytes], written: 0, places: vec![0; bytes / RING_BYTES_PER_PLACE] };
        recent.clear();
        recent
    }

    /// Counts every record as overwritten.
    pub fn clear(&mut self) {
        self.written += self.ring.len() as u64 + 1;
    }

    /// With no value, the key is forgotten.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let place = self.place_of(key);
        let bytes = HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        let Some(value) = value.filter(|_| bytes <= RECORD_BYTES_MAX) else {
            self.places[place] = 0;
            return;
        };
        let left_in_lap = self.ring.len() - self.offset_of(self.written);
        if left_in_lap < bytes {
            self.written += left_in_lap as u64;
        }
        self.places[place] = self.written;
        let mut offset = self.offset_of(self.written);
        let header = [key, value].map(|part| (part.len() as u16).to_ne_bytes());
        for part in [header.as_flattened(), key, value] {
            self.ring[offset..][..part.len()].copy_from_slice(part);
            offset += part.len();
        }
        self.written += bytes as u64;
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let start = self.places[self.place_of(key)];
        if self.written - start > self.ring.len() as u64 {
            return None;
        }
        let (header, rest) = self.ring[self.offset_of(start)..].split_at(HEADER_BYTES);
        let length = |index: usize| usize::from(u16::from_ne_bytes(header.as_chunks().0[index]));
        let (found, rest) = rest.split_at(length(0));
        (found == key).then(|| &rest[..length(1)])
    }

    fn place_of(&self, key: &[u8]) -> usize {
        (KeyHash::of(key).0 % self.places.len() as u64) as usize
    }

    fn offset_of(&self, count: u64) -> usize {
        (count % self.ring.len() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_the_last_value_of_a_key_or_none(writes in vec((any::<u8>(), prop::option::of(0..2100usize)), 0..200)) {
            let (mut recent, mut model) = (Recent::with_room_for(5000), BTreeMap::new());
            for (turn, (key, bytes)) in writes.into_iter().enumerate() {
                let value = bytes.map(|bytes| vec![turn as u8; bytes]);
                recent.set(&[key], value.as_deref());
                prop_assert!(bytes > Some(2000) || recent.get(&[key]) == value.as_deref());
                model.insert(key, value);
                for (&key, value) in &model {
                    prop_assert!([None, value.as_deref()].contains(&recent.get(&[key])));
                }
            }
            recent.clear();
            prop_assert!(model.keys().all(|&key| recent.get(&[key]).is_none()));
        }
    }
}
