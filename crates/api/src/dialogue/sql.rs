//! Requests for SQL, which another request can cancel. A running query holds up no sale.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use seamline_device::{LiveSql, Sql};
use seamline_platform::task::spawn_local;
use seamline_tickets::{BookTables, Orders, querying};
use serde_json::{Value, json};
use tokio::sync::watch;

use super::Dialogue;
use crate::commands::{Reply, done, within};
use crate::failure::{Code, Failure};
use crate::show;

/// By its request's id, what each query or watch listens to. An app may use an id again, and those then share one.
#[derive(Default)]
pub struct Cancellations(RefCell<HashMap<String, watch::Sender<()>>>);

impl Cancellations {
    /// Resolves once the request is cancelled.
    fn of(&self, id: &Value) -> impl Future<Output = ()> + use<> {
        let mut all = self.0.borrow_mut();
        all.retain(|_, sender| !sender.is_closed());
        let mut receiver = all.entry(id.to_string()).or_default().subscribe();
        async move { drop(receiver.changed().await) }
    }

    /// Returns whether it was under way.
    fn cancel(&self, id: &Value) -> bool {
        self.0.borrow_mut().remove(&id.to_string()).is_some_and(|sender| !sender.is_closed())
    }
}

impl Dialogue {
    pub(super) async fn sql(&self, id: &Value, query: Sql, timeout: Duration) -> Reply {
        self.unless_cancelled(id, timeout, async { Ok(json!(self.commands.device.sql(&query).await?)) }).await
    }

    /// Its first event comes before its answer.
    pub(super) async fn watch_sql(self: &Rc<Self>, id: &Value, query: Sql) -> Reply {
        let (mut live, cancelled) = (self.commands.device.live_sql(query), self.cancellations.of(id));
        self.unless_cancelled(id, Duration::MAX, self.send_next(id, &mut live)).await?;
        let (dialogue, id) = (Rc::clone(self), id.clone());
        let follow = async move {
            let error = loop {
                if let Err(error) = dialogue.send_next(&id, &mut live).await {
                    break error;
                }
            };
            dialogue.output.send(json!({ "event": "watch_failed", "watch": id, "error": error })).await;
        };
        spawn_local(async {
            tokio::select! { biased; () = cancelled => {}, () = follow => {} }
        });
        Ok(done(()))
    }

    pub(super) fn cancel_sql(&self, request: &Value) -> Reply {
        Ok(json!({ "cancelled": self.cancellations.cancel(request) }))
    }

    pub(super) async fn declare_books(&self, tables: BookTables, timeout: Duration) -> Reply {
        Ok(json!({ "shapes": within(timeout, self.commands.till.declare_books(tables)).await? }))
    }

    pub(super) async fn orders(&self, id: &Value, wanted: Orders, timeout: Duration) -> Reply {
        self.unless_cancelled(id, timeout, async { Ok(json!(self.commands.till.orders(&wanted).await?)) })
            .await
    }

    async fn unless_cancelled(
        &self,
        id: &Value,
        timeout: Duration,
        work: impl Future<Output = Reply>,
    ) -> Reply {
        let late = "the query has no answer yet, and was stopped: ask again with a longer timeout_ms";
        tokio::select! {
            biased;
            () = self.cancellations.of(id) => Err(Failure::new(Code::Unavailable, "the query was cancelled")),
            reply = seamline_platform::timer::timeout(timeout, querying(work)) => reply.map_err(|_| Failure::new(Code::Unavailable, late))?,
        }
    }

    async fn send_next(&self, id: &Value, live: &mut LiveSql) -> Reply {
        let rows = json!(live.next().await?);
        self.output.send(show::merged(rows, json!({ "event": "sql", "watch": id }))).await;
        Ok(done(()))
    }
}
