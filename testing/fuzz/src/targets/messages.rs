//! What devices and servers say to each other, decoded and then acted on.

use std::time::Duration;

use seamline_core::limits::{
    GROUP_DOTS_MAX, GROUP_EDITS_MAX, READ_TARGETS_MAX, UPLOAD_FRAME_BYTES_MAX, VALUE_BYTES_MAX,
};
use seamline_core::nearby::CheckIn;
use seamline_core::protocol::{Bookmark, Hello, Read, RequestId, ToDevice, ToServer, Upload};
use seamline_core::{
    DeviceId, Dot, Edit, LaneId, Moment, Op, Position, Revocation, RunId, ServerId, WriterId,
};
use seamline_server::{Action, Event, PeerDecoder, PeerEncoder};

use super::Target;
use crate::cluster::{Cluster, SESSION, VISIT_STEPS, after_visit};
use crate::handheld::Handheld;
use crate::input::{decode_all, encode_all, join, split};
use crate::memory::{Memory, Volumes};

pub const TO_SERVER: Target = Target { name: "to_server", seeds: to_server_seeds, run: to_server };
pub const TO_DEVICE: Target =
    Target { name: "to_device", seeds: || prefixes(&after_visit().2.to_device), run: to_device };
pub const PEERS: Target = Target { name: "peers", seeds: peer_seeds, run: peers };

fn prefixes<T: serde::Serialize>(messages: &[T]) -> Vec<Vec<u8>> {
    (1..=messages.len()).map(|count| encode_all(&messages[..count])).collect()
}

/// A real visit, and messages at their limits, which mutation alone would hardly ever build.
fn to_server_seeds() -> Vec<Vec<u8>> {
    let visit = after_visit().2.to_server;
    let Some(ToServer::Hello(hello)) = visit.first().cloned() else {
        panic!("a visit begins with a greeting")
    };
    let (scope, runs) = (hello.shapes[0].shape.scope, Vec::from_iter((0..8).map(RunId)));
    let edit = |key: usize, op| Edit { scope, key: key.to_string(), op };
    let write = |key, bytes| edit(key, Op::Write { replaces: Vec::new(), value: vec![7; bytes].into() });
    let from_each_run = |edits: Vec<Edit>| {
        let upload = |&run| ToServer::Upload(Upload { run, first: 1, groups: vec![edits.clone()] });
        Vec::from_iter(runs.iter().map(upload))
    };
    let replaces = vec![Dot { writer: WriterId([1; 10]), sequence: 1 }; GROUP_DOTS_MAX];
    let read = Read { scope, keys: vec!["0".into(); READ_TARGETS_MAX], prefixes: Vec::new(), after: None };
    let uploads = [
        vec![write(0, VALUE_BYTES_MAX)],
        (0..GROUP_EDITS_MAX).map(|key| write(key, 1)).collect(),
        vec![write(0, 3000), edit(0, Op::Remove { replaces })],
    ];
    let greeting = ToServer::Hello(Hello { runs: runs.clone(), ..hello.clone() });
    let large = uploads.map(|edits| {
        let read = ToServer::Read(RequestId(1), read.clone());
        encode_all(&[vec![greeting.clone()], from_each_run(edits), vec![read]].concat())
    });
    let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 0 };
    let shown = Some(Bookmark { position, includes: vec![position; UPLOAD_FRAME_BYTES_MAX / 11] });
    let swollen = encode_all(&[ToServer::Hello(Hello { shown, ..hello })]);
    let revocations = vec![seamline_sim::PlainPapers::revocation(DeviceId(3), Revocation::NUMBER_MIN)];
    let check_in = CheckIn { addresses: vec![([127, 0, 0, 1], 1).into()], revocations, ..CheckIn::default() };
    let checking_in = encode_all(&[visit.clone(), vec![ToServer::CheckIn(check_in); 2]].concat());
    prefixes(&visit).into_iter().chain(large).chain([swollen, checking_in]).collect()
}

/// A device is not trusted, so here even an error is a failure: it would stop the server.
fn to_server(input: &[u8]) {
    let messages: Vec<ToServer> = decode_all(input);
    if messages.is_empty() {
        return;
    }
    let mut cluster = Cluster::found(&[Volumes::default()]);
    cluster.connect().expect("the disk is sound");
    for message in messages {
        let served = cluster.handle(Event::Device(SESSION, message)).and_then(|()| cluster.run(2));
        served.expect("no device can stop a server");
    }
    cluster.run(8).expect("no device can stop a server later");
}

fn to_device(input: &[u8]) {
    let mut now = Moment::default();
    let mut handheld = Handheld::open(Memory::default(), None, now).expect("empty storage is sound");
    for message in decode_all::<ToDevice>(input) {
        for _ in 0..3 {
            now = now + Duration::from_millis(10);
            handheld.poll(now);
        }
        handheld.receive(message, now);
    }
    handheld.poll(now);
    handheld.close(now);
}

/// What the first server, which serves a handheld, tells the second after the founding; and every message alone.
fn peer_seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::found(&[Volumes::default(), Volumes::default()]);
    let founding = cluster.between_peers.len();
    cluster.serve_handheld(VISIT_STEPS).expect("the disks are sound");
    let mut encoder = PeerEncoder::default();
    let later = cluster.between_peers[founding..].iter().filter(|(from, ..)| *from == ServerId(1));
    let stream = join(later.map(|(.., message)| encoder.encode(message)));
    let alone = cluster.between_peers.iter().map(|(.., message)| PeerEncoder::default().encode(message));
    alone.chain([stream]).collect()
}

/// Servers trust each other, so only batches are acted on: their contents are decoded as they are applied.
fn peers(input: &[u8]) {
    let mut decoder = PeerDecoder::default();
    let is_batch = |frame: &[u8]| frame.first() != Some(&0);
    let batches: Vec<_> =
        split(input).filter_map(|frame| decoder.decode(frame).ok().filter(|_| is_batch(frame))).collect();
    if batches.is_empty() {
        return;
    }
    let mut cluster = Cluster::found(&[Volumes::default(), Volumes::default()]);
    // The sender goes, so that it does not meet batches in its own lane that it never sealed.
    let mut server = cluster.servers.remove(1);
    let deliver = |batch| {
        server.handle(Event::Peer(ServerId(1), batch), cluster.now)?;
        for _ in 0..3 {
            cluster.now = cluster.now + Duration::from_millis(15);
            for action in server.poll(cluster.now)?.0 {
                if let Action::Sync(volume) = action {
                    server.handle(Event::Synced(volume), cluster.now)?;
                }
            }
        }
        seamline_store::disk::Result::Ok(())
    };
    batches.into_iter().try_for_each(deliver).ok();
}
