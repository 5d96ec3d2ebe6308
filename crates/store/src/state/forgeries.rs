//! What a scope kept of the forgeries that it has met, as a chain of hashes that counts in its digest.
//!
//! Hosts compare a sum of [fingerprints](super::fingerprints). A forger who has the fingerprints' key, and chooses for many
//! pairs of groups which host merges which, can search for a split whose sums are equal, since each term depends on one
//! choice. The chain is one more term, which depends on them all. That leaves no search better than one for a collision.
//!
//! Hosts that kept the same groups differ too if they met the others in another order, or on either side of an upgrade.
//! That costs a copy of the scope, which brings the chain with it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use seamline_core::{Dot, Fingerprint, Scope, WriterId};

use super::State;
use super::fingerprints::Fingerprints;
use super::layout::{self, Changes, Drawer};
use crate::disk::Result;

/// The chain's end is kept as the fingerprint of a late group that no writer can have.
const END: Dot = Dot { writer: WriterId([0; 10]), sequence: 0 };

fn link_of(scope: Scope, dot: Dot) -> Vec<u8> {
    layout::fingerprint(scope, Drawer::Late, Dot { writer: dot.writer.derive("forged", &[]), ..dot })
}

impl State {
    /// Whether a scope has ever met two groups under one of a writer's dots after this one, on whatever host or release.
    pub fn has_met_forgery_after(&self, scope: Scope, dot: Dot) -> Result<bool> {
        let from = link_of(scope, Dot { sequence: dot.sequence.saturating_add(1), ..dot });
        let mut has_met = false;
        self.store.scan(&from, &link_of(scope, Dot { sequence: u64::MAX, ..dot }), &mut |_, _| {
            has_met = true;
            ControlFlow::Break(())
        })?;
        Ok(has_met)
    }

    /// Adds a link for each forged dot that has none, since a copy may replay what its source had met already.
    ///
    /// Returns the scopes whose digests have changed.
    pub(super) fn chain_forgeries(
        &mut self,
        forged: &[(Scope, Dot)],
        coming: &Fingerprints,
        changes: &mut Changes,
    ) -> Result<Vec<Scope>> {
        let (mut ends, mut met) = (BTreeMap::<Scope, Fingerprint>::new(), BTreeSet::new());
        for &(scope, dot) in forged.iter().filter(|&&it| met.insert(it)) {
            let link = link_of(scope, dot);
            if self.store.get(&link)?.is_some() {
                continue;
            }
            let end = match ends.get(&scope) {
                Some(&end) => end,
                None => self.take_out_end(scope)?,
            };
            let kept = self.fingerprint(scope, dot, coming)?.unwrap_or_default();
            ends.insert(scope, self.fingerprint_key.link(end, dot, kept));
            self.add_late(scope, link, Fingerprint::default(), changes);
        }
        for (&scope, &end) in &ends {
            self.add_late(scope, layout::fingerprint(scope, Drawer::Late, END), end, changes);
        }
        Ok(ends.into_keys().collect())
    }

    /// Reads the chain's end, which is about to change, and takes it out of its scope's digest.
    fn take_out_end(&mut self, scope: Scope) -> Result<Fingerprint> {
        let key = layout::fingerprint(scope, Drawer::Late, END);
        let Some(end) = layout::load(&*self.store, &key)? else { return Ok(Fingerprint::default()) };
        self.kept_mut(scope).digest.subtract_late(&key, end);
        Ok(end)
    }

    fn add_late(&mut self, scope: Scope, key: Vec<u8>, value: Fingerprint, changes: &mut Changes) {
        self.kept_mut(scope).digest.add(scope, &key, &value);
        changes.push((key, Some(value.to_vec())));
    }
}
