//! The admin port. It changes nothing. It speaks plain HTTP, so it belongs on a private network or behind a TLS proxy.
//!
//! | path | for | says |
//! | --- | --- | --- |
//! | `/healthz` | anyone | whether the state machine's thread answers |
//! | `/readyz` | anyone | whether the server takes devices |
//! | `/status`, `/metrics` | monitors and operators | the server's own figures |
//! | all else | operators | whatever [`Admin::console`] does |

mod login;
mod metrics;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, X_CONTENT_TYPE_OPTIONS};
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
pub use login::{Logins, Secrets};
use seamline_core::ServerId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use self::login::Door;
use crate::net::http;
use crate::shell::{Inbox, Input, Meters};
use crate::{DiskReport, Status, Traffic};

/// Of operators and monitors, and as many again of strangers.
const CONNECTIONS_MAX: usize = 128;
/// Far longer than any turn, so a store that takes this long is stuck.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const LOGIN_BYTES_MAX: usize = 1024;
const CONTENT_POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; \
                              form-action 'self'; frame-ancestors 'none'";

/// What a server's admin port serves, and to whom.
pub struct Admin {
    /// Where it listens.
    pub address: SocketAddr,
    /// Who may use it.
    pub logins: Logins,
    /// The pages behind the login. They know about apps, which a server does not, so they come from outside.
    pub console: Router,
    /// What the search for alarms has found, while this server is the one that searches.
    pub alarms: watch::Receiver<Option<AlarmCounts>>,
}

/// The whole cluster's alarms, for the metrics.
#[derive(Debug, Clone)]
pub struct AlarmCounts {
    /// The ids of those that are raised, and not acknowledged.
    pub ids_by_kind: BTreeMap<String, Vec<String>>,
    /// When the last search of every scope began, or else the first.
    pub as_of: Instant,
}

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
    /// The most processor time that one turn has taken in the last second or two. Every device waits for a turn.
    pub longest_turn_cpu_us: u64,
}

type Failure = (StatusCode, String);

pub(crate) async fn serve(
    listener: TcpListener,
    server: ServerId,
    admin: Admin,
    inbox: Inbox,
    meters: Meters,
) {
    let _guard = crate::shell::AbortOnPanic;
    let door = Arc::new(Door::new(server, admin.logins));
    let figures = Router::new()
        .route("/status", get(status))
        .route("/metrics", get(scrape).layer(Extension((meters, admin.alarms))));
    let entrance = Router::new().route("/login", post(login::log_in)).route("/logout", post(login::log_out));
    let routes = Router::new()
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/login.js", get(login::script))
        .merge(figures.route_layer(from_fn_with_state(door.clone(), login::monitors_too)))
        .with_state(inbox)
        .merge(entrance.layer(DefaultBodyLimit::max(LOGIN_BYTES_MAX)).with_state(door.clone()))
        .fallback_service(admin.console.layer(from_fn_with_state(door, login::operators_only)))
        .layer(map_response(keep_private));
    match http::serve(listener, routes, CONNECTIONS_MAX).await {}
}

async fn keep_private(response: Response) -> impl IntoResponse {
    let headers = [
        (CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (CACHE_CONTROL, "no-store"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, response)
}

async fn health(State(inbox): State<Inbox>) -> Result<&'static str, Failure> {
    report(&inbox).await.map(|_| "ok\n")
}

async fn readiness(State(inbox): State<Inbox>) -> Result<&'static str, Failure> {
    match report_with_hindrance(&inbox).await? {
        (Report { serving: false, status, .. }, _) => Err(unavailable(status.condition)),
        (_, Some(hindrance)) => Err(unavailable(hindrance)),
        (_, None) => Ok("ok\n"),
    }
}

async fn status(State(inbox): State<Inbox>) -> Result<Json<Report>, Failure> {
    report(&inbox).await.map(Json)
}

async fn scrape(
    State(inbox): State<Inbox>,
    Extension((meters, alarms)): Extension<(Meters, watch::Receiver<Option<AlarmCounts>>)>,
) -> Result<String, Failure> {
    let alarms = alarms.borrow().clone();
    metrics::render(&report(&inbox).await?, &meters, alarms).map_err(unavailable)
}

async fn report(inbox: &Inbox) -> Result<Report, Failure> {
    report_with_hindrance(inbox).await.map(|(report, _)| report)
}

async fn report_with_hindrance(inbox: &Inbox) -> Result<(Report, Option<&'static str>), Failure> {
    let (reply, report) = oneshot::channel();
    let ask = async {
        inbox.post_from_caller(Input::Report(reply), 0).await;
        report.await.map_err(|_| unavailable("stopping"))
    };
    timeout(REPORT_TIMEOUT, ask).await.map_err(|_| unavailable("stuck"))?
}

fn unavailable(reason: impl std::fmt::Display) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}
