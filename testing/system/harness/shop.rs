//! A `seamline gateway` process at `north`, and a web shop that calls it.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use reqwest::{Client, Method, RequestBuilder, Response};
use seamline_core::DeviceId;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::sleep;

use super::cluster::free_addresses;
use super::{Cluster, SHIPPED_ROLES, in_time, north};

pub const BEARER_TOKEN: &str = "a-token-that-is-long-enough-for-the-gateway";

/// The device `web`, under the shipped role. Besides the books, it follows the prefix `account/`.
pub struct Gateway {
    name: &'static str,
    /// Its `--keys`.
    pub keys: &'static str,
    /// Further options, from its next start on.
    pub options: &'static str,
    address: SocketAddr,
    process: Child,
}

#[derive(Clone)]
pub struct Shop {
    pub address: SocketAddr,
    client: Client,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub is_replay: bool,
    pub body: Value,
}

/// An open stream of changes.
pub struct Events {
    response: Response,
    unread: Vec<u8>,
}

impl Gateway {
    pub async fn start(cluster: &Cluster) -> (Self, Shop) {
        Self::start_as(cluster, "web").await
    }

    pub async fn start_as(cluster: &Cluster, name: &'static str) -> (Self, Shop) {
        Self::prepare(cluster).await;
        Self::start_with_keys(cluster, name, "").await
    }

    pub async fn prepare(cluster: &Cluster) {
        let roles =
            SHIPPED_ROLES.replacen(r#""@home:gateway/","#, r#""@home:gateway/", "@home:account/","#, 1);
        fs::write(cluster.path("roles.toml"), roles).unwrap();
        cluster.order("set-roles roles.toml").await;
        fs::write(cluster.path("bearers"), BEARER_TOKEN).unwrap();
    }

    /// The cluster must be [prepared](Self::prepare).
    pub async fn start_with_keys(cluster: &Cluster, name: &'static str, keys: &'static str) -> (Self, Shop) {
        let [address, _] = free_addresses();
        let shop = Shop { address, client: Client::builder().no_proxy().build().unwrap() };
        (Self::start_at(cluster, name, (keys, ""), address).await, shop)
    }

    /// Stops it with a signal, does something while it is down, and starts it again at the same address.
    pub async fn restart(
        mut self,
        cluster: &Cluster,
        signal: Signal,
        meanwhile: impl Future<Output = ()>,
    ) -> Self {
        self.stop_by(signal).await;
        meanwhile.await;
        Self::start_at(cluster, self.name, (self.keys, self.options), self.address).await
    }

    /// Kills it, puts a copy of its files back, and says that the original is stopped if it asks.
    pub async fn restore(mut self, cluster: &Cluster, put_back: impl Future<Output = ()>) -> Self {
        self.stop_by(Signal::SIGKILL).await;
        put_back.await;
        let start = || Self::try_to_start(cluster, self.name, (self.keys, self.options), self.address);
        if let Some(gateway) = start().await {
            return gateway;
        }
        fs::remove_file(cluster.path(self.name).join("is-a-copy")).unwrap();
        start().await.expect("the gateway stopped")
    }

    async fn stop_by(&mut self, signal: Signal) {
        kill(Pid::from_raw(self.process.id().unwrap().cast_signed()), signal).unwrap();
        let status = in_time("the gateway to stop", self.process.wait()).await.unwrap();
        assert_eq!(status.success(), signal != Signal::SIGKILL);
    }

    /// That of its one device so far.
    pub async fn id(&self, cluster: &Cluster) -> String {
        let devices = cluster.order("devices").await;
        let is_its =
            |line: &&str| line.split_whitespace().any(|word| word.rsplit('/').next() == Some(self.name));
        let mut words = devices.lines().find(is_its).expect("it has enrolled").split_whitespace();
        words.find(|word| word.len() > 8 && word.parse::<DeviceId>().is_ok()).unwrap().to_owned()
    }

    /// Does something while none of its threads runs.
    pub fn while_frozen<T>(&self, work: impl FnOnce() -> T) -> T {
        let process = Pid::from_raw(self.process.id().unwrap().cast_signed());
        kill(process, Signal::SIGSTOP).unwrap();
        waitpid(process, Some(WaitPidFlag::WUNTRACED)).unwrap();
        let outcome = work();
        kill(process, Signal::SIGCONT).unwrap();
        outcome
    }

    async fn start_at(
        cluster: &Cluster,
        name: &'static str,
        settings: (&'static str, &'static str),
        address: SocketAddr,
    ) -> Self {
        Self::try_to_start(cluster, name, settings, address).await.expect("the gateway stopped")
    }

    async fn try_to_start(
        cluster: &Cluster,
        name: &'static str,
        (keys, options): (&'static str, &'static str),
        address: SocketAddr,
    ) -> Option<Self> {
        let (token, proxy) = (cluster.token_as(name, north(), "gateway").await, cluster.proxy_for(name));
        let device = format!("--data {name} --witness {name}.witness --token {token} --proxy {proxy}");
        let arguments = format!(
            "{device} --listen {address} --bearer-tokens bearers --follow account/ --write account/web/ --keys={keys} {options}"
        );
        let mut process = cluster.command("gateway", &arguments).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        if in_time("the gateway to serve", lines.next_line()).await.unwrap().is_none() {
            in_time("the gateway to stop", process.wait()).await.unwrap();
            return None;
        }
        Some(Self { name, keys, options, address, process })
    }
}

impl Shop {
    /// A request with no token.
    pub fn stranger(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("http://{}{path}", self.address))
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.stranger(method, path).bearer_auth(BEARER_TOKEN)
    }

