//! Only the cluster's own servers and enrolled devices get in, each as what it is.

use std::fs;
use std::time::Duration;

use seamline_core::protocol::ToServer;
use seamline_core::{Bytes, Dot, FingerprintKey, ServerId, Topology, WriterId, codec};
use seamline_link::{Credentials, DeviceKey, Dialer, EnrolError, EnrolRefusal, LinkError, ServerIdentity};
use seamline_server::shell::OperatorCall;
use seamline_server::{AccessOrder, Order};

use crate::harness::*;
use crate::restoring::{back_up, restore_with};

/// The parts of [`Credentials`], as an attacker would take them apart: root, chain and key.
type Parts = (Vec<u8>, Vec<Vec<u8>>, Vec<u8>);

fn credentials_of_server(cluster: &Cluster) -> Credentials {
    let pem = fs::read_to_string(cluster.path("server-2.pem")).unwrap();
    ServerIdentity::from_pem(&pem).unwrap().credentials().clone()
}

#[tokio::test]
async fn a_token_works_for_one_key_only_even_after_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let (token, key) = (cluster.token("till", north()).await, DeviceKey::generate());
    RawDevice::enrol(&token, &key).await.unwrap();
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    for server in 1..=3 {
        cluster.restart(server);
    }
    cluster.until_all_serve().await;

    let thief = RawDevice::enrol(&token, &DeviceKey::generate()).await;
    assert!(matches!(thief, Err(EnrolError::Refused(EnrolRefusal::Used))), "{thief:?}");
    let retry = RawDevice::enrol(&token, &key).await.unwrap();
    assert_eq!(retry.credentials.identity().as_ref(), Some(token.identity()));
}

#[tokio::test]
async fn of_many_that_race_for_one_token_one_wins() {
    let cluster = Cluster::start(3).await;
    let token = cluster.token("till", north()).await;
    let racers = (0..12).map(async |_| RawDevice::enrol(&token, &DeviceKey::generate()).await);
    let verdicts = futures::future::join_all(racers).await;
    assert_eq!(verdicts.iter().filter(|verdict| verdict.is_ok()).count(), 1, "{verdicts:?}");
}

