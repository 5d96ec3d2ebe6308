//! What a limited transaction asks for, and what it is told.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::rights::{Parties, Refusal, Spend, Want};
use seamline_core::{InvalidGroup, Scope, Topology, codec, spelling};
use serde::{Deserialize, Serialize};

use super::ItemId;
use crate::Error;

const NEEDS_MAX: usize = Parties::SIZES_MAX;
/// Keeps a claim, and a pending row, far below the size that a server takes.
const NEEDS_BYTES_MAX: usize = 64 << 10;
const ITEM_BYTES_MAX: usize = 128;

/// Units of one item that a transaction cannot do without.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// Which units will do.
    pub want: Want,
}

/// For each need in order, the units that meet it. They may come from more than one grant.
pub type Spends = Vec<Vec<Spend>>;

/// Why a basket of needs could not be met.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Refused {
    /// The index of the need that failed.
    pub need: usize,
    /// Why it did.
    pub reason: Refusal,
}

impl Need {
    /// Any so many units.
    pub fn count(scope: Scope, item: impl Into<String>, count: u64) -> Self {
        Self { scope, item: item.into(), want: Want::Count(count) }
    }

    /// These very seats.
    pub fn seats(
        scope: Scope,
        item: impl Into<String>,
        seats: impl IntoIterator<Item: Into<String>>,
    ) -> Self {
        Self { scope, item: item.into(), want: Want::Seats(seats.into_iter().map(Into::into).collect()) }
    }

    /// So many seats side by side in one row.
    pub fn together(scope: Scope, item: impl Into<String>, count: u64) -> Self {
        Self { scope, item: item.into(), want: Want::Together(count) }
    }

    pub(crate) fn item_id(&self) -> ItemId {
        (self.scope, self.item.clone())
    }

    /// Rejects a basket that no seam could make sense of.
    pub(crate) fn check_all(needs: &[Self], topology: &Topology) -> Result<(), Error> {
        let invalid = |reason: String| Err(Error::InvalidArgument(reason));
        if needs.len() > NEEDS_MAX || codec::encoded_len(needs) > NEEDS_BYTES_MAX {
            return invalid("the basket is too large: split it".into());
        }
        let mut seats = BTreeSet::new();
        for Self { scope, item, want } in needs {
            check_item(*scope, item, topology)?;
            if want.count() == 0 {
                return invalid(format!("the need for {item:?} is for no units: leave it out"));
            }
            if matches!(want, Want::Parties(_)) {
                return invalid(format!("give each party of {item:?} a need of its own"));
            }
            if let Want::Seats(labels) = want
                && let Some(label) = labels
                    .iter()
                    .find(|label| !seats.insert((scope, spelling::composed(item), spelling::composed(label))))
            {
                return invalid(format!("seat {label:?} of {item:?} is in the basket twice"));
            }
        }
        Ok(())
    }
}

/// The needs of a basket that are parties with too many ways to sit for all to be tried, each with its item. They are seated
/// if the first way fits. Otherwise nobody knows whether they could be, so no refusal would be true.
#[derive(Debug)]
pub(crate) struct Unsearchable(BTreeMap<usize, String>);

impl Unsearchable {
    pub fn among(needs: &[Need]) -> Option<Self> {
        let mut parties = BTreeMap::<_, (Vec<usize>, Vec<u64>)>::new();
        for (index, Need { scope, item, want }) in needs.iter().enumerate() {
            if let Want::Together(size) = want {
                parties.entry((scope, item)).or_default().extend([(index, *size)]);
            }
        }
        let too_many = parties.into_values().filter(|(_, sizes)| !Parties::can_be_searched(sizes));
        let indexes = too_many.flat_map(|(indexes, _)| indexes);
        let items = BTreeMap::from_iter(indexes.map(|index| (index, needs[index].item.clone())));
        (!items.is_empty()).then_some(Self(items))
    }

    /// Fails if any of them `is_chosen`, by its index.
    pub fn check(&self, is_chosen: impl Fn(usize) -> bool) -> Result<(), Error> {
        let Some((_, item)) = self.0.iter().find(|(index, _)| is_chosen(**index)) else { return Ok(()) };
        Err(Error::InvalidArgument(format!(
            "the basket has too many parties of different sizes for {item:?}: split it into baskets of twelve \
             parties, or name the seats"
        )))
    }
}

impl Refused {
    /// Whether a seam said no. If not, none could be asked, and the answer may yet be yes.
    pub fn is_definite(&self) -> bool {
        !matches!(self.reason, Refusal::Offline | Refusal::Unavailable)
    }
}

/// The other spellings under which an item may have been created.
pub(super) fn other_spellings(item: &str) -> Vec<String> {
    let mut others = spelling::others(item);
    others.retain(|other| other.len() <= ITEM_BYTES_MAX);
    others
}

pub(super) fn check_item(scope: Scope, item: &str, topology: &Topology) -> Result<(), Error> {
    if !topology.scopes.contains_key(&scope) {
        return Err(InvalidGroup::UnknownScope(scope).into());
    }
    if !(1..=ITEM_BYTES_MAX).contains(&item.len()) || item.contains(|c: char| c == ' ' || c.is_control()) {
        return Err(Error::InvalidArgument(format!(
            "an item's name has 1 to {ITEM_BYTES_MAX} bytes, and no spaces or control characters"
        )));
    }
    Ok(())
}
