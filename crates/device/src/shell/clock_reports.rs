//! Tells the server what this device's wall clock says, so that an operator learns of one that is far off.

use std::time::Duration;

use seamline_core::Moment;
use seamline_core::protocol::ToServer;
use seamline_platform::time::SystemTime;

use crate::{ConnectionId, Output};

/// A report also waits to share a packet with another message, so that it wakes no radio.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Where and when the last report went.
#[derive(Default)]
pub(super) struct ClockReports(Option<(ConnectionId, Moment)>);

impl ClockReports {
    /// Adds a report if one is due. It goes first, since the server would take a wait behind uploads for a slow clock.
    pub fn add_to(&mut self, outputs: &mut Vec<Output>, now: Moment) {
        let first_send = outputs.iter().enumerate().find_map(|(at, output)| match output {
            Output::Send(connection, _) => Some((at, *connection)),
            _ => None,
        });
        let Some((at, connection)) = first_send else { return };
        if self.0.is_none_or(|(last, sent_at)| last != connection || now - sent_at >= REPORT_INTERVAL) {
            self.0 = Some((connection, now));
            let unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            outputs.insert(at, Output::Send(connection, ToServer::Clock(unix_s)));
        }
    }
}
