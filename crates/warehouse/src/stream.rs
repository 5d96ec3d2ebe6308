//! A gateway's stream of changes, page by page.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use futures::stream::BoxStream;
use futures::{AsyncBufReadExt, StreamExt, TryStreamExt};
use reqwest::{Client, Response, StatusCode, Url};
use rustls::ClientConfig;
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::Mistake;

/// An idle stream has a comment every 15 s.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Longer than a gateway takes to leave a server that has failed.
const LEVELLING_TIME: Duration = Duration::from_secs(15);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub struct Gateway {
    client: Client,
    url: String,
    tokens: PathBuf,
}

/// What a gateway follows.
#[derive(Deserialize)]
pub struct Source {
    pub home: String,
    /// Tells it from any other gateway of that site.
    pub holder: String,
    /// None for every day.
    pub days: Option<Vec<String>>,
    /// What keeps it from being level with the servers.
    waiting_for: Option<String>,
    barred: Option<String>,
}

pub struct Pages(BoxStream<'static, io::Result<String>>);

#[derive(Deserialize)]
pub struct Page {
    /// Only a page that is whole has one.
    pub token: Option<String>,
    pub reset: bool,
    pub sales: Vec<Value>,
    pub copies: Vec<Value>,
    #[serde(default)]
    pub lost_payments: Vec<Value>,
    #[serde(default)]
    pub after_archive: Vec<Value>,
    #[serde(default)]
    pub archived: Vec<String>,
    #[serde(default)]
    pub unarchived: Vec<String>,
    #[serde(default)]
    pub missed: Vec<String>,
}

impl Gateway {
    pub fn new(url: &str, tokens: &Path, tls: ClientConfig) -> Result<Self> {
        let is_http = Url::parse(url).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
        ensure!(is_http, "{url:?} is no gateway's URL: give one like http://127.0.0.1:8080");
        let client = Client::builder().use_preconfigured_tls(tls).no_proxy();
        let client = client.connect_timeout(SILENCE_MAX).read_timeout(SILENCE_MAX).build()?;
        let gateway = Self { client, url: url.trim_end_matches('/').to_owned(), tokens: tokens.to_owned() };
        gateway.bearer()?;
        Ok(gateway)
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Fails unless the gateway is soon level with the servers, since its stream would pass for the present.
    pub async fn source(&self) -> Result<Source> {
        let deadline = Instant::now() + LEVELLING_TIME;
        loop {
            let source = self.status(&[]).await?;
            match (&source.barred, &source.waiting_for) {
                (Some(bar), _) => bail!("its device is barred: {bar}"),
                (None, Some(cause)) => ensure!(Instant::now() < deadline, "it is waiting for {cause}"),
                (None, None) => return Ok(source),
            }
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Fails unless the gateway soon has all that had a receipt when this was called.
    pub async fn catch_up(&self) -> Result<()> {
        self.status(&[("catch_up", "true")]).await.map(drop).context("it has not caught up with the servers")
    }

    pub async fn pages_after(&self, source: &Source, token: Option<&str>) -> Result<Pages> {
        let query =
            Vec::from_iter([("pages", "true")].into_iter().chain(token.map(|token| ("after", token))));
        let bytes = self.get("/v1/changes", &query).await?.bytes_stream().map_err(io::Error::other);
        // A reset of fewer days would pass for the loss of the others.
        let Source { holder, days, .. } = self.status(&[]).await?;
        ensure!(holder == source.holder && days == source.days, "it has just been changed");
        Ok(Pages(bytes.boxed().into_async_read().lines().boxed()))
    }

    async fn status(&self, query: &[(&str, &str)]) -> Result<Source> {
        let status = self.get("/v1/status", query).await?.bytes().await?;
        serde_json::from_slice(&status).context("it does not name its site: upgrade that gateway")
    }

    async fn get(&self, path: &str, query: &[(&str, &str)]) -> Result<Response> {
        let request = self.client.get(format!("{}{path}", self.url)).query(query).bearer_auth(self.bearer()?);
        let response = request.send().await?;
        if response.status() == StatusCode::UNAUTHORIZED {
            bail!(Mistake(format!("it does not take the last token in {}", self.tokens.display())));
        }
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let problem: Value = serde_json::from_slice(&response.bytes().await?).unwrap_or_default();
        bail!("it answers {status}: {}", problem["error"]["message"].as_str().unwrap_or("see its log"))
    }

    /// Read for each request, so that a token can be changed while this runs.
    fn bearer(&self) -> Result<String> {
        let read = || {
            let tokens = fs::read_to_string(&self.tokens)?;
            tokens.split_whitespace().next_back().map(str::to_owned).context("it is empty")
        };
        read().with_context(|| format!("cannot read a bearer token from {}", self.tokens.display()))
    }
}

impl Pages {
    /// Nothing is lost if this is dropped while it waits.
    pub async fn next(&mut self) -> Result<Page> {
        loop {
            let line = self.0.try_next().await?.context("its stream has ended")?;
            if let Some(data) = line.strip_prefix("data:") {
                return serde_json::from_str(data)
                    .context("its stream lacks something: upgrade that gateway");
            }
        }
    }
}
