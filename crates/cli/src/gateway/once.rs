//! Idempotency keys: however often a request is made, it is carried out once, and has one answer.
//!
//! The answer is a row, written **in the same group** as the sale or refund. So no crash can leave one without the
//! other, and the row outlives the gateway's disk exactly when the sale does. Requests with one key take turns,
//! and each looks for the row first. The view shows a group before it is saved, so nobody is told what they found
//! there until it is.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use seamline_api::commands::{Reply, within};
use seamline_api::failure::{Code, Failure};
use seamline_device::{Device, Error, Scope, Shape, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::problem::Problem;

const KEY_BYTES_MAX: usize = 255;
/// Long enough for the device to leave a server that has failed.
const RECEIPT_TIME: Duration = Duration::from_secs(3);
const TURN_TIME: Duration = Duration::from_secs(30);

pub struct Once {
    device: Device,
    shape: Shape,
    under_way: Mutex<BTreeSet<String>>,
    turn_ended: Notify,
}

/// One request, and the row in which its answer is kept.
pub struct Attempt {
    scope: Scope,
    key: String,
    request_digest: String,
}

#[derive(Serialize, Deserialize)]
struct Record {
    request_digest: String,
    answer: Value,
}

/// Keeps a key in [`Once::under_way`].
struct Turn<'a>(&'a Once, &'a str);

impl Once {
    /// Keys belong to the gateway's name, so one that is enrolled to replace it inherits them.
    pub fn new(device: Device) -> Self {
        let shape = Shape::new(device.home(), format!("gateway/{}/", device.identity().name));
        Self { device, shape, under_way: Mutex::default(), turn_ended: Notify::new() }
    }

    /// What the device must hold.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Requests are the same if their JSON is, whatever its spacing or the order of its fields.
    pub fn attempt(&self, headers: &HeaderMap, operation: &str, mut body: Value) -> Result<Attempt, Problem> {
        let key = headers.get("idempotency-key").and_then(|header| header.to_str().ok());
        let Some(key) = key.filter(|key| (1..=KEY_BYTES_MAX).contains(&key.len())) else {
            return Err(Problem::bad_request(format!(
                "send the header `Idempotency-Key`, with 1 to {KEY_BYTES_MAX} ASCII characters that name this request"
            )));
        };
        body.sort_all_objects();
        let request_digest = hex::encode(Sha256::digest(format!("{operation} {body}")));
        Ok(Attempt { scope: self.shape.scope, key: format!("{}{key}", self.shape.prefix), request_digest })
    }

    /// Runs `work` unless the attempt has an answer already. If `work` writes a group, it must call
    /// [`Attempt::record`] in it. Its errors are not kept, so a retry tries again.
    pub async fn answer(
        &self,
        attempt: &Attempt,
        work: impl Future<Output = Reply>,
    ) -> Result<Response, Problem> {
        let turn = within(TURN_TIME, self.turn(&attempt.key)).await?;
        let (answer, is_replay) = match self.recorded(attempt)? {
            Some(answer) => (answer, true),
            None => (work.await?, false),
        };
        let commit =
            self.device.commit(|transaction| match transaction.get(attempt.scope, &attempt.key)? {
                // With no edits, this stands for every group that the view shows.
                Some(_) => Ok(()),
                // A refusal wrote no group of its own.
                None => attempt.record(transaction, answer.clone()),
            })?;
        drop(turn);
        commit.saved().await?;
        let is_received = matches!(timeout(RECEIPT_TIME, commit.received()).await, Ok(Ok(())));
        let status = if is_received { StatusCode::OK } else { StatusCode::ACCEPTED };
        Ok((status, is_replay.then_some([("idempotent-replayed", "true")]), Json(answer)).into_response())
    }

    fn recorded(&self, attempt: &Attempt) -> Result<Option<Value>, Problem> {
        let Some(row) = self.device.read(|view| view.get(attempt.scope, &attempt.key))? else {
            return Ok(None);
        };
        let damaged = |_| Failure::new(Code::Conflict, format!("the gateway did not write {}", attempt.key));
        let Record { request_digest, answer } = serde_json::from_slice(&row).map_err(damaged)?;
        if request_digest == attempt.request_digest { Ok(Some(answer)) } else { Err(Problem::KeyReused) }
    }

    async fn turn<'a>(&'a self, key: &'a str) -> Result<Turn<'a>, Error> {
        loop {
            let turn_ended = self.turn_ended.notified();
            if self.under_way().insert(key.to_owned()) {
                return Ok(Turn(self, key));
            }
            turn_ended.await;
        }
    }

    fn under_way(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.under_way.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Attempt {
    /// Its idempotency key, as a seam knows it. A change to stock is the seam's to make, so the seam keeps its answer.
    pub fn stock_key(self, in_body: Option<String>) -> Result<Option<String>, Problem> {
        match in_body {
            Some(_) => Err(Problem::bad_request("send the key in the header `Idempotency-Key` alone")),
            None => Ok(Some(self.key)),
        }
    }

    pub fn record(&self, transaction: &mut Transaction<'_>, answer: Value) -> Result<(), Error> {
        let record = Record { request_digest: self.request_digest.clone(), answer };
        transaction.put_greatest(
            self.scope,
            &self.key,
            serde_json::to_vec(&record).expect("JSON can be written to memory"),
        )
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Self(once, key) = self;
        once.under_way().remove(*key);
        once.turn_ended.notify_waiters();
    }
}
