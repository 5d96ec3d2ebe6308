//! The key of a server that is shut out, and the honest devices that it enrolled. Here that is always server 3.

mod newcomers;
mod renewed_keys;

use std::fs;
use std::time::{Duration, SystemTime};

use data_encoding::BASE32_NOPAD;
use seamline_core::protocol::{Bar, Cut, Goodbye, Read, RequestId, ToDevice, ToServer};
use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Dot, Role, ServerId, Topology, WriterId, codec};
use seamline_device::Device;
use seamline_link::{
    Acceptor, Application, Caller, Credentials, DeviceCertificate, DeviceKey, Dialer, EnrolRefusal, Enrolled,
    Link, Notary, Receiver, Sender, ServerIdentity, Standing, Token, unix_seconds,
};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::delivery::set_clerk;
use crate::harness::*;
use crate::lost_editions::can_write;
use crate::removed_servers::identity_of;
use crate::restoring::{back_up, found, restore};

const AGE: Duration = Duration::from_secs(100 * 24 * 60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

async fn shut_out(cluster: &mut Cluster) -> ServerIdentity {
    cluster.kill(3).await;
    cluster.order("replace 3").await;
    cluster.order("shut-out 3").await;
    until_known(cluster, &[1, 2, 4]).await;
    identity_of(cluster, 3)
}

/// A command does not wait for a server that seems silent.
pub async fn until_known(cluster: &Cluster, servers: &[u16]) {
    let config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    let version = config["version"].as_integer().unwrap() as u64;
    for &server in servers {
        let knows = async || cluster.report(server).await.is_some_and(|it| it.status.placement >= version);
        eventually("a server to know", knows).await;
    }
}

/// Has a token enrolled by a member, and returns what the device gets.
async fn enrol(token: &Token) -> Enrolled {
    RawDevice::enrol(token, &DeviceKey::generate()).await.unwrap()
}

/// Certifies a new key for the device of a token that the server has seen, without asking any seam. The
/// certificate is old enough to be renewed.
async fn impersonate(stolen: &ServerIdentity, token: &Token, topology: &Topology) -> Credentials {
    certify(stolen, token, &DeviceKey::generate(), topology).await
}

/// The same for any key.
async fn certify(
    stolen: &ServerIdentity,
    token: &Token,
    key: &DeviceKey,
    topology: &Topology,
) -> Credentials {
    let date = SystemTime::now() - AGE;
    let credentials = certify_as_of(date, stolen, (token, key), topology).await;
    // A first certificate is never much older than its token, so it is signed again.
    let mut certificate = certificate_of(stolen, &credentials).await;
    certificate.issuance.issued_unix_s = unix_seconds(date);
    credentials.renewed(&stolen.renew(&certificate, date).unwrap()).unwrap()
}

/// A handshake is the way to have a certificate parsed.
async fn certificate_of(server: &ServerIdentity, credentials: &Credentials) -> DeviceCertificate {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dialer, address) =
        (Dialer::new(credentials, None).unwrap(), listener.local_addr().unwrap().to_string());
    let accept = async { Acceptor::new(server).unwrap().accept(listener.accept().await.unwrap().0).await };
    let (accepted, _) = tokio::join!(accept, dialer.connect::<(), ()>(server.id(), &address));
    let Caller::Device(certificate) = accepted.unwrap().0 else { panic!("it is no device") };
    *certificate
}

/// The first certificate that a server gives whose clock says a date at which the token is good.
async fn certify_as_of(
    date: SystemTime,
    stolen: &ServerIdentity,
    (token, key): (&Token, &DeviceKey),
    topology: &Topology,
) -> Credentials {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (private, public): (Vec<u8>, Vec<u8>) = codec::decode(&codec::encode(key)).unwrap();
    let serve = async {
        let (_, link) =
            Acceptor::new(stolen).unwrap().accept(listener.accept().await.unwrap().0).await.unwrap();
        let application = Application::receive(link, stolen, date).await.unwrap();
        application.answer(Ok(topology.clone())).await.ok();
    };
    let ask = async {
        let (dialer, address) = (Dialer::for_enrolment(token, None).unwrap(), listener.local_addr().unwrap());
        let (mut sender, mut receiver) = dialer.connect(stolen.id(), &address.to_string()).await.unwrap();
        sender.send(&(token.shown(), public)).await.unwrap();
        let answer: Result<(Vec<Vec<u8>>, Topology), EnrolRefusal> = receiver.receive().await.unwrap();
        answer.unwrap().0
    };
    let (root, ..) = parts(stolen.credentials());
    assemble((root, tokio::join!(serve, ask).1, private))
}

/// Signs another's code afresh.
fn forge(code: &str, forger: &Enrolled, reader: &Enrolled) -> String {
    let signed = BASE32_NOPAD.decode(&code.as_bytes()["SL1:".len()..]).unwrap();
    let (_, pass) = Notary::new(reader).unwrap().verify("ticket", &signed).unwrap();
    format!("SL1:{}", BASE32_NOPAD.encode(&Notary::new(forger).unwrap().sign("ticket", pass)))
}

