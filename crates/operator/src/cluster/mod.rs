//! `seamline cluster`: shows a running cluster, and changes it while it sells.
//!
//! Each command gives one or two orders and waits until they are carried out. Once an order is agreed the cluster
//! needs no more help, so a command may be interrupted, and run again to go on watching.

mod addresses;
mod alarms;
mod devices;
mod disks;
mod erasure;
mod finalize;
mod on_site;
mod quarantine;
mod recovery;
mod release;
mod removal;
mod renewal;
mod revocation;
mod shredding;
mod vouch;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use seamline_core::{Distrust, Scope, ServerId, ServerInfo, Topology};
use seamline_link::Proxy;
use seamline_server::{AccessOrder, OperatorChange, Order, OrderRefusal, Overview, Ruling};

pub use self::alarms::search_alarms;
pub(crate) use self::shredding::erase_from_quarantine;
use crate::config::{ClusterDirectory, Config, DEFAULT_DIRECTORY, EditionEntry, check_address};
use crate::operator::Operator;
use crate::view;

const FORCE_WARNING: &str = "forcing a seam overrules its voters. If they made decisions that no running server \
has, or are only cut off and still deciding, the same units may be granted again and SOLD TWICE. First start \
every server that can be started, and make sure that the missing voters are stopped. Then add --accept-selling-twice. If only one \
voter is missing, use `seamline cluster vouch` instead";

/// What to do.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `seamline init` or `seamline up` made. Its cluster.toml is kept up to date
    #[arg(long, global = true, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Return once the change is agreed, and let the cluster carry it out by itself
    #[arg(long, global = true)]
    no_wait: bool,
    /// Connect through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, global = true, value_name = "URL")]
    proxy: Option<Proxy>,
    #[command(subcommand)]
    change: Change,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Show the servers, the scopes and whatever is moving
    Show {
        /// For programs
        #[arg(long)]
        json: bool,
    },
    /// End an upgrade: move the cluster to this release's format. Every server must run it, and none can be rolled back afterwards
    Finalize,
    /// Let a new server join, and write its server-N.pem
    AddServer {
        /// A number that the cluster has never used
        id: u16,
        /// Where devices and other servers reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Servers that name the same region are taken to be near each other
        #[arg(long, default_value = "")]
        region: String,
    },
    /// Write new keys and certificates to a server's server-N.pem. It keeps its number and its data
    RenewServer { id: u16 },
    /// Tell every server and device the addresses in cluster.toml, once the servers that have moved answer there
    SetAddresses,
    /// Move everything off a server, whether it is alive or dead
    Drain {
        id: u16,
        /// Stop draining, and let it be given scopes again
        #[arg(long)]
        cancel: bool,
    },
    /// Take a drained server out of the cluster for good
    RemoveServer { id: u16 },
    /// Stop taking a removed server for a peer. Any sales that only it holds are given up
    ShutOut {
        id: u16,
        /// Go ahead, although gates cannot be told of every device that enrolled there, and will refuse those devices' codes
        #[arg(long)]
        accept_refusing_tickets: bool,
    },
    /// Move everything off a server, alive or dead, to another, and then remove it
    Replace {
        id: u16,
        /// The server that takes over. Without it, each scope goes to the nearest and least busy
        #[arg(long, value_name = "ID")]
        with: Option<u16>,
    },
    /// Make a new, empty scope, such as a site
    AddScope {
        scope: Scope,
        /// Its three hosts
        #[arg(long, value_name = "ID,ID,ID", value_delimiter = ',', required = true)]
        hosts: Vec<u16>,
        /// Make it a stock scope, which keeps a share of the root's new items. Its hosts should be in one region
        #[arg(long)]
        stock: bool,
    },
    /// Move a scope to other hosts, or the root's seam to other voters
    Move {
        scope: Scope,
        /// The three hosts that it ends up on. Naming its present ones calls off a move
        #[arg(long, value_name = "ID,ID,ID", value_delimiter = ',', required = true)]
        to: Vec<u16>,
    },
    /// Set how long a host may be silent before its scopes are moved off it. At first, 600 seconds
    ReplaceAfter {
        #[arg(required_unless_present = "never", value_parser = clap::value_parser!(u64).range(1..))]
        seconds: Option<u64>,
        /// Leave it to a person
        #[arg(long, conflicts_with = "seconds")]
        never: bool,
    },
    /// Give your word that these servers' disks were not restored from a copy, so that they stop waiting for a dead voter
    Vouch {
        #[arg(value_name = "ID,ID", value_delimiter = ',', required = true)]
        ids: Vec<u16>,
        /// Go ahead, although no server can rule out that its disk is an old one
        #[arg(long)]
        accept_selling_twice: bool,
    },
    /// Restart a seam that has lost its quorum, on the hosts that are left. Read docs/incidents.md first
    ForceSeam {
        scope: Scope,
        /// Go ahead, although units that the lost voters granted may be granted again
        #[arg(long)]
        accept_selling_twice: bool,
    },
    /// Remove every version of a register, however many and large. This cannot be undone
    RemoveRow {
        scope: Scope,
        key: String,
        /// Go ahead, although the row is in the books, or is small enough for an app to read
        #[arg(long)]
        accept_losing_edits: bool,
    },
    /// List what a restored cluster still lacks. It shows nothing until all is back, or you give the rest up
    Recovery(recovery::Arguments),
    /// Set alarms apart as seen. One that changes is raised afresh
    Acknowledge(alarms::Arguments),
    #[command(flatten)]
    Devices(devices::Command),
}

