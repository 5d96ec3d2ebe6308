//! Which addresses a device gives for itself, and which it will call.
//!
//! A neighbour can name any address. So a device calls only those that could be on its own network, and a thief cannot aim a
//! site's handhelds at the internet, or at a service on the handheld itself.
//!
//! Every interface has a link-local address of IPv6. A device tells of one only if its interface has no other address, since
//! each would double its neighbours' calls. It always listens for such devices, and calls them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV6};

use if_addrs::{IfAddr, Interface};
use ipnet::IpNet;

/// The networks on which a device takes calls.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Interfaces {
    /// Those that it tells of.
    networks: Vec<IpNet>,
    /// The link-local address of each interface, by its index.
    link_local: BTreeMap<u32, Ipv6Addr>,
}

impl Interfaces {
    /// Those of a socket that is bound to this address, as they are now. A mobile network or a tunnel has no neighbours.
    ///
    /// An interface with no link is left out, as mDNS leaves it out, so that its coming up is a change. A device tells of
    /// only a few addresses, so those of IPv4 come first and link-local ones last, and one stands for all that it has in a network of IPv6.
    pub fn of(bound: IpAddr) -> Self {
        if bound.is_loopback() {
            return Self { networks: vec![bound.into()], ..Self::default() };
        }
        let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        interfaces.retain(|interface| match interface.ip() {
            _ if !interface.is_oper_up() => false,
            address if !bound.is_unspecified() => address == bound,
            IpAddr::V6(_) if bound.is_ipv4() => false,
            _ => !interface.is_loopback() && !interface.is_p2p(),
        });
        let link_local = BTreeMap::from_iter(interfaces.iter().filter_map(as_link_local));
        interfaces.retain(|interface| as_link_local(interface).is_none());
        let mut alone = link_local.clone();
        alone.retain(|&index, _| interfaces.iter().all(|interface| interface.index != Some(index)));
        let networks = interfaces.into_iter().filter_map(|interface| match interface.addr {
            IfAddr::V4(address) => IpNet::new(address.ip.into(), address.prefixlen).ok(),
            IfAddr::V6(address) => IpNet::new(address.ip.into(), address.prefixlen).ok(),
        });
        let mut networks = Vec::from_iter(networks);
        networks.sort_by_key(|network| network.addr().is_ipv6().then(|| network.trunc()));
        networks.dedup_by(|one, other| one.addr().is_ipv6() && one.trunc() == other.trunc());
        networks.extend(alone.into_values().map(|address| IpNet::from(IpAddr::V6(address))));
        Self { networks, link_local }
    }

    /// Those that it tells of.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.networks.iter().map(IpNet::addr)
    }

    pub fn link_local_addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.link_local.values().map(|&address| address.into())
    }

    /// Where to call a neighbour that names an address. A link-local one does not say its interface, so each is tried.
    pub fn routes_to(&self, address: SocketAddr) -> Vec<SocketAddr> {
        match address.ip() {
            IpAddr::V6(ip) if ip.is_unicast_link_local() => {
                let through = |&index| SocketAddrV6::new(ip, address.port(), 0, index).into();
                self.link_local.keys().map(through).collect()
            }
            _ => Vec::from_iter(self.may_call(address).then_some(address)),
        }
    }

    fn may_call(&self, address: SocketAddr) -> bool {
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
        self.networks.iter().any(is_near)
    }
}

fn as_link_local(interface: &Interface) -> Option<(u32, Ipv6Addr)> {
    match interface.ip() {
        IpAddr::V6(address) if address.is_unicast_link_local() => Some((interface.index?, address)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_that_could_be_on_the_sites_network_are_called() {
        let may_call = |own: &str, other: &str| {
            let interfaces = Interfaces { networks: vec![own.parse().unwrap()], ..Interfaces::default() };
            !interfaces.routes_to(SocketAddr::new(other.parse().unwrap(), 4000)).is_empty()
        };
        assert!(may_call("192.168.1.7/24", "10.2.3.4"));
        assert!(may_call("198.51.100.7/24", "198.51.100.9"));
        assert!(!may_call("192.168.1.7/24", "198.51.100.9"));
        assert!(!may_call("192.168.1.7/24", "127.0.0.1"));
        assert!(!may_call("192.168.1.7/24", "::ffff:127.0.0.1"));
        assert!(may_call("127.0.0.1/32", "127.3.2.1"));
        assert!(!may_call("127.0.0.1/32", "10.2.3.4"));
        assert!(!may_call("127.0.0.1/32", "fe80::2"));
    }
}
