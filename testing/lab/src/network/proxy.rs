//! The SOCKS5 proxy (RFC 1928 and 1929) through which this host's processes connect.
//!
//! It listens on loopback only, and connects only to the run's own servers and devices. It has threads of its own, so that no
//! delivery waits while the lab parses a gate's output.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Network;
use super::lateness::{Lateness, LatenessMeter};
use super::relay::relay;
use crate::world::{Node, ServerIndex};

const VERSION: u8 = 5;
const METHOD_USER_AND_PASSWORD: u8 = 2;
const COMMAND_CONNECT: u8 = 1;
const ADDRESS_V4: u8 = 1;
const ADDRESS_NAME: u8 = 3;
const ADDRESS_V6: u8 = 4;
const SUCCEEDED: u8 = 0;
const CONNECTION_REFUSED: u8 = 5;
/// A whole site may reconnect at once.
const ACCEPT_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The proxy has a thread for every so many cores. A thread too many only sleeps.
const CORES_PER_THREAD: usize = 2;

/// A running proxy. Dropping it ends its connections.
pub struct Proxy {
    pub(super) address: SocketAddr,
    directory: Arc<Directory>,
    _keep_running: oneshot::Sender<()>,
}

/// What all connections share.
struct Directory {
    network: Network,
    nodes: HashMap<String, Node>,
    servers: Vec<String>,
    failed_accepts: AtomicU64,
    lateness: LatenessMeter,
    delivered_bytes: HashMap<Node, AtomicU64>,
    /// What went between servers, which is not in `delivered_bytes`.
    link_bytes: AtomicU64,
}

impl Proxy {
    /// Starts a proxy to the servers at these addresses, in the fleet's order.
    pub fn start(network: Network, servers: Vec<String>) -> Result<Self> {
        let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD);
        let socket = TcpSocket::new_v4()?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        let address = socket.local_addr()?;
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).thread_name("proxy").enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            socket.listen(ACCEPT_BACKLOG)?
        };
        let directory = Arc::new(Directory {
            nodes: network.fleet.nodes().map(|node| (network.fleet.name_of(node), node)).collect(),
            delivered_bytes: network.fleet.nodes().map(|node| (node, AtomicU64::new(0))).collect(),
            link_bytes: AtomicU64::new(0),
            failed_accepts: AtomicU64::new(0),
            lateness: LatenessMeter::new(),
            network,
            servers,
        });
        runtime.spawn(accept(listener, Arc::clone(&directory)));
        // A runtime cannot be dropped from within another, so a thread owns it.
        let (keep_running, dropped) = oneshot::channel();
        std::thread::spawn(move || runtime.block_on(dropped));
        Ok(Self { address, directory, _keep_running: keep_running })
    }

    /// How much it has carried between servers.
    pub fn link_bytes(&self) -> u64 {
        self.directory.link_bytes.load(Ordering::Relaxed)
    }

    /// How often it could not take a connection, for want of descriptors. No workload asks for that fault.
    pub fn failed_accepts(&self) -> u64 {
        self.directory.failed_accepts.load(Ordering::Relaxed)
    }

    /// How late its deliveries have been since the last call.
    pub fn take_lateness(&self) -> Lateness {
        self.directory.lateness.take()
    }

    /// How much it has delivered to a process, over all connections.
    pub fn bytes_delivered_to(&self, node: Node) -> u64 {
        self.directory.delivered_bytes[&node].load(Ordering::Relaxed)
    }

    /// What to pass as `--proxy` to the process with this name.
    pub fn url_for(&self, name: &str) -> String {
        format!("socks5://{name}:x@{}", self.address)
    }
}

