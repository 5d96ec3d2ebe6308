//! A cluster's configuration file, and the directory in which the operator keeps it with the secrets.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use seamline_core::{
    Binding, DeviceId, Distrust, EditionId, Generation, Incarnation, Issuer, KeyPrint, Permissions,
    Revocation, Role, Roles, RollDay, Scope, ServerId, ServerInfo, Topology, codec,
};
use seamline_link::{AddressBook, Authority, Dialer, Power, Proxy, WebUrl};
use seamline_output::Readers;
use seamline_server::shell::{Logins, Mark, Secrets, reserve};
use seamline_server::{FOUNDING_VERSION, Heritage, Placement, Ruling, Rulings, Tuning};
use serde::{Deserialize, Serialize};

/// Where `seamline up` keeps its cluster unless told otherwise.
pub const DEFAULT_DIRECTORY: &str = ".seamline";

/// Ends the identity of a server that has peers. An empty disk and an edited configuration would not show that it has.
pub const HAS_PEERS_NOTE: &str = "This server is one of several.\n";
const UPDATE_NOTE: &str = "# Written by `seamline cluster`. Editing this file does not change the cluster.\n\
# If a server has moved, put its new address here, and run `seamline cluster set-addresses`.\n";

/// The contents of `cluster.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Set by `seamline restore`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) incarnation: Option<Incarnation>,
    /// The placement that it was written from, once `seamline cluster` has seen the cluster change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) version: Option<u64>,
    /// The devices that were revoked then. Servers ignore this: it is so that a restore or a force cannot lose them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) revoked: Vec<String>,
    /// Those of them whose uploads were discarded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) discarded: Vec<String>,
    /// The number of each one's last revocation, if it is over 1. That tells an earlier reinstatement from a later one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) revocations: BTreeMap<String, u32>,
    /// The devices that enrolled at the servers in `shut_out`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) roll: Vec<String>,
    /// The devices that had enrolled anywhere, when one of those was shut out after a restore.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) bindings: Vec<String>,
    /// The last incarnation in which every home gave those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) bound_in: Option<Incarnation>,
    pub(crate) root: Scope,
    /// Where browsers find the servers. Only tokens carry it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) web_url: Option<WebUrl>,
    #[serde(rename = "server")]
    pub(crate) servers: Vec<ServerEntry>,
    #[serde(rename = "scope")]
    pub(crate) scopes: Vec<ScopeEntry>,
    #[serde(default, rename = "role", skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) roles: BTreeMap<Role, Permissions>,
    /// What the roles have been since the founding. Servers ignore this too: devices may have saved edits under an
    /// edition, so a restore or a force must not lose it.
    #[serde(default, rename = "edition", skip_serializing_if = "Vec::is_empty")]
    pub(crate) editions: Vec<EditionEntry>,
    /// The servers whose keys were shut out. Servers ignore this too, and it is here for the same reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) shut_out: Vec<Issuer>,
    /// Hashes of the admin ports' secrets. Without them, nobody can log in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logins: Option<Logins>,
    /// The values of [`Tuning`] that differ from the defaults.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub(crate) tuning: toml::Table,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditionEntry {
    pub role: Role,
    pub id: EditionId,
    pub permissions: Permissions,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerEntry {
    pub id: ServerId,
    pub address: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub region: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScopeEntry {
    pub name: Scope,
    pub hosts: Vec<ServerId>,
    /// Whether it is a stock scope.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stock: bool,
}

/// The members that `configured` has at other addresses than the cluster does.
pub fn moved(configured: &Topology, agreed: &Topology) -> BTreeMap<ServerId, String> {
    let is_moved = |server, address: &str| agreed.servers.get(server).is_some_and(|it| it.address != address);
    let moved = configured.servers.iter().filter(|(server, info)| is_moved(server, &info.address));
    moved.map(|(&server, info)| (server, info.address.clone())).collect()
}

/// Any file with roles in it will do, such as a copy of a cluster's configuration.
pub fn parse_roles(text: &str) -> Result<BTreeMap<Role, Permissions>> {
    #[derive(Deserialize)]
    struct RolesFile {
        role: BTreeMap<Role, Permissions>,
    }
    Ok(toml::from_str::<RolesFile>(text)?.role)
}

impl Config {
    /// Reads a configuration, and checks that a cluster could run that way.
    pub fn read(path: &Path) -> Result<Self> {
        let parse = || {
            let config: Self = toml::from_str(&fs::read_to_string(path)?)?;
            config.topology()?;
            config.tuning()?;
            anyhow::Ok(config)
        };
        parse().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    /// The revocations that it records, and then the discards.
    pub(crate) fn rulings(&self) -> Result<Vec<(DeviceId, Ruling)>> {
        let revoked = self.revoked.iter().map(|id| (id, Ruling::Revoked));
        let rulings = revoked.chain(self.discarded.iter().map(|id| (id, Ruling::Discarded)));
        let parse = |(id, ruling): (&String, _)| {
            Ok((id.parse().with_context(|| format!("{id:?} is no device's id"))?, ruling))
        };
        rulings.map(parse).collect()
    }

    /// Whether it records an order about access that a placement has lost, even one with a later version. A cluster never
    /// forgets any of these by itself: even a reinstatement leaves a ruling.
    pub(crate) fn has_orders_lost_by(&self, Placement { rulings, topology, .. }: &Placement) -> Result<bool> {
        let is_lost = |&(device, ruling): &(_, Ruling)| match (rulings.on(device), ruling) {
            (None, _) | (Some(Ruling::Revoked), Ruling::Discarded) => true,
            (Some(Ruling::Reinstated(_)), _) => !self.is_reinstated_since(device, rulings),
            _ => false,
        };
        let has_lost = self.rulings()?.iter().any(is_lost)
            || self.editions.iter().any(|it| topology.roles.lacks(it.role, it.id))
            || self.shut_out.iter().any(|it| !topology.distrust.servers.contains(it));
        Ok(self.version.is_some() && has_lost)
    }

    /// Drops its rulings on the devices that a later placement has reinstated.
    pub(crate) fn forget_reinstated(&mut self, Placement { rulings, .. }: &Placement) {
        let is_kept =
            |id: &&String| !id.parse().is_ok_and(|device| self.is_reinstated_since(device, rulings));
        [self.revoked, self.discarded] =
            [&self.revoked, &self.discarded].map(|ids| ids.iter().filter(is_kept).cloned().collect());
    }

    fn is_reinstated_since(&self, device: DeviceId, rulings: &Rulings) -> bool {
        let known = self.revocations.get(&device.to_string()).copied().unwrap_or(0);
        matches!(rulings.on(device), Some(Ruling::Reinstated(_))) && rulings.has_revocation(device, known)
    }

    /// The shut-outs that it records.
    pub(crate) fn distrust(&self) -> Result<Distrust> {
        let mut distrust = Distrust { bound_in: self.bound_in, ..Distrust::default() };
        self.shut_out.iter().for_each(|&issuer| distrust.add(issuer));
        for text in &self.roll {
            let entry = text.split_once('/').and_then(|(key, day)| {
                let key = HEXLOWER.decode(key.as_bytes()).ok()?.try_into().ok()?;
                Some((KeyPrint(key), RollDay(day.parse().ok()?)))
            });
            distrust.roll.extend([entry.with_context(|| format!("{text:?} stands for no device's key"))?]);
        }
        for text in &self.bindings {
            let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
            distrust
                .bindings
                .insert(Binding(bytes.with_context(|| format!("{text:?} stands for no device's key"))?));
        }
        Ok(distrust)
    }

    /// Records these shut-outs, in place of its own.
    pub(crate) fn set_distrust(&mut self, Distrust { servers, roll, bindings, bound_in }: &Distrust) {
        self.shut_out = servers.iter().copied().collect();
        self.roll = roll.iter().map(|(key, day)| format!("{}/{}", HEXLOWER.encode(&key.0), day.0)).collect();
        self.bindings = bindings.iter().map(|binding| HEXLOWER.encode(&binding.0)).collect();
        self.bound_in = *bound_in;
    }

    /// The roles, each after the editions that it has had.
    pub(crate) fn roles_with_editions(&self) -> Result<Roles> {
        let mut roles = Roles::default();
        for EditionEntry { role, id, permissions } in &self.editions {
            roles.define_as(*role, permissions.clone(), *id)?;
        }
        Ok(roles.followed_by(&self.topology()?.roles, self.incarnation.unwrap_or_default()))
    }

    /// The defaults, with its own values over them.
    pub fn tuning(&self) -> Result<Tuning> {
        let tuning: Tuning = self.tuning.clone().try_into()?;
        tuning.check()?;
        Ok(tuning)
    }

    /// The servers, scopes and roles that are configured.
    pub fn topology(&self) -> Result<Topology> {
        let mut servers = BTreeMap::new();
        for ServerEntry { id, address, region } in &self.servers {
            check_address(*id, address)?;
            let info = ServerInfo { address: address.clone(), region: region.clone() };
            ensure!(servers.insert(*id, info).is_none(), "two servers have the id {id}");
        }
        let mut scopes = BTreeMap::new();
        for ScopeEntry { name, hosts, .. } in &self.scopes {
            ensure!(scopes.insert(*name, hosts.clone()).is_none(), "two scopes have the name {name}");
        }
        let mut roles = Roles::default();
        self.roles.iter().try_for_each(|(&role, permissions)| roles.define(role, permissions.clone()))?;
        let topology = Topology {
            incarnation: self.incarnation.unwrap_or_default(),
            version: self.version.unwrap_or(FOUNDING_VERSION),
            root: self.root,
            servers,
            scopes,
            stock_scopes: self.scopes.iter().filter(|entry| entry.stock).map(|entry| entry.name).collect(),
            roles,
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
        };
        topology.check()?;
        Ok(topology)
    }
}

impl From<&Topology> for Config {
    fn from(topology: &Topology) -> Self {
        let Topology { incarnation, version, root, servers, scopes, roles, .. } = topology.clone();
        let edition =
            |(role, id, it): (_, _, &Permissions)| EditionEntry { role, id, permissions: it.clone() };
        let editions =
            roles.history().filter(|(_, id, _)| *id != EditionId::default()).map(edition).collect();
        let roles = roles.defined().map(|(role, permissions)| (role, permissions.clone())).collect();
        let server = |(id, ServerInfo { address, region })| ServerEntry { id, address, region };
        let entry = |(name, hosts)| ScopeEntry { name, hosts, stock: topology.stock_scopes.contains(&name) };
        let scopes = scopes.into_iter().map(entry).collect();
        let servers = servers.into_iter().map(server).collect();
        let incarnation = Some(incarnation).filter(Incarnation::is_restored);
        let mut config = Self {
            incarnation,
            version: Some(version),
            revoked: topology.revoked.iter().map(ToString::to_string).collect(),
            discarded: Vec::new(),
            revocations: BTreeMap::new(),
            roll: Vec::new(),
            bindings: Vec::new(),
            bound_in: None,
            shut_out: Vec::new(),
            root,
            web_url: None,
            servers,
            scopes,
            roles,
            editions,
            logins: None,
            tuning: toml::Table::new(),
        };
        config.set_distrust(&topology.distrust);
        config
    }
}

pub fn check_address(server: ServerId, address: &str) -> Result<()> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    ensure!(port.is_some_and(|port| port != 0), "server {server}'s address {address:?} must be HOST:PORT");
    Ok(())
}

/// What `seamline init` writes.
pub struct ClusterDirectory<'a>(pub &'a Path);

