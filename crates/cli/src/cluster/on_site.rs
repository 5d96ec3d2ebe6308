//! `seamline cluster revoke --on-site`, which needs no server: the authority signs, and the site's devices spread that.

use anyhow::Result;
use seamline_core::Revocation;
use seamline_device::revocation_code;

use crate::config::ClusterDirectory;

/// No server can say which numbers are taken, so the number is drawn from so many. That leaves room above for later ones.
const NUMBERS: u32 = 1 << 30;

pub fn revoke(directory: &ClusterDirectory<'_>, name: &str) -> Result<()> {
    let authority = directory.authority()?;
    let device = directory.device_named(name)?;
    let revocation = authority.revoke(device, Revocation::NUMBER_MIN + rand::random_range(0..NUMBERS));
    println!("{}", revocation_code(&revocation));
    eprintln!(
        "This code revokes device {device}, once you give it to any device of its site that runs with --nearby: type \
         `revoke CODE` at its prompt, or send it the op `revoke`. That device tells its neighbours at once, and the servers \
         when it can."
    );
    Ok(())
}
