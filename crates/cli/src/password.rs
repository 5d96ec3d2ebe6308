//! `seamline password`: replaces the secrets of the servers' admin ports.

use std::path::PathBuf;

use anyhow::Result;
use seamline_operator::{ClusterDirectory, DEFAULT_DIRECTORY};
use seamline_server::shell::Secrets;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let cluster = ClusterDirectory(&arguments.cluster);
    cluster.set_secrets(&Secrets::generate())?;
    println!(
        "Wrote a new {} and {}.

Give each server the new cluster.toml and restart it, one at a time. Until then it takes the old ones.",
        cluster.password_path().display(),
        cluster.monitor_token_path().display(),
    );
    Ok(())
}
