//! Refusing a new counted item that may be a pass or goods. A till would sell it as goods, and a pass would then have no code.

use std::collections::BTreeMap;

use seamline_core::Scope;
use seamline_core::rights::Item;
use seamline_device::{Device, Supply};
use seamline_tickets::Listing as Terms;

use crate::{Error, Listing};

const ITEMS_PER_READ: usize = 64;

/// Fails at the first of a scope's counted items that is new, and of which neither its line nor its listing says whether it admits.
pub async fn check(device: &Device, scope: Scope, items: &BTreeMap<String, Listing>) -> Result<(), Error> {
    let is_counted = |listing: &Listing| matches!(listing.supply, Some(Supply::Count(_)));
    let mut unsaid = Vec::from_iter(items.iter().filter(|(_, it)| is_counted(it) && !says_kind(&it.terms)));
    if unsaid.is_empty() {
        return Ok(());
    }
    let listed = seamline_tickets::Catalog::new(device.clone()).fetch_listings(scope).await?;
    unsaid.retain(|(item, _)| !listed.get(*item).is_some_and(says_kind));
    unsaid.sort_by_key(|(_, listing)| listing.line);
    for part in unsaid.chunks(ITEMS_PER_READ) {
        let keys = Vec::from_iter(part.iter().map(|(item, _)| Item::key(item)));
        let heads = device.fetch(scope, &Vec::from_iter(keys.iter().map(String::as_str)), &[]).await?.entries;
        for ((item, listing), key) in part.iter().zip(&keys) {
            let outline = heads.iter().find(|it| it.key == *key).and_then(|it| Item::from_rows(&it.row, []));
            if outline.is_none_or(|it| it.is_deleted()) {
                let reason = format!(
                    "{item:?} may be a pass or goods: write yes or no in a column `admits`, or say --goods if no such item admits"
                );
                return Err(Error::Line { line: listing.line, reason });
            }
        }
    }
    Ok(())
}

fn says_kind(terms: &Terms) -> bool {
    terms.admits.is_some() || terms.days.as_ref().is_some_and(|days| !days.is_empty())
}
