//! What an upgrade gives up.
//!
//! An upgrade takes away nothing that it was not told to. A till cannot know which of a party stands before it, nor
//! whether a counted item is a pass or a T-shirt. So where a default would cost somebody a ticket or a day, it asks.

use seamline_core::Units;
use seamline_core::rights::Want;
use seamline_device::Device;

use crate::open::{Whose, valid_places};
use crate::payments::{Paying, PriceNote, check_format};
use crate::{Error, GateList, Line, Money, Name, Offer, Order, Purchase, Tender, Upgrade};

impl Upgrade {
    /// Checks how it is to be paid, as far as that does not depend on the order.
    pub(crate) fn check(&self, device: &Device, tenders: &[Tender]) -> Result<(), Error> {
        if !tenders.is_empty() || !PriceNote::of_offer(&self.to).is_empty() {
            check_format(device)?;
        }
        Paying { drawer: &self.drawer, tenders, tip: Money(0) }.check()
    }

    /// The line and the places that end. `line` stands in for [`Self::line`], so that a second look finds the same line.
    /// `asked` is the offer before the catalog completed it.
    pub(crate) fn replaced<'a>(
        &self,
        order: &'a Order,
        line: Option<&Name>,
        asked: &Offer,
    ) -> Result<(&'a Line<Purchase>, Units), Error> {
        let named = line.map(std::slice::from_ref).unwrap_or_default();
        let mut lines = valid_places(order, named, self.places.as_deref())?;
        if self.places.is_some() && lines.len() > 1 {
            return Err(Error::PlacesOfSeveralLines);
        }
        let (old, places) = lines.swap_remove(0);
        self.check_people(old, &places)?;
        self.check_days(old, &order.gate, asked)?;
        Ok((old, places))
    }

    /// None if it names neither a line nor places.
    pub(crate) fn whose(&self) -> Option<Whose> {
        self.line.as_ref().map(|_| Whose::Lines).or(self.places.as_ref().map(|_| Whose::Places))
    }

    fn check_people(&self, old: &Line<Purchase>, places: &Units) -> Result<(), Error> {
        let (ending, count) = (places.len(), self.to.need.want.count());
        if count >= ending {
            Ok(())
        } else if self.places.is_none() {
            Err(Error::PlacesUnsaid { line: old.id.clone(), valid: ending, count })
        } else if old.detail.admits && self.does_new_line_admit() {
            Err(Error::FewerUnitsThanPlaces { places: ending, count })
        } else {
            Ok(())
        }
    }

    fn check_days(&self, old: &Line<Purchase>, gate: &GateList, asked: &Offer) -> Result<(), Error> {
        let days = old.detail.days_at(gate);
        let is_said = asked.admits == Some(false) || (!asked.days.is_empty() && self.does_new_line_admit());
        let new_days = if self.to.days.is_empty() { std::slice::from_ref(&gate.day) } else { &self.to.days };
        let is_kept = self.does_new_line_admit() && days.iter().all(|day| new_days.contains(day));
        if !old.detail.admits || is_said || is_kept {
            return Ok(());
        }
        let days = Vec::from_iter(days.iter().map(Name::as_str)).join(", ");
        Err(Error::DaysUnsaid { line: old.id.clone(), days })
    }

    /// Whether the new line is known to admit before its units are. A mere count may be of seats or of T-shirts.
    fn does_new_line_admit(&self) -> bool {
        let Offer { need, admits, days, .. } = &self.to;
        admits.unwrap_or(!days.is_empty() || !matches!(need.want, Want::Count(_)))
    }
}
