//! `seamline restore`: makes a new incarnation of a cluster from a backup, ready to be founded.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use seamline_core::rights::Enrolment;
use seamline_core::{DeviceId, Distrust, Incarnation, Permissions, Role, Topology};
use seamline_link::Authority;
use seamline_output::Readers;
use seamline_server::shell::{Scratch, Secrets, reserve};
use seamline_server::{Backup, Heritage, Ruling, Stage, has_quarantine};
use tempfile::TempDir;
use tokio::sync::oneshot;

use crate::Reporter;
use crate::archive::list::ARCHIVES;
use crate::backup::flaws;
use crate::config::{ClusterDirectory, Config, EditionEntry};
use crate::init::ONE_DISK_WARNING;
use crate::lists::{CURRENCIES, ERASURES};
use crate::progress::Bar;
use crate::sightings::{self, Sighting};

const EMPTYING_ROUNDS_MAX: usize = 100;
const EMPTYING_PAUSE: Duration = Duration::from_millis(20);
const UNREADABLE_ORDERS: &str =
    "the old cluster.toml may have the only record of revocations and roles since the backup: mend it";
const OWN_DEVICES: &str = "Let every device sync. Each brings back the edits that it still keeps. Until all have, the cluster shows nobody's
   edits and grants no stock. To see which are missing:";
const OTHER_DEVICES: &str = "No old device can connect, so enrol each afresh. Gates of this release still admit the tickets of the backup's
   devices. The cluster shows nothing until you give up the edits that those made after the backup:";

/// What to do.
pub struct Options {
    /// The backup, or partial ones that have every scope between them. `-` is standard input.
    pub files: Vec<PathBuf>,
    /// The directory of the cluster that was backed up.
    pub cluster: PathBuf,
    /// The new directory.
    pub into: PathBuf,
    /// The servers and scopes to restore onto, if not the old directory's.
    pub config: Option<PathBuf>,
    /// Allow a single server.
    pub accept_one_disk: bool,
    /// Allow the backup of a cluster with another authority.
    pub accept_another_cluster: bool,
    /// That other cluster's directory.
    pub old_cluster: Option<PathBuf>,
    /// Do without that directory, and so without the erasures and revocations since the backup.
    pub accept_losing_records: bool,
}

/// Makes the new directory, with data for each server. If it fails or is stopped, it leaves that empty.
///
/// After a stop a thread may be left blocked, so the process must then end.
pub async fn run(options: Options, reporter: &'static dyn Reporter) -> Result<()> {
    let (stop, into) = (reporter.interruption()?, options.into.clone());
    create_empty(&into)?;
    let (done, outcome) = oneshot::channel();
    thread::spawn(move || done.send(make(options, reporter)));
    let outcome = tokio::select! {
        biased;
        outcome = outcome => outcome.unwrap_or_else(|_| Err(anyhow!("the restore has crashed"))),
        () = stop => Err(anyhow!("the restore was stopped, and has left nothing: run it again")),
    };
    outcome.inspect_err(|_| empty(&into))
}

