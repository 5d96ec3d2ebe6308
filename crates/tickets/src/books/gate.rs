//! The gate list: what to admit, and who has been.
//!
//! Gates that are out of contact can both admit one ticket, and nothing can prevent that. So a scan is never
//! refused or overwritten. Every reader sorts the scans the same way, and flags all but the first admission.

use seamline_device::Entry;
use serde::{Deserialize, Serialize};

use super::pages::Page;
use super::{Broken, Line, Slot};
use crate::{Name, SaleName};

/// A sale, as a gate sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Ticket {
    /// Its name.
    pub sale: SaleName,
    /// Its lines, ended ones included.
    pub lines: Vec<Line<Admission>>,
    /// Its scans, the earliest first.
    pub scans: Vec<Scan>,
}

/// One line, as a gate sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The item.
    pub item: String,
    /// How many units of it.
    pub count: u64,
    /// For seats, their labels.
    pub seats: Vec<String>,
    /// Whether it lets its holder in. A T-shirt is on the list, but does not.
    pub admits: bool,
}

/// One showing of a ticket at a gate.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Scan {
    /// The id that its gate's app chose.
    pub id: Name,
    /// The same with its stamp, which no other scan has.
    pub stamped_id: Name,
    /// What its gate said at the time.
    pub verdict: Verdict,
    /// Whether staff should look into it: it is not the first admission, or no line admits any more.
    pub flagged: bool,
}

/// What a gate says of a ticket on its list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Come in.
    Admitted,
    /// It has been admitted before.
    Duplicate,
    /// No valid line admits: it was refunded, or is a receipt for something else.
    Void,
}

/// The fields are in the order by which scans are sorted.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ScanRow {
    /// How many scans its gate could see. A scan that saw another also saw all that the other did, so it
    /// sorts later however wrong the clocks are.
    pub scans_seen: usize,
    /// The gate's clock, since 1970.
    pub clock_ms: u64,
    pub verdict: Verdict,
}

impl Ticket {
    /// The tickets in some rows of one gate list.
    pub fn read_all(entries: &[Entry]) -> impl Iterator<Item = Result<Self, Broken>> + use<> {
        Page::collect(entries).into_values().map(Self::read)
    }

    pub(super) fn read(page: Page) -> Result<Self, Broken> {
        let lines = page.lines(page.head()?)?;
        let mut rows: Vec<(ScanRow, Name)> =
            page.readable(Slot::Scan).into_iter().map(|(id, row)| (row, id)).collect();
        rows.sort();
        let is_valid = admits(&lines);
        let admission =
            rows.iter().position(|(row, _)| row.verdict == Verdict::Admitted).filter(|_| is_valid);
        let scan = |(index, (row, id)): (usize, (ScanRow, Name))| Scan {
            id: id.unstamped(),
            stamped_id: id,
            verdict: row.verdict,
            flagged: admission != Some(index),
        };
        Ok(Self { sale: page.sale, lines, scans: rows.into_iter().enumerate().map(scan).collect() })
    }

    /// What a gate that saw this would say to one more scan.
    pub fn verdict(&self) -> Verdict {
        if !admits(&self.lines) {
            Verdict::Void
        } else if self.scans.iter().any(|scan| scan.verdict == Verdict::Admitted) {
            Verdict::Duplicate
        } else {
            Verdict::Admitted
        }
    }
}

fn admits(lines: &[Line<Admission>]) -> bool {
    lines.iter().any(|line| line.detail.admits && !line.ended)
}
