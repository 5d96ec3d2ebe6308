//! `seamline demo --keep --app`: the office of `examples/festival`, which hands out tills and gates on the demo's cluster.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::SITE;

pub struct App {
    /// It stops when its standard input closes, so it never outlives the demo.
    pub process: Child,
    /// The one line that it prints, with its address.
    pub announcement: String,
}

impl App {
    pub async fn start(script: &Path, cluster: &Path) -> Result<Self> {
        let mut process = Command::new("node")
            .arg(script)
            .args(["--supervised", "--site", SITE])
            .args([Path::new("--cluster"), cluster])
            .args([Path::new("--seamline"), &std::env::current_exe()?])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot start the festival app: is Node installed?")?;
        let output = process.stdout.as_mut().context("the app has no standard output")?;
        let line = BufReader::new(output).lines().next_line().await?;
        Ok(Self { announcement: line.context("the festival app stopped before it served")?, process })
    }
}
