//! What a report needs of an [`Item`]. It takes a quarter of the room, and a site may have half a million.

use seamline_core::rights::Item;
use seamline_core::{Scope, Units};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Stock {
    pub count: u64,
    pub next_unit: u64,
    pub seated: bool,
    pub is_deleted: bool,
    /// All that is with sites counts as free, as it is until a site's own rows say otherwise.
    pub free: Units,
    pub open_loans: u64,
    pub open_units: u64,
    /// None for most items.
    pub rare: Option<Box<Rare>>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rare {
    pub keeper: Option<Scope>,
    pub dealt: Units,
    pub frozen: Units,
    /// If it is a slice, those of its units that are not free.
    pub lent: Option<Units>,
}

impl Stock {
    pub fn of(item: Item) -> Box<Self> {
        let is_deleted = item.is_deleted();
        let rare = Rare {
            keeper: item.keeper,
            dealt: item.deal.away(),
            lent: item.slice.map(|slice| &slice.units() - &item.free),
            frozen: item.frozen,
        };
        Box::new(Self {
            count: item.stock,
            next_unit: item.next_unit,
            seated: item.seated,
            is_deleted,
            free: if rare.dealt.is_empty() { item.free } else { &item.free | &rare.dealt },
            open_loans: item.open_loans,
            open_units: item.open.count,
            rare: (rare != Rare::default()).then(|| rare.into()),
        })
    }

    pub fn is_listing(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.keeper.is_some())
    }

    pub fn is_slice(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.lent.is_some())
    }

    /// Whether a report on touched items needs it before the sites have been read. A listing can wait, since it never changes.
    pub fn may_be_touched(&self) -> bool {
        self.free.len() != self.count
            || self.rare.as_ref().is_some_and(|rare| rare.keeper.is_none() && !rare.dealt.is_empty())
    }
}
