//! What follows a server's removal: shutting it out, and saying what its key can still do.
//!
//! A removed server is heard until it is shut out, since it may hold sales that no member has. So that is done unasked in
//! two cases only:
//!
//! - The server answers, knows that it takes no more devices, and has nothing that two members lack.
//! - The server is silent, no member has lost a disk since it last heard that server, every member is repaired, and no other
//!   removed server is still heard. Each receipt was on a second disk, which is then a member's.
//!
//! Gates then distrust its badges, but for those on the roll. So the devices that it has enrolled are put on that first.
//! After a restore, which may have lost some of those, gates are also told which keys have used which tokens.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use seamline_core::{Binding, Distrust, KeyPrint, Position, RollDay, Scope, ServerId, ServerInfo};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{AccessOrder, DeviceAnswer, DeviceCall, Finding, Inquiry, Order, Start};
use tokio::time::sleep;

use crate::operator::{Operator, POLL_INTERVAL};

/// How long a running server has to learn of its removal, and the members to fetch its last batches.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long the members have to be repaired. One that has taken over from the removed server may still be copying.
const REPAIR_PATIENCE: Duration = Duration::from_secs(12);

/// The members' starts that had [kept all](super::disks::starts_that_kept_all) of a server's just before its removal.
pub type Heirs = Option<BTreeMap<ServerId, Start>>;

/// Call it once the removal is agreed.
pub async fn finish(
    operator: &mut Operator<'_>,
    server: ServerId,
    heirs: &Heirs,
    may_wait: bool,
) -> Result<()> {
    let is_shut_out = |operator: &Operator<'_>| operator.overview().placement.shut_out.contains(&server);
    if !is_shut_out(operator)
        && may_wait
        && can_do_without(operator, server, heirs).await
        && call_the_roll(operator, server).await?
        // That may have taken seconds.
        && can_do_without(operator, server, heirs).await
    {
        let order = Order::ShutOut(server);
        operator.until_agreed(&order).await?;
        operator.until_done(&order).await?;
    }
    if is_shut_out(operator) {
        // It may have enrolled a device until just now.
        if may_wait {
            call_the_roll(operator, server).await?;
        }
        say!(
            operator,
            "Server {server} is shut out: no server takes it for a peer, and its key can no longer read rows or mint \
             devices.\nDESTROY server-{server}.pem all the same, here and on that machine: it can still pose as that \
             server to a device that has not heard of the removal."
        );
    } else {
        say!(
            operator,
            "Server {server} is STILL TAKEN FOR A PEER, since it may hold sales that no member has. Once it \
             is running, run this again. If its disk is gone or its key may be stolen:\n\n  \
             seamline cluster shut-out {server}\n\n\
             Until then an alarm stands, and whoever has its key can read and write every row. Afterwards, DESTROY server-{server}.pem, here \
             and on that machine."
        );
    }
    Ok(())
}

/// Calls the roll before a shut-out that was asked for. Fails if gates would then refuse true codes, unless that is accepted.
pub async fn prepare_shut_out(
    operator: &mut Operator<'_>,
    server: ServerId,
    is_accepted: bool,
) -> Result<()> {
    if operator.overview().placement.is_former(server) {
        let is_whole = call_the_roll(operator, server).await?;
        ensure!(
            is_whole || is_accepted || operator.overview().placement.shut_out.contains(&server),
            "server {server} was not shut out, since gates would refuse some true tickets. If its key may be stolen, add \
             --accept-refusing-tickets"
        );
    }
    Ok(())
}

/// Puts the devices that a server has enrolled on the roll. Returns whether that is all of them, and says so if not.
async fn call_the_roll(operator: &mut Operator<'_>, server: ServerId) -> Result<bool> {
    let (more, unheard) = extend_the_roll(operator, server).await?;
    let is_on_it = |operator: &Operator<'_>| {
        let roll = &operator.overview().placement.topology.distrust.roll;
        more.roll.iter().all(|(key, day)| roll.get(key) >= Some(day))
    };
    let has_room = operator.overview().placement.topology.distrust.has_room_for_bindings();
    if !has_room {
        say!(
            operator,
            "Too many devices have enrolled for gates to be told of them all. Once server {server} is shut out, they refuse \
             the codes of any device whose enrolment there a restore has lost."
        );
    }
    for home in &unheard {
        say!(
            operator,
            "No host of {home} has said which devices enrolled at server {server}. Once that is shut out, gates refuse \
             their codes until you run `seamline cluster shut-out {server}` while {home} is served."
        );
    }
    if !is_on_it(operator) {
        say!(
            operator,
            "The roll is full. Once server {server} is shut out, gates refuse the codes of some devices that enrolled there."
        );
    }
    Ok(has_room && unheard.is_empty() && is_on_it(operator))
}