fn make(options: Options, reporter: &dyn Reporter) -> Result<()> {
    let Options { files, cluster, into, config, accept_one_disk, old_cluster, .. } = &options;
    ensure!(!files.is_empty(), "name a backup");
    let (keys, new) = (ClusterDirectory(cluster), ClusterDirectory(into));
    let old = ClusterDirectory(old_cluster.as_ref().unwrap_or(cluster));
    let (authority, mut config) =
        (keys.authority()?, Config::read(config.as_ref().unwrap_or(&keys.config_path()))?);
    let last = read_if_there(&old.config_path()).context(UNREADABLE_ORDERS)?;
    // A restore is no time for the monitors to be locked out.
    let has_secrets = keys.password_path().try_exists()? || keys.monitor_token_path().try_exists()?;
    let secrets = if has_secrets { keys.secrets()? } else { Secrets::generate() };

    let scratch = TempDir::new_in(into)?;
    let bar = Bar::new(reporter);
    let show = |stage, done, all| bar.show(name_of(stage), done, all);
    let mut loaded =
        Scratch::load(files, authority.fingerprint_key(), scratch.path(), &show).context("cannot restore")?;
    let backup = &mut loaded.backup;
    let has_new_root = backup.label().cluster != authority.cluster_name();
    check_old_cluster(&options, has_new_root, backup, last.as_ref())?;
    if has_new_root && config.incarnation.is_none() {
        // `init` has put the shipped roles in that file, which are no operator's edits.
        let later = last.as_ref().filter(|_| old_cluster.is_some());
        let is_old = |role: &Role| {
            !backup.label().topology.roles.editions(*role).is_empty()
                || later.is_some_and(|it| it.roles.contains_key(role))
        };
        config.roles.retain(|role, _| !is_old(role));
    }
    let is_accepted = *accept_one_disk || backup.label().topology.servers.len() == 1;
    ensure!(config.topology()?.servers.len() > 1 || is_accepted, ONE_DISK_WARNING);
    // Several backups make up for each other.
    let flaws = if files.len() == 1 { flaws(backup.label()) } else { Vec::new() };
    let (cut, backed_up) = (backup.label().cut, backup.label().topology.incarnation);
    let latest = [config.incarnation, last.as_ref().and_then(|old| old.incarnation)];
    let incarnation =
        latest.into_iter().flatten().fold(backed_up, Ord::max).next(SystemTime::UNIX_EPOCH.elapsed()?);
    let inherited = heritage_of(backed_up, &old, last.as_ref());
    let (doubted, mut undecided) = repeat_orders(&old, last, &mut config, backup)?;
    (config.incarnation, config.version) = (Some(incarnation), None);
    let topology = sealed_topology(&config, &authority, backup)?;
    // The next restore may be of an earlier backup, and come before any command has brought this file up to date.
    let placement = backup.placement(&topology)?;
    let Config { revoked, editions, .. } = Config::from(&placement.topology);
    (config.revoked, config.editions) = (revoked, editions);
    config.discarded = placement.rulings.discarded().map(|device| device.to_string()).collect();
    let data_of = |server| new.data_path(server);
    // First, so that a restore which is interrupted leaves no data without an owner either.
    for &server in topology.servers.keys() {
        reserve(&data_of(server), &authority.server_identity(server, incarnation).to_string())?;
    }
    new.set_heritage(&backup.label().heritage(inherited))?;
    let sightings = sightings::of_backup(backup)?;
    let items = loaded.restore(&topology, data_of, &show)?;
    drop(bar);
    inherit_lists(&new, &old, sightings)?;
    // A key that is in a safe must not be copied out of it.
    let kept =
        keys.authority_path().is_symlink().then(|| fs::canonicalize(keys.authority_path())).transpose()?;
    new.found(&config, (&authority, kept.as_deref()), &secrets)?;
    // The command keeps its files from other users, and a server's own user must read this one.
    fs::set_permissions(new.config_path(), PermissionsExt::from_mode(Readers::Anybody as u32))?;
    let into = into.display();
    say!(
        reporter,
        "Restored cut {cut} as incarnation {incarnation}, in {into}. Use that directory from now on."
    );
    for flaw in flaws {
        say!(reporter, "{flaw}");
    }
    if !has_secrets {
        say!(reporter, "\nThe old directory had no console.password or monitor.token, so both are new.");
    }
    undecided.retain(|&it| placement.rulings.on(it) == Some(Ruling::Revoked));
    report_rulings_to_repeat(&doubted, &undecided, reporter);
    report_next_steps(&new, items, has_new_root, reporter);
    Ok(())
}

