//! The one binary encoding, used on the wire and on disk.

use serde::{Deserialize, Serialize};

/// The version of every encoding: on the wire, on a server's and a device's disk, in backups, and in rows.
///
/// Encoded values do not describe themselves, so another format's bytes may well decode, to nonsense. Every link, data
/// directory and backup therefore names its format, and any but this one is refused. `scripts/new-format` raises it.
pub const FORMAT: u32 = match u32::from_str_radix(include_str!("../format-version").trim_ascii(), 10) {
    Ok(format) => format,
    Err(_) => panic!("crates/core/format-version is not a number: run scripts/new-format"),
};

/// Bytes that are not a whole, valid value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub String);

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(Vec::with_capacity(64), value)
}

/// Encodes a value after what `buffer` already holds.
pub fn encode_onto<T: Serialize + ?Sized>(buffer: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("every Seamline type can be encoded")
}

/// How many bytes [`encode`] would return.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every Seamline type can be encoded")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_front(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed(format!("{} bytes left over", rest.len()))),
    }
}

/// Decodes a value from the front of `bytes`, and returns what follows it.
pub fn decode_front<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|error| Malformed(error.to_string()))
}
