//! Granting: units leave an item's free set, and a loan and a right that name them appear, in one group.

use seamline_core::rights::{
    Claim, ClaimId, Demand, Grant, Item, Lent, Loan, Mode, Refusal, Right, Slice, Terms,
};
use seamline_core::{DeviceId, HolderId, Scope, Units, codec, fail_point, invariant};
use serde::{Deserialize, Serialize};

use super::availability::Wanted;
use super::dealing::Outlook;
use super::recalls::Recall;
use super::{Availability, Draft, Verdict};

/// Who a claim is from, as its server knows from the device's certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant {
    /// The device.
    pub device: DeviceId,
    /// The life of it that will hold the right.
    pub holder: HolderId,
    /// Where the right is to be written.
    pub home: Scope,
}

/// What became of a claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It has a right, by this decision or an earlier one.
    Granted,
    /// Rights that could meet it have been recalled. It should be tried again when some come back.
    Waiting,
    /// It gets nothing.
    Refused(Refusal),
}

impl Draft<'_> {
    /// Decides a claim.
    pub fn claim(&mut self, claimant: Claimant, claim: &Claim) -> Outcome {
        self.claim_beside(claimant, claim, None, None)
    }

    /// The same, given what the other tills of the claimant's site want, if that is known.
    ///
    /// The lowest units are granted first. But any that are among the `oldest` go before those. When none of these is left, all
    /// that are free become the oldest.
    pub fn claim_beside(
        &mut self,
        claimant: Claimant,
        claim: &Claim,
        neighbours: Option<Demand>,
        oldest: Option<&mut Units>,
    ) -> Outcome {
        if self.item(&claim.item).is_none() {
            return Outcome::Refused(self.refusal_of_missing(&claim.item));
        }
        if let Some(outcome) = self.screen(claimant, &claim.item, claim.id) {
            return outcome;
        }
        if self.item(&claim.item).is_some_and(Item::is_deleted) {
            return Outcome::Refused(Refusal::UnknownItem);
        }
        if let Some(refusal) = self.refusal_by_switch(&claim.item, claim.for_later) {
            return Outcome::Refused(refusal);
        }
        if claim.for_later && !self.can_spare(claimant, claim, neighbours) {
            let is_owed = self.poll_sites(claimant, claim);
            return if is_owed { Outcome::Waiting } else { Outcome::Refused(Refusal::NoneNow) };
        }
        let seating = self.seating(&claim.item);
        let item = self.item(&claim.item).expect("just read");
        let wanted = match Wanted::resolve(&claim.want, seating.as_deref()) {
            Ok(wanted) => wanted,
            Err(refusal) => return Outcome::Refused(refusal),
        };
        let oldest = oldest.filter(|_| matches!(wanted, Wanted::Any(_))).and_then(|oldest| {
            *oldest = &*oldest & &item.free;
            if oldest.is_empty() {
                oldest.clone_from(&item.free);
            }
            let first = oldest.lowest(claim.want.count());
            wanted.among(&(&first | &(&item.free - &first).lowest(claim.want.count() - first.len())))
        });
        if let Some(units) = oldest.or_else(|| wanted.among(&item.free)).filter(|units| !units.is_empty()) {
            let terms = if claim.for_later { Terms::Firm } else { Terms::ForNow };
            self.lend(claimant, &claim.item, claim.id, units, terms);
            self.book.tallies.stir(&claim.item);
            return Outcome::Granted;
        }
        let missing = claim.want.count().saturating_sub(item.free.len());
        if claim.for_later && (1..=Outlook::gatherable(item)).contains(&missing) {
            // A hold waits for what the sites can spare. No till gives up a right so that another can hold it.
            self.poll_sites(claimant, claim);
            self.call_in_surplus(&claim.item);
            return Outcome::Waiting;
        }
        match Availability::of(item).judge_wanted(&wanted) {
            Verdict::Recallable | Verdict::Recalled if !claim.for_later => {
                // Named seats are recalled from whoever has them. For anything else, every idle loan is.
                let recall = match wanted {
                    Wanted::These(seats) => Recall { seats, units: 0 },
                    Wanted::Any(_) | Wanted::Together(..) | Wanted::Parties(..) => {
                        Recall { units: u64::MAX, ..Recall::default() }
                    }
                };
                self.recall(&claim.item, recall);
                Outcome::Waiting
            }
            // "None now" would decline the sale for good. This way it is tried again.
            Verdict::Refuse(Refusal::NoneNow)
                if self.awaits_site(claim) || self.is_in_own_way(claimant, claim, &wanted) =>
            {
                Outcome::Refused(Refusal::Unavailable)
            }
            Verdict::Refuse(refusal) => Outcome::Refused(refusal),
            Verdict::Available | Verdict::Recallable | Verdict::Recalled => {
                Outcome::Refused(Refusal::NoneNow)
            }
        }
    }

    /// Whether [`Self::claim`] would make a new loan for a sale.
    pub fn would_lend(&mut self, claimant: Claimant, claim: &Claim) -> bool {
        let seating = self.seating(&claim.item);
        let Ok(wanted) = Wanted::resolve(&claim.want, seating.as_deref()) else { return false };
        self.item(&claim.item).is_some_and(|item| wanted.among(&item.free).is_some())
            && self.screen(claimant, &claim.item, claim.id).is_none()
    }

    /// Whether a pending sale may be met by a site that has yet to reply. Unlike a silent till, a site's seam comes back
    /// or is forced, so the sale waits for it as it would for the item's own. What has been lent or dealt again since
    /// the gathering counts too, since it can be recalled then.
    fn awaits_site(&mut self, claim: &Claim) -> bool {
        let may_meet = |item: &Item| {
            let Outlook { gathering, dealt, lent, .. } = Outlook::of(item);
            gathering > 0 && item.free.len() + gathering + dealt + lent.idle >= claim.want.count()
        };
        claim.is_pending
            && self.item(&claim.item).is_some_and(may_meet)
            && !fail_point!("silent-site-declines-pending-sale")
    }

    /// Whether a pending sale lacks only what was lent for its own till's earlier baskets. One of those may be the
    /// very try that left it pending, granted late. The till will soon sell those units or hand them back.
    /// If its loans cannot be read just now, that may be so.
    fn is_in_own_way(&mut self, claimant: Claimant, claim: &Claim, wanted: &Wanted<'_>) -> bool {
        if !claim.is_pending {
            return false;
        }
        let prefix = Loan::open_prefix_of_holder(&claim.item, claimant.holder);
        let Some(loans) = self.scan_for(claimant.device, |draft| draft.read_all::<Loan>(&prefix)) else {
            return true;
        };
        let earlier =
            loans.iter().filter(|loan| loan.terms == Terms::ForNow && loan.grant.claim < claim.basket);
        let lent = places_out(earlier);
        self.item(&claim.item).is_some_and(|item| wanted.among(&(&item.free | &lent)).is_some())
    }

    /// The calls for an item's units to which sites have yet to reply. Each is the decision that made it, and the most
    /// units that its site could give back. A dark site's is left out.
    pub fn unanswered_calls(&mut self, name: &str) -> Vec<(u64, u64)> {
        let dark =
            if fail_point!("customer-waits-for-a-dark-site") { Vec::new() } else { self.book.dark.clone() };
        let slices = self.item(name).into_iter().flat_map(|item| &item.deal.changed);
        let slices = slices.filter(|(site, _)| !dark.contains(site)).map(|(_, slice)| slice);
        let called = slices.filter(|slice| slice.call.mode != Mode::Lend && !slice.has_reply());
        called.map(|slice| (slice.call.sequence, slice.count())).collect()
    }

    /// The outcome of a claim or a top-up that must get no new loan, whatever is free.
    pub(super) fn screen(&mut self, claimant: Claimant, name: &str, id: ClaimId) -> Option<Outcome> {
        if self.value(&Loan::open_key(name, claimant.holder, id)).is_some() {
            Some(Outcome::Granted)
        } else if self.is_cancelled(claimant.holder, id) && !fail_point!("cancelled-claim-granted") {
            Some(Outcome::Refused(Refusal::Unavailable))
        } else {
            self.has_too_many_loans(name, claimant.device).then_some(Outcome::Refused(Refusal::HoldsTooMany))
        }
    }

    /// Lends free units, for a claim or a top-up that has passed [`Self::screen`].
    pub(super) fn lend(
        &mut self,
        claimant: Claimant,
        name: &str,
        claim: ClaimId,
        units: Units,
        terms: Terms,
    ) {
        let Claimant { device, holder, home } = claimant;
        self.count_if_scattered(name, device, &units);
        let number = self.next_grant_number();
        let (lender, incarnation) = (self.scope(), self.cut.incarnation());
        let (scope, item) = Slice::parse_name(name).unwrap_or((lender, name));
        let grant = Grant { scope, item: item.to_owned(), lender, number, holder, claim, incarnation };
        let loan = Loan { grant, device, home, granted: units.clone(), out: units, terms, moved: [].into() };

        let item = self.item_mut(name);
        invariant!(loan.out.is_subset(&item.free), "only free units are granted");
        item.free = &item.free - &loan.out;
        count_in(item, &loan);
        self.balances.note_loan(name, 0, loan.out.len());
        self.write_loan_and_right(&loan);
    }

    pub(super) fn write_loan_and_right(&mut self, loan: &Loan) {
        let (item, Grant { holder, claim, .. }) = (&loan.grant.name_at_lender(), &loan.grant);
        self.write(Loan::open_key(item, *holder, *claim), loan);
        self.book.tallies.note_loan(item, loan);
        let right = Right {
            grant: loan.grant.clone(),
            device: loan.device,
            units: loan.granted.clone(),
            seats: self
                .seating(item)
                .map(|seating| seating.seats(loan.granted.iter().map(|unit| loan.place(unit))))
                .unwrap_or_default(),
            for_later: loan.terms != Terms::ForNow,
            recalled: loan.terms == Terms::Recalled,
            firm: loan.terms == Terms::Firm,
        };
        let (key, value) = (loan.grant.right_key(), codec::encode(&right).into());
        if right.recalled {
            self.revise(loan.home, key, value);
        } else {
            self.put(loan.home, key, Some(value));
        }
    }
}

