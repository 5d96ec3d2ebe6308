//! The devices of a cluster whose root has been replaced, so that the tickets which they signed still admit.
//!
//! The old root may have leaked, so nothing that it signed is believed. The new root names each key that had enrolled
//! instead. Its list is the seal of the root scope, which reaches every device with the topology, and which no server and no
//! deputy can forge.

use std::collections::BTreeSet;

use seamline_core::{KeyPrint, SealedScope, Topology, codec};

use crate::signature::{Pair, PublicKey, SecretKey};

const PREFIX: &str = "seamline legacy 1";

/// Seals these keys, with any that the topology's own seal has from an earlier replacement.
pub(crate) fn seal(
    topology: &Topology,
    keys: impl Iterator<Item = KeyPrint>,
    root: &SecretKey,
) -> SealedScope {
    let earlier = listed(topology).map(|(keys, _)| keys).unwrap_or_default();
    let keys = Vec::from_iter(BTreeSet::from_iter(keys.chain(earlier)));
    let seal = codec::encode(&(&keys, root.sign(&(PREFIX, &keys)))).into();
    SealedScope { scope: topology.root, is_for_stock: false, seal }
}

pub(crate) fn has(topology: &Topology, key: KeyPrint, root: PublicKey) -> bool {
    listed(topology).is_some_and(|(keys, signature)| {
        keys.binary_search(&key).is_ok() && root.has_signed(&(PREFIX, &keys), signature)
    })
}

fn listed(topology: &Topology) -> Option<(Vec<KeyPrint>, Pair)> {
    codec::decode(&topology.sealed_scopes.get(&topology.root)?.seal).ok()
}
