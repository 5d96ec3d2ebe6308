//! `seamline cluster`: shows a running cluster, and changes it while it sells.
//!
//! Each command gives one or two orders and waits until they are carried out. Once an order is agreed the cluster
//! needs no more help, so a command may be interrupted, and run again to go on watching.

mod addresses;
mod alarms;
mod change;
mod devices;
mod disks;
mod earlier_runs;
mod erasure;
mod finalize;
mod on_site;
mod quarantine;
mod recovery;
mod release;
mod removal;
mod renewal;
pub(crate) mod revocation;
pub(crate) mod roster;
mod shredding;
mod vouch;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use seamline_core::{Distrust, Scope, ServerId, Topology};
use seamline_link::Proxy;
use seamline_server::{AccessOrder, OperatorChange, Order, OrderRefusal, Overview, Ruling};

pub use self::alarms::search_alarms;
pub use self::change::{Change, DeviceChange, Json, KeepOut, LoseEdits, RefuseTickets, SellTwice};
pub(crate) use self::shredding::erase_from_quarantine;
use crate::Reporter;
use crate::config::{ClusterDirectory, Config, EditionEntry, check_address};
use crate::operator::Operator;
use crate::view;

const FORCE_WARNING: &str = "forcing a seam overrules its voters. If they made decisions that no running server \
has, or are only cut off and still deciding, the same units may be granted again and SOLD TWICE. First start \
every server that can be started, and make sure that the missing voters are stopped. Then add --accept-selling-twice. If only one \
voter is missing, use `seamline cluster vouch` instead";

/// What to do.
pub struct Options {
    /// The cluster's directory, which is kept up to date.
    pub cluster: PathBuf,
    /// Return once the change is agreed.
    pub no_wait: bool,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
    /// What is asked.
    pub change: Change,
}

/// Makes a change, or shows something.
pub async fn run(
    Options { cluster, no_wait, proxy, change }: Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    if let Change::RevokeOnSite(device) = &change {
        return on_site::revoke(&ClusterDirectory(&cluster), device, reporter);
    }
    let directory = ClusterDirectory(&cluster);
    if change.needs_the_root() {
        directory.authority()?;
    }
    let mut before = Config::read(&directory.config_path())?;
    let configured = before.topology()?;
    let is_rescue = matches!(change, Change::Show(_) | Change::Vouch(..) | Change::ForceSeam(..));
    let is_revocation = matches!(change, Change::Devices(DeviceChange::Revoke(..)));
    let mut operator = if change.only_reads() {
        Operator::open_to_read(&directory, proxy, is_rescue, reporter).await?
    } else {
        Operator::open(&directory, proxy, is_rescue || is_revocation, reporter).await?
    };
    let is_rescue = is_rescue || (is_revocation && !operator.overview().has_the_last_word());
    let root = operator.overview().placement.topology.root;
    let is_of_root = matches!(change, Change::ForceSeam(scope, SellTwice(true)) if scope == root);
    let placement = &operator.overview().placement;
    let is_older = before.version > Some(placement.topology.version);
    if !is_older {
        before.forget_reinstated(placement);
    }
    // By now another command may have recorded an order that is only later than this placement.
    let has_lost_orders = before.has_orders_lost_by(placement)?;
    let is_behind = is_older || has_lost_orders;
    if is_behind && is_of_root {
        note_lost_orders(&before, &operator)?;
    } else if is_behind && !is_rescue {
        rewind(before, &mut operator).await?;
    }
    if (is_of_root || !is_rescue) && operator.overview().is_in_force(root) {
        repeat_lost_orders(&mut operator).await?;
    }
    let mut heirs = None;
    // No cluster shuts a server out by itself.
    let no_wait = no_wait && !matches!(change, Change::Replace(..));
    let Some(order) = agree(change, &configured, &mut operator, &mut heirs, has_lost_orders).await? else {
        return Ok(());
    };
    if is_of_root && directory.lost_orders_path().exists() {
        operator.until_done(&order).await?;
        repeat_lost_orders(&mut operator).await?;
    }
    if let Order::RemoveServer(server) | Order::ShutOut(server) = order {
        if !no_wait {
            operator.until_done(&order).await?;
        }
        removal::finish(&mut operator, server, &heirs, !no_wait).await?;
    }
    if no_wait {
        say!(reporter, "Agreed. Follow it with `seamline cluster show`.");
    } else {
        operator.until_done(&order).await?;
        if let Order::Move(scope, wanted) = &order {
            let hosts = operator.overview().placement.topology.voters(*scope);
            let missing = wanted.iter().find(|server| !hosts.contains(server));
            missing.map_or(Ok(()), |server| {
                bail!("{scope} was not moved to server {server}: see `seamline cluster show`")
            })?;
        }
        say!(reporter, "Done.");
    }
    Ok(())
}

