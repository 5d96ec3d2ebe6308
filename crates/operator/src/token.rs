//! `seamline token`: makes one-time tokens. It needs no running server.

mod ids;
mod names;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use seamline_core::{Identity, Role, Scope};
use seamline_link::{Power, Token};

pub(crate) use self::names::append_lines;
use crate::config::ClusterDirectory;
use crate::sightings::Sighting;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// What to do.
pub struct Options {
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// The scope whose hosts the devices sync through.
    pub home: Scope,
    /// What people call them. Several are numbered.
    pub name: String,
    /// How many to make.
    pub count: u32,
    /// What they may do.
    pub role: Role,
    /// For how many days an unused token is good.
    pub days: u16,
    /// Whether they are for devices in browsers.
    pub browser: bool,
}

/// Makes tokens, and notes their names and ids in the directory.
pub fn run(
    &Options { ref cluster, home, ref name, count, role, days, browser }: &Options,
) -> Result<Vec<Token>> {
    let cluster = ClusterDirectory(cluster);
    let (signer, topology) = (cluster.signer(Power::Run)?, cluster.topology()?);
    ensure!(!topology.stock_scopes.contains(&home), "{home} is a stock scope: choose a site as the home");
    let web_url = browser.then(|| cluster.web_url()).transpose()?;
    let expires = SystemTime::now() + DAY * days.into();
    let names = if count == 1 { vec![name.clone()] } else { cluster.next_names(home, name, count)? };
    let (devices, _lock) = cluster.new_signing_devices(&signer, (home, role), count as usize)?;
    let sign = |(name, device)| {
        let identity = Identity { device, name, home, role };
        // No roll call would wait for it.
        ensure!(
            !identity.is_errand(),
            "the name {} is kept for a command's own device: choose another",
            identity.name
        );
        let token = signer.token_for(&topology, identity, expires);
        token.map(|token| web_url.iter().cloned().fold(token, Token::for_browser))
    };
    let tokens = names.iter().cloned().zip(devices).map(sign).collect::<Result<Vec<_>, _>>()?;
    cluster.note_names(home, &names)?;
    cluster.note_ids(tokens.iter().map(|token| token.identity()))?;
    cluster.note_sightings(tokens.iter().map(|token| Sighting::of(token.identity(), None)))?;
    Ok(tokens)
}
