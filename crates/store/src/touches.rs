//! Which batches may have edited which scopes, hosted here or not.
//!
//! If a batch is lost from every log, a state that includes it can then tell the hosts of another scope that they need
//! nothing of it.

use std::collections::BTreeMap;

use seamline_core::{Position, Scope};
use serde::{Deserialize, Serialize};

use crate::frontier::Frontier;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Touches {
    /// The last batch of each lane that touched each scope.
    last: BTreeMap<Scope, Frontier>,
    /// The batches that were skipped, and so may have touched any.
    unknown: Frontier,
}

impl Touches {
    /// With no scope, this batch and those before it in its lane may have touched any.
    pub fn note(&mut self, scope: Option<Scope>, position: Position) {
        scope.map_or(&mut self.unknown, |scope| self.last.entry(scope).or_default()).advance(position);
    }

    pub fn absorb(&mut self, other: Self) {
        self.unknown.extend(other.unknown.positions());
        for (scope, last) in other.last {
            self.last.entry(scope).or_default().extend(last.positions());
        }
    }

    /// Takes the word that none of the batches concerned touched a scope after this one, in its lane.
    pub fn lower(&mut self, scope: Scope, to: Position) {
        if let Some(last) = self.last.get_mut(&scope).filter(|last| last.number(to.lane) > to.number) {
            let lowered = last.positions().map(|it| if it.lane == to.lane { to } else { it });
            *last = lowered.filter(|it| it.number > 0).collect();
        }
    }

    /// Includes every batch that touched a scope.
    pub fn of(&self, scope: Scope) -> Frontier {
        let known = self.last.get(&scope).into_iter().flat_map(Frontier::positions);
        known.chain(self.unknown.positions()).collect()
    }

    /// The same, as far as concerns the batches in `bound`.
    pub fn within(&self, bound: &Frontier) -> Self {
        let last = self.last.iter().map(|(&scope, last)| (scope, last.meet(bound))).collect();
        Self { last, unknown: self.unknown.meet(bound) }
    }
}
