//! Ending a server's old keys once a later [generation](Generation) is in use.
//!
//! `renew-server` cannot end them, since the server runs on them until somebody has copied the new file and restarted it.
//! So each peer refuses them from its first handshake with the new key on, and asks the root's seam to record that.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use seamline_cluster::{SessionId, TICK_INTERVAL};
use seamline_core::{Distrust, Format, Generation, Incarnation, Issuer};
use seamline_link::LinkError;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::SharedPeerLinks;
use crate::shell::{Inbox, Input};
use crate::{AccessOrder, OperatorCall, Order};

/// No caller has this one.
const OWN_SESSION: SessionId = SessionId(0);

/// What this server knows of the servers' keys.
#[derive(Clone, Default)]
pub(super) struct Generations(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// As of the store's last turn.
    agreed: Arc<Distrust>,
    /// The latest that each server has shown in this run.
    seen: BTreeMap<Issuer, Generation>,
}

impl Generations {
    pub fn follow(&self, agreed: &Arc<Distrust>) {
        self.lock().agreed = agreed.clone();
    }

    /// Notes that a server has proved itself with a key, and fails if that one is ended.
    pub fn admit(&self, (issuer, generation): (Issuer, Generation)) -> Result<(), LinkError> {
        let mut state = self.lock();
        if generation < state.latest(issuer) {
            return Err(LinkError::Untrusted(
                "its key has been renewed: give it its latest server-N.pem".into(),
            ));
        }
        state.seen.insert(issuer, generation);
        Ok(())
    }

    /// Whether a key is neither shut out nor ended.
    pub fn trusts(&self, issuer: Issuer, generation: Generation) -> bool {
        let state = self.lock();
        !state.agreed.covers(issuer) && generation >= state.latest(issuer)
    }

    /// Orders whatever it has seen to be recorded, until that is agreed.
    pub async fn record(self, incarnation: Incarnation, peers: SharedPeerLinks, inbox: Inbox) {
        loop {
            sleep(TICK_INTERVAL).await;
            if let Some(news) = self.unrecorded(incarnation).filter(|_| peers.format() >= Format::V35) {
                let call = OperatorCall::Order(Order::Access(AccessOrder::Distrust(news)));
                let (reply, answer) = oneshot::channel();
                inbox.post_from_caller(Input::Operator(OWN_SESSION, call, reply), 0).await;
                answer.await.ok();
            }
        }
    }

    fn unrecorded(&self, incarnation: Incarnation) -> Option<Distrust> {
        let state = self.lock();
        let mut seen = state.seen.iter().filter(|(issuer, _)| issuer.incarnation == incarnation);
        let (&issuer, &generation) =
            seen.find(|(issuer, seen)| state.agreed.generation_of(**issuer) < **seen)?;
        Some(Distrust::of_keys_before(issuer, generation))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the generations")
    }
}

impl State {
    fn latest(&self, issuer: Issuer) -> Generation {
        self.agreed.generation_of(issuer).max(self.seen.get(&issuer).copied().unwrap_or_default())
    }
}
