//! Peer messages on the wire.
//!
//! A batch's header names every lane that advanced since the batch before, and at 13 bytes a position that
//! would outweigh a small batch. So both ends of a connection keep a table of the lanes mentioned so far, and
//! a position is sent as a step from one entry of the table to another plus a change of number. That is
//! usually one byte. It needs an ordered connection, and a fresh encoder and decoder for each.
//!
//! That layout is part of every format. A cluster whose lanes are [chained](seamline_log::is_chained) has a *dense* one too.
//! A batch that follows the last one sent may give the change of every lane in the table, in unary, which is two bits a
//! lane, and names its scopes by a second table. Other messages are compressed as one stream.

use derive_more::AddAssign;
use seamline_core::codec::{self, Malformed};
use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::{Bytes, LaneId, Position, Scope};
use seamline_log::{Batch, Contents, LaneMessage, Share, StreamCompressor, StreamDecompressor};
use serde::{Deserialize, Serialize};

use crate::PeerMessage;
use crate::message::Topic;

/// Beyond this, both ends start a new table. Only a connection that outlives many restarts gets here.
const TABLE_LANES_MAX: usize = 256;
/// A change of number below this shares a byte with its step; this value says that it follows separately.
const CHANGE_FOLLOWS: u64 = 15;

const TAG_PLAIN: u8 = 0;
const TAG_BATCH: u8 = 1;
const TAG_BATCH_WANTING_ACK: u8 = 2;
const TAG_NEXT_BATCH: u8 = 3;
const TAG_NEXT_BATCH_WANTING_ACK: u8 = 4;
const TAG_COMPRESSED: u8 = 5;

/// Further scopes are named in full.
const TABLE_SCOPES_MAX: usize = 256;
/// A shorter message would gain nothing.
const COMPRESSED_BYTES_MIN: usize = 64;
const COMPRESSION_LEVEL: i32 = 1;
const WINDOW_BITS: u32 = 16;

/// What an encoder has sent.
#[derive(Debug, Clone, Copy, Default, AddAssign, Serialize, Deserialize)]
pub struct Traffic {
    /// Groups in the batches that were pushed.
    pub groups: u64,
    /// The encoded positions in those batches' headers.
    pub header_bytes: u64,
    /// Gossip and acknowledgements.
    pub gossip_bytes: u64,
    /// Everything.
    pub total_bytes: u64,
}

/// Encodes the messages of one connection.
pub struct PeerEncoder {
    /// Whether it may use the dense layout.
    pub is_dense: bool,
    table: Vec<Position>,
    last_batch: Option<Position>,
    scopes: Vec<Scope>,
    stream: StreamCompressor,
    traffic: Traffic,
}

/// Decodes the messages of one connection.
#[derive(Default)]
pub struct PeerDecoder {
    table: Vec<Position>,
    last_batch: Option<Position>,
    scopes: Vec<Scope>,
    stream: StreamDecompressor,
}

impl Default for PeerEncoder {
    fn default() -> Self {
        Self::new(true)
    }
}

impl PeerEncoder {
    /// For a new connection.
    pub fn new(is_dense: bool) -> Self {
        let stream = StreamCompressor::new(COMPRESSION_LEVEL, WINDOW_BITS);
        let (table, last_batch, scopes, traffic) = Default::default();
        Self { is_dense, table, last_batch, scopes, stream, traffic }
    }

    /// One message as one frame. Once encoded it must be sent, or the connection ended.
    pub fn encode(&mut self, message: &PeerMessage) -> Vec<u8> {
        let frame = match &message.0 {
            Topic::Lanes(LaneMessage::Batch { batch, wants_ack }) => self.encode_batch(batch, *wants_ack),
            other => {
                let plain = codec::encode_onto(vec![TAG_PLAIN], other);
                let is_catch_up = !matches!(other, Topic::Reads(_)) && message.is_bulk();
                let gains = self.is_dense && plain.len() >= COMPRESSED_BYTES_MIN && !is_catch_up;
                if gains { self.stream.compress_onto(vec![TAG_COMPRESSED], &plain[1..]) } else { plain }
            }
        };
        if matches!(message.0, Topic::Lanes(LaneMessage::Gossip(_) | LaneMessage::Ack(_))) {
            self.traffic.gossip_bytes += frame.len() as u64;
        }
        self.traffic.total_bytes += frame.len() as u64;
        frame
    }

