//! Everything before the clock starts: the cluster, the catalog, past sales, and a fleet that is online and stocked up.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_check::record::Remark;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::loader::load;
use super::{Host, Venue};
use crate::cluster::{Endpoints, ServerHandle};
use crate::device::DeviceHandle;
use crate::world::{Device, Job, Line, Node, Owner, SiteIndex, past_sales_by_item};

/// How long any one step of the set-up may take before the store is taken to be stuck.
pub(super) const PATIENCE: Duration = Duration::from_secs(300);
/// Devices start so many to a core at a time. All at once, their handshakes would time out together.
const STARTS_PER_CORE: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const CATALOG_REQUESTS_IN_FLIGHT: usize = 2;

impl Host {
    pub(super) async fn set_up(&mut self) -> Result<()> {
        self.start_servers().await?;
        let is_counted = |server: &ServerHandle| server.sample().is_some_and(|sample| sample.syncs > 0);
        ensure!(
            self.servers.iter().all(is_counted),
            "the lab sees no server's syncs: is seamline linked statically?"
        );
        self.board.meet("servers").await?;

        self.venue.say("creating the catalog");
        self.start_devices(|device| matches!(device.job, Job::Office { .. })).await?;
        let fleet = &self.venue.world.fleet;
        let owners =
            fleet.site_indices().map(|site| (Owner::Site(site), site)).chain([(Owner::Tour, SiteIndex(0))]);
        let stocking = owners.filter_map(|(owner, site)| {
            let job = Job::Office { server: fleet[site].hosts[0] };
            let office = self.devices_where(move |device| device.site == site && device.job == job).next()?;
            Some(create_items(&self.venue, office, owner, self.plan.bulk_unix_s.is_some()))
        });
        try_join_all(stocking).await?;
        self.board.meet("catalog").await?;

        self.preload().await?;
        self.board.meet("preloaded").await?;

        self.venue.say("starting the tills and gates");
        self.start_devices(Device::is_trading).await?;
        self.board.meet("fleet").await?;
        self.build_backlog().await
    }

    async fn start_servers(&mut self) -> Result<()> {
        let (venue, fleet) = (&self.venue, &self.venue.world.fleet);
        let own: Vec<_> = fleet
            .server_indices()
            .filter(|&server| fleet.host_of(Node::Server(server)) == self.index)
            .collect();
        if let Some(end_unix_s) = self.plan.bulk_unix_s {
            self.load_in_bulk(&own, end_unix_s).await?;
        }
        for (place, &server) in own.iter().enumerate() {
            let [listen, admin] = self.plan.listen_addresses(self.index, server)?;
            let proxy = Some(venue.proxy.url_for(&fleet.name_of(Node::Server(server))));
            let endpoints = Endpoints { listen, admin, proxy };
            let mut process = venue.process(Node::Server(server))?;
            if let Some(cores) = &self.server_cores {
                process.pin(cores.part(place, own.len()));
                process.run_in_real_time();
            }
            self.servers.push(ServerHandle::start(
                &venue.cluster,
                server,
                process,
                endpoints,
                venue.clock.clone(),
            )?);
        }
        venue.say(format_args!("starting {} servers", self.servers.len()));
        let founded = timeout(PATIENCE, try_join_all(self.servers.iter().map(ServerHandle::founded))).await;
        founded.context("the servers did not begin to serve")?.map(drop)
    }

    async fn start_devices(&mut self, test: impl Fn(&Device) -> bool) -> Result<()> {
        let fleet = &self.venue.world.fleet;
        let own = fleet.devices_where(|device| device.host == self.index && test(device));
        let starts = stream::iter(own).map(async |index| {
            let started = timeout(PATIENCE, DeviceHandle::start(Arc::clone(&self.venue), index)).await;
            anyhow::Ok((index, started.with_context(|| format!("{} did not get ready", fleet[index].name))??))
        });
        let started: Vec<_> =
            starts.buffer_unordered(STARTS_PER_CORE * self.timings.cores).try_collect().await?;
        self.devices.extend(started);
        Ok(())
    }

    async fn preload(&mut self) -> Result<()> {
        let world = &self.venue.world;
        let wanted = world.workload.catalog.preload_sales;
        if wanted == 0 {
            return Ok(());
        }
        self.venue.tally.begin_with(past_sales_by_item(world).collect(), &world.catalog);
        let stock: u64 =
            world.catalog.items[..world.workload.catalog.items].iter().map(|item| item.stock).sum();
        if stock < wanted && self.index == 0 {
            self.timings.reductions.push(format!("the catalog has units for only {stock} of the past sales"));
        }
        if self.plan.bulk_unix_s.is_some() {
            return Ok(());
        }
        self.venue.say(format_args!("making {wanted} past sales"));
        let loaders =
            world.fleet.devices_where(|device| device.host == self.index && device.job == Job::Loader);
        let loading = loaders.into_iter().map(|index| {
            let venue = Arc::clone(&self.venue);
            let task = tokio::spawn(async move {
                load(&venue, DeviceHandle::start(Arc::clone(&venue), index).await?).await
            });
            async { tokio_util::task::AbortOnDropHandle::new(task).await? }
        });
        try_join_all(loading).await.map(drop)
    }
}

/// Records an owner's items, and creates them unless they `exist`.
async fn create_items(venue: &Venue, office: &DeviceHandle, owner: Owner, exist: bool) -> Result<()> {
    let (catalog, scope) = (&venue.world.catalog, venue.world.scope_of(owner));
    let create = async |batch: Vec<Line>| {
        let items = batch.iter().map(|&line| (catalog.listing(line).item, catalog.stock_of(line))).collect();
        venue.recorder.remark(office.index, Remark::Catalog { scope: scope.to_owned(), items });
        if exist {
            return Ok(());
        }
        let supply = |&line: &Line| match line {
            Line::Item(item) => json!({"item": catalog.listing(line).item, "count": catalog[item].stock}),
            Line::AnySeat(index) => {
                json!({"item": catalog.listing(line).item, "seats": catalog.sections[index as usize].rows()})
            }
        };
        let items: Vec<_> = batch.iter().map(supply).collect();
        let request =
            json!({"op": "create_items", "scope": scope, "items": items, "timeout_ms": PATIENCE.as_millis()});
        // Each line of the workload gives its own terms. An earlier release lists nothing, and refuses the field.
        let mut unlisted = request.clone();
        unlisted["listed"] = false.into();
        match change_stock(office, unlisted).await {
            Err(error) if format!("{error:#}").contains("`listed`") => change_stock(office, request).await,
            answer => answer,
        }
    };
    stream::iter(catalog.batches(owner))
        .map(create)
        .buffer_unordered(CATALOG_REQUESTS_IN_FLIGHT)
        .try_collect()
        .await
}

/// Repeats a request for as long as its failure says to. On a busy machine an office, at the lowest priority, may take long to connect.
async fn change_stock(office: &DeviceHandle, mut request: Value) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let Err(error) = office.call_unrecorded(request.clone()).await else { return Ok(()) };
        match format!("{error:#}").rsplit_once("Retry with the key ") {
            Some((_, key)) if Instant::now() < deadline => request["key"] = key.into(),
            _ => return Err(error),
        }
        sleep(RETRY_PAUSE).await;
    }
}
