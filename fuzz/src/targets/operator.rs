//! The operator's calls and their answers, and the backups that are made of such answers.

use seamline_core::codec::{decode, encode};
use seamline_core::protocol::Read;
use seamline_core::{Scope, ServerId, ServerInfo};
use seamline_server::disk::Result;
use seamline_server::{
    Backup, BackupAnswer, BackupRequest, Course, DeviceAnswer, DeviceCall, Finding, Inquiry, Order, Overview,
    Search, SessionId, Sieve, Status, Verdict,
};
use serde::{Deserialize, Serialize};

use super::Target;
use crate::cluster::{Cluster, after_visit, home, root, topology};
use crate::input::{decode_all, join, split};
use crate::memory::{Memory, Rows, Volumes};
use crate::stop::may_stop;

pub const OPERATOR: Target = Target { name: "operator", seeds: operator_seeds, run: operator };
pub const BACKUP: Target = Target { name: "backup", seeds: || vec![take_backup().0], run: backup };

/// All that the shell's `OperatorCall` and `OperatorAnswer` wrap. They themselves would bring in RocksDB.
#[derive(Serialize, Deserialize)]
enum Message {
    Order(Order),
    Backup(BackupRequest),
    Devices(Scope, DeviceCall),
    Inquiry(Inquiry),
    Ordered(Verdict, Overview),
    BackedUp(BackupAnswer),
    DevicesFound(DeviceAnswer),
    Found(Finding),
    Health(Box<Status>),
}

fn answer(cluster: &mut Cluster, message: Message) -> Result<Message> {
    let (server, now) = (&mut cluster.servers[0], cluster.now);
    Ok(match message {
        Message::Order(order) => {
            server.order(&order, now).map(|(verdict, all)| Message::Ordered(verdict, all))?
        }
        Message::Backup(request) => Message::BackedUp(server.back_up(SessionId(2), request, now)?),
        Message::Devices(home, call) => Message::DevicesFound(server.devices(home, call, now)?),
        Message::Inquiry(inquiry) => Message::Found(server.inquire(&inquiry, now)?),
        _ => Message::Health(server.status(now).into()),
    })
}

fn operator_seeds() -> Vec<Vec<u8>> {
    let info = ServerInfo { address: "127.0.0.1:2".into(), region: "east".into() };
    let (prefix, sieve) = (String::new(), Sieve::UsedTwice);
    let read = Read { scope: root(), keys: vec!["key".into()], prefixes: vec!["$".into()], after: None };
    let calls = [
        Message::Order(Order::AddServer(ServerId(2), info)),
        Message::Order(Order::AddScope("annex".parse().expect("it is a name"), vec![ServerId(1)])),
        Message::Devices(home(), DeviceCall::Roster),
        Message::Inquiry(Inquiry::Contacts),
        Message::Inquiry(Inquiry::Read(read)),
        Message::Inquiry(Inquiry::Search(Search { scope: home(), prefix, after: None, sieve, rows_max: 9 })),
    ];
    let mut cluster = after_visit().0;
    let health = encode(&Message::Health(cluster.servers[0].status(cluster.now).into()));
    let with_answer = |call| [encode(&call), encode(&answer(&mut cluster, call).expect("the disk is sound"))];
    calls.into_iter().flat_map(with_answer).chain([health, take_backup().1]).collect()
}

fn operator(input: &[u8]) {
    let messages: Vec<Message> = decode_all(input);
    if messages.is_empty() {
        return;
    }
    let mut cluster = Cluster::found(&[Volumes::default()]);
    for message in messages {
        answer(&mut cluster, message).and_then(|_| cluster.run(3)).expect("no call can stop a server");
    }
}

/// A backup's label and pieces, and the conversation that took it.
fn take_backup() -> (Vec<u8>, Vec<u8>) {
    let (mut cluster, mut course) = (after_visit().0, Course::new(topology(1)));
    let (mut pieces, mut conversation) = (Vec::new(), Vec::new());
    while let Some((line, request)) = course.requests().pop() {
        conversation.push(encode(&Message::Backup(decode(&encode(&request)).expect("it was just encoded"))));
        let session = SessionId(2 + u64::from(line == root()));
        let answer = cluster.servers[0].back_up(session, request, cluster.now).expect("the disk is sound");
        conversation.push(encode(&Message::BackedUp(decode(&encode(&answer)).expect("it was just encoded"))));
        pieces.extend(course.on_answer(line, answer).expect("nothing interrupts it"));
    }
    let label = encode(&course.label().expect("the root has answered"));
    let pieces = pieces.into_iter().chain(course.finish()).map(|piece| encode(&piece));
    (join([label].into_iter().chain(pieces)), join(conversation))
}

fn backup(input: &[u8]) {
    let mut parts = split(input);
    let Some(Ok(label)) = parts.next().map(decode) else { return };
    let pieces = parts.filter_map(|part| decode(part).ok()).map(Ok);
    let Ok(backup) = Backup::assemble(label, pieces, Box::new(Memory::<Rows>::default())) else { return };
    let mut restored = topology(1);
    restored.incarnation = backup.label().topology.incarnation.next(Default::default());
    if restored.incarnation > backup.label().topology.incarnation {
        let open = |_| Ok((Box::new(Memory::<Rows>::default()) as _, || Ok(())));
        may_stop(|| backup.restore_onto(&restored, open));
    }
}
