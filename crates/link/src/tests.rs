//! Handshakes over loopback. They are inside the crate so that they can forge what an attacker could.

mod deputies;
mod spares;

use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use seamline_core::{Incarnation, Role, ServerId, ServerInfo, Topology, codec};
use tokio::net::TcpListener;

use crate::credentials::generate_key;
use crate::notary::{Badge, Mandate};
use crate::signature::Recoverable;
use crate::*;

const SERVER: ServerId = ServerId(1);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A cluster of one server, which takes one connection at a time.
struct Cluster {
    authority: Authority,
    identity: ServerIdentity,
    listener: TcpListener,
    topology: Topology,
}

impl Cluster {
    async fn new() -> Self {
        let authority = Authority::from_pem(&Authority::generate().to_pem()).unwrap();
        let identity =
            ServerIdentity::from_pem(&authority.server_identity(SERVER, Incarnation::FIRST).to_pem())
                .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let info = ServerInfo { address: listener.local_addr().unwrap().to_string(), region: String::new() };
        let root = "tour".parse().unwrap();
        let topology = Topology {
            incarnation: Incarnation::FIRST,
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
            version: 1,
            root,
            servers: [(SERVER, info)].into(),
            scopes: [(root, vec![SERVER])].into(),
        };
        Self { authority, identity, listener, topology }
    }

    fn address(&self) -> &str {
        &self.topology.servers[&SERVER].address
    }

    fn token(&self) -> Token {
        let expires = SystemTime::now() + DAY;
        self.authority.token(&self.topology, "till", self.topology.root, Role::Member, expires).unwrap()
    }

    async fn accept(&self) -> Result<(Caller, Link), LinkError> {
        Acceptor::new(&self.identity).unwrap().accept(self.listener.accept().await.unwrap().0).await
    }

    async fn enrol(&self, token: &Token, now: SystemTime) -> Result<Enrolled, EnrolError> {
        let serve = async {
            let (caller, link) = self.accept().await.unwrap();
            assert_eq!(caller, Caller::Stranger);
            if let Ok(application) = Application::receive(link, &self.identity, now).await {
                application.answer(Ok(self.topology.clone())).await.unwrap();
            }
        };
        let key = DeviceKey::generate();
        tokio::join!(enrol(token, &key, None), serve).0
    }

    async fn caller_with(&self, credentials: &Credentials) -> Result<Caller, LinkError> {
        let dialer = Dialer::new(credentials, None).unwrap();
        Ok(tokio::join!(dialer.connect::<(), ()>(SERVER, self.address()), self.accept()).1?.0)
    }

    async fn pipe<Sent, Received>(&self, frame_bytes_max: usize) -> (Sender<Sent>, Receiver<Received>) {
        let dialer = Dialer::new(self.identity.credentials(), None).unwrap();
        let (dialled, accepted) =
            tokio::join!(dialer.connect::<Sent, ()>(SERVER, self.address()), self.accept());
        (dialled.unwrap().0, accepted.unwrap().1.split::<(), Received>(frame_bytes_max).1)
    }
}

#[tokio::test]
async fn callers_are_known_by_their_certificates() {
    let cluster = Cluster::new().await;
    let token: Token = cluster.token().to_string().parse().unwrap();
    let device = cluster.enrol(&token, SystemTime::now()).await.unwrap().credentials;
    assert_eq!(device.identity().as_ref(), Some(token.identity()));
    let caller = cluster.caller_with(&device).await.unwrap();
    assert!(matches!(caller, Caller::Device(certificate) if certificate.identity == *token.identity()));

    let peer = cluster.authority.server_identity(ServerId(7), Incarnation::FIRST);
    assert_eq!(cluster.caller_with(peer.credentials()).await.unwrap(), Caller::Server(ServerId(7)));
}

#[tokio::test]
async fn a_stolen_device_issuer_cannot_make_a_server() {
    let cluster = Cluster::new().await;
    let (issuer, key) = (&cluster.identity.device_issuer, generate_key());
    let forged = Credentials {
        root: cluster.identity.credentials().root.clone(),
        chain: vec![
            issuer.sign(&certificate::for_server(ServerId(2), Incarnation::FIRST), &key),
            issuer.certificate.clone(),
        ],
        key: key.serialize_der(),
    };
    assert!(matches!(cluster.caller_with(&forged).await, Err(LinkError::Untrusted(_))));
}

