//! Where a crowd is turned away, before any routing.
//!
//! It answers only a plain reservation, from a caller with a token, that can be [refused at once](seamline_tickets::Till::refuse_at_once).
//! Or it says that there is no place for one. Every other request goes on as it came.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use seamline_server::shell::http;
use tokio::time::timeout;

use super::Gateway;
use super::problem::Problem;
use super::routes::{BODY_TIME, has_small_body};

pub const PATH: &str = "/v1/reservations";

/// What becomes of a request.
pub enum Met {
    Refused(Response),
    /// Its body did not arrive, or it would find no place.
    Failed(Problem),
    LetIn(Request),
}

pub async fn meet(gateway: &Arc<Gateway>, request: Request) -> Met {
    let is_plain = !gateway.only_reads
        && request.method() == Method::POST
        && request.uri().path() == PATH
        && has_small_body(&request)
        && request
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|it| it.as_bytes().split(|&byte| byte == b';').next() == Some(b"application/json"))
        && gateway.bearers.check(request.headers()).is_ok();
    if !is_plain {
        return Met::LetIn(request);
    }
    http::recognise(&request);
    let (head, body) = request.into_parts();
    let body = match timeout(BODY_TIME, to_bytes(body, usize::MAX)).await {
        Ok(Ok(body)) => body,
        Ok(Err(error)) => return Met::Failed(Problem::bad_request(error)),
        Err(_) => return Met::Failed(Problem::late_body()),
    };
    // A list could pass for the fields in their order.
    let sell =
        body.trim_ascii_start().starts_with(b"{").then(|| serde_json::from_slice(&body).ok()).flatten();
    let sell = sell.filter(|sell| super::routes::check_sale(sell).is_ok());
    let mut refusal = None;
    if let Some(sell) = sell {
        let shared = Arc::clone(gateway);
        refusal = gateway.desk.call(move || shared.commands.refuse_reservation_at_once(sell)).await.flatten();
    }
    match refusal {
        Some(refusal) => Met::Refused(Json(refusal).into_response()),
        None if gateway.places.are_sales_full() => Met::Failed(Problem::Overloaded),
        None => Met::LetIn(Request::from_parts(head, Body::from(body))),
    }
}
