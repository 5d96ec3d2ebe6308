//! The operator's calls and their answers, and the backups that are made of such answers.

use std::io::Write;

use seamline_core::Format;
use seamline_core::codec::{decode, encode};
use seamline_core::protocol::Read;
use seamline_core::{ServerId, ServerInfo};
use seamline_server::{
    Backup, Course, DeviceCall, DiskReport, Inquiry, OperatorAnswer, OperatorCall, Order, Search, SessionId,
    Sieve,
};
use seamline_store::disk::Result;

use super::Target;
use crate::cluster::{Cluster, after_visit, home, root, topology};
use crate::input::{decode_all, join, split, tagged};
use crate::memory::{Memory, Rows, Volumes};

pub const OPERATOR: Target = Target { name: "operator", seeds: operator_seeds, run: operator };
pub const BACKUP: Target = Target { name: "backup", seeds: || vec![take_backup().0], run: backup };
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
    calls.into_iter().flat_map(with_answer).chain([take_backup().1]).collect()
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

/// A backup's label and pieces, and the conversation that took it.
fn take_backup() -> (Vec<u8>, Vec<u8>) {
    let (mut cluster, mut course) = (after_visit().0, Course::new(topology(1)));
    let (mut pieces, mut conversation) = (Vec::new(), Vec::new());
    while let Some((line, request)) = course.requests().pop() {
        conversation
            .push(encode(&OperatorCall::Backup(decode(&encode(&request)).expect("it was just encoded"))));
        let session = SessionId(2 + u64::from(line == root()));
        let answer = cluster.servers[0].back_up(session, request, cluster.now).expect("the disk is sound");
        conversation
            .push(encode(&OperatorAnswer::Backup(decode(&encode(&answer)).expect("it was just encoded"))));
        pieces.extend(course.on_answer(line, answer).expect("nothing interrupts it"));
    }
    let label = encode(&course.label().expect("the root has answered"));
    let pieces = pieces.into_iter().chain(course.finish()).map(|piece| encode(&piece));
    (join([label].into_iter().chain(pieces)), join(conversation))
}

fn backup(input: &[u8]) {
    let Some(Ok(label)) = split(input).next().map(decode) else { return };
    let pieces = |_| Ok(split(input).skip(1).filter_map(|part| decode(part).ok()).map(Ok));
    let scratch = Box::new(Memory::<Rows>::default());
    let Ok(backup) = Backup::assemble(&[label], pieces, Default::default(), scratch) else { return };
    let mut restored = topology(1);
    restored.incarnation = backup.label().topology.incarnation.next(Default::default());
    if restored.incarnation > backup.label().topology.incarnation {
        backup.refound(&restored, &|_, _, _| {}).ok();
    }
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
    let (backup, _) = take_backup();
    let mut parts = Vec::from_iter(split(&backup));
    let extent = encode(&decode::<seamline_server::Label>(parts[0]).expect("it was just encoded").extent);
    parts.insert(1, &extent);
    let contents: Vec<u8> = parts.into_iter().flat_map(framed).collect();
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
