//! `seamline import`: creates items from a CSV catalog, through a device that it enrols for itself.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use seamline_core::Role;
use seamline_device::{Device, Options};
use seamline_tickets::Catalog;
use tokio::time::timeout;

use crate::config::{ClusterDirectory, DEFAULT_DIRECTORY};

const TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);
const CONNECT_TIME: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The catalog, with the columns scope,item,stock,seats
    file: PathBuf,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { file, cluster }: &Arguments) -> Result<()> {
    let started = Instant::now();
    let catalog = read(file)?;
    let device = open_operator(cluster).await?;
    let outcome = create(&catalog, &device).await;
    device.close().await;
    outcome?;
    println!("{} items are on sale, after {:.1} s.", catalog.item_count(), started.elapsed().as_secs_f64());
    Ok(())
}

/// The operator's device that lives in a cluster's directory, once it is in touch. It enrols on first use.
pub async fn open_operator(cluster: &Path) -> Result<Device> {
    let directory = ClusterDirectory(cluster);
    let (authority, topology) = (directory.authority()?, directory.topology()?);
    let expires = SystemTime::now() + TOKEN_LIFETIME;
    let token = authority.token(&topology, "importer", topology.root, Role::Operator, expires)?;
    let device = Device::open(Options::new(cluster.join("importer")).token(token)).await?;
    timeout(CONNECT_TIME, device.sync()).await.context("no server answers: is the cluster up?")??;
    Ok(device)
}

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
