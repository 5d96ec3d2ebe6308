//! The takings as format 35 asks for them and gives them: with no currency, tip or tax.
//!
//! A cluster at that format has no currencies. If a question crosses its `finalize`, a payment that names one counts as unreadable.

use std::collections::BTreeMap;

use seamline_core::codec;
use seamline_core::summary::{Parts, Summary};
use serde::{Deserialize, Serialize};

use super::tally::{Running, Tally, condense};
use super::{Drawer, Sum};

/// Of a ledger: a [`Written`].
pub(crate) const TAKINGS_OF_FORMAT_35: Summary = Summary { name: "takings", condense, answer };

/// Some rows of the ledger, added up by the tag of the device that wrote each, the name that it gave, and the drawer.
#[derive(Default, Serialize, Deserialize)]
struct Written {
    sums: BTreeMap<(String, String, Drawer), Sum>,
    unreadable: u64,
}

/// Adds an answer to a tally.
pub(super) fn join(tally: &mut Tally, answer: &[u8]) {
    let Written { sums, unreadable } = codec::decode(answer).unwrap_or_default();
    tally.unreadable = tally.unreadable.saturating_add(unreadable);
    sums.into_iter().for_each(|(whose, sum)| tally.add_sum(None, whose, Running::from(sum)));
}

fn answer(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let tally = Tally::of_parts(parts);
    let (mut unreadable, mut told) = (tally.unreadable, Tally::default());
    for (currency, whose, sum) in tally.into_sums() {
        match currency {
            None => told.add_sum(None, whose, sum.into()),
            Some(_) => unreadable = unreadable.saturating_add(sum.payments),
        }
    }
    let sums = told.into_sums().map(|(_, whose, sum)| (whose, sum)).filter(|(_, sum)| *sum != Sum::default());
    codec::encode(&Written { sums: sums.collect(), unreadable })
}
