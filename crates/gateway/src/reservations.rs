//! The routes of reservations.
//!
//! A reservation is on the gateway's disk alone, so it is answered with 201 and never with 200. Making and cancelling one are
//! safe to repeat as they are, and need no idempotency key. Confirming one is a sale, and needs a key like any other.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use futures::TryFutureExt;
use seamline_api::failure::{Code, Failure};
use seamline_api::request::{Confirm, Sell};
use seamline_api::show;
use serde_json::Value;

use super::Gateway;
use super::problem::Problem;
use super::routes::{Answer, Keyed, at_desk, check_no_codes, check_sale, definite, unkeyed};

pub(super) async fn reserve(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<(StatusCode, Json<Value>), Problem> {
    let sell = unkeyed(request).await?;
    check_sale(&sell)?;
    let answer = at_desk(&gateway, |gateway| Box::pin(set_aside(gateway, sell))).await?;
    Ok((if answer["outcome"] == "reserved" { StatusCode::CREATED } else { StatusCode::OK }, Json(answer)))
}

async fn set_aside(gateway: Arc<Gateway>, sell: Sell) -> Result<Value, Problem> {
    let reserving = gateway
        .commands
        .reserve(sell, |transaction, receipt| gateway.once.rehearse(transaction, show::confirmed(receipt)));
    Ok(definite(reserving.await?)?)
}

pub(super) async fn confirm(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let confirmation = Keyed::read(request).await?;
    gateway.desk.run(Box::pin(confirm_once(Arc::clone(&gateway), confirmation))).await
}

async fn confirm_once(gateway: Arc<Gateway>, confirmation: Keyed<Confirm>) -> Result<Response, Problem> {
    let (attempt, confirm) = confirmation.attempt(&gateway, "confirm")?;
    check_no_codes(confirm.codes)?;
    let mut has_failed = false;
    let confirming = gateway
        .commands
        .confirm(confirm, |transaction, receipt| attempt.record(transaction, show::confirmed(receipt)))
        .inspect_err(|_| has_failed = true);
    let outcome = gateway.once.answer(&attempt, confirming).await;
    // The app reverses the charge after `failed`. But a failure to keep the key's answer says nothing of the sale.
    outcome.map_err(|problem| match problem {
        Problem::Command(Failure { code: Code::Failed, message, .. }) if !has_failed => {
            Failure::in_doubt(message).into()
        }
        problem => problem,
    })
}

pub(super) async fn cancel(State(gateway): State<Arc<Gateway>>, request: Request) -> Answer {
    Ok(Json(gateway.commands.cancel(unkeyed(request).await?).await?))
}

pub(super) async fn list(State(gateway): State<Arc<Gateway>>) -> Answer {
    Ok(Json(gateway.commands.reservations().await?))
}
