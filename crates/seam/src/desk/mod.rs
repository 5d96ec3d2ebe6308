//! Where requests for one seam are taken, at every server.
//!
//! The desk finds the leader, sends it requests many to a message, and sends them again until they are answered.
//! Each item in demand has a [`filter`], which refuses what it knows to be hopeless, and forwards no more claims than
//! could succeed. So the seam's traffic grows with the seats, not with the requests.

mod belief;
mod crowd;
mod filter;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) use belief::Hosted;
use seamline_cluster::Epoch;
use seamline_core::limits::CLAIMS_MAX;
use seamline_core::rights::{Claim, ClaimId, Loan, Refusal, Want};
use seamline_core::{DeviceId, HolderId, Moment, ServerId, codec};
use seamline_escrow::{Claimant, Seatings};

use self::filter::{Filter, Triage};
use super::message::{Answer, Answers, Docket, Request};

const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// Before a request is first sent again. Each further wait is longer by all the waiting so far, because a leader
/// that is merely behind must not get every claim a dozen times. A new leader is sent everything at once.
const RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// Stock requests are large, and nobody is waiting at a till for them.
const STOCK_RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// How long an item's filter outlives its last claim.
const FILTER_LINGER: Duration = Duration::from_secs(1);
/// Bounds the requests that one desk holds. Only claims and enrolments may take more than half of it.
const PENDING_BYTES_MAX: usize = 32 << 20;
/// What holding a request costs, besides its encoded size.
const PENDING_OVERHEAD_BYTES: usize = 256;
const MESSAGE_BYTES_MAX: usize = 1 << 20;

/// One server's desk for one seam. `Client` says where an answer is to go.
pub(super) struct Desk<Client> {
    /// The last leader heard from, and its epoch and term.
    leader: Option<(ServerId, (Epoch, u64))>,
    next_docket: u64,
    pending: BTreeMap<Docket, Pending<Client>>,
    pending_bytes: usize,
    /// The pending claims, so that a repeat is known for one.
    claims: BTreeMap<HolderId, BTreeMap<ClaimId, Docket>>,
    /// How many of those each device has, whatever lives it claims to be.
    claim_counts: BTreeMap<DeviceId, usize>,
    filters: BTreeMap<String, Filter>,
    /// The items that have parked claims.
    crowded: BTreeSet<String>,
    /// The seam's mark when those were last looked at, unless there have been answers since.
    reviewed_mark: Option<u64>,
    seatings: Seatings,
    /// Stock requests that are done, each with the decision that this server's cut must include first.
    settling: Vec<(u64, Client, Answer)>,
    swept_at: Moment,
    /// The pending requests that are due to be sent, for the first time or again.
    unsent: Vec<Docket>,
    /// Whether the leader has left something unanswered, so that it may be the wrong one.
    is_leader_in_doubt: bool,
    leader_heard_at: Moment,
    replies: Vec<(Client, Option<Answer>)>,
}

struct Pending<Client> {
    client: Client,
    request: Request,
    taken_at: Moment,
    /// None while it is parked.
    sent_at: Option<Moment>,
}

impl<Client> Desk<Client> {
    pub fn new(seed: u64) -> Self {
        Self {
            leader: None,
            next_docket: seed >> 1,
            pending: BTreeMap::new(),
            pending_bytes: 0,
            claims: BTreeMap::new(),
            claim_counts: BTreeMap::new(),
            filters: BTreeMap::new(),
            crowded: BTreeSet::new(),
            reviewed_mark: None,
            seatings: Seatings::default(),
            settling: Vec::new(),
            swept_at: Moment::default(),
            unsent: Vec::new(),
            is_leader_in_doubt: false,
            leader_heard_at: Moment::default(),
            replies: Vec::new(),
        }
    }

    pub fn open_claims(&self, holder: HolderId) -> usize {
        self.claims.get(&holder).map_or(0, BTreeMap::len)
    }

    /// Whether a claim should first be tried on its device's home, which has a slice of the item.
    pub fn is_for_slice(&mut self, now: Moment, claimant: Claimant, claim: &Claim, cut: Hosted<'_>) -> bool {
        let is_here = self.claims.get(&claimant.holder).is_some_and(|claims| claims.contains_key(&claim.id));
        if is_here || !matches!(claim.want, Want::Count(_)) {
            return false;
        }
        let filter = self.filter(&claim.item);
        filter.used_at = now;
        filter.belief.read(&claim.item, cut).is_some_and(|item| item.deal.lets_lend(claimant.home))
    }

