//! `seamline demo`: one seat's story, played by real server and device processes.
//!
//! The `story` prints only what it has checked, and fails if anything turns out otherwise.

mod handheld;
mod story;
mod wifi;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use seamline_core::{Role, ServerId};
use tempfile::TempDir;
use tokio::process::{ChildStdin, Command};
use tokio::time::{sleep, timeout};

use self::handheld::Handheld;
use self::wifi::Wifi;
use crate::cluster::ClusterDirectory;
use crate::signals::stop_signal;
use crate::up::{Process, local_config};

const SITE: &str = "leeds";
const SERVER_COUNT: u16 = 3;
/// The story takes seconds. This only keeps one that has gone wrong from hanging.
const STORY_TIME_MAX: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Arguments {
    /// Don't pause for the reader between scenes
    #[arg(long)]
    fast: bool,
}

/// Everyone in the story. Only the tills are on the Wi-Fi that fails.
struct Stage {
    servers: BTreeMap<ServerId, (Process, Option<ChildStdin>)>,
    wifi: Wifi,
    office: Handheld,
    ada: Handheld,
    ben: Handheld,
    gate: Handheld,
    pause: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(&Arguments { fast }: &Arguments) -> Result<()> {
    let (stop, started, directory) =
        (stop_signal()?, Instant::now(), TempDir::with_prefix("seamline-demo-")?);
    let play = async {
        let mut stage =
            Stage::set(directory.path(), Duration::from_millis(if fast { 0 } else { 1500 })).await?;
        story::tell(&mut stage).await?;
        stage.strike().await
    };
    let outcome = tokio::select! {
        outcome = timeout(STORY_TIME_MAX, play) => outcome.unwrap_or_else(|_| bail!("it never got further")),
        () = stop => bail!("interrupted"),
    };
    outcome
        .with_context(|| format!("the story went wrong (the logs are in {})", directory.keep().display()))?;
    println!("\nEvery ✓ was checked. That took {:.1} s.", started.elapsed().as_secs_f64());
    println!("To play with it yourself, run: target/release/seamline up");
    Ok(())
}

impl Stage {
    async fn set(directory: &Path, pause: Duration) -> Result<Self> {
        let cluster = ClusterDirectory(directory);
        cluster.create(&local_config(SERVER_COUNT, &[SITE.parse()?])?)?;
        let (authority, topology) = (cluster.authority()?, cluster.topology()?);
        let servers = topology.servers.keys().map(|&id| Ok((id, Process::start(directory, id)?)));
        let mut servers: BTreeMap<_, _> = servers.collect::<Result<_>>()?;
        try_join_all(servers.values_mut().map(|(server, _)| server.until_serving())).await?;

        let wifi = Wifi::start().await?;
        let enrol = async |name: &str, role, proxy: &[&str]| {
            let token =
                authority.token(&topology, name, SITE.parse()?, role, SystemTime::now() + STORY_TIME_MAX)?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["device", "--data", name, "--token", &token.to_string()]).args(proxy);
            Handheld::start(command.current_dir(directory)).await
        };
        let on_wifi = ["--proxy", &wifi.url];
        let (office, ada, ben, gate) = tokio::try_join!(
            enrol("office", Role::Operator, &[]),
            enrol("ada", Role::Member, &on_wifi),
            enrol("ben", Role::Member, &on_wifi),
            enrol("gate", Role::Member, &[]),
        )?;
        Ok(Self { servers, wifi, office, ada, ben, gate, pause })
    }

    async fn scene(&self, title: &str) {
        sleep(self.pause).await;
        println!("\n{title}");
    }

    async fn kill_server(&mut self, id: ServerId) -> Result<()> {
        let (mut server, _lifeline) = self.servers.remove(&id).context("there is no such server")?;
        Ok(server.child.kill().await?)
    }

    /// Waits for every process to end, so that none is still writing when the directory is removed.
    async fn strike(mut self) -> Result<()> {
        while let Some((&id, _)) = self.servers.first_key_value() {
            self.kill_server(id).await?;
        }
        try_join_all([self.office, self.ada, self.ben, self.gate].map(Handheld::kill)).await.map(drop)
    }
}