/// What a thief can sign with who has found all of a token as well, which no server is shown.
async fn impersonate_with_secret(stolen: &ServerIdentity, token: &Token, topology: &Topology) -> Enrolled {
    Enrolled::new(token, impersonate(stolen, token, topology).await, topology.clone()).unwrap()
}

/// The root, the chain and the key.
type Parts = (Vec<u8>, Vec<Vec<u8>>, Vec<u8>);

fn parts(credentials: &Credentials) -> Parts {
    codec::decode(&codec::encode(credentials)).unwrap()
}

fn assemble(parts: Parts) -> Credentials {
    codec::decode(&codec::encode(&parts)).unwrap()
}

/// Whether server 1 lets these credentials read north's orders.
async fn can_read(cluster: &Cluster, credentials: &Credentials) -> bool {
    let read = Read { scope: north(), keys: Vec::new(), prefixes: vec!["order/".into()], after: None };
    let dialer = Dialer::new(credentials, None).unwrap();
    let mut hello = hello(vec![RUN]);
    in_time("a verdict", async {
        loop {
            let (mut sender, mut receiver) =
                dialer.connect(ServerId(1), &cluster.address(1).to_string()).await.unwrap();
            sender.queue(&ToServer::Insist);
            sender.send(&ToServer::Hello(hello.clone())).await.ok();
            loop {
                match receiver.receive().await {
                    Ok(ToDevice::Welcome) => {
                        drop(sender.send(&ToServer::Read(RequestId(1), read.clone())).await)
                    }
                    Ok(ToDevice::Topology(topology)) => hello.incarnation = topology.incarnation,
                    Ok(ToDevice::Read(_, Ok(_))) => return true,
                    Ok(ToDevice::Barred(_) | ToDevice::Goodbye(Goodbye::Rejected(_))) | Err(_) => {
                        return false;
                    }
                    Ok(ToDevice::Goodbye(_) | ToDevice::Read(..)) => break,
                    Ok(_) => {}
                }
            }
        }
    })
    .await
}

/// Waits until server 1 has a member's enrolment.
async fn until_listed(cluster: &Cluster, credentials: &Credentials) {
    let raw = RawDevice::with(credentials);
    let read = Read { scope: north(), keys: vec![Enrolment::key(raw.id)], prefixes: Vec::new(), after: None };
    eventually("its enrolment", async || {
        let (mut session, _) = raw.greeted(cluster, 1).await;
        session.sender.send(&ToServer::Read(RequestId(1), read.clone())).await.ok();
        let answer = session.answer(|it| matches!(it, ToDevice::Read(..))).await;
        matches!(answer, Ok(ToDevice::Read(_, Ok(page))) if !page.rows.is_empty())
    })
    .await;
}

async fn opens_a_console(cluster: &Cluster, identity: &ServerIdentity) -> bool {
    let dialer = Dialer::new(&identity.observer_credentials(), None).unwrap();
    let (mut calls, mut answers) =
        dialer.connect(ServerId(1), &cluster.address(1).to_string()).await.unwrap();
    calls.send(&OperatorCall::Health).await.ok();
    matches!(in_time("an answer, or the end", answers.receive()).await, Ok(OperatorAnswer::Health(..)))
}

async fn enrol_at_3(cluster: &Cluster, token: &Token) -> Enrolled {
    enrol_key_at_3(cluster, token, &DeviceKey::generate()).await
}

async fn enrol_key_at_3(cluster: &Cluster, token: &Token, key: &DeviceKey) -> Enrolled {
    let name = &token.identity().name;
    cluster.let_name_reach(name, &[3]);
    let proxy = cluster.proxy_for(name).parse().unwrap();
    let mut enrolled = None;
    eventually("an enrolment", async || {
        enrolled = seamline_link::enrol(token, key, Some(&proxy)).await.ok();
        enrolled.is_some()
    })
    .await;
    enrolled.unwrap()
}

/// Enrols a till at server 3.
async fn till_of_3(cluster: &Cluster) -> Staff {
    cluster.let_name_reach("till", &[3]);
    Staff::join_as(cluster, "till", north(), "till").await
}

async fn sell_with_code(till: &mut Staff, id: &str, seat: &str) -> String {
    let request = json!({ "op": "sell", "sale": sale(id), "lines": [line(seat, 1)], "codes": true });
    let answer = till.until(request, json!({ "outcome": "confirmed" })).await;
    answer["codes"][0]["code"].as_str().unwrap().to_owned()
}

