//! Views: what devices were shown, through one watch or by repeating one read.

use super::{Change, Fact, Name, Place, Sales, SiteDay};
use crate::record::DeviceNumber;
use crate::record::reader::Moment;

/// Which facts a view must have, once they are true on its replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    Gate(SiteDay),
    Orders(SiteDay, Name),
    Audit {
        of: SiteDay,
        stall: Option<Name>,
        id_prefix: String,
    },
    /// Nothing follows from what is absent: a single order or ticket, or a watch with no initial event.
    Glimpse,
}

impl Shape {
    /// The site at which all that it covers was sold, or to which it admits.
    pub fn site(&self) -> Option<Name> {
        match self {
            Self::Gate(of) | Self::Orders(of, _) | Self::Audit { of, .. } => Some(of.site),
            Self::Glimpse => None,
        }
    }

    pub fn covers(&self, place: &Place, fact: Fact, sales: &Sales) -> bool {
        let (is_scan, is_note) =
            (matches!(fact.change, Change::Scanned(_)), matches!(fact.change, Change::Noted(_)));
        let is_on = |list: &SiteDay| match fact.change {
            _ if place.gate.site != list.site => false,
            Change::Scanned(scan) => sales[fact.sale].list_of_scan(scan) == *list,
            _ => place.gate == *list || sales[fact.sale].lists().any(|other| other == *list),
        };
        match self {
            Self::Gate(list) => {
                !is_note && !matches!(fact.change, Change::Pending | Change::Declined) && is_on(list)
            }
            Self::Orders(of, stall) => place.stall == *stall && place.sold_at == *of && !is_scan,
            Self::Audit { of, stall, id_prefix } => {
                let id = || sales.name(fact.sale).rsplit('/').next().unwrap_or_default();
                place.sold_at == *of
                    && stall.is_none_or(|stall| stall == place.stall)
                    && (!is_scan || is_on(of))
                    && (id_prefix.is_empty() || id().starts_with(id_prefix))
            }
            Self::Glimpse => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// A live query. Two of one shape in one run may lag each other, so each is a view of its own.
    Watch { ordinal: u32 },
    /// Reads of the device's own replica.
    Local,
    /// Reads that a server answered. They need not have the device's own edits, nor follow each other.
    Detached,
}

pub struct View {
    pub device: DeviceNumber,
    pub shape: Shape,
    pub source: Source,
    pub looks: Vec<Look>,
    /// The latest run in which the watch was granted.
    pub granted_in_run: Option<u32>,
    /// Whether its rows may have been dropped by an `unwatch`.
    pub dropped: bool,
}

/// One event or one read.
pub struct Look {
    pub run: u32,
    pub asked_us: i64,
    pub told: Moment,
    pub extent: Extent,
    /// Sorted, so that a sale's facts are together.
    pub facts: Box<[Fact]>,
    /// The scans among them that were flagged, sorted too.
    pub flagged: Box<[Fact]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// What is new since the last look.
    News,
    /// All that is true of each sale that it names.
    WholeSales,
    /// All that is true in the shape, in one state.
    Complete,
}

impl Look {
    pub fn shows(&self, fact: Fact) -> bool {
        let from = self.facts.partition_point(|shown| shown.sale < fact.sale);
        let mut of_sale = self.facts[from..].iter().take_while(|shown| shown.sale == fact.sale);
        of_sale.any(|shown| shown.change.implies(fact.change))
    }
}
