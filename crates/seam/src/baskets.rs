//! What a server does with one basket's claims: it judges them together before it forwards any.
//!
//! A unit that is granted for a basket which is then refused is kept from other customers until it is handed back, and
//! the last units of a best-seller can go round such baskets for ever. So if the availability caches refuse one line,
//! no line is forwarded. If one is only in doubt, it goes first and alone, and the device sends the rest once it is met.

use foldhash::HashMap;
use seamline_core::Scope;
use seamline_core::rights::{Claim, Head, Item, Loan, Refusal, SeatMap, Slice, Want};
use seamline_escrow::{Availability, Booked, Claimant, Rows, Seatings, Verdict, decided_value};

/// Where one line of a basket would go, if it were alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    /// To the seam of the device's home, which has a slice of the item.
    Slice,
    /// To the item's own seam.
    Owner,
    /// The same, but it may well be refused there.
    Doubtful,
    /// Nowhere: an earlier copy has been granted, and its right is on its way.
    Granted,
    Refuse(Refusal),
}

/// A line of a basket.
pub(super) struct Line {
    pub claim: Claim,
    pub route: Route,
    /// Whether an earlier copy of it is with a seam.
    pub is_under_way: bool,
}

/// What is done with a whole basket.
#[derive(Default)]
pub(super) struct Plan {
    pub refused: Option<(Claim, Refusal)>,
    pub forwarded: Vec<(Claim, Route)>,
    pub skipped: Vec<Claim>,
}

impl Plan {
    pub fn of(lines: Vec<Line>) -> Self {
        let is_doomed = lines.iter().any(|line| matches!(line.route, Route::Refuse(_)));
        let is_in_doubt = lines.iter().any(|line| line.route == Route::Doubtful);
        let mut plan = Self::default();
        for Line { claim, route, is_under_way } in lines {
            match route {
                Route::Granted => {}
                Route::Refuse(refusal) if plan.refused.is_none() => plan.refused = Some((claim, refusal)),
                _ if is_under_way => plan.forwarded.push((claim, route)),
                _ if is_doomed || (is_in_doubt && route != Route::Doubtful) => plan.skipped.push(claim),
                _ => plan.forwarded.push((claim, route)),
            }
        }
        plan
    }
}

/// A claim as it is put to the seam of its device's home.
pub(super) fn on_slice(claim: &Claim, home: Scope) -> Claim {
    let (root, item) = Slice::parse_name(&claim.item).unwrap_or((claim.scope, &claim.item));
    Claim { scope: home, item: Slice::name(root, item), ..claim.clone() }
}

/// Whether a cut shows a claim to have been granted.
pub(super) fn has_loan(cut: &dyn Rows, claimant: Claimant, claim: &Claim) -> bool {
    !cut.row(&Loan::open_key(&claim.item, claimant.holder, claim.id)).is_empty()
}

/// The items of one scope that claims have lately asked about, decoded from this server's cut.
///
/// A cut is behind the leader, so it never refuses a claim. It only says where to send one, and which to send first.
#[derive(Default)]
pub(super) struct CutItems {
    /// Only the seam writes items, so they hold until its mark moves.
    mark: u64,
    items: HashMap<String, Option<Head>>,
    seatings: Seatings,
}

impl CutItems {
    /// Past this many, they are all read again.
    const ITEMS_MAX: usize = 1024;

    /// Whether this site may lend its slice. None if it has no books of it yet.
    pub fn may_lend(&mut self, cut: &dyn Rows, mark: u64, name: &str) -> Option<bool> {
        Some(!self.read(cut, mark, name)?.slice.as_ref()?.is_gathered())
    }

    /// How many units are free, or lent to tills for later. None if there are no books of the item yet.
    pub fn free_or_idle(&mut self, cut: &dyn Rows, mark: u64, name: &str) -> Option<u64> {
        self.read(cut, mark, name);
        self.items[name].as_ref().map(|head| head.free_count + head.outline.idle.count)
    }

    /// Whether free units meet a claim.
    pub fn has_enough(&mut self, cut: &dyn Rows, mark: u64, claim: &Claim) -> bool {
        self.read(cut, mark, &claim.item);
        let Some(Head { outline: item, free_count, .. }) = &self.items[&claim.item] else { return false };
        // Which seats are free is not worth reading pages for.
        if matches!(claim.want, Want::Count(_)) || item.free.len() < *free_count {
            return *free_count >= claim.want.count_min();
        }
        let read_map = |key: &str| SeatMap::decode(decided_value(&cut.row(key))?);
        let seating = self.seatings.get(&claim.item, item, read_map);
        Availability::of(item).judge(&claim.want, seating.as_deref()) == Verdict::Available
    }

    /// An item's [outline](Head::outline).
    fn read(&mut self, cut: &dyn Rows, mark: u64, name: &str) -> Option<&Item> {
        if self.mark != mark || self.items.len() >= Self::ITEMS_MAX {
            self.mark = mark;
            self.items.clear();
        }
        let decode = || decided_value(&cut.row(&Item::key(name))).and_then(Head::decode);
        if !self.items.contains_key(name) {
            self.items.insert(name.to_owned(), decode());
        }
        self.items[name].as_ref().map(|head| &head.outline)
    }
}
