//! `seamline server`: runs one real server.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seamline_console::{Console, start_patrol};
use seamline_link::{AddressBook, Dialer, Proxy, ServerIdentity};
use seamline_operator::{Config, HAS_PEERS_NOTE};
use seamline_server::FOUNDING_VERSION;
use seamline_server::shell::{self, Addresses, Admin, Mark, Options, OuterCertificate, Web};

use crate::open_files::allow_many_connections;
use crate::signals::{input_closed, stop_signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's cluster.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// This server's server-N.pem, from `seamline init`
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// Where this server keeps its data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Found a new cluster on an empty directory. The data-N that `init` or `restore` made needs no flag. Never give it
    /// again, least of all after losing a disk
    #[arg(long)]
    found: bool,
    /// Raise data of format 33 or 34 to format 35, for good. Stop every server first, and give this to each
    #[arg(long, env = "SEAMLINE_RAISE_FORMAT")]
    raise_format: bool,
    /// Where to listen, if not at this server's address in the configuration, as behind NAT
    #[arg(long, value_name = "ADDR", env = "SEAMLINE_LISTEN")]
    listen: Option<SocketAddr>,
    /// Where to serve the console, /metrics, /status, /healthz and /readyz, over plain HTTP
    #[arg(long, value_name = "ADDR")]
    admin: Option<SocketAddr>,
    /// Where to take WebSockets, for devices that run in browsers
    #[arg(long, value_name = "ADDR", env = "SEAMLINE_WEB")]
    web: Option<SocketAddr>,
    /// A chain of certificates that browsers trust, in PEM, for wss:// with no reverse proxy. It is read again when it changes
    #[arg(long, value_name = "FILE", requires_all = ["web", "web_key"])]
    web_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "web_certificate")]
    web_key: Option<PathBuf>,
    /// Make all outgoing connections through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
    /// Run the threads that a sale passes through ahead of all other work. For a machine or cores of its own
    #[arg(long, env = "SEAMLINE_REAL_TIME")]
    real_time: bool,
    /// Log one JSON object a line
    #[arg(long)]
    pub log_json: bool,
    /// Also stop when standard input closes, so as never to outlive the program that started this one
    #[arg(long)]
    supervised: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { config, identity, data, found, listen, admin, proxy, real_time, supervised, .. } =
        arguments;
    let (config, (identity, has_peers)) = (Config::read(&config)?, read_identity(&identity)?);
    let (topology, tuning) = (config.topology()?, config.tuning()?);
    let id = identity.id();
    ensure!(
        !found || topology.version == FOUNDING_VERSION,
        "this cluster was founded long ago: leave out --found"
    );
    let mark = Mark::of(&data);
    ensure!(
        mark != Some(Mark::Bare) || !topology.incarnation.is_restored(),
        "{} lacks the restored rows: copy all of data-{id} from the restore's directory",
        data.display()
    );
    // A server that is first started after the cluster has changed learns it from the others.
    let found = found || (mark.is_some() && topology.version == FOUNDING_VERSION);
    ensure!(
        !(found && has_peers && topology.servers.len() == 1),
        "server {id} is one of several, but this configuration lists no other, so founding would make a second cluster"
    );
    let files = arguments.web_certificate.zip(arguments.web_key);
    let certificate = files.map(|(chain, key)| OuterCertificate::open(chain, key)).transpose()?;
    let scheme = if certificate.is_some() { "wss" } else { "ws" };
    allow_many_connections();
    let announce = |Addresses { listen, admin, web }| {
        let browsers = web.map(|web| format!(", browsers at {scheme}://{web}")).unwrap_or_default();
        let console = admin.map(|admin| format!(", console at http://{admin}/")).unwrap_or_default();
        // Whoever started the server may have stopped reading, which is no reason to stop serving.
        writeln!(io::stdout(), "server {id} is serving at {listen}{browsers}{console}").ok();
    };
    let addresses = AddressBook::open(&data).with_members(&topology);
    let observer =
        Dialer::new(&identity.observer_credentials(), proxy.clone())?.with_addresses(addresses.clone());
    let console = Console::new(observer.clone(), topology.clone()).routes();
    let admin = admin.map(|address| {
        let alarms = start_patrol(id, observer, topology.clone())?;
        anyhow::Ok(Admin { address, logins: config.logins.unwrap_or_default(), console, alarms })
    });
    let admin = admin.transpose()?;
    let options = Options {
        identity,
        topology,
        tuning,
        data,
        found,
        raise_format: arguments.raise_format,
        listen,
        admin,
        web: arguments.web.map(|address| Web { address, certificate }),
        proxy,
        addresses,
        real_time,
        summaries: &seamline_tickets::SUMMARIES,
    };
    Ok(shell::run(options, until_asked_to_stop(supervised), announce)?)
}

/// Also returns whether it was made for a cluster with other servers.
fn read_identity(path: &Path) -> Result<(ServerIdentity, bool)> {
    let read = || {
        let text = fs::read_to_string(path)?;
        anyhow::Ok((ServerIdentity::from_pem(&text)?, text.contains(HAS_PEERS_NOTE.trim_end())))
    };
    read().with_context(|| format!("cannot use the identity {}", path.display()))
}

async fn until_asked_to_stop(supervised: bool) {
    tokio::select! {
        () = stop_signal().expect("these signals can be caught") => {}
        () = input_closed(), if supervised => {}
    }
}