#[tokio::test]
async fn another_clusters_certificate_is_refused() {
    let cluster = Cluster::new().await;
    let mut foreign = Authority::generate().server_identity(SERVER, Incarnation::FIRST).credentials().clone();
    foreign.root = cluster.identity.credentials().root.clone();
    let dialer = Dialer::new(&foreign, None).unwrap();
    let (dialled, accepted) =
        tokio::join!(dialer.connect::<(), ()>(SERVER, cluster.address()), cluster.accept());
    assert!(matches!(accepted, Err(LinkError::Untrusted(_))));
    assert!(matches!(dialled.unwrap().1.receive().await, Err(LinkError::Refused)));
}

#[tokio::test]
async fn one_server_cannot_answer_for_another() {
    let cluster = Cluster::new().await;
    let dialer = Dialer::new(cluster.identity.credentials(), None).unwrap();
    let (dialled, _) =
        tokio::join!(dialer.connect::<(), ()>(ServerId(2), cluster.address()), cluster.accept());
    assert!(matches!(dialled, Err(LinkError::Untrusted(_))));
}

#[tokio::test]
async fn both_ends_are_told_of_a_version_mismatch() {
    let cluster = Cluster::new().await;
    let unspoken = vec!["seamline/33".into(), "seamline/34".into()];
    for protocols in [vec!["seamline/1".into()], unspoken, Vec::new()] {
        let dialer = Dialer::new(cluster.identity.credentials(), None).unwrap().offering(protocols);
        let ends = tokio::join!(dialer.connect::<(), ()>(SERVER, cluster.address()), cluster.accept());
        assert!(matches!(ends, (Err(LinkError::Version), Err(LinkError::Version))));
    }
}

#[tokio::test]
async fn a_clock_that_is_behind_makes_no_certificate_older() {
    let (cluster, now) = (Cluster::new().await, SystemTime::now());
    let credentials = cluster.enrol(&cluster.token(), now).await.unwrap().credentials;
    let read = |credentials: &Credentials| match credentials.holder() {
        Some(Caller::Device(certificate)) => certificate,
        other => panic!("{other:?}"),
    };
    for (clock, expected) in [(now - 400 * DAY, now), (now + DAY, now + DAY)] {
        let renewal = cluster.identity.renew(&read(&credentials), clock).unwrap();
        let renewed = read(&credentials.renewed(&renewal).unwrap());
        assert_eq!(renewed.issuance.issued_unix_s, unix_seconds(expected));
    }
}

#[tokio::test]
async fn a_first_certificate_is_at_most_a_month_older_than_its_token() {
    let (cluster, now) = (Cluster::new().await, SystemTime::now());
    for (clock, earliest) in [(now - 9000 * DAY, now - 30 * DAY), (now, now)] {
        let credentials = cluster.enrol(&cluster.token(), clock).await.unwrap().credentials;
        let Some(Caller::Device(certificate)) = credentials.holder() else { panic!("it is a device's") };
        assert!((unix_seconds(earliest)..=unix_seconds(now)).contains(&certificate.issuance.issued_unix_s));
    }
}

#[tokio::test]
async fn an_expired_token_is_refused() {
    let cluster = Cluster::new().await;
    let late = cluster.enrol(&cluster.token(), SystemTime::now() + 2 * DAY).await;
    assert!(matches!(late, Err(EnrolError::Refused(EnrolRefusal::Expired))));
}

#[tokio::test]
async fn a_token_signed_by_anyone_but_the_root_is_refused() {
    let cluster = Cluster::new().await;
    let (identity, now) = (cluster.token().identity().clone(), SystemTime::now());
    let root = &cluster.identity.credentials().root;
    let (pair, (secret, public)) = (generate_key(), token::draw_secret());
    let key = signature::SecretKey::load(pair.serialized_der()).unwrap();
    let mandate =
        Mandate::new((identity.device, identity.home, identity.role), Incarnation::FIRST, public, &key);
    let maker = (&root[..], token::Maker::Root(&pair, &key));
    let forged =
        Token::sign(identity, &cluster.topology, unix_seconds(now + DAY), maker, (secret, mandate)).unwrap();
    assert!(matches!(cluster.enrol(&forged, now).await, Err(EnrolError::Refused(EnrolRefusal::Forged))));
}

