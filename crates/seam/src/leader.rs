//! A leader at work: it gathers requests, turns many at a time into one decision, and answers.
//!
//! Refusals change nothing, so most are sent at once. Every other answer is held until the decisions that it
//! rests on are committed and in the leader's cut. So is "no such item": a leader may have been replaced without
//! knowing it, and its successor may have created the item. All of this is dropped with the leadership, and the
//! desks ask again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_cluster::{CHARTER_KEY, Charter, Epoch};
use seamline_core::rights::{ITEM_PREFIX, NOTICE_PREFIX, RETURN_PREFIX, Refusal, Return};
use seamline_core::{Group, Moment, Row, Scope, ServerId, fail_point};
use seamline_escrow::{Book, Draft, Outcome, Rows, Shelf};

use super::message::{Answer, Answers, Request};
use super::queue::{Queue, Sender};

/// The least time between decisions when someone is waiting. Requests that come meanwhile share the next.
const PROMPT_INTERVAL: Duration = Duration::from_millis(5);
/// The same, when there are only returns and claims for later.
const LEISURELY_INTERVAL: Duration = Duration::from_millis(40);
/// How long customers wait for recalled rights before they are refused.
const RECALL_WAIT: Duration = Duration::from_millis(1500);
/// How many claims may wait for recalls.
const WAITING_CLAIMS_MAX: usize = 10_000;
/// Bounds the time that one decision takes, even if it only refuses.
const REQUESTS_PER_DECISION_MAX: usize = 4096;

/// One spell of leadership.
pub(super) struct Leader {
    book: Book,
    requests: Requests,
    decided_at: Option<Moment>,
    /// While some decision is not in the cut: since when none has got there.
    stalled_since: Option<Moment>,
    /// Whether it has made its epoch's final decision.
    has_handed_over: bool,
}

#[derive(Default)]
struct Requests {
    reign: (Epoch, u64),
    settled: u64,
    /// Every request that is queued, waiting or held, so that one sent again is not taken twice.
    unanswered: BTreeSet<Sender>,
    /// Stock requests are large, and have a queue of their own so as not to hold up the tills.
    stock: Queue,
    others: Queue,
    /// The keys of returns and notices that are in the cut and have not been acted on. They must be taken in
    /// order, which puts the return that closes a loan after those that hand back part of it.
    returns: BTreeSet<String>,
    /// The keys of the refunds that wait for their rights to change.
    early_refunds: BTreeSet<String>,
    /// The items that an overruled decision has changed behind this epoch's back.
    contested: BTreeSet<String>,
    is_anyone_waiting: bool,
    /// By item.
    recalls: BTreeMap<String, RecallWait>,
    /// Answers from the decision being drafted.
    drafted: Vec<(Sender, Answer)>,
    /// Answers, each with the decision that it waits for.
    held: VecDeque<(u64, Sender, Answer)>,
    /// For each desk, the items of which the decision being drafted refused it something.
    refused_items: BTreeMap<ServerId, BTreeSet<String>>,
    outbox: BTreeMap<ServerId, Answers>,
}

/// The customers, and any withdrawals, that are waiting for one item's recall, or for its last sales to settle.
struct RecallWait {
    ends_at: Moment,
    /// Oldest first.
    claims: VecDeque<Asked>,
    units: u64,
}

/// A request that is being decided.
struct Asked {
    sender: Sender,
    request: Request,
    /// The last decision before it was taken up.
    sequence: u64,
    /// When it may wait no longer.
    until: Moment,
}

