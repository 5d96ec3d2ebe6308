//! Granting: units leave an item's free set, and a loan and a right that name them appear, in one group.

use seamline_core::rights::{Claim, Grant, Item, Lent, Loan, Refusal, Right, Slice, Terms};
use seamline_core::{DeviceId, HolderId, Scope, Units, codec, fail_point, invariant};
use serde::{Deserialize, Serialize};

use super::availability::Wanted;
use super::dealing::Outlook;
use super::recalls::Recall;
use super::{Availability, Draft, Verdict, policy};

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
        if self.item(&claim.item).is_none() {
            return Outcome::Refused(Refusal::UnknownItem);
        }
        if self.value(&Loan::open_key(&claim.item, claimant.holder, claim.id)).is_some() {
            return Outcome::Granted;
        }
        if self.is_cancelled(claimant.holder, claim.id) && !fail_point!("cancelled-claim-granted") {
            return Outcome::Refused(Refusal::Unavailable);
        }
        if self.has_too_many_loans(&claim.item, claimant.device) {
            return Outcome::Refused(Refusal::HoldsTooMany);
        }
        self.ask_ahead(claim);
        let seating = self.seating(&claim.item);
        let item = self.item(&claim.item).expect("just read");
        let wanted = match Wanted::resolve(&claim.want, seating.as_deref()) {
            Ok(wanted) => wanted,
            Err(refusal) => return Outcome::Refused(refusal),
        };
        if claim.for_later && !policy::can_fill(item, claim) {
            let gatherable = Outlook::gatherable(item);
            if gatherable > 0 && item.free.len() + gatherable >= claim.want.count() {
                // Rather than be given short measure, a till that is stocking up waits for the sites' slices. No
                // till gives up a right so that another can stock up.
                self.recall(&claim.item, Recall::default());
                return Outcome::Waiting;
            } else if item.slice.is_some() {
                // A device that gets less than it asks for stops asking for a while, and the root may have it all.
                return Outcome::Refused(Refusal::NoneNow);
            }
        }
        if let Some(units) = wanted.among(&item.free).filter(|_| !item.free.is_empty()) {
            return self.grant(claimant, claim, &units);
        }
        match Availability::of(item).judge_wanted(&wanted) {
            Verdict::Recallable | Verdict::Recalled if !claim.for_later => {
                // Named seats are recalled from whoever has them. For anything else, every idle loan is.
                let recall = match wanted {
                    Wanted::These(seats) => Recall { seats, units: 0 },
                    Wanted::Any(_) | Wanted::Together(..) => Recall { units: u64::MAX, ..Recall::default() },
                };
                self.recall(&claim.item, recall);
                Outcome::Waiting
            }
            Verdict::Refuse(refusal) => Outcome::Refused(refusal),
            Verdict::Available | Verdict::Recallable | Verdict::Recalled => {
                Outcome::Refused(Refusal::NoneNow)
            }
        }
    }

    /// Whether a claim could be met by what the sites have been asked to give back, and have yet to reply about.
    pub fn sites_may_meet(&mut self, claim: &Claim) -> bool {
        self.item(&claim.item).is_some_and(|item| {
            let gathering = Outlook::of(item).gathering;
            gathering > 0 && item.free.len() + gathering >= claim.want.count()
        })
    }

    /// Lends the `wanted` units, and as many of the claim's extra ones as the policy allows.
    fn grant(&mut self, claimant: Claimant, claim: &Claim, wanted: &Units) -> Outcome {
        let item = self.item(&claim.item).expect("the claim was judged by it");
        let spare = &item.free - wanted;
        let extra = spare.lowest(policy::extra_units(item, spare.len(), claim.extra));
        invariant!(wanted.is_subset(&item.free), "only free units are granted");
        let units = wanted | &extra;
        if units.is_empty() {
            // What is free is being kept for waiting customers.
            return Outcome::Refused(Refusal::NoneNow);
        }
        let Claimant { device, holder, home } = claimant;
        let number = self.next_grant_number();
        let lender = self.scope();
        let (scope, name) = Slice::parse_name(&claim.item).unwrap_or((lender, &claim.item));
        let grant = Grant { scope, item: name.to_owned(), lender, number, holder, claim: claim.id };
        let terms = if claim.for_later || !extra.is_empty() { Terms::ForLater } else { Terms::ForNow };
        let loan = Loan { grant, device, home, granted: units.clone(), out: units, terms };

        let sites = self.cut.sites().len();
        let item = self.item_mut(&claim.item);
        item.free = &spare - &extra;
        count_in(item, &loan);
        item.open_loans_max = item.open_loans_max.max(Outlook::of(item).lent.loans);
        // Gather the slices, or recall some idle units, in good time: before any customer has to wait for that.
        if Outlook::of(item).dealt > 0 && policy::is_reserve_low(item, sites) {
            self.recall(&claim.item, Recall::default());
        } else if let units @ 1.. = policy::early_recall_units(item)
            && !claim.for_later
        {
            self.recall(&claim.item, Recall { units, ..Recall::default() });
        }
        self.balances.note_loan(&claim.item, 0, loan.out.len());
        self.top_up(&claim.item, home);
        self.write_loan_and_right(&loan);
        Outcome::Granted
    }

    pub(super) fn write_loan_and_right(&mut self, loan: &Loan) {
        let (item, Grant { holder, claim, .. }) = (&loan.grant.name_at_lender(), &loan.grant);
        self.write(Loan::open_key(item, *holder, *claim), loan);
        let right = Right {
            grant: loan.grant.clone(),
            device: loan.device,
            units: loan.granted.clone(),
            seats: self.seating(item).map(|seating| seating.seats(&loan.granted)).unwrap_or_default(),
            for_later: loan.terms != Terms::ForNow,
            recalled: loan.terms == Terms::Recalled,
        };
        let (key, value) = (loan.grant.right_key(), codec::encode(&right).into());
        if right.recalled {
            self.revise(loan.home, key, value);
        } else {
            self.put(loan.home, key, Some(value));
        }
    }
}

/// Adds an open loan to its item's totals.
pub(super) fn count_in(item: &mut Item, loan: &Loan) {
    item.open_loans += 1;
    let seats = if item.seated { loan.out.clone() } else { Units::default() };
    for lent in totals(item, loan.terms) {
        lent.count = lent.count.saturating_add(loan.out.len());
        lent.seats = &lent.seats | &seats;
    }
}

/// Takes an open loan out of its item's totals. None if it was not in them.
pub(super) fn count_out(item: &mut Item, loan: &Loan) -> Option<()> {
    item.open_loans = item.open_loans.checked_sub(1)?;
    for lent in totals(item, loan.terms) {
        lent.count = lent.count.checked_sub(loan.out.len())?;
        lent.seats = &lent.seats - &loan.out;
    }
    Some(())
}

fn totals(item: &mut Item, terms: Terms) -> impl Iterator<Item = &mut Lent> {
    let part = match terms {
        Terms::ForNow => None,
        Terms::ForLater => Some(&mut item.idle),
        Terms::Recalled => Some(&mut item.recalled),
    };
    part.into_iter().chain([&mut item.open])
}
