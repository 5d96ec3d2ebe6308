//! Idempotency keys: however often a request is made, it is carried out once, and has one answer.
//!
//! The answer is a row, written **in the same group** as the sale or refund. So no crash can leave one without the
//! other, and the row outlives the gateway's disk exactly when the sale does. Requests with one key take turns,
//! and each looks for the row first. That row may not be saved yet, and nobody is told what they found
//! until it is.
//!
//! A change to stock is the seam's to make, so it cannot share a group with its row. The seam makes it once under a key
//! of its own, and the row follows. A restore or lost history can take the change and not the row, so a repeat then asks the seam again.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use seamline_api::commands::{Reply, done, within};
use seamline_api::failure::{Code, Failure};
use seamline_api::request::Edit;
use seamline_core::protocol::Bar;
use seamline_core::{Incarnation, ServerId, Topology, codec};
use seamline_device::{Commit, Device, Error, Scope, Shape, StockChanges, StockError, Transaction, View};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep, timeout};

use super::owners::Owners;
use super::problem::Problem;
use super::record::Record;
use super::refusals::{self, Clerk, Refusals};
use super::turns::{Turn, Turns};

/// The longest idempotency key.
pub const KEY_BYTES_MAX: usize = 255;
/// Long enough for the device to leave a server that has failed.
const RECEIPT_TIME: Duration = Duration::from_secs(3);
const TURN_TIME: Duration = Duration::from_secs(30);
const STOCK_TIME: Duration = Duration::from_secs(10);
const CONSULT_INTERVAL: Duration = Duration::from_millis(500);
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a start waits for gateways that should need only a moment to heed it.
const HEEDING_TIME: Duration = Duration::from_secs(3);
const CONSULTATIONS_MAX: usize = 8;
/// Begins the names of the gateway's own rows among its keys, which are all ASCII.
pub const OWN_SIGN: char = '§';

pub struct Once {
    device: Device,
    shape: Shape,
    pub owners: Owners,
    turns: Arc<Turns>,
    refusals: Refusals,
    /// Where callers may write. The role is not enough, since that lets the gateway write the books and its own answers.
    writable: Vec<Shape>,
}

/// One request, and the row in which its answer is kept.
pub struct Attempt {
    scope: Scope,
    key: String,
    request_digest: String,
    /// The ways in which the idempotency key may be stored, beginning with how it was sent.
    spellings: Vec<String>,
    /// Those of the caller's own rows, whatever the route.
    edits: Vec<Edit>,
}

impl Once {
    /// Keys belong to the gateway's name, so one that is enrolled to replace it inherits them. A refusal stands for
    /// `refusal_time`, or else for good. None is answered unless the clerk is run.
    pub fn new(
        device: Device,
        key_prefix: String,
        refusal_time: Option<Duration>,
        writable: Vec<Shape>,
    ) -> Result<(Self, Clerk), Error> {
        let owners = Owners::new(device.clone(), key_prefix)?;
        let (shape, turns) = (owners.own_rows(), Arc::default());
        let (refusals, clerk) =
            Refusals::new(device.clone(), shape.clone(), Arc::clone(&turns), refusal_time);
        Ok((Self { device, shape, owners, turns, refusals, writable }, clerk))
    }

    /// The rows of its own keys.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Whether this disk has ever been ready to answer keys.
    pub fn has_served(&self) -> Result<bool, Error> {
        let [_, hosts] = self.own_names();
        self.device.peek(|view| view.has_memo(&hosts))
    }

