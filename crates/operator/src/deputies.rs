//! `seamline operator`: operators' certificates, and the keys of spare servers, so that the root's key can stay in a safe.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use seamline_core::{DeviceId, Format, Identity, Incarnation, ServerId};
use seamline_link::{Power, Proxy, Terms, unix_seconds};
use seamline_output::Readers;
use seamline_server::Order;
use serde::{Deserialize, Serialize};

use crate::Reporter;
use crate::cluster::{revocation, roster};
use crate::config::{ClusterDirectory, Config, read_list};
use crate::importer;
use crate::operator::Operator;
use crate::signer::Signer;
use crate::terminal::{date, printable};
use crate::token::append_lines;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const NAME_BYTES_MAX: usize = 64;

/// What to do.
pub struct Options {
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
    /// What is asked.
    pub action: Action,
}

/// What can be asked.
pub enum Action {
    /// Make a certificate.
    Issue(Issue),
    /// List those that the directory has made.
    List,
    /// End the one with this id, or all with this name.
    Revoke(String),
    /// Write the keys of servers that are yet to be added.
    Spare(Vec<ServerId>),
}

/// A certificate to make.
pub struct Issue {
    /// Whose it is.
    pub name: String,
    /// What it may do.
    pub power: Power,
    /// For how long.
    pub days: u16,
    /// How many tokens it can make for each site, if it runs the cluster.
    pub devices: u16,
    /// The folder for it, if not the cluster's directory.
    pub into: Option<PathBuf>,
}

/// A line of the directory's list.
#[derive(Serialize, Deserialize)]
struct Issued {
    name: String,
    terms: Terms,
}

/// Does it.
pub async fn run(Options { cluster, proxy, action }: Options, reporter: &dyn Reporter) -> Result<()> {
    let directory = ClusterDirectory(&cluster);
    match action {
        Action::List => list(&Operator::open_to_read(&directory, proxy, true, reporter).await?),
        Action::Issue(options) => {
            directory.authority()?;
            let mut operator = Operator::open(&directory, proxy, false, reporter).await?;
            importer::end_kept(&mut operator).await?;
            issue(options, &operator)
        }
        Action::Spare(servers) => {
            directory.authority()?;
            write_spares(&servers, &Operator::open(&directory, proxy, false, reporter).await?)
        }
        Action::Revoke(name) => {
            let ids = ids_to_revoke(&directory, &name)?;
            revoke(&ids, &mut Operator::open(&directory, proxy, true, reporter).await?).await
        }
    }
}

fn issue(Issue { name, power, days, devices, into }: Issue, operator: &Operator<'_>) -> Result<()> {
    let (directory, topology) = (operator.directory(), &operator.overview().placement.topology);
    ensure!((1..=NAME_BYTES_MAX).contains(&name.len()), "a name must have 1 to {NAME_BYTES_MAX} bytes");
    ensure!(
        operator.format() >= Format::V36,
        "operators' certificates need format 36: run `seamline cluster finalize` first"
    );
    let folder = ClusterDirectory(into.as_deref().unwrap_or(directory.0));
    prepare(&folder, directory, topology.incarnation)?;
    let expires_unix_s = unix_seconds(SystemTime::now() + DAY * days.into());
    let terms =
        Terms { id: DeviceId(rand::random()), power, incarnation: topology.incarnation, expires_unix_s };
    let homes = Vec::from_iter(topology.sites().chain([topology.root]).filter(|_| power == Power::Run));
    let ids = directory.new_devices(homes.len() * usize::from(devices), || terms.draw_device())?;
    let blanks = Vec::from_iter(homes.into_iter().cycle().zip(ids));
    let deputy = directory.authority()?.appoint(terms, topology, &blanks);

    // First, so that no certificate exists which the list lacks.
    append_lines(
        &list_path(directory),
        [serde_json::to_string(&Issued { name: name.clone(), terms })?].into_iter(),
    )?;
    let path = folder.deputy_path();
    seamline_output::write(&path, &deputy.to_pem(), Readers::Owner)
        .with_context(|| format!("cannot write {}", path.display()))?;
    hand_over(&folder)?;
    say!(
        operator,
        "Wrote {}: certificate {} for {}, with the power `{power}` until {}.\n\
         Commands use it when that folder is their --cluster, and has no authority.pem.",
        path.display(),
        terms.id,
        printable(&name),
        date(expires_unix_s)
    );
    if power == Power::Run {
        say!(
            operator,
            "It can make {devices} tokens for each site, and no server's key. So before authority.pem and every server-N.pem go \
             into the safe, make one for a spare with `seamline operator spare ID`."
        );
    }
    Ok(())
}

