//! Judging the refunds, upgrades and transfers that reached the servers after their day was archived.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Scope;
use seamline_core::protocol::{KeyedRow, Read};
use seamline_device::Entry;
use seamline_stock_report::RowSource;
use seamline_tickets::archive::ENDINGS_PREFIX;
use seamline_tickets::{Books, Ending, Endings, Landmark, SaleName, Sample};

use crate::{Console, Error};

/// How many sales' archived endings one read asks for.
const READ_SALES_MAX: usize = 128;

/// What some endings of archived days show.
#[derive(Default)]
pub(crate) struct LateEndings {
    /// The sales in which one ends a place that an archived one did.
    pub ended_again: BTreeSet<SaleName>,
    /// The sales that are not in the books, and that no archive has left a trace of.
    pub unchecked: BTreeSet<SaleName>,
}

impl LateEndings {
    pub async fn of(console: &Console, scope: Scope, endings: &[KeyedRow]) -> Result<Self, Error> {
        let mut found = Self::default();
        for endings in endings.chunks(READ_SALES_MAX) {
            let sales = endings.iter().filter_map(|keyed| Landmark::Ending.at(scope, &keyed.0));
            let mut unseen =
                BTreeMap::from_iter(sales.map(|(sale, _)| (Sample::sale(&sale).orders().prefix, sale)));
            let prefixes = unseen.keys().map(|key| format!("{ENDINGS_PREFIX}{key}")).collect();
            let read = Read { scope, keys: unseen.keys().cloned().collect(), prefixes, after: None };
            // While an archive runs, an ending and its copy are both there. By key, those count once.
            let mut rows = BTreeMap::from_iter(endings.iter().map(|keyed| (**keyed).clone()));
            let mut archived = BTreeSet::new();
            for Entry { key, row, .. } in console.read_all(read).await? {
                unseen.remove(&key);
                let Some(key) = key.strip_prefix(ENDINGS_PREFIX) else { continue };
                archived.extend(Books::sale_of(&Entry { scope, key: key.to_owned(), row: row.clone() }));
                rows.insert(key.to_owned(), row);
            }
            found.unchecked.extend(unseen.into_values().filter(|sale| !archived.contains(sale)));
            let mut ended = BTreeMap::<_, Endings>::new();
            for entry in rows.into_iter().map(|(key, row)| Entry { scope, key, row }) {
                let Some(sale) = Books::sale_of(&entry).filter(|sale| archived.contains(sale)) else {
                    continue;
                };
                for (line, ending) in Ending::all_in(&entry) {
                    if ended.entry((sale.clone(), line)).or_default().add(&ending) {
                        found.ended_again.insert(sale.clone());
                    }
                }
            }
        }
        Ok(found)
    }
}
