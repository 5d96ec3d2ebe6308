//! Statements that one device signs, and that any other can check with no network, such as a ticket on paper.
//!
//! ```text
//! statement | badge: device, home, role, public key, the issuer's signature | the device's signature of both
//! ```
//!
//! A certificate would prove the same as a badge, but at over three times the size. So the device issuer signs a badge
//! too, and the certificate carries it. Every device has the issuer's certificate, from its own enrolment.
//!
//! Each kind of signature covers a prefix of its own, so none can pass for another, for a certificate's or for TLS's.

use rcgen::KeyPair;
use ring::rand::SystemRandom;
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, UnparsedPublicKey,
};
use seamline_core::{DeviceId, EditionId, Identity, Role, Scope, codec};
use serde::{Deserialize, Serialize};

use crate::{Credentials, InvalidCredentials, certificate};

const BADGE_PREFIX: &str = "seamline badge 1";
const STATEMENT_PREFIX: &str = "seamline statement 1";
/// Starts a public key that has both its coordinates.
const UNCOMPRESSED: u8 = 4;

/// A public key or a signature, each of which is two numbers.
type Pair = [[u8; 32]; 2];

/// Signs statements as one device, and checks those of its cluster's other devices.
pub struct Notary {
    key: EcdsaKeyPair,
    badge: Badge,
    issuer: Pair,
}

/// Who signed a statement, on the word of the cluster's authority. It may have been revoked since.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signatory {
    /// The device.
    pub device: DeviceId,
    /// Its home.
    pub home: Scope,
    /// Its role.
    pub role: Role,
    /// The edition of that role that it enrolled under.
    pub edition: EditionId,
}

/// Why some bytes are not a statement by a device of this cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Unproven {
    #[error("this is not a signed statement")]
    Unreadable,
    #[error("the statement was changed after it was signed, or was signed for another purpose")]
    Altered,
    #[error("the statement was not signed by a device of this cluster")]
    Foreign,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Badge {
    signatory: Signatory,
    key: Pair,
    signature: Pair,
}

impl Notary {
    /// The notary of the device that has these credentials.
    pub fn new(credentials: &Credentials) -> Result<Self, InvalidCredentials> {
        let [own, issuer] = &credentials.chain[..] else {
            return Err(InvalidCredentials::because("they are not a device's"));
        };
        let badge =
            certificate::badge(own).ok_or_else(|| InvalidCredentials::because("there is no badge"))?;
        let issuer = certificate::public_key(issuer).and_then(|key| coordinates(&key));
        let issuer = issuer.ok_or_else(|| InvalidCredentials::because("the issuer's key is not P-256"))?;
        Ok(Self { key: load(&credentials.key)?, badge, issuer })
    }

    /// The statement with about 210 bytes of proof. It is good only for this purpose, such as `"ticket"`.
    pub fn sign(&self, purpose: &str, statement: &[u8]) -> Vec<u8> {
        let signature = sign(&self.key, &(STATEMENT_PREFIX, purpose, statement, &self.badge));
        codec::encode(&(statement, &self.badge, signature))
    }

    /// Checks what [`Self::sign`] made on any device, and returns the statement.
    pub fn verify<'a>(&self, purpose: &str, signed: &'a [u8]) -> Result<(Signatory, &'a [u8]), Unproven> {
        let (statement, badge, signature): (&[u8], Badge, Pair) =
            codec::decode(signed).map_err(|_| Unproven::Unreadable)?;
        if !is_signed(badge.key, &(STATEMENT_PREFIX, purpose, statement, &badge), signature) {
            return Err(Unproven::Altered);
        }
        if !is_signed(self.issuer, &(BADGE_PREFIX, badge.signatory, badge.key), badge.signature) {
            return Err(Unproven::Foreign);
        }
        Ok((badge.signatory, statement))
    }
}

impl Signatory {
    /// For checking its role. A badge leaves out the device's name, so its id stands in.
    pub fn identity(self) -> Identity {
        Identity { device: self.device, name: self.device.to_string(), home: self.home, role: self.role }
    }
}

impl Badge {
    /// None if the device's key is of a kind that this library never makes.
    pub(crate) fn issue(
        identity: &Identity,
        edition: EditionId,
        key: &[u8],
        issuer: &KeyPair,
    ) -> Option<Self> {
        let signatory =
            Signatory { device: identity.device, home: identity.home, role: identity.role, edition };
        let key = coordinates(key)?;
        let signature = sign(&load(issuer.serialized_der()).ok()?, &(BADGE_PREFIX, signatory, key));
        Some(Self { signatory, key, signature })
    }
}

fn load(pkcs8: &[u8]) -> Result<EcdsaKeyPair, InvalidCredentials> {
    EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, pkcs8, &SystemRandom::new())
        .map_err(InvalidCredentials::because)
}

fn sign(key: &EcdsaKeyPair, message: &impl Serialize) -> Pair {
    let signature = key.sign(&SystemRandom::new(), &codec::encode(message));
    codec::decode(signature.expect("the system has a source of randomness").as_ref())
        .expect("a signature is two numbers")
}

fn is_signed(key: Pair, message: &impl Serialize, signature: Pair) -> bool {
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, codec::encode(&(UNCOMPRESSED, key)));
    key.verify(&codec::encode(message), signature.as_flattened()).is_ok()
}

fn coordinates(key: &[u8]) -> Option<Pair> {
    codec::decode(key.strip_prefix(&[UNCOMPRESSED])?).ok()
}
