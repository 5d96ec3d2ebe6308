//! Finding neighbours by mDNS, for devices that no server has introduced.
//!
//! Anybody on the network hears it. So a device's name is a random number, followed by a mark of that number which only its
//! own cluster's devices can tell from another random number.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use seamline_core::nearby::ADDRESSES_MAX;
use seamline_link::Passport;

const SERVICE: &str = "_seamline._tcp.local.";

/// Announces a device and listens for others, until it is dropped.
pub(super) struct Multicast {
    _daemon: Daemon,
    events: Receiver<ServiceEvent>,
    passport: Arc<Passport>,
}

struct Daemon(ServiceDaemon);

impl Multicast {
    pub fn start(addresses: Vec<IpAddr>, port: u16, passport: Arc<Passport>) -> mdns_sd::Result<Self> {
        let daemon = Daemon(ServiceDaemon::new()?);
        daemon.0.disable_interface(IfKind::All)?;
        daemon.0.enable_interface(addresses.clone())?;
        let name = marked(&format!("{:016x}", rand::random::<u64>()), &passport);
        daemon.0.register(ServiceInfo::new(
            SERVICE,
            &name,
            &format!("{name}.local."),
            &addresses[..],
            port,
            None,
        )?)?;
        Ok(Self { events: daemon.0.browse(SERVICE)?, _daemon: daemon, passport })
    }

    /// The addresses of the next of the site's devices to be heard. None if mDNS has stopped. Safe to cancel.
    pub async fn next(&self) -> Option<Vec<SocketAddr>> {
        loop {
            let ServiceEvent::ServiceResolved(service) = self.events.recv_async().await.ok()? else {
                continue;
            };
            let number = service.fullname.split('-').next().unwrap_or_default();
            if service.fullname.starts_with(&marked(number, &self.passport)) {
                let addresses = service.addresses.iter().take(ADDRESSES_MAX);
                return Some(
                    addresses.map(|address| SocketAddr::new(address.to_ip_addr(), service.port)).collect(),
                );
            }
        }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.shutdown().ok();
    }
}

fn marked(number: &str, passport: &Passport) -> String {
    format!("{number}-{:016x}", passport.site_mark(number))
}