async fn open_gate(cluster: &Cluster) -> Staff {
    let mut gate = Staff::join_as(cluster, "gate", north(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    gate.sync().await;
    gate
}

async fn scan(gate: &mut Staff, code: &str) -> Value {
    gate.ask(json!({ "op": "scan", "code": code, "day": "fri" })).await
}

/// A renewal that is due comes before the second heartbeat.
async fn renewal(cluster: &Cluster, credentials: &Credentials) -> Option<Credentials> {
    let (mut session, _) = RawDevice::with(credentials).greeted(cluster, 1).await;
    for _ in 0..2 {
        session.sender.send(&ToServer::Heartbeat).await.ok()?;
        let answer = session.answer(|it| matches!(it, ToDevice::Certificate(_) | ToDevice::Heartbeat));
        if let ToDevice::Certificate(certificate) = answer.await.ok()? {
            return credentials.renewed(&certificate);
        }
    }
    None
}

#[tokio::test]
async fn the_key_of_a_server_that_is_shut_out_mints_no_device() {
    let mut cluster = Cluster::start(4).await;
    let stolen = shut_out(&mut cluster).await;

    // Any certificate will do as a pattern.
    let token = cluster.token("pattern", north()).await;
    let Enrolled { credentials: pattern, topology, .. } = enrol(&token).await;
    let certificate = certificate_of(&stolen, &pattern).await;
    let (root, real_chain, key) = parts(&pattern);
    let mint = |device, role| {
        let mut certificate = certificate.clone();
        (certificate.identity.device, certificate.identity.role) = (device, role);
        let chain = codec::decode(&stolen.renew(&certificate, SystemTime::now()).unwrap()).unwrap();
        assemble((root.clone(), chain, key.clone()))
    };
    let own = token.identity().device;
    eventually("a true certificate to work", async || can_read(&cluster, &mint(own, Role::Member)).await)
        .await;
    for device in [DeviceId(1), own] {
        let can_read = can_read(&cluster, &mint(device, Role::Operator)).await;
        assert!(!can_read, "a removed server's key has minted an operator");
    }

    let impostor = impersonate(&stolen, &token, &topology).await;
    assert!(!can_read(&cluster, &impostor).await, "a removed server's key has passed as a device");
    let (_, mut chain, key) = parts(&impostor);
    chain.insert(1, real_chain[1].clone());
    assert!(!can_read(&cluster, &assemble((root, chain, key))).await, "it has passed for a member's key");
}

#[tokio::test]
async fn it_opens_no_console_also_after_a_restore_of_an_earlier_backup() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("victim", north()).await;
    let Enrolled { credentials, topology, .. } = enrol(&token).await;
    back_up(&cluster).await;
    assert!(opens_a_console(&cluster, &identity_of(&cluster, 3)).await);
    let stolen = shut_out(&mut cluster).await;
    assert!(!opens_a_console(&cluster, &stolen).await, "a removed server's key has opened a console");
    assert!(opens_a_console(&cluster, &identity_of(&cluster, 2)).await);

    let old = identity_of(&cluster, 2);
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    assert!(cluster.secret("cluster.toml").contains("[[shut_out]]"), "the next restore would lose it");
    assert!(!opens_a_console(&cluster, &stolen).await && !opens_a_console(&cluster, &old).await);
    assert!(can_read(&cluster, &credentials).await);
    let impostor = impersonate(&stolen, &token, &topology).await;
    assert!(!can_read(&cluster, &impostor).await, "a restore has let a removed server's key back in");
}

/// Restores the backup onto the servers that `cluster.toml` now lists, starts them, and waits for no device.
async fn restore_onto(cluster: &mut Cluster, servers: &[u16]) {
    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into restored")).await;
    let mut names = vec!["cluster.toml".to_owned()];
    for &server in servers {
        cluster.kill(server).await;
        fs::remove_dir_all(cluster.path(&format!("data-{server}"))).unwrap();
        names.extend([format!("server-{server}.pem"), format!("data-{server}")]);
    }
    names
        .iter()
        .for_each(|name| fs::rename(cluster.path("restored").join(name), cluster.path(name)).unwrap());
    found(cluster, servers).await;
    cluster.order("recovery --accept-losing-edits").await;
}

#[tokio::test]
async fn a_till_that_it_enrolled_still_delivers_and_its_codes_admit_but_no_forged_ones() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let token = cluster.token_as("victim", north(), "till").await;
    let victim = enrol(&token).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let stolen = shut_out(&mut cluster).await;
    let mut gate = open_gate(&cluster).await;

    let code = sell_with_code(&mut till, "dark", "1A").await;
    let forged = forge(&code, &impersonate_with_secret(&stolen, &token, &victim.topology).await, &victim);
    assert_has(&scan(&mut gate, &forged).await, json!({ "reason": "revoked" }));
    assert_has(&scan(&mut gate, &code).await, json!({ "verdict": "admitted", "on_trust": true }));

    till.go_online(&cluster, &[1, 2, 4]).await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
}

#[tokio::test]
async fn only_a_key_that_has_enrolled_is_renewed_and_then_by_a_member() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("victim", north()).await;
    let Enrolled { credentials, topology, .. } = enrol_at_3(&cluster, &token).await;

    // Or it would outlast the shut-out.
    let impostor = impersonate(&identity_of(&cluster, 3), &token, &topology).await;
    until_listed(&cluster, &credentials).await;
    assert!(renewal(&cluster, &impostor).await.is_none(), "a forged certificate was renewed");

    shut_out(&mut cluster).await;
    let member = parts(&identity_of(&cluster, 1).observer_credentials()).1.pop();
    let is_renewed =
        async || renewal(&cluster, &credentials).await.is_some_and(|it| parts(&it).1.pop() == member);
    eventually("a member's certificate", is_renewed).await;
}

