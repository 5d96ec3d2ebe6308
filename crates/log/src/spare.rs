//! Keeping a scope although the log skips batches that its state never had.
//!
//! If no log has a batch, the servers whose states lack it must copy their scopes, and a scope whose hosts all lack it has
//! no source. But a state that includes the batch knows what it [touched](Touches). A scope is *spared* if:
//!
//! 1. Its host has merged every batch that touched it in the lanes that are skipped, so no edit is left out.
//! 2. Its host's log has every other that touched it and may be in the lost batches' past. The log cannot tell what those
//!    came after, so whatever follows them could otherwise be merged before its causes.
//!
//! The first goes by the checkpoint, and the log keeps the grounds with its skip, so a crash takes nothing back.
//!
//! Several lost batches of one lane are skipped one at a time. Between two, the host appends what the first had stranded, so
//! that its log has the past of the second.

use std::collections::BTreeMap;

use seamline_core::{Position, Scope, fail_point};
use seamline_store::disk::Result;
use seamline_store::{Frontier, Touches};
use serde::{Deserialize, Serialize};

use super::{Lanes, StoreSummary};
use crate::Context;

/// For some scopes, a frontier with all the batches that each needs before a skip.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Needs(BTreeMap<Scope, Frontier>);

/// A batch that this log lacked of its state, when it lacked no others but later ones of that lane, and what it and its past may have touched.
pub(super) struct Loss {
    batch: Position,
    touches: Touches,
}

impl Needs {
    /// Those that are met, if a log that has `held` skips to `base`. It forgets all that it had of the lanes that it skips.
    pub fn met(&self, base: &Frontier, held: &Frontier, applied: &Frontier) -> Self {
        let stays_in_log =
            |last: Position| held.includes(last) && held.number(last.lane) >= base.number(last.lane);
        let is_met = |needed: &Frontier| {
            needed.beyond(applied).all(stays_in_log) || fail_point!("lost-edits-are-passed-over")
        };
        Self(
            self.0
                .iter()
                .filter(|(_, needed)| is_met(needed))
                .map(|(&scope, it)| (scope, it.clone()))
                .collect(),
        )
    }

    pub fn scopes(&self) -> Vec<Scope> {
        self.0.keys().copied().collect()
    }
}

impl Lanes {
    /// Call it before the log skips the batch. What the log holds until then includes all that batch's past.
    pub(super) fn size_up(&self, batch: Position, state: &StoreSummary) -> Result<Loss> {
        let mut touches = state.touches.within(&self.log.held().positions().chain([batch]).collect());
        // The state knows only each scope's last touch. If that is later, the batches between say where the one before was.
        for number in batch.number + 1..=state.frontier().number(batch.lane) {
            let Some(later) = self.log.read_stranded(Position { number, ..batch })? else { continue };
            for share in later.contents.shares.iter().filter(|_| !fail_point!("later-edit-strands-scope")) {
                touches.lower(share.scope, Position { number: number.saturating_sub(share.gap), ..batch });
            }
        }
        Ok(Loss { batch, touches })
    }

    /// Where a peer that has `have` must skip to next, and what was touched by the batches on the way, and by their past.
    pub(super) fn next_skip(&self, have: &Frontier, context: &Context) -> (Frontier, Touches) {
        let base = self.forgotten();
        let is_all_it_lacks = |Loss { batch, .. }: &&Loss| {
            base.beyond(have).map(|last| last.lane).eq([batch.lane])
                && have.number(batch.lane) + 1 == batch.number
        };
        // A peer goes by the base to tell whether this server is about to give its scopes up.
        match self.losses.iter().find(is_all_it_lacks).filter(|_| context.state.frontier().covers(&base)) {
            Some(Loss { batch, touches }) => {
                let others = base.positions().filter(|last| last.lane != batch.lane);
                (others.chain([*batch]).collect(), touches.clone())
            }
            None => (base, context.state.touches.clone()),
        }
    }

    /// The scopes here that can do without a skip to `base`, going by the word of a state that includes it.
    pub(super) fn spare(&self, base: &Frontier, touches: &Touches, context: &Context) -> Needs {
        let checkpoint = &context.state.checkpoint;
        let scopes = context
            .state
            .scopes()
            .filter(|scope| checkpoint.scopes.contains(scope) && !fail_point!("untouched-scope-is-stranded"));
        let needs = Needs(scopes.map(|scope| (scope, touches.of(scope))).collect());
        needs.met(base, self.log.held(), &checkpoint.frontier)
    }
}
