//! A cluster of real servers, made and driven through the `seamline` command alone.

mod local;
mod meters;
mod server;
pub(crate) mod status;

use std::ffi::OsStr;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use seamline_core::FingerprintKey;
use seamline_link::Authority;

use crate::world::{Fleet, ROOT, ServerIndex};
pub use local::LocalCluster;
pub use meters::Meters;
pub use server::{Endpoints, ServerHandle, ServerSample, ServerTimings};
pub use status::Status;

const SHIPPED_ROLES: &str = include_str!("../../../../docs/roles.toml");

/// A cluster's configuration and secrets, and the binary that uses them.
#[derive(Clone)]
pub struct Cluster {
    /// The `seamline` binary.
    pub seamline: PathBuf,
    /// What `seamline init` made.
    pub directory: PathBuf,
}

impl Cluster {
    /// Makes the directory for a fleet whose servers are at these addresses.
    pub fn init(&self, fleet: &Fleet, addresses: &[String], has_shipped_roles: bool) -> Result<()> {
        let help = self.output(&["cluster", "add-scope", "--help"].map(OsStr::new))?;
        let text = configuration(fleet, addresses, help.contains("--stock"))?
            + if has_shipped_roles { SHIPPED_ROLES } else { "" };
        let mut config = tempfile::NamedTempFile::new()?;
        std::io::Write::write_all(&mut config, text.as_bytes())?;
        self.output(&[
            "init".as_ref(),
            self.directory.as_ref(),
            "--config".as_ref(),
            config.path().as_ref(),
        ])?;
        Ok(())
    }

    /// Makes a token with which one device can enrol.
    pub fn token(&self, name: &str, home: &str, role: &str) -> Result<String> {
        let words = ["token", "--home", home, "--name", name, "--role", role, "--cluster"].map(OsStr::new);
        Ok(self.output(&[&words[..], &[self.directory.as_ref()]].concat())?.trim().to_owned())
    }

    /// Whether this build's devices can talk to each other.
    pub fn knows_nearby(&self) -> Result<bool> {
        Ok(self.output(&["device", "--help"].map(OsStr::new))?.contains("--nearby"))
    }

    /// Creates the items of a catalog, given as the text of its CSV file.
    pub fn import(&self, catalog: &str) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new()?;
        std::io::Write::write_all(&mut file, catalog.as_bytes())?;
        let mut words: Vec<&OsStr> =
            vec!["import".as_ref(), file.path().as_ref(), "--cluster".as_ref(), self.directory.as_ref()];
        if self.output(&["import", "--help"].map(OsStr::new))?.contains("--goods") {
            words.push("--goods".as_ref());
        }
        self.output(&words).map(drop)
    }

    /// The key with which the servers fingerprint groups.
    pub fn fingerprint_key(&self) -> Result<FingerprintKey> {
        let text = std::fs::read_to_string(self.file("authority.pem"))?;
        Ok(Authority::from_pem(&text)?.fingerprint_key())
    }

    fn file(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    fn output(&self, arguments: &[&OsStr]) -> Result<String> {
        let program: &Path = &self.seamline;
        let output = Command::new(program).args(arguments).output();
        let output = output.with_context(|| format!("cannot run {}", program.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`seamline {}` failed: {complaint}", arguments[0].display());
        Ok(String::from_utf8(output.stdout)?)
    }
}

fn configuration(fleet: &Fleet, addresses: &[String], has_stock_scopes: bool) -> Result<String> {
    let mut text = format!("root = {ROOT:?}\n");
    for (server, address) in fleet.server_indices().zip(addresses) {
        let (id, region) = (server.id(), fleet.servers[server.0].region);
        writeln!(text, "\n[[server]]\nid = {id}\naddress = {address:?}\nregion = \"region{region}\"")?;
    }
    let sites = fleet.sites.iter().map(|site| (site.name.as_str(), &site.hosts));
    for (name, hosts) in [(ROOT, &fleet.root_voters)].into_iter().chain(sites) {
        let ids: Vec<_> = hosts.iter().copied().map(ServerIndex::id).collect();
        writeln!(text, "\n[[scope]]\nname = {name:?}\nhosts = {ids:?}")?;
    }
    for (name, hosts) in fleet.stock_scopes.iter().filter(|_| has_stock_scopes) {
        let ids: Vec<_> = hosts.iter().copied().map(ServerIndex::id).collect();
        writeln!(text, "\n[[scope]]\nname = {name:?}\nhosts = {ids:?}\nstock = true")?;
    }
    Ok(text)
}
