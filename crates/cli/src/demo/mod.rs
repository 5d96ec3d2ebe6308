//! `seamline demo`: one seat's story, played by real server and device processes.
//!
//! The `story` prints only what it has checked, and fails if anything turns out otherwise.

mod app;
mod handheld;
mod story;
mod trade;
mod wifi;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use seamline_core::{ServerId, Topology};
use seamline_operator::ClusterDirectory;
use seamline_operator::init::local_config;
use tempfile::TempDir;
use tokio::process::{ChildStdin, Command};
use tokio::time::{sleep, timeout};

use self::app::App;
use self::handheld::Handheld;
use self::wifi::Wifi;
use crate::signals::stop_signal;
use crate::up::Process;

const SITE: &str = "leeds";
const SERVER_COUNT: u16 = 3;
/// The story takes seconds. This only keeps one that has gone wrong from hanging.
const STORY_TIME_MAX: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Arguments {
    /// Don't pause for the reader between scenes
    #[arg(long)]
    fast: bool,
    /// Afterwards, keep the cluster running with live trade to watch in its console, until Ctrl-C
    #[arg(long)]
    keep: bool,
    /// With --keep, also serve the festival app: the path of its built office/main.js, for Node
    #[arg(long, value_name = "FILE", requires = "keep")]
    app: Option<PathBuf>,
}

/// Everyone in the story. Only the tills are on the Wi-Fi that fails.
struct Cast {
    troupe: Troupe,
    servers: BTreeMap<ServerId, (Process, Option<ChildStdin>)>,
    wifi: Wifi,
    office: Handheld,
    ada: Handheld,
    ben: Handheld,
    gate: Handheld,
    app: Option<App>,
    pause: Duration,
}

/// What it takes to bring on one more device.
struct Troupe {
    directory: PathBuf,
    topology: Topology,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: &Arguments) -> Result<()> {
    let (stop, directory) = (stop_signal()?, TempDir::with_prefix("seamline-demo-")?);
    let mut stop = pin!(stop);
    let mut cast = tokio::select! {
        outcome = timeout(STORY_TIME_MAX, play(directory.path(), arguments.fast)) => {
            match outcome.unwrap_or_else(|_| bail!("it never got further")) {
                Ok(cast) => cast,
                Err(error) => return Err(error.context(format!("the story went wrong (the logs are in {})", directory.keep().display()))),
            }
        }
        () = &mut stop => bail!("interrupted"),
    };
    if arguments.keep {
        tokio::select! {
            // Ctrl-C reaches the devices too, and their ends are then no failure.
            biased;
            () = stop => println!("Stopped."),
            Err(error) = keep_trading(&mut cast, arguments.app.as_deref()) => return Err(error),
        }
    } else {
        println!("To watch it trade in the console, and work a till and a gate, run: scripts/demo --keep");
        println!("To play with it yourself, run: target/release/seamline up");
    }
    cast.strike().await
}

async fn play(directory: &Path, fast: bool) -> Result<Cast> {
    let started = Instant::now();
    let mut cast = Cast::set(directory, Duration::from_millis(if fast { 0 } else { 1500 })).await?;
    story::tell(&mut cast).await?;
    println!("\nEvery ✓ was checked. That took {:.1} s.", started.elapsed().as_secs_f64());
    Ok(cast)
}

async fn keep_trading(cast: &mut Cast, app: Option<&Path>) -> Result<Infallible> {
    let directory = cast.troupe.directory.clone();
    let is_dead = |id: &&ServerId| !cast.servers.contains_key(id);
    let dead = *cast.troupe.topology.servers.keys().find(is_dead).context("the story kills a server")?;
    let (mut server, lifeline) = Process::start(&directory, dead)?;
    let announcement = server.until_serving().await?;
    cast.servers.insert(dead, (server, lifeline));
    trade::open(cast).await?;
    let app_line = match app {
        Some(script) => {
            format!("\n  {}\n", cast.app.insert(App::start(script, &directory).await?).announcement)
        }
        None => String::new(),
    };
    println!(
        "
The dead server is back, and six tills go on selling. The Wi-Fi fails now and then.

  {announcement}
  The password is {password}
{app_line}
In a terminal: target/release/seamline status --cluster {directory}
Ctrl-C stops it all, and deletes that directory.",
        password = ClusterDirectory(&directory).secrets()?.password,
        directory = directory.display(),
    );
    trade::carry_on(cast).await
}

impl Troupe {
    async fn enrol(&self, name: &str, role: &str, wifi: Option<&Wifi>) -> Result<Handheld> {
        let expires = SystemTime::now() + STORY_TIME_MAX;
        let token = ClusterDirectory(&self.directory).token(name, SITE.parse()?, role.parse()?, expires)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["device", "--data", name, "--token", &token.to_string()]);
        command.args(wifi.iter().flat_map(|wifi| ["--proxy", &wifi.url]));
        Handheld::start(command.current_dir(&self.directory)).await
    }
}

impl Cast {
    async fn set(directory: &Path, pause: Duration) -> Result<Self> {
        let cluster = ClusterDirectory(directory);
        crate::up::create(directory, &local_config(SERVER_COUNT, &[SITE.parse()?])?)?;
        let topology = cluster.topology()?;
        let servers = topology.servers.keys().map(|&id| Ok((id, Process::start(directory, id)?)));
        let mut servers: BTreeMap<_, _> = servers.collect::<Result<_>>()?;
        try_join_all(servers.values_mut().map(|(server, _)| server.until_serving())).await?;

        let (troupe, wifi) = (Troupe { directory: directory.to_owned(), topology }, Wifi::start().await?);
        let (office, ada, ben, gate) = tokio::try_join!(
            troupe.enrol("office", "operator", None),
            troupe.enrol("ada", "till", Some(&wifi)),
            troupe.enrol("ben", "supervisor", Some(&wifi)),
            troupe.enrol("gate", "inspector", None),
        )?;
        Ok(Self { troupe, servers, wifi, office, ada, ben, gate, app: None, pause })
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
        if let Some(app) = &mut self.app {
            app.process.kill().await?;
        }
        while let Some((&id, _)) = self.servers.first_key_value() {
            self.kill_server(id).await?;
        }
        try_join_all([self.office, self.ada, self.ben, self.gate].map(Handheld::kill)).await.map(drop)
    }
}
