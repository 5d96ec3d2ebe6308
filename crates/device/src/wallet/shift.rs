//! Ending a shift, so that no right arrives after the device has been put away.
//!
//! A claim can outlive its basket: it may be queued at a slow seam, or have gone to a site and then to the root too.
//! No wait is long enough to rule that out. So the device *cancels* its claims at each seam that may have one.
//! The seam grants none of them from then on, and says so with an [empty right](Grant::of_cancellation). That comes
//! in a cut after all its earlier grants, which by then the device has handed back.
//!
//! It always cancels at its home, the root and the stock scopes. It cannot wait for every other site, so it keeps a
//! [list](OtherSites) of those that it has claimed from.
//!
//! A [record](Cancellation::key) says that a shift is ending, until every seam has answered. A run that finds it cancels again.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::protocol::ToServer;
use seamline_core::rights::{ClaimId, Grant, Right};
use seamline_core::{Moment, Scope, Topology, codec, fail_point};

use super::rights::RESEND_INTERVAL;
use super::{Holder, Till};
use crate::View;
use crate::io::Io;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// The end of a shift, while it is under way.
#[derive(Debug)]
pub(super) struct Cancellation {
    /// The first claim of the next shift.
    before: ClaimId,
    /// The seams that have not answered.
    lenders: BTreeSet<Scope>,
    answered: Vec<Scope>,
    send_at: Moment,
    /// A barred device is sent no rights, so it has nothing to wait for until it is reinstated.
    pub is_suspended: bool,
}

/// The other sites that may have a claim which no end of a shift has cancelled.
///
/// A run may end at any moment, so a claim leaves for such a site only once a sync has covered its entry.
#[derive(Debug)]
pub(super) struct OtherSites {
    sites: BTreeMap<Scope, Listed>,
    /// The sync that claims have been held back for.
    awaited_sync: Option<u64>,
}

#[derive(Debug)]
struct Listed {
    /// The latest that this run has claimed there.
    claim: Option<ClaimId>,
    sync: u64,
}

impl OtherSites {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut sites: Vec<Scope> = storage::load(storage, &Self::key())?.unwrap_or_default();
        sites.retain(|_| !fail_point!("shift-forgets-earlier-runs"));
        // The last run may have ended before its sync.
        let sites = sites.into_iter().map(|site| (site, Listed { claim: None, sync: 1 })).collect();
        Ok(Self { sites, awaited_sync: None })
    }

    /// Whether a claim or a top-up for an item of `scope` may be sent now. If not, it counts as lost on its way.
    pub fn admit(
        &mut self,
        claim: ClaimId,
        scope: Scope,
        holder: &Holder,
        topology: &Topology,
        io: &mut Io<impl Storage>,
    ) -> bool {
        if scope == holder.home() || scope == topology.root || topology.stock_scopes.contains(&scope) {
            return true;
        }
        if !self.sites.contains_key(&scope)
            && io.save(&Self::batch(self.sites.keys().chain([&scope]))).is_err()
        {
            return false;
        }
        let listed = self.sites.entry(scope).or_insert(Listed { claim: None, sync: io.next_sync() });
        listed.claim = listed.claim.max(Some(claim));
        let is_safe = io.has_synced(listed.sync) || fail_point!("claim-outruns-its-entry");
        if !is_safe {
            self.awaited_sync = self.awaited_sync.into_iter().chain([listed.sync]).min();
        }
        is_safe
    }

    /// Whether claims that were held back may now be sent.
    pub fn take_release(&mut self, io: &Io<impl Storage>) -> bool {
        self.awaited_sync.take_if(|sync| io.has_synced(*sync)).is_some()
    }

    /// Takes a cancellation that is over. If the write is lost, the next one only asks more seams than it must.
    pub fn forget_cancelled(&mut self, cancellation: &Cancellation, io: &mut Io<impl Storage>) {
        if fail_point!("cancelled-site-stays-listed") {
            return;
        }
        let count = self.sites.len();
        self.sites.retain(|site, listed| {
            !cancellation.answered.contains(site) || listed.claim >= Some(cancellation.before)
        });
        if self.sites.len() < count {
            io.write(&Self::batch(self.sites.keys())).ok();
        }
    }

    fn batch<'a>(sites: impl Iterator<Item = &'a Scope>) -> WriteBatch {
        let mut batch = WriteBatch::default();
        batch.put(Self::key(), &Vec::from_iter(sites));
        batch
    }

    /// Beside the shift's end, so that a salvage drops it with the holder.
    fn key() -> Vec<u8> {
        Table::ShiftEnd.key_at(0, "other-sites")
    }
}

impl Cancellation {
    pub fn new(
        now: Moment,
        till: &Till,
        other_sites: &OtherSites,
        holder: &Holder,
        topology: &Topology,
    ) -> Self {
        let mut lenders = BTreeSet::from([holder.home(), topology.root]);
        lenders.extend(&topology.stock_scopes);
        let claimed = till.claimed_scopes().chain(other_sites.sites.keys().copied());
        lenders.extend(claimed.filter(|scope| topology.scopes.contains_key(scope)));
        Self { before: till.next_claim(), lenders, answered: Vec::new(), send_at: now, is_suspended: false }
    }

    /// The key of the record that one is under way. It is beside the shift's end, so that a salvage drops it with the holder.
    pub fn key() -> Vec<u8> {
        Table::ShiftEnd.key_at(0, "cancelling")
    }

    pub fn send_at(&self) -> Moment {
        self.send_at
    }

    pub fn is_answered(&self) -> bool {
        self.lenders.is_empty()
    }

    pub fn note_answers(&mut self, view: &View<'_>, holder: &Holder) {
        let answered = self.lenders.iter().filter(|&&lender| has_answered(view, holder, lender, self.before));
        self.answered.extend(answered);
        self.lenders.retain(|lender| !self.answered.contains(lender));
    }

    /// The messages to send now, for the first time or again.
    pub fn take_due(&mut self, now: Moment) -> Vec<ToServer> {
        if now < self.send_at {
            return Vec::new();
        }
        self.send_at = now + RESEND_INTERVAL;
        self.lenders.iter().map(|&lender| ToServer::Cancel(lender, self.before)).collect()
    }
}

/// A seam that was forced may have left more than one answer.
fn has_answered(view: &View<'_>, holder: &Holder, lender: Scope, before: ClaimId) -> bool {
    let key = Grant::of_cancellation(lender, holder.id, before).right_key();
    let answers = view.row(holder.home(), &key).unwrap_or_default().versions;
    answers.iter().any(|it| codec::decode::<Right>(&it.value).is_ok_and(|right| right.grant.claim >= before))
}
