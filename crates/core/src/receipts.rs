//! What it takes to have all that had a receipt. Only a server's census may say that it does.
//!
//! A group with a receipt is in the logs of two servers: a host of its device's home, and any other. So whoever has all that
//! the members' logs hold can do without one member, and not without two. A server that was removed and not shut out may be
//! one of the two. So may one that has restarted, until it has heard from the other, since it may have lost its copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Format, Scope, ServerId};

/// Whose receipts are wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whose {
    /// Those of every device. A site's rows can be edited from any home.
    Anyone,
    /// Those of the devices of one home. Silent servers do not matter then, as long as none has ever hosted it.
    DevicesOf(Scope),
    /// The same, but for those that a far host gave. That is all of a device's that never calls one. Since format 36.
    GivenByHostsOf(Scope),
}

/// Why some edits that had receipts may be missing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Shortfall {
    /// Two silent servers can give each other's edits receipts.
    #[error("servers {} are silent or out of touch, and may have received edits that no other server has", list(.0))]
    Silent(Vec<ServerId>),
    /// The second cannot tell whether it has lost what it acknowledged for the first.
    #[error(
        "server {0} is silent, and server {1} has started since it last heard from it. If server {1} lost data \
        then, some edits are only on server {0}"
    )]
    Unrepaired(ServerId, ServerId),
    /// As with two silent members, but a removed server is among them. Or one alone that may be parking edits.
    #[error(
        "servers {} are silent, or were removed and are not shut out, and may have received edits that no other server has. \
        Start them, or `seamline cluster shut-out` those whose disks are gone", list(.0)
    )]
    Removed(Vec<ServerId>),
    /// These hosts of the edits' home are in touch. Since format 36.
    #[error("servers {} are in touch, but have yet to merge edits that were parked while a region was down", list(.0))]
    Parked(Vec<ServerId>),
    /// What only that region had received is now on devices alone. Since format 37.
    #[error(
        "{scope} waits for the devices of region {region}, which may have sales and refunds that are neither merged nor parked"
    )]
    #[allow(missing_docs, reason = "the message explains them")]
    RollCall { scope: Scope, region: String },
    /// So is what was received after the backup. It is given last, so the cut has all that any server has. Since format 37.
    #[error(
        "the cluster is recovering from a restore, and devices may have received edits that no server has"
    )]
    Recovering,
}

/// Which servers' logs somebody has all of.
#[derive(Default)]
pub struct Turnout {
    /// Those members, each with the peers that it has caught up with since it started.
    pub heard: BTreeMap<ServerId, Vec<ServerId>>,
    /// The other members.
    pub silent: Vec<ServerId>,
    /// The servers that were removed and are not shut out.
    pub removed: Vec<ServerId>,
}

impl Turnout {
    /// None if those logs have every receipt that came from a server for which `may_have_given` holds.
    pub fn shortfall(&self, may_have_given: impl Fn(ServerId) -> bool) -> Option<Shortfall> {
        let has_pair =
            |servers: &[ServerId]| servers.len() > 1 && servers.iter().any(|&it| may_have_given(it));
        let unheard = [&self.silent[..], &self.removed].concat();
        if has_pair(&self.silent) {
            return Some(Shortfall::Silent(self.silent.clone()));
        } else if has_pair(&unheard) {
            return Some(Shortfall::Removed(unheard));
        }
        self.silent.iter().find_map(|&silent| {
            let mut restarted = self.heard.iter().filter(|(_, peers)| !peers.contains(&silent));
            let (&partner, _) = restarted.find(|(partner, _)| has_pair(&[silent, **partner]))?;
            Some(Shortfall::Unrepaired(silent, partner))
        })
    }
}

/// Some names, with commas between.
pub fn list(names: &[impl ToString]) -> String {
    names.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

impl Shortfall {
    /// What an operator can do about it.
    pub fn remedy(&self) -> String {
        match self {
            Self::Silent(_) | Self::Unrepaired(..) | Self::Removed(_) => {
                "Try again once they are in touch. If one is gone for good, start it with an empty disk, or \
                `seamline cluster replace` it and then `shut-out` it. If a whole region is, use `seamline cluster give-up-region`"
                    .into()
            }
            Self::Parked(_) => {
                "KEEP those disks, and try again. If that region was given up, the edits wait for its devices, which \
                `seamline cluster give-up-region` lists"
                    .into()
            }
            Self::RollCall { region, .. } => format!("`seamline cluster give-up-region {region}` lists them"),
            Self::Recovering => "`seamline cluster recovery` lists them".into(),
        }
    }

    /// The servers whose logs are not known to be in the cut.
    pub fn unheard(&self) -> Vec<ServerId> {
        match self {
            Self::Silent(servers) | Self::Removed(servers) => servers.clone(),
            Self::Unrepaired(silent, _) => vec![*silent],
            Self::Parked(_) | Self::RollCall { .. } | Self::Recovering => Vec::new(),
        }
    }

    /// Whether it lasts until devices have called, so that no wait for servers would end it.
    pub fn awaits_devices(&self) -> bool {
        matches!(self, Self::RollCall { .. } | Self::Recovering)
    }

    /// The nearest that a program of some format can read.
    pub fn readable_at(self, format: Format) -> Self {
        match self {
            Self::RollCall { .. } | Self::Recovering if format < Format::V37 => {
                Self::Parked(Vec::new()).readable_at(format)
            }
            Self::Parked(hosts) if format < Format::V36 => Self::Silent(hosts),
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_servers_matter_to_a_home_only_if_they_or_a_restarted_partner_host_it() {
        let ids = |numbers: &[u16]| Vec::from_iter(numbers.iter().copied().map(ServerId));
        let heard = [(ServerId(1), ids(&[2, 3, 4])), (ServerId(2), ids(&[1, 3]))].into();
        let turnout = Turnout { heard, silent: ids(&[3, 4]), removed: ids(&[5]) };
        let if_hosted_by = |host| turnout.shortfall(|server| server == ServerId(host));
        assert_eq!(if_hosted_by(1), None);
        assert_eq!(if_hosted_by(2), Some(Shortfall::Unrepaired(ServerId(4), ServerId(2))));
        assert_eq!(if_hosted_by(3), Some(Shortfall::Silent(ids(&[3, 4]))));
        assert_eq!(if_hosted_by(5), Some(Shortfall::Removed(ids(&[3, 4, 5]))));
    }
}