impl Leader {
    /// Takes over. `cut` must include every decision that was ever committed, the last being `sequence`.
    pub fn new(scope: Scope, charter: &Charter, term: u64, sequence: u64, cut: &dyn Rows) -> Self {
        let reign = (charter.epoch, term);
        let returns = [RETURN_PREFIX, NOTICE_PREFIX].iter().flat_map(|prefix| cut.scan(prefix));
        let returns = returns.map(|(key, _)| key).collect();
        let items = if charter.overruled.is_empty() { Vec::new() } else { cut.scan(ITEM_PREFIX) };
        let contested =
            items.iter().filter_map(|(key, row)| contested_item(key, row)).map(Into::into).collect();
        let requests = Requests { reign, settled: sequence, returns, contested, ..Requests::default() };
        let book = Book::new(scope, sequence).kept_by(charter.writer);
        Self { book, requests, decided_at: None, stalled_since: None, has_handed_over: false }
    }

    /// The epoch and the term in which it leads.
    pub fn reign(&self) -> (Epoch, u64) {
        self.requests.reign
    }

    /// The last decision that is known to be committed and in the cut.
    pub fn settled(&self) -> u64 {
        self.requests.settled
    }

    /// For how long it has had decisions under way, and none has reached the cut.
    pub fn stalled_for(&self, now: Moment) -> Duration {
        self.stalled_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn take_request(&mut self, now: Moment, sender: Sender, request: Request) {
        let requests = &mut self.requests;
        let queue =
            if matches!(request, Request::Stock(..)) { &mut requests.stock } else { &mut requests.others };
        if queue.has_room() && requests.unanswered.insert(sender) {
            requests.is_anyone_waiting |= !matches!(&request, Request::Claim(_, claim) if claim.for_later);
            queue.push(now, sender, request);
        }
    }

    /// Notes that a return or a notice has come into the cut.
    pub fn note_return(&mut self, key: &str) {
        self.requests.returns.insert(key.to_owned());
    }

    /// Notes that a right has changed in the cut, perhaps by a sale that a refund waits for.
    pub fn note_right(&mut self, key: &str) {
        let Requests { early_refunds, returns, .. } = &mut self.requests;
        if !early_refunds.is_empty() {
            returns.extend(early_refunds.take(&Return::early_refund_key(key)));
        }
    }

    /// Notes an item that needs an audit. That cannot wait for a claim, since desks refuse those by its row.
    pub fn note_contested(&mut self, item: &str) {
        self.requests.contested.insert(item.to_owned());
    }

    /// Says that the cut includes this leader's decisions up to `mark`.
    pub fn settle(&mut self, now: Moment, mark: u64) {
        let since = self.stalled_since.filter(|_| mark == self.settled()).unwrap_or(now);
        self.stalled_since = (mark < self.book.sequence()).then_some(since);
        self.book.settle(mark);
        let requests = &mut self.requests;
        requests.settled = mark;
        while let Some((_, sender, answer)) = requests.held.front().filter(|held| held.0 <= mark).cloned() {
            requests.held.pop_front();
            requests.send(sender, answer);
        }
    }

    /// When [`Self::decide`] next has something to do.
    pub fn due_at(&self) -> Option<Moment> {
        if self.has_handed_over {
            return None;
        }
        let requests = &self.requests;
        let is_prompt = requests.is_anyone_waiting || requests.recalls.values().any(|wait| wait.units > 0);
        let interval = if is_prompt { PROMPT_INTERVAL } else { LEISURELY_INTERVAL };
        let next_turn = self.decided_at.map_or(Moment::default(), |at| at + interval);
        if requests.has_work() || self.book.has_work() {
            return Some(next_turn);
        }
        requests.recalls.values().map(RecallWait::due_at).min().map(|at| at.max(next_turn))
    }

    /// Deals with the requests that have gathered, and returns the decision if they call for one.
    pub fn decide(&mut self, now: Moment, cut: &dyn Rows) -> Option<Group> {
        let requests = &mut self.requests;
        let sequence = self.book.sequence();
        let mut draft = self.book.draft(cut);
        if let Some(item) = requests.contested.pop_first() {
            draft.item(&item);
        }
        // Returns come first, then those who have waited for them, then newcomers. A flood of returns must not
        // leave those no room.
        for _ in 0..REQUESTS_PER_DECISION_MAX / 2 {
            if draft.is_half_full() {
                break;
            }
            let Some(key) = requests.returns.pop_first() else { break };
            draft.take_returns(&key);
            if draft.has_early_refund(&key) {
                requests.early_refunds.insert(key);
            }
        }
        draft.leave_half();
        requests.review_recalls(now, &mut draft);
        for _ in 0..REQUESTS_PER_DECISION_MAX {
            let Some((sender, request)) = requests.next(now, &draft) else { break };
            let asked = Asked { sender, request, sequence, until: now + RECALL_WAIT };
            requests.decide(now, &mut draft, asked);
        }
        requests.returns.extend(draft.resume_returns());
        requests.is_anyone_waiting &= requests.has_work();
        for item in draft.recalled_items() {
            requests.wait_for(item, now).ends_at = now + RECALL_WAIT;
        }
        requests.add_shelves(&mut draft);

        let decision = draft.finish();
        let sequence = self.book.sequence();
        requests.held.extend(requests.drafted.drain(..).map(|(sender, answer)| (sequence, sender, answer)));
        self.decided_at = decision.as_ref().map(|_| now).or(self.decided_at);
        self.settle(now, self.settled());
        decision
    }

    /// Makes the final decision, unless it has: the charter of the next epoch. The desks ask again there.
    pub fn hand_over(&mut self, next: Charter, cut: &dyn Rows) -> Option<Group> {
        if std::mem::replace(&mut self.has_handed_over, true) {
            return None;
        }
        let charter = Charter { epoch: Epoch(self.book.sequence() + 1), ..next };
        let mut draft = self.book.draft(cut);
        draft.edit(draft.scope(), CHARTER_KEY.to_owned(), charter.write());
        draft.finish()
    }

    /// The answers that are ready, for each desk.
    pub fn take_answers(&mut self) -> impl Iterator<Item = (ServerId, Answers)> + use<> {
        let (reign, settled, decided) = (self.reign(), self.settled(), self.book.sequence());
        let outbox = std::mem::take(&mut self.requests.outbox).into_iter();
        outbox.map(move |(desk, answers)| (desk, Answers { reign, settled, decided, ..answers }))
    }
}

/// The name of the item under this key, if two epochs have each left a version of it.
pub(super) fn contested_item<'a>(key: &'a str, row: &Row) -> Option<&'a str> {
    (row.versions.len() > 1).then(|| key.strip_prefix(ITEM_PREFIX)).flatten()
}

