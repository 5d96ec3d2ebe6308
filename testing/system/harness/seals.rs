//! True seals for rights that no server has granted, so that a test can have a right lost without losing two disks.

use seamline_core::rights::{Seal, SealedRight, SealedRoot};
use seamline_core::{Bytes, Edit, Incarnation, LaneId, Op, Position, ServerId};
use seamline_link::{Authority, ServerIdentity};

use super::{Cluster, RawDevice};

impl RawDevice {
    /// A group's edits, and then for each of its uses the seal of a right to just those units, from a cut that no server has.
    pub fn with_seals(&self, cluster: &Cluster, edits: Vec<Edit>) -> Vec<Edit> {
        let authority = Authority::from_pem(&cluster.secret("authority.pem")).unwrap();
        self.with_seals_of(&authority.server_identity(ServerId(1), Incarnation::FIRST), edits)
    }

    /// The same with one server's key.
    pub fn with_seals_of(&self, server: &ServerIdentity, mut edits: Vec<Edit>) -> Vec<Edit> {
        let cut = Position { lane: LaneId { server: ServerId(1), nonce: 0 }, number: u64::MAX };
        let seal = |Edit { scope, key, op }: &Edit| {
            let (units, seats) = match op.clone() {
                Op::Spend(units, seats) => (units, seats),
                Op::HandBack(units) => (units, Vec::new()),
                _ => return None,
            };
            let right = SealedRight { key: key.clone(), units, seats, cut, path: Vec::new(), seal: None };
            let root = SealedRoot::Unsigned(right.root(self.id));
            let mut seal = Seal { issuer: server.issuer(), commission: Bytes::new(), root };
            server.sign_seal(&mut seal, true);
            Some(SealedRight { seal: Some(seal), ..right }.edit(*scope))
        };
        let seals = Vec::from_iter(edits.iter().filter_map(seal));
        edits.extend(seals);
        edits
    }
}