    pub fn keyed(request: RequestBuilder, key: &str, body: &impl ToString) -> RequestBuilder {
        request
            .header("idempotency-key", key)
            .header("content-type", "application/json")
            .body(body.to_string())
    }

    pub async fn get(&self, path: &str) -> Answer {
        Answer::despite_faults(self.request(Method::GET, path)).await
    }

    pub async fn post(&self, path: &str, key: &str, body: &Value) -> Answer {
        Answer::despite_faults(Self::keyed(self.request(Method::POST, path), key, body)).await
    }

    pub async fn post_once(&self, path: &str, key: &str, body: &impl ToString) -> Answer {
        Answer::to(Self::keyed(self.request(Method::POST, path), key, body)).await.unwrap()
    }

    /// Opens a stream, however long the gateway takes to come back.
    pub async fn follow(&self, subject: &str, token: Option<&Value>) -> Events {
        let after = token.map_or(String::new(), |token| format!("&after={}", token.as_str().unwrap()));
        in_time("a stream", async {
            loop {
                match self.request(Method::GET, &format!("/v1/changes?of={subject}{after}")).send().await {
                    Ok(response) => {
                        return Events { response: response.error_for_status().unwrap(), unread: Vec::new() };
                    }
                    Err(_) => sleep(Duration::from_millis(20)).await,
                }
            }
        })
        .await
    }
}

impl Answer {
    /// None if the connection failed.
    pub async fn to(request: RequestBuilder) -> Option<Self> {
        let response = in_time("an answer", request.send()).await.ok()?;
        let (status, is_replay) =
            (response.status().as_u16(), response.headers().contains_key("idempotent-replayed"));
        Some(Self { status, is_replay, body: serde_json::from_slice(&response.bytes().await.ok()?).unwrap() })
    }

    /// Retries as the guide says to, and also until the answer is on two servers. That must not change it.
    async fn despite_faults(request: RequestBuilder) -> Self {
        let mut accepted = None;
        in_time("a final answer", async {
            loop {
                let answer = Self::to(request.try_clone().unwrap()).await;
                if let Some(answer) = answer.filter(|answer| ![429, 503].contains(&answer.status)) {
                    assert_eq!(*accepted.get_or_insert_with(|| answer.body.clone()), answer.body);
                    if answer.status != 202 {
                        return answer;
                    }
                }
                sleep(Duration::from_millis(20)).await;
            }
        })
        .await
    }

    pub fn error(&self) -> (u16, &str) {
        (self.status, self.body["error"]["code"].as_str().unwrap_or_default())
    }
}

impl Events {
    /// The next event's data. None once the connection has ended.
    pub async fn next(&mut self) -> Option<Value> {
        loop {
            while let Some(end) = self.unread.windows(2).position(|pair| pair == b"\n\n") {
                let event = String::from_utf8(self.unread.drain(..end + 2).collect()).unwrap();
                let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
                if let Some(data) = field("data: ") {
                    let data: Value = serde_json::from_str(data).unwrap();
                    assert_eq!(data["token"].as_str(), field("id: "));
                    return Some(data);
                }
            }
            self.unread.extend(in_time("an event", self.response.chunk()).await.ok()??);
        }
    }
}
