//! Acts: the edits that devices were asked for, and what they answered.

use super::{Change, Changes, Name, Part, SaleId, Units};
use crate::record::DeviceNumber;
use crate::record::reader::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ActId(pub u32);

pub struct Act {
    pub device: DeviceNumber,
    /// Which start of the device's process took it, from 0.
    pub run: u32,
    pub sale: SaleId,
    pub deed: Deed,
    pub sent: Moment,
    pub outcome: Outcome,
}

/// What was asked for. An id that is `None` was left to the device.
pub enum Deed {
    Sell {
        may_pend: bool,
    },
    /// The device settled a pending sale, which nobody asks it to do. It counts as sent when it was told.
    Settle,
    Refund {
        lines: Option<Box<[Name]>>,
        places: Option<Box<[u64]>>,
    },
    Upgrade {
        line: Option<Name>,
        places: Option<Box<[u64]>>,
        new_line: Option<Name>,
    },
    Scan {
        id: Option<Name>,
        day: Name,
        by_code: bool,
        is_exit: bool,
    },
    Note {
        id: Option<Name>,
    },
}

pub enum Outcome {
    Saved(Saved),
    /// Nothing was written. `why` is the reason, the error's code, or a scan's verdict.
    Refused {
        told: Moment,
        why: Name,
    },
    /// The disk failed, so anything or nothing was written.
    Failed,
    /// No answer came, so anything or nothing was written.
    Unanswered,
}

pub struct Saved {
    pub told: Moment,
    pub group: Group,
    pub changes: Changes,
    /// If it is a scan that let someone in, their places.
    pub admitted: Option<Box<Units>>,
    /// Whether it is a scan that turned someone away as being inside already.
    pub is_duplicate: bool,
    /// If it is a scan of a code, that code's line, unless the gate had not heard of it.
    pub listed_line: Option<Name>,
    /// What the till was told to take, or if negative to pay.
    pub amount: i64,
    /// The last saved act that was on the device's disk when this one was written.
    pub previous: Option<ActId>,
    pub fate: Fate,
    /// Whether its process ended before it had a receipt, so that only the device's disk is known to have kept it.
    pub outlived_its_run: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Group {
    pub writer: Name,
    pub sequence: u64,
}

/// What is promised of a saved act.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It has a receipt, so it must survive.
    Received,
    /// It is on the disk of a device that is connected at the end, so it must arrive.
    Kept,
    /// It may have died with its device, or may have been uploaded in time.
    AtRisk,
}

impl Act {
    /// The day at whose gates it was made, if it is a scan.
    pub fn scan_day(&self) -> Option<Name> {
        if let Deed::Scan { day, .. } = self.deed { Some(day) } else { None }
    }

    /// Whether both are scans that let in one person on one day.
    pub fn admitted_the_same_as(&self, other: &Self) -> bool {
        let is_one_day = self.scan_day() == other.scan_day();
        let [one, other] = [self, other].map(|act| act.saved().and_then(|saved| saved.admitted.as_ref()));
        is_one_day && one.zip(other).is_some_and(|(one, other)| !one.is_disjoint(other))
    }

    /// Whether it may be a scan that went by a signature alone, and so has no need of its sale.
    pub fn may_be_on_trust(&self) -> bool {
        matches!(self.deed, Deed::Scan { by_code: true, .. })
            && self.saved().is_none_or(|saved| saved.listed_line.is_none())
    }

    pub fn saved(&self) -> Option<&Saved> {
        match &self.outcome {
            Outcome::Saved(saved) => Some(saved),
            _ => None,
        }
    }

    /// Whether its device said that it had made `change`.
    pub fn made(&self, change: Change) -> bool {
        self.saved().is_some_and(|saved| saved.changes.contains(&change))
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self.outcome, Outcome::Failed | Outcome::Unanswered)
    }

    /// Whether it must be in the final state.
    pub fn is_promised(&self) -> bool {
        self.saved().is_some_and(|saved| saved.fate != Fate::AtRisk)
    }
}

impl Deed {
    /// Whether such a request could lead to `change`.
    pub fn could_make(&self, change: Change) -> bool {
        let fits = |asked: &Option<Name>, id| asked.is_none_or(|asked| asked == id);
        let is_named = |part: Part| {
            self.places().zip(part.place()).is_none_or(|(places, place)| places.contains(&place))
        };
        match (self, change) {
            (Self::Sell { .. }, Change::Sold) => true,
            (Self::Sell { may_pend }, Change::Pending | Change::Declined) => *may_pend,
            (Self::Refund { lines, .. }, Change::Ended(id, part)) => {
                lines.as_ref().is_none_or(|lines| lines.contains(&id)) && is_named(part)
            }
            (Self::Upgrade { line, .. }, Change::Ended(id, part)) => fits(line, id) && is_named(part),
            (Self::Upgrade { new_line: asked, .. }, Change::Added(id))
            | (Self::Scan { id: asked, .. }, Change::Scanned(id))
            | (Self::Note { id: asked }, Change::Noted(id)) => fits(asked, id),
            _ => false,
        }
    }

    /// The places that a refund or an upgrade was asked for, if not all.
    pub fn places(&self) -> Option<&[u64]> {
        match self {
            Self::Refund { places, .. } | Self::Upgrade { places, .. } => places.as_deref(),
            _ => None,
        }
    }

    pub fn verb(&self) -> &'static str {
        match self {
            Self::Sell { .. } => "sell",
            Self::Settle => "settle",
            Self::Refund { .. } => "refund",
            Self::Upgrade { .. } => "upgrade",
            Self::Scan { .. } => "scan",
            Self::Note { .. } => "note",
        }
    }
}