#[tokio::test]
async fn a_till_whose_enrolment_is_lost_and_whose_issuer_is_shut_out_delivers_into_quarantine() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sync().await;
    back_up(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let code = sell_with_code(&mut till, "dark", "1A").await;
    restore(&mut cluster, 4, "old").await;
    shut_out(&mut cluster).await;

    cluster.let_name_reach("till", &[1, 2, 4]);
    till.until(json!({ "op": "status" }), json!({ "barred": Bar::Unproven })).await;
    let mut listed = String::new();
    eventually("its sale in quarantine", async || {
        listed = cluster.order("quarantine").await;
        listed.contains("till")
    })
    .await;
    assert!(listed.contains("unlisted") && !cluster.order("devices").await.contains("till"), "{listed}");
    office.until_stock("north", "arena", json!({ "sold": 0 })).await;

    cluster.order(&format!("reinstate {}", listed.split(' ').next().unwrap())).await;
    till.sync().await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    eventually("it to be listed", async || cluster.order("devices").await.contains("till")).await;
    cluster.order("shut-out 3").await;
    until_known(&cluster, &[1, 2, 4]).await;
    assert_has(&scan(&mut open_gate(&cluster).await, &code).await, json!({ "verdict": "admitted" }));
}

#[tokio::test]
async fn a_till_whose_enrolment_is_lost_after_the_shut_out_needs_no_operator() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sync().await;
    back_up(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    sell_with_code(&mut till, "dark", "1A").await;
    shut_out(&mut cluster).await;
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    till.go_online(&cluster, &[1, 2, 4]).await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    till.sync().await;
    assert_eq!(till.ask(json!({ "op": "status" })).await["barred"], Value::Null);
}

#[tokio::test]
async fn tills_trade_and_the_cluster_changes_with_a_roll_that_is_full() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let code = sell_with_code(&mut till, "dark", "1A").await;
    shut_out(&mut cluster).await;
    office.sync().await;
    back_up(&cluster).await;
    let mut config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    let roll = config["roll"].as_array_mut().unwrap();
    roll.extend((roll.len()..24_000).map(|number| toml::Value::from(format!("{number:020x}/20000"))));
    config
        .insert("bindings".into(), Vec::from_iter((0..24_000).map(|number| format!("{number:024x}"))).into());
    fs::write(cluster.path("cluster.toml"), config.to_string()).unwrap();
    restore_onto(&mut cluster, &[1, 2, 4]).await;

    set_clerk(&cluster, "").await;
    assert_has(&scan(&mut open_gate(&cluster).await, &code).await, json!({ "verdict": "admitted" }));
    till.go_online(&cluster, &[1, 2, 4]).await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    cluster.order("revoke till").await;
    fs::remove_file(cluster.path("backup.bin")).unwrap();
    back_up(&cluster).await;
    let config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    assert_eq!(config["roll"].as_array().unwrap().len(), 24_000);
    assert_eq!(config["bindings"].as_array().unwrap().len(), 24_000);
}

#[tokio::test]
async fn a_server_that_a_restore_has_left_out_can_be_shut_out() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("victim", north()).await;
    let Enrolled { topology, .. } = enrol(&token).await;
    cluster.kill(3).await;
    cluster.order("drain 3").await;
    cluster.order("remove-server 3 --no-wait").await;
    back_up(&cluster).await;
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    let impostor = impersonate(&identity_of(&cluster, 3), &token, &topology).await;
    assert!(can_read(&cluster, &impostor).await);
    cluster.order("shut-out 3").await;
    until_known(&cluster, &[1]).await;
    assert!(!can_read(&cluster, &impostor).await);
}

/// An honest device can be in that place, if its token was used again after a restore.
#[tokio::test]
async fn a_key_that_is_refused_can_deliver_into_quarantine_once_its_device_is_revoked() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("twice", north()).await;
    let Enrolled { credentials, topology, .. } = enrol(&token).await;
    until_listed(&cluster, &credentials).await;
    let other = impersonate(&shut_out(&mut cluster).await, &token, &topology).await;
    assert!(!can_read(&cluster, &other).await);

    cluster.order("revoke twice").await;
    until_known(&cluster, &[1]).await;
    RawDevice::with(&other).upload(&cluster, 1, vec![add(north(), "sold")]).await.unwrap();
    eventually("its group", async || cluster.order("quarantine").await.contains("twice")).await;
    assert!(!can_read(&cluster, &other).await);
}

