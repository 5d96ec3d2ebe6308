//! What can be asked of the gateway. A test keeps `openapi.json` in step with [`routes`].

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, FromRequest, Path, Query, Request, State};
use axum::handler::Handler;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, Method};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{MethodRouter, get, on};
use axum::{Json, Router};
use futures::future::BoxFuture;
use seamline_api::commands::within;
use seamline_api::failure::{Code, Failure};
use seamline_api::request::{Edit, Item, Items, KeyedUnits, Refund, Sell};
use seamline_api::{numbers, show};
use seamline_device::{Need, Read, Refusal, Scope, StockChange, Whose};
use seamline_server::shell::http;
use seamline_tickets::{Name, SaleName};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::once::Attempt;
use super::places::Kind;
use super::problem::{BODY_BYTES_MAX, Problem};
use super::{Gateway, after_sale, catalog, changes, reservations};

const DESCRIPTION: &str = include_str!("openapi.json");
/// A sale or a reservation of up to this size is read before it has a place, since its refusal may need none.
const SMALL_BODY_BYTES_MAX: usize = 4 << 10;
pub(super) const BODY_TIME: Duration = Duration::from_secs(10);
/// For the receipt without which a customer's codes would end with this gateway's id.
const RECORDING_TIME: Duration = Duration::from_secs(10);
const CATCH_UP_TIME: Duration = Duration::from_secs(45);
const WAIT_MS_MAX: u32 = 20_000;

