//! Finding the sales that a restore or a salvage has lost, from the refunds and upgrades that outlived them.
//!
//! Such a row always comes after its sale's own row, so if that is missing it is lost. It is usually in the same book.
//! But the gate list of a day that only an upgrade is for never had it, and there the row names the list that did.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::Scope;
use seamline_device::{Device, Entry, View};
use seamline_platform::timer::timeout;

use crate::books::heads_of;
use crate::{Broken, Error, SaleName, Ticket};

/// How long a server has to say whether it has the rows that the device does not watch.
const FETCH_TIME: Duration = Duration::from_secs(3);
const KEYS_PER_FETCH: usize = 256;

/// Of the sales that these rows of one book refund or upgrade, those that are lost.
///
/// It asks a server for what the view does not hold. A sale about which none can be asked is left out.
pub async fn lost_sales(device: &Device, entries: &[Entry]) -> Result<BTreeSet<SaleName>, Error> {
    let Suspects { mut lost, unheld } = suspects(device, entries)?;
    let mut is_in_touch = true;
    for (scope, heads) in &unheld {
        for heads in heads.chunks(KEYS_PER_FETCH) {
            let keys = Vec::from_iter(heads.iter().map(|(key, _)| key.as_str()));
            let mut fetched = None;
            if is_in_touch {
                fetched =
                    timeout(FETCH_TIME, device.fetch(*scope, &keys, &[])).await.ok().and_then(Result::ok);
            }
            is_in_touch = fetched.is_some();
            let found = fetched.iter().flat_map(|fetched| &fetched.entries).filter(|it| !it.is_removed());
            let found = BTreeSet::from_iter(found.map(|entry| &entry.key));
            for (_, sale) in heads.iter().filter(|(key, _)| !is_in_touch || found.contains(key)) {
                lost.remove(sale);
            }
        }
    }
    Ok(lost)
}

/// The sales whose own rows the view lacks, and the keys outside the view that may yet have those.
#[derive(Default)]
struct Suspects {
    lost: BTreeSet<SaleName>,
    unheld: BTreeMap<Scope, Vec<(String, SaleName)>>,
}

fn suspects(device: &Device, entries: &[Entry]) -> Result<Suspects, Error> {
    let mut missing: BTreeMap<_, _> = entries.iter().filter_map(heads_of).collect();
    if missing.is_empty() {
        return Ok(Suspects::default());
    }
    let given = BTreeSet::from_iter(entries.iter().filter(|it| !it.is_removed()).map(|it| &it.key));
    missing.retain(|_, heads| !heads.keys.iter().any(|key| given.contains(key)));

    let (mut lost, mut unheld) = (BTreeSet::new(), BTreeMap::<Scope, Vec<_>>::new());
    device.read(|view: &View<'_>| {
        for (sale, heads) in missing {
            let (held, others): (Vec<_>, Vec<_>) =
                heads.keys.into_iter().partition(|key| view.holds(heads.scope, key));
            let mut is_there = false;
            for key in held {
                is_there |= view.entry(heads.scope, &key)?.is_some();
            }
            if !is_there {
                unheld
                    .entry(heads.scope)
                    .or_default()
                    .extend(others.into_iter().map(|key| (key, sale.clone())));
                lost.insert(sale);
            }
        }
        Ok::<_, Error>(())
    })?;
    Ok(Suspects { lost, unheld })
}

impl Ticket {
    /// As [`Self::read_all`], and also finds [lost](lost_sales) those sales that only an upgrade has put on this list.
    pub async fn check_all(device: &Device, entries: &[Entry]) -> Result<Vec<Result<Self, Broken>>, Error> {
        Ok(Self::read_unless_lost(entries, &lost_sales(device, entries).await?))
    }

    /// The same, as far as the view can tell.
    pub(crate) fn check_held(device: &Device, entries: &[Entry]) -> Result<Vec<Result<Self, Broken>>, Error> {
        let Suspects { mut lost, unheld } = suspects(device, entries)?;
        unheld.values().flatten().for_each(|(_, sale)| _ = lost.remove(sale));
        Ok(Self::read_unless_lost(entries, &lost))
    }

    fn read_unless_lost(entries: &[Entry], lost: &BTreeSet<SaleName>) -> Vec<Result<Self, Broken>> {
        let check = |ticket: Self| {
            if lost.contains(&ticket.sale) { Err(Broken::lost(ticket.sale)) } else { Ok(ticket) }
        };
        Self::read_all(entries).map(|ticket| ticket.and_then(check)).collect()
    }
}
