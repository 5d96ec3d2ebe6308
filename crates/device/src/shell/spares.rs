//! The [spare connections](Spare) that a crowded server has asked the device to keep to its other hosts.
//!
//! The replica knows nothing of them. It dials as ever, and a spare only makes that attempt quick. One that fails is not made
//! again until the server asks again.

use std::collections::BTreeMap;
use std::convert::Infallible;

use seamline_core::{ServerId, Topology};
use seamline_link::{Dialer, Spare};
use seamline_platform::task::{self, JoinHandle};
use tokio::sync::oneshot;

#[derive(Default)]
pub(super) struct Spares(BTreeMap<ServerId, Kept>);

/// A task that makes a spare, and watches for its end. Dropping this closes the spare.
pub(super) struct Kept {
    address: String,
    holding: oneshot::Sender<Infallible>,
    task: JoinHandle<Option<Spare>>,
}

impl Spares {
    /// Keeps one to each of these hosts, and to no other.
    pub fn keep(&mut self, hosts: &[ServerId], dialer: &Dialer, topology: &Topology) {
        let mut earlier = std::mem::take(&mut self.0);
        for (&host, info) in topology.servers.iter().filter(|(server, _)| hosts.contains(server)) {
            let kept =
                earlier.remove(&host).filter(|it| it.address == info.address && !it.holding.is_closed());
            self.0
                .insert(host, kept.unwrap_or_else(|| Kept::dial(dialer.clone(), host, info.address.clone())));
        }
    }

    pub fn take(&mut self, server: ServerId, address: &str) -> Option<Kept> {
        self.0.remove(&server).filter(|kept| kept.address == address)
    }

    pub fn close_all(&mut self) {
        self.0.clear();
    }
}

impl Kept {
    fn dial(dialer: Dialer, server: ServerId, address: String) -> Self {
        let ((holding, mut let_go), called) = (oneshot::channel(), address.clone());
        let task = task::spawn(async move {
            let mut spare = tokio::select! {
                _ = &mut let_go => return None,
                made = dialer.connect_spare(server, &called) => made.ok()?,
            };
            tokio::select! {
                biased;
                () = spare.until_closed() => None,
                _ = let_go => Some(spare),
            }
        });
        Self { address, holding, task }
    }

    /// The spare, if it has been made and is still open.
    pub async fn into_spare(self) -> Option<Spare> {
        drop(self.holding);
        self.task.await.ok()?
    }
}
