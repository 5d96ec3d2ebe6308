//! Checking an order's lines against the rows of escrow: the catalog, the loans and the rights.
//!
//! A restore loses the rights from before it. For a grant that old, only seats can be checked one by one, by their map
//! and their loan. Counted units may have been added after the backup, so `unbooked` checks their sum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::rights::{Grant, Head, Item, Loan, Right, SeatMap, Slice, Spend, Terms};
use seamline_core::{Row, Scope, Units, codec};
use seamline_tickets::Sold;
use seamline_tickets::archive::marker_for;
use serde::de::DeserializeOwned;

use super::{Auditor, Charge, Flaw, Folio, Sources};
use crate::Error;
use crate::devices::Fleet;
use crate::lines::lock;

/// How much of the loans' rows is kept decoded. A whole map whose seats have all moved takes 40 KB.
const LOANS_BYTES_MAX: usize = 1 << 20;

type RowKey = (Scope, String);
type Evidence = BTreeMap<RowKey, Row>;

/// Where each seat is that some lines from before a restore name, by its map's row. Thousands of lines may share one map.
type Places<'a> = BTreeMap<RowKey, BTreeMap<&'a String, u64>>;

/// The loans that were last decoded, by their encodings. One may list thousands of seats, and have as many lines.
#[derive(Default)]
pub(super) struct DecodedLoans {
    loans: BTreeMap<Vec<u8>, Arc<Loan>>,
    bytes: usize,
}

impl DecodedLoans {
    fn get(&mut self, encoded: &[u8]) -> Option<Arc<Loan>> {
        if let Some(loan) = self.loans.get(encoded) {
            return Some(loan.clone());
        }
        let loan = Arc::new(codec::decode::<Loan>(encoded).ok()?);
        if self.bytes > LOANS_BYTES_MAX {
            *self = Self::default();
        }
        self.bytes += encoded.len();
        self.loans.insert(encoded.to_vec(), loan.clone());
        Some(loan)
    }
}

/// The device that wrote a line, as far as its tag tells.
pub(super) struct Seller {
    /// Where its rights are.
    pub home: Scope,
    /// What their keys start with, for each device that has the tag. None has, if a restore lost its enrolment.
    prefixes: Vec<String>,
}

impl Seller {
    pub fn of(sold: &Sold, fleet: &Fleet) -> Self {
        let devices = fleet.with_tag(sold.seller());
        let right = sold.line.detail.spends.first().map(|spend| spend.grant.right_key()).unwrap_or_default();
        let holder = devices.iter().find(|&&device| right.starts_with(&Right::prefix_of_device(device)));
        let device = holder.or(devices.first()).and_then(|&device| fleet.get(device));
        let home = device.map_or(sold.sale.site, |it| it.home);
        Self { home, prefixes: devices.iter().map(|&device| Right::prefix_of_device(device)).collect() }
    }

    pub fn may_hold(&self, grant: &Grant) -> bool {
        let key = grant.right_key();
        self.prefixes.is_empty() || self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }
}

/// If an order has no row of its own: the row that says that this may be in an archive.
fn marker_if_headless(folio: &Folio) -> Option<RowKey> {
    let is_headless = folio.entries.iter().all(|entry| entry.key != folio.shape.prefix);
    is_headless.then(|| Some((folio.shape.scope, marker_for(&folio.shape.prefix)?))).flatten()
}

/// Where the uses of a right that were taken on trust are noted.
fn trusted_place((home, key): &RowKey) -> RowKey {
    (*home, Right::trusted_key(key))
}

/// Where its released units are noted.
fn released_place((home, key): &RowKey) -> RowKey {
    (*home, Right::released_key(key))
}

/// The units of a right that have raised `DoubleSpend`. An honest device can do that, and one alarm is enough.
pub(super) fn used_twice(right: &RowKey, rows: &Evidence) -> Units {
    let Some((row, usage)) = rows.get(right).and_then(|row| Some((row, row.usage.as_ref()?))) else {
        return Units::default();
    };
    let twice = &usage.twice - &Right::used_on_trust(row, rows.get(&trusted_place(right)));
    &twice - &Right::released_unsold(row, rows.get(&released_place(right)))
}

