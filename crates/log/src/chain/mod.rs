//! Chains: batches that are compressed against the earlier ones of their lane.
//!
//! A batch has only a few sales, whose keys, tills and grants have mostly been in the lane before. So in a [wide](is_chained)
//! cluster a lane's bodies are pieces of one zstd stream, at under half the size. The piece that begins a stream is its *head*,
//! and each later one a *link*. Empty batches are in no chain. The same bytes go on every connection and into every log.
//!
//! A link can be read only after all of its chain, so a log [takes](super::log::LaneLog::admits) one only if it has that.
//! Any link can be [made a head](with_lead_in), for a log that begins within its chain.
//!
//! So whoever needs one link must decompress them all. From format 36, a chain therefore has only batches for its own server's
//! scopes. One for the root or for a far scope is compressed by itself, and a server reads no chain that it has no use for.

pub(super) mod tap;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::codec::{self, Malformed};
use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{Format, LaneId, Position, Topology};
use seamline_store::Frontier;
use seamline_store::disk::{Result, Volume};

use super::log::LaneLog;
use super::stream::{StreamCompressor, StreamDecompressor};
use super::{Batch, Contents};

/// Two scopes' worth of hosts. With fewer, a batch is in so few logs that it is not worth compressing harder.
const WIDE_SERVERS_MIN: usize = 6;
/// Level 3 makes a seventh more bytes, and level 9 a hundredth fewer.
const COMPRESSION_LEVEL: i32 = 7;
/// Before compression. Longer chains gain little, and each is sent whole to a server that skips into it.
const CHAIN_BYTES_MAX: u64 = 4 << 20;
/// Every server keeps a window for each lane.
const WINDOW_BITS_MAX: u32 = 21;
const WINDOW_BITS_MIN: u32 = 10;
/// One follows the lane, and the others replays of it.
const READERS_PER_LANE_MAX: usize = 8;
/// After so many ticks without use, a replay's reader is dropped, and that of the lane itself.
const REPLAY_IDLE_TICKS: u32 = 10;
const LANE_IDLE_TICKS: u32 = 300;

/// Whether a cluster's lanes are chained.
pub fn is_chained(topology: &Topology) -> bool {
    topology.servers.len() >= WIDE_SERVERS_MIN
}

/// Whether a cluster's servers leave a far batch unopened and [uncopied](super::copied) where they can.
pub fn spares_outsiders(topology: &Topology, format: Format) -> bool {
    is_chained(topology) && format >= Format::V36
}

/// The body of a chained batch. It begins with an odd number, where a zstd frame of its own begins with an even one.
pub(super) struct Piece<'a> {
    /// How many batches back the previous piece is. A head has none.
    pub gap: Option<u64>,
    stream: &'a [u8],
}

impl<'a> Piece<'a> {
    pub fn of(batch: &'a Batch) -> Option<Self> {
        let (mark, stream) = codec::decode_front::<u64>(&batch.contents.body).ok()?;
        (mark % 2 == 1).then_some(Self { gap: Some(mark / 2).filter(|&gap| gap > 0), stream })
    }

    fn mark(gap: Option<u64>) -> Vec<u8> {
        codec::encode(&(2 * gap.unwrap_or(0) + 1))
    }
}

/// The number of the piece that a batch continues, if it is a link.
pub(super) fn continued_by(batch: &Batch) -> Option<u64> {
    Some(batch.position.number.saturating_sub(Piece::of(batch)?.gap?))
}

/// The same batch as a head, given all that came before it in its chain. Later links follow it just as well.
pub(super) fn with_lead_in(lead_in: &[Arc<Batch>], link: &Batch) -> Arc<Batch> {
    let mut body = Piece::mark(None);
    let pieces = lead_in.iter().map(Arc::as_ref).chain([link]).filter_map(Piece::of);
    pieces.for_each(|piece| body.extend_from_slice(piece.stream));
    Arc::new(Batch { contents: Contents { body: body.into(), ..link.contents.clone() }, ..link.clone() })
}

/// Compresses this server's own lane.
pub(super) struct ChainWriter {
    stream: StreamCompressor,
    bytes_max: u64,
    /// The head of the present chain and the number of its last piece, and how much it has had.
    ends: Option<(Position, u64)>,
    bytes: u64,
}

