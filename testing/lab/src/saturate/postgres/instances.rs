//! Three PostgreSQL instances, a primary and two streaming standbys, started and stopped by the lab.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{Uid, User, chown};
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::{Pid, Signal, kill_process};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, Config, NoTls};

use crate::machine::usage;
use crate::plan::{DEFAULT_FIRST_PORT, private_loopback};
use crate::saturate::Bench;

pub const PRIMARY: usize = 0;
pub const STANDBYS: [usize; 2] = [1, 2];

const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const DEBIAN_VERSIONS: &str = "/usr/lib/postgresql";

/// Dropping this stops them.
pub struct Instances {
    programs: PathBuf,
    directory: PathBuf,
    /// Whom they run as if the lab is root, which PostgreSQL refuses to be.
    owner: Option<User>,
    address: String,
    /// Any user of this machine can reach the ports, and a superuser can run programs.
    password: String,
    postmasters: Vec<Child>,
}

/// The folder with PostgreSQL's programs: the one given, or else that of Debian's newest package.
pub fn find_programs(given: Option<&Path>) -> Result<PathBuf> {
    let installed = fs::read_dir(DEBIAN_VERSIONS).into_iter().flatten().flatten();
    let mut folders: Vec<_> = installed.map(|version| version.path().join("bin")).collect();
    folders.sort();
    let folders = given.map_or(folders, |given| vec![given.to_owned()]);
    folders.into_iter().rfind(|folder| folder.join("initdb").exists()).context(
        "found no PostgreSQL server: run `scripts/install-prerequisites postgresql`, or pass --postgres DIR",
    )
}

impl Instances {
    /// Returns once a commit needs a standby's disk, and both standbys are streaming.
    pub async fn start(bench: &Bench, programs: PathBuf) -> Result<Self> {
        let nobody = || User::from_name("nobody")?.context("there is no user `nobody` to run PostgreSQL as");
        let mut instances = Self {
            programs,
            directory: bench.scratch.join("postgres"),
            owner: Uid::effective().is_root().then(nobody).transpose()?,
            address: private_loopback(),
            password: Alphanumeric.sample_string(&mut rand::rng(), 24),
            postmasters: Vec::new(),
        };
        instances.make_primary()?;
        instances.launch(bench, PRIMARY).await?;
        for standby in STANDBYS {
            let source = instances.connection_string(PRIMARY);
            let mut copy = instances.command("pg_basebackup");
            finish(copy.args([
                "--write-recovery-conf",
                "--no-sync",
                "--checkpoint=fast",
                "-d",
                &source,
                "-D",
                &data(standby),
            ]))?;
            instances.launch(bench, standby).await?;
        }
        let quorum = "SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'";
        wait_until(&instances.connect(PRIMARY).await?, quorum).await?;
        Ok(instances)
    }

    pub async fn connect(&self, instance: usize) -> Result<Client> {
        let mut config: Config = self.connection_string(instance).parse()?;
        let (client, connection) = config.password(&self.password).connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Of all their processes, also those that have exited.
    pub fn cpu_time(&self) -> Result<Duration> {
        let times = self.postmasters.iter().map(|postmaster| usage::family_cpu_time(postmaster.id()));
        times.sum::<Option<Duration>>().context("a PostgreSQL instance has exited")
    }

    fn make_primary(&self) -> Result<()> {
        fs::create_dir(&self.directory)?;
        let mut password = tempfile::NamedTempFile::new_in(&self.directory)?;
        password.write_all(self.password.as_bytes())?;
        if let Some(owner) = &self.owner {
            for path in [&self.directory, password.path()] {
                chown(path, Some(owner.uid), Some(owner.gid))?;
            }
        }
        // Seamline compares keys as bytes, and the C locale lets PostgreSQL do the same.
        let mut initdb = self.command("initdb");
        initdb.args([
            "--no-sync",
            "--locale=C",
            "--encoding=UTF8",
            "--username=lab",
            "--auth=scram-sha-256",
            "-D",
            &data(PRIMARY),
        ]);
        finish(initdb.arg("--pwfile").arg(password.path()))?;
        let settings = self.directory.join(data(PRIMARY)).join("postgresql.conf");
        let mut settings = fs::File::options().append(true).open(settings)?;
        // Whichever standby is faster counts, as whichever peer is faster does for a receipt.
        Ok(writeln!(settings, "{}synchronous_standby_names = 'ANY 1 (*)'", include_str!("tuning.conf"))?)
    }

    async fn launch(&mut self, bench: &Bench, instance: usize) -> Result<()> {
        let log = self.directory.join(format!("{instance}.log"));
        let mut command = self.command("postgres");
        command.args(["-D", &data(instance), "-h", &self.address, "-p", &port(instance).to_string()]);
        command.stdout(Stdio::null()).stderr(fs::File::create(&log)?);
        self.postmasters.push(bench.cores.pinning(|| bench.nursery.spawn(&mut command))?);
        let deadline = Instant::now() + PATIENCE;
        while let Err(error) = self.connect(instance).await {
            if self.postmasters[instance].try_wait()?.is_some() || Instant::now() > deadline {
                bail!("PostgreSQL did not start: {error:#}\n{}", fs::read_to_string(log)?);
            }
            sleep(10 * POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command
            .current_dir(&self.directory)
            .env_clear()
            .env("PGPASSWORD", &self.password)
            .stdin(Stdio::null());
        if let Some(owner) = &self.owner {
            command.uid(owner.uid.as_raw()).gid(owner.gid.as_raw());
        }
        command
    }

    fn connection_string(&self, instance: usize) -> String {
        format!("host={} port={} user=lab dbname=postgres", self.address, port(instance))
    }
}

impl Drop for Instances {
    /// Their data is about to be deleted, so they need no last checkpoint. They do free their shared memory.
    fn drop(&mut self) {
        for postmaster in &mut self.postmasters {
            if let Ok(None) = postmaster.try_wait() {
                let _ = kill_process(Pid::from_child(postmaster), Signal::QUIT);
                let _ = postmaster.wait();
            }
        }
    }
}

/// Asks a yes-or-no question until the answer is yes.
pub async fn wait_until(client: &Client, question: &str) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !client.query_one(question, &[]).await?.get::<_, bool>(0) {
        ensure!(Instant::now() < deadline, "PostgreSQL never came to answer yes to: {question}");
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn finish(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = block_in_place(|| command.output());
    let output = output.with_context(|| format!("cannot run {program}: can every user enter --scratch?"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn data(instance: usize) -> String {
    format!("data{instance}")
}

fn port(instance: usize) -> usize {
    usize::from(DEFAULT_FIRST_PORT) + instance
}
