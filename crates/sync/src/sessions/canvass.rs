//! Catching up with all that a salvaged device may have seen or sent.
//!
//! Any other device names the last cut that it was shown, and still has every group that no cut has covered. A salvaged
//! one has neither. It sends a stand-in for each lost group, and a stand-in that is merged takes the group's dot for good.
//! So it must not upload where the real group is merely yet to arrive.
//!
//! A receipt is given from a cut of a host of the device's home, and so is every cut that the device is shown. So it is
//! enough that this server's cut includes one that each host has named since the device asked. If the home has ever had
//! other hosts, the server may have been any. But a cut is on two disks, so then all servers but one are enough.
//!
//! Until then the device's uploads wait, also for a host that is down.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, Epoch, SessionId, Tuning};
use seamline_core::protocol::ToDevice;
use seamline_core::{Moment, Position, Scope, ServerId, fail_point};
use serde::{Deserialize, Serialize};

use crate::cuts::ReadMessage;
use crate::outbox::Outbox;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CanvassMessage {
    Ask { id: CanvassId, home: Scope },
    Answer { id: CanvassId, at: Position },
}

/// Names a canvass across servers. The asking server's cut tells it from those of that server's other runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CanvassId {
    began: Position,
    session: u64,
}

pub(super) struct Canvasses {
    calls: BTreeMap<SessionId, Canvass>,
    /// Other servers' questions, until the next poll.
    asked: Vec<(ServerId, CanvassId, Scope)>,
    retry_interval: Duration,
}

struct Canvass {
    id: CanvassId,
    home: Scope,
    ask_at: Moment,
    /// Each server's first answer, which a cut should include soonest, and its latest, in case the first never comes here.
    answers: BTreeMap<ServerId, [Position; 2]>,
}

impl Canvasses {
    pub fn new(tuning: &Tuning) -> Self {
        Self { calls: BTreeMap::new(), asked: Vec::new(), retry_interval: tuning.peer_timeout / 2 }
    }

    pub fn start(&mut self, session: SessionId, home: Scope, current: &Current) {
        let began = current.state.position().expect("devices are served only once there is a cut");
        let id = CanvassId { began, session: session.0 };
        let call = Canvass { id, home, ask_at: current.now, answers: BTreeMap::new() };
        self.calls.entry(session).or_insert(call);
    }

    pub fn close(&mut self, session: SessionId) {
        self.calls.remove(&session);
    }

    pub fn on_message(&mut self, from: ServerId, message: CanvassMessage) {
        match message {
            CanvassMessage::Ask { id, home } => self.asked.push((from, id, home)),
            CanvassMessage::Answer { id, at } => {
                if let Some(call) = self.calls.get_mut(&SessionId(id.session)).filter(|call| call.id == id) {
                    call.answers.entry(from).or_insert([at; 2])[1] = at;
                }
            }
        }
    }

    pub fn poll(&mut self, current: &Current, outbox: &mut Outbox) {
        let Current { now, me, topology, state, .. } = *current;
        for (from, id, home) in self.asked.drain(..) {
            // A host that has lost its disk knows nothing until it has its scope again.
            let scope = if topology.is_host(me, home) { home } else { topology.root };
            if let Some(at) = state.position().filter(|_| state.hosts(scope)) {
                outbox.tell_peer(from, ReadMessage::Canvass(CanvassMessage::Answer { id, at }));
            }
        }
        self.calls.retain(|&session, call| {
            let Canvass { id, home, .. } = *call;
            // A move takes a host out of the topology before the seam has its new epoch.
            let has_left =
                |&voter| !topology.is_host(voter, home) && !fail_point!("salvage-overlooks-a-move");
            let charter = current.cluster_map.charters.get(&home);
            let has_moved =
                charter.is_none_or(|it| it.epoch != Epoch::default() || it.voters.iter().any(has_left));
            let has_moved = has_moved && !fail_point!("salvage-forgets-old-hosts");
            let mut unheard = if has_moved { topology.hosts(topology.root) } else { topology.hosts(home) };
            unheard.retain(|server| {
                let mut answers = call.answers.get(server).into_iter().flatten();
                *server != me && !answers.any(|&at| outbox.await_position(at, state))
            });
            let is_done = unheard.len() <= 1 && !unheard.iter().any(|&it| topology.is_host(it, home));
            if is_done || fail_point!("salvage-asks-one-host") {
                outbox.tell_device(session, ToDevice::AllHeard);
                return false;
            }
            if call.ask_at <= now {
                call.ask_at = now + self.retry_interval;
                for server in unheard {
                    outbox.tell_peer(server, ReadMessage::Canvass(CanvassMessage::Ask { id, home }));
                }
            }
            true
        });
    }
}
