//! The lists in the cluster's directory by which erasures and currencies outlive a restore.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use anyhow::{Context, Result};
use seamline_core::codec;
use seamline_core::erasure::{Erasure, RECORD_PREFIX};
use seamline_device::{Device, Shape};
use seamline_output::Readers;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::{ClusterDirectory, read_list};
use crate::errand::{self, Rows};

/// It has keys and offsets, and nothing that was erased.
pub const ERASURES: List<Erasure> = List::named("erasures");
/// The root's rows for currencies as each import left them: their keys and values.
pub const CURRENCIES: List<(String, Vec<u8>)> = List::named("currencies");

/// A file that only grows, with one encoded item a line.
pub struct List<Item> {
    name: &'static str,
    item: PhantomData<Item>,
}

impl<Item: Serialize + DeserializeOwned> List<Item> {
    pub const fn named(name: &'static str) -> Self {
        Self { name, item: PhantomData }
    }

    pub fn read(&self, directory: &ClusterDirectory<'_>) -> Result<Vec<Item>> {
        let path = directory.0.join(self.name);
        let parse = |(line, number): (&str, u64)| {
            let item = hex::decode(line).ok().and_then(|bytes| codec::decode(&bytes).ok());
            item.with_context(|| format!("line {number} of {} is damaged: delete it", path.display()))
        };
        read_list(&path)?.unwrap_or_default().lines().zip(1..).map(parse).collect()
    }

    pub fn add(&self, directory: &ClusterDirectory<'_>, items: &[Item]) -> Result<()> {
        let line = |item: &Item| hex::encode(codec::encode(item)) + "\n";
        let read = || anyhow::Ok(BTreeSet::from_iter(self.read(directory)?.iter().map(line)));
        let new = BTreeSet::from_iter(items.iter().map(line));
        if new.is_subset(&read()?) {
            return Ok(());
        }
        seamline_output::update(&directory.0.join(self.name), Readers::Owner, || {
            Ok(read()?.union(&new).map(String::as_str).collect())
        })
    }
}

/// All the erasures that the cluster has recorded, with this device's own.
pub async fn recorded(device: &Device) -> Result<Vec<Erasure>> {
    errand::sync(device).await?;
    let records = Rows::new(device, Shape::new(device.root(), RECORD_PREFIX)).all().await?;
    Ok(records.iter().filter_map(|record| Erasure::of_record(&record.row)).collect())
}