    /// Takes a claim that has passed [`seamline_escrow::check_claim`].
    pub fn claim(
        &mut self,
        now: Moment,
        client: Client,
        claimant: Claimant,
        claim: Claim,
        hosted: Option<Hosted<'_>>,
    ) {
        let holders_claims = self.claims.get(&claimant.holder);
        if let Some(pending) = holders_claims.and_then(|claims| self.pending.get_mut(claims.get(&claim.id)?))
        {
            // A retry, perhaps on a new connection.
            pending.client = client;
            return;
        }
        if self.pending_bytes >= PENDING_BYTES_MAX
            || self.claim_counts.get(&claimant.device).is_some_and(|&count| count >= CLAIMS_MAX)
        {
            return self.replies.push((client, None));
        }
        let filter = self.filters.entry(claim.item.clone()).or_default();
        filter.used_at = now;
        let (docket, mut sent_at) = (Docket(self.next_docket), None);
        match filter.triage(now, (claimant.device, &claim), hosted, &mut self.seatings) {
            Triage::Refuse(refusal) => {
                return self.replies.push((client, Some(refuse(claimant, &claim, hosted, refusal))));
            }
            Triage::Park => {
                filter.parked.push_back((docket, filter.belief.latest_decision(hosted)));
                self.crowded.insert(claim.item.clone());
            }
            Triage::Forward => {
                filter.forwarded.add(claimant.device, &claim);
                sent_at = Some(now);
            }
        }
        self.claims.entry(claimant.holder).or_default().insert(claim.id, docket);
        *self.claim_counts.entry(claimant.device).or_default() += 1;
        self.hold(Pending { client, request: Request::Claim(claimant, claim), taken_at: now, sent_at });
    }

    /// Takes any request but a claim.
    pub fn request(&mut self, now: Moment, client: Client, request: Request) {
        let share =
            if matches!(request, Request::Enrol(_)) { PENDING_BYTES_MAX } else { PENDING_BYTES_MAX / 2 };
        if self.pending_bytes >= share {
            return self.replies.push((client, None));
        }
        self.hold(Pending { client, request, taken_at: now, sent_at: Some(now) });
    }

    /// A number for a request that will not be followed up.
    pub fn take_docket(&mut self) -> Docket {
        self.next_docket += 1;
        Docket(self.next_docket - 1)
    }

    pub fn receive(&mut self, now: Moment, from: ServerId, answers: Answers) {
        if self.leader.is_none_or(|(_, reign)| reign < answers.reign) {
            // A new leader knows nothing of what the old one was asked.
            self.leader = Some((from, answers.reign));
            self.filters.values_mut().for_each(|filter| filter.belief.doubt_hint(now));
            self.resend(now, |_| Duration::ZERO);
        }
        for (docket, answer) in answers.answers {
            let Some(Pending { client, request, taken_at, sent_at }) = self.release(docket) else { continue };
            // If it was sent again, this may be the answer to the first time.
            if let Request::Claim(_, claim) = &request {
                self.filter(&claim.item).crowd.note_round_trip(now - taken_at);
            }
            match (&request, &answer) {
                (Request::Stock(..), _) => {
                    self.filters.values_mut().for_each(|filter| filter.belief.doubt_hint(now));
                    self.settling.push((answers.settled, client, answer));
                    continue;
                }
                (Request::Claim(_, claim), Answer::Granted) => {
                    self.filter(&claim.item).belief.doubt_hint(sent_at.unwrap_or(now));
                }
                _ => {}
            }
            self.replies.push((client, Some(answer)));
        }
        if self.leader == Some((from, answers.reign)) {
            self.leader_heard_at = now;
            for (item, shelf) in answers.shelves {
                self.filter(&item).belief.hear(now, answers.decided, shelf);
            }
        }
        self.reviewed_mark = None;
    }

    /// Notes that a return of an item is in the cut. The leader will have freed its units before any cut says so.
    pub fn see_return(&mut self, now: Moment, item: &str) {
        let filter = self.filter(item);
        (filter.belief.returned_at, filter.used_at) = (Some(now), now);
    }

