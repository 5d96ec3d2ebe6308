//! Ending a shift, so that no right arrives after the device has been put away.
//!
//! A claim can outlive its basket: it may be queued at a slow seam, or have gone to a site and then to the root too.
//! No wait is long enough to rule that out. So the device *cancels* its claims at each seam that may have one.
//! The seam grants none of them from then on, and says so with an [empty right](Grant::of_cancellation). That comes
//! in a cut after all its earlier grants, which by then the device has handed back.
//!
//! It always cancels at its home. It cannot wait for every other site, so it keeps a [list](OtherSites) of those that it has
//! claimed from. If it has claimed the root's items, it cancels at the root and every stock scope, but waits only for
//! [their keepers](Cancellation::narrow). A claim for those must not wait for the disk, so their names are
//! [saved](save_root_claims) only at a close. After a crash, the device may have claimed any.
//!
//! A [record](Cancellation::key) says that a shift is ending, until every seam has answered. A run that finds it cancels again.
//! A sync waits for that too, unless the device has begun its next shift, and so is not being put away.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::protocol::{KeyedRow, Read, RequestId, ToServer};
use seamline_core::rights::{ClaimId, Grant, Head, Item, Right};
use seamline_core::{Moment, Scope, Topology, codec, fail_point};

use super::rights::{Claimed, RESEND_INTERVAL};
use super::{Holder, Till};
use crate::View;
use crate::io::Io;
use crate::storage::{self, Storage, StorageError, Table, WriteBatch};

/// Of the read that finds the keepers. Pending sales' reads have the lowest numbers and the highest.
pub(super) const KEEPERS_REQUEST: RequestId = RequestId(1 << 63);

/// The end of a shift, while it is under way.
#[derive(Debug)]
pub(super) struct Cancellation {
    /// The first claim of the next shift.
    before: ClaimId,
    /// The seams that have not answered.
    lenders: BTreeSet<Scope>,
    answered: Vec<Scope>,
    /// The lenders that are needed only if they keep one of [`Self::listings`].
    possible_keepers: BTreeSet<Scope>,
    /// The keys of the root's items that were claimed.
    listings: Vec<String>,
    has_been_sent: bool,
    /// Whether the next shift has begun.
    pub is_overtaken: bool,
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
        till: &mut Till,
        other_sites: &OtherSites,
        holder: &Holder,
        topology: &Topology,
    ) -> Self {
        let (before, claimed) = (till.next_claim(), till.claimed());
        let named = claimed.keys().chain(other_sites.sites.keys()).copied();
        let mut lenders = BTreeSet::from_iter(
            named.filter(|scope| *scope != topology.root && topology.scopes.contains_key(scope)),
        );
        lenders.insert(holder.home());
        let (mut possible_keepers, mut listings) = (BTreeSet::new(), Vec::new());
        if let Some(of_root) = claimed.get(&topology.root) {
            let keepers = BTreeSet::from_iter(topology.stock_scopes.iter().copied().chain([topology.root]));
            if let Some(items) = of_root.items().filter(|_| keepers.len() > 1) {
                possible_keepers = &keepers - &lenders;
                listings.extend(items.map(|item| Item::key(item)));
            }
            lenders.extend(keepers);
        }
        Self {
            before,
            lenders,
            answered: Vec::new(),
            possible_keepers,
            listings,
            has_been_sent: false,
            is_overtaken: false,
            send_at: now,
            is_suspended: false,
        }
    }

    /// The read for [`Self::narrow`], if one is due. Seams that answer in time save the device that read.
    pub fn keepers_question(&self, now: Moment, root: Scope) -> Option<ToServer> {
        let is_due =
            self.has_been_sent && self.send_at <= now && !self.possible_keepers.is_disjoint(&self.lenders);
        let read = || Read { scope: root, keys: self.listings.clone(), prefixes: Vec::new(), after: None };
        is_due.then(|| ToServer::Read(KEEPERS_REQUEST, read()))
    }

    /// Stops waiting for the seams that keep none of the claimed items. An item's keeper never changes, and besides the
    /// device's home only the keeper lends it. An item that is not listed may yet go to any.
    pub fn narrow(&mut self, root: Scope, rows: &[KeyedRow]) {
        let rows = BTreeMap::from_iter(rows.iter().map(|keyed| (&keyed.0, &keyed.1)));
        let mut needless = self.possible_keepers.clone();
        for key in &self.listings {
            let Some(row) = rows.get(key).filter(|row| !row.versions.is_empty()) else { return };
            // A root that was forced may have listed the item twice.
            for version in row.versions.iter() {
                let Ok(head) = codec::decode::<Head>(&version.value) else { return };
                needless.remove(&head.outline.keeper.unwrap_or(root));
            }
        }
        if fail_point!("shift-ends-without-the-keeper") {
            needless.clone_from(&self.possible_keepers);
        }
        self.lenders.retain(|lender| !needless.contains(lender));
        self.possible_keepers.clear();
    }

    /// Drops the claims that it has cancelled, once it is over.
    pub fn forget_claims(&self, till: &mut Till) {
        till.claimed().retain(|_, claimed| {
            claimed.forget_before(self.before);
            !claimed.is_empty()
        });
    }

    /// The seams that have not answered.
    pub fn lenders(&self) -> impl Iterator<Item = Scope> {
        self.lenders.iter().copied()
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
        self.has_been_sent = true;
        self.lenders.iter().map(|&lender| ToServer::Cancel(lender, self.before)).collect()
    }
}

/// What earlier runs have claimed of the root's items. Only a record of the very last run is complete.
pub(super) fn load_root_claims(storage: &dyn Storage, earlier_runs: u64) -> Result<Claimed, StorageError> {
    let last_run = earlier_runs.checked_sub(1).filter(|_| !fail_point!("crash-forgets-root-claims"));
    let Some(last_run) = last_run else { return Ok(Claimed::default()) };
    let record: Option<(u64, Claimed)> = storage::load(storage, &root_claims_key())?;
    Ok(record.filter(|(run, _)| *run == last_run).map_or_else(Claimed::unknown, |(_, claimed)| claimed))
}

/// The run must send no claim after this. If the write is lost, the next end of a shift only asks more seams than it must.
pub(super) fn save_root_claims(io: &mut Io<impl Storage>, earlier_runs: u64, claimed: &Claimed) {
    let mut batch = WriteBatch::default();
    batch.put(root_claims_key(), &(earlier_runs, claimed));
    io.save(&batch).ok();
}

fn root_claims_key() -> Vec<u8> {
    Table::ShiftEnd.key_at(0, "root-claims")
}

/// A seam that was forced may have left more than one answer.
fn has_answered(view: &View<'_>, holder: &Holder, lender: Scope, before: ClaimId) -> bool {
    let key = Grant::of_cancellation(lender, holder.id, before).right_key();
    let answers = view.row(holder.home(), &key).unwrap_or_default().versions;
    answers.iter().any(|it| codec::decode::<Right>(&it.value).is_ok_and(|right| right.grant.claim >= before))
}
