//! Faults aimed at one seam. Each needs several things to go wrong in order, which chance alone seldom arranges.

use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::SeamCondition;

use super::devices::Input;
use super::{Happening, World};
use crate::workload::Action;

/// Long enough for an election, and for a few decisions after it.
const PLOT_TIME: Duration = Duration::from_secs(3);

/// The voters of one seam.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cast {
    leader: ServerId,
    followers: [ServerId; 2],
}

impl World {
    /// One follower is cut off, so that decisions rest on the other alone. That one is about to forget them.
    pub(super) fn plot_amnesia(&mut self) -> Option<&'static str> {
        let cast = self.cast()?;
        let ([forgetful, absent], time) = (cast.followers, self.dice.millis(200..=1000));
        self.back_up(forgetful);
        self.links.divide(&[absent], &self.servers(), false, self.now + time);
        self.urge(Action::Sell);
        self.agenda.schedule(self.now + time, Happening::Amnesia(cast));
        None
    }

    /// The leader is cut off in turn, which leaves a majority that knows nothing of its last decisions.
    pub(super) fn finish_amnesia(&mut self, Cast { leader, followers }: Cast) {
        if self.has_faults && self.roll_back(followers[0], Duration::ZERO).is_some() {
            self.coverage.note("fault: a seam's majority forgot its last decisions");
            self.links.divide(&[leader], &self.servers(), false, self.now + PLOT_TIME);
        }
    }

    /// The followers hear only the leader and each other, and nobody else hears them. So they get the leader's last
    /// decisions but not the returns behind those, and then one of them takes over.
    pub(super) fn plot_succession(&mut self) -> Option<&'static str> {
        let Cast { leader, followers } = self.cast()?;
        let mut others = self.servers();
        others.retain(|server| !followers.contains(server));
        self.links.divide(&followers, &others, true, self.now + PLOT_TIME);
        others.retain(|&server| server != leader);
        self.links.divide(&others, &followers, true, self.now + PLOT_TIME);
        self.urge(Action::Refund);
        Some("fault: a seam's followers were left with decisions but not their causes")
    }

    /// The seam of some item, if it has a leader.
    fn cast(&mut self) -> Option<Cast> {
        let scope = self.dice.pick(&self.plan.stock)?.scope;
        let leads = |server: &ServerId| {
            let seams = self.hosts[server].status(self.now).map(|status| status.seams).unwrap_or_default();
            seams.iter().any(|seam| seam.scope == scope && seam.condition == SeamCondition::Leading)
        };
        let (leaders, followers): (Vec<_>, Vec<_>) =
            self.plan.topology.voters(scope).iter().copied().partition(leads);
        Some(Cast { leader: *leaders.first()?, followers: self.dice.shuffled(followers).try_into().ok()? })
    }

    fn urge(&mut self, action: Action) {
        (0..self.handhelds.len()).for_each(|device| self.tell_device(device, Input::Action(action)));
    }
}
