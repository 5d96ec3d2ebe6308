//! Happens-before, rebuilt from what clients can know, with no help from the store's own metadata.
//!
//! An edit comes after the one before it on its device's disk, after all that its device had been shown when
//! it was asked, after the sale or line that it is about, and after the end of any line that had its units.
//! An edge that the record leaves in doubt is left out, so a missing cause is never a guess.

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashMapExt};
use rayon::prelude::*;

use super::origins::Sightings;
use super::owners::Resale;
use crate::Rule;
use crate::findings::Citation;
use crate::history::{Act, ActId, Change, Changes, Deed, Device, Fact, History, Look, Place, SaleId};
use crate::record::DeviceNumber;

/// The first nodes are the acts, under their own numbers.
pub type NodeId = u32;

/// An act, or else a fact that the record cannot pin on exactly one act.
pub struct Node {
    /// A copy of its sale's, as a walk passes millions of nodes that it wants only this of.
    pub place: Place,
    pub sale: SaleId,
    pub changes: Changes,
    pub causes: Vec<NodeId>,
}

pub struct Causes<'a> {
    history: &'a History,
    pub nodes: Vec<Node>,
    pub node_of: HashMap<Fact, NodeId>,
}

/// A fact that a replica must have, given another that it has.
pub struct Need<'a> {
    pub fact: Fact,
    pub place: &'a Place,
    node: NodeId,
    /// What comes directly after it, on the way back to `root`.
    dependent: NodeId,
    root: NodeId,
}

impl Need<'_> {
    pub fn rule(&self) -> Rule {
        if self.node == self.root { Rule::WholeGroups } else { Rule::CausalOrder }
    }
}

impl<'a> Causes<'a> {
    pub fn gather(history: &'a History, sightings: &Sightings, resales: &[Resale]) -> Self {
        let node = |act: &Act| Node {
            place: history.sales[act.sale].place,
            sale: act.sale,
            changes: act.saved().map(|saved| saved.changes.clone()).unwrap_or_default(),
            causes: act
                .saved()
                .and_then(|saved| saved.previous)
                .map(|previous| previous.0)
                .into_iter()
                .collect(),
        };
        let mut causes = Self {
            history,
            nodes: history.acts.par_iter().map(node).collect(),
            node_of: HashMap::with_capacity(history.acts.len()),
        };
        // A sale that nobody acted on is preloaded, and has no causes.
        for (sale, _) in history.sales.iter().filter(|(_, sale)| !sale.acts.is_empty()) {
            for fact in sightings.facts_of(sale) {
                causes.node(fact);
            }
        }
        for Resale { sold, after } in resales {
            let (sold, after) = (causes.node(*sold), causes.node(*after));
            causes.nodes[sold as usize].causes.push(after);
        }
        // Linking may add nodes, which need links too.
        let mut next = 0;
        while next < causes.nodes.len() {
            causes.link_to_subject(next);
            next += 1;
        }
        causes.link_to_sightings();
        causes
    }

    /// Says what is missing, and why it should be there.
    pub fn lack(&self, need: &Need) -> String {
        let missing = self.history.describe(need.fact);
        if need.node == need.root {
            return format!("without {missing}, of the same group");
        }
        let dependent = &self.nodes[need.dependent as usize];
        let link = match (self.act(need.dependent), self.act(need.node)) {
            _ if dependent.sale == need.fact.sale => "builds on",
            (Some(later), Some(earlier)) if later.device == earlier.device => {
                "was saved on the same device after"
            }
            _ if matches!(need.fact.change, Change::Ended(..)) => {
                "was made after seeing, or with units freed by,"
            }
            _ => "was made after seeing",
        };
        match dependent.changes.first().filter(|_| need.dependent != need.root) {
            Some(&change) => {
                let between = self.history.describe(Fact { sale: dependent.sale, change });
                format!("without {missing}: it depends on {between}, which {link} that")
            }
            None => format!("without {missing}: it {link} that"),
        }
    }

    pub fn cite(&self, need: &Need) -> impl Iterator<Item = Citation> {
        let later = [need.dependent, need.root].into_iter().filter_map(|node| self.act(node));
        later.chain(self.history.authors(need.fact).take(2)).map(|act| self.history.cite_act(act))
    }