/// Keeps a configuration that has orders which the cluster has lost, since the directory's own is about to forget them.
fn note_lost_orders(config: &Config, operator: &Operator<'_>) -> Result<()> {
    let lost = lost_access_orders(config, operator.overview())?;
    for (what, _) in &lost {
        warn!(operator, "The cluster has lost {what}. This command will repeat it, or else the next.");
    }
    if lost.is_empty() { Ok(()) } else { operator.directory().keep_lost_orders(config) }
}

/// Goes by a cluster that has lost some changes: its disks were rolled back, or another operator has forced its root.
async fn rewind(mut config: Config, operator: &mut Operator<'_>) -> Result<()> {
    // An acceptance before the discard may be lost too, and could then not be repeated.
    let rulings = &operator.overview().placement.rulings;
    let is_lost =
        |&(device, ruling): &(_, Ruling)| ruling == Ruling::Discarded && rulings.on(device) != Some(ruling);
    let lost = config.rulings()?.into_iter().filter(is_lost).map(|(device, _)| device).collect();
    for device in quarantine::may_have_groups(operator, lost).await? {
        config.discarded.retain(|it| *it != device.to_string());
        warn!(
            operator,
            "The cluster has lost the discard of device {device}, which may have groups in quarantine. It is now only \
             revoked. ACCEPT again whatever you had accepted of those, and then discard it again."
        );
    }
    note_lost_orders(&config, operator)?;
    operator.rewind_directory().await
}

/// Repeats those that were noted, by this command or by one that was interrupted.
async fn repeat_lost_orders(operator: &mut Operator<'_>) -> Result<()> {
    let path = operator.directory().lost_orders_path();
    if !path.exists() {
        return Ok(());
    }
    let outcome = repeat(lost_access_orders(&Config::read(&path)?, operator.overview())?, operator).await;
    // One that is refused must not stop the command that makes room for it.
    if outcome.as_ref().err().is_none_or(|error| error.is::<OrderRefusal>()) {
        operator.directory().forget_lost_orders()?;
    }
    outcome
}

async fn repeat(lost: Vec<(String, Order)>, operator: &mut Operator<'_>) -> Result<()> {
    for (what, again) in lost {
        if let Order::RemoveServer(server) = again {
            operator.until_done(&Order::Drain(server, None)).await?;
        }
        let outcome = operator.until_agreed(&again).await;
        outcome.with_context(|| format!("cannot repeat {what}, and any listed after it"))?;
        warn!(operator, "Repeated {what}.");
    }
    Ok(())
}