#[tokio::test]
async fn it_gives_a_stolen_device_no_edition_from_before_its_enrolment() {
    let mut cluster =
        Cluster::start_with(4, "[role.clerk]\nread = [\"@home:\"]\nwrite = [\"@home:\"]\n").await;
    let founding = enrol(&cluster.token("first", north()).await).await.topology;
    set_clerk(&cluster, "read = [\"@home:\"]").await;
    until_known(&cluster, &[3]).await;
    let token = cluster.token_as("clerk", north(), "clerk").await;
    let Enrolled { credentials, .. } = enrol_at_3(&cluster, &token).await;
    let stolen = shut_out(&mut cluster).await;
    let backdated = certify(&stolen, &token, &credentials.key().unwrap(), &founding).await;
    assert!(can_read(&cluster, &credentials).await);
    assert!(!can_read(&cluster, &backdated).await, "a certificate with an earlier edition is served");

    let gate = enrol(&cluster.token("gate", north()).await).await;
    let is_believed = |credentials| {
        let enrolled = Enrolled::new(&token, credentials, founding.clone()).unwrap();
        let signed = Notary::new(&enrolled).unwrap().sign("ticket", b"");
        let (signer, _) = Notary::new(&gate).unwrap().verify("ticket", &signed).unwrap();
        signer.is_believed(&gate.topology.distrust)
    };
    assert!(is_believed(credentials) && !is_believed(backdated));
}

/// Makes every device that has not been renewed from now on expire.
async fn let_all_expire(cluster: &Cluster) {
    cluster.order("certificate-life 1").await;
    until_known(cluster, &[1]).await;
    sleep(Duration::from_secs(2)).await;
}

/// A certificate for a device's own key, which is dated tomorrow.
async fn redate(stolen: &ServerIdentity, token: &Token, enrolled: &Enrolled) -> Credentials {
    let key = enrolled.credentials.key().unwrap();
    certify_as_of(SystemTime::now() + DAY, stolen, (token, &key), &enrolled.topology).await
}

async fn bar_of(cluster: &Cluster, credentials: &Credentials) -> Option<Bar> {
    RawDevice::with(credentials).greeted(cluster, 1).await.1
}

/// Stays connected until it is renewed.
async fn renewed(cluster: &Cluster, server: u16, credentials: &Credentials) -> Credentials {
    in_time("a renewal", async {
        loop {
            let (mut session, _) = RawDevice::with(credentials).greeted(cluster, server).await;
            if let Ok(ToDevice::Certificate(it)) =
                session.until(|it| matches!(it, ToDevice::Certificate(_))).await
            {
                return credentials.renewed(&it).unwrap();
            }
        }
    })
    .await
}

#[tokio::test]
async fn it_makes_no_expired_device_good_again() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("forgotten", north()).await;
    let enrolled = enrol(&token).await;
    until_listed(&cluster, &enrolled.credentials).await;
    let redated = redate(&shut_out(&mut cluster).await, &token, &enrolled).await;
    let_all_expire(&cluster).await;
    assert_eq!(bar_of(&cluster, &redated).await, Some(Bar::Expired));
}

#[tokio::test]
async fn a_renewal_does_not_keep_a_date_that_it_has_made_up() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("stolen", north()).await;
    let enrolled = enrol(&token).await;
    let redated = redate(&shut_out(&mut cluster).await, &token, &enrolled).await;
    until_listed(&cluster, &enrolled.credentials).await;
    let renewed = renewal(&cluster, &redated).await.unwrap_or(redated);
    let_all_expire(&cluster).await;
    assert_eq!(bar_of(&cluster, &renewed).await, Some(Bar::Expired));
}

#[tokio::test]
async fn a_device_that_it_has_renewed_counts_from_that_renewal() {
    let mut cluster = Cluster::start(4).await;
    let (token, reader) = (cluster.token("old", north()).await, cluster.device("reader", north()).await);
    let old = impersonate(&identity_of(&cluster, 3), &token, &reader.topology().unwrap()).await;
    let fresh = renewed(&cluster, 3, &old).await;
    let (key, yesterday) = (Enrolment::key(token.identity().device), unix_seconds(SystemTime::now() - DAY));
    eventually("the renewal to be recorded", async || {
        let entries = reader.fetch(north(), &[&key], &[]).await.map(|it| it.entries).unwrap_or_default();
        let enrolment = entries.first().and_then(|it| codec::decode::<Enrolment>(it.value()?).ok());
        enrolment.is_some_and(|it| it.certified_unix_s > yesterday)
    })
    .await;
    shut_out(&mut cluster).await;
    cluster.order(&format!("certificate-life {}", AGE.as_secs() / 2)).await;
    until_known(&cluster, &[1]).await;
    assert_eq!(bar_of(&cluster, &old).await, Some(Bar::Expired));
    assert_eq!(bar_of(&cluster, &fresh).await, None);
}

#[tokio::test]
async fn it_makes_no_expired_device_good_again_whose_enrolment_is_lost() {
    let mut cluster = Cluster::start(4).await;
    back_up(&cluster).await;
    let token = cluster.token("forgotten", north()).await;
    let enrolled = enrol_at_3(&cluster, &token).await;
    until_listed(&cluster, &enrolled.credentials).await;
    let redated = redate(&shut_out(&mut cluster).await, &token, &enrolled).await;
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    let_all_expire(&cluster).await;
    assert_eq!(bar_of(&cluster, &redated).await, Some(Bar::Expired));
}

