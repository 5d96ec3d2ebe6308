//! Signing the [seals](Seal) of rights, and checking those that a device shows.
//!
//! A seal carries the root's word for its server's key, and that key's word for the sealing key. So any server can check it,
//! also after a restore, which gives every server a new key.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{Seal, SealedRight, SealedRoot, TreeHash};
use seamline_core::{Bytes, DeviceId, Edit, Identity, Issuer, KeyPrint, codec};

use crate::ServerIdentity;
use crate::credentials::generate_key;
use crate::notary::Commission;
use crate::signature::{PublicKey, Recoverable, SecretKey};

const PREFIX: &str = "seamline rights 1";
const KEY_PREFIX: &str = "seamline sealing key 1";

/// The key that signs one process's seals. It is never written down, so no stolen disk or key file has it.
pub(crate) struct SealingKey {
    secret: SecretKey,
    commission: Bytes,
}

impl SealingKey {
    pub fn draw(commission: Commission, issuer_key: &SecretKey) -> Self {
        let secret = SecretKey::load(&generate_key().serialize_der()).expect("a fresh key is P-256");
        let word = issuer_key.sign_recoverably(&(KEY_PREFIX, secret.public()));
        Self { commission: codec::encode(&(commission, secret.public(), word)).into(), secret }
    }
}

/// What has been found true in one upload. Most of its seals are by a few servers, and many share a signature.
struct Checker {
    root_key: Option<PublicKey>,
    device: DeviceId,
    keys: BTreeMap<Bytes, (Issuer, PublicKey)>,
    /// Each with its commission, since one server's sealing keys need not all count.
    roots: BTreeSet<(Issuer, Bytes, TreeHash)>,
}

impl ServerIdentity {
    /// Stands for the key with which [`Self::sign_seal`] signs. Each reading of a key file draws another.
    pub fn sealing_key(&self) -> KeyPrint {
        KeyPrint::of_sealing_key(&self.sealing_key.commission)
    }

    /// Signs a seal that this server has made. Only a connection's first needs the commission.
    pub fn sign_seal(&self, seal: &mut Seal, is_first: bool) {
        let SealingKey { secret, commission } = &self.sealing_key;
        if let SealedRoot::Unsigned(root) = seal.root {
            seal.root = SealedRoot::Signed(secret.sign(&(PREFIX, root)));
        }
        if is_first {
            seal.commission = commission.clone();
        }
    }

    /// Leaves a device's groups with only the seals that the servers they name have signed. It drops all that follow a false
    /// one unchecked, since the device pays only for what is left.
    pub fn keep_true_seals(&self, groups: &mut [Vec<Edit>], holder: &Identity) {
        let root_key = PublicKey::of_certificate(&self.credentials().root);
        let mut checker =
            Checker { root_key, device: holder.device, keys: BTreeMap::new(), roots: BTreeSet::new() };
        let mut are_true = true;
        for edits in groups {
            for right in SealedRight::take_from(edits) {
                are_true = are_true && checker.is_true(&right);
                edits.extend(are_true.then(|| right.edit(holder.home)));
            }
        }
    }
}

impl Checker {
    fn is_true(&mut self, right: &SealedRight) -> bool {
        let Some(Seal { issuer, commission, root: SealedRoot::Signed(signature) }) = &right.seal else {
            return false;
        };
        let root = right.root(self.device);
        let has_signed = |(owner, key): (Issuer, PublicKey)| {
            owner == *issuer && key.has_signed(&(PREFIX, root), *signature)
        };
        let signed = (*issuer, commission.clone(), root);
        let is_true = self.roots.contains(&signed) || self.key_in(commission).is_some_and(has_signed);
        self.roots.extend(is_true.then_some(signed));
        is_true
    }

    fn key_in(&mut self, bytes: &Bytes) -> Option<(Issuer, PublicKey)> {
        if !self.keys.contains_key(bytes) {
            let (commission, key, word): (Commission, PublicKey, Recoverable) = codec::decode(bytes).ok()?;
            let is_true = commission.is_for(word.signer(&(KEY_PREFIX, key))?, self.root_key?);
            self.keys.extend(is_true.then(|| (bytes.clone(), (commission.issuer, key))));
        }
        self.keys.get(bytes).copied()
    }
}
