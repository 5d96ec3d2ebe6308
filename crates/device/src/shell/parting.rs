//! Rows that a device writes only when it [moves](super::moving). Its old id is then revoked, as a stolen device's is. But a
//! thief has no token to move with, so these rows tell others what the device did while it was in the right hands.
//!
//! Where its role may not write such a row, it writes one that any thief could too. That counts only with its successor's signature.

use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::{Format, Scope, codec};
use seamline_link::{Notary, Signatory};

use super::Device;
use crate::{Entry, Error};

const MEMO_PREFIX: &str = "parting/";
const PURPOSE: &str = "parting";
const GROUP_ROWS: usize = 64;

impl Device {
    /// Has a move create an empty row under a prefix, if the role then allows that. Its key is new, and ends with the device's tag.
    /// Otherwise the row goes under `signed_prefix`, with a slash after that tag, and has the successor's signature.
    #[doc(hidden)]
    pub fn plan_parting_row(&self, scope: Scope, prefix: &str, signed_prefix: &str) -> Result<(), Error> {
        self.save_memo_with(&memo_name(scope, prefix), &(scope, prefix, signed_prefix))
    }

    /// Who has signed a parting row. It takes no lock, so a closure may call it.
    #[doc(hidden)]
    pub fn successor_in(&self, entry: &Entry) -> Option<Signatory> {
        let (successor, statement) = self.verify(PURPOSE, entry.value()?).ok()?;
        (statement == codec::encode(&(entry.scope, &entry.key))).then_some(successor)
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
    pub(super) fn write_parting_rows(&self, successor: &Notary) -> Result<(), Error> {
        let (topology, identity) = (self.topology()?, self.identity());
        for memos in self.peek(|view| view.memos(MEMO_PREFIX, usize::MAX))?.chunks(GROUP_ROWS) {
            let written = self.commit(|transaction| {
                let dot = transaction.dot();
                for (_, memo) in memos {
                    let (scope, prefix, signed_prefix): (Scope, String, String) = codec::decode(memo)?;
                    let ending = format!("{}{:x}{}", dot.writer.tag(), dot.sequence, identity.device.tag());
                    let (key, signed_key) = (prefix + &ending, format!("{signed_prefix}{ending}/"));
                    let may_write = |key: &str| {
                        key.len() <= KEY_BYTES_MAX
                            && topology.scopes.contains_key(&scope)
                            && topology.permit(identity).may_write(scope, key)
                    };
                    if may_write(&key) {
                        transaction.put_unrecorded(scope, &key, "")?;
                    } else if may_write(&signed_key) {
                        let signature = successor.sign(PURPOSE, &codec::encode(&(scope, &signed_key)));
                        transaction.put_unrecorded(scope, &signed_key, signature)?;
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
