//! A line that says what a long command is doing, and how far it has come.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

use crate::Reporter;

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// A bar that is drawn wherever the reporter says.
pub fn bar(template: &str, length: Option<u64>, reporter: &dyn Reporter) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::with_draw_target(length, reporter.progress_target()).with_style(style)
}

/// A line for work of unknown extent, which goes when it is dropped.
///
/// The text may have `{human_pos}` or `{decimal_bytes}` for the position.
pub fn counter(text: &'static str, reporter: &dyn Reporter) -> ProgressBar {
    let line = bar(&format!("{{spinner}} {text} ({{elapsed}})"), None, reporter);
    line.enable_steady_tick(REDRAW_INTERVAL);
    line
}

/// Shows such a line for as long as some work lasts, unless that ends at once.
pub async fn during<T>(
    work: impl Future<Output = T>,
    text: &'static str,
    position: impl Fn() -> u64,
    reporter: &dyn Reporter,
) -> T {
    let show = async {
        let mut line = None;
        loop {
            tokio::time::sleep(REDRAW_INTERVAL).await;
            line.get_or_insert_with(|| counter(text, reporter)).set_position(position());
        }
    };
    tokio::select! { outcome = work => outcome, never = show => never }
}

/// How far a long command has come. It goes when it is dropped.
pub struct Bar(ProgressBar);

impl Bar {
    pub fn new(reporter: &dyn Reporter) -> Self {
        Self(bar("{msg:10} {wide_bar} {percent:>3}% {elapsed}", None, reporter))
    }

    pub fn show(&self, stage: &'static str, done: u64, all: u64) {
        self.0.set_length(all);
        self.0.set_position(done);
        self.0.set_message(stage);
    }
}
