//! `seamline init`: makes a new cluster's secrets from its configuration.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use seamline_core::{Permissions, Role};

use crate::config::{ClusterDirectory, Config, parse_roles};

pub const ONE_DISK_WARNING: &str = "that cluster would have one server, so a receipt would mean one disk: lose it, and all that \
came after the last backup is gone. Give it three servers, or add --accept-one-disk";

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write the configuration, the authority and the servers' identities
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The TOML file that lists the servers and the scopes. Any roles in it are added to the shipped ones, or replace them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Allow a single server, although edits that have had receipts are then lost with its disk
    #[arg(long)]
    accept_one_disk: bool,
}

/// The roles that every new cluster has, unless its configuration gives their names to others.
pub fn shipped_roles() -> Result<BTreeMap<Role, Permissions>> {
    parse_roles(include_str!("../../../docs/roles.toml"))
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let cluster = ClusterDirectory(&arguments.directory);
    let mut config = Config::read(&arguments.config)?;
    config.roles = shipped_roles()?.into_iter().chain(config.roles).collect();
    ensure!(config.topology()?.servers.len() > 1 || arguments.accept_one_disk, ONE_DISK_WARNING);
    cluster.create(&config)?;
    println!(
        "Made a cluster in {directory}.

Keep {authority} to yourself: it makes tokens, and no server needs it.
Give each server cluster.toml and its own server-N.pem, and start it with:

  seamline server --config cluster.toml --identity server-N.pem --data DIR --found

Leave out --found on every start after the first. With --admin ADDR a server also serves the console,
whose password is in {password}.",
        password = cluster.password_path().display(),
        directory = arguments.directory.display(),
        authority = cluster.authority_path().display(),
    );
    Ok(())
}
