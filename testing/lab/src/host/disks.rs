//! Gives each process its disk: a folder on the machine's one real disk, or an own disk, which is modelled in memory.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::machine::{self, Disk, DiskLibrary, DiskModel};
use crate::world::{Node, World};

/// Where one host's processes keep their files.
pub(super) struct Disks {
    real: PathBuf,
    memory: PathBuf,
    library: DiskLibrary,
}

impl Disks {
    pub fn new(real: &Path, memory: &Path) -> Result<Self> {
        Ok(Self { real: real.to_owned(), memory: memory.to_owned(), library: DiskLibrary::unpack()? })
    }

    /// A process's directory.
    pub fn directory(&self, world: &World, node: Node) -> PathBuf {
        let parent = if own_sync_ms(world, node).is_some() { &self.memory } else { &self.real };
        parent.join(world.fleet.name_of(node))
    }

    /// Makes a process's disk.
    pub fn disk(&self, world: &World, node: Node) -> Result<Disk> {
        let own_sync_ms = own_sync_ms(world, node);
        // Loaders and offices stand in for no handheld, and would only make the set-up and the final reads slow.
        let is_modelled = !matches!(node, Node::Device(device) if !world.fleet[device].is_trading());
        let model = DiskModel {
            sync_time: Duration::from_secs_f64(own_sync_ms.filter(|_| is_modelled).unwrap_or(0.0) / 1e3),
            is_serial: !has_servers_disk(world, node),
            is_in_memory: own_sync_ms.is_some() || machine::is_in_memory(&self.real),
        };
        let control = self.memory.join(format!("{}.disk", world.fleet.name_of(node)));
        Disk::new(&self.library, control, model).context("cannot model a disk")
    }

    /// Whether some process that should be on a real disk is in memory, where its syncs cost nothing.
    pub fn has_free_syncs(&self, world: &World) -> bool {
        machine::is_in_memory(&self.real)
            && world.fleet.nodes().any(|node| own_sync_ms(world, node).is_none())
    }
}

fn own_sync_ms(world: &World, node: Node) -> Option<f64> {
    let disks = world.workload.disks;
    if has_servers_disk(world, node) { disks.server_sync_ms } else { disks.device_sync_ms }
}

fn has_servers_disk(world: &World, node: Node) -> bool {
    match node {
        Node::Server(_) => true,
        Node::Device(device) => world.fleet[device].is_gateway(),
    }
}
