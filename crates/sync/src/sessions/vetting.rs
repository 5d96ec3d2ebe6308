//! The checks of a group that need no cut, made on the thread that has read it.
//!
//! They depend only on the group, its device's identity and the cluster map. The store takes no group without its [`Findings`],
//! and only this file makes those. It keeps them with their groups, and drops them if the store has another cluster map by then.
//! Whatever has none is checked by the store. So vetting refuses nothing and changes nothing, and merely saves the store that work.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

use seamline_cluster::{ClusterMap, Current};
use seamline_core::erasure::Voucher;
use seamline_core::protocol::{OwnGroup, ToServer, Upload};
use seamline_core::rights::SealedRight;
use seamline_core::{Dot, Edit, Identity, Salt, Topology, WriterId, byline, check_edits};

use super::Trouble;
use super::remarks::remark_on;
use crate::access::Entitlement;
use crate::credit::Cost;
use crate::outbox::Outbox;

/// A device's message on its way to the store's checks.
#[derive(Debug)]
pub struct Incoming {
    message: ToServer,
    /// One for each group of an upload.
    notes: Vec<(Cost, Option<Box<Findings>>)>,
    /// What the findings go by. A map that is shared is never changed in place.
    cluster_map: Option<Arc<ClusterMap>>,
}

/// Proof that a group is within its limits, has true bylines, and is allowed by its device's role.
#[derive(Debug)]
pub(super) struct Findings {
    /// Its size as it came, and how much larger true bylines have made it.
    pub bytes: usize,
    pub added_bytes: usize,
    pub metadata_bytes: u64,
    pub salt: Salt,
    pub remarks: Option<Edit>,
    /// The places of the edits that it may make only as creations.
    creations: Vec<usize>,
}

impl Findings {
    /// Checks any group, without its seals and its voucher, and makes its bylines true.
    pub fn of(
        edits: &mut [Edit],
        name: OwnGroup,
        (identity, entitlement): (&Identity, &mut Entitlement),
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<Self, Trouble> {
        let (dot, salt) = (name.dot(identity.device), Salt::of(name.run, name.sequence));
        let check =
            |edits: &[Edit]| check_edits(edits, identity.home, current.topology).map_err(|it| it.to_string());
        let bytes = check(edits)?;
        let corrected = if byline::correct(edits, dot, identity) { check(edits)? } else { bytes };
        let creations = entitlement.check_group(identity, edits, current, outbox)?;
        let findings = Self::new(edits, (bytes, salt), &creations, identity, current.topology);
        Ok(Self { added_bytes: corrected.saturating_sub(bytes), ..findings })
    }

    /// None unless the group passes as it is, by its role's current edition. A stand-in does not, nor one with seals or a voucher.
    fn of_flawless(
        edits: &[Edit],
        (dot, salt): (Dot, Salt),
        identity: &Identity,
        topology: &Topology,
    ) -> Option<Self> {
        let bytes = check_edits(edits, identity.home, topology).ok()?;
        let creations = topology.permit(identity).check_group(edits).ok()?;
        let is_flawless = !edits.is_empty()
            && byline::are_true(edits, dot, identity)
            && !SealedRight::is_any_in(edits)
            && edits.last().and_then(Voucher::of_edit).is_none();
        is_flawless.then(|| Self::new(edits, (bytes, salt), &creations, identity, topology))
    }

    fn new(
        edits: &[Edit],
        (bytes, salt): (usize, Salt),
        creations: &[&Edit],
        identity: &Identity,
        topology: &Topology,
    ) -> Self {
        let remarks = remark_on((identity, &topology.roles), salt, edits, creations);
        let mut rest = creations.iter().peekable();
        let is_creation = |&place: &usize| rest.next_if(|it| std::ptr::eq(**it, &edits[place])).is_some();
        Self {
            bytes,
            added_bytes: 0,
            metadata_bytes: edits.iter().map(Edit::metadata_bytes).sum(),
            salt,
            remarks: remarks.map(|remarks| remarks.edit(identity.home)),
            creations: (0..edits.len()).filter(is_creation).collect(),
        }
    }

    pub fn creations<'e>(&self, edits: &'e [Edit]) -> Vec<&'e Edit> {
        self.creations.iter().map(|&place| &edits[place]).collect()
    }
}

