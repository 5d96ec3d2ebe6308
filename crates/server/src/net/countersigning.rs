//! Getting a peer to countersign a device's challenge, without which the device believes nothing that this server says.
//!
//! The challenge goes out on the peer's link, and the signature comes back among that link's pulses. Neither touches a disk
//! or a state machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use seamline_cluster::SessionId;
use seamline_core::{Bytes, ServerId};
use seamline_link::{Challenge, Standing};
use tokio::sync::oneshot;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::peers::{PULSE_INTERVAL, PULSE_TIMEOUT, SharedPeerLinks};
use crate::PeerMessage;
use crate::message::Topic;

/// Anybody can call as a stranger, and a peer signs on the thread of its log. So strangers' challenges go out this far apart.
const STRANGERS_INTERVAL: Duration = Duration::from_millis(1);

/// What a pulse carries, if anything.
pub(super) type Answer = (u64, Bytes);

/// The sessions that wait for a countersignature.
#[derive(Clone, Default)]
pub(super) struct Countersigning {
    state: Arc<Mutex<State>>,
    strangers_turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    waiting: BTreeMap<u64, oneshot::Sender<Bytes>>,
    /// The peer that last answered first. Asking it alone keeps a site's 450 calls from costing every server 450 signatures.
    quickest: Option<ServerId>,
    pulse_at: Option<Instant>,
    /// One of these may still run and sign, but no device takes its word.
    shut_out: BTreeSet<ServerId>,
}

impl Countersigning {
    /// Waits until a stranger's challenge may go out. The lobby bounds how many wait.
    pub async fn until_strangers_turn(&self) {
        let _turn = self.strangers_turn.lock().await;
        sleep(STRANGERS_INTERVAL).await;
    }

    /// Asks until a peer answers, or none is heard.
    pub async fn obtain(
        &self,
        session: SessionId,
        challenge: Challenge,
        links: &SharedPeerLinks,
    ) -> Standing {
        let (reply, mut answer) = oneshot::channel();
        let mut only = {
            let mut state = self.lock();
            state.waiting.retain(|_, reply| !reply.is_closed());
            state.waiting.insert(session.0, reply);
            state.quickest
        };
        loop {
            links.lock().send_to_each(only, &PeerMessage(Topic::Countersign(session.0, challenge)));
            let patience = if only.is_some() { PULSE_INTERVAL / 10 } else { PULSE_INTERVAL };
            if let Ok(Ok(answer)) = timeout(patience, &mut answer).await {
                return Standing::Countersigned(answer);
            }
            if self.lock().pulse_at.is_none_or(|at| at.elapsed() > PULSE_TIMEOUT / 2) {
                return Standing::Alone(links.lock().addresses());
            }
            only = None;
        }
    }

    pub fn set_shut_out(&self, servers: &BTreeSet<ServerId>) {
        self.lock().shut_out.clone_from(servers);
    }

    pub fn on_pulse(&self, peer: ServerId, answer: Option<Answer>) {
        let mut state = self.lock();
        if state.shut_out.contains(&peer) {
            return;
        }
        state.pulse_at = Some(Instant::now());
        if let Some((session, countersignature)) = answer
            && let Some(reply) = state.waiting.remove(&session)
        {
            state.quickest = Some(peer);
            reply.send(countersignature).ok();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the waiting sessions")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_of_a_peer_that_is_shut_out_is_not_passed_on() {
        let (countersigning, (reply, mut answer)) = (Countersigning::default(), oneshot::channel());
        countersigning.lock().waiting.insert(1, reply);
        countersigning.set_shut_out(&[ServerId(4)].into());
        countersigning.on_pulse(ServerId(4), Some((1, Bytes::from_static(b"4"))));
        countersigning.on_pulse(ServerId(2), Some((1, Bytes::from_static(b"2"))));
        assert_eq!(answer.try_recv().unwrap(), "2");
        assert_eq!(countersigning.lock().quickest, Some(ServerId(2)));
    }
}
