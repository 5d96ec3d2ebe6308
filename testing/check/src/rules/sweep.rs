//! Finds the views that show something before one of its causes, eight views at a time.
//!
//! A walk back from all that a view shows passes most of the fleet's past, in no useful order. This asks the same
//! question forwards. Give each node the number of the look by which the view had shown it, or 0 if the view does not
//! cover it. Going through the nodes with causes first, raise each number to the greatest of its causes'. A look then
//! lacks a cause exactly if something in it has a greater number than the look's own.
//!
//! That is one pass through memory in order, and a processor takes the maximum of eight numbers as quickly as of one.
//! It cannot say what is missing, so a view that it suspects is then walked.

use foldhash::HashMap;
use rayon::prelude::*;
use smallvec::SmallVec;

use super::causes::{Causes, NodeId};
use super::views::{looks_in_run, own_head};
use crate::history::{Change, Fact, History, Name, SaleId, Source, View};

const VIEWS_PER_PASS: usize = 8;
const NEVER: LookNumber = LookNumber::MAX;

/// Counted from 1. It is signed because every processor can compare several of those at once.
type LookNumber = i32;
/// A node's place in the order of the sweep.
type Rank = u32;

struct Sweep<'a> {
    history: &'a History,
    causes: &'a Causes<'a>,
    graph: Graph,
    /// The nodes whose sales were made at a site or admit to it.
    by_site: HashMap<Name, Vec<NodeId>>,
}

/// The graph of causes, with each node after its causes.
struct Graph {
    rank_of: Vec<Rank>,
    /// The causes of all nodes in a row, and where each node's end.
    edges: Vec<Rank>,
    edges_end: Vec<usize>,
    /// Whether some cause could not be put first, so that one pass may not be enough.
    has_cycle: bool,
}

/// For each of the history's views, whether it has to be walked.
pub fn suspects(history: &History, causes: &Causes) -> Vec<bool> {
    let sweep = Sweep::new(history, causes);
    // Detached reads need not follow each other, so their looks have no numbers. Few are taken during a run.
    let mut suspects: Vec<_> = history.views.iter().map(|view| view.source == Source::Detached).collect();
    let swept = history.views.iter().enumerate().filter(|&(index, view)| {
        !suspects[index] && view.shape.site().is_some() && looks_in_run(history, view).next().is_some()
    });
    let swept: Vec<_> = swept.collect();
    let found: Vec<_> =
        swept.par_chunks(VIEWS_PER_PASS).flat_map_iter(|views| sweep.suspects(views)).collect();
    found.into_iter().for_each(|index| suspects[index] = true);
    suspects
}

impl<'a> Sweep<'a> {
    fn new(history: &'a History, causes: &'a Causes<'a>) -> Self {
        // In order of time, a node's causes are mostly still in the processor's cache.
        let mut by_time: Vec<_> = (0..causes.nodes.len() as NodeId)
            .map(|id| (history.acts.get(id as usize).map_or(i64::MAX, |act| act.sent.at_us), id))
            .collect();
        by_time.par_sort_unstable();
        let graph = Graph::new(by_time.into_iter().map(|(_, id)| id), |id| &causes.nodes[id as usize].causes);
        let mut sweep = Self { history, causes, graph, by_site: HashMap::default() };
        for (id, node) in (0..).zip(&causes.nodes) {
            sweep.by_site.entry(node.place.sold_at.site).or_default().push(id);
            if node.place.gate.site != node.place.sold_at.site {
                sweep.by_site.entry(node.place.gate.site).or_default().push(id);
            }
        }
        sweep
    }

    /// The indices of those among a few views that lack a cause.
    fn suspects(&self, views: &[(usize, &View)]) -> Vec<usize> {
        let mut whole_by = vec![[0; VIEWS_PER_PASS]; self.graph.rank_of.len()];
        let demands: Vec<_> = views
            .iter()
            .enumerate()
            .map(|(lane, (_, view))| self.number(view, lane, &mut whole_by))
            .collect();
        self.graph.raise(&mut whole_by);
        let lacks_cause =
            |&lane: &usize| demands[lane].iter().any(|&(rank, look)| whole_by[rank as usize][lane] > look);
        (0..views.len()).filter(lacks_cause).map(|lane| views[lane].0).collect()
    }

