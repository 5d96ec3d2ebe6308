//! Which parked groups their home has merged, whoever brought them.
//!
//! After an outage the devices come back, and upload the very groups that are parked. Couriers would only take their credit and
//! the store's time. So couriers stand by at first, and for as long as devices deliver briskly. No device can hold them up for
//! longer than its own parked groups last at that rate.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::protocol::OwnGroup;
use seamline_core::{Moment, WriterId};
use seamline_store::State;
use seamline_store::disk::Result;

use super::rows::{self, Origin};

/// Long enough for the first devices to come back from their far host.
const PATIENCE: Duration = Duration::from_secs(2);
/// Devices deliver briskly if they have brought so many groups in that time.
const BRISK_GROUPS: u64 = 256;

/// Passes once over a device's rows, in the order of their keys. A run's mark lets it leap.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookout {
    #[default]
    AtStart,
    /// The rows before this group's are merged.
    Awaiting(OwnGroup),
    AllMerged,
}

impl Lookout {
    /// Goes on as far as groups are merged, and as `scans_left` allows. Returns how many have come while it waited for them.
    pub fn advance(&mut self, origin: Origin, scans_left: &mut usize, state: &State) -> Result<u64> {
        let (mut arrived, mut has_waited) = (0, matches!(self, Self::Awaiting(_)));
        while *scans_left > 0 {
            let after = match *self {
                Self::AtStart => None,
                Self::Awaiting(name) if state.is_merged(origin.0, name.dot(origin.1))? => {
                    let mark = state.mark(origin.0, WriterId::of_run(origin.1, name.run))?;
                    let last = OwnGroup { sequence: mark.max(name.sequence), ..name };
                    if std::mem::take(&mut has_waited) {
                        arrived = last.sequence - name.sequence + 1;
                    }
                    Some(last)
                }
                Self::Awaiting(_) | Self::AllMerged => break,
            };
            *scans_left -= 1;
            *self = rows::name_after(origin, after, state)?.map_or(Self::AllMerged, Self::Awaiting);
        }
        Ok(arrived)
    }
}

/// Whether the devices are delivering their parked groups themselves.
#[derive(Default)]
pub(super) struct Arrivals {
    /// How many came at each recent tick.
    recent: VecDeque<(Moment, u64)>,
}

impl Arrivals {
    /// Gives the devices time to begin.
    pub fn expect(&mut self, now: Moment) {
        self.note(BRISK_GROUPS, now);
    }

    pub fn note(&mut self, groups: u64, now: Moment) {
        self.recent.retain(|&(at, _)| now - at < PATIENCE);
        self.recent.extend((groups > 0).then_some((now, groups.min(BRISK_GROUPS))));
    }

    pub fn are_brisk(&self) -> bool {
        self.recent.iter().map(|(_, groups)| groups).sum::<u64>() >= BRISK_GROUPS
    }
}
