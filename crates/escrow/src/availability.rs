//! What can be had of an item, and how soon. The leader and every claim router judge by this one rule.
//!
//! The rule looks ever further for the units: among those that are free, those that a recall could free, and those
//! that are not known to be sold. Only if there is not one even of the last, however many are wanted, does it say
//! "sold out". So that answer needs every unit to be on a closed loan, and nobody waits to learn how the open ones
//! end: until then there is "none now".

use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{Claim, Item, Lent, Parties, Refusal, TopUp, Want};
use seamline_core::{Units, fail_point};
use serde::{Deserialize, Serialize};

use super::dealing::Outlook;
use super::seating::Seating;
use super::stock::{is_item_name, is_label};

/// All that an answer depends on. For counted stock it is four numbers, whatever the item's row has grown to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Availability {
    free: Lent,
    /// On devices that may keep them and in sites' slices, and not yet asked for.
    idle: Lent,
    /// Asked for by a recall that is under way.
    recalled: Lent,
    /// Neither free nor known to be sold. This includes the two above. Its seats, but not its count, include those
    /// that are withdrawn: nobody has taken such a seat, and yet the item can be sold out.
    out: Lent,
    /// The size of the item's seat map, or zero for counted stock.
    pub seats: u64,
}

/// What can be done for a claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Free units meet it.
    Available,
    /// It could be met if idle rights were recalled, or slices gathered, and came back unsold.
    Recallable,
    /// It could be met if what has been recalled already came back unsold.
    Recalled,
    /// It cannot be met.
    Refuse(Refusal),
}

/// Refuses a top-up for what can be no item's name.
pub fn check_top_up(top_up: &TopUp) -> Result<(), Refusal> {
    if is_item_name(&top_up.item) { Ok(()) } else { Err(Refusal::UnknownItem) }
}

/// Refuses a claim that no item could meet, which bounds the size of those that are queued.
pub fn check_claim(claim: &Claim) -> Result<(), Refusal> {
    match &claim.want {
        _ if !is_item_name(&claim.item) => Err(Refusal::UnknownItem),
        Want::Seats(labels) if labels.len() > SEATS_MAX || !labels.iter().all(|label| is_label(label)) => {
            Err(Refusal::UnknownSeat)
        }
        Want::Parties(parties) if !is_well_formed(parties) => Err(Refusal::UnknownSeat),
        _ => Ok(()),
    }
}

fn is_well_formed(Parties { sizes, own }: &Parties) -> bool {
    sizes.len() <= Parties::SIZES_MAX
        && !sizes.contains(&0)
        && own.len() <= Parties::OWN_MAX
        && own.iter().all(|label| is_label(label))
}

impl Availability {
    pub fn of(item: &Item) -> Self {
        let outlook = Outlook::of(item);
        let seats_of = |units: &Units| if item.seated { units.clone() } else { Units::default() };
        let out = Lent {
            count: outlook.held() + item.frozen.len(),
            seats: &(&item.open.seats | &seats_of(&item.frozen)) | &seats_of(&item.withdrawn),
        };
        let mut availability = Self {
            free: Lent { count: item.free.len(), seats: seats_of(&item.free) },
            out,
            seats: if item.seated { item.next_unit } else { 0 },
            ..Self::default()
        };
        // Nobody waits for a slice's units: a claim that it cannot meet goes on to the item's own seam.
        if item.slice.is_none() {
            availability.idle =
                Lent { count: outlook.lent.idle + outlook.dealt, seats: item.idle.seats.clone() };
            if item.recalling {
                let count = outlook.lent.recalled + outlook.gathering;
                availability.recalled = Lent { count, seats: item.recalled.seats.clone() };
            }
        }
        availability
    }

    /// What routers are told of an item. Only a leader may say that there is no such item, so a deleted one is shown with
    /// nothing lacking. A router of any format then forwards its claims.
    pub fn for_routers(item: &Item) -> Self {
        let availability = Self::of(item);
        if !item.is_deleted() {
            return availability;
        }
        let free = Lent { count: u32::MAX.into(), seats: (0..availability.seats).into() };
        Self { free, seats: availability.seats, ..Self::default() }
    }

    /// The same, but naming just the seats that have changed since `earlier`. Its size follows the change.
    pub fn change_since(&self, earlier: &Self) -> Self {
        self.with_seats(earlier, |now, then| &now.gained_since(then) | &then.gained_since(now))
    }

    /// What such a change makes of the availability that it followed.
    pub fn applied_to(&self, earlier: &Self) -> Self {
        self.with_seats(earlier, |changed, then| then ^ changed)
    }

    fn with_seats(&self, other: &Self, combine: impl Fn(&Units, &Units) -> Units) -> Self {
        let pool =
            |own: &Lent, other: &Lent| Lent { count: own.count, seats: combine(&own.seats, &other.seats) };
        Self {
            free: pool(&self.free, &other.free),
            idle: pool(&self.idle, &other.idle),
            recalled: pool(&self.recalled, &other.recalled),
            out: pool(&self.out, &other.out),
            seats: self.seats,
        }
    }

