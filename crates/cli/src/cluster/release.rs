//! `seamline cluster release`: puts what a lost device holds back on sale.

use anyhow::{Result, bail};
use seamline_core::DeviceId;
use seamline_server::{DeviceAnswer, DeviceCall, Unsold};

use super::operator::Operator;

const WARNING: &str = "nothing was released. The device may have sold these units offline, and no server would \
know. If it did, releasing them lets them be SOLD TWICE. Check its payments and printed tickets, and then add \
--accept-selling-twice";

pub async fn run(operator: &mut Operator<'_>, device: DeviceId, is_risk_accepted: bool) -> Result<()> {
    let (mut homes, mut total) = (Vec::new(), 0);
    // A restore can lose a device's enrolment, so its home is found by its rights.
    for home in operator.served_homes() {
        let DeviceAnswer::Unsold(items) = operator.ask_home(home, DeviceCall::Unsold(device)).await? else {
            bail!("a server did not list the device's units")
        };
        homes.extend((!items.is_empty()).then_some(home));
        for Unsold { scope, item, count } in items {
            println!("{count:>8} {scope}:{item}");
            total += count;
        }
    }
    if total > 0 && !is_risk_accepted {
        bail!(WARNING);
    }
    for home in homes {
        operator.until_released(home, device).await?;
    }
    println!("Released {total} units.");
    Ok(())
}
