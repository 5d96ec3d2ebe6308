//! What the judge concludes, for people and as JSON.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use crate::Rule;

/// The judgement of one record.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// For every rule, how often it was put to the test and how often it failed.
    pub tallies: Vec<Tally>,
    /// The first few violations of each rule, explained.
    pub violations: Vec<Violation>,
    /// Evidence that the record should have and lacks. Rules that needed it were not applied.
    pub gaps: Vec<String>,
    /// What a reader should know in weighing this verdict.
    pub caveats: Vec<String>,
    /// What was still going on when the final reads were taken, and reads that failed. It excuses no violation, and
    /// rules out a pass: what had yet to arrive was never judged.
    pub unrest: Vec<String>,
    /// Whether all replicas that were compared in the end agreed. `None` if none were compared.
    pub converged: Option<bool>,
    /// Units with no received sale that are with a device that is away, or was wiped or rolled back.
    pub stranded_units: Option<u64>,
    /// Other unsold units that are neither free nor spendable by a live device.
    pub leaked_units: Option<u64>,
    /// Saved edits that never left a device that was wiped or rolled back, or is away. The promises allow this.
    pub edits_lost_with_devices: u64,
}

/// How one rule fared.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Tally {
    /// The rule.
    pub rule: Rule,
    /// The instances that were looked at. With none, the record says nothing about the rule.
    pub checked: u64,
    /// The sales, items or reads that broke it. Each counts once, however many devices saw it.
    pub violated: u64,
}

/// A broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The promise's number.
    pub promise: u8,
    /// The rule that follows from it, and was broken.
    pub rule: Rule,
    /// What went wrong.
    pub summary: String,
    /// The lines of the record that show it, earliest first.
    pub evidence: Vec<Evidence>,
}

/// One line of a record, and what it says.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    /// Its time on the record's clock.
    pub at_us: i64,
    /// The file that it is in.
    pub file: PathBuf,
    /// Its number there, from 1.
    pub line: u32,
    /// What it says.
    pub says: String,
}

impl Verdict {
    /// The number of violations, including those that are not explained.
    pub fn violation_count(&self) -> u64 {
        self.tallies.iter().map(|tally| tally.violated).sum()
    }

    /// The rules that were never put to the test. A pass says nothing about them.
    pub fn unexercised(&self) -> Vec<Rule> {
        self.tallies.iter().filter(|tally| tally.checked == 0).map(|tally| tally.rule).collect()
    }

    /// Whether the record breaks no promise, and has the evidence to say so.
    pub fn passed(&self) -> bool {
        self.violation_count() == 0 && self.gaps.is_empty() && self.unrest.is_empty()
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "promise {} is broken ({}): {}", self.promise, self.rule, self.summary)?;
        for Evidence { at_us, file, line, says } in &self.evidence {
            let file = file.file_name().unwrap_or_default().display();
            writeln!(out, "  {:>12.6} s  {says}  [{file}:{line}]", *at_us as f64 / 1e6)?;
        }
        Ok(())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fn figure(value: Option<impl ToString>) -> String {
            value.map_or_else(|| "unknown".to_owned(), |value| value.to_string())
        }
        self.violations.iter().try_for_each(|violation| writeln!(out, "{violation}"))?;
        writeln!(out, "promise  {:<24} {:>12} {:>9}", "rule", "checked", "violated")?;
        for Tally { rule, checked, violated } in &self.tallies {
            let warning = if *checked == 0 { "  NEVER EXERCISED" } else { "" };
            writeln!(out, "{:>7}  {rule:<24} {checked:>12} {violated:>9}{warning}", rule.promise())?;
        }
        writeln!(
            out,
            "\nconverged: {}; stranded units: {}; leaked units: {}; edits lost with their devices: {}",
            figure(self.converged),
            figure(self.stranded_units),
            figure(self.leaked_units),
            self.edits_lost_with_devices,
        )?;
        self.caveats.iter().try_for_each(|caveat| writeln!(out, "note: {caveat}"))?;
        self.gaps.iter().try_for_each(|gap| writeln!(out, "gap in the evidence: {gap}"))?;
        self.unrest.iter().try_for_each(|what| writeln!(out, "not at rest: {what}"))?;
        let unexercised: Vec<_> = self.unexercised().iter().map(Rule::to_string).collect();
        match self.violation_count() {
            0 if self.passed() && !unexercised.is_empty() => {
                write!(
                    out,
                    "PASSED, but this run NEVER EXERCISED, and says nothing of: {}",
                    unexercised.join(", ")
                )
            }
            0 if self.passed() => write!(out, "PASSED"),
            0 => write!(out, "NOT PROVEN: no violation, but too little evidence"),
            count if self.unrest.is_empty() => write!(out, "FAILED: {count} violations"),
            count => write!(
                out,
                "FAILED: {count} violations. The fleet was not at rest, so any that cite a final read may be only lag"
            ),
        }
    }
}
