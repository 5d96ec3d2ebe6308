//! `seamline backup`: writes the whole cluster, as of one cut, to a file.

use std::path::PathBuf;

use anyhow::{Context, Result};
use seamline_link::{Dialer, Proxy};
use seamline_server::shell::take_backup;

use crate::cluster::Operator;
use crate::config::{ClusterDirectory, Config, DEFAULT_DIRECTORY};

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to write. One that exists is replaced only once the new backup is whole
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The cluster's directory, from `seamline init`
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Reach the servers through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { file, cluster, proxy }: Arguments) -> Result<()> {
    let directory = ClusterDirectory(&cluster);
    let bytes_per_s = Config::read(&directory.config_path())?.tuning()?.copy_bytes_per_s;
    let dialer = Dialer::new(&directory.authority()?.operator_credentials(), proxy.clone())?;
    let operator = Operator::open(&directory, proxy).await?;
    let label = take_backup(&dialer, operator.overview(), &file, bytes_per_s).await;
    let label = label.with_context(|| format!("cannot back up to {}", file.display()))?;
    println!("Backed up {} scopes at cut {} to {}.", label.topology.scopes.len(), label.cut, file.display());
    Ok(())
}