/// Those that were sold on trust, which raises `LostHistory`. A hand-back on trust raises nothing.
fn sold_on_trust(right: &RowKey, rows: &Evidence) -> Units {
    let trusted = rows.get(&trusted_place(right));
    let sold = rows.get(right).zip(trusted.and_then(|row| row.usage.as_ref()));
    sold.map(|(row, usage)| &usage.spent & &Right::used_on_trust(row, trusted)).unwrap_or_default()
}

/// A line, and what needs stock behind it.
pub(super) struct Case {
    folio: usize,
    pub sold: Sold,
    pub seller: Seller,
    /// The parts of its spends that have not ended.
    valid: Vec<Spend>,
}

impl Auditor<'_> {
    /// What is wrong with each of these folios of the order book.
    pub(super) async fn check_stock(
        &self,
        sources: &Sources<'_>,
        folios: &[Folio],
    ) -> Result<Vec<BTreeSet<Charge>>, Error> {
        let (fleet, mut cases) = (self.console.fleet().await?, Vec::new());
        for (folio, Folio { entries, .. }) in folios.iter().enumerate() {
            for sold in Sold::read_all(entries) {
                let valid = sold.line.part(&sold.line.valid_places()).detail.spends;
                cases.push(Case { folio, seller: Seller::of(&sold, &fleet), valid, sold });
            }
        }
        let spends =
            || cases.iter().flat_map(|case| case.valid.iter().map(move |spend| (case, &spend.grant)));
        let payments = folios.iter().filter_map(|folio| Some(folio.payment()?.0));
        let places = cases
            .iter()
            .flat_map(|case| self.seam_places(case))
            .chain(payments)
            .chain(folios.iter().filter_map(marker_if_headless))
            .collect();
        let mut rows = self.read_rows_from(sources, places).await?;
        let rights = spends().map(|(case, grant)| self.right_place(case, grant, &rows)).collect();
        rows.extend(self.read_rights(sources, rights).await?);

        let is_archived = |folio| marker_if_headless(folio).is_some_and(|marker| rows.contains_key(&marker));
        let mut charges = Vec::from_iter(
            folios.iter().map(|folio| if is_archived(folio) { BTreeSet::new() } else { folio.lost_sale() }),
        );
        let places = self.places_of_old_seats(&cases, &rows);
        // A transfer names its seller's units, so without its sale nothing can be said of those. A lost sale has its own alarm.
        // Of an archived one, the walk of the gate lists checks that the transfer admits only on days that are past.
        let is_gone =
            Vec::from_iter(folios.iter().zip(&charges).map(|(it, lost)| is_archived(it) || !lost.is_empty()));
        for case in cases.iter().filter(|case| !(case.sold.is_stray_heir && is_gone[case.folio])) {
            lock(&self.console.surveys.traces).note_unlisted(self.catalog_places(&case.sold));
            let flaw = self.flaw(sources, case, &rows, &places);
            charges[case.folio].extend(flaw.map(|it| (case.sold.seller().to_owned(), it)));
        }
        for case in self.unreturned(sources, &cases).await? {
            charges[case.folio].extend(case.sold.enders().map(|tag| (tag.to_owned(), Flaw::NotReturned)));
        }
        // One alarm is enough for a sale that was made up.
        for (folio, charges) in folios.iter().zip(&mut charges).filter(|(_, charges)| charges.is_empty()) {
            let unpaid = folio.payment().filter(|(place, _)| !rows.get(place).is_some_and(Row::is_written));
            charges.extend(unpaid.map(|(_, seller)| (seller.to_owned(), Flaw::Unpaid)));
        }
        Ok(charges)
    }

    /// Some rights, and what was taken on trust or released of those that show a second use.
    pub(super) async fn read_rights(
        &self,
        sources: &Sources<'_>,
        rights: Vec<RowKey>,
    ) -> Result<Evidence, Error> {
        let mut rows = self.read_rows_from(sources, rights).await?;
        let doubtful =
            rows.iter().filter(|(_, row)| row.usage.as_ref().is_some_and(|it| !it.twice.is_empty()));
        let notes = doubtful.flat_map(|(right, _)| [trusted_place(right), released_place(right)]).collect();
        rows.extend(self.read_rows_from(sources, notes).await?);
        Ok(rows)
    }

    /// The rows of the catalog, the loans and the seat maps that a line is judged by.
    fn seam_places(&self, case: &Case) -> Vec<RowKey> {
        let mut places = self.catalog_places(&case.sold);
        for Spend { grant, seats, .. } in &case.valid {
            places.extend(self.booking_places(grant));
            if self.is_from_before_a_restore(grant) {
                places.extend(self.kept_places(grant, SeatMap::key));
                if !seats.is_empty() {
                    places.extend(self.kept_places(grant, Item::key));
                }
            }
        }
        places
    }

    fn places_of_old_seats<'a>(&self, cases: &'a [Case], rows: &Evidence) -> Places<'a> {
        let mut named = BTreeMap::<_, BTreeSet<_>>::new();
        for spend in cases.iter().flat_map(|case| &case.valid) {
            if self.is_from_before_a_restore(&spend.grant) {
                for map in self.kept_places(&spend.grant, SeatMap::key) {
                    named.entry(map).or_default().extend(&spend.seats);
                }
            }
        }
        let look_up = |(key, named): (RowKey, BTreeSet<&'a String>)| {
            let SeatMap(map) = values(rows.get(&key)).next()?;
            let seats = map.iter().flatten().zip(0..);
            Some((key, seats.filter_map(|(label, place)| Some((*named.get(label)?, place))).collect()))
        };
        named.into_iter().filter_map(look_up).collect()
    }

    fn flaw(&self, sources: &Sources<'_>, case: &Case, rows: &Evidence, places: &Places) -> Option<Flaw> {
        let Case { sold, seller, valid, .. } = case;
        let rights = valid.iter().map(|spend| self.right_place(case, &spend.grant, rows));
        let scopes = || self.seam_places(case).into_iter().chain(rights).map(|(scope, _)| scope);
        if !sold.line.detail.spends.iter().all(|spend| seller.may_hold(&spend.grant)) {
            Some(Flaw::OthersRight)
        } else if !sold.is_well_formed() {
            Some(Flaw::NotSpent)
        } else if !sources.are_any() && !self.can_read(sources, scopes()) {
            None
        } else if self.catalog_places(sold).iter().any(|item| rows.get(item).and_then(Row::value).is_some()) {
            Some(if sold.line.detail.unlimited.is_some() { Flaw::Limited } else { Flaw::Namesake })
        } else {
            // The flaws that may be honest come last.
            valid
                .iter()
                .filter_map(|spend| self.flaw_of_spend(case, spend, rows, places))
                .min_by_key(|it| matches!(it, Flaw::SeatUnbooked | Flaw::OtherKind))
        }
    }

    fn flaw_of_spend(&self, case: &Case, spend: &Spend, rows: &Evidence, places: &Places) -> Option<Flaw> {
        let loans = self.bookings(&spend.grant, rows);
        if self.is_from_before_a_restore(&spend.grant) {
            return self.flaw_of_old_seats(spend, &loans, rows, places);
        }
        let out: Units = loans.iter().flat_map(|loan| loan.out.ranges()).collect();
        let right = self.right_place(case, &spend.grant, rows);
        let row = rows.get(&right);
        let units = &(&spend.units - &used_twice(&right, rows)) - &sold_on_trust(&right, rows);
        if units.is_empty() {
            return None;
        } else if !units.is_subset(&out) {
            return Some(Flaw::NotOut);
        }
        let is_spent = row.and_then(|row| row.usage.as_ref()).is_some_and(|it| units.is_subset(&it.spent));
        let is_as_granted = values(row).any(|right| is_as_granted(spend, &right));
        (!is_spent || !is_as_granted).then_some(Flaw::NotSpent)
    }

    /// Each seat must be out on the spend's loan, at the place that its label has now. One that the map lacks may be lost.
    fn flaw_of_old_seats(
        &self,
        spend: &Spend,
        loans: &[Arc<Loan>],
        rows: &Evidence,
        places: &Places,
    ) -> Option<Flaw> {
        let maps = self.kept_places(&spend.grant, SeatMap::key);
        let items = self.kept_places(&spend.grant, Item::key);
        let head = items.iter().find_map(|place| values::<Head>(rows.get(place)).next());
        if !spend.seats.is_empty() && head.as_ref().is_some_and(|head| !head.outline.seated) {
            return Some(Flaw::OtherKind);
        }
        let places = maps.iter().find_map(|map| places.get(map))?;
        let is_any_in_map = spend.seats.iter().any(|label| places.contains_key(label));
        if spend.seats.is_empty() {
            return Some(Flaw::OtherKind);
        } else if spend.seats.len() as u64 != spend.units.len() && is_any_in_map {
            return Some(Flaw::NotSpent);
        }
        let may_be_unbooked = |place| {
            head.as_ref().is_some_and(|Head { outline, .. }| {
                // Withdrawn seats that are in many runs are in pages, so only their number is here.
                let is_paged = outline.withdrawn.is_empty() && outline.stock < outline.next_unit;
                place >= outline.first_new_unit || outline.withdrawn.contains(place) || is_paged
            })
        };
        let flaw = |(unit, label)| {
            let place = *places.get(label)?;
            match Vec::from_iter(loans.iter().filter(|loan| loan.granted.contains(unit))) {
                booked if booked.is_empty() && may_be_unbooked(place) => Some(Flaw::SeatUnbooked),
                booked if booked.is_empty() => {
                    Some(if place == unit { Flaw::NotOut } else { Flaw::NotSpent })
                }
                booked if booked.iter().all(|loan| loan.place(unit) != place) => Some(Flaw::NotSpent),
                booked => booked.iter().all(|loan| !loan.out.contains(unit)).then_some(Flaw::NotOut),
            }
        };
        spend.units.iter().zip(&spend.seats).filter_map(flaw).min()
    }

    /// The items that a valid line would pass for without taking their units, and so must not be in the catalog.
    pub(super) fn catalog_places(&self, sold: &Sold) -> Vec<RowKey> {
        let meant = self.items_meant(sold);
        let passed_for = match meant.split_first() {
            _ if sold.line.ended => &[],
            _ if sold.line.detail.unlimited.is_some() => &meant[..],
            Some((own, at_gates)) if !at_gates.contains(own) => at_gates,
            _ => &[],
        };
        passed_for.iter().map(|(scope, item)| (*scope, Item::key(item))).collect()
    }

    pub(super) fn loan_places(&self, grant: &Grant) -> Vec<RowKey> {
        let closed = (grant.lender, Loan::closed_key(grant));
        if self.is_from_before_a_restore(grant) {
            // The restore closed every loan, and moved those of a slice to the item's keeper.
            let keepers = self.stock_scopes_of(grant).chain([grant.scope]);
            keepers.map(|keeper| (keeper, Loan::closed_key_in(keeper, grant))).chain([closed]).collect()
        } else {
            vec![closed, (grant.lender, Loan::open_key(&grant.name_at_lender(), grant.holder, grant.claim))]
        }
    }

    /// The same, and where a sale is booked if its grant and its site's deal were lost with a cut.
    pub(super) fn all_loan_places(&self, grant: &Grant) -> BTreeSet<RowKey> {
        let keepers = self.stock_scopes_of(grant).chain([grant.scope]);
        keepers
            .map(|keeper| (keeper, Loan::closed_key_in(keeper, grant)))
            .chain(self.loan_places(grant))
            .collect()
    }

    /// Where an item's row or its map may be. A stock scope has a map of its own once seats have been added, which then goes
    /// before the listed one.
    pub(super) fn kept_places(&self, grant: &Grant, key: fn(&str) -> String) -> Vec<RowKey> {
        let kept_key = key(&Slice::name(grant.scope, &grant.item));
        let kept = self.stock_scopes_of(grant).map(|keeper| (keeper, kept_key.clone()));
        kept.chain([(grant.scope, key(&grant.item))]).collect()
    }

    /// The stock scopes that may keep a grant's item. They are few, so all are read, and not the listing first.
    fn stock_scopes_of(&self, grant: &Grant) -> impl Iterator<Item = Scope> {
        let is_of_root = grant.scope == self.topology.root;
        self.topology.stock_scopes.iter().copied().filter(move |_| is_of_root)
    }

    pub(super) fn loans(&self, grant: &Grant, rows: &Evidence) -> Vec<Arc<Loan>> {
        let places = self.all_loan_places(grant);
        let versions = places.iter().filter_map(|place| rows.get(place)).flat_map(|row| &row.versions);
        let loans = versions.filter_map(|version| lock(&self.decoded_loans).get(&version.value));
        loans.filter(|loan| loan.grant == *grant).collect()
    }

    /// The grants under which a sale may be booked. After a restore, no right shows that its units had been released.
    fn booked_under(&self, grant: &Grant) -> impl Iterator<Item = Grant> {
        [grant.clone()].into_iter().chain(self.is_from_before_a_restore(grant).then(|| grant.stand_in()))
    }

    /// The rows that [`Self::bookings`] needs.
    pub(super) fn booking_places(&self, grant: &Grant) -> Vec<RowKey> {
        self.booked_under(grant).flat_map(|grant| self.loan_places(&grant)).collect()
    }

    /// The loans that may have a grant's sales.
    pub(super) fn bookings(&self, grant: &Grant, rows: &Evidence) -> Vec<Arc<Loan>> {
        self.booked_under(grant).flat_map(|grant| self.loans(&grant, rows)).collect()
    }

    fn right_place(&self, case: &Case, grant: &Grant, rows: &Evidence) -> RowKey {
        // The loan of a lost grant does not know its holder's home.
        let loan = self.loans(grant, rows).into_iter().find(|loan| loan.terms != Terms::Lost);
        (loan.map_or(case.seller.home, |loan| loan.home), grant.right_key())
    }

    pub(super) fn is_from_before_a_restore(&self, grant: &Grant) -> bool {
        grant.is_from_before(self.topology.incarnation)
    }
}