    fn act(&self, node: NodeId) -> Option<&'a Act> {
        self.history.acts.get(node as usize)
    }

    fn node(&mut self, fact: Fact) -> NodeId {
        let (history, nodes) = (self.history, &mut self.nodes);
        *self.node_of.entry(fact).or_insert_with(|| {
            let sale = &history.sales[fact.sale];
            let maker = sale.acts.iter().find(|&&id| history.act(id).made(fact.change));
            if let Some(maker) = maker.filter(|_| history.authors(fact).count() == 1) {
                return maker.0;
            }
            let changes = Changes::from_elem(fact.change, 1);
            nodes.push(Node { place: sale.place, sale: fact.sale, changes, causes: Vec::new() });
            nodes.len() as NodeId - 1
        })
    }

    fn link_to_subject(&mut self, index: usize) {
        let (history, sale) = (self.history, self.nodes[index].sale);
        let was_added = |id| history.sales[sale].lines.iter().any(|line| line.made_by == Change::Added(id));
        let may_pend = || history.acts_on(sale).any(|act| matches!(act.deed, Deed::Sell { may_pend: true }));
        let may_be_on_trust =
            |change| history.acts_on(sale).any(|act| act.may_be_on_trust() && act.deed.could_make(change));
        for change in self.nodes[index].changes.clone() {
            let subject = match change {
                Change::Pending | Change::Declined | Change::Sold => continue,
                Change::Noted(_) if may_pend() => continue,
                Change::Scanned(_) if may_be_on_trust(change) => continue,
                Change::Ended(line, _) if was_added(line) => Change::Added(line),
                Change::Added(_) | Change::Ended(..) | Change::Scanned(_) | Change::Noted(_) => Change::Sold,
            };
            let cause = self.node(Fact { sale, change: subject });
            self.nodes[index].causes.push(cause);
        }
    }

    fn link_to_sightings(&mut self) {
        let mut looks = HashMap::<DeviceNumber, Vec<&Look>>::default();
        for view in &self.history.views {
            looks.entry(view.device).or_default().extend(&view.looks);
        }
        let seen_before = |(device, looks)| self.seen_before(&self.history.devices[&device], looks);
        let seen: Vec<_> = Vec::from_iter(looks).into_par_iter().flat_map_iter(seen_before).collect();
        for (act, causes) in seen {
            self.nodes[act.0 as usize].causes.extend(causes);
        }
    }

    /// For each of a device's saved acts, what it had been shown since the one before.
    fn seen_before(&self, device: &Device, mut looks: Vec<&Look>) -> Vec<(ActId, Vec<NodeId>)> {
        looks.sort_by_key(|look| look.told);
        let mut looks = looks.into_iter().peekable();
        let mut seen = Vec::new();
        for (run, &id) in device.runs.iter().flat_map(|run| run.saved.iter().map(move |id| (run, id))) {
            let act = self.history.act(id);
            // A settlement is timed by its event, which later looks may have overtaken.
            if matches!(act.deed, Deed::Settle) {
                continue;
            }
            let before = std::iter::from_fn(|| looks.next_if(|look| look.told.at_us < act.sent.at_us));
            let remembered = before.filter(|look| device.runs[look.run as usize].epoch == run.epoch);
            let facts = remembered.flat_map(|look| &look.facts);
            let mut causes: Vec<_> = facts.filter_map(|fact| self.node_of.get(fact).copied()).collect();
            causes.sort_unstable();
            causes.dedup();
            seen.push((id, causes));
        }
        seen
    }
}

/// Goes through the past of what one replica shows. A replica only gains facts, so each node is visited once.
pub struct Walk<'a> {
    causes: &'a Causes<'a>,
    visited: FixedBitSet,
    /// Nodes to visit, each with its dependent.
    stack: Vec<(NodeId, NodeId)>,
}

impl<'a> Walk<'a> {
    pub fn new(causes: &'a Causes<'a>) -> Self {
        Self { causes, visited: FixedBitSet::with_capacity(causes.nodes.len()), stack: Vec::new() }
    }

    /// Calls `require` with the rest of the group of `fact`, and with all of its past that is new to this walk.
    pub fn back_from_fact(&mut self, fact: Fact, mut require: impl FnMut(Need)) {
        if let Some(&root) = self.causes.node_of.get(&fact) {
            self.back_from(root, |need| {
                if need.fact != fact {
                    require(need);
                }
            });
        }
    }

    /// The same for an act, which is included.
    pub fn back_from_act(&mut self, act: ActId, require: impl FnMut(Need)) {
        self.back_from(act.0, require);
    }

    fn back_from(&mut self, root: NodeId, mut require: impl FnMut(Need)) {
        if !self.visited.put(root as usize) {
            self.stack.push((root, root));
        }
        while let Some((id, dependent)) = self.stack.pop() {
            let node = &self.causes.nodes[id as usize];
            for &change in &node.changes {
                require(Need {
                    fact: Fact { sale: node.sale, change },
                    place: &node.place,
                    node: id,
                    dependent,
                    root,
                });
            }
            let unvisited = node.causes.iter().filter(|&&cause| !self.visited.put(cause as usize));
            self.stack.extend(unvisited.map(|&cause| (cause, id)));
        }
    }
}
