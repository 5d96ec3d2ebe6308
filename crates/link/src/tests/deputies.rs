//! What an operator's certificate can sign, and what it cannot.

use seamline_core::{DeviceId, Identity};

use super::*;
use crate::authority::Signer;
use crate::deputy::Appointment;
use crate::token::{Maker, Warrant, draw_secret};

const ID: DeviceId = DeviceId(0xabcd_ef00_0000_0001);
const BLANK: DeviceId = DeviceId(ID.0 + 1);

fn deputy(cluster: &Cluster, power: Power) -> Deputy {
    let expires_unix_s = unix_seconds(SystemTime::now() + DAY);
    let terms = Terms { id: ID, power, incarnation: Incarnation::FIRST, expires_unix_s };
    let deputy = cluster.authority.appoint(terms, &cluster.topology, &[(cluster.topology.root, BLANK)]);
    Deputy::from_pem(&deputy.to_pem()).unwrap()
}

fn identity(cluster: &Cluster, device: DeviceId) -> Identity {
    Identity { device, name: "till".into(), home: cluster.topology.root, role: Role::Member }
}

fn token(cluster: &Cluster, deputy: &Deputy, device: DeviceId) -> Token {
    deputy.token_for(&cluster.topology, identity(cluster, device), SystemTime::now() + 30 * DAY).unwrap()
}

async fn is_forged(cluster: &Cluster, token: &Token) -> bool {
    matches!(cluster.enrol(token, SystemTime::now()).await, Err(EnrolError::Refused(EnrolRefusal::Forged)))
}

#[tokio::test]
async fn a_deputys_device_calls_renews_and_signs_as_any_other() {
    let (cluster, now) = (Cluster::new().await, SystemTime::now());
    let deputy = deputy(&cluster, Power::Run);
    assert_eq!(cluster.caller_with(deputy.credentials()).await.unwrap(), Caller::Deputy(deputy.terms()));
    let token: Token = token(&cluster, &deputy, BLANK).to_string().parse().unwrap();
    let (till, gate) =
        (cluster.enrol(&token, now).await.unwrap(), cluster.enrol(&cluster.token(), now).await.unwrap());

    let Ok(Caller::Device(certificate)) = cluster.caller_with(&till.credentials).await else {
        panic!("it is refused")
    };
    let renewed =
        till.credentials.renewed(&cluster.identity.renew(&certificate, now + DAY).unwrap()).unwrap();
    assert!(matches!(cluster.caller_with(&renewed).await, Ok(Caller::Device(_))));

    let signed = Notary::new(&till).unwrap().sign("ticket", b"14C");
    assert_eq!(Notary::new(&gate).unwrap().verify("ticket", &signed).unwrap().0.device, BLANK);
    let passport = Passport::new(&till).unwrap().sign("hello", &[0; 32]);
    assert_eq!(Passport::new(&gate).unwrap().verify("hello", &passport).unwrap().0.identity.name, "till");
    assert!(passport.len() < 1 << 10, "it has {} bytes", passport.len());
}

#[tokio::test]
async fn no_gate_believes_a_device_that_had_no_blank() {
    let (cluster, now) = (Cluster::new().await, SystemTime::now());
    let deputy = deputy(&cluster, Power::Run);
    let errand = cluster.enrol(&token(&cluster, &deputy, deputy.terms().draw_device()), now).await.unwrap();
    let gate = Notary::new(&cluster.enrol(&cluster.token(), now).await.unwrap()).unwrap();
    assert_eq!(
        gate.verify("ticket", &Notary::new(&errand).unwrap().sign("ticket", b"")),
        Err(Unproven::Foreign)
    );
    assert!(
        !gate.is_true(&deputy.revoke(BLANK, 1 << 21))
            && !cluster.identity.is_true(&deputy.revoke(BLANK, 1 << 21))
    );
}

