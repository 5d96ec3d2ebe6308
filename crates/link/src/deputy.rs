//! An operator's certificate, with which the root's key can stay in a safe. Its holder is a *deputy* of the root.
//!
//! A deputy's certificate can sign no other. Its key signs only what a server checks when it is used, and so what a
//! revocation ends: the connection itself, and a token with its warrant.
//!
//! Gates check the root's mandate on every ticket, with no network and whatever their release. So a deputy that runs the
//! cluster comes with *blanks*: devices whose mandates the root has signed in advance, and whose names the deputy fills in.
//!
//! A device that has enrolled stays when its deputy is revoked. So every id that a deputy may warrant begins as its own
//! does, which lets anybody list those devices.

use std::collections::BTreeMap;

use derive_more::Display;
use pem::Pem;
use seamline_core::{DeviceId, Identity, Incarnation, Revocation, Role, Scope, Topology, codec};
use seamline_platform::time::SystemTime;
use serde::{Deserialize, Serialize};

use crate::authority::{CERTIFICATE, KEY, cluster_name, read_pem, write_pem};
use crate::notary::{Mandate, REVOCATION_PREFIX};
use crate::signature::{Pair, PublicKey, Scalar, SecretKey};
use crate::token::{Maker, draw_secret};
use crate::{Caller, Credentials, InvalidCredentials, InvalidToken, Token, tls, unix_seconds};

const APPOINTMENT_PREFIX: &str = "seamline appointment 1";
const BLANKS: &str = "SEAMLINE BLANKS";
/// The part of an id that a deputy's devices share with it. A tag, and a binding, come of the rest.
const FAMILY_MASK: u64 = u64::MAX << 40;

/// What a deputy may do. Each power includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    /// See all that the console shows.
    #[display("look")]
    Look,
    /// Take backups.
    #[display("backup")]
    Backup,
    /// Make tokens, and give every order that needs no signature of the root's.
    #[display("run")]
    Run,
}

/// What a deputy is appointed to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// A deputy is revoked as a device is, by this id.
    pub id: DeviceId,
    /// What it may do.
    pub power: Power,
    /// A restore can lose a revocation, so it ends every appointment.
    pub incarnation: Incarnation,
    /// When it ends otherwise, in seconds since 1970.
    pub expires_unix_s: u64,
}

/// The root's word that a key is a deputy's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Appointment {
    pub terms: Terms,
    key: PublicKey,
    signature: Pair,
}

/// A deputy's secret.
pub struct Deputy {
    credentials: Credentials,
    pub(crate) appointment: Appointment,
    pub(crate) key: SecretKey,
    blanks: Blanks,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Blanks {
    roles: Vec<Role>,
    by_home: BTreeMap<Scope, Vec<Blank>>,
}

#[derive(Serialize, Deserialize)]
struct Blank {
    device: DeviceId,
    secret: Scalar,
    /// One for each role. A token has only that of its own.
    mandates: Vec<Mandate>,
}

impl Terms {
    /// Whether an id is one that this deputy may give to a device. One other id in 16 million is too.
    pub fn covers(&self, device: DeviceId) -> bool {
        Self::are_kin(self.id, device)
    }

    /// The same for the deputy with this id.
    pub fn are_kin(deputy: DeviceId, device: DeviceId) -> bool {
        (deputy.0 ^ device.0) & FAMILY_MASK == 0
    }

    /// A random id that it covers.
    pub fn draw_device(&self) -> DeviceId {
        DeviceId(self.id.0 & FAMILY_MASK | rand::random::<u64>() & !FAMILY_MASK)
    }
}

impl Appointment {
    pub fn new(terms: Terms, key: PublicKey, root: &SecretKey) -> Self {
        Self { terms, key, signature: root.sign(&(APPOINTMENT_PREFIX, terms, key)) }
    }

