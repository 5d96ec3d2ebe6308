//! A server's part in [erasing](seamline_core::erasure) the groups that devices keep.

use std::collections::BTreeSet;

use seamline_cluster::{Current, SessionId};
use seamline_core::erasure::{Erasure, TALLY_KEY, Voucher, is_pending_key};
use seamline_core::lasting_erasure::LastingErasure;
use seamline_core::protocol::{Bar, OwnGroup, Read, RequestId, Scrub, ToDevice};
use seamline_core::{Dot, Edit, Group, Identity, RunId, Salt, Scope, WriterId, check_edits, key};
use seamline_store::Blanker;
use seamline_store::disk::Result;

use super::{Phase, Sessions};
use crate::access::is_recorded;
use crate::read_page;

/// A revoked device is charged for so much whenever it asks for its erasures.
pub(crate) const ERASURES_PAGE_BYTES: usize = 16 << 10;

impl Sessions {
    /// Tells each open or revoked session the tally of erasures, once, and again whenever it changes. Also erases late rows, and clears the quarantine.
    pub(super) fn follow_erasures(&mut self, current: &Current) -> Result<()> {
        let tally = current.state.row(current.topology.root, TALLY_KEY)?.count;
        for (&id, session) in self.sessions.iter_mut().filter(|(_, session)| session.erasures != tally) {
            let is_revoked =
                matches!(session.phase, Phase::Barred) && session.entitlement.bar == Some(Bar::Revoked);
            if is_revoked || matches!(session.phase, Phase::Open(_)) {
                session.erasures = tally;
                self.outbox.tell_device(id, ToDevice::Erasures(tally));
            }
        }
        if tally == 0 {
            return Ok(());
        }
        self.sweeper.tick(&mut self.uploads.clerk, current)?;
        self.shredder.tick(tally, &mut self.uploads.clerk, current)
    }

    /// The writers come of the session's own id, so the device learns only which of its own rows were erased.
    pub(super) fn read_erasures(
        &mut self,
        id: SessionId,
        request: RequestId,
        runs: &[RunId],
        after: Option<String>,
        current: &Current,
    ) -> Result<()> {
        let device = self.sessions[&id].identity.device;
        let prefixes = runs.iter().map(|&run| Erasure::prefix_of(WriterId::of_run(device, run))).collect();
        let read = Read { scope: current.topology.root, keys: Vec::new(), prefixes, after };
        let page = read_page(&read, current.state, ERASURES_PAGE_BYTES)?;
        self.outbox.tell_device(id, ToDevice::Read(request, Ok(page)));
        Ok(())
    }

    pub(super) fn vouch(
        &mut self,
        id: SessionId,
        request: RequestId,
        scrub: Scrub,
        current: &Current,
    ) -> Result<()> {
        let session = &self.sessions[&id];
        // By any other voucher, a revoked device could have new records written.
        let may_ask = session.entitlement.bar.is_none() || is_recorded(&scrub.erasure, current)?;
        let voucher = if may_ask { voucher_for(scrub, &session.identity, current)? } else { None };
        self.outbox.tell_device(id, ToDevice::Voucher(request, voucher));
        Ok(())
    }
}

/// A voucher repeats its erasures. So it is only for one that somebody has ordered, or that changes no row any more.
fn voucher_for(scrub: Scrub, identity: &Identity, current: &Current) -> Result<Option<Voucher>> {
    let Scrub { group: OwnGroup { run, sequence }, mut edits, erasure } = scrub;
    let (state, earlier) = (current.state, Voucher::take(&mut edits));
    let dot = Dot { writer: WriterId::of_run(identity.device, run), sequence };
    let Erasure { scope, key, version, .. } = &erasure;
    if *version != dot.salted(Salt::of(run, sequence))
        || key::is_system(key)
        || check_edits(&edits, identity.home, current.topology).is_err()
    {
        return Ok(None);
    }
    let is_allowed = is_recorded(&erasure, current)?
        || (state.hosts(*scope)
            && state.is_merged(*scope, dot)?
            && state.dot_of(*scope, key, dot.writer)? != Some(*version));
    Ok(is_allowed.then(|| state.vouch((dot, edits), earlier, erasure)).flatten())
}

/// The erasures of the runs that a device is offering again, with the tally at which they were read.
#[derive(Default)]
pub(super) struct RunErasures(Option<(i64, BTreeSet<WriterId>, Blanker)>);

impl RunErasures {
    /// Keeps erased values out of the lane, although the device has not heard of their erasure. `writers` are all its runs.
    /// Returns what must enter the lane first.
    pub fn blank(
        &mut self,
        group: &mut Group,
        writers: &[WriterId],
        current: &Current,
    ) -> Result<Vec<Group>> {
        let (state, root) = (current.state, current.topology.root);
        let tally = state.row(root, TALLY_KEY)?.count;
        self.0.take_if(|(read_at, ..)| *read_at != tally);
        let (_, read, blanker) = self.0.get_or_insert_with(|| (tally, BTreeSet::new(), Blanker::new(state)));
        let mut prefixes = Vec::from_iter(
            group
                .edits
                .iter()
                .filter(|it| is_pending_key(&it.key))
                .map(|it| LastingErasure::records_for(it.scope, &it.key)),
        );
        // A later run may have settled a pending sale.
        let wanted = if prefixes.is_empty() { &[group.dot.writer][..] } else { writers };
        prefixes.extend(wanted.iter().filter(|&&it| read.insert(it)).map(|&it| Erasure::prefix_of(it)));
        for prefix in prefixes {
            state.scan(root, &prefix, None, |record| blanker.add_record(&record))?;
        }
        unrecorded(&blanker.blank(group), current)
    }
}

/// Gives an uploaded group its voucher back. Returns what must enter the lane first: the erasures that a restore has lost.
pub(super) fn lost_erasures(
    voucher: Option<Voucher>,
    (dot, home): (Dot, Scope),
    edits: &mut Vec<Edit>,
    current: &Current,
) -> Result<Vec<Group>> {
    let Some(voucher) = voucher else { return Ok(Vec::new()) };
    if !current.state.believes(&voucher, (dot, edits)) {
        // A false server may have made it up. The sale must still be taken, and only counts as another group.
        tracing::warn!(%dot, "a group has come with a false voucher");
        return Ok(Vec::new());
    }
    edits.push(voucher.edit(home));
    unrecorded(&voucher.erasures, current)
}

fn unrecorded(erasures: &[Erasure], current: &Current) -> Result<Vec<Group>> {
    let mut groups = Vec::new();
    for erasure in erasures {
        groups.extend((!is_recorded(erasure, current)?).then(|| erasure.group(current.topology.root)));
    }
    Ok(groups)
}