/// With no findings.
impl From<ToServer> for Incoming {
    fn from(message: ToServer) -> Self {
        let notes = match &message {
            ToServer::Upload(upload) => upload.groups.iter().map(|it| (Cost::of_group(it), None)).collect(),
            _ => Vec::new(),
        };
        Self { message, notes, cluster_map: None }
    }
}

impl Deref for Incoming {
    type Target = ToServer;

    fn deref(&self) -> &ToServer {
        &self.message
    }
}

impl Incoming {
    /// An upload of this device's, with findings for the groups that are flawless.
    pub fn vetted(upload: Upload, identity: &Identity, cluster_map: Arc<ClusterMap>) -> Self {
        let mut incoming = Self::from(ToServer::Upload(upload));
        if incoming.message.check().is_ok()
            && let ToServer::Upload(Upload { run, first, groups }) = &mut incoming.message
        {
            let writer = WriterId::of_run(identity.device, *run);
            for ((edits, (_, findings)), sequence) in
                groups.iter_mut().zip(&mut incoming.notes).zip(*first..=u64::MAX)
            {
                let name = (Dot { writer, sequence }, Salt::of(*run, sequence));
                *findings =
                    Findings::of_flawless(edits, name, identity, cluster_map.topology()).map(Box::new);
                edits.reserve_exact(findings.iter().flat_map(|it| &it.remarks).count());
            }
            incoming.cluster_map = Some(cluster_map);
        }
        incoming
    }

    pub(crate) fn cost(&self) -> Cost {
        self.group_costs().fold(Cost::of_message_without_groups(&self.message), |sum, cost| sum + cost)
    }

    pub(crate) fn group_costs(&self) -> impl Iterator<Item = Cost> {
        self.notes.iter().map(|(cost, _)| *cost)
    }

    /// About how much memory it takes beyond its message.
    pub(crate) fn notes_bytes(&self) -> usize {
        let findings = self.notes.iter().filter(|(_, findings)| findings.is_some()).count();
        size_of_val(&self.notes[..]) + findings * size_of::<Findings>()
    }

    /// The message, unless it is an upload.
    pub(crate) fn request_mut(&mut self) -> Option<&mut ToServer> {
        Some(&mut self.message).filter(|message| !matches!(message, ToServer::Upload(_)))
    }

    /// Leaves an upload with so many groups, and returns the rest.
    pub(crate) fn split_upload(&mut self, count: usize) -> Option<Self> {
        let ToServer::Upload(Upload { run, first, groups }) = &mut self.message else { return None };
        (count < groups.len()).then(|| {
            let first = first.saturating_add(count as u64);
            let message = ToServer::Upload(Upload { run: *run, first, groups: groups.split_off(count) });
            Self { message, notes: self.notes.split_off(count), cluster_map: self.cluster_map.clone() }
        })
    }

    /// Appends the upload that follows this one, if they have no more than so many groups between them. Otherwise it returns that.
    pub(crate) fn join_upload(&mut self, mut next: Self, groups_max: usize) -> Option<Self> {
        let (ToServer::Upload(last), ToServer::Upload(more)) = (&mut self.message, &mut next.message) else {
            return Some(next);
        };
        if last.run != more.run
            || last.first.checked_add(last.groups.len() as u64) != Some(more.first)
            || last.groups.len() + more.groups.len() > groups_max
        {
            return Some(next);
        }
        last.groups.append(&mut more.groups);
        if !next.cluster_map.as_deref().is_some_and(|map| self.goes_by(map)) {
            self.notes.iter_mut().for_each(|(_, findings)| *findings = None);
            self.cluster_map = next.cluster_map;
        }
        self.notes.append(&mut next.notes);
        None
    }