type Route = (Method, &'static str, MethodRouter<Arc<Gateway>>);
type SalePath = Result<Path<(Scope, Name, Name, Name)>, PathRejection>;
pub(super) type Answer = Result<Json<Value>, Problem>;

/// A request that must have an idempotency key, before that key is looked up.
pub(super) struct Keyed<T> {
    headers: HeaderMap,
    body: Value,
    command: T,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edits {
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderQuery {
    admitted: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CodesQuery {
    line: Option<Name>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TakingsQuery {
    site: Option<Scope>,
    day: Name,
    by_currency: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StockQuery {
    scope: Option<Scope>,
    item: String,
    partial: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowsQuery {
    scope: Option<Scope>,
    prefix: Option<String>,
    after: Option<String>,
}

#[derive(Deserialize)]
struct StatusQuery {
    catch_up: Option<bool>,
}

fn routes() -> Vec<Route> {
    vec![
        route(Method::POST, "/v1/sales", sell),
        route(Method::GET, "/v1/reservations", reservations::list),
        route(Method::POST, "/v1/reservations", reservations::reserve),
        route(Method::POST, "/v1/reservations/confirmations", reservations::confirm),
        route(Method::POST, "/v1/reservations/cancellations", reservations::cancel),
        route(Method::POST, "/v1/refunds", refund),
        route(Method::GET, "/v1/orders/{site}/{day}/{stall}/{id}", order),
        route(Method::GET, "/v1/orders/{site}/{day}/{stall}/{id}/codes", codes),
        route(Method::POST, "/v1/orders/search", after_sale::search),
        route(Method::POST, "/v1/transfers", after_sale::transfer),
        route(Method::POST, "/v1/voids", after_sale::void),
        route(Method::POST, "/v1/corrections", after_sale::correct),
        route(Method::POST, "/v1/erasures", after_sale::erase),
        route(Method::GET, "/v1/takings", takings),
        route(Method::GET, "/v1/stock", stock),
        route(Method::POST, "/v1/stock/additions", add_stock),
        route(Method::POST, "/v1/stock/withdrawals", withdraw_stock),
        route(Method::GET, "/v1/items", catalog::items),
        route(Method::POST, "/v1/items", catalog::set_item),
        route(Method::POST, "/v1/items/deletions", catalog::delete_item),
        route(Method::GET, "/v1/currency", catalog::currency),
        route(Method::POST, "/v1/currency", catalog::set_currency),
        route(Method::GET, "/v1/seats", catalog::seat_map),
        route(Method::POST, "/v1/commits", commit),
        route(Method::GET, "/v1/rows", rows),
        route(Method::GET, "/v1/changes", changes::stream),
        route(Method::GET, "/v1/shortages", shortages),
        route(Method::GET, "/v1/status", status),
    ]
}

pub fn router(gateway: Arc<Gateway>) -> Router {
    let router =
        routes().into_iter().fold(Router::new(), |router, (_, path, handler)| router.route(path, handler));
    router
        .fallback(async || Problem::from(Failure::new(Code::NotFound, "no such path: see /openapi.json")))
        .method_not_allowed_fallback(async || Problem::WrongMethod)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(from_fn_with_state(Arc::clone(&gateway), admit))
        // After the layers, so it alone needs no token.
        .route("/openapi.json", get(async || ([(CONTENT_TYPE, "application/json")], DESCRIPTION)))
        .with_state(gateway)
}

fn route<T: 'static>(method: Method, path: &'static str, handler: impl Handler<T, Arc<Gateway>>) -> Route {
    (method.clone(), path, on(method.try_into().expect("it is a standard method"), handler))
}

/// Comes before any of the body is read, and a stranger takes no place from a caller.
async fn admit(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    gateway.bearers.check(request.headers())?;
    http::recognise(&request);
    if gateway.only_reads && request.method() == Method::POST && request.uri().path() != "/v1/orders/search" {
        let message = "this gateway only reads, since its role may not write `gateway/`: send that to one whose role may";
        // One whose role has been narrowed may have answered this very key.
        let code = if gateway.once.has_served()? { Code::Unavailable } else { Code::Rejected };
        return Err(Failure::new(code, message).into());
    }
    let is_small = request.method() == Method::POST && has_small_body(&request);
    let kind = match request.uri().path() {
        "/v1/sales" | "/v1/reservations" if is_small => return Ok(next.run(request).await),
        "/v1/reservations/confirmations" => Kind::Confirmation,
        _ => Kind::Other,
    };
    gateway.places.serve(kind, next.run(request)).await
}

pub(super) fn has_small_body(request: &Request) -> bool {
    let body_bytes = request.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    body_bytes.is_some_and(|it: usize| it <= SMALL_BODY_BYTES_MAX)
}

/// Makes a sale or a reservation, if there is a place for it.
pub(super) async fn at_desk<T: Send + 'static>(
    gateway: &Arc<Gateway>,
    work: impl FnOnce(Arc<Gateway>) -> BoxFuture<'static, Result<T, Problem>>,
) -> Result<T, Problem> {
    gateway.places.serve(Kind::Sale, async { gateway.desk.run(work(Arc::clone(gateway))).await }).await?
}

async fn sell(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let sale = Keyed::read(request).await?;
    at_desk(&gateway, |gateway| Box::pin(sell_once(gateway, sale))).await
}

async fn sell_once(gateway: Arc<Gateway>, sale: Keyed<Sell>) -> Result<Response, Problem> {
    let (attempt, sell) = sale.attempt(&gateway, "sell")?;
    check_sale(&sell)?;
    let selling = async {
        let answer = gateway
            .commands
            .sell(sell, |transaction, receipt| attempt.record(transaction, show::confirmed(receipt)))
            .await?;
        definite(answer)
    };
    gateway.once.answer(&attempt, selling).await
}

pub(super) fn check_sale(sell: &Sell) -> Result<(), Problem> {
    if sell.pending == Some(true) {
        return Err(Problem::bad_request("the gateway leaves no sale pending: retry the request instead"));
    }
    check_no_codes(sell.codes)?;
    if sell.wait_ms > Some(WAIT_MS_MAX) {
        return Err(Problem::bad_request(format!("wait_ms is at most {WAIT_MS_MAX}")));
    }
    Ok(())
}

/// Fails if no seam has said no, since such a refusal must not become a key's answer for ever.
pub(super) fn definite(answer: Value) -> Result<Value, Failure> {
    if [Refusal::Offline, Refusal::Unavailable].iter().any(|unasked| answer["reason"] == json!(unasked)) {
        return Err(Failure::new(Code::Unavailable, "no seam could be asked: retry with the same key"));
    }
    Ok(answer)
}

async fn refund(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let (attempt, refund): (_, Refund) = keyed(&gateway, "refund", request).await?;
    // As with any read, a page of the order fails by itself if it does not come.
    let refunding = gateway.commands.refund(refund, Duration::MAX, |transaction, receipt| {
        attempt.record(transaction, show::refunded(receipt))
    });
    gateway.once.answer(&attempt, refunding).await
}

async fn order(
    State(gateway): State<Arc<Gateway>>,
    path: SalePath,
    query: Result<Query<OrderQuery>, QueryRejection>,
) -> Answer {
    let (sale, Query(OrderQuery { admitted })) = (sale_name(path)?, query?);
    Ok(Json(gateway.commands.order(&sale, admitted == Some(true)).await?))
}

async fn codes(
    State(gateway): State<Arc<Gateway>>,
    path: SalePath,
    query: Result<Query<CodesQuery>, QueryRejection>,
) -> Answer {
    Ok(Json(gateway.commands.lasting_codes(&sale_name(path)?, query?.0.line, RECORDING_TIME).await?))
}

async fn takings(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<TakingsQuery>, QueryRejection>,
) -> Answer {
    let Query(TakingsQuery { site, day, by_currency }) = query?;
    let site = Some(gateway.commands.scope(site));
    Ok(Json(gateway.commands.takings(day, site, by_currency).await?))
}

async fn stock(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<StockQuery>, QueryRejection>,
) -> Answer {
    let Query(StockQuery { scope, item, partial }) = query?;
    Ok(Json(gateway.commands.stock(scope, Some(item), false, partial).await?))
}

async fn add_stock(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let (attempt, Items { scope, items, key }) = keyed(&gateway, "add_stock", request).await?;
    check_no_key(key)?;
    let (scope, changes) = (gateway.commands.scope(scope), Item::changes(items, StockChange::Add)?);
    let changing = gateway.once.change_stock(&attempt, scope, changes.clone());
    gateway.once.answer_change(&attempt, (scope, changes), changing).await
}

async fn withdraw_stock(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let (attempt, KeyedUnits { units, key }) = keyed(&gateway, "withdraw", request).await?;
    check_no_key(key)?;
    let Need { scope, item, want } = units.need(gateway.commands.device.home())?;
    let changes = vec![(item, StockChange::Withdraw(want))];
    let changing = gateway.once.change_stock(&attempt, scope, changes.clone());
    gateway.once.answer_change(&attempt, (scope, changes), changing).await
}

/// An answer is written in its own group, before anything may be signed.
pub(super) fn check_no_codes(codes: Option<bool>) -> Result<(), Problem> {
    match codes {
        Some(true) => Err(Problem::bad_request("get a sale's codes afterwards, from /v1/orders/SALE/codes")),
        _ => Ok(()),
    }
}

fn check_no_key(in_body: Option<String>) -> Result<(), Problem> {
    match in_body {
        Some(_) => Err(Problem::bad_request("send the key in the header `Idempotency-Key` alone")),
        None => Ok(()),
    }
}

async fn commit(State(gateway): State<Arc<Gateway>>, request: Request) -> Result<Response, Problem> {
    let (attempt, Edits { edits }) = keyed(&gateway, "commit", request).await?;
    let committing = async {
        let commit = gateway.commands.device.commit(|transaction| {
            gateway.commands.apply(transaction, &edits)?;
            let answer = json!({ "group": show::group(transaction.dot()) });
            attempt.record(transaction, answer.clone())?;
            Ok::<_, Failure>(answer)
        });
        if commit.is_err() {
            // The error may tell of a group that is not saved yet.
            gateway.commands.device.all_saved().await?;
        }
        Ok(commit?.value)
    };
    gateway.once.answer(&attempt, committing).await
}

/// One page at a time, so that no request can ask for more than fits in memory.
async fn rows(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<RowsQuery>, QueryRejection>,
) -> Answer {
    let Query(RowsQuery { scope, prefix, after }) = query?;
    let (scope, prefixes) = (gateway.commands.scope(scope), vec![prefix.unwrap_or_default()]);
    let read = Read { scope, keys: Vec::new(), prefixes, after };
    let (entries, next) = gateway.commands.device.fetch_page(&read).await.map_err(Failure::from)?;
    Ok(Json(show::merged(show::rows(&entries, false), json!({ "next": next }))))
}

async fn shortages(State(gateway): State<Arc<Gateway>>) -> Answer {
    Ok(Json(gateway.commands.shortages()?))
}

/// A device that merely lags behind its server is waiting for nothing, so only asking can show that it has everything.
async fn status(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<StatusQuery>, QueryRejection>,
) -> Answer {
    if query?.0.catch_up == Some(true) {
        let device = &gateway.commands.device;
        let catching_up = async {
            device.hear_all_receipts(Whose::Anyone).await?;
            device.catch_up().await
        };
        within(CATCH_UP_TIME, catching_up).await?;
    }
    let days = (!gateway.days.is_empty()).then_some(&gateway.days);
    let own =
        json!({ "home": gateway.commands.device.home(), "days": days, "only_reads": gateway.only_reads });
    Ok(Json(show::merged(gateway.commands.status()?, own)))
}

fn sale_name(path: SalePath) -> Result<SaleName, Problem> {
    let Path((site, day, stall, id)) = path?;
    Ok(SaleName { site, day, stall, id })
}

/// Reads a request that must have an idempotency key.
pub(super) async fn keyed<T: DeserializeOwned>(
    gateway: &Gateway,
    operation: &str,
    request: Request,
) -> Result<(Attempt, T), Problem> {
    Keyed::read(request).await?.attempt(gateway, operation)
}

impl<T: DeserializeOwned> Keyed<T> {
    pub async fn read(request: Request) -> Result<Self, Problem> {
        let headers = request.headers().clone();
        let body = body_of(request).await?;
        let command = T::deserialize(&body).map_err(Problem::bad_request)?;
        Ok(Self { headers, body, command })
    }

    /// This takes the device's lock.
    pub fn attempt(self, gateway: &Gateway, operation: &str) -> Result<(Attempt, T), Problem> {
        Ok((gateway.once.attempt(&self.headers, operation, self.body)?, self.command))
    }
}

/// Reads a request that is safe to repeat as it is.
pub(super) async fn unkeyed<T: DeserializeOwned>(request: Request) -> Result<T, Problem> {
    T::deserialize(body_of(request).await?).map_err(Problem::bad_request)
}

async fn body_of(request: Request) -> Result<Value, Problem> {
    let reading = timeout(BODY_TIME, Json::<Box<RawValue>>::from_request(request, &())).await;
    let Json(body) = reading.map_err(|_| Problem::late_body())??;
    Ok(numbers::parse_request(body.get())?.into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_description_has_exactly_the_routes() {
        let description: Value = serde_json::from_str(DESCRIPTION).unwrap();
        let described = description["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
            methods.as_object().unwrap().keys().map(move |method| (method.to_uppercase(), path.as_str()))
        });
        let served = routes().into_iter().map(|(method, path, _)| (method.to_string(), path));
        assert_eq!(BTreeSet::from_iter(described), BTreeSet::from_iter(served));
    }
}
