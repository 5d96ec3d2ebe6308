//! A SOCKS5 proxy that every server and device dials through, under its own name, so that links can be cut.
//!
//! A cut link is a black hole, which is the hard case: its connections go silent for good, and are not closed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

/// Who cannot reach which server.
type Cuts = BTreeSet<(String, u16)>;

type Servers = BTreeMap<SocketAddr, (u16, SocketAddr)>;

type Speeds = Arc<Mutex<BTreeMap<String, Speed>>>;

/// How many bytes a second each connection of a caller brings it and takes from it, if that is limited.
#[derive(Clone, Copy, Default)]
struct Speed {
    down: Option<u32>,
    up: Option<u32>,
}

pub struct Network {
    address: SocketAddr,
    cuts: watch::Sender<Cuts>,
    speeds: Speeds,
}

impl Network {
    /// `servers` says, for each address that may be dialled, which server that is and where it really listens.
    pub async fn start(servers: Servers) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (address, (cuts, watcher)) = (listener.local_addr().unwrap(), watch::channel(Cuts::new()));
        let speeds = Speeds::default();
        let shared = speeds.clone();
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, servers.clone(), watcher.clone(), shared.clone()));
            }
        });
        Self { address, cuts, speeds }
    }

    pub fn limit_downlink(&self, name: &str, bytes_per_s: u32) {
        self.speeds.lock().unwrap().entry(name.to_owned()).or_default().down = Some(bytes_per_s);
    }

    pub fn limit_uplink(&self, name: &str, bytes_per_s: u32) {
        self.speeds.lock().unwrap().entry(name.to_owned()).or_default().up = Some(bytes_per_s);
    }

    pub fn url_for(&self, name: &str) -> String {
        format!("socks5://{name}:password@{}", self.address)
    }

    pub fn set_reachable(&self, name: &str, server: u16, is_reachable: bool) {
        let link = (name.to_owned(), server);
        self.cuts.send_if_modified(|cuts| if is_reachable { cuts.remove(&link) } else { cuts.insert(link) });
    }
}

async fn relay(
    mut caller: TcpStream,
    servers: Servers,
    mut cuts: watch::Receiver<Cuts>,
    speeds: Speeds,
) -> io::Result<()> {
    caller.set_nodelay(true)?;
    let (name, target) = read_request(&mut caller).await?;
    let (server, target) = servers[&target];
    let link = (name, server);
    cuts.wait_for(|cuts| !cuts.contains(&link)).await.map_err(io::Error::other)?;
    let mut server = TcpStream::connect(target).await?;
    server.set_nodelay(true)?;
    caller.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    let speed = speeds.lock().unwrap().get(&link.0).copied();
    tokio::select! {
        biased;
        _ = cuts.wait_for(|cuts| cuts.contains(&link)) => {}
        ended = carry(&mut caller, &mut server, speed) => return ended,
    }
    let swallow = async |mut stream: TcpStream| copy(&mut stream, &mut sink()).await.ok();
    tokio::join!(swallow(caller), swallow(server));
    Ok(())
}

async fn carry(caller: &mut TcpStream, server: &mut TcpStream, speed: Option<Speed>) -> io::Result<()> {
    let Some(Speed { down, up }) = speed else { return copy_bidirectional(caller, server).await.map(drop) };
    let ((from_caller, to_caller), (from_server, to_server)) = (caller.split(), server.split());
    tokio::select! {
        ended = trickle(from_server, to_caller, down) => ended,
        ended = trickle(from_caller, to_server, up) => ended,
    }
}

async fn trickle(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, bytes_per_s: Option<u32>) -> io::Result<()> {
    let Some(bytes_per_s) = bytes_per_s else { return copy(&mut from, &mut to).await.map(drop) };
    let mut packet = [0; 1400];
    while let bytes @ 1.. = from.read(&mut packet).await? {
        sleep(Duration::from_secs(bytes as u64) / bytes_per_s).await;
        to.write_all(&packet[..bytes]).await?;
    }
    Ok(())
}

/// The user name and the IPv4 target, as RFCs 1928 and 1929 have them.
async fn read_request(caller: &mut TcpStream) -> io::Result<(String, SocketAddr)> {
    let _version = caller.read_u8().await?;
    let _methods = read_field(caller).await?;
    caller.write_all(&[5, 2]).await?;
    let _version = caller.read_u8().await?;
    let (name, _password) = (read_field(caller).await?, read_field(caller).await?);
    caller.write_all(&[1, 0]).await?;
    let _command = caller.read_u32().await?;
    let target = (Ipv4Addr::from(caller.read_u32().await?), caller.read_u16().await?);
    Ok((String::from_utf8_lossy(&name).into_owned(), target.into()))
}

async fn read_field(caller: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut field = vec![0; caller.read_u8().await?.into()];
    caller.read_exact(&mut field).await?;
    Ok(field)
}
