//! The one binary encoding, used on the wire and on disk.
//!
//! Encoded values do not describe themselves, so every link, data directory and backup names its [format](crate::Format).

use serde::{Deserialize, Serialize};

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
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("every Seamline type can be encoded")
}

/// Unlike postcard's own flavor for a buffer that is not empty, this copies a slice at once.
struct Appender(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most slices are numbers of one byte, for which a call to copy costs more than the rest of their encoding.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline]
    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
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

/// For `#[serde(default, with = "json_only")]`: a field that takes no bytes in this encoding, and decodes to its default.
///
/// A report that a released format sends can thus gain a field, which only its JSON has.
pub mod json_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Writes the field, if the serializer is for JSON.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    /// Reads the field, if the deserializer is for JSON.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}
