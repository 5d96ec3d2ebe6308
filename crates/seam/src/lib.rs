//! The seams: the only coordination in Seamline. Each scope has one, which hands out its items' units.
//!
//! A seam keeps no state of its own. Its books are rows of its scope, and its decisions are groups that go
//! through the lanes like any others. A claim's way is:
//!
//! 1. the `desk` of the device's server, which refuses it or forwards it to
//! 2. the `leader`, which uses `decide` to make one decision of many requests;
//! 3. `raft` puts the decision in order, and
//! 4. the `voter` that leads emits it into its lane. The right reaches the device in a cut.
//!
//! A claim for one of the root's items goes that way at the device's home first, if a slice was dealt to it.

#![allow(
    missing_docs,
    reason = "only the server uses this crate, so an item that explains itself needs no comment"
)]

mod clients;
mod desk;
mod leader;
mod message;
mod queue;
mod raft;
mod status;
mod storage;
#[cfg(test)]
mod tests;
mod voter;

use std::collections::{BTreeMap, VecDeque};

pub use message::SeamMessage;
use seamline_cluster::{Action, ClusterMap, EnrolError, SessionId, Settings};
use seamline_core::protocol::ToDevice;
use seamline_core::rights::{
    Claim, ClaimId, Enrolment, NOTICE_PREFIX, Notice, RETURN_PREFIX, RIGHT_PREFIX, Refusal, Return, Slice,
    StockError, StockRequest,
};
use seamline_core::{Group, HolderId, Identity, Moment, Scope, ServerId, Topology, codec};
use seamline_escrow::{Claimant, Decree, check_claim};
use seamline_log::Slowdown;
use seamline_store::Applied;
use seamline_store::disk::{DiskError, Files, Result};
pub use status::{SeamCondition, SeamStatus, Unsound};
pub use storage::with_rows;

use self::clients::{Client, reply};
use self::desk::{Desk, Hosted};
use self::leader::contested_item;
use self::message::{Body, Request};
use self::raft::{Memory, Recollection, StartId, TICK};
use self::storage::{GroupId, SeamLog};
use self::voter::Voter;

pub(crate) type Context<'a> = seamline_cluster::Context<'a, SeamMessage>;
/// For what a session asks of the seams, which sends nothing to a peer until the next poll.
type AnyContext<'a, Message> = seamline_cluster::Context<'a, Message>;

/// This server's part in every seam.
pub struct Seams {
    log: SeamLog,
    voters: BTreeMap<Scope, Voter>,
    /// What it remembers of other epochs. A crash can take the cluster map back to one, so they are kept until a start
    /// finds a later charter on disk.
    dormant: BTreeMap<GroupId, Memory>,
    found: bool,
    /// Opened on first use.
    desks: BTreeMap<Scope, Desk<Client>>,
    seed: u64,
    tick_at: Moment,
    /// Stretches the timeouts of elections.
    pub slowdown: Slowdown,
    post: Post,
}

/// What the seams' parts have to pass on.
#[derive(Default)]
struct Post {
    /// To any server, this one included.
    messages: Vec<(ServerId, SeamMessage)>,
    /// Decisions for this server's lane, in order, with their sizes. A leader's window bounds them.
    groups: VecDeque<(Group, usize)>,
}

impl Post {
    fn send(&mut self, to: ServerId, scope: Scope, body: Body) {
        self.messages.push((to, SeamMessage { scope, body }));
    }
}

impl Seams {
    pub fn open(
        settings: &Settings,
        cluster_map: &ClusterMap,
        files: Box<dyn Files>,
        now: Moment,
    ) -> Result<Self> {
        let &Settings { seed, found, .. } = settings;
        let (log, mut dormant) = SeamLog::open(files, settings.tuning.segment_bytes)?;
        dormant.retain(|(scope, epoch), _| {
            cluster_map.charters.get(scope).is_none_or(|known| known.epoch <= *epoch)
        });
        let (voters, desks, slowdown, post) = Default::default();
        let mut seams = Self { log, voters, dormant, found, desks, seed, tick_at: now, slowdown, post };
        seams.follow(settings.id, cluster_map);
        Ok(seams)
    }

