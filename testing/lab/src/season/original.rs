//! The data that every server begins with. No server runs on the original, so it can serve one run after another.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, ensure};

use crate::machine::Cores;
use crate::past::load_on;
use crate::plan::Plan;
use crate::world::{ServerIndex, World};

/// Prepares a cluster in a folder and loads its past, unless that has been done. Returns the data directory.
pub(super) async fn make(
    world: &Arc<World>,
    folder: &Path,
    seamline: &Path,
    cores: Cores,
) -> Result<PathBuf> {
    if folder.read_dir().map_or(true, |mut entries| entries.next().is_none()) {
        Plan::on_loopback(world.workload.clone()).prepare(folder, seamline)?;
    }
    ensure!(
        Plan::read(folder)?.workload == world.workload,
        "{} was made for another size, rate or seed: choose another --past",
        folder.display()
    );
    let data = folder.join("data");
    if !data.exists() {
        let (catalog, draft) = (&world.workload.catalog, tempfile::tempdir_in(folder)?);
        eprintln!("loading {} items and {} past sales", catalog.items, catalog.preload_sales);
        let (loaded, now_unix_s) = (draft.path().join("data"), SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        let servers = [(ServerIndex(0), loaded.clone())].into();
        load_on(cores, Arc::clone(world), &Plan::cluster(folder, seamline), now_unix_s, servers, drop)
            .await?;
        fs::rename(loaded, &data)?;
    }
    Ok(data)
}

/// Copies a data directory. RocksDB never changes a sorted file, so those are linked where they can be.
pub(super) fn share(original: &Path, copy: &Path) -> Result<()> {
    if original.is_dir() {
        fs::create_dir_all(copy)?;
        for entry in original.read_dir()? {
            let name = entry?.file_name();
            share(&original.join(&name), &copy.join(name))?;
        }
    } else if original.extension().is_none_or(|it| it != "sst") || fs::hard_link(original, copy).is_err() {
        fs::copy(original, copy)?;
    }
    Ok(())
}