/// Its answer was lost, and it asked again after the backup and a change to the cluster.
#[tokio::test]
async fn a_device_whose_second_enrolment_is_lost_is_served() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("twice", north()).await;
    let first = enrol_at_3(&cluster, &token).await.credentials;
    until_listed(&cluster, &first).await;
    back_up(&cluster).await;
    set_clerk(&cluster, "").await;
    until_known(&cluster, &[3]).await;
    let second = enrol_key_at_3(&cluster, &token, &first.key().unwrap()).await.credentials;
    shut_out(&mut cluster).await;
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    assert!(can_read(&cluster, &second).await, "an honest device is refused");
    renewed(&cluster, 1, &second).await;
}

#[tokio::test]
async fn it_lends_no_lost_edition_to_a_device_whose_enrolment_is_lost_too() {
    let mut cluster = Cluster::start_with(4, "[role.clerk]\nwrite = [\"@home:a\"]\n").await;
    back_up(&cluster).await;
    let config = |cluster: &Cluster| toml::from_str::<toml::Table>(&cluster.secret("cluster.toml")).unwrap();
    let founding = config(&cluster);
    set_clerk(&cluster, "write = [\"@home:b\"]").await;
    set_clerk(&cluster, "write = [\"@home:c\"]").await;
    until_known(&cluster, &[3]).await;
    let token = cluster.token_as("clerk", north(), "clerk").await;
    let Enrolled { credentials, topology, .. } = enrol_at_3(&cluster, &token).await;
    let editions = Vec::from_iter(topology.roles.sealed(token.identity().role));
    let stolen = shut_out(&mut cluster).await;
    let mut forgetful = config(&cluster);
    forgetful.remove("edition");
    forgetful["role"] = founding["role"].clone();
    fs::write(cluster.path("cluster.toml"), forgetful.to_string()).unwrap();
    restore_onto(&mut cluster, &[1, 2, 4]).await;

    let earlier = Topology { version: 1, ..topology };
    let backdated = RawDevice::with(&certify(&stolen, &token, &credentials.key().unwrap(), &earlier).await);
    assert!(!can_write(&cluster, &backdated, &editions, "b").await, "it has borrowed an edition");
    assert!(can_write(&cluster, &RawDevice::with(&credentials), &editions, "c").await);
}

/// Only its token's endorsement tells this till's badge from one that the key has forged.
#[tokio::test]
async fn the_codes_of_a_till_whose_enrolment_is_lost_admit_although_its_issuer_is_shut_out() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await.sync().await;
    back_up(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let code = sell_with_code(&mut till, "dark", "1A").await;
    restore(&mut cluster, 4, "old").await;
    shut_out(&mut cluster).await;
    let scan = scan(&mut open_gate(&cluster).await, &code).await;
    assert!(scan["verdict"] == "admitted", "an honest ticket is refused: {scan}");
}

/// After the next restore, the cluster has no room for another device's binding.
fn fill_bindings(cluster: &Cluster) {
    let mut config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    let bindings = Vec::from_iter((0..24_000).map(|number| format!("{number:024x}")));
    config.insert("bindings".into(), bindings.into());
    fs::write(cluster.path("cluster.toml"), config.to_string()).unwrap();
}

#[tokio::test]
async fn a_shut_out_that_would_refuse_true_codes_needs_a_flag() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await.sync().await;
    back_up(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let code = sell_with_code(&mut till, "dark", "1A").await;
    fill_bindings(&cluster);
    restore(&mut cluster, 4, "old").await;
    cluster.kill(3).await;
    assert!(cluster.order("replace 3").await.contains("STILL TAKEN FOR A PEER"));
    assert_fails(&mut cluster.command("cluster", "shut-out 3 --cluster ."), "--accept-refusing-tickets")
        .await;
    let scan = scan(&mut open_gate(&cluster).await, &code).await;
    assert!(scan["verdict"] == "admitted", "an honest ticket is refused: {scan}");
    assert!(cluster.order("shut-out 3 --accept-refusing-tickets").await.contains("is shut out"));
}

/// No server can tell it from a thief who has the shut-out key and the till's used token, so a person must say.
#[tokio::test]
async fn a_till_whose_enrolment_is_lost_before_the_shut_out_is_named_and_delivers_once_reinstated() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await.sync().await;
    back_up(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.sell("dark", &[line("1A", 10)]).await;
    restore(&mut cluster, 4, "old").await;
    shut_out(&mut cluster).await;
    cluster.let_name_reach("till", &[1, 2, 4]);
    till.until(json!({ "op": "status" }), json!({ "barred": "unproven" })).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Unproven Device")).await;
    let list = cluster.order("devices").await;
    let line = list.lines().find(|line| line.ends_with("unproven")).unwrap();
    cluster.order(&format!("reinstate {}", line.split(' ').next().unwrap())).await;
    till.until(json!({ "op": "status" }), json!({ "barred": null, "synced": true })).await;
    let mut office = Staff::join(&cluster, "later", north()).await;
    office.until(json!({ "op": "order", "sale": sale("dark") }), json!({})).await;
}

