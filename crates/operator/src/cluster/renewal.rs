//! `seamline cluster renew-server`.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use seamline_core::{Generation, Issuer, ServerId};

use super::removal;
use crate::operator::Operator;

/// Nobody need be told of the new keys: they lead to the root, and their first use ends the old ones.
pub async fn run(operator: &mut Operator<'_>, id: ServerId) -> Result<()> {
    ensure!(
        operator.overview().placement.topology.servers.contains_key(&id),
        "the cluster has no server {id}"
    );
    // So the devices that the old key has certified are known even if a restore loses their enrolments.
    removal::extend_the_roll(operator, id).await?;
    let topology = &operator.overview().placement.topology;
    let in_use = topology.distrust.generation_of(Issuer { server: id, incarnation: topology.incarnation });
    // The date puts it after any earlier renewal whose file was never used.
    let unix_ms = u64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_millis())?;
    let generation = Generation(unix_ms.max(in_use.0.saturating_add(1))).max(Generation::RENEWED_MIN);
    let directory = operator.directory();
    directory.replace_identity(id, generation, topology)?;
    say!(
        operator,
        "Wrote new keys and certificates to {}.\n\
         Give that file to server {id}, and restart it with the same data. Let it serve again before you restart another.\n\
         The old file stops working at that restart. Gates go on believing it, so destroy every copy. If it may have leaked, `replace` the \
         server and `shut-out` it instead.",
        directory.identity_path(id).display()
    );
    Ok(())
}
