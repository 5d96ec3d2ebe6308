//! One server process: started, kept running, harmed when told, and sampled twice a second.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;

use super::{Cluster, Meters, Status};
use crate::clock::{Clock, wake_at};
use crate::machine::{Blow, Exit, Process, Starvation, StarvationMeter, Supervisor, usage};
use crate::world::{ServerIndex, ServerLoad};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const METERS_INTERVAL: Duration = Duration::from_secs(3);
/// A server that takes longer than this over its status is taken not to have answered.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How busy a seam is, is judged over this many samples.
const LOAD_SAMPLES: usize = 6;
const BLOWS_QUEUED_MAX: usize = 64;

/// Where a server listens, and how it reaches the others.
pub struct Endpoints {
    /// For devices and other servers.
    pub listen: String,
    /// For its status.
    pub admin: String,
    /// The URL of the proxy for its outgoing connections, if it has one.
    pub proxy: Option<String>,
}

/// All that was measured of one server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerTimings {
    /// Which one.
    pub server: ServerIndex,
    /// In order of time.
    pub samples: Vec<ServerSample>,
    /// In order of time. A build with no such metrics has empty ones.
    #[serde(default)]
    pub meters: Vec<Meters>,
    /// The most memory that any of its runs had resident.
    pub peak_resident_bytes: u64,
    /// The size of its files when it was stopped.
    pub disk_bytes: u64,
    pub(crate) exits: Vec<Exit>,
}

/// A server at one moment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerSample {
    /// When.
    pub at_s: f64,
    /// The CPU time of all its runs so far.
    pub cpu_s: f64,
    /// How many durable writes they have made.
    pub syncs: u64,
    /// What they have written to files.
    pub written_bytes: u64,
    /// How long all its runs so far were ready but had no core, if the kernel says.
    pub starvation: Option<Starvation>,
    /// How many times it had been started.
    pub run: u32,
    /// Its latest answer, unless it has since failed to give one.
    pub status: Option<Status>,
}

/// A running server. Dropping this kills it.
pub struct ServerHandle {
    /// Which one.
    pub index: ServerIndex,
    admin: Admin,
    process_id: watch::Receiver<Option<u32>>,
    blows: mpsc::Sender<Blow>,
    timings: watch::Receiver<ServerTimings>,
    task: AbortOnDropHandle<Result<()>>,
}

/// The way to a server's status.
#[derive(Clone)]
struct Admin {
    client: reqwest::Client,
    url: String,
    token: String,
}

struct Server {
    supervisor: Supervisor,
    arguments: Vec<OsString>,
    clock: Clock,
    runs: u32,
    process_id: watch::Sender<Option<u32>>,
    starvation: StarvationMeter,
    status: watch::Sender<Option<Status>>,
    timings: watch::Sender<ServerTimings>,
}

impl ServerHandle {
    /// Starts a server of a new cluster.
    pub fn start(
        cluster: &Cluster,
        index: ServerIndex,
        process: Process,
        at: Endpoints,
        clock: Clock,
    ) -> Result<Self> {
        let mut arguments: Vec<OsString> = vec!["server".into()];
        let identity = cluster.file(&format!("server-{}.pem", index.id()));
        arguments.extend([
            "--config".into(),
            cluster.file("cluster.toml").into(),
            "--identity".into(),
            identity.into(),
        ]);
        arguments.extend(["--data".into(), process.path("data").into()]);
        arguments.extend(["--listen", &at.listen, "--admin", &at.admin].map(OsString::from));
        arguments.extend(at.proxy.into_iter().flat_map(|proxy| ["--proxy".into(), proxy.into()]));

        let (blows, inbox) = mpsc::channel(BLOWS_QUEUED_MAX);
        let nothing = ServerTimings {
            server: index,
            samples: Vec::new(),
            meters: Vec::new(),
            peak_resident_bytes: 0,
            disk_bytes: 0,
            exits: Vec::new(),
        };
        let (publisher, timings) = watch::channel(nothing);
        let (supervisor, status) = (Supervisor::new(process), watch::Sender::default());
        let admin = Admin {
            client: reqwest::Client::builder().no_proxy().timeout(STATUS_TIMEOUT).build()?,
            url: format!("http://{}", at.admin),
            token: std::fs::read_to_string(cluster.file("monitor.token"))?,
        };
        let polling = poll_status(admin.clone(), status.clone());
        let metering = poll_meters(admin.clone(), clock.clone(), publisher.clone());
        let (started, process_id) = watch::channel(None);
        let server = Server {
            supervisor,
            arguments,
            clock,
            runs: 0,
            process_id: started,
            starvation: StarvationMeter::default(),
            status,
            timings: publisher,
        };
        let task = tokio::spawn(async move {
            tokio::select! {
                outcome = server.run(inbox) => outcome,
                outcome = polling => outcome,
                never = metering => never,
            }
        });
        Ok(Self { index, admin, process_id, blows, timings, task: AbortOnDropHandle::new(task) })
    }

    /// Returns once it serves. Fails if it exits first, which a new server has no reason to do.
    pub async fn founded(&self) -> Result<()> {
        let is_serving = |sample: &ServerSample| sample.status.as_ref().is_some_and(|status| status.serving);
        let mut timings = self.timings.clone();
        let seen =
            timings.wait_for(|seen| !seen.exits.is_empty() || seen.samples.last().is_some_and(is_serving));
        match seen.await?.exits.first() {
            Some(exit) => bail!("server {} did not start: {}", self.index.id(), exit.how),
            None => Ok(()),
        }
    }

