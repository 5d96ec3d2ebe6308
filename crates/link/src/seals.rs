//! Signing the [seals](Seal) of rights, and checking those that a device shows.
//!
//! A seal carries the root's word for the key that signed it. So any server can check it, also after a restore, which gives
//! every server a new key.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{Seal, SealedRight, SealedRoot, TreeHash};
use seamline_core::{Bytes, DeviceId, Edit, Identity, Issuer, codec};

use crate::ServerIdentity;
use crate::notary::Commission;
use crate::signature::PublicKey;

const PREFIX: &str = "seamline rights 1";

/// What has been found true in one upload. Most of its seals are by a few servers, and many share a signature.
struct Checker {
    root_key: Option<PublicKey>,
    device: DeviceId,
    keys: BTreeMap<Bytes, (Issuer, PublicKey)>,
    roots: BTreeSet<(Issuer, TreeHash)>,
}

impl ServerIdentity {
    /// Signs a seal that this server has made. Only a connection's first needs the commission.
    pub fn sign_seal(&self, seal: &mut Seal, is_first: bool) {
        let key = &self.device_issuer.secret;
        if let SealedRoot::Unsigned(root) = seal.root {
            seal.root = SealedRoot::Signed(key.sign(&(PREFIX, root)));
        }
        if is_first {
            seal.commission = codec::encode(&(self.commission, key.public())).into();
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
        let is_true =
            self.roots.contains(&(*issuer, root)) || self.key_in(commission).is_some_and(has_signed);
        self.roots.extend(is_true.then_some((*issuer, root)));
        is_true
    }

    fn key_in(&mut self, bytes: &Bytes) -> Option<(Issuer, PublicKey)> {
        if !self.keys.contains_key(bytes) {
            let (commission, key): (Commission, PublicKey) = codec::decode(bytes).ok()?;
            let is_true = commission.is_for(key, self.root_key?);
            self.keys.extend(is_true.then(|| (bytes.clone(), (commission.issuer, key))));
        }
        self.keys.get(bytes).copied()
    }
}
