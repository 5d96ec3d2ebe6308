//! Searching a host's scopes for sales that servers have received, and that the seam of their item has not heard of.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seamline_cluster::{Current, Ruling};
use seamline_core::rights::{Grant, RETURN_PREFIX, Return, StockChange, StockRequest};
use seamline_core::{DeviceId, Op, Scope, Topology, codec, spelling};
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use super::quarantine;

/// About how much is read in one turn.
const PAGE_BYTES: usize = 512 << 10;
/// How many quarantined groups are read between two looks at that budget.
const STRIDE_GROUPS: usize = 8;

/// The items of which a request would release frozen units.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Released {
    /// The scope whose seam is asked.
    keeper: Scope,
    /// In every spelling.
    items: BTreeSet<String>,
    outcome_key: String,
}

/// What a search has found. Each kind outweighs those before it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Sighting {
    #[error(
        "a sale of {item:?} is in the books, and the seam of {at} has yet to pass it on. See that this seam has a leader, \
        and try again"
    )]
    Unbooked { at: Scope, item: String },
    #[error(
        "device {device} has a sale of {item:?} of {scope} waiting in quarantine. See `seamline cluster quarantine \
        {device}`, and `accept` or `discard` it first, or leave the item out"
    )]
    Quarantined { device: DeviceId, scope: Scope, item: String },
    #[error("the seam has decided this request before, and will only repeat its answer")]
    Decided,
}

/// One search of some scopes, a page at a time.
pub struct SaleSearch {
    released: Released,
    /// The last of these is in hand.
    unsearched: Vec<Scope>,
    searched: Vec<Scope>,
    place: Place,
}

/// What comes next in a scope, and after which key.
enum Place {
    Quarantine(Option<String>),
    Words(Option<String>),
}

impl Released {
    pub fn by(request: &StockRequest, operator: DeviceId) -> Self {
        let items = request.changes.iter().filter(|(_, change)| is_release(change));
        let items = items.flat_map(|(item, _)| spelling::others(item).into_iter().chain([item.clone()]));
        Self { keeper: request.scope, items: items.collect(), outcome_key: request.outcome_key(operator) }
    }

    fn has_item_of(&self, grant: &Grant, topology: &Topology) -> bool {
        let owner = if topology.stock_scopes.contains(&self.keeper) { topology.root } else { self.keeper };
        (grant.scope == owner && self.items.contains(&grant.item))
            || (grant.lender == self.keeper && self.items.contains(&grant.name_at_lender()))
    }

    /// Whether a scope's seam may be the one that books the sales. The root sends a request on to a stock scope.
    fn may_be_kept_by(&self, scope: Scope, topology: &Topology) -> bool {
        scope == self.keeper || (self.keeper == topology.root && topology.stock_scopes.contains(&scope))
    }
}

pub(crate) fn is_release(change: &StockChange) -> bool {
    matches!(change, StockChange::Release(_) | StockChange::ReleaseAll)
}

impl SaleSearch {
    pub fn new(released: Released, scopes: Vec<Scope>) -> Self {
        Self { released, unsearched: scopes, searched: Vec::new(), place: Place::Quarantine(None) }
    }

    /// Reads one page. At the end, returns the scopes that need no other host's search, and what it has found.
    pub fn step(&mut self, current: &Current) -> Result<Option<(Vec<Scope>, Option<Sighting>)>> {
        let (state, Released { keeper, outcome_key, .. }) = (current.state, &self.released);
        let is_decided = state.hosts(*keeper) && state.row(*keeper, outcome_key)?.value().is_some();
        let (mut sighting, read_bytes) = (is_decided.then_some(Sighting::Decided), state.meter.start());
        while let Some(&scope) = self.unsearched.last() {
            if sighting.is_some() || !state.hosts(scope) {
                self.end_scope(state.hosts(scope));
            } else if read_bytes() >= PAGE_BYTES {
                return Ok(None);
            } else {
                sighting = match std::mem::replace(&mut self.place, Place::Words(None)) {
                    Place::Quarantine(after) => self.search_quarantine(scope, after.as_deref(), current)?,
                    Place::Words(after) => self.search_words(scope, after.as_deref(), current)?,
                };
            }
        }
        Ok(Some((std::mem::take(&mut self.searched), sighting)))
    }

    fn end_scope(&mut self, is_searched: bool) {
        self.searched.extend(self.unsearched.pop().filter(|_| is_searched));
        self.place = Place::Quarantine(None);
    }

    /// Looks at the groups that may yet be accepted.
    fn search_quarantine(
        &mut self,
        home: Scope,
        after: Option<&str>,
        current: &Current,
    ) -> Result<Option<Sighting>> {
        let (groups, next) = quarantine::index_page(current.state, home, after, STRIDE_GROUPS)?;
        self.place = if next.is_some() { Place::Quarantine(next) } else { Place::Words(None) };
        for (dot, device) in groups {
            if current.cluster_map.ruling_on(device) == Some(Ruling::Discarded)
                || current.state.is_merged(home, dot)?
            {
                continue;
            }
            let edits =
                quarantine::kept_group(current.state, home, dot)?.into_iter().flat_map(|group| group.edits);
            let spends = edits.filter(|edit| matches!(edit.op, Op::Spend(..)));
            let mut grants = spends.filter_map(|edit| Grant::of_right_key(&edit.key));
            if let Some(Grant { scope, item, .. }) =
                grants.find(|it| self.released.has_item_of(it, current.topology))
            {
                return Ok(Some(Sighting::Quarantined { device, scope, item }));
            }
        }
        Ok(None)
    }

    /// Looks at the word of late sales that a seam has yet to pass on. The keeper's seam minds its own: it may have postponed
    /// some until just this release makes room, and then passes over their units.
    fn search_words(
        &mut self,
        scope: Scope,
        after: Option<&str>,
        current: &Current,
    ) -> Result<Option<Sighting>> {
        let Current { state, topology, .. } = *current;
        let (mut sighting, mut next, read_bytes) = (None, None, state.meter.start());
        if !self.released.may_be_kept_by(scope, topology) {
            state.scan(scope, &format!("{RETURN_PREFIX}+"), after, |stored| {
                let row = stored.decode()?;
                let words = row.versions.iter().filter_map(|it| codec::decode::<Return>(&it.value).ok());
                let mut grants =
                    words.map(|word| word.grant).filter(|grant| grant.is_from_before(topology.incarnation));
                let grant = grants.find(|grant| self.released.has_item_of(grant, topology));
                sighting = grant.map(|grant| Sighting::Unbooked { at: scope, item: grant.item });
                next = (sighting.is_some() || read_bytes() >= PAGE_BYTES).then(|| stored.key.to_owned());
                Ok(if next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
        }
        match next {
            Some(_) => self.place = Place::Words(next),
            None => self.end_scope(true),
        }
        Ok(sighting)
    }
}
