//! Gives this host's servers their [past](crate::past) before they start, on all of the host's cores.

use std::sync::Arc;

use anyhow::Result;

use super::{Count, Host};
use crate::machine::Cores;
use crate::past::load_on;
use crate::world::{DeviceIndex, Node, ServerIndex};

impl Host {
    pub(super) async fn load_in_bulk(&self, servers: &[ServerIndex], end_unix_s: u64) -> Result<()> {
        let (venue, counter) = (&self.venue, Arc::clone(&self.venue));
        venue.say("loading the catalog and the past sales in bulk");
        let data = |&server| (server, venue.disks.directory(&venue.world, Node::Server(server)).join("data"));
        let cores = self.server_cores.iter().fold(Cores::allowed()?, |all, reserved| all.with(reserved));
        let count = move |sales| counter.progress.add(Count::Preloaded, sales as i64);
        let world = Arc::clone(&venue.world);
        let sold =
            load_on(cores, world, &venue.cluster, end_unix_s, servers.iter().map(data).collect(), count)
                .await?;
        (0..)
            .zip(sold.into_remarks())
            .for_each(|(file, remark)| venue.recorder.remark(DeviceIndex(file), remark));
        Ok(())
    }
}
