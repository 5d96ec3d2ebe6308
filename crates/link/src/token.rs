//! One-time tokens: all that a new device needs to find its cluster, trust it, and be let in.
//!
//! The root, or a [`Deputy`], signs each token, so servers need no list of them. That one is used only once is for its
//! home's seam to decide. A restore can lose that decision, so every earlier token expires with it.
//!
//! ```text
//! seamline2-SECRET.SHOWN
//! seamline2-SECRET.URL.SHOWN      for a browser
//! ```
//!
//! Servers are shown only the last part. The first is a key that the root has signed, with which the device
//! [endorses](crate::Notary) its badge. So a server's key alone can sign no statement for any device.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rcgen::{KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;
use seamline_core::{Identity, Incarnation, Role, Scope, ServerId, Topology, codec};
use seamline_platform::time::{SystemTime, UNIX_EPOCH};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::deputy::Appointment;
use crate::notary::{Badge, Endorsement, Mandate};
use crate::signature::{Pair, PublicKey, Scalar, SecretKey};
use crate::{Deputy, WebUrl};

/// Starts a token's text, and gives its format's version. It is signed with the contents, so that a token's
/// signature can never be taken for a certificate's.
const PREFIX: &str = "seamline2-";
/// Starts the text of a deputy's, so that an app of format 35 says that it is of another version.
const DEPUTYS_PREFIX: &str = "seamline3-";
/// Starts a deputy's signature. The root's is DER, which starts otherwise.
const BY_DEPUTY: u8 = 0;
const WARRANT_PREFIX: &str = "seamline warrant 1";
/// Longer than a token usually lasts, and much shorter than a certificate does.
const LEAD_MAX_S: u64 = 30 * 24 * 3600;
const NAME_BYTES_MAX: usize = 64;

/// Permission for one device to join. It is a secret, and is best destroyed once it has been used.
#[derive(Clone, PartialEq, Eq)]
pub struct Token {
    shown: ShownToken,
    secret: Scalar,
    web_url: Option<WebUrl>,
}

/// The part of a [`Token`] that servers see.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownToken {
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
    mandate: Mandate,
}

/// The root's word that there is such a device, with that home and role. It goes from the token into every certificate of
/// the device, and enrols nobody.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warrant(Pair);

/// A warrant, with all that leads from it to the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct WarrantChain {
    pub own: Warrant,
    /// If a deputy has signed in the root's place. Since format 36.
    pub appointment: Option<Appointment>,
}

/// Who signs a token.
pub(crate) enum Maker<'a> {
    /// The same key in two forms.
    Root(&'a KeyPair, &'a SecretKey),
    Deputy(&'a Deputy),
}

impl Warrant {
    pub fn new(identity: &Identity, signer: &SecretKey) -> Self {
        Self(signer.sign(&(WARRANT_PREFIX, identity)))
    }

    pub fn with(self, appointment: Option<Appointment>) -> WarrantChain {
        WarrantChain { own: self, appointment }
    }
}

impl WarrantChain {
    pub fn is_for(self, identity: &Identity, root: PublicKey) -> bool {
        let signer = self.appointment.map_or(Some(root), |it| it.key_for(identity.device, root));
        signer.is_some_and(|signer| signer.has_signed(&(WARRANT_PREFIX, identity), self.own.0))
    }
}

/// A new token's secret, and the key that it has.
pub(crate) fn draw_secret() -> (Scalar, PublicKey) {
    std::iter::repeat_with(rand::random)
        .find_map(|secret| Some((secret, SecretKey::from_scalar(&secret)?.public())))
        .expect("nearly every number is a key")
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
        identity: Identity,
        topology: &Topology,
        expires_unix_seconds: u64,
        (root, maker): (&[u8], Maker<'_>),
        (secret, mandate): (Scalar, Mandate),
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
        let warrant = match maker {
            Maker::Root(_, key) => Warrant::new(&identity, key),
            Maker::Deputy(deputy) => Warrant::new(&identity, &deputy.key),
        };
        let contents =
            Contents { warrant, mandate, identity, expires_unix_seconds, root: root.to_vec(), hosts };
        let signature = match maker {
            Maker::Root(key, _) => key.sign(&contents.signed_bytes()).expect("a loaded key can sign"),
            Maker::Deputy(Deputy { appointment, key, .. }) => {
                codec::encode(&(BY_DEPUTY, appointment, key.sign(&(DEPUTYS_PREFIX, &contents))))
            }
        };
        Ok(Self { shown: ShownToken { contents, signature }, secret, web_url: None })
    }

    /// Who the device will be.
    pub fn identity(&self) -> &Identity {
        self.shown.identity()
    }

    /// The servers to enrol at, with their addresses.
    pub fn hosts(&self) -> &[(ServerId, String)] {
        &self.shown.contents.hosts
    }

    /// The same token, which also tells a browser where the servers take WebSockets. Releases of format 35 cannot read it.
    #[must_use]
    pub fn for_browser(self, url: WebUrl) -> Self {
        Self { web_url: Some(url), ..self }
    }

    /// Where the servers take WebSockets, if it was made for a browser.
    pub fn web_url(&self) -> Option<&WebUrl> {
        self.web_url.as_ref()
    }

    /// What to send to them.
    pub fn shown(&self) -> &ShownToken {
        &self.shown
    }

    pub(crate) fn root(&self) -> &[u8] {
        &self.shown.contents.root
    }

    pub(crate) fn incarnation(&self) -> Incarnation {
        self.shown.contents.mandate.incarnation
    }

    pub(crate) fn endorse(&self, badge: Badge, key: PublicKey) -> Endorsement {
        let secret = SecretKey::from_scalar(&self.secret).expect("a token's secret is a key");
        Endorsement::new(badge, key, (self.shown.contents.mandate, &secret))
    }

    /// A token checked against its own root is not yet trusted, but a typing mistake is caught at once.
    fn is_whole(&self) -> bool {
        let keys = SecretKey::from_scalar(&self.secret).zip(PublicKey::of_certificate(self.root()));
        let Identity { device, home, role, .. } = *self.identity();
        self.shown.is_signed_by(self.root())
            && keys.is_some_and(|(own, root)| {
                let is_by = |key| self.shown.contents.mandate.is_for((device, home, role), own.public(), key);
                is_by(root)
                    || self.shown.deputys().and_then(|(it, _)| it.key_for(device, root)).is_some_and(is_by)
            })
    }
}

