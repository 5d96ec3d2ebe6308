//! The socket on which a device takes its neighbours' calls.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

const BACKLOG: u32 = 128;

/// Listens at an address. If that has port 0, it prefers `last_port`, which the neighbours know.
///
/// If another program has the port it takes any other, since a till must sell. Its neighbours hear of that one as of any.
///
/// `[::]` means every network: of both families, or of IPv4 on a system that has no IPv6.
pub(super) fn listen(address: SocketAddr, last_port: u16) -> io::Result<TcpListener> {
    let preferred_port = if address.port() == 0 { last_port } else { address.port() };
    let listen_on = |ip| match bind(SocketAddr::new(ip, preferred_port)) {
        Err(_) if address.port() == 0 => bind(SocketAddr::new(ip, 0)),
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            tracing::warn!(%address, "another program has the `nearby` port, so this device takes another");
            bind(SocketAddr::new(ip, 0))
        }
        outcome => outcome,
    };
    match listen_on(address.ip()) {
        Err(error) if address.ip() == Ipv6Addr::UNSPECIFIED && error.kind() != io::ErrorKind::AddrInUse => {
            listen_on(Ipv4Addr::UNSPECIFIED.into())
        }
        outcome => outcome,
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