impl Change {
    fn only_reads(&self) -> bool {
        use devices::Command::{Devices, Quarantine};
        match self {
            Self::Recovery(it) => !it.accept_losing_edits && !it.accept_selling_twice,
            other => matches!(other, Self::Show { .. } | Self::Devices(Devices { .. } | Quarantine { .. })),
        }
    }
}

/// Makes a change, or shows something.
pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { cluster, no_wait, proxy, change } = arguments;
    if let Change::Devices(devices::Command::Revoke { device, on_site: true, .. }) = &change {
        return on_site::revoke(&ClusterDirectory(&cluster), device);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let directory = ClusterDirectory(&cluster);
        let mut before = Config::read(&directory.config_path())?;
        let configured = before.topology()?;
        let is_rescue =
            matches!(change, Change::Show { .. } | Change::Vouch { .. } | Change::ForceSeam { .. });
        let is_revocation = matches!(change, Change::Devices(devices::Command::Revoke { .. }));
        let mut operator = if change.only_reads() {
            Operator::open_to_read(&directory, proxy, is_rescue).await?
        } else {
            Operator::open(&directory, proxy, is_rescue || is_revocation).await?
        };
        let is_rescue = is_rescue || (is_revocation && !operator.overview().has_the_last_word());
        let root = operator.overview().placement.topology.root;
        let is_of_root =
            matches!(change, Change::ForceSeam { scope, accept_selling_twice: true } if scope == root);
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
        let no_wait = no_wait && !matches!(change, Change::Replace { .. });
        let Some(order) =
            agree(change, &directory, &configured, &mut operator, &mut heirs, has_lost_orders).await?
        else {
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
            println!("Agreed. Follow it with `seamline cluster show`.");
        } else {
            operator.until_done(&order).await?;
            if let Order::Move(scope, wanted) = &order {
                let hosts = operator.overview().placement.topology.voters(*scope);
                let missing = wanted.iter().find(|server| !hosts.contains(server));
                missing.map_or(Ok(()), |server| {
                    bail!("{scope} was not moved to server {server}: see `seamline cluster show`")
                })?;
            }
            println!("Done.");
        }
        Ok(())
    })
}

