//! Getting a peer to countersign a device's challenge, without which the device believes nothing that this server says.
//!
//! The challenge goes out on the peer's link, and the signature comes back among that link's pulses. Neither touches a disk
//! or a state machine.
//!
//! One peer is asked, for as long as it keeps answering. When it falls silent, one challenge goes to all the peers, and the others
//! follow to whichever answers first. If each went to all, a crowd that had made one peer late would give every peer its work.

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
/// A peer that has answered no challenge for so long may be gone. All peers are asked at most this often.
const PATIENCE: Duration = Duration::from_millis(25);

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
    /// The peer that last answered first, and when.
    quickest: Option<ServerId>,
    answered_at: Option<Instant>,
    all_asked_at: Option<Instant>,
    pulse_at: Option<Instant>,
    /// One of these may still run and sign, but no device takes its word.
    shut_out: BTreeSet<ServerId>,
}

/// Who is to be sent a challenge.
#[derive(Debug, PartialEq, Eq)]
enum Whom {
    One(ServerId),
    All,
}

/// When one challenge last went to each peer.
type Asked = BTreeMap<ServerId, Instant>;

impl State {
    fn whom_to_ask(&mut self, asked: &mut Asked, now: Instant) -> Option<Whom> {
        // A link drops what it cannot send.
        asked.retain(|_, at| now - *at < PULSE_INTERVAL);
        if let Some(peer) = self.quickest.filter(|peer| !asked.contains_key(peer)) {
            asked.insert(peer, now);
            return Some(Whom::One(peer));
        }
        let is_long_ago = |at: Option<Instant>| at.is_none_or(|at| now - at >= PATIENCE);
        (is_long_ago(self.answered_at) && is_long_ago(self.all_asked_at)).then(|| {
            self.all_asked_at = Some(now);
            Whom::All
        })
    }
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
        let has_had_answer = {
            let mut state = self.lock();
            state.waiting.retain(|_, reply| !reply.is_closed());
            state.waiting.insert(session.0, reply);
            state.quickest.is_some()
        };
        // A server that has just started may have had no pulse yet.
        let give_up_from = Instant::now() + if has_had_answer { Duration::ZERO } else { PULSE_INTERVAL };
        let (message, mut asked) = (PeerMessage(Topic::Countersign(session.0, challenge)), Asked::new());
        loop {
            let whom = self.lock().whom_to_ask(&mut asked, Instant::now());
            match whom {
                Some(Whom::One(peer)) => links.lock().send(peer, vec![message.clone()]),
                Some(Whom::All) => links.lock().send_to_all(&message),
                None => {}
            }
            if let Ok(Ok(answer)) = timeout(PATIENCE, &mut answer).await {
                return Standing::Countersigned(answer);
            }
            let is_alone = self.lock().pulse_at.is_none_or(|at| at.elapsed() > PULSE_TIMEOUT / 2);
            if is_alone && Instant::now() >= give_up_from {
                return Standing::Alone(links.lock().addresses());
            }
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
            state.answered_at = state.pulse_at;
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

    #[test]
    fn a_crowd_waits_for_a_peer_that_answers_and_sends_one_challenge_to_all_when_that_falls_silent() {
        let (start, mut state) = (Instant::now(), State { quickest: Some(ServerId(2)), ..State::default() });
        let mut crowd = vec![Asked::new(); 100];
        let mut ask = |state: &mut State, round: u32| {
            let whom =
                crowd.iter_mut().filter_map(|asked| state.whom_to_ask(asked, start + PATIENCE * round));
            Vec::from_iter(whom)
        };
        let each_asks = |peer| Vec::from_iter((0..100).map(|_| Whom::One(ServerId(peer))));
        assert_eq!(ask(&mut state, 0), each_asks(2));
        state.answered_at = Some(start + PATIENCE);
        assert_eq!(ask(&mut state, 1), []);
        assert_eq!(ask(&mut state, 2), [Whom::All]);
        state.quickest = Some(ServerId(3));
        assert_eq!(ask(&mut state, 3), each_asks(3));
        assert_eq!(ask(&mut state, 13), each_asks(3), "those may have been dropped");
    }
}