/// For all that this gate has heard, server 3 is a member and has enrolled a new till.
#[tokio::test]
async fn a_gate_that_has_not_heard_admits_no_forged_code() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let token = cluster.token_as("victim", north(), "till").await;
    let victim = enrol(&token).await;
    let mut gate = open_gate(&cluster).await;
    gate.go_offline(&cluster).await;
    let mut till = till_of_3(&cluster).await;
    till.hold("1A").await;
    let code = sell_with_code(&mut till, "real", "1A").await;
    let stolen = shut_out(&mut cluster).await;

    // The thief lacks the secret of the victim's token, and may have another's.
    let credentials = impersonate(&stolen, &token, &victim.topology).await;
    let other = cluster.token_as("other", north(), "gate").await;
    let forgers = [
        Enrolled::new(&other, credentials.clone(), victim.topology.clone()).unwrap(),
        Enrolled { credentials, ..victim.clone() },
    ];
    let forged = forgers.map(|forger| forge(&code, &forger, &victim));
    for forged in &forged {
        assert_has(&scan(&mut gate, forged).await, json!({ "reason": "foreign" }));
    }
    assert_has(&scan(&mut gate, &code).await, json!({ "verdict": "admitted" }));
    gate.go_online(&cluster, &[1, 2, 4]).await;
    gate.sync().await;
    for forged in &forged {
        assert_has(&scan(&mut gate, forged).await, json!({ "reason": "foreign" }));
    }
}

/// The till's answer was lost, and it asked again at server 3 after the backup. A second restore must change nothing.
#[tokio::test]
async fn after_a_restore_a_used_token_vouches_only_for_the_key_that_used_it() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let code = sell_with_code(&mut office, "real", "1A").await;
    let (token, key) = (cluster.token_as("twice", north(), "till").await, DeviceKey::generate());
    let first = enrol_key_at_3(&cluster, &token, &key).await;
    let keys = [Enrolment::key(token.identity().device)];
    office.until(json!({ "op": "fetch", "keys": keys }), json!({ "rows": [{}] })).await;
    back_up(&cluster).await;
    set_clerk(&cluster, "").await;
    until_known(&cluster, &[3]).await;
    let honest = enrol_key_at_3(&cluster, &token, &key).await;
    let stolen = identity_of(&cluster, 3);
    restore(&mut cluster, 4, "old").await;
    shut_out(&mut cluster).await;
    let later = cluster.token_as("later", north(), "till").await;

    for is_restored_again in [false, true] {
        if is_restored_again {
            fs::remove_dir_all(cluster.path("restored")).ok();
            restore_onto(&mut cluster, &[1, 2, 4]).await;
        }
        let mut gate = Staff::join_as(&cluster, &format!("gate-{is_restored_again}"), north(), "gate").await;
        gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
        gate.sync().await;
        for token in [&token, &later] {
            let forged =
                forge(&code, &impersonate_with_secret(&stolen, token, &first.topology).await, &first);
            assert_has(&scan(&mut gate, &forged).await, json!({ "reason": "revoked" }));
        }
        assert_has(&scan(&mut gate, &forge(&code, &honest, &first)).await, json!({ "verdict": "admitted" }));
    }
}

/// The first shut-out came before the restore, so its roll lacks nobody. The victim's enrolment is lost with the restore.
#[tokio::test]
async fn a_second_shut_out_after_a_restore_gives_the_key_no_credit_back() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let code = sell_with_code(&mut office, "real", "1A").await;
    let stolen = shut_out(&mut cluster).await;
    back_up(&cluster).await;
    let token = cluster.token_as("victim", north(), "till").await;
    let victim = enrol(&token).await;
    restore_onto(&mut cluster, &[1, 2, 4]).await;
    cluster.order("shut-out 3").await;
    until_known(&cluster, &[1, 2, 4]).await;

    let mut gate = open_gate(&cluster).await;
    let forged = forge(&code, &impersonate_with_secret(&stolen, &token, &victim.topology).await, &victim);
    assert_has(&scan(&mut gate, &forged).await, json!({ "reason": "revoked" }));
    assert_has(&scan(&mut gate, &forge(&code, &victim, &victim)).await, json!({ "verdict": "admitted" }));
}

/// Takes a device's call as server 3, with the countersignature of an accomplice.
pub async fn pose(link: Link, accomplice: &ServerIdentity) -> (Sender<ToDevice>, Receiver<ToServer>) {
    let challenge = link.challenge().expect("a device asks for a countersignature");
    let (mut sender, receiver) = link.split(1 << 20);
    sender.queue_encoded(&codec::encode(&Standing::Countersigned(
        accomplice.countersign(ServerId(3), challenge),
    )));
    sender.flush().await.ok();
    (sender, receiver)
}