/// Keeps a configuration that has orders which the cluster has lost, since the directory's own is about to forget them.
fn note_lost_orders(config: &Config, operator: &Operator<'_>) -> Result<()> {
    let lost = lost_access_orders(config, operator.overview())?;
    for (what, _) in &lost {
        eprintln!("The cluster has lost {what}. This command will repeat it, or else the next.");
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
        eprintln!(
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
        eprintln!("Repeated {what}.");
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
    directory: &ClusterDirectory<'_>,
    configured: &Topology,
    operator: &mut Operator<'_>,
    heirs: &mut removal::Heirs,
    has_lost_orders: bool,
) -> Result<Option<Order>> {
    let ids = |numbers: Vec<u16>| numbers.into_iter().map(ServerId).collect();
    let order = match change {
        Change::Show { json } => return show(operator, json, has_lost_orders).map(|()| None),
        Change::SetAddresses => addresses::order_for(configured, operator).await?,
        Change::Finalize => return finalize::run(operator).await.map(|()| None),
        Change::AddServer { id, address, region } => {
            check_address(ServerId(id), &address)?;
            disks::note_newcomer(operator, ServerId(id))?;
            Order::AddServer(ServerId(id), ServerInfo { address, region })
        }
        Change::RenewServer { id } => return renewal::run(operator, ServerId(id)).await.map(|()| None),
        Change::Drain { id, cancel: false } => Order::Drain(ServerId(id), None),
        Change::Drain { id, cancel: true } => Order::Undrain(ServerId(id)),
        Change::RemoveServer { id } => Order::RemoveServer(ServerId(id)),
        Change::ShutOut { id, accept_refusing_tickets } => {
            removal::prepare_shut_out(operator, ServerId(id), accept_refusing_tickets).await?;
            Order::ShutOut(ServerId(id))
        }
        Change::Replace { id, with } => {
            if !operator.overview().placement.removed.contains_key(&ServerId(id)) {
                let drain = Order::Drain(ServerId(id), with.map(ServerId));
                operator.until_agreed(&drain).await?;
                operator.until_done(&drain).await?;
            }
            Order::RemoveServer(ServerId(id))
        }
        Change::AddScope { scope, hosts, stock: false } => Order::AddScope(scope, ids(hosts)),
        Change::AddScope { scope, hosts, stock: true } => Order::AddStockScope(scope, ids(hosts)),
        Change::Move { scope, to } => Order::Move(scope, ids(to)),
        Change::ReplaceAfter { seconds, .. } => Order::ReplaceAfter(seconds.map(Duration::from_secs)),
        Change::Vouch { ids: servers, accept_selling_twice } => {
            return vouch::run(operator, ids(servers), accept_selling_twice).await.map(|()| None);
        }
        Change::ForceSeam { accept_selling_twice: false, .. } => bail!(FORCE_WARNING),
        Change::ForceSeam { scope, .. } => {
            let charter = operator.overview().charters.get(&scope);
            let epoch = charter.with_context(|| format!("the cluster has no scope named {scope}"))?.epoch;
            operator.turn_to_host_of(scope);
            Order::ForceSeam(scope, epoch)
        }
        Change::Recovery(arguments) => return recovery::run(operator, arguments).await.map(|()| None),
        Change::Acknowledge(arguments) => {
            return alarms::acknowledge(operator, arguments).await.map(|()| None);
        }
        Change::RemoveRow { scope, key, accept_losing_edits } => {
            return erasure::remove_row(operator, scope, &key, accept_losing_edits).await.map(|()| None);
        }
        Change::Devices(command) => match devices::order_for(command, operator).await? {
            Some(order) => order,
            None => return Ok(None),
        },
    };
    if let Order::RemoveServer(server) = order {
        *heirs = disks::starts_that_kept_all(operator, server).await;
    }
    give(&order, operator).await?;
    if let Order::AddServer(id, _) = order {
        directory.create_identity(id)?;
        println!(
            "Give the new server {} and {}, and start it (never with --found):\n\n  \
             seamline server --config cluster.toml --identity server-{id}.pem --data DIR\n",
            directory.config_path().display(),
            directory.identity_path(id).display(),
        );
    }
    Ok(Some(order))
}

/// Repeats an order until it is agreed.
async fn give(order: &Order, operator: &mut Operator<'_>) -> Result<()> {
    match *order {
        Order::Access(
            AccessOrder::Rule(device, Ruling::Reinstated(_)) | AccessOrder::UndoDiscard(device, _),
        ) => {
            operator.noting(OperatorChange::Admitted(device), async |it| it.until_agreed(order).await).await?
        }
        _ => operator.until_agreed(order).await?,
    }
    for server in operator.overview().absent.keys().filter(|_| matches!(order, Order::Access(_))) {
        println!("Server {server} is silent. It will go by this once it is back in touch.");
    }
    Ok(())
}

fn show(operator: &Operator<'_>, json: bool, has_lost_orders: bool) -> Result<()> {
    let directory = operator.directory();
    let overview = operator.overview();
    println!("{}", if json { serde_json::to_string(overview)? } else { view::tables(overview) });
    if has_lost_orders || directory.lost_orders_path().exists() {
        eprintln!(
            "Some lost orders are yet to be repeated. Once the root has a leader, run `seamline cluster devices`."
        );
    }
    for (server, address) in crate::config::moved(&directory.topology()?, &overview.placement.topology) {
        eprintln!(
            "cluster.toml has server {server} at {address}. If it has moved there, run `seamline cluster set-addresses`."
        );
    }
    Ok(())
}
