//! What operators can ask a running server, over plain HTTP. It changes nothing, and has no login, so it
//! belongs on loopback or a private network.

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::shell::{Inbox, Input};
use crate::{Status, Traffic};

/// The answer to `GET /status`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    /// Whether the server takes devices.
    pub serving: bool,
    /// Its own account of itself.
    #[serde(flatten)]
    pub status: Status,
    /// How its disk has been doing.
    pub disk: DiskReport,
    /// What it has sent to its peers since it started.
    pub traffic: Traffic,
}

/// A server's disk errors since its process began. After each, the server starts afresh, and so do its counters.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DiskReport {
    /// What keeps the server from running now, if anything.
    pub trouble: Option<String>,
    /// How many errors there have been.
    pub failures: u64,
    /// The last of them.
    pub last_failure: Option<String>,
    /// Whether a damaged state is being kept until the server has rebuilt it.
    pub has_state_set_aside: bool,
}

pub(crate) async fn serve(listener: TcpListener, inbox: Inbox) {
    let routes = Router::new().route("/status", get(status)).with_state(inbox);
    if let Err(error) = axum::serve(listener, routes).await {
        tracing::error!(%error, "the admin port has stopped");
    }
}

async fn status(State(inbox): State<Inbox>) -> Result<Json<Report>, StatusCode> {
    let (reply, report) = oneshot::channel();
    inbox.post_from_caller(Input::Report(reply), 0).await;
    report.await.map(Json).map_err(|_stopping| StatusCode::SERVICE_UNAVAILABLE)
}