    /// The deputy's key, if the root lets that sign for a device.
    pub fn key_for(self, device: DeviceId, root: PublicKey) -> Option<PublicKey> {
        let is_entitled = self.terms.power == Power::Run && self.terms.covers(device);
        (is_entitled && root.has_signed(&(APPOINTMENT_PREFIX, self.terms, self.key), self.signature))
            .then_some(self.key)
    }
}

impl Blanks {
    pub fn sign(topology: &Topology, devices: &[(Scope, DeviceId)], root: &SecretKey) -> Self {
        let defined = topology.roles.defined().map(|(role, _)| role);
        let mut blanks =
            Self { roles: defined.chain([Role::Member, Role::Operator]).collect(), ..Self::default() };
        for &(home, device) in devices {
            let (secret, key) = draw_secret();
            let sign = |&role| Mandate::new((device, home, role), topology.incarnation, key, root);
            let mandates = blanks.roles.iter().map(sign).collect();
            blanks.by_home.entry(home).or_default().push(Blank { device, secret, mandates });
        }
        blanks
    }

    fn of(&self, home: Scope, role: Role) -> impl Iterator<Item = (DeviceId, Scalar, Mandate)> {
        let place = self.roles.iter().position(|&it| it == role);
        let blanks = self.by_home.get(&home).into_iter().flatten();
        blanks.filter_map(move |blank| Some((blank.device, blank.secret, *blank.mandates.get(place?)?)))
    }
}

impl Deputy {
    pub(crate) fn new(credentials: Credentials, blanks: Blanks) -> Result<Self, InvalidCredentials> {
        let appointment = credentials.chain.first().and_then(|own| crate::certificate::appointment(own));
        let appointment = appointment.filter(|_| matches!(credentials.holder(), Some(Caller::Deputy(_))));
        let appointment = appointment.filter(|_| tls::is_certified(&credentials)).ok_or_else(|| {
            InvalidCredentials::because("the certificate is damaged, or is not an operator's")
        })?;
        Ok(Self { key: SecretKey::load(&credentials.key)?, credentials, appointment, blanks })
    }

    /// Reads what [`Self::to_pem`] wrote.
    pub fn from_pem(text: &str) -> Result<Self, InvalidCredentials> {
        let [certificate, key, root, blanks] = read_pem(text, "an operator's certificate")?;
        let blanks = codec::decode(&blanks).map_err(InvalidCredentials::because)?;
        Self::new(Credentials { root, chain: vec![certificate], key }, blanks)
    }

    /// Its certificate and key, the root, and its blanks.
    pub fn to_pem(&self) -> String {
        let Credentials { root, chain, key } = self.credentials.clone();
        write_pem(vec![
            Pem::new(CERTIFICATE, chain.concat()),
            Pem::new(KEY, key),
            Pem::new(CERTIFICATE, root),
            Pem::new(BLANKS, codec::encode(&self.blanks)),
        ])
    }

    /// What it is appointed to.
    pub fn terms(&self) -> Terms {
        self.appointment.terms
    }

    /// What it calls servers with.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// As [`crate::Authority::cluster_name`].
    pub fn cluster_name(&self) -> String {
        cluster_name(&self.credentials.root)
    }

    /// The ids that it has blanks for, with this home and role. Each is good for one device.
    pub fn blanks(&self, home: Scope, role: Role) -> impl Iterator<Item = DeviceId> {
        self.blanks.of(home, role).map(|(device, ..)| device)
    }

    /// A token, which expires with the deputy at the latest. Unless the device has a blank, no other will believe its statements.
    pub fn token_for(
        &self,
        topology: &Topology,
        identity: Identity,
        expires: SystemTime,
    ) -> Result<Token, InvalidToken> {
        let Identity { device, home, role, .. } = identity;
        let blank = self.blanks.of(home, role).find(|blank| blank.0 == device);
        let secret = blank.map(|(_, secret, mandate)| (secret, mandate)).unwrap_or_else(|| {
            let (secret, key) = draw_secret();
            (secret, Mandate::new((device, home, role), self.terms().incarnation, key, &self.key))
        });
        let expires_unix_s = unix_seconds(expires).min(self.terms().expires_unix_s);
        Token::sign(identity, topology, expires_unix_s, (&self.credentials.root, Maker::Deputy(self)), secret)
    }

    /// A revocation that counts only over the deputy's own connection. No device believes it.
    pub fn revoke(&self, device: DeviceId, number: u32) -> Revocation {
        let seal = codec::encode(&self.key.sign(&(REVOCATION_PREFIX, device, number))).into();
        Revocation { device, number, seal }
    }
}