impl ChainWriter {
    /// A chain keeps the file with its head from being deleted, so it is shorter than one.
    pub fn new(segment_bytes: u64) -> Self {
        let bytes_max = (segment_bytes / 2).clamp(1, CHAIN_BYTES_MAX);
        let window_bits = bytes_max.ilog2().clamp(WINDOW_BITS_MIN, WINDOW_BITS_MAX);
        let stream = StreamCompressor::new(COMPRESSION_LEVEL, window_bits);
        Self { stream, bytes_max, ends: None, bytes: 0 }
    }

    /// The body of the batch at `position`. A chain ends once the floor has passed its head, so that it can be pruned.
    pub fn compress(&mut self, plain: &[u8], position: Position, floor: &Frontier) -> Vec<u8> {
        let continued = self.ends.filter(|&(head, _)| self.bytes < self.bytes_max && !floor.includes(head));
        if continued.is_none() {
            self.stream.restart();
            self.bytes = 0;
        }
        self.ends = Some((continued.map_or(position, |(head, _)| head), position.number));
        self.bytes += plain.len() as u64;
        self.stream.compress_onto(Piece::mark(continued.map(|(_, last)| position.number - last)), plain)
    }
}

/// Decompresses the lanes. It is quick if each is read in order.
#[derive(Default)]
pub(super) struct ChainReaders {
    /// In the order of how far they have read.
    lanes: BTreeMap<LaneId, Vec<Reader>>,
    /// How much they have decompressed, to get to what was asked for too.
    pub bytes: usize,
}

#[derive(Default)]
struct Reader {
    stream: StreamDecompressor,
    /// The number of the last piece that it has had.
    last: u64,
    idle_ticks: u32,
}

impl ChainReaders {
    /// The decompressed body of a batch in the log, if that is chained.
    pub fn read(&mut self, batch: &Batch, log: &LaneLog) -> Result<Option<Vec<u8>>> {
        if Piece::of(batch).is_none() {
            return Ok(None);
        }
        let Position { lane, number } = batch.position;
        let readers = self.lanes.entry(lane).or_default();
        let behind = readers.partition_point(|reader| reader.last < number).checked_sub(1);
        if behind.is_none() {
            readers.drain(..(readers.len() + 1).saturating_sub(READERS_PER_LANE_MAX));
            readers.insert(0, Reader::default());
        }
        let reader = &mut readers[behind.unwrap_or(0)];
        if continued_by(batch).is_some_and(|previous| previous != reader.last) {
            for earlier in log.lead_in(batch.position, reader.last)? {
                self.bytes += reader.take(&earlier).map_err(Volume::Lanes.damaged())?.len();
            }
        }
        let plain = reader.take(batch).map_err(Volume::Lanes.damaged())?;
        self.bytes += plain.len();
        Ok(Some(plain))
    }

    pub fn tick(&mut self) {
        self.lanes.retain(|_, readers| {
            let furthest = readers.last().map(|reader| reader.last);
            readers.retain_mut(|reader| {
                reader.idle_ticks += 1;
                reader.idle_ticks
                    < if Some(reader.last) == furthest { LANE_IDLE_TICKS } else { REPLAY_IDLE_TICKS }
            });
            !readers.is_empty()
        });
    }
}

impl Reader {
    /// Decompresses the next batch of its lane, and leaves out any lead-in.
    fn take(&mut self, batch: &Batch) -> std::result::Result<Vec<u8>, Malformed> {
        let Some(Piece { gap, stream }) = Piece::of(batch) else { return Ok(Vec::new()) };
        if gap.is_none() {
            self.stream.restart();
        }
        self.last = batch.position.number;
        self.idle_ticks = 0;
        let bytes = (batch.contents.bytes as usize).min(FRAME_BYTES_MAX);
        let mut plain = self.stream.decompress(stream, bytes, bytes + CHAIN_BYTES_MAX as usize)?;
        let lead_in =
            plain.len().checked_sub(bytes).ok_or_else(|| Malformed("a body is too short".into()))?;
        Ok(if lead_in == 0 { plain } else { plain.split_off(lead_in) })
    }
}
