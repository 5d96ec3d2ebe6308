//! Rights as a seam sees them. Only a scope's own seam writes these rows.

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ClaimId, Deal, Grant, RIGHT_PREFIX, Right, Slice, Totals};
use crate::{
    DeviceId, EditionId, HolderId, Identity, Incarnation, Issuance, Issuer, KeyPrint, Row, Scope, Units,
    codec,
};

/// What the key of every [`Item`] starts with.
pub const ITEM_PREFIX: &str = "$item/";
/// What the key of every open [`Loan`] starts with.
pub const OPEN_PREFIX: &str = "$open/";
/// What the key of every closed [`Loan`] starts with.
pub const CLOSED_PREFIX: &str = "$closed/";
/// What the key of every item's list of units that are out in two places starts with.
pub const TWICE_PREFIX: &str = "$twice/";
/// What the key of every row of [`Return`](super::Return)s that wait for lost seats starts with.
pub const LOST_SEATS_PREFIX: &str = "$lost-seats/";
/// What the key of every debt of an item starts with: late sales that wait for any free unit. From format 35.
pub const DEBT_PREFIX: &str = "$debt/";

/// The root's row that says that a seam's voters were lost with their region. The force writes it, in its own group, so the
/// sequence number of its version is the force's epoch. Since format 36.
pub fn key_of_loss(incarnation: Incarnation, seam: Scope) -> String {
    format!("$given-up/{incarnation}/{seam}")
}

/// That seam's row that says that it has frozen every item.
pub fn key_of_freezing(epoch: u64) -> String {
    format!("$frozen/{epoch:x}")
}

/// An item's stock. Each unit of it is free, frozen, out on exactly one [`Loan`], or in one site's [`Slice`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// How many units there are: all that were added, less those withdrawn.
    pub stock: u64,
    /// How many were added since it was last created, those of its creation included.
    pub added: u64,
    /// The number that the next added unit gets.
    pub next_unit: u64,
    /// What that was at the last restore. All the units before it may have been sold since the backup.
    pub first_new_unit: u64,
    /// The units that the seam can grant.
    pub free: Units,
    /// The units that may have been sold after the backup that the cluster was restored from, or in a lost region's last moments.
    pub frozen: Units,
    /// The units that would be free, but that a forced site has [lent too](Slice::lent_too). They count as the site's.
    pub withheld: Units,
    /// The numbers below the next that are not in stock: those withdrawn, and those skipped after a restore.
    pub withdrawn: Units,
    /// The last overruled decision that a forced seam has taken in. Both epochs may act on the loans made up to it.
    pub audited_through: u64,
    /// How many of the map's first seats an overruled epoch knows by their numbers, so that they cannot be moved.
    pub pinned_seats: u64,
    /// Whether the item has a [`SeatMap`].
    pub seated: bool,
    /// How many of its loans are open.
    pub open_loans: u64,
    /// What is out on the open loans. The seam sees no sales, so some of it may be sold.
    pub open: Lent,
    /// The part of that which is out on [`Terms::ForLater`].
    pub idle: Lent,
    /// The part of it which is out on [`Terms::Recalled`].
    pub recalled: Lent,
    /// Whether a recall is under way, so that units may soon be free.
    pub recalling: bool,
    /// For an item of the root, what has been dealt out to sites.
    pub deal: Deal,
    /// Present if this is a site's slice of an item of the root.
    pub slice: Option<Box<Slice>>,
    /// The stock scope that has the item's books. If there is one, this row only lists the item as it was created.
    pub keeper: Option<Scope>,
    /// How many units it was created with, so that the same creation can be told from another after a restock.
    pub created: u64,
}

/// The units that are out on some of an item's loans.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lent {
    /// How many.
    pub count: u64,
    /// For seats, which. Counted stock does without, or its row would grow with every holder.
    pub seats: Units,
}

/// The labels of an item's units: rows of neighbouring seats, numbered from 0 in reading order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatMap(pub Vec<Vec<String>>);