#[tokio::test]
async fn another_clusters_certificate_is_refused_by_both_ends() {
    let (cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let (address, foreign) = (cluster.address(1).to_string(), credentials_of_server(&other));
    let honest = Dialer::new(&foreign, None).unwrap().connect::<(), ()>(ServerId(1), &address).await;
    assert!(matches!(honest, Err(LinkError::Untrusted(_))));

    // An intruder would trust anyone.
    let (root, ..): Parts = codec::decode(&codec::encode(&credentials_of_server(&cluster))).unwrap();
    let (_, chain, key): Parts = codec::decode(&codec::encode(&foreign)).unwrap();
    let intruder = Dialer::new(&codec::decode(&codec::encode(&(root, chain, key))).unwrap(), None).unwrap();
    let (_sender, mut receiver) = intruder.connect::<(), ()>(ServerId(1), &address).await.unwrap();
    assert!(matches!(in_time("a refusal", receiver.receive()).await, Err(LinkError::Refused)));
}

#[tokio::test]
async fn a_caller_without_a_certificate_may_only_ask_to_enrol() {
    let cluster = Cluster::start(3).await;
    let dialer = Dialer::for_enrolment(&cluster.token("till", north()).await, None).unwrap();
    let (mut sender, mut receiver) =
        dialer.connect(ServerId(1), &cluster.address(1).to_string()).await.unwrap();
    sender.send(&ToServer::Heartbeat).await.unwrap();
    let answer: Result<Topology, _> = in_time("a refusal", receiver.receive()).await.unwrap();
    assert_eq!(answer, Err(EnrolRefusal::Malformed));
}

#[tokio::test]
async fn a_device_that_speaks_as_a_server_is_still_a_device() {
    let cluster = Cluster::start(3).await;
    // Gossip from a server that holds nothing, which is a peer's first message.
    let gossip = Bytes::from_static(&[0, 0, 2, 0]);
    RawDevice::join(&cluster, north()).await.rejection_of(&cluster, &gossip).await;
}

#[tokio::test]
async fn a_devices_certificate_cannot_run_a_server() {
    let cluster = Cluster::start(3).await;
    let enrolled =
        RawDevice::enrol(&cluster.token("till", north()).await, &DeviceKey::generate()).await.unwrap();
    let (_, chain, key): Parts = codec::decode(&codec::encode(&enrolled.credentials)).unwrap();
    let mut blocks = pem::parse_many(fs::read(cluster.path("server-2.pem")).unwrap()).unwrap();
    blocks.splice(..2, [pem::Pem::new("CERTIFICATE", chain[0].clone()), pem::Pem::new("PRIVATE KEY", key)]);
    fs::write(cluster.path("posing.pem"), pem::encode_many(&blocks)).unwrap();

    let mut posing = cluster.command("server", "--config cluster.toml --identity posing.pem --data posing");
    assert_fails(&mut posing, "does not name a server").await;
}

#[tokio::test]
async fn an_expired_token_is_refused() {
    let cluster = Cluster::start(3).await;
    let mut command = cluster.command("token", "--cluster . --home north --name till --role member --days 0");
    let verdict =
        RawDevice::enrol(&output_of(&mut command).await.parse().unwrap(), &DeviceKey::generate()).await;
    assert!(matches!(verdict, Err(EnrolError::Refused(EnrolRefusal::Expired))), "{verdict:?}");
    assert_eq!(cluster.order("devices --json").await, "");
}

#[tokio::test]
async fn a_device_cannot_pose_as_another() {
    let cluster = Cluster::start(3).await;
    let mut parts = Vec::new();
    for name in ["thief", "admin"] {
        let enrolled = RawDevice::enrol(&cluster.token(name, north()).await, &DeviceKey::generate()).await;
        parts.push(codec::decode::<Parts>(&codec::encode(&enrolled.unwrap().credentials)).unwrap());
    }
    let [(root, mut chain, key), (_, victims_chain, _)] = parts.try_into().unwrap();
    let dialer = |chain| Dialer::new(&codec::decode(&codec::encode(&(&root, chain, &key))).unwrap(), None);
    // The other's certificate is no use without its key, with which the handshake is signed.
    assert!(dialer(victims_chain.clone()).is_err());

    // So the thief writes the other's identity into its own.
    let place =
        |certificate: &[u8]| certificate.windows(18).position(|it| it == b"seamline:device:1:").unwrap();
    let (from, to) = (place(&victims_chain[0]), place(&chain[0]));
    chain[0][to..to + 36].copy_from_slice(&victims_chain[0][from..from + 36]);
    let address = cluster.address(1).to_string();
    let (_sender, mut receiver) =
        dialer(chain).unwrap().connect::<(), ()>(ServerId(1), &address).await.unwrap();
    assert!(matches!(in_time("a refusal", receiver.receive()).await, Err(LinkError::Refused)));
}

#[tokio::test]
async fn a_device_cannot_give_an_operators_orders() {
    let cluster = Cluster::start(3).await;
    let order = OperatorCall::Order(Order::Access(AccessOrder::CertificateLife(Duration::ZERO)));
    RawDevice::join_as(&cluster, north(), "operator").await.rejection_of(&cluster, &order).await;
    assert!(cluster.order("show").await.starts_with("Placement 1."));
}

#[tokio::test]
async fn fingerprints_are_made_with_a_secret_of_the_clusters_own_which_a_restore_keeps() {
    let (mut cluster, other) = (Cluster::start(3).await, Cluster::configure(3).await);
    let key_of = |cluster: &Cluster, server: u16| {
        ServerIdentity::from_pem(&cluster.secret(&format!("server-{server}.pem"))).unwrap().fingerprint_key()
    };
    let (key, raw) = (key_of(&cluster, 1), RawDevice::join(&cluster, north()).await);
    assert!(key == key_of(&cluster, 2) && key != key_of(&other, 1));

    let (dot, edits) =
        (Dot { writer: WriterId::of_run(raw.id, RUN), sequence: 1 }, vec![add(north(), "sold")]);
    raw.upload(&cluster, 1, edits.clone()).await.unwrap();
    let has_print = |key: FingerprintKey| {
        let file = fs::read(cluster.path("backup.bin")).unwrap();
        let after_title = file.splitn(2, |&byte| byte == b'\n').nth(1).unwrap();
        let backup = zstd::decode_all(after_title).unwrap();
        let print = key.fingerprint(dot, &edits);
        backup.windows(print.len()).any(|bytes| bytes == print)
    };
    // A backup may have the group itself, if the host that it asks has yet to merge that.
    eventually("the group's fingerprint", async || {
        back_up(&cluster).await;
        assert!(!has_print(FingerprintKey::default()), "any device can work out a fingerprint");
        has_print(key)
    })
    .await;
    restore_with(&mut cluster, 3, "old", "").await;
    assert_eq!(key_of(&cluster, 3), key);
}

#[tokio::test]
async fn a_directory_lists_the_tags_that_it_has_given_out_and_so_does_a_restored_one() {
    let mut cluster = Cluster::start(3).await;
    let tokens = [cluster.token("one", north()).await, cluster.token("other", north()).await];
    back_up(&cluster).await;
    restore_with(&mut cluster, 3, "old", "").await;
    for list in ["tags", "old-restored/tags"] {
        let list = fs::read_to_string(cluster.path(list)).unwrap();
        assert!(
            tokens.iter().all(|token| list.lines().any(|tag| tag == token.identity().device.tag())),
            "{list}"
        );
    }
}