    /// The same, with so many fewer units to be had, since they are for other customers. It does not say which.
    pub fn less(mut self, units: u64) -> Self {
        let (mut left, free) = (units, self.free.count);
        for pool in [&mut self.free, &mut self.idle, &mut self.recalled] {
            let taken = left.min(pool.count);
            pool.count -= taken;
            left -= taken;
        }
        self.out.count += free - self.free.count;
        self
    }

    /// The same, with nothing to be expected of the recall that is under way.
    pub fn without_recall(self) -> Self {
        Self { recalled: Lent::default(), ..self }
    }

    /// The same, with "none now" for whatever is sold.
    pub fn with_nothing_sold(self) -> Self {
        Self { out: Lent { count: self.out.count.max(1), seats: (0..self.seats).into() }, ..self }
    }

    /// How many units are free.
    pub fn free(&self) -> u64 {
        self.free.count
    }

    /// The most units that are free or could come back by a recall.
    pub fn within_reach(&self) -> u64 {
        self.free.count.saturating_add(self.idle.count).saturating_add(self.recalled.count)
    }

    /// Judges a want. `seating` is needed unless that is a mere count.
    pub fn judge(&self, want: &Want, seating: Option<&Seating>) -> Verdict {
        Wanted::resolve(want, seating).map_or_else(Verdict::Refuse, |wanted| self.judge_wanted(&wanted))
    }

    pub(super) fn judge_wanted(&self, wanted: &Wanted<'_>) -> Verdict {
        // A till that hears "sold out" stops offering the item, also to customers who would take what is left.
        let is_named = matches!(wanted, Wanted::These(_));
        let least =
            if is_named || fail_point!("large-order-told-sold-out") { wanted } else { &Wanted::Any(1) };
        if wanted.is_met_by(&[&self.free]) {
            Verdict::Available
        } else if wanted.is_met_by(&[&self.free, &self.idle]) {
            Verdict::Recallable
        } else if wanted.is_met_by(&[&self.free, &self.idle, &self.recalled]) {
            Verdict::Recalled
        } else if least.is_met_by(&[&self.free, &self.out]) && !fail_point!("held-told-as-sold-out") {
            Verdict::Refuse(Refusal::NoneNow)
        } else if is_named {
            Verdict::Refuse(Refusal::SeatTaken)
        } else {
            Verdict::Refuse(Refusal::SoldOut)
        }
    }
}

/// A [`Want`] in terms of units.
pub(super) enum Wanted<'a> {
    Any(u64),
    These(Units),
    Together(u64, &'a Seating),
    /// The parties' sizes, and their till's own seats.
    Parties(Vec<u64>, Units, &'a Seating),
}

impl<'a> Wanted<'a> {
    pub(super) fn resolve(want: &Want, seating: Option<&'a Seating>) -> Result<Self, Refusal> {
        let seating = || seating.ok_or(Refusal::UnknownSeat);
        match want {
            _ if want.count() == 0 => Ok(Self::Any(0)),
            Want::Count(count) => Ok(Self::Any(*count)),
            Want::Together(count) => Ok(Self::Together(*count, seating()?)),
            Want::Parties(parties) if !is_well_formed(parties) => Err(Refusal::UnknownSeat),
            Want::Parties(parties) => {
                let seating = seating()?;
                let own = parties.own.iter().filter_map(|label| seating.unit(label)).collect();
                Ok(Self::Parties(parties.sizes.clone(), own, seating))
            }
            Want::Seats(labels) => match seating()?.units(labels) {
                None => Err(Refusal::UnknownSeat),
                // One seat, named twice.
                Some(units) if units.len() < want.count() => Err(Refusal::SeatTaken),
                Some(units) => Ok(Self::These(units)),
            },
        }
    }

    /// Whether these pools together have enough. A claim that only stocks up is met by any one unit.
    fn is_met_by(&self, pools: &[&Lent]) -> bool {
        match self {
            Self::Any(count) => {
                pools.iter().map(|pool| pool.count).fold(0, u64::saturating_add) >= (*count).max(1)
            }
            Self::These(units) => units.iter().all(|unit| pools.iter().any(|pool| pool.seats.contains(unit))),
            Self::Together(..) | Self::Parties(..) => {
                self.among(&pools.iter().fold(Units::default(), |all, pool| &all | &pool.seats)).is_some()
            }
        }
    }

    /// Units that would do, if there are any among these.
    pub(super) fn among(&self, units: &Units) -> Option<Units> {
        match self {
            Self::Any(count) => (units.len() >= *count).then(|| units.lowest(*count)),
            Self::These(these) => these.iter().all(|unit| units.contains(unit)).then(|| these.clone()),
            Self::Together(count, seating) => seating.together(*count, units),
            Self::Parties(sizes, own, seating) => Some(&seating.parties(sizes, own, units)? & units),
        }
    }
}
