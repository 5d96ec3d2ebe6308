//! Who may use the admin port.
//!
//! There are two secrets. The *password* opens everything, and a browser trades it for a cookie. The *monitor's token*
//! opens only the server's own figures, so that the machines which poll them never hold a key to the cluster's data.
//! Each is 128 random bits. So a server needs only their plain hashes, and guessing needs no brake.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::extract::{Form, Request, State};
use axum::http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, COOKIE, SET_COOKIE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Json, Redirect, Response};
use seamline_core::ServerId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use crate::net::http;

const PAGE: &str = include_str!("login.html");
/// One operator's shift.
const SESSION_LIFE: Duration = Duration::from_secs(12 * 60 * 60);
/// One more login ends the oldest session.
const SESSIONS_MAX: usize = 1024;
const NO_LOGIN: &str = "log in first, or send `Authorization: Bearer` with the cluster's console.password. \
                        Its monitor.token will do for /status and /metrics";

/// What servers know of the secrets. The default lets nobody in.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Logins {
    password_sha256: String,
    monitor_token_sha256: String,
}

/// What the operator keeps.
pub struct Secrets {
    /// For people.
    pub password: String,
    /// For whatever polls `/status` and `/metrics`.
    pub monitor_token: String,
}

impl Secrets {
    /// Draws new ones.
    pub fn generate() -> Self {
        Self { password: draw_secret(), monitor_token: draw_secret() }
    }

    /// What a server needs to recognise them.
    pub fn logins(&self) -> Logins {
        Logins { password_sha256: hash(&self.password), monitor_token_sha256: hash(&self.monitor_token) }
    }
}

/// One server's sessions. They are in memory, so a restart ends them all.
pub(super) struct Door {
    logins: Logins,
    /// A browser shares cookies among the ports of one host, so each server names its own.
    cookie_name: String,
    /// The hash of each cookie, and when it expires, oldest first.
    sessions: Mutex<VecDeque<(String, Instant)>>,
}

#[derive(Deserialize)]
pub(super) struct Attempt {
    password: String,
}

#[derive(Serialize)]
struct Refusal {
    error: &'static str,
}

impl Door {
    pub fn new(server: ServerId, logins: Logins) -> Self {
        Self { logins, cookie_name: format!("seamline-{server}"), sessions: Mutex::default() }
    }

    fn sessions(&self) -> std::sync::MutexGuard<'_, VecDeque<(String, Instant)>> {
        self.sessions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn knows_as_operator(&self, headers: &HeaderMap) -> bool {
        let is_live = |cookie| self.sessions().iter().any(|it| it.0 == cookie && Instant::now() < it.1);
        self.cookie_hash(headers).is_some_and(is_live)
            || bearer_hash(headers).is_some_and(|bearer| bearer == self.logins.password_sha256)
    }

    fn cookie_hash(&self, headers: &HeaderMap) -> Option<String> {
        let mut cookies = text(headers, COOKIE).split(';').filter_map(|cookie| cookie.trim().split_once('='));
        cookies.find(|(name, _)| *name == self.cookie_name).map(|(_, value)| hash(value))
    }

    fn go_home_with_cookie(&self, value: &str, life: Duration) -> Response {
        let (name, life_s) = (&self.cookie_name, life.as_secs());
        let cookie = format!("{name}={value}; Max-Age={life_s}; Path=/; HttpOnly; SameSite=Strict");
        ([(SET_COOKIE, cookie)], Redirect::to("./")).into_response()
    }
}

pub(super) async fn log_in(State(door): State<Arc<Door>>, Form(attempt): Form<Attempt>) -> Response {
    if hash(attempt.password.trim()) != door.logins.password_sha256 {
        return login_page("That is not this cluster’s password.");
    }
    let (cookie, mut sessions) = (draw_secret(), door.sessions());
    if sessions.len() == SESSIONS_MAX {
        sessions.pop_front();
    }
    sessions.push_back((hash(&cookie), Instant::now() + SESSION_LIFE));
    tracing::info!("an operator has logged in to the console");
    door.go_home_with_cookie(&cookie, SESSION_LIFE)
}

pub(super) async fn script() -> impl IntoResponse {
    ([(CONTENT_TYPE, "text/javascript")], include_str!("login.js"))
}

pub(super) async fn log_out(State(door): State<Arc<Door>>, headers: HeaderMap) -> Response {
    let cookie = door.cookie_hash(&headers);
    door.sessions().retain(|(other, _)| Some(other) != cookie.as_ref());
    door.go_home_with_cookie("", Duration::ZERO)
}

pub(super) async fn operators_only(State(door): State<Arc<Door>>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    if door.knows_as_operator(headers) {
        http::recognise(&request);
        next.run(request).await
    } else if text(headers, ACCEPT).contains("text/html") {
        login_page("")
    } else {
        let refusal = Json(Refusal { error: NO_LOGIN });
        (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], refusal).into_response()
    }
}

pub(super) async fn monitors_too(door: State<Arc<Door>>, request: Request, next: Next) -> Response {
    if bearer_hash(request.headers()).is_some_and(|bearer| bearer == door.logins.monitor_token_sha256) {
        http::recognise(&request);
        return next.run(request).await;
    }
    operators_only(door, request, next).await
}

fn login_page(complaint: &'static str) -> Response {
    let page = Html(PAGE.replace("{complaint}", complaint));
    (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], page).into_response()
}

fn bearer_hash(headers: &HeaderMap) -> Option<String> {
    text(headers, AUTHORIZATION).strip_prefix("Bearer ").map(|secret| hash(secret.trim()))
}

fn text(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Only hashes are ever compared, so the time that a comparison takes says nothing of a secret.
fn hash(secret: &str) -> String {
    format!("{:x}", Sha256::digest(secret))
}

#[allow(clippy::disallowed_methods, reason = "a secret must not follow from a seed")]
fn draw_secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}
