//! Short signatures of anything that can be encoded. Each kind of message starts with a prefix of its own, so none can pass
//! for another, for a certificate or for TLS's.

use p256::ecdsa::{RecoveryId, Signature, SigningKey, VerifyingKey};
use ring::rand::SystemRandom;
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair, UnparsedPublicKey,
};
use seamline_core::codec;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{InvalidCredentials, certificate};

/// Starts a public key that has both its coordinates.
const UNCOMPRESSED: u8 = 4;
/// What comes before that in a P-256 key's `SubjectPublicKeyInfo`.
const KEY_INFO_HEADER: &[u8] =
    b"\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00";

/// A public key or a signature, each of which is two numbers.
pub(crate) type Pair = [[u8; 32]; 2];

/// A secret key at its shortest.
pub(crate) type Scalar = [u8; 32];

pub(crate) struct SecretKey(EcdsaKeyPair);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublicKey(Pair);

/// A signature from which its key can be worked out, which saves sending that. Any such signature of any message gives
/// some key, so it proves nothing until that key is vouched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recoverable {
    signature: Pair,
    /// Which of the keys that fit.
    choice: u8,
}

impl SecretKey {
    pub fn load(pkcs8: &[u8]) -> Result<Self, InvalidCredentials> {
        let key = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, pkcs8, &SystemRandom::new());
        key.map(Self).map_err(InvalidCredentials::because)
    }

    /// None for the very few numbers that are no key.
    pub fn from_scalar(scalar: &Scalar) -> Option<Self> {
        let point = SigningKey::from_slice(scalar).ok()?.verifying_key().to_sec1_point(false);
        let (algorithm, random) = (&ECDSA_P256_SHA256_FIXED_SIGNING, SystemRandom::new());
        EcdsaKeyPair::from_private_key_and_public_key(algorithm, scalar, point.as_bytes(), &random)
            .ok()
            .map(Self)
    }

    pub fn public(&self) -> PublicKey {
        PublicKey::from_point(self.0.public_key().as_ref()).expect("the key is P-256")
    }

    pub fn sign(&self, message: &impl Serialize) -> Pair {
        let signature = self.0.sign(&SystemRandom::new(), &codec::encode(message));
        codec::decode(signature.expect("the system has a source of randomness").as_ref())
            .expect("a signature is two numbers")
    }

    pub fn sign_recoverably(&self, message: &impl Serialize) -> Recoverable {
        Recoverable::choices(self.sign(message))
            .find(|it| it.signer(message) == Some(self.public()))
            .expect("one of the keys that fit has signed")
    }
}

impl PublicKey {
    /// None if the key is of a kind that this library never makes.
    pub fn from_point(point: &[u8]) -> Option<Self> {
        codec::decode(point.strip_prefix(&[UNCOMPRESSED])?).ok()
    }

    pub fn of_certificate(certificate: &[u8]) -> Option<Self> {
        Self::from_point(&certificate::public_key(certificate)?)
    }

    pub fn has_signed(self, message: &impl Serialize, signature: Pair) -> bool {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, self.point());
        key.verify(&codec::encode(message), signature.as_flattened()).is_ok()
    }

    /// The hash that an enrolment has of it.
    pub fn hash(self) -> [u8; 32] {
        Sha256::new().chain_update(KEY_INFO_HEADER).chain_update(self.point()).finalize().into()
    }

    fn point(self) -> Vec<u8> {
        codec::encode(&(UNCOMPRESSED, self))
    }
}

impl Recoverable {
    /// One for each key that may fit a signature. The last two almost never do, and cost nothing then.
    pub fn choices(signature: Pair) -> impl Iterator<Item = Self> {
        (0..=RecoveryId::MAX).map(move |choice| Self { signature, choice })
    }

    pub fn is_by(self, key: PublicKey, message: &impl Serialize) -> bool {
        key.has_signed(message, self.signature)
    }

    pub fn signer(self, message: &impl Serialize) -> Option<PublicKey> {
        let signature = Signature::from_slice(self.signature.as_flattened()).ok()?;
        let (digest, choice) = (Sha256::digest(codec::encode(message)), RecoveryId::from_byte(self.choice)?);
        let key = VerifyingKey::recover_from_prehash(&digest, &signature, choice).ok()?;
        PublicKey::from_point(key.to_sec1_point(false).as_bytes())
    }
}
