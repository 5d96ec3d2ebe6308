//! One entry of a lane.

use std::collections::BTreeSet;

use bytes::Bytes;
use seamline_core::codec::{self, Malformed};
use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{Group, Position, Scope};
use serde::{Deserialize, Serialize};

use super::Frontier;

/// Some groups, and what they come after.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub position: Position,
    /// The other lanes that advanced since the batch before this one, which is always a cause too.
    pub after: Vec<Position>,
    pub contents: Contents,
}

/// A batch's groups, compressed once by the server that sealed it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The scopes that they touch. A server that hosts none of them keeps the batch without opening it.
    pub scopes: Vec<Scope>,
    pub groups: u32,
    /// The size of `body` once decompressed.
    pub bytes: u32,
    pub body: Bytes,
}

impl Batch {
    /// Whether this is the next batch of its lane for someone who holds `held`, and they hold all its causes.
    pub fn follows(&self, held: &Frontier) -> bool {
        held.number(self.position.lane) + 1 == self.position.number
            && self.after.iter().all(|&cause| held.includes(cause))
    }
}

/// Packs and unpacks [`Contents`]. It keeps zstd's working memory between batches.
#[derive(Default)]
pub(crate) struct Packer {
    compressor: zstd::bulk::Compressor<'static>,
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl Packer {
    pub fn pack(&mut self, groups: &[Group]) -> Contents {
        if groups.is_empty() {
            return Contents::default();
        }
        let plain = codec::encode(groups);
        assert!(plain.len() <= FRAME_BYTES_MAX, "a batch must fit a frame");
        Contents {
            scopes: groups.iter().flat_map(Group::scopes).collect::<BTreeSet<_>>().into_iter().collect(),
            groups: groups.len() as u32,
            bytes: plain.len() as u32,
            body: self.compressor.compress(&plain).expect("compressing into memory cannot fail").into(),
        }
    }

    pub fn unpack(&mut self, contents: &Contents) -> Result<Vec<Group>, Malformed> {
        let capacity = (contents.bytes as usize).min(FRAME_BYTES_MAX);
        let plain = self.decompressor.decompress(&contents.body, capacity);
        codec::decode(&plain.map_err(|error| Malformed(error.to_string()))?)
    }
}
