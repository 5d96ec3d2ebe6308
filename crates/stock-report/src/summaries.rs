//! What hosts work out for a report, so that it need read neither all that was ever sold, nor all that never was.

use std::collections::BTreeSet;

use seamline_core::rights::{Head, Loan};
use seamline_core::summary::{ANSWER_BYTES, Parts, Summary};
use seamline_core::{Entry, Row, Scope, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::decode;

/// Of rights: the keys of those that show a second use. It may also have some that no longer do.
pub const USED_TWICE: Summary = Summary {
    name: "used-twice",
    condense: |rights| {
        let used_twice = rights.iter().filter(|right| right.row.was_used_twice());
        codec::encode(&Vec::from_iter(used_twice.map(|right| &right.key)))
    },
    answer: union::<String>,
};

/// Of loans: the homes in which their rights are.
pub(crate) const BORROWERS: Summary = Summary {
    name: "borrowers",
    condense: |loans| {
        let homes = loans.iter().filter_map(|loan| Some(decode::<Loan>(&loan.row)?.home));
        codec::encode(&BTreeSet::from_iter(homes))
    },
    answer: union::<Scope>,
};

/// Of items: a [`Touched`].
pub(crate) const TOUCHED: Summary = Summary { name: "touched", condense: touched_of, answer: all_touched };

/// Those that a host needs for reports on stock.
pub const SUMMARIES: [Summary; 3] = [USED_TWICE, BORROWERS, TOUCHED];

/// The heads of the items that are not wholly free by their own rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Touched {
    pub heads: Vec<(String, Row)>,
    pub elsewhere: Elsewhere,
}

/// Where the rest of some items' books is.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Elsewhere {
    pub keepers: BTreeSet<Scope>,
    pub sites: BTreeSet<Scope>,
}

impl Elsewhere {
    pub fn join(&mut self, other: Self) {
        self.keepers.extend(other.keepers);
        self.sites.extend(other.sites);
    }
}

fn touched_of(items: &[Entry]) -> Vec<u8> {
    let (mut heads, mut elsewhere) = (Vec::new(), Elsewhere::default());
    for Entry { key, row, .. } in items {
        let Some(Head { outline, free_count, .. }) = decode(row) else { continue };
        if outline.keeper.is_some() && free_count + outline.deal.away().len() == outline.stock {
            elsewhere.keepers.extend(outline.keeper);
            elsewhere.sites.extend(outline.deal.sites());
        } else if outline.keeper.is_some() || free_count != outline.stock {
            heads.push((key, row));
        }
    }
    codec::encode(&(heads, elsewhere))
}

fn all_touched(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let (mut all, mut bytes) = (Touched::default(), 0);
    while bytes < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        let Touched { heads, elsewhere } = codec::decode(&part).unwrap_or_default();
        bytes += codec::encoded_len(&heads);
        all.heads.extend(heads);
        all.elsewhere.join(elsewhere);
    }
    codec::encode(&all)
}

fn union<T: Ord + Serialize + DeserializeOwned>(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let (mut all, mut bytes) = (BTreeSet::new(), 0);
    while bytes < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        for member in codec::decode::<Vec<T>>(&part).unwrap_or_default() {
            let member_bytes = codec::encoded_len(&member);
            bytes += if all.insert(member) { member_bytes } else { 0 };
        }
    }
    codec::encode(&all)
}
