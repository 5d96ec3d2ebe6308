//! Finding neighbours by mDNS, for devices that no server has introduced.
//!
//! Anybody on the network hears it. So a device's name is a random number, followed by a mark of that number which only its
//! own cluster's devices can tell from another random number.
//!
//! A device cannot tell when its access point is joined to another, and mDNS asks ever more rarely. So each device announces
//! itself again and again. Unlike a question, that draws no answers.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use seamline_core::nearby::ADDRESSES_MAX;
use seamline_link::Passport;
use tokio::time::{Instant, timeout_at};

const SERVICE: &str = "_seamline._tcp.local.";
/// A device pauses this long between announcements for itself, and again for each that it has heard. So a network carries
/// about one announcement in this time, until it has more devices than are counted.
const PAUSE_PER_DEVICE: Duration = Duration::from_secs(5);
const HEARD_MAX: usize = 128;

/// Announces a device and listens for others, until it is dropped.
pub(super) struct Multicast {
    daemon: Daemon,
    service: ServiceInfo,
    announce_at: Instant,
    /// The names of the site's devices that are announcing themselves.
    heard: BTreeSet<String>,
    events: Receiver<ServiceEvent>,
    passport: Arc<Passport>,
}

struct Daemon(ServiceDaemon);

impl Multicast {
    /// Announces `addresses`. It listens at those, and at `link_local`.
    pub fn start(
        addresses: Vec<IpAddr>,
        link_local: Vec<IpAddr>,
        port: u16,
        passport: Arc<Passport>,
    ) -> mdns_sd::Result<Self> {
        let daemon = Daemon(ServiceDaemon::new()?);
        daemon.0.disable_interface(IfKind::All)?;
        daemon.0.enable_interface([&addresses[..], &link_local].concat())?;
        let name = marked(&format!("{:016x}", rand::random::<u64>()), &passport);
        let service =
            ServiceInfo::new(SERVICE, &name, &format!("{name}.local."), &addresses[..], port, None)?;
        daemon.0.register(service.clone())?;
        let events = daemon.0.browse(SERVICE)?;
        let heard = BTreeSet::from([service.get_fullname().to_owned()]);
        Ok(Self { daemon, service, announce_at: Instant::now() + PAUSE_PER_DEVICE, heard, events, passport })
    }

    /// The addresses of the next of the site's devices to be heard. None if mDNS has stopped. Safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<SocketAddr>> {
        loop {
            let Ok(event) = timeout_at(self.announce_at, self.events.recv_async()).await else {
                self.announce();
                continue;
            };
            let event = event.ok()?;
            if let ServiceEvent::ServiceRemoved(_, name) = &event {
                self.heard.remove(name);
            }
            let ServiceEvent::ServiceResolved(service) = event else { continue };
            let number = service.fullname.split('-').next().unwrap_or_default();
            if service.fullname.starts_with(&marked(number, &self.passport)) {
                if self.heard.len() < HEARD_MAX {
                    self.heard.insert(service.fullname.clone());
                }
                // In order, so that those of IPv4 come first.
                let addresses =
                    BTreeSet::from_iter(service.addresses.iter().map(|address| address.to_ip_addr()));
                let addresses = addresses.into_iter().take(ADDRESSES_MAX);
                return Some(addresses.map(|address| SocketAddr::new(address, service.port)).collect());
            }
        }
    }

    fn announce(&mut self) {
        if let Err(error) = self.daemon.0.register(self.service.clone()) {
            tracing::debug!(%error, "could not announce this device by mDNS");
        }
        let pause = PAUSE_PER_DEVICE * self.heard.len().max(1) as u32;
        // Devices that were switched on together must not all be silent together.
        self.announce_at = Instant::now() + rand::random_range(PAUSE_PER_DEVICE / 2..pause * 2);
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