    /// Does what the time and the cut call for.
    pub fn advance(&mut self, now: Moment, hosted: Option<Hosted<'_>>) {
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.sweep(now);
        }
        let mark = hosted.map_or(u64::MAX, |cut| cut.mark);
        if self.reviewed_mark.replace(mark) != Some(mark) {
            for item in std::mem::take(&mut self.crowded) {
                self.review_parked(now, item, hosted);
            }
        }
        let settled = self.settling.extract_if(.., |(sequence, ..)| *sequence <= mark);
        self.replies.extend(settled.map(|(_, client, answer)| (client, Some(answer))));
    }

    /// Whether the desk has nothing to look after.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
            && self.filters.is_empty()
            && self.settling.is_empty()
            && self.replies.is_empty()
    }

    /// Whom to send to, and the requests of each message. With no leader named, they go to every voter.
    pub fn take_requests(&mut self) -> (Option<ServerId>, Vec<Vec<(Docket, Request)>>) {
        let (mut messages, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        self.unsent.sort_unstable();
        self.unsent.dedup();
        for docket in self.unsent.drain(..) {
            let Some(Pending { request, .. }) = self.pending.get(&docket) else { continue };
            match messages.last_mut().filter(|_| bytes < MESSAGE_BYTES_MAX) {
                Some(requests) => requests.push((docket, request.clone())),
                None => {
                    messages.push(vec![(docket, request.clone())]);
                    bytes = 0;
                }
            }
            bytes += codec::encoded_len(request);
        }
        let is_in_doubt = std::mem::take(&mut self.is_leader_in_doubt);
        (self.leader.filter(|_| !is_in_doubt).map(|(leader, _)| leader), messages)
    }

    /// What to tell clients. No answer means that the desk is full or has given up.
    pub fn take_replies(&mut self) -> Vec<(Client, Option<Answer>)> {
        std::mem::take(&mut self.replies)
    }

    /// Triages an item's parked claims again, in order, now that more may be known.
    fn review_parked(&mut self, now: Moment, item: String, hosted: Option<Hosted<'_>>) {
        for (docket, sequence) in std::mem::take(&mut self.filter(&item).parked) {
            let (Some(pending), Some(filter)) = (self.pending.get_mut(&docket), self.filters.get_mut(&item))
            else {
                continue;
            };
            let Request::Claim(claimant, claim) = &pending.request else { continue };
            let triage = if filter.belief.is_sold_through(&item, sequence, hosted) {
                Triage::Refuse(Refusal::SoldOut)
            } else {
                filter.triage(now, (claimant.device, claim), hosted, &mut self.seatings)
            };
            match triage {
                Triage::Park => filter.parked.push_back((docket, sequence)),
                Triage::Forward => {
                    filter.forwarded.add(claimant.device, claim);
                    pending.sent_at = Some(now);
                    self.unsent.push(docket);
                }
                Triage::Refuse(refusal) => {
                    let answer = refuse(*claimant, claim, hosted, refusal);
                    let released = self.release(docket);
                    self.replies.extend(released.map(|pending| (pending.client, Some(answer))));
                }
            }
        }
        if !self.filter(&item).parked.is_empty() {
            self.crowded.insert(item);
        }
    }

    /// Gives up what has waited too long, sends again what is overdue, and forgets the items that nobody wants.
    fn sweep(&mut self, now: Moment) {
        (self.swept_at, self.reviewed_mark) = (now, None);
        let expired =
            self.pending.iter().filter(|(_, pending)| now - pending.taken_at >= pending.request.patience());
        for docket in expired.map(|(&docket, _)| docket).collect::<Vec<_>>() {
            let released = self.release(docket);
            self.replies.extend(released.map(|pending| (pending.client, None)));
        }
        let has_resent = self.resend(now, |pending| {
            let waited = pending.sent_at.map_or(Duration::ZERO, |sent_at| sent_at - pending.taken_at);
            match &pending.request {
                Request::Stock(..) => STOCK_RESEND_INTERVAL,
                _ => (RESEND_INTERVAL + waited).min(STOCK_RESEND_INTERVAL),
            }
        });
        self.is_leader_in_doubt |= has_resent && now - self.leader_heard_at >= RESEND_INTERVAL;
        self.filters.retain(|_, filter| !filter.is_idle() || now - filter.used_at < FILTER_LINGER);
    }

    /// Sends again whatever has been unanswered for so long, and says whether there was anything.
    fn resend(&mut self, now: Moment, interval: impl Fn(&Pending<Client>) -> Duration) -> bool {
        let before = self.unsent.len();
        for (&docket, pending) in &mut self.pending {
            if pending.sent_at.is_some_and(|sent_at| now - sent_at >= interval(pending)) {
                pending.sent_at = Some(now);
                self.unsent.push(docket);
            }
        }
        self.unsent.len() > before
    }

    fn filter(&mut self, item: &str) -> &mut Filter {
        self.filters.entry(item.to_owned()).or_default()
    }

    /// Keeps a request under the next docket until it is [released](Self::release).
    fn hold(&mut self, pending: Pending<Client>) {
        let docket = self.take_docket();
        self.unsent.extend(pending.sent_at.map(|_| docket));
        self.pending_bytes += PENDING_OVERHEAD_BYTES + codec::encoded_len(&pending.request);
        self.pending.insert(docket, pending);
    }

    fn release(&mut self, docket: Docket) -> Option<Pending<Client>> {
        let pending = self.pending.remove(&docket)?;
        self.pending_bytes -= PENDING_OVERHEAD_BYTES + codec::encoded_len(&pending.request);
        if let Request::Claim(Claimant { device, holder, .. }, claim) = &pending.request {
            let claims = self.claims.entry(*holder).or_default();
            claims.remove(&claim.id);
            if claims.is_empty() {
                self.claims.remove(holder);
            }
            if let Some(count @ 2..) = self.claim_counts.remove(device) {
                self.claim_counts.insert(*device, count - 1);
            }
            if pending.sent_at.is_some() {
                self.filter(&claim.item).forwarded.remove(*device, claim);
            }
        }
        Some(pending)
    }
}

/// A claim that is sent again may itself have taken the last units. Its right is then on its way.
fn refuse(claimant: Claimant, claim: &Claim, hosted: Option<Hosted<'_>>, refusal: Refusal) -> Answer {
    let has_loan =
        |cut: Hosted<'_>| !cut.rows.row(&Loan::open_key(&claim.item, claimant.holder, claim.id)).is_empty();
    if hosted.is_some_and(has_loan) { Answer::Granted } else { Answer::Refused(refusal) }
}
