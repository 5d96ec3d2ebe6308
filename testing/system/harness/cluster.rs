//! Real server processes, set up through the command line as an operator would.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use seamline_core::{Scope, ServerId};
use seamline_device::{Device, Options};
use seamline_link::Token;
use seamline_server::shell::Report;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::network::Network;
use super::{eventually, hold_everything, http_client, in_time, output_of, seamline};

/// How many more servers have addresses, in case a test adds them.
const SPARE_SERVERS: u16 = 3;

/// Servers 1 to N. `north` is on the first three, `south` on the last three, and the root is `tour`.
pub struct Cluster {
    running: BTreeMap<u16, Child>,
    /// Each server's own address, and its admin address.
    addresses: BTreeMap<u16, [SocketAddr; 2]>,
    network: Network,
    directory: TempDir,
}

impl Cluster {
    /// A cluster whose servers all serve.
    pub async fn start(server_count: u16) -> Self {
        Self::start_tuned(server_count, "").await
    }

    /// The same, with these lines in its `[tuning]` table.
    pub async fn start_tuned(server_count: u16, tuning: &str) -> Self {
        Self::start_with(server_count, &format!("[tuning]\n{tuning}")).await
    }

    /// The same, with more tables in its configuration.
    pub async fn start_with(server_count: u16, tables: &str) -> Self {
        let mut cluster = Self::configure(server_count).await;
        let config = fs::read_to_string(cluster.path("cluster.toml")).unwrap();
        fs::write(cluster.path("cluster.toml"), format!("{config}\n{tables}\n")).unwrap();
        for server in 1..=server_count {
            cluster.spawn(server, cluster.server_command(server).arg("--found"));
        }
        cluster.until_all_serve().await;
        cluster
    }

    /// A cluster that has its files, and has never run.
    pub async fn configure(server_count: u16) -> Self {
        let addresses: BTreeMap<_, _> =
            (1..=server_count + SPARE_SERVERS).map(|server| (server, free_addresses())).collect();
        let mut config = "root = \"tour\"\n".to_owned();
        for (server, [address, _]) in addresses.range(..=server_count) {
            config += &format!("[[server]]\nid = {server}\naddress = \"{address}\"\n");
        }
        let servers: Vec<_> = (1..=server_count).collect();
        let (first, last) = (&servers[..3], &servers[servers.len() - 3..]);
        for (name, hosts) in [("tour", first), ("north", first), ("south", last)] {
            config += &format!("[[scope]]\nname = \"{name}\"\nhosts = {hosts:?}\n");
        }
        let network = Network::start(
            addresses.iter().map(|(&server, &[address, _])| (address, (server, address))).collect(),
        )
        .await;
        let cluster =
            Self { running: BTreeMap::new(), addresses, network, directory: TempDir::new().unwrap() };
        fs::write(cluster.path("draft.toml"), config).unwrap();
        output_of(&mut cluster.command("init", ". --config draft.toml")).await;
        // Each test says which roles it wants.
        let mut config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
        config.remove("role");
        fs::write(cluster.path("cluster.toml"), config.to_string()).unwrap();
        cluster
    }

