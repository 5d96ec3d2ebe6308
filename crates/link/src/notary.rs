//! Statements that one device signs, and that any other can check with no network, such as a ticket on paper.
//!
//! ```text
//! statement | badge: device, home, role, issuer, the root's signature, the issuer's | the device's signature of both
//! ```
//!
//! A chain of certificates would prove the same as a badge, but at many times the size. So a device's issuer signs a badge
//! too, and the certificate carries it. No key is spelt out: the device's follows from its signature, the issuer's from
//! its own, and the root has signed that. So whoever checks needs only the root, even for an issuer that is newer than
//! all it knows.

use seamline_core::{DeviceId, EditionId, Identity, Issuance, Issuer, KeyPrint, Role, Scope, codec};
use serde::{Deserialize, Serialize};

use crate::signature::{Pair, PublicKey, Recoverable, SecretKey};
use crate::{Credentials, InvalidCredentials, certificate};

const ISSUER_PREFIX: &str = "seamline issuer 1";
const BADGE_PREFIX: &str = "seamline badge 2";
const STATEMENT_PREFIX: &str = "seamline statement 2";

/// The start of a key's hash. It says which of the keys that fit a signature has signed, and so tells a statement
/// that was altered from one by a stranger.
type Hint = [u8; 3];

/// Signs statements as one device, and checks those of its cluster's other devices.
pub struct Notary {
    key: SecretKey,
    badge: Badge,
    root: PublicKey,
}

/// Who signed a statement, on the word of one of the cluster's servers. The device may have been revoked since, and the
/// server [shut out](seamline_core::Distrust::believes).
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
    /// Whose word that is.
    pub issuer: Issuer,
    /// The key that it signed with.
    pub key: KeyPrint,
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

/// The root's word that a key is an issuer's. That issuer's certificate carries it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commission {
    pub issuer: Issuer,
    signature: Pair,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Badge {
    holder: (DeviceId, Scope, Role, (EditionId, EditionId)),
    pub commission: Commission,
    signature: Recoverable,
}

impl Notary {
    /// The notary of the device that has these credentials.
    pub fn new(credentials: &Credentials) -> Result<Self, InvalidCredentials> {
        let badge = credentials.chain.first().and_then(|own| certificate::badge(own));
        let badge = badge.ok_or_else(|| InvalidCredentials::because("there is no badge"))?;
        let root = PublicKey::of_certificate(&credentials.root);
        let root = root.ok_or_else(|| InvalidCredentials::because("the root's key is not P-256"))?;
        Ok(Self { key: SecretKey::load(&credentials.key)?, badge, root })
    }

    /// The statement with about 220 bytes of proof. It is good only for this purpose, such as `"ticket"`.
    pub fn sign(&self, purpose: &str, statement: &[u8]) -> Vec<u8> {
        let signature = self.key.sign(&(STATEMENT_PREFIX, purpose, statement, &self.badge));
        codec::encode(&(statement, &self.badge, signature, hint(self.key.public())))
    }

    /// Checks what [`Self::sign`] made on any device, and returns the statement.
    pub fn verify<'a>(&self, purpose: &str, signed: &'a [u8]) -> Result<(Signatory, &'a [u8]), Unproven> {
        let (statement, badge, signature, due): (&[u8], Badge, Pair, Hint) =
            codec::decode(signed).map_err(|_| Unproven::Unreadable)?;
        let message = (STATEMENT_PREFIX, purpose, statement, &badge);
        let mut keys = Recoverable::choices(signature).filter_map(|it| it.signer(&message));
        let key = keys.find(|&key| hint(key) == due).ok_or(Unproven::Altered)?;
        let Commission { issuer, signature } = badge.commission;
        let issuers_key = badge.signature.signer(&(BADGE_PREFIX, badge.holder, key));
        if !issuers_key.is_some_and(|its| self.root.has_signed(&(ISSUER_PREFIX, issuer, its), signature)) {
            return Err(Unproven::Foreign);
        }
        let (device, home, role, (edition, _)) = badge.holder;
        let key = KeyPrint::new(badge.holder, &key.hash());
        Ok((Signatory { device, home, role, edition, issuer, key }, statement))
    }
}

impl Signatory {
    /// For checking its role. A badge leaves out the device's name, so its id stands in.
    pub fn identity(self) -> Identity {
        Identity { device: self.device, name: self.device.to_string(), home: self.home, role: self.role }
    }
}

impl Commission {
    pub(crate) fn new(issuer: Issuer, key: PublicKey, root: &SecretKey) -> Self {
        Self { issuer, signature: root.sign(&(ISSUER_PREFIX, issuer, key)) }
    }
}

impl Badge {
    pub(crate) fn issue(
        (identity, Issuance { edition, next_edition, .. }): (&Identity, Issuance),
        key: PublicKey,
        (commission, issuer): (Commission, &SecretKey),
    ) -> Self {
        let holder = (identity.device, identity.home, identity.role, (edition, next_edition));
        Self { holder, commission, signature: issuer.sign_recoverably(&(BADGE_PREFIX, holder, key)) }
    }
}

fn hint(key: PublicKey) -> Hint {
    let [a, b, c, ..] = key.hash();
    [a, b, c]
}