    /// Notes by which look a view had shown each node that it covers. Returns each node whose past it must have had,
    /// with the look by which it must have.
    fn number(
        &self,
        view: &View,
        lane: usize,
        shown_by: &mut [[LookNumber; VIEWS_PER_PASS]],
    ) -> Vec<(Rank, LookNumber)> {
        let mut shown = HashMap::<SaleId, SmallVec<[(Change, LookNumber); 2]>>::default();
        let mut demands = Vec::new();
        let mut demand = |node: NodeId, look| demands.push((self.graph.rank_of[node as usize], look));
        for (number, look) in (1..).zip(looks_in_run(self.history, view)) {
            own_head(self.history, view, look).into_iter().for_each(|act| demand(act.0, number));
            for fact in &look.facts {
                let changes = shown.entry(fact.sale).or_default();
                if changes.iter().all(|&(change, _)| change != fact.change) {
                    changes.push((fact.change, number));
                    self.causes.node_of.get(fact).into_iter().for_each(|&node| demand(node, number));
                }
            }
        }
        let first_shown = |fact: Fact| {
            let mut changes = shown.get(&fact.sale).into_iter().flatten();
            changes.find(|(change, _)| change.implies(fact.change)).map_or(NEVER, |&(_, number)| number)
        };
        for &id in view.shape.site().and_then(|site| self.by_site.get(&site)).into_iter().flatten() {
            let node = &self.causes.nodes[id as usize];
            let facts = node.changes.iter().map(|&change| Fact { sale: node.sale, change });
            let covered = facts.filter(|&fact| view.shape.covers(&node.place, fact, &self.history.sales));
            if let Some(number) = covered.map(first_shown).max() {
                shown_by[self.graph.rank_of[id as usize] as usize][lane] = number;
            }
        }
        demands
    }
}

impl Graph {
    fn new<'a>(
        nodes: impl ExactSizeIterator<Item = NodeId>,
        causes_of: impl Fn(NodeId) -> &'a [NodeId],
    ) -> Self {
        let order = causes_first(nodes, &causes_of);
        let mut rank_of = vec![0; order.len()];
        (0..).zip(&order).for_each(|(rank, &node)| rank_of[node as usize] = rank);
        let mut graph = Self { rank_of, edges: Vec::new(), edges_end: Vec::new(), has_cycle: false };
        for (rank, &node) in (0..).zip(&order) {
            let ranks = causes_of(node).iter().map(|&cause| graph.rank_of[cause as usize]);
            graph.edges.extend(ranks.inspect(|&cause| graph.has_cycle |= cause > rank));
            graph.edges_end.push(graph.edges.len());
        }
        graph
    }

    /// Raises each node's numbers to the greatest in all its past.
    fn raise(&self, numbers: &mut [[LookNumber; VIEWS_PER_PASS]]) {
        while self.raise_once(numbers) && self.has_cycle {}
    }

    /// Raises each node's numbers to its causes'. Returns whether any changed.
    fn raise_once(&self, numbers: &mut [[LookNumber; VIEWS_PER_PASS]]) -> bool {
        let mut has_changed = false;
        let mut start = 0;
        for (rank, &end) in self.edges_end.iter().enumerate() {
            let mut greatest = numbers[rank];
            for &cause in &self.edges[start..end] {
                let theirs = numbers[cause as usize];
                greatest = std::array::from_fn(|lane| greatest[lane].max(theirs[lane]));
            }
            has_changed |= greatest != numbers[rank];
            numbers[rank] = greatest;
            start = end;
        }
        has_changed
    }
}

/// All nodes, each after its causes unless they form a cycle. Otherwise they keep their order.
fn causes_first<'a>(
    nodes: impl ExactSizeIterator<Item = NodeId>,
    causes_of: impl Fn(NodeId) -> &'a [NodeId],
) -> Vec<NodeId> {
    let mut is_reached = vec![false; nodes.len()];
    let mut order = Vec::with_capacity(nodes.len());
    let mut path = Vec::new();
    for root in nodes {
        let mut next = Some(root).filter(|&root| !is_reached[root as usize]);
        loop {
            if let Some(node) = next {
                is_reached[node as usize] = true;
                path.push((node, causes_of(node).iter()));
            }
            let Some((node, untried)) = path.last_mut() else { break };
            next = untried.find(|&&cause| !is_reached[cause as usize]).copied();
            if next.is_none() {
                order.push(*node);
                path.pop();
            }
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;

    const NODES: usize = 4;

    /// Each node starts with a mark in a lane of its own, so the marks that it ends with are its past.
    #[test]
    fn a_sweep_finds_the_whole_past_of_each_node_in_every_small_graph_with_or_without_cycles() {
        for edges in 0..1_u32 << (NODES * NODES) {
            let is_cause = |node: usize, cause: usize| edges >> (node * NODES + cause) & 1 == 1;
            let causes: [Vec<NodeId>; NODES] = from_fn(|node| {
                (0..NODES as NodeId).filter(|&cause| is_cause(node, cause as usize)).collect()
            });
            let graph = Graph::new(0..NODES as NodeId, |node| &causes[node as usize]);
            let rank = |node: usize| graph.rank_of[node] as usize;
            let mut marks = [[0; VIEWS_PER_PASS]; NODES];
            (0..NODES).for_each(|node| marks[rank(node)][node] = 1);
            graph.raise(&mut marks);

            for node in 0..NODES {
                let mut past: [_; VIEWS_PER_PASS] = from_fn(|other| LookNumber::from(other == node));
                let mut unvisited = causes[node].clone();
                while let Some(cause) = unvisited.pop() {
                    if std::mem::replace(&mut past[cause as usize], 1) == 0 {
                        unvisited.extend(&causes[cause as usize]);
                    }
                }
                assert_eq!(marks[rank(node)], past, "node {node} of {causes:?}");
            }
        }
    }
}
