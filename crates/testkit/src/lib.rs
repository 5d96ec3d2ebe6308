//! A throwaway cluster inside the process of an app's test. `docs/testing.md` is the guide.
//!
//! Nothing is simulated: the servers are the real ones, on threads, with their data in a temporary directory, and devices
//! reach them by TLS on the loopback. Being for tests, whatever fails here panics, and nothing waits for ever.

mod layout;
mod server;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seamline_core::Topology;
use seamline_device::{Device, Error, Options, Scope, ServerId, Token};
use seamline_link::Authority;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

pub use self::layout::Layout;
use self::server::Server;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const TOKEN_LIFE: Duration = Duration::from_secs(24 * 60 * 60);

/// A running cluster. Dropping it stops its servers, and deletes their data and its devices'.
pub struct Cluster {
    servers: BTreeMap<ServerId, Server>,
    topology: Topology,
    authority: Authority,
    /// Each keeps a server's port from other tests while that server is down.
    _ports: Vec<TcpSocket>,
    /// Last, so that it is dropped after the servers.
    directory: TempDir,
}

impl Cluster {
    /// Starts the default [`Layout`]: three servers, the root `tour`, and the sites `north` and `south`.
    pub async fn start() -> Self {
        Self::start_with(Layout::default()).await
    }

    /// Starts a cluster, and waits until every server serves.
    pub async fn start_with(layout: Layout) -> Self {
        let ports: Vec<_> = (0..layout.servers).map(|_| server::reserve_port()).collect();
        let topology = layout.topology(ports.iter().map(|port| port.local_addr().expect("it is bound")));
        let directory = TempDir::new().expect("a temporary directory can be made");
        let authority = Authority::generate();
        let start = |&id| (id, Server::start(id, &authority, &topology, directory.path()));
        let mut servers: BTreeMap<_, _> = topology.servers.keys().map(start).collect();
        for server in servers.values_mut() {
            in_time("the servers to start", server.until_serving()).await;
        }
        Self { servers, topology, authority, _ports: ports, directory }
    }

    /// A token, for an app that opens its device by itself. The role is `member`, `operator`, or one of the layout's.
    pub fn token(&self, name: &str, home: &str, role: &str) -> Token {
        let role = role.parse().expect("that is a role's name");
        let token =
            self.authority.token(&self.topology, name, scope(home), role, SystemTime::now() + TOKEN_LIFE);
        token.unwrap_or_else(|error| panic!("cannot make a token for {name}: {error}"))
    }

    /// Enrols and opens a `member`, which may read, write, sell and refund. Each device needs a name of its own.
    pub async fn device(&self, name: &str, home: &str) -> Device {
        self.device_as(name, home, "member").await
    }

    /// The same with any role. An `operator` may also change stock.
    pub async fn device_as(&self, name: &str, home: &str, role: &str) -> Device {
        let options = self.options(name).token(self.token(name, home, role));
        assert!(!options.directory.exists(), "this cluster already has a device named {name}");
        let device = open(options).await;
        self.sync(&[&device]).await;
        device
    }

    /// Closes a device and opens it again, as when its app is restarted. It comes back offline, so that a test can see
    /// what it has kept by itself: call [`Device::set_offline`] to let it connect.
    pub async fn restart(&self, device: Device) -> Device {
        device.close().await;
        open(Options { is_offline: true, ..self.options(&device.identity().name) }).await
    }

    /// Waits until these devices, which must be online, have sent all that they have and caught up with the running hosts.
    ///
    /// With up to three servers, each then has all that the others had committed. With more, that may be a moment later,
    /// so use [`eventually`].
    pub async fn sync(&self, devices: &[&Device]) {
        for device in devices.iter().chain(devices) {
            let syncing = async {
                device.sync().await?;
                let hosts = self.topology.hosts(device.home());
                for host in hosts.into_iter().filter(|host| self.servers.contains_key(host)) {
                    device.sync_with(host).await?;
                }
                Ok::<_, Error>(())
            };
            let synced = in_time(&format!("{device:?} to sync"), syncing).await;
            synced.unwrap_or_else(|error| panic!("{device:?} could not sync: {error}"));
        }
    }

    /// Stops a server, and keeps its data. Servers are numbered from 1.
    pub fn stop_server(&mut self, number: u16) {
        assert!(self.servers.remove(&ServerId(number)).is_some(), "server {number} is not running");
    }

    /// Starts a server that was stopped. This does not wait for it, since it may need others that are still down.
    pub fn start_server(&mut self, number: u16) {
        let id = ServerId(number);
        assert!(!self.servers.contains_key(&id), "server {number} is already running");
        self.servers.insert(id, Server::start(id, &self.authority, &self.topology, self.directory.path()));
    }

    fn options(&self, name: &str) -> Options {
        Options::new(self.directory.path().join("devices").join(name))
    }
}

/// Waits until a condition holds. `what` says what it is, for the panic if it never does.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !holds().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    in_time(what, polling).await;
}

async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("waited {PATIENCE:?} for {what}"))
}

async fn open(options: Options) -> Device {
    Device::open(options).await.unwrap_or_else(|error| panic!("cannot open the device: {error}"))
}

fn scope(name: &str) -> Scope {
    name.parse().unwrap_or_else(|error| panic!("{name:?} cannot name a scope: {error}"))
}