/// The item's numbers for all that is out on some loans.
pub(super) fn places_out<'a>(loans: impl IntoIterator<Item = &'a Loan>) -> Units {
    let places = Vec::from_iter(loans.into_iter().map(Loan::places_out));
    places.iter().flat_map(Units::ranges).collect()
}

/// Adds an open loan to its item's totals.
pub(super) fn count_in(item: &mut Item, loan: &Loan) {
    item.open_loans += 1;
    let seats = if item.seated { loan.places_out() } else { Units::default() };
    for lent in totals(item, loan.terms) {
        lent.count = lent.count.saturating_add(loan.out.len());
        lent.seats = &lent.seats | &seats;
    }
}

/// Takes an open loan out of its item's totals. None if it was not in them.
pub(super) fn count_out(item: &mut Item, loan: &Loan) -> Option<()> {
    item.open_loans = item.open_loans.checked_sub(1)?;
    let places = loan.places_out();
    for lent in totals(item, loan.terms) {
        lent.count = lent.count.checked_sub(loan.out.len())?;
        lent.seats = &lent.seats - &places;
    }
    Some(())
}

fn totals(item: &mut Item, terms: Terms) -> impl Iterator<Item = &mut Lent> {
    let part = match terms {
        Terms::ForNow | Terms::Firm | Terms::Lost => None,
        Terms::ForLater => Some(&mut item.idle),
        Terms::Recalled => Some(&mut item.recalled),
    };
    part.into_iter().chain([&mut item.open])
}
