//! The log as history, for retention and backups: replaying and forgetting it.

use seamline_core::{Group, Position, Scope, codec};
use seamline_store::Frontier;
use seamline_store::disk::{Result, Volume};

use super::Lanes;
use crate::status::Condition;

impl Lanes {
    /// For scopes that are whole as of `from`, about `bytes_max` of the groups that bring them to `to`, and whether
    /// there are more. Advances `from` past them. None if the log no longer reaches back that far.
    pub fn replay(
        &mut self,
        is_chosen: impl Fn(Scope) -> bool,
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
            if batch.contents.touches(&is_chosen) {
                let before = self.readers.bytes;
                let plain = self.readers.read(&batch, &self.log)?;
                bytes += (batch.contents.bytes as usize).max(self.readers.bytes - before);
                let unpacked = self.unpacker.unpack(&batch.contents, plain.map(Into::into), &is_chosen);
                groups.extend(unpacked.map_err(Volume::Lanes.damaged())?);
            }
            from.advance(position);
        }
        Ok(Some((groups, missing.next().is_some())))
    }

    /// Deletes some of the log below `bound`, which must be at or below both the floor and this server's checkpoint.
    ///
    /// The log up to `erased_at` may have erased values. So its file is ended, and it goes however little log is left then.
    pub fn prune(&mut self, bound: &Frontier, erased_at: Option<Position>) -> Result<()> {
        // Until it has caught up, what is stranded in the oldest files may be the only copy.
        if self.log.has_stranded() && self.condition != Condition::Serving {
            return Ok(());
        }
        let Some(erased_at) = erased_at.filter(|&cut| self.log.has_file_from_before(cut)) else {
            return self.log.prune(bound, self.tuning.log_bytes_min);
        };
        self.log.end_file_after(erased_at)?;
        self.log.prune(bound, 0)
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
}
