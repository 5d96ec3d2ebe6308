//! The list of a cluster's currencies that its directory keeps for a restore.

use anyhow::Result;
use seamline_catalog::Catalog;
use seamline_core::rights::{CURRENCIES_PREFIX, is_currency_key};
use seamline_device::Device;

use crate::config::ClusterDirectory;
use crate::lists::CURRENCIES;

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
