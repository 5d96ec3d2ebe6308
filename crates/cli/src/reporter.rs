//! Prints what the operator's actions have to say.

use std::{fmt, io};

use futures::future::BoxFuture;
use indicatif::ProgressDrawTarget;
use seamline_operator::Reporter;

use crate::signals::stop_signal;

pub struct Terminal;

/// For a command whose standard output carries data.
pub struct StandardError;

impl Reporter for StandardError {
    fn say(&self, text: fmt::Arguments<'_>) {
        Terminal.warn(text);
    }

    fn warn(&self, text: fmt::Arguments<'_>) {
        Terminal.warn(text);
    }

    fn progress_target(&self) -> ProgressDrawTarget {
        Terminal.progress_target()
    }

    fn interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        Terminal.interruption()
    }
}

impl Reporter for Terminal {
    fn say(&self, text: fmt::Arguments<'_>) {
        println!("{text}");
    }

    fn warn(&self, text: fmt::Arguments<'_>) {
        eprintln!("{text}");
    }

    /// Nothing is drawn unless standard error is a terminal.
    fn progress_target(&self) -> ProgressDrawTarget {
        ProgressDrawTarget::stderr()
    }

    fn interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        Ok(Box::pin(stop_signal()?))
    }
}
