//! The programs with which an operation is done: a command that runs to its end, or a device that speaks JSON lines.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::device::Terminal;
use crate::machine::{Exposure, Nursery, Process, usage};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The lab has a patience of its own.
const TIMEOUT_MS: u64 = 3_600_000;

pub(super) struct Launcher {
    pub cluster: Cluster,
    pub nursery: Arc<Nursery>,
    pub scratch: PathBuf,
}

pub(super) struct Device {
    process: Process,
    terminal: Terminal,
}

/// A line that a device prints. An event has no id.
#[derive(Deserialize)]
struct Said<'a> {
    id: Option<u64>,
    #[serde(borrow)]
    ok: Option<&'a RawValue>,
}

impl Launcher {
    /// Runs a command on the cluster. Returns about the most memory that it had.
    pub async fn command(&self, name: &str, arguments: &[OsString]) -> Result<u64> {
        let mut process = self.process(name)?;
        let words = [name.into(), "--cluster".into(), self.cluster.directory.clone().into()];
        let _pipes = process.start(&[&words, arguments].concat())?;
        let mut resident_bytes = 0;
        loop {
            resident_bytes = process.id().and_then(usage::peak_resident_bytes).unwrap_or(resident_bytes);
            if let Some(status) = process.exited() {
                ensure!(status.success(), "{status}: {}", process.last_words());
                return Ok(resident_bytes);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Enrols a new device, and waits until it is in touch.
    pub async fn device(&self, name: &str, home: &str, role: &str) -> Result<Device> {
        let (mut process, token) = (self.process(name)?, self.cluster.token(name, home, role)?);
        let words = ["device", "--json", "--token", &token, "--data"].map(OsString::from);
        let terminal = Terminal::new(process.start(&[&words[..], &[process.path("data").into()]].concat())?)?;
        let mut device = Device { process, terminal };
        device.call::<Value>(json!({"op": "sync"})).await?;
        Ok(device)
    }

    fn process(&self, name: &str) -> Result<Process> {
        Process::new(
            self.nursery.clone(),
            &self.cluster.seamline,
            self.scratch.join(name),
            Exposure::default(),
        )
    }
}

impl Device {
    /// Returns the answer, and how long it took to arrive.
    pub async fn call<T: DeserializeOwned>(&mut self, mut request: Value) -> Result<(T, Duration)> {
        request["id"] = 1.into();
        request["timeout_ms"] = TIMEOUT_MS.into();
        let asked_at = Instant::now();
        self.terminal.send(format!("{request}\n").as_bytes());
        while let Some(line) = self.terminal.next_line().await {
            let took = asked_at.elapsed();
            match serde_json::from_slice(&line)? {
                Said { id: None, .. } => {}
                Said { ok: Some(answer), .. } => return Ok((serde_json::from_str(answer.get())?, took)),
                Said { ok: None, .. } => bail!("{request} got {}", String::from_utf8_lossy(&line).trim()),
            }
        }
        bail!("the device ended: {}", self.process.last_words())
    }

    pub fn peak_resident_bytes(&self) -> Option<u64> {
        self.process.id().and_then(usage::peak_resident_bytes)
    }
}
