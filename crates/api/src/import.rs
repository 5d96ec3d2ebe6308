//! Creating items from a CSV catalog.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use seamline_device::Device;
use seamline_tickets::Catalog;

/// Reads a catalog, with a progress bar if there is a terminal to show it.
pub fn read(path: &Path) -> Result<Catalog> {
    let read = || {
        let file = File::open(path)?;
        let bar = progress_bar(file.metadata()?.len()).with_message("reading");
        anyhow::Ok(Catalog::read(bar.wrap_read(file))?)
    };
    read().with_context(|| format!("nothing was imported from {}", path.display()))
}

/// Creates a catalog's items, likewise.
pub async fn create(catalog: &Catalog, device: &Device) -> Result<()> {
    let bar = progress_bar(catalog.item_count() as u64).with_message("checking");
    let show = |count| bar.set_position(count as u64);
    let checked = catalog.check(device, show).await.context("nothing was imported")?;
    bar.set_message("creating");
    checked.create(show).await.context("the import was cut short: run it again to finish it")
}

fn progress_bar(length: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:8} {wide_bar} {percent:>3}%").expect("the template is valid");
    ProgressBar::new(length).with_style(style)
}
