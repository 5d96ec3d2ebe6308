//! `seamline cluster revoke --on-site`, which needs no server: the authority signs, and the site's devices spread that.
//!
//! A reinstatement answers only the revocations that the servers have. So the directory lists its codes, and `reinstate`
//! brings those to the servers first. It notes them too, since a restore may lose them while a gate still has one.

use anyhow::{Context, Result};
use seamline_core::{DeviceId, Revocation};
use seamline_device::revocation_code;
use seamline_link::Power;
use seamline_server::{AccessOrder, OperatorChange, Order, Ruling};

use super::revocation;
use crate::Reporter;
use crate::config::{ClusterDirectory, read_list};
use crate::operator::Operator;
use crate::token::append_lines;

/// No server can say which numbers are taken, so the number is drawn from so many. That leaves room above for later ones.
const NUMBERS: u32 = 1 << 30;

pub fn revoke(directory: &ClusterDirectory<'_>, name: &str, reporter: &dyn Reporter) -> Result<()> {
    let authority = directory.authority()?;
    let device = directory.device_named(name)?;
    let revocation = authority.revoke(device, Revocation::NUMBER_MIN + rand::random_range(0..NUMBERS));
    // A full disk must not keep a thief in.
    let noted =
        append_lines(&directory.codes_path(), [format!("{device} {}.", revocation.number)].into_iter());
    say!(reporter, "{}", revocation_code(&revocation));
    warn!(
        reporter,
        "This code revokes device {device}, once you give it to any device of its site that runs with --nearby: type \
         `revoke CODE` at its prompt, or send it the op `revoke`. That device tells its neighbours at once, and the servers \
         when it can."
    );
    noted.context(
        "the code works, but `reinstate` cannot undo it until a device has brought it to the servers",
    )
}

/// Has the cluster agree each code that this directory has made against a device that is being reinstated.
pub(super) async fn deliver_codes(operator: &mut Operator<'_>, device: DeviceId) -> Result<()> {
    let list = read_list(&operator.directory().codes_path())?.unwrap_or_default();
    // A line with no full stop was cut short.
    let number_in = |line: &str| line.strip_prefix(&format!("{device} "))?.strip_suffix('.')?.parse().ok();
    for number in list.lines().filter_map(number_in) {
        if !operator.overview().placement.rulings.has_revocation(device, number) {
            let revocation = operator.directory().signer(Power::Run)?.revoke(device, number);
            revocation::deliver(operator, &revocation).await?;
            operator.until_agreed(&Order::Access(AccessOrder::Rule(device, Ruling::Revoked))).await?;
        }
        let incarnation = operator.overview().placement.topology.incarnation;
        operator.directory().note_change(&OperatorChange::Lifted(device, number), incarnation, None)?;
    }
    Ok(())
}