#[tokio::test]
async fn a_mistyped_token_is_noticed() {
    let text = Cluster::new().await.token().to_string();
    assert_eq!(text[..text.len() - 4].parse::<Token>(), Err(InvalidToken::Damaged));
    assert_eq!(text.replacen('2', "1", 1).parse::<Token>(), Err(InvalidToken::UnknownFormat));
    let (place, mut mistyped) = ("seamline2-".len(), text.clone());
    mistyped.replace_range(place..=place, if text[place..].starts_with('A') { "B" } else { "A" });
    assert_eq!(mistyped.parse::<Token>(), Err(InvalidToken::Damaged));
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order_up_to_the_limit() {
    let (mut sender, mut receiver) = Cluster::new().await.pipe::<String, String>(1 << 20).await;
    let messages = [0, 1, 70_000, 5, 1_000_000, 5].map(|bytes| "x".repeat(bytes));
    let send = async {
        for message in &messages {
            sender.queue(message);
        }
        sender.send(&"x".repeat(1 << 20)).await.ok();
    };
    let receive = async move {
        let mut received = Vec::new();
        loop {
            match receiver.receive().await {
                Ok(message) => received.push(message),
                Err(error) => return (received, error),
            }
        }
    };
    let ((), (received, error)) = tokio::join!(send, receive);
    assert_eq!(received, messages);
    assert!(matches!(error, LinkError::FrameTooLarge { .. }));
}

#[tokio::test]
async fn a_frame_of_the_wrong_type_is_an_error() {
    let (mut sender, mut receiver) = Cluster::new().await.pipe::<[u8; 3], bool>(100).await;
    sender.send(&[9, 9, 9]).await.unwrap();
    assert!(matches!(receiver.receive().await, Err(LinkError::Malformed(_))));
}

#[tokio::test]
async fn a_statement_is_believed_only_unchanged_for_its_purpose_and_in_its_cluster() {
    let notary = async |cluster: &Cluster, token: &Token| {
        Notary::new(&cluster.enrol(token, SystemTime::now()).await.unwrap()).unwrap()
    };
    let (cluster, other) = (Cluster::new().await, Cluster::new().await);
    let token = cluster.token();
    let (till, gate) = (notary(&cluster, &token).await, notary(&cluster, &cluster.token()).await);
    let signed = till.sign("ticket", b"14C");
    let (signatory, statement) = gate.verify("ticket", &signed).unwrap();
    assert_eq!((signatory.device, statement), (token.identity().device, &b"14C"[..]));

    assert_eq!(gate.verify("voucher", &signed), Err(Unproven::Altered));
    assert_eq!(notary(&other, &other.token()).await.verify("ticket", &signed), Err(Unproven::Foreign));
    for index in 0..signed.len() {
        let mut altered = signed.clone();
        altered[index] ^= 1;
        assert!(gate.verify("ticket", &altered).is_err(), "byte {index} is not covered");
        assert_eq!(gate.verify("ticket", &signed[..index]), Err(Unproven::Unreadable));
    }
}

/// The thief has a server's key, all that the server was shown, a statement of the victim's, and a token of its own.
#[tokio::test]
async fn a_badge_counts_only_if_its_own_token_has_endorsed_it() {
    let cluster = Cluster::new().await;
    let (token, now) = (cluster.token(), SystemTime::now());
    let victim = cluster.enrol(&token, now).await.unwrap();
    // This server asks no seam whether a token is used.
    let forged = cluster.enrol(&token, now).await.unwrap();
    let with_other_token =
        Enrolled::new(&cluster.token(), forged.credentials.clone(), forged.topology.clone());
    let with_victims_badge = Enrolled { endorsement: victim.endorsement, ..forged.clone() };
    let own_badge = certificate::badge(&forged.credentials.chain[0]).unwrap();
    let (_, word): (Badge, (Mandate, Recoverable)) =
        codec::decode(&codec::encode(&victim.endorsement)).unwrap();
    let with_copy =
        Enrolled { endorsement: codec::decode(&codec::encode(&(own_badge, word))).unwrap(), ..forged };
    for forger in [with_other_token.unwrap(), with_victims_badge, with_copy] {
        let signed = Notary::new(&forger).unwrap().sign("ticket", b"14C");
        assert_eq!(Notary::new(&victim).unwrap().verify("ticket", &signed), Err(Unproven::Foreign));
    }
}

#[tokio::test]
async fn no_server_is_shown_a_tokens_secret() {
    let token = Cluster::new().await.token();
    let text = token.to_string();
    let secret = BASE64_URL_SAFE_NO_PAD.decode(&text["seamline2-".len()..text.find('.').unwrap()]).unwrap();
    assert!(!codec::encode(token.shown()).windows(secret.len()).any(|bytes| bytes == secret));
}

#[test]
fn an_identity_whose_fingerprint_key_is_damaged_is_refused() {
    let identity = Authority::generate().server_identity(SERVER, Incarnation::FIRST);
    let mut blocks = pem::parse_many(identity.to_pem()).unwrap();
    let block = blocks.pop().unwrap();
    let mut contents = block.contents().to_vec();
    contents[0] ^= 1;
    blocks.push(pem::Pem::new(block.tag(), contents));
    let error = ServerIdentity::from_pem(&pem::encode_many(&blocks)).err().unwrap();
    assert!(error.to_string().contains("the fingerprint key is damaged"), "{error}");
}
