//! `seamline token`: prints one-time tokens, one a line. It needs no running server.

mod ids;
mod names;

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use seamline_core::{Identity, Role, Scope};

pub(crate) use self::names::append_lines;
use crate::config::ClusterDirectory;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// What to do.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = crate::config::DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// The scope whose hosts the device syncs through
    #[arg(long, value_name = "SCOPE")]
    home: Scope,
    /// What people call the device. Several are numbered NAME-1, NAME-2 and so on, after any that this directory has named so
    #[arg(long)]
    name: String,
    /// How many tokens to make
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
    /// What the device may do: till, cashier, gate, supervisor, inspector, gateway, or a role of your own. Give no handheld
    /// member or operator, which can change and erase any row. An operator also changes stock
    #[arg(long, default_value = "till")]
    role: Role,
    /// For how many days an unused token is good
    #[arg(long, value_name = "N", default_value_t = 30)]
    days: u16,
}

/// Makes tokens, and notes their names and ids in the directory.
pub fn run(&Arguments { ref cluster, home, ref name, count, role, days }: &Arguments) -> Result<()> {
    let cluster = ClusterDirectory(cluster);
    let (authority, topology) = (cluster.authority()?, cluster.topology()?);
    ensure!(!topology.stock_scopes.contains(&home), "{home} is a stock scope: choose a site as the home");
    let expires = SystemTime::now() + DAY * days.into();
    let mut output = io::stdout().lock();
    let names = if count == 1 { vec![name.clone()] } else { cluster.next_names(home, name, count)? };
    let devices = cluster.new_devices(count as usize)?;
    let sign =
        |(name, device)| authority.token_for(&topology, Identity { device, name, home, role }, expires);
    let tokens = names.iter().cloned().zip(devices).map(sign).collect::<Result<Vec<_>, _>>()?;
    cluster.note_names(home, &names)?;
    cluster.note_ids(tokens.iter().map(|token| token.identity()))?;
    for token in tokens {
        writeln!(output, "{token}")?;
    }
    Ok(())
}
