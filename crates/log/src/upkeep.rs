//! The log as history, for retention and backups: replaying, checking and forgetting it.

use seamline_core::{Group, Scope, codec};
use seamline_store::disk::{Result, Volume};
use seamline_store::{Frontier, Unchecked};

use super::Lanes;
use crate::status::Condition;

impl Lanes {
    /// For a scope that is whole as of `from`, about `bytes_max` of the groups that bring it to `to`, and whether
    /// there are more. Advances `from` past them. None if the log no longer reaches back that far.
    pub fn replay(
        &mut self,
        scope: Scope,
        from: &mut Frontier,
        to: &Frontier,
        bytes_max: usize,
    ) -> Result<Option<(Vec<Group>, bool)>> {
        let Some(missing) = self.log.after(from) else { return Ok(None) };
        let mut missing = missing.filter(|&position| to.includes(position));
        let (mut groups, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && let Some(position) = missing.next()
        {
            let batch = self.log.read(position)?;
            bytes += codec::encoded_len(&batch);
            if batch.contents.scopes.contains(&scope) {
                bytes += batch.contents.bytes as usize;
                let unpacked = self.packer.unpack(&batch.contents, |other| other == scope);
                groups.extend(unpacked.map_err(Volume::Lanes.damaged())?);
            }
            from.advance(position);
        }
        Ok(Some((groups, missing.next().is_some())))
    }

    /// What the log no longer has, or never had.
    pub fn base(&self) -> Frontier {
        self.log.base()
    }

    /// Deletes some of the log below `bound`, which must be at or below both the floor and this server's checkpoint.
    pub fn prune(&mut self, bound: &Frontier) -> Result<()> {
        // Until it has caught up, what is stranded in the oldest files may be the only copy.
        if self.log.has_stranded() && self.condition != Condition::Serving {
            return Ok(());
        }
        self.log.prune(bound, self.tuning.log_bytes_min)
    }

    /// The whole log as it is now, for [`Self::check`].
    pub fn unchecked(&self) -> Unchecked {
        self.log.records().unchecked()
    }

    /// See [`seamline_store::Records::check`].
    pub fn check(&self, unchecked: &mut Unchecked, bytes_max: usize) -> Result<bool> {
        self.log.records().check(unchecked, bytes_max)
    }

    /// Gives up on history that is below the floor, or lost. Whatever the log does have, it keeps: it may be a second copy.
    pub fn skip_to(&mut self, base: &Frontier) -> Result<()> {
        let missing: Frontier = base.beyond(self.log.held()).collect();
        if missing != Frontier::default() {
            self.log.skip_to(base)?;
            if self.own.skip_to(&missing) {
                tracing::warn!("this server is below the floor");
                self.has_skipped = true;
            }
        }
        Ok(())
    }

    /// Whether the log has skipped batches since the last call. If so, every scope here is out of date for good.
    pub fn take_skipped(&mut self) -> bool {
        std::mem::take(&mut self.has_skipped)
    }
}