impl ShownToken {
    pub(crate) fn identity(&self) -> &Identity {
        &self.contents.identity
    }

    pub(crate) fn host_ids(&self) -> Vec<ServerId> {
        self.contents.hosts.iter().map(|&(host, _)| host).collect()
    }

    pub(crate) fn warrant(&self) -> WarrantChain {
        self.contents.warrant.with(self.deputys().map(|(appointment, _)| appointment))
    }

    /// The signature, if it is a deputy's.
    fn deputys(&self) -> Option<(Appointment, Pair)> {
        codec::decode(self.signature.strip_prefix(&[BY_DEPUTY])?).ok()
    }

    pub(crate) fn is_signed_by(&self, root: &[u8]) -> bool {
        if let Some((appointment, signature)) = self.deputys() {
            let key = PublicKey::of_certificate(root)
                .and_then(|root| appointment.key_for(self.identity().device, root));
            // A later date would make its device's certificate last longer.
            return self.contents.expires_unix_seconds <= appointment.terms.expires_unix_s
                && key.is_some_and(|key| key.has_signed(&(DEPUTYS_PREFIX, &self.contents), signature));
        }
        let algorithm = webpki::ring::ECDSA_P256_SHA256;
        EndEntityCert::try_from(&CertificateDer::from(root))
            .and_then(|root| root.verify_signature(algorithm, &self.contents.signed_bytes(), &self.signature))
            .is_ok()
    }

    /// The date of its device's first certificate. The server's clock may be years behind, and the operator would have let the
    /// device enrol at any time until the token expires.
    pub(crate) fn certified_unix_s(&self, now: SystemTime) -> u64 {
        unix_seconds(now).max(self.contents.expires_unix_seconds.saturating_sub(LEAD_MAX_S))
    }

    pub(crate) fn has_expired(&self, now: SystemTime, incarnation: Incarnation) -> bool {
        unix_seconds(now) >= self.contents.expires_unix_seconds
            || self.contents.mandate.incarnation < incarnation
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
        let encoded =
            [PREFIX, DEPUTYS_PREFIX].into_iter().find_map(|prefix| text.trim().strip_prefix(prefix));
        let encoded = encoded.ok_or(InvalidToken::UnknownFormat)?;
        let token = encoded.split_once('.').and_then(|(secret, rest)| {
            let bytes = |part| BASE64_URL_SAFE_NO_PAD.decode(part).ok();
            let (web_url, shown) = match rest.split_once('.') {
                Some((url, shown)) => (Some(String::from_utf8(bytes(url)?).ok()?.parse().ok()?), shown),
                None => (None, rest),
            };
            Some(Self {
                shown: codec::decode(&bytes(shown)?).ok()?,
                secret: bytes(secret)?.try_into().ok()?,
                web_url,
            })
        });
        token.filter(Self::is_whole).ok_or(InvalidToken::Damaged)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = BASE64_URL_SAFE_NO_PAD.encode(codec::encode(&self.shown));
        let url = self.web_url.as_ref().map(|url| BASE64_URL_SAFE_NO_PAD.encode(url.to_string()) + ".");
        let url = url.unwrap_or_default();
        let prefix = if self.shown.deputys().is_some() { DEPUTYS_PREFIX } else { PREFIX };
        write!(f, "{prefix}{}.{url}{shown}", BASE64_URL_SAFE_NO_PAD.encode(self.secret))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("identity", self.identity()).finish_non_exhaustive()
    }
}
