//! Having a crowd's handshakes done before its server fails.
//!
//! A thousand handshakes take a second of the other hosts' time, just when those have the failed server's work too. So a server with a
//! crowd asks each device to keep a spare connection to its other hosts. It asks a few at a time, and none that has just
//! come, since that may be part of a failover. None of this bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::Current;
use seamline_core::protocol::ToDevice;
use seamline_core::{Format, Moment, Scope, ServerId};
use seamline_log::Health;

use super::{Phase, Sessions};

/// Fewer devices' handshakes take a tenth of a second, which is not worth three times the connections.
const CROWD_MIN: usize = 128;
const ASKED_PER_TICK_MAX: usize = 10;
/// A device that has more other hosts than this would seldom use any one spare.
const SPARES_MAX: usize = 4;
/// How long a session lasts before its device is asked, and how often it is then seen whether its other hosts have changed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// A device is asked again after so long in any case, since a spare may have failed.
const REPEAT_INTERVAL: Duration = Duration::from_secs(300);

/// What one device has been asked.
pub(super) struct Asked {
    hosts: Vec<ServerId>,
    at: Moment,
    review_at: Moment,
}

impl Asked {
    pub fn nothing(now: Moment) -> Self {
        Self { hosts: Vec::new(), at: now, review_at: now + REVIEW_INTERVAL }
    }

    /// Returns whether the device is to be asked now.
    fn review(&mut self, hosts: &[ServerId], now: Moment) -> bool {
        self.review_at = now + REVIEW_INTERVAL;
        let is_due = self.hosts != hosts || (!hosts.is_empty() && now - self.at >= REPEAT_INTERVAL);
        if is_due {
            self.hosts = hosts.to_vec();
            self.at = now;
        }
        is_due
    }
}

impl Sessions {
    /// Call it at every tick.
    pub fn ask_for_spares(&mut self, health: &Health, current: &Current) {
        if self.sessions.len() < CROWD_MIN {
            return;
        }
        let (mut by_home, mut asked) = (BTreeMap::new(), 0);
        for (&id, session) in self.sessions.iter_mut().filter(|(_, it)| it.spares.review_at <= current.now) {
            let home = session.identity.home;
            let hosts = by_home.entry(home).or_insert_with(|| other_hosts(home, health, current));
            let can_keep = matches!(session.phase, Phase::Open(_)) && session.link.agreed >= Format::V37;
            if can_keep && session.spares.review(hosts, current.now) {
                self.outbox.tell_device(id, ToDevice::KeepSpares(hosts.clone()));
                asked += 1;
                if asked == ASKED_PER_TICK_MAX {
                    return;
                }
            }
        }
    }
}

fn other_hosts(home: Scope, health: &Health, current: &Current) -> Vec<ServerId> {
    let mut hosts = current.topology.hosts(home);
    hosts.retain(|&host| host != current.me);
    let is_few = hosts.len() <= SPARES_MAX;
    hosts.retain(|&host| is_few && health.is_present(host));
    hosts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_asked_when_a_host_goes_or_returns_and_otherwise_seldom() {
        let (at, hosts) = (|s| Moment(Duration::from_secs(s)), [ServerId(2), ServerId(3)]);
        let mut asked = Asked::nothing(at(0));
        let reviews = [(5, 2), (10, 2), (15, 1), (20, 2), (25, 2), (320, 2)];
        let is_asked = reviews.map(|(s, count)| asked.review(&hosts[..count], at(s)));
        assert_eq!(is_asked, [true, false, true, true, false, true]);
    }
}
