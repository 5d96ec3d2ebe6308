//! What one end of a connection proves itself with.

use std::fmt;

use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use seamline_core::{Identity, Issuance, codec};
use serde::{Deserialize, Serialize};

use crate::{Caller, DeviceCertificate, tls};

/// Several times what a device's has, and well within what a handshake can carry.
const CHAIN_BYTES_MAX: usize = 8 << 10;

/// Keys or certificates that are damaged, or are not what they should be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("unusable credentials: {0}")]
pub struct InvalidCredentials(String);

impl InvalidCredentials {
    pub(crate) fn because(reason: impl fmt::Display) -> Self {
        Self(reason.to_string())
    }
}

/// A device's secret. Save it before enrolling: a token works again only with the key that first used it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceKey {
    pub(crate) private: Vec<u8>,
    pub(crate) public: Vec<u8>,
}

impl DeviceKey {
    /// Makes a new key.
    pub fn generate() -> Self {
        let key = generate_key();
        Self { private: key.serialize_der(), public: key.subject_public_key_info() }
    }
}

/// A private key, the certificates that vouch for it, and the root that the other end must descend from.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub(crate) root: Vec<u8>,
    /// The holder's own certificate comes first.
    pub(crate) chain: Vec<Vec<u8>>,
    pub(crate) key: Vec<u8>,
}

impl Credentials {
    /// The device that these belong to; none if they are not a device's.
    pub fn identity(&self) -> Option<Identity> {
        match self.holder()? {
            Caller::Device(certificate) => Some(certificate.identity),
            Caller::Server(_)
            | Caller::Operator
            | Caller::Deputy(_)
            | Caller::Observer(_)
            | Caller::Stranger => None,
        }
    }

    /// The device's key, with which to enrol again.
    pub fn key(&self) -> Result<DeviceKey, InvalidCredentials> {
        let key = KeyPair::try_from(self.key.as_slice()).map_err(InvalidCredentials::because)?;
        Ok(DeviceKey { private: self.key.clone(), public: key.subject_public_key_info() })
    }

    /// The same key with a renewed certificate; none unless that differs only in its date and its issuer, and every server
    /// would take it. Otherwise a stolen server key could leave a device with a certificate that opens nothing.
    pub fn renewed(&self, certificate: &[u8]) -> Option<Self> {
        let renewed = Self { chain: codec::decode(certificate).ok()?, ..self.clone() };
        let (Caller::Device(old), Caller::Device(new)) = (self.holder()?, renewed.holder()?) else {
            return None;
        };
        let issuance = Issuance { issued_unix_s: new.issuance.issued_unix_s, ..old.issuance };
        let is_same = *new == DeviceCertificate { issuance, issuer: new.issuer, ..*old };
        let is_small = renewed.chain.iter().map(Vec::len).sum::<usize>() <= CHAIN_BYTES_MAX;
        (is_same && is_small && tls::is_certified(&renewed)).then_some(renewed)
    }

    pub(crate) fn holder(&self) -> Option<Caller> {
        Caller::named_by(&self.chain)
    }

    pub(crate) fn tls_chain(&self) -> Vec<CertificateDer<'static>> {
        self.chain.iter().cloned().map(CertificateDer::from).collect()
    }

    pub(crate) fn tls_key(&self) -> PrivateKeyDer<'static> {
        PrivatePkcs8KeyDer::from(self.key.clone()).into()
    }
}

/// Every key is ECDSA P-256, which handhelds' keystores can hold.
pub(crate) fn generate_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).expect("the system has a source of randomness")
}

impl fmt::Debug for DeviceKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("DeviceKey").finish_non_exhaustive()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("holder", &self.holder()).finish_non_exhaustive()
    }
}
