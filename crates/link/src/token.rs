//! One-time tokens: all that a new device needs to find its cluster, trust it, and be let in.
//!
//! The root signs each token, so servers need no list of them. That one is used only once is for its
//! home's seam to decide.

use std::fmt;
use std::str::FromStr;
use std::time::{SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rcgen::{KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;
use seamline_core::{Identity, Role, Scope, ServerId, Topology, codec};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::signature::{Pair, PublicKey, SecretKey};

/// Starts a token's text, and gives its format's version. It is signed with the contents, so that a token's
/// signature can never be taken for a certificate's.
const PREFIX: &str = "seamline1.";
const WARRANT_PREFIX: &str = "seamline warrant 1";
const NAME_BYTES_MAX: usize = 64;

/// Permission for one device to join. Until it is used, it is a secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    contents: Contents,
    signature: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    identity: Identity,
    expires_unix_seconds: u64,
    root: Vec<u8>,
    hosts: Vec<(ServerId, String)>,
    warrant: Warrant,
}

/// The root's word that there is such a device, with that home and role. It goes from the token into every certificate of
/// the device, and enrols nobody.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warrant(Pair);

impl Warrant {
    pub fn new(identity: &Identity, root: &SecretKey) -> Self {
        Self(root.sign(&(WARRANT_PREFIX, identity)))
    }

    pub fn is_for(self, identity: &Identity, root: PublicKey) -> bool {
        root.has_signed(&(WARRANT_PREFIX, identity), self.0)
    }
}

/// Why a token cannot be made or read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum InvalidToken {
    #[error("this is not a token of this version of Seamline: those start with {PREFIX:?}")]
    UnknownFormat,
    #[error("the token is damaged: check that all of it was copied")]
    Damaged,
    #[error("the cluster has no scope named {0}")]
    UnknownScope(Scope),
    #[error("a device's name must have 1 to {NAME_BYTES_MAX} bytes")]
    NameLength,
    #[error("the cluster has no role named {0}: define it with `seamline cluster set-roles`")]
    UnknownRole(Role),
}

impl Token {
    pub(crate) fn sign(
        (identity, warrant): (Identity, Warrant),
        topology: &Topology,
        expires: SystemTime,
        root: &[u8],
        root_key: &KeyPair,
    ) -> Result<Self, InvalidToken> {
        if !(1..=NAME_BYTES_MAX).contains(&identity.name.len()) {
            return Err(InvalidToken::NameLength);
        }
        if topology.roles.editions(identity.role).is_empty() {
            return Err(InvalidToken::UnknownRole(identity.role));
        }
        let hosts: Vec<_> = topology
            .voters(identity.home)
            .iter()
            .filter_map(|&host| Some((host, topology.servers.get(&host)?.address.clone())))
            .collect();
        if hosts.is_empty() {
            return Err(InvalidToken::UnknownScope(identity.home));
        }
        let contents = Contents {
            identity,
            expires_unix_seconds: unix_seconds(expires),
            root: root.to_vec(),
            hosts,
            warrant,
        };
        let signature = root_key.sign(&contents.signed_bytes()).expect("a loaded key can sign");
        Ok(Self { contents, signature })
    }

    /// Who the device will be.
    pub fn identity(&self) -> &Identity {
        &self.contents.identity
    }

    /// The servers to enrol at, with their addresses.
    pub fn hosts(&self) -> &[(ServerId, String)] {
        &self.contents.hosts
    }

    pub(crate) fn warrant(&self) -> Warrant {
        self.contents.warrant
    }

    pub(crate) fn root(&self) -> &[u8] {
        &self.contents.root
    }

    pub(crate) fn is_signed_by(&self, root: &[u8]) -> bool {
        let algorithm = webpki::ring::ECDSA_P256_SHA256;
        EndEntityCert::try_from(&CertificateDer::from(root))
            .and_then(|root| root.verify_signature(algorithm, &self.contents.signed_bytes(), &self.signature))
            .is_ok()
    }

    pub(crate) fn has_expired(&self, now: SystemTime) -> bool {
        unix_seconds(now) >= self.contents.expires_unix_seconds
    }
}

impl Contents {
    fn signed_bytes(&self) -> Vec<u8> {
        codec::encode_onto(PREFIX.into(), self)
    }
}

/// A date, as tokens and certificates give it.
pub fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl FromStr for Token {
    type Err = InvalidToken;

    fn from_str(text: &str) -> Result<Self, InvalidToken> {
        let encoded = text.trim().strip_prefix(PREFIX).ok_or(InvalidToken::UnknownFormat)?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).map_err(|_| InvalidToken::Damaged)?;
        // A token checked against its own root is not yet trusted, but a typing mistake is caught at once.
        codec::decode::<Self>(&bytes)
            .ok()
            .filter(|token| token.is_signed_by(token.root()))
            .ok_or(InvalidToken::Damaged)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("identity", self.identity()).finish_non_exhaustive()
    }
}
