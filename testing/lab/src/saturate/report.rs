//! What a saturation run found, as JSON and as text.

use std::fmt;

use serde::Serialize;

use super::{Options, postgres, seamline};
use crate::machine::Cores;

/// A store that uses less of its cores than this is held back by something other than CPU.
const BUSY_SHARE_MIN: f64 = 0.75;

/// All the figures. One that was not measured is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    summary: Summary,
    options: Options,
    seamline: seamline::Findings,
    postgres: Option<postgres::Findings>,
}

#[derive(Debug, Serialize)]
struct Summary {
    /// Whether the figures are of a step that kept up. If none did, they are of the last one tried.
    sustained: bool,
    sales_per_s: Option<f64>,
    server_cpu_us_per_sale: Option<f64>,
    tap_to_gate_p50_ms: Option<f64>,
    tap_to_gate_p99_ms: Option<f64>,
    generator_cores_used: Option<f64>,
    postgres_sales_per_s: Option<f64>,
    postgres_cpu_us_per_sale: Option<f64>,
    /// Seamline's over PostgreSQL's, so more is better.
    rate_ratio: Option<f64>,
    sales_per_cpu_s_ratio: Option<f64>,
}

impl Report {
    pub(super) fn new(
        options: Options,
        seamline: seamline::Findings,
        postgres: Option<postgres::Findings>,
    ) -> Self {
        let (best, shown) = (seamline.best.as_ref(), seamline.best.as_ref().or(seamline.steps.last()));
        let postgres_sales_per_s = postgres.as_ref().map(|found| found.fastest.sales_per_s);
        let postgres_cpu_us_per_sale =
            postgres.as_ref().and_then(|found| found.cheapest.server_cpu_us_per_sale);
        let summary = Summary {
            sustained: best.is_some(),
            sales_per_s: shown.map(|step| step.sales_per_s),
            server_cpu_us_per_sale: shown.and_then(|step| step.server_cpu_us_per_sale),
            tap_to_gate_p50_ms: shown.map(|step| step.lag_p50_ms),
            tap_to_gate_p99_ms: shown.map(|step| step.lag_p99_ms),
            generator_cores_used: shown.map(|step| step.generator_cores_used),
            postgres_sales_per_s,
            postgres_cpu_us_per_sale,
            rate_ratio: best.and_then(|step| Some(step.sales_per_s / postgres_sales_per_s?)),
            sales_per_cpu_s_ratio: best
                .and_then(|step| Some(postgres_cpu_us_per_sale? / step.server_cpu_us_per_sale?)),
        };
        Self { summary, options, seamline, postgres }
    }
}

impl fmt::Display for Report {
    /// The last line stands alone, for scripts.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.seamline.best {
            Some(best) => writeln!(f, "Seamline: {best}")?,
            None => writeln!(f, "Seamline kept up with no rate that was tried.")?,
        }
        if let Some(postgres::Findings { version, fastest, cheapest, .. }) = &self.postgres {
            writeln!(f, "PostgreSQL {version}\n  at its fastest: {fastest}\n  at its cheapest: {cheapest}")?;
            let cores = self.options.cores.as_ref().map_or(0, Cores::count) as f64;
            let is_idle = fastest.server_cores_used.is_some_and(|used| used < cores * BUSY_SHARE_MIN);
            if is_idle && self.options.rate.is_none() {
                writeln!(
                    f,
                    "  It left cores idle, waiting for locks or the disk, so rate_ratio flatters Seamline."
                )?;
            }
        }
        let summary = &self.summary;
        let figures = [
            ("sales_per_s", summary.sales_per_s, 0),
            ("server_cpu_us_per_sale", summary.server_cpu_us_per_sale, 1),
            ("tap_to_gate_p99_ms", summary.tap_to_gate_p99_ms, 0),
            ("generator_cores_used", summary.generator_cores_used, 1),
            ("postgres_sales_per_s", summary.postgres_sales_per_s, 0),
            ("postgres_cpu_us_per_sale", summary.postgres_cpu_us_per_sale, 1),
            ("rate_ratio", summary.rate_ratio, 2),
            ("sales_per_cpu_s_ratio", summary.sales_per_cpu_s_ratio, 2),
        ];
        write!(f, "sustained={}", summary.sustained)?;
        for (key, figure, decimals) in figures {
            figure.map_or(Ok(()), |figure| write!(f, " {key}={figure:.decimals$}"))?;
        }
        Ok(())
    }
}