/// Only the old directory has the orders since the backup. Under a new root key that is not the one with the key.
fn check_old_cluster(
    options: &Options,
    has_new_root: bool,
    backup: &Backup,
    last: Option<&Config>,
) -> Result<()> {
    let Options { files, cluster, old_cluster, accept_another_cluster, accept_losing_records, .. } = options;
    if !has_new_root {
        ensure!(
            old_cluster.is_none(),
            "the backup is of the cluster in {}: leave out --old-cluster",
            cluster.display()
        );
        return Ok(());
    }
    ensure!(
        *accept_another_cluster,
        "{} is the backup of another cluster than that in {}: check both. If its own authority.pem is lost or has leaked, add \
        --accept-another-cluster, and enrol every device afresh. The tickets of the backup's devices will still admit",
        files[0].display(),
        cluster.display()
    );
    let Some(old) = old_cluster else {
        ensure!(
            *accept_losing_records,
            "only the old cluster's directory has its erasures, revocations and roles since the backup: name it with \
             --old-cluster DIR, which needs no authority.pem. If it is lost too, add --accept-losing-records, and repeat those"
        );
        return Ok(());
    };
    let last = last.with_context(|| format!("{} has no cluster.toml", old.display()))?;
    // A restored directory has the records of those before it, whatever their keys.
    let is_another =
        ClusterDirectory(old).authority().is_ok_and(|it| it.cluster_name() != backup.label().cluster);
    ensure!(
        !is_another || last.incarnation.is_some(),
        "{} is not the directory of the cluster that was backed up",
        old.display()
    );
    Ok(())
}

/// Gives the backup and the configuration all that the directory knows of later orders. Returns the devices whose
/// [reinstatements](repeat_reinstatements), and whose [discards](repeat_rulings), it cannot repeat.
fn repeat_orders(
    old: &ClusterDirectory,
    last: Option<Config>,
    config: &mut Config,
    backup: &mut Backup,
) -> Result<(Vec<DeviceId>, Vec<DeviceId>)> {
    let lost = lost_orders(old, config, backup)?;
    let distrust = all_distrust(backup, last.iter().chain(&lost).chain([&*config]))?;
    config.set_distrust(&distrust);
    backup.later_distrust = distrust;
    backup.records = old.records(backup)?;
    backup.later_erasures = ERASURES.read(old)?;
    backup.later_currencies = CURRENCIES.read(old)?.into_iter().collect();
    let doubted = last.as_ref().map_or(Ok(Vec::new()), |last| repeat_reinstatements(last, backup))?;
    keep_access(config, last, &backup.label().topology)?;
    if let Some(lost) = lost {
        add_lost_orders(config, lost, &backup.label().topology);
    }
    add_unlisted_roles(config, &backup.label().topology);
    Ok((doubted, repeat_rulings(config, backup)?))
}

fn inherit_lists(new: &ClusterDirectory, old: &ClusterDirectory, of_backup: Vec<Sighting>) -> Result<()> {
    new.inherit_tags(old)?;
    new.note_sightings(of_backup.into_iter())?;
    ERASURES.add(new, &ERASURES.read(old)?)?;
    CURRENCIES.add(new, &CURRENCIES.read(old)?)?;
    ARCHIVES.add(new, &ARCHIVES.read(old)?)
}

fn create_empty(path: &Path) -> Result<()> {
    let directory = path.display();
    fs::create_dir_all(path).with_context(|| format!("cannot create {directory}"))?;
    ensure!(contents(path)?.is_empty(), "{directory} is not empty: name a new directory");
    Ok(())
}

/// A new volume has `lost+found`, which is the file system's.
fn contents(path: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| !path.ends_with("lost+found")).collect())
}

/// The work may still be making files, until it misses one of those that are removed.
fn empty(path: &Path) {
    for _ in 0..EMPTYING_ROUNDS_MAX {
        let Some(left) = contents(path).ok().filter(|left| !left.is_empty()) else { return };
        for path in left {
            fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).ok();
        }
        thread::sleep(EMPTYING_PAUSE);
    }
}

/// What an incarnation began with, if the directory is its own. Without that, `backup` only refuses to replace more files.
fn heritage_of(incarnation: Incarnation, directory: &ClusterDirectory, config: Option<&Config>) -> Heritage {
    let is_its_own = config.is_some_and(|config| config.incarnation == Some(incarnation));
    directory.heritage().ok().filter(|_| is_its_own).unwrap_or_default()
}

/// The servers that the backup, or any of these files, has shut out.
fn all_distrust<'a>(backup: &Backup, files: impl Iterator<Item = &'a Config>) -> Result<Distrust> {
    let mut distrust = Distrust::clone(&backup.label().topology.distrust);
    for file in files {
        distrust.take_in(&file.distrust()?);
    }
    Ok(distrust)
}