/// What is still out on one grant, sold or not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    /// The grant.
    pub grant: Grant,
    /// The device that got it.
    pub device: DeviceId,
    /// That device's home, where the matching right is.
    pub home: Scope,
    /// All that was granted. A recall writes the right again, in a scope that the seam may not host.
    pub granted: Units,
    /// The units that have not been returned.
    #[serde(with = "crate::units::dense")]
    pub out: Units,
    /// What its holder is to do with those that it has not sold.
    pub terms: Terms,
    /// Those of its seats that overruled voters or lost history knew by another number, each with its place in the item's
    /// map. The right, the tickets and the returns all keep the old numbers, and so does the rest of the loan.
    pub moved: BTreeMap<u64, u64>,
}

/// What a holder is to do with a loan's unsold units.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Terms {
    /// They were for a waiting customer, so it hands them back unasked.
    ForNow,
    /// It may keep them until it is asked for them.
    ForLater,
    /// It has been asked to hand them back.
    Recalled,
    /// It may keep them, and is never asked for them.
    Firm,
    /// There are none. The grant was lost with a cut, and the loan has only what is known to be sold. It has no right.
    Lost,
}

/// A used enrolment token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// What the token said.
    pub identity: Identity,
    /// A hash of the public key that used it. The same key may ask again; no other may.
    pub key_hash: [u8; 32],
    /// Who may have signed its badge. There are several if it had to ask again.
    pub issuers: BTreeSet<Issuer>,
    /// Likewise the `edition` and `next_edition` that its certificate [may have](crate::Issuance).
    pub terms: BTreeSet<(EditionId, EditionId)>,
    /// The latest date that a server is known to have put in its certificate, in seconds since 1970.
    pub certified_unix_s: u64,
}

impl Item {
    /// In place of [`Self::created`]: the item was deleted. Its row stays, so that no unit's number is used again.
    pub const DELETED: u64 = u64::MAX;

    /// Whether the item was deleted, and has not been created again.
    pub fn is_deleted(&self) -> bool {
        self.created == Self::DELETED
    }

    /// The key of an item's row.
    pub fn key(item: &str) -> String {
        format!("{ITEM_PREFIX}{item}")
    }

    /// The key of the [`Units`] of an item that are out in two places, after a restore or a forcing. It is an alarm.
    pub fn twice_key(item: &str) -> String {
        format!("{TWICE_PREFIX}{item}")
    }

    /// The key of the [`Units`] of an item that ever were out in two places, and perhaps some others.
    pub fn once_twice_key(item: &str) -> String {
        format!("$once-twice/{item}")
    }

    /// Which of the stock scopes, in order of name, gets a new item. Only its creation asks: then the row says.
    pub fn choose_keeper(item: &str, stock_scopes: &[Scope]) -> Option<Scope> {
        let [a, b, c, d, ..] = crate::id::fingerprint(&[item.as_bytes()]);
        let place = (u32::from_le_bytes([a, b, c, d]) as usize).checked_rem(stock_scopes.len())?;
        Some(stock_scopes[place])
    }

    /// The sums over this seam's own open loans.
    pub fn totals(&self) -> Totals {
        Totals {
            loans: self.open_loans,
            open: self.open.count,
            idle: self.idle.count,
            recalled: self.recalled.count,
        }
    }
}

impl SeatMap {
    /// Gives every seat a label that nobody will ask for, so that an item which is created again can use the old ones.
    pub fn retire(&mut self) {
        self.0.iter_mut().flatten().zip(0..).for_each(|(label, unit)| *label = format!("\0{unit}"));
    }

    /// Whether a row is left from before its item was deleted.
    pub fn is_retired(row: &[String]) -> bool {
        row.first().is_some_and(|label| label.starts_with('\0'))
    }

    /// The key of an item's seat map.
    pub fn key(item: &str) -> String {
        format!("$seats/{item}")
    }

    /// The prefix of the maps that an item had in overruled epochs. The writer of each follows.
    pub fn overruled_prefix(item: &str) -> String {
        format!("$overruled-seats/{item} ")
    }
}

/// An item's name has no spaces, so a space ends it.
impl Loan {
    /// The item's number for one of this loan's units.
    pub fn place(&self, unit: u64) -> u64 {
        self.moved.get(&unit).copied().unwrap_or(unit)
    }

    /// The item's numbers for some of this loan's units.
    pub fn places(&self, units: &Units) -> Units {
        if self.moved.is_empty() {
            return units.clone();
        }
        let moved = self.moved.iter().filter(|(unit, _)| units.contains(**unit));
        let (old, new): (Vec<u64>, Vec<u64>) = moved.unzip();
        &(units - &old.into_iter().collect()) | &new.into_iter().collect()
    }

