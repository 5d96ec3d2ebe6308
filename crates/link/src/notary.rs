//! Statements that one device signs, and that any other can check with no network, such as a ticket on paper.
//!
//! ```text
//! statement
//! badge:        device, home, role, editions, issuer, the root's signature of the issuer's key, the issuer's signature
//! endorsement:  the root's signature of the token's key, that key's signature of the badge
//! the device's signature of all three
//! ```
//!
//! A chain of certificates would prove the same as a badge, but at many times the size. So a device's issuer signs a badge
//! too, and the certificate carries it. No key is spelt out: the device's, the issuer's and the token's each follow from
//! their signatures, and the root has signed the last two. So whoever checks needs only the root, even for an issuer that
//! is newer than all it knows.
//!
//! Neither signature of the device's key would do alone. A server's key can be stolen, and sign any badge. A token may be
//! left lying about once it is used, and only a server knows that it has been.

use seamline_core::{
    Binding, DeviceId, Distrust, EditionId, Identity, Incarnation, Issuance, Issuer, KeyPrint, Revocation,
    Role, Scope, Topology, codec,
};
use serde::{Deserialize, Serialize};

use crate::signature::{Pair, PublicKey, Recoverable, SecretKey};
use crate::{Enrolled, InvalidCredentials, Token, legacy};

const ISSUER_PREFIX: &str = "seamline issuer 1";
const BADGE_PREFIX: &str = "seamline badge 2";
const MANDATE_PREFIX: &str = "seamline mandate 1";
const ENDORSEMENT_PREFIX: &str = "seamline endorsement 1";
const STATEMENT_PREFIX: &str = "seamline statement 3";
pub(crate) const REVOCATION_PREFIX: &str = "seamline revocation 1";

/// The start of a key's hash. It says which of the keys that fit a signature has signed, and so tells a statement
/// that was altered from one by a stranger.
type Hint = [u8; 3];

/// Signs statements as one device, and checks those of its cluster's other devices.
pub struct Notary {
    key: SecretKey,
    endorsement: Endorsement,
    root: PublicKey,
}

/// Who signed a statement, on the word of its token and of one of the cluster's servers. The device may have been revoked
/// since, and the server [shut out](Self::is_believed).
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
    /// The same, whatever its terms.
    pub binding: Binding,
    /// The incarnation of the cluster that its token was made for.
    pub token_incarnation: Incarnation,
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

/// The root's word that a key is the secret of a device's token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mandate {
    pub incarnation: Incarnation,
    signature: Pair,
}

/// A device's badge, with its token's word that this is the one that it was traded for. The device keeps no more of its
/// token, so whoever steals the device can endorse no other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    badge: Badge,
    mandate: Mandate,
    signature: Recoverable,
}

/// The three keys that have signed a statement and its badge.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Keys {
    device: PublicKey,
    issuer: PublicKey,
    token: PublicKey,
}

impl Notary {
    /// The notary of a device that has enrolled.
    pub fn new(Enrolled { credentials, endorsement, .. }: &Enrolled) -> Result<Self, InvalidCredentials> {
        let root = PublicKey::of_certificate(&credentials.root);
        let root = root.ok_or_else(|| InvalidCredentials::because("the root's key is not P-256"))?;
        Ok(Self { key: SecretKey::load(&credentials.key)?, endorsement: *endorsement, root })
    }

    /// The statement with about 350 bytes of proof. It is good only for this purpose, such as `"ticket"`.
    pub fn sign(&self, purpose: &str, statement: &[u8]) -> Vec<u8> {
        let signature = self.key.sign(&(STATEMENT_PREFIX, purpose, statement, &self.endorsement));
        codec::encode(&(statement, &self.endorsement, signature, hint(self.key.public())))
    }

    /// Whether a token is for this device's cluster.
    pub fn is_of_cluster(&self, token: &Token) -> bool {
        PublicKey::of_certificate(token.root()) == Some(self.root)
    }

    /// Whether this cluster's authority has signed a revocation. The device may have been reinstated since.
    pub fn is_true(&self, Revocation { device, number, seal }: &Revocation) -> bool {
        codec::decode(seal).is_ok_and(|seal| self.root.has_signed(&(REVOCATION_PREFIX, device, number), seal))
    }

