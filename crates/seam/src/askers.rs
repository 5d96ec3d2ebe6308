//! What a leader knows of where its requests come from, and the requests that wait until it has caught up with that.
//!
//! Requests are small, and overtake the batches of their router's site. So a leader may lack a refund, or a change to the catalog,
//! that the asking device has already seen. A grant is right all the same. But a refusal that is kept for good is made only by
//! a cut that includes the router's.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::Demand;
use seamline_core::{Moment, Position};

use super::queue::{Asked, Sender};

/// Any more are left to their routers' next copies.
const WAITING_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Askers {
    /// The routers' cuts that the leader's may lack.
    cuts: BTreeMap<Sender, Position>,
    /// The holds that came with a cut, each with what the other tills of its site want, if that site has said.
    holds: BTreeMap<Sender, Option<Demand>>,
    waiting: Vec<Asked>,
}

impl Askers {
    pub fn note_cut(&mut self, sender: Sender, cut: Position) {
        self.cuts.insert(sender, cut);
    }

    pub fn note_hold(&mut self, sender: Sender, neighbours: Option<Demand>) {
        self.holds.insert(sender, neighbours);
    }

    /// Whether a request is a hold whose router takes what a site says of its tills on to the item's own seam.
    pub fn passes_on_demand(&self, sender: Sender) -> bool {
        self.holds.contains_key(&sender)
    }

    pub fn neighbours(&self, sender: Sender) -> Option<Demand> {
        *self.holds.get(&sender)?
    }

    /// Whether a request's router had something that the leader lacks.
    pub fn is_ahead(&self, sender: Sender) -> bool {
        self.cuts.contains_key(&sender)
    }

    pub fn wait(&mut self, asked: Asked, unanswered: &mut BTreeSet<Sender>) {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push(asked);
        } else {
            unanswered.remove(&asked.sender);
        }
    }

    /// Takes what the leader's cut includes, and forgets the requests that are over. Returns the cuts that any still wait for.
    pub fn follow(
        &mut self,
        now: Moment,
        includes: impl Fn(Position) -> bool,
        unanswered: &mut BTreeSet<Sender>,
    ) -> Vec<Position> {
        for late in self.waiting.extract_if(.., |asked| asked.deadline <= now) {
            unanswered.remove(&late.sender);
        }
        self.cuts.retain(|sender, cut| unanswered.contains(sender) && !includes(*cut));
        self.holds.retain(|sender, _| unanswered.contains(sender));
        self.waiting.iter().filter_map(|asked| self.cuts.get(&asked.sender)).copied().collect()
    }

    pub fn has_due(&self) -> bool {
        self.waiting.iter().any(|asked| !self.is_ahead(asked.sender))
    }

    pub fn take_due(&mut self) -> impl Iterator<Item = Asked> {
        self.waiting.extract_if(.., |asked| !self.cuts.contains_key(&asked.sender))
    }
}
