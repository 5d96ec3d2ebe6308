//! The `[expect]` table: bounds on the figures of the report.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// What one figure should stay within.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    /// The least that it may be.
    pub min: Option<f64>,
    /// The most that it may be.
    pub max: Option<f64>,
}

impl Bound {
    /// Whether a figure of the report is within bounds. One that was not measured never is.
    pub fn admits(&self, figure: &Value) -> bool {
        let number = figure.as_f64().or(figure.as_bool().map(f64::from));
        number.is_some_and(|number| {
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

    use super::*;

    #[test]
    fn a_figure_that_was_not_measured_is_a_miss() {
        let bound = Bound { min: None, max: Some(250.0) };
        assert!(bound.admits(&json!(250)));
        assert!(!bound.admits(&json!(250.1)));
        assert!(!bound.admits(&Value::Null));
    }
}
