//! `seamline import`: creates items from a CSV catalog, through a device that it enrols for itself.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use seamline_api::import::{create, read};
use seamline_core::Role;
use seamline_device::{Device, Options};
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
    let expires = SystemTime::now() + TOKEN_LIFETIME;
    let token = directory.token("importer", directory.topology()?.root, Role::Operator, expires)?;
    let device = Device::open(Options::new(cluster.join("importer")).token(token)).await?;
    timeout(CONNECT_TIME, device.sync()).await.context("no server answers: is the cluster up?")??;
    Ok(device)
}