/// Has a thief answer at the address of server 3, until a till that has not heard has a receipt or has hung up thrice.
/// The thief keeps nothing. It answers each upload with a receipt, or with a cut that is said to have it. Returns whether the
/// till believed that.
async fn sell_to_a_thief(countersigner: u16, sends_cuts: bool) -> (Cluster, Device, bool) {
    let mut cluster = Cluster::start(4).await;
    let till = cluster.device_at("till", north(), 3).await;
    till.sync().await.unwrap();
    till.set_offline(true).unwrap();
    let stolen = shut_out(&mut cluster).await;
    let listener = crate::harness::take_over(cluster.address(3)).await;
    let sale = bump(&till, north(), "sold").await;
    till.set_offline(false).unwrap();

    let accomplice = if countersigner == 3 { &stolen } else { &identity_of(&cluster, countersigner) };
    let serve = async |stream| {
        let Ok((Caller::Device(_), link)) = Acceptor::new(&stolen).unwrap().accept(stream).await else {
            return None;
        };
        let ((mut sender, mut receiver), mut shown) = (pose(link, accomplice).await, None);
        loop {
            let answers = match receiver.receive().await.ok()? {
                ToServer::Hello(hello) => {
                    shown = hello.shown;
                    vec![ToDevice::Welcome, ToDevice::Credit(100)]
                }
                ToServer::Upload(upload) => {
                    let writer = WriterId::of_run(till.identity().device, upload.run);
                    let last = Dot { writer, sequence: upload.first + upload.groups.len() as u64 - 1 };
                    let cut = Cut { bookmark: shown.clone()?, marks: vec![last], shapes: Vec::new() };
                    vec![if sends_cuts { ToDevice::Cut(cut) } else { ToDevice::Receipt(last) }]
                }
                _ => vec![ToDevice::Heartbeat],
            };
            for answer in answers {
                sender.send(&answer).await.ok()?;
            }
        }
    };
    let posing = async {
        for _ in 0..3 {
            let _: Option<()> = serve(listener.accept().await.unwrap().0).await;
        }
    };
    let is_believed = tokio::select! {
        () = posing => false,
        received = in_time("the thief's calls", sale.received()) => received.is_ok(),
    };
    (cluster, till, is_believed)
}

/// keys-3.
#[tokio::test]
async fn the_key_of_one_removed_server_gives_no_receipt_to_a_device_that_has_not_heard() {
    let (_cluster, till, is_believed) = sell_to_a_thief(3, false).await;
    assert!(!is_believed, "one stolen key has given a receipt");
    assert_eq!(till.status().unwrap().outbox_groups, 1);
}

#[tokio::test]
async fn a_member_countersigns_for_a_peer_only_until_that_is_shut_out() {
    let mut cluster = Cluster::start(4).await;
    let dialer = Dialer::new(identity_of(&cluster, 3).credentials(), None).unwrap();
    let is_countersigned = async |cluster: &Cluster| {
        let address = cluster.address(1).to_string();
        let (mut frames, mut pulses) = dialer.connect::<Vec<u8>, ()>(ServerId(1), &address).await.unwrap();
        // A plain peer message of the sixth topic, for session 7.
        frames.send(&[&[0, 5, 7][..], &[9; 16]].concat()).await.unwrap();
        while let Ok(pulse) = pulses.receive_encoded().await {
            if !pulse.is_empty() {
                return true;
            }
        }
        false
    };
    assert!(is_countersigned(&cluster).await);
    shut_out(&mut cluster).await;
    assert!(!is_countersigned(&cluster).await);
}

#[tokio::test]
async fn a_sale_that_a_thief_with_two_keys_has_taken_is_delivered_once_its_till_reaches_a_member() {
    let (cluster, till, is_believed) = sell_to_a_thief(2, true).await;
    assert!(is_believed);
    cluster.let_name_reach("till", &[1, 2, 4]);
    in_time("a member", till.sync_with_every_host()).await.unwrap();
    let reader = cluster.device("reader", north()).await;
    reader.watch(north(), "sold").unwrap();
    reader.sync_with_every_host().await.unwrap();
    assert_eq!(reader.read(|view| view.count(north(), "sold")).unwrap(), 1, "the sale is lost");
    eventually("the alarm", async || cluster.alarms().await.contains("Lost History: till")).await;
}

#[tokio::test]
async fn a_server_that_is_shut_out_still_sends_a_till_on_to_a_member_that_the_till_does_not_know() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device_at("till", north(), 3).await;
    till.sync().await.unwrap();
    till.set_offline(true).unwrap();
    let sale = bump(&till, north(), "sold").await;
    cluster.order(&format!("--no-wait add-server 4 --address {}", cluster.address(4))).await;
    cluster.restart(4);
    cluster.until_all_serve().await;
    cluster.order("replace 3 --with 4").await;
    cluster.order("shut-out 3").await;
    until_known(&cluster, &[1, 2, 4]).await;

    cluster.let_name_reach("till", &[3, 4]);
    till.set_offline(false).unwrap();
    receipt(&sale).await;
}

/// K42. The device cannot tell whether the second server has been shut out too.
#[tokio::test]
#[should_panic(expected = "two stolen keys have given a receipt")]
async fn the_keys_of_two_servers_give_no_receipt_to_a_device_that_has_not_heard() {
    let (_cluster, _till, is_believed) = sell_to_a_thief(2, false).await;
    assert!(!is_believed, "two stolen keys have given a receipt");
}
