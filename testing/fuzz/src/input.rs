//! An input is a list of parts with a marker between them, so that a mutation in one leaves the others whole.

use seamline_core::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MARKER: &[u8] = b"\xf5<>\xf5";
const PARTS_MAX: usize = 256;

pub fn join(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(parts).join(MARKER)
}

pub fn split(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    let next = move || {
        let bytes = rest?;
        let end = bytes.windows(MARKER.len()).position(|window| window == MARKER);
        rest = end.map(|end| &bytes[end + MARKER.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    };
    std::iter::from_fn(next).take(PARTS_MAX)
}

/// The parts, taken as keys and values by turns.
pub fn pairs(input: &[u8]) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let mut parts = split(input).map(<[u8]>::to_vec);
    std::iter::from_fn(move || parts.next().zip(parts.next()))
}

pub fn encode_all<T: Serialize>(values: &[T]) -> Vec<u8> {
    join(values.iter().map(codec::encode))
}

/// Those of the parts that decode.
pub fn decode_all<T: DeserializeOwned>(input: &[u8]) -> Vec<T> {
    split(input).filter_map(|part| codec::decode(part).ok()).collect()
}

/// Bytes after one that says what they are.
pub fn tagged(tag: u8, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&[tag], bytes.as_ref()].concat()
}
