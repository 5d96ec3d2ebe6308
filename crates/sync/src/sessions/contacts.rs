//! When each device was last heard from, and what it is waiting for. Only operators look at this.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::codec::json_only;
use seamline_core::{DeviceId, Format, HolderId, Moment};
use seamline_seam::Seams;
use serde::{Deserialize, Serialize};

use super::parking::is_courier;
use super::{Phase, Session, Sessions};

/// Several times a whole fleet. Past it, a server no longer notes when further devices left.
const DEPARTURES_MAX: usize = 1 << 16;

/// What one server knows of one device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The device.
    pub device: DeviceId,
    /// How long ago it last said anything.
    pub silence: Duration,
    /// Its session, unless that has ended.
    pub presence: Option<Presence>,
    /// The latest format that its release has. A server of format 33 cannot tell.
    #[serde(default, with = "json_only")]
    pub format: Option<Format>,
}

/// A connected device, and what its server still owes it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The holder that it sells as. None until it is welcomed, and if it is barred.
    pub holder: Option<HolderId>,
    /// Whether it has seen more than the server has yet applied.
    pub is_ahead: bool,
    /// Whether it is being caught up on a shape, a page at a time.
    pub is_catching_up: bool,
    /// Whether its messages are being held, because it is over its budget.
    pub is_slowed: bool,
    /// The groups that it has uploaded or says that it has yet to, and has no receipt for.
    pub unreceived_groups: usize,
    /// Its claims that no seam has answered.
    pub claims: usize,
    /// Its detached reads that have no answer.
    pub reads: usize,
    /// The slowest sale in its last report, from the tap to the receipt.
    pub slowest_sale_ms: Option<u64>,
}

/// When each device whose session has ended was last heard from, and what it offered then.
#[derive(Default)]
pub(super) struct Departures(BTreeMap<DeviceId, (Moment, Format)>);

impl Departures {
    pub fn note(&mut self, session: &Session) {
        let device = session.identity.device;
        if self.0.len() < DEPARTURES_MAX || self.0.contains_key(&device) {
            let departure = (session.heard_at, session.link.offered);
            let last = self.0.entry(device).or_insert(departure);
            *last = departure.max(*last);
        }
    }
}

impl Sessions {
    /// One for each session, and one for each device that has ever ended one.
    pub fn contacts(&self, seams: &Seams, now: Moment) -> Vec<Contact> {
        let connected =
            self.sessions.iter().filter(|(id, _)| !is_courier(**id)).map(|(&id, session)| Contact {
                device: session.identity.device,
                silence: now - session.heard_at,
                presence: Some(self.presence(id, session, seams, now)),
                format: Some(session.link.offered),
            });
        let departed = self.departures.0.iter();
        let departed = departed.map(|(&device, &(heard_at, format))| Contact {
            device,
            silence: now - heard_at,
            presence: None,
            format: Some(format),
        });
        connected.chain(departed).collect()
    }

    /// How many sessions are of a release that lacks the latest format.
    pub fn count_outdated(&self) -> usize {
        self.sessions.values().filter(|session| session.link.offered < Format::LATEST).count()
    }

    fn presence(&self, id: SessionId, session: &Session, seams: &Seams, now: Moment) -> Presence {
        let holder = if let Phase::Open(holder) = session.phase { Some(holder) } else { None };
        Presence {
            holder,
            is_ahead: matches!(session.phase, Phase::Waiting(_)),
            is_catching_up: self.cuts.is_catching_up(id),
            is_slowed: self.credit.is_slowed((id, session.identity.device), now),
            unreceived_groups: self
                .uploads
                .unreceived_groups(id)
                .saturating_add(self.credit.waiting_groups(id)),
            claims: holder.map_or(0, |holder| seams.open_claims(holder)),
            reads: self.reads.under_way(id) + self.cuts.waiting_answers(id),
            slowest_sale_ms: session.slowest_sale_ms,
        }
    }
}