/// The configuration's topology, with seals on its roles and on the scopes that the backup lacks. If the backup has another
/// root, its devices' keys are sealed too.
fn sealed_topology(config: &Config, authority: &Authority, backup: &Backup) -> Result<Topology> {
    let backed_up = &backup.label().topology;
    let mut roles = config.roles_with_editions()?;
    for (role, id, permissions) in roles.clone().history() {
        roles.add_seal(authority.seal(role, id, permissions));
    }
    let mut topology = Topology { roles, ..config.topology()? };
    for entry in config.scopes.iter().filter(|it| !backed_up.scopes.contains_key(&it.name)) {
        topology.add_seal(authority.seal_scope(entry.name, entry.stock));
    }
    if backup.label().cluster != authority.cluster_name() {
        let enrolments = backup.enrolments()?;
        let signers = enrolments.iter().filter(|it| !it.identity.is_errand());
        topology.add_seal(authority.seal_legacy(backed_up, signers.flat_map(Enrolment::prints)));
    }
    Ok(topology)
}

fn name_of(stage: Stage) -> &'static str {
    match stage {
        Stage::Reading => "reading",
        Stage::Freezing => "freezing",
        Stage::Copying => "copying",
    }
}

fn report_rulings_to_repeat(doubted: &[DeviceId], undecided: &[DeviceId], reporter: &dyn Reporter) {
    for device in doubted {
        say!(
            reporter,
            "\nDevice {device} is revoked in the backup, and not in your cluster.toml. It is now revoked, so its sales will wait in
quarantine. REINSTATE it again if you had."
        );
    }
    for device in undecided {
        say!(
            reporter,
            "\nDevice {device} was discarded after the backup, which has groups of it in quarantine. It is now only revoked.
ACCEPT again whatever you had accepted of those, and then discard it again."
        );
    }
}

fn report_next_steps(new: &ClusterDirectory, items: u64, has_new_root: bool, reporter: &dyn Reporter) {
    let (into, option) = (new.0.display(), new.option());
    let (devices, flag) =
        if has_new_root { (OTHER_DEVICES, " --accept-losing-edits") } else { (OWN_DEVICES, "") };
    say!(
        reporter,
        "
The unsold stock of all {items} items is frozen, since it may have been sold after the backup.
Erasures were repeated up to the last `cluster`, `backup` or `erase` command with this --cluster, which a timer's backup is not.
A later one comes back only with the device that made it, or with the till that made the sale.

Next:
1. Stop any of the old servers that still run.
2. Put these files of {into} on each server N, in place of its old ones. With the shipped unit:

     cluster.toml   as /etc/seamline/cluster.toml
     server-N.pem   as /etc/seamline/server.pem
     data-N         as /var/lib/seamline. MOVE it: it founds the cluster, once, so keep no copy.

3. Start them all as always, with `systemctl start seamline` or `seamline server`.
4. {devices}

     seamline cluster recovery{flag} {option}"
    );
}

/// A file that cannot be read is an error, even a link to nowhere.
fn read_if_there(path: &Path) -> Result<Option<Config>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        _ => Config::read(path).map(Some),
    }
}

/// The old directory's file with orders that the old cluster had lost, and that no command has repeated yet.
fn lost_orders(old: &ClusterDirectory, own: &Config, backup: &Backup) -> Result<Option<Config>> {
    if let Some(lost) = read_if_there(&old.lost_orders_path())? {
        return Ok(Some(lost));
    }
    let Some(mut last) = read_if_there(&old.config_path())? else { return Ok(None) };
    let backed_up = &backup.label().topology;
    // Otherwise one of those files has the latest word anyway.
    if last.topology()?.supersedes(backed_up) || own.topology()?.supersedes(backed_up) {
        return Ok(None);
    }
    let placement = backup.placement(backed_up)?;
    last.forget_reinstated(&placement);
    Ok(last.has_orders_lost_by(&placement)?.then_some(last))
}

