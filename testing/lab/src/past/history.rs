//! Some scopes' rows as groups are merged into them, and their seams, which here have nobody to agree with.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use seamline_cluster::{Floor, Tuning};
use seamline_control::genesis;
use seamline_core::protocol::RequestId;
use seamline_core::rights::{RETURN_PREFIX, SeatMap, StockChange, StockRequest, Supply};
use seamline_core::{DeviceId, Group, Op, Scope, WriterId};
use seamline_escrow::{Book, Decree, Draft};
use seamline_seam::with_rows;
use seamline_store::storage::{RunWriter, SortedRun, keys_of_scope};
use seamline_store::{Digest, Frontier, Readiness, State, Sweep};

use super::memory::{MemoryStore, Stored};
use super::{Past, Written};
use crate::world::{Line, Owner};

/// Who created the items.
const OPERATOR: DeviceId = DeviceId(0);

pub(super) struct History<'a> {
    past: &'a Past<'a>,
    pub state: State,
    pub store: MemoryStore,
}

/// A copy of some scopes, with which another thread can go on.
pub(super) struct Branch {
    stored: Stored,
    digests: Vec<(Scope, Digest)>,
}

impl Branch {
    pub fn open<'a>(self, past: &'a Past<'a>) -> Result<History<'a>> {
        let store = MemoryStore::new(self.stored);
        let mut state = State::open(Box::new(store.clone()), Tuning::default().tombstones)?;
        state.set_fingerprint_key(past.fingerprint_key);
        for (scope, digest) in self.digests {
            state.adopt_scope(scope, digest, Readiness::Hosted)?;
        }
        Ok(History { past, state, store })
    }
}

impl<'a> History<'a> {
    /// Every scope, with nothing but a floor that says that no log has the past.
    pub fn found(past: &'a Past<'a>) -> Result<Self> {
        let topology = &past.topology;
        let digests = topology.scopes.keys().map(|&scope| (scope, Digest::default())).collect();
        let mut history = Branch { stored: Stored::default(), digests }.open(past)?;
        let floor = Floor::first_rows(genesis(topology.incarnation), topology.version);
        let writes = floor.into_iter().map(|(key, value)| (key, Some(value))).collect();
        history.decide(
            topology.root,
            [Decree { guards: Vec::new(), writes, taken_in: None }],
            |draft, decree| {
                draft.decree(decree);
                Ok(())
            },
        )?;
        Ok(history)
    }

    /// A site, and the root, whose listings its seam reads.
    pub fn branch(&self, site: Scope) -> Branch {
        let scopes = [self.past.topology.root, site];
        let digests = scopes.map(|scope| (scope, self.digest(scope))).into();
        Branch { stored: self.store.copy(scopes.map(keys_of_scope)), digests }
    }

    pub fn create_items(&mut self, owner: Owner) -> Result<()> {
        let (catalog, scope) = (&self.past.world.catalog, self.past.scope_of(owner));
        let creation = |line| {
            let supply = match line {
                Line::Item(item) => Supply::Count(catalog[item].stock),
                Line::AnySeat(section) => Supply::Seats(SeatMap(catalog.sections[section as usize].rows())),
            };
            (catalog.listing(line).item, StockChange::Create(supply))
        };
        let requests = catalog.batches(owner).into_iter().zip(1..).map(|(lines, id)| {
            let changes = lines.into_iter().map(creation).collect();
            StockRequest { id: RequestId(id), scope, changes, dry_run: false, key: None }
        });
        self.decide(scope, requests, |draft, request| Ok(draft.change_stock(OPERATOR, &request)?)).map(drop)
    }

    /// Has a seam act on some requests, and merges its decisions. Returns those.
    pub fn decide<Request>(
        &mut self,
        scope: Scope,
        requests: impl IntoIterator<Item = Request>,
        mut act: impl FnMut(&mut Draft, Request) -> Result<()>,
    ) -> Result<Vec<Group>> {
        let (mut requests, mut decisions) = (requests.into_iter().peekable(), Vec::new());
        while requests.peek().is_some() {
            let mut book = Book::new(scope, self.state.mark(scope, WriterId::of_seam(scope))?);
            let decision = with_rows(&self.state, &self.past.topology, scope, |rows| {
                let mut draft = book.draft(rows);
                while let Some(request) = requests.next_if(|_| !draft.is_half_full()) {
                    act(&mut draft, request)?;
                }
                anyhow::Ok(draft.finish())
            })??;
            self.merge(Vec::from_iter(decision.clone()))?;
            decisions.extend(decision);
        }
        Ok(decisions)
    }

    /// Merges some groups, and has the seams act on the returns among their edits.
    pub fn merge(&mut self, mut groups: Vec<Group>) -> Result<()> {
        let mut returns = BTreeMap::<Scope, Vec<String>>::new();
        for edit in groups.iter().flat_map(|group| &group.edits) {
            let keys = returns.entry(edit.scope).or_default();
            let is_return = edit.key.starts_with(RETURN_PREFIX) && matches!(edit.op, Op::Write { .. });
            keys.extend(is_return.then(|| edit.key.clone()));
        }
        for (&scope, left) in returns.keys().zip((0..returns.len()).rev()) {
            ensure!(self.state.hosts(scope), "a site's own sale has changed {scope}");
            let groups = if left == 0 { std::mem::take(&mut groups) } else { groups.clone() };
            self.state.replay(scope, groups, Frontier::default())?;
            if self.state.is_due_for_sweep(scope) {
                let mut sweep = Sweep::default();
                while !self.state.sweep(scope, &mut sweep)? {}
            }
        }
        for (scope, keys) in returns {
            self.decide(scope, keys, |draft, key| {
                draft.take_returns(&key);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Writes all that a scope has besides the runs that were taken from it.
    pub fn write_rest(&self, scope: Scope, mut runs: Vec<SortedRun>, folder: &Path) -> Result<Written> {
        let mut writer = RunWriter::new(scope, folder.join(scope.as_str()));
        self.store.write_to(&keys_of_scope(scope), &mut writer)?;
        runs.push(writer.finish()?);
        Ok(Written { runs, digest: self.digest(scope) })
    }

    fn digest(&self, scope: Scope) -> Digest {
        self.state.whole_digest(scope).expect("a history is asked only of its own scopes")
    }
}
