//! Rows that a device writes only when it [moves](super::moving). Its old id is then revoked, as a stolen device's is. But a
//! thief has no token to move with, so these rows tell others what the device did while it was in the right hands.

use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::{Format, Scope, codec};

use super::Device;
use crate::Error;

const MEMO_PREFIX: &str = "parting/";
const GROUP_ROWS: usize = 64;

impl Device {
    /// Has a move create an empty row under a prefix, if the role then allows that. Its key is new, and ends with the device's tag.
    #[doc(hidden)]
    pub fn plan_parting_row(&self, scope: Scope, prefix: &str) -> Result<(), Error> {
        self.save_memo_with(&memo_name(scope, prefix), &(scope, prefix))
    }

    /// Undoes [`Self::plan_parting_row`] for all that is under a prefix.
    #[doc(hidden)]
    pub fn forget_parting_rows(&self, scope: Scope, prefix: &str) -> Result<(), Error> {
        self.forget_memos_at_once(&memo_name(scope, prefix))
    }

    pub(super) fn has_parting_rows(&self) -> Result<bool, Error> {
        Ok(self.format()? >= Format::V35 && !self.peek(|view| view.memos(MEMO_PREFIX, 1))?.is_empty())
    }

    /// A move that is tried again writes them again, under other keys, since a role may only be allowed to create them.
    pub(super) fn write_parting_rows(&self) -> Result<(), Error> {
        let (topology, identity) = (self.topology()?, self.identity());
        for memos in self.peek(|view| view.memos(MEMO_PREFIX, usize::MAX))?.chunks(GROUP_ROWS) {
            let written = self.commit(|transaction| {
                let dot = transaction.dot();
                for (_, memo) in memos {
                    let (scope, prefix): (Scope, String) = codec::decode(memo)?;
                    let key =
                        format!("{prefix}{}{:x}{}", dot.writer.tag(), dot.sequence, identity.device.tag());
                    if key.len() <= KEY_BYTES_MAX
                        && topology.scopes.contains_key(&scope)
                        && topology.permit(identity).may_write(scope, &key)
                    {
                        transaction.put_unrecorded(scope, &key, "")?;
                    }
                }
                Ok::<_, Error>(())
            });
            drop(written?);
        }
        Ok(())
    }
}

fn memo_name(scope: Scope, prefix: &str) -> String {
    format!("{MEMO_PREFIX}{scope} {prefix}")
}
