//! A leader that others keep from its cores hands its seams to a neighbour that has its own.
//!
//! A claim passes between threads some twenty times, and waits for a core at each. Health does not see that, since batches
//! are still safe in tens of milliseconds. Nor could it be a part of health: when all machines are busy, a move gains nothing,
//! and all must still count as healthy. So neighbours tell each other how starved they are, and only a wide gap moves a lead.
//!
//! What a server does to itself is not counted, since its load would follow the lead. But a server that leads nothing may look
//! better than it is. So one that has handed over calls itself starved beside any other, for a probation that grows. Even if every leader
//! were starved, three voters would make two moves and then rest. None of this bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Moment, ServerId, fail_point};

/// How often a server measures for how long its store has waited for a core, as a percentage of the time that it ran.
pub const STARVATION_INTERVAL: Duration = Duration::from_secs(1);
/// It goes by the last so many, and a peer's word lasts as long.
const SAMPLES: usize = 5;
/// A server is starved beside another from this percentage, if it is also so many times the other's. A hypervisor that takes
/// three tenths of the time is enough, and a busy machine with cores to spare is not.
const STARVED_PERCENT_MIN: u32 = 40;
const GAP: u32 = 3;
/// The probation after a server's first handover, its second and so on.
const PROBATIONS: [Duration; 4] = [
    Duration::from_secs(30),
    Duration::from_secs(2 * 60),
    Duration::from_secs(8 * 60),
    Duration::from_secs(32 * 60),
];
/// Handovers are forgotten this long after the last probation has ended.
const MEMORY: Duration = Duration::from_secs(60 * 60);

#[derive(Default)]
pub(super) struct Starvation {
    /// The latest first.
    samples: [u16; SAMPLES],
    /// What each peer last said, and when. One that says nothing is not starved.
    peers: BTreeMap<ServerId, (Moment, u16)>,
    probation: Option<Probation>,
    /// The peers that their own work keeps busier than this server. That takes no lead from them, but none goes back to them.
    pub fuller_peers: Vec<ServerId>,
}

#[derive(Clone, Copy)]
struct Probation {
    until: Moment,
    relapses: usize,
}

impl Starvation {
    /// Takes a measurement. Returns what to tell the neighbours, unless that could make no difference to them.
    pub fn note(&mut self, percent: u16, now: Moment) -> Option<u16> {
        self.samples.rotate_right(1);
        self.samples[0] = percent;
        self.peers.retain(|_, &mut (at, _)| now - at <= STARVATION_INTERVAL * SAMPLES as u32);
        self.probation.take_if(|probation| now >= probation.until + MEMORY);
        let is_on_probation = self
            .probation
            .is_some_and(|it| now < it.until && !fail_point!("starved-server-takes-the-lead-back"));
        let told = if is_on_probation { u16::MAX } else { self.at_worst() };
        (u32::from(told) * GAP >= STARVED_PERCENT_MIN).then_some(told)
    }

    pub fn hear(&mut self, peer: ServerId, percent: u16, now: Moment) {
        self.peers.insert(peer, (now, percent));
    }

    /// Whether a peer should be neither handed a lead nor relied on to answer.
    pub fn is_worse(&self, peer: ServerId) -> bool {
        is_starved_beside(self.of_peer(peer), self.at_best())
    }

    /// Whether a peer should have this server's leads.
    pub fn is_better(&self, peer: ServerId) -> bool {
        is_starved_beside(self.at_best(), self.of_peer(peer)) && !fail_point!("starved-leader-keeps-the-lead")
    }

    /// Notes that a seam has been offered to such a peer. All those of one probation count once.
    pub fn note_handover(&mut self, now: Moment) {
        if self.probation.is_none_or(|probation| now >= probation.until) {
            let relapses = self.probation.map_or(0, |last| (last.relapses + 1).min(PROBATIONS.len() - 1));
            self.probation = Some(Probation { until: now + PROBATIONS[relapses], relapses });
        }
    }

    /// A leader compares itself at its best with its neighbours at their worst, but for one sample each. So a hiccup moves no
    /// lead, and nor does a spell that strikes all, although their words come late.
    fn at_best(&self) -> u16 {
        *{ self.samples }.select_nth_unstable(1).1
    }

    fn at_worst(&self) -> u16 {
        *{ self.samples }.select_nth_unstable(SAMPLES - 2).1
    }

    fn of_peer(&self, peer: ServerId) -> u16 {
        self.peers.get(&peer).map_or(0, |&(_, percent)| percent)
    }
}

fn is_starved_beside(percent: u16, other_percent: u16) -> bool {
    u32::from(percent) >= STARVED_PERCENT_MIN.max(GAP * u32::from(other_percent))
}