    /// The item's numbers for the units that are out.
    pub fn places_out(&self) -> Units {
        self.places(&self.out)
    }

    /// This loan's numbers for some of the item's units.
    pub fn units_at(&self, places: &Units) -> Units {
        let moved_here = self.moved.iter().filter(|(_, place)| places.contains(**place));
        &(places - &self.moved.keys().copied().collect()) | &moved_here.map(|(unit, _)| *unit).collect()
    }

    /// The prefix of an item's open loans.
    pub fn open_prefix(item: &str) -> String {
        format!("{OPEN_PREFIX}{item} ")
    }

    /// The prefix of the open loans of an item to all of one device's lives.
    pub fn open_prefix_of_device(item: &str, device: DeviceId) -> String {
        format!("{OPEN_PREFIX}{item} {}", &Right::prefix_of_device(device)[RIGHT_PREFIX.len()..])
    }

    /// The prefix of the open loans of an item to one holder.
    pub fn open_prefix_of_holder(item: &str, holder: HolderId) -> String {
        format!("{OPEN_PREFIX}{item} {holder}/")
    }

    /// The key of the open loan that answers a claim.
    pub fn open_key(item: &str, holder: HolderId, claim: ClaimId) -> String {
        format!("{OPEN_PREFIX}{item} {holder}/{:x}", claim.0)
    }

    /// The prefix of an item's closed loans.
    pub fn closed_prefix(item: &str) -> String {
        format!("{CLOSED_PREFIX}{item} ")
    }

    /// The key of a grant's loan once it is closed. It names the claim, since a seam that has lost a grant may use its
    /// number again.
    pub fn closed_key(grant: &Grant) -> String {
        Self::closed_key_in(grant.lender, grant)
    }

    /// The same in the books of the seam that has the loan, which after a restore is the item's keeper, whoever lent it.
    pub fn closed_key_in(seam: Scope, grant: &Grant) -> String {
        let Grant { scope, item, lender, number, holder, claim, incarnation } = grant;
        let serial = format!("{number:x}/{:x}/{holder}/{:x}", incarnation.0, claim.0);
        if lender == scope && seam == *scope {
            format!("{CLOSED_PREFIX}{item} {serial}")
        } else {
            // A restore brings the loans of all sites together at the root.
            format!("{CLOSED_PREFIX}{} {lender}/{serial}", Slice::name(*scope, item))
        }
    }
}

impl Enrolment {
    /// What the key of every enrolment starts with.
    pub const PREFIX: &str = "$device/";

    /// The key of a device's enrolment, in its home.
    pub fn key(device: DeviceId) -> String {
        format!("{}{device}", Self::PREFIX)
    }

    /// What stands for the device and its key on the [roll](crate::Distrust::roll).
    pub fn prints(&self) -> impl Iterator<Item = KeyPrint> {
        let Identity { device, home, role, .. } = self.identity;
        self.terms.iter().map(move |&terms| KeyPrint::new((device, home, role, terms), &self.key_hash))
    }

    /// The enrolment that a row's seam goes by, with what voters that a force has overruled knew of the same key.
    pub fn of_row(row: &Row) -> Option<Self> {
        let mut enrolment: Self = codec::decode(&row.decided()?.value).ok()?;
        for other in row.versions.iter().filter_map(|version| codec::decode(&version.value).ok()) {
            enrolment.take_in(&other);
        }
        Some(enrolment)
    }

    /// Whether a certificate with these terms allows no edition but those that the recorded ones do.
    pub fn allows(&self, Issuance { edition, next_edition, .. }: Issuance) -> bool {
        self.terms.iter().any(|&(first, next)| next_edition >= next && (edition == first || edition >= next))
    }

    /// Adds what another enrolment of the same key says. Returns whether any of that was new.
    pub fn take_in(&mut self, other: &Self) -> bool {
        let extent = |it: &Self| (it.issuers.len(), it.terms.len(), it.certified_unix_s);
        let before = extent(self);
        if self.key_hash == other.key_hash {
            self.issuers.extend(&other.issuers);
            self.terms.extend(&other.terms);
            self.certified_unix_s = self.certified_unix_s.max(other.certified_unix_s);
        }
        extent(self) != before
    }
}
