//! Gives this host's servers their [past](crate::past) before they start, on all of the host's cores.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio_util::sync::CancellationToken;

use super::{Count, Host};
use crate::machine::Cores;
use crate::past::Past;
use crate::world::{DeviceIndex, Node, ServerIndex};

impl Host {
    pub(super) async fn load_in_bulk(&self, servers: &[ServerIndex], end_unix_s: u64) -> Result<()> {
        let Some(&first) = servers.first() else { return Ok(()) };
        let venue = Arc::clone(&self.venue);
        venue.say("loading the catalog and the past sales in bulk");
        let directory = |server| venue.disks.directory(&venue.world, Node::Server(server));
        let scratch = directory(first);
        let servers = BTreeMap::from_iter(servers.iter().map(|&it| (it, directory(it).join("data"))));
        let cores = self.server_cores.iter().fold(Cores::allowed()?, |all, reserved| all.with(reserved));
        let interruption = CancellationToken::new();
        let _interrupts = interruption.clone().drop_guard();
        let load = move || {
            let on_progress = |sales| {
                ensure!(!interruption.is_cancelled(), "interrupted");
                venue.progress.add(Count::Preloaded, sales as i64);
                Ok(())
            };
            let past = Past::new(&venue.world, venue.cluster.fingerprint_key()?, end_unix_s, &on_progress)?;
            let threads = cores
                .pinning(|| Ok(rayon::ThreadPoolBuilder::new().num_threads(cores.count()).build()?))?;
            std::fs::create_dir_all(&scratch)?;
            let remarks = threads.install(|| past.load(&servers, &scratch))?.into_remarks();
            (0..).zip(remarks).for_each(|(file, remark)| venue.recorder.remark(DeviceIndex(file), remark));
            Ok(())
        };
        tokio::task::spawn_blocking(load).await?
    }
}
