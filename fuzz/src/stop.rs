//! The panics that are not counted as failures.
//!
//! A seam stops its server if its own rows pass every checksum and yet cannot be decoded or do not add up, because
//! carrying on could sell units twice. Only targets that forge a trusted disk or backup may meet that.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

const BOOKKEEPING: &str = "server/src/seam/decide/";

/// Does work that may end in an error, or in such a panic. Any other panic still reaches the fuzzer.
pub fn may_stop<T>(work: impl FnOnce() -> T) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !panic.location().is_some_and(|location| location.file().contains(BOOKKEEPING)) {
                report(panic);
            }
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(work)).ok();
}
