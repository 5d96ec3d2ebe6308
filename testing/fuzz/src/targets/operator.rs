//! The operator's calls and their answers, and the backups that are made of such answers.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{bail, ensure};
use seamline_core::Format;
use seamline_core::codec::{decode, encode};
use seamline_core::protocol::Read;
use seamline_core::{Position, Scope, ServerId, ServerInfo, Topology};
use seamline_server::{
    Backup, Course, DeviceCall, DiskReport, Inquiry, Label, OperatorAnswer, OperatorCall, Order, Piece,
    Search, SessionId, Sieve, keep_own_scopes,
};
use seamline_store::Digest;
use seamline_store::disk::Result;

use super::Target;
use crate::cluster::{Cluster, after_visit, home, root, topology};
use crate::input::{decode_all, join, split, tagged};
use crate::memory::{Memory, Rows, Volumes};

pub const OPERATOR: Target = Target { name: "operator", seeds: operator_seeds, run: operator };
pub const BACKUP: Target = Target { name: "backup", seeds: backup_seeds, run: |input| _ = restore(input) };
pub const BACKUP_FILE: Target = Target { name: "backup_file", seeds: file_seeds, run: backup_file };

/// A file's input is a tag, and then either the whole file or what is compressed and given a right checksum here.
const WHOLE_FILE: u8 = 0;
const FILE_CONTENTS: u8 = 1;

fn answer(cluster: &mut Cluster, call: OperatorCall) -> Result<OperatorAnswer> {
    let (server, now) = (&mut cluster.servers[0], cluster.now);
    Ok(match call {
        OperatorCall::Order(order) => {
            server.order(&order, now).map(|(verdict, all)| OperatorAnswer::Order(verdict, all))?
        }
        OperatorCall::Backup(request) => {
            OperatorAnswer::Backup(server.back_up(SessionId(2), request, now)?)
        }
        OperatorCall::Devices(home, call) => OperatorAnswer::Devices(server.devices(home, call, now)?),
        OperatorCall::Inquiry(inquiry) => OperatorAnswer::Inquiry(server.inquire(&inquiry, now)?),
        OperatorCall::Health => OperatorAnswer::Health(server.status(now).into(), DiskReport::default()),
        OperatorCall::Upgrade(_) | OperatorCall::PreferJson | OperatorCall::Provenance => {
            OperatorAnswer::Upgrade
        }
    })
}

fn operator_seeds() -> Vec<Vec<u8>> {
    let info = ServerInfo { address: "127.0.0.1:2".into(), region: "east".into() };
    let (prefix, sieve) = (String::new(), Sieve::UsedTwice);
    let read = Read { scope: root(), keys: vec!["key".into()], prefixes: vec!["$".into()], after: None };
    let calls = [
        OperatorCall::Health,
        OperatorCall::Order(Order::AddServer(ServerId(2), info)),
        OperatorCall::Order(Order::AddScope("annex".parse().expect("it is a name"), vec![ServerId(1)])),
        OperatorCall::Devices(home(), DeviceCall::Roster),
        OperatorCall::Inquiry(Inquiry::Contacts),
        OperatorCall::Inquiry(Inquiry::Read(read)),
        OperatorCall::Inquiry(Inquiry::Search(Search {
            scope: home(),
            prefix,
            after: None,
            sieve,
            rows_max: 9,
        })),
    ];
    let mut cluster = after_visit().0;
    let with_answer = |call| [encode(&call), encode(&answer(&mut cluster, call).expect("the disk is sound"))];
    calls.into_iter().flat_map(with_answer).chain([take_backup().conversation]).collect()
}

fn operator(input: &[u8]) {
    decode_all::<OperatorAnswer>(input);
    let calls: Vec<OperatorCall> = decode_all(input);
    if calls.is_empty() {
        return;
    }
    let mut cluster = Cluster::found(&[Volumes::default()]);
    for call in calls {
        answer(&mut cluster, call).and_then(|_| cluster.run(3)).expect("no call can stop a server");
    }
}

/// A backup, with the scope that each page came from, and the conversation that took it.
struct Taken {
    label: Label,
    pages: Vec<(Scope, Piece)>,
    ending: Vec<Piece>,
    conversation: Vec<u8>,
}

fn take_backup() -> Taken {
    let (mut cluster, mut course) = (after_visit().0, Course::new(topology(1)));
    let (mut pages, mut conversation) = (Vec::new(), Vec::new());
    while let Some((line, request)) = course.requests().pop() {
        conversation
            .push(encode(&OperatorCall::Backup(decode(&encode(&request)).expect("it was just encoded"))));
        let session = SessionId(2 + u64::from(line == root()));
        let answer = cluster.servers[0].back_up(session, request, cluster.now).expect("the disk is sound");
        conversation
            .push(encode(&OperatorAnswer::Backup(decode(&encode(&answer)).expect("it was just encoded"))));
        let pieces = course.on_answer(line, answer).expect("nothing interrupts it");
        pages.extend(pieces.into_iter().map(|piece| (line, piece)));
    }
    let label = course.label().expect("the root has answered");
    Taken { label, pages, ending: course.finish().collect(), conversation: join(conversation) }
}

