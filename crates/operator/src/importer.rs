//! The device by which a command changes stock.
//!
//! It is enrolled for that one command, so that servers judge the directory's key or certificate each time. Releases up to
//! 0.4.0 kept one in the directory, which outlives any certificate, also in copies of that directory.

use std::fs;

use anyhow::{Context, Result};
use seamline_device::{Device, Error, Options, Role};
use seamline_server::Order;

use crate::cluster::revocation;
use crate::config::ClusterDirectory;
use crate::operator::Operator;
use crate::{Reporter, errand};

const NAME: &str = "importer";

/// As [`errand::run`].
pub async fn run<T>(
    directory: &ClusterDirectory<'_>,
    if_stopped: &'static str,
    reporter: &dyn Reporter,
    work: impl AsyncFnOnce(&Device) -> Result<T>,
) -> Result<T> {
    if directory.0.join(NAME).exists() {
        end_kept(&mut Operator::open(directory, None, true, reporter).await?).await?;
    }
    let token = errand::token(directory, NAME, directory.topology()?.root, Role::Operator)?;
    errand::run(token, None, if_stopped, reporter, work).await
}

/// Revokes and deletes the device that the directory has kept, if it has one.
pub async fn end_kept(operator: &mut Operator<'_>) -> Result<()> {
    let path = operator.directory().0.join(NAME);
    if !path.exists() {
        return Ok(());
    }
    // Its outbox can have only part of an import that was cut short, which is finished by running it again.
    let delete = || fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()));
    let device = match Device::open(Options { is_offline: true, ..Options::new(&path) }).await {
        // An import that reached no server left it, with no certificate.
        Err(Error::NotEnrolled(_)) => return delete(),
        opened => opened.with_context(|| {
            format!(
                "cannot revoke the device in {}: revoke `{NAME}` with `seamline cluster revoke`, and delete it",
                path.display()
            )
        })?,
    };
    let id = device.identity().device;
    device.close().await;
    if let Some(order) = revocation::run(operator, id).await? {
        operator.until_agreed(&Order::Access(order)).await?;
    }
    delete()?;
    say!(
        operator,
        "Device {id}, which an earlier release kept in {}, is revoked and deleted.",
        path.display()
    );
    Ok(())
}
