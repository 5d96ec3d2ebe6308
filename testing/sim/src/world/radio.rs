//! A device's link, when that carries only so many bytes a second. All its connections share it, a packet at a time.

use std::collections::VecDeque;
use std::time::Duration;

use super::wires::{End, Packet, WireId};
use super::{Happening, World};

const PACKET_BYTES: usize = 1400;
/// A frame's length, and TLS's header and tag.
const FRAMING_BYTES: usize = 26;
/// The three flights of a handshake.
const CALL_BYTES: usize = 400;
const ANSWER_BYTES: usize = 1000;
const CERTIFICATE_BYTES: usize = 1600;

/// Towards each [`End`].
#[derive(Default)]
pub(crate) struct Radio([Way; 2]);

#[derive(Default)]
struct Way {
    /// None if it is not limited.
    bytes_per_s: Option<u64>,
    /// The wires take turns. Each has its packets in order, with how many of their bytes are left.
    turns: VecDeque<(WireId, VecDeque<(Packet, usize)>)>,
    /// The packet that is in the air.
    carrying: Option<(WireId, Packet)>,
    stalled_until: Duration,
}

impl Radio {
    pub fn is_thin(&self) -> bool {
        self.0.iter().any(|way| way.bytes_per_s.is_some())
    }

    /// Only wires that are dialled from now on are limited.
    pub fn limit(&mut self, up_bytes_per_s: u64, down_bytes_per_s: u64) {
        self.0[End::Server as usize].bytes_per_s = Some(up_bytes_per_s);
        self.0[End::Device as usize].bytes_per_s = Some(down_bytes_per_s);
    }

    /// As when packets are lost, and TCP waits long before it sends them again.
    pub fn stall_uplink(&mut self, until: Duration) {
        self.0[End::Server as usize].stalled_until = until;
    }

    pub fn widen(&mut self) {
        self.0.iter_mut().for_each(|way| way.bytes_per_s = None);
    }
}

impl World {
    pub(super) fn queue_on_radio(&mut self, wire: WireId, to: End, packet: Packet) {
        let device = self.wires[wire.0].device;
        let ways = &mut self.handhelds[device].radio.0;
        let bytes = match (&packet, to) {
            (Packet::Frame(frame), _) => FRAMING_BYTES + frame.len(),
            (Packet::Open, End::Server) => CALL_BYTES,
            (Packet::Open, End::Device) => ANSWER_BYTES,
            (Packet::Certificate, _) => CERTIFICATE_BYTES,
            (Packet::Accept | Packet::Part, _) | (Packet::Close, End::Device) => 0,
            (Packet::Close, End::Server) => {
                // The first bytes that come to a closed socket reset it, which ends what either end had left to send.
                ways.iter_mut().for_each(|way| way.turns.retain(|(other, _)| *other != wire));
                0
            }
        };
        let way = &mut ways[to as usize];
        match way.turns.iter_mut().find(|(other, _)| *other == wire) {
            Some((_, packets)) => packets.push_back((packet, bytes)),
            None => way.turns.push_back((wire, [(packet, bytes)].into())),
        }
        if way.carrying.is_none() {
            self.carry(device, to);
        }
    }

    pub(super) fn end_carrying(&mut self, device: usize, to: End) {
        let carried = self.handhelds[device].radio.0[to as usize].carrying.take();
        let (wire, packet) = carried.expect("only this ends it");
        self.pass_packet(wire, to, packet);
        self.carry(device, to);
    }

    fn carry(&mut self, device: usize, to: End) {
        let way = &mut self.handhelds[device].radio.0[to as usize];
        way.turns.retain(|(wire, _)| !self.wires[wire.0].is_dead(to));
        let Some((wire, mut packets)) = way.turns.pop_front() else { return };
        let (mut packet, bytes) = packets.pop_front().expect("a wire has a turn only while it has packets");
        if bytes > PACKET_BYTES {
            packets.push_front((std::mem::replace(&mut packet, Packet::Part), bytes - PACKET_BYTES));
        }
        if !packets.is_empty() {
            way.turns.push_back((wire, packets));
        }
        way.carrying = Some((wire, packet));
        let time_us = way.bytes_per_s.map_or(0, |rate| bytes.min(PACKET_BYTES) as u64 * 1_000_000 / rate);
        let carried_at = self.now.max(way.stalled_until) + Duration::from_micros(time_us);
        self.agenda.schedule(carried_at, Happening::Carried { device, to });
    }
}
