//! Finding the lines that were ended once before their sale was archived, and again by a till that synced afterwards.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Scope;
use seamline_core::protocol::{KeyedRow, Read};
use seamline_device::Entry;
use seamline_server::{Search, Sieve};
use seamline_stock_report::RowSource;
use seamline_tickets::archive::ENDINGS_PREFIX;
use seamline_tickets::{Books, Ending, Endings, Landmark, SaleName};

use crate::walker::Walker;
use crate::{Console, Error};

/// How many sales' archived endings one read asks for.
const READ_SALES_MAX: usize = 128;

/// Whether an archive has left any ending in a scope.
pub(crate) async fn has_archived_endings(console: &Console, scope: Scope) -> Result<bool, Error> {
    let prefix = format!("{ENDINGS_PREFIX}{}", Landmark::Ending.book_prefix());
    let sieve = Sieve::KeyContains(Landmark::Ending.key_part().to_owned());
    let mut walker = Walker::new(Search { scope, prefix, after: None, sieve, rows_max: 1 });
    Ok(!walker.step(console).await?.is_empty())
}

/// The sales in which one of these endings ends a place that an archived one did.
pub(crate) async fn ended_again(
    console: &Console,
    scope: Scope,
    endings: &[KeyedRow],
) -> Result<BTreeSet<SaleName>, Error> {
    let mut found = BTreeSet::new();
    for endings in endings.chunks(READ_SALES_MAX) {
        let books = endings.iter().filter_map(|keyed| Landmark::Ending.at(scope, &keyed.0));
        let prefixes = BTreeSet::from_iter(books.map(|(_, rows)| format!("{ENDINGS_PREFIX}{}", rows.prefix)));
        let read = Read { scope, keys: Vec::new(), prefixes: Vec::from_iter(prefixes), after: None };
        // While an archive runs, an ending and its copy are both there. By key, those count once.
        let mut rows = BTreeMap::from_iter(endings.iter().map(|keyed| (**keyed).clone()));
        let mut archived = BTreeSet::new();
        for Entry { key, row, .. } in console.read_all(read).await? {
            let Some(key) = key.strip_prefix(ENDINGS_PREFIX) else { continue };
            archived.extend(Landmark::Ending.at(scope, key).map(|(sale, _)| sale));
            rows.insert(key.to_owned(), row);
        }
        let mut ended = BTreeMap::<_, Endings>::new();
        for entry in rows.into_iter().map(|(key, row)| Entry { scope, key, row }) {
            let Some(sale) = Books::sale_of(&entry).filter(|sale| archived.contains(sale)) else { continue };
            for (line, ending) in Ending::all_in(&entry) {
                if ended.entry((sale.clone(), line)).or_default().add(&ending) {
                    found.insert(sale.clone());
                }
            }
        }
    }
    Ok(found)
}