/// Gives another folder what commands need besides a key. Its own configuration may have orders that are nowhere else, so that stays.
fn prepare(folder: &ClusterDirectory, directory: &ClusterDirectory, incarnation: Incarnation) -> Result<()> {
    let name = folder.0.display();
    fs::create_dir_all(folder.0).with_context(|| format!("cannot create {name}"))?;
    if fs::canonicalize(folder.0)? == fs::canonicalize(directory.0)? {
        return Ok(());
    }
    ensure!(
        !folder.authority_path().exists(),
        "{name} has an authority.pem, which commands would use instead"
    );
    if folder.deputy_path().exists() {
        let (theirs, own) = (folder.signer(Power::Look)?, directory.authority()?);
        ensure!(
            theirs.cluster_name() == own.cluster_name(),
            "{name} is another cluster's: name a new folder"
        );
    } else {
        ensure!(!folder.config_path().exists(), "{name} has a cluster.toml already: name a new folder");
    }
    // The folder may be a lesser user's, who must not choose what is written over.
    if let Some(link) = files_of(folder).iter().find(|path| path.is_symlink()) {
        bail!("{} is a link: remove it, or name a new folder", link.display());
    }
    let is_current = |config: Config| config.incarnation.unwrap_or_default() == incarnation;
    if !Config::read(&folder.config_path()).is_ok_and(is_current) {
        let config = fs::read_to_string(directory.config_path())?;
        seamline_output::write(&folder.config_path(), &config, Readers::Anybody)?;
        folder.set_heritage(&directory.heritage()?)?;
    }
    Ok(())
}

fn files_of(folder: &ClusterDirectory) -> [PathBuf; 3] {
    [folder.deputy_path(), folder.config_path(), folder.heritage_path()]
}

/// Gives the files to the folder's owner. If root renewed the timer's certificate, the timer's user could not read it otherwise.
fn hand_over(folder: &ClusterDirectory) -> Result<()> {
    let owner = fs::metadata(folder.0)?;
    let is_root = rustix::process::geteuid().is_root();
    for path in files_of(folder).iter().filter(|path| is_root && path.exists()) {
        lchown(path, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

fn write_spares(servers: &[ServerId], operator: &Operator<'_>) -> Result<()> {
    let (directory, placement) = (operator.directory(), &operator.overview().placement);
    for server in servers {
        ensure!(
            !placement.topology.servers.contains_key(server) && !placement.removed.contains_key(server),
            "the cluster has, or once had, a server {server}: choose a new id"
        );
    }
    for &server in servers {
        directory.create_identity(server)?;
        append_lines(&directory.spares_path(), [server.to_string()].into_iter())?;
        say!(
            operator,
            "{} is ready for `seamline cluster add-server {server}`.",
            directory.identity_path(server).display()
        );
    }
    say!(
        operator,
        "A spare's key can read every row, and does not expire. Move it to its machine, as you do any server's."
    );
    Ok(())
}

fn list(operator: &Operator<'_>) -> Result<()> {
    let (placement, unix_s) = (&operator.overview().placement, unix_seconds(SystemTime::now()));
    say!(operator, "{:<17} {:<24} {:<7} {:<21} standing", "certificate", "name", "power", "expires");
    for Issued { name, terms } in issued(operator.directory())? {
        let standing = match placement.rulings.on(terms.id) {
            Some(_) => "revoked",
            None if terms.expires_unix_s <= unix_s => "expired",
            None => "good",
        };
        let (id, power) = (terms.id.to_string(), terms.power.to_string());
        say!(
            operator,
            "{id:<17} {:<24} {power:<7} {:<21} {standing}",
            printable(&name),
            date(terms.expires_unix_s)
        );
    }
    Ok(())
}

fn ids_to_revoke(directory: &ClusterDirectory<'_>, name: &str) -> Result<Vec<DeviceId>> {
    let id = name.parse().ok().filter(|id: &DeviceId| id.to_string() == name);
    let named = issued(directory)?.into_iter().filter(|it| it.name == name).map(|it| it.terms.id);
    let ids = id.map_or_else(|| named.collect(), |id| vec![id]);
    ensure!(!ids.is_empty(), "this directory has issued no certificate named {name:?}: give its id");
    if let Signer::Deputy(own) = directory.signer(Power::Run)? {
        ensure!(
            !ids.contains(&own.terms().id),
            "a certificate cannot revoke itself: use authority.pem or another certificate, or give the id of an earlier one"
        );
    }
    Ok(ids)
}

async fn revoke(ids: &[DeviceId], operator: &mut Operator<'_>) -> Result<()> {
    for &id in ids {
        if let Some(order) = revocation::run(operator, id).await? {
            let order = Order::Access(order);
            operator.until_agreed(&order).await?;
            operator.until_done(&order).await?;
        }
        say!(operator, "Certificate {id} is revoked, and so are its unused tokens.");
    }
    importer::end_kept(operator).await?;
    let (mut devices, _) = roster::roster(operator).await?;
    devices.retain(|it| ids.iter().any(|&id| Terms::are_kin(id, it.device)));
    devices.retain(|it| !operator.overview().placement.topology.revoked.contains(&it.device));
    if !devices.is_empty() {
        say!(
            operator,
            "These devices enrolled with its tokens, and stay. If it was stolen, `seamline cluster revoke` each that you do not know:"
        );
    }
    for Identity { device, name, home, role } in devices {
        say!(operator, "  {device} {home}/{} ({role})", printable(&name));
    }
    Ok(())
}

fn list_path(directory: &ClusterDirectory<'_>) -> PathBuf {
    directory.0.join("operators")
}

/// A line that a crash cut short is left out. Its certificate was never written.
fn issued(directory: &ClusterDirectory<'_>) -> Result<Vec<Issued>> {
    let list = read_list(&list_path(directory))?.unwrap_or_default();
    Ok(list.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
}