/// Adds what the homes know of a server to the roll. Returns that, and the homes that have not answered.
pub(super) async fn extend_the_roll(
    operator: &mut Operator<'_>,
    server: ServerId,
) -> Result<(Distrust, Vec<Scope>)> {
    let (mut more, began_at) = (Distrust::default(), Instant::now());
    let mut unheard = Vec::from_iter(operator.overview().placement.topology.scopes.keys().copied());
    loop {
        for home in unheard.clone() {
            for (keys, bindings) in rolls_of(operator, server, home).await {
                for (key, day) in keys {
                    more.roll.entry(key).and_modify(|known| *known = day.max(*known)).or_insert(day);
                }
                more.bindings.extend(bindings);
                unheard.retain(|&other| other != home);
            }
        }
        if unheard.is_empty() || began_at.elapsed() > PATIENCE {
            break;
        }
        sleep(POLL_INTERVAL).await;
        operator.refresh().await?;
    }
    let topology = &operator.overview().placement.topology;
    more.bound_in = Some(topology.incarnation).filter(|it| it.is_restored() && unheard.is_empty());
    let mut after = Distrust::clone(&topology.distrust);
    after.take_in(&more);
    if after != *topology.distrust {
        operator.until_agreed(&Order::Access(AccessOrder::Distrust(more.clone()))).await?;
    }
    Ok((more, unheard))
}

/// Asks every host, since any one may be behind.
async fn rolls_of(
    operator: &Operator<'_>,
    server: ServerId,
    home: Scope,
) -> Vec<(Vec<(KeyPrint, RollDay)>, Vec<Binding>)> {
    let (overview, call) = (operator.overview(), OperatorCall::Devices(home, DeviceCall::Roll(server)));
    let ask = async |(&host, info): (&ServerId, &ServerInfo)| match operator
        .ask_once(host, &info.address, &call)
        .await
    {
        Ok(OperatorAnswer::Devices(DeviceAnswer::Roll(keys, bindings))) => Some((keys, bindings)),
        _ => None,
    };
    let hosts = overview.placement.topology.servers.iter().filter(|(id, _)| overview.serves(**id, home));
    join_all(hosts.map(ask)).await.into_iter().flatten().collect()
}

async fn can_do_without(operator: &Operator<'_>, server: ServerId, heirs: &Heirs) -> bool {
    let placement = &operator.overview().placement;
    let Some(address) = placement.removed.get(&server) else { return false };
    if operator.ask_once(server, address, &OperatorCall::Health).await.is_ok() {
        return has_left_nothing(operator, server).await;
    }
    let is_running =
        |(member, start)| operator.overview().present.get(member).map(|it| &it.start) == Some(start);
    heirs.as_ref().is_some_and(|heirs| heirs.iter().all(is_running))
        && placement.still_heard().eq([server])
        && are_all_repaired(operator).await
}

async fn are_all_repaired(operator: &Operator<'_>) -> bool {
    let (topology, began_at) = (&operator.overview().placement.topology, Instant::now());
    let is_repaired = async |(&member, info): (&ServerId, &ServerInfo)| {
        let health = operator.ask_once(member, &info.address, &OperatorCall::Health).await;
        matches!(health, Ok(OperatorAnswer::Health(status, _)) if status.repaired)
    };
    while began_at.elapsed() < REPAIR_PATIENCE {
        if join_all(topology.servers.iter().map(is_repaired)).await.into_iter().all(|it| it) {
            return true;
        }
        sleep(POLL_INTERVAL).await;
    }
    false
}

async fn has_left_nothing(operator: &Operator<'_>, server: ServerId) -> bool {
    let Some(held) = all_that_it_holds(operator, server).await else { return false };
    let (overview, began_at) = (operator.overview(), Instant::now());
    let has_it_all = async |(&member, info): (&ServerId, &ServerInfo)| {
        let finding = inquire(operator, member, &info.address, Inquiry::Cut(held.clone())).await;
        matches!(finding, Some(Finding::Cut { includes, .. }) if includes == held)
    };
    while began_at.elapsed() < PATIENCE {
        let members = overview.placement.topology.servers.iter();
        let members = members.filter(|(id, _)| overview.present.contains_key(id));
        if join_all(members.map(has_it_all)).await.into_iter().filter(|&it| it).count() >= 2 {
            return true;
        }
        sleep(POLL_INTERVAL).await;
    }
    false
}

/// The end of each lane on its disk, once it knows that it takes no more devices. Its cut would not do: it may have been
/// the second disk for a server that has died since, and have those batches only in its log.
async fn all_that_it_holds(operator: &Operator<'_>, server: ServerId) -> Option<Vec<Position>> {
    let (address, began_at) = (operator.overview().placement.removed.get(&server)?, Instant::now());
    while began_at.elapsed() < PATIENCE {
        let show = operator.ask_once(server, address, &OperatorCall::Order(Order::Show)).await;
        let Ok(OperatorAnswer::Order(_, its_own)) = show else { return None };
        // A log tells of what it has at its next tick.
        sleep(POLL_INTERVAL).await;
        if its_own.placement.removed.contains_key(&server)
            && its_own.duties(server).is_empty()
            && let Some(Finding::Held(held)) = inquire(operator, server, address, Inquiry::Held).await
            && !held.is_empty()
        {
            return Some(held);
        }
    }
    None
}

async fn inquire(
    operator: &Operator<'_>,
    server: ServerId,
    address: &str,
    inquiry: Inquiry,
) -> Option<Finding> {
    match operator.ask_once(server, address, &OperatorCall::Inquiry(inquiry)).await {
        Ok(OperatorAnswer::Inquiry(finding)) => Some(finding),
        _ => None,
    }
}