    /// The damage that this start has found in the seam log, if any.
    pub fn damage(&self) -> Option<DiskError> {
        self.log.damage()
    }

    /// Votes in just those epochs that the cluster map says this server should.
    pub fn follow(&mut self, me: ServerId, cluster_map: &ClusterMap) {
        self.voters.retain(|scope, voter| {
            let goes_on =
                cluster_map.charters.get(scope).is_some_and(|charter| charter.epoch == voter.group().1);
            if !goes_on {
                self.dormant.extend(voter.memory().map(|memory| (voter.group(), memory.clone())));
            }
            goes_on
        });
        for (&scope, charter) in
            cluster_map.charters.iter().filter(|(_, charter)| charter.voters.contains(&me))
        {
            self.voters.entry(scope).or_insert_with(|| {
                let memory = self.dormant.remove(&(scope, charter.epoch));
                let own = Recollection { memory, founding: self.found && charter.is_configured() };
                Voter::new(scope, charter.clone(), me, own, StartId(self.seed))
            });
        }
    }

    /// Ends a seam's epoch in favour of other voters, if this server leads it.
    pub fn hand_over(&mut self, scope: Scope, voters: Vec<ServerId>, topology_version: u64) {
        if let Some(voter) = self.voters.get_mut(&scope).filter(|voter| voter.leader.is_some()) {
            voter.successors = Some((voters, topology_version));
        }
    }

    /// The seams in which this server waits to learn what it may have promised, each with why its own memory will not do.
    pub fn waiting(&self) -> impl Iterator<Item = (Scope, Option<Unsound>)> {
        self.voters.iter().filter_map(|(&scope, voter)| Some((scope, voter.restart()?.unsoundness())))
    }

    /// Lets a voter that is waiting go on from its own memory.
    pub fn vouch(&mut self, scope: Scope) {
        self.voters.get_mut(&scope).into_iter().for_each(Voter::vouch);
    }

    /// Puts a forced charter into this server's lane.
    pub fn emit(&mut self, group: Group) {
        let bytes = codec::encoded_len(&group);
        self.post.groups.push_back((group, bytes));
    }

