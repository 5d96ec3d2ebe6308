//! What a neighbour says, and what a mesh keeps in its file.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Bytes, DeviceId, Identity, Moment, codec};
use seamline_nearby::shell::read_records;
use seamline_nearby::wire::Message;
use seamline_nearby::{
    HELD_BYTES_MAX, Hint, LINKS_MAX, Mesh, Output, Record, Setup, read_revocation_code, revocation_code,
};
use seamline_sim::PlainPapers;

use super::Target;
use crate::cluster::{identity, topology};
use crate::input::{decode_all, encode_all, split};

pub const NEIGHBOUR: Target = Target { name: "neighbour", seeds: neighbour_seeds, run: neighbour };
pub const HINTS_FILE: Target = Target { name: "hints_file", seeds: file_seeds, run: file };

const CHANNEL: &str = "gate/";
const TOPIC: &str = "gate/friday/1/";
/// More than a device keeps.
const NEIGHBOURS: u8 = 10;

fn papers(device: u64) -> PlainPapers {
    PlainPapers(Identity { device: DeviceId(device), ..identity() })
}

/// A listener that has written a hint.
fn open(device: u64, records: Vec<Record>) -> Mesh {
    let papers = Arc::new(papers(device));
    let setup = Setup {
        identity: papers.0.clone(),
        topology: topology(1),
        papers,
        seed: [device as u8; 32],
        unix_time: Duration::ZERO,
    };
    let mut mesh = Mesh::open(setup, records);
    mesh.join(CHANNEL);
    mesh.set_watched(vec![CHANNEL.into()]);
    mesh.set_addresses(vec![([127, 0, 0, 1], device as u16).into()]);
    mesh.publish(
        &Hint { topic: TOPIC.into(), rows: vec![("scan".into(), Bytes::from_static(b"in"))] },
    );
    mesh
}

/// All that device 1 says to device 100 as they meet, and what that one keeps.
fn meeting() -> (Vec<Message>, Vec<Record>) {
    let mut meshes = [open(1, Vec::new()), open(100, Vec::new())];
    meshes[0].revoke(PlainPapers::revocation(DeviceId(3), 1)).expect("it is true");
    let links = [0, 1].map(|end| meshes[end].name_link());
    meshes[0].connected(Moment::default(), links[0], papers(100).neighbour());
    meshes[1].connected(Moment::default(), links[1], papers(1).neighbour());
    let mut said = Vec::new();
    for step in 0..20 {
        let (now, from, to) = (Moment(Duration::from_millis(20 * step as u64)), step % 2, 1 - step % 2);
        for output in meshes[from].poll(now) {
            let Output::Send(_, messages) = output else { continue };
            said.extend(messages.iter().filter(|_| from == 0).cloned());
            messages.into_iter().for_each(|message| meshes[to].receive(now, links[to], message));
        }
    }
    (said, meshes[1].take_records().expect("they are few"))
}

fn neighbour_seeds() -> Vec<Vec<u8>> {
    let said = meeting().0;
    let from =
        |count| Vec::from_iter((0..count).flat_map(|link| said.iter().map(move |message| (link, message))));
    let code = revocation_code(&PlainPapers::revocation(DeviceId(3), 1));
    vec![encode_all(&from(1)), encode_all(&from(NEIGHBOURS)), code.into()]
}

fn neighbour(input: &[u8]) {
    read_revocation_code(&String::from_utf8_lossy(input)).ok();
    converse(open(100, Vec::new()), decode_all(input));
}

/// Each message comes with a number, which says from which neighbour, and after how long.
fn converse(mut mesh: Mesh, messages: Vec<(u8, Message)>) {
    let mut now = Moment::default();
    let links = Vec::from_iter((0..NEIGHBOURS).map(|_| mesh.name_link()));
    links.iter().zip(1..).for_each(|(&link, device)| mesh.connected(now, link, papers(device).neighbour()));
    for (number, message) in messages {
        now = now + Duration::from_millis(u64::from(number / NEIGHBOURS).pow(2));
        mesh.receive(now, links[usize::from(number % NEIGHBOURS)], message);
        mesh.poll(now);
        assert!(
            mesh.wake_at() > now
                && mesh.neighbours().count() <= LINKS_MAX
                && mesh.held_bytes() <= HELD_BYTES_MAX
        );
    }
    mesh.hints(TOPIC);
    mesh.snapshot(None);
    mesh.poll(now + Duration::from_secs(2 * 24 * 60 * 60));
}

fn file_seeds() -> Vec<Vec<u8>> {
    vec![encode_all(&meeting().1)]
}

/// No signature is checked in a device's own file, so this is also how any bytes get into a page.
fn file(input: &[u8]) {
    read_records(input);
    let header = codec::encode(&(1_u32, DeviceId(100), 0_u16));
    let frame = |body: &[u8]| {
        [&(body.len() as u32).to_le_bytes(), &crc32c::crc32c(body).to_le_bytes(), body].concat()
    };
    let contents = Vec::from_iter([&header[..]].into_iter().chain(split(input)).flat_map(frame));
    static SAID: std::sync::LazyLock<Vec<Message>> = std::sync::LazyLock::new(|| meeting().0);
    converse(
        open(100, read_records(&contents)),
        SAID.iter().map(|message| (NEIGHBOURS * 5, message.clone())).collect(),
    );
}
