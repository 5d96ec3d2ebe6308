//! A till of past days: what it asks of a seam, and the group that a server makes of each of its sales.

use anyhow::Result;
use rand::Rng;
use seamline_core::rights::{Claim, ClaimId, Enrolment, Return, Right, Slice, Spend, Want};
use seamline_core::{
    DeviceId, Dot, Edit, EditionId, Group, HolderId, Identity, Issuer, LifeId, Op, Role, RunId, Salt, Scope,
    WriterId,
};
use seamline_device::{Need, Transaction};
use seamline_escrow::Claimant;
use seamline_store::Remarks;
use seamline_tickets::{Money, Name, Offer, Sale, SaleName, Scribe};

use super::Past;
use super::lots::Lot;
use crate::world::{Line, customer};

pub(super) struct Till {
    identity: Identity,
    holder: HolderId,
    key_hash: [u8; 32],
    claims: u64,
    /// None until it is first switched on.
    run: Option<Run>,
}

struct Run {
    id: RunId,
    last: Dot,
    scribe: Scribe,
}

/// One stall on one day.
pub(super) struct Shift {
    pub day: Name,
    pub stall: Name,
    /// A sale's id is this letter, and then its number.
    pub series: char,
    pub sales: u64,
    pub clock_ms: u64,
    pub ms_per_sale: u64,
}

/// One unit of a right that is to be sold.
pub(super) struct Unit<'a> {
    pub right: &'a Right,
    pub number: u64,
    pub price: Money,
    pub is_last: bool,
}

impl Till {
    pub fn new(home: Scope, number: usize, random: &mut impl Rng) -> Self {
        let device = DeviceId(random.random());
        let identity = Identity { device, name: format!("{home}-past{number}"), home, role: Role::Member };
        let holder = HolderId::of_life(device, LifeId(random.random()));
        Self { identity, holder, key_hash: random.random(), claims: 0, run: None }
    }

    /// Begins a new run, as every morning. Returns its enrolment, if this is the first.
    pub fn switch_on(&mut self, past: &Past, random: &mut impl Rng) -> Option<Enrolment> {
        let id = RunId(random.random());
        let last = Dot { writer: WriterId::of_run(self.identity.device, id), sequence: 0 };
        let earlier = self.run.replace(Run { id, last, scribe: Scribe::new(self.identity.clone()) });
        let server = past.topology.scopes[&self.identity.home][0];
        earlier.is_none().then(|| Enrolment {
            identity: self.identity.clone(),
            key_hash: self.key_hash,
            issuers: [Issuer { server, incarnation: past.topology.incarnation }].into(),
            terms: [(EditionId::default(), EditionId::default())].into(),
            certified_unix_s: past.end_unix_s,
        })
    }

    /// One unit is claimed for a waiting customer, and several are held in advance.
    pub fn claim(&mut self, past: &Past, lot: &Lot) -> (Claimant, Claim) {
        let listing = past.world.catalog.listing(Line::Item(lot.item));
        let scope = past.scope_of(listing.owner);
        let name = if lot.lender == scope { listing.item } else { Slice::name(scope, &listing.item) };
        let want = listing.seat.map_or(Want::Count(lot.units), |seat| Want::Seats(vec![seat]));
        self.claims += 1;
        let claim = Claim { for_later: lot.units > 1, ..Claim::new(ClaimId(self.claims), scope, name, want) };
        (Claimant { device: self.identity.device, holder: self.holder, home: self.identity.home }, claim)
    }

    pub fn sell(
        &mut self,
        past: &Past,
        shift: &mut Shift,
        unit: Unit,
        random: &mut impl Rng,
    ) -> Result<Group> {
        let Identity { device, home, .. } = self.identity;
        let run = self.run.as_mut().expect("a till is switched on before it sells");
        run.last.sequence += 1;
        shift.sales += 1;
        shift.clock_ms += shift.ms_per_sale;
        let (dot, salt) = (run.last, Salt::of(run.id, run.last.sequence));

        let grant = &unit.right.grant;
        let seats = Vec::from_iter(unit.right.seats.iter().map(|(label, _)| label.clone()));
        let want = if seats.is_empty() { Want::Count(1) } else { Want::Seats(seats.clone()) };
        let offer = Offer::pass(Need { scope: grant.scope, item: grant.item.clone(), want }, unit.price);
        let id = format!("{}{:09}", shift.series, shift.sales).try_into()?;
        let name = SaleName { site: home, day: shift.day.clone(), stall: shift.stall.clone(), id };
        let customer =
            customer(true, random).into_iter().map(|(field, text)| (field.to_owned(), text)).collect();
        let sale = Sale { customer, ..Sale::new(name, [offer]) };

        let spend = Spend { grant: grant.clone(), units: (unit.number..unit.number + 1).into(), seats };
        let op = Op::Spend(spend.units.clone(), unit.right.prints(&spend.units));
        let write = |transaction: &mut Transaction<'_>| run.scribe.sell(transaction, sale, vec![vec![spend]]);
        let mut edits =
            Transaction::edits_on_blank_device(&past.topology, (dot, salt), shift.clock_ms, write)?;
        edits.extend(unit.is_last.then(|| Return::new(grant.clone(), Default::default(), true).edit()));
        edits.push(Edit { scope: home, key: grant.right_key(), op });
        edits.push(Remarks { device, creations: Vec::new(), salt }.edit(home));
        Ok(Group { dot, home, edits })
    }
}
