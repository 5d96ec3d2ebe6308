//! The devices that the homes have enrolled.

use anyhow::{Result, bail};
use seamline_core::{DeviceId, Identity};
use seamline_server::{DeviceAnswer, DeviceCall, Ruling};

use crate::operator::{Homes, Operator};

pub async fn roster(operator: &mut Operator<'_>) -> Result<(Vec<Identity>, Homes)> {
    roster_of(operator, DeviceCall::Roster).await
}

pub async fn roster_of(operator: &mut Operator<'_>, call: DeviceCall) -> Result<(Vec<Identity>, Homes)> {
    let (answers, homes) = operator.ask_every_home(call).await?;
    let mut all = Vec::new();
    for answer in answers {
        let DeviceAnswer::Roster(identities) = answer else { bail!("a server did not list its devices") };
        all.extend(identities);
    }
    all.sort_by(|one, other| (one.home, &one.name).cmp(&(other.home, &other.name)));
    Ok((all, homes))
}

pub fn standing(operator: &Operator<'_>, device: DeviceId) -> &'static str {
    match operator.overview().placement.rulings.on(device) {
        None => "enrolled",
        Some(Ruling::Reinstated(_)) => "reinstated",
        Some(Ruling::Revoked) => "revoked",
        Some(Ruling::Discarded) => "discarded",
    }
}
