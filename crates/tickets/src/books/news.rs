//! What a change to the books means, told from the changed rows alone.
//!
//! Every gate of a site hears of every sale, so this is the busiest path on a device. It reads nothing more.

use seamline_core::Units;
use seamline_device::{Entry, PendingRow, PendingState};

use super::line::EndRow;
use super::{Ending, Slot, key};
use crate::{Name, SaleName};

/// One thing that has happened to a sale.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum News {
    /// It is confirmed.
    Sold,
    /// It is waiting for rights.
    Pending,
    /// It was pending, and the rights could not be had.
    Declined,
    /// An upgrade added this line.
    Added(Name),
    /// This line was refunded or upgraded away, all at once.
    Ended(Name),
    /// These places of this line were. The line has ended once all of them have.
    PlacesEnded(Name, Units),
    /// One large refund ended all or part of each of these lines.
    SeveralEnded(Vec<(Name, Ending)>),
    /// It has this note.
    Noted(Name),
    /// It has this scan.
    Scanned(Name),
}

impl News {
    /// What a row of any book says, and of which sale.
    pub fn of(entry: &Entry) -> Option<(SaleName, Self)> {
        let ((sale, slot), value) = key::parse(entry.scope, &entry.key).zip(entry.row.value())?;
        let news = match slot {
            Slot::Sale => Self::Sold,
            Slot::Pending => match PendingRow::decode(value)?.state {
                PendingState::Pending => Self::Pending,
                PendingState::Declined(_) => Self::Declined,
                // The sale's own row says so, in the same group.
                PendingState::Confirmed => return None,
            },
            Slot::Added(line) => Self::Added(line),
            Slot::Ended { line, .. } => match EndRow::read(value) {
                row if row.others.is_empty() => Self::of_ending(line, &row.ending),
                row => Self::SeveralEnded(row.endings(line).collect()),
            },
            // The other books say what it was for.
            Slot::Payment(_) => return None,
            Slot::Note(_) if seamline_core::lasting_erasure::is_marker(&entry.key, value) => return None,
            Slot::Note(id) => Self::Noted(id.unstamped()),
            Slot::Scan(id) => Self::Scanned(id.unstamped()),
        };
        Some((sale, news))
    }

    /// What the ending of one line says.
    pub fn of_ending(line: Name, ending: &Ending) -> Self {
        match ending.part() {
            Some(places) => Self::PlacesEnded(line, places.clone()),
            None => Self::Ended(line),
        }
    }
}