    /// A stopped cluster from an archive of its directory. Its old addresses may be taken by now, so its servers must
    /// be told to `--listen` at new ones, where only the proxy finds them.
    pub async fn unpack(archive: &Path) -> Self {
        let directory = TempDir::new().unwrap();
        output_of(Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(directory.path())).await;
        let config: toml::Table =
            fs::read_to_string(directory.path().join("cluster.toml")).unwrap().parse().unwrap();
        let (mut addresses, mut servers) = (BTreeMap::new(), BTreeMap::new());
        for (server, entry) in (1..).zip(config["server"].as_array().unwrap()) {
            let new = free_addresses();
            servers.insert(entry["address"].as_str().unwrap().parse().unwrap(), (server, new[0]));
            addresses.insert(server, new);
        }
        Self { running: BTreeMap::new(), addresses, network: Network::start(servers).await, directory }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn address(&self, server: u16) -> SocketAddr {
        self.addresses[&server][0]
    }

    pub fn admin_address(&self, server: u16) -> SocketAddr {
        self.addresses[&server][1]
    }

    pub fn proxy_for(&self, name: &str) -> String {
        self.network.url_for(name)
    }

    /// Slows what comes to a device, on the connections that it makes from now on.
    pub fn limit_downlink(&self, name: &str, bytes_per_s: u32) {
        self.network.limit_downlink(name, bytes_per_s);
    }

    /// The same for what it sends.
    pub fn limit_uplink(&self, name: &str, bytes_per_s: u32) {
        self.network.limit_uplink(name, bytes_per_s);
    }

    /// A command that runs in the cluster's directory.
    pub fn command(&self, subcommand: &str, arguments: &str) -> Command {
        let mut command = seamline(subcommand);
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    /// What `seamline status alarms` says.
    pub async fn alarms(&self) -> String {
        output_of(&mut self.command("status", "alarms --cluster .")).await
    }

    pub fn server_command(&self, server: u16) -> Command {
        let (admin, proxy) = (self.addresses[&server][1], self.network.url_for(&server.to_string()));
        let files = format!("--config cluster.toml --identity server-{server}.pem --data data-{server}");
        self.command("server", &format!("{files} --admin {admin} --proxy {proxy}"))
    }

    /// Starts a server again, without waiting for it.
    pub fn restart(&mut self, server: u16) {
        self.spawn(server, &mut self.server_command(server));
    }

    pub fn spawn(&mut self, server: u16, command: &mut Command) {
        let log =
            File::options().create(true).append(true).open(self.path(&format!("{server}.log"))).unwrap();
        let command = command.arg("--supervised").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        assert!(self.running.insert(server, command.kill_on_drop(true).spawn().unwrap()).is_none());
    }

    pub fn process_id(&self, server: u16) -> u32 {
        self.running[&server].id().unwrap()
    }

    pub fn signal(&self, server: u16, signal: Signal) {
        kill(Pid::from_raw(self.process_id(server).cast_signed()), signal).unwrap();
    }

    /// Asks a server to stop, which leaves all of its state in files.
    pub async fn stop(&mut self, server: u16) {
        self.signal(server, Signal::SIGTERM);
        assert!(self.until_stopped(server).await.success());
    }

    pub async fn kill(&mut self, server: u16) {
        self.signal(server, Signal::SIGKILL);
        self.until_stopped(server).await;
    }

    pub async fn until_stopped(&mut self, server: u16) -> ExitStatus {
        let mut child = self.running.remove(&server).unwrap();
        // Waiting would close it, and that alone stops the server.
        let _lifeline = child.stdin.take();
        in_time("a server to stop", child.wait()).await.unwrap()
    }

    pub fn log(&self, server: u16) -> String {
        fs::read_to_string(self.path(&format!("{server}.log"))).unwrap_or_default()
    }

    /// A server's `GET /status`, if it answers.
    pub async fn report(&self, server: u16) -> Option<Report> {
        let response =
            self.get(server, "/status").bearer_auth(self.secret("monitor.token")).send().await.ok()?;
        let body = response.error_for_status().ok()?.bytes().await.ok()?;
        Some(serde_json::from_slice(&body).unwrap())
    }

    /// A request to a server's admin port, with no login.
    pub fn get(&self, server: u16, path: &str) -> reqwest::RequestBuilder {
        http_client().get(format!("http://{}{path}", self.admin_address(server)))
    }

    pub fn secret(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap().trim().to_owned()
    }

    pub async fn until_all_serve(&self) {
        for &server in self.running.keys() {
            let serves = async || self.report(server).await.is_some_and(|report| report.serving);
            eventually(&format!("server {server} to serve"), serves).await;
        }
    }

    /// Cuts or mends every link between two sets of servers.
    pub fn set_linked(&self, these: &[u16], those: &[u16], is_linked: bool) {
        for (&this, &that) in these.iter().flat_map(|this| those.iter().map(move |that| (this, that))) {
            self.network.set_reachable(&this.to_string(), that, is_linked);
            self.network.set_reachable(&that.to_string(), this, is_linked);
        }
    }

    /// Runs `seamline cluster`, and returns what it printed.
    pub async fn order(&self, arguments: &str) -> String {
        output_of(&mut self.command("cluster", &format!("--cluster . {arguments}"))).await
    }

    pub async fn token(&self, name: &str, home: Scope) -> Token {
        self.token_as(name, home, "member").await
    }

    pub async fn token_as(&self, name: &str, home: Scope, role: &str) -> Token {
        let arguments = format!("--cluster . --home {home} --name {name} --role {role}");
        output_of(&mut self.command("token", &arguments)).await.parse().unwrap()
    }

    /// A new device that holds all of its home and the root.
    pub async fn device(&self, name: &str, home: Scope) -> Device {
        self.open_device(name, self.token(name, home).await).await
    }

    /// The same, and it may change stock.
    pub async fn operator(&self, name: &str, home: Scope) -> Device {
        self.open_device(name, self.token_as(name, home, "operator").await).await
    }

    /// A new device of some role, which watches nothing yet.
    pub async fn device_as(&self, name: &str, home: Scope, role: &str) -> Device {
        self.bare_device(name, self.token_as(name, home, role).await).await
    }

    /// A new device that watches nothing yet.
    pub async fn bare_device(&self, name: &str, token: Token) -> Device {
        let proxy = Some(self.network.url_for(name).parse().unwrap());
        Device::open(Options { proxy, ..Options::new(self.path(name)).token(token) }).await.unwrap()
    }

    async fn open_device(&self, name: &str, token: Token) -> Device {
        let device = self.bare_device(name, token).await;
        hold_everything(&device).await;
        device
    }

    /// A new device that can reach only one server, and has.
    pub async fn device_at(&self, name: &str, home: Scope, server: u16) -> Device {
        let device = self.device(name, home).await;
        self.move_to(&device, server).await;
        device
    }

    /// A `seamline device` command, for a device that has enrolled or is given a token.
    pub fn device_command(&self, name: &str) -> Command {
        let proxy = self.network.url_for(name);
        self.command("device", &format!("--data {name} --witness {name}.witness --proxy {proxy}"))
    }

    /// Cuts a device off from all servers but these. With none, it is offline.
    pub fn let_reach(&self, device: &Device, servers: &[u16]) {
        self.let_name_reach(&device.identity().name, servers);
    }

    pub fn let_name_reach(&self, name: &str, servers: &[u16]) {
        for server in self.addresses.keys() {
            self.network.set_reachable(name, *server, servers.contains(server));
        }
    }

    pub async fn move_to(&self, device: &Device, server: u16) {
        self.let_reach(device, &[server]);
        let is_there = async || device.status().unwrap().server == Some(ServerId(server));
        eventually(&format!("{device:?} to reach server {server}"), is_there).await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for &server in self.addresses.keys() {
                eprintln!("--- server {server}\n{}", self.log(server));
            }
        } else {
            for (server, child) in &mut self.running {
                assert_eq!(child.try_wait().unwrap(), None, "server {server} stopped by itself");
            }
        }
    }
}

/// Give ports that the kernel never picks by itself, or any process that listens on all addresses could take one.
pub fn listen_within(host: Ipv4Addr, ports: std::ops::Range<u16>) -> TcpListener {
    let mut tries = (0..100).map(|_| TcpListener::bind((host, rand::random_range(ports.clone()))));
    tries.find_map(Result::ok).expect("some port is free")
}

/// Each server has a loopback address to itself, so that nothing takes its ports while it is down.
pub fn free_addresses() -> [SocketAddr; 2] {
    let [second, third, fourth] = std::array::from_fn(|_| rand::random_range(1..255));
    let listeners =
        [(); 2].map(|()| listen_within(Ipv4Addr::new(127, second, third, fourth), 20_000..30_000));
    listeners.map(|listener| listener.local_addr().unwrap())
}
