//! The `[expect]` table: bounds on the figures of the report.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Workload;

/// The one figure that a good run may leave unmeasured: there may be too few refunds of items that are being refused.
const MAY_BE_UNMEASURED: &str = "passed_over_p99_ms";

/// What one figure should stay within.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    /// The least that it may be.
    pub min: Option<f64>,
    /// The most that it may be.
    pub max: Option<f64>,
}

impl Workload {
    /// The `[expect]` table, and what follows from it: a limit on tap to gate is a limit on `served_p99_ms` too, so
    /// that it cannot be met by refusing the sales that would be slow.
    pub fn bounds(&self) -> BTreeMap<String, Bound> {
        let mut bounds = self.expect.clone();
        if let Some(max) = self.expect.get("tap_to_gate_p99_ms").and_then(|bound| bound.max) {
            let served = bounds.entry("served_p99_ms".into()).or_insert(Bound { min: None, max: None });
            served.max = Some(served.max.map_or(max, |own| own.min(max)));
        }
        bounds
    }
}

impl Bound {
    /// Whether a figure of the report is within bounds. As a rule, one that was not measured is not.
    pub fn admits(&self, key: &str, figure: &Value) -> bool {
        let number = figure.as_f64().or(figure.as_bool().map(f64::from));
        number.map_or(key == MAY_BE_UNMEASURED, |number| {
            self.min.is_none_or(|min| number >= min) && self.max.is_none_or(|max| number <= max)
        })
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.min, self.max) {
            (Some(min), Some(max)) => write!(formatter, "from {min} to {max}"),
            (Some(min), None) => write!(formatter, "at least {min}"),
            (None, Some(max)) => write!(formatter, "at most {max}"),
            (None, None) => write!(formatter, "any number"),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::example;
    use super::*;

    #[test]
    fn a_figure_that_was_not_measured_is_a_miss() {
        let bound = Bound { min: None, max: Some(250.0) };
        assert!(bound.admits("served_p99_ms", &json!(250)));
        assert!(!bound.admits("served_p99_ms", &json!(250.1)));
        assert!(!bound.admits("served_p99_ms", &Value::Null));
        assert!(bound.admits("passed_over_p99_ms", &Value::Null));
        assert!(!bound.admits("passed_over_p99_ms", &json!(251)));
    }

    #[test]
    fn a_limit_on_tap_to_gate_is_one_on_being_served() {
        assert_eq!(example("offline").bounds()["served_p99_ms"].max, Some(500.0));
        assert!(!example("smoke").bounds().contains_key("served_p99_ms"));
    }
}
