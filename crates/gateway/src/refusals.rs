//! The answers of keyed sales that were refused.
//!
//! A refusal has a row like any answer, but writes no group of its own. So hundreds share one group, one sync and one receipt.
//! Each brings its key's turn along, and that ends only once the row is written, even if the caller has gone.

use std::convert::Infallible;
use std::iter;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use seamline_device::{Commit, Device, Entry, Error, Shape};
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::once::status_once_saved;
use super::problem::Problem;
use super::record::Record;
use super::turns::{Turn, Turns};

/// With the longest keys, so many fill a third of a group.
const ROWS_MAX: usize = 256;
const WAITING_MAX: usize = 16 * ROWS_MAX;
/// While an earlier group awaits its receipt, the next waits so long for more refusals.
const GATHERING_TIME: Duration = Duration::from_millis(4);
/// After each page of a sweep, which leaves the device to customers most of the time.
const SWEEP_PAUSE: Duration = Duration::from_millis(10);
const SWEEP_INTERVAL_MAX: Duration = Duration::from_secs(3600);
/// No refusal's row is longer, so a sweep decodes no sale's.
const ROW_BYTES_MAX: usize = 256;

pub struct Refusals {
    queue: mpsc::Sender<Refusal>,
    /// How long each stands, if not for good.
    time: Option<Duration>,
}

/// Writes what [`Refusals`] is given, and removes it when its time is up.
pub struct Clerk {
    device: Device,
    rows: Shape,
    turns: Arc<Turns>,
    queue: mpsc::Receiver<Refusal>,
    time: Option<Duration>,
}

struct Refusal {
    turn: Turn,
    row: Vec<u8>,
    reply: oneshot::Sender<Result<StatusCode, Error>>,
}

impl Refusals {
    /// `rows` are those of the gateway's own keys.
    pub fn new(device: Device, rows: Shape, turns: Arc<Turns>, time: Option<Duration>) -> (Self, Clerk) {
        let (sender, queue) = mpsc::channel(WAITING_MAX);
        (Self { queue: sender, time }, Clerk { device, rows, turns, queue, time })
    }

    /// Keeps a refusal under a key that has no answer, and returns the status to give it with.
    pub async fn keep(
        &self,
        turn: Turn,
        request_digest: String,
        answer: Value,
    ) -> Result<StatusCode, Problem> {
        let expires_ms = self.time.map(|time| unix_ms().saturating_add(time.as_millis() as u64));
        let (row, (reply, status)) =
            (Record { request_digest, answer, expires_ms }.encode(), oneshot::channel());
        self.queue.try_send(Refusal { turn, row, reply }).map_err(|_| Problem::Overloaded)?;
        Ok(status.await.map_err(|_| Error::Stopped("it is closing".into()))??)
    }
}

impl Clerk {
    pub async fn run(self) -> Infallible {
        let Self { device, rows, turns, queue, time } = self;
        let sweeping = async {
            let Some(time) = time else { return std::future::pending().await };
            loop {
                // What one sweep fails to remove, the next finds again.
                sweep(&device, &rows, &turns).await.ok();
                sleep((time / 2).min(SWEEP_INTERVAL_MAX)).await;
            }
        };
        tokio::select! {
            never = write_all(&device, &rows, queue) => never,
            never = sweeping => never,
        }
    }
}

pub fn is_refusal(answer: &Value) -> bool {
    answer["outcome"] == "refused"
}

async fn write_all(device: &Device, rows: &Shape, mut queue: mpsc::Receiver<Refusal>) -> Infallible {
    let write = |refusals: &[Refusal]| {
        device.commit(|transaction| {
            refusals
                .iter()
                .try_for_each(|it| transaction.put_unrecorded(rows.scope, it.turn.key(), it.row.clone()))
        })
    };
    let mut answering = JoinSet::new();
    loop {
        let Some(first) = queue.recv().await else { return std::future::pending().await };
        while answering.try_join_next().is_some() {}
        if !answering.is_empty() && queue.len() < ROWS_MAX {
            sleep(GATHERING_TIME).await;
        }
        let others = iter::from_fn(|| queue.try_recv().ok());
        let refusals = Vec::from_iter(iter::once(first).chain(others).take(ROWS_MAX));
        match write(&refusals) {
            commit @ Ok(_) => drop(answering.spawn(answer(device.clone(), refusals, commit))),
            // One row that cannot be written must fail no other.
            Err(_) => {
                for refusal in refusals {
                    let commit = write(std::slice::from_ref(&refusal));
                    answering.spawn(answer(device.clone(), vec![refusal], commit));
                }
            }
        }
    }
}

/// Ends the turns now, and answers once the rows are as safe as they will soon be.
fn answer(device: Device, refusals: Vec<Refusal>, commit: Result<Commit, Error>) -> impl Future<Output = ()> {
    let replies = Vec::from_iter(refusals.into_iter().map(|refusal| refusal.reply));
    async move {
        let status = async { status_once_saved(&device, &commit?).await }.await;
        for reply in replies {
            reply.send(status.clone()).ok();
        }
    }
}

/// Removes the refusals whose time is up. It leaves those of which a repeat is under way.
async fn sweep(device: &Device, rows: &Shape, turns: &Arc<Turns>) -> Result<(), Error> {
    let mut after = None;
    loop {
        let page =
            device.peek(|view| view.scan_after(rows.scope, &rows.prefix, after.as_deref(), ROWS_MAX))?;
        let Some(last) = page.last() else { return Ok(()) };
        after = Some(last.key.clone());
        let has_expired = |entry: &&Entry| {
            let record = entry.value().filter(|row| row.len() <= ROW_BYTES_MAX).and_then(Record::decode);
            record.is_some_and(|it| is_refusal(&it.answer) && it.expires_ms.is_some_and(|at| at <= unix_ms()))
        };
        let expired = page.iter().filter(has_expired);
        let expired = Vec::from_iter(expired.filter_map(|it| Some((it, turns.try_to_take(&it.key)?))));
        device
            .commit(|transaction| expired.iter().try_for_each(|(entry, _)| transaction.remove_seen(entry)))?;
        drop(expired);
        sleep(SWEEP_PAUSE).await;
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
