//! `seamline import`: creates items from a catalog, through a device that it enrols for itself.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use seamline_api::commands::Reply;
use seamline_api::failure::{Code, Failure};
use seamline_api::request::Import;
use seamline_catalog::{AllTerms, Catalog, Error, Options as ReadOptions};
use seamline_core::rights::{Head, Item};
use seamline_core::{Scope, codec};
use seamline_device::{Device, SeatMap};
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::Reporter;
use crate::config::ClusterDirectory;
use crate::{currencies, importer, progress};

const ITEMS_PER_READ: usize = 64;

/// What to do.
pub struct Options {
    /// The catalog.
    pub file: PathBuf,
    /// Check and show it, but create nothing.
    pub dry_run: bool,
    /// That of a CSV file that is not UTF-8.
    pub encoding: Option<String>,
    /// The sheet to read, if several have a catalog.
    pub sheet: Option<String>,
    /// How many decimal places the currency has.
    pub decimals: Option<u32>,
    /// New counted items are goods unless their lines say otherwise.
    pub goods: bool,
    /// The cluster's directory.
    pub cluster: PathBuf,
}

/// Imports a catalog.
pub async fn run(
    Options { file, dry_run, encoding, sheet, decimals, goods, cluster }: &Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    let started = Instant::now();
    let catalog = read(
        file,
        &ReadOptions { encoding: encoding.clone(), sheet: sheet.clone(), decimals: *decimals, goods: *goods },
    )?;
    let (directory, command) = (ClusterDirectory(cluster), format!("seamline import {}", file.display()));
    let import = async |device: &Device| {
        let creation = create(&catalog, device, *dry_run, reporter);
        let outcome =
            if *dry_run || (!directory.was_cut_short(&command)? && is_in_place(&catalog, device).await) {
                creation.await
            } else {
                directory.noting(command, device, creation).await
            };
        // An import that fails may still have listed some prices.
        let noted =
            if *dry_run { Ok(()) } else { currencies::note_currencies(&catalog, device, &directory).await };
        outcome.and_then(|terms| noted.map(|()| terms))
    };
    let terms =
        importer::run(&directory, "the import was stopped: run it again to finish it", reporter, import)
            .await?;
    let (items, seats) = (catalog.item_count(), catalog.seat_count());
    if *dry_run {
        say!(reporter, "{items} items would be on sale, with {seats} seats. Nothing was created.");
        catalog
            .counts()
            .for_each(|(scope, item, count)| say!(reporter, "{scope} {item}: a stock of {count}"));
        report_seat_maps(&catalog, reporter);
        report_terms(&terms, reporter);
    } else {
        say!(
            reporter,
            "{items} items are on sale, with {seats} seats, after {:.1} s.",
            started.elapsed().as_secs_f64()
        );
    }
    catalog.notes().iter().for_each(|note| warn!(reporter, "{note}"));
    Ok(())
}

/// Whether importing a catalog is sure to change nothing, so that no restore can lose it. Terms are always written again.
async fn is_in_place(catalog: &Catalog, device: &Device) -> bool {
    if catalog.has_terms() {
        return false;
    }
    let counted = catalog.counts().map(|(scope, item, _)| (scope, item));
    let mut unread = BTreeMap::<Scope, Vec<String>>::new();
    for (scope, item) in counted.chain(catalog.seat_maps().map(|(scope, item, _)| (scope, item))) {
        unread.entry(scope).or_default().push(Item::key(item));
    }
    while let Some((scope, keys)) = unread.pop_first() {
        for keys in keys.chunks(ITEMS_PER_READ) {
            let keys = Vec::from_iter(keys.iter().map(String::as_str));
            let fetched = device.fetch(scope, &keys, &[]).await.ok();
            let Some(fetched) = fetched.filter(|it| it.entries.len() == keys.len()) else { return false };
            for entry in fetched.entries {
                match entry
                    .value()
                    .and_then(|value| codec::decode::<Head>(value).ok())
                    .map(|head| head.outline)
                {
                    Some(Item { keeper: Some(keeper), .. }) if keeper != scope => {
                        unread.entry(keeper).or_default().push(entry.key);
                    }
                    Some(item) if !item.is_deleted() => {}
                    _ => return false,
                }
            }
        }
    }
    true
}

/// Carries out the `import` request of `seamline device`.
pub fn answer<'a>(
    device: &'a Device,
    Import { path, dry_run, encoding, sheet, decimals, goods }: Import,
    reporter: &'a dyn Reporter,
) -> LocalBoxFuture<'a, Reply> {
    let failure = |error: anyhow::Error| {
        let code = match error.downcast_ref() {
            Some(Error::Device(error)) => Failure::from(error.clone()).code,
            _ => Code::BadRequest,
        };
        Failure::new(code, format!("{error:#}"))
    };
    async move {
        let options = ReadOptions { encoding, sheet, decimals, goods: goods == Some(true) };
        let reading = spawn_blocking(move || read(&path, &options)).await;
        let catalog = reading.map_err(|error| Failure::new(Code::Failed, error))?.map_err(failure)?;
        let dry_run = dry_run == Some(true);
        create(&catalog, device, dry_run, reporter).await.map_err(failure)?;
        Ok(json!({
            "items": catalog.item_count(), "seats": catalog.seat_count(), "dry_run": dry_run, "notes": catalog.notes(),
        }))
    }
    .boxed_local()
}

fn read(path: &Path, options: &ReadOptions) -> Result<Catalog> {
    let read = || anyhow::Ok(Catalog::read(&fs::read(path)?, options)?);
    read().with_context(|| format!("nothing was imported from {}", path.display()))
}

async fn create(
    catalog: &Catalog,
    device: &Device,
    dry_run: bool,
    reporter: &dyn Reporter,
) -> Result<AllTerms> {
    let bar = progress::bar("{msg:8} {wide_bar} {percent:>3}%", Some(catalog.item_count() as u64), reporter);
    let bar = bar.with_message("checking");
    let show = |count| bar.set_position(count as u64);
    let checked = catalog.check(device, show).await.context("nothing was imported")?;
    for (scope, currency) in &checked.new_currencies {
        bar.suspend(|| say!(reporter, "{scope} has no currency, and takes that of its prices: {currency}."));
    }
    if dry_run {
        return Ok(checked.terms);
    }
    bar.set_message("creating");
    checked.create(show).await.context("the import was cut short: run it again to finish it")?;
    Ok(checked.terms)
}

fn report_seat_maps(catalog: &Catalog, reporter: &dyn Reporter) {
    for (scope, item, SeatMap(rows)) in catalog.seat_maps() {
        say!(reporter, "{scope} {item}:");
        for row in rows {
            match &row[..] {
                [first, _, _, .., last] => say!(reporter, "  a row of {}: {first:?} to {last:?}", row.len()),
                _ => say!(reporter, "  a row of {}: {row:?}", row.len()),
            }
        }
    }
}

fn report_terms(all: &AllTerms, reporter: &dyn Reporter) {
    for (scope, items) in all {
        for (item, terms) in items {
            let mut fields = json!(terms);
            if let (Some(price), Some(_)) = (terms.price, terms.currency) {
                fields["price"] = price.written_in(terms.currency).into();
                fields["currency"].take();
            }
            fields.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
            say!(reporter, "{scope} {item}: {fields}");
        }
    }
}