fn add_lost_orders(config: &mut Config, lost: Config, backed_up: &Topology) {
    config.revoked.extend(lost.revoked);
    config.discarded.retain(|it| !lost.discarded.contains(it));
    config.discarded.extend(lost.discarded);
    for edition in lost.editions.into_iter().filter(|it| backed_up.roles.lacks(it.role, it.id)) {
        let EditionEntry { role, id, permissions } = &edition;
        if config.editions.iter().any(|it| it.role == *role && it.id >= *id) {
            continue;
        }
        // As in `keep_access`, the operator's own edit stands.
        let is_known = |current: &Permissions| {
            backed_up.roles.editions(*role).contains(current)
                || config.editions.iter().any(|it| it.role == *role && it.permissions == *current)
        };
        if config.roles.get(role).is_none_or(is_known) {
            config.roles.insert(*role, permissions.clone());
        }
        config.editions.push(edition);
    }
}

/// A file that only names other servers need list no roles. They stay as they last were.
fn add_unlisted_roles(config: &mut Config, backed_up: &Topology) {
    let later = config.editions.iter().rev().filter(|it| it.id > backed_up.roles.edition(it.role));
    for (role, permissions) in later.map(|it| (it.role, &it.permissions)).chain(backed_up.roles.defined()) {
        config.roles.entry(role).or_insert_with(|| permissions.clone());
    }
}

/// Has the restore lift those of the backup's rulings that the old directory's later file no longer has.
///
/// A file of another incarnation may never have had them. Such a device stays revoked, but is not discarded, so that its sales
/// show in quarantine. Returns those devices.
fn repeat_reinstatements(last: &Config, backup: &mut Backup) -> Result<Vec<DeviceId>> {
    let (later, backed_up) = (last.topology()?, backup.label().topology.clone());
    let mut doubted = Vec::new();
    if !later.supersedes(&backed_up) {
        return Ok(doubted);
    }
    let (earlier, listed) = (backup.placement(&backed_up)?.rulings, BTreeMap::from_iter(last.rulings()?));
    for device in earlier.revoked() {
        let is_revoked = match (earlier.on(device), listed.get(&device)) {
            (Some(Ruling::Discarded), Some(Ruling::Revoked)) => true,
            (_, Some(_)) => continue,
            (_, None) if later.incarnation == backed_up.incarnation => false,
            (_, None) => {
                doubted.push(device);
                true
            }
        };
        backup.later_reinstated.push(device);
        backup.later_rulings.extend(is_revoked.then_some((device, Ruling::Revoked)));
    }
    Ok(doubted)
}

/// Has the restore apply a configuration's rulings. Returns the devices that it only revokes, although they were discarded.
fn repeat_rulings(config: &Config, backup: &mut Backup) -> Result<Vec<DeviceId>> {
    let mut undecided = Vec::new();
    for (device, ruling) in config.rulings()? {
        // Some of those groups may have been accepted first. The restore loses that, and a discard would keep it from being repeated.
        let is_undecided = ruling == Ruling::Discarded && has_quarantine(backup.state(), device)?;
        undecided.extend(is_undecided.then_some(device));
        backup.later_rulings.push((device, if is_undecided { Ruling::Revoked } else { ruling }));
    }
    Ok(undecided)
}

/// Gives the new cluster's configuration the latest word on devices: its own, the old directory's, or the backup's.
///
/// An older file must neither undo a change of role, nor revoke a device that has since been reinstated.
fn keep_access(config: &mut Config, last: Option<Config>, backed_up: &Topology) -> Result<()> {
    let own = config.topology()?;
    let last = last.and_then(|last| Some((last.topology().ok()?, last)));
    let last = last.filter(|(topology, _)| topology.supersedes(backed_up) && topology.supersedes(&own));
    if last.is_none() && own.supersedes(backed_up) {
        return Ok(());
    }
    let latest = last.as_ref().map_or(backed_up, |(topology, _)| topology);
    // A role that the backup has never heard of in that form is the operator's edit for this restore.
    for (&role, permissions) in &mut config.roles {
        if backed_up.roles.editions(role).contains(permissions) && !latest.roles.editions(role).is_empty() {
            *permissions = latest.roles.current(role).clone();
        }
    }
    (config.revoked, config.discarded, config.editions) =
        last.map(|(_, last)| (last.revoked, last.discarded, last.editions)).unwrap_or_default();
    Ok(())
}
