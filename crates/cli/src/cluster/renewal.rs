//! `seamline cluster renew-server`.

use anyhow::{Result, ensure};
use seamline_core::ServerId;

use super::Operator;

/// Everything that a server has signed names it by its number, and leads to the root. So nobody need be told of a new key.
pub fn run(operator: &Operator<'_>, id: ServerId) -> Result<()> {
    let topology = &operator.overview().placement.topology;
    ensure!(topology.servers.contains_key(&id), "the cluster has no server {id}");
    let directory = operator.directory();
    directory.replace_identity(id, topology)?;
    println!(
        "Wrote new keys and certificates to {}.\n\
         Give that file to server {id}, and restart it with the same data. Let it serve again before you restart another.\n\
         The old file still works, so destroy every copy. If it may have leaked, `replace` the server and `shut-out` it instead.",
        directory.identity_path(id).display()
    );
    Ok(())
}
