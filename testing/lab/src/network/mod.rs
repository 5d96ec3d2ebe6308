//! The network between the processes: distance, partitions and loss, with no need for root.
//!
//! Every server and device is told to connect through this host's SOCKS5 proxy, with its own name as the
//! user name. The proxy therefore knows both ends of every connection, and holds each byte back for as long
//! as the path between them would.

mod lateness;
mod neighbours;
mod path;
mod proxy;
mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use crate::workload::{Cause, Harm, RoundTrips};
use crate::world::{Fleet, Job, Node, ServerIndex};
pub use lateness::Lateness;
pub use neighbours::nearby_address;
use path::Path;
pub use proxy::Proxy;

type Impairments = BTreeMap<Cause, (Harm, BTreeSet<Node>)>;

/// The present state of every path. Clones share it.
#[derive(Clone)]
pub struct Network {
    fleet: Arc<Fleet>,
    round_trips: RoundTrips,
    impairments: watch::Sender<Impairments>,
}

impl Network {
    /// A healthy network with these distances.
    pub fn new(fleet: Arc<Fleet>, round_trips: RoundTrips) -> Self {
        Self { fleet, round_trips, impairments: watch::Sender::default() }
    }

    /// Does a harm to the connections of some nodes, old and new, until it is healed.
    pub fn impair(&self, cause: Cause, harm: Harm, nodes: impl IntoIterator<Item = Node>) {
        self.impairments.send_modify(|all| drop(all.insert(cause, (harm, nodes.into_iter().collect()))));
    }

    /// Ends an impairment.
    pub fn heal(&self, cause: Cause) {
        self.impairments.send_if_modified(|all| all.remove(&cause).is_some());
    }

    fn has_route(&self, from: Node, to: ServerIndex) -> bool {
        let Node::Device(device) = from else { return true };
        !matches!(self.fleet[device].job, Job::Office { server } if server != to)
    }

    fn path(&self, from: Node, to: Node) -> Path {
        let RoundTrips { device_ms, region_ms, backbone_ms } = self.round_trips;
        let is_near = self.fleet.region_of(from) == self.fleet.region_of(to);
        let round_trip_ms = match (from.is_server() && to.is_server(), is_near) {
            _ if !from.is_server() && !to.is_server() => neighbours::ROUND_TRIP_MS,
            (true, true) => region_ms,
            (true, false) => backbone_ms,
            (false, true) => device_ms,
            (false, false) => device_ms + backbone_ms,
        };
        Path::new([from, to], Duration::from_secs_f64(round_trip_ms / 1e3), self.impairments.subscribe())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{Instant, timeout};

    use super::*;
    use crate::workload::example;
    use crate::world::DeviceIndex;

    const DEVICE: Node = Node::Device(DeviceIndex(20));
    const SERVERS: [Node; 3] =
        [Node::Server(ServerIndex(0)), Node::Server(ServerIndex(1)), Node::Server(ServerIndex(5))];

    fn network() -> Network {
        Network::new(Arc::new(Fleet::new(&example("peak"), 1)), RoundTrips::default())
    }

    /// Both ends of a connection from a device to a server, through a proxy.
    async fn connect(network: &Network) -> (Proxy, TcpStream, TcpStream) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = server.local_addr().unwrap();
        let proxy = Proxy::start(network.clone(), vec![address.to_string()]).unwrap();
        let mut device = TcpStream::connect(proxy.address).await.unwrap();
        let name = network.fleet.name_of(DEVICE);
        let [high, low] = address.port().to_be_bytes();
        let request = [5, 1, 0, 1, 127, 0, 0, 1, high, low];
        let greeting = [&[5, 1, 2, 1, name.len() as u8], name.as_bytes(), &[1, b'x'], &request].concat();
        device.write_all(&greeting).await.unwrap();
        let mut replies = [0; 14];
        device.read_exact(&mut replies).await.unwrap();
        assert_eq!(replies[..6], [5, 2, 1, 0, 5, 0]);
        (proxy, device, server.accept().await.unwrap().0)
    }

    #[test]
    fn distance_follows_the_regions() {
        let round_trip_ms = |from, to| network().path(from, to).now().round_trip.as_millis();
        assert_eq!(round_trip_ms(DEVICE, SERVERS[0]), 20);
        assert_eq!(round_trip_ms(DEVICE, SERVERS[2]), 100);
        assert_eq!(round_trip_ms(SERVERS[0], SERVERS[1]), 2);
        assert_eq!(round_trip_ms(SERVERS[0], SERVERS[2]), 80);
    }

    #[test]
    fn split_servers_keep_their_devices_and_each_other() {
        let network = network();
        network.impair(Cause::Fault(0), Harm::Split, [SERVERS[0], SERVERS[1]]);
        assert!(network.path(SERVERS[2], SERVERS[0]).now().is_cut);
        assert!(!network.path(SERVERS[1], SERVERS[0]).now().is_cut);
        assert!(!network.path(DEVICE, SERVERS[0]).now().is_cut);
    }

    #[tokio::test]
    async fn a_lossy_link_delays_bytes_but_keeps_them_all_in_order() {
        let network = network();
        let (_proxy, mut device, mut server) = connect(&network).await;
        network.impair(Cause::Fault(0), Harm::SlowLink { delay_ms: 100.0, loss: 0.01 }, [DEVICE]);
        let sent: Vec<u8> = (0..6_000_000_u32).map(|index| (index % 251) as u8).collect();
        let began = Instant::now();
        let send = async {
            device.write_all(&sent).await.unwrap();
            device.shutdown().await.unwrap();
        };
        let mut got = Vec::new();
        tokio::join!(send, server.read_to_end(&mut got)).1.unwrap();
        assert!(got == sent);
        assert!(began.elapsed() >= Duration::from_millis(59));
    }

    #[tokio::test]
    async fn the_proxy_delivers_while_the_labs_own_runtime_is_stuck_and_counts_what_it_did() {
        let (proxy, device, mut server) = connect(&network()).await;
        server.write_all(b"news").await.unwrap();
        let mut device = device.into_std().unwrap();
        device.set_nonblocking(false).unwrap();
        // This blocks the only thread of the test's runtime.
        std::io::Read::read_exact(&mut device, &mut [0; 4]).unwrap();
        assert_eq!(proxy.bytes_delivered_to(DEVICE), 4);
        assert!(proxy.take_lateness().percentile_ms(0.5).is_some());
    }

    #[tokio::test]
    async fn what_a_partition_held_up_is_lost_with_its_sender() {
        let network = network();
        let (_proxy, mut device, mut server) = connect(&network).await;
        network.impair(Cause::Backlog, Harm::Isolate, [DEVICE]);
        device.write_all(b"late").await.unwrap();
        assert!(timeout(Duration::from_millis(200), server.read_u8()).await.is_err());
        network.impair(Cause::Fault(0), Harm::Wipe, [DEVICE]);
        network.heal(Cause::Backlog);
        assert!(server.read_u8().await.is_err());
    }

    #[tokio::test]
    async fn a_partition_is_silent_even_about_a_close_and_loses_nothing() {
        let network = network();
        let (_proxy, mut device, mut server) = connect(&network).await;
        network.impair(Cause::Backlog, Harm::Isolate, [DEVICE]);
        device.write_all(b"late").await.unwrap();
        drop(device);
        assert!(timeout(Duration::from_millis(200), server.read_u8()).await.is_err());
        network.heal(Cause::Backlog);
        let mut got = Vec::new();
        server.read_to_end(&mut got).await.unwrap();
        assert_eq!(got, b"late");
    }
}