    /// Asks for the gateway's share of new keys, and waits until it has that, or only other gateways can give it.
    /// One that was serving before an upgrade does not wait for servers either, since only its new keys need those.
    pub async fn take_keys(&self) -> Result<(), Error> {
        let began_at = Instant::now();
        self.owners.bid()?;
        loop {
            match self.owners.advance(self.turns.ended()).await {
                Ok(true) => return Ok(()),
                Ok(false) if began_at.elapsed() > HEEDING_TIME => {
                    tracing::warn!("{}", self.owners.why_it_waits());
                    return Ok(());
                }
                Ok(false) => {}
                Err(error) if Failure::from(error.clone()).code != Code::Unavailable => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "taking no new key until it has heard of the site's other gateways");
                    if began_at.elapsed() > HEEDING_TIME && self.owners.is_just_upgraded()? {
                        return Ok(());
                    }
                }
            }
            sleep(NOTICE_INTERVAL).await;
        }
    }

    /// Keeps up with the site's other gateways.
    pub async fn share_keys(&self) -> Infallible {
        loop {
            // Whatever fails leaves new keys with the gateways that had them, or refused.
            let is_settled = self.owners.advance(self.turns.ended()).await == Ok(true);
            sleep(if is_settled { NOTICE_INTERVAL } else { CONSULT_INTERVAL }).await;
        }
    }

    /// Waits until the view has every key that an earlier run answered with 200, since nothing in a snapshot of a whole
    /// disk shows that it was rolled back. Such an answer is on a server that was a host, and on one more. So it is enough to hear
    /// from every host, former ones included, or from every server but one.
    ///
    /// That takes each server for having all that it ever had. So a disk that is known to lack something hears from every
    /// member: one that was restored, or that has missed a start which the servers have counted. So does one that has not
    /// served since the cluster was restored, which sets that count back. A name that no server has counted needs no more.
    pub async fn recover_keys(&self) -> Result<(), Error> {
        let (device, scope) = (&self.device, &self.shape.scope);
        let life = self.life_name();
        let has_served = device.read(|view| view.has_memo(&life))?;
        // The counter has a memo of the same name. It is greater than that only if this disk has missed a start.
        let [starts, hosts] = self.own_names();
        let own_count = self.memo::<i64>(&starts)?.unwrap_or(0).wrapping_add(1);
        // A server answers only once it shows this group, and so all that it had logged before.
        device.commit(|transaction| {
            transaction.memo_with(&starts, &own_count);
            // Another device may have left the counter no room.
            let has_room = transaction.count(*scope, &starts).is_ok_and(|count| count < 1 << 62);
            transaction.add(*scope, &starts, has_room.into())
        })?;
        device.catch_up().await?;

        let incarnation = device.topology()?.incarnation;
        let last = self.memo::<(Incarnation, Vec<ServerId>)>(&hosts)?;
        let is_restored = last.as_ref().is_some_and(|last| !has_served || last.0 != incarnation);
        let (mut heard, last_hosts) = (BTreeSet::new(), last.unwrap_or_default().1);
        let present_hosts = self.consult_until_enough(&mut heard, &last_hosts, true).await?;
        let count_starts = || device.peek(|view| view.count(*scope, &starts));
        let mut count = count_starts()?;
        if is_restored || count > own_count {
            let members = Vec::from_iter(device.topology()?.servers.into_keys());
            self.consult_until_enough(&mut heard, &members, false).await?;
            count = count_starts()?;
        }
        let note = device.transact(|transaction| {
            transaction.memo(&life);
            transaction.memo_with(&starts, &count);
            transaction.memo_with(&hosts, &(incarnation, present_hosts));
            transaction.add(*scope, &starts, 0)
        });
        note.await.map(drop)
    }

    /// Brings the memo of the hosts up to date, so that no start waits for one that had left by now. A copy of the disk
    /// that has this memo also has every answer that such a host took.
    ///
    /// A restore of the cluster gives the device a new life, but takes nothing from a disk that serves through it.
    fn note_hosts(&self) -> Result<(), Error> {
        let ([starts, hosts], scope) = (self.own_names(), self.shape.scope);
        let topology = self.device.topology()?;
        let present = (topology.incarnation, topology.hosts(scope));
        let noted = self.memo::<(Incarnation, Vec<ServerId>)>(&hosts)?;
        let Some((incarnation, _)) = noted.filter(|noted| *noted != present) else { return Ok(()) };
        let life = self.life_name();
        let note = self.device.commit(|transaction| {
            if incarnation != topology.incarnation {
                transaction.memo(&life);
            }
            transaction.memo_with(&hosts, &present);
            transaction.add(scope, &starts, 0)
        });
        note.map(drop)
    }

    /// That of the memo which says that the device has served since it was last restored.
    fn life_name(&self) -> String {
        format!("{}{}", self.shape.prefix, self.device.holder())
    }

    /// Those of the count of starts, and of the memo of the hosts.
    fn own_names(&self) -> [String; 2] {
        ["start", "hosts"].map(|name| format!("{}{OWN_SIGN}{name}", self.shape.prefix))
    }

    fn memo<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let memo = self.device.read(|view| view.memos(name, 1))?.pop();
        Ok(memo.and_then(|(_, value)| codec::decode(&value).ok()))
    }

    /// Returns the hosts that the home then has.
    async fn consult_until_enough(
        &self,
        heard: &mut BTreeSet<ServerId>,
        others: &[ServerId],
        may_spare_one: bool,
    ) -> Result<Vec<ServerId>, Error> {
        loop {
            let topology = self.device.topology()?;
            if self.consult(&topology, heard, others, may_spare_one).await? {
                return Ok(topology.hosts(self.shape.scope));
            }
            sleep(CONSULT_INTERVAL).await;
        }
    }

    /// Catches up with the hosts that it has yet to hear from, and with those `others` that are still members, until it has
    /// heard from enough. Returns whether it has.
    async fn consult(
        &self,
        topology: &Topology,
        heard: &mut BTreeSet<ServerId>,
        others: &[ServerId],
        may_spare_one: bool,
    ) -> Result<bool, Error> {
        let is_needed =
            |server: &ServerId| topology.is_host(*server, self.shape.scope) || others.contains(server);
        let mut unheard: Vec<_> = topology.servers.keys().copied().collect();
        unheard.retain(|server| !heard.contains(server) && (may_spare_one || is_needed(server)));
        unheard.sort_by_key(|server| !is_needed(server));
        let is_enough =
            |unheard: &[ServerId]| !unheard.iter().any(is_needed) || (may_spare_one && unheard.len() == 1);
        let ask = async |server| (server, self.device.catch_up_with(server).await);
        let mut answers = stream::iter(unheard.clone()).map(ask).buffer_unordered(CONSULTATIONS_MAX);
        while !is_enough(&unheard) {
            match answers.next().await {
                Some((server, Ok(()))) => {
                    heard.insert(server);
                    unheard.retain(|it| *it != server);
                }
                Some((_, Err(Error::Offline | Error::TimedOut | Error::Read(_)))) => {}
                Some((_, Err(error))) => return Err(error),
                None => {
                    let silent = unheard.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
                    tracing::warn!(
                        silent,
                        "not serving until more servers answer, or are replaced: they may have keys that this disk lacks"
                    );
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Requests are the same if their JSON is, whatever its spacing or the order of its fields.
    pub fn attempt(&self, headers: &HeaderMap, operation: &str, mut body: Value) -> Result<Attempt, Problem> {
        let sent = headers.get("idempotency-key").and_then(|header| header.to_str().ok()).unwrap_or_default();
        let key = unquoted(sent);
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) {
            return Err(Problem::bad_request(format!(
                "send the header `Idempotency-Key`, with 1 to {KEY_BYTES_MAX} ASCII characters that name this request"
            )));
        }
        body.sort_all_objects();
        let request_digest = hex::encode(Sha256::digest(format!("{operation} {body}")));
        // A gateway of format 33 kept a key's quotes, and may have an answer under each spelling.
        let quoted = Value::from(key.as_str()).to_string();
        let mut spellings = vec![sent.to_owned(), key.clone(), quoted];
        spellings.retain(|spelling| unquoted(spelling) == key);
        spellings.dedup();
        let row_key = self.used_key(&self.shape.prefix, &spellings)?;
        let row_key = row_key.unwrap_or_else(|| format!("{}{key}", self.shape.prefix));
        let edits = body.get("edits").filter(|edits| !edits.is_null()).map(Vec::deserialize);
        let edits = edits.transpose().map_err(Problem::bad_request)?.unwrap_or_default();
        Ok(Attempt { scope: self.shape.scope, key: row_key, request_digest, spellings, edits })
    }

    /// The key of an answer's row under a gateway's prefix, if that gateway has answered, or has tried a change to stock.
    fn used_key(&self, prefix: &str, spellings: &[String]) -> Result<Option<String>, Error> {
        self.device.peek(|view| {
            for key in spellings.iter().map(|spelling| format!("{prefix}{spelling}")) {
                let attempt = Attempt::at(self.shape.scope, key, String::new());
                if attempt.has_rows(view)? {
                    return Ok(Some(attempt.key));
                }
            }
            Ok(None)
        })
    }

    /// Writes as much as any attempt with this answer would. It is for a group that is only rehearsed.
    pub fn rehearse(&self, transaction: &mut Transaction<'_>, answer: Value) -> Result<(), Error> {
        let key = self.shape.prefix.clone() + &"-".repeat(KEY_BYTES_MAX);
        let request_digest = hex::encode(Sha256::digest(&key));
        Attempt::at(self.shape.scope, key, request_digest).record(transaction, answer)
    }

    /// Runs `work` unless the attempt has an answer already. If `work` writes a group, it must call
    /// [`Attempt::record`] in it. Its errors are not kept, so a retry tries again.
    pub async fn answer(
        &self,
        attempt: &Attempt,
        work: impl Future<Output = Reply>,
    ) -> Result<Response, Problem> {
        let turn = self.turn(attempt).await?;
        self.answer_in_turn(turn, attempt, work).await
    }

    /// Like [`Self::answer`], for `work` that makes these changes by [`Self::change_stock`].
    pub async fn answer_change(
        &self,
        attempt: &Attempt,
        (scope, changes): (Scope, StockChanges),
        work: impl Future<Output = Reply>,
    ) -> Result<Response, Problem> {
        let turn = self.turn(attempt).await?;
        if matches!(self.recorded(attempt), Ok(Some(_)))
            && self.may_be_lost(attempt)?
            && quarantining_bar(&self.device)?.is_none()
        {
            let outcome = self.change_stock(attempt, scope, changes).await;
            // A new disk only suspects a loss, so its answer stands unless the seam refuses.
            if self.knows_of_a_loss(attempt)? {
                outcome?;
            }
        }
        self.answer_in_turn(turn, attempt, work).await
    }

    /// Every keyed request comes through here. It replays first, since an answer stands whatever has changed since.
    async fn answer_in_turn(
        &self,
        turn: Turn,
        attempt: &Attempt,
        work: impl Future<Output = Reply>,
    ) -> Result<Response, Problem> {
        let (answer, is_replay) = match self.recorded(attempt) {
            Ok(Some(answer)) => (answer, true),
            Ok(None) => {
                self.check_not_quarantined()?;
                self.check_owner(attempt)?;
                self.check_writable(&attempt.edits)?;
                // If this fails, the next start only waits for more servers.
                self.note_hosts().ok();
                let answer = work.await?;
                if refusals::is_refusal(&answer) {
                    let status =
                        self.refusals.keep(turn, attempt.request_digest.clone(), answer.clone()).await?;
                    return Ok((status, Json(answer)).into_response());
                }
                (answer, false)
            }
            Err(problem) => {
                self.device.all_saved().await?;
                return Err(problem);
            }
        };
        let commit =
            self.device.commit(|transaction| match transaction.get(attempt.scope, &attempt.key)? {
                // With no edits, this stands for every group that it could see.
                Some(_) => Ok(()),
                // A change to stock wrote no group of its own.
                None => attempt.record(transaction, answer.clone()),
            })?;
        drop(turn);
        let status = status_once_saved(&self.device, &commit).await?;
        Ok((status, is_replay.then_some([("idempotent-replayed", "true")]), Json(answer)).into_response())
    }

    /// The work of an attempt to change stock.
    ///
    /// A seam keeps its refusals too, but an error must leave the caller's key unused. So the gateway counts each key's
    /// refusals, and asks under a new key after each. A refused key can never take effect, so at most one of them does.
    ///
    /// That fails if an earlier try took effect in a history which is gone, since a further restore can bring that back. So such
    /// a request keeps its key, and each refusal adds a *reserve* key. It asks under them in order until one is not refused.
    /// In any one history only the last that was asked under can then have taken effect.
    pub async fn change_stock(&self, attempt: &Attempt, scope: Scope, changes: StockChanges) -> Reply {
        let (counter, tried) = (attempt.refusals_key(), attempt.tried_key());
        let sited = attempt.sited_key();
        let start = self.device.commit(|transaction| {
            let is_first = transaction.get(attempt.scope, &tried)?.is_none();
            if is_first {
                transaction.put_unrecorded(attempt.scope, &tried, attempt.request_digest.clone())?;
                transaction.add(attempt.scope, &sited, 1)?;
            }
            let is_sited = transaction.count(attempt.scope, &sited)? > 0;
            Ok::<_, Error>((transaction.count(attempt.scope, &counter)?, is_first, is_sited))
        })?;
        let (count, is_first, is_sited) = start.value;
        let reserves = self.device.peek(|view| view.count(attempt.scope, &attempt.reserves_key()))?;
        start.saved().await?;
        if count > 0 || reserves > 0 {
            // Otherwise a new disk could go back to a refused key, and report a failure after a success.
            within(STOCK_TIME, start.received()).await?;
        }
        let site = if is_sited { format!("{OWN_SIGN}{}", attempt.scope) } else { String::new() };
        let seam_key = format!("{}{OWN_SIGN}{count}{site}", attempt.key);
        let made = self.made_memo(attempt);
        let has_answer = self.device.peek(|view| view.get(attempt.scope, &attempt.key))?.is_some();
        let changing = async {
            let mut outcome = self.device.change_stock_once(scope, &seam_key, changes.clone()).await;
            for reserve in 0..reserves {
                if !is_refusal(&outcome) {
                    break;
                }
                let seam_key = format!("{seam_key}{OWN_SIGN}reserve{reserve}");
                outcome = self.device.change_stock_once(scope, &seam_key, changes.clone()).await;
            }
            let is_refused = is_refusal(&outcome);
            let is_definite = |error: &Error| {
                !matches!(Failure::from(error.clone()).code, Code::Unavailable | Code::Failed)
            };
            if is_refused && !is_first && (has_answer || self.knows_of_a_loss(attempt)?) {
                let reserves_key = attempt.reserves_key();
                self.device.transact(|transaction| transaction.add(attempt.scope, &reserves_key, 1)).await?;
            } else if is_refused || (is_first && outcome.as_ref().is_err_and(is_definite)) {
                let free = self.device.transact(|transaction| {
                    transaction.remove(attempt.scope, &tried)?;
                    transaction.add(attempt.scope, &counter, is_refused.into())
                });
                free.await?;
            } else if outcome.is_ok() {
                // Without it, the next repeat only asks again.
                self.device.save_memo(&made).ok();
            }
            outcome
        };
        within(STOCK_TIME, changing).await.map(done)
    }

    /// The memo which says that a seam has had an attempt's change since the device last started over.
    fn made_memo(&self, attempt: &Attempt) -> String {
        format!("{}{OWN_SIGN}made{}", attempt.key, self.device.holder())
    }

    fn knows_of_a_loss(&self, attempt: &Attempt) -> Result<bool, Error> {
        Ok(self.device.topology()?.incarnation.is_restored()
            || self.device.has_started_over()?
            || self.device.peek(|view| view.count(attempt.scope, &attempt.reserves_key()))? > 0)
    }

    /// Whether a seam was asked for a change, and this disk has not heard since that it has that. A new disk knows nothing of
    /// the history that was lost before it, so it doubts every change.
    fn may_be_lost(&self, attempt: &Attempt) -> Result<bool, Error> {
        let (made, knows_of_a_loss) = (self.made_memo(attempt), self.knows_of_a_loss(attempt)?);
        self.device.peek(|view| {
            Ok(view.get(attempt.scope, &attempt.tried_key())?.is_some()
                && !view.has_memo(&made)?
                && (knows_of_a_loss || view.count(attempt.scope, &attempt.sited_key())? > 0))
        })
    }

    fn recorded(&self, attempt: &Attempt) -> Result<Option<Value>, Problem> {
        let Some(row) = self.device.peek(|view| view.get(attempt.scope, &attempt.key))? else {
            let tried = self.device.peek(|view| view.get(attempt.scope, &attempt.tried_key()))?;
            let is_for_another = tried.is_some_and(|digest| *digest != *attempt.request_digest.as_bytes());
            return if is_for_another { Err(Problem::KeyReused) } else { Ok(None) };
        };
        let damaged = || Failure::new(Code::Conflict, format!("the gateway did not write {}", attempt.key));
        let Record { request_digest, answer, .. } = Record::decode(&row).ok_or_else(damaged)?;
        if request_digest == attempt.request_digest { Ok(Some(answer)) } else { Err(Problem::KeyReused) }
    }

    /// Its replacement may have answered the key, unseen. So the error is not one that says that nothing has happened.
    fn check_not_quarantined(&self) -> Result<(), Failure> {
        quarantining_bar(&self.device)?.map_or(Ok(()), |bar| {
            let message = format!("this gateway takes no new key, so ask the one that replaces it: {bar}");
            Err(Failure::new(Code::Unavailable, message))
        })
    }

    fn check_writable(&self, edits: &[Edit]) -> Result<(), Failure> {
        for edit in edits {
            let scope = edit.scope.unwrap_or(self.shape.scope);
            let is_writable = |key: &str| {
                self.writable.iter().any(|shape| shape.covers(scope, key))
                    && !self.owners.shape().covers(scope, key)
            };
            if let Some(key) = edit.keys().find(|key| !is_writable(key)) {
                let message =
                    format!("callers may not write {key:?} in {scope}: see the gateway's option --write");
                return Err(Failure::new(Code::Rejected, message));
            }
        }
        Ok(())
    }

    /// Fails unless a key that has no answer here is this gateway's. The attempt must have its turn.
    fn check_owner(&self, attempt: &Attempt) -> Result<(), Problem> {
        if self.device.peek(|view| attempt.has_rows(view))? {
            return Ok(());
        }
        let is_used = |prefix: &str| Ok(self.used_key(prefix, &attempt.spellings)?.is_some());
        self.owners.check(&unquoted(&attempt.spellings[0]), is_used)
    }

    async fn turn(&self, attempt: &Attempt) -> Result<Turn, Error> {
        timeout(TURN_TIME, self.turns.take(&attempt.key)).await.map_err(|_| Error::TimedOut)
    }
}

impl Attempt {
    /// One that only names rows.
    fn at(scope: Scope, key: String, request_digest: String) -> Self {
        Self { scope, key, request_digest, spellings: Vec::new(), edits: Vec::new() }
    }

    /// The row that has the digest of a change to stock which a seam may have made, although it has no answer yet.
    fn tried_key(&self) -> String {
        format!("{}{OWN_SIGN}tried", self.key)
    }

    /// A counter that is above zero if the seam's key names the gateway's site, since another site's may have the same name.
    /// A change that was first tried before format 35 keeps its key, or its retry would be made a second time.
    fn sited_key(&self) -> String {
        format!("{}{OWN_SIGN}sited", self.key)
    }

    /// The counter of the times that a seam has refused its change to stock.
    fn refusals_key(&self) -> String {
        format!("{}{OWN_SIGN}refusals", self.key)
    }

    /// The counter of its reserve keys at the seam.
    fn reserves_key(&self) -> String {
        format!("{}{OWN_SIGN}reserves", self.key)
    }

    fn has_rows(&self, view: &View<'_>) -> Result<bool, Error> {
        Ok(view.get(self.scope, &self.key)?.is_some()
            || view.get(self.scope, &self.tried_key())?.is_some()
            || view.count(self.scope, &self.refusals_key())? > 0)
    }

    pub fn record(&self, transaction: &mut Transaction<'_>, answer: Value) -> Result<(), Error> {
        let record = Record { request_digest: self.request_digest.clone(), answer, expires_ms: None };
        transaction.put_unrecorded(self.scope, &self.key, record.encode())
    }
}

/// Whether a seam has kept a refusal under the key.
fn is_refusal(outcome: &Result<(), Error>) -> bool {
    matches!(outcome, Err(Error::Stock(StockError::Change { .. } | StockError::KeptElsewhere(_))))
}

/// Why the device's uploads go into quarantine, if it knows that they do.
fn quarantining_bar(device: &Device) -> Result<Option<Bar>, Error> {
    Ok(device.bar()?.filter(|bar| *bar != Bar::Expired))
}

/// 200 if a commit soon reaches two servers, and otherwise 202. A receipt from quarantine does not count.
pub async fn status_once_saved(device: &Device, commit: &Commit<()>) -> Result<StatusCode, Error> {
    commit.saved().await?;
    let is_received = matches!(timeout(RECEIPT_TIME, commit.received()).await, Ok(Ok(())));
    let is_in_books = is_received && quarantining_bar(device).is_ok_and(|bar| bar.is_none());
    Ok(if is_in_books { StatusCode::OK } else { StatusCode::ACCEPTED })
}

/// The IETF's draft sends a key as a quoted string, and most clients send it bare. Quotes that hold nothing, or that hold
/// further quotes, are part of the key.
fn unquoted(sent: &str) -> String {
    let inner = serde_json::from_str::<String>(sent).ok();
    let is_key = |key: &String| {
        !key.is_empty() && !key.starts_with('"') && key.bytes().all(|byte| (b' '..=b'~').contains(&byte))
    };
    inner.filter(is_key).unwrap_or_else(|| sent.to_owned())
}