/// Whether a spend has just the labels that go with its units. Counted stock has none.
pub(super) fn is_as_granted(spend: &Spend, right: &Right) -> bool {
    let seats = right.units.iter().zip(&right.seats);
    let labels = seats.filter(|(unit, _)| spend.units.contains(*unit)).map(|(_, (label, _))| label);
    labels.eq(&spend.seats)
}

/// A seam's row has several values only if the seam was forced, and then what either epoch granted stands.
pub(super) fn values<T: DeserializeOwned>(row: Option<&Row>) -> impl Iterator<Item = T> {
    row.into_iter().flat_map(|row| &row.versions).filter_map(|version| codec::decode(&version.value).ok())
}

#[cfg(test)]
mod tests {
    use seamline_core::limits::SEATS_MAX;
    use seamline_core::rights::ClaimId;
    use seamline_core::{DeviceId, HolderId};

    use super::*;

    #[test]
    fn the_loans_of_twenty_maps_whose_seats_have_all_moved_are_decoded_once_although_their_lines_take_turns()
    {
        let (home, units) = ("north".parse().unwrap(), 0..SEATS_MAX as u64);
        let encoded = Vec::from_iter((0..20).map(|claim| {
            codec::encode(&Loan {
                grant: Grant::of_cancellation(home, HolderId([7; 10]), ClaimId(claim)),
                device: DeviceId(0),
                home,
                granted: units.clone().into(),
                out: units.clone().into(),
                terms: Terms::ForNow,
                moved: units.clone().zip(units.clone().rev()).collect(),
            })
        }));
        let mut loans = DecodedLoans::default();
        let [first, second] =
            [(); 2].map(|()| Vec::from_iter(encoded.iter().map(|it| loans.get(it).unwrap())));
        assert!(
            first.iter().zip(&second).all(|(one, other)| Arc::ptr_eq(one, other)),
            "a loan is decoded again"
        );
    }
}
