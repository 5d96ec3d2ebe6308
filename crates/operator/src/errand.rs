//! What the commands share that enrol a device for one job: that device, reading through it, and showing progress.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use seamline_api::failure::{Code, Failure};
use seamline_device::{
    Device, Entry, Error, Options, Proxy, Read, ReadError, Role, Scope, Shape, Token, WaitingFor, Whose,
};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::Reporter;
use crate::config::ClusterDirectory;

pub const TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// How long the cluster may fail to answer. That outlasts the loss of any one server.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// A recovery whose devices are all in touch ends within moments.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

pub fn token(directory: &ClusterDirectory<'_>, name: &str, home: Scope, role: Role) -> Result<Token> {
    directory.token(name, home, role, SystemTime::now() + TOKEN_LIFETIME)
}

/// Does some work on a device that has just synced, and whose files are deleted afterwards. An interruption ends the work with the
/// error `if_stopped`, since dying of it would leave those files behind.
pub async fn run<T>(
    token: Token,
    proxy: Option<Proxy>,
    if_stopped: &'static str,
    reporter: &dyn Reporter,
    work: impl AsyncFnOnce(&Device) -> Result<T>,
) -> Result<T> {
    run_with_directory(token, proxy, if_stopped, reporter, async |device, _| work(device).await).await
}

/// The same, for work that also looks at the device's directory.
pub async fn run_with_directory<T>(
    token: Token,
    proxy: Option<Proxy>,
    if_stopped: &'static str,
    reporter: &dyn Reporter,
    work: impl AsyncFnOnce(&Device, &Path) -> Result<T>,
) -> Result<T> {
    let (stop, directory) = (reporter.interruption()?, TempDir::with_prefix("seamline-export-")?);
    let options = Options { proxy, ..Options::new(directory.path()).token(token) };
    let working = async {
        let device = Device::open(options).await?;
        let outcome = async {
            sync(&device).await?;
            work(&device, directory.path()).await
        };
        let outcome = outcome.await;
        device.close().await;
        outcome
    };
    tokio::select! {
        outcome = working => outcome,
        () = stop => bail!(if_stopped),
    }
}

pub async fn sync(device: &Device) -> Result<()> {
    let until_recovering = async {
        loop {
            sleep(RECOVERY_PATIENCE).await;
            if device.status()?.waiting_for == Some(WaitingFor::Recovery) {
                bail!(seamline_console::Error::Recovering);
            }
        }
    };
    tokio::select! {
        synced = timeout(PATIENCE, device.sync()) => Ok(synced.context("no server answers: is the cluster up?")??),
        failure = until_recovering => failure,
    }
}

/// Has every later read come from a cut with all that has a receipt by now. The inner error says why that cannot be.
pub async fn hear_all_receipts(device: &Device) -> Result<Result<(), ReadError>> {
    let hear = async || match device.hear_all_receipts(Whose::Anyone).await {
        Err(Error::Read(doubt @ ReadError::Unheard(_))) => Ok(Err(doubt)),
        outcome => outcome.map(Ok),
    };
    Ok(patiently(hear).await?)
}

/// The rows of a shape, read from servers in order. Each page is of a cut of its own.
pub struct Rows<'a> {
    device: &'a Device,
    next: Option<Read>,
}

impl<'a> Rows<'a> {
    pub fn new(device: &'a Device, Shape { scope, prefix }: Shape) -> Self {
        Self::under(device, scope, vec![prefix])
    }

    pub fn under(device: &'a Device, scope: Scope, prefixes: Vec<String>) -> Self {
        Self { device, next: Some(Read { scope, keys: Vec::new(), prefixes, after: None }) }
    }

    pub async fn next_page(&mut self) -> Result<Option<Vec<Entry>>> {
        let Some(read) = self.next.take() else { return Ok(None) };
        let page = patiently(async || self.device.fetch_page(&read).await).await;
        let (entries, after) = page.with_context(|| format!("cannot read {}", read.scope))?;
        self.next = after.is_some().then_some(Read { after, ..read });
        Ok(Some(entries))
    }

    pub async fn all(mut self) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        while let Some(page) = self.next_page().await? {
            entries.extend(page);
        }
        Ok(entries)
    }
}

/// Repeats a read that fails for want of a server.
pub async fn patiently<T, E: Clone + Into<Failure>>(read: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let began_at = Instant::now();
    loop {
        match read().await {
            Err(error) if error.clone().into().code == Code::Unavailable && began_at.elapsed() < PATIENCE => {
                sleep(RETRY_INTERVAL).await
            }
            outcome => return outcome,
        }
    }
}

/// Says how far a long job has come, every few seconds. A log can take that as well as a terminal.
pub struct Meter<'a> {
    reporter: &'a dyn Reporter,
    what: &'static str,
    count: u64,
    total: Option<u64>,
    shown_at: Instant,
}

impl<'a> Meter<'a> {
    pub fn new(what: &'static str, total: Option<u64>, reporter: &'a dyn Reporter) -> Self {
        Self { reporter, what, count: 0, total, shown_at: Instant::now() }
    }

    pub fn add(&mut self, count: u64) {
        self.count += count;
        if self.shown_at.elapsed() >= PROGRESS_INTERVAL {
            self.shown_at = Instant::now();
            let total = self.total.map(|total| format!(" of {total}")).unwrap_or_default();
            warn!(self.reporter, "{}{total} {}", self.count, self.what);
        }
    }
}
