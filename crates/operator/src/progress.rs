//! A line on the terminal that says what a long command is doing, and how far it has come.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// A line for work of unknown extent, which goes when it is dropped. Nothing is drawn unless standard error is a terminal.
///
/// The text may have `{human_pos}` or `{decimal_bytes}` for the position.
pub fn counter(text: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{spinner}} {text} ({{elapsed}})"));
    let line = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    line.enable_steady_tick(REDRAW_INTERVAL);
    line
}

/// Shows such a line for as long as some work lasts, unless that ends at once.
pub async fn during<T>(work: impl Future<Output = T>, text: &'static str, position: impl Fn() -> u64) -> T {
    let show = async {
        let mut line = None;
        loop {
            tokio::time::sleep(REDRAW_INTERVAL).await;
            line.get_or_insert_with(|| counter(text)).set_position(position());
        }
    };
    tokio::select! { outcome = work => outcome, never = show => never }
}
