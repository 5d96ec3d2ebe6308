//! Peer messages on the wire.
//!
//! A batch's header names every lane that advanced since the batch before, and at 13 bytes a position that
//! would outweigh a small batch. So both ends of a connection keep a table of the lanes mentioned so far, and
//! a position is sent as a step from one entry of the table to another plus a change of number. That is
//! usually one byte. It needs an ordered connection, and a fresh encoder and decoder for each.
//!
//! This layout is part of every format.

use seamline_core::codec::{self, Malformed};
use seamline_core::{LaneId, Position};
use seamline_log::{Batch, Contents, LaneMessage};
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

/// What an encoder has sent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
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

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.groups += other.groups;
        self.header_bytes += other.header_bytes;
        self.gossip_bytes += other.gossip_bytes;
        self.total_bytes += other.total_bytes;
    }
}

/// Encodes the messages of one connection.
#[derive(Default)]
pub struct PeerEncoder {
    table: Vec<Position>,
    traffic: Traffic,
}

/// Decodes the messages of one connection.
#[derive(Default)]
pub struct PeerDecoder {
    table: Vec<Position>,
}

impl PeerEncoder {
    /// One message as one frame. Once encoded it must be sent, or the connection ended.
    pub fn encode(&mut self, message: &PeerMessage) -> Vec<u8> {
        let frame = match &message.0 {
            Topic::Lanes(LaneMessage::Batch { batch, wants_ack }) => self.encode_batch(batch, *wants_ack),
            other => codec::encode_onto(vec![TAG_PLAIN], other),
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
        let mut frame = Vec::with_capacity(batch.contents.body.len() + 128);
        frame.push(if wants_ack { TAG_BATCH_WANTING_ACK } else { TAG_BATCH });
        frame = self.encode_positions(frame, &[batch.position]);
        frame = codec::encode_onto(frame, &batch.after.len());
        frame = self.encode_positions(frame, &batch.after);
        self.traffic.header_bytes += frame.len() as u64 - 1;
        self.traffic.groups += u64::from(batch.contents.groups);
        codec::encode_onto(frame, &batch.contents)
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
            _ => Err(Malformed("unknown kind of peer message".into())),
        }
    }

    fn decode_batch(&mut self, mut bytes: &[u8]) -> Result<Batch, Malformed> {
        if self.table.len() > TABLE_LANES_MAX {
            self.table.clear();
        }
        let position = self.decode_position(&mut bytes, &mut 0)?;
        let count: usize = take(&mut bytes)?;
        let mut index = 0;
        let after =
            (0..count).map(|_| self.decode_position(&mut bytes, &mut index)).collect::<Result<_, _>>()?;
        Ok(Batch { position, after, contents: codec::decode::<Contents>(bytes)? })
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
        fn no_bytes_make_the_decoder_panic(frames in prop::collection::vec((0..3u8, any::<Vec<u8>>()), 0..8)) {
            let mut decoder = PeerDecoder::default();
            for (tag, rest) in frames {
                decoder.decode(&[&[tag], &rest[..]].concat()).ok();
            }
        }
    }

    #[test]
    fn a_header_costs_a_byte_for_each_live_lane() {
        let mut encoder = PeerEncoder::default();
        for number in 1_000_000..1_000_002 {
            encoder.take_traffic();
            encoder.encode(&message(
                position(0, number),
                &(1..30).map(|lane| position(lane, number * 2)).collect(),
            ));
        }
        assert_eq!(encoder.take_traffic().header_bytes, 31);
    }
}