    /// What was encoded since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.traffic)
    }

    fn encode_batch(&mut self, batch: &Batch, wants_ack: bool) -> Vec<u8> {
        if self.table.len() > TABLE_LANES_MAX {
            self.table.clear();
        }
        let changes = self.changes_in_unary(batch);
        self.last_batch = Some(batch.position);
        let mut frame = Vec::with_capacity(batch.contents.body.len() + 128);
        frame.push(if wants_ack { TAG_BATCH_WANTING_ACK } else { TAG_BATCH });
        frame = self.encode_positions(frame, &[batch.position]);
        frame = codec::encode_onto(frame, &batch.after.len());
        frame = self.encode_positions(frame, &batch.after);
        let changes = changes.filter(|changes| changes.len() + 1 < frame.len());
        if let Some(changes) = &changes {
            frame.clear();
            frame.push(if wants_ack { TAG_NEXT_BATCH_WANTING_ACK } else { TAG_NEXT_BATCH });
            frame.extend(changes);
        }
        self.traffic.header_bytes += frame.len() as u64 - 1;
        self.traffic.groups += u64::from(batch.contents.groups);
        if changes.is_some() {
            self.encode_contents(frame, &batch.contents)
        } else {
            codec::encode_onto(frame, &batch.contents)
        }
    }

    /// An index just past the end of the table introduces a scope. The body is the rest of the frame.
    fn encode_contents(&mut self, mut frame: Vec<u8>, contents: &Contents) -> Vec<u8> {
        frame = codec::encode_onto(frame, &(contents.groups, contents.bytes, contents.shares.len()));
        for Share { scope, bytes } in &contents.shares {
            let index = self.scopes.iter().position(|known| known == scope);
            frame = codec::encode_onto(frame, &(bytes, index.unwrap_or(self.scopes.len())));
            if index.is_none() {
                frame = codec::encode_onto(frame, scope);
                introduce(&mut self.scopes, *scope);
            }
        }
        frame.extend_from_slice(&contents.body);
        frame
    }

    /// For each lane in the table, a one for each batch by which it has advanced, and then a zero. None if that cannot say it.
    fn changes_in_unary(&self, batch: &Batch) -> Option<Vec<u8>> {
        if !self.is_dense || next_after(self.last_batch?) != batch.position {
            return None;
        }
        self.table.iter().find(|&&known| Some(known) == self.last_batch)?;
        let mut changes = vec![0; self.table.len()];
        for cause in &batch.after {
            let index = self.table.iter().position(|known| known.lane == cause.lane)?;
            let change = u8::try_from(cause.number.checked_sub(self.table[index].number)?).ok()?;
            changes[index] = (change > 0 && cause.lane != batch.position.lane).then_some(change)?;
        }
        let unary = |change: u8| std::iter::repeat_n(1, change.into()).chain([0]);
        let bits: Vec<u8> = changes.into_iter().flat_map(unary).collect();
        Some(bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | bit)).collect())
    }

    /// In table order, so that the steps are small. A step to just past the end introduces a lane.
    fn encode_positions(&mut self, mut frame: Vec<u8>, positions: &[Position]) -> Vec<u8> {
        let index_of = |lane| self.table.iter().position(|known| known.lane == lane).unwrap_or(usize::MAX);
        let mut indexed: Vec<_> =
            positions.iter().map(|position| (index_of(position.lane), position)).collect();
        indexed.sort_by_key(|(index, _)| *index);
        let mut previous = 0;
        for (index, position) in indexed {
            let index = index.min(self.table.len());
            let is_new = index == self.table.len();
            if is_new {
                self.table.push(Position { lane: position.lane, number: 0 });
            }
            let change = position.number.wrapping_sub(self.table[index].number);
            frame =
                codec::encode_onto(frame, &(((index - previous) as u64) << 4 | change.min(CHANGE_FOLLOWS)));
            if change >= CHANGE_FOLLOWS {
                frame = codec::encode_onto(frame, &change.cast_signed());
            }
            if is_new {
                frame = codec::encode_onto(frame, &position.lane);
            }
            self.table[index].number = position.number;
            previous = index;
        }
        frame
    }
}