/// The changes to access that the directory knows of and the servers in reach do not, each in words too.
fn lost_access_orders(config: &Config, overview: &Overview) -> Result<Vec<(String, Order)>> {
    let placement = &overview.placement;
    let is_lost = |&(device, ruling): &(_, Ruling)| {
        ![Some(ruling), Some(Ruling::Discarded)].contains(&placement.rulings.on(device))
    };
    let rulings = config.rulings()?.into_iter().filter(is_lost).map(|(device, ruling)| {
        let what =
            if ruling == Ruling::Revoked { "the revocation of" } else { "the discard of the uploads of" };
        (format!("{what} device {device}"), AccessOrder::Rule(device, ruling))
    });
    let editions = config.editions.iter().filter(|it| placement.topology.roles.lacks(it.role, it.id));
    let roles = editions.map(|EditionEntry { role, permissions, .. }| {
        (format!("a change of the role {role}"), AccessOrder::SetRoles(vec![(*role, permissions.clone())]))
    });
    let mut distrust = Distrust::clone(&placement.topology.distrust);
    distrust.take_in(&config.distrust()?);
    let keys = (distrust != *placement.topology.distrust)
        .then(|| ("the shut-out of servers' keys".to_owned(), AccessOrder::Distrust(distrust)));
    let peers = config.shut_out.iter().filter(|it| {
        it.incarnation == placement.topology.incarnation && !placement.shut_out.contains(&it.server)
    });
    let (members, removed): (Vec<_>, Vec<_>) =
        peers.map(|it| it.server).partition(|server| placement.topology.servers.contains_key(server));
    let shut_out = |&server| (format!("the shut-out of server {server}"), Order::ShutOut(server));
    let drain = |&server| (format!("the drain of server {server}"), Order::Drain(server, None));
    let removal = |&server| (format!("the removal of server {server}"), Order::RemoveServer(server));
    let access = rulings.chain(roles).chain(keys).map(|(what, order)| (what, Order::Access(order)));
    // These come last, since a drain is refused if there is no room, and a removal waits for its drain.
    let peers = removed.iter().map(shut_out).chain(members.iter().map(drain));
    let peers = peers.chain(members.iter().flat_map(|server| [removal(server), shut_out(server)]));
    Ok(access.chain(peers).collect())
}

/// Has the cluster agree a change, and returns the order that is then left to wait for.
async fn agree(
    change: Change,
    configured: &Topology,
    operator: &mut Operator<'_>,
    heirs: &mut removal::Heirs,
    has_lost_orders: bool,
) -> Result<Option<Order>> {
    let order = match change {
        Change::Show(Json(json)) => return show(operator, json, has_lost_orders).map(|()| None),
        Change::SetAddresses => addresses::order_for(configured, operator).await?,
        Change::Finalize(keep_out) => return finalize::run(operator, keep_out).await.map(|()| None),
        Change::AddServer(id, info) => {
            check_address(id, &info.address)?;
            operator.directory().ensure_identity_possible(id)?;
            disks::note_newcomer(operator, id)?;
            Order::AddServer(id, info)
        }
        Change::RenewServer(id) => return renewal::run(operator, id).await.map(|()| None),
        Change::Drain(id) => Order::Drain(id, None),
        Change::Undrain(id) => Order::Undrain(id),
        Change::RemoveServer(id) => {
            drain_far_copies(operator, id).await?;
            Order::RemoveServer(id)
        }
        Change::ShutOut(id, RefuseTickets(is_accepted)) => {
            removal::prepare_shut_out(operator, id, is_accepted).await?;
            Order::ShutOut(id)
        }
        Change::Replace(id, with) => {
            if !operator.overview().placement.removed.contains_key(&id) {
                drain(operator, id, with).await?;
            }
            Order::RemoveServer(id)
        }
        Change::AddScope(scope, hosts) => Order::AddScope(scope, hosts),
        Change::AddStockScope(scope, hosts) => Order::AddStockScope(scope, hosts),
        Change::Move(scope, to) => Order::Move(scope, to),
        Change::ReplaceAfter(time) => {
            ensure!(time.is_none_or(|time| time.as_secs() > 0), "give a host at least a second");
            Order::ReplaceAfter(time)
        }
        Change::Vouch(ids, SellTwice(is_accepted)) => {
            return vouch::run(operator, ids, is_accepted).await.map(|()| None);
        }
        Change::ForceSeam(_, SellTwice(false)) => bail!(FORCE_WARNING),
        Change::ForceSeam(scope, _) => order_to_force(operator, scope).await?,
        Change::GiveUpRegion(region, stock, edits) => {
            return recovery::give_up_region(operator, region, stock, edits).await.map(|()| None);
        }
        Change::Recovery(edits, stock, json) => {
            return recovery::run(operator, edits, stock, json).await.map(|()| None);
        }
        Change::Acknowledge(ids, note) => {
            return alarms::acknowledge(operator, ids, note, false).await.map(|()| None);
        }
        Change::RaiseAgain(ids) => {
            return alarms::acknowledge(operator, ids, None, true).await.map(|()| None);
        }
        Change::RemoveRow(scope, key, LoseEdits(is_accepted)) => {
            return erasure::remove_row(operator, scope, &key, is_accepted).await.map(|()| None);
        }
        Change::RevokeOnSite(_) => unreachable!("it needs no cluster"),
        Change::Devices(command) => match devices::order_for(command, operator).await? {
            Some(order) => order,
            None => return Ok(None),
        },
    };
    if let Order::RemoveServer(server) = order {
        *heirs = disks::starts_that_kept_all(operator, server).await;
    }
    give(&order, operator).await?;
    Ok(Some(order))
}

