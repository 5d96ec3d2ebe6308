//! When one backup may take the place of another.
//!
//! Devices drop the edits that a backup has, so its file may be their only copy. A backup therefore replaces only a backup
//! of its own cluster, all of which it has.

use seamline_store::Frontier;
use serde::{Deserialize, Serialize};

use super::Label;

/// What a restored cluster began with, as cuts of the incarnations before it. Its own cuts do not say.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Heritage(Frontier);

/// Why a backup does not replace a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Irreplaceable {
    #[error("that file is no backup that this release can read")]
    NoBackup,
    #[error("that file is the backup of another cluster")]
    OtherCluster,
    #[error("this backup has only old rows of some scope, so it replaces no other")]
    OldRows,
    #[error("a partial backup replaces only an earlier partial one, all of which it has")]
    Partial,
    #[error(
        "this backup is short, since it may lack edits that had receipts, so it replaces only another short one"
    )]
    Short,
    #[error("that backup may have edits which this one lacks, as after the restore of an earlier backup")]
    Fuller,
}

impl Label {
    /// What a cluster has that is restored from this backup. It takes that of the backup's own cluster, if that is known.
    pub fn heritage(&self, Heritage(mut frontier): Heritage) -> Heritage {
        // A backup of format 33 has only its cut.
        frontier.extend([self.cut]);
        frontier.extend(self.extent.frontier.positions());
        if self.extent.has_old_rows { Heritage::default() } else { Heritage(frontier) }
    }

    /// Fails unless this backup can take the other's place in any restore. `heritage` is that of this one's cluster.
    pub fn check_supersedes(&self, other: &Self, Heritage(heritage): &Heritage) -> Result<(), Irreplaceable> {
        let has_its_scopes = match (&self.extent.partial, &other.extent.partial) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(own), Some(others)) => {
                other.digests.keys().all(|scope| self.digests.contains_key(scope))
                    && (self.missing_scopes().is_empty() || others.log_base.covers(&own.log_base))
            }
        };
        let is_inherited = self.extent.partial.is_none()
            && other.topology.incarnation < self.topology.incarnation
            && heritage.includes(other.cut);
        if self.cluster != other.cluster {
            Err(Irreplaceable::OtherCluster)
        } else if self.extent.has_old_rows {
            Err(Irreplaceable::OldRows)
        } else if self.is_short() && !other.is_short() {
            Err(Irreplaceable::Short)
        } else if !has_its_scopes {
            Err(Irreplaceable::Partial)
        } else if self.cut != other.cut && !self.extent.frontier.includes(other.cut) && !is_inherited {
            Err(Irreplaceable::Fuller)
        } else {
            Ok(())
        }
    }
}
