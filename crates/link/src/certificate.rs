//! What the cluster's certificates say, and how it is read back.
//!
//! A server is known by a DNS name under [`SERVER_DOMAIN`]. A device issuer is constrained to names under
//! [`DEVICE_DOMAIN`], and every chain is checked against that constraint. So nothing that it signs can pass
//! as a server or as the operator, even if its key is stolen from one. Nor can it make up a device, or change one's role:
//! that takes the root's [`Warrant`].

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    KeyUsagePurpose, NameConstraints, PublicKeyData, SanType, SubjectPublicKeyInfo,
};
use rustls::pki_types::CertificateDer;
use seamline_core::{Format, Generation, Identity, Incarnation, Issuance, Issuer, ServerId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use webpki::EndEntityCert;

use crate::Terms;
use crate::deputy::Appointment;
use crate::notary::{Badge, Commission};
use crate::token::{Warrant, WarrantChain};

/// These names are never looked up, and `.invalid` is reserved so that nobody can own them.
const SERVER_DOMAIN: &str = "server.seamline.invalid";
const DEVICE_DOMAIN: &str = "device.seamline.invalid";
const OPERATOR_NAME: &str = "operator.seamline.invalid";
/// It is not under that name, so a server that knows no deputies takes one for nobody.
const DEPUTY_NAME: &str = "deputy.seamline.invalid";
/// A deputy's carries its [`Appointment`] in a URI that starts with this, and so do those of the devices that it has warranted.
const APPOINTMENT_URI_PREFIX: &str = "seamline:appointment:1:";
/// A device issuer signs this one, which gives a server nothing new for as long as it is taken for a peer.
const OBSERVER_NAME: &str = "observer.device.seamline.invalid";
/// A device's certificate carries its encoded [`Identity`], [`Issuance`] and [`Warrant`] in a URI that starts with this.
const IDENTITY_URI_PREFIX: &str = "seamline:device:1:";
/// It carries its [`Badge`] in one that starts with this.
const BADGE_URI_PREFIX: &str = "seamline:badge:1:";
/// A device issuer's carries its [`Commission`] in one that starts with this.
const ISSUER_URI_PREFIX: &str = "seamline:issuer:1:";
/// A server's carries its [`Incarnation`] in one that starts with this.
const INCARNATION_URI_PREFIX: &str = "seamline:incarnation:";
/// After a renewal, a server's and its device issuer's carry their [`Generation`] in one that starts with this.
const GENERATION_URI_PREFIX: &str = "seamline:generation:1:";
/// From format 35 on, the root's carries the number of the format that its cluster was founded at, in one that starts with this.
const FOUNDING_URI_PREFIX: &str = "seamline:founding:1:";

/// Who is at the other end of an accepted connection.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Caller {
    /// A server of this cluster.
    Server(ServerId),
    /// An enrolled device.
    Device(Box<DeviceCertificate>),
    /// Whoever has the cluster's authority, and so may change the cluster.
    Operator,
    /// Whoever has an operator's certificate. It may have ended, which is for the server to judge at each call.
    Deputy(Terms),
    /// A server's console, which may look at anything and change nothing.
    Observer(Issuer),
    /// Someone with no certificate, who may only ask to enrol.
    Stranger,
}

/// What a device's certificate says.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeviceCertificate {
    /// Who the device is.
    pub identity: Identity,
    /// When the certificate was signed, and under what terms.
    pub issuance: Issuance,
    /// Who signed it.
    pub issuer: Issuer,
    pub(crate) public_key: Vec<u8>,
    pub(crate) warrant: WarrantChain,
    pub(crate) badge: Option<Badge>,
}

impl DeviceCertificate {
    /// The hash that the device's enrolment has of its key.
    pub fn key_hash(&self) -> [u8; 32] {
        Sha256::digest(&self.public_key).into()
    }

    /// Who signed the device's badge, when it enrolled.
    pub fn first_issuer(&self) -> Issuer {
        self.badge.map_or(self.issuer, |badge| badge.commission.issuer)
    }
}

impl Caller {
    /// Whom a chain of certificates names. This proves nothing until it has been verified.
    pub(crate) fn named_by(chain: &[impl AsRef<[u8]>]) -> Option<Self> {
        let own = chain.first()?.as_ref();
        let certificate = own.into();
        let certificate = EndEntityCert::try_from(&certificate).ok()?;
        let server = certificate
            .valid_dns_names()
            .find_map(|name| name.strip_suffix(SERVER_DOMAIN)?.strip_suffix('.')?.parse().ok());
        if let Some(number) = server {
            return Some(Self::Server(ServerId(number)));
        }
        if certificate.valid_dns_names().any(|name| name == OPERATOR_NAME) {
            return Some(Self::Operator);
        }
        if certificate.valid_dns_names().any(|name| name == DEPUTY_NAME) {
            return Some(Self::Deputy(appointment(own)?.terms));
        }
        // TLS takes a chain in any order. With a second issuer in it, the one that is read here need not be the signer.
        let [_, issuer] = chain else { return None };
        let issuer = commission(issuer.as_ref())?.issuer;
        if certificate.valid_dns_names().any(|name| name == OBSERVER_NAME) {
            return Some(Self::Observer(issuer));
        }
        let (identity, issuance, warrant) = carried(own, IDENTITY_URI_PREFIX)?;
        let warrant = Warrant::with(warrant, appointment(own));
        let (public_key, badge) = (certificate.subject_public_key_info().to_vec(), badge(own));
        Some(Self::Device(Box::new(DeviceCertificate {
            identity,
            issuance,
            issuer,
            public_key,
            warrant,
            badge,
        })))
    }
}

