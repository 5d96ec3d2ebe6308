//! One entry of a lane.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use seamline_core::codec::{self, Malformed};
use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{Group, Position, Scope, ServerId, Topology};
use seamline_store::Frontier;
use serde::{Deserialize, Serialize};

/// The fastest that still codes the entropy.
const COMPRESSION_LEVEL: i32 = 1;

/// Some groups, and what they come after.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Batch {
    pub position: Position,
    /// The other lanes that advanced since the batch before this one, which is always a cause too.
    pub after: Vec<Position>,
    pub contents: Contents,
}

/// A batch's groups, compressed once by the server that sealed it: by themselves, or in a [chain](super::chain).
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    /// The scopes that they touch. A server that hosts none of them keeps the batch without opening it.
    pub shares: Vec<Share>,
    pub groups: u32,
    /// The size of `body` once decompressed.
    pub bytes: u32,
    pub body: Bytes,
}

/// A scope, and how many of a batch's bytes are in groups that touch it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Share {
    pub scope: Scope,
    pub bytes: u32,
}

impl Contents {
    /// Whether any group touches a chosen scope.
    pub fn touches(&self, is_chosen: impl Fn(Scope) -> bool) -> bool {
        self.shares.iter().any(|share| is_chosen(share.scope))
    }

    pub(crate) fn mask_of(&self, is_chosen: impl Fn(Scope) -> bool) -> ScopeMask {
        mask_of(&self.shares, is_chosen)
    }

    /// How many bytes of groups a host of the chosen scopes has to merge, at most.
    pub fn bytes_for(&self, is_chosen: impl Fn(Scope) -> bool) -> usize {
        let chosen = self.shares.iter().filter(|share| is_chosen(share.scope));
        chosen.map(|share| share.bytes as usize).sum::<usize>().min(self.bytes as usize)
    }
}

/// A group within a body. A busy batch nearly always has some group for the root, and so is opened by every
/// server. Each decodes only the groups that are for its own scopes.
#[derive(Serialize, Deserialize)]
struct Parcel<'a> {
    scopes: ScopeMask,
    #[serde(with = "serde_bytes")]
    group: &'a [u8],
}

/// A bit for each of [`Contents::shares`]. Beyond 64 they share bits, which only costs some needless decoding.
pub(crate) type ScopeMask = u64;

fn mask_of(shares: &[Share], is_chosen: impl Fn(Scope) -> bool) -> ScopeMask {
    let chosen = shares.iter().enumerate().filter(|(_, share)| is_chosen(share.scope));
    chosen.fold(0, |mask, (index, _)| mask | 1 << (index % ScopeMask::BITS as usize))
}

impl Batch {
    /// Its groups that touch a scope, and perhaps some others. None, if it cannot be read without its [chain](super::chain).
    pub fn open_alone(&self, scope: Scope) -> Vec<Group> {
        let is_wanted = |other| other == scope;
        if super::chain::Piece::of(self).is_some() || !self.contents.touches(is_wanted) {
            return Vec::new();
        }
        Unpacker::default().unpack(&self.contents, None, is_wanted).unwrap_or_default()
    }

    /// Whether this is the next batch of its lane for someone who holds `held`, and they hold all its causes.
    pub fn follows(&self, held: &Frontier) -> bool {
        !held.includes(self.position) && self.missing_cause(held).is_none()
    }

    /// One of its causes that is not in `held`.
    pub fn missing_cause(&self, held: &Frontier) -> Option<Position> {
        self.causes().find(|&cause| !held.includes(cause))
    }

    /// Whether a till at `host` may be waiting for this batch, which has work of its server's stock scope and of that
    /// host's site. The groups stay unopened, so that may be chance.
    pub(crate) fn may_have_grant_for(&self, host: ServerId, topology: &Topology) -> bool {
        let is_stock = |scope| topology.stock_scopes.contains(&scope);
        let votes = |server, scope| topology.voters(scope).contains(&server);
        let is_lender = |scope| is_stock(scope) && votes(self.position.lane.server, scope);
        let is_home = |scope| !is_stock(scope) && scope != topology.root && votes(host, scope);
        self.contents.touches(is_lender) && self.contents.touches(is_home)
    }

