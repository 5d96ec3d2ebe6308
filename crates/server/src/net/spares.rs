//! Holding the [spare connections](seamline_link::Spare) of other servers' devices. The store knows nothing of one until it begins.
//!
//! Each holds a file, so a device has one at most, and all together have a bound. A device that gets no place loses only the
//! time of a handshake, when its server fails.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use seamline_core::DeviceId;
use seamline_link::{Link, LinkError};
use socket2::{SockRef, TcpKeepalive};
use tokio::sync::oneshot;

/// The kernel's probes keep a NAT from forgetting the connection, and end it once its device has gone.
const PROBE_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Spares {
    /// Dropping a sender ends that spare.
    places: Mutex<BTreeMap<DeviceId, oneshot::Sender<Infallible>>>,
    capacity: usize,
}

impl Spares {
    pub fn new(capacity: usize) -> Self {
        Self { places: Mutex::default(), capacity }
    }

    /// Does the waiting for a device's spare, unless there is no place for it, or the device makes another first.
    pub async fn hold<T>(&self, device: DeviceId, waiting: impl Future<Output = Option<T>>) -> Option<T> {
        let (place, on_loss) = oneshot::channel();
        {
            let mut places = self.places();
            if places.len() >= self.capacity && !places.contains_key(&device) {
                return None;
            }
            places.insert(device, place);
        }
        let outcome = tokio::select! {
            outcome = waiting => outcome,
            _ = on_loss => None,
        };
        let mut places = self.places();
        if places.get(&device).is_some_and(oneshot::Sender::is_closed) {
            places.remove(&device);
        }
        outcome
    }

    fn places(&self) -> MutexGuard<'_, BTreeMap<DeviceId, oneshot::Sender<Infallible>>> {
        self.places.lock().expect("nothing panics while it holds the spares")
    }
}

pub(super) async fn until_begun(link: &mut Link) -> Result<(), LinkError> {
    SockRef::from(link.socket()).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
    link.until_begun().await
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::task::Poll;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_device_has_one_place_and_frees_it_when_it_begins() {
        let spares = Spares::new(2);
        let hold = |device| Box::pin(spares.hold(DeviceId(device), pending::<Option<()>>()));
        let (mut first, mut other, mut second) = (hold(1), hold(2), hold(1));
        assert!(poll!(&mut first).is_pending() && poll!(&mut other).is_pending());
        assert_eq!(poll!(hold(3)), Poll::Ready(None));

        assert!(poll!(&mut second).is_pending());
        assert_eq!(poll!(&mut first), Poll::Ready(None));
        assert!(poll!(&mut second).is_pending(), "the first has not taken the place with it");

        assert_eq!(spares.hold(DeviceId(2), ready(Some(()))).await, Some(()));
        assert!(poll!(hold(3)).is_pending());
    }
}
