//! Refusing claims while a cut is missed, as if all stock were frozen, and offering it again afterwards. No router knows to do that.

use std::collections::{BTreeMap, BTreeSet};

use seamline_cluster::SessionId;
use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::rights::{Claim, Refusal, Shortage};

use crate::outbox::Outbox;

/// Past so many for one session, the first in order of name is offered again to make room.
const SHORTAGES_MAX: usize = 128;
/// Each has a copy of its item's name, so a message of many seats could otherwise take much more memory than it has bytes.
const SHORTAGES_IN_MESSAGE_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Shortages(BTreeMap<SessionId, BTreeSet<Shortage>>);

impl Shortages {
    /// Refuses claims and top-ups. Returns any other message.
    pub fn refuse(&mut self, id: SessionId, message: ToServer, outbox: &mut Outbox) -> Option<ToServer> {
        let (mut wanted, mut evicted) = (Vec::new(), Vec::new());
        let refusals = match message {
            ToServer::Claims(claims) => {
                wanted.extend(claims.iter().flat_map(shortages_of).take(SHORTAGES_IN_MESSAGE_MAX));
                // "None now" would decline a pending sale for good, and the cut may yet turn up.
                let reason = |it: &Claim| if it.is_pending { Refusal::Unavailable } else { Refusal::NoneNow };
                Vec::from_iter(claims.iter().map(|it| (it.id, reason(it))))
            }
            ToServer::TopUps(top_ups) => Vec::from_iter(top_ups.iter().map(|it| (it.id, Refusal::NoneNow))),
            other => return Some(other),
        };
        for shortage in wanted {
            let shortages = self.0.entry(id).or_default();
            shortages.insert(shortage);
            if shortages.len() > SHORTAGES_MAX {
                evicted.extend(shortages.pop_first());
            }
        }
        outbox.tell_device(id, ToDevice::Refused(refusals));
        if !evicted.is_empty() {
            outbox.tell_device(id, ToDevice::OfferAgain(evicted));
        }
        None
    }

    pub fn offer_again(&mut self, outbox: &mut Outbox) {
        for (id, shortages) in std::mem::take(&mut self.0) {
            outbox.tell_device(id, ToDevice::OfferAgain(shortages.into_iter().collect()));
        }
    }

    pub fn close(&mut self, id: SessionId) {
        self.0.remove(&id);
    }
}

/// Leaves out names that no item or seat can have.
fn shortages_of(Claim { scope, item, want, .. }: &Claim) -> impl Iterator<Item = Shortage> {
    let can_exist =
        |seat: &Option<String>| item.len().max(seat.as_ref().map_or(0, String::len)) <= KEY_BYTES_MAX;
    want.shortages().into_iter().filter(can_exist).map(|seat| Shortage {
        scope: *scope,
        item: item.clone(),
        seat,
    })
}