    /// Checks what [`Self::sign`] made on any device, and returns the statement.
    pub fn verify<'a>(&self, purpose: &str, signed: &'a [u8]) -> Result<(Signatory, &'a [u8]), Unproven> {
        self.verify_unless(purpose, signed, |_| false)
    }

    /// The same, but it also believes the devices that the cluster had before its root was replaced.
    pub fn verify_in<'a>(
        &self,
        topology: &Topology,
        purpose: &str,
        signed: &'a [u8],
    ) -> Result<(Signatory, &'a [u8]), Unproven> {
        self.verify_unless(purpose, signed, |key| legacy::has(topology, key, self.root))
    }

    /// The root need not have vouched for the badge of a key that `is_known`.
    fn verify_unless<'a>(
        &self,
        purpose: &str,
        signed: &'a [u8],
        is_known: impl Fn(KeyPrint) -> bool,
    ) -> Result<(Signatory, &'a [u8]), Unproven> {
        let (statement, endorsement, signature, due): (&[u8], Endorsement, Pair, Hint) =
            codec::decode(signed).map_err(|_| Unproven::Unreadable)?;
        let message = (STATEMENT_PREFIX, purpose, statement, &endorsement);
        let mut keys = Recoverable::choices(signature).filter_map(|it| it.signer(&message));
        let key = keys.find(|&key| hint(key) == due).ok_or(Unproven::Altered)?;
        let keys = endorsement.keys(key).ok_or(Unproven::Foreign)?;
        let known = || Some(endorsement.signatory(key)).filter(|signatory| is_known(signatory.key));
        Ok((self.signatory(endorsement, keys).or_else(known).ok_or(Unproven::Foreign)?, statement))
    }

    /// The keys that [`Self::verify`] works out from this device's signatures.
    pub(crate) fn keys(&self) -> Option<Keys> {
        self.endorsement.keys(self.key.public())
    }

    /// The same as [`Self::verify`] for a signer that spells its keys out, which is far quicker than working them out.
    pub(crate) fn verify_with<'a>(
        &self,
        keys: Keys,
        purpose: &str,
        signed: &'a [u8],
    ) -> Option<(Signatory, &'a [u8])> {
        let (statement, endorsement, signature, _): (&[u8], Endorsement, Pair, Hint) =
            codec::decode(signed).ok()?;
        let badge = endorsement.badge;
        let are_signers =
            keys.device.has_signed(&(STATEMENT_PREFIX, purpose, statement, &endorsement), signature)
                && badge.signature.is_by(keys.issuer, &(BADGE_PREFIX, badge.holder, keys.device))
                && endorsement.signature.is_by(keys.token, &(ENDORSEMENT_PREFIX, badge, keys.device));
        Some((are_signers.then(|| self.signatory(endorsement, keys))??, statement))
    }

    /// Whose badge this is, if the root vouches for the keys that have signed it.
    fn signatory(&self, endorsement: Endorsement, keys: Keys) -> Option<Signatory> {
        let (device, home, role, _) = endorsement.badge.holder;
        let is_vouched_for = endorsement.badge.commission.is_for(keys.issuer, self.root)
            && endorsement.mandate.is_for((device, home, role), keys.token, self.root);
        is_vouched_for.then(|| endorsement.signatory(keys.device))
    }
}

impl Signatory {
    /// Whether its badge still counts. If its issuer is shut out, it must be on the roll, unless a restore may have lost
    /// its enrolment. No issuer has enrolled a token that was made after its own time.
    pub fn is_believed(self, distrust: &Distrust) -> bool {
        distrust.believes(self.issuer, self.key)
            || self.token_incarnation <= self.issuer.incarnation
                && distrust.may_have_lost(self.issuer, self.binding)
    }

    /// For checking its role. A badge leaves out the device's name, so its id stands in.
    pub fn identity(self) -> Identity {
        Identity { device: self.device, name: self.device.to_string(), home: self.home, role: self.role }
    }
}

impl Commission {
    pub(crate) fn new(issuer: Issuer, key: PublicKey, root: &SecretKey) -> Self {
        Self { issuer, signature: root.sign(&(ISSUER_PREFIX, issuer, key)) }
    }

    pub(crate) fn is_for(self, key: PublicKey, root: PublicKey) -> bool {
        root.has_signed(&(ISSUER_PREFIX, self.issuer, key), self.signature)
    }
}

impl Mandate {
    pub(crate) fn new(
        holder: (DeviceId, Scope, Role),
        incarnation: Incarnation,
        key: PublicKey,
        root: &SecretKey,
    ) -> Self {
        Self { incarnation, signature: root.sign(&(MANDATE_PREFIX, holder, incarnation, key)) }
    }

    pub(crate) fn is_for(self, holder: (DeviceId, Scope, Role), key: PublicKey, root: PublicKey) -> bool {
        root.has_signed(&(MANDATE_PREFIX, holder, self.incarnation, key), self.signature)
    }
}

impl Endorsement {
    pub(crate) fn new(badge: Badge, key: PublicKey, (mandate, token): (Mandate, &SecretKey)) -> Self {
        Self { badge, mandate, signature: token.sign_recoverably(&(ENDORSEMENT_PREFIX, badge, key)) }
    }

    /// Who the holder of a key says that it is.
    fn signatory(self, key: PublicKey) -> Signatory {
        let (device, home, role, (edition, _)) = self.badge.holder;
        Signatory {
            device,
            home,
            role,
            edition,
            issuer: self.badge.commission.issuer,
            key: KeyPrint::new(self.badge.holder, &key.hash()),
            binding: Binding::new(device, &key.hash()),
            token_incarnation: self.mandate.incarnation,
        }
    }

    fn keys(self, device: PublicKey) -> Option<Keys> {
        let issuer = self.badge.signature.signer(&(BADGE_PREFIX, self.badge.holder, device))?;
        let token = self.signature.signer(&(ENDORSEMENT_PREFIX, self.badge, device))?;
        Some(Keys { device, issuer, token })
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
