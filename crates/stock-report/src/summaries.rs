//! What hosts work out for a report, so that it need read neither all that was ever sold, nor all that never was.

use std::collections::BTreeSet;

use seamline_core::rights::{Head, ITEM_PREFIX, Item, Loan};
use seamline_core::summary::{ANSWER_BYTES, Parts, Summary};
use seamline_core::{Entry, Row, Scope, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::stock::Stock;
use crate::{decode, sequence};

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

/// Of items: [`Heads`].
pub(crate) const ITEMS: Summary =
    Summary { name: "items", condense: |items| heads(items, |_| true), answer: all_heads };

/// The same, of only those that [may be touched](Stock::may_be_touched).
pub(crate) const TOUCHED: Summary =
    Summary { name: "touched", condense: |items| heads(items, Stock::may_be_touched), answer: all_heads };

/// Those that a host needs for reports on stock.
pub const SUMMARIES: [Summary; 4] = [USED_TWICE, BORROWERS, ITEMS, TOUCHED];

/// Some items' own rows, by name.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Heads {
    pub whole: Vec<(String, Box<Stock>)>,
    /// Those that need their pages.
    pub paged: Vec<(String, Row)>,
    /// For each item with open loans, the decision that wrote its head.
    pub lent_by: Vec<(String, Option<u64>)>,
    pub elsewhere: Elsewhere,
}

/// Where the rest of some items' books is, including those that were left out.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Elsewhere {
    pub keepers: BTreeSet<Scope>,
    pub sites: BTreeSet<Scope>,
    pub items: usize,
}

impl Heads {
    pub fn add(&mut self, name: &str, row: &Row, keep: impl Fn(&Stock) -> bool) {
        let Some(head) = decode::<Head>(row) else { return };
        self.lent_by.extend((head.outline.open_loans > 0).then(|| (name.to_owned(), sequence(row))));
        if head.has_pages() {
            self.paged.push((name.to_owned(), row.clone()));
        } else {
            self.elsewhere.add(&head.outline);
            let stock = Some(Stock::of(head.outline)).filter(|stock| keep(stock));
            self.whole.extend(stock.map(|stock| (name.to_owned(), stock)));
        }
    }
}

impl Elsewhere {
    pub fn add(&mut self, item: &Item) {
        self.keepers.extend(item.keeper);
        self.sites.extend(item.deal.sites());
        self.items += 1;
    }

    pub fn join(&mut self, other: Self) {
        self.keepers.extend(other.keepers);
        self.sites.extend(other.sites);
        self.items += other.items;
    }
}

fn heads(items: &[Entry], keep: fn(&Stock) -> bool) -> Vec<u8> {
    let mut heads = Heads::default();
    for Entry { key, row, .. } in items {
        key.strip_prefix(ITEM_PREFIX).inspect(|name| heads.add(name, row, keep));
    }
    codec::encode(&heads)
}

fn all_heads(_: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let (mut all, mut bytes) = (Heads::default(), 0);
    while bytes < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        let Heads { whole, paged, lent_by, elsewhere } = codec::decode(&part).unwrap_or_default();
        bytes += part.len().saturating_sub(codec::encoded_len(&elsewhere));
        all.whole.extend(whole);
        all.paged.extend(paged);
        all.lent_by.extend(lent_by);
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
