//! Assertions of the rules that the promises rest on.
//!
//! They are on in release builds, because a replica that has broken one would spread a wrong answer, and stopping
//! costs only time. But every replica runs the same code on the same input. So an invariant must hold whatever a device
//! sends and whatever a disk returns, or one till could stop every server. Those get an error or an alarm instead.

/// Asserts a rule that only a bug of ours can break. It should cost little beside the work that it checks.
///
/// It is silent while a [fail point](crate::fail_points) is on, so that the known bug goes on to do its harm, and the
/// simulator has to show that it can see that from outside.
#[macro_export]
macro_rules! invariant {
    ($holds:expr, $($rule:tt)+) => {
        assert!($holds || $crate::fail_points::is_any_on(), $($rule)+)
    };
}
