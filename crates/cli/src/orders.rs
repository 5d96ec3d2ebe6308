//! The arguments of `seamline cluster`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use seamline_core::{Scope, ServerId, ServerInfo};
use seamline_link::Proxy;
use seamline_operator::DEFAULT_DIRECTORY;
use seamline_operator::cluster::{
    self, Change, DeviceChange, Json, KeepOut, LoseEdits, Options, RefuseTickets, SellTwice,
};

use crate::reporter::Terminal;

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
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the servers, the scopes and whatever is moving
    Show {
        /// For programs
        #[arg(long)]
        json: bool,
    },
    /// End an upgrade: move the cluster to this release's format. Every server must run it, and none can be rolled back afterwards
    Finalize {
        /// Go ahead, although the devices that it lists will work as if offline until their apps are updated
        #[arg(long)]
        accept_keeping_out: bool,
    },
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
    /// Go on without a region that is lost for good. This cannot be undone. Read docs/incidents.md first
    GiveUpRegion {
        region: String,
        /// Stop waiting for its tills, although a sale may then be missing while its refund shows
        #[arg(long)]
        accept_selling_twice: bool,
        /// Do not wait for servers either, although any of the region's last edits may then show before its causes
        #[arg(long, requires = "accept_selling_twice")]
        accept_losing_edits: bool,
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
    Recovery {
        /// End the recovery now, although edits may then show without the missing ones that they rest on
        #[arg(long)]
        accept_losing_edits: bool,
        /// After lost history, show edits and grant stock again now, although a till that is still away may have sold some of it
        #[arg(long)]
        accept_selling_twice: bool,
        /// For programs
        #[arg(long)]
        json: bool,
    },
    /// Set alarms apart as seen. One that changes is raised afresh
    Acknowledge {
        /// As `seamline status alarms` and the console show them
        #[arg(value_name = "ID", required = true)]
        ids: Vec<String>,
        /// What was done about them, for whoever looks next
        #[arg(long)]
        note: Option<String>,
        /// Raise them again
        #[arg(long, conflicts_with = "note")]
        undo: bool,
    },
    /// List the enrolled devices, with what bars each and when it expires. Other commands take a device by its id, as SITE/NAME, or by a name that no other has
    Devices {
        /// For programs
        #[arg(long)]
        json: bool,
    },
    /// Define or change the roles in a file's [role.NAME] tables. Other roles stay as they are
    SetRoles { file: PathBuf },
    /// Stop a device from reading and claiming, and quarantine whatever it uploads. It works in an outage too
    Revoke {
        device: String,
        /// Reach no server, and print a code to give to any of its site's devices that run with --nearby
        #[arg(long)]
        on_site: bool,
        /// Revoke the id that a device had before a move, although gates then refuse the tickets that it had reprinted
        #[arg(long)]
        accept_refusing_tickets: bool,
    },
    /// Let a revoked, expired or unlisted device in again. Its outbox is then merged, quarantined or not
    Reinstate {
        device: String,
        /// Undo a discard too, although units of its sales may have been released since
        #[arg(long)]
        accept_selling_twice: bool,
    },
    /// List what revoked devices have uploaded, or show one device's groups
    Quarantine {
        device: Option<String>,
        /// For programs
        #[arg(long)]
        json: bool,
    },
    /// Merge what a revoked device has in quarantine. It stays revoked
    Accept {
        device: String,
        /// The last group to merge, as `quarantine DEVICE` names it. Without it, all that have arrived
        #[arg(long, value_name = "GROUP")]
        through: Option<String>,
    },
    /// Never merge what a revoked device has in quarantine, and shut it out. Its units stay off sale
    Discard {
        device: String,
        /// Go ahead, although its quarantine may have honest sales or scans
        #[arg(long)]
        accept_losing_edits: bool,
    },
    /// Put all that a revoked device holds back on sale. Without the flag, only list it
    Release {
        device: String,
        /// Go ahead, although the device may have sold some of it offline
        #[arg(long)]
        accept_selling_twice: bool,
        /// Also what a discarded device has spent that no order names, as the alarm `Stock Without Order` reports
        #[arg(long)]
        unordered: bool,
        /// Only what is stranded by its earlier runs, as in a browser that was killed. It must be online, and need not be revoked
        #[arg(long, conflicts_with = "unordered")]
        earlier_runs: bool,
    },
    /// Set how long a device may stay away before its certificate expires. At first, 548 days
    CertificateLife {
        #[arg(value_parser = clap::value_parser!(u64).range(1..))]
        seconds: u64,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { cluster, no_wait, proxy, command }: Arguments) -> Result<()> {
    cluster::run(Options { cluster, no_wait, proxy, change: change(command) }, &Terminal).await
}

fn change(command: Command) -> Change {
    use Change::Devices;
    let ids = |numbers: Vec<u16>| numbers.into_iter().map(ServerId).collect();
    match command {
        Command::Show { json } => Change::Show(Json(json)),
        Command::Finalize { accept_keeping_out } => Change::Finalize(KeepOut(accept_keeping_out)),
        Command::AddServer { id, address, region } => {
            Change::AddServer(ServerId(id), ServerInfo { address, region })
        }
        Command::RenewServer { id } => Change::RenewServer(ServerId(id)),
        Command::SetAddresses => Change::SetAddresses,
        Command::Drain { id, cancel: false } => Change::Drain(ServerId(id)),
        Command::Drain { id, cancel: true } => Change::Undrain(ServerId(id)),
        Command::RemoveServer { id } => Change::RemoveServer(ServerId(id)),
        Command::ShutOut { id, accept_refusing_tickets: it } => {
            Change::ShutOut(ServerId(id), RefuseTickets(it))
        }
        Command::Replace { id, with } => Change::Replace(ServerId(id), with.map(ServerId)),
        Command::AddScope { scope, hosts, stock: false } => Change::AddScope(scope, ids(hosts)),
        Command::AddScope { scope, hosts, stock: true } => Change::AddStockScope(scope, ids(hosts)),
        Command::Move { scope, to } => Change::Move(scope, ids(to)),
        Command::ReplaceAfter { seconds, .. } => Change::ReplaceAfter(seconds.map(Duration::from_secs)),
        Command::Vouch { ids: servers, accept_selling_twice: it } => {
            Change::Vouch(ids(servers), SellTwice(it))
        }
        Command::GiveUpRegion { region, accept_selling_twice, accept_losing_edits } => {
            Change::GiveUpRegion(region, SellTwice(accept_selling_twice), LoseEdits(accept_losing_edits))
        }
        Command::ForceSeam { scope, accept_selling_twice: it } => Change::ForceSeam(scope, SellTwice(it)),
        Command::RemoveRow { scope, key, accept_losing_edits: it } => {
            Change::RemoveRow(scope, key, LoseEdits(it))
        }
        Command::Recovery { accept_losing_edits, accept_selling_twice, json } => {
            Change::Recovery(LoseEdits(accept_losing_edits), SellTwice(accept_selling_twice), Json(json))
        }
        Command::Acknowledge { ids, note, undo: false } => Change::Acknowledge(ids, note),
        Command::Acknowledge { ids, undo: true, .. } => Change::RaiseAgain(ids),
        Command::Revoke { device, on_site: true, .. } => Change::RevokeOnSite(device),
        Command::Revoke { device, accept_refusing_tickets: it, .. } => {
            Devices(DeviceChange::Revoke(device, RefuseTickets(it)))
        }
        Command::Devices { json } => Devices(DeviceChange::List(Json(json))),
        Command::SetRoles { file } => Devices(DeviceChange::SetRoles(file)),
        Command::Reinstate { device, accept_selling_twice: it } => {
            Devices(DeviceChange::Reinstate(device, SellTwice(it)))
        }
        Command::Quarantine { device, json } => Devices(DeviceChange::Quarantine(device, Json(json))),
        Command::Accept { device, through } => Devices(DeviceChange::Accept(device, through)),
        Command::Discard { device, accept_losing_edits: it } => {
            Devices(DeviceChange::Discard(device, LoseEdits(it)))
        }
        Command::Release { device, accept_selling_twice: it, earlier_runs: true, .. } => {
            Devices(DeviceChange::ReleaseEarlierRuns(device, SellTwice(it)))
        }
        Command::Release { device, accept_selling_twice: it, unordered, .. } => {
            Devices(DeviceChange::Release(device, SellTwice(it), unordered))
        }
        Command::CertificateLife { seconds } => {
            Devices(DeviceChange::CertificateLife(Duration::from_secs(seconds)))
        }
    }
}
