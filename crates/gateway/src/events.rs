//! What an event of the stream says of a page of changed rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use seamline_api::show;
use seamline_device::Entry;
use seamline_tickets::archive::{day_of_sales, marker_of_day};
use seamline_tickets::{Account, Books, Parts, Payment, SaleName, Sample};
use serde::Deserialize;
use serde_json::json;

use super::followed::Followed;
use super::snapshot::{Page, Progress, Snapshot};

/// An event's lists by their fields, with each thing as JSON.
pub type Lists = BTreeMap<&'static str, Vec<String>>;

#[derive(Default, Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    #[default]
    Sales,
    Rows,
}

/// Whether a follower's next page begins a reset, and what has changed in it. Each thing is turned into text at once,
/// since a tree of JSON takes ten times the memory.
pub fn read(
    feed: &Snapshot<'_>,
    followed: &Followed,
    subject: Subject,
    progress: &mut Progress,
    bytes_max: usize,
) -> Result<(bool, Lists)> {
    let Page { reset, entries, missed, unsent, .. } = feed.page(progress, bytes_max)?;
    let mut lists = match subject {
        Subject::Rows => {
            [("rows", entries.iter().map(|entry| show::row(entry).to_string()).collect())].into()
        }
        Subject::Sales => {
            let mut lists = whole_sales(feed, followed, &entries)?;
            lists.insert("copies", copies(feed, followed, &entries));
            let lost = lost_payments(feed, followed, &entries)?;
            lists.extend((!lost.is_empty()).then_some(("lost_payments", lost)));
            lists
        }
    };
    let markers = entries.iter().filter(|entry| entry.key.starts_with("order/") && !entry.is_removed());
    for (_, day) in markers.filter_map(|entry| day_of_sales(entry.scope, &entry.key)) {
        lists.entry("archived").or_default().push(serde_json::to_string(&day)?);
    }
    // A marker that is still followed goes only with a restore.
    let is_followed = |entry: &&Entry| followed.has_day_of(&entry.key);
    let removed = entries.iter().filter(|entry| entry.key.starts_with("order/") && entry.is_removed());
    for (_, day) in removed.filter(is_followed).filter_map(|entry| day_of_sales(entry.scope, &entry.key)) {
        lists.entry("unarchived").or_default().push(serde_json::to_string(&day)?);
    }
    for day in missed.into_iter().chain(unsent.into_iter().filter(|day| !followed.has_day(day))) {
        lists.entry("missed").or_default().push(serde_json::to_string(&day)?);
    }
    Ok((reset, lists))
}

/// Leaves out other sites' sales, of which this site has only the entry on its gate list, and those of days
/// that are no longer followed. A sale that has lost all its rows, to a restore from a backup, is shown with no parts.
/// What comes for an archived sale is listed apart, or it would take that sale's place in a client's copy.
fn whole_sales(feed: &Snapshot<'_>, followed: &Followed, changed: &[Entry]) -> Result<Lists> {
    let own_sale = |entry: &Entry| Books::sale_of(entry).filter(|sale| sale.site == entry.scope);
    let is_followed = |sale: &SaleName| followed.has_day(&sale.day);
    let (mut sales, mut lists) = (Vec::new(), Lists::new());
    // A scan on another day's list can come before its sale. That sale has no parts either, but is not lost.
    let removed = changed.iter().filter(|entry| entry.is_removed());
    let removed_keys = BTreeSet::from_iter(removed.clone().map(|entry| &entry.key));
    let mut lost = BTreeSet::from_iter(removed.filter_map(own_sale).filter(is_followed));
    let changed = BTreeSet::from_iter(changed.iter().filter_map(own_sale).filter(is_followed));
    // A loose note changes all the sales of its name.
    for name in BTreeSet::from_iter(changed.iter().map(SaleName::unstamped)) {
        let sample = Sample::sale(&name);
        let books =
            sample.all_books().iter().map(|book| feed.scan(&book.prefix)).collect::<Result<Vec<_>>>()?;
        let found = Parts::read_all(&sample, &books.concat());
        for mut parts in
            found.into_iter().filter(|parts| changed.contains(&parts.sale) || changed.contains(&name))
        {
            let Parts { sale, order, stock, ledger, gate } = &parts;
            if *sale == name && matches!((order, stock, ledger, gate), (Some(Err(_)), None, None, None)) {
                // A note that is ahead of its sale comes with that, under its whole name.
                continue;
            }
            lost.remove(&parts.sale);
            lost.remove(&name);
            if let Some(account) = &mut parts.ledger {
                feed.roster.name_tills(name.site, account);
            }
            let is_archived =
                !matches!(parts.order, Some(Ok(_))) && feed.row(&marker_of_day(&name).prefix)?.is_written();
            let list = if is_archived { lists.entry("after_archive").or_default() } else { &mut sales };
            list.push(show::parts(parts).to_string());
        }
    }
    let gone = |sale| Parts { sale, order: None, stock: None, ledger: None, gate: None };
    for sale in lost {
        // The feed has no own row of an archived sale. Only what came after the archive is gone of that one.
        let has_lost_own_row = removed_keys.contains(&Sample::sale(&sale).orders().prefix);
        if has_lost_own_row || !feed.row(&marker_of_day(&sale).prefix)?.is_written() {
            sales.push(show::parts(gone(sale)).to_string());
        }
    }
    lists.insert("sales", sales);
    Ok(lists)
}

