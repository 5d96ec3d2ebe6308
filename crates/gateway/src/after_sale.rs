//! The routes for what follows a sale: searches, transfers, voids, corrections and erasures.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use seamline_api::request::Transfer;
use seamline_api::show;
use seamline_device::Error;
use seamline_tickets::Books;
use tokio::time::sleep;

use super::Gateway;
use super::once::status_once_saved;
use super::problem::Problem;
use super::routes::{Answer, check_no_codes, keyed, unkeyed};

const INDEXING_INTERVAL: Duration = Duration::from_secs(1);

/// It is a POST, so that no customer's name is in a URL, and so in a proxy's log.
pub(super) async fn search(State(gateway): State<Arc<Gateway>>, request: Request) -> Answer {
    Ok(Json(gateway.commands.find_orders(unkeyed(request).await?).await?))
}

pub(super) async fn transfer(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (attempt, transfer): (_, Transfer) = keyed(&gateway, "transfer", request).await?;
    check_no_codes(transfer.codes)?;
    let transferring = gateway.commands.transfer(transfer, Duration::MAX, |transaction, receipt| {
        attempt.record(transaction, show::confirmed(receipt))
    });
    gateway.once.answer(&attempt, transferring).await
}

pub(super) async fn void(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let (attempt, sale) = keyed(&gateway, "void", request).await?;
    let voiding = gateway
        .commands
        .void(sale, |transaction, receipt| attempt.record(transaction, show::refunded(receipt)));
    gateway.once.answer(&attempt, voiding).await
}

pub(super) async fn correct(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (attempt, correct) = keyed(&gateway, "correct", request).await?;
    let correcting = gateway
        .commands
        .correct(correct, |transaction, corrected| attempt.record(transaction, show::corrected(corrected)));
    gateway.once.answer(&attempt, correcting).await
}

/// It takes no idempotency key. A repeat is harmless, and a key's row would keep a digest of the person's details.
pub(super) async fn erase(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let answer = gateway.commands.erase(unkeyed(request).await?, Duration::MAX).await?;
    // With no edits, this stands for every group so far.
    let commit = gateway.commands.device.commit(|_| Ok::<_, Error>(()))?;
    Ok((status_once_saved(&gateway.commands.device, &commit).await?, Json(answer)).into_response())
}

/// Keeps the orders that the gateway follows ready for a search.
pub(super) async fn keep_indexed(gateway: Arc<Gateway>, followed: Vec<Books>) -> Infallible {
    loop {
        for books in &followed {
            // A search would meet the same error, and has somebody to tell.
            gateway.commands.index_orders(books).await.ok();
        }
        sleep(INDEXING_INTERVAL).await;
    }
}
