//! The console over HTTP: its figures as JSON under `/api`, and the files that draw them. The login is the server's.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use seamline_core::Scope;
use serde::{Deserialize, Serialize};

use crate::catalog::{Whereabouts, WithListings};
use crate::{
    Attention, Cluster, Console, DeviceDetail, DeviceFilter, DevicePage, Error, ItemDetail, ItemFilter,
    ItemPage, TapToGate, TimingFilter, Trade, TradeFilter,
};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../assets/console.css")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/draw.js", SCRIPT, include_str!("../assets/draw.js")),
    ("/cluster.js", SCRIPT, include_str!("../assets/cluster.js")),
    ("/stock.js", SCRIPT, include_str!("../assets/stock.js")),
    ("/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/trade.js", SCRIPT, include_str!("../assets/trade.js")),
    ("/device.js", SCRIPT, include_str!("../assets/device.js")),
    ("/lists.js", SCRIPT, include_str!("../assets/lists.js")),
];

type Shared = State<Arc<Console>>;
type Answer<T> = Result<Json<T>, Error>;

#[derive(Deserialize)]
struct ItemName {
    scope: Scope,
    item: String,
    #[serde(default)]
    partial: bool,
}

#[derive(Deserialize)]
struct DeviceName {
    id: String,
}

#[derive(Deserialize)]
struct ItemSearch {
    search: String,
}

#[derive(Serialize)]
struct Failure {
    error: String,
}

impl Console {
    /// What a server is to serve behind its login.
    pub fn routes(self: Arc<Self>) -> Router {
        let api = Router::new()
            .route("/api/cluster", get(cluster))
            .route("/api/devices", get(devices))
            .route("/api/device", get(device))
            .route("/api/trade", get(trade))
            .route("/api/tap-to-gate", get(tap_to_gate))
            .route("/api/items", get(items))
            .route("/api/item", get(item))
            .route("/api/whereabouts", get(whereabouts))
            .route("/api/attention", get(attention))
            .with_state(self);
        ASSETS
            .into_iter()
            .fold(api, |routes, (path, kind, text)| routes.route(path, get(([(CONTENT_TYPE, kind)], text))))
    }
}

async fn cluster(State(console): Shared) -> Answer<Cluster> {
    console.cluster().await.map(Json)
}

async fn devices(State(console): Shared, Query(filter): Query<DeviceFilter>) -> Answer<DevicePage> {
    console.devices(&filter).await.map(Json)
}

async fn device(State(console): Shared, Query(name): Query<DeviceName>) -> Answer<DeviceDetail> {
    console.device(&name.id).await.map(Json)
}

async fn trade(State(console): Shared, Query(filter): Query<TradeFilter>) -> Answer<Trade> {
    console.trade(&filter).await.map(Json)
}

async fn tap_to_gate(State(console): Shared, Query(filter): Query<TimingFilter>) -> Answer<TapToGate> {
    console.tap_to_gate(&filter).await.map(Json)
}

async fn items(State(console): Shared, Query(filter): Query<ItemFilter>) -> Answer<WithListings<ItemPage>> {
    let figures = console.items(&filter).await?;
    let listings = console.listings(filter.scope, figures.items.iter().map(|it| &*it.item).collect()).await?;
    Ok(Json(WithListings { figures, listings }))
}

async fn item(State(console): Shared, Query(name): Query<ItemName>) -> Answer<WithListings<ItemDetail>> {
    let (figures, listings) = tokio::try_join!(
        console.item(name.scope, &name.item, name.partial),
        console.listings(name.scope, vec![&name.item])
    )?;
    Ok(Json(WithListings { figures, listings }))
}

async fn whereabouts(State(console): Shared, Query(item): Query<ItemSearch>) -> Answer<Whereabouts> {
    console.whereabouts(&item.search).await.map(Json)
}

async fn attention(State(console): Shared) -> Answer<Attention> {
    console.attention().await.map(Json)
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let code = match self {
            Self::UnknownScope(_) | Self::UnknownItem(..) | Self::UnknownDevice(_) => StatusCode::NOT_FOUND,
            Self::NoTicketSeller(_) => StatusCode::BAD_REQUEST,
            Self::Unanswered(..)
            | Self::NoOverview
            | Self::Unserved(_)
            | Self::Changing(_)
            | Self::Recovering => StatusCode::SERVICE_UNAVAILABLE,
        };
        (code, Json(Failure { error: self.to_string() })).into_response()
    }
}
