//! The totals in a server's `GET /metrics`, which say where its own time goes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a server's clocks had added up to at one moment. They start from zero in each of its runs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Meters {
    /// When.
    pub at_s: f64,
    /// By the name and the label of each series, such as `sync_seconds_sum{volume="log"}`.
    pub totals: BTreeMap<String, f64>,
}

impl Meters {
    /// Keeps the totals of seconds, and the histograms' sums and counts.
    pub fn parse(at_s: f64, text: &str) -> Self {
        let total = |line: &str| {
            let (series, value) = line.strip_prefix("seamline_")?.rsplit_once(' ')?;
            let is_total =
                ["_seconds_total", "_seconds_sum", "_seconds_count"].iter().any(|it| series.contains(it));
            is_total.then_some((series.to_owned(), value.parse().ok()?))
        };
        Self { at_s, totals: text.lines().filter_map(total).collect() }
    }
}
