//! Makes a cluster's past in bulk: its catalog and the sales of past days, as the disks of servers that have yet to start.
//!
//! Every row comes from the store's own code. Its seams create the items and lend the units, ticketing writes each sale, and
//! its merge makes the rows. Only the devices' disks, the network and the log are left out. All of that follows from the seed,
//! so each lab host makes just its own servers' scopes, and the hosts of a scope get the same bytes.
//!
//! First comes what several scopes have a part in: the tour's items, and the few sales that a site's slices cannot supply.
//! Every lab host makes all of that. Each site then goes on alone, on a thread of its own.

mod history;
mod lots;
mod memory;
mod site;
mod till;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use seamline_cluster::{ClusterMap, FOUNDING_VERSION, Tuning};
use seamline_control::genesis;
use seamline_core::{FingerprintKey, Format, Incarnation, Scope, ServerId, ServerInfo, Topology};
use seamline_store::storage::{Database, STATE_FOLDER, SortedRun, ingest};
use seamline_store::{Digest, Readiness, State, Step};
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::machine::Cores;
use crate::world::{Fleet, Owner, ROOT, ServerIndex, SiteIndex, SoldUnits, World};
use history::History;
use lots::Lots;
use site::Site;

/// All that a cluster's past follows from.
pub struct Past<'a> {
    world: &'a World,
    topology: Topology,
    fingerprint_key: FingerprintKey,
    /// When the last of the past days ended.
    end_unix_s: u64,
    /// Is told how many more sales have been made. An error stops the work.
    on_progress: &'a (dyn Fn(usize) -> Result<()> + Sync),
}

/// One scope's files, and what its merges added up to.
struct Written {
    runs: Vec<SortedRun>,
    digest: Digest,
}

impl<'a> Past<'a> {
    /// The past of a world, for the cluster that has this key.
    pub fn new(
        world: &'a World,
        fingerprint_key: FingerprintKey,
        end_unix_s: u64,
        on_progress: &'a (dyn Fn(usize) -> Result<()> + Sync),
    ) -> Result<Self> {
        Ok(Self { world, topology: topology(&world.fleet)?, fingerprint_key, end_unix_s, on_progress })
    }

    /// Makes some servers' data directories. `scratch` should be on their file system, so that they can share its files.
    ///
    /// Returns what was sold at the sites whose first host is among those servers.
    pub fn load(&self, servers: &BTreeMap<ServerIndex, PathBuf>, scratch: &Path) -> Result<SoldUnits> {
        let (fleet, scratch) = (&self.world.fleet, tempfile::tempdir_in(scratch)?);
        let mut shared = History::found(self)?;
        shared.create_items(Owner::Tour)?;
        let mut sites = Vec::new();
        for (index, lots) in fleet.site_indices().zip(Lots::of_all_sites(self, &shared)?) {
            let mut site = Site::new(self, index, scratch.path());
            site.sell_from_afar(&mut shared, &lots.far)?;
            let scope = self.scope_of(Owner::Site(index));
            if servers.keys().any(|&server| self.kept_by(server).contains(&scope)) {
                sites.push((site, lots.near, shared.branch(scope)));
            }
        }
        let mut written = BTreeMap::new();
        for scope in self.topology.stock_scopes.iter().copied().chain([self.topology.root]) {
            written.insert(scope, shared.write_rest(scope, Vec::new(), scratch.path())?);
        }
        drop(shared);

        let seasons = sites.into_par_iter().with_max_len(1).map(|(mut site, lots, branch)| {
            let files = site.sell_season(branch.open(self)?, lots)?;
            Ok((site.index, site.sold, files))
        });
        let mut sold = SoldUnits::default();
        for (site, units, files) in seasons.collect::<Result<Vec<(SiteIndex, _, _)>>>()? {
            written.insert(self.scope_of(Owner::Site(site)), files);
            if servers.contains_key(&fleet[site].hosts[0]) {
                sold.take_in(units);
            }
        }
        servers.par_iter().try_for_each(|(&server, data)| self.equip(server, data, &written))?;
        Ok(sold)
    }

