//! The row in which the answer to an idempotency key is kept.
//!
//! It is JSON. That of the largest order is more than a value holds, and repeats itself much. So a large
//! one is a zstd frame, with which no JSON begins.

use std::io::{BufReader, Read};

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Half of the room that every order's refund leaves in its group.
const PLAIN_BYTES_MAX: usize = 16 << 10;
/// Other devices can write these rows, and a frame can hold gigabytes. No answer about one group comes near this.
const JSON_BYTES_MAX: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub request_digest: String,
    pub answer: Value,
    /// When a refusal may be removed, in milliseconds since 1970. Any other answer stays for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("JSON can be written to memory");
        if !(PLAIN_BYTES_MAX..JSON_BYTES_MAX).contains(&json.len()) {
            return json;
        }
        zstd::bulk::compress(&json, zstd::DEFAULT_COMPRESSION_LEVEL).unwrap_or(json)
    }

    /// None if no gateway wrote the row.
    pub fn decode(row: &[u8]) -> Option<Self> {
        serde_json::from_slice(row).ok().or_else(|| {
            let json = zstd::Decoder::with_buffer(row).ok()?.take(JSON_BYTES_MAX as u64);
            serde_json::from_reader(BufReader::new(json)).ok()
        })
    }
}
