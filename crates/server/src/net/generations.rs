//! Ending a server's old keys once a later [generation](Generation) is in use.
//!
//! `renew-server` cannot end them, since the server runs on them until somebody has copied the new file and restarted it.
//! So each peer refuses them from its first handshake with the new key on, and asks the root's seam to record that.
//!
//! An ended key's certificates count only with an enrolment, which a restore may lose. So each peer also puts its homes'
//! devices of that server on the [roll](Distrust::roll): the old key has enrolled devices until that very restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use seamline_cluster::{SessionId, TICK_INTERVAL};
use seamline_core::{Distrust, Generation, Incarnation, Issuer, ServerId};
use seamline_link::LinkError;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::shell::{Inbox, Input};
use crate::{AccessOrder, DeviceAnswer, DeviceCall, OperatorAnswer, OperatorCall, Order};

/// No caller has this one.
const OWN_SESSION: SessionId = SessionId(0);

/// What this server knows of the servers' keys.
#[derive(Clone, Default)]
pub(super) struct Generations(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// As of the store's last turn.
    agreed: Arc<Distrust>,
    /// As of its first.
    agreed_at_start: Option<Arc<Distrust>>,
    /// The latest that each server has shown in this run.
    seen: BTreeMap<Issuer, Generation>,
}

impl Generations {
    pub fn follow(&self, agreed: &Arc<Distrust>) {
        let mut state = self.lock();
        state.agreed = agreed.clone();
        state.agreed_at_start.get_or_insert_with(|| agreed.clone());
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
    pub async fn record(self, me: Issuer, inbox: Inbox) {
        let mut wanted = Distrust::default();
        let mut listed = BTreeSet::new();
        loop {
            sleep(TICK_INTERVAL).await;
            for (issuer, generation) in self.renewals(me.incarnation) {
                if listed.contains(&(issuer, generation)) {
                    continue;
                }
                wanted.take_in(&Distrust::of_keys_before(issuer, generation));
                if list_devices(me.server, issuer.server, &mut wanted, &inbox).await {
                    listed.insert((issuer, generation));
                }
            }
            if self.is_agreed(&wanted) {
                wanted = Distrust::default();
            } else {
                ask(OperatorCall::Order(Order::Access(AccessOrder::Distrust(wanted.clone()))), &inbox).await;
            }
        }
    }

    /// Those that were not on record when this run began. Another server may have recorded one since, with only its own homes' devices.
    fn renewals(&self, incarnation: Incarnation) -> Vec<(Issuer, Generation)> {
        let state = self.lock();
        let Some(at_start) = &state.agreed_at_start else { return Vec::new() };
        let seen = state.seen.iter().map(|(&issuer, &generation)| (issuer, generation));
        seen.filter(|&(issuer, seen)| {
            issuer.incarnation == incarnation && at_start.generation_of(issuer) < seen
        })
        .collect()
    }

    /// Whether an order would add nothing, which a full roll may be the reason for.
    fn is_agreed(&self, wanted: &Distrust) -> bool {
        if wanted.roll.is_empty() {
            return true;
        }
        let agreed = self.lock().agreed.clone();
        let mut after = Distrust::clone(&agreed);
        after.take_in(wanted);
        after == *agreed
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the generations")
    }
}

/// Adds to a roll the devices that a server has enrolled in this one's homes. Returns whether all those homes have answered.
async fn list_devices(me: ServerId, server: ServerId, wanted: &mut Distrust, inbox: &Inbox) -> bool {
    let Some(OperatorAnswer::Order(_, overview)) = ask(OperatorCall::Order(Order::Show), inbox).await else {
        return false;
    };
    let topology = &overview.placement.topology;
    let mut is_whole = true;
    for &home in topology.scopes.keys().filter(|&&home| topology.is_host(me, home)) {
        match ask(OperatorCall::Devices(home, DeviceCall::Roll(server)), inbox).await {
            Some(OperatorAnswer::Devices(DeviceAnswer::Roll(keys, _))) => {
                wanted.take_in(&Distrust { roll: keys.into_iter().collect(), ..Distrust::default() });
            }
            _ => is_whole = false,
        }
    }
    is_whole
}

async fn ask(call: OperatorCall, inbox: &Inbox) -> Option<OperatorAnswer> {
    let (reply, answer) = oneshot::channel();
    inbox.post_from_caller(Input::Operator(OWN_SESSION, call, reply), 0).await;
    answer.await.ok()
}

impl State {
    fn latest(&self, issuer: Issuer) -> Generation {
        self.agreed.generation_of(issuer).max(self.seen.get(&issuer).copied().unwrap_or_default())
    }
}