impl ClusterDirectory<'_> {
    /// The option that names it, to end a command line that somebody will paste into a shell.
    pub(crate) fn option(&self) -> String {
        let path = self.0.to_string_lossy();
        format!("--cluster {}", shlex::try_quote(&path).unwrap_or_default())
    }

    /// Of `cluster.toml`.
    pub fn config_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub(crate) fn authority_path(&self) -> PathBuf {
        self.0.join("authority.pem")
    }

    /// Of a server's keys and certificates.
    pub fn identity_path(&self, server: ServerId) -> PathBuf {
        self.0.join(format!("server-{server}.pem"))
    }

    /// Of the data directory that a server founds the cluster on.
    pub(crate) fn data_path(&self, server: ServerId) -> PathBuf {
        self.0.join(format!("data-{server}"))
    }

    /// Of the console's password.
    pub fn password_path(&self) -> PathBuf {
        self.0.join("console.password")
    }

    /// Of the monitors' token.
    pub fn monitor_token_path(&self) -> PathBuf {
        self.0.join("monitor.token")
    }

    pub(crate) fn tags_path(&self) -> PathBuf {
        self.0.join("tags")
    }

    /// Of an earlier configuration, for as long as the cluster lacks some of its orders.
    pub(crate) fn lost_orders_path(&self) -> PathBuf {
        self.0.join("lost-orders.toml")
    }

    pub(crate) fn ids_path(&self) -> PathBuf {
        self.0.join("ids")
    }

    /// Of the list of revocations that were made on site.
    pub(crate) fn codes_path(&self) -> PathBuf {
        self.0.join("revoked-on-site")
    }

    pub(crate) fn names_path(&self) -> PathBuf {
        self.0.join("names")
    }

    pub(crate) fn changes_path(&self) -> PathBuf {
        self.0.join("changes")
    }

    pub(crate) fn heritage_path(&self) -> PathBuf {
        self.0.join("restored-from")
    }

    /// Whether it has an authority, a link to one that is out of reach, or an operator's certificate.
    pub fn holds_a_cluster(&self) -> bool {
        self.authority_path().symlink_metadata().is_ok() || self.deputy_path().exists()
    }

    /// Makes a new cluster.
    pub fn create(&self, config: &Config) -> Result<()> {
        ensure!(
            config.incarnation.is_none(),
            "that configuration is a restored cluster's: remove its `incarnation`"
        );
        ensure!(
            config.shut_out.is_empty(),
            "that configuration is another cluster's: remove its `shut_out` and `roll`"
        );
        self.found(config, (&Authority::generate(), None), &Secrets::generate())
    }

    /// The authority is written first and named last, so an attempt that was cut short can be known, and repeated.
    ///
    /// If it is `kept` in a file elsewhere, the directory gets only a link to that.
    pub(crate) fn found(
        &self,
        config: &Config,
        (authority, kept): (&Authority, Option<&Path>),
        secrets: &Secrets,
    ) -> Result<()> {
        let (directory, topology) = (self.0.display(), config.topology()?);
        ensure!(
            !self.holds_a_cluster(),
            "{directory} already holds a cluster, whose authority must not be lost"
        );
        ensure!(config.version.is_none(), "that configuration is a running cluster's: remove its `version`");
        fs::create_dir_all(self.0).with_context(|| format!("cannot create {directory}"))?;
        let draft = self.authority_path().with_extension("pem.partial");
        ensure!(
            draft.exists() || !self.has_identities()?,
            "{directory} holds a cluster's identities: put its authority.pem back, or choose another directory"
        );

        match kept {
            Some(kept) => std::os::unix::fs::symlink(kept, &draft)?,
            None => write(&draft, &authority.to_pem(), Readers::Owner)?,
        }
        write(&self.config_path(), &toml::to_string(config)?, Readers::Anybody)?;
        self.set_secrets(secrets)?;
        for &server in topology.servers.keys() {
            write(
                &self.identity_path(server),
                &identity_text(authority, server, Generation::FIRST, &topology),
                Readers::Owner,
            )?;
        }
        fs::rename(draft, self.authority_path())?;
        Ok(seamline_output::sync_name(&self.authority_path())?)
    }

    /// Gives each server of a new cluster a data directory that is good for one founding. It leaves any that has data.
    pub(crate) fn mark_for_founding(&self) -> Result<()> {
        let (authority, topology) = (self.authority()?, self.topology()?);
        let is_unused = |path: &Path| !path.exists() || Mark::of(path) == Some(Mark::Bare);
        for &server in topology.servers.keys().filter(|&&server| is_unused(&self.data_path(server))) {
            let (path, owner) =
                (self.data_path(server), authority.server_identity(server, topology.incarnation));
            reserve(&path, &owner.to_string())
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        Ok(())
    }

    fn has_identities(&self) -> Result<bool> {
        let is_identity = |name: &str| name.starts_with("server-") && name.ends_with(".pem");
        let entries = fs::read_dir(self.0)?.collect::<Result<Vec<_>, _>>()?;
        Ok(entries.iter().any(|entry| entry.file_name().to_str().is_some_and(is_identity)))
    }

    /// The members that the configuration has at other addresses than a placement does, and whether those are surely the
    /// operator's edits. If the members have changed since it was written, they may be what the cluster has moved on from.
    pub(crate) fn other_addresses(
        &self,
        placement: &Placement,
    ) -> Result<(BTreeMap<ServerId, String>, bool)> {
        let (configured, agreed) = (self.topology()?, &placement.topology);
        let are_edits = configured.servers.keys().eq(agreed.servers.keys())
            && placement.members_version <= configured.version;
        Ok((moved(&configured, agreed), are_edits))
    }

    /// Rewrites the configuration, for the sake of new servers, new tokens and the next command. `addresses` take the place
    /// of the agreed ones.
    pub(crate) fn update(
        &self,
        Placement { topology, rulings, .. }: &Placement,
        addresses: &BTreeMap<ServerId, String>,
    ) -> Result<()> {
        let discarded = rulings.discarded().map(|device| device.to_string()).collect();
        let counts = rulings.revoked().into_iter().map(|it| (it.to_string(), rulings.revocations_of(it)));
        let revocations = counts.filter(|(_, count)| *count > 1).collect();
        let mut config = Config { discarded, revocations, ..Config::from(topology) };
        for ServerEntry { id, address, .. } in &mut config.servers {
            if let Some(kept) = addresses.get(id) {
                address.clone_from(kept);
            }
        }
        self.rewrite(|Config { logins, tuning, web_url, .. }| Config { logins, tuning, web_url, ..config })
    }

    /// Records a revocation that no placement may have yet, so that a restore cannot lose it.
    pub(crate) fn note_revocation(&self, Revocation { device, number, .. }: &Revocation) -> Result<()> {
        self.rewrite(|mut config| {
            let id = device.to_string();
            config.version.get_or_insert(FOUNDING_VERSION);
            config.revocations.insert(id.clone(), *number);
            if !config.revoked.contains(&id) {
                config.revoked.push(id);
            }
            config
        })
    }

    /// Writes the admin ports' secrets, and puts their hashes in the configuration.
    pub fn set_secrets(&self, secrets: &Secrets) -> Result<()> {
        Config::read(&self.config_path())?;
        write(&self.password_path(), &format!("{}\n", secrets.password), Readers::Owner)?;
        write(&self.monitor_token_path(), &format!("{}\n", secrets.monitor_token), Readers::Owner)?;
        self.rewrite(|config| Config { logins: Some(secrets.logins()), ..config })
    }

    /// The admin ports' secrets.
    pub fn secrets(&self) -> Result<Secrets> {
        let read = |path: PathBuf| {
            let text = fs::read_to_string(&path).map(|text| text.trim().to_owned());
            let path = path.display();
            let secret =
                text.with_context(|| format!("cannot read {path}, which `seamline password` makes"))?;
            ensure!(!secret.is_empty(), "{path} is empty: run `seamline password`");
            Ok(secret)
        };
        Ok(Secrets { password: read(self.password_path())?, monitor_token: read(self.monitor_token_path())? })
    }

    /// Whether the configuration has the only record of some orders, so that this placement must not replace it.
    pub(crate) fn has_orders_lost_by(&self, placement: &Placement) -> Result<bool> {
        Ok(!self.lost_orders_path().exists()
            && Config::read(&self.config_path())?.has_orders_lost_by(placement)?)
    }

    /// Writes [`Self::lost_orders_path`], unless an earlier attempt has.
    pub(crate) fn keep_lost_orders(&self, config: &Config) -> Result<()> {
        let path = self.lost_orders_path();
        if !path.exists() {
            self.replace(&path, config)?;
        }
        Ok(seamline_output::sync_name(&path)?)
    }

    /// If a crash brought that file back, it would undo later orders.
    pub(crate) fn forget_lost_orders(&self) -> Result<()> {
        Ok(seamline_output::remove(&self.lost_orders_path())?)
    }

    fn rewrite(&self, change: impl FnOnce(Config) -> Config) -> Result<()> {
        let path = self.config_path();
        seamline_output::update(&path, Readers::Anybody, || text_of(&change(Config::read(&path)?)))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn replace(&self, path: &Path, config: &Config) -> Result<()> {
        write(path, &text_of(config)?, Readers::Anybody)
    }

    /// Of the list of servers whose identities were made in advance, and may since have been moved to their machines.
    pub(crate) fn spares_path(&self) -> PathBuf {
        self.0.join("spares")
    }

    fn has_made_identity(&self, server: ServerId) -> Result<bool> {
        let spares = read_list(&self.spares_path())?.unwrap_or_default();
        Ok(self.identity_path(server).exists() || spares.lines().any(|line| line == server.to_string()))
    }

    /// Fails unless it has made a server's identity, or can make one.
    pub(crate) fn ensure_identity_possible(&self, server: ServerId) -> Result<()> {
        if !self.has_made_identity(server)? {
            self.authority().with_context(|| {
                format!("there is no server-{server}.pem, which `seamline operator spare {server}` makes in advance")
            })?;
        }
        Ok(())
    }

    /// Makes an identity for a server that was added, unless it has one.
    pub(crate) fn create_identity(&self, server: ServerId) -> Result<()> {
        let path = self.identity_path(server);
        if path.exists() || (self.has_made_identity(server)? && self.authority().is_err()) {
            return Ok(());
        }
        write(
            &path,
            &identity_text(&self.authority()?, server, Generation::FIRST, &self.topology()?),
            Readers::Owner,
        )
    }

    /// Gives a server a new identity, in one step.
    pub(crate) fn replace_identity(
        &self,
        server: ServerId,
        generation: Generation,
        topology: &Topology,
    ) -> Result<()> {
        write(
            &self.identity_path(server),
            &identity_text(&self.authority()?, server, generation, topology),
            Readers::Owner,
        )
    }

    /// What a token for a browser must say of the servers.
    pub fn web_url(&self) -> Result<WebUrl> {
        let path = self.config_path();
        Config::read(&path)?.web_url.with_context(|| {
            format!(
                "browsers could not find the servers. Start each with --web ADDR, and begin {} with a line such as \
                web_url = \"wss://tills.example.com/seamline/{{id}}\"",
                path.display()
            )
        })
    }

    /// Takes over the tags and the names that the directory of an earlier incarnation has given out.
    pub(crate) fn inherit_tags(&self, old: &ClusterDirectory) -> Result<()> {
        for (from, to) in [
            (old.tags_path(), self.tags_path()),
            (old.codes_path(), self.codes_path()),
            (old.names_path(), self.names_path()),
            (old.ids_path(), self.ids_path()),
            (old.sightings_path(), self.sightings_path()),
            (old.changes_path(), self.changes_path()),
        ] {
            read_list(&from)?.map_or(Ok(()), |list| write(&to, &list, Readers::Anybody))?;
        }
        Ok(())
    }

    /// Empty unless a restore has noted it, so that no backup of an earlier incarnation is then replaced.
    pub(crate) fn heritage(&self) -> Result<Heritage> {
        let path = self.heritage_path();
        let Some(text) = read_list(&path)? else { return Ok(Heritage::default()) };
        let decode = || anyhow::Ok(codec::decode(&hex::decode(text.trim())?)?);
        decode().with_context(|| format!("{} is damaged: delete it", path.display()))
    }

    pub(crate) fn set_heritage(&self, heritage: &Heritage) -> Result<()> {
        write(&self.heritage_path(), &(hex::encode(codec::encode(heritage)) + "\n"), Readers::Anybody)
    }

    /// The servers, scopes and roles that are configured.
    pub fn topology(&self) -> Result<Topology> {
        Config::read(&self.config_path())?.topology()
    }

    /// Calls as an operator, at the configuration's addresses as well as the cluster's.
    pub fn dialer(&self, proxy: Option<Proxy>) -> Result<Dialer> {
        let dialer = Dialer::new(&self.signer(Power::Look)?.credentials(), proxy)?;
        Ok(dialer.with_addresses(AddressBook::open(self.0).with_members(&self.topology()?)))
    }
}

/// Whether a write has failed because this user may not change that directory.
fn text_of(config: &Config) -> Result<String> {
    let note = if config.version.is_some() { UPDATE_NOTE } else { "" };
    Ok(note.to_owned() + &toml::to_string(config)?)
}

pub fn is_read_only(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
    matches!(kind, Some(ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied))
}

pub fn read_list(path: &Path) -> Result<Option<String>> {
    let list = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(Some(String::from_utf8_lossy(&list).into_owned()))
}

fn identity_text(
    authority: &Authority,
    server: ServerId,
    generation: Generation,
    topology: &Topology,
) -> String {
    let note = if topology.servers.keys().any(|&other| other != server) { HAS_PEERS_NOTE } else { "" };
    authority.renewed_identity(server, topology.incarnation, generation).to_pem() + note
}

fn write(path: &Path, text: &str, readers: Readers) -> Result<()> {
    seamline_output::write(path, text, readers).with_context(|| format!("cannot write {}", path.display()))
}