impl PeerDecoder {
    /// The message in one frame. After an error, the connection must be ended.
    pub fn decode(&mut self, frame: &[u8]) -> Result<PeerMessage, Malformed> {
        match frame {
            [TAG_PLAIN, rest @ ..] => codec::decode(rest).map(PeerMessage),
            [tag @ (TAG_BATCH | TAG_BATCH_WANTING_ACK), rest @ ..] => {
                let batch = self.decode_batch(rest)?.into();
                Ok(LaneMessage::Batch { batch, wants_ack: *tag == TAG_BATCH_WANTING_ACK }.into())
            }
            [tag @ (TAG_NEXT_BATCH | TAG_NEXT_BATCH_WANTING_ACK), rest @ ..] => {
                let batch = self.decode_next_batch(rest)?.into();
                Ok(LaneMessage::Batch { batch, wants_ack: *tag == TAG_NEXT_BATCH_WANTING_ACK }.into())
            }
            [TAG_COMPRESSED, rest @ ..] => {
                codec::decode(&self.stream.decompress(rest, 8 * rest.len(), FRAME_BYTES_MAX)?)
                    .map(PeerMessage)
            }
            _ => Err(Malformed("unknown kind of peer message".into())),
        }
    }

    fn decode_batch(&mut self, mut bytes: &[u8]) -> Result<Batch, Malformed> {
        if self.table.len() > TABLE_LANES_MAX {
            self.table.clear();
        }
        let position = self.decode_position(&mut bytes, &mut 0)?;
        self.last_batch = Some(position);
        let count: usize = take(&mut bytes)?;
        let mut index = 0;
        let after =
            (0..count).map(|_| self.decode_position(&mut bytes, &mut index)).collect::<Result<_, _>>()?;
        Ok(Batch { position, after, contents: codec::decode::<Contents>(bytes)? })
    }

    fn decode_next_batch(&mut self, bytes: &[u8]) -> Result<Batch, Malformed> {
        let position = next_after(self.last_batch.ok_or_else(|| Malformed("no batch came before".into()))?);
        self.last_batch = Some(position);
        let mut bits = bytes.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
        let (mut after, mut bits_read) = (Vec::with_capacity(self.table.len()), 0);
        for known in &mut self.table {
            let change = bits.by_ref().take_while(|&bit| bit == 1).count();
            bits_read += change + 1;
            if known.lane == position.lane {
                *known = position;
            } else if change > 0 {
                known.number = known.number.wrapping_add(change as u64);
                after.push(*known);
            }
        }
        let contents = bytes.get(bits_read.div_ceil(8)..).unwrap_or_default();
        Ok(Batch { position, after, contents: self.decode_contents(contents)? })
    }

    fn decode_contents(&mut self, mut rest: &[u8]) -> Result<Contents, Malformed> {
        let (groups, bytes, count): (_, _, usize) = take(&mut rest)?;
        let mut shares = Vec::new();
        for _ in 0..count {
            let (bytes, index): (_, usize) = take(&mut rest)?;
            let scope = match self.scopes.get(index) {
                Some(&known) => known,
                None => introduce(&mut self.scopes, take(&mut rest)?),
            };
            shares.push(Share { scope, bytes });
        }
        Ok(Contents { shares, groups, bytes, body: Bytes::copy_from_slice(rest) })
    }

    fn decode_position(&mut self, bytes: &mut &[u8], index: &mut usize) -> Result<Position, Malformed> {
        let packed: u64 = take(bytes)?;
        let change = match packed & CHANGE_FOLLOWS {
            CHANGE_FOLLOWS => take::<i64>(bytes)?.cast_unsigned(),
            change => change,
        };
        *index = index.saturating_add(usize::try_from(packed >> 4).unwrap_or(usize::MAX));
        if *index == self.table.len() {
            self.table.push(Position { lane: take::<LaneId>(bytes)?, number: 0 });
        }
        let known = self.table.get_mut(*index).ok_or_else(|| Malformed("unknown lane".into()))?;
        known.number = known.number.wrapping_add(change);
        Ok(*known)
    }
}

fn introduce(table: &mut Vec<Scope>, scope: Scope) -> Scope {
    if table.len() < TABLE_SCOPES_MAX {
        table.push(scope);
    }
    scope
}

