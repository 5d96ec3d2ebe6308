//! The device: opening it, transactions, reads, shapes and syncing.
//!
//! A call is polled by the app's own executor, so its closure runs on the thread that polls it. All devices
//! sync on the one tokio thread that UniFFI starts.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Scope, Shape};
use seamline_device::{Commit, Device, Options};
use tokio::runtime::Handle;

use crate::error::{Result, parse, signed};
use crate::loan::{Guarded, RawClosure, RawGiven, lend, raw_check_unlocked};
use crate::rows::{Fetched, Status, entries};

/// An open device.
#[derive(uniffi::Object)]
pub struct RawDevice {
    device: Guarded<Device>,
    pub(crate) runtime: Handle,
}

/// A committed transaction, on its way to being safe.
#[derive(uniffi::Object)]
pub struct RawCommit(Guarded<Commit>);

impl RawDevice {
    pub(crate) fn device(&self) -> Result<&Device> {
        self.device.get()
    }
}

/// Joins a cluster with the token, the first time. After that it needs neither the token nor a network.
#[uniffi::export(async_runtime = "tokio", default(nearby = None))]
pub async fn raw_open(
    directory: String,
    token: Option<String>,
    witness: Option<String>,
    proxy: Option<String>,
    nearby: Option<String>,
) -> Result<RawDevice> {
    raw_check_unlocked()?;
    let nearby = nearby.as_deref().map(parse).transpose()?;
    let options = Options { nearby, ..options(directory, token, witness, proxy)? };
    Ok(RawDevice { device: Guarded::new(Device::open(options).await?), runtime: Handle::current() })
}

/// Makes a closed device the one that the token is for, once it has handed back its rights and synced.
#[uniffi::export(async_runtime = "tokio")]
pub async fn raw_move_to(
    directory: String,
    token: String,
    witness: Option<String>,
    proxy: Option<String>,
) -> Result<()> {
    raw_check_unlocked()?;
    Ok(Device::move_to(&options(directory, Some(token), witness, proxy)?).await?)
}

fn options(
    directory: String,
    token: Option<String>,
    witness: Option<String>,
    proxy: Option<String>,
) -> Result<Options> {
    let mut options = Options::new(directory);
    options.token = token.map(|token| parse(token.trim())).transpose()?;
    options.witness = witness.map(Into::into);
    options.proxy = proxy.as_deref().map(parse).transpose()?;
    Ok(options)
}

/// What was made of a damaged device.
#[derive(uniffi::Record)]
pub struct Salvage {
    /// How many groups of its outbox could be read. They are uploaded as usual.
    pub groups_kept: i64,
    /// How many are known to be missing between those. More may be missing before or after them.
    pub groups_lost: i64,
    /// The folder with a copy of the damaged files.
    pub damaged_files: String,
}

/// Makes a closed, damaged device usable again. Returns nothing if it is not damaged.
#[uniffi::export(async_runtime = "tokio")]
pub async fn raw_salvage(directory: String, witness: Option<String>) -> Result<Option<Salvage>> {
    raw_check_unlocked()?;
    let options = Options { witness: witness.map(Into::into), ..Options::new(directory) };
    Ok(Device::salvage(&options).await?.map(|salvage| Salvage {
        groups_kept: signed(salvage.groups_kept),
        groups_lost: signed(salvage.groups_lost),
        damaged_files: salvage.damaged_files.display().to_string(),
    }))
}

/// Each is the method of that name on `Device`.
#[uniffi::export(async_runtime = "tokio")]
impl RawDevice {
    fn name(&self) -> Result<String> {
        Ok(self.device()?.identity().name.clone())
    }

    fn home(&self) -> Result<Scope> {
        Ok(self.device()?.home())
    }

    fn root(&self) -> Result<Scope> {
        Ok(self.device()?.root())
    }

    fn commit(&self, closure: Box<dyn RawClosure>) -> Result<Arc<RawCommit>> {
        self.device()?
            .commit(|transaction| lend(transaction, &*closure, RawGiven::default()))
            .map(RawCommit::of)
    }

    async fn all_saved(&self) -> Result<()> {
        Ok(self.device()?.all_saved().await?)
    }

    fn rehearse(&self, closure: Box<dyn RawClosure>) -> Result<()> {
        self.device()?
            .block_until_shown()
            .rehearse(|transaction| lend(transaction, &*closure, RawGiven::default()))
    }

    fn read(&self, closure: Box<dyn RawClosure>) -> Result<()> {
        self.device()?.block_until_shown().read(|mut view| lend(&mut view, &*closure, RawGiven::default()))
    }

    fn watch(&self, scope: Scope, prefix: &str, every: Option<Duration>) -> Result<()> {
        Ok(match every {
            Some(interval) => self.device()?.watch_every(scope, prefix, interval),
            None => self.device()?.watch(scope, prefix),
        }?)
    }

    async fn held(&self, scope: Scope, prefix: String) -> Result<()> {
        Ok(self.device()?.held(scope, &prefix).await?)
    }

    fn unwatch(&self, scope: Scope, prefix: &str) -> Result<()> {
        Ok(self.device()?.unwatch(scope, prefix)?)
    }

    fn shapes(&self) -> Result<Vec<Shape>> {
        Ok(self.device()?.shapes()?)
    }

    async fn forget_memos(&self, prefix: String) -> Result<()> {
        Ok(self.device()?.forget_memos(&prefix).await?)
    }

    async fn fetch(&self, scope: Scope, keys: Vec<String>, prefixes: Vec<String>) -> Result<Fetched> {
        let [keys, prefixes] =
            [&keys, &prefixes].map(|names| names.iter().map(String::as_str).collect::<Vec<_>>());
        let fetched = self.device()?.fetch(scope, &keys, &prefixes).await?;
        Ok(Fetched { entries: entries(fetched.entries), pages: signed(fetched.pages) })
    }

    /// Waits until all that has been committed so far is on two servers.
    async fn received(&self) -> Result<()> {
        // A transaction with no edits waits for the last group that it could see.
        let nothing = self.device()?.commit(|_| Result::<()>::Ok(()))?;
        Ok(nothing.received().await?)
    }

    async fn sync(&self) -> Result<()> {
        Ok(self.device()?.sync().await?)
    }

    async fn sync_with_every_host(&self) -> Result<()> {
        Ok(self.device()?.sync_with_every_host().await?)
    }

    fn set_offline(&self, offline: bool) -> Result<()> {
        Ok(self.device()?.set_offline(offline)?)
    }

    async fn revoke_on_site(&self, code: String) -> Result<String> {
        Ok(self.device()?.revoke_on_site(&code).await?.to_string())
    }

    fn status(&self) -> Result<Status> {
        Ok(self.device()?.status()?.into())
    }

    /// `Device::close`. In Kotlin, UniFFI keeps that name for freeing the handle.
    async fn shut_down(&self) -> Result<()> {
        self.device()?.close().await;
        Ok(())
    }
}

impl RawCommit {
    pub(crate) fn of(commit: Commit) -> Arc<Self> {
        Arc::new(Self(Guarded::new(commit)))
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawCommit {
    fn dot(&self) -> Result<Option<String>> {
        Ok(self.0.get()?.dot().map(|dot| dot.to_string()))
    }

    async fn saved(&self) -> Result<()> {
        Ok(self.0.get()?.saved().await?)
    }

    async fn received(&self) -> Result<()> {
        Ok(self.0.get()?.received().await?)
    }
}