    fn goes_by(&self, cluster_map: &ClusterMap) -> bool {
        self.cluster_map.as_deref().is_some_and(|own| std::ptr::eq(own, cluster_map))
    }

    /// The message, and for each of an upload's groups, the findings that still hold.
    ///
    /// What the current edition of a role allows only as a creation, another may let the device rewrite.
    pub(super) fn open(
        self,
        cluster_map: &ClusterMap,
        knows_one_edition: bool,
    ) -> (ToServer, VecDeque<Option<Findings>>) {
        let is_current = self.goes_by(cluster_map);
        let holds = |findings: &Findings| is_current && (knows_one_edition || findings.creations.is_empty());
        (
            self.message,
            self.notes.into_iter().map(|(_, findings)| findings.map(|it| *it).filter(holds)).collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::byline::Byline;
    use seamline_core::{Op, Permissions, RunId, ServerId, codec};

    use super::*;
    use crate::access::till;

    const RUN: RunId = RunId(1);

    /// A till that may write under `note/`, and create under `sale/`.
    fn cluster() -> (Identity, Arc<ClusterMap>) {
        let (till, mut cluster_map) = till();
        let (write, create) = (vec!["@home:note/".parse().unwrap()], vec!["@home:sale/".parse().unwrap()]);
        let topology = &mut cluster_map.placement.topology;
        topology.scopes.insert(till.home, vec![ServerId(1)]);
        topology.roles.define(till.role, Permissions { write, create, ..Permissions::default() }).unwrap();
        (till, Arc::new(cluster_map))
    }

    fn vetted(first: u64, rows: &[(&str, &[u8])], (till, map): &(Identity, Arc<ClusterMap>)) -> Incoming {
        let group = |&(key, value): &(&str, &[u8])| {
            let op = Op::Write { replaces: Vec::new(), value: value.to_vec().into() };
            vec![Edit { scope: till.home, key: key.into(), op }]
        };
        Incoming::vetted(
            Upload { run: RUN, first, groups: rows.iter().map(group).collect() },
            till,
            map.clone(),
        )
    }

    fn passed(incoming: Incoming, cluster_map: &ClusterMap, knows_one_edition: bool) -> Vec<bool> {
        incoming.open(cluster_map, knows_one_edition).1.iter().map(Option::is_some).collect()
    }

    #[test]
    fn a_group_with_any_flaw_is_left_to_the_store() {
        let cluster @ (till, map) = &cluster();
        let byline = |sequence, name: &str| {
            let dot = Dot { writer: WriterId::of_run(till.device, RUN), sequence };
            codec::encode(&Byline::new(dot, &Identity { name: name.into(), ..till.clone() }))
        };
        let (true_byline, false_byline) = (byline(1, &till.name), byline(2, "another"));
        let rows: [(_, &[u8]); _] = [
            ("note/1", &true_byline),
            ("note/2", &false_byline),
            ("price/1", b""),
            ("$item/1", b""),
            ("sale/1", b""),
        ];
        assert_eq!(passed(vetted(1, &rows, cluster), map, true), [true, false, false, false, true]);
        assert_eq!(passed(vetted(1, &rows, cluster), map, false), [true, false, false, false, false]);
    }

    #[test]
    fn findings_stay_with_their_groups_and_hold_only_under_their_own_cluster_map() {
        let (earlier, later) = (cluster(), cluster());
        let rows: [(_, &[u8]); _] = [("note/1", b""), ("price/1", b""), ("note/2", b"")];
        assert_eq!(passed(vetted(1, &rows, &earlier), &later.1, true), [false; 3]);

        let mut joined = vetted(1, &rows, &earlier);
        assert!(joined.join_upload(vetted(4, &rows, &later), 9).is_none());
        assert!(joined.join_upload(vetted(7, &rows, &later), 9).is_none());
        let rest = joined.split_upload(4).unwrap();
        assert_eq!(passed(joined, &later.1, true), [false, false, false, true]);
        assert_eq!(passed(rest, &later.1, true), [false, true, true, false, true]);
    }
}