fn next_after(position: Position) -> Position {
    Position { number: position.number.wrapping_add(1), ..position }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = codec::decode_front(bytes)?;
    *bytes = rest;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use seamline_core::ServerId;

    use super::*;
    use seamline_store::Frontier;

    fn position(lane: u16, number: u64) -> Position {
        Position { lane: LaneId { server: ServerId(lane % 7), nonce: lane.into() }, number }
    }

    fn message(position: Position, after: &Frontier) -> PeerMessage {
        let batch = Batch { position, after: after.positions().collect(), contents: Contents::default() };
        LaneMessage::Batch { batch: batch.into(), wants_ack: true }.into()
    }

    fn any_position() -> impl Strategy<Value = Position> {
        (0..600u16, prop_oneof![1..40u64, 1..u64::MAX]).prop_map(|(lane, number)| position(lane, number))
    }

    proptest! {
        #[test]
        fn positions_survive_however_they_move(
            batches in prop::collection::vec((any_position(), prop::collection::vec(any_position(), 0..40)), 0..40),
        ) {
            let (mut encoder, mut decoder) = (PeerEncoder::default(), PeerDecoder::default());
            for (position, after) in batches {
                let after: Frontier = after.into_iter().collect();
                let decoded = decoder.decode(&encoder.encode(&message(position, &after))).unwrap();
                let Topic::Lanes(LaneMessage::Batch { batch, wants_ack: true }) = decoded.0 else { panic!() };
                prop_assert_eq!((batch.position, batch.after.iter().copied().collect()), (position, after));
            }
        }

        #[test]
        fn positions_survive_as_a_lane_goes_on(
            steps in prop::collection::vec((0..9u64, prop::collection::vec((1..12u16, 0..4u64), 0..20)), 0..40),
        ) {
            let (mut encoder, mut decoder, mut numbers) = (PeerEncoder::default(), PeerDecoder::default(), [1; 12]);
            for (own, others) in steps {
                numbers[0] += 1 + own / 8;
                others.iter().for_each(|&(lane, change)| numbers[usize::from(lane)] += change);
                let after: Frontier = others.iter().map(|&(lane, _)| position(lane, numbers[usize::from(lane)])).collect();
                let decoded = decoder.decode(&encoder.encode(&message(position(0, numbers[0]), &after))).unwrap();
                let Topic::Lanes(LaneMessage::Batch { batch, wants_ack: true }) = decoded.0 else { panic!() };
                prop_assert_eq!((batch.position, batch.after.iter().copied().collect()), (position(0, numbers[0]), after));
            }
        }

        #[test]
        fn no_bytes_make_the_decoder_panic(frames in prop::collection::vec((0..6u8, any::<Vec<u8>>()), 0..8)) {
            let mut decoder = PeerDecoder::default();
            for (tag, rest) in frames {
                decoder.decode(&[&[tag], &rest[..]].concat()).ok();
            }
        }
    }

    #[test]
    fn contents_survive_however_many_scopes_there_are() {
        let (mut encoder, mut decoder) = (PeerEncoder::default(), PeerDecoder::default());
        for number in 1..1000 {
            let share = |bytes: u32| Share { scope: format!("site{bytes}").parse().unwrap(), bytes };
            let shares = vec![share(number % 400), share(number % 3)];
            let contents = Contents { shares, groups: 2, bytes: number, body: number.to_string().into() };
            let after = vec![position(1, number.into())];
            let batch = Batch { position: position(0, number.into()), after, contents }.into();
            let sent = PeerMessage::from(LaneMessage::Batch { batch, wants_ack: false });
            let frame = encoder.encode(&sent);
            assert_eq!(frame[0] == TAG_NEXT_BATCH, number > 1);
            assert_eq!(codec::encode(&decoder.decode(&frame).unwrap().0), codec::encode(&sent.0));
        }
    }

    #[test]
    fn a_header_costs_a_byte_for_each_live_lane_or_two_bits_if_dense() {
        for (is_dense, bytes) in [(false, 31), (true, 11)] {
            let mut encoder = PeerEncoder::new(is_dense);
            for number in 1_000_000..1_000_002 {
                encoder.take_traffic();
                encoder.encode(&message(
                    position(0, number),
                    &(1..30).map(|lane| position(lane, number * 2)).collect(),
                ));
            }
            assert_eq!(encoder.take_traffic().header_bytes, bytes);
        }
    }
}
