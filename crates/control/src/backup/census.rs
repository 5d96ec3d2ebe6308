//! What a backup must include, to have all that had a receipt when it began.
//!
//! A batch with a receipt is in two servers' logs, and they may be any two. So the backup first asks every member what
//! its log holds, and can do without the answer of just one.

use std::collections::BTreeMap;

use seamline_core::{ServerId, Topology, fail_point};
use seamline_store::Frontier;

use super::{Answer, Ask, BackupAnswer, BackupRequest};

/// The members' answers to [`Self::request`].
pub struct Census {
    members: Vec<ServerId>,
    held: Frontier,
    /// For each that has answered, the peers that it has caught up with since it started.
    answered: BTreeMap<ServerId, Vec<ServerId>>,
}

/// Why a backup may lack edits that had receipts.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    /// Two silent servers can give each other's edits receipts.
    #[error("servers {} are silent, and may have received edits that no other server has", list(.0))]
    Silent(Vec<ServerId>),
    /// The second cannot tell whether it has lost what it acknowledged for the first.
    #[error(
        "server {0} is silent, and server {1} has started since it last heard from it. If server {1} lost data \
        then, some edits are only on server {0}"
    )]
    Unrepaired(ServerId, ServerId),
}

fn list(servers: &[ServerId]) -> String {
    servers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", ")
}

impl Census {
    /// Begins one of this topology's members.
    pub fn new(topology: &Topology) -> Self {
        let members = topology.servers.keys().copied().collect();
        Self { members, held: Frontier::default(), answered: BTreeMap::new() }
    }

    /// What to ask each member.
    pub fn request() -> BackupRequest {
        BackupRequest(Ask::Held)
    }

    /// Takes one member's answer.
    pub fn on_answer(&mut self, member: ServerId, answer: BackupAnswer) {
        if let Some(Answer::Held { held, caught_up_with }) = answer.0 {
            self.held.extend(held.positions().filter(|_| !fail_point!("backup-of-any-cut")));
            self.answered.insert(member, caught_up_with);
        }
    }

    /// None if these answers cover every receipt.
    pub fn shortfall(&self) -> Option<Shortfall> {
        let silent: Vec<_> =
            self.members.iter().copied().filter(|it| !self.answered.contains_key(it)).collect();
        match silent[..] {
            [] => None,
            [only] => {
                let (&unrepaired, _) = self.answered.iter().find(|(_, peers)| !peers.contains(&only))?;
                Some(Shortfall::Unrepaired(only, unrepaired))
            }
            _ => Some(Shortfall::Silent(silent)).filter(|_| !fail_point!("backup-ignores-silent-pair")),
        }
    }

    pub(super) fn held(&self) -> &Frontier {
        &self.held
    }
}
