//! A claim whose books are on the disk alone waits here while another thread reads them, so that no other sale waits too.
//!
//! Most claims are for the long tail of a catalog, whose rows are in no cache of the store's. Reading those from the kernel's
//! cache costs less than waking a thread. So claims wait here only while the server has lately had to read its disk.
//!
//! To the store this is a slow network. A claim is passed only by messages that its session's credit would let pass it too.

use std::io;
use std::sync::mpsc;
use std::thread::{self, Scope};

use foldhash::HashMap;
use seamline_cluster::SessionId;
use seamline_core::protocol::ToServer;
use seamline_core::rights::Claim;
use seamline_store::disk::Warming;

use super::log_thread::AbortOnPanic;
use super::real_time::{RealTime, Urgency};
use super::{Inbox, Input};
use crate::Event;

/// Beyond so many waiting messages, or so many claims in one, the store reads for itself.
const MESSAGES_MAX: usize = 64;
const CLAIMS_MAX: usize = 16;

pub(super) struct ColdClaims {
    pub is_disk_read: bool,
    waiting: HashMap<SessionId, Vec<Claim>>,
    reader: mpsc::SyncSender<(SessionId, Warming)>,
}

impl ColdClaims {
    /// The thread ends when this is dropped.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        inbox: &'scope Inbox,
        real_time: RealTime,
    ) -> io::Result<Self> {
        let (reader, jobs) = mpsc::sync_channel::<(SessionId, Warming)>(MESSAGES_MAX);
        thread::Builder::new().name("cold rows".into()).spawn_scoped(scope, move || {
            let _guard = AbortOnPanic;
            real_time.enter(Urgency::Store);
            for (session, warm) in jobs {
                warm();
                inbox.post(Input::Warmed(session));
            }
        })?;
        Ok(Self { is_disk_read: false, waiting: HashMap::default(), reader })
    }

    /// The events that the store is to handle now, in order, given that this one has come.
    pub fn admit(
        &mut self,
        event: Event,
        warming: impl FnOnce(SessionId, &[Claim]) -> Option<Warming>,
    ) -> [Option<Event>; 2] {
        use ToServer::{Applied, Claims, Heartbeat, Timings};
        match event {
            Event::Device(_, Applied(_) | Heartbeat | Timings(_)) => [None, Some(event)],
            Event::Device(session, _) | Event::Disconnected(session)
                if self.waiting.contains_key(&session) =>
            {
                [self.release(session), Some(event)]
            }
            Event::Device(session, Claims(claims)) if self.is_disk_read && claims.len() <= CLAIMS_MAX => {
                if warming(session, &claims).is_some_and(|warm| self.reader.try_send((session, warm)).is_ok())
                {
                    self.waiting.insert(session, claims);
                    return [None, None];
                }
                [None, Some(Event::Device(session, Claims(claims)))]
            }
            _ => [None, Some(event)],
        }
    }

    /// A session's claims, if they are still here.
    pub fn release(&mut self, session: SessionId) -> Option<Event> {
        Some(Event::Device(session, ToServer::Claims(self.waiting.remove(&session)?)))
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::rights::{ClaimId, Want};

    use super::*;

    const SESSION: SessionId = SessionId(1);

    fn claim(id: u64) -> ToServer {
        ToServer::Claims(vec![Claim::new(ClaimId(id), "north".parse().unwrap(), "item", Want::Count(1))])
    }

    /// What the store gets of some messages, if all rows are cold and none is ever read.
    fn handled(is_disk_read: bool, room: usize, messages: Vec<ToServer>) -> Vec<ToServer> {
        let (reader, _jobs) = mpsc::sync_channel(room);
        let mut cold = ColdClaims { is_disk_read, waiting: HashMap::default(), reader };
        let admit = |message| cold.admit(Event::Device(SESSION, message), |_, _| Some(Box::new(|| ())));
        let message = |event| if let Event::Device(_, message) = event { message } else { unreachable!() };
        messages.into_iter().flat_map(admit).flatten().map(message).collect()
    }

    #[test]
    fn a_cold_claim_waits_and_only_what_needs_no_order_passes_it() {
        assert_eq!(handled(true, 9, vec![claim(1), ToServer::Heartbeat]), [ToServer::Heartbeat]);
        assert_eq!(handled(true, 9, vec![claim(1), claim(2)]), [claim(1), claim(2)]);
        assert_eq!(handled(true, 9, vec![claim(1), ToServer::Canvass]), [claim(1), ToServer::Canvass]);
    }

    #[test]
    fn none_waits_if_the_files_are_in_memory_or_the_reader_is_behind() {
        assert_eq!(handled(false, 9, vec![claim(1)]), [claim(1)]);
        assert_eq!(handled(true, 0, vec![claim(1)]), [claim(1)]);
    }
}
