//! What a device that talks to its neighbours asks of its server: where they are, and what became of revocations.
//!
//! Nothing here is trusted. An address is only somewhere to call, and whoever answers must still prove who it is.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Revocation};

/// How many addresses one device may give for itself.
pub const ADDRESSES_MAX: usize = 4;
/// How many revocations one check-in may carry.
pub const CHECK_IN_REVOCATIONS_MAX: usize = 4;

/// How much a device has to do with hints.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Interest {
    /// Its role may read no hint, so it passes on only revocations.
    #[default]
    Bystander,
    /// It may read hints, and carries them for others.
    Relay,
    /// It watches the rows that hints are about, and wants every hint.
    Listener,
}

/// Where one of a site's devices takes calls.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The device.
    pub device: DeviceId,
    /// Its address on the site's network.
    pub address: SocketAddr,
    /// What it has to do with hints.
    pub interest: Interest,
}

/// A device's entry for its site's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckIn {
    /// Where it takes calls.
    pub addresses: Vec<SocketAddr>,
    /// What it has to do with hints.
    pub interest: Interest,
    /// Revocations that it heard on site. Whoever ends the connection's TLS passes on only the true ones.
    pub revocations: Vec<Revocation>,
}

/// The answer to a [`CheckIn`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Some of the site's other devices.
    pub contacts: Vec<Contact>,
    /// The device and the number of each of the check-in's revocations that the servers have agreed.
    pub delivered: Vec<(DeviceId, u32)>,
    /// The same of every revocation that a reinstatement has answered.
    pub lifted: Vec<(DeviceId, u32)>,
}
