//! Open loans in brief. A fleet has half a million, and reading each loan and then its right would take a minute.
//!
//! A site lends nearly all of them to its own tills. Its host then has both rows in one cut, and sends only what they come
//! to. Any other loan is sent whole, as is one that may raise an alarm.

use seamline_core::rights::{Loan, Terms};
use seamline_core::summary::{ANSWER_BYTES, OPEN_LOANS_NAME, Parts, Summary};
use seamline_core::{DeviceId, Entry, HolderId, Row, Scope, Units, codec};
use serde::{Deserialize, Serialize};

use crate::{decode, sequence};

/// Of open loans, to each of which a host first [joins its right's use](join_use). A part must not be kept, since a sale
/// changes only the right.
pub const OPEN_LOANS: Summary = Summary { name: OPEN_LOANS_NAME, condense, answer };

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OpenLoans {
    /// By the item's name at the lender, with the latest decision that wrote any of them.
    pub brief: Vec<(String, Option<u64>, Vec<Brief>)>,
    pub whole: Vec<(String, Row)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Brief {
    pub holder: HolderId,
    pub device: DeviceId,
    pub out: Units,
    pub spent: Units,
}

pub(crate) enum OpenLoan {
    /// With its holder's home.
    Brief(Scope, Brief),
    Whole(Box<Loan>),
}

impl OpenLoan {
    pub fn places_out(&self) -> Units {
        match self {
            Self::Brief(_, brief) => brief.out.clone(),
            Self::Whole(loan) => loan.places_out(),
        }
    }

    pub fn units_out(&self) -> u64 {
        match self {
            Self::Brief(_, brief) => brief.out.len(),
            Self::Whole(loan) => loan.out.len(),
        }
    }
}

/// Gives a loan's row the usage of its right, if the loan can be told in brief. `row_of` reads the same cut of its scope.
pub fn join_use<E>(entry: &mut Entry, row_of: impl FnOnce(&str) -> Result<Row, E>) -> Result<(), E> {
    let is_plain = |loan: &Loan| {
        [loan.home, loan.grant.lender] == [entry.scope; 2]
            && loan.moved.is_empty()
            && loan.terms != Terms::Lost
    };
    if let Some(loan) = decode(&entry.row).filter(is_plain) {
        let usage = row_of(&loan.grant.right_key())?.usage.unwrap_or_default();
        entry.row.usage = usage.twice.is_empty().then_some(usage);
    }
    Ok(())
}

fn condense(entries: &[Entry]) -> Vec<u8> {
    let mut loans = OpenLoans::default();
    for Entry { key, row, .. } in entries {
        let Some((usage, loan)) = row.usage.as_ref().zip(decode::<Loan>(row)) else {
            loans.whole.push((key.clone(), row.clone()));
            continue;
        };
        let name = loan.grant.name_at_lender();
        let spent = &usage.spent & &loan.out;
        let brief = Brief { holder: loan.grant.holder, device: loan.device, out: loan.out, spent };
        match loans.brief.last_mut() {
            Some((last, latest, briefs)) if *last == name => {
                *latest = sequence(row).max(*latest);
                briefs.push(brief);
            }
            _ => loans.brief.push((name, sequence(row), vec![brief])),
        }
    }
    codec::encode(&loans)
}

fn answer(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let (mut all, mut bytes) = (OpenLoans::default(), 0);
    while bytes < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        let OpenLoans { brief, whole } = codec::decode(&part).unwrap_or_default();
        bytes += part.len();
        all.brief.extend(brief);
        all.whole.extend(whole);
    }
    codec::encode(&all)
}