async fn accept(listener: TcpListener, directory: Arc<Directory>) {
    loop {
        match listener.accept().await {
            // A connection that fails later is routine: processes are killed in mid-handshake on purpose.
            Ok((client, _)) => drop(tokio::spawn(carry(client, Arc::clone(&directory)))),
            Err(_) => {
                directory.failed_accepts.fetch_add(1, Ordering::Relaxed);
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn carry(mut client: TcpStream, directory: Arc<Directory>) -> Result<()> {
    client.set_nodelay(true)?;
    let name = authenticate(&mut client).await?;
    let address = read_request(&mut client).await?;
    let from = *directory.nodes.get(&name).context("not one of this run's processes")?;
    let to = match directory.servers.iter().position(|server| *server == address).map(ServerIndex) {
        Some(server) if directory.network.has_route(from, server) => Node::Server(server),
        Some(_) => bail!("not this office's server"),
        None => directory.network.neighbour_at(from, &address).context("neither a server nor a neighbour")?,
    };
    let mut path = directory.network.path(from, to);

    // TCP's own handshake takes a round trip, and across a partition it hangs until the caller gives up.
    tokio::select! {
        biased;
        () = path.open() => {}
        _ = client.read_u8() => return Ok(()),
    }
    let conditions = path.now();
    // This connection has carried nothing yet.
    path.is_severed = false;
    sleep(conditions.crossing_time(1) + conditions.crossing_time(1)).await;
    let server = TcpStream::connect(address).await;
    let outcome = if server.is_ok() { SUCCEEDED } else { CONNECTION_REFUSED };
    client.write_all(&[VERSION, outcome, 0, ADDRESS_V4, 0, 0, 0, 0, 0, 0]).await?;
    let mut server = server?;
    server.set_nodelay(true)?;

    let (from_client, to_client) = client.split();
    let (from_server, to_server) = server.split();
    let Directory { lateness, delivered_bytes, link_bytes, .. } = &*directory;
    // Neighbours never fall silent, so their bytes would hide a device whose server has stopped sending.
    let uncounted = AtomicU64::new(0);
    let count_for = |receiver: Node| match (from, to) {
        (Node::Server(_), _) => link_bytes,
        (_, Node::Server(_)) => &delivered_bytes[&receiver],
        _ => &uncounted,
    };
    // Nothing in the store half-closes, so one end's close ends the connection. Waiting for an overloaded
    // server to close its end too would pile up descriptors just when its devices are all redialling.
    tokio::select! {
        () = relay(from_client, to_server, path.clone(), lateness, count_for(to)) => Ok(()),
        () = relay(from_server, to_client, path, lateness, count_for(from)) => Ok(()),
    }
}

/// Returns the user name. Any password will do.
async fn authenticate(client: &mut TcpStream) -> Result<String> {
    ensure!(client.read_u8().await? == VERSION, "not SOCKS5");
    ensure!(read_counted(client).await?.contains(&METHOD_USER_AND_PASSWORD), "no user name offered");
    client.write_all(&[VERSION, METHOD_USER_AND_PASSWORD]).await?;
    let version = client.read_u8().await?;
    let name = read_counted(client).await?;
    read_counted(client).await?;
    client.write_all(&[version, SUCCEEDED]).await?;
    Ok(String::from_utf8(name)?)
}

/// Returns the address that the client wants.
async fn read_request(client: &mut TcpStream) -> Result<String> {
    let [_, command, _, form] = client.read_u32().await?.to_be_bytes();
    ensure!(command == COMMAND_CONNECT, "only CONNECT is served");
    let host = match form {
        ADDRESS_V4 => Ipv4Addr::from(client.read_u32().await?).to_string(),
        ADDRESS_V6 => format!("[{}]", Ipv6Addr::from(client.read_u128().await?)),
        ADDRESS_NAME => String::from_utf8(read_counted(client).await?)?,
        _ => bail!("unknown form of address"),
    };
    Ok(format!("{host}:{}", client.read_u16().await?))
}

async fn read_counted(client: &mut TcpStream) -> Result<Vec<u8>> {
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await?;
    Ok(bytes)
}
