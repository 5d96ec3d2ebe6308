//! True seals for rights that no server has granted, so that a test can have a right lost without losing two disks.

use seamline_core::rights::{Seal, SealedRight};
use seamline_core::{Edit, LaneId, Op, Position, ServerId};
use seamline_link::Authority;

use super::{Cluster, RawDevice};

impl RawDevice {
    /// A group's edits, and then for each of its uses the seal of a right to just those units, from a cut that no server has.
    pub fn with_seals(&self, cluster: &Cluster, mut edits: Vec<Edit>) -> Vec<Edit> {
        let secret = Authority::from_pem(&cluster.secret("authority.pem")).unwrap().fingerprint_key();
        let cut = Position { lane: LaneId { server: ServerId(1), nonce: 0 }, number: u64::MAX };
        let seal = |Edit { scope, key, op }: &Edit| {
            let (units, seats) = match op.clone() {
                Op::Spend(units, seats) => (units, seats),
                Op::HandBack(units) => (units, Vec::new()),
                _ => return None,
            };
            let right = SealedRight { key: key.clone(), units, seats, cut, seal: Seal::default() };
            Some(right.sealed(self.id, secret).edit(*scope))
        };
        let seals = Vec::from_iter(edits.iter().filter_map(seal));
        edits.extend(seals);
        edits
    }
}