impl Requests {
    fn has_work(&self) -> bool {
        let has_requests = !self.others.is_empty() || !self.stock.is_empty();
        has_requests || !self.returns.is_empty() || !self.contested.is_empty()
    }

    fn next(&mut self, now: Moment, draft: &Draft<'_>) -> Option<(Sender, Request)> {
        if draft.is_full() {
            return None;
        }
        self.others.pop(now, &mut self.unanswered).or_else(|| self.stock.pop(now, &mut self.unanswered))
    }

    fn decide(&mut self, now: Moment, draft: &mut Draft<'_>, asked: Asked) {
        let Asked { sender, sequence, until, .. } = asked;
        let answer = match asked.request {
            Request::Claim(claimant, claim) => {
                let awaited = self.recalls.get(&claim.item).map_or(0, |wait| wait.units);
                let outcome = draft.claim(claimant, &claim, awaited);
                let item = draft.item(&claim.item);
                let last_units = item.and_then(|item| item.last_units.as_ref());
                let was_sold_out = last_units.is_some_and(|units| units.are_sold_through(sequence));
                // The recall may be an earlier leader's, and its end is now this one's business.
                if item.is_some_and(|item| item.recalling) {
                    self.wait_for(&claim.item, now);
                }
                match outcome {
                    Outcome::Granted => Answer::Granted,
                    Outcome::Waiting
                        if was_sold_out || (fail_point!("held-told-as-sold-out") && now >= until) =>
                    {
                        return self.refuse(sender, claim.item, Refusal::SoldOut);
                    }
                    Outcome::Waiting if now < until && self.waiting_claims() < WAITING_CLAIMS_MAX => {
                        let wait = self.wait_for(&claim.item, now);
                        wait.units = wait.units.saturating_add(claim.want.count());
                        return wait
                            .claims
                            .push_back(Asked { request: Request::Claim(claimant, claim), ..asked });
                    }
                    Outcome::Waiting => return self.refuse(sender, claim.item, Refusal::HeldByOthers),
                    Outcome::Refused(refusal @ (Refusal::UnknownItem | Refusal::UnknownSeat)) => {
                        draft.prove_leadership();
                        Answer::Refused(refusal)
                    }
                    Outcome::Refused(refusal) => return self.refuse(sender, claim.item, refusal),
                }
            }
            Request::Stock(operator, request) => {
                if now < until
                    && let Some(item) = draft.gather_for(operator, &request)
                {
                    let waiting = Asked { request: Request::Stock(operator, request), ..asked };
                    return self.wait_for(&item, now).claims.push_back(waiting);
                }
                Answer::Stock(draft.change_stock(operator, &request))
            }
            Request::Cancel(claimant, before) => {
                draft.cancel_claims(claimant, before);
                Answer::Granted
            }
            Request::Enrol(enrolment) => Answer::Enrolled(draft.enrol(&enrolment)),
            Request::Decree(decree) => {
                self.unanswered.remove(&sender);
                return draft.decree(decree);
            }
        };
        self.drafted.push((sender, answer));
    }