    /// Has a step of a fault done to it, after any that it was given before.
    pub async fn deal(&self, blow: Blow) {
        // If the task has failed, `finish` says why.
        let _ = self.blows.send(blow).await;
    }

    /// How busy it is, if it is answering.
    pub fn load(&self) -> Option<ServerLoad> {
        let samples = &self.timings.borrow().samples;
        let now = samples.last()?.status.as_ref()?;
        let recent = &samples[samples.len().saturating_sub(LOAD_SAMPLES)..];
        let then = recent.iter().find_map(|sample| sample.status.as_ref())?;
        let leads = now.seams.iter().filter(|seam| seam.is_led_here()).map(|seam| {
            let before = then.entries_of(&seam.scope).unwrap_or(seam.entries);
            (seam.scope.clone(), seam.entries.saturating_sub(before))
        });
        Some(ServerLoad { sessions: now.sessions, leads: leads.collect() })
    }

    /// All of its status, asked for now.
    pub async fn whole_status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_slice(&self.admin.get("status").await?)?)
    }

    /// The process id of its latest run.
    pub fn process_id(&self) -> Option<u32> {
        *self.process_id.borrow()
    }

    /// Its latest sample.
    pub fn sample(&self) -> Option<ServerSample> {
        self.timings.borrow().samples.last().cloned()
    }

    /// Its CPU time as of its next sample. Fails if it has ever exited by itself.
    pub async fn unbroken_cpu_time(&self) -> Result<Duration> {
        let mut timings = self.timings.clone();
        let taken = timings.borrow().samples.len();
        let seen = timings.wait_for(|seen| seen.samples.len() > taken).await?;
        match seen.exits.first() {
            Some(exit) => bail!("server {} exited: {}", self.index.id(), exit.how),
            None => Ok(Duration::from_secs_f64(seen.samples[taken].cpu_s)),
        }
    }

    /// Kills it, and returns what was measured.
    pub async fn finish(self) -> Result<ServerTimings> {
        drop(self.blows);
        self.task.await??;
        Ok(self.timings.borrow().clone())
    }
}

impl Server {
    async fn run(mut self, mut blows: mpsc::Receiver<Blow>) -> Result<()> {
        let mut ticks = interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                blow = blows.recv() => {
                    let Some(blow) = blow else { break };
                    self.sample();
                    self.supervisor.take(blow).await?;
                }
                () = wake_at(self.supervisor.start_due()) => self.start()?,
                _ = ticks.tick() => self.sample(),
            }
        }
        self.supervisor.process.kill().await;
        let disk_bytes = usage::disk_bytes(&self.supervisor.process.path("data"));
        self.timings.send_modify(|timings| timings.disk_bytes = disk_bytes);
        Ok(())
    }

    fn start(&mut self) -> Result<()> {
        // Only the very first run founds the cluster. A wiped server must find out that it is one.
        let found = (self.runs == 0).then(|| "--found".into());
        self.supervisor.process.start(&self.arguments.iter().cloned().chain(found).collect::<Vec<_>>())?;
        self.status.send_replace(None);
        self.process_id.send_replace(self.supervisor.process.id());
        self.runs += 1;
        Ok(())
    }

    fn sample(&mut self) {
        let at_s = self.clock.now_s();
        let was_under_fault = self.supervisor.is_under(|_| true);
        let exit = self.supervisor.notice_exit().map(|how| Exit { at_s, was_under_fault, how });
        let process = &self.supervisor.process;
        let status = process.id().and_then(|_| self.status.borrow().clone());
        let starvation = self.starvation.read(process.id(), process.cores());
        let sample = ServerSample {
            at_s,
            cpu_s: process.cpu_time().as_secs_f64(),
            syncs: process.syncs(),
            written_bytes: process.written_bytes(),
            starvation,
            run: self.runs,
            status,
        };
        let resident_bytes = process.id().and_then(usage::peak_resident_bytes).unwrap_or(0);
        self.timings.send_modify(|timings| {
            timings.exits.extend(exit);
            timings.samples.push(sample);
            timings.peak_resident_bytes = timings.peak_resident_bytes.max(resident_bytes);
        });
    }
}

impl Admin {
    async fn get(&self, page: &str) -> reqwest::Result<Bytes> {
        self.client
            .get(format!("{}/{page}", self.url))
            .bearer_auth(self.token.trim())
            .send()
            .await?
            .error_for_status()?
            .bytes()
            .await
    }
}

/// Asks for the status over and over, apart from the supervision, which a frozen server must not hold up.
async fn poll_status(admin: Admin, latest: watch::Sender<Option<Status>>) -> Result<()> {
    loop {
        let next = Instant::now() + SAMPLE_INTERVAL / 2;
        let status = admin.get("status").await.ok().map(|body| serde_json::from_slice(&body)).transpose();
        latest.send_replace(anyhow::Context::context(status, "a server's status is not as the lab expects")?);
        tokio::time::sleep_until(next).await;
    }
}

async fn poll_meters(admin: Admin, clock: Clock, timings: watch::Sender<ServerTimings>) -> ! {
    loop {
        tokio::time::sleep(METERS_INTERVAL).await;
        if clock.now_s().is_finite()
            && let Ok(body) = admin.get("metrics").await
        {
            let meters = Meters::parse(clock.now_s(), &String::from_utf8_lossy(&body));
            timings.send_modify(|timings| timings.meters.push(meters));
        }
    }
}