/// The site's payments for orders of other days or sites. Those orders may be in no stream, and their own site cannot tell
/// this one's namesakes apart. A copy that is lost, or cannot be read, has no payment.
fn copies(feed: &Snapshot<'_>, followed: &Followed, changed: &[Entry]) -> Vec<String> {
    let copies = changed.iter().filter(|entry| Books::is_copy(&entry.key) && followed.has_day_of(&entry.key));
    let show = |entry: &Entry| {
        let (sale, payment) = Payment::of_copy(entry).and_then(Result::ok).unzip();
        let named = payment.map(|it| Payment { till: feed.roster.name(&it.tag, it.till.clone()), ..it });
        json!({ "key": entry.key, "sale": sale, "payment": named.as_ref().map(show::payment) }).to_string()
    };
    copies.map(show).collect()
}

/// The payments that a restore has taken from the sales of archived days. Such a sale may never come whole again.
fn lost_payments(feed: &Snapshot<'_>, followed: &Followed, changed: &[Entry]) -> Result<Vec<String>> {
    let mut lost = Vec::new();
    for removed in changed.iter().filter(|entry| entry.is_removed() && followed.has_day_of(&entry.key)) {
        for (sale, account) in Account::read_all(feed.lost_payment(&removed.key)?.as_slice()) {
            if feed.row(&marker_of_day(&sale).prefix)?.is_written() {
                let groups = match &account {
                    Ok(account) => Vec::from_iter(account.payments().map(|it| it.group)),
                    Err(broken) => Vec::from_iter(broken.payments.iter().map(|it| it.group)),
                };
                lost.extend(
                    groups
                        .into_iter()
                        .map(|it| json!({ "sale": sale, "group": show::group(it) }).to_string()),
                );
            }
        }
    }
    Ok(lost)
}

#[cfg(test)]
mod tests {
    use seamline_device::{Changes, Row};
    use serde_json::Value;

    use super::*;
    use crate::feed::Feed;

    #[test]
    fn a_scan_on_another_day_that_comes_before_its_sale_is_no_loss() {
        let (directory, site) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let mut feed = Feed::open(&directory.path().join("feed"), Followed::books("north", None)).unwrap();
        feed.record(&Changes { reset: true, entries: Vec::new() }).unwrap();
        let before = feed.position();
        let key = "gate/sat/north/fri/bar/1~aaaaaa0bbbbbb/scan/s~cccccc0dddddd".to_owned();
        let scan = Entry { scope: site, key, row: Row { count: 1, ..Row::default() } };
        feed.record(&Changes { reset: false, entries: vec![scan] }).unwrap();

        let (.., sales) = read(
            &feed.snapshot(&mut feed.reader().unwrap()).unwrap(),
            &Followed::books("north", None),
            Subject::Sales,
            &mut Progress::after(Some(before)),
            usize::MAX,
        )
        .unwrap();
        assert_eq!(sales["sales"], [""; 0]);
    }

    #[test]
    fn a_sale_that_is_lost_is_taken_back_and_one_that_is_no_longer_followed_is_not() {
        let (directory, site) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let followed = Followed::books("north", Some("sat"));
        let mut feed = Feed::open(&directory.path().join("feed"), followed.clone()).unwrap();
        let head = |sale: &str| {
            let shape = Sample::sale(&sale.parse().unwrap()).orders();
            Entry { scope: site, key: shape.prefix, row: Row { count: 1, ..Row::default() } }
        };
        feed.record(&Changes {
            reset: true,
            entries: vec![head("north/fri/bar/1~aaaaaa0bbbbbb"), head("north/sat/bar/2~aaaaaa1bbbbbb")],
        })
        .unwrap();
        let before = feed.position();
        feed.record(&Changes { reset: true, entries: Vec::new() }).unwrap();

        let (.., sales) = read(
            &feed.snapshot(&mut feed.reader().unwrap()).unwrap(),
            &followed,
            Subject::Sales,
            &mut Progress::after(Some(before)),
            usize::MAX,
        )
        .unwrap();
        let sales: Vec<Value> =
            sales["sales"].iter().map(|sale| serde_json::from_str(sale).unwrap()).collect();
        assert_eq!(
            sales,
            [
                json!({ "sale": "north/sat/bar/2~aaaaaa1bbbbbb", "order": null, "stock": null, "ledger": null, "gate": null })
            ]
        );
    }
}
