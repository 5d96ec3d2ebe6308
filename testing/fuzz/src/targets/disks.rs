//! What a server or a device finds on its disk, damaged in ways that no checksum has caught.

use std::sync::LazyLock;
use std::time::Duration;

use seamline_core::Moment;
use seamline_core::codec::{decode, encode};

use super::Target;
use crate::cluster::{Cluster, VISIT_STEPS, after_visit};
use crate::handheld::Handheld;
use crate::input::{join, pairs, split, tagged};
use crate::memory::{Log, Memory, Rows, Volumes};

pub const LOGS: Target = Target { name: "logs", seeds: log_seeds, run: logs };
pub const STATE: Target = Target { name: "state", seeds: state_seeds, run: state };
pub const DEVICE_STORE: Target = Target { name: "device_store", seeds: device_seeds, run: device_store };

/// A log's input is a tag, and then either a whole file or records that are given right checksums here.
const LANE_FILE: u8 = 0;
const SEAM_FILE: u8 = 1;
const LANE_RECORDS: u8 = 2;
const SEAM_RECORDS: u8 = 3;

/// The sound lane log, seam log and state that an input replaces a part of.
static SOUND: LazyLock<(Log, Log, Rows)> = LazyLock::new(|| {
    let Volumes { lanes, seams, state } = after_visit().1;
    (lanes.contents(), seams.contents(), state.contents())
});

const HEADER_BYTES: usize = 20;
const FRAME_BYTES: usize = 12;

/// File 1 of a log, with a sound header and these records.
fn frame<'a>(bodies: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut file = SOUND.0.values().next().expect("a log has a file")[..HEADER_BYTES].to_vec();
    for body in bodies {
        let facts = [body.len() as u32, crc32c::crc32c(body)].map(u32::to_le_bytes).concat();
        let spot = [1, file.len() as u64].map(u64::to_le_bytes).concat();
        let seal = crc32c::crc32c_append(crc32c::crc32c(&spot), &facts);
        file.extend([&facts[..], &seal.to_le_bytes(), body].concat());
    }
    file
}

fn unframe(file: &[u8]) -> Vec<u8> {
    let mut rest = &file[HEADER_BYTES..];
    join(std::iter::from_fn(|| {
        let length = u32::from_le_bytes(*rest.first_chunk()?);
        let body;
        (body, rest) = rest[FRAME_BYTES..].split_at(length as usize);
        Some(body.to_vec())
    }))
}

fn log_seeds() -> Vec<Vec<u8>> {
    let [lanes, seams] = [&SOUND.0, &SOUND.1].map(|log| log.values().last().expect("a log has a file"));
    vec![
        tagged(LANE_FILE, lanes),
        tagged(SEAM_FILE, seams),
        tagged(LANE_RECORDS, unframe(lanes)),
        tagged(SEAM_RECORDS, unframe(seams)),
    ]
}

fn logs(input: &[u8]) {
    let file = |bytes: Vec<u8>| Log::from([(1, bytes)]);
    let records = |bytes| file(frame(split(bytes)));
    let (lanes, seams) = match input {
        [LANE_FILE, bytes @ ..] => (file(bytes.to_vec()), SOUND.1.clone()),
        [SEAM_FILE, bytes @ ..] => (SOUND.0.clone(), file(bytes.to_vec())),
        [LANE_RECORDS, bytes @ ..] => (records(bytes), SOUND.1.clone()),
        [SEAM_RECORDS, bytes @ ..] => (SOUND.0.clone(), records(bytes)),
        _ => return,
    };
    let disk = Volumes { lanes: Memory::new(lanes), seams: Memory::new(seams), state: Memory::default() };
    Cluster::restart(disk, input).ok();
}

fn state_seeds() -> Vec<Vec<u8>> {
    SOUND.2.clone().into_iter().map(|(key, value)| join([key, value])).collect()
}

fn state(input: &[u8]) {
    let (lanes, seams, mut rows) = SOUND.clone();
    rows.extend(pairs(input));
    let disk = Volumes { lanes: Memory::new(lanes), seams: Memory::new(seams), state: Memory::new(rows) };
    Cluster::restart(disk, input).and_then(|mut cluster| cluster.serve_handheld(VISIT_STEPS / 2)).ok();
}

/// The witness goes under the empty key, which no record has.
fn device_seeds() -> Vec<Vec<u8>> {
    let seed = |(mut rows, witness): (Rows, _)| {
        rows.insert(Vec::new(), encode(&witness));
        join(rows.into_iter().flat_map(<[_; 2]>::from))
    };
    after_visit().2.stored.into_iter().map(seed).collect()
}

fn device_store(input: &[u8]) {
    let (mut rows, mut now) = (Rows::from_iter(pairs(input)), Moment::default());
    let witness = rows.remove(&Vec::new()).and_then(|bytes| decode(&bytes).ok()?);
    let Ok(mut handheld) = Handheld::open(Memory::new(rows), witness, now) else { return };
    for step in 0..8 {
        now = now + Duration::from_millis(50);
        handheld.poll(now);
        match step {
            3 => handheld.receive(seamline_core::protocol::ToDevice::Welcome, now),
            5 => handheld.close(now),
            _ => {}
        }
    }
}
