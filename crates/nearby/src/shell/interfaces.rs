//! Which addresses a device gives for itself, and which it will call.
//!
//! A neighbour can name any address. So a device calls only those that could be on its own network, and a thief cannot aim a
//! site's handhelds at the internet, or at a service on the handheld itself.

use std::net::{IpAddr, SocketAddr};

use if_addrs::IfAddr;
use ipnet::IpNet;

/// The networks on which a device takes calls.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Interfaces(Vec<IpNet>);

impl Interfaces {
    /// Those of a socket that is bound to this address, as they are now. A mobile network or a tunnel has no neighbours.
    ///
    /// An interface with no link is left out, as mDNS leaves it out, so that its coming up is a change. A device tells of
    /// only a few addresses, so those of IPv4 come first, and one stands for all that it has in a network of IPv6.
    pub fn of(bound: IpAddr) -> Self {
        if bound.is_loopback() {
            return Self(vec![bound.into()]);
        }
        let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        interfaces.retain(|interface| match interface.ip() {
            _ if !interface.is_oper_up() => false,
            address if !bound.is_unspecified() => address == bound,
            IpAddr::V6(_) if bound.is_ipv4() || interface.is_link_local() => false,
            _ => !interface.is_loopback() && !interface.is_p2p(),
        });
        let networks = interfaces.into_iter().filter_map(|interface| match interface.addr {
            IfAddr::V4(address) => IpNet::new(address.ip.into(), address.prefixlen).ok(),
            IfAddr::V6(address) => IpNet::new(address.ip.into(), address.prefixlen).ok(),
        });
        let mut networks = Vec::from_iter(networks);
        networks.sort_by_key(|network| network.addr().is_ipv6().then(|| network.trunc()));
        networks.dedup_by(|one, other| one.addr().is_ipv6() && one.trunc() == other.trunc());
        Self(networks)
    }

    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.0.iter().map(IpNet::addr)
    }

    pub fn may_call(&self, address: SocketAddr) -> bool {
        let is_private = match address.ip() {
            IpAddr::V4(address) => address.is_private(),
            IpAddr::V6(_) => false,
        };
        let is_near = |network: &IpNet| {
            if network.addr().is_loopback() {
                address.ip().is_loopback()
            } else {
                is_private || network.contains(&address.ip())
            }
        };
        self.0.iter().any(is_near)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_that_could_be_on_the_sites_network_are_called() {
        let may_call = |own: &str, other: &str| {
            Interfaces(vec![own.parse().unwrap()]).may_call(SocketAddr::new(other.parse().unwrap(), 4000))
        };
        assert!(may_call("192.168.1.7/24", "10.2.3.4"));
        assert!(may_call("198.51.100.7/24", "198.51.100.9"));
        assert!(!may_call("192.168.1.7/24", "198.51.100.9"));
        assert!(!may_call("192.168.1.7/24", "127.0.0.1"));
        assert!(!may_call("192.168.1.7/24", "::ffff:127.0.0.1"));
        assert!(may_call("127.0.0.1/32", "127.3.2.1"));
        assert!(!may_call("127.0.0.1/32", "10.2.3.4"));
    }
}
