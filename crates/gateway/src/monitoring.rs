//! `/healthz`, `/readyz` and `/metrics`. They answer from the start, while every other request waits for the gateway to catch up.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus::{Gauge, Histogram, HistogramOpts, HistogramVec, IntCounter, Registry, TextEncoder};
use seamline_api::failure::{Code, Failure};
use seamline_device::{Device, Status, WaitingFor};
use seamline_server::shell::http;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tower::{ServiceExt, service_fn};

use super::bearer::Bearers;
use super::door::{self, Met};
use super::problem::Problem;
use super::{Gateway, routes};

type Verdict = Result<&'static str, (StatusCode, String)>;

pub struct Monitoring {
    device: Device,
    bearers: Arc<Bearers>,
    requests: HistogramVec,
    refused_at_once: IntCounter,
    /// Their part of `requests`.
    refusal_seconds: Histogram,
    /// All the other routes, once the gateway has caught up.
    api: SetOnce<(Arc<Gateway>, Router)>,
}

impl Monitoring {
    pub fn new(device: Device, bearers: Arc<Bearers>) -> prometheus::Result<Arc<Self>> {
        let options = HistogramOpts::new("request_seconds", "Time until an answer began");
        let requests = HistogramVec::new(options, &["route", "status"])?;
        let refused_at_once =
            IntCounter::new("refused_at_once_total", "Reservations refused with no server")?;
        let refusal_seconds = requests.get_metric_with_label_values(&[door::PATH, "200"])?;
        Ok(Arc::new(Self {
            device,
            bearers,
            requests,
            refused_at_once,
            refusal_seconds,
            api: SetOnce::new(),
        }))
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let routes = Router::new()
            .route("/healthz", get(health))
            .route("/readyz", get(readiness))
            .route("/metrics", get(metrics))
            .fallback(pass_on)
            .with_state(self.clone());
        let monitoring = Arc::clone(self);
        Router::new().fallback_service(service_fn(move |request| {
            Arc::clone(&monitoring).serve(routes.clone(), request)
        }))
    }

    async fn serve(self: Arc<Self>, routes: Router, request: Request) -> Result<Response, Infallible> {
        let (Some((gateway, _)), began) = (self.api.get(), Instant::now()) else {
            return routes.oneshot(request).await;
        };
        match door::meet(gateway, request).await {
            Met::Refused(refusal) => {
                self.refused_at_once.inc();
                self.refusal_seconds.observe(began.elapsed().as_secs_f64());
                Ok(refusal)
            }
            Met::Failed(problem) => {
                let response = problem.into_response();
                let times = self.requests.with_label_values(&[door::PATH, response.status().as_str()]);
                times.observe(began.elapsed().as_secs_f64());
                Ok(response)
            }
            Met::LetIn(request) => routes.oneshot(request).await,
        }
    }

    /// Lets requests through to the other routes, those that have waited too.
    pub fn open(&self, gateway: Arc<Gateway>) {
        let api = routes::router(Arc::clone(&gateway)).layer(from_fn_with_state(self.requests.clone(), time));
        self.api.set((gateway, api)).ok();
    }

    fn only_reads(&self) -> bool {
        self.api.get().is_some_and(|(gateway, _)| gateway.only_reads)
    }

    fn running(&self) -> Result<Status, (StatusCode, String)> {
        match self.device.status() {
            Ok(status) if status.waiting_for != Some(WaitingFor::Reopening) => Ok(status),
            Ok(status) => {
                Err(unavailable(format!("it has stopped: {}", status.last_error.unwrap_or_default())))
            }
            Err(error) => Err(unavailable(error)),
        }
    }

    fn render(&self, status: &Status) -> prometheus::Result<String> {
        let registry = Registry::new_custom(Some("seamline_gateway".to_owned()), None)?;
        let outbox_age = status.outbox_age.unwrap_or_default();
        for (name, help, value) in [
            ("serving", "Whether it has caught up, and takes requests", self.api.initialized().into()),
            ("connected", "Whether it has a server", status.server.is_some().into()),
            (
                "barred",
                "Whether it is revoked, or its certificate has expired",
                status.barred.is_some().into(),
            ),
            ("unreceived_groups", "Its groups that have no receipt", status.unreceived_groups as f64),
            ("outbox_age_seconds", "The age of its oldest group that no cut has", outbox_age.as_secs_f64()),
        ] {
            let gauge = Gauge::new(name, help)?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
        registry.register(Box::new(self.requests.clone()))?;
        registry.register(Box::new(self.refused_at_once.clone()))?;
        TextEncoder::new().encode_to_string(&registry.gather())
    }
}

fn unavailable(reason: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}

async fn health(State(monitoring): State<Arc<Monitoring>>) -> Verdict {
    monitoring.running().map(|_| "ok\n")
}

async fn readiness(State(monitoring): State<Arc<Monitoring>>) -> Verdict {
    match monitoring.running()? {
        Status { barred: Some(bar), .. } => Err(unavailable(bar)),
        Status { server: None, .. } => Err(unavailable("it has no server")),
        _ if !monitoring.api.initialized() => Err(unavailable("it is catching up")),
        // One that sells waits for a receipt, a cut or an order's rows all the time.
        Status { waiting_for: Some(cause), .. }
            if cause == WaitingFor::Recovery || monitoring.only_reads() =>
        {
            Err(unavailable(format!("it is waiting for {cause}")))
        }
        _ => Ok("ok\n"),
    }
}

async fn metrics(State(monitoring): State<Arc<Monitoring>>, headers: HeaderMap) -> Result<String, Problem> {
    monitoring.bearers.check(&headers)?;
    let status = monitoring.device.status().map_err(Failure::from)?;
    Ok(monitoring.render(&status).map_err(|error| Failure::new(Code::Failed, error.to_string()))?)
}

async fn pass_on(State(monitoring): State<Arc<Monitoring>>, request: Request) -> Response {
    // No stranger may take the place of a caller that waits.
    if !monitoring.api.initialized() && monitoring.bearers.check(request.headers()).is_ok() {
        http::recognise(&request);
    }
    monitoring.api.wait().await.1.clone().oneshot(request).await.into_response()
}

/// A route is named by its pattern, so that no caller's text becomes a label.
async fn time(State(requests): State<HistogramVec>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let began = Instant::now();
    let response = next.run(request).await;
    let status = response.status();
    let labels = [route.as_ref().map_or("other", MatchedPath::as_str), status.as_str()];
    requests.with_label_values(&labels).observe(began.elapsed().as_secs_f64());
    response
}
