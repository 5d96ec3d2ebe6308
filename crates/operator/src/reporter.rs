//! How an action speaks to whoever asked for it.

use std::{fmt, future, io};

use futures::future::BoxFuture;
use indicatif::ProgressDrawTarget;

/// The caller's side of an action. Each text is a line or more, without the last line break.
pub trait Reporter: Sync {
    /// What was found or done.
    fn say(&self, text: fmt::Arguments<'_>);

    /// A remark beside that: a warning, or how far the work has come.
    fn warn(&self, text: fmt::Arguments<'_>);

    /// Where to draw progress bars.
    fn progress_target(&self) -> ProgressDrawTarget {
        ProgressDrawTarget::hidden()
    }

    /// Ends if the work is called off. An action asks for it just before it makes files that it must not leave behind.
    fn interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        Ok(Box::pin(future::pending()))
    }
}

macro_rules! say {
    ($to:expr, $($text:tt)+) => { $to.say(format_args!($($text)+)) };
}

macro_rules! warn {
    ($to:expr, $($text:tt)+) => { $to.warn(format_args!($($text)+)) };
}
