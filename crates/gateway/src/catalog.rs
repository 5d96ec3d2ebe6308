//! The routes of the catalog.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use futures::TryFutureExt;
use seamline_api::request::{ItemName, ItemPage, ItemQuery, OneScope};
use seamline_core::rights::StockChange;

use super::Gateway;
use super::problem::Problem;
use super::routes::{Answer, keyed};

pub(super) async fn items(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<ItemPage>, QueryRejection>,
) -> Answer {
    Ok(Json(gateway.commands.items(query?.0).await?))
}

pub(super) async fn seat_map(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<ItemQuery>, QueryRejection>,
) -> Answer {
    Ok(Json(gateway.commands.seat_map(query?.0).await?))
}

pub(super) async fn set_item(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (attempt, change) = keyed(&gateway, "set_item", request).await?;
    let setting =
        gateway.commands.set_item(change, |transaction, answer| attempt.record(transaction, answer));
    gateway.once.answer(&attempt, setting).await
}

pub(super) async fn currency(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<OneScope>, QueryRejection>,
) -> Answer {
    Ok(Json(gateway.commands.currency(query?.0.scope).await?))
}

pub(super) async fn set_currency(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (attempt, change) = keyed(&gateway, "set_currency", request).await?;
    let setting =
        gateway.commands.set_currency(change, |transaction, answer| attempt.record(transaction, answer));
    gateway.once.answer(&attempt, setting).await
}

pub(super) async fn delete_item(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (attempt, item): (_, ItemName) = keyed(&gateway, "delete_item", request).await?;
    let scope = gateway.commands.scope(item.scope);
    let changes = vec![(item.item.clone(), StockChange::Delete)];
    let deleting = gateway.commands.delete_item_with(
        item,
        |changes| gateway.once.change_stock(&attempt, scope, changes).map_ok(drop),
        |transaction, answer| attempt.record(transaction, answer),
    );
    gateway.once.answer_change(&attempt, (scope, changes), deleting).await
}
