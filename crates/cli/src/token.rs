//! `seamline token`: prints one-time tokens, one a line. It needs no running server.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use seamline_core::{Identity, Role, Scope};

use crate::config::ClusterDirectory;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = crate::config::DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// The scope whose hosts the device syncs through
    #[arg(long, value_name = "SCOPE")]
    home: Scope,
    /// What people call the device. Several are numbered NAME-1, NAME-2 and so on
    #[arg(long)]
    name: String,
    /// How many tokens to make
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
    /// What the device may do: one of the cluster's own roles, such as till or gate; member, who reads, writes, sells
    /// and refunds anywhere; or operator, who also changes stock
    #[arg(long)]
    role: Role,
    /// For how many days an unused token is good
    #[arg(long, value_name = "N", default_value_t = 30)]
    days: u16,
}

pub fn run(&Arguments { ref cluster, home, ref name, count, role, days }: &Arguments) -> Result<()> {
    let cluster = ClusterDirectory(cluster);
    let (authority, topology) = (cluster.authority()?, cluster.topology()?);
    ensure!(!topology.stock_scopes.contains(&home), "{home} is a stock scope: choose a site as the home");
    let expires = SystemTime::now() + DAY * days.into();
    let mut output = io::stdout().lock();
    let numbered = |number| if count == 1 { name.clone() } else { format!("{name}-{number}") };
    let (names, devices) = (Vec::from_iter((1..=count).map(numbered)), cluster.new_devices(count as usize)?);
    cluster.note_names(home, &names)?;
    for (name, device) in names.into_iter().zip(devices) {
        writeln!(
            output,
            "{}",
            authority.token_for(&topology, Identity { device, name, home, role }, expires)?
        )?;
    }
    Ok(())
}