/// The incarnation of the cluster that a server's certificate is for.
pub(crate) fn incarnation(certificate: &CertificateDer<'_>) -> Option<Incarnation> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    let number = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(INCARNATION_URI_PREFIX))?;
    number.parse().ok().map(Incarnation)
}

/// The generation of the server's key that is behind a verified chain. It is read only from the certificate that the root has
/// signed, since the key's holder can put anything into the others.
pub(crate) fn generation(chain: &[impl AsRef<[u8]>]) -> Option<Generation> {
    let place = usize::from(!matches!(Caller::named_by(chain)?, Caller::Server(_)));
    carried(chain.get(place)?.as_ref(), GENERATION_URI_PREFIX)
}

pub(crate) fn in_generation(generation: Generation, mut params: CertificateParams) -> CertificateParams {
    if generation != Generation::FIRST {
        params.subject_alt_names.push(carrying(GENERATION_URI_PREFIX, &generation));
    }
    params
}

pub(crate) fn badge(certificate: &[u8]) -> Option<Badge> {
    carried(certificate, BADGE_URI_PREFIX)
}

pub(crate) fn appointment(certificate: &[u8]) -> Option<Appointment> {
    carried(certificate, APPOINTMENT_URI_PREFIX)
}

pub(crate) fn commission(certificate: &[u8]) -> Option<Commission> {
    carried(certificate, ISSUER_URI_PREFIX)
}

/// Reads what [`carrying`] has put in a certificate.
fn carried<T: DeserializeOwned>(certificate: &[u8], prefix: &str) -> Option<T> {
    let certificate = certificate.into();
    let certificate = EndEntityCert::try_from(&certificate).ok()?;
    let encoded = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(prefix))?;
    codec::decode(&BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()
}

fn carrying(prefix: &str, value: &impl Serialize) -> SanType {
    let uri = format!("{prefix}{}", BASE64_URL_SAFE_NO_PAD.encode(codec::encode(value)));
    SanType::URI(uri.try_into().expect("base64 is ASCII"))
}

/// A certificate's key, without the name of its algorithm.
pub(crate) fn public_key(certificate: &[u8]) -> Option<Vec<u8>> {
    let info = EndEntityCert::try_from(&certificate.into()).ok()?.subject_public_key_info();
    Some(SubjectPublicKeyInfo::from_der(&info).ok()?.der_bytes().to_vec())
}

pub(crate) fn server_name(server: ServerId) -> String {
    format!("{server}.{SERVER_DOMAIN}")
}

pub(crate) fn for_root() -> CertificateParams {
    // The number lets a person tell two clusters' certificates apart.
    let mut params = for_signer(format!("Seamline cluster {:08x}", rand::random::<u32>()), 1);
    params.subject_alt_names.push(carrying(FOUNDING_URI_PREFIX, &Format::LATEST));
    params
}

pub(crate) fn is_from_before_format_35(root: &[u8]) -> bool {
    carried::<u32>(root, FOUNDING_URI_PREFIX) < Some(Format::V35.into())
}

pub(crate) fn for_device_issuer(commission: Commission) -> CertificateParams {
    let Issuer { server, incarnation } = commission.issuer;
    let mut params = for_signer(format!("Seamline device issuer {server}.{incarnation}"), 0);
    params.subject_alt_names.push(carrying(ISSUER_URI_PREFIX, &commission));
    params.name_constraints = Some(NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::DnsName(DEVICE_DOMAIN.to_owned())],
        excluded_subtrees: Vec::new(),
    });
    params
}

pub(crate) fn for_server(server: ServerId, incarnation: Incarnation) -> CertificateParams {
    let mut params = for_holder(server_name(server));
    let uri = format!("{INCARNATION_URI_PREFIX}{incarnation}");
    params.subject_alt_names.push(SanType::URI(uri.try_into().expect("digits are ASCII")));
    params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    params
}

pub(crate) fn for_operator() -> CertificateParams {
    for_holder(OPERATOR_NAME.to_owned())
}

pub(crate) fn for_deputy(appointment: Appointment) -> CertificateParams {
    let mut params = for_holder(DEPUTY_NAME.to_owned());
    params.subject_alt_names.push(carrying(APPOINTMENT_URI_PREFIX, &appointment));
    params
}

pub(crate) fn for_observer() -> CertificateParams {
    for_holder(OBSERVER_NAME.to_owned())
}

pub(crate) fn for_device(
    (identity, warrant): (&Identity, WarrantChain),
    issuance: Issuance,
    badge: Option<Badge>,
) -> CertificateParams {
    let mut params = for_holder(format!("{}.{DEVICE_DOMAIN}", identity.device));
    params.subject_alt_names.push(carrying(IDENTITY_URI_PREFIX, &(identity, issuance, warrant.own)));
    params.subject_alt_names.extend(badge.map(|badge| carrying(BADGE_URI_PREFIX, &badge)));
    params.subject_alt_names.extend(warrant.appointment.map(|it| carrying(APPOINTMENT_URI_PREFIX, &it)));
    params
}

fn for_signer(name: String, signers_below: u8) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(signers_below));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    params
}

fn for_holder(name: String) -> CertificateParams {
    let mut params = CertificateParams::new([name.clone()]).expect("the name is ASCII");
    params.distinguished_name.push(DnType::CommonName, name);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    params
}