#[tokio::test]
async fn a_token_is_refused_beyond_its_deputys_power_ids_and_date() {
    let cluster = Cluster::new().await;
    for power in [Power::Look, Power::Backup] {
        let mut lesser = deputy(&cluster, power);
        assert!(is_forged(&cluster, &token(&cluster, &lesser, BLANK)).await);
        lesser.appointment.terms.power = Power::Run;
        assert!(is_forged(&cluster, &token(&cluster, &lesser, BLANK)).await);
        lesser.appointment = Appointment::new(lesser.terms(), lesser.key.public(), &lesser.key);
        assert!(is_forged(&cluster, &token(&cluster, &lesser, BLANK)).await);
    }
    let deputy = deputy(&cluster, Power::Run);
    assert!(is_forged(&cluster, &token(&cluster, &deputy, DeviceId(1))).await);

    let (secret, key) = draw_secret();
    let mandate =
        Mandate::new((BLANK, cluster.topology.root, Role::Member), Incarnation::FIRST, key, &deputy.key);
    let (maker, later) =
        ((&deputy.credentials().root[..], Maker::Deputy(&deputy)), deputy.terms().expires_unix_s + 1);
    let lasting = Token::sign(identity(&cluster, BLANK), &cluster.topology, later, maker, (secret, mandate));
    assert!(is_forged(&cluster, &lasting.unwrap()).await);
}

#[tokio::test]
async fn a_lesser_deputy_warrants_no_device_even_with_a_servers_key() {
    let cluster = Cluster::new().await;
    let (lesser, identity) = (deputy(&cluster, Power::Backup), identity(&cluster, BLANK));
    let Enrolled { credentials, .. } = cluster.enrol(&cluster.token(), SystemTime::now()).await.unwrap();
    let Some(Caller::Device(model)) = credentials.holder() else { panic!("it is no device") };
    let (warrant, key) =
        (Warrant::new(&identity, &lesser.key).with(Some(lesser.appointment)), generate_key());
    let chain = cluster.identity.certify_device((&identity, warrant), model.issuance, None, &key);
    assert!(
        cluster.caller_with(&Credentials { chain, key: key.serialize_der(), ..credentials }).await.is_err()
    );
}

#[tokio::test]
async fn neither_a_deputy_nor_a_server_signs_an_operators_certificate() {
    let cluster = Cluster::new().await;
    let deputy = deputy(&cluster, Power::Run);
    let Credentials { root, chain, key } = deputy.credentials().clone();
    let as_issuer = Signer::load(chain[0].clone(), &key).unwrap();
    for issuer in [&as_issuer, &cluster.identity.device_issuer] {
        let server = certificate::for_server(ServerId(2), Incarnation::FIRST);
        for params in [certificate::for_operator(), certificate::for_deputy(deputy.appointment), server] {
            let key = generate_key();
            let chain = vec![issuer.sign(&params, &key), issuer.certificate.clone()];
            let forged = Credentials { root: root.clone(), chain, key: key.serialize_der() };
            assert!(cluster.caller_with(&forged).await.is_err());
        }
    }
}

#[tokio::test]
async fn after_a_new_root_only_the_keys_that_it_has_listed_are_believed() {
    let (old, new, now) = (Cluster::new().await, Cluster::new().await, SystemTime::now());
    let notary =
        async |cluster: &Cluster, token| Notary::new(&cluster.enrol(&token, now).await.unwrap()).unwrap();
    let token = old.token();
    let (till, thief, gate) =
        (notary(&old, token.clone()).await, notary(&old, token).await, notary(&new, new.token()).await);
    let (ticket, forgery) = (till.sign("ticket", b"14C"), thief.sign("ticket", b"14C"));
    let key_of = |signed| till.verify("ticket", signed).unwrap().0.key;
    let sealed_by = |cluster: &Cluster, key| {
        let mut topology = new.topology.clone();
        topology.add_seal(cluster.authority.seal_legacy(&old.topology, [key].into_iter()));
        topology
    };
    let topology = sealed_by(&new, key_of(&ticket));
    assert_eq!(gate.verify_in(&topology, "ticket", &ticket), till.verify("ticket", &ticket));
    assert_eq!(gate.verify_in(&topology, "ticket", &forgery), Err(Unproven::Foreign));
    assert_eq!(
        gate.verify_in(&sealed_by(&old, key_of(&forgery)), "ticket", &forgery),
        Err(Unproven::Foreign)
    );
}
