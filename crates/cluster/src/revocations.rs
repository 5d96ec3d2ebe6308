//! The [signed revocations](Revocation) that hold at a server before the root's seam has agreed them.
//!
//! They are laid over the agreed placement wherever a device's standing is asked for. The root's leader decrees whatever the
//! two differ by, as it does any other step. So a reinstatement answers just those that its own server had.

use seamline_core::{DeviceId, Revocation, Topology};
use seamline_store::State;
use seamline_store::disk::Result;

use crate::rulings::numbers_of;
use crate::{ClusterMap, Placement, Ruling};

impl ClusterMap {
    /// Takes in those of the latest cut. Returns whether there was any news.
    pub fn read_revocations(&mut self, state: &State) -> Result<bool> {
        let (root, mut revocations) = (self.topology().root, Vec::new());
        if !state.hosts(root) {
            return Ok(false);
        }
        for (_, row) in state.rows(root, Revocation::PREFIX, None, usize::MAX)? {
            revocations.extend(Revocation::all_of_row(&row).map(|it| (it.device, it.number)));
        }
        revocations.sort_unstable();
        let is_news = revocations != self.revocations;
        self.revocations = revocations;
        Ok(is_news)
    }

    /// The ruling on a device that holds at this server.
    pub fn ruling_on(&self, device: DeviceId) -> Option<Ruling> {
        let agreed = self.placement.rulings.on(device);
        let signed = numbers_of(&self.revocations, device);
        let is_overruled =
            signed.iter().any(|&(_, number)| !self.placement.rulings.has_revocation(device, number));
        if is_overruled && agreed != Some(Ruling::Discarded) { Some(Ruling::Revoked) } else { agreed }
    }

    /// Whether some hold here that the agreed placement lacks.
    pub fn has_unagreed_revocations(&self) -> bool {
        self.unagreed().next().is_some()
    }

    /// The agreed placement with those added, and still with its version.
    pub fn placement_in_force(&self) -> Placement {
        let mut placement = self.placement.clone();
        for (device, number) in self.unagreed() {
            placement.rulings.take_revocation(device, number);
            placement.topology.revoked.insert(device);
        }
        placement
    }

    /// The same for the part that devices are told.
    pub fn topology_in_force(&self) -> Topology {
        let mut topology = self.topology().clone();
        topology.revoked.extend(self.unagreed().map(|(device, _)| device));
        topology
    }

    fn unagreed(&self) -> impl Iterator<Item = (DeviceId, u32)> {
        let signed = self.revocations.iter().copied();
        signed.filter(|&(device, number)| !self.placement.rulings.has_revocation(device, number))
    }
}