    /// Tries waiting claims again if their item has changed or their time is up.
    fn review_recalls(&mut self, now: Moment, draft: &mut Draft<'_>) {
        let is_due = |item: &str, wait: &RecallWait| wait.due_at() <= now || draft.changes_item(item);
        let due: Vec<String> = self
            .recalls
            .iter()
            .filter(|(item, wait)| is_due(item, wait))
            .map(|(item, _)| item.clone())
            .collect();
        for item in due {
            let wait = self.wait_for(&item, now);
            let claims = std::mem::take(&mut wait.claims);
            wait.units = 0;
            if wait.ends_at <= now {
                draft.end_recall(&item);
            }
            if !draft.item(&item).is_some_and(|item| item.recalling) {
                self.recalls.remove(&item);
            }
            for asked in claims {
                if draft.is_full() {
                    self.others.push(now, asked.sender, asked.request);
                } else {
                    self.decide(now, draft, asked);
                }
            }
        }
    }

    fn waiting_claims(&self) -> usize {
        self.recalls.values().map(|wait| wait.claims.len()).sum()
    }

    fn wait_for(&mut self, item: &str, now: Moment) -> &mut RecallWait {
        let begin = || RecallWait { ends_at: now + RECALL_WAIT, claims: VecDeque::new(), units: 0 };
        self.recalls.entry(item.to_owned()).or_insert_with(begin)
    }

    fn refuse(&mut self, sender: Sender, item: String, refusal: Refusal) {
        self.refused_items.entry(sender.0).or_default().insert(item);
        self.send(sender, Answer::Refused(refusal));
    }

    fn add_shelves(&mut self, draft: &mut Draft<'_>) {
        for (desk, names) in std::mem::take(&mut self.refused_items) {
            for name in names {
                let Some(item) = draft.item(&name).cloned() else { continue };
                let awaited = self.recalls.get(&name).map_or(0, |wait| wait.units);
                self.outbox.entry(desk).or_default().shelves.push((name, Shelf { item, awaited }));
            }
        }
    }

    fn send(&mut self, sender: Sender, answer: Answer) {
        self.unanswered.remove(&sender);
        self.outbox.entry(sender.0).or_default().answers.push((sender.1, answer));
    }
}

impl RecallWait {
    fn due_at(&self) -> Moment {
        self.claims.front().map_or(self.ends_at, |oldest| self.ends_at.min(oldest.until))
    }
}
