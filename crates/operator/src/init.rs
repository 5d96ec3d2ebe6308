//! `seamline init`: makes a new cluster's secrets from its configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use seamline_core::{Permissions, Role, Scope, ServerId};

use crate::Reporter;
use crate::config::{ClusterDirectory, Config, ScopeEntry, ServerEntry, parse_roles};

const SITES_DEFAULT: [&str; 2] = ["north", "south"];
const ROOT: &str = "tour";
/// The servers are all in one region, so one is enough.
const STOCK_SCOPE: &str = "tour-stock";
const HOSTS_PER_SCOPE: usize = 3;
/// Below the ports that the system gives to outgoing connections, so they are still free on the next run.
const PORTS: Range<u16> = 10_000..30_000;
/// Each server of a cluster on this machine takes WebSockets at the port after its own.
const LOCAL_WEB_URL: &str = "ws://{host}:{port+1}";

/// Why a cluster of one server is refused.
pub const ONE_DISK_WARNING: &str = "that cluster would have one server, so a receipt would mean one disk: lose it, and all that \
came after the last backup is gone. Give it three servers, or add --accept-one-disk";

/// What to do.
pub struct Options {
    /// Where to write it.
    pub directory: PathBuf,
    /// The file that lists the servers, the scopes and any roles.
    pub config: PathBuf,
    /// Allow a single server.
    pub accept_one_disk: bool,
}

/// The roles that every new cluster has, unless its configuration gives their names to others.
fn shipped_roles() -> Result<BTreeMap<Role, Permissions>> {
    parse_roles(include_str!("../../../docs/roles.toml"))
}

/// Makes the directory.
pub fn run(options: &Options, reporter: &dyn Reporter) -> Result<()> {
    let cluster = ClusterDirectory(&options.directory);
    let mut config = Config::read(&options.config)?;
    config.roles = shipped_roles()?.into_iter().chain(config.roles).collect();
    ensure!(config.topology()?.servers.len() > 1 || options.accept_one_disk, ONE_DISK_WARNING);
    cluster.create(&config)?;
    cluster.mark_for_founding()?;
    say!(
        reporter,
        "Made a cluster in {directory}.

Keep {authority} to yourself: it can do anything, and no server needs it. Once the
cluster runs, `seamline operator issue` makes certificates for daily work, so that it can stay in a safe.
Give each server cluster.toml and its own server-N.pem. MOVE its data-N there too: that founds the cluster, once,
so keep no copy of it. Then start it, now and ever after, with:

  seamline server --config cluster.toml --identity server-N.pem --data data-N

With --admin ADDR a server also serves the console,
whose password is in {password}.",
        password = cluster.password_path().display(),
        directory = options.directory.display(),
        authority = cluster.authority_path().display(),
    );
    Ok(())
}

/// The configuration of a cluster on this machine. It deals the scopes out to the servers in turn.
pub fn local_config(server_count: u16, sites: &[Scope]) -> Result<Config> {
    let root: Scope = ROOT.parse()?;
    let mut names: BTreeSet<Scope> = sites.iter().copied().collect();
    if names.is_empty() {
        names = SITES_DEFAULT.iter().map(|name| name.parse()).collect::<Result<_, _>>()?;
    }
    let stock: Scope = STOCK_SCOPE.parse()?;
    ensure!(names.insert(stock), "{stock} is the stock scope's name: call the site something else");
    names.insert(root);

    let ids = (1..=server_count).map(ServerId);
    let mut turns = ids.clone().cycle();
    let host_count = HOSTS_PER_SCOPE.min(server_count.into());
    let scopes = names.into_iter().map(|name| ScopeEntry {
        name,
        hosts: turns.by_ref().take(host_count).collect(),
        stock: name == stock,
    });
    let servers = ids.zip(free_addresses(server_count.into())?);
    let servers =
        servers.map(|(id, address)| ServerEntry { id, address: address.to_string(), region: String::new() });
    Ok(Config {
        roles: shipped_roles()?,
        incarnation: None,
        version: None,
        revoked: Vec::new(),
        roll: Vec::new(),
        bindings: Vec::new(),
        bound_in: None,
        shut_out: Vec::new(),
        discarded: Vec::new(),
        revocations: Default::default(),
        editions: Vec::new(),
        logins: None,
        tuning: toml::Table::new(),
        root,
        web_url: Some(LOCAL_WEB_URL.parse()?),
        servers: servers.collect(),
        scopes: scopes.collect(),
    })
}

/// Where a server of such a cluster takes WebSockets. None if the configuration has no `web_url`.
pub fn local_web_address(config: &Config, server: ServerId) -> Option<SocketAddr> {
    let entry = config.servers.iter().find(|entry| entry.id == server && config.web_url.is_some())?;
    next_port(entry.address.parse().ok()?)
}

fn next_port(address: SocketAddr) -> Option<SocketAddr> {
    Some(SocketAddr::new(address.ip(), address.port().checked_add(1)?))
}

/// Each has an even port, and the next is free too.
fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let first = rand::random_range(PORTS);
    let ports = (first..PORTS.end).chain(PORTS.start..first).filter(|port| port.is_multiple_of(2));
    let addresses = ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let is_free = |address| TcpListener::bind(address).is_ok();
    let free: Vec<_> = addresses
        .filter(|&address| is_free(address) && next_port(address).is_some_and(is_free))
        .take(count)
        .collect();
    ensure!(free.len() == count, "cannot find {count} free ports on this machine");
    Ok(free)
}
