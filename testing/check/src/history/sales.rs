//! Sales, and the facts that can become true of them.
//!
//! The books only ever gain rows, so any state of any replica is a set of [`Fact`]s, and a later state is a
//! superset. The one exception is that `Pending` gives way to `Sold` or `Declined`.

use foldhash::quality::FixedState;
use range_set_blaze::RangeSetBlaze;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use string_interner::symbol::SymbolU32;
use string_interner::{DefaultStringInterner, Symbol};

use super::ActId;
use crate::record::reader::Moment;

/// A string of the record, kept once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SymbolU32);

#[derive(Default)]
pub struct Names(DefaultStringInterner);

impl Names {
    pub fn intern(&mut self, text: &str) -> Name {
        Name(self.0.get_or_intern(unstamped(text)))
    }

    pub fn find(&self, text: &str) -> Option<Name> {
        self.0.get(unstamped(text)).map(Name)
    }

    pub fn text(&self, name: Name) -> &str {
        self.0.resolve(name.0).expect("names come from this table")
    }

    pub fn item(&mut self, scope: &str, item: &str) -> Item {
        Item { scope: self.intern(scope), name: self.intern(item) }
    }
}

/// A name without the stamp that a device adds. A recorder asks for each name once, so that is enough to tell them apart,
/// and it is all that is known of a request that was never answered.
pub fn unstamped(name: &str) -> &str {
    const STAMP_BYTES_MIN: usize = 13;
    name.rsplit_once('~').filter(|(_, stamp)| stamp.len() >= STAMP_BYTES_MIN).map_or(name, |(asked, _)| asked)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Item {
    pub scope: Name,
    pub name: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SaleId(SymbolU32);

impl SaleId {
    pub fn index(self) -> usize {
        self.0.to_usize()
    }
}

/// Something that a group makes true of a sale. The names are those of a line, a scan or a note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Change {
    Pending,
    Declined,
    Sold,
    Added(Name),
    Ended(Name, Part),
    Scanned(Name),
    Noted(Name),
}

/// How much of a line: all of it, or one place. A sale that anyone asked to refund by place has only the second kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Part(u16);

impl Part {
    pub const WHOLE: Self = Self(0);

    /// There are millions of facts, so they keep to eight bytes. None if the place's number does not fit.
    pub fn of_place(place: u64) -> Option<Self> {
        u16::try_from(place).ok().filter(|&place| place > 0).map(Self)
    }

    pub fn place(self) -> Option<u64> {
        (self != Self::WHOLE).then_some(self.0.into())
    }
}

pub type Changes = SmallVec<[Change; 2]>;

impl Change {
    /// Whether a state that has `self` has `other` too, or what became of it.
    pub fn implies(self, other: Self) -> bool {
        match (self, other) {
            (Self::Sold | Self::Declined, Self::Pending) => true,
            (Self::Ended(line, Part::WHOLE), Self::Ended(other_line, _)) => line == other_line,
            _ => self == other,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fact {
    pub sale: SaleId,
    pub change: Change,
}

/// A site's books for one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SiteDay {
    pub site: Name,
    pub day: Name,
}

/// Where a sale's rows are, and so who must see them.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub sold_at: SiteDay,
    pub stall: Name,
    pub gate: SiteDay,
}

/// The days of a sale that has a pass for any day but its gate list's.
#[derive(Default)]
pub struct Days {
    /// Each day on whose list it is, with the places of its basket that are for that day.
    pub places: Vec<(Name, Units)>,
    /// The day of each scan.
    pub of_scans: Vec<(Name, Name)>,
}

pub struct Sale {
    pub place: Place,
    pub days: Option<Box<Days>>,
    /// Whether its lines are taken place by place. See [`Part`].
    pub is_in_parts: bool,
    /// How many lines it was sold with, if that is known. They are named "1", "2" and so on.
    pub first_line_count: Option<u32>,
    pub preloaded: bool,
    /// A hash of the first whole name that it was given.
    whole_name: Option<u64>,
    /// Whether it has had two. They are then two sales to the store, though it was asked for one.
    pub has_two_stamps: bool,
    pub acts: SmallVec<[ActId; 2]>,
    /// Every version of every line that anyone was told or shown. An honest store gives one version of each.
    pub lines: Vec<SoldLine>,
}

/// What a line took, and for how much.
#[derive(PartialEq, Eq)]
pub struct Goods {
    pub item: Item,
    pub units: SmallVec<[(u64, u64); 1]>,
    /// In the order of their units.
    pub seats: Box<[Name]>,
    pub price: i64,
}

pub struct SoldLine {
    pub id: Name,
    pub part: Part,
    pub goods: Goods,
    /// `Sold` or `Added`.
    pub made_by: Change,
    /// The earliest line of the record that has it. It was confirmed by then.
    pub known_at: Moment,
    /// Whether a confirmation had this version, and whether a read did.
    pub told: bool,
    pub read: bool,
}

/// A set of an item's unit numbers.
pub type Units = RangeSetBlaze<u64>;

pub fn units<'a>(ranges: impl IntoIterator<Item = &'a (u64, u64)>) -> Units {
    let filled = ranges.into_iter().filter(|(_, count)| *count > 0);
    filled.map(|&(first, count)| first..=first.saturating_add(count - 1)).collect()
}

pub fn unit_count(units: &Units) -> u64 {
    u64::try_from(units.len()).unwrap_or(u64::MAX)
}

/// Every sale that the record names, refused ones included.
#[derive(Default)]
pub struct Sales {
    names: DefaultStringInterner,
    sales: Vec<Sale>,
}

impl Sales {
    pub fn intern(&mut self, name: &str, names: &mut Names) -> SaleId {
        let id = SaleId(self.names.get_or_intern(unstamped(name)));
        if id.index() == self.sales.len() {
            let mut parts = name.split('/');
            let [site, day, stall] = [(); 3].map(|()| names.intern(parts.next().unwrap_or_default()));
            let place = Place { sold_at: SiteDay { site, day }, stall, gate: SiteDay { site, day } };
            self.sales.push(Sale {
                place,
                days: None,
                is_in_parts: false,
                first_line_count: None,
                preloaded: false,
                whole_name: None,
                has_two_stamps: false,
                acts: SmallVec::new(),
                lines: Vec::new(),
            });
        }
        if unstamped(name) != name {
            let (sale, hash) = (&mut self.sales[id.index()], FixedState::default().hash_one(name));
            sale.has_two_stamps |= *sale.whole_name.get_or_insert(hash) != hash;
        }
        id
    }

    pub fn name(&self, id: SaleId) -> &str {
        self.names.resolve(id.0).expect("ids come from this table")
    }

    pub fn len(&self) -> usize {
        self.sales.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SaleId, &Sale)> {
        let id = |index| SaleId(SymbolU32::try_from_usize(index).expect("every sale has an id"));
        self.sales.iter().enumerate().map(move |(index, sale)| (id(index), sale))
    }
}

impl std::ops::Index<SaleId> for Sales {
    type Output = Sale;

    fn index(&self, id: SaleId) -> &Sale {
        &self.sales[id.index()]
    }
}

impl std::ops::IndexMut<SaleId> for Sales {
    fn index_mut(&mut self, id: SaleId) -> &mut Sale {
        &mut self.sales[id.index()]
    }
}

impl SoldLine {
    /// What ends it. That also tells it from the sale's other lines and places.
    pub fn ending(&self) -> Change {
        Change::Ended(self.id, self.part)
    }
}

impl Sale {
    /// The gate lists that it is on.
    pub fn lists(&self) -> impl Iterator<Item = SiteDay> {
        let (own, days) = (self.place.gate, self.days.iter().flat_map(|days| &days.places));
        [own]
            .into_iter()
            .chain(days.map(move |&(day, _)| SiteDay { day, ..own }).filter(move |list| *list != own))
    }

    /// The gate list that has a scan of it.
    pub fn list_of_scan(&self, scan: Name) -> SiteDay {
        let known = self.days.iter().flat_map(|days| &days.of_scans).find(|(id, _)| *id == scan);
        known.map_or(self.place.gate, |&(_, day)| SiteDay { day, ..self.place.gate })
    }

    /// Adds a version of a line, or merges it with the same version from elsewhere in the record.
    pub fn learn(&mut self, line: SoldLine) {
        let same = |known: &&mut SoldLine| {
            (known.id, known.made_by, &known.goods) == (line.id, line.made_by, &line.goods)
        };
        if let Some(known) = self.lines.iter_mut().find(same) {
            known.known_at = known.known_at.min(line.known_at);
            known.told |= line.told;
            known.read |= line.read;
        } else {
            // Most sales have one line, and there are millions: a vector would start with room for four.
            self.lines.reserve_exact(1);
            self.lines.push(line);
        }
    }
}