    /// The batches that it comes directly after.
    pub fn causes(&self) -> impl Iterator<Item = Position> {
        let previous = Position { number: self.position.number.saturating_sub(1), ..self.position };
        [previous].into_iter().chain(self.after.iter().copied())
    }
}

/// Such as `1:7 [till:3] after 2:4`. It unpacks the groups to name them, so it is too slow for the hot path.
/// A chained batch cannot be unpacked alone, and has `?` for its first few.
impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let dots: Vec<_> = match Unpacker::default().unpack(&self.contents, None, |_| true) {
            Ok(groups) => groups.iter().map(|group| group.dot.to_string()).collect(),
            Err(_) => vec!["?".into(); self.contents.groups.min(3) as usize],
        };
        write!(f, "{} [{}]", self.position, dots.join(" "))?;
        if !self.after.is_empty() {
            f.write_str(" after")?;
        }
        self.after.iter().try_for_each(|cause| write!(f, " {cause}"))
    }
}

/// Packs [`Contents`]. It keeps zstd's working memory between batches.
pub(crate) struct Packer {
    compressor: zstd::bulk::Compressor<'static>,
}

/// The same for unpacking.
#[derive(Default)]
pub(crate) struct Unpacker {
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl Default for Packer {
    fn default() -> Self {
        let compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
        Self { compressor }
    }
}

impl Packer {
    pub fn compress_alone(&mut self, plain: &[u8]) -> Vec<u8> {
        self.compressor.compress(plain).expect("compressing into memory cannot fail")
    }

    pub fn pack_with(groups: &[Group], compress: impl FnOnce(&[u8], &[Share]) -> Vec<u8>) -> Contents {
        if groups.is_empty() {
            return Contents::default();
        }
        let scopes: BTreeSet<_> = groups.iter().flat_map(Group::scopes).collect();
        let mut shares: Vec<_> = scopes.into_iter().map(|scope| Share { scope, bytes: 0 }).collect();
        let (mut plain, mut encoded) = (Vec::new(), Vec::new());
        for group in groups {
            encoded.clear();
            encoded = codec::encode_onto(encoded, group);
            let touched = group.scopes();
            for share in shares.iter_mut().filter(|share| touched.contains(&share.scope)) {
                share.bytes += encoded.len() as u32;
            }
            let parcel =
                Parcel { scopes: mask_of(&shares, |scope| touched.contains(&scope)), group: &encoded };
            plain = codec::encode_onto(plain, &parcel);
        }
        assert!(plain.len() <= FRAME_BYTES_MAX, "a batch must fit a frame");
        let body = compress(&plain, &shares).into();
        Contents { shares, groups: groups.len() as u32, bytes: plain.len() as u32, body }
    }
}

impl Unpacker {
    /// The groups that touch a wanted scope, in order, and perhaps some others. A chained body must come decompressed.
    pub fn unpack(
        &mut self,
        contents: &Contents,
        plain: Option<Bytes>,
        is_wanted: impl Fn(Scope) -> bool,
    ) -> Result<Vec<Group>, Malformed> {
        self.unpack_masked(contents, plain, contents.mask_of(is_wanted))
    }

    pub fn unpack_masked(
        &mut self,
        contents: &Contents,
        plain: Option<Bytes>,
        wanted: ScopeMask,
    ) -> Result<Vec<Group>, Malformed> {
        let capacity = (contents.bytes as usize).min(FRAME_BYTES_MAX);
        let plain =
            plain.map_or_else(|| self.decompressor.decompress(&contents.body, capacity).map(Bytes::from), Ok);
        let plain = plain.map_err(|error| Malformed(error.to_string()))?;
        let (mut rest, mut groups) = (&plain[..], Vec::new());
        for _ in 0..contents.groups {
            let parcel: Parcel;
            (parcel, rest) = codec::decode_front(rest)?;
            if parcel.scopes & wanted != 0 {
                groups.push(codec::decode(parcel.group)?);
            }
        }
        Ok(groups)
    }
}