    pub fn on_claims<Message>(
        &mut self,
        session: SessionId,
        claimant: Claimant,
        claims: Vec<Claim>,
        context: &mut AnyContext<Message>,
    ) -> Result<()> {
        context.output.counters.claims += claims.len() as u64;
        for claim in claims {
            let desk =
                check_claim(&claim).and(self.desk(claim.scope, context.topology).ok_or(Refusal::UnknownItem));
            let desk = match desk {
                Ok(desk) => desk,
                Err(refusal) => {
                    context.tell_device(session, ToDevice::Refused(vec![(claim.id, refusal)]));
                    continue;
                }
            };
            let is_for_slice = |cut: Option<Hosted<'_>>| {
                cut.is_some_and(|cut| desk.is_for_slice(context.now, claimant, &claim, cut))
            };
            if claim.scope == context.topology.root && with_cut(context, claim.scope, is_for_slice)? {
                let item = Slice::name(claim.scope, &claim.item);
                let on_slice = Claim { scope: claimant.home, item, ..claim.clone() };
                self.claim(
                    Client::Slice(session, claimant, claim, context.now),
                    claimant,
                    on_slice,
                    context,
                )?;
            } else {
                self.claim(Client::Claim(session, claim.id, context.now), claimant, claim, context)?;
            }
        }
        Ok(())
    }

    pub fn on_cancel<Message>(
        &mut self,
        scope: Scope,
        claimant: Claimant,
        before: ClaimId,
        context: &AnyContext<Message>,
    ) {
        if let Some(desk) = self.desk(scope, context.topology) {
            desk.request(context.now, Client::Nobody, Request::Cancel(claimant, before));
        }
    }

    pub fn on_stock<Message>(
        &mut self,
        session: SessionId,
        identity: &Identity,
        request: StockRequest,
        context: &mut AnyContext<Message>,
    ) {
        let id = request.id;
        let error = match self.desk(request.scope, context.topology) {
            _ if !context.topology.permit(identity).permissions.change_stock => StockError::NotAnOperator,
            None => StockError::UnknownScope(request.scope),
            Some(desk) => {
                let request = Request::Stock(identity.device, request);
                return desk.request(context.now, Client::Stock(session, id), request);
            }
        };
        context.tell_device(session, ToDevice::Stock(id, Err(error)));
    }

    pub fn on_enrol(&mut self, session: SessionId, enrolment: Enrolment, context: &mut Context) {
        match self.desk(enrolment.identity.home, context.topology) {
            Some(desk) => desk.request(context.now, Client::Enrol(session), Request::Enrol(enrolment)),
            None => context.actions.push(Action::Enrolled(session, Err(EnrolError::UnknownHome))),
        }
    }

    /// Submits a decree to a scope's seam. It may be lost: watch the rows, and submit it again.
    pub fn decree(&mut self, scope: Scope, decree: &Decree, cluster_map: &ClusterMap) {
        let Some(docket) = self.desk(scope, cluster_map.topology()).map(Desk::take_docket) else { return };
        for &voter in cluster_map.voters(scope) {
            self.post.send(voter, scope, Body::Requests(vec![(docket, Request::Decree(decree.clone()))]));
        }
    }

    pub fn on_message(&mut self, from: ServerId, message: SeamMessage, context: &Context) {
        let voter = self.voters.get_mut(&message.scope);
        match message.body {
            Body::Voter(epoch, message) => {
                if let Some(voter) = voter {
                    voter.receive(from, epoch, message, &mut self.post);
                }
            }
            Body::Requests(requests) => {
                if let Some(leader) = voter.and_then(|voter| voter.leader.as_mut()) {
                    for (docket, request) in requests {
                        leader.take_request(context.now, (from, docket), request);
                    }
                }
            }
            Body::Answers(answers) => {
                if let Some(desk) = self.desk(message.scope, context.topology) {
                    desk.receive(context.now, from, answers);
                }
            }
        }
    }

    pub fn on_synced(&mut self) -> Result<()> {
        let write = self.log.on_synced()?;
        self.voters.values_mut().for_each(|voter| voter.on_synced(write));
        Ok(())
    }

    pub fn on_cut(&mut self, applied: &Applied, now: Moment) {
        for (scope, keyed) in &applied.rows {
            if let Some(item) = contested_item(&keyed.0, &keyed.1)
                && let Some(leader) = self.voters.get_mut(scope).and_then(|voter| voter.leader.as_mut())
            {
                leader.note_contested(item);
            }
            if keyed.0.starts_with(RIGHT_PREFIX)
                && let Some(leader) = self.voters.get_mut(scope).and_then(|voter| voter.leader.as_mut())
            {
                leader.note_right(&keyed.0);
            }
        }
        let is_for_seam = |key: &str| key.starts_with(RETURN_PREFIX) || key.starts_with(NOTICE_PREFIX);
        for (scope, keyed) in applied.rows.iter().filter(|(_, keyed)| is_for_seam(&keyed.0)) {
            let (key, row) = &**keyed;
            let Some(value) = row.value() else { continue };
            if let Some(leader) = self.voters.get_mut(scope).and_then(|voter| voter.leader.as_mut()) {
                leader.note_return(key);
            }
            if let Some(desk) = self.desks.get_mut(scope)
                && let Some(item) = replenished_item(key, value)
            {
                desk.see_return(now, &item);
            }
        }
    }

    /// Does what is due, and returns when to be called again. `is_fit` says whether the lane is moving well.
    pub fn poll(
        &mut self,
        is_fit: bool,
        is_open: impl Fn(SessionId) -> bool,
        context: &mut Context,
    ) -> Result<Moment> {
        if self.tick_at <= context.now {
            self.tick_at = context.now + TICK;
            for (&scope, voter) in &mut self.voters {
                let may_lead = is_fit && context.state.hosts(scope);
                voter.tick(may_lead, self.slowdown, &mut self.post, context)?;
            }
        }
        let (mut due_at, mut passed_on) = (self.tick_at, Vec::new());
        for (&scope, desk) in self.desks.iter_mut().filter(|(_, desk)| !desk.is_idle()) {
            with_cut(context, scope, |cut| desk.advance(context.now, cut))?;
            let (leader, messages) = desk.take_requests();
            for &to in leader.as_ref().map_or(context.cluster_map.voters(scope), std::slice::from_ref) {
                for requests in &messages {
                    context.output.counters.seam_requests += requests.len() as u64;
                    self.post.send(to, scope, Body::Requests(requests.clone()));
                }
            }
            passed_on.extend(reply(desk.take_replies(), &is_open, context));
        }
        for (session, claimant, claim, taken_at) in passed_on {
            self.claim(Client::Claim(session, claim.id, taken_at), claimant, claim, context)?;
            due_at = context.now;
        }
        self.deliver(context);
        for voter in self.voters.values_mut() {
            due_at = voter.poll(&mut self.log, &mut self.post, context)?.map_or(due_at, |at| at.min(due_at));
        }
        if self.deliver(context) {
            due_at = context.now;
        }
        let memories = self.voters.values().filter_map(|voter| Some((voter.group(), voter.memory()?)));
        let dormant = self.dormant.iter().map(|(&group, memory)| (group, memory));
        if let Some(volume) = self.log.poll(memories.chain(dormant))? {
            context.actions.push(Action::Sync(volume));
        }
        Ok(due_at)
    }

    /// Whether this server leads a scope's seam.
    pub fn leads(&self, scope: Scope) -> bool {
        self.voters.get(&scope).is_some_and(|voter| voter.leader.is_some())
    }

    /// Whether its disk has again all that this server may have promised as a voter.
    pub fn have_rejoined(&self) -> bool {
        self.voters.values().all(Voter::has_rejoined)
    }

    /// Whether decisions are waiting for the next batch.
    pub fn has_groups(&self) -> bool {
        !self.post.groups.is_empty()
    }

    /// Decisions for the next batch. They must go into the lane in this order.
    pub fn take_groups(&mut self, bytes_max: usize) -> Vec<Group> {
        let (mut groups, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && let Some((group, group_bytes)) = self.post.groups.pop_front()
        {
            groups.push(group);
            bytes += group_bytes;
        }
        groups
    }

    /// How many of a holder's claims are at this server's desks.
    pub fn open_claims(&self, holder: HolderId) -> usize {
        self.desks.values().map(|desk| desk.open_claims(holder)).sum()
    }

    pub fn status(&self, now: Moment) -> Vec<SeamStatus> {
        self.voters.values().map(|voter| voter.status(now)).collect()
    }

    /// Sends what is in the post, and says whether any of it was for this server.
    fn deliver(&mut self, context: &mut Context) -> bool {
        let mut was_local = false;
        for (to, message) in std::mem::take(&mut self.post.messages) {
            if to == context.me {
                self.on_message(to, message, context);
                was_local = true;
            } else {
                context.tell_peer(to, message);
            }
        }
        was_local
    }

    fn claim<Message>(
        &mut self,
        client: Client,
        claimant: Claimant,
        claim: Claim,
        context: &AnyContext<Message>,
    ) -> Result<()> {
        let Some(desk) = self.desk(claim.scope, context.topology) else { return Ok(()) };
        with_cut(context, claim.scope, |cut| desk.claim(context.now, client, claimant, claim, cut))
    }

    fn desk(&mut self, scope: Scope, topology: &Topology) -> Option<&mut Desk<Client>> {
        let exists = topology.scopes.contains_key(&scope);
        exists.then(|| self.desks.entry(scope).or_insert_with(|| Desk::new(self.seed)))
    }
}

fn with_cut<T, Message>(
    context: &AnyContext<Message>,
    scope: Scope,
    read: impl FnOnce(Option<Hosted<'_>>) -> T,
) -> Result<T> {
    let state = context.state;
    let Some(charter) = context.cluster_map.charters.get(&scope).filter(|_| state.hosts(scope)) else {
        return Ok(read(None));
    };
    let mark = state.mark(scope, charter.writer)?;
    with_rows(state, context.topology, scope, |rows| read(Some(Hosted { rows, mark })))
}

/// The item of which a return or a notice may free something.
fn replenished_item(key: &str, value: &[u8]) -> Option<String> {
    if key.starts_with(NOTICE_PREFIX) {
        return codec::decode::<Notice>(value).ok().map(|notice| notice.name);
    }
    let Return { grant, units, .. } = codec::decode(value).ok()?;
    (!units.is_empty()).then(|| grant.name_at_lender())
}
