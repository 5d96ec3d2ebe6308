//! Encodes what one turn has for devices. A hundred gates are sent the same rows, and those are encoded once.

use std::sync::Arc;

use foldhash::HashMap;
use seamline_core::codec;
use seamline_core::protocol::{KeyedRow, ToDevice};

/// Gives the same bytes as [`codec::encode`].
#[derive(Default)]
pub(super) struct Encoder {
    /// Lists of rows and their encodings, by the address of the first. It holds the rows, so no address is reused.
    known: HashMap<usize, (Vec<KeyedRow>, Vec<u8>)>,
}

impl Encoder {
    /// The shapes are the last thing in a cut, and a list is encoded as its length and then its members.
    pub fn encode(&mut self, mut message: ToDevice) -> Vec<u8> {
        let ToDevice::Cut(cut) = &mut message else { return codec::encode(&message) };
        let shapes = std::mem::take(&mut cut.shapes);
        let mut bytes = codec::encode_onto(Vec::with_capacity(256), &message);
        bytes.truncate(bytes.len() - codec::encoded_len(&0usize));
        bytes = codec::encode_onto(bytes, &shapes.len());
        for (id, rows) in shapes {
            bytes = codec::encode_onto(bytes, &id);
            bytes.extend_from_slice(self.encode_rows(rows));
        }
        bytes
    }

    fn encode_rows(&mut self, rows: Vec<KeyedRow>) -> &[u8] {
        let first = rows.first().map_or(0, |row| Arc::as_ptr(row).addr());
        let (known, bytes) = self.known.entry(first).or_default();
        if bytes.is_empty() || !known.iter().map(Arc::as_ptr).eq(rows.iter().map(Arc::as_ptr)) {
            *bytes = codec::encode(&rows);
            *known = rows;
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use seamline_core::protocol::{Bookmark, Cut, ShapeId};
    use seamline_core::{LaneId, Position, Row, ServerId};

    use super::*;

    proptest! {
        #[test]
        fn shared_rows_change_no_byte(cuts in vec(vec(vec(0..3usize, 0..4), 0..140), 1..4)) {
            let rows = [1, 2, 3].map(|count| Arc::new((count.to_string(), Row { count, ..Row::default() })));
            let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
            let mut encoder = Encoder::default();
            for shapes in cuts {
                let choose = |chosen: Vec<usize>| chosen.into_iter().map(|index| rows[index].clone()).collect();
                let shapes = (0..).map(ShapeId).zip(shapes.into_iter().map(choose)).collect();
                let bookmark = Bookmark { position, includes: Default::default() };
                let message = ToDevice::Cut(Cut { bookmark, marks: Vec::new(), shapes });
                prop_assert_eq!(codec::encode(&message), encoder.encode(message));
            }
        }
    }
}
