//! Links between the devices of a site.
//!
//! Each device takes calls at a loopback address of its own, and makes its own through the proxy. So the proxy knows both
//! ends, and imposes the round trip and the faults as on any other link. No multicast reaches a device.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Network;
use crate::world::{DeviceIndex, Node};

pub(super) const ROUND_TRIP_MS: f64 = 10.0;
/// That of the first device. The others follow.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 0);

/// What to pass as `--nearby` to a device. It chooses its port.
pub fn nearby_address(device: DeviceIndex) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + device.0), 0)
}

impl Network {
    /// The device at an address, if the caller is a device of the same site.
    pub(super) fn neighbour_at(&self, caller: Node, address: &str) -> Option<Node> {
        let Node::Device(caller) = caller else { return None };
        let index =
            address.parse::<SocketAddrV4>().ok()?.ip().to_bits().checked_sub(FIRST_ADDRESS.to_bits())?;
        let device = self.fleet.devices.get(index as usize)?;
        (device.site == self.fleet[caller].site).then_some(Node::Device(DeviceIndex(index)))
    }
}