    fn kept_by(&self, server: ServerIndex) -> Vec<Scope> {
        ClusterMap::seed(self.topology.clone()).kept_by(id_of(server))
    }

    fn equip(&self, server: ServerIndex, data: &Path, written: &BTreeMap<Scope, Written>) -> Result<()> {
        let path = data.join(STATE_FOLDER);
        let kept = self.kept_by(server);
        let hosted = || written.iter().filter(|(scope, _)| kept.contains(scope));
        let digests = ingest(&path, hosted().flat_map(|(_, written)| &written.runs))?;
        let database = Database::open_at(&path, Format::LATEST)?;
        let sync = database.syncer();
        let mut state = State::open(Box::new(database), Tuning::default().tombstones)?;
        for (&scope, Written { digest, .. }) in hosted() {
            let in_files = digests.get(&scope).copied().unwrap_or_default();
            ensure!(in_files == *digest, "the files of {scope} do not add up to its digest");
            state.adopt_scope(scope, *digest, Readiness::Hosted)?;
        }
        state.apply(Step {
            position: genesis(Incarnation::FIRST),
            causes: Vec::new(),
            groups: Vec::new(),
        })?;
        Ok(sync()?)
    }

    fn scope_of(&self, owner: Owner) -> Scope {
        self.world.scope_of(owner).parse().expect("the topology was made of the same names")
    }
}

/// Does [`Past::load`] on some cores, and tells `count` of the sales as they are made. Dropping the future stops the work.
pub(crate) async fn load_on(
    cores: Cores,
    world: Arc<World>,
    cluster: &Cluster,
    end_unix_s: u64,
    servers: BTreeMap<ServerIndex, PathBuf>,
    count: impl Fn(usize) + Send + Sync + 'static,
) -> Result<SoldUnits> {
    let Some(scratch) = servers.values().next().cloned() else { return Ok(SoldUnits::default()) };
    std::fs::create_dir_all(&scratch)?;
    let (key, interruption) = (cluster.fingerprint_key()?, CancellationToken::new());
    let _interrupts = interruption.clone().drop_guard();
    let on_progress = move |sales| {
        count(sales);
        ensure!(!interruption.is_cancelled(), "interrupted");
        Ok(())
    };
    let load = move || {
        let past = Past::new(&world, key, end_unix_s, &on_progress)?;
        let threads =
            cores.pinning(|| Ok(rayon::ThreadPoolBuilder::new().num_threads(cores.count()).build()?))?;
        threads.install(|| past.load(&servers, &scratch))
    };
    tokio::task::spawn_blocking(load).await?
}

/// As much of the cluster's topology as seams and tills look at.
fn topology(fleet: &Fleet) -> Result<Topology> {
    let sites = fleet.sites.iter().map(|site| (site.name.as_str(), &site.hosts));
    let kept = fleet.stock_scopes.iter().map(|(name, hosts)| (name.as_str(), hosts));
    let mut scopes = BTreeMap::new();
    for (name, hosts) in sites.chain(kept).chain([(ROOT, &fleet.root_voters)]) {
        scopes.insert(name.parse()?, hosts.iter().copied().map(id_of).collect());
    }
    let info = |server: ServerIndex| ServerInfo {
        address: String::new(),
        region: format!("region{}", fleet.servers[server.0].region),
    };
    Ok(Topology {
        incarnation: Incarnation::FIRST,
        version: FOUNDING_VERSION,
        root: ROOT.parse()?,
        servers: fleet.server_indices().map(|server| (id_of(server), info(server))).collect(),
        scopes,
        stock_scopes: fleet
            .stock_scopes
            .keys()
            .map(|name| name.parse())
            .collect::<Result<BTreeSet<_>, _>>()?,
        roles: Default::default(),
        revoked: Default::default(),
        distrust: Default::default(),
        sealed_scopes: Default::default(),
    })
}

fn id_of(server: ServerIndex) -> ServerId {
    ServerId(server.id() as u16)
}