async fn drain(operator: &mut Operator<'_>, server: ServerId, successor: Option<ServerId>) -> Result<()> {
    let order = Order::Drain(server, successor);
    operator.until_agreed(&order).await?;
    operator.until_done(&order).await
}

/// Drains a server that has only far copies. Nobody put those there, so nobody is asked to move them.
async fn drain_far_copies(operator: &mut Operator<'_>, server: ServerId) -> Result<()> {
    let (overview, duties) = (operator.overview(), operator.overview().duties(server));
    if duties.is_empty() || duties.iter().any(|&scope| overview.keepers(scope).is_near(server)) {
        return Ok(());
    }
    let successor = overview.placement.draining.get(&server).copied().flatten();
    drain(operator, server, successor).await
}

/// Turns to a server that can force a seam, and returns the order for it.
async fn order_to_force(operator: &mut Operator<'_>, scope: Scope) -> Result<Order> {
    let charter = operator.overview().charters.get(&scope);
    let epoch = charter.with_context(|| format!("the cluster has no scope named {scope}"))?.epoch;
    operator.turn_to_host_of(scope);
    operator.ensure_majority().await?;
    Ok(Order::ForceSeam(scope, epoch))
}

/// Repeats an order until it is agreed.
async fn give(order: &Order, operator: &mut Operator<'_>) -> Result<()> {
    match *order {
        Order::Access(
            AccessOrder::Rule(device, Ruling::Reinstated(_)) | AccessOrder::UndoDiscard(device, _),
        ) => {
            operator.noting(OperatorChange::Admitted(device), async |it| it.until_agreed(order).await).await?
        }
        // At first a server that has just died or restarted still looks as it did.
        Order::ForceSeam(scope, epoch) if scope == operator.overview().placement.topology.root => {
            let evidence = disks::Evidence::gather(operator).await;
            let check = |overview: &Overview| {
                let is_forced = overview.charters.get(&scope).is_some_and(|it| it.forced_at > epoch);
                if is_forced { Ok(()) } else { evidence.ensure_force_loses_no_order(overview) }
            };
            operator.until_agreed_if(order, check).await?
        }
        _ => operator.until_agreed(order).await?,
    }
    for server in operator.overview().absent.keys().filter(|_| matches!(order, Order::Access(_))) {
        say!(operator, "Server {server} is silent. It will go by this once it is back in touch.");
    }
    if let Order::AddServer(id, _) = *order {
        let directory = operator.directory();
        directory.create_identity(id)?;
        say!(
            operator,
            "Give the new server {} and {}, and start it on an empty directory:\n\n  \
             seamline server --config cluster.toml --identity server-{id}.pem --data DIR\n",
            directory.config_path().display(),
            directory.identity_path(id).display(),
        );
    }
    Ok(())
}

fn show(operator: &Operator<'_>, json: bool, has_lost_orders: bool) -> Result<()> {
    let directory = operator.directory();
    let overview = operator.overview();
    say!(operator, "{}", if json { serde_json::to_string(overview)? } else { view::tables(overview) });
    if has_lost_orders || directory.lost_orders_path().exists() {
        warn!(
            operator,
            "Some lost orders are yet to be repeated. Once the root has a leader, run `seamline cluster devices`."
        );
    }
    for (server, address) in crate::config::moved(&directory.topology()?, &overview.placement.topology) {
        warn!(
            operator,
            "cluster.toml has server {server} at {address}. If it has moved there, run `seamline cluster set-addresses`."
        );
    }
    Ok(())
}
