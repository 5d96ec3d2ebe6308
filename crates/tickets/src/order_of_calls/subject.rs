//! What a call is about, and so which earlier calls it must follow.

use std::collections::BTreeSet;

use seamline_core::rights::CATALOG_PREFIX;
use seamline_core::spelling;
use seamline_device::{Need, Want};

use crate::SaleName;
use crate::books::BOOK_PREFIXES;

/// What a call reads and changes.
#[derive(Debug, Clone)]
pub struct Subject {
    kind: Kind,
    /// The units that it may take from the device's rights.
    needs: Vec<Need>,
    pace: Pace,
}

/// How a call stands to earlier queries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Pace {
    FollowsQueries,
    PassesQueries,
    /// It passes them, and so does every call that it waits for.
    Urgent,
}

#[derive(Debug, Clone)]
enum Kind {
    Everything,
    AllBefore,
    Query,
    AllSales,
    Takings,
    /// The name has no stamp, since a call may leave that out.
    Sale(SaleName, Act),
    AppRows,
}

/// What a call has to do with the till's last sale.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Act {
    /// It may become that.
    Sell,
    /// It reads which that is, as it starts.
    Void,
    Other,
}

impl Subject {
    /// It follows every call, and every call follows it. That is right for any call.
    pub const EVERYTHING: Self = Self::of(Kind::Everything);
    /// It must find all earlier calls done, and may find later ones done too, as a sync or a read from a server may.
    pub const ALL_BEFORE: Self = Self::of(Kind::AllBefore);
    /// It asks SQL. That must find all earlier calls done, and none that [follows queries](Self::following_queries).
    pub const QUERY: Self = Self::of(Kind::Query);
    /// It reads many sales, as a search does.
    pub const ALL_SALES: Self = Self::of(Kind::AllSales);
    /// The same for the till's own takings, which must have every earlier sale that needs no seam.
    pub const TAKINGS: Self = Self::of(Kind::Takings);
    /// It has to do only with the app's own rows. All such calls keep their order.
    pub const APP_ROWS: Self = Self::of(Kind::AppRows);

    /// It reads or changes one sale, or the reservation of that name.
    pub fn sale(name: &SaleName) -> Self {
        Self::of(Kind::Sale(name.unstamped(), Act::Other))
    }

    /// It makes that sale.
    pub fn selling(name: &SaleName) -> Self {
        Self::of(Kind::Sale(name.unstamped(), Act::Sell))
    }

    /// It voids that sale.
    pub fn voiding(name: &SaleName) -> Self {
        Self::of(Kind::Sale(name.unstamped(), Act::Void))
    }

    /// It reads or writes the rows under some keys or prefixes, which may be those that a till goes by.
    pub fn rows<'a>(prefixes: impl IntoIterator<Item = &'a String>) -> Self {
        let is_ticketing = |prefix: &String| {
            let mut tills = BOOK_PREFIXES.into_iter().chain([CATALOG_PREFIX, "$"]);
            tills.any(|own| prefix.starts_with(own) || own.starts_with(prefix))
        };
        if prefixes.into_iter().any(is_ticketing) { Self::EVERYTHING } else { Self::APP_ROWS }
    }

    /// It may also take some units.
    pub fn taking(self, needs: impl IntoIterator<Item = Need>) -> Self {
        Self { needs: needs.into_iter().collect(), ..self }
    }

    /// It changes what a query would find, and can wait for one. A sale or a scan never does, nor a call that every
    /// sale would then wait for.
    pub fn following_queries(self) -> Self {
        if matches!(self.kind, Kind::Everything) { self } else { Self { pace: Pace::FollowsQueries, ..self } }
    }

    /// A customer stands waiting for it, so no query may hold it up, not even by way of other calls.
    pub fn urgent(self) -> Self {
        Self { pace: Pace::Urgent, ..self }
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.pace == Pace::Urgent
    }

    /// Makes it urgent, and says whether that is new.
    pub(super) fn hurry(&mut self) -> bool {
        std::mem::replace(&mut self.pace, Pace::Urgent) != Pace::Urgent
    }

    const fn of(kind: Kind) -> Self {
        Self { kind, needs: Vec::new(), pace: Pace::PassesQueries }
    }

    /// Whether it must follow an earlier call, whatever the device holds.
    pub(super) fn follows(&self, earlier: &Self, has_earlier_started: bool) -> bool {
        use Kind::{AllBefore, AllSales, AppRows, Everything, Query, Sale, Takings};
        match (&self.kind, &earlier.kind) {
            (_, AllBefore) => false,
            (_, Query) => self.pace == Pace::FollowsQueries,
            (Everything | AllBefore | Query, _) | (_, Everything) | (AppRows, AppRows) => true,
            (AppRows, _) | (_, AppRows) => false,
            (AllSales | Takings, _) | (_, AllSales | Takings) => true,
            (Sale(_, Act::Void), Sale(_, Act::Sell)) => true,
            (Sale(_, Act::Sell), Sale(_, Act::Void)) if !has_earlier_started => true,
            (Sale(name, _), Sale(earlier, _)) => name.id == earlier.id && name == earlier,
        }
    }

    /// Whether it follows an earlier call even once that has asked a server for longer than its turn.
    pub(super) fn waits_for_late(&self, earlier: &Self) -> bool {
        matches!((&self.kind, &earlier.kind), (Kind::Takings, Kind::Sale(..)))
    }

    /// One of some earlier calls that might go without if this one took its units first. While the device has enough for
    /// them all, their order makes no difference. Most baskets share a popular item, so that is the usual case.
    pub(super) fn rival_among<'a, Id>(
        &self,
        earlier: impl Iterator<Item = (Id, &'a Self)> + Clone,
        unreserved_units: impl Fn(&Need) -> u64,
    ) -> Option<Id> {
        self.needs.iter().find_map(|need| {
            let (mut wanted, mut unreserved) = (self.units_wanted_beside(need), None);
            let mut rivals = earlier.clone().filter(|(_, other)| other.units_wanted_beside(need) > 0);
            let short = rivals.find(|(_, other)| {
                wanted = wanted.saturating_add(other.units_wanted_beside(need));
                wanted > *unreserved.get_or_insert_with(|| unreserved_units(need))
            });
            short.map(|(id, _)| id)
        })
    }

    /// How many of the units that could meet a need this call may take. No number of others makes up for a certain seat.
    fn units_wanted_beside(&self, need: &Need) -> u64 {
        let of_item = self
            .needs
            .iter()
            .filter(|own| own.scope == need.scope && spelling::is_same(&own.item, &need.item));
        let units = of_item.map(|own| match (&own.want, &need.want) {
            (Want::Count(count), Want::Count(_)) => *count,
            (Want::Seats(own), Want::Seats(other)) if are_apart(own, other) => 0,
            _ => u64::MAX,
        });
        units.fold(0, u64::saturating_add)
    }
}

fn are_apart(seats: &[String], others: &[String]) -> bool {
    let labels = BTreeSet::from_iter(seats.iter().map(|label| spelling::composed(label)));
    !others.iter().any(|label| labels.contains(&spelling::composed(label)))
}