impl Taken {
    /// The label, the extent and the pieces, as a file has them.
    fn whole(&self) -> Vec<Vec<u8>> {
        let pieces = self.pages.iter().map(|(_, piece)| piece).chain(&self.ending);
        [encode(&self.label), encode(&self.label.extent)].into_iter().chain(pieces.map(encode)).collect()
    }

    /// A partial backup with only one scope's rows, whose cut is some batches later. Tuples stand in for the private fields.
    fn side(&self, scope: Scope, batches_ahead: u64) -> Vec<Vec<u8>> {
        let (mut cut, topology, cluster, mut digests): (Position, Topology, String, BTreeMap<Scope, Digest>) =
            decode(&encode(&self.label)).expect("those are a label's fields");
        let logged = Vec::from_iter(digests.keys().copied());
        digests.retain(|&other, _| other == scope);
        cut.number += batches_ahead;
        let frontier = &self.label.extent.frontier;
        let extent = (frontier, false, Some((vec![ServerId(2)], logged, frontier)));
        let pages = self.pages.iter().filter(|(line, _)| *line == scope).map(|(_, piece)| piece);
        let head = [encode(&(cut, topology, cluster, digests)), encode(&extent)];
        // All but the last piece of the ending are the site's groups.
        let ending = if scope == home() { &self.ending[..] } else { &self.ending[self.ending.len() - 1..] };
        head.into_iter().chain(pages.chain(ending).map(encode)).collect()
    }
}

fn backup_seeds() -> Vec<Vec<u8>> {
    let taken = take_backup();
    let sets = [
        vec![taken.whole()],
        vec![taken.whole(), taken.side(root(), 1)],
        vec![taken.side(home(), 0), taken.side(root(), 1)],
    ];
    let seeds = Vec::from_iter(sets.map(|backups| join(backups.join(&Vec::new()))));
    seeds.iter().for_each(|seed| restore(seed).expect("each seed is restored to the end"));
    seeds
}

/// An empty part stands between two backups.
fn restore(input: &[u8]) -> anyhow::Result<()> {
    let parts = Vec::from_iter(split(input));
    let mut labels = Vec::new();
    let mut contents = Vec::new();
    for backup in parts.split(|part| part.is_empty()) {
        let [label, extent, pieces @ ..] = backup else { bail!("a backup has no label") };
        let mut label: Label = decode(label)?;
        label.extent = decode(extent)?;
        labels.push(label);
        contents.push(pieces);
    }
    let pieces = |place: usize| Ok(contents[place].iter().filter_map(|part| decode(part).ok()).map(Ok));
    let scratch = Memory::<Rows>::default();
    let backup = Backup::assemble(&labels, pieces, Default::default(), Box::new(scratch.clone()))?;
    let mut restored = topology(2);
    restored.scopes.insert(home(), vec![ServerId(1)]);
    restored.incarnation = backup.label().topology.incarnation.next(Default::default());
    ensure!(restored.incarnation > backup.label().topology.incarnation);
    backup.refound(&restored, &|_, _, _| {})?;
    let copy = || Box::new(Memory::new(scratch.contents()));
    Ok(restored.servers.keys().try_for_each(|&server| keep_own_scopes(server, &restored, copy()))?)
}

fn file_of(contents: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut stream =
        zstd::Encoder::new(format!("seamline backup, format {}\n", Format::LATEST).into_bytes(), 1)?;
    stream.include_checksum(true)?;
    stream.write_all(contents)?;
    stream.finish()
}

fn file_seeds() -> Vec<Vec<u8>> {
    let framed = |part: &[u8]| [&(part.len() as u64).to_le_bytes(), part].concat();
    let contents: Vec<u8> = take_backup().whole().iter().flat_map(|part| framed(part)).collect();
    let file = file_of(&contents).expect("it is written to memory");
    assert!(
        Backup::read(|| Ok(&file[..]), Default::default(), Box::new(Memory::<Rows>::default())).is_ok(),
        "that is the format"
    );
    vec![tagged(WHOLE_FILE, file), tagged(FILE_CONTENTS, contents)]
}

fn backup_file(input: &[u8]) {
    let file = match input {
        [WHOLE_FILE, file @ ..] => file.to_vec(),
        [FILE_CONTENTS, contents @ ..] => file_of(contents).expect("it is written to memory"),
        _ => return,
    };
    Backup::read(|| Ok(&file[..]), Default::default(), Box::new(Memory::<Rows>::default())).ok();
}
