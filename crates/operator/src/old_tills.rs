//! Refusing an import that would bring a second currency, for which servers bar the tills of format 35.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use seamline_catalog::Catalog;
use seamline_console::Console;
use seamline_core::Format;
use seamline_core::rights::{CURRENCIES_PREFIX, is_currency_key};
use seamline_device::Device;

use crate::config::ClusterDirectory;
use crate::lists::CURRENCIES;
use crate::terminal::printable;

const NAMED_TILLS_MAX: usize = 10;

/// It knows only of the tills that a running server has heard from. Servers bar any other when it calls.
pub async fn check(catalog: &Catalog, device: &Device, directory: &ClusterDirectory<'_>) -> Result<()> {
    let mut currencies = BTreeSet::from_iter(catalog.currencies().map(String::from));
    if currencies.is_empty() || device.format()? < Format::V36 {
        return Ok(());
    }
    let mut listed = device.fetch(device.root(), &[], &[CURRENCIES_PREFIX]).await?.entries;
    listed.retain(|entry| is_currency_key(&entry.key) && !entry.row.versions.is_empty());
    currencies.extend(listed.iter().map(|entry| entry.key[CURRENCIES_PREFIX.len()..].to_owned()));
    if listed.len() > 1 || currencies.len() < 2 {
        return Ok(());
    }
    let tills = Console::new(directory.dialer(None)?, directory.topology()?).old_tills().await?;
    ensure!(
        tills.is_empty(),
        "nothing was imported: the cluster would have the currencies {}, and its {} tills of format 35 could then only \
        upload. Update or revoke them first: {}",
        printable(&Vec::from_iter(currencies).join(" and ")),
        tills.len(),
        printable(&tills[..tills.len().min(NAMED_TILLS_MAX)].join(", ")),
    );
    Ok(())
}

/// Notes the cluster's currencies in its directory, since no device brings an import back after a restore.
pub async fn note_currencies(
    catalog: &Catalog,
    device: &Device,
    directory: &ClusterDirectory<'_>,
) -> Result<()> {
    if catalog.currencies().next().is_none() {
        return Ok(());
    }
    let listed = device.fetch(device.root(), &[], &[CURRENCIES_PREFIX]).await?.entries;
    let listed = listed.iter().filter(|entry| is_currency_key(&entry.key));
    let rows = listed.filter_map(|entry| Some((entry.key.clone(), entry.row.value()?.to_vec())));
    CURRENCIES.add(directory, &Vec::from_iter(rows))
}
