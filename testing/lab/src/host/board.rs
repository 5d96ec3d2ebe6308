//! How the hosts of a run keep in step, although none of them can tell another to do anything.
//!
//! Each host pins up notices about itself, such as "my share is set up" or "my servers were this busy",
//! and never changes one. The others can only read them, and its clock. A decision that all must agree on
//! is a pure function of all hosts' notices of one name.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::clock::Clock;
use crate::plan::Plan;

/// How long a reader is kept waiting for a notice before it has to ask again.
const WAIT_FOR_NOTICE: Duration = Duration::from_secs(5);
/// A host that cannot be reached for this long is taken to have failed, or never to have been started.
const UNREACHABLE_MAX: Duration = Duration::from_secs(120);
const CLOCK_READINGS: usize = 32;
/// A host stays this long after its last notice, so that the others can read it.
const LINGER: Duration = Duration::from_secs(2);

type Notices = watch::Sender<HashMap<String, String>>;

/// This host's noticeboard, and the way to the others'.
pub(super) struct Board {
    host: usize,
    urls: Vec<String>,
    notices: Notices,
    client: reqwest::Client,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

/// What to add to this host's clock to get the first host's.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Offset {
    pub offset_s: f64,
    pub uncertainty_s: f64,
}

impl Board {
    pub async fn open(plan: &Plan, host: usize, clock: Clock) -> Result<Self> {
        let address = (plan.interface(host), plan.first_port);
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address:?}"))?;
        let notices = Notices::default();
        let routes = Router::new()
            .route("/clock", get(async move || clock.unix_s().to_string()))
            .route("/notice/{name}", get(show_notice))
            .with_state(notices.clone());
        Ok(Self {
            host,
            urls: plan.hosts.iter().map(|name| format!("http://{name}:{}", plan.first_port)).collect(),
            notices,
            client: reqwest::Client::builder().no_proxy().timeout(4 * WAIT_FOR_NOTICE).build()?,
            _serving: AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, routes).into_future())),
        })
    }

    /// Pins up a notice, and returns every host's notice of that name once they are all up.
    pub async fn exchange<T: Serialize + DeserializeOwned>(&self, name: &str, notice: &T) -> Result<Vec<T>> {
        let text = serde_json::to_string(notice)?;
        self.notices.send_modify(|notices| drop(notices.insert(name.to_owned(), text)));
        let path = format!("notice/{name}");
        try_join_all((0..self.urls.len()).map(|host| self.read(host, &path))).await
    }

    /// Returns once every host has come this far.
    pub async fn meet(&self, name: &str) -> Result<()> {
        self.exchange(name, &()).await.map(drop)
    }

    /// Compares a clock with the first host's, as NTP does: the quickest round trip says the most.
    pub async fn measure_offset(&self, clock: &Clock) -> Result<Offset> {
        let mut readings = Vec::new();
        for _ in (0..CLOCK_READINGS).filter(|_| self.host != 0) {
            let before_s = clock.unix_s();
            let theirs_s: f64 = self.read(0, "clock").await?;
            let uncertainty_s = (clock.unix_s() - before_s) / 2.0;
            readings.push(Offset { offset_s: theirs_s - before_s - uncertainty_s, uncertainty_s });
        }
        Ok(readings
            .into_iter()
            .min_by(|one, other| one.uncertainty_s.total_cmp(&other.uncertainty_s))
            .unwrap_or_default())
    }

    /// The last meeting of a run.
    pub async fn close(&self) -> Result<()> {
        self.meet("done").await?;
        if self.urls.len() > 1 {
            sleep(LINGER).await;
        }
        Ok(())
    }

    async fn read<T: DeserializeOwned>(&self, host: usize, path: &str) -> Result<T> {
        let url = format!("{}/{path}", self.urls[host]);
        let mut last_heard = Instant::now();
        loop {
            let reading = async {
                let response = self.client.get(&url).send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
            };
            match reading.await {
                Ok((StatusCode::OK, body)) => return Ok(serde_json::from_slice(&body)?),
                Ok(_) => last_heard = Instant::now(),
                Err(error) if last_heard.elapsed() > UNREACHABLE_MAX => bail!("host {host} is gone: {error}"),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    }
}

async fn show_notice(State(notices): State<Notices>, Path(name): Path<String>) -> Result<String, StatusCode> {
    let mut notices = notices.subscribe();
    match timeout(WAIT_FOR_NOTICE, notices.wait_for(|notices| notices.contains_key(&name))).await {
        Ok(Ok(notices)) => Ok(notices[&name].clone()),
        _ => Err(StatusCode::NOT_FOUND),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    #[tokio::test]
    async fn hosts_read_the_same_notices_and_find_their_clocks_offset() {
        let mut plan = Plan::on_loopback(example("smoke"));
        plan.hosts.push(format!("{}0", plan.hosts[0]));
        let (clock, slow_clock) = (Clock::local(), Clock::local().shifted(-3600.0));
        let first = Board::open(&plan, 0, clock).await.unwrap();
        let second = Board::open(&plan, 1, slow_clock.clone()).await.unwrap();
        let read = tokio::try_join!(first.exchange("load", &7), second.exchange("load", &9)).unwrap();
        assert_eq!(read, (vec![7, 9], vec![7, 9]));
        let Offset { offset_s, uncertainty_s } = second.measure_offset(&slow_clock).await.unwrap();
        assert!((offset_s - 3600.0).abs() <= uncertainty_s + 0.1);
    }
}
