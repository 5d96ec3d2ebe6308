//! What a return or a notice brings to a seam, which says how soon its leader must act on it.

use seamline_core::rights::{Mode, NOTICE_PREFIX, Notice, RETURN_PREFIX, Return};
use seamline_core::{Row, codec};

pub(super) enum Inflow {
    /// It may free units of this item.
    Units(String),
    /// The item's own seam wants a slice back, perhaps for a customer.
    Gathering,
    /// A closing, a report or a trim. Nobody waits for those.
    Word,
}

impl Inflow {
    /// None unless the row holds a return or a notice.
    pub fn of(key: &str, row: &Row) -> Option<Self> {
        if key.starts_with(NOTICE_PREFIX) {
            Some(codec::decode(row.value()?).map_or(Self::Word, Self::of_notice))
        } else if key.starts_with(RETURN_PREFIX) {
            Some(match codec::decode(row.value()?) {
                Ok(Return { grant, units, .. }) if !units.is_empty() => Self::Units(grant.name_at_lender()),
                _ => Self::Word,
            })
        } else {
            None
        }
    }

    fn of_notice(Notice { name, slice, .. }: Notice) -> Self {
        match slice.call.mode {
            _ if slice.has_reply() && slice.given_back.is_empty() => Self::Word,
            _ if slice.has_reply() => Self::Units(name),
            Mode::Lend => Self::Units(name),
            Mode::Gathered => Self::Gathering,
            Mode::Trim(_) => Self::Word,
        }
    }
}
