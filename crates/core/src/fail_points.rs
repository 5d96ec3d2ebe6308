//! Fail points: known bugs, each written beside the rule that it breaks, which show that the tests can still fail.
//!
//! They exist only under `--cfg fail_points`, which `scripts/fail-points` sets. That is not a cargo feature, because
//! cargo would unify a feature of the simulator's into the product. In any other build a fail point is the constant
//! `false`: the compiler still checks the bug's code, and then drops it.

use std::cell::Cell;

/// Whether this build has its fail points.
pub const ARE_BUILT: bool = cfg!(fail_points);

thread_local! {
    /// A simulated world lives on one thread, so each thread can try a different bug.
    static CHOSEN: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Whether to commit the bug with this name. Always `false` in the product.
///
/// ```
/// # use seamline_core::fail_point;
/// # let (acknowledged, number) = (1, 2);
/// let is_safe = number <= acknowledged || fail_point!("receipt-from-one-disk");
/// # assert!(!is_safe);
/// ```
#[macro_export]
macro_rules! fail_point {
    ($name:literal) => {
        $crate::fail_points::ARE_BUILT && $crate::fail_points::is_on(concat!("fail_point:", $name))
    };
}

/// Runs `work` with the named fail point on, in this thread.
pub fn with<T>(name: &'static str, work: impl FnOnce() -> T) -> T {
    struct TurnOff;
    impl Drop for TurnOff {
        fn drop(&mut self) {
            CHOSEN.set(None);
        }
    }
    CHOSEN.set(Some(name));
    let _even_after_a_panic = TurnOff;
    work()
}

/// Whether this thread is trying a bug. Always `false` in the product.
pub fn is_any_on() -> bool {
    ARE_BUILT && CHOSEN.get().is_some()
}

/// Never inlined, so that a binary with a fail point has its label as text, where a test can look for it.
#[doc(hidden)]
#[inline(never)]
pub fn is_on(label: &'static str) -> bool {
    CHOSEN.get().is_some_and(|name| label.strip_suffix(name).is_some_and(|rest| rest.ends_with(':')))
}
